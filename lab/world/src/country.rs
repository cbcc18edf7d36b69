//! One network that is too large for one thread: districts, each a [`World`], in lock step.
//!
//! No message is faster than [`crate::Links::delay`], so for that long each district can run by
//! itself. Then all exchange what they sent each other, in an order that no thread's pace affects.
//! So a run replays exactly, on any number of threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use thistle_membership::Commons;
use thistle_overlay::Position;

use crate::district::{Constitution, Parcel, district_of};
use crate::fact_log::Stock;
use crate::{Plan, World};

/// It divides evenly among the usual numbers of threads.
const MAX_DISTRICTS: usize = 96;
/// A district is a run of positions, and with this many nodes most neighbours share one.
const LEAST_NODES_PER_DISTRICT: usize = 64;

/// How many districts a country of so many founders has.
pub fn districts(nodes: usize) -> usize {
    (nodes / LEAST_NODES_PER_DISTRICT).clamp(1, MAX_DISTRICTS)
}

/// Which of so many `districts` holds the founders around `position`.
pub fn district_at(position: Position, districts: usize) -> usize {
    ((u128::from(position.0) * districts as u128) >> 64) as usize
}

/// What happens in one district. It lives on that district's thread.
pub trait Script: 'static {
    /// Acts on the district, once in each link delay.
    fn act(&mut self, world: &mut World);
}

type Job<S> = Box<dyn FnOnce(&mut Worker<S>) + Send>;

/// Districts, and the threads that run them. Dropping it ends them.
pub struct Country<S> {
    workers: Vec<Sender<Job<S>>>,
    window: Duration,
    now: Duration,
}

/// A thread and its districts, which are consecutive.
struct Worker<S> {
    districts: Vec<(World, S)>,
    /// The districts of each worker.
    shares: Vec<Range<usize>>,
    /// To and from each worker, itself included.
    outlets: Vec<Sender<Vec<Parcel>>>,
    inlets: Vec<Receiver<Vec<Parcel>>>,
    busy: Duration,
}

impl<S: Script> Country<S> {
    /// Founds a network. `write` makes the script of each district, given its number. A script
    /// starts its own nodes, and must not shorten the links' delay.
    pub fn found(
        plan: Plan,
        threads: NonZeroUsize,
        write: impl Fn(&mut World, usize) -> S + Send + Sync + 'static,
    ) -> Self {
        let (window, count) = (plan.links.delay, districts(plan.nodes));
        assert!(!window.is_zero(), "a country's links must take some time");
        let threads = threads.get().min(count);
        let shares: Vec<_> = (0..threads)
            .map(|index| index * count / threads..(index + 1) * count / threads)
            .collect();
        let mut outlets = vec![Vec::new(); threads];
        let inlet = |outlets: &mut Vec<_>| {
            let (outlet, inlet) = channel();
            outlets.push(outlet);
            inlet
        };
        let inlets: Vec<Vec<_>> =
            (0..threads).map(|_| outlets.iter_mut().map(inlet).collect()).collect();
        let shared = Arc::new((Constitution::new(plan, count), write));
        let mut workers = Vec::new();
        for ((outlets, inlets), own) in outlets.into_iter().zip(inlets).zip(shares.clone()) {
            let ((sender, jobs), shared, shares) =
                (channel::<Job<S>>(), shared.clone(), shares.clone());
            workers.push(sender);
            thread::spawn(move || {
                let (constitution, write) = &*shared;
                let (commons, stock) =
                    (Commons::simulated(), Stock::new(constitution.facts.clone()));
                let found = |number| {
                    let mut world = constitution.found(number, commons.clone(), stock.clone());
                    let script = write(&mut world, number);
                    (world, script)
                };
                let districts = own.map(found).collect();
                let mut worker =
                    Worker { districts, shares, outlets, inlets, busy: Duration::ZERO };
                jobs.into_iter().for_each(|job| job(&mut worker));
            });
        }
        Self { workers, window, now: Duration::ZERO }
    }

    /// The true time since the founding.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Runs for this long, rounded up to a whole number of link delays.
    pub fn run_for(&mut self, duration: Duration) {
        let (window, windows) = (self.window, duration.div_duration_f64(self.window).ceil() as u32);
        self.on_workers(move |worker| (0..windows).for_each(|_| worker.run_window(window)));
        self.now += window * windows;
    }

    /// What `visit` returns for each district, in order.
    pub fn each<T: Send + 'static>(
        &mut self,
        visit: impl Fn(&mut World, &mut S) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        let results = self.on_workers(move |worker| {
            Vec::from_iter(worker.districts.iter_mut().map(|(world, script)| visit(world, script)))
        });
        results.into_iter().flatten().collect()
    }

    /// The CPU time that all machines and scripts have taken since the founding.
    pub fn cpu_time(&mut self) -> Duration {
        self.on_workers(|worker| worker.busy).into_iter().sum()
    }

    fn on_workers<T: Send + 'static>(
        &mut self,
        job: impl Fn(&mut Worker<S>) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        let job = Arc::new(job);
        let start = |worker: &Sender<Job<S>>| {
            let (job, (sender, result)) = (job.clone(), channel());
            worker.send(Box::new(move |worker| drop(sender.send(job(worker))))).expect(PANICKED);
            result
        };
        let results: Vec<_> = self.workers.iter().map(start).collect();
        results.into_iter().map(|result| result.recv().expect(PANICKED)).collect()
    }
}

const PANICKED: &str = "no district panics";

fn thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
}

impl<S: Script> Worker<S> {
    fn run_window(&mut self, window: Duration) {
        let started = thread_cpu_time();
        let mut batches: Vec<Vec<Parcel>> = self.outlets.iter().map(|_| Vec::new()).collect();
        for (world, script) in &mut self.districts {
            script.act(world);
            world.run_for(window);
            for parcel in world.district.iter_mut().flat_map(|it| it.outgoing.drain(..)) {
                let district = district_of(parcel.1.receiver.address);
                batches[self.shares.partition_point(|share| share.end <= district)].push(parcel);
            }
        }
        self.busy += thread_cpu_time() - started;
        for (outlet, batch) in self.outlets.iter().zip(batches) {
            outlet.send(batch).expect(PANICKED);
        }
        let first = self.districts[0].0.number;
        for parcel in self.inlets.iter().flat_map(|inlet| inlet.recv().expect(PANICKED)) {
            self.districts[district_of(parcel.1.receiver.address) - first].0.import(parcel);
        }
    }
}
