//! Members that run and answer pings, but do no work: their disk is empty, old or not yet checked.
//!
//! Silence does not show them, so they say it themselves. One that goes on saying it is evicted.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Stage;
use thistle_protocol::Time;

use crate::context::Context;
use crate::liveness::watch::GRACE_TICKS;
use crate::message::Message;
use crate::voting::votes::Votes;

/// The word is repeated at every tick, and holds for this many.
const LASTS_TICKS: u32 = 3;
/// An absent node sends its word with each pong, and the two may arrive in either order.
const OVERTAKEN_WITHIN: Duration = Duration::from_millis(500);
/// How many groups' worth of nodes are told.
const TOLD_GROUPS: usize = 3;
/// An honest node whose jury works has started or stepped out long before this.
const IDLE_TICKS: u32 = 2 * GRACE_TICKS;

#[derive(Default)]
pub struct Absences {
    /// The incarnation that each is absent from, and when it last said so.
    said: BTreeMap<PublicKey, (Stage, Time)>,
    /// At how many ticks in a row each has been absent.
    idle_ticks: BTreeMap<PublicKey, u32>,
}

impl Absences {
    /// Returns whether the word is news.
    pub fn hear(&mut self, context: &Context, key: PublicKey) -> bool {
        let seat = context.book.roster().get_resident(&key).filter(|seat| seat.stage.is_live());
        seat.is_some_and(|seat| self.said.insert(key, (seat.stage, context.now)).is_none())
    }

    /// It has given a sign of being at work.
    pub fn forget(&mut self, now: Time, key: &PublicKey) {
        if self.said.get(key).is_some_and(|(_, said)| *said + OVERTAKEN_WITHIN < now) {
            self.said.remove(key);
        }
    }

    pub fn contains(&self, context: &Context, now: Time, key: &PublicKey) -> bool {
        self.said.get(key).is_some_and(|(stage, said)| {
            now < *said + context.tick * LASTS_TICKS
                && context.book.roster().get(key).is_some_and(|it| it.stage == *stage)
        })
    }

    pub fn tick(&mut self, context: &Context) {
        self.said.retain(|_, (_, said)| context.now < *said + context.tick * LASTS_TICKS);
        let idle = self.said.keys().filter(|key| self.contains(context, context.now, key));
        let count = |key| self.idle_ticks.get(key).map_or(1, |ticks| ticks.saturating_add(1));
        self.idle_ticks = idle.map(|key| (*key, count(key))).collect();
    }

    /// Those that stay absent are faults that no silence would end, and leavers wait for them.
    pub fn evict_idlers(&self, context: &mut Context, votes: &mut Votes) {
        for (key, _) in self.idle_ticks.iter().filter(|(_, ticks)| **ticks > IDLE_TICKS) {
            if let Some(fact) = context.book.get(key)
                && context.book.neighbours(fact.position()).iter().any(|it| it.key == context.key)
            {
                votes.endorse_if_spared(context, fact.left());
            }
        }
    }
}

/// Tells those who may count on this node. Without a roster it knows only its last neighbours.
pub fn tell(context: &mut Context) {
    let Some(own) = context.seat() else {
        let [_, neighbours, _] = context.contacts.clone();
        return context.send_each(neighbours, &Message::Absent);
    };
    let count = TOLD_GROUPS * context.quorum().size();
    context.send_seats(&context.book.nearest_others(own.position, count), &Message::Absent);
}
