//! Which payments are wanted.

use serde::{Deserialize, Serialize};
use thistle_money::WalletAddress;

use super::{Day, Row};
use crate::Search;

const MAX_SEARCH_BYTES: usize = 1024;

/// Each field that is given narrows the list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    /// An earlier list's cursor, or an entry's number. With it, no payment that is under way is listed.
    pub after: Option<u64>,
    /// The first day. With either day, the list has the wallet's opening and closing balance, and no
    /// payment that is under way.
    pub from: Option<Day>,
    /// The last day. It does not go with `after`.
    pub to: Option<Day>,
    /// A [`Search`].
    pub search: Option<String>,
    /// Who was paid: somebody else, or one of the wallet's own addresses.
    pub address: Option<WalletAddress>,
    /// The id of a payout.
    pub payout: Option<String>,
}

impl Query {
    /// Whether it asks for a period, and so for balances.
    pub fn is_dated(&self) -> bool {
        self.from.or(self.to).is_some()
    }

    /// Whether it may leave out payments of its period.
    pub(super) fn is_filtered(&self) -> bool {
        self.after.is_some_and(|it| it > 0)
            || self.search.as_deref().is_some_and(|it| !Search::new(it).is_empty())
            || self.address.is_some()
            || self.payout.is_some()
    }

    /// Why it cannot be answered, if so.
    pub fn fault(&self) -> Option<String> {
        if self.after.is_some() && self.to.is_some() {
            let fault = "a cursor does not go with a last day, since the next list would lack the payments \
                that this one leaves out; go on by `after` alone, or by `from` and `to`";
            return Some(fault.to_owned());
        }
        if let Some((from, to)) = self.from.zip(self.to).filter(|(from, to)| from > to) {
            return Some(format!("the first day, {from}, is after the last, {to}"));
        }
        let is_long = self.search.as_ref().is_some_and(|it| it.len() > MAX_SEARCH_BYTES);
        is_long.then(|| format!("a search is at most {MAX_SEARCH_BYTES} bytes"))
    }

    pub(super) fn is_before(&self, unix_ms: u64) -> bool {
        self.from.is_some_and(|from| unix_ms < from.first_ms())
    }

    pub(super) fn is_after(&self, unix_ms: u64) -> bool {
        self.to.is_some_and(|to| unix_ms > to.last_ms())
    }

    /// By all but its date.
    pub(super) fn wants(&self, row: &Row, search: Option<&Search>) -> bool {
        let finds = |search: &Search| {
            let address = row.address.map(|it| it.to_string());
            let key = row.key.map(|it| it.to_string());
            let codes = [address, key, row.transaction.map(|it| it.to_string())].into_iter();
            let id = row.payout.as_ref().or(row.id.as_ref());
            search.finds(row.amount, &row.memo, id.map(String::as_str), codes.flatten())
        };
        (self.address.is_none() || self.address == row.address)
            && (self.payout.is_none() || self.payout == row.payout)
            && search.is_none_or(finds)
    }
}
