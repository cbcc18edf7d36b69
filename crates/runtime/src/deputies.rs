//! The threads of a busy host's [deputies](thistle_client::Client::delegate).

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use thistle_client::{Duty, Host};

use crate::load::{BUSY_SPACING, SPARE_CORES, thread_cpu};
use crate::{Driver, Statistics};

/// One fetches about 4,000 certificates a second, while helpers check their signatures.
const MAX_DEPUTIES: usize = 4;
/// How old a deputy's part of the statistics may be.
const TELLING_GAP: Duration = Duration::from_millis(250);

/// What all deputies of one driver have done.
#[derive(Clone, Default)]
pub(crate) struct Totals(Arc<Mutex<Statistics>>);

impl Totals {
    pub fn get(&self) -> MutexGuard<'_, Statistics> {
        self.0.lock().expect("no holder panics")
    }
}

/// Dropping this waits for them.
#[derive(Default)]
struct Threads(Vec<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Driver {
    /// Lets `host` have deputies while it is busy, each on what `connect` gives. [`Driver::host`] does this itself.
    pub fn allow_deputies<E: 'static>(
        &self,
        host: &Host,
        connect: impl Fn() -> Result<(Driver, Host), E> + Send + Sync + 'static,
    ) {
        let (connect, totals) = (Arc::new(connect), self.deputies.clone());
        let mut threads = Threads::default();
        host.set_deputies(SPARE_CORES.div_ceil(2).min(MAX_DEPUTIES), move |duty| {
            let (connect, totals, Threads(threads)) =
                (Arc::clone(&connect), totals.clone(), &mut threads);
            // The host itself does the errands of a duty that is dropped.
            let work = move || drop(connect().map(|connection| serve(connection, duty, &totals)));
            threads.retain(|thread| !thread.is_finished());
            threads.extend(thread::Builder::new().name("deputy".into()).spawn(work));
        });
    }
}

fn serve((mut driver, mut host): (Driver, Host), duty: Duty, totals: &Totals) {
    (driver.spacing, driver.is_deputy) = (BUSY_SPACING, true);
    let (client, mut told) = (host.client(), Statistics::default());
    let mut serving = pin!(client.spawn(duty.serve(client.clone())));
    while let Ok(None) = driver.block_on(&mut host, client.timeout(TELLING_GAP, &mut serving)) {
        let done = Statistics { other_threads: thread_cpu(), ..driver.statistics() };
        let mut totals = totals.get();
        *totals = totals.plus(&done).minus(&std::mem::replace(&mut told, done));
    }
}
