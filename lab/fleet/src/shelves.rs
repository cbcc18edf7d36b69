//! Cells, shelved by their first bits, since millions of addresses are looked up among thousands of them.

use std::{collections::HashMap, ops::RangeInclusive};

use thistle_overlay::{Cell, Position};

/// With so many, few of a full-size fleet's stalled cells share a shelf.
const SHELF_BITS: u32 = 14;

/// Cells, each with a value. They may overlap.
pub struct Shelves<T> {
    all: Vec<(Cell, T)>,
    /// Places in `all`.
    shelves: HashMap<u64, Vec<usize>>,
}

fn shelf(position: Position) -> u64 {
    position.0 >> (64 - SHELF_BITS)
}

fn span(cell: Cell) -> RangeInclusive<u64> {
    shelf(cell.prefix().first())..=shelf(cell.prefix().last())
}

impl<T> Shelves<T> {
    /// Adds a cell.
    pub fn insert(&mut self, entry: (Cell, T)) {
        span(entry.0).for_each(|it| self.shelves.entry(it).or_default().push(self.all.len()));
        self.all.push(entry);
    }

    /// All of them, the first added first.
    pub fn all(&self) -> &[(Cell, T)] {
        &self.all
    }

    fn on(&self, shelf: u64) -> impl Iterator<Item = &(Cell, T)> {
        self.shelves.get(&shelf).into_iter().flatten().map(|place| &self.all[*place])
    }

    /// Those that contain `position`.
    pub fn at(&self, position: Position) -> impl Iterator<Item = &(Cell, T)> {
        self.on(shelf(position)).filter(move |(cell, _)| cell.contains(position))
    }

    /// Those that share an address with `cell`. Some may come more than once.
    pub fn touching(&self, cell: Cell) -> impl Iterator<Item = &(Cell, T)> {
        span(cell).flat_map(|it| self.on(it)).filter(move |it| it.0.intersection(cell).is_some())
    }
}

impl<T> Default for Shelves<T> {
    fn default() -> Self {
        Self { all: Vec::new(), shelves: HashMap::new() }
    }
}

impl<T> FromIterator<(Cell, T)> for Shelves<T> {
    fn from_iter<I: IntoIterator<Item = (Cell, T)>>(entries: I) -> Self {
        let mut shelves = Self::default();
        entries.into_iter().for_each(|entry| shelves.insert(entry));
        shelves
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;

    use super::*;

    #[test]
    fn shelves_hold_what_their_cells_do() {
        let cells = [Cell::new(0b101 << 61, 0b100 << 61), Cell::new(0b11 << 62 | 1, 1)];
        let shelves = Shelves::from_iter(cells.map(|cell| (cell, ())));
        for position in (0..=255).map(|it| Position::of(&hash("address", &it))) {
            let is_inside = cells.iter().any(|cell| cell.contains(position));
            assert_eq!(shelves.at(position).next().is_some(), is_inside);
            assert_eq!(shelves.touching(Cell::new(!0, position.0)).next().is_some(), is_inside);
        }
    }
}
