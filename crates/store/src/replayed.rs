//! A store for hosts that have only plain files, such as a browser. It lives in memory, and is replayed
//! from a journal when it opens.
//!
//! A journal is a salt, a [frame](crate::frame) with all records, and a frame for each later sync. One that
//! has grown is replaced by a new one in a second file, and is emptied once that is durable.

use std::io;

use crate::frame::{self, Sealed};
use crate::{MemoryStore, Store, StoreError, Table, Visitor};

const SALT_BYTES: usize = 8;
/// A journal is replaced once it is this much longer than twice its first frame.
const SLACK_BYTES: usize = 256 << 10;
/// More frames than a journal can hold. It only saves checksums in the search beyond a gap.
const MOST_FRAMES: u64 = 1 << 28;

/// A file that nobody else has open.
pub trait PlainFile {
    /// All that it holds.
    fn read(&self) -> io::Result<Vec<u8>>;

    /// Keeps its first `at` bytes and puts `bytes` after them, durably. A crash may leave any part of `bytes`.
    fn replace_from(&self, at: usize, bytes: &[u8]) -> io::Result<()>;
}

/// A store in memory, whose syncs go to two [`PlainFile`]s.
pub struct ReplayedStore<File> {
    records: MemoryStore,
    /// The journal, and an empty file.
    files: [File; 2],
    journal: Journal,
    /// The frame of the next sync.
    unsynced: Vec<u8>,
    failure: Option<StoreError>,
    is_persevering: bool,
}

#[derive(Clone, Copy, Default)]
struct Journal {
    salt: u64,
    last_frame: u64,
    first_bytes: usize,
    bytes: usize,
}

impl Journal {
    /// The journal in `file`, up to the end of its first frame, if that is whole.
    fn start_of(file: &[u8]) -> Option<(Self, Sealed<'_>)> {
        let salt = u64::from_le_bytes(*file.first_chunk()?);
        let first = Sealed::parse(&file[SALT_BYTES..], salt, |_| true)?;
        let bytes = SALT_BYTES + first.bytes.len();
        Some((Self { salt, last_frame: first.number, first_bytes: bytes, bytes }, first))
    }

    fn next<'a>(&mut self, file: &'a [u8]) -> Option<Sealed<'a>> {
        let frame = Sealed::parse(&file[self.bytes..], self.salt, |it| it == self.last_frame + 1)?;
        (self.last_frame, self.bytes) = (frame.number, self.bytes + frame.bytes.len());
        Some(frame)
    }

    /// A crash tears only the last frame, so a whole one beyond it shows that a sync is lost.
    fn has_gap(&self, file: &[u8]) -> bool {
        let later = |it: u64| it > self.last_frame && it - self.last_frame < MOST_FRAMES;
        (self.bytes..file.len()).any(|at| Sealed::parse(&file[at..], self.salt, later).is_some())
    }
}

impl<File: PlainFile> ReplayedStore<File> {
    /// Opens the store in `files`, or makes one if they are empty. A new one takes `salt`, which must be random.
    pub fn open(mut files: [File; 2], salt: u64) -> Result<Self, StoreError> {
        let mut contents = [files[0].read()?, files[1].read()?];
        let age = |file| Journal::start_of(file).map(|(journal, _)| journal.last_frame);
        if age(&contents[1]) > age(&contents[0]) {
            files.reverse();
            contents.reverse();
        }
        let (records, journal) = (MemoryStore::new(), Journal { salt, ..Journal::default() });
        let mut store = Self {
            records,
            files,
            journal,
            unsynced: new_frame(),
            failure: None,
            is_persevering: false,
        };
        if let Some((journal, first)) = Journal::start_of(&contents[0]) {
            store.journal = journal;
            store.replay(first, &contents[0])?;
        } else if contents.iter().all(|file| file.len() <= SALT_BYTES + store.unsynced.len()) {
            store.compact()?;
        } else {
            return Err(StoreError::Damaged("its journal has no start".into()));
        }
        Ok(store)
    }

    /// Goes on after a sync that fails, and stores its writes with the next. Until then reads show them.
    #[must_use]
    pub fn persevering(self) -> Self {
        Self { is_persevering: true, ..self }
    }

    fn replay(&mut self, first: Sealed, file: &[u8]) -> Result<(), StoreError> {
        let mut next = Some(first);
        while let Some(frame) = next {
            frame.replay(|table, key, value| match value {
                Some(value) => self.records.put(table, key, value.to_vec()),
                None => self.records.delete(table, key),
            })?;
            self.records.sync()?;
            next = self.journal.next(file);
        }
        if self.journal.has_gap(file) {
            let lost = self.journal.last_frame + 1;
            return Err(StoreError::Damaged(format!("its journal has lost sync {lost}")));
        }
        // This also makes the last frame durable, if its writer died before it had.
        self.files[0].replace_from(self.journal.bytes, &[])?;
        Ok(self.files[1].replace_from(0, &[])?)
    }

    fn append(&mut self) -> Result<(), StoreError> {
        let (journal, mut frame) = (&mut self.journal, new_frame());
        std::mem::swap(&mut frame, &mut self.unsynced);
        self.records.sync()?;
        if journal.bytes + frame.len() > 2 * journal.first_bytes + SLACK_BYTES {
            return self.compact();
        }
        journal.last_frame += 1;
        frame::seal(&mut frame, journal.salt, journal.last_frame);
        self.files[0].replace_from(journal.bytes, &frame)?;
        journal.bytes += frame.len();
        Ok(())
    }

    fn compact(&mut self) -> Result<(), StoreError> {
        let (salt, last_frame) = (self.journal.salt, self.journal.last_frame + 1);
        let mut file = salt.to_le_bytes().to_vec();
        frame::begin(&mut file);
        for table in (0..=u8::MAX).map(Table) {
            self.records.scan(table, &[], &mut |key, value| {
                frame::push(&mut file, table, key, Some(value));
                std::ops::ControlFlow::Continue(())
            })?;
        }
        frame::seal(&mut file[SALT_BYTES..], salt, last_frame);
        self.files[1].replace_from(0, &file)?;
        self.files.reverse();
        self.journal = Journal { salt, last_frame, first_bytes: file.len(), bytes: file.len() };
        Ok(self.files[1].replace_from(0, &[])?)
    }

    fn check(&self) -> Result<(), StoreError> {
        self.failure.clone().filter(|_| !self.is_persevering).map_or(Ok(()), Err)
    }
}

fn new_frame() -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::begin(&mut bytes);
    bytes
}

impl<File: PlainFile> Store for ReplayedStore<File> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.check()?;
        self.records.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        frame::push(&mut self.unsynced, table, key, Some(&value));
        self.records.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        frame::push(&mut self.unsynced, table, key, None);
        self.records.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        self.check()?;
        self.records.scan(table, from, visit)
    }

    fn is_dirty(&self) -> bool {
        self.records.is_dirty() || self.failure.is_some()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        if self.failure.is_none() && self.is_dirty() {
            self.failure = self.append().err();
        } else if self.failure.is_some() && self.is_persevering {
            self.unsynced = new_frame();
            self.failure = self.records.sync().and_then(|()| self.compact()).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}
