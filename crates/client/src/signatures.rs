//! Remembers good signatures, since one of a busy node's covers many acknowledgements, and every
//! member of a group shows the same signature of an owner.

use thistle_crypto::{Claim, verify_batch};
use thistle_protocol::Recent;

/// Signatures in each of two generations: about a second's worth for the busiest host.
const GENERATION_SIGNATURES: usize = 4096;

pub(crate) struct Signatures(Recent<Claim, ()>);

impl Default for Signatures {
    fn default() -> Self {
        Self(Recent::new(GENERATION_SIGNATURES))
    }
}

impl Signatures {
    /// The items that are forged.
    pub fn forged(&mut self, items: impl IntoIterator<Item = Claim>) -> Vec<Claim> {
        let is_new = |item: &Claim| self.0.get(item).is_none();
        let new: Vec<Claim> = items.into_iter().filter(is_new).collect();
        let mut forged = Vec::new();
        for (item, is_good) in new.iter().zip(verify_batch(&new)) {
            if is_good {
                self.0.insert(*item, ());
            } else {
                forged.push(*item);
            }
        }
        forged
    }

    pub fn is_good(&mut self, item: Claim) -> bool {
        self.forged([item]).is_empty()
    }
}
