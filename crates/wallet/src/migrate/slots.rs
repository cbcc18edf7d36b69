//! The keys, ciphers and values of the old slots. These encodings stay in the overlay for ever.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Peeked;
use thistle_crypto::{Hash, PublicKey, sealed};
use thistle_money::{Address, Assembled, Coin, Input, OneTimeKey, TxId};

use crate::keyring::Keyring;
use crate::order::Life;
use crate::plan::Plan;
use crate::{Wallet, WalletError};

/// The first byte of every value, under the encryption.
pub(super) const SLOT_FORMAT: u8 = 1;
/// The low bits of an id's generation counted dead intents, and the rest its lives.
const ATTEMPT_BITS: u32 = 10;

/// A slot that outlived every coin.
#[derive(BorshSerialize)]
pub(super) enum Lasting<'a> {
    Id(&'a str),
    Page(u64),
    /// Its generation is the last place that was written beyond an empty one.
    Flag(u32),
}

/// What the slot of a coin or an id holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Value {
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

/// A plan, which was signed only once each of its slots was decided for it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Intent {
    pub plan: Plan,
    pub coins: Vec<Coin>,
    /// One for each coin, then one for each id.
    pub generations: Vec<u32>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Pointer {
    pub entropy: Hash,
    pub transaction: TxId,
    pub lead_address_number: u32,
    pub lead_tweak: Hash,
    pub lead_generation: u32,
    /// In the slot of an id: the order's digest, and the indices of its outputs.
    pub order: Option<(Hash, Vec<u32>)>,
}

/// What a peek shows. A decided value always shows, until the slot's next generation or its key's signature.
pub(super) enum Shown {
    Slot { generation: u32, value: Option<Value>, is_decided: bool },
    Signature(TxId),
}

/// Why a look has no result.
pub(super) enum Unknown {
    /// It needs a cell that is listed as stalled.
    Stalled,
    /// It has met a transaction that no earlier release can have made.
    Foreign,
    Error(WalletError),
}

impl<E: Into<WalletError>> From<E> for Unknown {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

impl Unknown {
    pub fn error(self) -> WalletError {
        match self {
            Self::Stalled | Self::Foreign => WalletError::Unavailable,
            Self::Error(error) => error,
        }
    }
}

pub(super) fn life_of(generation: u32) -> Life {
    Life::new(generation >> ATTEMPT_BITS)
}

impl Intent {
    pub fn lives(&self) -> Vec<Life> {
        self.generations.iter().skip(self.coins.len()).copied().map(life_of).collect()
    }
}

impl Pointer {
    /// The outputs of its order.
    pub fn outputs(&self, assembled: &Assembled) -> Vec<Input> {
        let indices = self.order.iter().flat_map(|(_, indices)| indices);
        indices.filter_map(|index| assembled.output(*index)).map(|(output, _)| output).collect()
    }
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

impl Keyring {
    pub(super) fn owner(&self, slot: &Lasting) -> PublicKey {
        let tweak = self.view.derive("thistle/lasting-slot", &(self.network, slot));
        self.view.public().spend.tweaked(&tweak).expect("our own key is a curve point")
    }

    pub(super) fn lead_of(&self, pointer: &Pointer) -> OneTimeKey {
        self.view.receiver(pointer.lead_address_number).key(&pointer.lead_tweak)
    }

    pub(super) fn cipher(&self, owner: &PublicKey) -> Hash {
        self.view.derive("thistle/slot-cipher", &(self.network, owner))
    }

    /// Only the owner can have signed a slot's value, so one that we cannot read is not taken for junk.
    pub(super) fn unseal<T: BorshDeserialize>(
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

impl Wallet {
    /// The result of a request to the key's group, unless its cell is listed by then.
    pub(super) async fn ask_about<T>(
        &self,
        key: PublicKey,
        request: impl Future<Output = Result<T, thistle_client::Error>>,
    ) -> Result<T, Unknown> {
        let address = Address::of(&key);
        if self.is_stalled(&address) {
            return Err(Unknown::Stalled);
        }
        match self.unless_stalled(|| address, request).await {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(error)) if !self.is_stalled(&address) => Err(error.into()),
            _ => Err(Unknown::Stalled),
        }
    }

    pub(super) async fn peek(&self, owner: PublicKey, grace: Duration) -> Result<Peeked, Unknown> {
        self.ask_about(owner, self.client().peek_with_grace(owner, grace)).await
    }

    /// Looks at the slot of a coin or an id.
    pub(super) async fn look_at(&self, owner: PublicKey) -> Result<Shown, Unknown> {
        Ok(match self.peek(owner, Duration::ZERO).await? {
            Peeked::Empty { generation } => {
                Shown::Slot { generation, value: None, is_decided: false }
            }
            Peeked::Value { generation, value, decided } => {
                let value = Some(self.0.keys.unseal(&owner, &value)?);
                Shown::Slot { generation, value, is_decided: decided }
            }
            Peeked::Spent(signed) => Shown::Signature(signed.tx),
        })
    }
}
