//! Breaks long stretches of work on the cache into turns.
//!
//! The client neither sends nor receives during a turn, and its clock stands still. So reads that a long
//! turn has held up would time out at its end, as if their groups were down.

use std::{cell::Cell, time::Duration};

use thistle_client::{Client, sync::Notify};

/// About 10 ms of work.
const STEPS_PER_TURN: u32 = 1024;

#[derive(Default)]
pub(crate) struct Rest {
    steps: Cell<u32>,
    is_resting: Cell<bool>,
    ended: Notify,
}

impl Rest {
    /// Counts one step. The walk that rests goes on first, or others would overtake it and repeat its work.
    pub async fn step(&self, client: &Client) {
        while self.is_resting.get() {
            self.ended.notified().await;
        }
        if self.steps.replace((self.steps.get() + 1) % STEPS_PER_TURN) == STEPS_PER_TURN - 1 {
            self.is_resting.set(true);
            client.sleep(Duration::from_micros(1)).await;
            self.end();
        }
    }

    pub fn end(&self) {
        self.is_resting.set(false);
        self.ended.notify_all();
    }
}
