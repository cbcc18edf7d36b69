//! Ends an incarnation whose departure a neighbour [may be alone](proof::may_have_convinced) in holding.
//!
//! Its group shows the certificate to the seat, which takes its next incarnation once `f+1` ask. That brings
//! the rosters together. Liars can make such a certificate, and release 0.5.0 may ignore it, so it evicts nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Position;
use thistle_protocol::Time;

use crate::adopting::proof;
use crate::context::Context;
use crate::liveness::watch::GRACE_TICKS;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact};
use crate::spreading::tree::News;
use crate::voting::petitions::Petitions;

/// Liars can give a member cause to ask one seat only this often.
const BEGUN_EVERY: Duration = Duration::from_secs(3600);
/// A member asks again at every tick, and counts for this many.
const FRESH_TICKS: u32 = 3;
/// For how long a member asks on one certificate. The others need time to come by it too.
const ASKS_TICKS: u32 = 16 * GRACE_TICKS;

struct Challenge {
    fact: Fact,
    certificate: Certificate,
    /// The members of the group that ask, each until its word lapses.
    askers: BTreeMap<PublicKey, Time>,
}

/// There is at most one for each seat in whose jury this node sits.
#[derive(Default)]
pub struct Challenges {
    open: BTreeMap<Position, Challenge>,
    /// When a certificate last gave this node cause to ask each seat.
    begun: BTreeMap<Position, Time>,
}

fn would_end_a_member(context: &Context, fact: &Fact) -> bool {
    let held = context.book.at(fact.position()).map(|held| held.seat);
    held.is_some_and(|it| it.stage.is_live() && it.stage.left() == fact.seat.stage)
}

impl Challenges {
    pub fn hear(&mut self, context: &Context, News { from, fact, certificate, .. }: &News) {
        let position = fact.position();
        if !proof::has_fair_size(context, certificate)
            || !would_end_a_member(context, fact)
            || context.book.jury(position).iter().all(|seat| seat.key != context.key)
        {
            return;
        }
        let challenge = self.open.entry(position).or_insert_with(|| Challenge {
            fact: *fact,
            certificate: certificate.clone(),
            askers: BTreeMap::new(),
        });
        if context.book.roster().group(position).contains(&from.key) {
            challenge.askers.insert(from.key, context.now + context.tick * FRESH_TICKS);
        }
        if challenge.fact.seat.stage == fact.seat.stage
            && !self.begun.contains_key(&position)
            && proof::may_have_convinced(context, fact, certificate)
        {
            self.begun.insert(position, context.now);
            (challenge.fact, challenge.certificate) = (*fact, certificate.clone());
            challenge.askers.insert(context.key, context.now + context.tick * ASKS_TICKS);
        }
    }

    /// Returns whether this node is to take its next incarnation.
    pub fn tick(&mut self, context: &mut Context, petitions: &Petitions) -> bool {
        let (now, quorum, mut is_asked) = (context.now, context.quorum(), false);
        self.begun.retain(|_, at| now < *at + BEGUN_EVERY);
        self.open.retain(|_, challenge| {
            challenge.askers.retain(|_, until| now < *until);
            !challenge.askers.is_empty() && would_end_a_member(context, &challenge.fact)
        });
        for (&position, Challenge { fact, certificate, askers }) in &mut self.open {
            let Some(held) = context.book.at(position) else { continue };
            let count = context.book.roster().group(position).count(|key| askers.contains_key(key));
            let has_cause = askers.contains_key(&context.key);
            let is_backed = has_cause || count >= quorum.witnesses();
            if held.seat.key == context.key {
                is_asked = is_backed;
                continue;
            }
            if is_backed && !petitions.backs_off(now, &held.seat.key) {
                let news =
                    Message::News { fact: *fact, certificate: certificate.clone(), relay: None };
                context.send_seats(&context.book.jury(position), &news);
            }
        }
        is_asked
    }
}
