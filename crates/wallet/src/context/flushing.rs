//! Getting changes onto the disk. The wallet works on during a sync, so whatever rests on a change waits for a
//! sync that began after it.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use thistle_client::sync::Notify;
use thistle_protocol::Time;

use super::{Context, Result};

/// A busy wallet begins no more than one sync in this time.
const FLUSH_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Flushes {
    /// How many changes this run has made, and how many of them are on disk.
    made: Cell<u64>,
    durable: Cell<u64>,
    has_task: Cell<bool>,
    begun_at: Cell<Time>,
    pub ended: Notify,
}

impl Flushes {
    pub fn new(now: Time) -> Self {
        Self { begun_at: now.into(), ..Self::default() }
    }
}

impl Context {
    pub fn flush(&self) -> Result<()> {
        self.check_running()?;
        let synced = self.books.borrow_mut().sync();
        self.stop_on_error(synced)?;
        self.flushes.begun_at.set(self.now());
        self.end_flush(self.flushes.made.get());
        Ok(())
    }

    pub async fn durable(&self) -> Result<()> {
        let flushes = &self.flushes;
        let made = flushes.made.get();
        while flushes.durable.get() < made {
            self.check_running()?;
            flushes.ended.notified().await;
        }
        self.check_running()
    }

    /// Must follow each change.
    pub(super) fn flush_soon(&self) {
        self.flushes.made.update(|count| count + 1);
        if self.flushes.has_task.replace(true) {
            return;
        }
        self.spawn(async |this| {
            let flushes = &this.flushes;
            while flushes.durable.get() < flushes.made.get() {
                // Never in this turn: the messages that it has made go out first.
                let wait = FLUSH_GAP.saturating_sub(this.since(flushes.begun_at.get()));
                this.client().sleep(wait.max(Duration::from_micros(1))).await;
                this.flush_in_background().await?;
            }
            flushes.has_task.set(false);
            Ok(())
        });
    }

    async fn flush_in_background(&self) -> Result<()> {
        self.check_running()?;
        let made = self.flushes.made.get();
        self.flushes.begun_at.set(self.now());
        let started = self.books.borrow_mut().start_sync();
        self.stop_on_error(started)?;
        let synced = poll_fn(|context| self.books.borrow_mut().poll_sync(context.waker())).await;
        self.stop_on_error(synced)?;
        self.end_flush(made);
        Ok(())
    }

    fn end_flush(&self, made: u64) {
        self.flushes.durable.update(|durable| durable.max(made));
        self.flushes.ended.notify_all();
    }
}
