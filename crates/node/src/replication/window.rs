//! How many chunks may be on their way: enough to fill the path, and few enough to queue little.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;

/// The chunks that may stand in a queue. At 100 Mbit/s each delays a payment by 3 ms.
const QUEUED: f64 = 3.0;
/// Lets the window grow although a busy source answers somewhat late.
const HEADROOM: f64 = 1.2;
/// About 3 MB, which a socket's buffer holds.
const MOST: f64 = 96.0;
/// A chunk that so many tries have not brought has met a full queue, or heavy loss at random: one
/// datagram in ten leaves a gap in half of the large ones. A smaller window cures only the first.
const DOUBTFUL_TRIES: u32 = 2;
/// So that leaves room for this many, which mostly wait for their repeats.
const FEW: f64 = 4.0;
/// Such loss hardly ever leaves a gap after this many tries, so the link is probably full.
const FLOODED_TRIES: u32 = 5;

pub(super) struct Window {
    chunks: f64,
    /// A short queue drops and hardly delays. So this halves on loss, and grows by a chunk in each round trip.
    ceiling: f64,
    halved_at: Time,
    /// The quickest answer of each source.
    quickest: BTreeMap<PublicKey, Duration>,
}

impl Default for Window {
    fn default() -> Self {
        Self { chunks: QUEUED, ceiling: MOST, halved_at: Time(0), quickest: BTreeMap::new() }
    }
}

impl Window {
    pub fn chunks(&self) -> usize {
        self.chunks as usize
    }

    /// Takes a chunk that so many `tries` have not brought. All that were on their way together halve it once.
    pub fn miss(&mut self, now: Time, asked_at: Time, tries: u32) {
        self.ceiling = if tries >= FLOODED_TRIES {
            1.0
        } else if tries >= DOUBTFUL_TRIES && asked_at >= self.halved_at {
            (self.chunks / 2.0).max(self.ceiling.min(FEW))
        } else {
            return;
        };
        (self.chunks, self.halved_at) = (self.ceiling, now);
    }

    /// Moves toward what the path would carry without the time that this chunk spent in queues.
    /// All of a source's chunks may have met one, so any time beyond `promptly` counts as that too.
    pub fn observe(&mut self, source: PublicKey, delay: Duration, promptly: Duration) {
        let delay = delay.max(Duration::from_micros(1));
        let quickest = self.quickest.entry(source).or_insert(delay);
        *quickest = delay.min(*quickest).min(promptly);
        let goal = HEADROOM * self.chunks * quickest.div_duration_f64(delay) + QUEUED;
        self.ceiling = MOST.min(self.ceiling + 1.0 / self.ceiling);
        self.chunks = self.ceiling.min(self.chunks + (goal - self.chunks) / self.chunks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window on a path that takes `chunk_ms` to carry each chunk.
    fn settled(round_trip_ms: f64, chunk_ms: f64) -> usize {
        let mut window = Window::default();
        for _ in 0..5000 {
            let delay_ms = (round_trip_ms + chunk_ms).max(window.chunks() as f64 * chunk_ms);
            window.observe(
                PublicKey([1; 32]),
                Duration::from_secs_f64(delay_ms / 1000.0),
                Duration::MAX,
            );
        }
        window.chunks()
    }

    #[test]
    fn it_fills_a_long_path_and_queues_little_on_a_narrow_one() {
        assert_eq!(settled(80.0, 0.4), MOST as usize);
        assert!((21..=29).contains(&settled(80.0, 4.0)));
        assert!(settled(0.0, 4.0) <= 8);
    }

    #[test]
    fn a_third_try_halves_it_down_to_a_few_chunks_and_only_a_sixth_to_one() {
        let mut window = Window { chunks: 20.0, ..Window::default() };
        let misses = [(1, 1), (2, 2), (1, 3), (4, 2), (5, 3), (6, 4), (1, 5), (8, 2)];
        let sizes = (1..).zip(misses).map(|(now, (asked_at, tries))| {
            window.miss(Time(now), Time(asked_at), tries);
            window.chunks()
        });
        assert_eq!(Vec::from_iter(sizes), [20, 10, 10, 5, 4, 4, 1, 1]);
    }
}
