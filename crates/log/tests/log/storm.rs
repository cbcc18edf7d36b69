//! Three copies and a reader under random faults. `THISTLE_LOG_SEEDS=100..5000` runs other seeds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_client::Task;
use thistle_liar::{Plot, Tactic};
use thistle_log::{Appending, Error, Log, Outcome, Reading};
use thistle_protocol::Request;
use thistle_ticket::Admission;
use thistle_world::{Filter, Id, Links, Plan, Purse, Verdict, World};

use crate::stage::{Clock, Copy, Disk, EPOCH_MS, entry, judge, millis, stop_copying, world};

const EVENTS: usize = 150;
const WRITERS: usize = 3;
const CLOCKS: [Clock; 5] =
    [|ms| EPOCH_MS + ms, |ms| EPOCH_MS + ms, |ms| EPOCH_MS + ms + 2500, |_| EPOCH_MS, |ms| ms];

fn number(entry: &[u8]) -> u64 {
    u64::from_le_bytes(entry[..8].try_into().unwrap())
}

/// What the copies have been told, and what must follow from it.
#[derive(Default)]
struct Oracle {
    /// The longest sequence that any copy has folded.
    truth: Vec<Vec<u8>>,
    /// Each entry, and the run that appended it.
    appended: BTreeMap<u64, (usize, Vec<u8>)>,
    /// For each run, its last entry in the log.
    last_of_run: BTreeMap<usize, u64>,
    /// Entries that were withdrawn, or whose run was dead when a confirmation left them out.
    barred: BTreeSet<u64>,
    dead_runs: BTreeSet<usize>,
    /// How often each thing happened, to show that the storm gets there.
    counts: BTreeMap<&'static str, u64>,
}

impl Oracle {
    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn fold(&mut self, first: u64, entries: &[Vec<u8>]) {
        for (index, entry) in (first as usize..).zip(entries) {
            if let Some(known) = self.truth.get(index) {
                assert!(known == entry, "the copies differ at entry {index}");
                continue;
            }
            let (number, (run, appended)) = (number(entry), &self.appended[&number(entry)]);
            assert!(entry == appended, "an entry was changed");
            assert!(!self.barred.contains(&number), "a withdrawn or stranded entry is in the log");
            let last = self.last_of_run.insert(*run, number);
            assert!(last < Some(number), "an entry was repeated, or is out of order");
            self.truth.push(entry.clone());
            self.count("entries");
        }
    }

    fn end(&mut self, number: u64, outcome: Outcome, disk: &Disk) {
        let has = |entries: &[Vec<u8>]| entries.iter().rev().any(|it| self::number(it) == number);
        if outcome == Outcome::Decided {
            return assert!(has(&disk.entries), "a decided entry was not folded");
        }
        assert!(!has(&self.truth), "a withdrawn or stranded entry is in the log");
        self.barred.insert(number);
        self.count("withdrawn");
    }

    /// `known` entries had been folded somewhere when the reading began.
    fn read(&mut self, known: usize, reading: &Reading, disk: &Disk) {
        let seen = disk.entries.iter().chain(&reading.open).take(known);
        assert!(seen.eq(&self.truth[..known]), "a reading missed an entry");
        self.count(if reading.open.is_empty() { "readings" } else { "open readings" });
    }

    /// The runs in `dead` had ended when the confirmation began.
    fn confirm(&mut self, known: usize, dead: &BTreeSet<usize>, disk: &Disk) {
        assert!(disk.entries.len() >= known, "a confirmation missed an entry");
        let folded = BTreeSet::from_iter(disk.entries.iter().map(|entry| number(entry)));
        let stranded = self
            .appended
            .iter()
            .filter(|(it, (run, _))| dead.contains(run) && !folded.contains(it));
        self.barred.extend(stranded.map(|(number, _)| *number));
        assert!(
            self.truth.iter().all(|it| !self.barred.contains(&number(it))),
            "a stranded entry came back"
        );
        self.count("confirmations");
    }
}

struct Actor {
    copy: Copy,
    run: usize,
    backup: Disk,
    appendings: Vec<Appending>,
    tasks: Vec<Task<()>>,
    /// What befalls its requests.
    fault: Option<Filter>,
}

struct Storm {
    world: World,
    random: ChaCha8Rng,
    oracle: Rc<RefCell<Oracle>>,
    actors: Vec<Actor>,
    runs: usize,
    stall: Option<Filter>,
    no_copying: Option<Filter>,
    joiners: Vec<(Id, Admission)>,
    leavers: Vec<Id>,
    /// The honest founders that stay, and those of them that are to die before a sync.
    steady: Vec<Id>,
    shaken: BTreeSet<Id>,
    /// Two entries in three are traceable, and most runs append to heads.
    is_terse: bool,
}

impl Storm {
    fn new(seed: u64, is_terse: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (faults, spare) = (random.random_range(1..=2), random.random_range(0..8));
        let (nodes, outputs) = (3 * usize::from(faults) + 1 + spare, Purse::outputs(2));
        let mut world = world(Plan { seed, nodes, faults, outputs, ..Plan::default() });
        let (mut nodes, buyer) = (world.nodes(), world.add_client());
        let mut joiners = Vec::new();
        for purse in 0..random.random_range(0..=2) {
            let (node, ticket) = world.buy_ticket(buyer, world.purse(purse));
            joiners.push((node, world.finish(ticket)));
        }
        nodes.shuffle(&mut random);
        let liars = nodes.split_off(nodes.len() - usize::from(faults));
        let colluders = liars.iter().map(|liar| world.secret(*liar).clone()).collect();
        let tactics = match random.random_range(0..4) {
            0 => [Tactic::ALL.as_slice(), &[Tactic::Replay; 8]].concat(),
            1 => vec![Tactic::Deny],
            _ => vec![Tactic::Replay],
        };
        let plot = Plot { seed, colluders, tactics, junk: 0 };
        liars.into_iter().for_each(|liar| world.corrupt(liar, plot.clone()));
        let (steady, shaken) = (nodes.split_off(spare.min(2)), BTreeSet::new());

        let oracle = Rc::<RefCell<Oracle>>::default();
        let mut actor = |run| {
            let writer = if is_terse { Copy::appender } else { Copy::new };
            let copy = if run < WRITERS { writer(&mut world) } else { Copy::watcher(&mut world) };
            let oracle = Rc::clone(&oracle);
            copy.observe(move |first, entries| oracle.borrow_mut().fold(first, entries));
            let (backup, appendings, tasks, fault) = Default::default();
            Actor { copy, run, backup, appendings, tasks, fault }
        };
        let actors = Vec::from_iter((0..=WRITERS).map(&mut actor));
        let (stall, no_copying, runs, leavers) = (None, None, WRITERS + 1, nodes);
        Self {
            world,
            random,
            oracle,
            actors,
            runs,
            stall,
            no_copying,
            joiners,
            leavers,
            steady,
            shaken,
            is_terse,
        }
    }

    fn event(&mut self) {
        let (writer, anyone) =
            (self.random.random_range(0..WRITERS), self.random.random_range(0..=WRITERS));
        match self.random.random_range(0..100) {
            0..30 => (0..self.random.random_range(1..4)).for_each(|_| self.append(writer)),
            30..38 => self.actors[writer].appendings.pop().iter().for_each(Appending::withdraw),
            38..54 => self.read(anyone),
            54..59 => self.confirm(writer),
            59..68 => self.kill(anyone),
            68..71 => {
                let actor = &mut self.actors[anyone];
                actor.backup = actor.copy.disk.borrow().clone();
            }
            71..86 => self.hinder(anyone),
            86..90 => self.stall(),
            90..93 => match self.no_copying.take() {
                Some(filter) => self.world.lift(filter),
                None => self.no_copying = Some(stop_copying(&mut self.world)),
            },
            93..96 => {
                let delay = millis(*[1, 10, 60].choose(&mut self.random).unwrap());
                let loss = *[0.0, 0.02, 0.15].choose(&mut self.random).unwrap();
                self.world.set_links(Links { delay, jitter: delay * 2, loss, duplication: 0.02 });
            }
            96..98 => self
                .joiners
                .pop()
                .into_iter()
                .for_each(|(node, ticket)| self.world.start_with(node, ticket)),
            _ => self.leavers.pop().into_iter().for_each(|node| self.world.retire(node)),
        }
        let most = *[3, 30, 300, 1500].choose(&mut self.random).unwrap();
        self.world.run_for(millis(self.random.random_range(0..most)));
    }

    /// Cuts a node's power, now or before its next sync. Those that have died return.
    fn shake(&mut self) {
        for node in self.world.nodes() {
            if !self.world.is_running(node) && self.shaken.remove(&node) {
                self.world.restart(node);
            }
        }
        let node = *self.steady.choose(&mut self.random).unwrap();
        match self.random.random_range(0..12) {
            0 => self.world.restart(node),
            1 if self.shaken.insert(node) => self.world.crash_before_commit(node),
            _ => {}
        }
    }

    /// Now and then one writer is busy, and its pages lag. The next event meets its long heads under way.
    fn rush(&mut self) {
        if self.random.random_range(0..12) > 0 {
            return;
        }
        let writer = self.random.random_range(0..WRITERS);
        let (from, lag) = (self.actors[writer].copy.id, millis(self.random.random_range(0..600)));
        let lagging = judge(&mut self.world, move |sent| {
            if sent.from == from && sent.home.is_none() {
                Verdict::Delay(lag)
            } else {
                Verdict::Pass
            }
        });
        for number in 0..self.random.random_range(20..80) {
            self.append_up_to(writer, 1400);
            if number % 16 == 15 {
                self.read(writer);
            }
            self.world.run_for(millis(10));
        }
        self.world.lift(lagging);
        if self.random.random() {
            self.kill(writer);
        }
    }

    fn append(&mut self, index: usize) {
        let most = *[50, 50, 700, 700, 700, 5000, 40_000].choose(&mut self.random).unwrap();
        self.append_up_to(index, most);
    }

    fn append_up_to(&mut self, index: usize, most: usize) {
        let (actor, oracle) = (&mut self.actors[index], Rc::clone(&self.oracle));
        let number = oracle.borrow().appended.len() as u64;
        let entry = entry(number, self.random.random_range(0..most));
        oracle.borrow_mut().appended.insert(number, (actor.run, entry.clone()));
        let is_traceable = self.is_terse && !number.is_multiple_of(3);
        let append = if is_traceable { Log::append_traceable } else { Log::append };
        let (appending, disk) =
            (append(&actor.copy.log, entry).unwrap(), Rc::clone(&actor.copy.disk));
        actor.appendings.push(appending.clone());
        actor.tasks.push(self.world.spawn(actor.copy.id, async move {
            let outcome = appending.outcome().await.unwrap();
            oracle.borrow_mut().end(number, outcome, &disk.borrow());
        }));
    }

    fn read(&mut self, index: usize) {
        let (Copy { id, log, disk, .. }, oracle) =
            (self.actors[index].copy.clone(), Rc::clone(&self.oracle));
        self.actors[index].tasks.push(self.world.spawn(id, async move {
            let known = oracle.borrow().truth.len();
            match log.read().await {
                Ok(reading) => oracle.borrow_mut().read(known, &reading, &disk.borrow()),
                Err(error) => assert_eq!(error, Error::Unavailable),
            }
        }));
    }

    fn confirm(&mut self, index: usize) {
        let (Copy { id, log, disk, .. }, oracle) =
            (self.actors[index].copy.clone(), Rc::clone(&self.oracle));
        self.actors[index].tasks.push(self.world.spawn(id, async move {
            let (known, dead) = (oracle.borrow().truth.len(), oracle.borrow().dead_runs.clone());
            match log.confirm().await {
                Ok(()) => oracle.borrow_mut().confirm(known, &dead, &disk.borrow()),
                Err(error) => assert_eq!(error, Error::Unavailable),
            }
        }));
    }

    /// Starts a copy again, on its disk, its backup or nothing, and with any clock.
    fn kill(&mut self, index: usize) {
        let actor = &mut self.actors[index];
        assert_eq!(actor.copy.end.take(), None, "a copy stopped");
        match self.random.random_range(0..8) {
            0 => drop(actor.copy.disk.take()),
            1 | 2 => drop(actor.copy.disk.replace(actor.backup.clone())),
            _ => {}
        }
        self.restart(index);
    }

    fn restart(&mut self, index: usize) {
        let actor = &mut self.actors[index];
        actor.copy.clock.set(*CLOCKS.choose(&mut self.random).unwrap());
        actor.copy.appends = self.is_terse && !self.runs.is_multiple_of(4);
        actor.copy.restart(&mut self.world);
        self.oracle.borrow_mut().dead_runs.insert(actor.run);
        (actor.run, actor.appendings, actor.tasks) = (self.runs, Vec::new(), Vec::new());
        self.runs += 1;
    }

    /// If a copy has the turn, all writers start again on its disk, and send its advance at about the same time.
    fn multiply(&mut self) {
        let Some((advance, disk)) = self.actors.iter().find_map(|Actor { copy, .. }| {
            Some((copy.log.sign_advance(&self.world.client(copy.id))?, copy.disk.borrow().clone()))
        }) else {
            return;
        };
        let mut writers = Vec::from_iter(0..WRITERS);
        writers.shuffle(&mut self.random);
        for &index in &writers {
            assert_eq!(self.actors[index].copy.end.take(), None, "a copy stopped");
            self.actors[index].copy.disk.replace(disk.clone());
            self.restart(index);
        }
        for &index in &writers {
            let copy = &self.actors[index].copy;
            copy.log.take_advance(advance.clone().send(&self.world.client(copy.id)));
            self.world.run_for(millis(*[0, 0, 5, 50, 500].choose(&mut self.random).unwrap()));
        }
        writers.into_iter().for_each(|index| self.append(index));
    }

    fn forbid_shared_ballots(&mut self) {
        let mut writers = BTreeMap::new();
        judge(&mut self.world, move |sent| {
            if let (Request::Accept { proposal, .. }, Some(_)) = (sent.request, sent.home) {
                let writer = *writers.entry(proposal.ballot).or_insert(sent.from);
                assert_eq!(writer, sent.from, "two leaders shared a ballot");
            }
            Verdict::Pass
        });
    }

    /// Lets a copy's requests reach only some members. Its heads fare worst, so that many are stranded.
    fn hinder(&mut self, index: usize) {
        self.actors[index].fault.take().into_iter().for_each(|filter| self.world.lift(filter));
        let (from, random) = (self.actors[index].copy.id, &mut self.random);
        let shares = [[1.0, 1.0], [0.8, 0.8], [1.0, 0.2], [0.9, 0.5]].choose(random).unwrap();
        let mut verdicts = BTreeMap::new();
        for node in self.world.nodes() {
            for (home, is_accept) in (0..3).flat_map(|home| [(home, false), (home, true)]) {
                let verdict = match random.random_range(0..4) {
                    _ if random.random_bool(shares[usize::from(is_accept)]) => Verdict::Pass,
                    0 => Verdict::Delay(millis(random.random_range(0..4000))),
                    _ => Verdict::Drop,
                };
                verdicts.insert((node, Some(home), is_accept), verdict);
            }
        }
        self.actors[index].fault = Some(judge(&mut self.world, move |sent| {
            let verdict = verdicts.get(&(sent.to, sent.home, sent.is_accept()));
            *verdict.filter(|_| sent.from == from).unwrap_or(&Verdict::Pass)
        }));
    }

    /// Stalls none, one or two of the quarters.
    fn stall(&mut self) {
        let count = *[0, 0, 1, 1, 2].choose(&mut self.random).unwrap();
        self.stall_quarters(count);
    }

    fn stall_quarters(&mut self, count: usize) {
        self.stall.take().into_iter().for_each(|filter| self.world.lift(filter));
        let stalled = Vec::from_iter([0, 1, 2, 3].sample(&mut self.random, count).copied());
        self.stall = Some(judge(&mut self.world, move |sent| {
            if stalled.contains(&sent.quarter()) { Verdict::Drop } else { Verdict::Pass }
        }));
    }

    /// One quarter stays dead and the liars stay, yet all that was begun must end, and all must agree.
    fn aftermath(&mut self) {
        let faults = self.actors.iter_mut().filter_map(|actor| actor.fault.take());
        faults.chain(self.no_copying.take()).for_each(|filter| self.world.lift(filter));
        self.world.set_links(Links::default());
        for node in std::mem::take(&mut self.shaken) {
            self.world.spare(node);
            self.world.restart(node);
        }
        self.stall_quarters(1);
        // A traceable entry may stay open for a reader, so the last are plain.
        self.is_terse = false;
        (0..WRITERS).for_each(|writer| self.append(writer));
        let mut tasks = Vec::from_iter(self.actors.iter().flat_map(|actor| &actor.tasks));
        let has_ended = self.world.run_until(millis(60_000), |_| {
            while tasks.pop_if(|task| task.is_finished()).is_some() {}
            tasks.is_empty()
        });
        assert!(has_ended, "no progress");
        self.world.run_for(millis(2000));
        self.actors[WRITERS].copy.disk.take();
        self.actors[WRITERS].copy.restart(&mut self.world);
        for Actor { copy, .. } in &self.actors {
            assert_eq!(copy.read(&mut self.world), Ok(Reading::default()), "no progress");
            assert!(copy.entries() == self.oracle.borrow().truth, "a reading missed an entry");
        }
    }
}

fn blow(
    seeds: impl Iterator<Item = u64>,
    is_terse: bool,
    event: fn(&mut Storm),
) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for seed in seeds {
        println!("seed {seed}");
        let mut storm = Storm::new(seed, is_terse);
        storm.forbid_shared_ballots();
        (0..EVENTS).for_each(|_| event(&mut storm));
        storm.aftermath();
        for (what, count) in &storm.oracle.borrow().counts {
            *counts.entry(*what).or_default() += count;
        }
    }
    counts
}

#[test]
fn copies_agree_through_a_storm() {
    weather(false, Storm::event);
}

#[test]
fn copies_that_append_traceable_entries_agree_through_a_storm() {
    weather(true, Storm::event);
}

#[test]
fn and_through_a_storm_in_which_members_lose_their_power() {
    weather(true, |storm| {
        storm.shake();
        storm.event();
    });
}

#[test]
fn and_through_a_storm_in_which_copies_of_a_folder_send_one_advance() {
    weather(true, |storm| {
        storm.shake();
        if storm.random.random_ratio(1, 6) {
            storm.multiply();
        }
        storm.event();
    });
}

#[test]
fn and_through_a_storm_in_which_leaders_are_busy() {
    weather(true, |storm| {
        storm.shake();
        storm.rush();
        storm.event();
    });
}

fn weather(is_terse: bool, event: fn(&mut Storm)) {
    let seeds = std::env::var("THISTLE_LOG_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").expect("THISTLE_LOG_SEEDS is FIRST..END");
    let counts = blow(first.parse().unwrap()..end.parse().unwrap(), is_terse, event);
    println!("{counts:?}");
    assert_eq!(counts.len(), 5, "the storm is too mild or too wild to check everything");
}
