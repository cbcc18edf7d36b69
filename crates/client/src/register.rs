//! A slot used as a register: its owner writes ever higher ballots, and each value extends the last.
//!
//! Unlike those of [`crate::slot`], these operations give no meaning to a ballot's fields, and leave
//! retries to the caller. The owner's key never spends, so a member that says so is lying.
//!
//! Each may take the bytes with which the caller expects the members' value to start, and leaves those out.
//! A wrong guess costs only bytes, or for a write one more round trip.

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::Address;
use thistle_protocol::pace::straggler_due;
use thistle_protocol::slot::{Ballot, Promise, Proposal, Slot, base_work, toll_subject};
use thistle_protocol::{Reply, Request};

use crate::abridging::Abridging;
use crate::exchange::{Answer, Exchange};
use crate::tally::{Progress, Refusals, Tally};
use crate::toll::Tolled;
use crate::{Client, Error};

/// What a majority shows of a register.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Register {
    /// The highest ballot, promised or proposed.
    pub highest: Option<Ballot>,
    /// The highest proposal.
    pub proposal: Option<Proposal>,
    /// A majority has voted for that proposal.
    pub is_chosen: bool,
    /// A majority holds it, whether or not their votes still show.
    pub is_common: bool,
}

impl Register {
    fn of<'a>(slots: impl Iterator<Item = &'a Slot> + Clone, majority: usize) -> Self {
        let proposals = slots.clone().filter_map(|slot| slot.accepted.as_ref());
        let proposal = proposals.max_by_key(|proposal| proposal.ballot).cloned();
        let ballot = proposal.as_ref().map(|proposal| proposal.ballot);
        let votes = slots.clone().filter(|slot| ballot.is_some() && slot.vote() == ballot).count();
        let holders =
            slots.clone().filter(|slot| ballot.is_some() && slot.accepted_ballot() == ballot);
        let is_common = holders.count() >= majority;
        let highest = slots.filter_map(Slot::highest).max();
        Self { highest, proposal, is_chosen: votes >= majority, is_common }
    }
}

/// A ballot that is higher than the one that was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outbid(pub Ballot);

impl Client {
    /// Gets a majority's promise for `ballot`, and what they held before it.
    pub async fn claim_register(
        &self,
        owner: &SecretKey,
        ballot: Ballot,
        known: Option<&[u8]>,
    ) -> Result<Result<Register, Outbid>, Error> {
        let promise = Promise::new(self.network().id(), owner, ballot);
        self.claim_register_with(owner.public(), promise, known).await
    }

    /// The same with a promise that `owner` has signed.
    pub async fn claim_register_with(
        &self,
        owner: PublicKey,
        promise: Promise,
        known: Option<&[u8]>,
    ) -> Result<Result<Register, Outbid>, Error> {
        let ballot = promise.ballot;
        let abridging = Abridging::new(self, known);
        let whole = |nonce| Request::Prepare { owner, promise, nonce };
        let request = |nonce| abridging.shorten(whole(nonce));
        let subject = toll_subject(&owner, ballot);
        let mut tolled =
            Tolled::start(self, Address::of(&owner), subject, base_work(0), request).await?;
        let (mut promises, mut refusals) = (Tally::new(), Refusals::new());
        let mut before = Tally::new();
        let majority = self.quorum().majority();
        while promises.count(tolled.exchange.group()) < majority {
            let (answer, nonce) = (tolled.next().await?, tolled.nonce());
            let had_voted = matches!(
                answer,
                Some(Answer { reply: Reply::Abridged { had_voted: true, .. }, .. })
            );
            let answer = abridging.restore(&mut tolled.exchange, answer, || whole(nonce));
            refusals.check(&tolled.exchange, answer.as_ref())?;
            let Some(Answer { from, group, reply }) = answer else { continue };
            let slot = self.true_slot(owner, reply, promises.of(tolled.exchange.group()));
            match slot.and_then(|slot| Some((slot.highest()?, slot))) {
                Some((rival, _)) if rival > ballot => return Ok(Err(Outbid(rival))),
                Some((same, slot)) if same == ballot => {
                    let promised = slot.promised.filter(|_| !had_voted);
                    before.insert(from.key, group, Slot { promised, ..slot.clone() });
                    promises.insert(from.key, group, slot);
                }
                _ => tolled.exchange.reject(&from.key),
            }
        }
        Ok(Ok(Register::of(before.of(tolled.exchange.group()), majority)))
    }

    /// Has a majority accept `value`, or a value at one of the later ballots up to `last`.
    /// Those ballots must be the caller's own, and their values must extend this one.
    pub async fn write_register(
        &self,
        owner: &SecretKey,
        (ballot, last): (Ballot, Ballot),
        value: Vec<u8>,
        known: Option<&[u8]>,
    ) -> Result<Result<(), Outbid>, Error> {
        let (network, key) = (self.network().id(), owner.clone());
        let proposal =
            self.compute(move || Box::new(Proposal::new(network, &key, ballot, value))).await;
        self.propose_to_register(owner.public(), proposal, last, known).await
    }

    /// The same for a proposal that `owner` has signed.
    pub async fn propose_to_register(
        &self,
        owner: PublicKey,
        proposal: Box<Proposal>,
        last: Ballot,
        known: Option<&[u8]>,
    ) -> Result<Result<(), Outbid>, Error> {
        let Proposal { ballot, ref value, .. } = *proposal;
        let work = base_work(value.len());
        let abridging =
            Abridging::new(self, known.filter(|it| !it.is_empty() && value.starts_with(it)));
        let whole = |nonce| Request::Accept { owner, proposal: proposal.clone(), nonce };
        let request = |nonce| abridging.shorten(whole(nonce));
        let subject = toll_subject(&owner, ballot);
        let mut tolled = Tolled::start(self, Address::of(&owner), subject, work, request).await?;
        let mut progress = Progress::new();
        loop {
            let (answer, nonce) = (tolled.next().await?, tolled.nonce());
            let mut answer = abridging.restore(&mut tolled.exchange, answer, || whole(nonce));
            if let Some(Answer { from, reply: reply @ Reply::Slot { .. }, .. }) = &mut answer
                && let Some(slot) = self.true_slot(owner, reply.clone(), [].iter())
            {
                if let Some(rival) = slot.highest().filter(|highest| *highest > last) {
                    return Ok(Err(Outbid(rival)));
                } else if slot.vote() > Some(ballot) {
                    *reply = Reply::Done;
                } else if abridging.fall_back(&mut tolled.exchange, &from.key, || whole(nonce)) {
                    continue;
                }
            }
            if progress.is_done(&mut tolled.exchange, answer.as_ref())? {
                return Ok(Ok(()));
            }
        }
    }

    /// Looks at a register. If the first majority is divided, the rest get a moment to settle it.
    pub async fn read_register(
        &self,
        owner: PublicKey,
        known: Option<&[u8]>,
    ) -> Result<Register, Error> {
        let (abridging, whole) = (Abridging::new(self, known), || Request::Peek(owner));
        let mut exchange = Exchange::start(self, abridging.shorten(whole())).await?;
        let (mut slots, started, mut grace_end) = (Tally::new(), self.now(), None);
        loop {
            let (count, majority) = (slots.count(exchange.group()), self.quorum().majority());
            if count >= majority {
                let register = Register::of(slots.of(exchange.group()), majority);
                let end = *grace_end.get_or_insert(straggler_due(started, self.now()));
                let is_all = count == exchange.group().members().len();
                if register.is_chosen || register.proposal.is_none() || is_all || self.now() >= end
                {
                    return Ok(register);
                }
                exchange.extend();
                exchange.set_alarm(end);
            }
            let answer = exchange.next().await?;
            let answer = abridging.restore(&mut exchange, answer, whole);
            let Some(Answer { from, group, reply }) = answer else { continue };
            match self.true_slot(owner, reply, slots.of(exchange.group())) {
                Some(slot) => slots.insert(from.key, group, slot),
                None => exchange.reject(&from.key),
            }
        }
    }

    /// The slot that a reply shows, if `owner` signed it all. The `known` are not checked again.
    fn true_slot<'a>(
        &self,
        owner: PublicKey,
        reply: Reply,
        mut known: impl Iterator<Item = &'a Slot>,
    ) -> Option<Slot> {
        let Reply::Slot { slot, spent: None } = reply else { return None };
        let is_true = slot.owner == owner
            && (known.any(|known| *known == *slot) || slot.verify(self.network().id()));
        is_true.then_some(*slot)
    }
}
