//! Dormant notes, which are no longer tried unasked.
//!
//! A date sends a note to sleep, and a date may be wrong. So no date says when it is woken: every look asks
//! after each one that could matter to it. Junk never ends, so that must be cheap: a run opens each note once,
//! and then only checks that some parent of it is still unsaved.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;

use futures_util::future::{LocalBoxFuture, Shared};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use thistle_client::Standing;
use thistle_crypto::Hash;
use thistle_money::{OneTimeKey, Parents};
use thistle_store::{StoreError, StoreExt, Table};

use super::state::Finding;
use super::{Claim, Collector, MAX_GLANCES, attempt};
use crate::books::Books;
use crate::freshness::Outlook;
use crate::log::Record;
use crate::{Wallet, WalletError};

/// A claim's id to the claim and its date.
pub(super) const DORMANT: Table = Table(76);

/// What a look needs of a note.
struct Sleeper {
    memo: String,
    parents: Option<Parents>,
}

/// The notes that this run has opened. `None` for one that is kept for a later release.
#[derive(Default)]
pub(super) struct Dormant(RefCell<BTreeMap<Hash, Option<Rc<Sleeper>>>>);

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
        let Some((transaction, keys)) = &sleeper.parents else { return false };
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
    fn dormant_ids(&self) -> Result<Vec<Hash>, StoreError> {
        let mut ids = Vec::new();
        self.store.scan(DORMANT, &[], &mut |key, _| {
            ids.extend(key.try_into().map(Hash));
            ControlFlow::Continue(())
        })?;
        Ok(ids)
    }

    fn dormant(&self, id: &Hash) -> Result<Option<(Claim, u64)>, StoreError> {
        self.store.load(DORMANT, &id.0)
    }
}

impl Collector<'_> {
    /// Tries the dormant notes that have this memo, or any, and returns how many keys and notes it has read.
    ///
    /// Parked claims are left to the caller, who tries them first, since an attempt may send one to sleep.
    pub async fn wake_dormant(self, memo: Option<&str>) -> Result<usize, WalletError> {
        let wake = async |(claim, since_unix_ms): (Claim, u64)| {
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
        on_news: impl AsyncFn((Claim, u64)) -> Result<(), WalletError>,
    ) -> Result<usize, WalletError> {
        let wallet = self.0;
        let standings = Standings { wallet, reads: RefCell::default() };
        let ask = async |id: Hash| {
            let sleeper = self.sleeper(&id)?.filter(|it| memo.is_none_or(|memo| memo == it.memo));
            let Some(sleeper) = sleeper else { return Ok(0) };
            if standings.show_unpaid(&sleeper).await {
                return Ok(0);
            }
            let Some(row) = wallet.read(|books| books.dormant(&id))? else { return Ok(0) };
            match attempt::glance(wallet, &row.0, self.open(&row.0, None)).await? {
                (_, Outlook::Behind) | (Finding::Credited, _) => on_news(row).await?,
                (Finding::Dead, _) => {
                    self.abandon(&id)?;
                    wallet.change(|books| books.log_later(Record::Dropped(id)))?;
                }
                // What is hidden does not count, since junk can be aimed at a cell that never reopens.
                _ => {}
            }
            Ok::<_, WalletError>(1)
        };
        let asked = stream::iter(wallet.read(Books::dormant_ids)?).map(ask);
        let notes =
            asked.buffer_unordered(MAX_GLANCES).try_fold(0, async |sum, it| Ok(sum + it)).await?;
        Ok(notes + standings.reads.borrow().len())
    }

    fn sleeper(self, id: &Hash) -> Result<Option<Rc<Sleeper>>, WalletError> {
        let mut opened = self.claims().dormant.0.borrow_mut();
        if !opened.contains_key(id)
            && let Some((claim, _)) = self.0.read(|books| books.dormant(id))?
        {
            let received = self.open(&claim, None).ok();
            opened.insert(
                *id,
                received.map(|it| Rc::new(Sleeper { memo: it.memo, parents: it.parents })),
            );
        }
        Ok(opened.get(id).cloned().flatten())
    }
}
