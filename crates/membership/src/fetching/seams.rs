//! Checks a first roster where its pages meet.
//!
//! Each page is part of some honest roster, but two may differ in age, and a group with members from both may
//! never have been. No group crosses a [`scope`]'s border. So it is enough that `f+1` contacts have just the
//! same members in each scope that a *seam* runs through. A roster that keeps changing spoils only a few of those.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Prefix, Roster};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;

use crate::adopting::polls::{Agreement, Question};
use crate::adopting::surroundings::scope;
use crate::context::Context;
use crate::fetching::pages::everyone;
use crate::message::{MAX_FACTS, Message, Span};

struct Check {
    question: Question,
    /// Whether each contact had the members when it last answered.
    answers: BTreeMap<PublicKey, bool>,
}

impl Check {
    /// Whether an honest contact is sure to have given this answer.
    fn is_answered(&self, context: &Context, has: bool) -> bool {
        let said = |peer: &&Peer| self.answers.get(&peer.key) == Some(&has);
        let witnesses = context.quorum().witnesses();
        context.contacts.iter().any(|list| list.iter().filter(said).count() >= witnesses)
    }
}

#[derive(Default)]
pub struct Seams {
    /// The position after each seam that is still in doubt.
    seams: BTreeSet<Position>,
    /// By the id of the question.
    checks: BTreeMap<u64, Check>,
    /// Present while there are checks.
    retry: Option<Retry>,
}

impl Seams {
    /// What lies in `span` may be of another age than what lies around it.
    pub fn add_around(&mut self, span: Span) {
        self.seams.insert(span.first);
        self.seams.extend(span.last.0.checked_add(1).map(Position));
    }

    /// Starts the checks of `roster`. Returns the scopes that are too large for one.
    pub fn check(&mut self, context: &mut Context, roster: &Roster, retry: Retry) -> Vec<Prefix> {
        let members = |prefix| roster.live_under(prefix).iter();
        let crossed =
            |&seam: &Position| Some(scope(roster, seam, members)).filter(|it| it.first() != seam);
        let mut unchecked = Vec::new();
        for scope in BTreeSet::from_iter(self.seams.iter().filter_map(crossed)) {
            match Question::about(context.random.random(), roster, scope) {
                Some(question) => {
                    self.checks.insert(question.id, Check { question, answers: BTreeMap::new() });
                }
                None => unchecked.push(scope),
            }
        }
        self.retry = self.is_checking().then_some(retry);
        self.ask(context);
        unchecked
    }

    pub fn is_checking(&self) -> bool {
        !self.checks.is_empty()
    }

    /// The seams that have not passed stay in doubt.
    pub fn stop(&mut self) {
        (self.checks, self.retry) = Default::default();
    }

    fn ask(&self, context: &mut Context) {
        let questions = Vec::from_iter(self.checks.values().map(|check| check.question));
        for chunk in questions.chunks(MAX_FACTS) {
            let contacts = everyone(&context.contacts, &mut context.random);
            context.send_each(contacts, &Message::AskMembers(chunk.to_vec()));
        }
    }

    /// Takes [`Message::Members`]. Returns whether the last check has just passed.
    pub fn hear(&mut self, context: &Context, from: Peer, answers: &[(u64, Agreement)]) -> bool {
        if !self.is_checking() || context.contacts.iter().flatten().all(|it| it.key != from.key) {
            return false;
        }
        for (id, agreement) in answers {
            let Some(check) = self.checks.get_mut(id) else { continue };
            check.answers.insert(from.key, *agreement >= Agreement::Had);
            if check.is_answered(context, true) {
                let scope = check.question.scope;
                self.checks.remove(id);
                self.seams.retain(|seam| !scope.contains(*seam));
                self.add_around(scope.into());
            }
        }
        !self.is_checking()
    }

    /// Asks again when that is due, or else returns the scopes that must be fetched again.
    pub fn advance(&mut self, context: &mut Context) -> Vec<Prefix> {
        if !self.retry.as_mut().is_some_and(|retry| retry.fires(context.now)) {
            return Vec::new();
        }
        let failed = self.checks.values().filter(|check| check.is_answered(context, false));
        let failed = Vec::from_iter(failed.map(|check| check.question.scope));
        if failed.is_empty() {
            self.ask(context);
        }
        failed
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.retry.as_ref().map(|retry| retry.due)
    }
}
