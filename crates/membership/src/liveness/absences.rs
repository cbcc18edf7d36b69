//! Members that run and answer pings, but do no work: their disk is empty, old or not yet checked.
//!
//! Silence does not show them, so they say it themselves. One that goes on saying it is [evicted](super::idlers).

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Stage;
use thistle_protocol::Time;

use crate::context::Context;
use crate::message::Message;

/// The word is repeated at every tick, and holds for this many.
const LASTS_TICKS: u32 = 3;
/// An absent node sends its word with each pong, and the two may arrive in either order.
const OVERTAKEN_WITHIN: Duration = Duration::from_millis(500);
/// How many groups' worth of nodes are told.
const TOLD_GROUPS: usize = 3;

/// The incarnation that each is absent from, and when it last said so.
#[derive(Default)]
pub struct Absences(BTreeMap<PublicKey, (Stage, Time)>);

impl Absences {
    /// Returns whether the word is news.
    pub fn hear(&mut self, context: &Context, key: PublicKey) -> bool {
        let seat = context.book.roster().get_resident(&key).filter(|seat| seat.stage.is_live());
        seat.is_some_and(|seat| self.0.insert(key, (seat.stage, context.now)).is_none())
    }

    /// It has given a sign of being at work.
    pub fn forget(&mut self, now: Time, key: &PublicKey) {
        if self.0.get(key).is_some_and(|(_, said)| *said + OVERTAKEN_WITHIN < now) {
            self.0.remove(key);
        }
    }

    pub fn contains(&self, context: &Context, now: Time, key: &PublicKey) -> bool {
        self.0.get(key).is_some_and(|(stage, said)| {
            now < *said + context.tick * LASTS_TICKS
                && context.book.roster().get(key).is_some_and(|it| it.stage == *stage)
        })
    }

    pub fn speakers(&self) -> impl Iterator<Item = &PublicKey> {
        self.0.keys()
    }

    pub fn tick(&mut self, context: &Context) {
        self.0.retain(|_, (_, said)| context.now < *said + context.tick * LASTS_TICKS);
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
