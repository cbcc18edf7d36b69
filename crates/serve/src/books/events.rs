//! The event list. An event is stored as the text that is served, so it can never change.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_store::{Store, StoreError, StoreExt};
use thistle_teller::Search;
use thistle_wallet::{Completion, Entry, Kind, Past};

use super::{Books, EVENT_IDS, EVENTS, MOST_SEARCHED};
use crate::invoice::{Invoice, Status, memo_of, reference_in};

/// What [`EVENT_IDS`] has for a `sent` event that does not say whom it paid.
pub(super) const UNNAMED: &[u8] = &[1];
/// And for a payment that its invoice has counted, and whose event waits for an old page.
const HELD: &[u8] = &[2];

#[derive(Serialize)]
struct Event {
    sequence: u64,
    /// It follows from what happened alone, so any books of the wallet give the same.
    id: String,
    unix_ms: u64,
    #[serde(flatten)]
    kind: EventKind,
    amount: Amount,
    key: OneTimeKey,
    memo: String,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum EventKind {
    Received {
        invoice: Option<Progress>,
        completes_invoice: bool,
        /// Only a fresh address is named.
        #[serde(skip_serializing_if = "Option::is_none")]
        to: Option<WalletAddress>,
    },
    /// An invoice is covered, or its terms came after payments with its memo. It moves no money.
    Matched {
        invoice: Progress,
        completes_invoice: bool,
    },
    Sent {
        payment_id: Option<String>,
        to: Option<WalletAddress>,
        transaction: TxId,
    },
    /// A `sent` event lacked its payee, which an old page has since given. It moves no money.
    Named {
        payment_id: Option<String>,
        to: Option<WalletAddress>,
        transaction: TxId,
    },
    Lost,
}

#[derive(Serialize)]
struct Progress {
    reference: String,
    amount: Option<Amount>,
    received: Amount,
    status: Status,
}

impl From<Invoice> for Progress {
    fn from(invoice: Invoice) -> Self {
        let status = invoice.progress();
        let (amount, received) = (invoice.terms.amount, invoice.received);
        Self { reference: invoice.reference, amount, received, status }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Stored {
    pub sequence: u64,
    pub is_incoming: bool,
    text: String,
}

/// What is read back from an event's text.
#[derive(Deserialize)]
pub(crate) struct Facts {
    pub id: String,
    pub amount: Amount,
    pub key: OneTimeKey,
    pub memo: String,
    #[serde(default)]
    pub completes_invoice: bool,
    pub payment_id: Option<String>,
    pub to: Option<String>,
    transaction: Option<String>,
}

impl Facts {
    fn matches(self, search: &Search) -> bool {
        let codes = [Some(self.key.to_string()), self.to, self.transaction];
        search.finds(
            self.amount,
            &self.memo,
            self.payment_id.as_deref(),
            codes.into_iter().flatten(),
        )
    }
}

fn damaged(error: serde_json::Error) -> StoreError {
    StoreError::Damaged(format!("an event does not decode: {error}"))
}

impl Stored {
    pub fn facts(&self) -> Result<Facts, StoreError> {
        serde_json::from_str(&self.text).map_err(damaged)
    }

    pub fn into_json(self) -> Result<Box<RawValue>, StoreError> {
        RawValue::from_string(self.text).map_err(damaged)
    }
}

/// Events, oldest first.
#[derive(Serialize)]
pub(crate) struct Page {
    pub events: Vec<Box<RawValue>>,
    /// The cursor after the last event that was looked at, whether or not it is shown.
    pub next: u64,
}

/// Events, newest first.
#[derive(Serialize)]
pub(crate) struct History {
    events: Vec<Box<RawValue>>,
    /// The last event that was looked at, unless none is left.
    next: Option<u64>,
}

fn received_id(key: OneTimeKey) -> String {
    format!("received-{key}")
}

fn hashed_id(prefix: &str, name: &impl BorshSerialize) -> String {
    let name = borsh::to_vec(name).expect("memory takes it");
    format!("{prefix}-{}", hex::encode(Sha256::digest(name)))
}

impl Books {
    /// Makes an event of `entry` and credits its invoice, unless that was done before. `past` is that
    /// invoice's. Returns false if the event has to wait until that is known.
    pub fn record(&mut self, entry: Entry, past: Past) -> Result<bool, StoreError> {
        let key = entry.key;
        let id = match entry.kind {
            Kind::Received { .. } => received_id(key),
            Kind::Sent { .. } => format!("sent-{key}"),
            Kind::Lost => format!("lost-{key}"),
        };
        let is_counted = match self.store.get(EVENT_IDS, id.as_bytes())? {
            Some(mark) if mark == UNNAMED => return self.record_name(entry).map(|()| true),
            Some(mark) if mark == HELD => true,
            Some(_) => return Ok(true),
            None => false,
        };
        let Entry { unix_ms, amount, memo, kind, .. } = entry;
        let is_received = matches!(kind, Kind::Received { .. });
        let reference = reference_in(&memo).filter(|_| is_received).map(str::to_owned);
        let to = match kind {
            Kind::Received { address_index: fresh @ 1.. } => Some((self.address_at)(fresh)),
            _ => None,
        };
        let kind = match (kind, &reference) {
            (_, Some(reference)) => {
                if !is_counted {
                    self.credit(reference, amount, key)?;
                }
                if past == Past::Unknown && self.may_complete(reference)? {
                    self.store.put(EVENT_IDS, id.as_bytes(), HELD.to_vec());
                    return Ok(false);
                }
                let is_old_completion = past == Past::Completed(Completion::Payment(key));
                let (invoice, completes_invoice) = self.tell(reference, is_old_completion)?;
                EventKind::Received { invoice: invoice.map(Progress::from), completes_invoice, to }
            }
            (Kind::Received { .. }, None) => {
                EventKind::Received { invoice: None, completes_invoice: false, to }
            }
            (Kind::Sent { transaction, to, id }, None) => {
                EventKind::Sent { payment_id: id, to, transaction }
            }
            (Kind::Lost, None) => EventKind::Lost,
        };
        let sequence = self.cursors.last_event + 1;
        self.append(&Event { sequence, id, unix_ms, kind, amount, key, memo });
        reference.map(|reference| self.complete_if_paid(&reference, past, unix_ms)).transpose()?;
        Ok(true)
    }

    /// Tells the payee of a payment whose `sent` event, here or at another copy, lacked it.
    pub fn record_name(&mut self, entry: Entry) -> Result<(), StoreError> {
        let Entry { unix_ms, key, memo, kind, .. } = entry;
        let id = format!("named-{key}");
        if let Kind::Sent { transaction, to, id: payment_id } = kind
            && (payment_id.is_some() || to.is_some())
            && self.has_event(&format!("sent-{key}"))?
            && !self.has_event(&id)?
        {
            let kind = EventKind::Named { payment_id, to, transaction };
            let sequence = self.cursors.last_event + 1;
            self.append(&Event { sequence, id, unix_ms, kind, amount: Amount::ZERO, key, memo });
        }
        Ok(())
    }

    /// The id of the event that completes an invoice with this past, if it is to be made now.
    pub(super) fn completing_id(
        &self,
        invoice: &Invoice,
        past: Past,
    ) -> Result<Option<String>, StoreError> {
        Ok(match past {
            Past::Open => Some(hashed_id("paid", &(&self.owner, &invoice.reference))),
            Past::Completed(Completion::Terms) => Some(self.match_id(invoice)),
            // The payment's own event completes it, unless these books made that before they knew. A
            // second event under that id is then the only one that no shop can deliver twice on.
            Past::Completed(Completion::Payment(key)) => {
                let id = received_id(key);
                self.has_event(&id)?.then_some(id)
            }
            Past::Unknown => None,
        })
    }

    /// Tells of terms that came after payments, and that those do not cover.
    pub(super) fn record_late_terms(
        &mut self,
        invoice: Invoice,
        key: OneTimeKey,
    ) -> Result<(), StoreError> {
        let (id, unix_ms) = (self.match_id(&invoice), invoice.terms.created_unix_ms);
        if !self.has_event(&id)? {
            self.record_match(id, invoice, key, unix_ms);
        }
        Ok(())
    }

    /// It completes the invoice if that is paid.
    pub(super) fn record_match(
        &mut self,
        id: String,
        invoice: Invoice,
        key: OneTimeKey,
        unix_ms: u64,
    ) {
        let (sequence, memo) = (self.cursors.last_event + 1, memo_of(&invoice.reference));
        let completes_invoice = invoice.progress() == Status::Paid;
        let kind = EventKind::Matched { completes_invoice, invoice: invoice.into() };
        self.append(&Event { sequence, id, unix_ms, kind, amount: Amount::ZERO, key, memo });
    }

    fn match_id(&self, invoice: &Invoice) -> String {
        hashed_id("matched", &(&self.owner, memo_of(&invoice.reference), invoice.terms.amount))
    }

    fn has_event(&self, id: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(EVENT_IDS, id.as_bytes())?.is_some_and(|mark| mark != HELD))
    }

    fn append(&mut self, event: &Event) {
        let sequence = event.sequence;
        let is_incoming =
            matches!(event.kind, EventKind::Received { .. } | EventKind::Matched { .. });
        let text = serde_json::to_string(event).expect("an event has only string keys");
        let is_unnamed = matches!(event.kind, EventKind::Sent { payment_id: None, to: None, .. });
        let mark = if is_unnamed { UNNAMED.to_vec() } else { Vec::new() };
        self.store.put(EVENT_IDS, event.id.as_bytes(), mark);
        self.store.save(EVENTS, &sequence.to_be_bytes(), &Stored { sequence, is_incoming, text });
        self.move_cursors(|cursors| cursors.last_event = sequence);
        self.digest(&event.id);
        if matches!(event.kind, EventKind::Matched { completes_invoice: false, .. }) {
            self.set_aside(sequence, &event.id);
        }
    }

    /// Up to `limit` events after `after`.
    pub fn events(&self, after: u64, limit: usize) -> Result<Vec<Stored>, StoreError> {
        let found = self.store.range(EVENTS, &after.saturating_add(1).to_be_bytes(), limit)?;
        Ok(found.into_iter().map(|(_, event)| event).collect())
    }

    /// Looks at up to `limit` events after `after`.
    pub fn page(
        &self,
        after: u64,
        limit: usize,
        is_incoming_only: bool,
    ) -> Result<Page, StoreError> {
        let events = self.events(after, limit)?;
        let next = self.cursor(events.last().map_or(after, |event| event.sequence))?;
        let shown = events.into_iter().filter(|event| event.is_incoming || !is_incoming_only);
        Ok(Page { events: shown.map(Stored::into_json).collect::<Result<_, _>>()?, next })
    }

    /// Up to `limit` events between the two numbers that match `search`.
    pub fn history(
        &self,
        (after, before): (u64, u64),
        limit: usize,
        search: &Search,
        is_incoming_only: bool,
    ) -> Result<History, StoreError> {
        let newest = before.saturating_sub(1).min(self.cursors.last_event);
        let count = if search.is_empty() && !is_incoming_only { limit } else { MOST_SEARCHED };
        let count = newest.saturating_sub(after).min(count as u64);
        let mut history = History { events: Vec::new(), next: None };
        for event in self.events(newest - count, count as usize)?.into_iter().rev() {
            if history.events.len() == limit {
                break;
            }
            history.next = (event.sequence > after + 1).then_some(event.sequence);
            if (event.is_incoming || !is_incoming_only)
                && (search.is_empty() || event.facts()?.matches(search))
            {
                history.events.push(event.into_json()?);
            }
        }
        Ok(history)
    }
}
