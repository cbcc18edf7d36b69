//! The threads that answer operators, and their line to the run loop.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use thistle_node::Node;
use thistle_runtime::Waker;

use crate::status::Traffic;

/// How long an operator's request may take to arrive, to be answered, or to be read.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// Jobs waiting for the run loop. Each listener has one at a time, unless it gave up on some.
const MOST_JOBS: usize = 8;

pub type Job = Box<dyn FnOnce(&mut Node, Traffic) + Send>;

/// Runs closures on the run loop's thread, between two turns.
#[derive(Clone)]
pub struct Remote {
    jobs: SyncSender<Job>,
    waker: Waker,
}

impl Remote {
    pub fn new(waker: Waker) -> (Self, Receiver<Job>) {
        let (jobs, receiver) = mpsc::sync_channel(MOST_JOBS);
        (Self { jobs, waker }, receiver)
    }

    pub fn call<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Node, Traffic) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (answer, answered) = mpsc::channel();
        let job: Job = Box::new(move |node, traffic| drop(answer.send(job(node, traffic))));
        self.jobs.try_send(job).map_err(|_| io::ErrorKind::ResourceBusy)?;
        self.waker.wake();
        answered.recv_timeout(PATIENCE).map_err(|_| io::ErrorKind::TimedOut.into())
    }
}

/// A thread that serves one connection at a time, until this is dropped.
pub struct Listener {
    stop: Arc<AtomicBool>,
    /// Connects to the socket, so that the thread stops waiting. False if it could not.
    knock: Box<dyn Fn() -> bool>,
    thread: Option<JoinHandle<()>>,
}

impl Listener {
    pub(crate) fn start(
        name: &'static str,
        mut serve_one: impl FnMut() -> io::Result<()> + Send + 'static,
        knock: impl Fn() -> bool + 'static,
    ) -> io::Result<Self> {
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            while !stopped.load(Ordering::Acquire) {
                if let Err(error) = serve_one() {
                    tracing::debug!(socket = name, %error, "a request failed");
                    // Some errors repeat at once, such as having no file descriptors left.
                    thread::sleep(Duration::from_millis(10));
                }
            }
        })?;
        Ok(Self { stop, knock: Box::new(knock), thread: Some(thread) })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Release);
        // Once the thread has ended, its address can be bound again.
        if (self.knock)() {
            self.thread.take().map(JoinHandle::join);
        }
    }
}

/// Reads from a socket that has a read timeout, until `parse` accepts what has come.
pub fn read_request<T>(
    mut socket: impl Read,
    parse: impl Fn(&[u8]) -> io::Result<Option<T>>,
) -> io::Result<T> {
    const MOST_BYTES: usize = 8 << 10;
    let started = Instant::now();
    let (mut buffer, mut length) = (vec![0; MOST_BYTES], 0);
    while started.elapsed() < PATIENCE {
        match socket.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::InvalidData.into()),
            count => length += count,
        }
        if let Some(request) = parse(&buffer[..length])? {
            return Ok(request);
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}
