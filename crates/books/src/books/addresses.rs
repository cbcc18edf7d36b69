//! The addresses that have been given out, or may have been.

use std::collections::BTreeSet;

use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::PLACED_ADDRESSES;

/// The most addresses of one wallet, the main one included.
pub const MAX_ADDRESSES: u32 = 1000;

impl Books {
    pub fn address_numbers(&self) -> Result<Vec<u32>, StoreError> {
        let placed = self.range::<u32>(PLACED_ADDRESSES, &[], usize::MAX)?;
        Ok((0..=self.totals.fresh_addresses).chain(placed.into_iter().map(|it| it.1)).collect())
    }

    /// Those, and the ones that an open record, or an unread page of an earlier release, may have given out.
    pub fn possible_addresses(&self) -> Result<BTreeSet<u32>, StoreError> {
        let unsure = (1..=self.expected_addresses).chain(self.addresses_in_gaps());
        Ok(self.address_numbers()?.into_iter().chain(unsure).collect())
    }

    /// The address may have been given out. So its inboxes are read, but this copy gives it to nobody.
    pub fn expect_address(&mut self, number: u32) {
        self.expected_addresses = self.expected_addresses.max(number.min(MAX_ADDRESSES - 1));
    }

    /// The address has been given out, as the log or a payment to it shows.
    pub(crate) fn learn_address(&mut self, number: u32) {
        if number < MAX_ADDRESSES {
            self.totals.fresh_addresses = self.totals.fresh_addresses.max(number);
        } else {
            self.store.save(PLACED_ADDRESSES, &number.to_be_bytes(), &number);
        }
    }

    pub fn has_address(&self, number: u32) -> Result<bool, StoreError> {
        Ok(number <= self.totals.fresh_addresses
            || self.store.load::<u32>(PLACED_ADDRESSES, &number.to_be_bytes())?.is_some())
    }
}
