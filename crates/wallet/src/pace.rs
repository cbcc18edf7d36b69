//! How fast payouts' notes are posted.
//!
//! A client sends its requests in order, so thousands of notes on a slow link would hold up every other
//! payment for minutes. Only so many are under way as leave no queue.

use std::cell::Cell;

use thistle_client::Client;
use thistle_client::sync::{Notify, Semaphore};

const FEWEST: usize = 4;
const FIRST: usize = 64;

pub(crate) struct Pace {
    most: usize,
    window: Cell<usize>,
    under_way: Cell<usize>,
    posted: Cell<u64>,
    /// Held by the next to begin.
    turn: Semaphore,
    ended: Notify,
}

/// The room for one post.
pub(crate) struct Room<'a> {
    pace: &'a Pace,
    client: Client,
}

impl Pace {
    pub fn new(most: usize) -> Self {
        let (under_way, posted, ended) = Default::default();
        Self { most, window: Cell::new(FIRST), under_way, posted, turn: Semaphore::new(1), ended }
    }

    /// The share of the most posts that the link has room for, applied to `most`. It is at least one.
    pub fn share_of(&self, most: usize) -> usize {
        (self.window.get() * most / self.most + 1).min(most)
    }

    /// How many notes have been taken by their inboxes.
    pub fn posted(&self) -> u64 {
        self.posted.get()
    }

    pub fn count_post(&self) {
        self.posted.update(|count| count + 1);
    }

    pub async fn room(&self, client: Client) -> Room<'_> {
        let _turn = self.turn.acquire().await;
        while self.under_way.get() >= self.window.get() {
            self.ended.notified().await;
        }
        self.under_way.update(|count| count + 1);
        Room { pace: self, client }
    }
}

/// With no queue the window doubles in each round trip.
impl Drop for Room<'_> {
    fn drop(&mut self) {
        let Pace { most, window, under_way, ended, .. } = self.pace;
        let next = if self.client.is_queueing() { window.get() - 1 } else { window.get() + 1 };
        window.set(next.clamp(FEWEST, *most));
        under_way.update(|count| count - 1);
        ended.notify_all();
    }
}
