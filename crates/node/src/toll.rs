//! The price, in puzzle work, of the things that no saved spend pays for.

use thistle_crypto::{Hash, puzzle};
use thistle_protocol::Refusal;
use thistle_protocol::limits::BASE_WORK;
use thistle_protocol::replication::{Key, Kind};

use crate::shared::Shared;

/// An inbox of up to this many notes costs the base price. Beyond that the price grows with the
/// square of its size, so filling it costs the cube.
const CHEAP_NOTES: u64 = 4096;

/// Copying checks no toll, so a liar can raise a price this far. A client pays up to 32 times as much.
pub(crate) const MODERATE_WORK: u64 = 1 << 20;

/// The work for one more note in an inbox that holds `notes`.
pub(crate) fn note_work(notes: u32) -> u64 {
    BASE_WORK.saturating_mul((1 + u64::from(notes) / CHEAP_NOTES).saturating_pow(2))
}

/// `work`, doubled for each 32nd of the quota used beyond the first eighth. A full quota costs over
/// 30 billion hashes an item.
fn price(shared: &Shared, work: u64) -> u64 {
    let step_bytes = (shared.config.unbacked_quota_bytes / 32).max(1);
    let doublings = (shared.records.unbacked_bytes() / step_bytes).saturating_sub(4).min(63);
    work.saturating_mul(1 << doublings)
}

/// Whether a note, clearance or slot under `key` is cheap enough to be copied on one neighbour's word.
pub(crate) fn is_moderate(shared: &Shared, key: &Key) -> crate::Result<bool> {
    let work = match key.kind {
        Kind::Note(_) => note_work(shared.records.inbox_size(&key.address)?),
        _ => BASE_WORK,
    };
    Ok(price(shared, work) < MODERATE_WORK)
}

/// Checks that `nonce` pays the [`price`] of `work`.
pub(crate) fn charge(
    shared: &Shared,
    subject: &Hash,
    nonce: u64,
    work: u64,
) -> Result<(), Refusal> {
    let work = price(shared, work);
    if puzzle::meets(subject, nonce, work) { Ok(()) } else { Err(Refusal::Toll { work }) }
}
