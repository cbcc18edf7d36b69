//! What the rules ask about earlier payouts and payments.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{OneTimeKey, Serial, WalletAddress};

use crate::names::Name;
use crate::rows::{Mark, Payee, Request, Wording};

/// A reading of one clock, which orders births, holds and payments.
pub type Place = u64;

/// How far an item has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// A run may pay it, and an amendment may drop it.
    Unpaid,
    /// Its payment is decided, and has not ended. The rules take it for paid.
    Committed,
    /// Its payment is final.
    Paid,
    /// It never pays.
    Dropped,
}

/// A payout, without its items.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Its id.
    pub name: Name,
    /// No two have the same. Checks are quickest if later payouts have higher ones.
    pub number: u32,
    /// `None` if its id has only been cancelled.
    pub born: Option<Place>,
    /// `None` if it is open.
    pub held_since: Option<Place>,
    /// How many items it has, with the dropped ones.
    pub items: u32,
    /// How many of them are unpaid.
    pub unpaid: u32,
    /// It was ever cancelled, or has dropped an item.
    pub was_stopped: bool,
    /// A run has shown its user that all is paid.
    pub is_reported: bool,
    /// A release before 0.5.0 began it, and so its rows were not judged in the log's order.
    pub is_from_archive: bool,
    /// An earlier release began it, so `born` orders it among payouts, and not among payments.
    pub is_undated: bool,
}

/// A row of a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    /// Its address, amount and memo.
    pub mark: Mark,
    /// How far it has come.
    pub state: State,
    /// `None` if it is bare, or lacks its terms.
    pub request: Option<Request>,
    /// `None` if an earlier release booked it, and no file has said since what its mark stands for.
    pub wording: Option<Wording>,
}

/// An undropped item of any payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dealing {
    /// The payout's number.
    pub payout: u32,
    /// Its address, amount and memo.
    pub mark: Mark,
    /// `None` if it is unpaid.
    pub committed: Option<Place>,
}

/// A payment outside any payout, which has not burnt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Single {
    /// Its address, amount and memo.
    pub mark: Mark,
    /// [`Place::MAX`] if it waits to be decided.
    pub at: Place,
    /// Its id, if that is a request's. It is then for no other request.
    pub request: Option<String>,
    /// The key that it has paid, once it is final, and the serial of the request that it is known to be for.
    pub paid: Option<(OneTimeKey, Option<Serial>)>,
}

/// A wallet's books. A check reads only what bears on its rows.
pub trait Past {
    /// Why they cannot be read.
    type Error;

    /// All payouts, and all ids that were cancelled, in any order.
    fn payouts(&self) -> Result<Vec<Summary>, Self::Error>;

    /// The items of the payout with this number, in the order of their own numbers.
    fn items(&self, payout: u32) -> Result<Vec<Item>, Self::Error>;

    /// The items with this address. Those of payouts with numbers below `from` may be left out.
    fn dealings(&self, payee: &Payee, from: u32) -> Result<Vec<Dealing>, Self::Error>;

    /// The single payments to these addresses. A check asks at most once.
    fn singles(&self, payees: &HashSet<Payee>) -> Result<Vec<Single>, Self::Error>;

    /// The latest place of any single payment, or 0. It may read the whole history.
    fn last_single(&self) -> Result<Place, Self::Error>;

    /// When a payout last gained rows, or 0.
    fn last_rows(&self) -> Result<Place, Self::Error>;

    /// The address, if it is known, with which a message can name an item.
    fn address(&self, _: &Payee) -> Result<Option<WalletAddress>, Self::Error> {
        Ok(None)
    }

    /// Whether a request's id has paid, even if an earlier release has lost whom.
    fn has_request_paid(&self, _id: &str) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// How many pages of an earlier release are unread and not waived. Each may hold a payout.
    fn hidden_payouts(&self) -> Result<usize, Self::Error> {
        Ok(0)
    }

    /// How many transactions of an earlier release paid nobody knows whom, and are not waived.
    fn lost_plans(&self) -> Result<usize, Self::Error> {
        Ok(0)
    }
}
