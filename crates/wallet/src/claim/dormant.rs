//! Dormant notes, which only the archive has.
//!
//! A date sends a note to sleep, and a date may be wrong. So no date says when it is woken: every look asks
//! after each one that could matter to it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_crypto::Hash;
use thistle_store::{StoreError, StoreExt};

use super::state::Finding;
use super::{Claim, Collector, Memos, attempt};
use crate::WalletError;
use crate::archive::Record;
use crate::books::{Books, PARKED_SINCE, WAITING_PAGES};
use crate::freshness::Outlook;
use crate::keyring::Lasting;

/// A page holds about 50 notes, so this many make about as many reads at once as a look's other notes.
const PAGES_AT_ONCE: usize = 16;
/// It has a row once a claim has gone to sleep. No claim's id is this short.
const HAS_SLEPT: &[u8] = b"has-slept";

/// What this run has learnt of the pages that hold unpaid notes. A decided page never changes.
#[derive(Default)]
pub(super) struct Dormant {
    /// The claims on each page that are not known to have ended.
    pages: RefCell<BTreeMap<u64, Memos>>,
    /// Pages that a stalled cell hid when they were last needed.
    stalled: RefCell<BTreeSet<u64>>,
}

impl Dormant {
    /// The page's claims that may have this memo, or any. `None` if this run has not read it.
    fn claims_on(&self, page: u64, memo: Option<&str>) -> Option<Vec<Hash>> {
        self.pages.borrow().get(&page).map(|claims| claims.bearing(memo).collect())
    }

    pub fn may_hide(&self, memo: Option<&str>) -> bool {
        let may_bear = |page: &u64| self.claims_on(*page, memo).is_none_or(|it| !it.is_empty());
        self.stalled.borrow().iter().any(may_bear)
    }
}

impl Books {
    /// Remembers a page that holds unpaid notes, so that they can be woken.
    pub fn index_page(&mut self, number: u64, records: &[Record], now_unix_ms: u64) {
        if let Some(oldest) =
            records.iter().filter_map(|it| it.claim(now_unix_ms)).map(|it| it.1).min()
        {
            self.store.save(WAITING_PAGES, &number.to_be_bytes(), &(number, oldest));
        }
    }

    /// From now on a note on one of those pages may be neither parked nor ended.
    pub(super) fn expect_dormant_notes(&mut self) {
        self.store.save(PARKED_SINCE, HAS_SLEPT, &());
    }

    fn dormant_pages(&self) -> Result<Vec<u64>, StoreError> {
        if self.store.get(PARKED_SINCE, HAS_SLEPT)?.is_none() {
            return Ok(Vec::new());
        }
        let rows = self.range::<(u64, u64)>(WAITING_PAGES, &[], usize::MAX)?;
        Ok(rows.into_iter().map(|(_, (page, _))| page).collect())
    }
}

impl Collector<'_> {
    /// Tries the dormant notes that have this memo, or any, and returns how many it asked after.
    ///
    /// Parked claims are left to the caller, who tries them first, since an attempt may send one to sleep.
    pub async fn wake_dormant(self, memo: Option<&str>) -> Result<usize, WalletError> {
        let wake = async |claim: Claim, since_unix_ms| {
            let id = claim.id();
            self.adopt(claim, since_unix_ms)?;
            self.retry(vec![id]).await
        };
        self.ask_dormant(memo, wake).await
    }

    /// Gives `on_news` each such note that an attempt would change, with its date. Junk costs only reads.
    pub(super) async fn ask_dormant(
        self,
        memo: Option<&str>,
        on_news: impl AsyncFn(Claim, u64) -> Result<(), WalletError>,
    ) -> Result<usize, WalletError> {
        let (wallet, pages) = (self.0, &self.claims().dormant.pages);
        let ask = async |page: u64, (claim, since_unix_ms): (Claim, u64)| {
            match attempt::glance(wallet, self.open(&claim, None)).await? {
                (_, Outlook::Behind) => return on_news(claim, since_unix_ms).await,
                (Finding::Credited | Finding::Dead, _) => {
                    pages.borrow_mut().entry(page).and_modify(|it| it.forget(&claim.id()));
                }
                // What is hidden does not count, since junk can be aimed at a cell that never reopens.
                _ => {}
            }
            Ok(())
        };
        let ask_page = async |page: u64| {
            let claims = self.dormant_on(page, memo).await?;
            let asked = try_join_all(claims.into_iter().map(|claim| ask(page, claim))).await?;
            if pages.borrow().get(&page).is_some_and(Memos::is_empty) {
                wallet.change(|books| books.store.delete(WAITING_PAGES, &page.to_be_bytes()))?;
            }
            Ok::<_, WalletError>(asked.len())
        };
        let counts = stream::iter(wallet.read(Books::dormant_pages)?).map(ask_page);
        counts.buffer_unordered(PAGES_AT_ONCE).try_fold(0, async |sum, it| Ok(sum + it)).await
    }

    /// The page's claims with this memo, or any, that are not parked. It is read only if it may have one.
    async fn dormant_on(
        self,
        page: u64,
        memo: Option<&str>,
    ) -> Result<Vec<(Claim, u64)>, WalletError> {
        let (wallet, dormant) = (self.0, &self.claims().dormant);
        let asleep = |ids: Vec<Hash>| {
            let mut asleep = BTreeSet::new();
            for id in ids {
                asleep.extend(wallet.read(|books| books.parked(&id))?.is_none().then_some(id));
            }
            Ok::<_, WalletError>(asleep)
        };
        if dormant.claims_on(page, memo).map(asleep).transpose()?.is_some_and(|it| it.is_empty()) {
            return Ok(Vec::new());
        }
        let address = || wallet.address_of(&Lasting::Page(page));
        let Some(records) = wallet.unless_stalled(address, wallet.reread_page(page)).await else {
            dormant.stalled.borrow_mut().insert(page);
            return wallet.heed_holes().map(|()| Vec::new());
        };
        let mut claims = Vec::from_iter(records?.iter().filter_map(|record| record.claim(0)));
        dormant.stalled.borrow_mut().remove(&page);
        dormant.pages.borrow_mut().entry(page).or_insert_with(|| {
            let mut memos = Memos::default();
            claims.iter().for_each(|(claim, _)| memos.learn(claim.id(), &self.open(claim, None)));
            memos
        });
        let asleep = asleep(dormant.claims_on(page, memo).unwrap_or_default())?;
        claims.retain(|(claim, _)| asleep.contains(&claim.id()));
        Ok(claims)
    }
}
