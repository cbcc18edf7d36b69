//! Bringing each head to the home that its quorum left out, which may be all that a salvage has.
//!
//! That home gets the very proposal that the others got, so this decides nothing, and no entry waits for it.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use thistle_protocol::pace::straggler_due;

use crate::Error;
use crate::homes::Sent;
use crate::keys::PLACES;
use crate::log::Shared;
use crate::run::Run;
use crate::turns::Bid;

/// A head that nobody waits for leaves this much later, so that one write covers many.
const BACKUP_AFTER: Duration = Duration::from_secs(1);
/// On a link that is full, it leaves the room to payments for longer.
const BACKUP_AFTER_TIMEOUTS: u32 = 6;
/// Enough for a write that has left out what its home lacks, and must be repeated whole.
const BACKUP_TIMEOUTS: u32 = 2;

/// While it lives, each head goes to the third home along with the other two. See [`crate::Log::hasten_backups`].
pub struct Haste(#[expect(dead_code, reason = "its clones are counted")] pub(crate) Rc<()>);

/// What the homes outside listed stalled cells have.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Backup {
    /// All that this copy has folded.
    Whole,
    /// One has not answered.
    #[default]
    Lacking,
    /// This run has no head that covers the fold, and that they would take.
    NeedsHead,
}

impl Run<'_> {
    /// It never ends.
    pub async fn keep_backing_up(&self) -> Error {
        let Shared { backups, exits, .. } = self.shared;
        loop {
            self.await_need().await;
            let (callers, decided, entries) =
                (backups.take(), self.homes.decided(), self.folded().entries);
            let newest = self.homes.newest().map(|it| it.ballot);
            if let Either::Right(_) = select(pin!(self.back_up()), pin!(self.release_exits())).await
            {
                backups.add(&callers);
                continue;
            }
            callers.answer(&Ok(self.backup_by(decided, entries)));
            if self.homes.newest().map(|it| it.ballot) == newest {
                backups.answer(&Ok(self.backup_by(self.homes.decided(), self.folded().entries)));
                exits.answer(&Ok(()));
            }
        }
    }

    async fn await_need(&self) {
        let Shared { backups, exits, .. } = self.shared;
        loop {
            let Some(since) = self.homes.unshown_since.get() else {
                exits.answer(&Ok(()));
                if backups.any() {
                    return;
                }
                self.news().await;
                continue;
            };
            let client = self.client();
            let due = since + BACKUP_AFTER.max(self.homes.timeout() * BACKUP_AFTER_TIMEOUTS);
            let is_hasty = self.homes.newest().is_some_and(|it| it.is_hasty);
            if is_hasty || backups.any() || exits.any() || client.now() >= due {
                return;
            }
            select(pin!(self.news()), client.sleep_until(due)).await;
        }
    }

    /// A command does not stay for a home that is late. It ends if that command has a newer head to show.
    async fn release_exits(&self) {
        let (client, exits) = (self.client(), &self.shared.exits);
        let (started, is_for_exit) = (client.now(), exits.any());
        loop {
            while !exits.any() {
                self.news().await;
            }
            if self.homes.unshown_since.get().is_some() {
                return;
            }
            let late = straggler_due(started, client.now());
            client
                .sleep_until(if is_for_exit { started + self.homes.timeout() } else { late })
                .await;
            exits.answer(&Ok(()));
        }
    }

    async fn news(&self) {
        select(self.shared.changed.notified(), self.homes.sent.notified()).await;
    }

    /// One attempt to bring the newest head to the homes that lack the last decided one, or that it has left out.
    pub async fn back_up(&self) {
        self.homes.unshown_since.set(None);
        let Some(newest) = self.homes.newest() else { return };
        let (client, decided) = (self.client(), self.homes.decided());
        let is_due = |home: &usize| {
            let needed = if *home == newest.spare { Some(&newest) } else { decided.as_ref() };
            needed.is_some_and(|it| self.homes.lacks(&client, *home, it.ballot))
        };
        let writes = (0..PLACES).filter(is_due).map(|home| self.homes.show(&client, home, &newest));
        let patience = self.homes.timeout() * BACKUP_TIMEOUTS;
        let rivals = client.timeout_when_still(patience, join_all(writes)).await;
        if let Some(rival) = rivals.into_iter().flatten().flatten().max() {
            self.homes.rival.set(Some(rival));
        }
    }

    fn backup_by(&self, decided: Option<Sent>, entries: u64) -> Backup {
        let covers = |it: &Sent| it.text.head().is_ok_and(|head| head.tail.end() >= entries);
        let Some(Sent { ballot, .. }) = decided.filter(covers) else { return Backup::NeedsHead };
        if !(0..PLACES).any(|home| self.homes.lacks(&self.client(), home, ballot)) {
            return Backup::Whole;
        }
        let Some(rival) = self.homes.rival.get().filter(|it| *it > Bid::of(ballot)) else {
            return Backup::Lacking;
        };
        // That bid may have reached no other home, so only this can tell the next turn to pass it.
        self.turns.borrow_mut().see(self.client().now(), rival, None);
        self.shared.changed.notify_all();
        Backup::NeedsHead
    }
}
