//! Opened draws, and the list of tickets whose draws may still need opening.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use thistle_crypto::PublicKey;
use thistle_money::{Address, Effect, TxId};
use thistle_overlay::Cell;
use thistle_protocol::replication::{Item, Key, Kind, Word};
use thistle_protocol::{Record, ShortId, position_of};
use thistle_store::{StoreExt, Table, decode};
use thistle_ticket::Admission;

use super::{Case, META, Records, misfiled};
use crate::Result;

/// The addresses of tickets that [`crate::draws`] has not finished with.
const UNOPENED: Table = Table(9);
/// Present until the draws of an earlier release have been looked through.
pub(super) const HAS_OLD_DRAWS: &[u8] = b"old draws";

/// What the copying and the opening of draws have to tell each other.
#[derive(Default)]
pub(super) struct Tickets {
    /// Listed or changed, and not looked at since.
    new: Vec<Address>,
    /// Unopened, each with the holders of its shares.
    awaited: Vec<(Address, BTreeSet<PublicKey>)>,
    rolls: BTreeMap<Address, Roll>,
}

/// The holders of a draw that have lately answered. One that has left the roster may still be handing over.
#[derive(Default)]
pub(crate) struct Roll {
    pub present: BTreeSet<PublicKey>,
    /// The others have had time to answer.
    pub is_complete: bool,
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

    pub fn await_shares(&mut self, awaited: Vec<(Address, BTreeSet<PublicKey>)>) {
        self.tickets.awaited = awaited;
    }

    /// Whether a draw in `cell` may still need the shares of `holder`.
    pub fn awaits_shares(&self, holder: &PublicKey, cell: Cell) -> bool {
        let Tickets { new, awaited, .. } = &self.tickets;
        let held = awaited.iter().filter(|(_, holders)| holders.contains(holder));
        held.map(|(address, _)| address).chain(new).any(|at| cell.contains(position_of(at)))
    }

    /// Deletes the `record` of a draw that is not saved, and never will be.
    pub fn forget_draw(&mut self, address: &Address, record: Record) {
        if record.is_marked() {
            self.backing.count(&mut *self.store, -1);
        }
        self.delete(&Key { address: *address, kind: Kind::Spend }, &Item::Spend(record));
        self.tickets.new.push(*address);
    }

    pub fn roll(&self, address: &Address) -> Option<&Roll> {
        self.tickets.rolls.get(address)
    }

    pub fn roll_mut(&mut self, address: Address) -> &mut Roll {
        self.tickets.rolls.entry(address).or_default()
    }

    pub fn strike_ticket(&mut self, address: &Address) {
        self.tickets.rolls.remove(address);
        self.store.delete(UNOPENED, &address.0.0);
    }

    /// Releases before 0.4.0 kept no words, so a group could lose all trace of a burnt key's saved draw.
    /// Such a key must not pass for void. It gets a word with no view to rule from, which leaves it in doubt.
    pub(super) fn doubt_burnt_draws(&mut self) -> Result {
        if self.store.load::<()>(META, HAS_OLD_DRAWS)?.is_none() {
            return Ok(());
        }
        self.store.delete(META, HAS_OLD_DRAWS);
        let word = Word { tx: ShortId([0; 16]), speaker: PublicKey([0; 32]) };
        for address in self.tickets.new.clone() {
            if self.spend_version(&address)?.is_some_and(|own| own.is_burnt) {
                self.add_word(address, word, None)?;
                // A liar may have opened this case before.
                self.save_case(Case { spend: (address, word.tx), unsaved_before: None });
            }
        }
        Ok(())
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
