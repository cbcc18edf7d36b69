//! The proposer's side of a slot: single-decree Paxos among the copies of one wallet.
//!
//! Ballots and values are signed by the owner, so one member's showing of one is proof enough.
//! Only their absence needs a majority.

use std::time::Duration;

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::{Address, OneTimeKey, Signed};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;
use thistle_protocol::slot::{Ballot, Promise, Proposal, Slot, base_work, toll_subject};
use thistle_protocol::{Refusal, Reply, Request};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Progress, Refusals, Tally};
use crate::toll::Tolled;
use crate::{Client, Error};

/// The result of [`Client::prepare`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prepared {
    /// Nothing is decided. Any one value may be accepted at this ballot.
    Free(Ballot),
    /// This value may be decided, so no other may be accepted at this ballot.
    Taken {
        /// The ballot that was promised.
        ballot: Ballot,
        /// The earlier proposal's value.
        value: Vec<u8>,
    },
    /// The owner has gone on to a later generation.
    Moved {
        /// That generation.
        generation: u32,
    },
    /// The owner's key has signed this transaction.
    Spent(Signed),
}

/// The result of [`Client::accept`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Accepted {
    /// A majority accepted the value.
    Decided,
    /// A rival has used this higher ballot. The value may still be the one that is decided.
    Outbid(Ballot),
    /// The owner's key has signed this transaction.
    Spent(Signed),
}

/// The result of [`Client::decide`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The generation's value, which may be a rival's.
    Decided(Vec<u8>),
    /// The owner has gone on to a later generation.
    Moved {
        /// That generation.
        generation: u32,
    },
    /// The owner's key has signed this transaction.
    Spent(Signed),
}

/// The result of [`Client::peek`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peeked {
    /// Nothing was decided in the latest generation when the peek began.
    Empty {
        /// That generation.
        generation: u32,
    },
    /// The highest proposal of the latest generation.
    Value {
        /// That generation.
        generation: u32,
        /// The proposal's value.
        value: Vec<u8>,
        /// A majority showed it accepted. If not, it may be decided or not.
        decided: bool,
    },
    /// The owner's key has signed this transaction.
    Spent(Signed),
}

/// A member's verified word about a slot.
enum Shown {
    Slot(Box<Slot>),
    Spent(Signed),
}

impl Client {
    /// The ballot that needs no [`Self::prepare`], as none is lower. Only the one run of a process
    /// that made the owner's key may use it, and for one value.
    pub fn author_ballot(&self) -> Ballot {
        Ballot { generation: 0, round: 0, nonce: self.random_u64() }
    }

    /// Gets a majority's promise for a ballot of `generation`, outbidding any rival.
    pub async fn prepare(&self, owner: &SecretKey, generation: u32) -> Result<Prepared, Error> {
        self.prepare_above(owner, generation, 0).await
    }

    /// Asks a majority to accept `value`. A ballot must never be used for two values.
    pub async fn accept(
        &self,
        owner: &SecretKey,
        ballot: Ballot,
        value: &[u8],
    ) -> Result<Accepted, Error> {
        if value.len() > MAX_SLOT_VALUE_BYTES {
            return Err(Error::Refused(Refusal::Oversized));
        }
        let proposal = Box::new(Proposal::new(self.network().id(), owner, ballot, value.to_vec()));
        let owner = owner.public();
        let request = |nonce| Request::Accept { owner, proposal: proposal.clone(), nonce };
        let (subject, work) = (toll_subject(&owner, ballot), base_work(value.len()));
        let mut tolled = Tolled::start(self, Address::of(&owner), subject, work, request).await?;
        let mut progress = Progress::new();
        loop {
            let answer = tolled.next().await?;
            if progress.is_done(&mut tolled.exchange, answer.as_ref())? {
                return Ok(Accepted::Decided);
            }
            match answer.and_then(|answer| self.verify_shown(owner, answer.reply, |_| false)) {
                Some(Shown::Spent(signed)) => return Ok(Accepted::Spent(signed)),
                Some(Shown::Slot(slot)) => {
                    if let Some(higher) = slot.highest().filter(|highest| *highest > ballot) {
                        return Ok(Accepted::Outbid(higher));
                    }
                }
                None => {}
            }
        }
    }

    /// Brings `generation` to a decision, for `value` if nothing else came first. With a `ballot`
    /// that is free, and has been used for no other value, that takes one round trip.
    pub async fn decide(
        &self,
        owner: &SecretKey,
        generation: u32,
        ballot: Option<Ballot>,
        value: &[u8],
    ) -> Result<Decision, Error> {
        let mut next = ballot
            .filter(|ballot| ballot.generation == generation)
            .map(|ballot| (ballot, value.to_vec()));
        let (mut backoff, mut rival_round, mut has_prepared) = (self.backoff(), 0, false);
        loop {
            if let Some((ballot, value)) = next {
                match self.accept(owner, ballot, &value).await? {
                    Accepted::Decided => return Ok(Decision::Decided(value)),
                    Accepted::Spent(signed) => return Ok(Decision::Spent(signed)),
                    Accepted::Outbid(rival) => rival_round = rival.round,
                }
            }
            if std::mem::replace(&mut has_prepared, true) {
                // A rival is at work now. Without a pause, each could outbid the other for ever.
                backoff.wait().await;
            }
            next = Some(match self.prepare_above(owner, generation, rival_round).await? {
                Prepared::Free(ballot) => (ballot, value.to_vec()),
                Prepared::Taken { ballot, value } => (ballot, value),
                Prepared::Moved { generation } => return Ok(Decision::Moved { generation }),
                Prepared::Spent(signed) => return Ok(Decision::Spent(signed)),
            });
        }
    }

    /// Looks at a slot without changing it.
    pub async fn peek(&self, owner: PublicKey) -> Result<Peeked, Error> {
        self.peek_with_grace(owner, Duration::ZERO).await
    }

    /// The same, but if the first majority leaves a value undecided, it waits up to `grace` for the rest.
    pub async fn peek_with_grace(
        &self,
        owner: PublicKey,
        grace: Duration,
    ) -> Result<Peeked, Error> {
        let mut exchange = Exchange::start(self, Request::Peek(owner)).await?;
        let mut slots: Tally<Box<Slot>> = Tally::new();
        let mut grace_end = None;
        loop {
            let (count, majority) = (slots.count(exchange.group()), self.quorum().majority());
            if count >= majority {
                let peeked = peeked(slots.of(exchange.group()).map(Box::as_ref), majority);
                let end = *grace_end.get_or_insert(self.now() + grace);
                if !matches!(peeked, Peeked::Value { decided: false, .. })
                    || count == exchange.group().members().len()
                    || self.now() >= end
                {
                    return Ok(peeked);
                }
                exchange.extend();
                exchange.set_alarm(end);
            }
            let Some(Answer { from, group, reply }) = exchange.next().await? else { continue };
            let is_known = |slot: &Slot| slots.of(exchange.group()).any(|known| **known == *slot);
            match self.verify_shown(owner, reply, is_known) {
                Some(Shown::Spent(signed)) => return Ok(Peeked::Spent(signed)),
                Some(Shown::Slot(slot)) => slots.insert(from.key, group, slot),
                None => exchange.reject(&from.key),
            }
        }
    }

    /// Like [`Self::prepare`], for a ballot whose round is above `round`.
    pub async fn prepare_above(
        &self,
        owner: &SecretKey,
        generation: u32,
        mut round: u32,
    ) -> Result<Prepared, Error> {
        let (mut backoff, mut is_round_fresh) = (self.backoff(), false);
        loop {
            let ballot =
                Ballot { generation, round: round.saturating_add(1), nonce: self.random_u64() };
            match self.ask_promise(owner, ballot).await? {
                Ok(prepared) => return Ok(prepared),
                Err(rival) => round = rival.round,
            }
            // Only a round that we had just heard shows a rival at work. One from before a pause may
            // have been passed long ago, and pausing on it again could lose every time.
            if is_round_fresh {
                backoff.wait().await;
            }
            is_round_fresh = !is_round_fresh;
        }
    }

    /// The inner error is a higher ballot of the same generation.
    async fn ask_promise(
        &self,
        owner: &SecretKey,
        ballot: Ballot,
    ) -> Result<Result<Prepared, Ballot>, Error> {
        let promise = Promise::new(self.network().id(), owner, ballot);
        let owner = owner.public();
        let request = |nonce| Request::Prepare { owner, promise, nonce };
        let subject = toll_subject(&owner, ballot);
        let mut tolled =
            Tolled::start(self, Address::of(&owner), subject, base_work(0), request).await?;
        let (mut promises, mut refusals) = (Tally::<Box<Slot>>::new(), Refusals::new());
        let untouched = Slot { promised: Some(promise), ..Slot::empty(owner) };
        while promises.count(tolled.exchange.group()) < self.quorum().majority() {
            let answer = tolled.next().await?;
            refusals.check(&tolled.exchange, answer.as_ref())?;
            let Some(Answer { from, group, reply }) = answer else { continue };
            let is_known = |slot: &Slot| {
                *slot == untouched
                    || promises.of(tolled.exchange.group()).any(|known| **known == *slot)
            };
            match self.verify_shown(owner, reply, is_known) {
                Some(Shown::Spent(signed)) => return Ok(Ok(Prepared::Spent(signed))),
                Some(Shown::Slot(slot)) => match slot.highest() {
                    Some(Ballot { generation, .. }) if generation > ballot.generation => {
                        return Ok(Ok(Prepared::Moved { generation }));
                    }
                    Some(rival) if rival > ballot => return Ok(Err(rival)),
                    Some(same) if same == ballot => promises.insert(from.key, group, slot),
                    _ => tolled.exchange.reject(&from.key),
                },
                None => tolled.exchange.reject(&from.key),
            }
        }
        let slots = promises.of(tolled.exchange.group()).map(Box::as_ref);
        Ok(Ok(match highest_proposal(slots, ballot.generation) {
            Some(proposal) => Prepared::Taken { ballot, value: proposal.value.clone() },
            None => Prepared::Free(ballot),
        }))
    }

    /// What a reply shows, if the owner signed it all. A slot that `is_known` is not checked again.
    fn verify_shown(
        &self,
        owner: PublicKey,
        reply: Reply,
        is_known: impl Fn(&Slot) -> bool,
    ) -> Option<Shown> {
        match reply {
            Reply::Slot { spent: Some(signed), .. } => {
                self.has_signed(&OneTimeKey(owner), &signed).then_some(Shown::Spent(signed))
            }
            Reply::Slot { slot, spent: None } => {
                let is_true =
                    slot.owner == owner && (is_known(&slot) || slot.verify(self.network().id()));
                is_true.then_some(Shown::Slot(slot))
            }
            _ => None,
        }
    }
}

/// What the slots of a majority or more show.
fn peeked<'a>(slots: impl Iterator<Item = &'a Slot> + Clone, majority: usize) -> Peeked {
    let generation =
        slots.clone().filter_map(Slot::highest).max().map_or(0, |ballot| ballot.generation);
    let Some(proposal) = highest_proposal(slots.clone(), generation) else {
        return Peeked::Empty { generation };
    };
    let votes = slots
        .filter(|slot| slot.promised.is_none() && slot.accepted_ballot() == Some(proposal.ballot));
    Peeked::Value { generation, value: proposal.value.clone(), decided: votes.count() >= majority }
}

fn highest_proposal<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    generation: u32,
) -> Option<&'a Proposal> {
    let proposals = slots.filter_map(|slot| slot.accepted.as_ref());
    proposals
        .filter(|proposal| proposal.ballot.generation == generation)
        .max_by_key(|proposal| proposal.ballot)
}
