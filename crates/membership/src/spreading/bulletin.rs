//! The last step of the tree while facts come in a burst, as when a machine with many nodes is lost.
//!
//! A leaf's relays then keep their certificates. Every other tick each tells the leaf all the facts that
//! it was given, in one message. They are members of one group, so the word of `f+1` proves a fact.
//! A node thus gets one message in that time from each member of its leaf, however many facts there are.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Prefix, Seat};
use thistle_protocol::Time;

use crate::adopting::surroundings::Surroundings;
use crate::causes::Origin;
use crate::context::Context;
use crate::debt::Debt;
use crate::message::{MAX_FACTS, Message};
use crate::roster::fact::{Certificate, Fact};
use crate::spreading::tree::target;

/// Each new fact adds this much to a debt that time pays off. So four a second is still calm.
const DEBT_PER_FACT: Duration = Duration::from_millis(250);
/// With more debt than this, jurors put their trees off and relays leave facts to bulletins.
const CROWDED_DEBT: Duration = Duration::from_millis(1500);
/// Bulletins start earlier, since the relays of one fact have not all heard the same.
const BURST_DEBT: Duration = Duration::from_secs(1);
const MAX_DEBT: Duration = Duration::from_secs(5);
/// The time between two bulletins of one relay.
const GAP_TICKS: u32 = 2;
/// How long a burst outlasts its last fact, and a word waits for its like.
const LASTS_TICKS: u32 = 2 * GAP_TICKS;

const _: () = assert!(BURST_DEBT.as_millis() < CROWDED_DEBT.as_millis());
const _: () = assert!(CROWDED_DEBT.as_millis() < MAX_DEBT.as_millis());

#[derive(Default)]
pub struct Bulletins {
    debt: Debt,
    burst_until: Time,
    crowded_until: Time,
    ticks: u32,
    /// For each leaf, what this node was given to relay, among which members, and when.
    untold: BTreeMap<Prefix, Vec<(Fact, Surroundings, Time)>>,
    /// What each relay holds and this node lacks, and when that is forgotten.
    words: BTreeMap<PublicKey, BTreeMap<Fact, (Surroundings, Time)>>,
}

impl Bulletins {
    /// Notes that the tree has brought a new fact.
    pub fn count(&mut self, context: &Context) {
        let now = context.now;
        self.debt.add_up_to(now, DEBT_PER_FACT, MAX_DEBT);
        if self.debt.left(now) > BURST_DEBT {
            self.note_burst(context);
        }
        if self.debt.left(now) > CROWDED_DEBT {
            self.crowded_until = self.burst_until;
        }
    }

    /// Notes that facts are taking the slow road.
    pub fn note_burst(&mut self, context: &Context) {
        self.burst_until = context.now + context.tick * LASTS_TICKS;
    }

    /// Whether facts come too fast to be sent to everyone singly.
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    /// Whether facts may be waiting for bulletins, so that rosters are bound to differ.
    pub fn is_burst(&self, now: Time) -> bool {
        now < self.burst_until
    }

    /// Takes a fact that this node relays for `leaf`, and the surroundings that its certificate proves.
    pub fn add(&mut self, now: Time, leaf: Prefix, fact: Fact, among: Surroundings) {
        let untold = self.untold.entry(leaf).or_default();
        if untold.len() < MAX_FACTS {
            untold.push((fact, among, now));
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.ticks = (self.ticks + 1) % GAP_TICKS;
        // Nodes that started together must not all speak in the same tick.
        if self.ticks != context.run as u32 % GAP_TICKS {
            return;
        }
        let (now, is_burst) = (context.now, self.is_burst(context.now));
        self.untold.retain(|leaf, untold| {
            if is_burst {
                // Today's surroundings may hold later changes, which the leaf has yet to hear of.
                let word = |(fact, among, _)| match among {
                    Surroundings::UNKNOWN if context.book.holds(&fact) => {
                        (fact, context.surroundings(&fact))
                    }
                    among => (fact, among),
                };
                let facts = untold.drain(..).map(word).collect();
                let members = context.book.roster().live_under(*leaf).to_vec();
                context.send_seats_quietly(
                    &members,
                    &Message::Bulletin { depth: leaf.depth(), facts },
                );
            }
            // This node may be the last to notice a burst.
            untold.retain(|(.., given_at)| now < *given_at + context.tick * GAP_TICKS);
            !untold.is_empty()
        });
        self.words.retain(|_, words| {
            words.retain(|fact, (_, end)| now < *end && context.lacks_surroundings(fact));
            !words.is_empty()
        });
    }

    /// Takes [`Message::Bulletin`].
    pub fn receive(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        depth: u8,
        facts: &[(Fact, Surroundings)],
    ) {
        let Some(own) = context.seat().filter(|_| depth < 64) else { return };
        let leaf = Prefix::of(own.position, depth);
        let members = context.book.roster().live_under(leaf);
        if members.len() > 2 * context.leaf_members() || members.iter().all(|seat| seat.key != from)
        {
            return;
        }
        for (fact, surroundings) in facts {
            let words = self.words.entry(from).or_default();
            let is_wanted = context.lacks_surroundings(fact) && !context.book.may_revive(fact);
            if words.len() >= MAX_FACTS || !is_wanted {
                continue;
            }
            words.insert(*fact, (*surroundings, context.now + context.tick * LASTS_TICKS));
            let word = |seat: &Seat| Some(self.words.get(&seat.key)?.get(fact)?.0);
            let group = context.book.roster().group(target(context.network, fact, leaf));
            let words = group.members().iter().filter_map(word);
            let holders = words.clone().count();
            if holders >= context.quorum().witnesses() {
                let among = Surroundings::agreed(words, context.quorum().witnesses());
                if context.is_news(fact) {
                    self.count(context);
                }
                context.learn(*fact, &Certificate::new(), among, Origin::Bulletin);
            }
        }
    }
}
