//! The scopes of all views that this disk has had.
//!
//! A seal or a release ends the debt to a view, but an asker must still learn how narrow it was: facts
//! outside it were not carried on, so a later view may weigh less than an earlier one.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_overlay::{Cell, Prefix};

/// They are prefixes near one position, so there are a few dozen for each size that the fleet has had.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Scopes(BTreeSet<Prefix>);

impl Scopes {
    /// Returns whether it is new.
    pub fn note(&mut self, scope: Prefix) -> bool {
        self.0.insert(scope)
    }

    /// The narrowest that touches `cell`.
    pub fn narrowest(&self, cell: Cell) -> Prefix {
        narrowest(self.0.iter().copied(), cell)
    }
}

/// The narrowest of `scopes` that touches `cell`.
pub(crate) fn narrowest(scopes: impl Iterator<Item = Prefix>, cell: Cell) -> Prefix {
    let touching = scopes.filter(|scope| scope.cell().intersection(cell).is_some());
    touching.max_by_key(|scope| scope.depth()).unwrap_or(Prefix::ROOT)
}
