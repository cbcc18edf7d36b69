//! The addresses that a node follows, and what it owes at each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_overlay::{
    Cell, Group, Mandate, Position, Prefix, Quorum, Roster, STANDBYS, Seat, Stage, View,
};
use thistle_protocol::limits::MAX_CELLS;

use crate::Me;
use crate::bridges::Bridges;
use crate::scopes::Scopes;

/// A node follows a zone if it lies within this many bits of it. One bit holds the zone's
/// members. The second holds those who would be next, so they have a base by then.
const NEAR_BITS: u8 = 2;
/// A leaver follows zones this near, so that its farewell covers them. A stale node's view can
/// reach that far when members leave, and would wait for the leaver in vain.
const LEAVING_BITS: u8 = 4;
/// A node follows a zone this near when asked, since a view that it never had may have named it.
pub const ASKED_BITS: u8 = 5;
/// Bits say little where members cluster, so a prefix with up to this many groups' worth of them
/// is near enough for both.
const FEW_GROUPS: usize = 8;
/// Members may lie about where they could seal. A zone's patches must still fit one report, so their
/// words cut it into no more than this many.
const MAX_PATCHES_ON_REQUEST: usize = MAX_CELLS / 4;

/// The durable state at one address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Duty {
    pub view: Arc<View>,
    /// Past views that are owed a hearing, oldest first.
    pub owed: Vec<Arc<View>>,
    /// The first owed view, or else the current one, is known to have been sealed. Without a base
    /// a node has never voted here on this disk.
    pub has_base: bool,
    /// It has been sealed here since its last release, so others may rely on its records.
    pub is_custodian: bool,
    /// It was released in the current view.
    pub is_released: bool,
    /// The majority that last released it held this left fact of its. So no view that still names
    /// it can ever be sealed after its base, and its farewell may stand in for it.
    pub parted_as: Option<Stage>,
    pub say: Say,
}

const _: () = assert!(NEAR_BITS <= LEAVING_BITS && LEAVING_BITS <= ASKED_BITS);

/// What a node has said in its current view. A view in which it has neither voted nor reported is not
/// owed: the node might as well have heard of two changes at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Say {
    /// Nothing, and its claims bind it to nothing.
    Silent,
    /// Stored by releases up to 0.5.0, which could then report without another write. It is read as `Spoken`.
    Ready,
    Spoken,
}

impl Duty {
    fn unknown(view: Arc<View>) -> Self {
        Self {
            view,
            owed: Vec::new(),
            has_base: false,
            is_custodian: false,
            is_released: false,
            parted_as: None,
            say: Say::Spoken,
        }
    }

    fn adopt(&mut self, view: &Arc<View>) {
        if self.view == *view {
            return;
        }
        let outgoing = std::mem::replace(&mut self.view, view.clone());
        if std::mem::replace(&mut self.say, Say::Silent) != Say::Spoken {
            return;
        }
        if !self.owed.contains(&outgoing) {
            self.owed.push(outgoing);
        }
        self.is_released = false;
    }

    /// A node that starts owes its last view, so that it catches up before it answers.
    fn restarted(&self) -> Self {
        let owed = if self.owed.is_empty() { vec![self.view.clone()] } else { self.owed.clone() };
        let say = if self.say == Say::Ready { Say::Spoken } else { self.say };
        Self { owed, say, view: self.view.clone(), ..*self }
    }

    pub fn seal(&mut self) {
        self.owed.clear();
        self.say = Say::Spoken;
        self.has_base = true;
        self.is_custodian = true;
        self.parted_as = None;
    }

    /// From now on the node points to the group that took its records.
    pub fn release(&mut self, left: Option<Stage>) {
        self.parted_as = left;
        self.say = Say::Spoken;
        self.owed = vec![self.view.clone()];
        self.has_base = true;
        self.is_custodian = false;
        self.is_released = true;
    }
}

/// Addresses that share a group and a duty.
#[derive(Clone, Debug)]
pub(crate) struct Patch {
    pub cell: Cell,
    pub duty: Duty,
    pub zone: Prefix,
    pub group: Arc<Group>,
    pub is_member: bool,
    /// The depth of the narrowest view that this disk has had in it.
    pub deepest: u8,
    /// The stage with which this node is leaving for good.
    pub left: Option<Stage>,
}

impl Patch {
    pub fn is_sealed(&self) -> bool {
        self.is_member && self.duty.has_base && self.duty.owed.is_empty()
    }

    /// Whether it waits for a seal or a release.
    pub fn needs_hearing(&self) -> bool {
        !self.is_sealed() && (!self.duty.is_released || self.left.is_some() && !self.has_parted())
    }

    /// Whether it has a base, and neither a vote nor records nor a farewell to give.
    pub fn is_bystander(&self) -> bool {
        !self.is_member && self.duty.has_base && !self.duty.is_custodian && self.left.is_none()
    }

    pub fn touches(&self, cells: &[Cell]) -> bool {
        cells.iter().any(|cell| cell.intersection(self.cell).is_some())
    }

    /// Its pieces that have had one group in each view that it owes, cut further along each of `edges`
    /// that leaves at most `room` of them.
    fn pieces(&self, quorum: Quorum, edges: Vec<Cell>, room: usize) -> impl Iterator<Item = Self> {
        let cut = |cells: Vec<Cell>, view: &Arc<View>| {
            let pieces = cells.into_iter().flat_map(|cell| view.cells(quorum, cell));
            pieces.map(|(piece, _)| piece).collect()
        };
        let cut_along = |cells: Vec<Cell>, edge: Cell| {
            let inside = cells.iter().filter_map(|cell| cell.intersection(edge));
            let outside = cells.iter().flat_map(|cell| cell.without([edge]));
            let finer = Vec::from_iter(inside.chain(outside).take(room + 1));
            if finer.len() > room { cells } else { finer }
        };
        let former = self.duty.owed.iter().fold(vec![self.cell], cut);
        edges
            .into_iter()
            .fold(former, cut_along)
            .into_iter()
            .map(|cell| Self { cell, ..self.clone() })
    }

    pub fn is_binding(&self) -> bool {
        self.duty.say == Say::Spoken
    }

    pub fn has_parted(&self) -> bool {
        self.left.is_some() && self.duty.parted_as == self.left
    }
}

pub(crate) type Duties = Vec<(Cell, Duty)>;

/// Disjoint cells. A duty is never forgotten, so a node that has none at an address has never voted
/// or reported there.
#[derive(Default)]
pub(crate) struct Territory {
    /// They fill whole zones.
    patches: Vec<Patch>,
    /// Duties that do not follow the roster: those just read from the disk, and far ones that hold
    /// no records. The node neither votes nor reports there, so the views that it skips owe nothing.
    resting: Duties,
    bridges: Bridges,
    /// What the patches were laid out for.
    layout: Option<Layout>,
    is_unsaved: bool,
    /// What a restart would begin with.
    saved: Duties,
    scopes: Scopes,
    are_scopes_unsaved: bool,
    /// Grows with every change of a patch but its binding.
    version: u64,
}

/// All that the patches depend on.
#[derive(PartialEq)]
struct Layout {
    me: Me,
    left: Option<Stage>,
    /// Each zone's view, and its members with their addresses.
    zones: BTreeMap<Prefix, (Arc<View>, Vec<Seat>)>,
}

impl Territory {
    pub fn found(roster: &Roster, position: Position) -> Duties {
        let mut territory = Self::default();
        let me = Me { position, since: Some(Stage::FOUNDER), is_retiring: false };
        territory.follow(roster, me, []);
        for patch in &mut territory.patches {
            if patch.is_member { patch.duty.seal() } else { patch.duty.release(None) }
        }
        territory.duties()
    }

    pub fn restart(mut resting: Duties, mut scopes: Scopes) -> Self {
        let mut are_scopes_unsaved = false;
        for (_, duty) in &mut resting {
            for view in duty.owed.iter().chain([&duty.view]) {
                are_scopes_unsaved |= scopes.note(view.scope());
            }
            *duty = duty.restarted();
        }
        Self { saved: resting.clone(), resting, scopes, are_scopes_unsaved, ..Self::default() }
    }

    /// Binds the node to its present view wherever that `is_due`. Returns whether that is news.
    ///
    /// A patch may join a cell that stalled to one that worked, so each of its former cells is judged alone.
    /// A node that slept while the two were apart learns of their border only from the `edges`.
    pub fn bind(
        &mut self,
        quorum: Quorum,
        is_due: impl Fn(&Patch) -> bool,
        edges: impl Fn(&Patch) -> Vec<Cell>,
    ) -> bool {
        let (mut has_bound, mut bound_pieces) = (false, Vec::new());
        let mut added = BTreeMap::<Prefix, usize>::new();
        for index in 0..self.patches.len() {
            let patch = &self.patches[index];
            if patch.is_binding() || !is_due(patch) {
                continue;
            }
            let added = added.entry(patch.zone).or_default();
            let room =
                MAX_PATCHES_ON_REQUEST.saturating_sub(self.in_zone(patch.zone).count() + *added);
            let (due, rest): (Vec<_>, Vec<_>) =
                patch.pieces(quorum, edges(patch), room).partition(&is_due);
            has_bound |= !due.is_empty();
            if rest.is_empty() {
                self.patches[index].duty.say = Say::Spoken;
            } else if !due.is_empty() {
                *added += due.len() + rest.len();
                bound_pieces.extend(due.into_iter().map(|piece| piece.cell));
            }
        }
        bound_pieces.into_iter().for_each(|cell| self.cut(cell, |duty| duty.say = Say::Spoken));
        if has_bound {
            self.coalesce();
        }
        self.is_unsaved |= has_bound;
        has_bound
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn resting(&self) -> &Duties {
        &self.resting
    }

    /// The stage with which this node is leaving for good.
    pub fn left(&self) -> Option<Stage> {
        self.layout.as_ref()?.left
    }

    pub fn patches(&self) -> &[Patch] {
        &self.patches
    }

    pub fn at(&self, position: Position) -> Option<&Patch> {
        self.patches.iter().find(|patch| patch.cell.contains(position))
    }

    pub fn mandate(&self, quorum: Quorum, position: Position) -> Option<Mandate> {
        let patch = self.at(position)?;
        let whole = patch.is_sealed().then(|| Mandate::whole(patch.group.clone()));
        whole.or_else(|| self.bridges.mandate(quorum, patch, position))
    }

    pub fn in_zone(&self, zone: Prefix) -> impl Iterator<Item = &Patch> {
        self.patches.iter().filter(move |patch| patch.zone == zone)
    }

    pub fn view_of(&self, zone: Prefix) -> Option<&Arc<View>> {
        self.layout.as_ref()?.zones.get(&zone).map(|(view, _)| view)
    }

    pub fn zones(&self) -> Vec<Prefix> {
        self.layout.iter().flat_map(|layout| layout.zones.keys().copied()).collect()
    }

    pub fn duties(&self) -> Duties {
        let awake = self.patches.iter().map(|patch| (patch.cell, patch.duty.clone()));
        awake.chain(self.resting.iter().cloned()).collect()
    }

    /// The duties, if a restart would not come to the same from those on the disk. Each write makes
    /// earlier copies of the disk old ones, which a mere restart and its seal must not.
    pub fn take_unsaved(&mut self) -> Option<Duties> {
        let duties = std::mem::take(&mut self.is_unsaved).then(|| self.duties())?;
        let restarted = Vec::from_iter(duties.iter().map(|(cell, duty)| (*cell, duty.restarted())));
        let is_saved = |(cell, duty): &(Cell, Duty)| {
            let touching = self.saved.iter().filter(|(old, _)| old.intersection(*cell).is_some());
            cell.without(touching.filter(|(_, old)| old == duty).map(|(old, _)| *old)).is_empty()
        };
        if restarted.iter().all(is_saved) {
            return None;
        }
        self.saved = restarted;
        Some(duties)
    }

    pub fn scopes(&self) -> &Scopes {
        &self.scopes
    }

    pub fn take_unsaved_scopes(&mut self) -> Option<&Scopes> {
        std::mem::take(&mut self.are_scopes_unsaved).then_some(&self.scopes)
    }

    /// Cuts the patches along the roster's cells, and gives each its current view. It follows the
    /// zones that are near, that hold its records, or that it is `asked` about. Returns whether
    /// anything changed, which a far fact does not.
    pub fn follow(
        &mut self,
        roster: &Roster,
        me: Me,
        asked: impl IntoIterator<Item = Prefix>,
    ) -> bool {
        let layout = self.plan(roster, me, asked);
        if self.layout.as_ref() == Some(&layout) {
            return false;
        }
        let before = self.duties();
        self.bridges.pass(roster.quorum(), &self.patches);
        self.patches.clear();
        self.resting.clear();
        for (cell, duty) in &before {
            let rest = cell.without(layout.zones.keys().map(|zone| zone.cell()));
            self.resting.extend(rest.into_iter().map(|part| (part, duty.clone())));
        }
        for (&zone, (view, _)) in &layout.zones {
            self.are_scopes_unsaved |= self.scopes.note(view.scope());
            for (cell, duty) in &before {
                let Some(part) = cell.intersection(zone.cell()) else { continue };
                let mut duty = duty.clone();
                duty.adopt(view);
                self.lay(roster, &layout, zone, part, &duty);
            }
            for part in zone.cell().without(before.iter().map(|(cell, _)| *cell)) {
                self.lay(roster, &layout, zone, part, &Duty::unknown(view.clone()));
            }
        }
        self.layout = Some(layout);
        self.version += 1;
        self.coalesce();
        self.is_unsaved |= self.duties() != before;
        true
    }

    /// Whether a change of the seat at `changed` leaves the layout as it is. It does if no view
    /// holds the seat, and all prefixes by which [`Self::plan`] could reach it have members to spare.
    pub fn is_far(&self, roster: &Roster, changed: Position) -> bool {
        self.layout.as_ref().is_some_and(|Layout { me, zones, .. }| {
            let shared_bits = me.position.distance(changed).leading_zeros() as u8;
            let around = roster.live_under(Prefix::of(changed, shared_bits + ASKED_BITS));
            around.len() > FEW_GROUPS * roster.quorum().size() + 1
                && zones.keys().all(|zone| !zone.widened(1).contains(changed))
        })
    }

    fn plan(&self, roster: &Roster, me: Me, asked: impl IntoIterator<Item = Prefix>) -> Layout {
        let stage = roster.at(me.position).map(|seat| seat.stage);
        let left = stage.filter(|stage| me.is_retiring && !stage.is_live());
        let bits = if left.is_some() { LEAVING_BITS } else { NEAR_BITS };
        let mut zones = zones_near(roster, me.position, bits);
        if left.is_some() {
            let around =
                (0..64).map(|depth| Prefix::of(me.position, depth)).find(|it| has_few(roster, *it));
            zones.extend(around.into_iter().flat_map(|prefix| roster.zones_over(prefix.cell())));
        }
        zones.extend(asked.into_iter().filter(|zone| may_be_asked(roster, me, *zone)));
        let awake = self.patches.iter().map(|patch| (&patch.cell, &patch.duty));
        for (cell, duty) in awake.chain(self.resting.iter().map(|(cell, duty)| (cell, duty))) {
            if duty.is_custodian && !zones.iter().any(|zone| zone.cell().covers(*cell)) {
                zones.extend(roster.zones_over(*cell));
            }
        }
        let facts = |zone: Prefix| {
            let view = roster.view(zone.first());
            let members = roster.live_under(view.scope()).to_vec();
            (zone, (Arc::new(view), members))
        };
        Layout { me, left, zones: zones.into_iter().map(facts).collect() }
    }

    fn lay(&mut self, roster: &Roster, layout: &Layout, zone: Prefix, part: Cell, duty: &Duty) {
        let Layout { me, left, .. } = *layout;
        // An incarnation from before this disk is another node, whose votes are unknown here.
        let is_mine = me.since.is_some_and(|since| since <= duty.view.stage(me.position));
        for (cell, members) in duty.view.cells(roster.quorum(), part) {
            let is_member = is_mine && members.contains(&me.position);
            let seats = members.into_iter().filter_map(|member| roster.at(member).copied());
            let group = Arc::new(Group::new(seats.collect()));
            let (duty, deepest) = (duty.clone(), self.scopes.narrowest(cell).depth());
            self.patches.push(Patch { cell, duty, zone, group, is_member, deepest, left });
        }
    }

    /// Changes the duty in `part`, which must lie inside one patch.
    pub fn update(&mut self, part: Cell, change: impl FnOnce(&mut Duty)) {
        self.cut(part, change);
        self.version += 1;
        self.is_unsaved = true;
    }

    fn cut(&mut self, part: Cell, change: impl FnOnce(&mut Duty)) {
        let Some(index) = self.patches.iter().position(|patch| patch.cell.covers(part)) else {
            return;
        };
        let mut patch = self.patches.swap_remove(index);
        let rest = patch.cell.without([part]);
        self.patches.extend(rest.into_iter().map(|cell| Patch { cell, ..patch.clone() }));
        patch.cell = part;
        change(&mut patch.duty);
        self.patches.push(patch);
    }

    /// Makes one patch of each whole cell whose pieces agree, so that past cuts do not add up.
    pub fn coalesce(&mut self) {
        let mut by_cell: BTreeMap<_, Vec<Patch>> = BTreeMap::new();
        for patch in self.patches.drain(..) {
            by_cell.entry((patch.zone, patch.group.id())).or_default().push(patch);
        }
        for mut pieces in by_cell.into_values() {
            let hull = pieces.iter().fold(pieces[0].cell, |hull, piece| hull.hull(piece.cell));
            let is_whole = hull.without(pieces.iter().map(|piece| piece.cell)).is_empty();
            if is_whole && pieces.iter().all(|piece| piece.duty == pieces[0].duty) {
                pieces.truncate(1);
                (pieces[0].cell, pieces[0].deepest) = (hull, self.scopes.narrowest(hull).depth());
            }
            self.patches.append(&mut pieces);
        }
    }
}

/// Whether this node reports on `zone` when asked.
pub(crate) fn may_be_asked(roster: &Roster, me: Me, zone: Prefix) -> bool {
    roster.zone_prefix(zone.first()) == zone && reach(roster, zone).contains(me.position)
}

/// The nodes that may be asked about `prefix`.
pub(crate) fn reach(roster: &Roster, prefix: Prefix) -> Prefix {
    let mut reach = prefix.widened(ASKED_BITS);
    while reach.depth() > 0 && has_few(roster, reach.widened(1)) {
        reach = reach.widened(1);
    }
    reach
}

fn has_few(roster: &Roster, prefix: Prefix) -> bool {
    roster.live_under(prefix).len() <= FEW_GROUPS * roster.quorum().size()
}

fn zones_near(roster: &Roster, position: Position, bits: u8) -> BTreeSet<Prefix> {
    let fills_a_group = |prefix: Prefix| roster.live_under(prefix).len() >= roster.quorum().size();
    let own = roster.zone_prefix(position);
    let mut zones = BTreeSet::from([own]);
    for depth in 0..own.depth() {
        let mut parts = vec![Prefix::of(position, depth)];
        // Where few lie in the other half, this node may be a standby for all of it.
        let others = parts[0].halves().into_iter().filter(|half| !half.contains(position));
        let few =
            |half: &Prefix| roster.live_under(*half).len() < roster.quorum().size() + STANDBYS;
        zones.extend(others.filter(few).flat_map(|half| roster.zones_over(half.cell())));
        for _ in 0..bits {
            let halves = parts.into_iter().flat_map(Prefix::halves);
            let (full, short): (Vec<_>, Vec<_>) = halves.partition(|half| fills_a_group(*half));
            zones.extend(short);
            parts = full;
        }
    }
    zones
}
