//! Which row of a file is which item of a payout.

use std::collections::HashMap;
use std::hash::Hash;

use crate::past::{Item, State};
use crate::rows::{File, Mark, Row, Wording};

/// Equal rows can only be counted, so those that a file has are first of all the paid ones.
pub struct Matching<'a> {
    /// In the order of the items.
    pub kept: Vec<(u32, &'a Row)>,
    /// The undropped items that the file lacks.
    pub missing: Vec<(u32, Item)>,
    /// The rows that the payout lacks, in the file's own order.
    pub new: Vec<(Mark, &'a Row)>,
}

impl<'a> Matching<'a> {
    pub fn of(file: &File<'a>, items: &[Item]) -> Self {
        let rows = file.rows();
        let wordings = Vec::from_iter(rows.iter().map(|(_, row)| Wording::of(row.contents())));
        let mut exact =
            Shelves::of(wordings.iter().zip(rows).map(|(it, row)| (*it, row.1.request)));
        let mut worded = Shelves::of(wordings.iter().copied());
        let mut marked = Shelves::of(rows.iter().map(|(mark, _)| *mark));
        let mut is_taken = vec![false; rows.len()];
        let (mut kept, mut missing) = (Vec::new(), Vec::new());
        let undropped = (0..).zip(items.iter().copied()).filter(|it| it.1.state != State::Dropped);
        let (unpaid, paid): (Vec<_>, _) = undropped.partition(|it| it.1.state == State::Unpaid);
        for mut left in [paid, unpaid] {
            let mut keep = |number, at: Option<usize>| {
                kept.extend(at.map(|at| (number, rows[at].1)));
                at.is_some()
            };
            left.retain(|(number, it)| {
                !keep(
                    *number,
                    it.wording.and_then(|own| exact.take(&(own, it.request), &mut is_taken)),
                )
            });
            // A bare row keeps an item's request. Another request would have to replace it.
            left.retain(|(number, it)| {
                let at = match (it.wording, it.state) {
                    (Some(own), State::Unpaid) => exact.take(&(own, None), &mut is_taken),
                    (Some(own), _) => worded.take(&own, &mut is_taken),
                    (None, _) => None,
                };
                !keep(*number, at)
            });
            left.retain(|(number, it)| {
                it.wording.is_some() || !keep(*number, marked.take(&it.mark, &mut is_taken))
            });
            missing.append(&mut left);
        }
        kept.sort_by_key(|(number, _)| *number);
        let new = rows.iter().zip(is_taken).filter(|(_, is_taken)| !is_taken);
        Matching { kept, missing, new: new.map(|(row, _)| *row).collect() }
    }
}

/// The places of the rows with each key, the first on top.
struct Shelves<Key>(HashMap<Key, Vec<usize>>);

impl<Key: Eq + Hash> Shelves<Key> {
    fn of(keys: impl DoubleEndedIterator<Item = Key> + ExactSizeIterator) -> Self {
        let mut shelves = HashMap::<_, Vec<_>>::new();
        keys.enumerate().rev().for_each(|(at, key)| shelves.entry(key).or_default().push(at));
        Shelves(shelves)
    }

    fn take(&mut self, key: &Key, is_taken: &mut [bool]) -> Option<usize> {
        let shelf = self.0.get_mut(key)?;
        let at = std::iter::from_fn(|| shelf.pop()).find(|at| !is_taken[*at])?;
        is_taken[at] = true;
        Some(at)
    }
}
