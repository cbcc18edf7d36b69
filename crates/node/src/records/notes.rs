//! Notes and clearances.

use std::ops::{Bound, ControlFlow, RangeInclusive};

use thistle_money::{Address, Note};
use thistle_protocol::inbox::{Clearance, NoteId};
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{StoreExt, decode};

use super::memo::MAX_INBOX_IDS;
use super::{CLEARED, INBOX_SIZES, ITEMS, Records, encode, misfiled};
use crate::Result;

/// A scan of an inbox also walks over the notes lately cleared from it, which at a busy shop are far
/// more than it holds. So the ids of inboxes of these sizes are remembered.
const BUSY_INBOX_NOTES: RangeInclusive<usize> = 8..=MAX_INBOX_IDS;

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
        let size = self.inbox_size(inbox)? as usize;
        if size == 0 {
            return Ok(Vec::new());
        }
        let mut memo = self.memo.borrow_mut();
        if BUSY_INBOX_NOTES.contains(&size) && memo.inbox(inbox).is_none() {
            memo.remember_inbox(
                *inbox,
                self.scan_note_ids(inbox, None, size)?.into_iter().collect(),
            );
        }
        match memo.inbox(inbox) {
            Some(ids) => {
                let start = after.map_or(Bound::Unbounded, Bound::Excluded);
                Ok(ids.range((start, Bound::Unbounded)).take(limit).copied().collect())
            }
            None => self.scan_note_ids(inbox, after, limit.min(size)),
        }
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
        self.put(key(inbox, id), &Item::Note(note));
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
                removed += 1;
            }
            self.store.put(CLEARED, &encode(&key), Vec::new());
        }
        let key = Key { address: *inbox, kind: Kind::Clearance(clearance.id()) };
        self.put(key, &Item::Clearance(clearance));
        if removed == 0 { Ok(()) } else { self.resize_inbox(inbox, -removed) }
    }
}
