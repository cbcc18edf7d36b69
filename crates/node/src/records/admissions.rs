//! Opened draws, and the list of tickets whose draws may still need opening.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use thistle_crypto::PublicKey;
use thistle_money::{Address, Effect, TxId};
use thistle_overlay::Cell;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::{Record, ShortId, position_of};
use thistle_store::{Table, decode};
use thistle_ticket::Admission;

use super::{ITEMS, Records, misfiled};
use crate::Result;

/// The addresses of tickets that [`crate::dealer`] has not finished with.
const UNOPENED: Table = Table(9);

/// What the copying and the opening of draws have to tell each other.
#[derive(Default)]
pub(super) struct Tickets {
    /// Listed or changed, and not looked at since.
    new: Vec<Address>,
    /// Unopened, each with the holders of its shares.
    awaited: Vec<(Address, BTreeSet<PublicKey>)>,
    /// The holders that have lately answered. One that has left the roster may still be handing over.
    rolls: BTreeMap<Address, BTreeSet<PublicKey>>,
}

impl Records {
    pub fn admission(&self, address: &Address, ticket: TxId) -> Result<Option<Box<Admission>>> {
        let key = Key::of_admission(*address, ticket);
        match self.get(&key)? {
            Some(Item::Admission(admission)) => Ok(Some(admission)),
            Some(_) => Err(misfiled(&key)),
            None => Ok(None),
        }
    }

    /// Whether either half of a burnt `record` is a draw that was opened.
    pub fn was_opened(&self, record: &Record) -> Result<bool> {
        let Some(rival) = record.rival else { return Ok(false) };
        let has = |tx| self.version(&Key::of_admission(record.address(), tx));
        Ok(has(record.tx)?.is_some() || has(rival.tx)?.is_some())
    }

    /// Whether any spend at `address` but `draw` is marked or opened.
    pub fn has_other_than(&self, address: &Address, draw: ShortId) -> Result<bool> {
        let mut keys: Vec<Result<Key>> = Vec::new();
        self.store.scan(ITEMS, &address.0.0, &mut |key, _| {
            if !key.starts_with(&address.0.0) {
                return ControlFlow::Break(());
            }
            keys.push(decode(ITEMS, key));
            ControlFlow::Continue(())
        })?;
        for key in keys {
            if matches!(key?.kind, Kind::Marked(ShortId(tx)) | Kind::Admission(tx) if tx != draw.0)
            {
                return Ok(true);
            }
        }
        let own = self.spend_version(address)?;
        Ok(own.is_some_and(|own| own.is_marked() && ShortId::of(own.tx) != draw))
    }

    /// The caller has verified that `admission` belongs under `key`.
    pub fn add_admission(&mut self, key: Key, admission: Box<Admission>) -> Result {
        if self.version(&key)?.is_none() {
            self.put(key, &Item::Admission(admission));
        }
        Ok(())
    }

    /// Lists `record` as unopened, if it is a ticket's draw.
    pub(super) fn note_ticket(&mut self, address: &Address, record: &Record) {
        let transaction = record.held.transaction();
        if transaction.is_some_and(|transaction| matches!(transaction.effect, Effect::Draw(..))) {
            self.store.put(UNOPENED, &address.0.0, Vec::new());
            self.tickets.new.push(*address);
        }
    }

    /// The tickets that were listed or changed since this was last called. At first it is all.
    pub fn take_new_tickets(&mut self) -> Vec<Address> {
        std::mem::take(&mut self.tickets.new)
    }

    pub fn has_tickets(&self) -> bool {
        !self.tickets.new.is_empty() || !self.tickets.awaited.is_empty()
    }

    pub fn await_shares(&mut self, awaited: Vec<(Address, BTreeSet<PublicKey>)>) {
        self.tickets.awaited = awaited;
    }

    /// Whether a draw in `cell` may still need the shares of `holder`.
    pub fn awaits_shares(&self, holder: &PublicKey, cell: Cell) -> bool {
        let Tickets { new, awaited, .. } = &self.tickets;
        let held = awaited.iter().filter(|(_, holders)| holders.contains(holder));
        held.map(|(address, _)| address).chain(new).any(|at| cell.contains(position_of(at)))
    }

    pub fn roll(&self, address: &Address) -> Option<&BTreeSet<PublicKey>> {
        self.tickets.rolls.get(address)
    }

    pub fn roll_mut(&mut self, address: Address) -> &mut BTreeSet<PublicKey> {
        self.tickets.rolls.entry(address).or_default()
    }

    pub fn strike_ticket(&mut self, address: &Address) {
        self.tickets.rolls.remove(address);
        self.store.delete(UNOPENED, &address.0.0);
    }

    pub(super) fn load_tickets(&mut self) -> Result {
        let mut keys = Vec::new();
        self.store.scan(UNOPENED, &[], &mut |key, _| {
            keys.push(decode(UNOPENED, key));
            ControlFlow::Continue(())
        })?;
        self.tickets.new = keys.into_iter().collect::<Result<_>>()?;
        Ok(())
    }
}
