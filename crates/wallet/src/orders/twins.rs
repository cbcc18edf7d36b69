//! Twins: payments with one payee, amount and memo. Either may be the other, entered again under a new id.

use thistle_books::{Books, Direction, Entry, Kind, Order, Payee, Recipient, SendError};
use thistle_money::OneTimeKey;

use super::Orders;
use crate::context::Result;

/// What the author of a payment knew of the wallet's other payments.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// The history up to the entry with this key. None of it, if this copy has no such entry.
    pub since: Option<OneTimeKey>,
    /// The payments with these ids.
    pub beside: Vec<String>,
}

/// The ids of a payment's twins. The key that was paid stands for a missing id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Twins {
    /// Among the [orders](crate::Wallet::orders).
    pub waiting: Vec<String>,
    /// In the history.
    pub sent: Vec<String>,
}

/// A payee that this copy has yet to learn may be any.
fn twin_in(entry: Entry, recipient: &Recipient) -> Option<String> {
    let Kind::Sent { to, id, .. } = entry.kind else { return None };
    let is_twin = to.is_none_or(|to| Payee::Address(to) == recipient.payee)
        && (entry.amount, &entry.memo) == (recipient.amount, &recipient.memo);
    is_twin.then(|| id.unwrap_or_else(|| entry.key.to_string()))
}

impl Orders {
    pub fn twins(&self, recipient: &Recipient, since: Option<OneTimeKey>) -> Result<Twins> {
        let waiting = self.orders()?.into_iter().filter(|it| it.recipients.contains(recipient));
        let mut twins = Twins { waiting: waiting.map(|it| it.id).collect(), sent: Vec::new() };
        let first = self.read(|books| {
            let Some(key) = since else { return Ok(None) };
            Ok(books.sequence_of(Direction::Out, &key)?.or(books.sequence_of(Direction::In, &key)?))
        })?;
        for after in (first.unwrap_or(0)..self.last_sequence()).step_by(Books::POSTINGS_PER_READ) {
            let entries = self.history(after, Books::POSTINGS_PER_READ)?.into_iter();
            twins.sent.extend(entries.filter_map(|entry| twin_in(entry, recipient)));
        }
        Ok(twins)
    }

    /// Fails if the order has a twin that its author had not seen. One that is under way is past asking.
    pub(super) fn check_twins(&self, order: &Order, seen: &Seen) -> Result<(), SendError> {
        let mut ids = Vec::new();
        for line in &order.lines {
            let twins = self.twins(&line.recipient(self.keys.network), seen.since)?;
            ids.extend(twins.waiting.into_iter().chain(twins.sent));
        }
        if order.id.as_ref().is_some_and(|id| ids.contains(id)) {
            return Ok(());
        }
        ids.retain(|id| !seen.beside.contains(id));
        ids.sort();
        ids.dedup();
        if ids.is_empty() { Ok(()) } else { Err(SendError::Twins(ids)) }
    }
}
