//! The keys, ciphers and values of the old slots. These encodings stay in the overlay for ever.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, sealed};
use thistle_money::{Assembled, Coin, Input, OneTimeKey, TxId};

use crate::WalletError;
use crate::keyring::Keyring;
use crate::order::Life;
use crate::plan::Plan;

/// The first byte of every value, under the encryption.
pub(crate) const SLOT_FORMAT: u8 = 1;

/// The low bits of an id's generation counted dead intents, and the rest its lives.
const ATTEMPT_BITS: u32 = 10;

/// A slot that outlived every coin.
#[derive(BorshSerialize)]
pub enum Lasting<'a> {
    Id(&'a str),
    Page(u64),
    /// Its generation is the last place that was written beyond an empty one.
    Flag(u32),
}

/// What the slot of a coin or an id holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Value {
    /// It killed an intent that could not be found.
    Void,
    /// In the slot of the first coin.
    Intent(Intent),
    /// In every other slot of an intent.
    Pointer(Pointer),
    /// It ends a life of an id.
    Refused {
        nonce: [u8; 16],
    },
    Closed,
}

impl Value {
    /// Whether it is the intent with this entropy, or points to that.
    pub fn is_of(&self, entropy: &Hash) -> bool {
        match self {
            Self::Intent(intent) => intent.plan.entropy == *entropy,
            Self::Pointer(pointer) => pointer.entropy == *entropy,
            _ => false,
        }
    }
}

/// A plan, which was signed only once each of its slots was decided for it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    pub plan: Plan,
    pub coins: Vec<Coin>,
    /// One for each coin, then one for each id.
    pub generations: Vec<u32>,
}

impl Intent {
    pub fn lives(&self) -> Vec<Life> {
        self.generations.iter().skip(self.coins.len()).copied().map(life_of).collect()
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Pointer {
    pub entropy: Hash,
    pub transaction: TxId,
    pub lead_address_number: u32,
    pub lead_tweak: Hash,
    pub lead_generation: u32,
    /// In the slot of an id: the order's digest, and the indices of its outputs.
    pub order: Option<(Hash, Vec<u32>)>,
}

impl Pointer {
    /// The outputs of its order.
    pub fn outputs(&self, assembled: &Assembled) -> Vec<Input> {
        let indices = self.order.iter().flat_map(|(_, indices)| indices);
        indices.filter_map(|index| assembled.output(*index)).map(|(output, _)| output).collect()
    }
}

pub fn life_of(generation: u32) -> Life {
    Life::new(generation >> ATTEMPT_BITS)
}

impl Keyring {
    pub fn owner(&self, slot: &Lasting) -> PublicKey {
        let tweak = self.view.derive("thistle/lasting-slot", &(self.network, slot));
        self.view.public().spend.tweaked(&tweak).expect("our own key is a curve point")
    }

    pub fn lead_of(&self, pointer: &Pointer) -> OneTimeKey {
        self.view.receiver(pointer.lead_address_number).key(&pointer.lead_tweak)
    }

    pub(crate) fn cipher(&self, owner: &PublicKey) -> Hash {
        self.view.derive("thistle/slot-cipher", &(self.network, owner))
    }

    /// Only the owner can have signed a slot's value, so one that we cannot read is not taken for junk.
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
