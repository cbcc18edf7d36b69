//! Checks the signatures of a turn's requests in one batch, and none twice.
//!
//! A request may be sent again, an inbox's pass comes with each listing, and one root stands for many
//! acknowledgements, some of them this node's own.

use thistle_crypto::{Claim, verify_batch};
use thistle_protocol::Recent;

const REMEMBERED: usize = 3584;

pub(crate) struct Signatures {
    good: Recent<Claim, ()>,
    wanted: Vec<Claim>,
}

impl Signatures {
    pub fn new() -> Self {
        Self { good: Recent::new(REMEMBERED), wanted: Vec::new() }
    }

    /// Returns whether all `claims` are known to be good. The others go into the next batch.
    pub fn want<'a>(&mut self, claims: impl Iterator<Item = &'a Claim>) -> bool {
        let before = self.wanted.len();
        self.wanted.extend(claims.filter(|claim| self.good.get(claim).is_none()));
        self.wanted.len() == before
    }

    /// Checks the batch, and returns the forged ones in order.
    pub fn check_wanted(&mut self) -> Vec<Claim> {
        self.wanted.sort_unstable();
        self.wanted.dedup();
        let mut forged = Vec::new();
        for (is_good, claim) in verify_batch(&self.wanted).into_iter().zip(self.wanted.drain(..)) {
            if is_good { self.good.insert(claim, ()) } else { forged.push(claim) }
        }
        forged
    }

    /// Takes a signature that this node has made.
    pub fn note_own(&mut self, claim: Claim) {
        self.good.insert(claim, ());
    }

    /// Forgets the older half, so that a quiet node's table stays within a few pages.
    pub fn age(&mut self) {
        self.good.age();
        self.wanted.shrink_to_fit();
    }
}
