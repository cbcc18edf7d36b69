//! What a run of many seeds found, and how hard it tried.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::failure::Failure;

/// The most failures of one check that a report lists. It counts them all.
const LISTED_FAILURES: usize = 100;

/// How often each kind of thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    pub(crate) fn add(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }
}

/// What was promised of one seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Promised {
    #[default]
    Everything,
    SafetyOnly,
    Nothing,
}

/// How one seed ended.
#[derive(Default)]
pub struct Outcome {
    pub failure: Option<Failure>,
    pub promised: Promised,
    pub spends_saved: u64,
    pub payments_offered: u64,
    pub payments_final: u64,
    pub burn: Duration,
    pub repair: Duration,
    pub tally: Tally,
    pub fingerprint: u64,
}

/// A seed that broke a promise.
#[derive(Debug, Serialize)]
pub struct Failed {
    /// Run it again with `--trace` to see how.
    pub seed: u64,
    /// The check that failed.
    pub check: String,
    /// Where and how.
    pub detail: String,
}

/// The result of a run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Seeds that broke a promise, of safety or of progress.
    pub violations: u64,
    /// All seeds, the two kinds below included.
    pub seeds_run: u64,
    /// Seeds in which a group lost more than `f` members for good. Progress was not required.
    pub seeds_safety_only: u64,
    /// Seeds that were checked only until some group came to hold more than `f` liars.
    pub seeds_dropped: u64,
    /// Spends that a majority of a group acknowledged.
    pub spends_saved: u64,
    /// Payments that wallets were asked to make.
    pub payments_offered: u64,
    /// Those that became final. One without an id is not repeated after its wallet crashes.
    pub payments_final: u64,
    /// The longest virtual time from healing until every member showed every conflict as burnt.
    pub burn_s_max: f64,
    /// The longest virtual time from healing until every member held every saved record.
    pub repair_s_max: f64,
    /// How often each fault and attack happened.
    pub events: Tally,
    /// Depends on every message of every seed, and is the same on every run and machine.
    pub fingerprint: u32,
    /// The real time that the run took.
    pub seconds: f64,
    /// The first failures.
    pub failures: Vec<Failed>,
}

impl Report {
    pub(crate) fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds_run += 1;
        self.seeds_safety_only += u64::from(outcome.promised == Promised::SafetyOnly);
        self.seeds_dropped += u64::from(outcome.promised == Promised::Nothing);
        self.spends_saved += outcome.spends_saved;
        self.payments_offered += outcome.payments_offered;
        self.payments_final += outcome.payments_final;
        self.burn_s_max = self.burn_s_max.max(outcome.burn.as_secs_f64());
        self.repair_s_max = self.repair_s_max.max(outcome.repair.as_secs_f64());
        self.fingerprint ^= (outcome.fingerprint >> 32) as u32;
        for (what, count) in outcome.tally.0 {
            self.events.add(what, count);
        }
        if let Some(Failure { check, detail }) = outcome.failure {
            self.violations += 1;
            self.failures.push(Failed { seed, check: check.clone(), detail });
            self.failures.sort_by_key(|failed| failed.seed);
            let mut listed = 0;
            self.failures.retain(|failed| {
                listed += usize::from(failed.check == check);
                failed.check != check || listed <= LISTED_FAILURES
            });
        }
    }
}
