//! The product's own audit, at the end of a run.

use std::path::Path;

use anyhow::Result;
use thistle_audit::{Audit, Walker};
use thistle_fleet::Side;
use thistle_history::Event;
use thistle_store::DiskStore;

use super::game::Game;

/// Walks the whole graph, and adds the result to the history. None if the audit could not finish.
pub fn audit(game: &Game, directory: &Path) -> Result<Option<Audit>> {
    let (cache, spends_known) = (tempfile::tempdir_in(directory)?, game.saved.auditable() as u64);
    let (mut driver, mut host) = game.fleet.connect(Side::Main)?;
    let walker = Walker::new(
        host.client(),
        Box::new(DiskStore::open(cache.path())?),
        game.fleet.genesis().clone(),
    )?;
    let audit = driver
        .block_on(&mut host, walker.audit())?
        .inspect_err(|error| game.note(format!("the audit could not finish: {error}")))
        .ok();
    eprintln!("{:6.1} s  the audit has ended", (thistle_runtime::now() - game.start).as_secs_f64());
    if audit.is_some() || !game.fleet.has_stalled_groups() {
        let found = audit.clone().unwrap_or_default();
        game.fleet.record(Event::Audit {
            done: audit.is_some(),
            sound: found.is_sound(),
            spends: found.spends,
            spends_known,
        });
    }
    Ok(audit)
}
