//! An id's slot, in which all copies of the wallet agree that it is paid, or refused.
//!
//! A refusal is a decided value, like a payment. It kills every intent made for its generation, and
//! the slot goes on in a new *life*. An order belongs to one life, so a copy that comes late sees
//! from the generation alone that its order was refused, whatever has overwritten the value since.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::{Decision, Peeked};
use thistle_crypto::SecretKey;

use super::Refusal;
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

    /// The start of the last life, to which a closed id goes.
    pub const CLOSED: Self = Self::first_of(u32::MAX >> ATTEMPT_BITS);

    pub const fn first_of(life: u32) -> Self {
        Self(life << ATTEMPT_BITS)
    }

    pub fn life(self) -> u32 {
        self.0 >> ATTEMPT_BITS
    }

    /// Nothing is proposed in an id's last life. Four million refusals lead there too.
    pub fn is_last_life(self) -> bool {
        self >= Self::CLOSED
    }

    /// Why an id that goes on here has ended unpaid: that it is closed outweighs any other reason.
    pub fn explain(self, refusal: Refusal) -> Refusal {
        if self.is_last_life() { Refusal::Closed } else { refusal }
    }

    /// Where the slot goes on once this generation has decided a refusal.
    pub fn next_life(self) -> Self {
        assert!(!self.is_last_life(), "nothing is decided in an id's last life");
        Self::first_of(self.life() + 1)
    }
}

/// How an id is ended unpaid. It is stored: add variants at the end, and change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stop {
    /// Until it is asked for again.
    Refuse,
    /// For good.
    Close,
}

/// What a peek at the slot shows.
pub(super) enum Shown {
    Nothing,
    Closed,
    /// It may be decided or not, and its intent dead or not.
    Pointer(Pointer),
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

    /// Ends the life that `opening` is in, and returns where the slot goes on. `None` if another value
    /// came first. Even another refusal will not do: the id may have been asked for again since.
    pub async fn stop(
        &self,
        opening: Opening,
        stop: Stop,
    ) -> Result<Option<Generation>, WalletError> {
        let (wallet, generation) = (self.wallet, Generation(opening.generation));
        if generation.is_last_life() {
            return Ok(Some(generation));
        }
        let (refusal, next) = match stop {
            Stop::Refuse => (
                SlotValue::Refused { nonce: wallet.client().random_bytes() },
                generation.next_life(),
            ),
            Stop::Close => (SlotValue::Closed, Generation::CLOSED),
        };
        let ours = wallet.0.keys.seal(&self.owner.public(), &refusal);
        let decision =
            wallet.decide(&self.owner, generation.0, Some(opening.ballot), &ours).await?;
        Ok((decision == Decision::Decided(ours)).then_some(next))
    }

    /// False means that no such stop had been decided when the call began. It changes nothing.
    pub async fn may_be_stopped(
        wallet: &Wallet,
        id: &str,
        stop: Stop,
    ) -> Result<bool, WalletError> {
        let owner = wallet.0.keys.public_owner(&Lasting::Id(id));
        let (generation, value) = match wallet.client().peek(owner).await? {
            Peeked::Empty { generation } => (Generation(generation), SlotValue::Void),
            Peeked::Value { generation, value, .. } => {
                (Generation(generation), wallet.0.keys.unseal(&owner, &value)?)
            }
            Peeked::Spent(_) => return Err(WalletError::NewerFormat),
        };
        let is_closed = generation.is_last_life() || matches!(value, SlotValue::Closed);
        let is_refused = generation.life() > 0 || matches!(value, SlotValue::Refused { .. });
        Ok(is_closed || (stop == Stop::Refuse && is_refused))
    }

    /// It changes nothing, and so also needs no spending key.
    pub async fn peek(wallet: &Wallet, id: &str) -> Result<Shown, WalletError> {
        let owner = wallet.0.keys.public_owner(&Lasting::Id(id));
        Ok(match wallet.client().peek(owner).await? {
            Peeked::Empty { generation, .. } if Generation(generation).is_last_life() => {
                Shown::Closed
            }
            Peeked::Empty { .. } => Shown::Nothing,
            Peeked::Value { value, decided, .. } => match wallet.0.keys.unseal(&owner, &value)? {
                SlotValue::Pointer(pointer) => Shown::Pointer(pointer),
                SlotValue::Closed if decided => Shown::Closed,
                SlotValue::Closed | SlotValue::Refused { .. } | SlotValue::Void => Shown::Nothing,
                SlotValue::Intent(_) => return Err(WalletError::NewerFormat),
            },
            Peeked::Spent(_) => return Err(WalletError::NewerFormat),
        })
    }
}
