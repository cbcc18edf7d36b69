//! Which cells a node keeps a copy of, and whose logs it reads for them.
//!
//! Copying a long history takes hours, so the nodes next in line for a group hold its cell already.
//! These *standbys* neither mark nor answer there.

use std::collections::BTreeSet;

use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Group, Position, Prefix, Roster, Seat, cells};
use thistle_protocol::limits::MAX_CELLS;

use crate::shared::Shared;
use crate::standbys::Leavers;

/// A standby keeps its copy until joiners have pushed it this many places further out. The next
/// departure would otherwise have it copy the cell again.
pub const STANDBY_SLACK: usize = 3;
/// Members ignore a question about a zone that is over 5 bits from the asker, and rosters differ.
const STANDBY_BITS: u8 = 4;

const _: () = assert!(STANDBY_BITS < thistle_handover::ASKED_BITS);

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    /// The node is about to announce itself. It may displace a standby, so it must be as good as one.
    pub is_entering: bool,
    /// The cells in which the node is a member, or may be one at any moment.
    pub close: Vec<Cell>,
    /// Their present members.
    pub neighbours: BTreeSet<PublicKey>,
    /// The same cells, cut by their present groups, each with its members.
    pub groups: Vec<(Cell, Vec<PublicKey>)>,
    /// The cells in which it is a standby. Nobody waits for those.
    pub spare: Vec<Cell>,
    /// The parts of those in which it is next in line.
    pub next: Vec<Cell>,
    /// The other members and standbys of all those cells.
    pub acquaintances: BTreeSet<PublicKey>,
}

impl Holdings {
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        self.close.iter().chain(&self.spare).copied()
    }

    /// The holdings of the node at `me`, which is likely to be a member in `likely` and has held
    /// `before`.
    pub fn choose(
        shared: &Shared,
        me: Position,
        likely: Vec<Cell>,
        before: &[Cell],
        is_entering: bool,
    ) -> Self {
        let (roster, standbys) = (shared.roster(), shared.config.standbys);
        let holders = roster.quorum().size() + standbys;
        let mut chosen = Self { is_entering, close: likely, ..Self::default() };
        let zones = shared.handover.iter().flat_map(|handover| handover.zones());
        for zone in zones.filter(|zone| standbys > 0 && zone.widened(STANDBY_BITS).contains(me)) {
            let around = around(roster, zone, holders + STANDBY_SLACK, me);
            let within = |rank: usize, cell: Cell| {
                let found = cells(&around, rank, cell).into_iter();
                found.filter(|(_, nodes)| nodes.contains(&me)).map(|(cell, _)| cell)
            };
            // Members agree on a chunk only if it lies within their own cell.
            for (cell, _) in roster.view(zone.first()).cells(roster.quorum(), zone.cell()) {
                if is_entering {
                    chosen.close.extend(merged(within(holders, cell), &chosen.close));
                }
                chosen.next.extend(merged(within(roster.quorum().size() + 1, cell), &chosen.close));
                let kept = within(holders + STANDBY_SLACK, cell)
                    .flat_map(|near| before.iter().filter_map(move |held| held.intersection(near)));
                chosen.spare.extend(merged(within(holders, cell).chain(kept), &chosen.close));
            }
            let parts = chosen.cells().filter_map(|cell| cell.intersection(zone.cell()));
            let nodes = parts.flat_map(|part| cells(&around, holders, part)).flat_map(|it| it.1);
            let keys = Vec::from_iter(nodes.filter_map(|node| Some(roster.at(node)?.key)));
            chosen.acquaintances.extend(keys);
        }
        chosen.spare.truncate(MAX_CELLS.saturating_sub(chosen.close.len()));
        for (cell, group) in chosen.close.iter().flat_map(|cell| present_groups(shared, *cell)) {
            let members = Vec::from_iter(group.members().iter().map(|seat| seat.key));
            chosen.neighbours.extend(&members);
            chosen.groups.push((cell, members));
        }
        chosen.neighbours.remove(&shared.key);
        chosen.acquaintances.retain(|key| *key != shared.key && !chosen.neighbours.contains(key));
        chosen
    }
}

/// The cells in which the node at `me` is a member, would be one if it announced itself, or would
/// be one if its silent and retiring neighbours left.
pub(crate) fn likely_cells(shared: &Shared, me: Position, leavers: &Leavers) -> Vec<Cell> {
    let size = shared.network.quorum().size();
    let zones = shared.handover.iter().flat_map(|handover| handover.zones());
    let found =
        zones.flat_map(|zone| cells(&likely_members(shared, me, zone, leavers), size, zone.cell()));
    found.filter(|(_, members)| members.contains(&me)).map(|(cell, _)| cell).collect()
}

/// The groups that share `cell` now. A cell that is copied ahead can have several.
pub(crate) fn present_groups(shared: &Shared, cell: Cell) -> Vec<(Cell, Group)> {
    let roster = shared.roster();
    let parts = roster.zones_over(cell).into_iter().flat_map(|zone| {
        let part = cell.intersection(zone.cell());
        part.map(|part| roster.view(zone.first()).cells(roster.quorum(), part)).unwrap_or_default()
    });
    parts.map(|(part, _)| (part, roster.group(part.first()))).collect()
}

/// The members around `zone`, with this node and without those that are retiring and a few that are silent.
fn likely_members(shared: &Shared, me: Position, zone: Prefix, leavers: &Leavers) -> Vec<Position> {
    let around = shared.roster().live_under(zone.widened(3));
    let is_going = |seat: &&Seat| {
        shared.membership.is_silent(shared.now, &seat.key)
            || leavers.contains(shared.now, &seat.key)
    };
    // When many are silent, it is more likely this node that is cut off.
    let is_partitioned =
        around.iter().filter(is_going).count() > shared.network.quorum().majority();
    let is_staying = |seat: &&Seat| match is_partitioned {
        true => !leavers.has_given_notice(shared.now, &seat.key),
        false => !is_going(seat),
    };
    positions_with(around.iter().filter(is_staying), me)
}

/// Enough members to include the `count` closest to every address of `zone`, and `me`.
fn around(roster: &Roster, zone: Prefix, count: usize, me: Position) -> Vec<Position> {
    let mut wider = (0..=zone.depth()).map(|bits| roster.live_under(zone.widened(bits)));
    positions_with(wider.find(|live| live.len() >= count).unwrap_or(roster.live()).iter(), me)
}

fn positions_with<'a>(seats: impl Iterator<Item = &'a Seat>, me: Position) -> Vec<Position> {
    Vec::from_iter(BTreeSet::from_iter(seats.map(|seat| seat.position).chain([me])))
}

/// The addresses of `cells` that are not in `taken`, as few disjoint cells.
pub(crate) fn merged(cells: impl Iterator<Item = Cell>, taken: &[Cell]) -> Vec<Cell> {
    let mut whole: Vec<Cell> = Vec::new();
    for cell in cells {
        for mut piece in cell.without(taken.iter().chain(&whole).copied()) {
            let is_twin = |piece: Cell, other: &Cell| {
                let bits = piece.hull(*other).fixed_bits() + 1;
                piece.fixed_bits() == bits && other.fixed_bits() == bits
            };
            while let Some(index) = whole.iter().position(|other| is_twin(piece, other)) {
                piece = piece.hull(whole.swap_remove(index));
            }
            whole.push(piece);
        }
    }
    whole.sort_unstable();
    whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_keeps_exactly_the_addresses_and_each_once() {
        let all = Vec::from_iter((0..8).flat_map(|mask| (0..8).map(move |at| Cell::new(mask, at))));
        for (index, taken) in all.iter().enumerate() {
            for stride in 1..20 {
                let cells = Vec::from_iter((1..5).map(|n| all[(index + n * stride * 3) % 64]));
                let found = merged(cells.iter().copied(), &[*taken]);
                for at in (0..8).map(Position) {
                    let is_in = cells.iter().any(|cell| cell.contains(at)) && !taken.contains(at);
                    let times = found.iter().filter(|cell| cell.contains(at)).count();
                    assert_eq!(times, usize::from(is_in));
                }
            }
        }
        assert_eq!(merged((0..8).map(|at| Cell::new(7, at)), &[]), [Cell::ALL]);
    }
}
