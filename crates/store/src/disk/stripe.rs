//! The Reed-Solomon parity of one stretch of a file, which restores any few of its pages.

use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use reed_solomon_simd::engine::{DefaultEngine, Engine, Naive};
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};
use xxhash_rust::xxh3::xxh3_64;

use super::pages::PAGE_BYTES;

pub const STRIPE_BYTES: usize = 256 * PAGE_BYTES;
const SPARE_PAGES: usize = 4;

/// The quick engine keeps 8 MiB of tables for good. So a process takes to it only once it has protected so many
/// bytes in so short a time, as it does in a repair or a long rush.
const BUSY: (usize, Duration) = (64 << 20, Duration::from_secs(60));

static DEMAND: LazyLock<Mutex<Demand>> =
    LazyLock::new(|| Demand { since: Instant::now(), bytes: 0 }.into());

struct Demand {
    since: Instant,
    bytes: usize,
}

impl Demand {
    /// Counts `bytes`, and says whether it has ever been busy.
    fn add(&mut self, now: Instant, bytes: usize) -> bool {
        if self.bytes < BUSY.0 {
            if now - self.since > BUSY.1 {
                *self = Self { since: now, bytes: 0 };
            }
            self.bytes += bytes;
        }
        self.bytes >= BUSY.0
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    /// Of each page.
    checksums: Vec<u64>,
    spares: Vec<Vec<u8>>,
}

impl Stripe {
    /// `bytes` must be whole pages, from one up to a stripe's.
    pub fn of(bytes: &[u8]) -> Self {
        let is_busy =
            DEMAND.lock().unwrap_or_else(PoisonError::into_inner).add(Instant::now(), bytes.len());
        if is_busy { Self::by(DefaultEngine::new(), bytes) } else { Self::by(Naive::new(), bytes) }
    }

    fn by(engine: impl Engine, bytes: &[u8]) -> Self {
        let pages = bytes.chunks(PAGE_BYTES);
        let encode = || {
            let spares = SPARE_PAGES.min(pages.len());
            let mut encoder = HighRateEncoder::new(pages.len(), spares, PAGE_BYTES, engine, None)?;
            pages.clone().try_for_each(|page| encoder.add_original_shard(page))?;
            encoder.encode().map(|it| it.recovery_iter().map(<[u8]>::to_vec).collect())
        };
        let spares = encode().expect("the code supports a stripe of pages");
        Self { checksums: pages.map(xxh3_64).collect(), spares }
    }

    /// Puts the changed pages of `bytes` right, and gives where they start. `None` if they are too many.
    pub fn restore(&self, bytes: &mut [u8]) -> Option<Vec<usize>> {
        let (pages, spares) = (self.checksums.len(), self.spares.len());
        let mut decoder =
            HighRateDecoder::new(pages, spares, PAGE_BYTES, Naive::new(), None).ok()?;
        for (index, (page, checksum)) in bytes.chunks(PAGE_BYTES).zip(&self.checksums).enumerate() {
            if xxh3_64(page) == *checksum {
                decoder.add_original_shard(index, page).ok()?;
            }
        }
        for (index, spare) in self.spares.iter().enumerate() {
            decoder.add_recovery_shard(index, spare).ok()?;
        }
        let put_back = |(index, page): (usize, &[u8])| {
            bytes.chunks_mut(PAGE_BYTES).nth(index)?.copy_from_slice(page);
            Some(index * PAGE_BYTES)
        };
        decoder.decode().ok()?.restored_original_iter().map(put_back).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_pinned() {
        let bytes = Vec::from_iter((0..9 * PAGE_BYTES).map(|at| (at % 251) as u8));
        assert_eq!(xxh3_64(&crate::encode(&Stripe::of(&bytes))), 10_020_072_292_778_733_063);
    }

    #[test]
    fn both_engines_give_the_same_bytes() {
        let bytes = Vec::from_iter((0..STRIPE_BYTES).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
        for pages in [1, 2, 3, 4, 5, 9, 255, 256] {
            let bytes = &bytes[..pages * PAGE_BYTES];
            let [plain, quick] =
                [Stripe::by(Naive::new(), bytes), Stripe::by(DefaultEngine::new(), bytes)];
            assert!(plain.spares == quick.spares, "{pages} pages");
        }
    }

    #[test]
    fn only_a_busy_process_takes_the_quick_engine_and_it_keeps_it() {
        let mut now = Instant::now();
        let mut demand = Demand { since: now, bytes: 0 };
        let mut is_busy_after = |flushes, seconds_apart| {
            (0..flushes).fold(false, |_, _| {
                now += Duration::from_secs(seconds_apart);
                demand.add(now, 2 << 20)
            })
        };
        assert!(!is_busy_after(1000, 10));
        assert!(is_busy_after(64, 1));
        assert!(is_busy_after(2, 1000));
    }
}
