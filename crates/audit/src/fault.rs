//! Saved spends that should never have been.

use std::fmt;

use serde::Serialize;
use thistle_money::OneTimeKey;

/// The most faults that one run lists. One is enough to condemn a group.
pub const MAX_FAULTS: usize = 1000;

/// A spend that a group calls saved, though it breaks the rules. Some group has more than `f` liars:
/// this key's, or that of the parent named in the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    /// The key that signed.
    pub key: OneTimeKey,
    /// What is wrong.
    #[serde(flatten)]
    pub cause: Cause,
}

/// What is wrong with a saved spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "cause", rename_all = "snake_case")]
pub enum Cause {
    /// Its signature, shape or sums.
    Invalid,
    /// Genesis does not pay it what it claims.
    NotInGenesis,
    /// The transaction that it names does not pay it what it claims.
    NotPaid {
        /// The first input of that transaction.
        parent: OneTimeKey,
    },
    /// An input of the transaction that paid it has no saved spend of that transaction.
    ParentUnsaved {
        /// That input.
        parent: OneTimeKey,
    },
    /// Its mark rests on a settle that is not saved.
    ParentUnsettled {
        /// The input of the paying transaction whose settle that is.
        parent: OneTimeKey,
    },
    /// Its key is settled in two transactions.
    SettledTwice,
    /// It is its own ancestor.
    Cycle,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the spend of {} ", self.key)?;
        match self.cause {
            Cause::Invalid => write!(formatter, "has a bad signature or bad sums"),
            Cause::NotInGenesis => write!(formatter, "claims a coin that genesis never paid"),
            Cause::NotPaid { parent } => {
                write!(formatter, "claims a coin that the saved spend of {parent} never paid")
            }
            Cause::ParentUnsaved { parent } => {
                write!(formatter, "rests on a spend of {parent} that is not saved")
            }
            Cause::ParentUnsettled { parent } => {
                write!(formatter, "rests on a settle of {parent} that is not saved")
            }
            Cause::SettledTwice => write!(formatter, "is settled, and so is another of its key"),
            Cause::Cycle => write!(formatter, "is its own ancestor"),
        }
    }
}
