//! Twins: payments with one payee, amount and memo. Either may be the other, entered again under a new id.

use thistle_books::{Direction, Entry, Kind, Order, Recipient, SendError};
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

fn name_of(entry: Entry) -> String {
    match entry.kind {
        Kind::Sent { id: Some(id), .. } => id,
        _ => entry.key.to_string(),
    }
}

impl Orders {
    pub fn twins(&self, recipient: &Recipient, since: Option<OneTimeKey>) -> Result<Twins> {
        let waiting = self.orders()?.into_iter().filter(|it| it.recipients.contains(recipient));
        let first = self.read(|books| {
            let Some(key) = since else { return Ok(None) };
            Ok(books.sequence_of(Direction::Out, &key)?.or(books.sequence_of(Direction::In, &key)?))
        })?;
        // Also the entries that are not on disk yet, whose orders no longer wait.
        let sent = self.write(|books| books.sent_to(recipient, first.unwrap_or(0)))?.into_iter();
        Ok(Twins { waiting: waiting.map(|it| it.id).collect(), sent: sent.map(name_of).collect() })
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
