//! Tells most keys that have no row from those that have one, without a look at the disk.

use thistle_money::OneTimeKey;

/// 32 MiB, which are taken only as they are used. It passes one absent key in 1,000 while it holds 7 million,
/// and one in 3 at 100 million.
const WORD_BITS: u32 = 22;

/// A Bloom filter with all bits of a key in one word. Keys that are ground to pass it only cost their look-ups.
pub(crate) struct Sieve(Vec<u64>);

fn place(key: OneTimeKey) -> (usize, u64) {
    let number = u64::from_le_bytes(*key.0.0.first_chunk().expect("a key is longer than that"));
    let bits = [0, 6, 12].iter().fold(0, |bits, shift| bits | 1 << (number >> shift & 63));
    ((number >> (64 - WORD_BITS)) as usize, bits)
}

impl Sieve {
    pub fn new() -> Self {
        Self(vec![0; 1 << WORD_BITS])
    }

    pub fn add(&mut self, key: OneTimeKey) {
        let (word, bits) = place(key);
        self.0[word] |= bits;
    }

    pub fn may_have(&self, key: OneTimeKey) -> bool {
        let (word, bits) = place(key);
        self.0[word] & bits == bits
    }
}
