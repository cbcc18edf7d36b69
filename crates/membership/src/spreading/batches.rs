//! How a burst of facts reaches the far nodes from level 2 on, at a cost that hardly grows with their number.
//!
//! The fleet is divided into prefixes, and those again until each is small. The group at the start of
//! a prefix are its *tellers*. Jurors give their certificates only to the topmost. At each tick, a teller
//! tells those below it what it has adopted, and which members that leaves in each scope.
//!
//! The word of `f+1` tellers proves a fact. It also shows that those members were together, as the answers to a
//! [poll](crate::adopting::polls) would. So facts need no order, and a prefix is served while 3 of its 7 tellers work.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Prefix, Seat};
use thistle_protocol::{Level, Time};

use crate::adopting::polls::Question;
use crate::adopting::proof;
use crate::adopting::surroundings::{self, Surroundings};
use crate::causes::Origin;
use crate::context::Context;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact};

/// A prefix is divided by up to this many bits at a time, so 40,000 nodes are two ticks away.
const MAX_FAN_OUT_BITS: u32 = 5;
/// A prefix with up to this many leaves' worth of members is told directly. Its parts would have half that.
const LEAVES_TOLD_DIRECTLY: usize = 4;
/// So many departures fit in one datagram. A batch of other facts takes three.
const WORDS_PER_MESSAGE: usize = 40;
/// A teller goes on for this long after it was last told, and keeps what is untold for as long.
const TELLS_TICKS: u32 = 2;
/// How long a word waits for its like.
const LASTS_TICKS: u32 = 4;
/// The most that are untold, or kept from one teller: 200 facts a second.
const MAX_WORDS: usize = 4096;
/// The id of the questions that batches answer.
const QUESTION_ID: u64 = 0;

/// One fact that a teller holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Word {
    /// The fact.
    pub change: Change,
    /// The depth of its scope.
    pub depth: u8,
    /// A digest of the members that the teller has there.
    pub members: u64,
}

/// A fact, in as few bytes as its listeners need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// The member at this position has left. The number is the low half of that fact's summand.
    Left(Position, u64),
    /// Any other.
    Other(Fact),
}

impl Change {
    fn of(fact: Fact) -> Self {
        match fact.is_departure() {
            true => Self::Left(fact.position(), fact.summand() as u64),
            false => Self::Other(fact),
        }
    }

    /// The fact, unless this node has it, or lacks the one before.
    fn unknown_fact(self, context: &Context) -> Option<Fact> {
        let fact = match self {
            Self::Other(fact) => fact,
            Self::Left(position, summand) => {
                let known = [context.book.at(position), context.pending.at(position)];
                let next = known.into_iter().flatten().flat_map(|it| [it.left(), it.retired()]);
                next.filter(|it| context.book.lacks(it))
                    .find(|it| it.summand() as u64 == summand)?
            }
        };
        (context.book.lacks(&fact) && !context.book.may_revive(&fact)).then_some(fact)
    }
}

impl Word {
    /// What a teller with this `roster` says of `fact`, unless its scope is too large to name.
    pub fn of(roster: &thistle_overlay::Roster, fact: Fact) -> Option<Self> {
        let scope = surroundings::scope(roster, fact.position(), |it| roster.live_under(it).iter());
        let members = Question::about(QUESTION_ID, roster, scope)?.members;
        Some(Self { change: Change::of(fact), depth: scope.depth(), members })
    }
}

/// What one teller has said of facts that this node lacks, and when each is forgotten.
#[derive(Default)]
struct Said {
    facts: BTreeMap<Fact, Time>,
    members: BTreeMap<(Prefix, u64), Time>,
}

#[derive(Default)]
pub struct Batches {
    /// The seats whose facts this node has adopted, and when.
    untold: BTreeMap<Position, Time>,
    /// Until when facts count as coming from the tellers of each depth. Jurors are those of depth 0.
    sources: BTreeMap<u8, Time>,
    said: BTreeMap<PublicKey, Said>,
    /// The members that enough tellers have had in a scope.
    agreed: BTreeMap<(Prefix, u64), Time>,
    has_news: bool,
}

/// By how many bits `prefix` is divided, unless its members are told directly.
fn split(context: &Context, prefix: Prefix) -> Option<u8> {
    let size = context.book.roster().live_under(prefix).len();
    let most = LEAVES_TOLD_DIRECTLY * context.leaf_members();
    let bits = (2 * size).div_ceil(most).next_power_of_two().ilog2().clamp(1, MAX_FAN_OUT_BITS);
    (prefix == Prefix::ROOT || size > most && prefix.depth() < 48).then_some(bits as u8)
}

/// Whom the tellers of `prefix` tell. For the root, that is whom jurors give their certificates.
pub fn listeners(context: &Context, prefix: Prefix) -> Vec<Seat> {
    let roster = context.book.roster();
    let Some(bits) = split(context, prefix) else { return roster.live_under(prefix).to_vec() };
    let tellers = |part: Prefix| roster.nearest(part.first(), context.quorum().size());
    prefix.parts(bits).into_iter().flat_map(tellers).collect()
}

impl Batches {
    /// Notes a fact that this node has adopted, by whatever road.
    pub fn add(&mut self, now: Time, position: Position) {
        if self.untold.len() < MAX_WORDS {
            self.untold.insert(position, now);
        }
    }

    /// Notes that facts come from the tellers at `depth`, so that no tree brings them to those below.
    /// At level 1 only a liar says so, and listeners may be unable to read a batch.
    pub fn note_source(&mut self, context: &Context, depth: u8) {
        if context.level >= Level::SECOND {
            self.sources.insert(depth, context.now + context.tick * TELLS_TICKS);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.sources.retain(|_, end| now < *end);
        self.agreed.retain(|_, end| now < *end);
        self.said.retain(|_, Said { facts, members }| {
            facts.retain(|fact, end| now < *end && context.book.lacks(fact));
            members.retain(|_, end| now < *end);
            !facts.is_empty()
        });
        self.has_news |= !self.agreed.is_empty();
        let prefixes = self.prefixes(context);
        if prefixes.is_empty() {
            return self.untold.retain(|_, since| now < *since + context.tick * TELLS_TICKS);
        }
        let facts =
            std::mem::take(&mut self.untold).into_keys().filter_map(|it| context.book.at(it));
        let words = Vec::from_iter(facts.filter_map(|fact| Word::of(context.book.roster(), fact)));
        for prefix in prefixes {
            let listeners = listeners(context, prefix);
            for words in words.chunks(WORDS_PER_MESSAGE) {
                let batch = Message::Batch { depth: prefix.depth(), words: words.to_vec() };
                context.send_seats_quietly(&listeners, &batch);
            }
        }
    }

    /// The prefixes that this node must tell now.
    fn prefixes(&self, context: &Context) -> Vec<Prefix> {
        let Some((own, source)) = context.seat().zip(self.sources.keys().next()) else {
            return Vec::new();
        };
        let narrower = |prefix: &Prefix| {
            Some(Prefix::of(own.position, prefix.depth() + split(context, *prefix)?))
        };
        let is_teller =
            |it: &Prefix| context.book.roster().group(it.first()).contains(&context.key);
        let all = std::iter::successors(Some(Prefix::ROOT), narrower);
        all.filter(|it| it.depth() > *source).filter(is_teller).collect()
    }

    /// Takes [`Message::Batch`], and returns how many new facts it has proven.
    pub fn receive(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        depth: u8,
        words: &[Word],
    ) -> usize {
        let Some(own) = context.seat().filter(|_| (1..64).contains(&depth)) else { return 0 };
        let tellers = context.book.roster().group(Prefix::of(own.position, depth).first());
        if context.level < Level::SECOND || !tellers.contains(&from) {
            return 0;
        }
        self.note_source(context, depth);
        let (end, needed) =
            (context.now + context.tick * LASTS_TICKS, context.quorum().witnesses());
        let mut proven = 0;
        for word in words.iter().filter(|word| word.depth < 64) {
            let Some(fact) = word.change.unknown_fact(context) else { continue };
            let members = (Prefix::of(fact.position(), word.depth), word.members);
            let said = self.said.entry(from).or_default();
            if said.facts.len().max(said.members.len()) >= MAX_WORDS {
                break;
            }
            said.facts.insert(fact, end);
            said.members.insert(members, end);
            let all = tellers.members().iter().filter_map(|seat| self.said.get(&seat.key));
            if all.clone().filter(|it| it.members.contains_key(&members)).count() >= needed {
                self.agreed.insert(members, end);
                self.has_news = true;
            }
            let holders = all.filter(|it| it.facts.contains_key(&fact)).count();
            if holders >= needed && context.is_news(&fact) {
                context.learn(fact, &Certificate::new(), Surroundings::UNKNOWN, Origin::Batch);
                (self.has_news, proven) = (true, proven + 1);
            }
        }
        proven
    }

    /// Adopts the pending facts of every scope where they leave the members that tellers have had.
    pub fn advance(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let is_met = |&(scope, members): &(Prefix, u64), _: &mut Time| {
            context.pending.under(scope).next().is_some()
                && Question { id: QUESTION_ID, scope, members, cutoff: 0 }.is_current(context)
        };
        let met = Vec::from_iter(self.agreed.extract_if(.., is_met));
        let facts = met.into_iter().flat_map(|((scope, _), _)| context.pending.take(scope));
        let facts = Vec::from_iter(facts);
        context.book.adopt_together(&facts);
        for (fact, _) in facts {
            context.causes.count(&["adopted", Origin::Batch.name()]);
            proof::seek(context, fact);
        }
    }
}
