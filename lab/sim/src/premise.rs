//! Whether a schedule is still one of which the promises speak.
//!
//! Safety needs at most `f` liars in every group that any honest node ever believes in. Progress
//! also counts the nodes whose records are lost, until the network has fully recovered from that.

use std::collections::{BTreeMap, BTreeSet};

use thistle_overlay::{Cell, Position, Prefix, Quorum, Roster, cells};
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
    /// Each node with the groups that it had only between two facts of one turn.
    fleeting: BTreeSet<(Id, Vec<Id>)>,
    /// They are trusted as one group, for ever.
    seeds: Vec<Id>,
    was_stalled: bool,
    was_short: bool,
}

/// The live members that exist.
fn members(world: &World, roster: &Roster) -> BTreeMap<Position, Id> {
    let live = roster.live().iter();
    live.filter_map(|seat| Some((seat.position, world.id_of(&seat.key)?))).collect()
}

fn groups(members: &BTreeMap<Position, Id>, quorum: Quorum) -> impl Iterator<Item = Vec<Id>> {
    let positions = Vec::from_iter(members.keys().copied());
    let found = cells(&positions, quorum.size(), Cell::ALL).into_iter();
    found.map(|(_, group)| group.iter().map(|position| members[position]).collect())
}

impl Premise {
    pub fn new(world: &World) -> Self {
        let seeds =
            world.network().seeds.iter().filter_map(|seed| world.id_of(&seed.key)).collect();
        let (liars, lost, groups, fleeting, rosters) = Default::default();
        let mut premise = Self {
            quorum: world.network().quorum(),
            liars,
            lost,
            groups,
            fleeting,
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
        let members = members(world, roster);
        if self.rosters.insert(members.keys().copied().collect()) {
            self.was_short |= (1..self.quorum.size()).contains(&members.len());
            self.groups.extend(groups(&members, self.quorum));
        }
    }

    /// Notes the groups that the roster of `node` had amid its last `count` changes. Those that came
    /// after a forged seat excuse nothing.
    pub fn observe_between(&mut self, world: &World, node: Id, roster: &Roster, count: usize) {
        let (mut members, mut found) = (members(world, roster), Vec::new());
        for ((before, began_step), undone) in roster.steps_under(Prefix::ROOT).take(count).zip(1..)
        {
            match world.id_of(&before.key) {
                Some(id) if before.stage.is_live() => _ = members.insert(before.position, id),
                Some(_) => _ = members.remove(&before.position),
                None => found.clear(),
            }
            if began_step && undone < count {
                found.extend(groups(&members, self.quorum));
            }
        }
        self.fleeting.extend(found.into_iter().map(|group| (node, group)));
    }

    /// Whether `node` has had a group with over `f` liars, if only for part of a turn. It believes
    /// `f+1` members of any group that it has had.
    pub fn is_misled(&self, node: Id) -> bool {
        let mut own = self.fleeting.iter().filter(|(id, _)| *id == node);
        own.any(|(_, group)| !self.is_sound(group, |id| self.is_liar(id)))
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

    /// The network is whole again, so earlier losses no longer count. A vanished member of a fleet
    /// too small to evict it is still lost.
    pub fn forgive(&mut self, world: &World) {
        self.was_stalled = !self.promises_progress();
        let live = members(world, &world.roster());
        self.lost.retain(|id| !world.is_running(*id) && live.values().any(|member| member == id));
        self.groups.clear();
        self.rosters.clear();
        self.observe(world, &world.roster());
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::SecretKey;
    use thistle_overlay::Seat;
    use thistle_world::Plan;

    use super::*;

    /// Two liars in a row of 8, whom the departure of the second node brings into one group of 4.
    /// Returns whether a node is misled by `changes`, which name places in the row.
    fn is_misled_by(changes: &[Option<usize>]) -> bool {
        let positions = (0..8).map(|place| Position(place << 61)).collect();
        let world = World::found(Plan { nodes: 8, faults: 1, positions, ..Plan::default() });
        let (nodes, mut roster, mut premise) =
            (world.nodes(), world.roster(), Premise::new(&world));
        [0, 4].into_iter().for_each(|place| premise.add_liar(nodes[place]));
        assert!(premise.promises_safety());
        let seats = roster.live().to_vec();
        let (key, position) = (SecretKey::from_seed(&[9; 32]).public(), Position(u64::MAX));
        for change in changes {
            let left = |place: usize| Seat { stage: seats[place].stage.left(), ..seats[place] };
            assert!(roster.merge(change.map_or(Seat { key, position, ..seats[0] }, left)));
        }
        premise.observe_between(&world, nodes[2], &roster, changes.len());
        assert!(!premise.is_misled(nodes[3]) && premise.promises_safety());
        premise.is_misled(nodes[2])
    }

    #[test]
    fn a_group_between_two_facts_excuses_only_its_node_and_only_before_a_forgery() {
        assert!(is_misled_by(&[Some(1), Some(0)]));
        assert!(!is_misled_by(&[Some(0), Some(1)]));
        assert!(is_misled_by(&[Some(1), None, Some(0)]));
        assert!(!is_misled_by(&[None, Some(1), Some(0)]));
    }
}
