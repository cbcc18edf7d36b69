//! A payout's rows.
//!
//! These encodings and hashes stay in the overlay for ever: change nothing.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, Counted, PaymentUri, WalletAddress};

use crate::names::{Digest, Name, start_of};
use crate::objection::Objection;

/// One payment of a payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Where its file has it, from 1.
    pub line: u64,
    /// Who is paid.
    pub address: WalletAddress,
    /// What they get.
    pub amount: Amount,
    /// Shown to the recipient.
    pub memo: String,
    /// `None` if the row is bare.
    pub request: Option<Request>,
    /// The payments that its request names as not having paid it. Only the guard needs them, so no item keeps them.
    pub counted: Counted,
}

/// What a payment request adds to its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// It names the amount, and so asks to be paid once.
    pub has_amount: bool,
    /// It names the memo. Otherwise the row's memo is the payer's.
    pub has_memo: bool,
    /// From when it should no longer be paid, in seconds since 1970.
    pub expires: Option<u64>,
}

impl Request {
    /// `None` if a bare row says as much.
    pub fn of(uri: &PaymentUri) -> Option<Request> {
        let (has_amount, has_memo) = (uri.amount.is_some(), !uri.memo.is_empty());
        let request = Request { has_amount, has_memo, expires: uri.expires };
        (has_amount || uri.expires.is_some()).then_some(request)
    }

    /// Whether it is too late for it, in seconds since 1970.
    pub fn has_expired(self, now: u64) -> bool {
        self.expires.is_some_and(|it| it <= now)
    }

    /// Whether a `payment` has the terms that this request of this `row` asks for once.
    pub fn is_met(self, row: Mark, payment: Mark) -> bool {
        self.has_amount
            && (row.payee, row.units) == (payment.payee, payment.units)
            && (!self.has_memo || row.memo == payment.memo)
    }
}

/// A row's address, amount and memo.
pub type Contents<'a> = (WalletAddress, Amount, &'a str);

impl Row {
    /// What makes it the same as another.
    pub fn contents(&self) -> Contents<'_> {
        (self.address, self.amount, &self.memo)
    }

    /// Enough to know it again.
    pub fn mark(&self) -> Mark {
        Mark::of(self.contents())
    }

    /// Its request, or else its bare address.
    pub fn uri(&self) -> PaymentUri {
        let has = |part: fn(Request) -> bool| self.request.is_some_and(part);
        PaymentUri {
            address: self.address,
            amount: has(|it| it.has_amount).then_some(self.amount),
            memo: if has(|it| it.has_memo) { self.memo.clone() } else { String::new() },
            expires: self.request.and_then(|it| it.expires),
        }
    }

    /// The id under which a single payment pays its request, if that has an amount.
    pub fn request_id(&self) -> Option<String> {
        self.uri().payment_id()
    }
}

/// Tells any two rows apart that differ in address, amount or memo. Two of those can be made to share a [`Mark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wording(Hash);

impl Wording {
    /// That of a row.
    pub fn of(contents: Contents) -> Wording {
        Wording(hash("thistle/payout-wording", &contents))
    }
}

/// The start of a hash of an address.
pub type Payee = [u8; 12];

/// Enough of a row to know it again. Releases up to 0.6.0 booked no more than this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// Whom it pays.
    pub payee: Payee,
    /// Its amount.
    pub units: u64,
    /// The start of a hash of its memo.
    pub memo: [u8; 4],
}

impl Mark {
    /// The mark of a row.
    pub fn of((address, amount, memo): Contents) -> Mark {
        Mark { payee: Mark::payee_of(&address), units: amount.0, memo: memo_mark(memo) }
    }

    /// What the marks of all rows with this address share.
    pub fn payee_of(address: &WalletAddress) -> Payee {
        start_of(hash("thistle/payout-payee", address))
    }

    /// False if its memo is empty.
    pub fn has_memo(self) -> bool {
        static NO_MEMO: LazyLock<[u8; 4]> = LazyLock::new(|| memo_mark(""));
        self.memo != *NO_MEMO
    }
}

fn memo_mark(memo: &str) -> [u8; 4] {
    start_of(hash("thistle/payout-memo", &memo))
}

/// A file's rows, in an order of their own: sorting or saving the file again changes nothing.
pub struct File<'a>(Vec<(Mark, &'a Row)>);

impl<'a> File<'a> {
    /// In any order.
    pub fn new(rows: &'a [Row]) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|row| (row.contents(), row.request));
        File(rows.into_iter().map(|row| (row.mark(), row)).collect())
    }

    /// In ascending order of their contents.
    pub fn rows(&self) -> &[(Mark, &'a Row)] {
        &self.0
    }

    /// The digest of these rows under this `--id`.
    pub fn digest(&self, id: Option<&str>) -> Digest {
        Digest::of(id, &Vec::from_iter(self.0.iter().map(|(_, row)| row.contents())))
    }

    /// The payout that this file is under this `--id`. A blank one is a script's unset variable.
    pub fn name(&self, id: Option<&str>) -> Result<Name, Objection> {
        match id.map(Name::new) {
            None | Some(Err(Objection::NoName)) => Ok(Name::of_file(self.digest(None))),
            Some(name) => name,
        }
    }
}
