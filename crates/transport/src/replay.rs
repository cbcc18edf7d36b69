//! Which datagrams of a peer's current stream have been seen.

use crate::datagram::{Nonce, Stream};

const WORDS: u32 = 16;

/// A sliding bitmap that tolerates reordering by at least 960 datagrams.
///
/// Streams have no order, so a datagram of another stream starts the window afresh.
#[derive(Default)]
pub(crate) struct ReplayWindow {
    /// `None` until the peer has been heard.
    pub stream: Option<Stream>,
    newest_word: u32,
    seen: [u64; WORDS as usize],
}

impl ReplayWindow {
    pub fn is_new(&self, nonce: Nonce) -> bool {
        let (word, bit) = locate(nonce);
        Some(nonce.stream) != self.stream
            || word > self.newest_word
            || (self.newest_word - word < WORDS && self.seen[(word % WORDS) as usize] & bit == 0)
    }

    pub fn follow(&mut self, stream: Stream) {
        if Some(stream) != self.stream {
            *self = Self { stream: Some(stream), ..Self::default() };
        }
    }

    pub fn record(&mut self, nonce: Nonce) {
        self.follow(nonce.stream);
        let (word, bit) = locate(nonce);
        for reused in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.seen[(reused % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        self.seen[(word % WORDS) as usize] |= bit;
    }
}

fn locate(nonce: Nonce) -> (u32, u64) {
    (nonce.counter / u64::BITS, 1 << (nonce.counter % u64::BITS))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_a_set_within_the_window_and_never_accepts_twice() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let (mut window, mut seen, mut newest) = (ReplayWindow::default(), HashSet::new(), 0u32);
        for step in 0..100_000 {
            let ahead = if step % 1_000 == 0 { 5_000 } else { 20 };
            let counter = random.random_range(newest.saturating_sub(1_500)..newest + ahead);
            let nonce = Nonce { stream: [9; 12], counter };
            if window.is_new(nonce) {
                assert!(seen.insert(counter));
                window.record(nonce);
                newest = newest.max(counter);
            } else {
                assert!(seen.contains(&counter) || newest - counter > 960);
            }
        }
    }
}
