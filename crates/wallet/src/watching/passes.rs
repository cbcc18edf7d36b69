//! Asking after many coins in the background.
//!
//! Only a coin's own group knows whether other software has spent it. A running wallet with many coins cannot ask
//! them all for each balance. So it keeps *passing* over them, and a balance says when the last whole pass began.
//!
//! A pass begins by reading the log. It would otherwise leave out change that another copy has made before its date.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use thistle_books::{Direction, WalletError};
use thistle_client::Rank;
use thistle_money::OneTimeKey;
use thistle_protocol::Time;

use super::Watching;
use super::search::Search;
use crate::context::{Interest, Result};

/// Up to so many coins, each balance asks after them all.
const FEW_COINS: u64 = 256;
/// A pass asks after one lot in each gap, which makes 256 coins a second.
const LOT_COINS: usize = 32;
const LOT_GAP: Duration = Duration::from_millis(125);
/// The least time between the beginnings of two passes.
const PASS_GAP: Duration = Duration::from_secs(60);
/// No balance is complete before the first pass has ended, so that one takes larger lots, and no gaps: in a lull,
/// or once a balance waits for it.
const HURRIED_LOT_COINS: usize = 2048;
/// The lots of a pass that nobody waits for, while the host is behind.
const MODEST_LOT_COINS: usize = 4;

#[derive(Default)]
pub(crate) struct Passes {
    /// Every coin that the wallet had at this time and date has been asked after since. A clock may be set back, so
    /// the time says which pass is later.
    checked: Cell<Option<(Time, u64)>>,
    /// How often frozen coins, which no pass asks after, may have become spendable.
    reopenings: Cell<u64>,
    /// It began with the last look for coins that has ended well.
    pub(super) by_look: Cell<Option<Pass>>,
    /// A balance has needed one. A server does not wait for that.
    are_wanted: Cell<bool>,
}

/// The beginning of a pass, or of any other reading of the log that questions after all coins follow.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    began: (Time, u64),
    reopenings: u64,
}

impl Watching {
    pub(super) fn has_many_coins(&self) -> bool {
        self.count_coins() > FEW_COINS
    }

    pub(super) fn begin_pass(&self) -> Pass {
        Pass { began: (self.now(), self.unix_ms()), reopenings: self.passes.reopenings.get() }
    }

    /// Every coin has had an answer.
    pub(super) fn end_pass(&self, pass: Pass) {
        if pass.reopenings == self.passes.reopenings.get() {
            self.passes.checked.update(|it| it.max(Some(pass.began)));
            self.signal.notify_all();
        }
    }

    pub(super) fn forget_passes(&self) {
        self.passes.reopenings.update(|count| count + 1);
        self.passes.checked.set(None);
        self.signal.notify_all();
    }

    pub(super) fn last_pass(&self) -> Option<u64> {
        self.passes.checked.get().map(|(_, unix_ms)| unix_ms)
    }

    /// The date of the last pass, once there has been one.
    pub(super) async fn await_pass(&self) -> Option<u64> {
        if !self.passes.are_wanted.replace(true) {
            self.signal.notify_all();
        }
        self.until([&self.signal], || Ok(self.last_pass().is_some())).await.ok()?;
        self.last_pass()
    }

    fn is_pass_awaited(&self) -> bool {
        self.passes.are_wanted.get() && self.last_pass().is_none()
    }

    /// An online wallet's part.
    pub(super) async fn keep_passing(&self) -> Result<()> {
        let (client, passes) = (self.client(), &self.passes);
        self.until([&self.signal], || Ok(self.is_server() || passes.are_wanted.get())).await?;
        loop {
            let is_due = || {
                self.freshness.knows_the_past() && (self.has_many_coins() || self.is_pass_awaited())
            };
            self.until([&self.signal, &self.written], || Ok(is_due())).await?;
            let began = self.now();
            let rank = || if self.is_pass_awaited() { Rank::Awaited } else { Rank::Upkeep };
            client.ranked(rank, self.pass_over_coins()).await?;
            let is_forgotten = self.until([&self.signal], || Ok(self.last_pass().is_none()));
            let rest = PASS_GAP.saturating_sub(self.since(began));
            client.timeout(rest, is_forgotten).await.transpose()?;
        }
    }

    /// It gives up once it is of no use: a later one has ended, or a cell has reopened. Lots with a silent coin
    /// come last, and if none of those is answered for a [`PASS_GAP`], it makes way for the next pass.
    async fn pass_over_coins(&self) -> Result<()> {
        let (client, pass, before) = (self.client(), self.begin_pass(), self.last_pass());
        let pace = || match before {
            None if self.is_pass_awaited() => (HURRIED_LOT_COINS, Duration::ZERO),
            _ if client.is_behind() => (MODEST_LOT_COINS, LOT_GAP),
            None if self.dispatcher.is_lull() => (HURRIED_LOT_COINS, Duration::ZERO),
            _ => (LOT_COINS, LOT_GAP),
        };
        self.until_answered(async || {
            self.catch_up(Interest::Money).await?;
            Search::new(self).check_spending().await.map(|()| 0)
        })
        .await?;
        let entries = self.entries_made();
        let is_of_use =
            || self.last_pass() == before && self.passes.reopenings.get() == pass.reopenings;
        let (mut last, mut unheard): (Option<(u64, OneTimeKey)>, _) = (None, VecDeque::new());
        while is_of_use() {
            let (limit, gap) = pace();
            let (mut lot, began) = (self.read(|books| books.coins_after(last, limit))?, self.now());
            let is_last = lot.len() < limit;
            last = lot.last().copied();
            // It owes nothing for later payments, which may come faster than it can ask.
            let entry = |key: &_| self.read(|books| books.sequence_of(Direction::In, key));
            lot.retain(|(_, key)| !matches!(entry(key), Ok(Some(it)) if it > entries));
            if !is_answered(self.dispatcher.check_some_coins(lot.clone()).await)? {
                unheard.push_back(lot);
            }
            if is_last {
                break;
            }
            client.sleep_until(began + gap).await;
        }
        // Without a date no balance is complete, so the first pass has nothing to make way for.
        let (mut backoff, mut heard_at) = (client.backoff(), self.now());
        while is_of_use() && (before.is_none() || self.since(heard_at) < PASS_GAP) {
            let Some(lot) = unheard.pop_front() else {
                self.end_pass(pass);
                break;
            };
            if is_answered(self.dispatcher.check_some_coins(lot.clone()).await)? {
                heard_at = self.now();
                client.sleep(pace().1).await;
            } else {
                unheard.push_back(lot);
                backoff.wait().await;
            }
        }
        Ok(())
    }

    /// Repeats `ask` until all its questions have had an answer.
    async fn until_answered(&self, ask: impl AsyncFn() -> Result<u64>) -> Result<()> {
        let mut backoff = self.client().backoff();
        while !is_answered(ask().await)? {
            backoff.wait().await;
        }
        Ok(())
    }
}

/// `asked` counts the questions that had no answer.
fn is_answered(asked: Result<u64>) -> Result<bool> {
    match asked {
        Err(WalletError::Unavailable | WalletError::Undecided) => Ok(false),
        asked => Ok(asked? == 0),
    }
}
