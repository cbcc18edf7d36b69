//! The register of payouts: records in the archive, each written by a copy that has seen all before it.
//!
//! The rest of the archive tells of a payment after it was made, so a killed run leaves it short. A page
//! of the register is decided before the payments that it announces, and a writer that another has
//! overtaken must plan again. So two copies never plan in ignorance of each other.

use thistle_client::Peeked;
use thistle_money::TxId;
use thistle_store::{StoreError, StoreExt, Table};

use crate::archive::{MAX_RECORDS_BYTES, Record};
use crate::books::{Books, Fate};
use crate::intent::SlotValue;
use crate::keyring::Lasting;
use crate::turns::Offer;
use crate::{Wallet, WalletError};

/// The most that a page of the register holds.
pub const MAX_REGISTER_PAGE_BYTES: usize = MAX_RECORDS_BYTES - (1 + size_of::<u32>());

/// Place in the archive to contents.
const REGISTER: Table = Table(41);

/// How much of the register a copy knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RegisterEnd {
    pages: u64,
    /// A stalled cell holds a later place of the archive than these pages', and so may hide another.
    pub may_be_hidden: bool,
    /// How many places of the archive are unread, early or late. Each may hide a page.
    pub unread_places: usize,
}

impl Books {
    pub fn record_register_page(&mut self, place: u64, page: &Vec<u8>) {
        self.store.save(REGISTER, &place.to_be_bytes(), page);
    }

    /// Returns whether it had any page.
    pub fn forget_register(&mut self) -> Result<bool, StoreError> {
        let pages = self.range::<Vec<u8>>(REGISTER, &[], usize::MAX)?;
        pages.iter().for_each(|(place, _)| self.store.delete(REGISTER, place));
        Ok(!pages.is_empty())
    }

    fn register_end(&self) -> Result<RegisterEnd, StoreError> {
        let may_be_hidden = match self.places.unread.last() {
            Some(place) => self.range::<Vec<u8>>(REGISTER, &place.to_be_bytes(), 1)?.is_empty(),
            None => false,
        };
        Ok(RegisterEnd {
            pages: self.count(REGISTER, u64::MAX)?,
            may_be_hidden,
            unread_places: self.places.unread.len(),
        })
    }
}

impl Wallet {
    /// The pages of the register that this copy has read, oldest first. A sync reads the rest.
    pub fn register(&self) -> Result<(Vec<Vec<u8>>, RegisterEnd), WalletError> {
        self.read(|books| {
            let pages = books.range(REGISTER, &[], usize::MAX)?;
            Ok((pages.into_iter().map(|(_, page)| page).collect(), books.register_end()?))
        })
    }

    /// How many of those pages come before the archive's last unread place, if it has one.
    pub fn register_pages_before_gap(&self) -> Result<Option<usize>, WalletError> {
        self.read(|books| {
            let Some(gap) = books.places.unread.last() else { return Ok(None) };
            let later = books.range::<Vec<u8>>(REGISTER, &gap.to_be_bytes(), usize::MAX)?.len();
            Ok(Some(books.count(REGISTER, u64::MAX)? as usize - later))
        })
    }

    /// Adds a page if the register still ends at `end`, and returns its new end. It waits while the
    /// network is unavailable.
    pub async fn extend_register(
        &self,
        end: RegisterEnd,
        page: Vec<u8>,
    ) -> Result<Option<RegisterEnd>, WalletError> {
        assert!(page.len() <= MAX_REGISTER_PAGE_BYTES, "a page fits in a slot");
        let records = [Record::Register(page)];
        self.run(async move |wallet| {
            let offer = async || wallet.extend_from(end, &records).await;
            wallet.persist(async |_| wallet.in_turn(&offer).await).await
        })
        .await
    }

    async fn extend_from(
        &self,
        end: RegisterEnd,
        records: &[Record],
    ) -> Result<Offer<Option<RegisterEnd>>, WalletError> {
        // A place that has stalled since `end` was read may hide a page too.
        let place = self.choose_place().await?;
        if self.read(Books::register_end)? != end {
            return Ok(Offer::Done(None));
        }
        self.try_page_at(place, records).await?.then(|_| self.read(Books::register_end).map(Some))
    }

    /// Whether this is a saved transaction of ours whose maker has not archived whom it paid.
    pub fn is_untold(&self, transaction: &TxId) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.fate(transaction))? == Some(Fate::Seen))
    }

    /// The [untold](Wallet::is_untold) transaction that paid this id, if one did. It writes nothing,
    /// so unlike [`Wallet::is_paid`] it never stops a payment that is under way.
    pub async fn untold_payer_of(&self, id: &str) -> Result<Option<TxId>, WalletError> {
        let owner = self.0.keys.public_owner(&Lasting::Id(id));
        let Peeked::Value { value, .. } = self.client().peek(owner).await? else { return Ok(None) };
        let SlotValue::Pointer(pointer) = self.0.keys.unseal(&owner, &value)? else {
            return Ok(None);
        };
        Ok(self.is_untold(&pointer.transaction)?.then_some(pointer.transaction))
    }
}
