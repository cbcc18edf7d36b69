//! What stalled cells keep from a wallet. Frozen coins stay among the unspent, but are never offered.

use std::collections::BTreeMap;

use thistle_client::Holes;
use thistle_money::{Coin, OneTimeKey};
use thistle_store::{StoreError, StoreExt};

use super::{Books, End, HOLES, SKIPPED_PAGES, UNCHECKED};

#[derive(Default)]
pub(crate) struct Frost {
    /// The stalled cells, as last heard.
    pub holes: Holes,
    /// The unspent coins whose key or some parent is in one, with their amounts.
    pub coins: BTreeMap<OneTimeKey, u64>,
    /// The first inbox of some address is in one.
    hides_inbox: bool,
    /// The archive's pages that were passed over, and whether the copy that went on had none there.
    pub skipped_pages: BTreeMap<u64, bool>,
}

impl Frost {
    pub fn units(&self) -> u64 {
        self.coins.values().fold(0, |total, units| total.saturating_add(*units))
    }

    /// Whether a stalled cell may hold payments that this copy has never seen.
    pub fn hides_records(&self) -> bool {
        self.hides_inbox || self.skipped_pages.values().any(|is_blank| !is_blank)
    }

    pub fn hides(&self, key: &OneTimeKey) -> bool {
        !self.holes.is_empty() && self.holes.contains(&key.address())
    }

    pub(super) fn take_in(&mut self, coin: &Coin) {
        let parents = coin.origin.summary.iter().flat_map(|summary| &summary.keys);
        let is_frozen = parents.chain([&coin.input.key]).any(|key| self.hides(key));
        if is_frozen {
            self.coins.insert(coin.input.key, coin.input.amount.0);
        }
    }
}

impl Books {
    pub(super) fn load_frost(&mut self) -> Result<(), StoreError> {
        let skipped = self.range::<(u64, bool)>(SKIPPED_PAGES, &[], usize::MAX)?;
        self.frost.skipped_pages = skipped.into_iter().map(|(_, page)| page).collect();
        (self.frost.holes, self.frost.hides_inbox) =
            self.store.load(HOLES, b"list")?.unwrap_or_default();
        self.find_frozen_coins()
    }

    /// Returns the list that it replaces.
    pub fn set_holes(&mut self, holes: Holes, hides_inbox: bool) -> Result<Holes, StoreError> {
        self.store.save(HOLES, b"list", &(&holes, hides_inbox));
        self.frost.hides_inbox = hides_inbox;
        let before = std::mem::replace(&mut self.frost.holes, holes);
        self.find_frozen_coins()?;
        Ok(before)
    }

    fn find_frozen_coins(&mut self) -> Result<(), StoreError> {
        self.frost.coins.clear();
        if !self.frost.holes.is_empty() {
            for (_, key) in self.coins_from(End::Largest, usize::MAX, |_| true)? {
                if let Some(coin) = self.unspent(&key)? {
                    self.frost.take_in(&coin);
                }
            }
        }
        let doubted = self.range::<OneTimeKey>(UNCHECKED, &[], usize::MAX)?;
        self.doubted_coins =
            doubted.iter().filter(|(_, key)| !self.frost.hides(key)).count() as u64;
        Ok(())
    }

    /// Remembers a page that could not be read. Once known as blank, it stays so until it is read.
    pub fn skip_page(&mut self, number: u64, is_blank: bool) {
        let known = self.frost.skipped_pages.entry(number).or_default();
        *known |= is_blank;
        self.store.save(SKIPPED_PAGES, &number.to_be_bytes(), &(number, *known));
    }

    pub fn unskip_page(&mut self, number: u64) {
        self.frost.skipped_pages.remove(&number);
        self.store.delete(SKIPPED_PAGES, &number.to_be_bytes());
    }
}
