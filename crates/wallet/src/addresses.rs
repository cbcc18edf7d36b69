//! The wallet's addresses, and how two copies never give out the same one.
//!
//! A copy that has read the whole archive counts: its number follows the last, and only one copy's page
//! can say so. A copy with an unread place cannot know the last number. It takes one that is made from
//! its own page's place, above all that are counted.
//!
//! A page gives out at most one address. So a copy can tell which ones its unread places may have given
//! out, and looks in those inboxes too.

use std::collections::{BTreeSet, btree_set};

use thistle_money::WalletAddress;
use thistle_store::{StoreError, StoreExt, Table};

use crate::archive::Record;
use crate::books::Books;
use crate::turns::Offer;
use crate::{Wallet, WalletError};

/// The most addresses of one wallet, the main one included.
pub const MAX_ADDRESSES: u32 = 1000;

/// Number to itself, for the addresses that are named after a place.
const PLACED_ADDRESSES: Table = Table(27);

fn number_of(place: u64) -> Result<u32, WalletError> {
    u32::try_from(place + u64::from(MAX_ADDRESSES)).map_err(|_| WalletError::TooManyAddresses)
}

impl Books {
    pub fn address_numbers(&self) -> Result<Vec<u32>, StoreError> {
        let placed = self.range::<u32>(PLACED_ADDRESSES, &[], usize::MAX)?;
        Ok((0..=self.totals.fresh_addresses).chain(placed.into_iter().map(|it| it.1)).collect())
    }

    /// Those, and the ones that an unread place may have given out.
    fn possible_addresses(&self) -> Result<BTreeSet<u32>, StoreError> {
        let unread = &self.places.unread;
        let counted = (self.totals.fresh_addresses + 1..MAX_ADDRESSES).take(unread.len());
        let placed = unread.iter().filter_map(|place| number_of(*place).ok());
        Ok(self.address_numbers()?.into_iter().chain(counted).chain(placed).collect())
    }

    /// The address has been given out, as a page or a payment to it shows.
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

    /// A new address, which no copy has given out and nobody can link to the wallet's others. It is archived before it is
    /// returned, so that a restore looks in its inbox.
    pub async fn fresh_address(&self) -> Result<WalletAddress, WalletError> {
        self.0.keys.spending()?;
        let number = self
            .run(async |wallet| wallet.in_turn(async || wallet.offer_address().await).await)
            .await?;
        Ok(self.0.keys.view.receiver(number).address(self.0.keys.network))
    }

    async fn offer_address(&self) -> Result<Offer<u32>, WalletError> {
        if self.read(Books::address_numbers)?.len() >= MAX_ADDRESSES as usize {
            return Err(WalletError::TooManyAddresses);
        }
        let next = self.read(|books| Ok(books.totals.fresh_addresses))? + 1;
        let counted = Some(next).filter(|_| self.check_archive().is_ok());
        let record = counted.map_or(Record::PlacedAddress, Record::Addresses);
        self.try_page(&[record]).await?.then(|place| counted.map_or_else(|| number_of(place), Ok))
    }

    pub(crate) fn count_addresses(&self, count: u32) -> Result<(), WalletError> {
        self.write(|books| {
            books.totals.fresh_addresses = books.totals.fresh_addresses.max(count);
            Ok(())
        })?;
        self.watch_inboxes()
    }

    pub(crate) fn add_placed_address(&self, place: u64) -> Result<(), WalletError> {
        let number = number_of(place)?;
        self.change(|books| books.learn_address(number))?;
        self.watch_inboxes()
    }
}
