//! Why a seed ends early.

use std::fmt;

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The name of the check, as this crate's README lists it.
    pub check: String,
    pub detail: String,
}

impl Failure {
    pub fn new(check: &str, detail: String) -> Self {
        Self { check: check.to_owned(), detail }
    }

    /// Whether it is what a node does that believes `f+1` liars.
    pub fn is_of_belief(&self) -> bool {
        ["forged_seat", "blind_successor", "blind_quorum", "false_mark"]
            .contains(&self.check.as_str())
    }

    /// Whether something failed to happen, as opposed to something wrong happening.
    pub fn is_of_progress(&self) -> bool {
        [
            "slow_burn",
            "stuck",
            "unrepaired",
            "stale_stall",
            "unavailable",
            "frozen",
            "unpaid",
            "balance",
        ]
        .contains(&self.check.as_str())
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.check, self.detail)
    }
}

/// What stops a trial.
#[derive(Debug)]
pub enum Stop {
    Failed(Failure),
    /// Some group has more than `f` liars, so nothing is promised from here on.
    TooManyLiars,
}

/// The result of a stretch of a trial.
pub type Checked<T = ()> = Result<T, Stop>;

/// Fails the named check unless the condition holds.
macro_rules! require {
    ($check:expr, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            let failure = $crate::failure::Failure::new($check, format!($($detail)+));
            return Err($crate::failure::Stop::Failed(failure));
        }
    };
}
pub(crate) use require;
