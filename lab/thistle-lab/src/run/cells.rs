//! What share of the cells is stalled, as a client finds by reading addresses at random.

use std::{
    ops::Range,
    sync::{Arc, MutexGuard, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use serde::Serialize;
use thistle_crypto::SecretKey;
use thistle_fleet::Side;
use thistle_money::OneTimeKey;
use thistle_protocol::Time;

use super::{course::SLOW, game::Game};

/// A minute of these shows a share of 0.1% as 6 reads.
const MOST_READS_PER_S: u32 = 100;
/// A small fleet gets fewer, so that they stay a small part of its load.
const NODES_PER_READ_PER_S: usize = 40;

#[derive(Default)]
pub struct Survey {
    /// When each read began, and whether it found no quorum in time.
    reads: Vec<(Time, bool)>,
    /// From time to time, the share of the addresses whose group had more than `f` faults.
    pub beyond_premise: Vec<(Time, f64)>,
}

/// Shares are in percent of the addresses.
#[derive(Serialize)]
pub struct Cells {
    beyond_premise_max: Option<f64>,
    reads: usize,
    /// Of those reads.
    stalled: Option<f64>,
}

impl Survey {
    pub fn of(game: &Game) -> MutexGuard<'_, Self> {
        game.cells.lock().expect("no holder panics")
    }

    /// None unless the run has made a survey.
    pub fn during(&self, span: Range<Time>) -> Option<Cells> {
        let percent = |share: f64| (share * 1e5).round() / 1e3;
        let reads = Vec::from_iter(self.reads.iter().filter(|(at, _)| span.contains(at)));
        let stalled = reads.iter().filter(|(_, has_stalled)| *has_stalled).count();
        let shares = self.beyond_premise.iter().filter(|(at, _)| span.contains(at));
        (!self.reads.is_empty()).then(|| Cells {
            beyond_premise_max: shares.map(|(_, share)| percent(*share)).reduce(f64::max),
            reads: reads.len(),
            stalled: (!reads.is_empty()).then(|| percent(stalled as f64 / reads.len() as f64)),
        })
    }
}

/// Reads for as long as the trace has payments.
pub fn survey(game: Arc<Game>) -> Result<()> {
    let (mut driver, mut host) = game.fleet.connect(Side::Main)?;
    let client = host.client().with_label(game.troupe.threads() as u64 + 2).with_patience(SLOW);
    let rate = (game.fleet.roster().live().len() / NODES_PER_READ_PER_S) as u32;
    let gap = Duration::from_secs(1) / rate.clamp(2, MOST_READS_PER_S);
    let end = game.start + game.trace.payments.last().map(|it| it.at).unwrap_or_default();
    let work = async move {
        let mut due = game.start;
        while due < end && !game.is_cut_short() && !game.is_ending.load(Ordering::SeqCst) {
            client.sleep_until(due).await;
            let (game, reader) = (Arc::clone(&game), client.clone());
            client.spawn(async move {
                let key = OneTimeKey(SecretKey::from_seed(&rand::random()).public());
                let has_stalled = reader.read(key).await.is_err();
                Survey::of(&game).reads.push((due, has_stalled));
            });
            due = due + gap;
        }
        client.sleep(SLOW).await;
    };
    Ok(driver.block_on(&mut host, work)?)
}
