//! When each cell had too few members at work, and who they were.

use std::{ops::Range, thread, time::Duration};

use serde::Serialize;
use thistle_fleet::{Hindrance, Shelves, ShutCell};
use thistle_overlay::{Cell, Position};
use thistle_protocol::Time;
use thistle_runtime::now;

use super::{game::Game, report::seconds};

const SURVEY_PERIOD: Duration = Duration::from_secs(1);

/// It lasts until no part of its cell is shut, whoever the members are by then.
struct Closure {
    cell: Cell,
    /// From each survey that found them changed: the members that did not work.
    phases: Vec<(Time, Vec<(usize, Hindrance)>)>,
    reopened: Option<Time>,
}

#[derive(Default)]
pub struct Closures {
    all: Vec<Closure>,
    /// Places in `all`.
    open: Vec<usize>,
}

/// A line of `stalls.jsonl`.
#[derive(Serialize)]
pub struct Line<'a> {
    stall: usize,
    cell: String,
    from_s: f64,
    reopened_s: Option<f64>,
    members: Vec<(f64, &'a [(usize, Hindrance)])>,
}

impl Closures {
    /// Surveys the fleet until the wallets have ended.
    pub fn survey(game: &Game) -> Self {
        let mut closures = Self::default();
        while !game.witnesses.iter().all(|it| it.is_closed()) {
            let began = now();
            closures.note(began, game.fleet.shut_cells());
            thread::sleep(began + SURVEY_PERIOD - now());
        }
        closures
    }

    fn note(&mut self, at: Time, shut: Vec<ShutCell>) {
        let shut = Shelves::from_iter(shut.into_iter().map(|it| (it.cell, it.hindered)));
        self.open.retain(|place| {
            let closure = &mut self.all[*place];
            match shut.touching(closure.cell).next() {
                Some((_, members)) if closure.phases.last().is_some_and(|it| it.1 == *members) => {}
                Some((_, members)) => closure.phases.push((at, members.clone())),
                None => closure.reopened = Some(at),
            }
            closure.reopened.is_none()
        });
        let known = Shelves::from_iter(self.open.iter().map(|place| (self.all[*place].cell, ())));
        for (cell, members) in shut.all() {
            if !cell.without(known.touching(*cell).map(|it| it.0)).is_empty() {
                self.open.push(self.all.len());
                self.all.push(Closure {
                    cell: *cell,
                    phases: vec![(at, members.clone())],
                    reopened: None,
                });
            }
        }
    }

    pub fn lines(&self, start: Time) -> impl Iterator<Item = Line<'_>> {
        self.all.iter().enumerate().map(move |(stall, it)| Line {
            stall,
            cell: it.cell.to_string(),
            from_s: seconds(start, it.phases[0].0),
            reopened_s: it.reopened.map(|at| seconds(start, at)),
            members: it.phases.iter().map(|(at, who)| (seconds(start, *at), &who[..])).collect(),
        })
    }

    /// Gives the numbers of those that held a position at some time in a span.
    pub fn finder(&self) -> impl Fn(Position, &Range<Time>) -> Vec<usize> + Sync {
        let shelves = Shelves::from_iter(self.all.iter().map(|it| it.cell).zip(0..));
        move |position, span| {
            let overlaps = |place: &usize| {
                let Closure { phases, reopened, .. } = &self.all[*place];
                phases[0].0 <= span.end && reopened.is_none_or(|at| at >= span.start)
            };
            shelves.at(position).map(|(_, place)| *place).filter(overlaps).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_lasts_while_any_part_of_its_cell_is_shut() {
        let [wide, part, other] = ["01*", "011*", "1*"].map(|name| name.parse::<Cell>().unwrap());
        let shut = |cell, why| ShutCell { cell, hindered: vec![(7, why)] };
        let (mut closures, second) = (Closures::default(), |count: u64| Time(count * 1_000_000));
        closures.note(second(1), vec![shut(wide, Hindrance::Lost)]);
        closures.note(second(2), vec![shut(wide, Hindrance::Lost)]);
        closures
            .note(second(3), vec![shut(part, Hindrance::Unsealed), shut(other, Hindrance::Lying)]);
        closures.note(second(4), vec![shut(other, Hindrance::Lying)]);
        let lines = serde_json::to_value(Vec::from_iter(closures.lines(Time(0)))).unwrap();
        let members = serde_json::json!([[1.0, [[7, "lost"]]], [3.0, [[7, "unsealed"]]]]);
        assert_eq!((&lines[0]["members"], &lines[0]["reopened_s"]), (&members, &4.0.into()));
        assert!(lines[1]["reopened_s"].is_null() && lines[2].is_null());
        let held = |from| closures.finder()(wide.first(), &(second(from)..second(9)));
        assert_eq!([held(4), held(5)], [vec![0], vec![]]);
    }
}
