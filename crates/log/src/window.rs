//! How many bytes of pages are under way in one direction.

use std::cell::Cell;
use std::time::Duration;

use thistle_client::sync::{Notify, Semaphore};
use thistle_protocol::Time;
use thistle_protocol::pace::SLOW;

/// A quarter of what the transport keeps of incomplete messages.
const MOST_BYTES: usize = 2 * 1024 * 1024;

/// It doubles with each round trip that fills it, and halves when answers queue up.
pub(crate) struct Window {
    least: usize,
    size: Cell<usize>,
    used: Cell<usize>,
    quickest: Cell<Duration>,
    halved_at: Cell<Time>,
    /// Held by the first who waits.
    head: Semaphore,
    freed: Notify,
}

/// One page's share of a window, until it is dropped.
pub(crate) struct Room<'a> {
    window: &'a Window,
    bytes: usize,
}

impl Window {
    pub fn new(least: usize) -> Self {
        let (used, halved_at, freed) = Default::default();
        let (size, quickest, head) = (least.into(), Duration::MAX.into(), Semaphore::new(1));
        Self { least, size, used, quickest, halved_at, head, freed }
    }

    pub fn size(&self) -> usize {
        self.size.get()
    }

    pub fn used(&self) -> usize {
        self.used.get()
    }

    pub fn try_enter(&self, bytes: usize) -> Option<Room<'_>> {
        (self.used() == 0 || self.used() + bytes <= self.size.get()).then(|| {
            self.used.set(self.used() + bytes);
            Room { window: self, bytes }
        })
    }

    pub async fn enter(&self, bytes: usize) -> Room<'_> {
        let _head = self.head.acquire().await;
        loop {
            match self.try_enter(bytes) {
                Some(room) => return room,
                None => self.freed.notified().await,
            }
        }
    }
}

impl Room<'_> {
    /// The page got nowhere, so all that was learnt of the link is in doubt.
    pub fn fail(&self) {
        self.window.size.set(self.window.least);
    }

    /// The page's request left at `sent_at`, and has ended.
    pub fn time(&self, sent_at: Time, now: Time) {
        let (Window { least, size, used, quickest, halved_at, .. }, took) =
            (self.window, now - sent_at);
        quickest.update(|quickest| quickest.min(took));
        if took <= quickest.get() + SLOW {
            size.update(|size| size.max((size + self.bytes).min(2 * used.get()).min(MOST_BYTES)));
        } else if sent_at >= halved_at.get() {
            size.update(|size| (size / 2).max(*least));
            halved_at.set(now);
        }
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.window.used.update(|used| used - self.bytes);
        self.window.freed.notify_all();
    }
}
