//! The one test of "up to date".
//!
//! A copy of a wallet is up to date when
//!
//! 1. it knows the past: its keys were made in this run, or in this run it has read every inbox and then
//!    the log;
//! 2. every note has had an answer that says whether it is final;
//! 3. no stalled cell may hide a note, or that a note's payment is final; and
//! 4. nothing that an earlier release may have done is in doubt.
//!
//! That is as of its last look, since another copy tells nobody when it pays. So whatever is shown
//! to a person comes from [`Wallet::checked_balance`](crate::Wallet::checked_balance), which looks again, and asks after every coin,
//! or from [`Wallet::recent_balance`](crate::Wallet::recent_balance), which may leave that to a [pass](super::passes).

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_books::Books;
use thistle_protocol::Time;

use super::looks::Scope;
use super::search::Search;
use super::{Incomplete, Watching};
use crate::context::Result;
use crate::dispatcher::Balance;
use crate::receiving::Outlook;

/// A balance's patience begins anew if so many coins and notes have had an answer within it, up to so many times.
const STEADY_ANSWERS: u64 = 128;
const MAX_PATIENCES: u32 = 4;
/// A recent balance has time for so many round trips, within as many patiences.
const ROUND_TRIPS_OF_A_LOOK: u32 = 8;
/// A question about one memo has its patience up to so many times while the wallet's thread is busy, or so many
/// payments come within it.
const BUSY_PATIENCES: u32 = 8;

pub(crate) struct Freshness {
    is_newborn: Cell<bool>,
    /// How often this run has had cause to think that it missed something: a look failed, or a cell reopened.
    doubts: Cell<u64>,
    /// The doubts when the last whole search began.
    searched: Cell<Option<u64>>,
    /// This run has had a head decided, or no other has gone before it.
    pub(super) has_confirmed: Cell<bool>,
    /// A sync is running for orders that the balance does not cover.
    pub is_sought: Cell<bool>,
    /// How many coins and waiting notes have been asked after.
    answers: Cell<u64>,
}

/// The beginning of a search.
#[derive(Clone, Copy)]
pub(crate) struct Start(u64);

impl Freshness {
    pub fn new(books: &Books) -> Self {
        Self {
            is_newborn: Cell::new(books.is_new && !books.totals.restoring),
            doubts: Cell::new(0),
            searched: Cell::new(None),
            has_confirmed: Cell::new(books.is_new && !books.totals.restoring),
            is_sought: Cell::new(false),
            answers: Cell::new(0),
        }
    }

    /// Whether a search has found all that there was, and nothing has cast doubt on it since.
    pub fn has_searched(&self) -> bool {
        self.searched.get() == Some(self.doubts.get())
    }

    pub fn knows_the_past(&self) -> bool {
        self.is_newborn.get() || self.has_searched()
    }

    pub fn count_answer(&self) {
        self.answers.update(|count| count + 1);
    }

    pub fn start(&self) -> Start {
        Start(self.doubts.get())
    }

    pub fn has_lapsed_since(&self, start: Start) -> bool {
        self.doubts.get() != start.0
    }

    /// A search has ended.
    pub fn searched_from(&self, start: Start) {
        self.searched.set(self.searched.get().max(Some(start.0)));
    }
}

impl Watching {
    /// Something may have been missed that only a whole search, begun from now on, would find.
    pub(super) fn doubt(&self) {
        self.freshness.is_newborn.set(false);
        self.freshness.doubts.update(|count| count + 1);
        self.signal.notify_all();
    }

    pub fn was_up_to_date(&self) -> bool {
        self.has_found_all() && !self.is_hidden(&Scope::Coins)
    }

    /// Whether the last search has found all that any could. A stalled cell and a cheat's note may hide more for good.
    pub fn has_found_all(&self) -> bool {
        self.knows(&Scope::Coins, self.freshness.knows_the_past())
    }

    pub fn is_all_in_reach(&self, balance: Balance) -> bool {
        balance.complete
            || balance.has_stalled_records && self.has_found_all()
            || self.lacks_only_undecided_notes()
    }

    pub fn lacks_only_undecided_notes(&self) -> bool {
        self.receiving.has_undecided(None)
            && self.has_found_all()
            && !self.receiving.hides_records()
    }

    /// Has a head decided, after which no intent of an earlier run can come back.
    pub(super) async fn confirm_log(&self) -> Result<()> {
        self.hurry_archive();
        self.log.confirm().await?;
        self.freshness.has_confirmed.set(true);
        self.transfers.finish_transfers();
        Ok(())
    }

    fn is_hidden(&self, scope: &Scope) -> bool {
        self.receiving.has_undecided(scope.memo())
            || match scope {
                Scope::Coins => self.receiving.hides_records(),
                _ => self.receiving.may_hide_payments(scope.memo()),
            }
    }

    fn knows(&self, scope: &Scope, knows_the_past: bool) -> bool {
        let are_coins_checked =
            || self.read(|books| Ok(books.doubted_coins == 0 && books.frost.is_whole()));
        knows_the_past
            && self.receiving.are_all_answered(scope.memo())
            && (*scope != Scope::Coins || are_coins_checked() == Ok(true))
    }

    pub async fn checked_balance(&self, patience: Duration) -> Balance {
        self.look_at_balance(patience, false).await
    }

    pub async fn recent_balance(&self, patience: Duration) -> Balance {
        self.look_at_balance(self.on_this_link(patience), self.is_online()).await
    }

    /// A brief `patience`, stretched for a link on which no look would fit into it.
    pub fn on_this_link(&self, patience: Duration) -> Duration {
        let needed = self.client().round_trip() * ROUND_TRIPS_OF_A_LOOK;
        needed.clamp(patience, patience.saturating_mul(MAX_PATIENCES))
    }

    async fn look_at_balance(&self, patience: Duration, may_use_pass: bool) -> Balance {
        let check = self.while_answered(patience, self.check_balance(patience, may_use_pass));
        check.await.unwrap_or_else(|| self.dispatcher.balance().into())
    }

    /// The result of `work`, or `None` once few coins and notes have had an answer within one `patience`.
    pub(super) async fn while_answered<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (client, answers, mut work) = (self.client(), &self.freshness.answers, pin!(work));
        loop {
            let before = answers.get();
            let result = client.timeout(patience, &mut work).await;
            if result.is_some() || answers.get() - before < STEADY_ANSWERS {
                return result;
            }
        }
    }

    pub async fn has_caught_up(&self, patience: Duration) -> bool {
        self.confirm(&Scope::Coins, patience).await == Outlook::Complete
    }

    /// The same, with the patience of a balance. Returns why it has not.
    pub(super) async fn look_for_period(&self, patience: Duration) -> Option<Incomplete> {
        let look = self.confirm(&Scope::Coins, patience.saturating_mul(MAX_PATIENCES));
        let outlook = self.while_answered(patience, look).await;
        if outlook == Some(Outlook::Hidden) || self.dispatcher.balance().has_stalled_records {
            return Some(Incomplete::Stalled);
        }
        (outlook != Some(Outlook::Complete)).then_some(Incomplete::Behind)
    }

    async fn check_balance(&self, least_patience: Duration, may_use_pass: bool) -> Balance {
        let (patience, start) = (least_patience.saturating_mul(MAX_PATIENCES), self.progress());
        let (deadline, asked_at) = (self.now() + patience, self.entries_made());
        let mut outlook = self.confirm(&Scope::Coins, patience).await;
        let long_readings = || self.books.borrow().frost.long_readings;
        let readings_before = long_readings();
        let uses_pass = may_use_pass && self.has_many_coins();
        let mut checked_unix_ms = None;
        if outlook == Outlook::Complete && uses_pass {
            checked_unix_ms =
                self.client().timeout(deadline - self.now(), self.await_pass()).await.flatten();
        } else if outlook == Outlook::Complete && !self.has_its_coins(deadline).await {
            outlook = Outlook::Behind;
        }
        let mut balance = self.dispatcher.balance();
        let has_only_income = self.entries_made() > asked_at && !self.has_spent_since(start);
        if outlook == Outlook::Complete && self.is_online() && has_only_income {
            match self.client().timeout(deadline - self.now(), self.balance_by_log()).await {
                Some(Ok(read)) => balance = read,
                _ => outlook = Outlook::Behind,
            }
        }
        if outlook == Outlook::Complete {
            let look = self.look_up_to_spending(start, deadline, balance);
            match self.client().timeout(deadline - self.now(), look).await {
                Some(Some(read)) => balance = read,
                _ => outlook = Outlook::Behind,
            }
        }
        // A cell may have reopened meanwhile.
        let coins_checked_unix_ms = checked_unix_ms.filter(|_| self.last_pass().is_some());
        if uses_pass && coins_checked_unix_ms.is_none() {
            outlook = Outlook::Behind;
        }
        // Or the first may have been listed, and its coins were still being sought.
        if long_readings() != readings_before {
            outlook = Outlook::Behind;
        }
        let mut balance = Balance { coins_checked_unix_ms, ..balance.into() };
        balance.complete = outlook == Outlook::Complete && !balance.has_stalled_records;
        balance.has_stalled_records |= outlook == Outlook::Hidden;
        balance
    }

    /// Whether no coin in the books was spent before this call.
    async fn has_its_coins(&self, deadline: Time) -> bool {
        let check = async {
            match self.is_online() {
                true => self.look_by(&Scope::Keys, deadline).await,
                false => self.dispatcher.glance_at_coins().await == Ok(true),
            }
        };
        self.client().timeout(deadline - self.now(), check).await == Some(true)
    }

    pub async fn has_all_receipts(&self, patience: Duration) -> bool {
        self.confirm(&Scope::Receipts, patience).await == Outlook::Complete
    }

    pub async fn has_receipts_with(&self, memo: &str, patience: Duration) -> bool {
        self.confirm(&Scope::Memo(memo.to_owned()), patience).await == Outlook::Complete
    }

    async fn confirm(&self, scope: &Scope, patience: Duration) -> Outlook {
        let is_confirmed = if self.is_online() {
            self.await_look(scope, patience).await
        } else {
            let Some(Ok(outlook)) = self.client().timeout(patience, self.glance()).await else {
                return Outlook::Behind;
            };
            if outlook == Outlook::Hidden {
                return outlook;
            }
            self.knows(scope, outlook == Outlook::Complete) && !self.is_hidden(scope)
        };
        if is_confirmed { Outlook::Complete } else { Outlook::Behind }
    }

    /// A glance passes over stalled cells, so it is repeated if one reopens meanwhile.
    async fn glance(&self) -> Result<Outlook> {
        loop {
            let start = self.freshness.start();
            let outlook = Search::new(self).glance().await?;
            if !self.freshness.has_lapsed_since(start) {
                return Ok(outlook);
            }
        }
    }

    /// A look that fails raises a doubt, which only a search that begins later can end.
    async fn await_look(&self, scope: &Scope, patience: Duration) -> bool {
        let (freshness, deadline) = (&self.freshness, self.now() + patience);
        let is_hopeless = || self.is_hidden(scope);
        let is_confirmed = || self.knows(scope, freshness.knows_the_past()) && !is_hopeless();
        let is_closed = |memo| self.looks.has_closed(memo);
        let confirm = async {
            (scope.memo().is_none() || self.look_by(&Scope::News, deadline).await)
                && (scope.memo().is_some_and(is_closed) || self.look_by(scope, deadline).await)
                && self
                    .until([&self.signal, &self.receiving.signal, &self.written], || {
                        Ok(is_confirmed() || is_hopeless())
                    })
                    .await
                    .is_ok()
        };
        let (client, mut confirm) = (self.client(), Box::pin(confirm));
        for _ in 0..if scope.memo().is_some() { BUSY_PATIENCES } else { 1 } {
            let before = self.entries_made();
            match select(&mut confirm, client.sleep(patience)).await {
                Either::Left((has_looked, _)) => return has_looked && is_confirmed(),
                Either::Right(_) if client.is_host_busy() => {}
                Either::Right(_) if self.entries_made() - before >= STEADY_ANSWERS => {}
                Either::Right(_) => break,
            }
        }
        false
    }

    /// What was out of reach may hold notes. But a lost machine changes the list for minutes, and every online wallet
    /// would search anew each time. So only one that could find more does.
    pub fn on_reopening(&self) {
        let is_concerned = !self.keys.is_new_seed
            || self.receiving.hides_records()
            || self.receiving.count_stalled() + self.receiving.count_waiting() > 0
            || self.transfers.unsaved().iter().any(|it| !it.is_of_this_run());
        if is_concerned {
            self.doubt();
        }
        self.forget_passes();
    }

    /// Nobody has paid new keys before they were made.
    pub fn date_birth(&self) {
        if self.freshness.knows_the_past() {
            self.books.borrow_mut().set_listed_at(self.unix_ms());
        }
    }
}
