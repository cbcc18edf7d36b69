//! One result, for async code and for plain threads.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake};
use std::thread::{self, Thread};
use std::time::Instant;

use futures_util::future::BoxFuture;

use crate::Error;

/// The result of a call that has already begun. Dropping it does not cancel a payment.
///
/// It is a future that any runtime can poll, and it never blocks the thread that polls it.
#[must_use = "`.await` it or `.wait()` for it, to learn the result"]
pub struct Reply<T>(BoxFuture<'static, Result<T, Error>>);

impl<T> Reply<T> {
    pub(crate) fn new(result: impl Future<Output = Result<T, Error>> + Send + 'static) -> Self {
        Self(Box::pin(result))
    }

    /// Blocks until the result is there. Async code uses `.await` instead, and so must a job on the
    /// wallet's own thread.
    pub fn wait(self) -> Result<T, Error> {
        block_on(self, None).expect("there is no deadline")
    }
}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        self.0.as_mut().poll(context)
    }
}

struct Sleeper(Thread);

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// `None` if the deadline comes first.
pub(crate) fn block_on<T>(future: impl Future<Output = T>, deadline: Option<Instant>) -> Option<T> {
    let waker = Arc::new(Sleeper(thread::current())).into();
    // Inside a Tokio task, its channels would stop answering a thread that never yields.
    let mut future = pin!(tokio::task::unconstrained(future));
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Some(output);
        }
        match deadline {
            Some(deadline) => {
                thread::park_timeout(deadline.checked_duration_since(Instant::now())?)
            }
            None => thread::park(),
        }
    }
}
