//! Pure computations, such as curve arithmetic, which a busy host hands to other threads.
//!
//! They read and change nothing of the host's, so it is still one state machine. A host without helpers,
//! as in the simulator or a browser, does each on the spot.

use std::cell::{Cell, OnceCell, RefCell};
use std::time::Duration;

use futures_channel::oneshot;
use thistle_protocol::Time;

use crate::Client;

/// Up to so many in each period are done on the spot, which is quicker than waking a thread.
const OWN_JOBS: u32 = 8;
const PERIOD: Duration = Duration::from_millis(20);
/// About a millisecond of work.
const JOBS_PER_BATCH: usize = 24;

/// Work for any thread.
pub type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Helpers {
    pub hand_over: OnceCell<fn(Job)>,
    /// When the present period ends, and how many jobs it has had.
    period: Cell<(Time, u32)>,
    busy_until: Cell<Time>,
    gathered: RefCell<Vec<Job>>,
}

impl Helpers {
    pub fn if_busy(&self, now: Time) -> Option<fn(Job)> {
        let hand_over = *self.hand_over.get()?;
        let (end, jobs) = self.period.get();
        let (end, jobs) = if now < end { (end, jobs + 1) } else { (now + PERIOD, 1) };
        self.period.set((end, jobs));
        if jobs > OWN_JOBS {
            self.busy_until.set(end + PERIOD);
        }
        (now < self.busy_until.get()).then_some(hand_over)
    }
}

impl Client {
    /// The result of `work`, which must not block.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let helpers = &self.shared.helpers;
        let Some(hand_over) = helpers.if_busy(self.now()) else { return work() };
        let (sender, result) = oneshot::channel();
        if helpers.gathered.borrow().is_empty() {
            // It runs after the tasks that are ready now, whose jobs then share a wake-up.
            let client = self.clone();
            drop(self.spawn(async move {
                let mut jobs = client.shared.helpers.gathered.take().into_iter();
                while jobs.len() > 0 {
                    let batch = Vec::from_iter(jobs.by_ref().take(JOBS_PER_BATCH));
                    hand_over(Box::new(|| batch.into_iter().for_each(|job| job())));
                }
            }));
        }
        helpers.gathered.borrow_mut().push(Box::new(|| drop(sender.send(work()))));
        result.await.expect("a computation has panicked")
    }
}
