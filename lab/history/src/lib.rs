//! What clients sent and got back, as JSON Lines, and a checker of the promises against it.
//!
//! `docs/history.md` describes the format for an outside checker.

mod check;
mod event;
mod file;
mod record;

pub use check::{BURN_LIMIT_US, Checker, REPAIR_LIMIT_US, Rule, Verdict, Violation};
pub use event::{
    Acknowledgement, Certificate, Coin, Event, FaultKind, Proof, Read, ReadResult, Roots, Settle,
    SettleResult, Sum, VERSION, Write, WriteResult,
};
pub use file::{HistoryError, check_lines};
pub use record::Recorder;
