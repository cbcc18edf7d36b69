//! How much a node's records have grown.

use thistle_protocol::replication::Kind;

/// Bytes of marked spends, slots and clearances, since the node started.
///
/// It costs no read, so it leaves out the keys of slots, and what a spend gains after its mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// What was stored.
    pub added_bytes: u64,
    /// What was replaced or deleted.
    pub freed_bytes: u64,
}

/// How many of an item's `bytes` count. Notes and words soon go.
pub(super) fn lasting(kind: Kind, bytes: u64) -> u64 {
    if matches!(kind, Kind::Note(_) | Kind::Word(_)) { 0 } else { bytes }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use thistle_crypto::SecretKey;
    use thistle_money::{Address, NOTE_BYTES, Note};
    use thistle_overlay::Cell;
    use thistle_protocol::inbox::{Clearance, NoteId};
    use thistle_protocol::slot::{Ballot, Proposal, Slot};
    use thistle_protocol::{Held, Record};
    use thistle_rules::{Grant, Passed};
    use thistle_store::MemoryStore;
    use thistle_world::{Plan, Purse, World};

    use crate::records::{CLEARED, ITEMS, Records};

    const SLOT_KEY_BYTES: u64 = 33;

    #[test]
    fn growth_is_what_the_tables_hold_after_replacing_clearing_and_purging() {
        let world = World::found(Plan { outputs: Purse::outputs(1), ..Plan::default() });
        let (network, owner) = (world.network().id(), SecretKey::from_seed(&[1; 32]));
        let mut records = Records::open(Box::new(MemoryStore::new()), network).unwrap();
        let spend = world.purse(0).pay(100).0;
        let checked = spend.check(world.network().genesis()).unwrap();
        let (address, id) = (Address::of(&owner.public()), NoteId([2; 16]));
        for round in 0..3 {
            let passed = Passed::new(&spend, &checked, &[]).filter(|_| round > 0);
            let record =
                Record { tx: checked.signed.tx, held: Held::Bare(spend.compact()), rival: None };
            let grant = passed.and_then(|passed| Grant::first_hand(None, passed));
            records.merge_spend(&spend.address(), record, grant).unwrap();
            let (ballot, value) =
                (Ballot { generation: 0, round, nonce: 0 }, vec![0; 500 >> round]);
            let accepted = Some(Proposal::new(network, &owner, ballot, value));
            records.merge_slot(&address, Slot { accepted, ..Slot::empty(owner.public()) }).unwrap();
        }
        let before_note = records.growth;
        records.add_note(&address, id, Box::new(Note([0; NOTE_BYTES]))).unwrap();
        assert_eq!(records.growth, before_note);
        records.clear(&address, Clearance::new(network, &owner, vec![id])).unwrap();
        let mut held_bytes = 0;
        for table in [ITEMS, CLEARED] {
            let mut count = |key: &[u8], value: &[u8]| {
                held_bytes += (key.len() + value.len()) as u64;
                ControlFlow::Continue(())
            };
            records.store().scan(table, &[], &mut count).unwrap();
        }
        let growth = records.growth;
        assert_eq!(growth.added_bytes - growth.freed_bytes, held_bytes - SLOT_KEY_BYTES);
        records.purge_items(Cell::ALL, None, usize::MAX).unwrap();
        assert_eq!(records.growth.added_bytes, records.growth.freed_bytes);
    }
}
