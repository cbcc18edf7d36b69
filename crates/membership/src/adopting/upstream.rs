//! Whom a node of a large fleet polls about a far fact.
//!
//! A fact that is pending at one far node is pending at nearly all, and they must not all turn to its jury.
//! So each asks one group near itself, whose members ask a group in a wider prefix, and so on up to the jury.
//! Below the jury the groups are the same for every fact, so that one message carries all of a node's questions.

use std::time::Duration;

use thistle_overlay::{Position, Prefix};

use crate::context::Context;

/// A group is asked by the members of up to 32 groups below it.
const STEP_BITS: u8 = 5;
/// Long enough for the step above to have had its answer, and for an earlier fact to arrive by its tree.
const WAIT_PER_STEP: Duration = Duration::from_millis(300);

pub struct Upstream {
    /// Where the group lies.
    pub position: Position,
    pub is_jury: bool,
    /// How long after the fact it can answer.
    pub wait: Duration,
}

impl Upstream {
    /// That of the member at `own`, for a fact at `subject`.
    pub fn of(context: &Context, own: Position, subject: Position) -> Self {
        let roster = context.book.roster();
        let is_leaf =
            |depth: &u8| roster.live_under(Prefix::of(own, *depth)).len() <= context.leaf_members();
        let mut depth = (0..64).find(is_leaf).unwrap_or(0);
        while depth > 0 && roster.group(Prefix::of(own, depth).first()).contains(&context.key) {
            depth = depth.saturating_sub(STEP_BITS);
        }
        Self {
            position: if depth == 0 { subject } else { Prefix::of(own, depth).first() },
            is_jury: depth == 0,
            wait: WAIT_PER_STEP * (1 + u32::from(depth.div_ceil(STEP_BITS))),
        }
    }
}
