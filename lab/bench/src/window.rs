//! The figures for one stretch of a load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use thistle_fleet::{Fleet, Percentiles};

use crate::generator::{Generator, Meter, Sample};

/// A stretch of time, and what the nodes did in it.
pub(crate) struct Window {
    time: Range<Instant>,
    node_cpu: Duration,
    saved: u64,
    shed: u64,
}

/// What was saved in one stretch of time.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Spends saved.
    pub spends_saved: u64,
    /// Their rate.
    pub spends_per_s: f64,
    /// From when a spend was due until its certificate was held.
    pub saved_ms: Option<Percentiles>,
    /// Processor time of all nodes together, from the operating system.
    pub node_cpu_us_per_spend: f64,
    /// How many cores that comes to.
    pub node_cores: f64,
    /// Spends that were due but not sent, because the whole backlog was in flight.
    pub spends_shed: u64,
}

pub(crate) fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl Window {
    /// The time for which `during` runs.
    pub fn around<T>(
        fleet: &Fleet,
        meter: &Meter,
        during: impl FnOnce() -> Result<T>,
    ) -> Result<(Self, T)> {
        let read = || {
            let cpu = fleet.usage()?.cpu;
            anyhow::Ok((
                Instant::now(),
                cpu,
                meter.saved.load(Ordering::Relaxed),
                meter.shed.load(Ordering::Relaxed),
            ))
        };
        let (before, value, after) = (read()?, during()?, read()?);
        let node_cpu = after.1.saturating_sub(before.1);
        Ok((
            Self {
                time: before.0..after.0,
                node_cpu,
                saved: after.2 - before.2,
                shed: after.3 - before.3,
            },
            value,
        ))
    }

    /// The next `length` of time, after `warm_up`.
    pub fn steady(
        fleet: &Fleet,
        meter: &Meter,
        warm_up: Duration,
        length: Duration,
    ) -> Result<Self> {
        std::thread::sleep(warm_up);
        let wait = || {
            std::thread::sleep(length);
            Ok(())
        };
        Ok(Self::around(fleet, meter, wait)?.0)
    }

    pub fn start(&self) -> Instant {
        self.time.start
    }

    /// The 99th percentile of `saved_ms` in each `step` of the time, which shows a short bad spell.
    pub fn saved_p99_ms_by(&self, step: Duration, generator: &Generator) -> Vec<f64> {
        let mut steps = BTreeMap::<u128, Vec<Duration>>::new();
        for sample in generator.samples().filter(|sample| self.time.contains(&sample.saved_at)) {
            let index = (sample.saved_at - self.time.start).as_micros() / step.as_micros();
            steps.entry(index).or_default().push(sample.saved_after);
        }
        steps.into_values().filter_map(Percentiles::of).map(|waits| rounded(waits.p99)).collect()
    }

    pub fn figures(&self, generator: &Generator) -> Figures {
        let seconds = (self.time.end - self.time.start).as_secs_f64();
        let waits = |wait: fn(&Sample) -> Duration| {
            Percentiles::of(
                generator
                    .samples()
                    .filter(|sample| self.time.contains(&sample.saved_at))
                    .map(wait)
                    .collect(),
            )
        };
        Figures {
            spends_saved: self.saved,
            spends_per_s: rounded(self.saved as f64 / seconds),
            saved_ms: waits(|sample| sample.saved_after),
            node_cpu_us_per_spend: rounded(self.node_cpu.as_secs_f64() * 1e6 / self.saved as f64),
            node_cores: rounded(self.node_cpu.as_secs_f64() / seconds),
            spends_shed: self.shed,
        }
    }
}
