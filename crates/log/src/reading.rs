//! Readings: for callers, and to follow the log while the copy waits for a turn.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_protocol::Time;

use crate::format::{Entry, Head};
use crate::log::Callers;
use crate::run::{Run, alarm};
use crate::{Error, Reading};

/// A caller cannot share a reading that has begun. Beyond this many, callers gather for the next.
const READINGS_AT_ONCE: usize = 4;
/// The peeks of a copy that waits overlap, since on stale news it would bid out of turn.
const POLLS_AT_ONCE: usize = 6;

impl Run<'_> {
    pub async fn keep_reading(&self) -> Error {
        let (polls, mut polled_at) = (Cell::new(0), None::<Time>);
        let mut readings = FuturesUnordered::new();
        loop {
            let (client, changed) = (self.client(), self.shared.changed.notified());
            if readings.len() < READINGS_AT_ONCE + polls.get() && self.shared.reads.any() {
                readings.push(Either::Left(self.serve(self.shared.reads.take())));
            }
            let gap = self.poll_gap.get().filter(|_| polls.get() < POLLS_AT_ONCE);
            // A far copy spreads them over its round trip.
            let gap = gap.map(|it| it.max(self.homes.pace().usual / (POLLS_AT_ONCE as u32 - 1)));
            let due = gap.map(|gap| polled_at.map_or(Time(0), |it| it + gap));
            if due.is_some_and(|due| due <= client.now()) {
                polled_at = Some(client.now());
                polls.set(polls.get() + 1);
                readings.push(Either::Right(self.poll(&polls)));
                continue;
            }
            let woken = select(changed, alarm(&client, due));
            if readings.is_empty() {
                woken.await;
            } else if let Either::Left((Some(Err(error)), _)) = select(readings.next(), woken).await
                && error != Error::Unavailable
            {
                return error;
            }
        }
    }

    /// Has the copy look at the log this often, or only for callers.
    pub fn poll_at(&self, gap: Option<Duration>) {
        if self.poll_gap.replace(gap) != gap {
            self.shared.changed.notify_all();
        }
    }

    async fn serve(&self, callers: Callers<Reading>) -> Result<(), Error> {
        let reading = self.read_once().await;
        if reading.is_err() {
            callers.add(&self.shared.reads);
        }
        callers.answer(&reading);
        reading.map(drop)
    }

    pub async fn read_once(&self) -> Result<Reading, Error> {
        let asked_at = self.folded();
        let head = self.peek(!self.shared.has_turn.get()).await?;
        self.await_own_pages(&head).await;
        let Some(open) = self.catch_up(&head, asked_at).await? else {
            return Ok(Reading::default());
        };
        let known = self.folded().entries.saturating_sub(open.first) as usize;
        let open = Vec::from_iter(open.entries.into_iter().skip(known).map(Entry::into_bytes));
        let is_unclear = head.decided < head.tail.end() && !self.shared.has_turn.get();
        let mut reading = Reading { is_ahead: is_unclear && open.is_empty(), open };
        Box::pin(self.follow_open_move(&mut reading)).await.map(|()| reading)
    }

    /// A busy leader sees its heads before it hears that they are decided. It would fetch the pages that it has just stored.
    async fn await_own_pages(&self, head: &Head) {
        let is_behind =
            || self.shared.is_leading.get() && self.folded().entries < head.tail.start.entries;
        let folded = async {
            while is_behind() {
                self.shared.led.notified().await;
            }
        };
        if is_behind() {
            self.client().timeout(self.homes.timeout(), folded).await;
        }
    }

    /// `peeks` counts this one until its peek has ended.
    async fn poll(&self, peeks: &Cell<usize>) -> Result<(), Error> {
        let asked_at = self.folded();
        let head = self.peek(false).await;
        peeks.set(peeks.get() - 1);
        self.shared.changed.notify_all();
        let followed = match head {
            Ok(head) if self.behind_since.get().is_none() && !self.shared.has_turn.get() => {
                self.catch_up(&head, asked_at).await.map(drop)
            }
            other => other.map(drop),
        };
        followed.inspect_err(|error| self.shared.confirms.answer(&Err(error.clone())))
    }

    async fn peek(&self, is_thorough: bool) -> Result<Head, Error> {
        let client = self.client();
        let sight = self.homes.peek(&client, is_thorough).await?;
        let mut turns = self.turns.borrow_mut();
        sight
            .writer
            .into_iter()
            .for_each(|bid| turns.see(client.now(), bid, Some(sight.head.stage)));
        sight.highest.into_iter().for_each(|bid| turns.see(client.now(), bid, None));
        self.shared.changed.notify_all();
        Ok(sight.head)
    }
}
