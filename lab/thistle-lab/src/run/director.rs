//! The main thread of a run: it strikes the faults, and decides when the run is over.

use std::{
    sync::{Arc, atomic::Ordering, mpsc::Sender},
    thread,
    time::Duration,
};

use thistle_fleet::{Struck, Usage};
use thistle_history::FaultKind;
use thistle_overlay::{Position, Roster};
use thistle_protocol::Time;
use thistle_runtime::now;

use super::{
    cells::Survey,
    conductor::LINGER,
    course::{Flow, Mark, Tally},
    dossier::StageEnd,
    game::{Game, POLL_PERIOD},
    report::Blow,
    stalls::Excuses,
    witness::{Change, Errand},
};
use crate::wallets::Cue;
use thistle_lab::trace::Action;

/// A rollback restores a copy that is this old, or half as old as the run if that is less.
const OLD_DISK_AGE: Duration = Duration::from_secs(10);
/// Payments are given up when none has moved for this long. It outlasts an eviction.
const STALL_LIMIT: Duration = Duration::from_secs(120);
/// The same once a lost provider has frozen cells for good, if no eviction is left that could free a payment,
/// and those cells can be what each is waiting for.
const FROZEN_LIMIT: Duration = Duration::from_secs(15);
pub const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
/// How long a handover that is under way at the end may delay the last checks.
const SETTLE_LIMIT: Duration = Duration::from_secs(30);
const UNSETTLED_SHOWN: usize = 5;

pub struct Director<'a> {
    game: &'a Game,
    beyond_premise: bool,
    /// A lost provider has left cells that can never reopen, so the fleet will never be at rest.
    has_frozen_cells: bool,
    next_progress: Time,
    last_tally: Tally,
    stage_ends: Sender<StageEnd>,
    blows: Vec<Blow>,
    marks: Vec<Mark>,
    series: Vec<Flow>,
}

enum Step<'a> {
    CopyDisks(&'a Action),
    Strike(&'a Action),
    BeginStage,
}

fn are_all_excused(game: &Game) -> bool {
    let (excuses, score) = (Excuses::of(game), game.score());
    score.unfinished().all(|it| !score.is_owed(&game.trace, it) || excuses.cover(game, &score, it))
}

impl<'a> Director<'a> {
    /// `nodes` is what they had used before the first wallet opened.
    pub fn new(
        game: &'a Game,
        beyond_premise: bool,
        nodes: Usage,
        stage_ends: Sender<StageEnd>,
    ) -> Self {
        Self {
            game,
            beyond_premise,
            has_frozen_cells: false,
            next_progress: game.start + PROGRESS_PERIOD,
            last_tally: Tally::take(game),
            stage_ends,
            blows: Vec::new(),
            marks: vec![Mark { tally: Tally::take(game), nodes }],
            series: Vec::new(),
        }
    }

    /// Returns once the trace has been played and its payments have finished or stalled.
    pub fn play(&mut self) {
        let (game, trace) = (self.game, &self.game.trace);
        let rollbacks = trace.faults.iter().filter(|action| action.kind == FaultKind::Rollback);
        let mut steps: Vec<(Duration, Step)> = rollbacks
            .map(|action| (action.at - OLD_DISK_AGE.min(action.at / 2), Step::CopyDisks(action)))
            .collect();
        steps.extend(trace.stages.iter().map(|(at, _)| (*at, Step::BeginStage)));
        steps.extend(trace.faults.iter().map(|action| (action.at, Step::Strike(action))));
        steps.sort_by_key(|(at, _)| *at);
        // A rollback's victim is chosen ahead, so the premise may have no room for it at its time.
        let mut owed: Vec<&Action> = Vec::new();
        for (at, step) in steps {
            self.wait_until(game.start + at);
            match step {
                _ if game.is_cut_short() || game.limit.has_passed() => break,
                Step::CopyDisks(action) => {
                    _ = game
                        .failures
                        .unless_failed("copying disks", game.fleet.copy_disks(action.fraction))
                }
                Step::Strike(action) if action.kind == FaultKind::Rollback => owed.push(action),
                Step::Strike(action) => _ = self.strike(action),
                Step::BeginStage => self.mark(),
            }
            for action in std::mem::take(&mut owed) {
                owed.extend((self.strike(action) == 0).then_some(action));
            }
        }
        let ends = [
            trace.payments.last().map(|it| it.at),
            trace.double_spends.last().map(|it| it.at + it.gap),
        ];
        let ends =
            ends.into_iter().flatten().chain(trace.floods.iter().map(|it| it.at + it.length));
        self.wait_until(game.start + ends.max().unwrap_or_default());
        if self.beyond_premise || game.is_cut_short() {
            self.undo(|_| true);
        }
        if game.failures.unless_failed("ending the lies", game.fleet.end_lies()) == Some(true) {
            game.note(
                "a machine was destroyed, so the liars worked from the trace's end on".to_owned(),
            );
        }
        let (ended, limit) = (now(), STALL_LIMIT.min(game.patience));
        let has_frozen_cells = trace.provider.is_some() && game.fleet.has_stalled_groups();
        self.has_frozen_cells = has_frozen_cells;
        let (mut last_look, mut threads_lost) = (ended, 0);
        self.wait_while(|| {
            if game.score().lost_threads.len() > threads_lost {
                let mut score = game.score();
                threads_lost = score.lost_threads.len();
                score.mark_lost(trace, &game.cast);
            }
            if has_frozen_cells && game.fleet.awaits_evictions() {
                last_look = now();
            }
            let quiet = now() - game.score().last_progress.max(ended);
            if has_frozen_cells && quiet.min(now() - last_look) >= FROZEN_LIMIT {
                if are_all_excused(game) {
                    return false;
                }
                last_look = now();
            }
            let score = game.score();
            // Looking at every payment takes the lock for long, so not while many are moving.
            let is_flowing = score.finished < score.payments.len() && quiet < POLL_PERIOD * 25;
            is_flowing || (quiet < limit && score.is_waiting(trace))
        });
        if trace.has_phones {
            // What the last phones log and clear belongs on the bill.
            self.wait_until(now() + LINGER);
            game.troupe.cue_all(|| Cue::PutAway);
            self.wait_while(|| {
                let score = game.score();
                score.threads_put_away + score.lost_threads.len() < game.troupe.threads()
            });
        }
        self.mark();
    }

    /// Notes the counts, and what nodes and wallets have used.
    fn mark(&mut self) {
        let game = self.game;
        game.troupe.cue_all(|| Cue::Measure);
        let tally = Tally::take(game);
        let nodes = game.failures.unless_failed("measuring the nodes", game.fleet.usage());
        let nodes = nodes.unwrap_or_else(|| self.marks[self.marks.len() - 1].nodes.clone());
        self.marks.push(Mark { tally, nodes });
        if self.marks.len() > 2 {
            let (marks, series, blows) =
                (self.marks.clone(), self.series.clone(), self.blows.clone());
            _ = self.stage_ends.send(StageEnd { marks, series, blows });
        }
    }

    /// Heals what is still cut, and waits until every burn and repair has been timed.
    pub fn await_probes(&mut self) {
        let game = self.game;
        self.undo(|kind| kind == FaultKind::Heal);
        game.is_ending.store(true, Ordering::SeqCst);
        let probes = || game.probes.load(Ordering::SeqCst);
        self.wait_while(|| probes() > 0 && !game.witnesses.iter().any(|it| it.is_closed()));
        if game.limit.has_passed() {
            game.failures
                .add(format!("the run passed its limit, with {} probes under way", probes()));
        }
        let deadline = now() + SETTLE_LIMIT.min(game.patience);
        if !self.has_frozen_cells {
            self.wait_while(|| !game.fleet.is_settled() && now() < deadline);
        }
        game.fleet
            .unsettled()
            .into_iter()
            .take(UNSETTLED_SHOWN)
            .for_each(|flaw| game.note(format!("at the end, {flaw}")));
    }

    /// The faults as they struck, the marks and the series.
    pub fn leave(self) -> (Vec<Blow>, Vec<Mark>, Vec<Flow>) {
        (self.blows, self.marks, self.series)
    }

    fn undo(&mut self, is_wanted: impl Fn(FaultKind) -> bool) {
        for kind in self.game.fleet.undoings().into_iter().filter(|kind| is_wanted(*kind)) {
            self.game
                .note(format!("the trace left a fault standing, so the run ended with a {kind:?}"));
            self.strike(&Action { at: Duration::ZERO, kind, fraction: 0.0, machines: 0 });
        }
    }

    /// Returns how many nodes it struck.
    fn strike(&mut self, &Action { kind, fraction, machines, .. }: &Action) -> usize {
        let (game, before) = (self.game, (now(), self.game.fleet.roster()));
        let struck = match machines {
            0 => game.fleet.fault(kind, fraction),
            count => game.fleet.strike_machines(kind, count),
        };
        let Some(struck) = game.failures.unless_failed(&format!("a {kind:?}"), struck) else {
            return 0;
        };
        self.update_seeds();
        game.troupe.set_conditions(&game.fleet.conditions());
        let count = struck.nodes.len();
        self.follow_up(kind, struck, before, machines > 0);
        count
    }

    fn update_seeds(&self) {
        let seeds = self.game.fleet.current_network().seeds;
        *self.game.seeds() = seeds;
    }

    fn follow_up(
        &mut self,
        kind: FaultKind,
        Struck { nodes, wanted, broken_groups }: Struck,
        (at, roster_before): (Time, Arc<Roster>),
        is_site: bool,
    ) {
        let (game, groups_beyond_premise) = (self.game, broken_groups.len());
        let (count, seconds) = (nodes.len(), (at - game.start).as_millis() as f64 / 1000.0);
        let place = if is_site { " of a whole site" } else { "" };
        eprintln!(
            "{seconds:6.1} s  {kind:?}{place}: {count} nodes, {groups_beyond_premise} groups beyond the premise"
        );
        self.blows.push(Blow { at_s: seconds, kind, is_site, nodes: count, groups_beyond_premise });
        game.breaches.lock().expect("no holder panics").add(
            now(),
            game.fleet.roster(),
            &broken_groups,
        );
        self.note_breaches();
        if count < wanted {
            game.note(format!(
                "{kind:?} at {seconds:.1} s struck {count} nodes, not {wanted}: no more qualified"
            ));
        }
        let is_cut = game.fleet.is_partitioned()
            || (self.beyond_premise && !game.fleet.undoings().is_empty());
        let mut healed = game.healed.lock().expect("no holder panics");
        *healed = if is_cut { None } else { healed.or(Some(at)) };
        if count > 0 && kind != FaultKind::Lie {
            game.begin_probe();
            game.send_errand(Errand::TimeRepair(Change {
                kind,
                nodes,
                is_site,
                at,
                roster_before,
            }));
        }
        if is_site && !kind.is_undoing() {
            game.begin_probe();
            game.send_errand(Errand::TimeStalls(at, broken_groups));
        }
    }

    fn wait_until(&mut self, time: Time) {
        let game = self.game;
        self.wait_while(|| now() + POLL_PERIOD < time && !game.is_cut_short());
        thread::sleep(POLL_PERIOD.min(time - now()));
    }

    /// The run's limit ends every wait, and so does the end of the wallets.
    fn wait_while(&mut self, mut is_waiting: impl FnMut() -> bool) {
        let game = self.game;
        while is_waiting()
            && !game.limit.has_passed()
            && !game.witnesses.iter().all(|it| it.is_closed())
        {
            thread::sleep(POLL_PERIOD);
            self.update_seeds();
            for (kind, struck) in game.fleet.take_outages() {
                self.follow_up(kind, struck, (now(), game.fleet.roster()), true);
            }
            if now() >= self.next_progress {
                self.next_progress = now() + PROGRESS_PERIOD;
                game.fleet.forget_recovered_groups();
                self.show_progress();
                self.note_breaches();
            }
        }
    }

    /// Evictions draw further faulty members into groups, long after the fault. Other groups recover.
    fn note_breaches(&self) {
        let game = self.game;
        let still_open = |open: &[Position]| game.fleet.beyond_premise_among(open);
        game.breaches.lock().expect("no holder panics").close(now(), still_open);
        if game.trace.provider.is_some() {
            let (share, addresses) = game.fleet.cells_beyond_premise();
            Survey::of(game).beyond_premise.push((now(), share));
            game.breaches.lock().expect("no holder panics").add(
                now(),
                game.fleet.roster(),
                &addresses,
            );
        }
    }

    fn show_progress(&mut self) {
        let (game, tally) = (self.game, Tally::take(self.game));
        let (finished, recent) = {
            let mut score = game.score();
            (score.finished, std::mem::take(&mut score.recent))
        };
        let flow =
            tally.flow_since(&std::mem::replace(&mut self.last_tally, tally), game.start, recent);
        let unsettled = game.fleet.unsettled();
        if flow.final_ms.is_none() {
            unsettled.iter().take(UNSETTLED_SHOWN).for_each(|flaw| eprintln!("          {flaw}"));
        }
        let behind = Some(game.troupe.history_behind()).filter(|parts| *parts > 0);
        let behind = behind.map(|parts| format!(", {parts} parts of the history to come"));
        let waits = flow
            .final_ms
            .map(|it| format!(", p50 {:.0} p99 {:.0} max {:.0} ms", it.p50, it.p99, it.max));
        eprintln!(
            "{:6.1} s  {finished} final, {} waiting{}; {} spends, {} members, {} unsettled, {} probes{}",
            (tally.at - game.start).as_secs_f64(),
            flow.backlog,
            waits.unwrap_or_default(),
            tally.spends,
            game.fleet.roster().live().len(),
            unsettled.len(),
            game.probes.load(Ordering::SeqCst),
            behind.unwrap_or_default(),
        );
        if !game.is_ending.load(Ordering::SeqCst) {
            self.series.push(flow);
        }
    }
}
