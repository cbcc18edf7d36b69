//! Why a member did nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::SpendError;

use crate::Levels;

/// One member's reason. It may be a lie: see [`Refusal::is_lasting`] for what to believe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The spend breaks a money rule.
    #[error("{0}")]
    Invalid(SpendError),
    /// A slot's or an inbox's request is not signed by its owner.
    #[error("the request is not signed by the owner of this slot or inbox")]
    BadSignature,
    /// A majority of a parent's group has no spend of it. The others may.
    #[error(
        "a parent is missing from most of its group: write and settle the transaction that pays this key first"
    )]
    ParentMissing,
    /// A parent is present, but not saved.
    #[error("a parent is unsaved: finish writing the transaction that pays this key")]
    ParentUnsaved,
    /// Some inputs of the paying transaction are saved, and some are not.
    #[error("the parent transaction is half-saved: write its other inputs first")]
    ParentHalfSaved,
    /// A parent's key signed two transactions. That stops a settle or a draw: a settle itself never burns.
    #[error("a parent is burnt: its key signed two transactions, so this coin cannot be spent")]
    ParentBurnt,
    /// A parent's key was spent in another transaction.
    #[error("a parent is unrelated: its key was spent in a transaction that does not pay this key")]
    ParentUnrelated,
    /// A parent's group gave no quorum. The member has the spend on its disk, and tries again.
    #[error("a parent's group cannot be reached: try the same spend again later")]
    ParentUnreachable,
    /// A burn proof does not show two transactions signed by its key.
    #[error("the burn is forged: it does not hold two transactions signed by this key")]
    ForgedBurn,
    /// The member holds no spend of the key to burn.
    #[error("the member has no record of this spend: write it first")]
    NoRecord,
    /// A list or value is over its limit.
    #[error("the request is oversized")]
    Oversized,
    /// The puzzle's solution is worth too little.
    #[error("the toll is {work} hashes now: solve the puzzle again at that price")]
    Toll {
        /// The price, in expected hashes.
        work: u64,
    },
    /// A queue is full.
    #[error("the node is overloaded: try again later")]
    Busy,
    /// The node is not a sealed member at the address. If it was sent a spend of money, that is on its disk.
    #[error("the node does not answer for this address now: try again later")]
    NotSealed,
    /// A ticket's draw is malformed or underpaid, or too few of those who made it are members.
    #[error("the ticket's draw was not made by the present group, or is malformed: draw again")]
    UnfitDraw,
    /// The request is of none of the levels that the node serves, which are these.
    #[error("the node serves levels {} to {}, and the request is of another", .0.lowest, .0.highest)]
    Unsupported(Levels),
}

impl Refusal {
    /// Whether the same request would be refused again, as things stand. Believe such a refusal
    /// only from a majority of one group: fewer may be liars and members that lag.
    pub fn is_lasting(&self) -> bool {
        !matches!(
            self,
            Self::ParentUnreachable
                | Self::Toll { .. }
                | Self::Busy
                | Self::NotSealed
                | Self::Unsupported(_)
        )
    }

    /// Whether the two give one reason. How much of an unsaved parent a member sees depends on who
    /// answers it first, so honest members may differ on that.
    pub fn is_like(&self, other: &Self) -> bool {
        let is_of_unsaved_parent = |refusal: &Self| {
            matches!(refusal, Self::ParentMissing | Self::ParentUnsaved | Self::ParentHalfSaved)
        };
        self == other || is_of_unsaved_parent(self) && is_of_unsaved_parent(other)
    }
}
