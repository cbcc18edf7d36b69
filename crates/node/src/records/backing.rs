//! How much room for notes and slots the saved spends account for.
//!
//! A payment leaves slots that last for ever: the pages of its wallets' logs. Were they all
//! counted against a fixed quota, honest history alone would one day make the toll unpayable.

use thistle_store::{Store, StoreExt};

use super::META;
use crate::Result;

/// Payments leave 250 to 700 bytes of slots and clearances for each spend.
const BYTES_PER_SPEND: u64 = 1024;
/// The count is written only in steps of this many, so a restart may forget fewer than that.
const SAVED_IN_STEPS_OF: u64 = 64;
const KEY: &[u8] = b"saved-spends";

/// Counts the saved spends that a node holds.
pub(super) struct Backing {
    spends: u64,
}

impl Backing {
    pub fn load(store: &dyn Store) -> Result<Self> {
        Ok(Self { spends: store.load(META, KEY)?.unwrap_or(0) })
    }

    /// A store of release 0.1.0 holds spends that were never counted, so it stops at none.
    pub fn count(&mut self, store: &mut dyn Store, change: i64) {
        self.spends = self.spends.saturating_add_signed(change);
        if self.spends.is_multiple_of(SAVED_IN_STEPS_OF) {
            store.save(META, KEY, &self.spends);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.spends * BYTES_PER_SPEND
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::Cell;
    use thistle_protocol::{Held, Record};
    use thistle_rules::{Grant, Passed};
    use thistle_store::MemoryStore;
    use thistle_world::{Plan, Purse, World};

    use super::BYTES_PER_SPEND;
    use crate::records::Records;

    #[test]
    fn a_spend_counts_from_its_mark_until_its_cell_is_dropped() {
        let world = World::found(Plan { outputs: Purse::outputs(3), ..Plan::default() });
        let mut records =
            Records::open(Box::new(MemoryStore::new()), world.network().id()).unwrap();
        for (index, is_marked) in [(0, false), (0, true), (0, true), (1, true), (2, false)] {
            let spend = world.purse(index).pay(100).0;
            let checked = spend.check(world.network().genesis()).unwrap();
            let passed = Passed::new(&spend, &checked, &[]).filter(|_| is_marked);
            let record =
                Record { tx: checked.signed.tx, held: Held::Bare(spend.compact()), rival: None };
            let grant = passed.and_then(|passed| Grant::first_hand(None, passed));
            records.merge_spend(&spend.address(), record, grant).unwrap();
        }
        assert_eq!(records.backing.bytes(), 2 * BYTES_PER_SPEND);
        records.purge_items(Cell::ALL, None, usize::MAX).unwrap();
        assert_eq!(records.backing.bytes(), 0);
    }
}
