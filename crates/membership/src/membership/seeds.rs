//! The seeds of a running node.

use thistle_overlay::Peer;

use super::{Membership, distinct};

impl Membership {
    /// Whether the node would take the seeds' word now, because its own groups may all have gone.
    pub fn needs_seeds(&self) -> bool {
        self.needs_contacts()
    }

    /// Replaces the network file's `fixed` seeds, and the group that its `named` ones make.
    pub fn set_seeds(&mut self, fixed: &[Peer], named: &[Peer]) {
        let [old_fixed, _, old_named] = &mut self.context.contacts;
        (*old_fixed, *old_named) = (distinct(fixed.to_vec()), distinct(named.to_vec()));
    }
}
