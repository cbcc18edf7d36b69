//! `thistle audit`, and the metrics of one that follows.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use thistle_audit::{Args, AuditVerdict, Round};
use thistle_daemon::metrics::{self, Sample};

/// A verdict that is older than this vouches for nothing.
const STALE: Duration = Duration::from_secs(120);

pub fn run(args: Args) -> Result<()> {
    if !args.follow {
        return thistle_audit::run(args);
    }
    thistle_daemon::outlive_hangups()?;
    let last = Arc::new(Mutex::new((Round::default(), Instant::now())));
    let shown = Arc::clone(&last);
    let page = move || {
        let (round, ended) = &*shown.lock().ok()?;
        Some(samples(round, ended.elapsed() + Duration::from_millis(round.took_ms)))
    };
    let _metrics = args.metrics.map(|address| metrics::listen(address, page)).transpose()?;
    thistle_audit::follow(&args, |round| {
        *last.lock().expect("no holder panics") = (round.clone(), Instant::now());
    })
}

fn samples(round: &Round, age: Duration) -> Vec<Sample> {
    let ailment = match round.verdict {
        AuditVerdict::Faulty => Some("a group has saved a spend that the rules forbid"),
        AuditVerdict::Incomplete => Some("not all cells have been audited"),
        AuditVerdict::Sound => (age > STALE).then_some("the audit has fallen behind"),
    };
    let (count, done) = (|length: usize| length as u64, round.this_run);
    let figures = [
        ("audit_faults", "Saved spends that break the rules.", count(round.faults.len())),
        ("audit_unverified_cells", "Cells that could not be read.", count(round.unverified.len())),
        ("audit_age_seconds", "Time since its last finished round began.", age.as_secs()),
        ("audit_members", "Live members of the network.", count(round.members)),
        ("audit_rounds_total", "Rounds finished.", round.round),
        ("audit_spends_total", "Saved spends fetched and verified.", done.spends_read),
        ("audit_transactions_total", "Transactions traced to genesis.", done.transactions_checked),
        ("audit_single_reads_total", "Quorum reads of single keys.", done.single_reads),
    ];
    let help = "1 if the audit is current, has read every cell and has found no fault.";
    figures
        .map(Sample::of)
        .into_iter()
        .chain([Sample::verdict("audit_sound", help, ailment)])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_and_sound_round_shows_as_sound() {
        let is_sound = |verdict, age| {
            let page = metrics::render(samples(&Round { verdict, ..Round::default() }, age));
            page.contains("\nthistle_audit_sound 1\n")
        };
        assert!(is_sound(AuditVerdict::Sound, STALE));
        assert!(!is_sound(AuditVerdict::Sound, 2 * STALE));
        assert!(!is_sound(AuditVerdict::Incomplete, Duration::ZERO));
        assert!(!is_sound(AuditVerdict::Faulty, Duration::ZERO));
    }
}
