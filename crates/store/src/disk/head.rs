//! The `head` file: the format version, and a witness to the last completed sync.
//!
//! A journal cannot tell a sync that was cut short from a completed one that was damaged later. The
//! head can. It is rewritten in place after every sync but never synced itself, so it costs no disk
//! wait, and after a power cut it can be behind the journal but never ahead. It is kept twice, with
//! a gap between the copies, so a write that fails partway spoils only one.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{pages, private, spare};
use crate::StoreError;

pub const NAME: &str = "head";
const FORMAT: u32 = 1;
/// Each copy starts a disk sector of its own, and has the same length in every format.
const SECTOR_BYTES: usize = 512;
const COPY_BYTES: usize = 28;
const COPIES: usize = 2;

pub struct Head {
    file: File,
    contents: Contents,
    /// Both copies were intact when it was opened.
    is_sound: bool,
}

#[derive(BorshSerialize, BorshDeserialize, Debug, PartialEq)]
struct Contents {
    salt: u64,
    synced: u64,
}

impl Contents {
    /// Every format starts with a checksum of the rest, and then its version.
    fn encode(&self, format: u32) -> [u8; COPY_BYTES] {
        let mut bytes = [0; COPY_BYTES];
        let (checksum, body) = bytes.split_at_mut(size_of::<u64>());
        borsh::to_writer(&mut *body, &(format, self)).expect("a copy has room for it");
        checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let damaged = || StoreError::Damaged("its head file fails its checksum".into());
        let (checksum, mut body) = bytes.split_first_chunk().ok_or_else(damaged)?;
        if xxh3_64(body) != u64::from_le_bytes(*checksum) {
            return Err(damaged());
        }
        match u32::deserialize(&mut body).map_err(|_| damaged())? {
            FORMAT => borsh::from_slice(body).map_err(|_| damaged()),
            found => Err(StoreError::Format { found, supported: FORMAT }),
        }
    }
}

/// The salt and the last sync in the `bytes` of a head, if every copy is intact.
pub fn if_sound(bytes: &[u8]) -> Option<(u64, u64)> {
    let copy = |index| Contents::decode(bytes.get(index * SECTOR_BYTES..)?.get(..COPY_BYTES)?).ok();
    let copies: Vec<_> = (0..COPIES).map(copy).collect::<Option<_>>()?;
    Some((copies[0].salt, copies[0].synced))
}

impl Head {
    pub fn exists(directory: &Path) -> io::Result<bool> {
        directory.join(NAME).try_exists()
    }

    /// Writes the head of an empty store, and makes the whole directory durable.
    pub fn create(directory: &Path) -> io::Result<()> {
        let salt = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let draft = directory.join("head.new");
        let head = Self {
            file: private::open_file(&draft)?,
            contents: Contents { salt, synced: 0 },
            is_sound: true,
        };
        head.write()?;
        head.file.sync_all()?;
        fs::rename(draft, directory.join(NAME))?;
        File::open(directory)?.sync_all()?;
        File::open(directory.join(".."))?.sync_all()
    }

    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        if !Self::exists(directory)? {
            return Err(StoreError::Damaged("its head file is missing".into()));
        }
        let file = private::open_file(&directory.join(NAME))?;
        let mut bytes =
            vec![0; file.metadata()?.len().min((COPIES * SECTOR_BYTES) as u64) as usize];
        let is_readable = pages::read(&file, &mut bytes, 0)?.is_empty();
        let is_sound = if_sound(&bytes).is_some();
        bytes.resize(COPIES * SECTOR_BYTES, 0);
        let copies =
            bytes.chunks(SECTOR_BYTES).map(|sector| Contents::decode(&sector[..COPY_BYTES]));
        // That is as old as the store's last opening. In a followed store the name `synced.N` shows a lost sync.
        let spare = || Contents::decode(&spare::head(directory));
        let mut readable = copies.filter(|it| !matches!(it, Err(StoreError::Damaged(_))));
        match readable.next().unwrap_or_else(spare) {
            Err(_) if !is_readable => Err(pages::beyond_mending(&directory.join(NAME)).into()),
            contents => Ok(Self { file, contents: contents?, is_sound }),
        }
    }

    pub fn keep_spare(&self, directory: &Path) {
        spare::keep(directory, NAME, &self.contents.encode(FORMAT));
    }

    /// [`Self::record`], but it leaves the file alone if that says so already.
    pub fn put_right(&mut self, synced: u64) -> Result<(), StoreError> {
        if self.is_sound && self.synced() == synced { Ok(()) } else { self.record(synced) }
    }

    pub fn salt(&self) -> u64 {
        self.contents.salt
    }

    /// A sync that is known to have completed.
    pub fn synced(&self) -> u64 {
        self.contents.synced
    }

    /// Notes that sync number `synced` has completed.
    pub fn record(&mut self, synced: u64) -> Result<(), StoreError> {
        self.contents.synced = synced;
        Ok(self.write()?)
    }

    fn write(&self) -> io::Result<()> {
        let copy = self.contents.encode(FORMAT);
        let mut bytes = [0; (COPIES - 1) * SECTOR_BYTES + COPY_BYTES];
        for sector in bytes.chunks_mut(SECTOR_BYTES) {
            sector[..COPY_BYTES].copy_from_slice(&copy);
        }
        pages::write_first(&self.file, &bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: Contents = Contents { salt: 7, synced: 2 };

    #[test]
    fn the_encoding_is_pinned() {
        let pinned = "df0b79eb61e44e060100000007000000000000000200000000000000";
        assert_eq!(hex::encode(SAMPLE.encode(FORMAT)), pinned);
        assert_eq!(Contents::decode(&hex::decode(pinned).unwrap()), Ok(SAMPLE));
    }

    #[test]
    fn a_later_format_is_not_mistaken_for_damage() {
        let error = Contents::decode(&SAMPLE.encode(2)).unwrap_err();
        assert_eq!(error, StoreError::Format { found: 2, supported: 1 });
    }
}
