//! The product's audit on a thread of its own, at the run or at a site, with what it costs.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use thistle_audit::{Audit, AuditVerdict, Round, Walker};
use thistle_client::Host;
use thistle_fleet::Usage;
use thistle_money::GenesisTree;
use thistle_runtime::Driver;
use thistle_store::DiskStore;

#[derive(Serialize, Deserialize)]
pub enum AuditNews {
    Round(RoundFigures, String),
    /// It needs the network no more.
    Counting,
    /// It has ended with a report.
    Found(Box<Finding>),
    /// It has ended without one, since the network did not answer.
    Unfinished(String),
    Failed(String),
}

/// The counts are totals from the audit's start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundFigures {
    pub round: u64,
    pub took_ms: u64,
    pub members: usize,
    pub zones_listed: usize,
    pub unverified: usize,
    pub spends_read: u64,
    pub single_reads: u64,
    /// The time of the audit's own thread.
    pub thread_s: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Finding {
    /// The product's.
    pub report: Value,
    pub is_sound: bool,
    pub spends: u64,
    /// Empty if it found a fault.
    pub unverified: Vec<String>,
    pub cost: Cost,
}

/// Of the whole audit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cost {
    messages_sent: u64,
    datagrams_received: u64,
    bytes_sent: u64,
    bytes_received: u64,
    /// Its own thread's time, with that of the threads of its socket.
    thread_s: f64,
    /// These two are its process's, so they are its own only at a site.
    process_s: f64,
    rss_mib_max: f64,
    /// From the end of the last round, or the whole audit if it did not follow.
    count_s: f64,
}

/// Audits once, or follows until `is_ending`. Its last news say how it ended.
pub fn audit(
    connect: impl FnOnce() -> Result<(Driver, Host)>,
    genesis: GenesisTree,
    directory: &Path,
    is_ending: Option<&AtomicBool>,
    tell: impl Fn(AuditNews) + Clone + 'static,
) {
    let ending = crate::wallets::unless_it_panics(|| {
        let (cache, (mut driver, mut host)) = (tempfile::tempdir_in(directory)?, connect()?);
        let store = Box::new(DiskStore::open_large(cache.path())?);
        let (walker, mut counting_since) =
            (Walker::new(host.client(), store, genesis)?, Instant::now());
        let notice = tell.clone();
        let walker = walker.with_count_notice(move || notice(AuditNews::Counting));
        let on_round = |round: &Round| {
            tell(AuditNews::Round(RoundFigures::of(round), round.to_string()));
            counting_since = Instant::now();
        };
        let found = match is_ending {
            Some(flag) => driver
                .block_on(&mut host, walker.follow(on_round, || flag.load(Ordering::SeqCst)))?,
            None => driver.block_on(&mut host, walker.audit())?,
        };
        Ok(match found {
            Ok(audit) => {
                AuditNews::Found(Finding::of(audit, Cost::of(&driver, counting_since))?.into())
            }
            Err(error) => AuditNews::Unfinished(error.to_string()),
        })
    });
    tell(ending.unwrap_or_else(|error| AuditNews::Failed(format!("{error:#}"))));
}

impl RoundFigures {
    fn of(round: &Round) -> Self {
        Self {
            round: round.round,
            took_ms: round.took_ms,
            members: round.members,
            zones_listed: round.zones_listed,
            unverified: round.unverified.len(),
            spends_read: round.this_run.spends_read,
            single_reads: round.this_run.single_reads,
            thread_s: thistle_fleet::thread_cpu().as_millis() as f64 / 1000.0,
        }
    }
}

impl Finding {
    fn of(audit: Audit, cost: Cost) -> Result<Self> {
        let (report, is_sound) = (serde_json::to_value(&audit)?, audit.is_sound());
        let unverified =
            if audit.verdict == AuditVerdict::Faulty { Vec::new() } else { audit.unverified };
        Ok(Self { report, is_sound, spends: audit.spends, unverified, cost })
    }
}

impl Cost {
    fn of(driver: &Driver, counting_since: Instant) -> Self {
        let (traffic, process) = (driver.statistics(), Usage::of(std::process::id()));
        Self {
            messages_sent: traffic.messages_sent,
            datagrams_received: traffic.datagrams_received,
            bytes_sent: traffic.bytes_sent,
            bytes_received: traffic.bytes_received,
            thread_s: Usage::of_thread(driver).cpu.as_millis() as f64 / 1000.0,
            process_s: process.cpu.as_millis() as f64 / 1000.0,
            rss_mib_max: process.rss_mib_max,
            count_s: counting_since.elapsed().as_millis() as f64 / 1000.0,
        }
    }
}
