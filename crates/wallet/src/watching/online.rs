//! Running continuously, with a watch on the inboxes of each address.
//!
//! Most wallets are opened for one payment. So what pays off only later waits until a wallet *stays*.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join5};
use thistle_books::{Claim, WalletError};
use thistle_client::{NoteId, Watch};
use thistle_money::Note;
use thistle_protocol::Time;

use super::Watching;
use super::search::{LogCheck, Search};
use crate::context::{Interest, Result};
use crate::receiving::Cue;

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

    /// When the wallet last caught up, or was made. Going online again is no reason to do it sooner.
    caught_up_at: Cell<Time>,
}

impl Online {
    pub fn new(now: Time) -> Self {
        Self {
            rounds: Cell::new(None),
            watchers: RefCell::default(),
            standing: Cell::new(0),

            caught_up_at: Cell::new(now),
        }
    }
}

impl Watching {
    pub fn go_online(&self) {
        if self.is_online() {
            return;
        }
        self.transfers.wake();
        self.set_online(true);
        self.online.rounds.set(Some(self.spawn(async |this| {
            this.client().await_line().await;
            let (stalls, notes) = (this.follow_stalls(), this.receiving.keep_notes_posted());
            let zones = this.learn_zones();
            let staying = try_join(this.await_staying(), this.keep_passing());
            try_join5(this.stay_up_to_date(), stalls, zones, notes, staying).await.map(drop)
        })));
        // A failure has stopped the wallet, which every later call reports.
        let _ = self.begin_online();
        self.archive_soon();
    }

    pub fn serve(&self) {
        self.set_server();
        self.signal.notify_all();
        self.go_online();
    }

    async fn await_staying(&self) -> Result<()> {
        self.client().sleep(STAYS_AFTER).await;
        self.client().await_leisure().await;
        self.set_stayed();
        self.signal.notify_all();
        self.coins_changed();
        Ok(())
    }

    fn begin_online(&self) -> Result<()> {
        self.watch_inboxes()?;
        self.expect_to_pay()?;
        self.receiving.resume()?;
        self.dispatcher.tend_coins()
    }

    pub fn go_offline(&self) {
        let online = &self.online;
        online
            .watchers
            .take()
            .into_values()
            .chain(online.rounds.take())
            .for_each(|task| self.abort(task));
        online.standing.set(0);
        self.set_online(false);
        self.signal.notify_all();
        self.put_off_archive();
    }

    pub async fn ready(&self) {
        let online = &self.online;
        let is_ready = || {
            Ok(online.standing.get() == online.watchers.borrow().len()
                && !self.dispatcher.is_bidding())
        };
        // A wallet that has stopped will never be more ready than this.
        let _ = self.until([&self.signal, &self.dispatcher.signal], is_ready).await;
    }

    async fn learn_zones(&self) -> Result<()> {
        self.client().sleep(LEARN_ZONES_AFTER).await;
        loop {
            self.client().learn_some_zones().await;
        }
    }

    /// Looks at the network whenever there is cause for doubt, and now and then without.
    async fn stay_up_to_date(&self) -> Result<()> {
        let (online, freshness) = (&self.online, &self.freshness);
        let is_in_doubt = || Ok(!freshness.knows_the_past());
        let mut in_doubt_since = None;
        loop {
            let rest = CATCH_UP_INTERVAL.saturating_sub(self.since(online.caught_up_at.get()));
            self.client().timeout(rest, self.until([&self.signal], is_in_doubt)).await;
            let since = *in_doubt_since.get_or_insert(self.now());
            match self.run(async |this| this.round().await).await {
                Ok(()) | Err(WalletError::Unavailable | WalletError::Undecided) => {}
                Err(error) => {
                    self.doubt();
                    return Err(error);
                }
            }
            self.client().sleep((self.since(since) / 16).clamp(MIN_LOOK_GAP, MAX_LOOK_GAP)).await;
            if !is_in_doubt()? {
                in_doubt_since = None;
            }
        }
    }

    async fn round(&self) -> Result<()> {
        let (online, search) = (&self.online, Search::new(self));
        online.caught_up_at.set(self.now());
        if !self.freshness.knows_the_past() || self.is_watch_only() {
            let is_thorough = self.is_server() || self.is_watch_only() || self.is_restoring();
            search.run(if is_thorough { LogCheck::Confirm } else { LogCheck::Later }).await?;
            return self.expect_to_pay();
        }
        // A note that is cleared before the watch stands is in the log by then.
        self.until([&self.signal], || Ok(online.standing.get() == online.watchers.borrow().len()))
            .await?;
        let look =
            async { self.catch_up(Interest::Watchers).await.and(search.check_spending().await) };
        look.await.inspect_err(|_| self.doubt())
    }

    /// Starts a watch on each inbox that has none, if the wallet is online.
    pub fn watch_inboxes(&self) -> Result<()> {
        if self.is_online() {
            let numbers = self.address_numbers()?;
            let mut watchers = self.online.watchers.borrow_mut();
            for number in numbers {
                let watch = || self.spawn(async move |this| this.watch_inbox(number).await);
                watchers.entry(number).or_insert_with(watch);
            }
        }
        Ok(())
    }

    async fn watch_inbox(&self, number: u32) -> Result<()> {
        self.client().await_line().await;
        let inboxes = self.inboxes(number);
        let (watch, address) = (self.client().watch(inboxes.first()), inboxes.places[0]);
        // A payer may take the first for stalled while this wallet does not.
        let spare = async {
            self.unless_stalled(|| address, self.until([&self.signal], || Ok(self.stays())))
                .await
                .transpose()?;
            let watch = self.client().watch(inboxes.spare());
            self.claim_pushes(number, watch, |note| self.see_spare_note(number, note)).await
        };
        let first = async {
            self.unless_stalled(|| address, watch.ready()).await;
            self.online.standing.update(|count| count + 1);
            self.signal.notify_all();
            self.claim_pushes(number, watch, |_| {}).await
        };
        try_join(first, spare).await.map(drop)
    }

    async fn claim_pushes(
        &self,
        number: u32,
        mut watch: Watch,
        seen: impl Fn(&Note),
    ) -> Result<()> {
        let receiver = Arc::new(self.keys.view.receiver(number));
        let (this, opener) = (self.me(), Arc::clone(&receiver));
        watch.on_hint(move |&hint| {
            let opener = Arc::clone(&opener);
            this.take_hint(move || opener.open_hint(&hint));
        });
        loop {
            let (note, is_pushed) = watch.next_with_news().await;
            let cue = if is_pushed { Cue::Push } else { Cue::Watch };
            seen(&note);
            if self.receiving.has_overtaken_watch(number, NoteId::of(&note)) {
                continue;
            }
            let claim = Claim::new(number, note);
            let (permit, receiver) = (self.receiving.permit().await, Arc::clone(&receiver));
            self.spawn(async move |this| {
                let _permit = permit;
                this.receiving.take(&receiver, claim, cue).await
            });
        }
    }

    /// Keeps an online wallet's balance in step with the list, and thaws what it can.
    async fn follow_stalls(&self) -> Result<()> {
        let heed = async {
            loop {
                self.heed_stalls()?;
                self.client().stalls_changed().await;
            }
        };
        select(pin!(heed), pin!(self.dispatcher.keep_thawing())).await.factor_first().0
    }

    /// A wallet that is opened with money may be about to pay. Behind others' payments, its bid can wait until it does.
    fn expect_to_pay(&self) -> Result<()> {
        let is_crowded = self.client().has_line() || self.client().is_behind();
        if is_crowded || self.is_watch_only() || self.read(|books| Ok(books.usable_coins()))? == 0 {
            return Ok(());
        }
        if self.freshness.knows_the_past() {
            self.dispatcher.lead_early();
        } else {
            self.dispatcher.lead_with_reading();
        }
        Ok(())
    }
}
