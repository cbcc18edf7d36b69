//! Decides whether the reports heard so far let a cell be sealed or released.
//!
//! The rules are stated for one address. They are applied to the first address of a region, which
//! is narrowed meanwhile to the addresses for which every step would have gone the same way.

use std::ops::RangeInclusive;
use std::sync::Arc;

use thistle_overlay::{Cell, Position, Quorum, Stage, View};

/// The most regions judged for one patch at a time. Honest reports need a few dozen at most.
const MAX_REGIONS: usize = 512;

/// What one node says that it owes in one cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Debt {
    pub cell: Cell,
    pub owed: Vec<Arc<View>>,
    pub has_base: bool,
    pub holds_mine: bool,
    pub is_binding: bool,
    /// The depth of the narrowest view that it has ever had there.
    pub deepest: u8,
}

/// A node whose report may be counted.
pub(crate) struct Voice<'a> {
    pub position: Position,
    /// The incarnations that it answers for.
    pub stages: RangeInclusive<Stage>,
    pub debts: &'a [Debt],
}

/// A voice at one address.
#[derive(Clone, Copy)]
struct Heard<'a> {
    voice: &'a Voice<'a>,
    debt: &'a Debt,
}

/// Judges the addresses of one patch.
pub(crate) struct Judge<'a> {
    pub quorum: Quorum,
    /// The view that the asker and all the voices share.
    pub view: &'a Arc<View>,
    /// The views that the asker itself owes.
    pub owed: &'a [Arc<View>],
    /// Further views that the asker's own roster has yielded.
    pub past: &'a [Arc<View>],
}

impl Judge<'_> {
    /// The parts of `cell` in which `voices` hold a closed set.
    pub fn sealable(&self, cell: Cell, voices: Vec<Voice>) -> Vec<Cell> {
        parts_where(cell, voices, |region, mut heard| {
            heard.retain(|one| one.debt.is_binding);
            self.has_closed_set(region, heard)
        })
    }

    /// The parts that would be sealable if every claim were binding.
    pub fn promising(&self, cell: Cell, voices: Vec<Voice>) -> Vec<Cell> {
        parts_where(cell, voices, |region, heard| self.has_closed_set(region, heard))
    }

    /// The parts of `cell` in which a majority is sealed, and holds the asker's records if it
    /// has any to hand over.
    pub fn releasable(&self, cell: Cell, voices: Vec<Voice>, is_custodian: bool) -> Vec<Cell> {
        parts_where(cell, voices, |region, mut heard| {
            heard.retain(|Heard { debt, .. }| debt.has_base && debt.owed.is_empty());
            heard.retain(|Heard { debt, .. }| debt.holds_mine || !is_custodian);
            count(&self.group(self.view, region), &heard) >= self.quorum.majority()
        })
    }

    /// A voice that has had a narrow view spoils excuses, and a liar can claim one. Any closed set
    /// will do, so such voices are left out in turn.
    fn has_closed_set(&self, region: &mut Cell, mut heard: Vec<Heard>) -> bool {
        while !self.is_closed(region, heard.clone()) {
            let (deepest, mut owed) =
                (deepest(&heard), heard.iter().flat_map(|one| &one.debt.owed));
            if owed.all(|view| deepest <= view.part_depth(view)) {
                return false;
            }
            heard.retain(|one| one.debt.deepest < deepest);
        }
        true
    }

    /// Strikes out voices until every view that the rest owe is heard or excused. What remains
    /// is enough if an honest voice with a base must be in it: its list starts at a view that was
    /// sealed, and the lists lead from there through every view that could have been in use.
    fn is_closed(&self, region: &mut Cell, mut heard: Vec<Heard>) -> bool {
        // Only this address's own groups, so that one with too many liars harms no other cell.
        let known: Vec<_> = self
            .owed
            .iter()
            .chain(self.past)
            .chain([self.view])
            .map(|view| self.group(view, region))
            .collect();
        let has_witnesses = |voices: &[Heard]| {
            known.iter().any(|group| count(group, voices) >= self.quorum.witnesses())
        };

        let mut views: Vec<(&Arc<View>, Vec<Position>)> = Vec::new();
        for view in heard.iter().flat_map(|one| &one.debt.owed) {
            if views.iter().all(|(other, _)| *other != view) {
                views.push((view, self.group(view, region)));
            }
        }
        loop {
            let unsettled = views.iter().position(|(view, group)| {
                !self.is_heard(view, group, &heard) && !has_witnesses(&self.beyond(view, &heard))
            });
            let Some(index) = unsettled else { break };
            let (view, _) = views.swap_remove(index);
            heard.retain(|one| !one.debt.owed.contains(view));
        }
        heard.retain(|one| one.debt.has_base);
        has_witnesses(&heard)
    }

    /// Whether a majority of `view`'s own incarnations has been heard. Nobody seals in a short
    /// group, so there is nothing to hear from one.
    fn is_heard(&self, view: &View, group: &[Position], heard: &[Heard]) -> bool {
        let has_spoken = |member: &&Position| {
            let mut voices = heard.iter().map(|one| one.voice);
            voices.any(|voice| {
                voice.position == **member && voice.stages.contains(&view.stage(**member))
            })
        };
        group.len() < self.quorum.size()
            || group.iter().filter(has_spoken).count() >= self.quorum.majority()
    }

    /// The voices whose base is later than `view`. Enough of them excuse it.
    fn beyond<'h>(&self, view: &View, heard: &[Heard<'h>]) -> Vec<Heard<'h>> {
        let deepest = deepest(heard);
        let is_beyond = |Heard { debt, .. }: &Heard| {
            debt.has_base && self.rules_out(debt.owed.first().unwrap_or(self.view), view, deepest)
        };
        heard.iter().copied().filter(is_beyond).collect()
    }

    /// Whether `view` cannot have been sealed after `base`, on a way that leads through no view
    /// narrower than `deepest`.
    fn rules_out(&self, base: &View, view: &View, deepest: u8) -> bool {
        if base == &**self.view {
            return base != view;
        }
        base.outweighs(view) && deepest <= base.part_depth(view)
    }

    /// The members in `view` at the region's first address.
    fn group(&self, view: &View, region: &mut Cell) -> Vec<Position> {
        let cells = view.cells(self.quorum, *region).into_iter();
        let (cell, members) = cells.min().expect("cells divide the whole region");
        *region = cell;
        members
    }
}

/// The depth of the narrowest view that any of the voices has had.
fn deepest(heard: &[Heard]) -> u8 {
    heard.iter().map(|one| one.debt.deepest).max().unwrap_or(0)
}

fn count(group: &[Position], heard: &[Heard]) -> usize {
    group.iter().filter(|member| heard.iter().any(|one| one.voice.position == **member)).count()
}

/// The parts of `cell` that pass `test`. A liar could claim so many odd cells that judging them
/// all would never end, so the voice with the most is left out whenever the work is too much.
fn parts_where(
    cell: Cell,
    mut voices: Vec<Voice>,
    test: impl Fn(&mut Cell, Vec<Heard>) -> bool,
) -> Vec<Cell> {
    voices.sort_by_key(|voice| voice.debts.iter().map(|debt| debt.cell.fixed_bits()).sum::<u32>());
    loop {
        let (mut waiting, mut passed) = (vec![cell], Vec::new());
        for _ in 0..MAX_REGIONS {
            let Some(whole) = waiting.pop() else { return passed };
            let mut region = whole;
            let heard = voices.iter().filter_map(|voice| hear(voice, &mut region)).collect();
            if test(&mut region, heard) {
                passed.push(region);
            }
            waiting.extend(whole.without([region]));
        }
        if voices.pop().is_none() {
            return passed;
        }
    }
}

/// What `voice` says at the region's first address.
fn hear<'a>(voice: &'a Voice, region: &mut Cell) -> Option<Heard<'a>> {
    let debt = voice.debts.iter().find(|debt| debt.cell.contains(region.first()));
    let uniform = match debt {
        Some(debt) => region.intersection(debt.cell),
        None => voice
            .debts
            .iter()
            .try_fold(*region, |region, other| region.without([other.cell]).into_iter().min()),
    };
    *region = uniform.expect("the region's first address stays inside it");
    debt.map(|debt| Heard { voice, debt })
}
