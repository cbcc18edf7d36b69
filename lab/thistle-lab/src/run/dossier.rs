//! The files of `--out`: the figures as they come, and what is needed to trace each long wait.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::Duration,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use thistle_money::{Address, OneTimeKey};
use thistle_overlay::{Cell, Position};
use thistle_protocol::{Time, position_of};
use thistle_runtime::now;

use super::{
    classes::{Class, Classes},
    closures::Closures,
    course::{Course, Flow, Mark, SLOW},
    game::Game,
    report::{Blow, Frozen, seconds},
    score::Score,
    time::steps,
};
use crate::wallets::Standing;

/// A stage's figures are taken this long after its end, when most of its payments are final.
const DELAY: Duration = Duration::from_secs(10);
/// The conductor waits while so many payments are copied.
const PAYMENTS_PER_COPY: usize = 8192;
/// Beyond so many, long waits are listed at even intervals.
const MAX_WAITS: usize = 1_000_000;

/// What the director knew when a stage ended.
pub struct StageEnd {
    pub marks: Vec<Mark>,
    pub series: Vec<Flow>,
    pub blows: Vec<Blow>,
}

/// A line of `waits.jsonl.zst`.
#[derive(Serialize)]
struct Wait {
    id: String,
    due_s: f64,
    /// None if it never became final.
    ms: Option<u128>,
    steps_ms: Option<[u128; 4]>,
    cued_late_ms: u128,
    class: Class,
    #[serde(skip_serializing_if = "Option::is_none")]
    payer: Option<Standing>,
    /// Each with its thread.
    from: (u32, usize),
    to: (u32, usize),
    /// The stalls that held a place of the payment while it waited.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    stalls: BTreeMap<&'static str, BTreeSet<usize>>,
}

#[derive(Clone)]
pub struct Dossier(PathBuf);

impl Dossier {
    pub fn open(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(Self(folder.to_owned()))
    }

    /// Replaces a file whole.
    pub fn write<T: Serialize>(
        &self,
        name: &str,
        lines: impl IntoIterator<Item = T>,
    ) -> Result<()> {
        let (draft, path) = (self.0.join(format!("{name}.draft")), self.0.join(name));
        let write = || {
            let file = File::create(&draft)?;
            let mut output: BufWriter<Box<dyn Write>> =
                BufWriter::new(if crate::is_compressed(&path) {
                    Box::new(zstd::Encoder::new(file, 0)?.auto_finish())
                } else {
                    Box::new(file)
                });
            for line in lines {
                serde_json::to_writer(&mut output, &line)?;
                output.write_all(b"\n")?;
            }
            output.flush()?;
            drop(output);
            fs::rename(&draft, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes the course so far after each stage, until the queue is closed.
    pub fn follow(&self, game: &Game, ends: &Receiver<StageEnd>) -> Result<()> {
        let mut next = ends.recv().ok();
        while let Some(StageEnd { marks, series, blows }) = next {
            let early = ends.recv_timeout(marks[marks.len() - 1].tally.at + DELAY - now());
            let course =
                Course::of(game, &copy_score(game, marks.len() - 2), &marks, series, &blows);
            self.write(&format!("stage-{}.json", marks.len() - 2), [course])?;
            next = match early {
                Err(RecvTimeoutError::Timeout) => ends.recv().ok(),
                early => early.ok(),
            };
        }
        Ok(())
    }

    /// Writes the stalls, the slow operations, the frozen wallets and the long waits.
    pub fn trace(&self, game: &Game, closures: &Closures, frozen: &[Frozen]) -> Result<()> {
        self.write("stalls.jsonl.zst", closures.lines(game.start))?;
        let (find, at) = (closures.finder(), |us| seconds(game.start, Time(us)));
        let slow = game.saved.slow_operations();
        let lines = slow.iter().map(|it| {
            let (from_s, ms) = (at(it.start_us), (it.end_us - it.start_us) / 1000);
            let stalls = find(it.at, &(Time(it.start_us)..Time(it.end_us)));
            let bits = format!("{:024b}", it.at.0 >> 40);
            json!({ "client": it.client, "kind": it.kind, "at": bits, "from_s": from_s, "ms": ms, "stalls": stalls })
        });
        self.write("operations.jsonl.zst", lines)?;
        let describe = |it: &Frozen| {
            let names = game.score().listed.get(&game.cast[&it.wallet].thread).cloned();
            let listed: Vec<Cell> = names.iter().flatten().flat_map(|it| it.parse()).collect();
            let own = it.coins.iter().map(|key| ("coin", position_of(&key.address())));
            let places = own.chain(places_above(game, &it.coins)).map(|(place, at)| {
                (place, find(at, &(game.start..now())), listed.iter().any(|cell| cell.contains(at)))
            });
            let places = places.filter(|(_, stalls, is_listed)| *is_listed || !stalls.is_empty());
            let places =
                places.map(|it| json!({ "place": it.0, "stalls": it.1, "host_lists_it": it.2 }));
            json!({ "wallet": it.wallet, "places": Vec::from_iter(places) })
        };
        self.write("frozen.jsonl.zst", frozen.iter().map(describe))?;
        self.write("waits.jsonl.zst", waits(game, &game.score(), closures))
    }
}

/// The payments of the first `stages` stages, as they stand.
fn copy_score(game: &Game, stages: usize) -> Score {
    let next = game.trace.stages.get(stages);
    let count = game.trace.payments.partition_point(|it| next.is_none_or(|(at, _)| it.at < *at));
    let mut copy = Score::default();
    for first in (0..count).step_by(PAYMENTS_PER_COPY) {
        let score = game.score();
        let rest = score.payments.get(first..count.min(score.payments.len())).unwrap_or_default();
        copy.payments.extend(rest.iter().take(PAYMENTS_PER_COPY).cloned());
        copy.lost_threads.clone_from(&score.lost_threads);
        drop(score);
        std::thread::sleep(Duration::from_millis(1));
    }
    copy.mark_lost(&game.trace, &game.cast);
    copy
}

/// The spends that paid `coins` and their parents, each with its settle.
fn places_above(game: &Game, coins: &[OneTimeKey]) -> Vec<(&'static str, Position)> {
    let (mut keys, mut places) = (BTreeSet::from_iter(coins.iter().map(|key| key.0)), Vec::new());
    for (spend, settle) in [("input", "settle"), ("parent", "parent_settle")] {
        let parents = |key| game.saved.parents().get(key).cloned().unwrap_or_default();
        keys = keys.iter().flat_map(parents).collect();
        for key in &keys {
            places.push((spend, position_of(&Address::of(key))));
            places.extend(game.saved.settle_of(key).map(|at| (settle, at)));
        }
    }
    places
}

fn waits(game: &Game, score: &Score, closures: &Closures) -> Vec<Wait> {
    let (classes, find) = (Classes::new(game, score), closures.finder());
    let is_slow = |it: &usize| score.payments[*it].due.is_some() && classes.wait(*it) > SLOW;
    let slow = Vec::from_iter((0..score.payments.len()).filter(is_slow));
    let slow = Vec::from_iter(slow.iter().copied().step_by(slow.len().div_ceil(MAX_WAITS).max(1)));
    let payments = slow.iter().map(|index| &game.trace.payments[*index]);
    let parties = BTreeSet::from_iter(payments.flat_map(|it| [it.from, it.to[0].0]));
    let homes: HashMap<_, _> = parties.into_par_iter().map(|it| (it, game.homes(it))).collect();
    let describe = |index: usize| {
        let (payment, progress) = (&game.trace.payments[index], &score.payments[index]);
        let (from, to, due) = (payment.from, payment.to[0].0, progress.due.unwrap_or(game.start));
        let span = due..progress.finished.unwrap_or_else(now);
        let mut stalls = BTreeMap::<_, BTreeSet<_>>::new();
        let mut look = |place, position: Position| {
            find(position, &span)
                .into_iter()
                .for_each(|it| _ = stalls.entry(place).or_default().insert(it))
        };
        homes[&from].iter().for_each(|it| look("payer_home", position_of(it)));
        homes[&to].iter().for_each(|it| look("payee_home", position_of(it)));
        let inboxes = payment
            .to
            .iter()
            .flat_map(|to| ["inbox", "spare_inbox"].into_iter().zip(game.inboxes(to.0)));
        inboxes.for_each(|(place, it)| look(place, position_of(&it)));
        places_above(game, &progress.coins).into_iter().for_each(|(place, at)| look(place, at));
        Wait {
            id: payment.id.to_string(),
            due_s: seconds(game.start, due),
            ms: score.final_wait(&game.trace, index).map(|it| it.as_millis()),
            steps_ms: steps(progress).map(|all| all.map(|it| it.as_millis())),
            cued_late_ms: progress.cued_late.as_millis(),
            class: classes.of(index),
            payer: progress.standing.as_deref().copied(),
            from: (from, game.cast[&from].thread),
            to: (to, game.cast[&to].thread),
            stalls,
        }
    };
    slow.into_par_iter().map(describe).collect()
}
