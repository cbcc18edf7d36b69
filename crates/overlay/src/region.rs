//! One way to write a set of positions, so that nodes that have cut it differently name the same cells.

use std::collections::BTreeSet;

use crate::{Cell, Roster};

impl Roster {
    /// Disjoint cells that hold just the positions in `region`, each within one group's cell. They depend
    /// on those positions and the roster, and not on how `region` is cut.
    pub fn redraw(&self, region: &[Cell]) -> Vec<Cell> {
        let zones = region.iter().flat_map(|cell| self.zones_over(*cell));
        let zones = BTreeSet::from_iter(zones.map(|zone| zone.cell()));
        let groups = |zone: Cell| self.view(zone.first()).cells(self.quorum(), zone);
        zones.into_iter().flat_map(groups).flat_map(|(cell, _)| within(cell, region)).collect()
    }
}

/// Splits `part` on each bit that matters to the region there, from the highest down.
fn within(part: Cell, region: &[Cell]) -> Vec<Cell> {
    let region = Vec::from_iter(region.iter().filter_map(|cell| cell.intersection(part)));
    if region.contains(&part) {
        return vec![part];
    }
    let halves = |bit: u64| {
        Some([part.intersection(Cell::new(bit, 0))?, part.intersection(Cell::new(bit, bit))?])
    };
    let cuts =
        |halves: &[Cell; 2]| halves.iter().any(|half| region.iter().any(|it| half.covers(*it)));
    let Some(halves) = (0..64).rev().filter_map(|index| halves(1 << index)).find(cuts) else {
        return Vec::new();
    };
    let [low, high] = halves.map(|half| within(half, &region));
    let join = |(low, high): (&Cell, &Cell)| {
        let both = low.hull(*high);
        [low, high].iter().all(|it| it.fixed_bits() == both.fixed_bits() + 1).then_some(both)
    };
    let joined: Option<Vec<Cell>> = low.iter().zip(&high).map(join).collect();
    joined.filter(|_| low.len() == high.len()).unwrap_or_else(|| [low, high].concat())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Position;

    const BITS: u32 = 6;

    fn top(bits: u64) -> u64 {
        bits << (64 - BITS)
    }

    proptest! {
        #[test]
        fn a_region_has_one_form_however_it_is_cut(
            cells in prop::collection::vec((0..1u64 << BITS, 0..1u64 << BITS), 0..8)
        ) {
            let cells = Vec::from_iter(cells.iter().map(|it| Cell::new(top(it.0), top(it.1))));
            let holders = |cells: &[Cell], at| cells.iter().filter(|it| it.contains(Position(top(at)))).count();
            let inside = (0..1 << BITS).filter(|at| holders(&cells, *at) > 0);
            let points = Vec::from_iter(inside.map(|at| Cell::new(top((1 << BITS) - 1), top(at))));
            let form = within(Cell::ALL, &cells);
            prop_assert_eq!(&form, &within(Cell::ALL, &points));
            prop_assert!((0..1 << BITS).all(|at| holders(&form, at) == holders(&points, at)));
        }
    }
}
