//! The cells in which too few members are at work, going by what each last told the lab.

use std::sync::Arc;

use serde::Serialize;
use thistle_overlay::{Cell, Position, cells};

use crate::{Condition, Fleet, site::Number, state::State};

/// Why a member does not count towards a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    /// It is gone, killed, paused or cut off.
    Lost,
    /// It may answer or not.
    Lying,
    /// It runs, but is not sealed in that cell.
    Unsealed,
}

/// A cell in which fewer than `2f+1` members are honest, running and sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShutCell {
    /// Its addresses.
    pub cell: Cell,
    /// The other members, by their numbers in the fleet.
    pub hindered: Vec<(Number, Hindrance)>,
}

/// What keeps a member from working, in all but these cells.
type Trouble = (Number, Hindrance, Vec<Cell>);

impl State {
    fn trouble(&self, number: Number) -> Option<Trouble> {
        use Condition::{CutOff, Gone, Killed, Lying, Paused};
        let member = &self.members[number];
        match self.condition(number) {
            Gone | Killed | Paused | CutOff => Some((number, Hindrance::Lost, Vec::new())),
            Lying if !self.have_lies_ended => Some((number, Hindrance::Lying, Vec::new())),
            _ if member.is_sealed => None,
            _ => Some((number, Hindrance::Unsealed, member.sealed_in.clone())),
        }
    }
}

impl Fleet {
    /// Those of the present roster. A node tells of a change up to a second late.
    pub fn shut_cells(&self) -> Vec<ShutCell> {
        let (roster, mut troubles) = {
            let state = self.state();
            let troubles = (0..state.members.len()).filter_map(|it| state.trouble(it));
            let placed = troubles.filter_map(|it| Some((state.seat(it.0)?.position, it)));
            (Arc::clone(&state.roster), Vec::from_iter(placed))
        };
        troubles.sort_unstable_by_key(|(position, _)| *position);
        let live = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
        let quorum = roster.quorum();
        drop(roster);
        let judge = |(cell, group): (Cell, Vec<Position>)| {
            let places = group.iter().flat_map(|at| troubles.binary_search_by_key(at, |it| it.0));
            let hindered = (places.map(|place| &troubles[place].1))
                .filter(|(.., sealed_in)| !sealed_in.iter().any(|it| it.contains(cell.first())));
            let hindered = Vec::from_iter(hindered.map(|(node, why, _)| (*node, *why)));
            (group.len() - hindered.len() < quorum.majority())
                .then_some(ShutCell { cell, hindered })
        };
        cells(&live, quorum.size(), Cell::ALL).into_iter().filter_map(judge).collect()
    }
}
