//! Counting answers: one for each member, and only together if they name one group, and none leaves out another.

use thistle_crypto::PublicKey;
use thistle_overlay::{Group, GroupId};
use thistle_protocol::{Refusal, Reply};

use crate::Error;
use crate::exchange::{Answer, Exchange};

/// Each member's latest answer, with the group that it named. An answer that names a group which
/// the client has yet to learn is kept, so that learning it costs no further round trip.
pub(crate) struct Tally<T>(Vec<(PublicKey, GroupId, T)>);

impl<T> Tally<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn insert(&mut self, member: PublicKey, named: GroupId, value: T) {
        self.remove(&member);
        self.0.push((member, named, value));
    }

    pub fn remove(&mut self, member: &PublicKey) {
        self.0.retain(|(other, ..)| other != member);
    }

    /// Drops the answers that fail a test, and gives their senders.
    pub fn remove_unless(&mut self, mut is_good: impl FnMut(&T) -> bool) -> Vec<PublicKey> {
        self.0.extract_if(.., |(.., value)| !is_good(value)).map(|(member, ..)| member).collect()
    }

    /// The answers of `group`'s members that count together. Those of two tallies need not.
    pub fn of<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a T> + Clone {
        let common = group.common_name(self.0.iter().map(|(member, named, _)| (member, *named)));
        let counts = move |(member, named, _): &&(_, _, _)| group.counts(common, member, *named);
        self.0.iter().filter(counts).map(|(.., value)| value)
    }

    pub fn count(&self, group: &Group) -> usize {
        self.of(group).count()
    }

    pub fn has(&self, member: &PublicKey, group: &Group) -> bool {
        self.0.iter().any(|(other, named, _)| other == member && group.is_named(*named))
    }
}

/// The value that occurs most often, the earliest of equals, and how often.
pub(crate) fn commonest<T: PartialEq>(
    values: impl Iterator<Item = T> + Clone,
) -> Option<(T, usize)> {
    let all = values.clone();
    let counted = values.map(|value| {
        let count = all.clone().filter(|other| *other == value).count();
        (value, count)
    });
    counted.reduce(|best, next| if next.1 > best.1 { next } else { best })
}

/// Who has done a change, and who refuses it.
pub(crate) struct Progress {
    done: Tally<()>,
    refusals: Refusals,
}

impl Progress {
    pub fn new() -> Self {
        Self { done: Tally::new(), refusals: Refusals::new() }
    }

    /// Whether a majority has done it, counting `answer`.
    pub fn is_done(
        &mut self,
        exchange: &mut Exchange,
        answer: Option<&Answer>,
    ) -> Result<bool, Error> {
        self.refusals.check(exchange, answer)?;
        match answer {
            Some(Answer { from, group, reply: Reply::Done }) => {
                self.done.insert(from.key, *group, ())
            }
            Some(Answer { from, .. }) if !self.done.has(&from.key, exchange.group()) => {
                exchange.reject(&from.key)
            }
            _ => {}
        }
        Ok(self.done.count(exchange.group()) >= exchange.client().quorum().majority())
    }
}

/// The lasting refusals of a request.
pub(crate) struct Refusals(Tally<Refusal>);

impl Refusals {
    pub fn new() -> Self {
        Self(Tally::new())
    }

    /// Fails once a majority refuses alike, since `f+1` could be the liars and one member that lags
    /// while the others agree. The reason given is one that an honest member gave.
    pub fn check(&mut self, exchange: &Exchange, answer: Option<&Answer>) -> Result<(), Error> {
        if let Some(Answer { from, group, reply }) = answer {
            match reply {
                Reply::Refused(refusal) if refusal.is_lasting() => {
                    self.0.insert(from.key, *group, refusal.clone())
                }
                _ => self.0.remove(&from.key),
            }
        }
        let quorum = exchange.client().quorum();
        let refusals = self.0.of(exchange.group());
        if let Some((refusal, count)) = commonest(refusals.clone())
            && count >= quorum.witnesses()
            && refusals.filter(|other| other.is_like(refusal)).count() >= quorum.majority()
        {
            return Err(Error::Refused(refusal.clone()));
        }
        Ok(())
    }
}
