//! Notes and clearances.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};

use thistle_money::{Address, Note};
use thistle_protocol::inbox::{Clearance, NoteId};
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{StoreExt, decode};

use super::memo::MAX_INBOX_IDS;
use super::{CLEARED, INBOX_SIZES, ITEMS, Records, encode, misfiled};
use crate::Result;

fn key(inbox: &Address, id: NoteId) -> Key {
    Key { address: *inbox, kind: Kind::Note(id) }
}

impl Records {
    pub fn note(&self, inbox: &Address, id: NoteId) -> Result<Option<Box<Note>>> {
        match self.get(&key(inbox, id))? {
            Some(Item::Note(note)) => Ok(Some(note)),
            Some(_) => Err(misfiled(&key(inbox, id))),
            None => Ok(None),
        }
    }

    /// Up to `limit` of the inbox's ids above `after`, in order.
    pub fn note_ids(
        &self,
        inbox: &Address,
        after: Option<NoteId>,
        limit: usize,
    ) -> Result<Vec<NoteId>> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let page = |ids: &BTreeSet<NoteId>| {
            ids.range((start, Bound::Unbounded)).take(limit).copied().collect()
        };
        if let Some(ids) = self.memo.borrow().inbox(inbox) {
            return Ok(page(ids));
        }
        // A scan reads a block of each of the store's runs, and walks over the notes lately cleared.
        let ids = match self.inbox_size(inbox)? as usize {
            0 => BTreeSet::new(),
            size @ ..=MAX_INBOX_IDS => self.scan_note_ids(inbox, None, size)?.into_iter().collect(),
            _ => return self.scan_note_ids(inbox, after, limit),
        };
        let listed = page(&ids);
        self.memo.borrow_mut().remember_inbox(*inbox, ids);
        Ok(listed)
    }

    fn scan_note_ids(
        &self,
        inbox: &Address,
        after: Option<NoteId>,
        limit: usize,
    ) -> Result<Vec<NoteId>> {
        let mut ids = Vec::new();
        let from = encode(&key(inbox, after.unwrap_or(NoteId([0; 16]))));
        self.store.scan(ITEMS, &from, &mut |found, _| match decode(ITEMS, found) {
            Ok(Key { address, kind: Kind::Note(id) }) if address == *inbox && ids.len() < limit => {
                ids.extend(Some(id).filter(|id| Some(*id) != after));
                ControlFlow::Continue(())
            }
            _ => ControlFlow::Break(()),
        })?;
        Ok(ids)
    }

    pub fn inbox_size(&self, inbox: &Address) -> Result<u32> {
        Ok(self.store.load(INBOX_SIZES, &inbox.0.0)?.unwrap_or(0))
    }

    pub(super) fn resize_inbox(&mut self, inbox: &Address, change: i32) -> Result {
        match self.inbox_size(inbox)?.saturating_add_signed(change) {
            0 => self.store.delete(INBOX_SIZES, &inbox.0.0),
            size => self.store.save(INBOX_SIZES, &inbox.0.0, &size),
        }
        Ok(())
    }

    pub(super) fn is_cleared(&self, key: &Key) -> Result<bool> {
        Ok(self.store.get(CLEARED, &encode(key))?.is_some())
    }

    /// Whether the note is in the inbox, or was cleared from it.
    pub fn has_seen_note(&self, inbox: &Address, id: NoteId) -> Result<bool> {
        Ok(self.version(&key(inbox, id))?.is_some() || self.is_cleared(&key(inbox, id))?)
    }

    /// Adds a note that has not been seen.
    pub fn add_note(&mut self, inbox: &Address, id: NoteId, note: Box<Note>) -> Result {
        if self.memo.get_mut().inbox(inbox).is_none() && self.inbox_size(inbox)? == 0 {
            self.memo.get_mut().remember_inbox(*inbox, BTreeSet::new());
        }
        self.put(key(inbox, id), &Item::Note(note));
        self.arrivals.add(inbox, id);
        self.resize_inbox(inbox, 1)
    }

    /// Carries out a clearance that the caller has verified, and keeps it for the neighbours.
    pub fn clear(&mut self, inbox: &Address, clearance: Clearance) -> Result {
        let (size, mut removed) = (self.inbox_size(inbox)?, 0);
        for id in &clearance.ids {
            let key = key(inbox, *id);
            if size > 0
                && let Some(note) = self.get(&key)?
            {
                self.retire(&key, &note);
                self.arrivals.clear(inbox, *id);
                removed += 1;
            }
            self.store.put(CLEARED, &encode(&key), Vec::new());
        }
        let key = Key { address: *inbox, kind: Kind::Clearance(clearance.id()) };
        self.put(key, &Item::Clearance(clearance));
        if removed == 0 { Ok(()) } else { self.resize_inbox(inbox, -removed) }
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{SecretKey, hash};
    use thistle_money::{NOTE_BYTES, NetworkId};
    use thistle_overlay::Cell;
    use thistle_store::MemoryStore;

    use super::*;
    use crate::records::META;
    use crate::records::migrate::CLEARANCES_COUNTED;

    const NETWORK: thistle_money::NetworkId =
        thistle_money::NetworkId(thistle_crypto::Hash([1; 32]));

    #[test]
    fn clearances_of_an_older_store_are_counted_once_and_refunded_with_their_cell() {
        let disk = MemoryStore::new();
        let open = || Records::open(Box::new(disk.clone()), NETWORK).unwrap();
        let mut records = open();
        for number in 0..6_u8 {
            let owner = SecretKey::from_seed(&[number / 2; 32]);
            let (inbox, id) = (Address::of(&owner.public()), NoteId([number + 1; 16]));
            let ids = vec![id, NoteId([0; 16])];
            records.clear(&inbox, Clearance::new(NetworkId(hash("net", &0)), &owner, ids)).unwrap();
        }
        let counted = std::mem::take(&mut records.totals.unbacked_bytes);
        assert_eq!(counted, 6 * (133 + 3 * 49));
        records.store.delete(META, CLEARANCES_COUNTED);
        records.sync().unwrap();
        for _ in 0..2 {
            records = open();
            assert_eq!(records.unbacked_bytes(), counted);
            records.sync().unwrap();
        }
        records.totals.unbacked_bytes += 1;
        records.purge_items(Cell::ALL, None, usize::MAX).unwrap();
        assert_eq!(records.unbacked_bytes(), 1);
    }

    #[test]
    fn a_listing_from_memory_equals_a_scan_as_an_inbox_fills_empties_and_is_forgotten() {
        let mut records = Records::open(Box::new(MemoryStore::new()), NETWORK).unwrap();
        let (inbox, note) = (Address(hash("inbox", &0)), Box::new(Note([0; NOTE_BYTES])));
        for step in 0..240_u8 {
            let id = NoteId([(step % 40).wrapping_mul(37); 16]);
            if step / 40 % 2 == 0 {
                records.add_note(&inbox, id, note.clone()).unwrap();
            } else {
                records.retire(&key(&inbox, id), &Item::Note(note.clone()));
                records.resize_inbox(&inbox, -1).unwrap();
            }
            (0..step % 13 / 6).for_each(|_| records.age_cache());
            for (after, limit) in [(None, 100), (Some(id), 3)].into_iter().filter(|_| step % 3 > 0)
            {
                let scanned = records.scan_note_ids(&inbox, after, limit).unwrap();
                assert_eq!(records.note_ids(&inbox, after, limit).unwrap(), scanned, "{step}");
            }
        }
    }
}
