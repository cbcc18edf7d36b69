//! Each token's own room for the requests that take much memory or time, so that none waits for another's.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::access::Kind;
use crate::failure::Failure;

/// It is free again once this is dropped.
pub(crate) type Room = OwnedSemaphorePermit;

#[derive(Clone)]
pub(crate) struct Share {
    payouts: Arc<Semaphore>,
    exports: Arc<Semaphore>,
    batch_bytes: Arc<Semaphore>,
}

impl Share {
    pub fn of(kind: Kind) -> Self {
        let (payouts, batch_mib) = match kind {
            Kind::Full => (8, 32),
            Kind::Limited => (2, 4),
            Kind::Read | Kind::Hold | Kind::Receive => (1, 0),
        };
        let [payouts, exports, batch_bytes] =
            [payouts, 8, batch_mib << 20].map(|it| Arc::new(Semaphore::new(it)));
        Self { payouts, exports, batch_bytes }
    }

    /// For the rows of a payout, or for a plan.
    pub async fn payout(&self, until: Instant) -> Result<Room, Failure> {
        take(&self.payouts, 1, until).await
    }

    pub async fn export(&self, until: Instant) -> Result<Room, Failure> {
        take(&self.exports, 1, until).await
    }

    pub async fn batch(&self, bytes: u32, until: Instant) -> Result<Room, Failure> {
        take(&self.batch_bytes, bytes, until).await
    }
}

async fn take(from: &Arc<Semaphore>, count: u32, until: Instant) -> Result<Room, Failure> {
    let room = timeout_at(until, Arc::clone(from).acquire_many_owned(count)).await;
    room.ok().and_then(Result::ok).ok_or_else(Failure::busy)
}
