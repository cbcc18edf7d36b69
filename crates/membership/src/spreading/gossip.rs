//! Finds the facts that a peer has and this node lacks, by comparing sums under ever longer
//! prefixes. Equal rosters cost one small message, and a sum that the peer lately had itself is
//! answered with just the facts since. What it finds are rumours, for [`crate::adopting::rumours`] to confirm.
//!
//! Any two nodes compare their current facts. Two that keep a prefix's old facts compare those too.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Prefix};
use thistle_protocol::Time;

use crate::context::Context;
use crate::message::{Extent, MAX_FACTS, Message, Need, STEP_BITS, Sums};
use crate::spreading::tree::Spread;

/// A prefix with up to this many facts is sent whole, unless the need is [`Need::Bulk`].
pub const FEW_FACTS: usize = 32;
/// Rosters that differ in this many of a prefix's 16 parts differ all over.
const BULK_PARTS: usize = 15;
/// One peer and prefix are compared at most this often.
const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The most comparisons that start within that interval.
const MAX_COMPARISONS: usize = 64;
/// How long after its start a comparison's answers are taken.
const COMPARISON_LASTS: Duration = Duration::from_secs(10);
/// For this long after an urgent comparison, what it finds is needed at once.
const URGENT_FOR: Duration = Duration::from_secs(1);

const _: () = assert!(FEW_FACTS <= MAX_FACTS && BULK_PARTS <= 1 << STEP_BITS);

pub fn overlap(one: Prefix, other: Prefix) -> bool {
    one.contains(other.first()) || other.contains(one.first())
}

/// Has the relay `peer` send the certificate of its fact at `position`. No comparison is noted, so the bare
/// fact that comes with it is no rumour, and nothing there counts as urgent: all of a leaf may be asking.
pub fn ask_certificate(context: &mut Context, peer: Peer, position: Position) {
    let (extent, prefix) = (Extent::Current, Prefix::of(position, 64));
    let sum = context.book.sum(extent, prefix);
    context.send(peer, &Message::Compare { extent, prefix, sum, need: Need::Urgent });
}

struct Comparison {
    peer: PublicKey,
    prefix: Prefix,
    started: Time,
    /// This node picked the peer by itself, so a liar cannot have arranged it.
    is_routine: bool,
}

#[derive(Default)]
pub struct Gossip {
    comparisons: VecDeque<Comparison>,
}

impl Gossip {
    /// Starts to find out what `peer` has under `prefix`.
    pub fn compare(&mut self, context: &mut Context, peer: Peer, prefix: Prefix, need: Need) {
        let now = context.now;
        let is_fresh = |comparison: &&Comparison| now < comparison.started + MIN_INTERVAL;
        let mut fresh = self.comparisons.iter().rev().take_while(is_fresh);
        if fresh.clone().count() == MAX_COMPARISONS
            || fresh.any(|comparison| (comparison.peer, comparison.prefix) == (peer.key, prefix))
        {
            return;
        }
        if self.comparisons.len() == MAX_COMPARISONS {
            self.comparisons.pop_front();
        }
        let is_routine = need == Need::Routine;
        self.comparisons.push_back(Comparison { peer: peer.key, prefix, started: now, is_routine });
        let has_old = context.book.cutoff() > 0 && context.book.retention().keeps(prefix);
        for extent in [Extent::Current].into_iter().chain(has_old.then_some(Extent::Whole)) {
            let sum = context.book.sum(extent, prefix);
            context.send(peer, &Message::Compare { extent, prefix, sum, need });
        }
    }

    fn with(&self, now: Time, key: PublicKey) -> impl Iterator<Item = &Comparison> {
        self.comparisons
            .iter()
            .filter(move |it| it.peer == key && now < it.started + COMPARISON_LASTS)
    }

    /// Whether `key` has been asked for facts lately.
    pub fn expects(&self, now: Time, key: PublicKey) -> bool {
        self.with(now, key).next().is_some()
    }

    /// Whether `key` may send facts in bulk.
    pub fn expects_bulk(&self, now: Time, key: PublicKey) -> bool {
        self.with(now, key).any(|comparison| comparison.is_routine)
    }

    /// Whether requests have just been waiting for facts under `prefix`.
    pub fn is_urgent(&self, now: Time, prefix: Prefix) -> bool {
        let mut fresh =
            self.comparisons.iter().rev().take_while(|it| now < it.started + URGENT_FOR);
        fresh.any(|it| !it.is_routine && overlap(it.prefix, prefix))
    }

    /// Answers [`Message::Compare`].
    pub fn answer(
        &mut self,
        context: &mut Context,
        spread: &Spread,
        from: Peer,
        (extent, prefix, sum): (Extent, Prefix, u128),
        mut need: Need,
    ) {
        let is_current = extent == Extent::Current;
        if !is_current && !context.book.retention().keeps(prefix) {
            return;
        }
        let is_equal = sum == context.book.sum(extent, prefix);
        if is_equal && is_current && prefix == Prefix::ROOT {
            context.book.note_concurrence(from.key);
            if need == Need::Concurrence {
                context.send(from, &Message::Compare { extent, prefix, sum, need: Need::Routine });
            }
        }
        if is_equal || need == Need::Concurrence {
            return;
        }
        if need == Need::Mutual {
            need = Need::Urgent;
            self.compare(context, from, prefix, need);
        }
        let limit = if need == Need::Bulk { MAX_FACTS } else { FEW_FACTS };
        let most_news = if prefix.depth() <= STEP_BITS { MAX_FACTS } else { limit };
        let (book, cutoff) = (&context.book, context.book.cutoff());
        let news = is_current.then(|| book.facts_since(prefix, sum, most_news)).flatten();
        let listed = news.map(Message::Facts).or_else(|| {
            let facts = book.page(extent, prefix.into(), limit + 1);
            (facts.len() <= limit).then_some(match is_current && cutoff > 0 {
                true => Message::Listed { prefix, cutoff, facts },
                false => Message::Facts(facts),
            })
        });
        if let Some(listed) = listed {
            if need == Need::Urgent {
                spread.retell(context, from, prefix);
            }
            context.send(from, &listed);
        } else {
            let parts = prefix.parts(STEP_BITS);
            let sum = |index| parts.get(index).map_or(0, |part| book.sum(extent, *part));
            let sums = Box::new(std::array::from_fn(sum));
            context.send(from, &Message::Parts { extent, prefix, sums, need });
        }
    }

    /// Takes [`Message::Parts`], and goes on into those that differ.
    pub fn descend(
        &self,
        context: &mut Context,
        from: Peer,
        (extent, prefix): (Extent, Prefix),
        sums: &Sums,
        need: Need,
    ) {
        if !self.expects(context.now, from.key) {
            return;
        }
        let differing: Vec<_> = (prefix.parts(STEP_BITS).into_iter().zip(sums))
            .map(|(part, theirs)| (part, context.book.sum(extent, part), *theirs))
            // Once there are old facts, an empty part may be one that all have left.
            .filter(|(_, ours, theirs)| {
                ours != theirs && (*theirs != 0 || context.book.cutoff() > 0)
            })
            .filter(|(part, _, theirs)| {
                extent == Extent::Whole
                    || context.book.facts_since(*part, *theirs, MAX_FACTS).is_none()
            })
            .collect();
        // A few dozen facts make all parts of the root differ.
        let is_bulk = differing.len() >= BULK_PARTS
            && prefix != Prefix::ROOT
            && self.expects_bulk(context.now, from.key);
        let need = match need {
            _ if is_bulk => Need::Bulk,
            Need::Urgent => Need::Urgent,
            _ => Need::Routine,
        };
        for (prefix, sum, _) in differing {
            context.send(from, &Message::Compare { extent, prefix, sum, need });
        }
    }
}
