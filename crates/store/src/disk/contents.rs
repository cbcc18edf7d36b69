//! Checks a table's list of contents before the library reads it.
//!
//! The library reserves memory for as many sections as the list claims, and only then looks at the
//! checksum. One damaged byte there would abort the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::BorshDeserialize;
use xxhash_rust::xxh3::xxh3_128;

const TRAILER_BYTES: u64 = 38;
const MAGIC: [u8; 4] = *b"SFA!";
/// A list names about six sections, in some 200 bytes.
const MOST_LIST_BYTES: u64 = 64 << 10;

/// The end of a table. The list lies just before it.
#[derive(BorshDeserialize)]
struct Trailer {
    magic: [u8; 4],
    _version_and_checksum_kind: [u8; 2],
    checksum: u128,
    list_start: u64,
    _list_bytes: u64,
}

/// Whether the table's trailer points to a list that fails its checksum. The library itself deals
/// with a file that has no trailer.
pub fn are_spoilt(table: &Path) -> io::Result<bool> {
    let file = File::open(table)?;
    let Some(list_end) = file.metadata()?.len().checked_sub(TRAILER_BYTES) else {
        return Ok(false);
    };
    let read = |start: u64, bytes: u64| {
        let mut buffer = vec![0; bytes as usize];
        file.read_exact_at(&mut buffer, start).map(|()| buffer)
    };
    let trailer: Trailer = borsh::from_slice(&read(list_end, TRAILER_BYTES)?)?;
    if trailer.magic != MAGIC {
        return Ok(false);
    }
    Ok(match list_end.checked_sub(trailer.list_start) {
        Some(bytes @ ..=MOST_LIST_BYTES) => {
            xxh3_128(&read(trailer.list_start, bytes)?) != trailer.checksum
        }
        _ => true,
    })
}
