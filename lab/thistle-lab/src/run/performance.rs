//! The timed part of a run: the threads that play it, the last checks, and the release of the sites.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::Ordering,
        mpsc::{self, Receiver},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, anyhow};
use futures_channel::mpsc::UnboundedReceiver;
use rand::seq::SliceRandom;
use rustix::thread::CpuSet;
use thistle_crypto::SecretKey;
use thistle_fleet::{Side, Usage};
use thistle_runtime::now;

use super::{
    Args,
    audit::Auditor,
    cells,
    closures::Closures,
    conductor,
    course::Course,
    director::Director,
    dossier::Dossier,
    flood,
    game::Game,
    real::RealWallets,
    report::{self, Costs, Figures, Measured},
    threads,
    witness::{self, Errand},
};
use crate::wallets::{Cue, Tidings, unless_it_panics};

/// How long the last look at one wallet or spend may take.
const CHECK_LIMIT: Duration = Duration::from_secs(30);
/// Keeps each cue far below the limit on a line.
const KEYS_PER_CUE: usize = 10_000;

/// What each thread takes for its own.
pub struct Performers {
    /// The wallets that the prologue has opened.
    pub opened: HashSet<u32>,
    pub tidings: Receiver<Tidings>,
    pub errands: [UnboundedReceiver<Errand>; 2],
    pub flood_keys: Vec<Vec<SecretKey>>,
    pub flood_cores: Option<CpuSet>,
    pub real: Option<RealWallets>,
    pub auditor: Option<Auditor>,
}

/// `before` is what the nodes had used until now.
pub fn perform(
    args: &Args,
    game: &Arc<Game>,
    performers: Performers,
    before: Usage,
    dossier: Option<&Dossier>,
) -> Result<Measured> {
    let Performers {
        opened,
        tidings,
        errands: [near, far],
        flood_keys,
        flood_cores,
        real,
        mut auditor,
    } = performers;
    let fleet = &game.fleet;
    let conductor = spawn(game, move |game| {
        let ending = unless_it_panics(|| conductor::conduct(&game, opened, &tidings));
        game.is_cut_short.store(true, Ordering::SeqCst);
        eprintln!("{:6.1} s  the wallets have ended", (now() - game.start).as_secs_f64());
        game.witnesses.iter().for_each(|witness| witness.close_channel());
        ending
    });
    let witnesses = [(Side::Main, near), (Side::Far, far)]
        .map(|(side, errands)| spawn(game, move |game| witness::serve(game, side, errands)));
    let floods: Vec<_> = (flood_keys.into_iter().enumerate())
        .map(|(index, keys)| spawn(game, move |game| flood::pour(&game, index, keys, flood_cores)))
        .collect();

    let survey = game.trace.provider.is_some().then(|| spawn(game, cells::survey));

    let real = real.map(|real| spawn(game, move |game| real.play(&game)));

    let (stage_ends, ended) = mpsc::channel();
    let clerk = dossier.cloned().map(|it| spawn(game, move |game| it.follow(&game, &ended)));
    let closures = dossier.map(|_| spawn(game, |game| Ok(Closures::survey(&game))));

    let failures = &game.failures;
    let mut director = Director::new(game, args.beyond_premise, before, stage_ends);
    director.play();
    game.troupe.cue_all(|| Cue::Intermission);
    director.await_probes();
    let real_wallets = real.map(join).transpose()?;
    order_checks(game, args.check_s.map(|seconds| Duration::from_secs(seconds.into())));
    auditor.iter_mut().for_each(|it| it.wind_up(game));
    for thread in [conductor].into_iter().chain(witnesses).chain(floods).chain(survey) {
        failures.unless_failed("a thread of the run", join(thread));
    }
    let (blows, marks, series) = director.leave();
    let (last, wallets) = (marks.len() - 1, threads::totals(game, marks.len()));
    let nodes = failures.unless_failed("measuring the nodes", fleet.usage());
    let costs = Costs {
        end: marks[last].tally.at,
        spends: marks[last].tally.spends - marks[0].tally.spends,
        spends_before: marks[0].tally.spends,
        node_cpu: marks[last].nodes.since(&marks[0].nodes).cpu,
        wallet_cpu: wallets[last].since(&wallets[0]).cpu,
        nodes: nodes.unwrap_or_else(|| marks[last].nodes.clone()),
    };
    let closures = closures.and_then(|it| failures.unless_failed("the survey of cells", join(it)));
    let say = |news| eprintln!("{:6.1} s  {news}", (now() - game.start).as_secs_f64());
    fleet.stop();
    say("the nodes are stopped");
    let audit = auditor.map(|it| it.finish(game)).unwrap_or_default();
    game.troupe.close(failures);
    say("the history is in, and no site is needed");
    _ = clerk.map(|it| failures.unless_failed("writing a stage", join(it)));
    let frozen = report::record_payments(game);
    let course = Course::of(game, &game.score(), &marks, series, &blows);
    let figures = Figures::of(game, &costs, blows, (audit, frozen));
    let (absent_sites, failures) = (game.absent_sites.clone(), failures.all());
    let mut measured = Measured { failures, absent_sites, figures, course, real_wallets };
    if let Some(dossier) = dossier {
        // What follows takes many minutes after a large run, and could run out of memory.
        game.failures
            .unless_failed("writing the figures", dossier.write("unchecked.json", [&measured]));
        let (closures, frozen) = (closures.unwrap_or_default(), &measured.figures.frozen_wallets);
        let traced = unless_it_panics(|| dossier.trace(game, &closures, frozen));
        game.failures.unless_failed("tracing the waits", traced);
    }
    measured.failures = game.failures.all();
    Ok(measured)
}

fn order_checks(game: &Game, budget: Option<Duration>) {
    let (mut saved, threads) = (game.saved.to_read_back(), game.troupe.threads());
    saved.shuffle(&mut rand::rng());
    eprintln!("checking the balances, and reading back {} spends", saved.len());
    for (keys, thread) in
        saved.chunks(saved.len().div_ceil(threads).clamp(1, KEYS_PER_CUE)).zip((0..threads).cycle())
    {
        game.troupe.cue(thread, Cue::ReadBack(keys.to_vec()));
    }
    game.troupe.cue_all(|| Cue::Finish { limit: CHECK_LIMIT.min(game.patience), budget });
}

fn spawn<T: Send + 'static>(
    game: &Arc<Game>,
    work: impl FnOnce(Arc<Game>) -> T + Send + 'static,
) -> JoinHandle<T> {
    let game = Arc::clone(game);
    thread::spawn(move || work(game))
}

fn join<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("it panicked"))?
}
