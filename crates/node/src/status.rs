//! What a node tells its operator.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use thistle_handover::{CellState, CellStatus};
use thistle_membership::{LevelStatus, Provider, Room, Whereabouts};
use thistle_overlay::{Cell, MachineShare, Peer, Position, crowding_machines};
use thistle_protocol::stalls::Stalls;

use crate::Spread;
use crate::counters::Counters;
use crate::duties::Duties;
use crate::shared::Shared;
use crate::siblings::is_spread;

/// Where a node is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It lacks a roster or a seat, or cannot yet trust its disk.
    Starting,
    /// It has a seat, and is copying ahead or waiting for its incarnation.
    Joining,
    /// It is in the roster.
    Member,
    /// It keeps its seat and its copies, but leaves its groups to other nodes on its machine.
    Aside,
    /// It is handing its cells over.
    Retiring,
    /// It may exit.
    Retired,
    /// It is handing its cells over, and keeps its seat for another node.
    Leaving,
    /// It has done so, and may exit.
    Left,
}

/// A cell that has too few members to seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// Its name.
    pub cell: String,
    /// The members that do not answer, or not with the disk that they had.
    pub silent: Vec<Peer>,
}

/// A machine that has more than `f` members of some of this node's groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowding {
    /// Its address.
    pub machine: IpAddr,
    /// The cells of those groups. They would stall if it were lost.
    pub cells: Vec<String>,
    /// How many of the network's members it runs.
    pub members: usize,
    /// Whether the network is large enough for some of them to stand aside.
    pub can_be_spread: bool,
}

impl Crowding {
    fn of(shared: &Shared, spread: Option<Spread>, cells: &[CellStatus]) -> Vec<Self> {
        let (roster, quorum) = (shared.roster(), shared.network.quorum());
        let mut crowded = BTreeMap::<IpAddr, Vec<String>>::new();
        for cell in cells.iter().filter(|cell| cell.state != CellState::Releasing) {
            for machine in crowding_machines(cell.members.iter().copied(), quorum) {
                crowded.entry(machine).or_default().push(cell.name.clone());
            }
        }
        let describe = |(machine, cells)| {
            let share = MachineShare::of(machine, roster.live());
            // Another machine's board is out of sight.
            let is_own = roster.get(&shared.key).is_some_and(|own| own.machine() == machine);
            let spread = spread.filter(|_| is_own).unwrap_or_default();
            let member = roster.live().iter().find(|seat| seat.machine() == machine);
            let can_be_spread = share.can_spare_one(quorum)
                && member.is_some_and(|it| is_spread(shared, spread, it, roster.live(), false));
            Self { machine, cells, members: share.here, can_be_spread }
        };
        crowded.into_iter().map(describe).collect()
    }
}

/// A node's state at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Where it is in its life.
    pub phase: Phase,
    /// What it waits for while it is starting.
    pub waiting_for: Option<String>,
    /// Its level, and the fleet's way to the next. A release before 0.5.0 gives none.
    pub level: Option<LevelStatus>,
    /// Its position, once it has a seat.
    pub position: Option<Position>,
    /// Its address, and whether it can be reached there.
    pub whereabouts: Whereabouts,
    /// The live members in its roster.
    pub members: usize,
    /// Its cells in which it answers.
    pub sealed: usize,
    /// Its cells in which it does not answer yet, stalled ones included.
    pub unsealed: usize,
    /// Its cells that lack members.
    pub stalled: Vec<Stall>,
    /// How many cells it lists as long stalled, anywhere in the network.
    #[serde(default)]
    pub stalled_anywhere: usize,
    /// Its store is empty or old, and a stalled cell needs the one that it had before.
    #[serde(default)]
    pub awaits_old_disk: bool,
    /// Its store is a copy, which it takes for an old one.
    #[serde(default)]
    pub is_on_copy: bool,
    /// Its former cells that it has yet to hand over.
    pub unreleased: usize,
    /// All of those cells.
    pub cells: Vec<CellStatus>,
    /// The machines whose loss would stall some of its cells.
    #[serde(default)]
    pub crowded: Vec<Crowding>,
    /// Whether the nodes of its own machine stand aside for each other.
    #[serde(default)]
    pub spread: Option<Spread>,
    /// Whose its address is.
    pub provider: Option<Provider>,
    /// Whether its groups have room for another member there.
    pub room_at_provider: Option<Room>,
    /// The members on its machine or provider for which it stands aside, or is about to.
    #[serde(default)]
    pub gives_way_to: Vec<Peer>,
    /// Those of them that are no members yet, but have asked to be.
    #[serde(default)]
    pub claimants: Vec<Peer>,
    /// It wants to go, but that could bring too many of these idle or silent members into one group.
    #[serde(default)]
    pub held_by: Vec<Peer>,
    /// For how many more seconds it must stay out, since it has acknowledged two spends of one key.
    #[serde(default)]
    pub banned_s: Option<u64>,
    /// Cells still being compared, counted once for each neighbour.
    pub repair_backlog: usize,
    /// Keys with a write in progress.
    pub writes_in_flight: usize,
    /// Totals since it started.
    pub counters: Counters,
    /// Why members have left and why it has asked about members, counted by name.
    #[serde(default)]
    pub causes: Vec<(String, u64)>,
}

/// The cells that a node has yet to hand over.
pub(crate) fn former_cells(cells: &[CellStatus]) -> impl Iterator<Item = (Cell, &CellStatus)> {
    let former = cells.iter().filter(|it| it.state == CellState::Releasing);
    former.map(|it| (it.name.parse().expect("a cell's name leads back to it"), it))
}

impl Status {
    pub(crate) fn of(
        shared: &Shared,
        duties: &Duties,
        writes_in_flight: usize,
        has_retired: bool,
    ) -> Self {
        let handover = shared.handover.as_ref();
        let mut cells = handover.map(|handover| handover.status(shared.now)).unwrap_or_default();
        let is_missing = |peer: &&Peer| shared.membership.is_missing(shared.now, &peer.key);
        for CellStatus { members, unheard, .. } in &mut cells {
            unheard.retain(|peer| !is_missing(&peer) || !members.contains(peer));
            unheard.extend(members.iter().filter(is_missing));
        }
        // Whatever this node's own state, a group with too few members at work answers nobody.
        let is_stalled = |cell: &&CellStatus| {
            cell.state == CellState::Stalled
                || cell.members.iter().filter(is_missing).count() > shared.network.quorum().faults()
        };
        let stalled: Vec<_> = cells.iter().filter(is_stalled).collect();
        let is_short = shared.roster().live().len() < shared.network.quorum().size();
        // A node that is in no group sees no stall, but only that its wait does not end.
        let awaits_old_disk = duties.awaits_old_disk(shared)
            && (is_short || !stalled.is_empty() || duties.has_awaited_long(shared));
        // Room on its machine would not bring it back.
        let gives_way_to = if awaits_old_disk { &[] } else { duties.gives_way_to() };
        let is_outside = |peer: &&Peer| {
            shared.roster().get_resident(&peer.key).is_none_or(|seat| !seat.stage.is_live())
        };
        let stall =
            |cell: &CellStatus| Stall { cell: cell.name.clone(), silent: cell.unheard.clone() };
        let count = |state| cells.iter().filter(|cell| cell.state == state).count();
        let keeps_seat = shared.membership.keeps_seat();
        Self {
            phase: match duties.me() {
                None => Phase::Starting,
                Some(_) if has_retired && keeps_seat => Phase::Left,
                Some(_) if has_retired => Phase::Retired,
                Some(_) if keeps_seat => Phase::Leaving,
                Some(_) if shared.records.is_retiring() => Phase::Retiring,
                Some(_) if duties.is_live(shared) => Phase::Member,
                Some(_) if !gives_way_to.is_empty() => Phase::Aside,
                Some(_) => Phase::Joining,
            },
            waiting_for: shared.membership.waiting_for().map(|wait| wait.to_string()),
            level: Some(shared.membership.level_status()),
            position: duties.me().map(|me| me.position),
            whereabouts: shared.membership.whereabouts(),
            members: shared.roster().live().len(),
            sealed: count(CellState::Sealed),
            unsealed: count(CellState::Sealing) + count(CellState::Stalled),
            stalled: stalled.into_iter().map(stall).collect(),
            stalled_anywhere: 0,
            awaits_old_disk,
            is_on_copy: shared.membership.is_provisional(),
            unreleased: count(CellState::Releasing),
            crowded: Crowding::of(shared, duties.spread(), &cells),
            spread: duties.spread(),
            provider: shared.membership.provider(),
            room_at_provider: duties.room_at_provider(),
            gives_way_to: gives_way_to.to_vec(),
            claimants: gives_way_to.iter().filter(is_outside).copied().collect(),
            held_by: duties.held_by(shared),
            banned_s: shared.membership.ban().map(|left| left.as_secs()),
            repair_backlog: duties.repair_backlog(),
            writes_in_flight,
            counters: shared.counters,
            causes: shared.membership.causes().to_vec(),
            cells,
        }
    }

    /// Adds the former cells that `stalls` touches. Their present members may all answer, and still wait
    /// for earlier ones, whom a node outside the group does not ask.
    pub(crate) fn with_listed_stalls(mut self, stalls: &Stalls) -> Self {
        self.stalled_anywhere = stalls.cells().len();
        for (cell, CellStatus { name, .. }) in former_cells(&self.cells) {
            if stalls.touches(cell) && self.stalled.iter().all(|stall| stall.cell != *name) {
                self.stalled.push(Stall { cell: name.clone(), silent: Vec::new() });
            }
        }
        self
    }

    /// A node that has no list of stalled cells yet answers no client, whatever it has sealed.
    pub(crate) fn with_no_cell_sealed(mut self) -> Self {
        for cell in self.cells.iter_mut().filter(|cell| cell.state == CellState::Sealed) {
            cell.state = CellState::Sealing;
        }
        self.unsealed += std::mem::take(&mut self.sealed);
        self
    }

    /// Whether it is a member that answers in all of its cells.
    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Member && self.unsealed == 0
    }

    /// How many of its cells the loss of one machine would stall.
    pub fn crowded_cells(&self) -> usize {
        BTreeSet::from_iter(self.crowded.iter().flat_map(|crowding| &crowding.cells)).len()
    }

    /// Whether it serves or stands aside, and is not about to change that.
    pub fn is_at_rest(&self) -> bool {
        self.phase == Phase::Aside || self.is_serving() && self.gives_way_to.is_empty()
    }
}
