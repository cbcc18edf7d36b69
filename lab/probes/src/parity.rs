//! An input is a run of changes to a file of records and to its parity, which then gets a right checksum.
//!
//! Each is a byte of flags, two for the place, and the bits to flip there.

use std::{fs, sync::LazyLock};

use thistle_store::{DiskStore, Store, Table};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::Image;

const IN_PARITY: u8 = 1;
/// The file ends at the place instead.
const CUT: u8 = 0x80;

/// So many syncs make a small store write its first file.
const RECORDS: u8 = 16;
const RECORD_BYTES: usize = 400;

/// A flip in the records, and changes of no bits in the parity's length and counts.
pub const EXAMPLE: [u8; 16] =
    [0, 99, 0, 1, IN_PARITY, 14, 0, 0, IN_PARITY, 16, 0, 0, IN_PARITY, 20, 0, 0];

static FILLED_STORE: LazyLock<Image> = LazyLock::new(|| {
    Image::of(|store| {
        for key in 0..RECORDS {
            store.put(Table(1), &[key], vec![key; RECORD_BYTES]);
            store.sync().expect("the folder is writable");
        }
    })
});

/// The store gives each record right, or an error.
pub fn feed(input: &[u8]) -> bool {
    let folder = FILLED_STORE.unpack();
    for (whose, place) in [(0, "tree/tables"), (IN_PARITY, "parity")] {
        let mut files = fs::read_dir(folder.path().join(place)).into_iter().flatten().flatten();
        let path = files.next().expect("the store has one such file").path();
        let mut bytes = fs::read(&path).expect("the folder is readable");
        for &[flags, low, high, bits] in input.as_chunks().0 {
            let at = usize::from(u16::from_le_bytes([low, high]));
            match bytes.get_mut(at).filter(|_| flags & IN_PARITY == whose) {
                Some(_) if flags & CUT != 0 => bytes.truncate(at),
                Some(byte) => *byte ^= bits,
                None => {}
            }
        }
        if let Some((sum, body)) = bytes.split_first_chunk_mut().filter(|_| whose == IN_PARITY) {
            *sum = xxh3_64(body).to_le_bytes();
        }
        fs::write(path, bytes).expect("the folder is writable");
    }
    let Ok(store) = DiskStore::open(&folder) else { return false };
    (0..RECORDS).all(|key| {
        let found = store.get(Table(1), &[key]);
        found.map(|it| assert_eq!(it, Some(vec![key; RECORD_BYTES]))).is_ok()
    })
}
