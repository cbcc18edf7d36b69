//! A running wallet's looks. Each serves all who asked for its kind before it began.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;
use thistle_books::WalletError;
use thistle_client::sync::Notify;
use thistle_protocol::Time;

use super::Watching;
use super::search::Search;
use crate::context::{Interest, Result};

/// The pause after a look, and what each waiting note or coin adds. A long one would outlast a caller's patience.
const LOOK_GAP: Duration = Duration::from_millis(20);
const LOOK_GAP_PER_ITEM: Duration = Duration::from_millis(2);
const MAX_LOOK_GAP: Duration = Duration::from_millis(500);
/// So many add nothing to the pause.
const FREE_ITEMS: u64 = 256;
/// After a look for news that so many have asked for, the next lists the inboxes while that one reads the log.
/// They then wait less, and are answered in smaller bursts.
const CROWD: u64 = 64;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// The inboxes and the log, without the notes that wait.
    News,
    /// The waiting notes with one memo. It follows a look for news.
    Memo(String),
    /// Every incoming payment.
    Receipts,
    /// Those, and what has been spent.
    Coins,
    /// The coins' own keys, with which other software may have signed. It follows a look for coins.
    Keys,
    /// Income and spending of one [moment](crate::watching::moments).
    Moment,
    /// The log alone, for what other copies have attached.
    Archive,
}

impl Scope {
    pub fn memo(&self) -> Option<&str> {
        if let Self::Memo(memo) = self { Some(memo) } else { None }
    }
}

#[derive(Default)]
pub(crate) struct Looks {
    /// The kinds that are under way, or whose pause is.
    series: RefCell<BTreeMap<Scope, Rc<Series>>>,
    /// The memos of the notes that the last look for news left open, if it knew them all.
    open_memos: RefCell<Option<BTreeSet<String>>>,
}

impl Looks {
    /// Whether the last look for news has left no note with this memo open, so that it needs no look of its own.
    pub fn has_closed(&self, memo: &str) -> bool {
        self.open_memos.borrow().as_ref().is_some_and(|it| !it.contains(memo))
    }
}

/// Looks of one kind. They end in the order in which they began.
#[derive(Default)]
struct Series {
    /// Those who wait for the next to begin.
    callers: Cell<u64>,
    begun: Cell<u64>,
    ended: Cell<u64>,
    /// The last that had all its answers, or has raised a doubt.
    answered: Cell<u64>,
    /// When the most patient caller gives up.
    deadline: Cell<Time>,
    /// Notified when a look ends that has an even number, or an odd one.
    has_ended: [Notify; 2],
    has_caller: Notify,
}

impl Series {
    fn end_of(&self, number: u64) -> &Notify {
        &self.has_ended[number as usize % 2]
    }

    /// Returns the look's number, and how many it serves.
    fn begin(&self) -> (u64, u64) {
        self.begun.update(|count| count + 1);
        (self.begun.get(), self.callers.take())
    }
}

impl Watching {
    /// Waits for the end of a look that begins after this call. False if some coin or that reading had no answer.
    pub(super) async fn look_by(&self, scope: &Scope, deadline: Time) -> bool {
        let start = || {
            let (scope, series) = (scope.clone(), Rc::<Series>::default());
            let own = Rc::clone(&series);
            self.spawn(async move |this| {
                match scope {
                    Scope::News => this.keep_looking_for_news(&own).await?,
                    _ => this.keep_looking(&scope, &own).await,
                }
                this.looks.series.borrow_mut().remove(&scope);
                Ok(())
            });
            series
        };
        let series =
            Rc::clone(self.looks.series.borrow_mut().entry(scope.clone()).or_insert_with(start));
        let number = series.begun.get() + 1;
        series.deadline.update(|it| it.max(deadline));
        series.callers.update(|count| count + 1);
        series.has_caller.notify_all();
        self.await_end(&series, number).await.is_ok() && series.answered.get() >= number
    }

    pub async fn share_reading(&self) -> Result<()> {
        let is_read = self.look_by(&Scope::Archive, self.now()).await;
        self.read(|_| Ok(is_read))?.then_some(()).ok_or(WalletError::Unavailable)
    }

    async fn await_end(&self, series: &Series, number: u64) -> Result<()> {
        self.until([series.end_of(number)], || Ok(series.ended.get() >= number)).await
    }

    async fn keep_looking(&self, scope: &Scope, series: &Series) {
        while series.callers.get() > 0 {
            series.begin();
            let items = self.look_once(scope, series.deadline.get()).await;
            self.end_look(scope, series, items.is_ok());
            let excess = items.unwrap_or(0).saturating_sub(FREE_ITEMS);
            let gap = LOOK_GAP + LOOK_GAP_PER_ITEM * u32::try_from(excess).unwrap_or(u32::MAX);
            self.client().sleep(gap.min(MAX_LOOK_GAP)).await;
        }
    }

    fn end_look(&self, scope: &Scope, series: &Series, is_whole: bool) {
        series.ended.update(|count| count + 1);
        // A silent coin hides no receipt, and no search would ask after it. Nor is anything missed with one reading.
        let may_fail_alone = matches!(scope, Scope::Keys | Scope::Archive);
        if is_whole || !may_fail_alone {
            series.answered.set(series.ended.get());
        }
        if !is_whole && !may_fail_alone {
            self.doubt();
        }
        series.end_of(series.ended.get()).notify_all();
        self.signal.notify_all();
    }

    async fn keep_looking_for_news(&self, series: &Rc<Series>) -> Result<()> {
        while series.callers.get() > 0 {
            let ((number, callers), own) = (series.begin(), Rc::clone(series));
            let listed = Search::new(self).begin_news().await;
            self.spawn(async move |this| this.end_look_for_news(&own, number, listed).await);
            self.await_end(series, number - u64::from(callers >= CROWD)).await?;
            self.client().sleep(LOOK_GAP).await;
            let has_next = || Ok(series.callers.get() > 0 || series.ended.get() == number);
            self.until([&series.has_caller, series.end_of(number)], has_next).await?;
        }
        Ok(())
    }

    /// `listed` has the addresses whose inboxes its first half has listed.
    async fn end_look_for_news(
        &self,
        series: &Series,
        number: u64,
        listed: Result<BTreeSet<u32>>,
    ) -> Result<()> {
        let found = async { Search::new(self).end_news(listed?).await }.await;
        self.await_end(series, number - 1).await?;
        let open_memos = self.receiving.open_memos().await?;
        // The history shows an entry only once it is on disk.
        self.durable().await?;
        self.looks.open_memos.replace(open_memos);
        self.end_look(&Scope::News, series, found.is_ok());
        Ok(())
    }

    /// Returns how many waiting notes or coins it has asked after.
    async fn look_once(&self, scope: &Scope, deadline: Time) -> Result<u64> {
        let search = Search::new(self);
        Ok(match scope {
            Scope::News => unreachable!("such a look has two halves"),
            Scope::Memo(memo) => search.find_receipts_with(memo).await? as u64,
            Scope::Receipts => search.find_receipts(Interest::Receipts).await? as u64,
            Scope::Coins => {
                let pass = self.begin_pass();
                let confirm = async {
                    let is_needless = self.freshness.has_confirmed.get() || self.is_watch_only();
                    if is_needless { Ok(()) } else { self.confirm_log().await }
                };
                let (notes, ()) = try_join(search.find_receipts(Interest::Money), confirm).await?;
                search.check_spending().await?;
                self.passes.by_look.set(Some(pass));
                notes as u64
            }
            Scope::Archive => match self.read_archive().await {
                Ok(()) | Err(WalletError::UnreadPages | WalletError::Undecided) => 0,
                Err(error) => return Err(error),
            },
            Scope::Moment => self.renew_moment().await.map(|()| 0)?,
            Scope::Keys => {
                // It outlasts its callers, so that a later balance has its date.
                let (pass, check) = (self.passes.by_look.get(), self.dispatcher.check_coins(None));
                let checked = self.while_answered(deadline - self.now(), check).await;
                checked.filter(|it| *it == Ok(0)).ok_or(WalletError::Unavailable)??;
                pass.into_iter().for_each(|it| self.end_pass(it));
                self.read(|books| Ok(books.totals.unspent_coins))?
            }
        })
    }
}
