//! Twins: payments with one payee, amount and memo. Either may be the other, entered again under a new id.
//!
//! An order that waits is in no log, so its condition is judged twice: against this copy's orders and history as it
//! is taken, and against the log by the gate.

use std::cell::RefCell;
use std::collections::BTreeMap;

use thistle_books::{Entry, Kind, Line, Order, Recipient, Seen, SendError};
use thistle_money::OneTimeKey;

use super::{Asking, Orders};
use crate::context::{Interest, Result};

/// A refusal is logged, so it names no more twins than this. The next request is told of the rest.
const MAX_NAMED: usize = 16;

/// By id, for the orders under way that were given `unless_twin`. The books have the same.
pub(super) type Conditions = RefCell<BTreeMap<String, Seen>>;

/// The ids of a payment's twins. The key that was paid stands for a missing id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Twins {
    /// Among the [orders](crate::Wallet::orders), or decided and not yet final.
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

fn unseen(mut ids: Vec<String>, seen: &Seen) -> Vec<String> {
    ids.retain(|id| !seen.beside.contains(id));
    ids.sort();
    ids.dedup();
    ids
}

impl Orders {
    pub fn twins(&self, recipient: &Recipient, since: Option<OneTimeKey>) -> Result<Twins> {
        let waiting = self.orders()?.into_iter().filter(|it| it.recipients.contains(recipient));
        let mut waiting = Vec::from_iter(waiting.map(|it| it.id));
        for id in self.unsaved_twins(|it| it.recipient(self.keys.network) == *recipient) {
            if !waiting.contains(&id) {
                waiting.push(id);
            }
        }
        Ok(Twins { waiting, sent: self.sent_twins(recipient, since)? })
    }

    pub async fn learn_of_twins(&self) -> Result<()> {
        self.catch_up(Interest::Money).await?;
        self.check_archive()
    }

    fn sent_twins(&self, recipient: &Recipient, since: Option<OneTimeKey>) -> Result<Vec<String>> {
        // Also the entries that are not on disk yet, whose orders no longer wait.
        let sent = self.write(|books| books.sent_to(recipient, since))?;
        Ok(sent.into_iter().map(name_of).collect())
    }

    fn unsaved_twins(&self, is_twin: impl Fn(&Line) -> bool) -> Vec<String> {
        let mut ids = Vec::new();
        for transfer in self.transfers.unsaved() {
            for (position, other) in transfer.built.plan.orders.iter().enumerate() {
                if let Some(line) = other.lines.iter().position(&is_twin) {
                    let key = || transfer.built.receipt(position).outputs[line].key.to_string();
                    ids.push(other.id.clone().unwrap_or_else(key));
                }
            }
        }
        ids
    }

    /// Fails if the order has a twin that its author had not seen. One that is under way or paid is past asking.
    pub(super) fn check_twins(&self, order: &Order, asking: &Asking) -> Result<(), SendError> {
        let Some(seen) = &asking.unless_twin else { return Ok(()) };
        let mut ids = Vec::new();
        for line in &order.lines {
            let twins = self.twins(&line.recipient(self.keys.network), seen.since)?;
            ids.extend(twins.waiting.into_iter().chain(twins.sent));
        }
        if let Some(id) = &order.id
            && (ids.contains(id) || self.is_id_taken(id)?)
        {
            return Ok(());
        }
        let ids = unseen(ids, seen);
        if ids.is_empty() { Ok(()) } else { Err(SendError::Twins(ids)) }
    }

    /// Keeps the condition of an order that is being taken. Those that it is wanted beside may then be paid beside it.
    pub(super) fn keep_condition(&self, id: &str, seen: &Seen) -> Result<()> {
        for other in &seen.beside {
            let theirs = self.conditions.borrow().get(other).cloned();
            if let Some(mut theirs) = theirs.filter(|it| !it.beside.iter().any(|it| it == id)) {
                theirs.beside.push(id.to_owned());
                self.store_condition(other, theirs)?;
            }
        }
        self.store_condition(id, seen.clone())
    }

    fn store_condition(&self, id: &str, seen: Seen) -> Result<()> {
        self.change(|books| books.set_seen(id, Some(&seen)))?;
        self.conditions.borrow_mut().insert(id.to_owned(), seen);
        Ok(())
    }

    pub(super) fn drop_condition(&self, id: &str) -> Result<()> {
        let had_one = self.conditions.borrow_mut().remove(id).is_some();
        if had_one { self.change(|books| books.set_seen(id, None)) } else { Ok(()) }
    }

    pub(super) fn reload_conditions(&self) -> Result<()> {
        for (id, seen) in self.read(|books| books.seen_by_orders())? {
            if self.read(|books| books.placed(&id))?.is_some() {
                self.conditions.borrow_mut().insert(id, seen);
            } else {
                self.change(|books| books.set_seen(&id, None))?;
            }
        }
        Ok(())
    }

    /// The twins that the log has, and that the order's author had not seen.
    pub(super) fn logged_twins(&self, id: &str, order: &Order, seen: &Seen) -> Result<Vec<String>> {
        let mut ids = Vec::new();
        for line in &order.lines {
            ids.extend(self.sent_twins(&line.recipient(self.keys.network), seen.since)?);
        }
        ids.extend(self.unsaved_twins(|it| order.lines.contains(it)));
        ids.retain(|it| it != id);
        let mut ids = unseen(ids, seen);
        ids.truncate(MAX_NAMED);
        Ok(ids)
    }
}
