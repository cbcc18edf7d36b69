//! The sizes and costs that those who ask and those who answer both go by.

use borsh::BorshSerialize;
use thistle_money::Compact;
use thistle_protocol::limits::{MAX_MESSAGE_BYTES, MAX_SLOT_BYTES};
use thistle_protocol::{Held, Record};

use crate::records::CHUNK_BYTES;

/// An answer ends with the item that passes this size.
pub(super) const ANSWER_BYTES: usize = 48 * 1024;
/// A question about this few items is part of a seal, and skips the queue of repairs.
pub(super) const SMALL_QUERY: usize = 16;
/// What listing an entry costs.
pub(super) const LISTING_COST: usize = 2;
/// What verifying and storing one item costs, in listed entries. Were it set too low, each turn
/// would earn more work for the next than it did itself, and payments would wait ever longer.
pub(super) const ITEM_COST: usize = 24;

// The largest item may follow a full answer or chunk.
const _: () = assert!(ANSWER_BYTES + MAX_SLOT_BYTES <= MAX_MESSAGE_BYTES);
const _: () = assert!(CHUNK_BYTES <= ANSWER_BYTES);

/// Whether `item` is no larger than the largest that a client can write.
pub(super) fn fits(item: &impl BorshSerialize) -> bool {
    borsh::object_length(item).is_ok_and(|bytes| bytes <= MAX_SLOT_BYTES)
}

/// Release 0.5.0 copied made-up draws of any size. None can be marked, so only their signatures matter.
pub(super) fn cut_to_fit(record: &mut Record) {
    if let Some(signed) = record.signed().filter(|_| !fits(record)) {
        record.held = Held::Bare(Compact::Other { key: record.held.key(), signed });
    }
}
