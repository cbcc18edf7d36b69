//! Remembers good signatures, since one of a busy node's covers many acknowledgements, and every
//! member of a group shows the same signature of an owner.

use std::collections::HashSet;

use thistle_crypto::{Claim, verify_batch};

/// Signatures in each of two generations: about a second's worth for the busiest host.
const GENERATION_SIGNATURES: usize = 4096;

#[derive(Default)]
pub(crate) struct Signatures {
    young: HashSet<Claim>,
    old: HashSet<Claim>,
}

impl Signatures {
    /// The items that are forged.
    pub fn forged(&mut self, items: impl IntoIterator<Item = Claim>) -> Vec<Claim> {
        let is_new = |item: &Claim| !self.young.contains(item) && !self.old.contains(item);
        let new: Vec<Claim> = items.into_iter().filter(is_new).collect();
        let mut forged = Vec::new();
        for (item, is_good) in new.iter().zip(verify_batch(&new)) {
            if !is_good {
                forged.push(*item);
            } else if self.young.insert(*item) && self.young.len() == GENERATION_SIGNATURES {
                self.old = std::mem::take(&mut self.young);
            }
        }
        forged
    }

    pub fn is_good(&mut self, item: Claim) -> bool {
        self.forged([item]).is_empty()
    }
}
