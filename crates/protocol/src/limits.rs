//! Sizes and waits that both ends of an exchange rely on.

use std::time::Duration;

/// The largest encoded message.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;
/// The largest value in a slot: enough for the intent of a transaction with 1,024 recipients.
pub const MAX_SLOT_VALUE_BYTES: usize = 132 * 1024;
/// The most of a slot's value that a request or a reply may leave out.
pub const MAX_KNOWN_BYTES: usize = 16 * 1024;
/// The most acknowledgements under one signature. Each doubling adds 32 bytes to all of them.
pub const MAX_ACKNOWLEDGEMENT_BATCH: usize = 32;
/// The most note ids in one listing, and in one clearance.
pub const MAX_NOTE_IDS: usize = 256;
/// The most note ids in one page of arrivals.
pub const MAX_ARRIVALS: usize = 2048;
/// The most notes that one request may take.
pub const MAX_NOTES_TAKEN: usize = 16;

/// Notes that come with the listing that starts a watch, or for a `Take` that names none.
pub const FIRST_NOTES: usize = 4;

/// The most seats in a zone that a client accepts. Random placement stays far below it.
pub const MAX_ZONE_SEATS: usize = 256;
/// The most entries in one page of a log or a scan, and the most keys or claims in one request.
pub const MAX_PAGE_ENTRIES: usize = 512;
/// The most entries in a page of a log for a reader that is far behind.
pub const MAX_LONG_PAGE_ENTRIES: usize = 4 * MAX_PAGE_ENTRIES;
/// The most cells that one request or report may name.
pub const MAX_CELLS: usize = 256;
/// The most stalled cells in a list. Beyond that the narrowest are left out.
pub const MAX_STALLS: usize = 1024;
/// The most past views in one report.
pub const MAX_REPORT_VIEWS: usize = 128;

/// How long a member holds a request that it expects to be able to answer soon: one for a cell
/// that is changing hands, or a question about a settle that is about to be saved.
pub const HOLD: Duration = Duration::from_secs(2);
/// How long a member pushes new notes after a listing that asked for it.
pub const WATCH: Duration = Duration::from_secs(60);
/// The puzzle work, in expected hashes, that a note or a slot costs at a quiet node.
pub const BASE_WORK: u64 = 128;

/// The largest slot, with its ballots and signatures.
pub const MAX_SLOT_BYTES: usize = MAX_SLOT_VALUE_BYTES + 4096;

const _: () = assert!(MAX_SLOT_BYTES <= MAX_MESSAGE_BYTES);

/// Spends that a node sends for one [`crate::Request::Spends`].
pub const MAX_FETCHED_SPENDS: usize = 32;
