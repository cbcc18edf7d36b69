//! Evicts the nodes of a lost machine a few at a time.
//!
//! Each eviction pauses the cells near it. A machine's nodes fall silent together, and in a fleet of
//! a few hundred they are near every cell. The journal's `machines.md` weighs this against the longer wait.

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_overlay::{MachineShare, Seat};

use crate::context::Context;
use crate::knocks;

/// How many other nodes at a silent one's address are pinged at each tick.
const PINGED: usize = 3;

/// What a juror knows of the machine of one silent ward.
#[derive(Default)]
pub struct LostMachine {
    nonce: Option<u64>,
    /// Another node there has answered, so the ward is silent by itself.
    is_refuted: bool,
}

impl LostMachine {
    pub fn echoed(&mut self, nonce: u64) {
        self.is_refuted |= self.nonce == Some(nonce);
    }

    /// Call at each tick. Returns whether `ward` should wait for others of its machine to go first.
    pub fn holds_back(&mut self, context: &mut Context, ward: &Seat) -> bool {
        if self.is_refuted {
            return false;
        }
        let (live, quorum) = (context.book.roster().live(), context.quorum());
        let is_sibling = |seat: &&Seat| seat.machine() == ward.machine() && seat.key != ward.key;
        let siblings = Vec::from_iter(live.iter().filter(is_sibling).copied());
        // Groups that have lost most members can least afford to wait. By position, one eviction
        // would land in the pause of the last.
        let rank = |seat: &Seat| {
            let groups = seat.groups_around(live, quorum).into_iter().map(|(_, members)| members);
            let lost =
                |all: Vec<Seat>| all.iter().filter(|it| it.machine() == ward.machine()).count();
            let most = groups.filter(|members| members.contains(seat)).map(lost).max();
            (std::cmp::Reverse(most), seat.key)
        };
        let (own, at_once) = (rank(ward), MachineShare::evictions_at_once(live.len()));
        let must_wait = siblings.iter().filter(|seat| rank(seat) < own).nth(at_once - 1).is_some();
        let nonce = *self.nonce.get_or_insert_with(|| context.random.random());
        for seat in Vec::from_iter(siblings.sample(&mut context.random, PINGED)) {
            knocks::check(context, seat.peer(), nonce);
        }
        must_wait
    }
}
