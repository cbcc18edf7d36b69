//! What the log says of payouts.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, PublicKeys};
use thistle_payout_rules::{Name, Place, Request};
use thistle_store::short::{List, Number, Text};

use super::old;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Of releases 0.5.0 and 0.6.0. It is void after the fence.
    Book(old::Book),
    /// Closes the name as an id, and holds its payout.
    Cancel(Cancel),
    /// Of those releases too.
    ReportedBatches(Vec<String>),
    /// They do nothing until a change names them.
    Rows(List<TightRow>),
    Change(Change),
    /// A run has shown its user that all is paid at this version.
    Reported {
        payout: Name,
        version: u32,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Cancel {
    pub name: String,
    /// An old backup may still hold the cancel, and must not stop a payout that has been run again.
    pub nonce: [u8; 16],
    /// False if the id must stay open, or if what an earlier release did with it is not known yet.
    pub closes_id: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TightRow {
    pub to: Payee,
    pub amount: Amount,
    pub memo: Text,
    pub request: Option<Request>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    New(PublicKeys),
    /// Addresses are numbered as the log's rows first bring them.
    Known(u32),
}

/// The start of a hash of the rows of one [`Record::Rows`].
pub type RowsHash = [u8; 16];

/// Creates, amends or opens a payout. It counts whole or not at all.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub payout: Name,
    /// The payout's version, and the fold's place, when its writer checked it.
    pub version: u32,
    pub seen: Place,
    pub drops: Numbers,
    /// Items of an earlier release that lack their terms. The first of the `rows` are those.
    pub supplies: Numbers,
    /// The others become new items.
    pub rows: List<RowsHash>,
    pub opens: bool,
}

/// Numbers of items, as runs: each has its first number and its length.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Numbers(List<(Number<u32>, Number<u32>)>);

impl Numbers {
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.0.0.iter().flat_map(|(first, count)| first.0..first.0.saturating_add(count.0))
    }
}

impl FromIterator<u32> for Numbers {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let numbers = Vec::from_iter(numbers);
        let runs = numbers.chunk_by(|last, next| last + 1 == *next);
        Self(runs.map(|run| (Number(run[0]), Number(run.len() as u32))).collect())
    }
}
