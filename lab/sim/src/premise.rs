//! Whether a schedule is still one of which the promises speak.
//!
//! Safety needs at most `f` liars in every group that any honest node ever believes in. Progress
//! also counts the nodes whose records are lost, until the network has fully recovered from that.

use std::collections::{BTreeMap, BTreeSet};

use thistle_overlay::{Cell, Position, Quorum, Roster, cells};
use thistle_world::{Id, World};

pub struct Premise {
    quorum: Quorum,
    /// Liars, and nodes that went back to an old disk: a small rollback goes unnoticed.
    liars: BTreeSet<Id>,
    /// Wiped, rolled back or gone since the network was last whole.
    lost: BTreeSet<Id>,
    /// The groups since then.
    groups: BTreeSet<Vec<Id>>,
    /// The sets of live members that they came from.
    rosters: BTreeSet<Vec<Position>>,
    /// They are trusted as one group, for ever.
    seeds: Vec<Id>,
    was_stalled: bool,
    was_short: bool,
}

impl Premise {
    pub fn new(world: &World) -> Self {
        let seeds =
            world.network().seeds.iter().filter_map(|seed| world.id_of(&seed.key)).collect();
        let (liars, lost, groups, rosters) = Default::default();
        let mut premise = Self {
            quorum: world.network().quorum(),
            liars,
            lost,
            groups,
            rosters,
            seeds,
            was_stalled: false,
            was_short: false,
        };
        premise.observe(world, &world.roster());
        premise
    }

    /// Notes the groups of an honest node's roster.
    pub fn observe(&mut self, world: &World, roster: &Roster) {
        // A forged seat must not hide the group whose liars have just forged it.
        let ids: BTreeMap<Position, Id> = roster
            .live()
            .iter()
            .filter_map(|seat| Some((seat.position, world.id_of(&seat.key)?)))
            .collect();
        let positions = Vec::from_iter(ids.keys().copied());
        if !self.rosters.insert(positions.clone()) {
            return;
        }
        let size = self.quorum.size();
        self.was_short |= (1..size).contains(&positions.len());
        let groups = cells(&positions, size, Cell::ALL).into_iter().map(|(_, members)| members);
        let name = |members: Vec<Position>| {
            members.iter().filter_map(|position| ids.get(position).copied()).collect()
        };
        self.groups.extend(groups.map(name));
    }

    fn is_sound(&self, members: &[Id], is_faulty: impl Fn(Id) -> bool) -> bool {
        members.iter().filter(|id| is_faulty(**id)).count() <= self.quorum.faults()
    }

    /// Whether every group would be sound if `extra` lied too.
    fn is_safe_with(&self, extra: Option<Id>) -> bool {
        let is_faulty = |id| Some(id) == extra || self.is_liar(id);
        self.groups.iter().chain([&self.seeds]).all(|group| self.is_sound(group, is_faulty))
    }

    /// Whether every group would be sound if `extra` were lost too.
    fn is_live_with(&self, extra: Option<Id>) -> bool {
        let is_faulty = |id| Some(id) == extra || self.is_liar(id) || self.is_lost(id);
        self.groups.iter().chain([&self.seeds]).all(|group| self.is_sound(group, is_faulty))
    }

    pub fn is_liar(&self, id: Id) -> bool {
        self.liars.contains(&id)
    }

    pub fn is_lost(&self, id: Id) -> bool {
        self.lost.contains(&id)
    }

    /// Whether an honest roster has ever had too few members for a group.
    pub fn was_short(&self) -> bool {
        self.was_short
    }

    pub fn has_losses(&self) -> bool {
        !self.lost.is_empty()
    }

    pub fn promises_safety(&self) -> bool {
        self.liars.len() <= self.quorum.faults() || self.is_safe_with(None)
    }

    pub fn promises_progress(&self) -> bool {
        !self.was_stalled && self.is_live_with(None)
    }

    pub fn has_room_for_liar(&self, id: Id) -> bool {
        self.is_safe_with(Some(id))
    }

    pub fn has_room_for_loss(&self, id: Id) -> bool {
        self.is_live_with(Some(id))
    }

    pub fn add_liar(&mut self, id: Id) {
        self.liars.insert(id);
    }

    pub fn add_loss(&mut self, id: Id) {
        self.lost.insert(id);
    }

    /// The network is whole again, so earlier losses no longer count.
    pub fn forgive(&mut self, world: &World) {
        self.was_stalled = !self.promises_progress();
        self.lost.clear();
        self.groups.clear();
        self.rosters.clear();
        self.observe(world, &world.roster());
    }
}
