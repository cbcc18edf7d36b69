//! Lets payments start only as fast as they finish.
//!
//! A payment's steps wait for each other for only a few seconds: the payer for the inbox, and the
//! recipient's settle for the payer's spend. If a whole backlog starts at once, each step queues
//! behind thousands of others, those waits run out, and most work is done twice. So the backlog
//! waits here, where it costs nothing.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use thistle_protocol::Time;

use crate::pace::LONGEST_TIMEOUT;
use crate::sync::{Permit, Semaphore};
use crate::{Client, yield_now};

/// Transactions that one host has under way. One core finishes this many in about a third of a second.
const PLACES: usize = 128;
/// No more start while this many steps of others wait for their groups.
const MAX_STEPS_HELD_UP: usize = 4;
const LOOK_PERIOD: Duration = Duration::from_millis(5);
/// This often, the places in use halve if the links are full, and otherwise grow by an eighth.
const ADJUST_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Entrance {
    first: Semaphore,
    places: Semaphore,
    /// How many of the places may be used, and since when.
    open: Cell<(usize, Time)>,
}

impl Default for Entrance {
    fn default() -> Self {
        let open = Cell::new((PLACES, Time(0)));
        Self { first: Semaphore::new(1), places: Semaphore::new(PLACES), open }
    }
}

impl Entrance {
    /// Whether the place that was last taken may be used.
    fn is_open(&self, now: Time, is_strained: bool) -> bool {
        let (taken, (mut open, since)) = (PLACES - self.places.free(), self.open.get());
        let steps = (now - since).div_duration_f64(ADJUST_EVERY) as usize;
        if steps > 0 {
            let widen = |open: usize, _| (open + open.div_ceil(8)).min(PLACES);
            open = match is_strained {
                true => (open.min(taken) / 2).max(1),
                false => (0..steps.min(PLACES)).fold(open, widen),
            };
            self.open.set((open, now));
        }
        taken <= open
    }
}

/// The right to start one transaction.
pub struct Place {
    client: Client,
    permit: Permit,
}

impl Client {
    /// Whether `f+1` nodes have lately refused this host as busy, or the links are full. Work that
    /// is done only to save time then costs more than it saves.
    pub fn is_network_busy(&self) -> bool {
        self.links().were_busy(self.now(), self.quorum().witnesses()) || self.is_strained()
    }

    pub(crate) fn is_strained(&self) -> bool {
        self.links().strain.is_strained(self.now())
    }

    /// Waits until the host and the network have room for one more transaction. If nothing is
    /// backed up, it takes no time.
    pub async fn await_place(&self) -> Place {
        let entrance = &self.shared.entrance;
        let _first = entrance.first.acquire().await;
        let permit = entrance.places.acquire().await;
        // The one before may be about to find that its groups are full.
        yield_now().await;
        while self.shared.gates.borrow().steps_held_up() >= MAX_STEPS_HELD_UP
            || !entrance.is_open(self.now(), self.is_strained())
        {
            self.sleep(LOOK_PERIOD).await;
        }
        Place { client: self.clone(), permit }
    }
}

impl Place {
    /// Runs `transaction`. One that is stuck goes on without keeping others out.
    pub async fn hold_for<T>(self, transaction: impl Future<Output = T>) -> T {
        let mut transaction = pin!(transaction);
        let prompt = self.client.timeout(LONGEST_TIMEOUT, &mut transaction).await;
        drop(self.permit);
        match prompt {
            Some(result) => result,
            None => transaction.await,
        }
    }
}
