//! Load made of chains: each spend's parent is the chain's last one, which is settled by then.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use thistle_client::sync::Notify;
use thistle_client::{Client, Error, Reading, Settled};
use thistle_fleet::{Fleet, Side, thread_cpu};
use thistle_money::{Lock, OneTimeKey, TxId};
use thistle_protocol::{ShortCertificate, Time};

use crate::Coin;

/// A spend that a network within its premise has not taken in this long is a violation.
const PATIENCE: Duration = Duration::from_secs(60);

/// Reads in flight on each thread while checking.
const READS_IN_FLIGHT: usize = 256;

/// Violations that are described. All are counted.
const DESCRIBED_VIOLATIONS: u64 = 10;

/// When spends are due.
#[derive(Clone, Copy)]
pub(crate) enum Pace {
    /// As soon as the last of their chain is saved, on this many chains. Each makes at least one.
    Closed { chains: usize },
    /// The same, but all chains take turns, so that parents are as old as behind a long backlog.
    InTurn { chains: usize },
    /// At a fixed rate. One that finds every chain busy is shed.
    Open { spends_per_s: f64 },
}

/// A saved spend.
pub(crate) struct Sample {
    pub key: OneTimeKey,
    tx: TxId,
    pub saved_at: Instant,
    /// From when it was due until its certificate was held.
    pub saved_after: Duration,
}

/// Totals over all threads and phases, which can be read while they run.
#[derive(Default)]
pub(crate) struct Meter {
    pub saved: AtomicU64,
    pub shed: AtomicU64,
    pub violations: AtomicU64,
    pub requests: AtomicU64,
    pub retransmissions: AtomicU64,
    is_stopping: AtomicBool,
}

impl Meter {
    pub fn violation(&self, description: std::fmt::Arguments) {
        if self.violations.fetch_add(1, Ordering::Relaxed) < DESCRIBED_VIOLATIONS {
            eprintln!("violation: {description}");
        }
    }
}

/// The end of a chain, with its parent's certificate, as a wallet that is online has it.
type Tip = (Coin, Option<ShortCertificate>);

/// What one thread keeps between phases.
#[derive(Default)]
struct Share {
    idle: VecDeque<Tip>,
    samples: Vec<Sample>,
    /// The part of the last phase for which the thread was on a processor.
    busy: f64,
}

pub(crate) struct Generator {
    fleet: Fleet,
    shares: Vec<Share>,
    pub meter: Arc<Meter>,
}

impl Generator {
    /// Starts a chain from each of the fleet's genesis coins. Their first spends are written here,
    /// and are never timed: a genesis coin has no parent to check.
    pub fn start(fleet: &Fleet, threads: Option<usize>) -> Result<Self> {
        // A spend costs the generator about a fifth of what it costs the nodes.
        let threads = threads.unwrap_or_else(|| {
            thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4))
        });
        let coins: Vec<Coin> = Coin::from_genesis(fleet.genesis()).collect();
        let chains = coins.len();
        let mut shares: Vec<Share> =
            (0..threads.clamp(1, chains)).map(|_| Share::default()).collect();
        for (coin, index) in coins.into_iter().zip((0..shares.len()).cycle()) {
            shares[index].idle.push_back((coin, None));
        }
        let mut generator = Self { fleet: fleet.clone(), shares, meter: Default::default() };
        generator.meter.is_stopping.store(true, Ordering::Relaxed);
        generator.phase(Pace::Closed { chains }, |_| Ok(()))?;
        ensure!(
            generator.samples().count() == chains,
            "the network did not take the first spend of every chain"
        );
        Ok(generator)
    }

    /// Loads the network for as long as `watch` runs, and then lets the spends in flight end.
    pub fn drive<T>(&mut self, pace: Pace, watch: impl FnOnce(&Meter) -> Result<T>) -> Result<T> {
        self.meter.is_stopping.store(false, Ordering::Relaxed);
        self.phase(pace, watch)
    }

    pub fn samples(&self) -> impl Iterator<Item = &Sample> {
        self.shares.iter().flat_map(|share| &share.samples)
    }

    /// The busiest thread's share of a processor. Near 1, the generator is the limit.
    pub fn busy_max(&self) -> f64 {
        self.shares.iter().map(|share| share.busy).fold(0.0, f64::max)
    }

    /// Reads back every spend and settle that was saved, and counts any node that crashed.
    pub fn check(&mut self) -> Result<()> {
        self.on_each_thread(
            |_| Ok(()),
            async |client, meter, share, _| {
                let read = async |sample: &Sample| match client.read(sample.key).await {
                    Ok(Reading::Valid(spend))
                        if spend.signed(client.network().id()).tx == sample.tx => {}
                    other => meter
                        .violation(format_args!("{} was saved, but reads {other:?}", sample.key)),
                };
                stream::iter(&share.samples).for_each_concurrent(READS_IN_FLIGHT, read).await;
                let read_settle = async |&Sample { key, tx, .. }: &Sample| match client
                    .is_settled(Lock { key, tx })
                    .await
                {
                    Ok(true) => {}
                    other => meter.violation(format_args!("the settle of {key} reads {other:?}")),
                };
                stream::iter(&share.samples)
                    .for_each_concurrent(READS_IN_FLIGHT, read_settle)
                    .await;
                share
            },
        )?;
        self.fleet.crashes().iter().for_each(|crash| self.meter.violation(format_args!("{crash}")));
        Ok(())
    }

    fn phase<T>(&mut self, pace: Pace, watch: impl FnOnce(&Meter) -> Result<T>) -> Result<T> {
        self.on_each_thread(watch, async move |client, meter, share, threads| {
            let epoch = (client.now(), Instant::now());
            let chains = Rc::new(Chains {
                client,
                meter,
                share: RefCell::new(share),
                epoch,
                ended: Notify::new(),
            });
            match pace {
                Pace::Closed { chains: count } | Pace::InTurn { chains: count } => {
                    chains.run_closed(count.div_ceil(threads), pace)
                }
                Pace::Open { spends_per_s } => chains.run_open(spends_per_s / threads as f64).await,
            }
            while Rc::strong_count(&chains) > 1 {
                chains.ended.notified().await;
            }
            chains.share.take()
        })
    }

    fn on_each_thread<T>(
        &mut self,
        watch: impl FnOnce(&Meter) -> Result<T>,
        work: impl AsyncFn(Client, Arc<Meter>, Share, usize) -> Share + Copy + Send + 'static,
    ) -> Result<T> {
        let (fleet, meter, threads) = (&self.fleet, &self.meter, self.shares.len());
        let run = move |share: &mut Share| -> Result<()> {
            let (start, (mut driver, mut host)) = (Instant::now(), fleet.connect(Side::Main)?);
            let (client, shared, taken) =
                (host.client().with_patience(PATIENCE), meter.clone(), std::mem::take(share));
            *share = driver
                .block_on(&mut host, async move { work(client, shared, taken, threads).await })?;
            share.busy = thread_cpu().div_duration_f64(start.elapsed());
            meter.requests.fetch_add(host.stats().requests, Ordering::Relaxed);
            meter.retransmissions.fetch_add(host.stats().retransmissions, Ordering::Relaxed);
            Ok(())
        };
        thread::scope(|scope| {
            let handles: Vec<_> =
                self.shares.iter_mut().map(|share| scope.spawn(move || run(share))).collect();
            let watched = watch(meter);
            meter.is_stopping.store(true, Ordering::Relaxed);
            for handle in handles {
                handle.join().map_err(|_| anyhow!("a load thread panicked"))??;
            }
            watched
        })
    }
}

/// One thread's chains during one phase. Each task holds a reference until it ends.
struct Chains {
    client: Client,
    meter: Arc<Meter>,
    share: RefCell<Share>,
    /// One moment, on the host's clock and on the process's.
    epoch: (Time, Instant),
    ended: Notify,
}

impl Chains {
    fn is_stopping(&self) -> bool {
        self.meter.is_stopping.load(Ordering::Relaxed)
    }

    fn run_closed(self: &Rc<Self>, count: usize, pace: Pace) {
        for _ in 0..count {
            self.launch(self.client.now(), pace);
        }
    }

    async fn run_open(self: &Rc<Self>, spends_per_s: f64) {
        for number in 0_u64.. {
            let due = self.epoch.0 + Duration::from_secs_f64(number as f64 / spends_per_s);
            self.client.sleep_until(due).await;
            if self.is_stopping() {
                return;
            }
            if !self.launch(due, Pace::Open { spends_per_s }) {
                self.meter.shed.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    /// Extends an idle chain, if there is one: by one spend, or until the phase ends.
    fn launch(self: &Rc<Self>, mut due: Time, pace: Pace) -> bool {
        let Some(mut coin) = self.share.borrow_mut().idle.pop_front() else { return false };
        let chains = Rc::clone(self);
        self.client.spawn(async move {
            while let Some(next) = chains.extend(&coin, due).await {
                if matches!(pace, Pace::Open { .. }) || chains.is_stopping() {
                    chains.share.borrow_mut().idle.push_back(next);
                    break;
                }
                (coin, due) = (next, chains.client.now());
                let idle = &mut chains.share.borrow_mut().idle;
                if let Some(oldest) = idle.pop_front_if(|_| matches!(pace, Pace::InTurn { .. })) {
                    idle.push_back(std::mem::replace(&mut coin, oldest));
                }
            }
            chains.ended.notify_all();
        });
        true
    }

    async fn extend(&self, (coin, parent): &Tip, due: Time) -> Option<Tip> {
        let (spend, next) = coin.pass_on(self.client.network().id(), 0);
        let describe = |error: &Error| {
            self.meter.violation(format_args!("the spend of {} failed: {error}", spend.key()))
        };
        let parents = parent.iter().cloned().map(Some).collect();
        let written =
            self.client.write_with(&spend, parents, true).await.inspect_err(describe).ok()?;
        let (saved_at, tx) = (self.client.now(), written.certificate.statement.tx);
        let settled =
            self.client.settle(Lock { key: spend.key(), tx }, Some(written.short), PATIENCE).await;
        let settled = settled.and_then(Settled::saved).inspect_err(describe).ok()?;
        self.meter.saved.fetch_add(1, Ordering::Relaxed);
        self.share.borrow_mut().samples.push(Sample {
            key: spend.key(),
            tx,
            saved_at: self.epoch.1 + (saved_at - self.epoch.0),
            saved_after: saved_at - due,
        });
        Some((next, Some(settled.short)))
    }
}
