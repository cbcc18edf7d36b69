//! Lets payments start only as fast as they finish.
//!
//! A payment's steps wait for each other for only a few seconds: the payer for the inbox, and the
//! recipient's settle for the payer's spend. If a whole backlog starts at once, each step queues
//! behind thousands of others, those waits run out, and most work is done twice. So the backlog
//! waits here, where it costs nothing.

use std::pin::pin;
use std::time::Duration;

use crate::pace::LONGEST_TIMEOUT;
use crate::sync::{Permit, Semaphore};
use crate::{Client, yield_now};

/// Transactions that one host has under way. One core finishes this many in about a third of a second.
const PLACES: usize = 128;
/// No more start while this many steps of others wait for their groups.
const MAX_STEPS_HELD_UP: usize = 4;
const LOOK_PERIOD: Duration = Duration::from_millis(5);

pub(crate) struct Entrance {
    first: Semaphore,
    places: Semaphore,
}

impl Default for Entrance {
    fn default() -> Self {
        Self { first: Semaphore::new(1), places: Semaphore::new(PLACES) }
    }
}

/// The right to start one transaction.
pub struct Place {
    client: Client,
    permit: Permit,
}

impl Client {
    /// Whether `f+1` nodes have lately refused this host as busy. Work that is done only to save
    /// time then costs more than it saves.
    pub fn is_network_busy(&self) -> bool {
        self.links().were_busy(self.now(), self.quorum().witnesses())
    }

    /// Waits until the host and the network have room for one more transaction. If nothing is
    /// backed up, it takes no time.
    pub async fn await_place(&self) -> Place {
        let entrance = &self.shared.entrance;
        let _first = entrance.first.acquire().await;
        let permit = entrance.places.acquire().await;
        // The one before may be about to find that its groups are full.
        yield_now().await;
        while self.shared.gates.borrow().steps_held_up() >= MAX_STEPS_HELD_UP {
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
