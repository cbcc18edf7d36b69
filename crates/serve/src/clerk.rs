//! The thread that keeps the books. It answers a change only after an fsync, which a whole batch shares.

use std::thread::{self, JoinHandle};

use thistle_store::StoreError;
use tokio::sync::{mpsc, oneshot, watch};

use crate::books::{Books, Cursors};
use crate::failure::Failure;

/// Jobs that may wait. Each connection has at most one.
const QUEUED_JOBS: usize = 4096;
const JOBS_PER_SYNC: usize = 512;

type Reply = Box<dyn FnOnce()>;
type Work = Box<dyn FnOnce(&mut Books) -> Result<Reply, StoreError> + Send>;

struct Job {
    work: Work,
    /// It goes ahead of its batch, where all that it can see is on disk, and so waits for no fsync.
    only_reads: bool,
}

#[derive(Clone)]
pub(crate) struct Clerk {
    jobs: mpsc::Sender<Job>,
    /// As they are on disk. The channel closes when the thread ends.
    pub cursors: watch::Receiver<Cursors>,
}

impl Clerk {
    /// The thread ends when the last handle is dropped, or at the first failure of the disk.
    pub fn start(mut books: Books) -> (Self, JoinHandle<Result<(), StoreError>>) {
        let (jobs, mut queue) = mpsc::channel::<Job>(QUEUED_JOBS);
        let (published, cursors) = watch::channel(books.cursors);
        let thread = thread::spawn(move || {
            let mut batch = Vec::new();
            while queue.blocking_recv_many(&mut batch, JOBS_PER_SYNC) > 0 {
                for job in batch.extract_if(.., |job| job.only_reads) {
                    (job.work)(&mut books)?();
                }
                let replies: Vec<Reply> =
                    batch.drain(..).map(|job| (job.work)(&mut books)).collect::<Result<_, _>>()?;
                books.sync()?;
                published.send_replace(books.cursors);
                replies.into_iter().for_each(|reply| reply());
            }
            Ok(())
        });
        (Self { jobs, cursors }, thread)
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Books) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, Failure> {
        self.submit(job, false).await
    }

    pub async fn read<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Books) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, Failure> {
        self.submit(|books| job(books), true).await
    }

    async fn submit<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Books) -> Result<T, StoreError> + Send + 'static,
        only_reads: bool,
    ) -> Result<T, Failure> {
        let (sender, reply) = oneshot::channel();
        let work: Work = Box::new(|books| {
            let value = job(books)?;
            // The caller may have hung up.
            Ok(Box::new(|| drop(sender.send(value))))
        });
        self.jobs.send(Job { work, only_reads }).await.map_err(|_| Failure::busy())?;
        reply.await.map_err(|_| Failure::busy())
    }

    /// Returns once there is an event after `after`.
    pub async fn await_event(&self, after: u64) -> Result<(), Failure> {
        self.cursors
            .clone()
            .wait_for(|cursors| cursors.last_event > after)
            .await
            .map(drop)
            .map_err(|_| Failure::busy())
    }

    pub fn has_stopped(&self) -> bool {
        self.jobs.is_closed()
    }

    /// Returns once the thread has ended.
    pub async fn stopped(&self) {
        self.jobs.closed().await;
    }
}
