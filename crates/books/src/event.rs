//! What the books tell the wallet. They never call it.

use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_money::{OneTimeKey, TxId};

use crate::StopsHeard;
use crate::books::Open;
use crate::claim::Claim;
use crate::history::Posting;

/// Something that a change has done. They come in the order in which they happened.
pub enum Event {
    /// The history has a new entry with this number.
    Posted(u64, Box<Posting>),
    /// An id or a payout was refused, cancelled or held.
    Stopped(StopsHeard),
    /// The attachment with this name has a value.
    Shown(String),
    /// More addresses may have been given out.
    Addresses,
    /// The log has a claim that this copy had not parked.
    Parked(Hash),
    /// Some copy has seen the claim end. It comes along if it was parked here.
    Dropped(Hash, Option<Claim>),
    /// A payment counts that the log may have ahead of earlier income.
    Unordered,
    /// An intent has told what the wallet had at one moment.
    Sum(crate::log::Sum),
    /// A transaction has taken this coin.
    Bound(OneTimeKey),
    /// A transaction is decided, or an earlier run has left it open.
    Decided(Rc<Open>),
    /// It is final.
    Saved(TxId),
    /// One of its orders has a receipt.
    Told(TxId),
    Ended(TxId),
}
