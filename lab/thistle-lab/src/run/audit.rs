//! The product's own audit, beside a run or at its end.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use thistle_audit::{Audit, AuditVerdict, Error, Round, Walker};
use thistle_fleet::{Fleet, Side};
use thistle_history::Event;
use thistle_money::OneTimeKey;
use thistle_overlay::Cell;
use thistle_protocol::position_of;
use thistle_store::DiskStore;

use super::{Args, game::Game, join};

pub enum Auditor {
    None,
    /// It will keep its cache in this folder.
    Afterwards(PathBuf),
    /// It finishes once the flag is set.
    Following(JoinHandle<Result<Result<Audit, Error>>>, Arc<AtomicBool>),
}

impl Auditor {
    pub fn start(args: &Args, fleet: &Fleet) -> Self {
        if !args.follow_audit {
            return if args.audit { Self::Afterwards(args.directory()) } else { Self::None };
        }
        let (fleet, directory, flag) =
            (fleet.clone(), args.directory(), Arc::<AtomicBool>::default());
        let is_ending = Arc::clone(&flag);
        let show = |round: &Round| {
            let Round { round: number, took_ms, members, zones_listed, this_run, .. } = round;
            eprintln!(
                "audit round {number}: {took_ms} ms, {members} members, {zones_listed} zones listed, {} single reads. {round}",
                this_run.single_reads
            )
        };
        let follow = async move |walker: Walker| {
            walker.follow(show, || is_ending.load(Ordering::SeqCst)).await
        };
        Self::Following(thread::spawn(move || walk(&fleet, &directory, follow)), flag)
    }

    /// Adds the result to the history. None if there was no audit, or it could not finish.
    pub fn finish(self, game: &Game) -> Result<Option<Audit>> {
        let known = game.saved.auditable();
        let audit = match self {
            Self::None => return Ok(None),
            Self::Afterwards(directory) => {
                walk(&game.fleet, &directory, async |walker| walker.audit().await)?
            }
            Self::Following(thread, is_ending) => {
                is_ending.store(true, Ordering::SeqCst);
                join(thread)?
            }
        };
        let audit = audit
            .inspect_err(|error| game.note(format!("the audit could not finish: {error}")))
            .ok();
        let seconds = (thistle_runtime::now() - game.start).as_secs_f64();
        eprintln!("{seconds:6.1} s  the audit has ended");
        if audit.is_some() || !game.fleet.has_stalled_groups() {
            let found = audit.clone().unwrap_or_default();
            let names = found.unverified.iter().filter(|_| found.verdict != AuditVerdict::Faulty);
            let cells =
                Vec::from_iter(names.map(|it| it.parse::<Cell>().expect("it names a cell")));
            let is_read = |key: &&OneTimeKey| {
                cells.is_empty() || !cells.iter().any(|it| it.contains(position_of(&key.address())))
            };
            let judge = |cell: &Cell| (cell.to_string(), game.fleet.has_stalled_groups_in(*cell));
            game.fleet.record(Event::Audit {
                done: audit.is_some(),
                sound: found.is_sound(),
                spends: found.spends,
                spends_known: known.iter().filter(is_read).count() as u64,
                unverified: cells.iter().map(judge).collect(),
            });
        }
        Ok(audit)
    }
}

fn walk<T>(fleet: &Fleet, directory: &Path, work: impl AsyncFnOnce(Walker) -> T) -> Result<T> {
    let cache = tempfile::tempdir_in(directory)?;
    let (mut driver, mut host) = fleet.connect(Side::Main)?;
    let store = Box::new(DiskStore::open_large(cache.path())?);
    let walker = Walker::new(host.client(), store, fleet.genesis().clone())?;
    Ok(driver.block_on(&mut host, work(walker))?)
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
