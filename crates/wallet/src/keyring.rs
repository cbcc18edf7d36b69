//! The wallet's keys, and the slots and ciphers that come from them.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, sealed};
use thistle_money::{NetworkId, ViewKeys, WalletAddress, WalletKeys};

use crate::WalletError;

/// The first byte of whatever a wallet puts in a slot, under the encryption.
const SLOT_FORMAT: u8 = 1;
/// How much longer a slot's value is than its encoding.
pub(crate) const SEAL_BYTES: usize = 1 + sealed::OVERHEAD_BYTES;

/// The secret from which a whole wallet follows: the entropy of its 24 seed words.
#[derive(Clone)]
pub struct Seed(pub [u8; 32]);

/// The main address of the wallet with this seed.
pub fn address_of(seed: &Seed, network: NetworkId) -> WalletAddress {
    WalletKeys::from_seed(&seed.0).view().address(network)
}

/// A slot that outlives every coin.
#[derive(BorshSerialize)]
pub(crate) enum Lasting<'a> {
    /// Says which transaction an idempotency key paid with.
    Id(&'a str),
    /// A page of the archive.
    Page(u64),
    /// A flag that says how far the archive may have gaps.
    Gap(u32),
    /// A flag that says that a copy is waiting for its turn to write a page.
    Hand(u8),
    /// One of the slots that say which file a payout's name belongs to.
    Deed(&'a str, u32),
}

pub(crate) struct Keyring {
    pub network: NetworkId,
    pub view: ViewKeys,
    /// `None` in a watch-only wallet.
    pub spending: Option<WalletKeys>,
}

impl Keyring {
    pub fn spending(&self) -> Result<&WalletKeys, WalletError> {
        self.spending.as_ref().ok_or(WalletError::WatchOnly)
    }

    pub fn is_watch_only(&self) -> bool {
        self.spending.is_none()
    }

    fn tweak(&self, slot: &Lasting) -> Hash {
        self.view.derive("thistle/lasting-slot", &(self.network, slot))
    }

    /// It comes from the spend key, so a watch-only copy can read the slot but never write it.
    pub fn owner(&self, slot: &Lasting) -> Result<SecretKey, WalletError> {
        Ok(self.spending()?.secret_of(0, &self.tweak(slot)))
    }

    pub fn public_owner(&self, slot: &Lasting) -> PublicKey {
        self.view.public().spend.tweaked(&self.tweak(slot)).expect("our own key is a curve point")
    }

    /// Each slot has a cipher key of its own, so equal values in two slots do not link them.
    fn cipher(&self, owner: &PublicKey) -> Hash {
        self.view.derive("thistle/slot-cipher", &(self.network, owner))
    }

    pub fn seal(&self, owner: &PublicKey, value: &impl BorshSerialize) -> Vec<u8> {
        let plaintext = borsh::to_vec(&(SLOT_FORMAT, value)).expect("memory takes any encoding");
        sealed::seal(&self.cipher(owner), &plaintext)
    }

    /// Only the owner can have signed a slot's value, so one that we cannot read is from the future.
    pub fn unseal<T: BorshDeserialize>(
        &self,
        owner: &PublicKey,
        bytes: &[u8],
    ) -> Result<T, WalletError> {
        let plaintext = sealed::open(&self.cipher(owner), bytes).unwrap_or_default();
        match borsh::from_slice(&plaintext) {
            Ok((SLOT_FORMAT, value)) => Ok(value),
            _ => Err(WalletError::NewerFormat),
        }
    }
}
