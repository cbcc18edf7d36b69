//! The register of payouts: numbered, encrypted pages in slots that the seed leads to.
//!
//! The archive tells of a payment after it was made, so a killed run leaves it short. A page of the
//! register is decided before the payments that it announces. Its writer has read all the earlier
//! pages, so two copies never plan in ignorance of each other.

use futures_util::future::join_all;
use thistle_client::{Decision, Peeked};
use thistle_money::TxId;
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;
use thistle_store::{StoreExt, Table};

use crate::books::Fate;
use crate::intent::SlotValue;
use crate::keyring::{Lasting, SEAL_BYTES};
use crate::{Wallet, WalletError};

/// The most that a page of the register holds.
pub const MAX_REGISTER_PAGE_BYTES: usize = MAX_SLOT_VALUE_BYTES - SEAL_BYTES - size_of::<u32>();
const PAGES_READ_AHEAD: u64 = 8;

/// Number to contents, for the decided pages that this copy has read.
const REGISTER: Table = Table(40);

impl Wallet {
    /// The pages of the register that this copy has read, oldest first.
    pub fn register(&self) -> Result<Vec<Vec<u8>>, WalletError> {
        let pages = self.read(|books| books.range(REGISTER, &[], usize::MAX))?;
        Ok(pages.into_iter().map(|(_, page)| page).collect())
    }

    /// Reads the pages that other copies have written. It waits while the network is unavailable.
    pub async fn read_register(&self) -> Result<(), WalletError> {
        let keys = &self.0.keys;
        self.persist(async |client| {
            let mut ahead = 1;
            loop {
                let first = self.read(|books| books.count(REGISTER, u64::MAX))?;
                let peek = |number| client.peek(keys.public_owner(&Lasting::Register(number)));
                let peeks = join_all((first..first + ahead).map(peek)).await;
                for (number, peeked) in (first..).zip(peeks) {
                    match peeked? {
                        Peeked::Value { value, decided: true, .. } => {
                            self.keep_page(number, &value)
                        }
                        Peeked::Value { value, .. } if !keys.is_watch_only() => {
                            self.decide_register_page(number, &value).await
                        }
                        _ => return Ok(()),
                    }?;
                }
                ahead = PAGES_READ_AHEAD;
            }
        })
        .await
    }

    /// Writes the page with this number, which must follow those in [`Wallet::register`]. False if
    /// another copy's page took its place. It waits while the network is unavailable.
    pub async fn extend_register(&self, number: u64, page: Vec<u8>) -> Result<bool, WalletError> {
        assert!(page.len() <= MAX_REGISTER_PAGE_BYTES, "a page fits in a slot");
        let keys = &self.0.keys;
        let sealed = keys.seal(&keys.public_owner(&Lasting::Register(number)), &page);
        Ok(self.persist(async |_| self.decide_register_page(number, &sealed).await).await? == page)
    }

    async fn decide_register_page(
        &self,
        number: u64,
        sealed: &[u8],
    ) -> Result<Vec<u8>, WalletError> {
        let owner = self.0.keys.owner(&Lasting::Register(number))?;
        let Decision::Decided(decided) = self.client().decide(&owner, 0, None, sealed).await?
        else {
            return Err(WalletError::NewerFormat);
        };
        self.keep_page(number, &decided)
    }

    fn keep_page(&self, number: u64, sealed: &[u8]) -> Result<Vec<u8>, WalletError> {
        let keys = &self.0.keys;
        let page = keys.unseal(&keys.public_owner(&Lasting::Register(number)), sealed)?;
        self.write(|books| {
            books.store.save(REGISTER, &number.to_be_bytes(), &page);
            Ok(page)
        })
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
