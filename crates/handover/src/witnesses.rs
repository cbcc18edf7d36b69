//! Whom a round must hear in order to seal: the members of every view that anyone owes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use thistle_overlay::{Cell, Position, Roster, View};

/// How many past views a node without a base takes from its roster.
const MAX_PAST_VIEWS: usize = 16;

/// Grows as reports come in, so that each view is divided into cells only once.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// The cells that are to be sealed.
    cells: Vec<Cell>,
    views: Vec<Arc<View>>,
    members: BTreeSet<Position>,
}

impl Witnesses {
    /// Starts afresh unless these are the same cells as before.
    pub fn aim(&mut self, cells: Vec<Cell>) {
        if cells != self.cells {
            *self = Self { cells, ..Self::default() };
        }
    }

    /// Takes in the members of `views`, which someone owes in `cell`.
    pub fn add(&mut self, roster: &Roster, cell: Cell, views: &[Arc<View>]) {
        if self.cells.iter().all(|own| own.intersection(cell).is_none()) {
            return;
        }
        for view in views {
            if !self.views.contains(view) {
                let parts =
                    self.cells.iter().filter_map(|own| own.intersection(view.scope().cell()));
                let groups = parts.flat_map(|part| view.cells(roster.quorum(), part));
                self.members.extend(groups.flat_map(|(_, members)| members));
                self.views.push(view.clone());
            }
        }
    }

    pub fn members(&self) -> &BTreeSet<Position> {
        &self.members
    }

    pub fn view_count(&self) -> usize {
        self.views.len()
    }
}

/// What the roster lately said under the scope of `view`. A node that has become a member from far
/// away has no list, and knows the groups before its own only from these. They lack the left facts.
pub(crate) fn past_views(roster: &Roster, view: &View) -> Vec<Arc<View>> {
    let mut stages: BTreeMap<_, _> = view.members().iter().copied().collect();
    let views = roster.steps_under(view.scope()).filter_map(|(before, began_step)| {
        stages.insert(before.position, before.stage);
        began_step.then(|| View::new(view.scope(), stages.clone()))
    });
    // With fewer members, the group reached outside this scope.
    let is_whole = |past: &View| past.live().len() >= roster.quorum().size();
    views.filter(is_whole).take(MAX_PAST_VIEWS).map(Arc::new).collect()
}
