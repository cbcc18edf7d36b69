//! The product's own audit, beside a run or at its end.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    thread,
};

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;
use thistle_fleet::{Fleet, Shelves, Side};
use thistle_history::Event;
use thistle_money::OneTimeKey;
use thistle_overlay::Cell;
use thistle_protocol::{Time, position_of};
use thistle_runtime::now;

use super::{Args, game::Game, report::seconds};
use crate::auditing::{AuditNews, Cost, Finding, RoundFigures, audit};

pub struct Auditor {
    /// The folder for its cache, and where it tells its news, if it has yet to begin.
    afterwards: Option<(PathBuf, Sender<AuditNews>)>,
    /// For one that follows in this process.
    is_ending: Arc<AtomicBool>,
    news: Receiver<(Time, AuditNews)>,
    /// The saved spends that it must find.
    known: Vec<OneTimeKey>,
    audited: Audited,
    ending: Option<AuditNews>,
}

/// The audit's part of the report.
#[derive(Default, Serialize)]
pub struct Audited {
    #[serde(skip_serializing_if = "Option::is_none")]
    audit: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    audit_cost: Option<Cost>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    audit_rounds: Vec<TimedRound>,
}

#[derive(Serialize)]
struct TimedRound {
    /// Rounds of the prologue end before 0.
    until_s: f64,
    #[serde(flatten)]
    figures: RoundFigures,
}

fn begin(
    fleet: &Fleet,
    directory: PathBuf,
    flag: Option<Arc<AtomicBool>>,
    news: Sender<AuditNews>,
) {
    let fleet = fleet.clone();
    thread::spawn(move || {
        let (connect, tell) = (|| fleet.connect(Side::Main), move |it| _ = news.send(it));
        audit(connect, fleet.genesis().clone(), &directory, flag.as_deref(), tell);
    });
}

impl Auditor {
    /// With where an audit at a site must tell its news. None if the run has no audit.
    pub fn start(args: &Args, fleet: &Fleet) -> Option<(Self, Option<Sender<AuditNews>>)> {
        if !args.audit && !args.follow_audit {
            return None;
        }
        let ((sender, told), (relay, news)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || told.iter().inspect(show).all(|it| relay.send((now(), it)).is_ok()));
        let mut auditor = Self {
            afterwards: None,
            is_ending: Arc::default(),
            news,
            known: Vec::new(),
            audited: Audited::default(),
            ending: None,
        };
        if args.audit_site.is_some() {
            return Some((auditor, Some(sender)));
        } else if args.follow_audit {
            begin(fleet, args.directory(), Some(Arc::clone(&auditor.is_ending)), sender);
        } else {
            auditor.afterwards = Some((args.directory(), sender));
        }
        Some((auditor, None))
    }

    /// Has it cover all that is saved by now, and waits until it needs the network no more.
    pub fn wind_up(&mut self, game: &Game) {
        self.known = game.saved.auditable();
        self.is_ending.store(true, Ordering::SeqCst);
        game.troupe.end_audit();
        if let Some((folder, news)) = self.afterwards.take() {
            begin(&game.fleet, folder, None, news);
        }
        self.ending = Some(self.after_rounds(game)).filter(|it| !matches!(it, AuditNews::Counting));
    }

    /// The next news that are not of a round.
    fn after_rounds(&mut self, game: &Game) -> AuditNews {
        loop {
            match self.news.recv_timeout(game.limit.left_for_checks()) {
                Ok((at, AuditNews::Round(figures, _))) => {
                    let until_s = seconds(game.start, at);
                    self.audited.audit_rounds.push(TimedRound { until_s, figures });
                }
                Ok((_, news)) => return news,
                Err(_) => return AuditNews::Failed("it was lost, or ran out of time".to_owned()),
            }
        }
    }

    /// Waits for its sums, and adds the result to the history.
    pub fn finish(mut self, game: &Game) -> Audited {
        let ending = self.ending.take().unwrap_or_else(|| self.after_rounds(game));
        let Self { known, mut audited, .. } = self;
        let found = match ending {
            AuditNews::Found(found) => Some(*found),
            AuditNews::Unfinished(cause) => {
                game.note(format!("the audit could not finish: {cause}"));
                None
            }
            AuditNews::Failed(cause) => {
                game.failures.add(format!("the audit failed: {cause}"));
                return audited;
            }
            AuditNews::Round(..) | AuditNews::Counting => {
                unreachable!("it counts once, at its end")
            }
        };
        eprintln!("{:6.1} s  the audit has ended", seconds(game.start, now()));
        if found.is_some() || !game.fleet.has_stalled_groups() {
            game.fleet.record(event(&game.fleet, found.as_ref(), &known));
        }
        (audited.audit, audited.audit_cost) = found.map(|it| (it.report, it.cost)).unzip();
        audited
    }
}

fn show(news: &AuditNews) {
    if let AuditNews::Round(figures, text) = news {
        let RoundFigures { round, took_ms, members, zones_listed, single_reads, .. } = figures;
        eprintln!(
            "audit round {round}: {took_ms} ms, {members} members, {zones_listed} zones listed, {single_reads} single reads. {text}"
        );
    }
}

fn event(fleet: &Fleet, found: Option<&Finding>, known: &[OneTimeKey]) -> Event {
    let names = found.iter().flat_map(|it| &it.unverified);
    let cells = Shelves::from_iter(names.map(|it| (it.parse().expect("it names a cell"), ())));
    let is_read = |key: &&OneTimeKey| {
        cells.all().is_empty() || cells.at(position_of(&key.address())).next().is_none()
    };
    let judge = |(cell, ()): &(Cell, ())| (cell.to_string(), fleet.has_stalled_groups_in(*cell));
    Event::Audit {
        done: found.is_some(),
        sound: found.is_some_and(|it| it.is_sound),
        spends: found.map_or(0, |it| it.spends),
        spends_known: known.iter().filter(is_read).count() as u64,
        unverified: cells.all().iter().map(judge).collect(),
    }
}

/// Writes the files that `thistle health` and `thistle audit` need.
pub fn publish(fleet: &Fleet, folder: &Path) -> Result<()> {
    let write = || {
        fs::create_dir_all(folder)?;
        fs::write(folder.join("genesis.bin"), fleet.genesis().to_bytes())?;
        fs::write(folder.join("network.toml"), fleet.current_network().to_toml())
    };
    write().with_context(|| format!("cannot write in {}", folder.display()))?;
    eprintln!("published: {}", folder.join("network.toml").display());
    Ok(())
}
