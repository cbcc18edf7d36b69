//! Slots, and how two of them merge.

use thistle_money::Address;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::slot::Slot;

use super::{Records, misfiled};
use crate::Result;

fn key(address: &Address) -> Key {
    Key { address: *address, kind: Kind::Slot }
}

/// What [`super::unbacked_bytes`] gives for the slot as an item, which adds a tag.
fn slot_bytes(slot: &Slot) -> u64 {
    1 + borsh::object_length(slot).unwrap_or(0) as u64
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
        let own = self.slot(address)?.unwrap_or_else(|| Slot::empty(offered.owner));
        self.raise_slot(address, own, offered);
        Ok(())
    }

    /// The same, for a caller that has read the `slot`, and knows that its key has no mark.
    pub fn raise_slot(&mut self, address: &Address, mut slot: Slot, offered: Slot) {
        let ballots = |it: &Slot| (it.promised.map(|it| it.ballot), it.accepted_ballot());
        let (before, bytes) = (ballots(&slot), slot.highest().map_or(0, |_| slot_bytes(&slot)));
        if offered.accepted_ballot() > slot.accepted_ballot() {
            slot.accepted = offered.accepted;
        }
        let promises = slot.promised.into_iter().chain(offered.promised);
        let highest = promises.min_by_key(|promise| std::cmp::Reverse(promise.ballot));
        slot.promised = highest.filter(|promise| Some(promise.ballot) > slot.accepted_ballot());
        if ballots(&slot) != before {
            self.refund(Kind::Slot, bytes);
            self.put(key(address), &Item::Slot(slot));
        }
    }

    /// A saved spend says all that its intent did.
    pub(super) fn drop_slot(&mut self, address: &Address) -> Result {
        if let Some(item) = self.get(&key(address))? {
            self.retire(&key(address), &item);
        }
        Ok(())
    }
}
