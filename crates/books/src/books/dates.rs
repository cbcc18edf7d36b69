//! When the inboxes were last listed, which bounds the date of a payment that the wallet was not there to see.

use thistle_money::Received;
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::HEAD;

/// When the last search began that had an answer for every note.
const LISTED_AT: &[u8] = b"listed-at";

/// The one before its last leap, which holds if that proves to be a wrong clock's.
const LISTED_BEFORE_LEAP: &[u8] = b"listed-before-leap";

/// A smaller step is not worth a write to the disk.
const LEAST_STEP_MS: u64 = 60_000;

const LEAP_MS: u64 = 7 * 24 * 3600 * 1000;

impl Books {
    pub fn set_listed_at(&mut self, unix_ms: u64) {
        let last = self.store.load::<u64>(HEAD, LISTED_AT).ok().flatten();
        if let Some(last) = last.filter(|it| unix_ms.saturating_sub(*it) >= LEAP_MS) {
            self.store.save(HEAD, LISTED_BEFORE_LEAP, &last);
        }
        if last.unwrap_or(0).abs_diff(unix_ms) >= LEAST_STEP_MS {
            self.store.save(HEAD, LISTED_AT, &unix_ms);
        }
    }

    pub fn date_of_listed(&self, paid: &Received, now_ms: u64) -> Result<u64, StoreError> {
        let load = |name| self.store.load::<u64>(HEAD, name);
        let listings = [load(LISTED_AT)?, load(LISTED_BEFORE_LEAP)?].into_iter().flatten();
        let is_past = |it: &u64| *it <= now_ms.saturating_add(LEAST_STEP_MS);
        // A store that is just upgraded or restored cannot tell how long the wallet was away.
        let left_ms = listings.filter(is_past).max().unwrap_or(now_ms).min(now_ms);
        Ok(paid.unix_ms.map_or(now_ms, |it| it.clamp(left_ms, now_ms)))
    }
}
