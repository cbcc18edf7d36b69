//! Adopts the [pending](crate::adopting::pending) facts of a scope in one step, once others show that the members
//! which they leave there were ever together. Either of two answers does that:
//!
//! - `f+1` members of one known group *have* those members. So has an honest roster, then.
//! - A majority of a known jury there *expects* them, counting its own pending facts. The question
//!   is fresh, so no fact is missing that this jury knows. This merges facts that were made at once,
//!   and rosters that a power cut left apart, none of which has them all.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;
use rand::seq::IteratorRandom;
use thistle_crypto::{PublicKey, hash};
use thistle_overlay::{Peer, Position, Prefix, Roster, Seat};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;

use crate::adopting::proof;
use crate::adopting::upstream::Upstream;
use crate::causes::Origin;
use crate::context::Context;
use crate::debt::Debt;
use crate::message::{MAX_FACTS, Message};
use crate::roster::fact::Fact;
use crate::spreading::gossip::{FEW_FACTS, Gossip, overlap};

/// A scope with more members gets no answer. One has a few dozen, unless nearly half of it is empty.
const MAX_MEMBERS: usize = 1024;
/// How many of a scope's pending facts have their juries asked at a time.
const MAX_JURIES: usize = 4;
/// Neighbours hear of a fact within a trip of each other, and a cell may be waiting.
const FIRST_NEAR_RETRY: Duration = Duration::from_millis(100);
const FIRST_FAR_RETRY: Duration = Duration::from_secs(1);
/// A question that nobody has answered is repeated only after this long.
const PATIENCE: Duration = Duration::from_millis(2500);
/// Each message of a far poll that no request waits for adds this to a debt that time pays off.
const DEBT_PER_FAR_MESSAGE: Duration = Duration::from_millis(500);
/// With more debt than this all such polls wait, and then share their messages.
const FAR_DEBT_ALLOWED: Duration = Duration::from_secs(10);
/// That and a round which asks three groups.
const MAX_FAR_DEBT: Duration = Duration::from_secs(21);
/// So many tries of a far poll that requests wait for go to the jury alone.
const TRIES_AT_JURY: u32 = 3;
/// By then all tellers have named the members that a fact of a batch leaves.
const BATCH_WAIT_TICKS: u32 = 2;
/// The pause between two reviews of all scopes, for each pending fact. It bounds their share of a core.
const PAUSE_PER_FACT: Duration = Duration::from_micros(20);

/// Which members do you have in this scope?
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// Random.
    pub id: u64,
    /// No group crosses its border.
    pub scope: Prefix,
    /// A digest of the id, and of the members that the asker expects.
    pub members: u64,
    /// The answer needs a roster in which idle seats that are dated before this are old.
    pub cutoff: u16,
}

/// How the members in a node's roster compare with those of a [`Question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Agreement {
    /// They are others.
    Differs,
    /// They are the same once its pending facts are counted.
    Expects,
    /// They are the same, but it has pending facts that change them.
    Had,
    /// They are the same.
    Has,
}

fn digest(id: u64, members: impl Iterator<Item = Seat>) -> Option<u64> {
    let mut positions = Vec::from_iter(members.take(MAX_MEMBERS + 1).map(|seat| seat.position));
    positions.sort_unstable();
    (positions.len() <= MAX_MEMBERS)
        .then(|| Position::of(&hash("thistle/members", &(id, positions))).0)
}

impl Question {
    fn new(context: &Context, id: u64, scope: Prefix) -> Option<Self> {
        // A roster that is older than an unproven departure may lack that seat because it never knew it.
        let unproven = context.pending.under(scope).filter(|entry| !entry.is_proven);
        let cutoff = unproven.map(|it| it.fact.seat.stage.date().saturating_add(1)).max();
        let members = digest(id, context.pending.members(context.book.roster(), scope))?;
        Some(Self { id, scope, members, cutoff: cutoff.unwrap_or(0) })
    }

    /// Asks for the members that `roster` has, unless they are too many.
    pub(crate) fn about(id: u64, roster: &Roster, scope: Prefix) -> Option<Self> {
        let members = digest(id, roster.live_under(scope).iter().copied())?;
        Some(Self { id, scope, members, cutoff: 0 })
    }

    /// Whether this node would ask just the same now.
    pub(crate) fn is_current(&self, context: &Context) -> bool {
        let scope = |position| context.pending.scope(context.book.roster(), position);
        Self::new(context, self.id, self.scope) == Some(*self)
            && scope(self.scope.first()).depth() >= self.scope.depth()
    }

    fn answer(&self, context: &Context) -> (u64, Agreement) {
        let (roster, asked) = (context.book.roster(), Some(self.members));
        let has = digest(self.id, roster.live_under(self.scope).iter().copied()) == asked;
        let expects = digest(self.id, context.pending.members(roster, self.scope)) == asked;
        let agreement = match (has, expects) {
            _ if context.book.cutoff() < self.cutoff => Agreement::Differs,
            (true, true) => Agreement::Has,
            (true, false) => Agreement::Had,
            (false, true) => Agreement::Expects,
            (false, false) => Agreement::Differs,
        };
        (self.id, agreement)
    }
}

/// Answers [`Message::AskMembers`].
pub fn answer(context: &mut Context, from: Peer, questions: &[Question]) {
    let answers = questions.iter().map(|question| question.answer(context)).collect();
    context.send(from, &Message::Members(answers));
}

/// One scope's question, and what has come of it.
struct Poll {
    question: Question,
    /// Those of the last try, each trusted as one group.
    groups: Vec<Vec<Peer>>,
    /// The pending facts whose juries that try asked.
    judged: Vec<Fact>,
    answers: BTreeMap<PublicKey, (Peer, Option<Agreement>)>,
    asked_at: Time,
    /// It is far, and neither a request waits for it nor a whole part of the fleet.
    can_wait: bool,
    /// The last try went [upstream](Upstream), whose silence says nothing of the jury.
    has_asked_upstream: bool,
    begins_at: Time,
    tries: u32,
    /// Absent until the first try.
    retry: Option<Retry>,
}

/// What the polls of one turn have in common.
struct Round {
    with_contacts: bool,
    /// Any member. They share it, so that their questions share messages.
    stranger: Option<Position>,
}

/// Whom to ask about the pending facts of `scope`, if all of them are far in a large fleet.
fn upstream(context: &Context, scope: Prefix) -> Option<Upstream> {
    let own = context.seat().filter(|_| !context.is_small_fleet())?;
    let mut positions = context.pending.under(scope).map(|entry| entry.fact.position());
    let is_near = positions.any(|position| context.book.is_near(position));
    (!is_near).then(|| Upstream::of(context, own.position, scope.first()))
}

fn has_rumours(context: &Context, scope: Prefix) -> bool {
    context.pending.under(scope).any(|entry| entry.origin == Origin::Rumour)
}

fn group_at(context: &Context, position: Position) -> Vec<Peer> {
    context.book.roster().group(position).members().iter().map(Seat::peer).collect()
}

impl Poll {
    fn new(context: &Context, question: Question) -> Self {
        let scope = question.scope;
        let since = context.pending.under(scope).map(|entry| entry.since).min();
        // Those who confirmed a rumour can answer at once.
        let upstream = upstream(context, scope);
        let can_wait = upstream.as_ref().is_some_and(|it| !it.is_jury);
        let upstream = upstream.filter(|_| !has_rumours(context, scope));
        let is_batched = context.pending.under(scope).any(|entry| entry.origin == Origin::Batch);
        let wait = match is_batched {
            true => can_wait.then_some(context.tick * BATCH_WAIT_TICKS),
            false => upstream.map(|it| it.wait),
        };
        let begins_at = since.zip(wait).map(|(since, wait)| since + wait);
        Self {
            question,
            groups: Vec::new(),
            judged: Vec::new(),
            answers: BTreeMap::new(),
            asked_at: context.now,
            can_wait,
            has_asked_upstream: false,
            begins_at: begins_at.unwrap_or(context.now),
            tries: 0,
            retry: None,
        }
    }

    fn due(&self, far_resumes_at: Time) -> Time {
        let due = self.retry.map_or(self.begins_at, |retry| retry.due);
        if self.can_wait { due.max(far_resumes_at) } else { due }
    }

    /// The groups of a far poll that no request waits for.
    fn far_groups(&self, context: &Context, upstream: Position, round: &Round) -> Vec<Vec<Peer>> {
        let (mut above, witnesses) = (group_at(context, upstream), &context.pending.witnesses);
        match (self.tries, has_rumours(context, self.question.scope)) {
            (0, true) => vec![witnesses.clone()],
            (0, false) => {
                let (turn, spare) = (context.run as usize % above.len().max(1), 1);
                above.rotate_left(turn);
                above.truncate(context.quorum().witnesses() + spare);
                vec![above]
            }
            (1, false) => vec![above],
            _ => {
                let stranger = round.stranger.map(|position| group_at(context, position));
                [above, witnesses.clone()].into_iter().chain(stranger).collect()
            }
        }
    }

    /// Chooses whom to ask this time, and returns those that have yet to agree.
    fn next_try(&mut self, context: &mut Context, round: &Round, is_urgent: bool) -> Vec<Peer> {
        let with_contacts = round.with_contacts;
        // Silence may be a full link, which more questions would only keep full.
        let (scope, is_repeat) = (self.question.scope, self.retry.is_some());
        let has_answers = self.answers.values().any(|(_, answer)| answer.is_some());
        if is_repeat && !has_answers && context.now < self.asked_at + PATIENCE.min(context.tick) {
            return Vec::new();
        }
        self.asked_at = context.now;
        let proven = context.pending.under(scope).filter(|it| it.is_proven).map(|it| it.fact);
        let facts = proven.sample(&mut context.random, FEW_FACTS);
        let book = &context.book;
        let is_near = facts.iter().any(|fact| book.is_near(fact.position()));

        let upstream = upstream(context, scope).filter(|_| !with_contacts);
        self.can_wait = upstream.as_ref().is_some_and(|it| !it.is_jury) && !is_urgent;
        self.has_asked_upstream = upstream.is_some() && !is_urgent;
        if let Some(upstream) = upstream.as_ref().filter(|_| !is_urgent) {
            self.groups = self.far_groups(context, upstream.position, round);
        } else if let Some(fact) =
            upstream.and(facts.first()).filter(|_| self.tries < TRIES_AT_JURY)
        {
            self.groups = vec![group_at(context, fact.position())];
        } else {
            let own = context.seat().map(|seat| seat.position);
            let goes_further = is_repeat || own.is_none();
            let positions = [
                own.filter(|_| is_near || is_repeat || !is_urgent),
                facts.first().filter(|_| goes_further || is_urgent).map(Fact::position),
                round.stranger.filter(|_| goes_further && !is_urgent),
                context.company.filter(|_| is_repeat && is_near),
            ];
            self.groups = positions.into_iter().flatten().map(|at| group_at(context, at)).collect();
            if is_repeat || with_contacts {
                self.groups.push(context.pending.witnesses.clone());
            }
        }
        self.tries = self.tries.saturating_add(1);
        self.groups.extend(context.contacts.iter().filter(|_| with_contacts).cloned());
        let judged = facts.iter().copied().filter(|_| is_near);
        self.judged = judged.sample(&mut context.random, MAX_JURIES);

        let jurors = self.judged.iter().flat_map(|fact| book.jury(fact.position()));
        let asked = self.groups.concat().into_iter().chain(jurors.map(|seat| seat.peer()));
        let earlier = |peer: &Peer| self.answers.get(&peer.key).and_then(|(_, answer)| *answer);
        self.answers = asked.map(|peer| (peer.key, (peer, earlier(&peer)))).collect();
        if is_near {
            context.send_each(self.dissenters(), &Message::Found(facts));
        }
        let first = if is_near || is_urgent { FIRST_NEAR_RETRY } else { FIRST_FAR_RETRY };
        self.retry.get_or_insert(Retry::new(context.now, first.min(context.tick), context.tick));
        let open = self.answers.values().filter(|(_, answer)| *answer != Some(Agreement::Has));
        open.map(|(peer, _)| *peer).collect()
    }

    /// Names why the next try is made.
    fn cause(&self, context: &Context, is_urgent: bool) -> [&'static str; 4] {
        let first = context.pending.under(self.question.scope).next();
        let place = match first {
            Some(entry) if context.book.is_near(entry.fact.position()) => "near",
            _ if is_urgent => "needed",
            _ => "far",
        };
        let origin = first.map_or("none", |entry| entry.origin.name());
        ["asked", origin, place, if self.retry.is_some() { "again" } else { "first" }]
    }

    fn dissenters(&self) -> impl Iterator<Item = Peer> {
        let agrees = |answer| matches!(answer, None | Some(Agreement::Has | Agreement::Expects));
        self.answers.values().filter(move |(_, answer)| !agrees(*answer)).map(|(peer, _)| *peer)
    }

    fn is_won(&self, context: &Context) -> bool {
        let (book, quorum) = (&context.book, context.quorum());
        let answer = |key: &PublicKey| self.answers.get(key).and_then(|(_, answer)| *answer);
        let has = |peer: &&Peer| answer(&peer.key) >= Some(Agreement::Had);
        let expects = |key: &PublicKey| {
            *key == context.key || matches!(answer(key), Some(Agreement::Has | Agreement::Expects))
        };
        let own = context.seat().filter(|own| self.question.scope.contains(own.position));
        // Departures from a fleet of one group draw nobody in.
        let only_shrinks = book.roster().live().len() <= quorum.size()
            && context.pending.under(Prefix::ROOT).all(|entry| entry.fact.is_departure());
        let needed = if only_shrinks { quorum.witnesses() } else { quorum.majority() };
        self.groups.iter().any(|group| group.iter().filter(has).count() >= quorum.witnesses())
            || self.judged.iter().any(|fact| book.deciders(fact, |it| expects(&it.key)).is_some())
            || own.is_some_and(|own| book.roster().group(own.position).count(expects) >= needed)
    }
}

#[derive(Default)]
pub struct Polls {
    /// By the id of the question.
    polls: BTreeMap<u64, Poll>,
    next_review: Time,
    far_debt: Debt,
    far_resumes_at: Time,
}

impl Polls {
    /// Keeps one poll for each widest scope with pending facts.
    fn review(&mut self, context: &mut Context) {
        let mut scopes: Vec<Prefix> = Vec::new();
        for position in context.pending.under(Prefix::ROOT).map(|entry| entry.fact.position()) {
            if scopes.last().is_none_or(|last| !last.contains(position)) {
                let scope = context.pending.scope(context.book.roster(), position);
                while scopes.pop_if(|last| scope.contains(last.first())).is_some() {}
                scopes.push(scope);
            }
        }
        let polls = std::mem::take(&mut self.polls).into_values();
        let mut polls = BTreeMap::from_iter(polls.map(|poll| (poll.question.scope, poll)));
        for scope in scopes {
            let kept = polls.remove(&scope).filter(|poll| poll.question.is_current(context));
            let poll = kept.or_else(|| {
                let id = context.random.random();
                Some(Poll::new(context, Question::new(context, id, scope)?))
            });
            self.polls.extend(poll.map(|poll| (poll.question.id, poll)));
        }
    }

    /// Asks what is due. Returns peers that may have facts which this node lacks, each with its scope.
    pub fn advance(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        with_contacts: bool,
    ) -> Vec<(Peer, Prefix)> {
        let now = context.now;
        if now >= self.next_review && std::mem::take(&mut context.pending.has_changed) {
            self.next_review = now + PAUSE_PER_FACT * context.pending.len() as u32;
            proof::adopt_fitting(context);
            self.review(context);
        }
        let (mut questions, mut informers) = (BTreeMap::<Peer, Vec<Question>>::new(), Vec::new());
        let (mut tried, mut round, mut far_messages) = (Vec::new(), None, 0);
        for poll in self.polls.values_mut() {
            let is_urgent = gossip.is_urgent(now, poll.question.scope);
            if is_urgent && poll.has_asked_upstream {
                poll.retry = None;
            }
            let is_due = now >= poll.due(self.far_resumes_at) || is_urgent || with_contacts;
            if is_due && poll.retry.as_mut().is_none_or(|retry| retry.fires(now)) {
                let round = round.get_or_insert_with(|| {
                    let member = context.any_member().and_then(|peer| context.book.get(&peer.key));
                    Round { with_contacts, stranger: member.map(|fact| fact.position()) }
                });
                tried.push(poll.question.id);
                let informer = poll.dissenters().choose(&mut context.random);
                informers.extend(informer.map(|peer| (peer, poll.question.scope)));
                let cause = poll.cause(context, is_urgent);
                for peer in poll.next_try(context, round, is_urgent) {
                    if peer.key != context.key && !questions.contains_key(&peer) {
                        context.causes.count(&cause);
                        far_messages += u32::from(poll.can_wait);
                    }
                    questions.entry(peer).or_default().push(poll.question);
                }
            }
        }
        if far_messages > 0 {
            self.far_debt.add_up_to(now, DEBT_PER_FAR_MESSAGE * far_messages, MAX_FAR_DEBT);
            self.far_resumes_at = now + self.far_debt.left(now).saturating_sub(FAR_DEBT_ALLOWED);
        }
        for (peer, questions) in questions {
            for chunk in questions.chunks(MAX_FACTS) {
                context.send(peer, &Message::AskMembers(chunk.to_vec()));
            }
        }
        // Those who have agreed are not asked again, and may be enough in a group that is new to this try.
        tried.into_iter().for_each(|id| self.adopt_if_won(context, id));
        informers
    }

    /// Requests are waiting for the facts under `prefix`.
    pub fn hurry(&mut self, now: Time, prefix: Prefix) {
        let polls = self.polls.values_mut().filter(|poll| overlap(poll.question.scope, prefix));
        for poll in polls {
            (poll.can_wait, poll.begins_at) = (false, poll.begins_at.min(now));
            poll.retry.iter_mut().for_each(|it| it.due = it.due.min(now + FIRST_NEAR_RETRY));
        }
    }

    /// Takes [`Message::Members`].
    pub fn hear(&mut self, context: &mut Context, from: Peer, answers: &[(u64, Agreement)]) {
        answers.iter().for_each(|&(id, it)| self.answered(context, &from.key, id, it));
    }

    fn answered(&mut self, context: &mut Context, from: &PublicKey, id: u64, it: Agreement) {
        let Some(poll) = self.polls.get_mut(&id) else { return };
        let Some((_, answer)) = poll.answers.get_mut(from) else { return };
        *answer = Some(it);
        self.adopt_if_won(context, id);
    }

    fn adopt_if_won(&mut self, context: &mut Context, id: u64) {
        let poll = &self.polls[&id];
        if poll.is_won(context) && poll.question.is_current(context) {
            let facts = context.pending.take(poll.question.scope);
            context.book.adopt_together(&facts);
            facts.into_iter().for_each(|(fact, _)| proof::seek(context, fact));
            self.polls.remove(&id);
        }
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Time> {
        let retries = self.polls.values().map(|poll| poll.due(self.far_resumes_at));
        retries
            .chain(context.pending.has_changed.then_some(self.next_review.max(context.now)))
            .min()
    }
}
