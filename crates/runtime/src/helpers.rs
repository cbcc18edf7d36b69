//! The threads that do busy hosts' computations. They exist only while there is work.
//!
//! Rayon's would spin between batches, which at a batch each millisecond costs as much as the work.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use thistle_client::Job;

use crate::load::SPARE_CORES;

/// More would wait for the one thread that feeds them.
const MAX_THREADS: usize = 8;
const IDLE_LIFE: Duration = Duration::from_secs(2);

struct Pool {
    jobs: VecDeque<Job>,
    threads: usize,
    idle: usize,
}

static POOL: Mutex<Pool> = Mutex::new(Pool { jobs: VecDeque::new(), threads: 0, idle: 0 });
static HAS_WORK: Condvar = Condvar::new();

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("no job runs under the lock")
}

/// Has `job` done, by the caller if no other thread can be had.
pub(crate) fn hand_over(job: Job) {
    let mut pool = pool();
    if pool.idle <= pool.jobs.len()
        && pool.threads < MAX_THREADS.min(*SPARE_CORES)
        && thread::Builder::new().name("helper".into()).spawn(help).is_ok()
    {
        pool.threads += 1;
    }
    if pool.threads == 0 {
        drop(pool);
        return job();
    }
    pool.jobs.push_back(job);
    drop(pool);
    HAS_WORK.notify_one();
}

fn help() {
    while let Some(job) = next_job() {
        // Whoever waits for its result panics in turn.
        let _ = catch_unwind(AssertUnwindSafe(job));
    }
}

fn next_job() -> Option<Job> {
    let mut pool = pool();
    pool.idle += 1;
    let waited = HAS_WORK.wait_timeout_while(pool, IDLE_LIFE, |pool| pool.jobs.is_empty());
    let (mut pool, _) = waited.expect("no job runs under the lock");
    let job = pool.jobs.pop_front();
    pool.idle -= 1;
    pool.threads -= usize::from(job.is_none());
    job
}
