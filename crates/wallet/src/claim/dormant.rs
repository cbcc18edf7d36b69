//! Dormant notes, which only the archive has.
//!
//! A date sends a note to sleep, and a date may be wrong. So no date says when it is woken: every look asks
//! after each one that could matter to it. Junk never ends, so that must be cheap: a run reads each page once,
//! and then only checks that some parent of each note is still unsaved.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::future::{LocalBoxFuture, Shared, try_join_all};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use thistle_client::Standing;
use thistle_crypto::Hash;
use thistle_money::{NoteError, OneTimeKey, Parents};
use thistle_store::{StoreError, StoreExt};

use super::state::Finding;
use super::{Claim, Collector, attempt};
use crate::archive::Record;
use crate::books::{Books, PARKED_SINCE, WAITING_PAGES};
use crate::freshness::Outlook;
use crate::keyring::Lasting;
use crate::{Wallet, WalletError};

/// A page holds about 50 notes, so this many make about as many reads at once as a look's other notes.
const PAGES_AT_ONCE: usize = 16;
/// It has a row once a claim has gone to sleep. No claim's id is this short.
const HAS_SLEPT: &[u8] = b"has-slept";

/// What a look needs of a note.
enum Sleeper {
    Opened {
        memo: String,
        parents: Option<Parents>,
    },
    /// It is kept for a later release.
    Unreadable,
}

type Sleepers = BTreeMap<Hash, Rc<Sleeper>>;

/// What this run has learnt of the pages that hold unpaid notes. A decided page never changes.
#[derive(Default)]
pub(super) struct Dormant {
    /// The claims on each page that are not known to have ended.
    pages: RefCell<BTreeMap<u64, Sleepers>>,
    /// Pages that a stalled cell hid when they were last needed.
    stalled: RefCell<BTreeSet<u64>>,
}

impl Dormant {
    /// The page's readable claims with this memo, or with any. `None` if this run has not read it.
    fn claims_on(&self, page: u64, wanted: Option<&str>) -> Option<Sleepers> {
        let bears = |sleeper: &Sleeper| match sleeper {
            Sleeper::Opened { memo, .. } => wanted.is_none_or(|wanted| wanted == memo),
            Sleeper::Unreadable => false,
        };
        let pages = self.pages.borrow();
        let claims = pages.get(&page)?.iter().filter(|(_, sleeper)| bears(sleeper));
        Some(claims.map(|(id, sleeper)| (*id, Rc::clone(sleeper))).collect())
    }

    pub fn may_hide(&self, memo: Option<&str>) -> bool {
        let may_bear = |page: &u64| self.claims_on(*page, memo).is_none_or(|it| !it.is_empty());
        self.stalled.borrow().iter().any(may_bear)
    }
}

/// One look's short reads of parents, which any number of notes may share.
struct Standings<'a> {
    wallet: &'a Wallet,
    reads: RefCell<BTreeMap<OneTimeKey, Shared<LocalBoxFuture<'a, Option<Standing>>>>>,
}

impl Standings<'_> {
    async fn of(&self, key: OneTimeKey) -> Option<Standing> {
        let wallet = self.wallet;
        let read = async move {
            wallet.unless_stalled(|| key.address(), wallet.client().standing(key)).await?.ok()
        };
        let read = self
            .reads
            .borrow_mut()
            .entry(key)
            .or_insert_with(|| read.boxed_local().shared())
            .clone();
        read.await
    }

    /// False says nothing.
    async fn show_unpaid(&self, sleeper: &Sleeper) -> bool {
        let Sleeper::Opened { parents: Some((transaction, keys)), .. } = sleeper else {
            return false;
        };
        for key in keys {
            match self.of(*key).await {
                Some(Standing::Saved(saved)) if saved == *transaction => {}
                standing => return standing == Some(Standing::Unsaved),
            }
        }
        false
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
    /// Tries the dormant notes that have this memo, or any, and returns how many keys and notes it has read.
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
        let standings = Standings { wallet, reads: RefCell::default() };
        let ask = async |page: u64, (claim, since_unix_ms): (Claim, u64)| {
            match attempt::glance(wallet, &claim, self.open(&claim, None)).await? {
                (_, Outlook::Behind) => return on_news(claim, since_unix_ms).await,
                (Finding::Credited | Finding::Dead, _) => {
                    pages.borrow_mut().entry(page).and_modify(|it| _ = it.remove(&claim.id()));
                }
                // What is hidden does not count, since junk can be aimed at a cell that never reopens.
                _ => {}
            }
            Ok(())
        };
        let ask_page = async |page: u64| {
            let claims = self.stirring_on(page, memo, &standings).await?;
            let asked = try_join_all(claims.into_iter().map(|claim| ask(page, claim))).await?;
            if pages.borrow().get(&page).is_some_and(BTreeMap::is_empty) {
                wallet.change(|books| books.store.delete(WAITING_PAGES, &page.to_be_bytes()))?;
            }
            Ok::<_, WalletError>(asked.len())
        };
        let counts = stream::iter(wallet.read(Books::dormant_pages)?).map(ask_page);
        let notes = counts
            .buffer_unordered(PAGES_AT_ONCE)
            .try_fold(0, async |sum, it| Ok(sum + it))
            .await?;
        Ok(notes + standings.reads.borrow().len())
    }

    /// The page's claims with this memo, or any, that are neither parked nor shown to be unpaid.
    async fn stirring_on(
        self,
        page: u64,
        memo: Option<&str>,
        standings: &Standings<'_>,
    ) -> Result<Vec<(Claim, u64)>, WalletError> {
        let dormant = &self.claims().dormant;
        // Only a reading shows that a page which was hidden no longer is.
        let is_known =
            dormant.pages.borrow().contains_key(&page) && !dormant.stalled.borrow().contains(&page);
        let read = if is_known { None } else { Some(self.read_page(page).await?) };
        let stirs = async |(id, sleeper): (Hash, Rc<Sleeper>)| {
            let is_parked = self.0.read(|books| books.parked(&id))?.is_some();
            Ok::<_, WalletError>(
                (!is_parked && !standings.show_unpaid(&sleeper).await).then_some(id),
            )
        };
        let sleepers = dormant.claims_on(page, memo).unwrap_or_default();
        let stirring = BTreeSet::from_iter(
            try_join_all(sleepers.into_iter().map(stirs)).await?.into_iter().flatten(),
        );
        let mut claims = match read {
            _ if stirring.is_empty() => Vec::new(),
            Some(claims) => claims,
            None => self.read_page(page).await?,
        };
        claims.retain(|(claim, _)| stirring.contains(&claim.id()));
        Ok(claims)
    }

    /// The page's claims with their dates, or none if it is in a stalled cell.
    async fn read_page(self, page: u64) -> Result<Vec<(Claim, u64)>, WalletError> {
        let (wallet, dormant) = (self.0, &self.claims().dormant);
        let address = || wallet.address_of(&Lasting::Page(page));
        let Some(records) = wallet.unless_stalled(address, wallet.reread_page(page)).await else {
            dormant.stalled.borrow_mut().insert(page);
            return wallet.heed_holes().map(|()| Vec::new());
        };
        let claims = Vec::from_iter(records?.iter().filter_map(|record| record.claim(0)));
        let sleeper = |(claim, _): &(Claim, u64)| {
            let sleeper = match self.open(claim, None) {
                Ok(it) => Sleeper::Opened { memo: it.memo, parents: it.parents },
                Err(NoteError::Version) => Sleeper::Unreadable,
                Err(_) => return None,
            };
            Some((claim.id(), Rc::new(sleeper)))
        };
        dormant.stalled.borrow_mut().remove(&page);
        dormant
            .pages
            .borrow_mut()
            .entry(page)
            .or_insert_with(|| claims.iter().filter_map(sleeper).collect());
        Ok(claims)
    }
}
