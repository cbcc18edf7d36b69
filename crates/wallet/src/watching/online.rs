//! Running continuously, with a watch on the inboxes of each address.
//!
//! Most wallets are opened for one payment. So what pays off only later waits until a wallet *stays*.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{try_join, try_join5};
use thistle_books::Claim;
use thistle_client::Watch;
use thistle_money::Note;
use thistle_protocol::Time;

use crate::claim::{Collector, Cue};
use crate::log::Interest;
use crate::pool::Bid;
use crate::search::{LogCheck, Search};
use crate::{Wallet, WalletError};

/// How often an idle wallet looks for what other copies have done.
const CATCH_UP_INTERVAL: Duration = Duration::from_secs(600);
/// A wallet that is online for no longer than this would never use the zones that it learnt.
const LEARN_ZONES_AFTER: Duration = Duration::from_secs(1);
/// One that has been online for this long stays.
const STAYS_AFTER: Duration = Duration::from_secs(10);
/// While looking does not help, the pause is a sixteenth of the time since it began, within these bounds.
const MIN_LOOK_GAP: Duration = Duration::from_millis(100);
const MAX_LOOK_GAP: Duration = Duration::from_secs(30);

pub(crate) struct Online {
    /// The task that catches up now and then, while the wallet is online.
    rounds: Cell<Option<u64>>,
    /// One task for each address, and how many of their watches stand.
    watchers: RefCell<BTreeMap<u32, u64>>,
    standing: Cell<usize>,
    is_server: Cell<bool>,
    has_stayed: Cell<bool>,
    /// When the wallet last caught up, or was made. Going online again is no reason to do it sooner.
    caught_up_at: Cell<Time>,
}

impl Online {
    pub fn new(now: Time) -> Self {
        Self {
            rounds: Cell::new(None),
            watchers: RefCell::default(),
            standing: Cell::new(0),
            is_server: Cell::new(false),
            has_stayed: Cell::new(false),
            caught_up_at: Cell::new(now),
        }
    }
}

impl Wallet {
    /// From now on the wallet claims notes as they arrive, keeps coins ready, merges dust, logs, and
    /// learns the network's zones.
    pub fn go_online(&self) {
        if self.is_online() {
            return;
        }
        self.wake();
        self.0.online.rounds.set(Some(self.spawn(async |wallet| {
            let (stalls, notes) = (wallet.follow_stalls(), wallet.keep_notes_posted());
            let (zones, staying) = (wallet.learn_zones(), wallet.await_staying());
            try_join5(wallet.stay_up_to_date(), stalls, zones, notes, staying).await.map(drop)
        })));
        // A failure has stopped the wallet, which every later call reports.
        let _ = self.begin_online();
        self.archive_soon();
    }

    /// [Goes online](Self::go_online) as a server, which others wait for. It is ready for anything from the start, and
    /// logs the end of each payment at once. That takes more messages.
    pub fn serve(&self) {
        self.0.online.is_server.set(true);
        self.0.progress.notify_all();
        self.go_online();
    }

    pub(crate) fn is_server(&self) -> bool {
        self.0.online.is_server.get()
    }

    /// Whether it watches its spares, and takes the turn at the log as soon as it has money.
    pub(crate) fn stays(&self) -> bool {
        self.is_server() || self.0.online.has_stayed.get()
    }

    async fn await_staying(&self) -> Result<(), WalletError> {
        self.client().sleep(STAYS_AFTER).await;
        self.0.online.has_stayed.set(true);
        self.coins_changed();
        Ok(())
    }

    fn begin_online(&self) -> Result<(), WalletError> {
        self.watch_inboxes()?;
        self.expect_to_pay()?;
        Collector(self).resume()?;
        self.tend_coins()
    }

    /// Stops watching. Claims and payments that have begun are finished. What is left to log waits for the
    /// next record, or for [`Wallet::archive`].
    pub fn go_offline(&self) {
        let online = &self.0.online;
        online
            .watchers
            .take()
            .into_values()
            .chain(online.rounds.take())
            .for_each(|task| self.abort(task));
        online.standing.set(0);
        online.has_stayed.set(false);
        self.put_off_archive();
    }

    /// Waits until an online wallet can pay and be paid with no preparation left to do.
    pub async fn ready(&self) {
        let online = &self.0.online;
        let is_ready = || {
            Ok(online.standing.get() == online.watchers.borrow().len()
                && matches!(self.0.pool.borrow().bid, Bid::NotYet | Bid::Won))
        };
        // A wallet that has stopped will never be more ready than this.
        let _ = self.until(is_ready).await;
    }

    pub(crate) fn is_online(&self) -> bool {
        self.0.online.rounds.get().is_some()
    }

    async fn learn_zones(&self) -> Result<(), WalletError> {
        self.client().sleep(LEARN_ZONES_AFTER).await;
        loop {
            self.client().learn_some_zones().await;
        }
    }

    /// Looks at the network whenever there is cause for doubt, and now and then without.
    async fn stay_up_to_date(&self) -> Result<(), WalletError> {
        let (online, freshness) = (&self.0.online, &self.0.freshness);
        let is_in_doubt = || Ok(!freshness.knows_the_past());
        let mut in_doubt_since = None;
        loop {
            let rest = CATCH_UP_INTERVAL.saturating_sub(self.since(online.caught_up_at.get()));
            self.client().timeout(rest, self.until(is_in_doubt)).await;
            let since = *in_doubt_since.get_or_insert(self.now());
            match self.run(async |wallet| wallet.round().await).await {
                Ok(()) | Err(WalletError::Unavailable | WalletError::Undecided) => {}
                Err(error) => {
                    freshness.doubt();
                    return Err(error);
                }
            }
            self.client().sleep((self.since(since) / 16).clamp(MIN_LOOK_GAP, MAX_LOOK_GAP)).await;
            if !is_in_doubt()? {
                in_doubt_since = None;
            }
        }
    }

    async fn round(&self) -> Result<(), WalletError> {
        let (online, search) = (&self.0.online, Search::new(self));
        online.caught_up_at.set(self.now());
        if !self.0.freshness.knows_the_past() || self.is_watch_only() {
            let is_thorough = self.is_server() || self.is_watch_only() || self.is_restoring();
            search.run(if is_thorough { LogCheck::Confirm } else { LogCheck::Later }).await?;
            return self.expect_to_pay();
        }
        // A note that is cleared before the watch stands is in the log by then.
        self.until(|| Ok(online.standing.get() == online.watchers.borrow().len())).await?;
        let look =
            async { self.catch_up(Interest::Watchers).await.and(search.check_spending().await) };
        look.await.inspect_err(|_| self.0.freshness.doubt())
    }

    /// Starts a watch on each inbox that has none, if the wallet is online.
    pub(crate) fn watch_inboxes(&self) -> Result<(), WalletError> {
        if self.is_online() {
            let numbers = self.address_numbers()?;
            let mut watchers = self.0.online.watchers.borrow_mut();
            for number in numbers {
                let watch = || self.spawn(async move |wallet| wallet.watch_inbox(number).await);
                watchers.entry(number).or_insert_with(watch);
            }
        }
        Ok(())
    }

    async fn watch_inbox(&self, number: u32) -> Result<(), WalletError> {
        let inboxes = self.inboxes(number);
        let (watch, address) = (self.client().watch(inboxes.first()), inboxes.places[0]);
        // A payer may take the first for stalled while this wallet does not.
        let spare = async {
            self.unless_stalled(|| address, self.until(|| Ok(self.stays()))).await.transpose()?;
            let watch = self.client().watch(inboxes.spare());
            self.claim_pushes(number, watch, |note| self.0.spare_notes.add(number, note)).await
        };
        let first = async {
            self.unless_stalled(|| address, watch.ready()).await;
            self.0.online.standing.update(|count| count + 1);
            self.0.progress.notify_all();
            self.claim_pushes(number, watch, |_| {}).await
        };
        try_join(first, spare).await.map(drop)
    }

    async fn claim_pushes(
        &self,
        number: u32,
        mut watch: Watch,
        seen: impl Fn(&Note),
    ) -> Result<(), WalletError> {
        let receiver = Arc::new(self.0.keys.view.receiver(number));
        let (wallet, opener) = (self.clone(), Arc::clone(&receiver));
        watch.on_hint(move |&hint| {
            let opener = Arc::clone(&opener);
            wallet.take_hint(move || opener.open_hint(&hint));
        });
        loop {
            let (note, is_pushed) = watch.next_with_news().await;
            let cue = if is_pushed { Cue::Push } else { Cue::Watch };
            seen(&note);
            let claim = Claim::new(number, note);
            let (permit, receiver) = (Collector(self).permit().await, Arc::clone(&receiver));
            self.spawn(async move |wallet| {
                let _permit = permit;
                Collector(&wallet).take(&receiver, claim, cue).await
            });
        }
    }
}
