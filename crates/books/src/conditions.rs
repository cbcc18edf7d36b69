//! All that must hold for an order to be paid, and that its lines do not say.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::Counted;

use crate::{Life, Seen};

/// What a single payment was asked for with.
// Signed plans hold it: a change needs a new version of their files.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conditions {
    /// The life of its id. A refusal or a cancel ends that.
    pub life: Life,
    /// When its request expires, in seconds since 1970. An order that was placed in time has none.
    pub expires: Option<u64>,
    /// The payments that have its request's terms, and have not paid that.
    pub counted: Counted,
    /// It is paid beside no twin but these.
    pub unless_twin: Option<Seen>,
    /// Its amount stands for the whole balance.
    pub is_all: bool,
}
