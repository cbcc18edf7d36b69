//! Brings a new fact to everyone in a few one-way trips.
//!
//! The `f+1` closest jurors each tell the neighbourhood, and then start a tree: whoever relays for
//! a prefix divides it, and hands each part to a few members inside. The fact picks those members,
//! so all trees coincide and no node is special. In a burst jurors leave it to [`batches`] from level 2 on,
//! and [`crate::spreading::bulletin`] takes the last step of any tree that has started.
//! What a tree misses, [`crate::spreading::gossip`] repairs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use thistle_money::NetworkId;
use thistle_overlay::{Peer, Position, Prefix, Quorum, Roster, Seat};
use thistle_protocol::{Level, Time};

use crate::adopting::proof::{Verdict, judge};
use crate::adopting::surroundings::Surroundings;
use crate::causes::Origin;
use crate::context::Context;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact};
use crate::spreading::batches::{self, Batches, Word};
use crate::spreading::bulletin::Bulletins;

/// A prefix is divided by up to this many bits, so 40,000 nodes are three trips away.
const MAX_FAN_OUT_BITS: u32 = 5;
/// How many of the relays above tell each relay of a leaf, unless facts are crowding.
const LEAF_COPIES: usize = 2;
/// How many groups' worth of the nearest nodes hear first.
const NEIGHBOURHOOD_GROUPS: usize = 4;
/// In a burst only the neighbourhood hears at once. The trees start over this many ticks.
const BURST_TICKS: u32 = 3;
/// The depth at which a fact is relayed by batches.
const IN_BATCHES: u8 = 0;
const MAX_RECENT: usize = 128;
const MAX_PARKED: usize = 64;
/// How long a bare fact waits for its certificate, or a certificate from an unknown jury for the
/// fact that would explain it.
const PARKED_FOR: Duration = Duration::from_millis(300);
/// Jurors that leave together may each count on the others, so the next stand by for this long.
const STAND_BY: Duration = Duration::from_secs(1);

struct Recent {
    fact: Fact,
    certificate: Certificate,
    /// The surroundings that it proves.
    among: Surroundings,
    /// One bit for each depth at which this node has relayed it.
    relayed: u64,
    /// Until when this node starts to spread it, should it become one of the closest jurors.
    stands_by_until: Option<Time>,
}

#[derive(Clone)]
pub struct News {
    pub from: Peer,
    pub fact: Fact,
    pub certificate: Certificate,
    pub relay: Option<u8>,
}

#[derive(Default)]
pub struct Spread {
    recent: VecDeque<Recent>,
    parked: VecDeque<(Time, News)>,
    put_off: BTreeMap<(Time, Fact), (Certificate, Surroundings)>,
    pub bulletins: Bulletins,
    pub batches: Batches,
}

/// The place in `prefix` whose nearest members pass `fact` on there.
pub fn target(network: NetworkId, fact: &Fact, prefix: Prefix) -> Position {
    let pick = Position::of(&fact.digest(network)).0;
    Position(prefix.first().0 | pick & prefix.first().distance(prefix.last()))
}

/// Enough for a bulletin's witnesses, and one more.
fn relay_count(quorum: Quorum) -> usize {
    quorum.witnesses() + 1
}

/// The members that pass `fact` on inside `prefix`, and then `spare` more that nearly do.
pub fn relays(
    roster: &Roster,
    network: NetworkId,
    fact: &Fact,
    prefix: Prefix,
    spare: usize,
) -> Vec<Seat> {
    let count = (relay_count(roster.quorum()) + spare).min(roster.live_under(prefix).len());
    roster.nearest(target(network, fact, prefix), count)
}

impl Recent {
    fn tell(&self, context: &mut Context, seats: &[Seat], relay: Option<u8>) {
        let (fact, certificate) = (self.fact, self.certificate.clone());
        context.send_seats(seats, &Message::News { fact, certificate, relay });
    }

    /// `rank` is this node's place among the relays of `prefix`.
    fn relay(&self, context: &mut Context, bulletins: &mut Bulletins, prefix: Prefix, rank: usize) {
        let size = context.book.roster().live_under(prefix).len();
        if size <= context.leaf_members() {
            return self.tell_leaf(context, bulletins, prefix, rank);
        }
        let relays_per_part = relay_count(context.quorum());
        let copies = if bulletins.is_crowded(context.now) { 1 } else { LEAF_COPIES };
        // Parts of about half a leaf, so that few of them need a further step.
        let bits = (2 * size / context.leaf_members()).ilog2().min(MAX_FAN_OUT_BITS);
        for part in prefix.parts(bits as u8) {
            let relays = relays(context.book.roster(), context.network, &self.fact, part, 0);
            // Leaves are many, so the relays above them share the work.
            let is_shared = prefix != Prefix::ROOT
                && context.book.roster().live_under(part).len() <= context.leaf_members();
            for (relay_rank, seat) in relays.into_iter().enumerate() {
                if seat.key == context.key {
                    self.relay(context, bulletins, part, relay_rank);
                } else if !is_shared
                    || (rank + relays_per_part - relay_rank) % relays_per_part < copies
                {
                    self.tell(context, &[seat], Some(part.depth()));
                }
            }
        }
    }

    /// Only the first relay sends the certificate, which is most of an idle node's traffic. The
    /// second sends the bare fact, and the certificate to whoever then asks.
    fn tell_leaf(
        &self,
        context: &mut Context,
        bulletins: &mut Bulletins,
        leaf: Prefix,
        rank: usize,
    ) {
        let fact = self.fact;
        bulletins.add(context.now, leaf, fact, self.among);
        if rank < 2 && !bulletins.is_crowded(context.now) {
            let members = context.book.roster().live_under(leaf).to_vec();
            let certificate = if rank == 0 { self.certificate.clone() } else { Certificate::new() };
            let send = if rank == 0 { Context::send_seats } else { Context::send_seats_quietly };
            send(context, &members, &Message::News { fact, certificate, relay: None });
        }
    }
}

impl Spread {
    /// Takes a fact that this node has just learnt on `certificate`.
    pub fn certified(
        &mut self,
        context: &mut Context,
        fact: Fact,
        certificate: Certificate,
        among: Surroundings,
    ) {
        if self.recent.len() == MAX_RECENT {
            self.recent.pop_front();
        }
        let stands_by_until = Some(context.now + STAND_BY);
        let mut recent = Recent { fact, certificate, among, relayed: 0, stands_by_until };
        if !context.is_small_fleet() {
            self.bulletins.count(context);
        }
        if context.book.neighbours(fact.position()).iter().any(|seat| seat.key == context.key) {
            recent.tell(context, &[fact.seat], None);
        }
        self.start(context, &mut recent);
        self.recent.push_back(recent);
    }

    fn start(&mut self, context: &mut Context, recent: &mut Recent) {
        let (quorum, fact) = (context.quorum(), recent.fact);
        let is_small = context.is_small_fleet();
        let jury = context.book.nearest_others(fact.position(), quorum.witnesses());
        let Some(rank) = jury.iter().position(|seat| seat.key == context.key) else { return };
        recent.stands_by_until = None;
        let is_put_off = self.bulletins.is_crowded(context.now) && self.put_off.len() < MAX_RECENT;
        let is_batched = is_put_off && context.level >= Level::SECOND;
        let count = match (is_small, is_put_off) {
            (true, _) => context.small_fleet,
            (false, true) => 2 * NEIGHBOURHOOD_GROUPS * quorum.size(),
            (false, false) => NEIGHBOURHOOD_GROUPS * quorum.size(),
        };
        recent.tell(context, &context.book.nearest_others(fact.position(), count), None);
        if !is_small && is_batched {
            let tellers = batches::listeners(context, Prefix::ROOT);
            recent.tell(context, &tellers, Some(IN_BATCHES));
            self.batches.note_source(context, IN_BATCHES);
        } else if !is_small && is_put_off {
            // The position picks the time, so that jurors agree, and neighbours' facts keep their order.
            let share = (fact.position().0 >> 56) as u32;
            let delay = context.tick * BURST_TICKS * share / 256;
            let proof = (recent.certificate.clone(), recent.among);
            self.put_off.insert((context.now + delay, fact), proof);
        } else if !is_small {
            recent.relay(context, &mut self.bulletins, Prefix::ROOT, rank);
        }
    }

    /// Starts the trees that were put off until now.
    pub fn advance(&mut self, context: &mut Context) {
        while let Some(next) = self.put_off.first_entry().filter(|it| it.key().0 <= context.now) {
            let ((_, fact), (certificate, among)) = next.remove_entry();
            let recent = Recent { fact, certificate, among, relayed: 0, stands_by_until: None };
            recent.relay(context, &mut self.bulletins, Prefix::ROOT, 0);
        }
    }

    /// Takes [`Message::Batch`].
    pub fn take_batch(&mut self, context: &mut Context, from: Peer, depth: u8, words: &[Word]) {
        for _ in 0..self.batches.receive(context, from.key, depth, words) {
            self.bulletins.count(context);
            self.bulletins.note_burst(context);
        }
    }

    pub fn receive(&mut self, context: &mut Context, news: News) {
        if news.relay == Some(IN_BATCHES)
            && context.book.is_juror(&news.from.key, news.fact.position())
        {
            self.batches.note_source(context, IN_BATCHES);
        }
        if let Some(news) = self.try_news(context, news) {
            let from_same = self.parked.iter().filter(|(_, other)| other.from.key == news.from.key);
            if self.parked.len() < MAX_PARKED && from_same.count() < MAX_PARKED / 8 {
                self.parked.push_back((context.now + PARKED_FOR, news));
            }
        }
    }

    /// Gives `news` back if it may be true but proves nothing yet.
    fn try_news(&mut self, context: &mut Context, news: News) -> Option<News> {
        let is_news = context.is_news(&news.fact);
        // A rumour may have come first, which names no surroundings and is passed on to nobody.
        let is_rumour = context.pending.is_unplaced(&news.fact)
            && self.recent.iter().all(|recent| recent.fact != news.fact);
        if is_news || is_rumour {
            match judge(context, &news.fact, &news.certificate) {
                Verdict::Valid { among } => {
                    context.learn(news.fact, &news.certificate, among, Origin::Certificate);
                    self.certified(context, news.fact, news.certificate, among);
                }
                Verdict::Forged => return None,
                Verdict::Unproven => return is_news.then_some(news),
            }
        }
        let depth = news.relay.filter(|depth| (1..64).contains(depth))?;
        let prefix = Prefix::of(context.seat()?.position, depth);
        let recent = self.recent.iter_mut().rfind(|recent| recent.fact == news.fact)?;
        // The sender's roster may differ a little, but a liar must not make everyone a relay.
        if recent.relayed & 1 << depth == 0 {
            let relays = relays(context.book.roster(), context.network, &news.fact, prefix, 2);
            let rank = relays.iter().position(|seat| seat.key == context.key)?;
            recent.relayed |= 1 << depth;
            recent.relay(context, &mut self.bulletins, prefix, rank);
        }
        None
    }

    /// Sends `peer` the certificates that this node still has for facts under `prefix`.
    pub fn retell(&self, context: &mut Context, peer: Peer, prefix: Prefix) {
        let is_wanted = |recent: &&Recent| {
            prefix.contains(recent.fact.position()) && context.knows(&recent.fact)
        };
        let newest: Vec<_> = self.recent.iter().rev().filter(is_wanted).take(4).collect();
        for Recent { fact, certificate, .. } in newest.into_iter().rev() {
            let (fact, certificate) = (*fact, certificate.clone());
            context.send(peer, &Message::News { fact, certificate, relay: None });
        }
    }

    pub fn roster_changed(&mut self, context: &mut Context) {
        let mut recents = std::mem::take(&mut self.recent);
        for recent in &mut recents {
            if recent.stands_by_until.is_some_and(|end| context.now < end) {
                self.start(context, recent);
            }
        }
        self.recent = recents;
        for (end, news) in std::mem::take(&mut self.parked) {
            let news = self.try_news(context, news);
            self.parked.extend(news.map(|news| (end, news)));
        }
    }

    /// The next parked news that has waited in vain.
    pub fn pop_unproven(&mut self, now: Time) -> Option<News> {
        self.parked.pop_front_if(|(end, _)| now >= *end).map(|(_, news)| news)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let put_off = self.put_off.first_key_value().map(|((due, _), _)| *due);
        self.parked.front().map(|(end, _)| *end).into_iter().chain(put_off).min()
    }
}
