//! The thread that waits for the disk, so that a busy store's owner need not.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::thread;
use std::time::Duration;

use super::journal::Place;
use super::progress::Rename;
use crate::StoreError;

/// The thread ends when it has had no frame for this long.
const IDLE_LIFE: Duration = Duration::from_secs(1);

/// All that one sync waits for.
pub struct Commit {
    pub place: Place,
    pub rename: Option<Rename>,
}

impl Commit {
    pub fn write(self, frame: &[u8]) -> Result<(), StoreError> {
        self.place.write(frame)?;
        Ok(self.rename.map_or(Ok(()), Rename::make)?)
    }
}

#[derive(Default)]
struct State {
    frame: Option<(Commit, Vec<u8>)>,
    outcome: Option<Result<(), StoreError>>,
    waker: Option<Waker>,
    has_thread: bool,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

/// Writes one frame at a time.
#[derive(Default)]
pub struct Writer {
    shared: Arc<Shared>,
    is_busy: bool,
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn next_frame(&self) -> Option<(Commit, Vec<u8>)> {
        let waited =
            self.changed.wait_timeout_while(self.state(), IDLE_LIFE, |it| it.frame.is_none());
        let (mut state, _) = waited.expect("no holder panics");
        state.has_thread = state.frame.is_some();
        state.frame.take()
    }

    fn work(&self) {
        while let Some((commit, frame)) = self.next_frame() {
            let outcome = commit.write(&frame);
            let mut state = self.state();
            state.outcome = Some(outcome);
            let waker = state.waker.take();
            drop(state);
            self.changed.notify_all();
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

impl Writer {
    /// The frame before must be [finished](Self::finish).
    pub fn start(&mut self, commit: Commit, frame: &[u8]) {
        assert!(!std::mem::replace(&mut self.is_busy, true), "frames are written in order");
        let (mut state, shared) = (self.shared.state(), Arc::clone(&self.shared));
        let thread = thread::Builder::new().name("journal".into());
        state.has_thread = state.has_thread || thread.spawn(move || shared.work()).is_ok();
        match state.has_thread {
            true => state.frame = Some((commit, frame.to_vec())),
            false => state.outcome = Some(commit.write(frame)),
        }
        drop(state);
        self.shared.changed.notify_all();
    }

    /// Ready once [`Self::finish`] would not wait.
    pub fn poll(&self, waker: &Waker) -> Poll<()> {
        let mut state = self.shared.state();
        if !self.is_busy || state.outcome.is_some() {
            return Poll::Ready(());
        }
        state.waker = Some(waker.clone());
        Poll::Pending
    }

    /// Waits for the frame that is under way, if one is.
    pub fn finish(&mut self) -> Option<Result<(), StoreError>> {
        std::mem::take(&mut self.is_busy).then_some(())?;
        let waited = self.shared.changed.wait_while(self.shared.state(), |it| it.outcome.is_none());
        waited.expect("no holder panics").outcome.take()
    }
}

/// No write may land after the next process has opened the store.
impl Drop for Writer {
    fn drop(&mut self) {
        self.finish();
    }
}
