//! The witnesses of the spends that this node has marked, until their settles show them saved.
//!
//! A mark drops the witness, and passes on only once `f+1` members have it. A neighbour that a write
//! missed gets the witness from here, and checks the parents itself. This node may hold half of a conflict alone,
//! and cannot tell that when it answers, so the witness goes to disk with the mark.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use foldhash::HashMap;
use thistle_money::{Address, Lock, Spend};
use thistle_protocol::Record;
use thistle_store::{StoreExt, Table, decode};

use super::Records;
use crate::Result;

/// An address to the settle that is awaited, and the whole spend. Each row lies beside a marked record, so only
/// money can add one.
const UNSETTLED: Table = Table(26);
/// About a thousand spends, or five minutes of one node's share at the full size's peak.
const MAX_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The latest, whether or not they are settled.
    spends: HashMap<Address, Box<Spend>>,
    oldest_first: VecDeque<(Address, usize)>,
    bytes: usize,
    /// How many rows the table has. Copying need not read an empty one.
    rows: usize,
}

impl Records {
    /// Counts the stored witnesses, and deletes those that an earlier release had yet to.
    pub fn load_witnesses(&mut self) -> Result {
        let mut locks = Vec::new();
        self.store.scan(UNSETTLED, &[], &mut |_, row| {
            locks.push(decode::<(Lock, Spend)>(UNSETTLED, row).map(|(lock, _)| lock));
            ControlFlow::Continue(())
        })?;
        self.witnesses.rows = locks.len();
        locks.into_iter().try_for_each(|lock| self.release_witness(&lock?.key.address()))
    }

    /// Takes a spend that has just been marked, with its `settle` if it has one.
    pub fn add_witness(&mut self, spend: Box<Spend>, settle: Option<Lock>) -> Result {
        let address = spend.address();
        if let Some(lock) = settle
            && self.awaits_settle(lock)?
        {
            self.store.save(UNSETTLED, &address.0.0, &(lock, &spend));
            self.witnesses.rows += 1;
        }
        let witnesses = &mut self.witnesses;
        let bytes = size_of::<Spend>() + borsh::object_length(&spend).unwrap_or(0);
        witnesses.spends.insert(address, spend);
        witnesses.oldest_first.push_back((address, bytes));
        witnesses.bytes += bytes;
        while witnesses.bytes > MAX_BYTES
            && let Some((oldest, bytes)) = witnesses.oldest_first.pop_front()
        {
            witnesses.spends.remove(&oldest);
            witnesses.bytes -= bytes;
        }
        Ok(())
    }

    /// The witness of the spend that `record` holds.
    pub fn witness_of(&self, record: &Record) -> Result<Option<Box<Spend>>> {
        let Some(signed) = record.signed() else { return Ok(None) };
        let address = record.address();
        let spend = match self.witnesses.spends.get(&address) {
            Some(spend) => Some(spend.clone()),
            None => self.stored_witness(&address)?.map(|(_, spend)| spend),
        };
        Ok(spend.filter(|it| it.signed().ok() == Some(signed)))
    }

    /// Deletes the stored witness at `address` if its settle has been marked, or its record has gone.
    pub(super) fn release_witness(&mut self, address: &Address) -> Result {
        if let Some((lock, _)) = self.stored_witness(address)?
            && !self.awaits_settle(lock)?
        {
            self.store.delete(UNSETTLED, &address.0.0);
            self.witnesses.rows -= 1;
        }
        Ok(())
    }

    fn stored_witness(&self, address: &Address) -> Result<Option<(Lock, Box<Spend>)>> {
        if self.witnesses.rows == 0 { Ok(None) } else { self.store.load(UNSETTLED, &address.0.0) }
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
        records.add_witness(spend.clone().into(), None).unwrap();
        let record = |spend: &Spend| Record {
            tx: spend.signed().unwrap().tx,
            held: Held::Whole(spend.clone().into()),
            rival: None,
        };
        assert_eq!(records.witness_of(&record(&spend)), Ok(Some(spend.into())));
        assert_eq!(records.witness_of(&record(&rival)), Ok(None), "it has another's body");
    }
}
