//! When the inboxes were last listed, which bounds the date of a payment that the wallet was not there to see.

use thistle_money::Received;
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::DAY_MS;
use crate::fold::tables::HEAD;

/// When the last search began that had an answer for every note.
const LISTED_AT: &[u8] = b"listed-at";

/// The attachment that says when a sync first found that the wallet had had no payment.
const FOUND_EMPTY: &str = "found-empty";

/// A smaller step is not worth a write to the disk.
const LEAST_STEP_MS: u64 = 60_000;

impl Books {
    pub fn set_listed_at(&mut self, unix_ms: u64) {
        let last = self.store.load::<u64>(HEAD, LISTED_AT).ok().flatten();
        if last.unwrap_or(0).abs_diff(unix_ms) >= LEAST_STEP_MS {
            self.store.save(HEAD, LISTED_AT, &unix_ms);
        }
    }

    /// For income that a restoring store first learns of from the log: its writer had looked at the inboxes by then.
    pub(crate) fn hear_of_listing(&mut self, unix_ms: u64) -> Result<(), StoreError> {
        if self.store.load(HEAD, LISTED_AT)? < Some(unix_ms) {
            self.set_listed_at(unix_ms);
        }
        Ok(())
    }

    /// For a sync that has listed all. Until the log has income, nothing else tells a restored store how early a note can be.
    pub fn log_if_empty(&mut self, listed_ms: u64) -> Result<(), StoreError> {
        let is_news = self.totals.last_sequence == 0 && listed_ms >= DAY_MS;
        if is_news && !self.is_watch_only && self.attachment(FOUND_EMPTY)?.is_none() {
            self.offer(FOUND_EMPTY.to_owned(), listed_ms.to_le_bytes().into());
        }
        Ok(())
    }

    pub(crate) fn hear_of_attachment(
        &mut self,
        name: &str,
        value: &[u8],
        now_ms: u64,
    ) -> Result<(), StoreError> {
        match value.try_into().map(u64::from_le_bytes) {
            Ok(listed_ms)
                if name == FOUND_EMPTY && self.totals.restoring && listed_ms <= now_ms =>
            {
                self.hear_of_listing(listed_ms)
            }
            _ => Ok(()),
        }
    }

    pub fn date_of_listed(&self, paid: &Received, now_ms: u64) -> Result<u64, StoreError> {
        let left_ms = match self.store.load::<u64>(HEAD, LISTED_AT)? {
            Some(listed) if listed <= now_ms.saturating_add(LEAST_STEP_MS) => listed.min(now_ms),
            // A store that is just upgraded cannot tell how long the wallet was away.
            None if !self.totals.restoring => now_ms,
            // That clock was wrong, or no copy has logged a listing. A watch-only one may have shown this long ago.
            _ => 0,
        };
        Ok(paid.unix_ms.map_or(now_ms, |it| it.clamp(left_ms, now_ms)))
    }
}
