//! Dormant notes, which only the archive has.
//!
//! A date sends a note to sleep, and a date may be wrong. So no date says when it is woken: every search
//! tries the notes of a few pages, which are all there are unless the wallet has been flooded.

use std::collections::BTreeSet;

use futures_util::future::{join_all, try_join_all};
use thistle_crypto::Hash;
use thistle_store::{StoreError, StoreExt};

use super::state::Finding;
use super::{Claim, Collector};
use crate::WalletError;
use crate::archive::Record;
use crate::books::{Books, PARKED_SINCE, WAITING_PAGES};
use crate::keyring::Lasting;

/// Dormant notes cost a search this many pages, and one read for each note on them.
const PAGES_PER_WAKING: usize = 16;
/// Where the next waking starts, and a date that is no longer used. No claim's id is this short.
const WAKING: &[u8] = b"waking";

impl Books {
    /// Remembers a page that holds unpaid notes, so that they can be woken.
    pub fn index_page(&mut self, number: u64, records: &[Record], now_unix_ms: u64) {
        if let Some(oldest) =
            records.iter().filter_map(|it| it.claim(now_unix_ms)).map(|it| it.1).min()
        {
            self.store.save(WAITING_PAGES, &number.to_be_bytes(), &(number, oldest));
        }
    }

    /// The pages whose turn it is, and where the next turn starts.
    fn pages_to_wake(&self) -> Result<(Vec<u64>, Vec<u8>), StoreError> {
        let (cursor, _): (Vec<u8>, u64) =
            self.store.load(PARKED_SINCE, WAKING)?.unwrap_or_default();
        let (pages, cursor) = self.turn::<(u64, u64)>(WAITING_PAGES, &cursor, PAGES_PER_WAKING)?;
        Ok((pages.into_iter().map(|(page, _)| page).collect(), cursor))
    }
}

impl Collector<'_> {
    /// Tries the dormant notes whose turn it is, and forgets pages whose notes have all ended. The
    /// claims in `awake` are left to the caller.
    pub async fn wake_dormant(self, awake: &BTreeSet<Hash>) -> Result<(), WalletError> {
        let wallet = self.0;
        let has_ended = async |(claim, since_unix_ms): (Claim, u64)| {
            let id = claim.id();
            if awake.contains(&id) {
                return Ok(false);
            }
            self.adopt(claim, since_unix_ms)?;
            let finding = self.retry_one(id).await?;
            Ok::<_, WalletError>(matches!(finding, Some(Finding::Credited | Finding::Dead)))
        };
        let wake = async |number: u64| {
            let Some(claims) = self.claims_on_page(number).await else { return Ok(()) };
            if try_join_all(claims.into_iter().map(&has_ended)).await?.contains(&false) {
                return Ok(());
            }
            wallet.change(|books| books.store.delete(WAITING_PAGES, &number.to_be_bytes()))
        };
        let (pages, cursor) = wallet.read(Books::pages_to_wake)?;
        if !pages.is_empty() {
            wallet.change(|books| books.store.save(PARKED_SINCE, WAKING, &(cursor, 0_u64)))?;
        }
        try_join_all(pages.into_iter().map(wake)).await.map(drop)
    }

    /// The notes on the pages that the next waking will read.
    pub(super) async fn next_dormant(self) -> Result<Vec<Claim>, WalletError> {
        let (pages, _) = self.0.read(Books::pages_to_wake)?;
        let pages = join_all(pages.into_iter().map(|number| self.claims_on_page(number))).await;
        Ok(pages.into_iter().flatten().flatten().map(|(claim, _)| claim).collect())
    }

    /// Each with its date. A page that is out of reach has another turn.
    async fn claims_on_page(self, number: u64) -> Option<Vec<(Claim, u64)>> {
        let address = || self.0.address_of(&Lasting::Page(number));
        let records = self.0.unless_stalled(address, self.0.reread_page(number)).await?.ok()?;
        Some(records.iter().filter_map(|record| record.claim(0)).collect())
    }
}
