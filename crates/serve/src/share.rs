//! Each token's own room for the requests that take much memory or time, so that none waits for another's.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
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
    parser: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    parsers_turn: Arc<Semaphore>,
}

impl Share {
    pub fn of(kind: Kind) -> io::Result<Self> {
        let (payouts, batch_mib) = match kind {
            Kind::Full => (8, 32),
            Kind::Limited => (2, 4),
            Kind::Read | Kind::Hold | Kind::Receive => (1, 0),
        };
        let [payouts, exports, batch_bytes, parsers_turn] =
            [payouts, 8, batch_mib << 20, 1].map(|it| Arc::new(Semaphore::new(it)));
        let (parser, jobs) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::Builder::new()
            .name("parser".into())
            .spawn(|| jobs.into_iter().for_each(|job| job()))?;
        Ok(Self { payouts, exports, batch_bytes, parser, parsers_turn })
    }

    /// Parses one long body at a time, always on the same thread. The allocator keeps much of what a thread
    /// has once used, so a pool's threads would each come to hold that.
    pub async fn parse<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (turn, (done, result)) =
            (Arc::clone(&self.parsers_turn).acquire_owned().await, oneshot::channel());
        _ = self.parser.send(Box::new(move || {
            _ = done.send(catch_unwind(AssertUnwindSafe(work)));
            drop(turn);
        }));
        result
            .await
            .expect("the thread lasts as long as this")
            .unwrap_or_else(|it| resume_unwind(it))
    }

    pub async fn payouts(&self, count: u32, until: Instant) -> Result<Room, Failure> {
        take(&self.payouts, count, until).await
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
