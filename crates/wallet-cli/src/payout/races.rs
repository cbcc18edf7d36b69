//! Runs of several copies, interleaved step by step, over rows that are often equal. A run that gets
//! no further step is killed, and one that gets it late was paused.

use std::collections::{HashMap, VecDeque};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use thistle_money::Amount;

use super::plan::{File, Plan};
use super::register::{self, PaidRow, Past};
use super::repeats::{self, Leave};
use super::sheet::Row;
use super::tests::address;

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
    Close(String),
    Record(Vec<u8>),
    Book(Vec<u8>),
    Send(String, Vec<Row>),
    /// With the ids of all its batches.
    Exit(Vec<String>),
}

struct Run {
    command: Command,
    steps: VecDeque<Step>,
    /// The pages that it has seen.
    end: usize,
    fates: Vec<(String, bool)>,
}

#[derive(Default)]
struct World {
    rows_per_batch: usize,
    pages: Vec<Vec<u8>>,
    history: Vec<PaidRow>,
    /// Whether each decided id has paid.
    slots: HashMap<String, bool>,
    /// How many rows each person has got for each month.
    got: HashMap<(usize, u8), usize>,
    last_booker: Option<Command>,
}

fn row((line, (person, units, memo)): (u64, &Line)) -> Row {
    let (address, amount, memo) = (address(*person), Amount(*units), (*memo).to_owned());
    Row { line, address, amount, memo, other_cells: Vec::new() }
}

fn name_of(month: usize, suffix: &str) -> String {
    format!("{}-{:02}{suffix}", 2027 + month / 12, month % 12 + 1)
}

fn count(lines: &[Line], person: u8) -> usize {
    lines.iter().filter(|line| line.0 == person).count()
}

impl World {
    fn plan(&self, command: &Command, fates: &[(String, bool)]) -> anyhow::Result<VecDeque<Step>> {
        let Command { id, lines, leave, .. } = command;
        let rows: Vec<_> = (2..).zip(lines).map(row).collect();
        let mut file = File::new(&rows, Some(id));
        file.rows_per_batch = self.rows_per_batch;
        let mut past = Past::of(&self.pages, None, &self.history, Some(id))?;
        fates.iter().for_each(|fate| past.add_fate(fate.clone()));
        let plan = Plan::new(&file, &past);
        let rivals = repeats::check(&file, &plan, &past, *leave)?;
        if !rivals.is_empty() {
            let closes = rivals.into_iter().map(Step::Close);
            return Ok(closes.chain([Step::Plan]).collect());
        }
        let mut steps: VecDeque<_> =
            register::takeover_pages(fates)?.into_iter().map(Step::Record).collect();
        for booking in plan.to_register(&past) {
            steps.extend(register::pages(&[booking])?.into_iter().map(Step::Book));
        }
        for batch in plan.batches.iter().filter(|it| !it.is_paid && it.is_whole()) {
            let rows = batch.present().map(|(_, it)| row((0, &lines[it.line as usize - 2])));
            steps.push_back(Step::Send(batch.booking.id.clone(), rows.collect()));
        }
        steps.push_back(Step::Exit(plan.batches.into_iter().map(|it| it.booking.id).collect()));
        Ok(steps)
    }

    fn write(&mut self, run: &mut Run, page: Vec<u8>) -> bool {
        if run.end != self.pages.len() {
            run.steps = [Step::Plan].into();
            return false;
        }
        self.pages.push(page);
        run.end += 1;
        true
    }

    fn step(&mut self, run: &mut Run) {
        let month = run.command.month;
        match run.steps.pop_front() {
            None => {}
            Some(Step::Plan) => {
                run.end = self.pages.len();
                let record =
                    register::takeover_pages(&run.fates).unwrap().into_iter().map(Step::Record);
                run.steps =
                    self.plan(&run.command, &run.fates).unwrap_or_else(|_| record.collect());
            }
            Some(Step::Close(id)) => {
                let is_paid = *self.slots.entry(id.clone()).or_insert(false);
                run.fates.push((id, is_paid));
            }
            Some(Step::Record(page)) => {
                let is_written = self.write(run, page);
                self.last_booker.take_if(|_| is_written);
            }
            Some(Step::Book(page)) => {
                let booker = self.write(run, page).then(|| run.command.clone());
                self.last_booker = booker.or(self.last_booker.take());
            }
            Some(Step::Send(id, rows)) => match self.slots.get(&id) {
                Some(true) => {}
                Some(false) => run.steps.retain(|step| !matches!(step, Step::Exit(_))),
                None => {
                    self.slots.insert(id.clone(), true);
                    for row in rows {
                        let person = (0..=LATE).find(|it| address(*it) == row.address).unwrap();
                        *self.got.entry((month, person)).or_default() += 1;
                        self.history.push((id.clone(), row.address, row.amount, row.memo));
                    }
                }
            },
            Some(Step::Exit(ids)) => {
                // Nobody knows which of several equal rows a cut file has kept.
                assert!(
                    ids.iter().all(|id| self.slots.get(id) == Some(&true)),
                    "exit 0, unfinished"
                );
                for person in 0..=LATE {
                    let got = self.got.get(&(month, person)).copied().unwrap_or(0);
                    assert!(got >= count(&run.command.lines, person), "exit 0, with rows unpaid");
                }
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
        let mut world = World { rows_per_batch, ..World::default() };
        let (mut runs, mut month) = (Vec::<Run>::new(), 10);
        let start = |command| Run { command, steps: [Step::Plan].into(), end: 0, fates: Vec::new() };
        for event in events {
            match event {
                // Nothing tells a payout that begins late from the next month's.
                Event::NextMonth => {
                    runs.retain(|run| matches!(run.steps.front(), Some(Step::Send(..))));
                    month += 1;
                }
                Event::FixLastMonth => {
                    let (id, lines) = (name_of(month - 1, "-fix"), vec![(LATE, 5, "")]);
                    let mut run = start(Command { month: month - 1, id, lines, leave: Leave::default() });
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
                    runs.extend(command.map(start));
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
                    runs.push(start(Command { month, id, lines: lines.collect(), leave }));
                }
            }
            for ((_, person), got) in &world.got {
                let owed = if *person == LATE { 1 } else { count(&sheet, *person) };
                prop_assert!(*got <= owed, "a row was paid twice");
            }
        }
        if let Some(command) = &world.last_booker {
            let refusal = world.plan(command, &[]).err();
            prop_assert!(refusal.is_none(), "the last booker cannot go on: {:?}", refusal);
        }
    }
}
