//! The wallet's addresses, and how two copies never give out the same one.

use std::collections::{BTreeSet, btree_set};

use thistle_money::WalletAddress;
use thistle_store::{StoreError, StoreExt, Table};

use crate::books::Books;
use crate::log::Record;
use crate::sync::STALL;
use crate::{Wallet, WalletError};

/// The most addresses of one wallet, the main one included.
pub const MAX_ADDRESSES: u32 = 1000;

/// Number to itself, for addresses beyond the counted ones, which earlier releases gave out beside a stall.
const PLACED_ADDRESSES: Table = Table(27);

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
    pub fn learn_address(&mut self, number: u32) {
        if number < MAX_ADDRESSES {
            self.totals.fresh_addresses = self.totals.fresh_addresses.max(number);
        } else {
            self.store.save(PLACED_ADDRESSES, &number.to_be_bytes(), &number);
        }
    }

    fn has_address(&self, number: u32) -> Result<bool, StoreError> {
        Ok(number <= self.totals.fresh_addresses
            || self.store.load::<u32>(PLACED_ADDRESSES, &number.to_be_bytes())?.is_some())
    }
}

impl Wallet {
    /// Every address that a payer may have, in ascending order.
    pub(crate) fn address_numbers(&self) -> Result<btree_set::IntoIter<u32>, WalletError> {
        self.read(Books::possible_addresses).map(BTreeSet::into_iter)
    }

    /// The address with this index. The main one is 0, and the others come from [`Wallet::fresh_address`].
    pub fn address_at(&self, index: u32) -> Result<Option<WalletAddress>, WalletError> {
        let address = || self.0.keys.view.receiver(index).address(self.0.keys.network);
        Ok(self.read(|books| books.has_address(index))?.then(address))
    }

    /// A new address, which no copy has given out and nobody can link to the wallet's others. It is logged before it is
    /// returned, so that a restore looks in its inbox.
    pub async fn fresh_address(&self) -> Result<WalletAddress, WalletError> {
        self.0.keys.spending()?;
        let number = self.run(async |wallet| wallet.give_out_address().await).await?;
        Ok(self.0.keys.view.receiver(number).address(self.0.keys.network))
    }

    async fn give_out_address(&self) -> Result<u32, WalletError> {
        loop {
            let offer = async {
                self.lead().await?;
                let counted = self.address_numbers()?.rfind(|number| *number < MAX_ADDRESSES);
                let (number, nonce) = (counted.unwrap_or(0) + 1, self.client().random_bytes());
                if number.max(self.read(Books::address_numbers)?.len() as u32) >= MAX_ADDRESSES {
                    return Err(WalletError::TooManyAddresses);
                }
                self.record(&Record::Address { number, nonce }).await?;
                let giver = self.read(|books| books.giver_of_address(number))?;
                Ok((giver == Some(nonce)).then_some(number))
            };
            let _turn = self.0.address_turn.acquire().await;
            if let Some(number) =
                self.client().timeout(STALL, offer).await.ok_or(WalletError::Unavailable)??
            {
                return Ok(number);
            }
        }
    }
}
