//! Markers: notes to oneself that say how long the log is.
//!
//! A stalled home misses what is logged meanwhile, and a rescue may later have only that home. So a copy that clears a
//! note during the stall first leaves a marker in the main inbox. No rescue is whole with less of the log than that.

use std::cell::RefCell;
use std::collections::BTreeMap;

use thistle_client::{Inbox, NoteId};
use thistle_crypto::{Hash, SecretKey, sealed};
use thistle_money::{NOTE_BYTES, Note, NoteVersion, SHORT_NOTE_BYTES};

use super::{Context, Result};

const HEADER_BYTES: usize = 33;

/// The number of entries in each that this run has met, and has not cleared.
#[derive(Default)]
pub(crate) struct Markers(RefCell<BTreeMap<NoteId, u64>>);

impl Context {
    /// It looks like any other note. Only the seed can make it.
    fn marker(&self, entries: u64) -> Result<Note> {
        let secret = self.keys.spending()?.clearing_secret(0, self.keys.network);
        let header = SecretKey::from_seed(&secret.derive("thistle/marker", &entries).0).public();
        let mut plaintext = [0; SHORT_NOTE_BYTES - HEADER_BYTES - sealed::OVERHEAD_BYTES];
        plaintext[..8].copy_from_slice(&entries.to_le_bytes());
        let mut note = Note([0; NOTE_BYTES]);
        note.0[0] = NoteVersion::Three as u8;
        note.0[1..HEADER_BYTES].copy_from_slice(&header.0);
        let body = sealed::seal(&self.key_of_marker(&note), &plaintext);
        note.0[HEADER_BYTES..SHORT_NOTE_BYTES].copy_from_slice(&body);
        Ok(note)
    }

    fn key_of_marker(&self, note: &Note) -> Hash {
        self.keys.view.derive("thistle/marker-key", &&note.0[..HEADER_BYTES])
    }

    fn entries_of_marker(&self, note: &Note) -> Option<u64> {
        let body = &note.0[HEADER_BYTES..SHORT_NOTE_BYTES];
        let plaintext = sealed::open(&self.key_of_marker(note), body)?;
        let entries = u64::from_le_bytes(*plaintext.first_chunk()?);
        (self.marker(entries).ok()? == *note).then_some(entries)
    }

    fn folded_entries(&self) -> u64 {
        self.books.borrow().cursor().entries()
    }

    pub(super) fn has_stalled_home(&self) -> bool {
        self.log.has_stalled_home(&self.client().stalls())
    }

    /// Whether the note is a marker that must stay. Any other goes as junk does, once every home has the log.
    pub fn keeps_marker(&self, address_number: u32, note: &Note) -> bool {
        let Some(entries) = self.entries_of_marker(note).filter(|_| address_number == 0) else {
            return false;
        };
        let stays = self.has_stalled_home() || entries > self.folded_entries();
        match stays {
            true => self.markers.0.borrow_mut().insert(NoteId::of(note), entries),
            false => self.markers.0.borrow_mut().remove(&NoteId::of(note)),
        };
        stays
    }

    /// Whether a marker tells of more entries than this copy has.
    pub fn is_behind_marker(&self) -> bool {
        self.markers.0.borrow().values().any(|entries| *entries > self.folded_entries())
    }

    /// Returns once a marker covers all that this copy has folded, with the markers that it replaces.
    pub(super) async fn leave_marker(&self) -> Result<Vec<NoteId>> {
        let entries = self.folded_entries();
        let inbox = Inbox::of(&self.keys.view.receiver(0).address(self.keys.network));
        self.client().post(inbox, &self.marker(entries)?).await?;
        let mut markers = self.markers.0.borrow_mut();
        Ok(markers.extract_if(.., |_, it| *it < entries).map(|(id, _)| id).collect())
    }
}
