//! Runs and cancels of several copies, interleaved step by step over the real fold, with rows that are
//! often equal. A run that gets no further step is killed, and one that gets it late was paused.

use std::collections::{HashMap, HashSet, VecDeque};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use thistle_money::Amount;

use super::fold_tests::{books, cancel, take};
use super::objection::Objection;
use super::past::Past;
use super::plan::{File, Plan};
use super::register::{Book, Record};
use super::rows::Row;
use super::rules::{self, Leave};
use super::tests::{NETWORK, address};
use crate::StopsHeard;
use crate::books::Books;
use crate::order::Life;

const PEOPLE: u8 = 2;
/// Somebody who was missed.
const LATE: u8 = PEOPLE;

/// A person, an amount and a memo.
type Line = (u8, u64, &'static str);

#[derive(Clone, Debug)]
struct Command {
    month: usize,
    id: String,
    lines: Vec<Line>,
    leave: Leave,
}

enum Step {
    Plan,
    Append(Book),
    Send(String, Vec<Row>),
    /// With the ids of all its batches.
    Exit(Vec<String>),
}

struct Run {
    command: Command,
    steps: VecDeque<Step>,
    began: StopsHeard,
}

struct World {
    rows_per_batch: usize,
    books: Books,
    now: u64,
    /// How many rows each person has got for each month.
    got: HashMap<(usize, u8), usize>,
    /// The names that were cancelled, and that no run has been started for since.
    stopped: HashSet<String>,
    last_booker: Option<Command>,
}

fn row((line, (person, units, memo)): (u64, &Line)) -> Row {
    let (address, amount, memo) = (address(*person), Amount(*units), (*memo).to_owned());
    Row { line, address, amount, memo }
}

fn name_of(month: usize, suffix: &str) -> String {
    format!("{}-{:02}{suffix}", 2027 + month / 12, month % 12 + 1)
}

fn count(lines: &[Line], person: u8) -> usize {
    lines.iter().filter(|line| line.0 == person).count()
}

impl World {
    fn start(&mut self, command: Command) -> Run {
        self.stopped.remove(&command.id);
        Run { command, steps: [Step::Plan].into(), began: self.books.stops_heard().unwrap() }
    }

    fn plan(&self, command: &Command, began: StopsHeard) -> Result<VecDeque<Step>, Objection> {
        let Command { id, lines, leave, .. } = command;
        let rows: Vec<_> = (2..).zip(lines).map(row).collect();
        let mut file = File::new(&rows, Some(id));
        file.rows_per_batch = self.rows_per_batch;
        let past = Past::load(&self.books, NETWORK, Some(id)).unwrap();
        let plan = Plan::new(&file, &past);
        let rivals = rules::check(&file, &plan, &past, *leave)?;
        if self.books.standing(&plan.payout).unwrap().heard > Some(began) {
            return Err(Objection::Cancelled(plan.payout));
        }
        if let Some(book) = plan.entry(&past, &rivals, self.books.seen_by(&plan.payout).unwrap()) {
            return Ok([Step::Append(book), Step::Plan].into());
        }
        let mut steps = VecDeque::new();
        for batch in plan.unpaid().filter(|it| it.is_whole()) {
            let rows = batch.present().map(|(_, row)| row.clone());
            steps.push_back(Step::Send(batch.booking.id.clone(), rows.collect()));
        }
        steps.push_back(Step::Exit(plan.batches.into_iter().map(|it| it.booking.id).collect()));
        Ok(steps)
    }

    fn step(&mut self, run: &mut Run) {
        let month = run.command.month;
        match run.steps.pop_front() {
            None => {}
            Some(Step::Plan) => run.steps = self.plan(&run.command, run.began).unwrap_or_default(),
            Some(Step::Append(book)) => {
                let seen = self.books.seen_by(&book.payout).unwrap();
                // The log may repeat an entry.
                for _ in 0..2 {
                    self.books.fold_payout(Record::Book(book.clone())).unwrap();
                }
                if self.books.seen_by(&book.payout).unwrap() != seen {
                    self.last_booker = Some(run.command.clone());
                }
            }
            Some(Step::Send(id, _)) if self.books.is_taken(&id).unwrap() => {}
            Some(Step::Send(id, _)) if !self.books.admits_order(&id, Life::FIRST).unwrap() => {
                run.steps.retain(|step| !matches!(step, Step::Exit(_)));
            }
            Some(Step::Send(id, rows)) => {
                assert!(!self.stopped.contains(&run.command.id), "it paid after a cancel");
                take(&mut self.books, &id);
                for row in rows {
                    let person = (0..=LATE).find(|it| address(*it) == row.address).unwrap();
                    *self.got.entry((month, person)).or_default() += 1;
                }
            }
            Some(Step::Exit(ids)) => {
                // Nobody knows which of several equal rows a cut file has kept.
                assert!(
                    ids.iter().all(|id| self.books.is_taken(id).unwrap()),
                    "exit 0, unfinished"
                );
                for person in 0..=LATE {
                    let got = self.got.get(&(month, person)).copied().unwrap_or(0);
                    assert!(got >= count(&run.command.lines, person), "exit 0, with rows unpaid");
                }
                self.books.fold_payout(Record::Reported(ids)).unwrap();
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Event {
    NextMonth,
    /// Somebody who was missed last month is paid from a file of their own.
    FixLastMonth,
    /// A run's steps. It is counted from the latest.
    Advance(usize, usize),
    Start {
        name: usize,
        kept: u8,
        edit: Option<usize>,
        is_late: bool,
        takes_over: bool,
    },
    Repeat(usize),
    Cancel(usize),
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let kept = prop_oneof![Just(u8::MAX), any::<u8>()];
    let edit = prop::option::weighted(0.3, 0..6usize);
    let start = (0..6usize, kept, edit, prop::bool::weighted(0.2), any::<bool>()).prop_map(
        |(name, kept, edit, is_late, takes_over)| Event::Start {
            name,
            kept,
            edit,
            is_late,
            takes_over,
        },
    );
    let event = prop_oneof![
        1 => Just(Event::NextMonth),
        1 => Just(Event::FixLastMonth),
        5 => start,
        2 => (0..4usize).prop_map(Event::Repeat),
        1 => (0..4usize).prop_map(Event::Cancel),
        8 => (0..1usize, 1..12usize).prop_map(|(run, steps)| Event::Advance(run, steps)),
        4 => (0..4usize, 1..6usize).prop_map(|(run, steps)| Event::Advance(run, steps)),
    ];
    prop::collection::vec(event, 1..60)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(8000) })]

    #[test]
    fn no_race_pays_a_row_twice_or_reports_an_unpaid_one_as_paid(
        sheet in prop::collection::vec((0..PEOPLE, 1..3u64, prop::sample::select(vec!["", "a", "b"])), 1..7),
        rows_per_batch in 1..3usize,
        events in events(),
    ) {
        let (got, stopped) = Default::default();
        let mut world = World { rows_per_batch, books: books(), now: 0, got, stopped, last_booker: None };
        let (mut runs, mut month) = (Vec::<Run>::new(), 10);
        for event in events {
            world.now += 1;
            match event {
                // Nothing tells a payout that begins late from the next month's.
                Event::NextMonth => {
                    runs.retain(|run| matches!(run.steps.front(), Some(Step::Send(..))));
                    month += 1;
                }
                Event::FixLastMonth => {
                    let (id, lines) = (name_of(month - 1, "-fix"), vec![(LATE, 5, "")]);
                    let mut run = world.start(Command { month: month - 1, id, lines, leave: Leave::default() });
                    while !run.steps.is_empty() {
                        world.step(&mut run);
                    }
                }
                Event::Advance(back, steps) => {
                    if let Some(run) = runs.iter_mut().nth_back(back) {
                        (0..steps).for_each(|_| world.step(run));
                    }
                }
                Event::Repeat(back) => {
                    let command = runs.iter().nth_back(back).map(|run| run.command.clone());
                    runs.extend(command.map(|it| world.start(it)));
                }
                Event::Cancel(back) => {
                    if let Some(name) = runs.iter().nth_back(back).map(|run| run.command.id.clone()) {
                        cancel(&mut world.books, &name, world.now);
                        world.stopped.insert(name);
                    }
                }
                Event::Start { name, kept, edit, is_late, takes_over } => {
                    let mut lines: Vec<Line> = sheet.clone();
                    // With no memo, a corrected amount under another id is a new payment.
                    if let Some(line) = edit.and_then(|at| lines.get_mut(at)).filter(|it| !it.2.is_empty()) {
                        line.1 = 3 - line.1;
                    }
                    let lines = lines.into_iter().enumerate().filter(|(at, _)| kept >> at & 1 == 1);
                    let lines = lines.map(|(_, line)| line).chain(is_late.then_some((LATE, 5, "")));
                    let suffix = ["", "", "", "-fix", "-rest", "x"][name];
                    let id = name_of(month, suffix);
                    let leave = Leave { again: false, ignore_unfinished: takes_over };
                    runs.push(world.start(Command { month, id, lines: lines.collect(), leave }));
                }
            }
            for ((_, person), got) in &world.got {
                let owed = if *person == LATE { 1 } else { count(&sheet, *person) };
                prop_assert!(*got <= owed, "a row was paid twice");
            }
        }
        if let Some(command) = &world.last_booker {
            let refusal = world.plan(command, world.books.stops_heard().unwrap()).err();
            prop_assert!(refusal.is_none(), "the last booker cannot go on: {:?}", refusal);
        }
    }
}
