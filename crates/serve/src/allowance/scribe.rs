//! The thread that keeps the tallies on disk. Requests that overlap share an fsync.

use std::path::Path;
use std::thread::{self, JoinHandle};

use thistle_store::{DiskStore, Store, StoreError, StoreExt, Table};
use tokio::sync::{mpsc, oneshot};

use super::record::Record;

/// A token's name and a [place](Record::place), to that name and the [`Record`].
const RECORDS: Table = Table(0);
const JOBS_PER_SYNC: usize = 1024;

type Named = (String, Record);

struct Job {
    name: String,
    records: Vec<Record>,
    saved: oneshot::Sender<()>,
}

/// Each request waits for its first job, so the queue is as short as the list of connections.
#[derive(Clone)]
pub struct Scribe(mpsc::UnboundedSender<Option<Job>>);

pub struct ScribeThread(Scribe, JoinHandle<Result<(), StoreError>>);

impl ScribeThread {
    /// Also gives all that is on disk.
    pub fn start(folder: &Path) -> Result<(Self, Vec<Named>), StoreError> {
        let mut store = DiskStore::open(folder)?;
        let found = store.range(RECORDS, &[], usize::MAX)?.into_iter().map(|(_, it)| it).collect();
        let (jobs, mut queue) = mpsc::unbounded_channel::<Option<Job>>();
        let thread = thread::spawn(move || {
            let mut batch = Vec::new();
            while queue.blocking_recv_many(&mut batch, JOBS_PER_SYNC) > 0 {
                for job in &batch {
                    match job {
                        Some(job) => {
                            job.records.iter().for_each(|it| write(&mut store, &job.name, it))
                        }
                        None => queue.close(),
                    }
                }
                store.sync()?;
                batch.drain(..).flatten().for_each(|job| _ = job.saved.send(()));
            }
            Ok(())
        });
        Ok((Self(Scribe(jobs), thread), found))
    }

    pub fn scribe(&self) -> Scribe {
        self.0.clone()
    }

    /// Returns once the disk has failed.
    pub async fn failed(&self) {
        self.0.0.closed().await;
    }

    /// Saves what is queued, and frees the folder.
    pub fn stop(self) -> Result<(), StoreError> {
        let _ = self.0.0.send(None);
        self.1.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Scribe {
    /// The answer comes once these records and all earlier ones are durable.
    pub fn save(&self, name: &str, records: Vec<Record>) -> oneshot::Receiver<()> {
        let (saved, answer) = oneshot::channel();
        // If the thread has ended, the answer says so.
        let _ = self.0.send(Some(Job { name: name.to_owned(), records, saved }));
        answer
    }
}

fn write(store: &mut DiskStore, name: &str, record: &Record) {
    let (place, is_deletion) = record.place();
    let key = format!("{name} {place}");
    match is_deletion {
        true => store.delete(RECORDS, key.as_bytes()),
        false => store.save(RECORDS, key.as_bytes(), &(name, record)),
    }
}
