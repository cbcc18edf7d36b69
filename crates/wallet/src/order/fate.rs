//! An id's slot, in which all copies of the wallet agree that it is paid, or refused.
//!
//! A refusal is a decided value, like a payment. It kills every intent made for its generation, and
//! the slot goes on in a new *life*. An order belongs to one life, so a copy that comes late sees
//! from the generation alone that its order was refused, whatever has overwritten the value since.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::{Decision, Peeked};
use thistle_crypto::SecretKey;

use crate::intent::{Pointer, SlotValue};
use crate::keyring::Lasting;
use crate::pool::Opening;
use crate::slots::Found;
use crate::{Wallet, WalletError};

/// The low bits of a generation count dead intents, and the rest count lives. So 1,024 dead intents
/// in a row end a life as a refusal does.
const ATTEMPT_BITS: u32 = 10;

/// A generation of an id's slot, all before which are dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Generation(pub u32);

impl Generation {
    pub const FIRST: Self = Self(0);

    pub fn life(self) -> u32 {
        self.0 >> ATTEMPT_BITS
    }

    /// After four million refusals an id is refused for good: nothing is proposed in its last life.
    pub fn is_last_life(self) -> bool {
        self.life() == Self(u32::MAX).life()
    }

    /// Where the slot goes on once this generation has decided a refusal.
    pub fn next_life(self) -> Self {
        assert!(!self.is_last_life(), "nothing is decided in an id's last life");
        Self((self.life() + 1) << ATTEMPT_BITS)
    }
}

pub(super) enum Standing {
    Open(Opening),
    /// It is decided for a transaction that is in our books by now.
    Used(Pointer),
}

pub(super) struct IdSlot<'a> {
    wallet: &'a Wallet,
    owner: SecretKey,
}

impl<'a> IdSlot<'a> {
    pub fn new(wallet: &'a Wallet, id: &str) -> Result<Self, WalletError> {
        Ok(Self { wallet, owner: wallet.0.keys.owner(&Lasting::Id(id))? })
    }

    /// Prepares the slot, after finishing or outliving whatever was left in it.
    pub async fn open(&self, from: Generation) -> Result<Standing, WalletError> {
        match self.wallet.open_slot(&self.owner, from.0).await? {
            Found::Free(opening) => Ok(Standing::Open(opening)),
            Found::Used(Some(pointer)) => Ok(Standing::Used(pointer)),
            Found::Used(None) | Found::Spent => Err(WalletError::NewerFormat),
        }
    }

    /// Ends the life that `opening` is in, and returns the start of the next. `None` if another value
    /// came first. Even another refusal will not do: the id may have been asked for again since.
    pub async fn refuse(&self, opening: Opening) -> Result<Option<Generation>, WalletError> {
        let (wallet, generation) = (self.wallet, Generation(opening.generation));
        if generation.is_last_life() {
            return Ok(Some(generation));
        }
        let refusal = SlotValue::Refused { nonce: wallet.client().random_bytes() };
        let ours = wallet.0.keys.seal(&self.owner.public(), &refusal);
        let decision =
            wallet.decide(&self.owner, generation.0, Some(opening.ballot), &ours).await?;
        Ok((decision == Decision::Decided(ours)).then(|| generation.next_life()))
    }

    /// Whether the slot holds a pointer. It changes nothing, and so also needs no spending key.
    pub async fn peek(wallet: &Wallet, id: &str) -> Result<bool, WalletError> {
        let owner = wallet.0.keys.public_owner(&Lasting::Id(id));
        Ok(match wallet.client().peek(owner).await? {
            Peeked::Empty { .. } => false,
            Peeked::Value { value, .. } => !matches!(
                wallet.0.keys.unseal(&owner, &value)?,
                SlotValue::Refused { .. } | SlotValue::Void
            ),
            Peeked::Spent(_) => return Err(WalletError::NewerFormat),
        })
    }
}
