//! The Reed-Solomon parity of one stretch of a file, which restores any few of its pages.

use borsh::{BorshDeserialize, BorshSerialize};
// The other engines keep 8 MiB of tables in memory.
use reed_solomon_simd::engine::Naive;
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};
use xxhash_rust::xxh3::xxh3_64;

use super::pages::PAGE_BYTES;

pub const STRIPE_BYTES: usize = 256 * PAGE_BYTES;
const SPARE_PAGES: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    /// Of each page.
    checksums: Vec<u64>,
    spares: Vec<Vec<u8>>,
}

impl Stripe {
    /// `bytes` must be whole pages, from one up to a stripe's.
    pub fn of(bytes: &[u8]) -> Self {
        let pages = bytes.chunks(PAGE_BYTES);
        let encode = || {
            let spares = SPARE_PAGES.min(pages.len());
            let mut encoder =
                HighRateEncoder::new(pages.len(), spares, PAGE_BYTES, Naive::new(), None)?;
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
}
