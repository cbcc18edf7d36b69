//! The log of `thistle nodes run`. A reader that stalls loses lines, and holds up no node.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use thistle_program::output::notice;

/// The lines that may wait for the reader.
const MOST_LINES: usize = 16_384;
/// How long the reader gets for the last lines.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

enum Entry {
    Line(String),
    /// To be told when all before it are written.
    Mark(Sender<()>),
}

/// Standard error, behind a queue. Each write is one line.
#[derive(Clone)]
pub struct Log {
    queue: SyncSender<Entry>,
    dropped: Arc<AtomicUsize>,
}

impl Log {
    pub fn start() -> io::Result<Self> {
        let (queue, entries) = mpsc::sync_channel(MOST_LINES);
        let log = Self { queue, dropped: Arc::default() };
        let dropped = log.dropped.clone();
        thread::Builder::new().spawn(move || {
            while let Ok(first) = entries.recv() {
                for entry in [first].into_iter().chain(entries.try_iter()) {
                    match entry {
                        Entry::Line(line) => notice!("{line}"),
                        Entry::Mark(waiter) => _ = waiter.send(()),
                    }
                }
                if let lines @ 1.. = dropped.swap(0, Ordering::Relaxed) {
                    tracing::error!(lines, "the log was read too slowly, so lines were dropped");
                }
            }
        })?;
        Ok(log)
    }

    pub fn push(&self, line: String) {
        if self.queue.try_send(Entry::Line(line)).is_err() {
            self.dropped.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Waits for the lines so far to be written, unless the reader has stalled.
    pub fn finish(&self) {
        let (waiter, written) = mpsc::channel();
        drop(self.queue.try_send(Entry::Mark(waiter)));
        _ = written.recv_timeout(LAST_PATIENCE);
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(String::from_utf8_lossy(line).trim_end().into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
