//! The witnesses of the spends that this node has marked, until their settles show them saved.
//!
//! A mark drops the witness, and passes on only once `f+1` members have it. A neighbour that a write
//! missed gets the witness from here, and checks the parents itself. A payment's settle follows at once, so its
//! witness is only ever in memory. Any other goes to disk, since this node may hold half of a conflict alone.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use foldhash::HashMap;
use thistle_money::{Address, Lock, Spend};
use thistle_protocol::{Record, Time};
use thistle_store::{StoreExt, Table, decode};

use super::Records;
use crate::Result;

/// An address to the settle that is awaited, and the whole spend. Each row lies beside a marked record, so only
/// money can add one.
const UNSETTLED: Table = Table(26);
/// About a thousand spends, or five minutes of one node's share at the full size's peak.
const MAX_BYTES: usize = 512 << 10;
/// Several round trips, even over slow links.
const SETTLED_WITHIN: Duration = Duration::from_secs(2);
const PRUNED_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Witnesses {
    spends: HashMap<Address, Box<Spend>>,
    oldest_first: VecDeque<(Address, usize)>,
    bytes: usize,
    /// Those whose settles have yet to be looked for, oldest first.
    awaited: VecDeque<(Time, Address, Lock)>,
    /// Where the pass over the table goes on.
    prune_from: Vec<u8>,
    /// The table is known to be empty, so that copying need not read it.
    has_no_rows: bool,
}

impl Records {
    /// Takes a spend that has just been marked, with its `settle` if it has one.
    pub fn add_witness(&mut self, now: Time, spend: Box<Spend>, settle: Option<Lock>) -> Result {
        let (address, witnesses) = (spend.address(), &mut self.witnesses);
        let bytes = size_of::<Spend>() + borsh::object_length(&spend).unwrap_or(0);
        witnesses.spends.insert(address, spend);
        witnesses.oldest_first.push_back((address, bytes));
        witnesses.awaited.extend(settle.map(|lock| (now, address, lock)));
        witnesses.bytes += bytes;
        while self.witnesses.bytes > MAX_BYTES
            && let Some((oldest, bytes)) = self.witnesses.oldest_first.pop_front()
        {
            self.store_unsettled(|_, address| *address == oldest)?;
            self.witnesses.spends.remove(&oldest);
            self.witnesses.bytes -= bytes;
        }
        Ok(())
    }

    /// The witness of the spend that `record` holds.
    pub fn witness_of(&self, record: &Record) -> Result<Option<Box<Spend>>> {
        let Some(signed) = record.signed() else { return Ok(None) };
        let (address, witnesses) = (record.address(), &self.witnesses);
        let mut spend = witnesses.spends.get(&address).cloned();
        if spend.is_none() && !witnesses.has_no_rows {
            spend = self.store.load::<(Lock, _)>(UNSETTLED, &address.0.0)?.map(|(_, it)| it);
        }
        Ok(spend.filter(|it| it.signed().ok() == Some(signed)))
    }

    /// Stores the witnesses whose settles are late, and deletes some that are no longer needed.
    pub fn tend_witnesses(&mut self, now: Time) -> Result {
        self.store_unsettled(|marked_at, _| now - marked_at >= SETTLED_WITHIN)?;
        let (from, mut rows) = (std::mem::take(&mut self.witnesses.prune_from), Vec::new());
        self.store.scan(UNSETTLED, &from, &mut |key, row| {
            rows.push((key.to_vec(), decode::<(Lock, Spend)>(UNSETTLED, row)));
            if rows.len() > PRUNED_AT_ONCE {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        self.witnesses.has_no_rows = from.is_empty() && rows.is_empty();
        self.witnesses.prune_from =
            rows.get(PRUNED_AT_ONCE).map(|it| it.0.clone()).unwrap_or_default();
        for (key, row) in rows {
            if !self.awaits_settle(row?.0)? {
                self.store.delete(UNSETTLED, &key);
            }
        }
        Ok(())
    }

    /// Stores all whose settles have not come, before a stop.
    pub fn store_witnesses(&mut self) -> Result {
        self.store_unsettled(|_, _| true)
    }

    fn store_unsettled(&mut self, is_due: impl Fn(Time, &Address) -> bool) -> Result {
        while let Some((_, address, lock)) =
            self.witnesses.awaited.pop_front_if(|(time, address, _)| is_due(*time, address))
        {
            if self.awaits_settle(lock)?
                && let Some(spend) = self.witnesses.spends.get(&address)
            {
                self.store.save(UNSETTLED, &address.0.0, &(lock, spend));
                self.witnesses.has_no_rows = false;
            }
        }
        Ok(())
    }

    /// A marked settle had a majority's vouches, so its parent's mark spreads by itself.
    fn awaits_settle(&self, lock: Lock) -> Result<bool> {
        Ok(!self.is_marked(&lock.address())? && self.is_marked(&lock.key.address())?)
    }
}

#[cfg(test)]
mod tests {
    use thistle_protocol::Held;
    use thistle_store::MemoryStore;
    use thistle_world::{Plan, Purse, World};

    use super::*;

    /// A key of small order has one signature for all transactions.
    #[test]
    fn a_rival_with_the_same_signature_does_not_get_the_witness() {
        let world = World::found(Plan { outputs: Purse::outputs(3), ..Plan::default() });
        let [spend, mut rival] = [1, 2].map(|to| world.purse(0).pay(to).0);
        rival.signature = spend.signature;
        let mut records =
            Records::open(Box::new(MemoryStore::new()), world.network().id()).unwrap();
        records.add_witness(Time(0), spend.clone().into(), None).unwrap();
        let record = |spend: &Spend| Record {
            tx: spend.signed().unwrap().tx,
            held: Held::Whole(spend.clone().into()),
            rival: None,
        };
        assert_eq!(records.witness_of(&record(&spend)), Ok(Some(spend.into())));
        assert_eq!(records.witness_of(&record(&rival)), Ok(None), "it has another's body");
    }
}
