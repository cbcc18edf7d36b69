//! When the smallest coins are merged.
//!
//! A merge costs each coin about what its payment did. So an online wallet waits for a lull. If none comes, it
//! merges at a pace that follows its excess, which spreads the work of a rush over the minutes after it.
//!
//! A host that is behind credits fewer payments, which looks like room for merges, or like a lull. So it runs just one.

use std::cell::Cell;
use std::time::Duration;

use thistle_books::End;
use thistle_client::Rank;
use thistle_money::MAX_INPUTS;
use thistle_protocol::Time;

use super::merging::MAX_MERGES;
use super::{Dispatcher, MAX_READY_COINS};
use crate::context::{Result, STALL};

/// Coins beyond this many are the *excess*. It is above what a busy payer keeps ready.
const MAX_COINS_AT_REST: u64 = MAX_READY_COINS as u64 * 3 / 2;
/// How many coins fewer each merge leaves.
const GAIN: u64 = MAX_INPUTS as u64 - 1;
/// A lull begins this long after the last payment came in, and merges are held back this long after the host was behind.
const QUIET: Duration = Duration::from_secs(5);
/// In a lull, one more merge runs at once for so many coins of excess.
const EXCESS_PER_LULL_MERGE: u64 = 1024;
/// How long an excess waits for a lull.
const LULL_PATIENCE: Duration = Duration::from_secs(30);
/// After that, the first so many coins of it are merged at the pace that would take so many seconds.
const FIRST_EXCESS: u64 = 512;
const FIRST_SECONDS: u64 = 16;
/// And all of it at the pace that would take so many.
const ALL_SECONDS: u64 = 300;
/// Merges get only what payments, in and out, leave of so many coins a second.
const MAX_COINS_PER_SECOND: u64 = 2000;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pace {
    /// Since when there has been an excess.
    excess_since: Cell<Option<Time>>,
    held_back_until: Cell<Time>,
    /// The merges so far have used up the time until then.
    used_until: Cell<Time>,
    /// When payments were last counted, the length of the history then, and how many a second it had gained.
    counted: Cell<(Time, u64, u64)>,
}

impl Dispatcher {
    /// It counts the running merges as done.
    fn excess(&self) -> Result<u64> {
        let (coins, pool) = (self.read(|books| Ok(books.usable_coins()))?, self.pool.borrow());
        let gone = MAX_COINS_AT_REST + pool.earmarked.len() as u64;
        Ok((coins + pool.merges as u64).saturating_sub(gone))
    }

    /// Starts up to `most` merges of the excess, and returns how many.
    fn begin_merges(&self, most: usize, rank: Rank) -> Result<usize> {
        let merges = self.excess()?.div_ceil(GAIN).min(most as u64) as usize;
        if merges == 0 {
            return Ok(0);
        }
        let mut dust = {
            let (pool, now) = (self.pool.borrow(), self.now());
            let is_free = |key: &_| !pool.earmarked.contains(key) && pool.is_usable(key, now);
            self.read(|it| it.usable_coins_from(End::Smallest, 0, merges * MAX_INPUTS, is_free))?
        };
        dust.reverse();
        dust.chunks_exact(MAX_INPUTS).for_each(|coins| self.merge(coins, rank));
        Ok(dust.len() / MAX_INPUTS)
    }

    /// Merges the present excess. It goes on after merges that were only late.
    pub async fn merge_all_dust(&self) -> Result<()> {
        let in_flight = self.transfers_in_flight();
        let late = || Ok(self.transfers_in_flight().saturating_sub(in_flight) as u64);
        loop {
            let before = self.excess()?;
            self.merge_dust(usize::MAX).await?;
            if self.excess()? == 0 || !self.can_sign() {
                return Ok(());
            }
            self.wait_while_progressing([&self.signal], late).await?;
            if late()? > 0 || self.excess()? >= before {
                return Ok(());
            }
        }
    }

    /// Merges the present excess, in at most `most` merges. One that fails may have tied up its coins, so no other takes its place.
    pub async fn merge_dust(&self, most: usize) -> Result<()> {
        if !self.can_sign() {
            return Ok(());
        }
        let (running, failed) = (|| self.pool.borrow().merges, || self.pool.borrow().failed_merges);
        // A merge that lacks some of its coins gains less, so there are some to spare.
        let (mut left, failed_before) =
            (most.min(2 * self.excess()?.div_ceil(GAIN) as usize), failed());
        loop {
            let room = MAX_MERGES.saturating_sub(running() + failed() - failed_before);
            left -= self.begin_merges(left.min(room), Rank::Awaited)?;
            let before = running();
            let has_ended = self.until([&self.signal], || Ok(running() < before));
            if left == 0 || before == 0 {
                return self.wait_while_progressing([&self.signal], || Ok(running() as u64)).await;
            } else if self.client().timeout_when_still(STALL, has_ended).await.is_none() {
                return Ok(());
            }
        }
    }

    pub fn is_lull(&self) -> bool {
        self.pool.borrow().last_payment_at.is_none_or(|it| self.since(it) >= QUIET)
    }

    /// An online wallet's part. It follows each change of the coins, unless a payment is waiting.
    pub(super) fn merge_at_leisure(&self) -> Result<()> {
        let (excess, now, running) = (self.excess()?, self.now(), self.pool.borrow().merges);
        let payments = self.payments_per_second();
        let is_lull = self.is_lull();
        if excess == 0 || !self.can_sign() {
            self.pace.excess_since.take();
            return Ok(());
        }
        if self.client().is_behind() {
            self.pace.held_back_until.set(now + QUIET);
        }
        let is_held_back = now < self.pace.held_back_until.get();
        let room = |most: usize| if is_held_back { 1 } else { most }.saturating_sub(running);
        if self.log.follows_another(now) {
            // That copy merges the same coins, and would lose its turn.
            self.recheck_later();
            return Ok(());
        }
        if !is_lull || is_held_back {
            self.recheck_later();
        }
        if is_lull {
            let most = (1 + excess / EXCESS_PER_LULL_MERGE).min(MAX_MERGES as u64) as usize;
            return self.begin_merges(room(most), Rank::Upkeep).map(drop);
        }
        let since = self.pace.excess_since.get().unwrap_or(now);
        self.pace.excess_since.set(Some(since));
        let wanted = excess.min(FIRST_EXCESS) / FIRST_SECONDS + excess / ALL_SECONDS;
        let pace = wanted.min(MAX_COINS_PER_SECOND.saturating_sub(payments));
        if pace == 0 || self.since(since) < LULL_PATIENCE || self.client().is_network_busy() {
            return Ok(());
        }
        let gap = SECOND * GAIN as u32 / pace as u32;
        let unused = self.since(self.pace.used_until.get()).min(gap + SECOND);
        let due = whole_gaps(unused, gap);
        let begun = self.begin_merges(due.min(room(MAX_MERGES)), Rank::Upkeep)?;
        if begun > 0 {
            let left = unused - gap * begun as u32;
            self.pace.used_until.set(Time(now.0 - left.as_micros() as u64));
        }
        Ok(())
    }

    fn payments_per_second(&self) -> u64 {
        let (at, entries, rate) = self.pace.counted.get();
        let (new, took) = (self.entries_made() - entries, self.since(at));
        if took < SECOND {
            return rate.max(new);
        }
        let rate = new * 1000 / took.as_millis() as u64;
        self.pace.counted.set((self.now(), self.entries_made(), rate));
        rate
    }
}

/// How many fit. A gap need be no whole number of microseconds.
fn whole_gaps(time: Duration, gap: Duration) -> usize {
    (time.as_nanos() / gap.as_nanos()) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gaps_that_are_due_never_outlast_their_time() {
        for pace in 1..=MAX_COINS_PER_SECOND {
            let gap = SECOND * GAIN as u32 / pace as u32;
            let time = Duration::from_micros(gap.as_micros() as u64 * 2);
            assert!(gap * whole_gaps(time, gap) as u32 <= time, "{pace} a second");
        }
    }
}
