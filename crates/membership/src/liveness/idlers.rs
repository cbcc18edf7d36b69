//! Evicts members that stay absent. They are faults that no silence would end, and leavers wait for them.

use std::collections::BTreeMap;

use thistle_overlay::Position;

use crate::causes::Ground;
use crate::context::Context;
use crate::liveness::absences::Absences;
use crate::liveness::watch::GRACE_TICKS;
use crate::voting::votes::Votes;

/// An honest node whose jury works has started or stepped out long before this.
const IDLE_TICKS: u32 = 2 * GRACE_TICKS;

/// At how many ticks in a row each ward has been absent.
#[derive(Default)]
pub struct Idlers(BTreeMap<Position, u32>);

impl Idlers {
    pub fn tick(&mut self, context: &mut Context, votes: &mut Votes, absences: &Absences) {
        let before = std::mem::take(&mut self.0);
        for key in absences.speakers() {
            if let Some(fact) = context.book.get(key)
                && absences.contains(context, context.now, key)
                && context.book.neighbours(fact.position()).iter().any(|it| it.key == context.key)
            {
                let ticks = before.get(&fact.position()).map_or(1, |it| it.saturating_add(1));
                self.0.insert(fact.position(), ticks);
                if ticks > IDLE_TICKS {
                    votes.endorse_if_spared(context, fact.left(), Ground::Idleness);
                }
            }
        }
    }
}
