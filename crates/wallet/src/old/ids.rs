//! The look at an id's old slot, which comes before any first answer about it.
//!
//! Cancelled ids cannot be listed, so an old seed's own ids cost this round trip for ever.

use std::collections::{HashSet, VecDeque};

use thistle_books::log::Plain;
use thistle_books::old::{Certainty, Lasting, Record, Value, life_of};
use thistle_books::{Life, Stop, WalletError};
use thistle_crypto::{Hash, hash};
use thistle_money::{Address, Amount};
use thistle_payout_rules::Digest;

use super::Old;
use super::intents::Trace;
use super::slots::{Shown, Unknown};
use crate::context::{Result, unless};

const MAX_UNUSED_IDS: usize = 65_536;

/// The last ids whose old slots have shown nothing. The next record about one says as much to the log.
#[derive(Default)]
pub(super) struct UnusedIds {
    ids: HashSet<Hash>,
    order: VecDeque<Hash>,
}

impl UnusedIds {
    fn has(&self, id: &str) -> bool {
        self.ids.contains(&hash("thistle/unused-id", &id))
    }

    fn add(&mut self, id: &str) {
        let digest = hash("thistle/unused-id", &id);
        self.order.extend(self.ids.insert(digest).then_some(digest));
        if self.order.len() > MAX_UNUSED_IDS {
            self.order.pop_front().inspect(|oldest| _ = self.ids.remove(oldest));
        }
    }
}

impl Old {
    fn needs_a_look(&self, id: &str) -> Result<bool> {
        Ok(!self.read(|books| Ok(books.import().is_needless || books.has_logged_id(id)?))?
            && !self.unused_ids.borrow().has(id)
            && !self.is_marked(id))
    }

    pub fn is_id_stalled(&self, id: &str) -> bool {
        !self.client().stalls().is_empty()
            && self.needs_a_look(id) == Ok(true)
            && self.is_stalled(&Address::of(&self.keys.owner(&Lasting::Id(id))))
    }

    /// One attempt. After `Ok`, `Books::id_state` takes in whatever the id's old slot says.
    pub async fn consult_old_id(&self, id: &str) -> Result<()> {
        if !self.needs_a_look(id)? {
            return Ok(());
        }
        Box::pin(self.look_at_old_id(id)).await.map_err(Unknown::error)
    }

    async fn look_at_old_id(&self, id: &str) -> Result<(), Unknown> {
        let Shown::Slot { generation, value, is_decided } =
            self.look_at(self.keys.owner(&Lasting::Id(id))).await?
        else {
            return Err(WalletError::NewerFormat.into());
        };
        let mut life = life_of(generation);
        match value {
            // A watch-only copy cannot make a cancel hold.
            Some(Value::Closed) if is_decided || !self.is_watch_only() => life = Life::CLOSED,
            Some(Value::Refused { .. }) => life = life.after(Stop::Refuse),
            Some(value @ Value::Pointer(_)) => {
                // A page may have its plan.
                self.ensure_imported().await?;
                if self.needs_a_look(id)? && !self.follow_id(id, value).await? {
                    return Ok(());
                }
            }
            _ => {}
        }
        Ok(self.enter_unpaid(id, life).await?)
    }

    /// Logs what the id's pointer leads to. False if the id must be looked at again next time.
    async fn follow_id(&self, id: &str, value: Value) -> Result<bool, Unknown> {
        let record = match self.trace(value).await? {
            Trace::Dead => return Ok(true),
            // It is not known to be paid, and a copy with the seed may yet finish it.
            Trace::Intent(_, Certainty::Shown) if self.is_watch_only() => return Ok(false),
            Trace::Intent(intent, certainty) => intent.record(certainty),
            Trace::Signed(pointer) => {
                let (order, _) = pointer.order.clone().ok_or(WalletError::NewerFormat)?;
                let found = self.read_transaction(self.keys.lead_of(&pointer), pointer.transaction);
                let outputs = found.await?.map_or(Vec::new(), |it| pointer.outputs(&it));
                let total = Amount(outputs.iter().map(|output| output.amount.0).sum());
                Record::Paid { id: id.to_owned(), transaction: pointer.transaction, order, total }
            }
        };
        // An intent that does not count was never signed.
        self.enter_old(vec![record]).await?;
        Ok(true)
    }

    async fn enter_unpaid(&self, id: &str, life: Life) -> Result<()> {
        let record = Record::Unpaid { id: id.to_owned(), life };
        if self.read(|books| books.has_logged_id(id))? {
            return Ok(());
        } else if self.is_watch_only() {
            // Any other life may differ from the one that the log will have.
            if life.is_closed() {
                self.preview_old(record)?;
            }
        } else if life != Life::FIRST {
            self.ensure_imported().await?;
            self.enter_old(vec![record]).await?;
        } else if Digest::in_id(id).is_some() {
            // Its items wait for this record.
            self.ensure_imported().await?;
            self.append(Plain::Old(record))?;
        }
        self.unused_ids.borrow_mut().add(id);
        Ok(())
    }

    pub async fn unless_id_stalled<T>(&self, id: &str, work: impl Future<Output = T>) -> Option<T> {
        let stalled = async {
            loop {
                while !self.is_id_stalled(id) {
                    self.client().stalls_changed().await;
                }
                self.learn_stalls().await;
                if self.is_id_stalled(id) {
                    break;
                }
            }
        };
        unless(stalled, work).await
    }
}
