//! Slots, and how two of them merge.

use thistle_money::Address;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::slot::Slot;

use super::{Records, misfiled};
use crate::Result;

fn key(address: &Address) -> Key {
    Key { address: *address, kind: Kind::Slot }
}

impl Records {
    pub fn slot(&self, address: &Address) -> Result<Option<Slot>> {
        match self.get(&key(address))? {
            Some(Item::Slot(slot)) => Ok(Some(slot)),
            Some(_) => Err(misfiled(&key(address))),
            None => Ok(None),
        }
    }

    /// Takes the higher promise and the higher proposal. The caller has verified `offered`.
    ///
    /// Holding a proposal from below the promise is no vote for it. It is only reported, and Paxos
    /// stays safe whichever real proposals an acceptor reports besides its own.
    pub fn merge_slot(&mut self, address: &Address, offered: Slot) -> Result {
        if self.is_marked(address)? {
            return Ok(());
        }
        let own = self.slot(address)?;
        let mut slot = own.clone().unwrap_or_else(|| Slot::empty(offered.owner));
        if offered.accepted_ballot() > slot.accepted_ballot() {
            slot.accepted = offered.accepted;
        }
        let promises = slot.promised.into_iter().chain(offered.promised);
        let highest = promises.min_by_key(|promise| std::cmp::Reverse(promise.ballot));
        slot.promised = highest.filter(|promise| Some(promise.ballot) > slot.accepted_ballot());
        if own.as_ref() == Some(&slot) || slot.highest().is_none() {
            return Ok(());
        }
        if let Some(own) = own {
            self.refund(&Item::Slot(own));
        }
        self.put(key(address), &Item::Slot(slot));
        Ok(())
    }

    /// A saved spend says all that its intent did.
    pub(super) fn drop_slot(&mut self, address: &Address) -> Result {
        if let Some(item) = self.get(&key(address))? {
            self.retire(&key(address), &item);
        }
        Ok(())
    }
}
