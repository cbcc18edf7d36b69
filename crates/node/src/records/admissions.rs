//! Opened draws, and the list of tickets whose draws may still need opening.

use std::ops::ControlFlow;

use thistle_money::{Address, Effect, TxId};
use thistle_protocol::replication::{Item, Key};
use thistle_protocol::{Held, Record};
use thistle_store::{Table, decode};
use thistle_ticket::Admission;

use super::{Records, misfiled};
use crate::Result;

/// The addresses of tickets that [`crate::draws`] has not finished with.
const UNOPENED: Table = Table(9);

impl Records {
    pub fn admission(&self, address: &Address, ticket: TxId) -> Result<Option<Box<Admission>>> {
        let key = Key::of_admission(*address, ticket);
        match self.get(&key)? {
            Some(Item::Admission(admission)) => Ok(Some(admission)),
            Some(_) => Err(misfiled(&key)),
            None => Ok(None),
        }
    }

    /// The caller has verified that `admission` belongs under `key`.
    pub fn add_admission(&mut self, key: Key, admission: Box<Admission>) -> Result {
        if self.version(&key)?.is_none() {
            self.put(key, &Item::Admission(admission));
        }
        Ok(())
    }

    /// Lists `record` as unopened, if it is a ticket that holds its draw.
    pub(super) fn note_ticket(&mut self, address: &Address, record: &Record) {
        let transaction = match &record.held {
            Held::Whole(spend) => spend.transaction(),
            Held::Bare(compact) | Held::Saved(compact) => compact.transaction(),
        };
        if transaction.is_some_and(|transaction| matches!(transaction.effect, Effect::Draw(..))) {
            self.store.put(UNOPENED, &address.0.0, Vec::new());
            self.new_tickets.push(*address);
        }
    }

    /// The tickets that were listed or changed since this was last called. At first it is all.
    pub fn take_new_tickets(&mut self) -> Vec<Address> {
        std::mem::take(&mut self.new_tickets)
    }

    pub fn strike_ticket(&mut self, address: &Address) {
        self.store.delete(UNOPENED, &address.0.0);
    }

    pub(super) fn load_tickets(&mut self) -> Result {
        let mut keys = Vec::new();
        self.store.scan(UNOPENED, &[], &mut |key, _| {
            keys.push(decode(UNOPENED, key));
            ControlFlow::Continue(())
        })?;
        self.new_tickets = keys.into_iter().collect::<Result<_>>()?;
        Ok(())
    }
}
