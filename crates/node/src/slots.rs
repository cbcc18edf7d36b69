//! The acceptor's side of a slot. Signatures have been checked by now.

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_protocol::slot::{Ballot, Known, Slot, base_work, toll_subject};
use thistle_protocol::{Reply, Request};

use crate::shared::Shared;
use crate::{Result, toll};

/// The slot as it stands.
pub(crate) fn peek(shared: &Shared, owner: PublicKey) -> Result<Reply> {
    let address = Address::of(&owner);
    let slot = shared.records.slot(&address)?.unwrap_or_else(|| Slot::empty(owner));
    let spent = shared.records.spend(&address)?.and_then(|record| record.signed());
    Ok(Reply::Slot { slot: Box::new(slot), spent })
}

/// What the reply to an abridged request needs to know of it.
#[derive(Clone, Copy)]
pub(crate) struct Abridgement {
    known: Known,
    /// The ballot for which the member had voted until a `Prepare`.
    vote: Option<Ballot>,
}

impl Abridgement {
    /// Nothing may come between this and the serving of `request`, or two could be told that they ended one vote.
    pub fn of(shared: &Shared, known: Known, request: &Request) -> Result<Self> {
        let Request::Prepare { owner, .. } = request else { return Ok(Self { known, vote: None }) };
        let vote = shared.records.slot(&Address::of(owner))?.and_then(|slot| slot.vote());
        Ok(Self { known, vote })
    }
}

/// Opens an abridged request. An `Accept` gets its whole value, before its signature is checked.
/// If this member lacks the start, what is left is a `Peek`.
pub(crate) fn unabridge(shared: &Shared, request: Request) -> Result<(Request, Option<Known>)> {
    let Request::Abridged(known, mut request) = request else { return Ok((request, None)) };
    if let Request::Accept { owner, proposal, .. } = &mut *request {
        let held = shared.records.slot(&Address::of(owner))?.and_then(|slot| slot.accepted);
        let Some(start) = held.as_ref().and_then(|held| known.within(&held.value)) else {
            return Ok((Request::Peek(*owner), None));
        };
        proposal.value = [start, &proposal.value].concat();
    }
    Ok((*request, Some(known)))
}

/// Leaves the known start out of a slot that has it.
pub(crate) fn abridge(reply: Reply, abridgement: Option<Abridgement>) -> Reply {
    let Some(Abridgement { known, vote }) = abridgement else { return reply };
    let Reply::Slot { mut slot, spent: None } = reply else { return reply };
    let had_voted = vote.is_some() && vote == slot.accepted_ballot();
    let has_start = slot.accepted.as_mut().filter(|it| known.within(&it.value).is_some());
    let is_cut = has_start.map(|it| drop(it.value.drain(..usize::from(known.bytes)))).is_some();
    Reply::Abridged { slot, is_cut, had_voted }
}

/// Takes a promise or a proposal, unless a higher ballot is known.
pub(crate) fn offer(shared: &mut Shared, offered: Slot, nonce: u64) -> Result<Reply> {
    let (owner, address) = (offered.owner, Address::of(&offered.owner));
    let Some(ballot) = offered.highest() else { return peek(shared, owner) };
    let value = offered.accepted.as_ref().map(|proposal| proposal.value.as_slice());
    let work = base_work(value.map_or(0, <[u8]>::len));
    if let Err(refusal) = toll::charge(shared, &toll_subject(&owner, ballot), nonce, work) {
        return Ok(Reply::Refused(refusal));
    }
    let own = shared.records.slot(&address)?.unwrap_or_else(|| Slot::empty(owner));
    // One ballot holds one value, even if a faulty owner signs two.
    let is_rival = own.accepted.as_ref().is_some_and(|accepted| {
        accepted.ballot == ballot && value.is_some_and(|value| value != accepted.value)
    });
    // Members that call the spend saved have dropped its slot. Its mark may reach this node long
    // after the spend did, so any spend must stand for the promises that went with it.
    let has_signed = shared.records.spend_version(&address)?.is_some();
    if own.highest() > Some(ballot) || is_rival || has_signed {
        return peek(shared, owner);
    }
    let is_proposal = value.is_some();
    shared.records.raise_slot(&address, own, offered);
    if is_proposal { Ok(Reply::Done) } else { peek(shared, owner) }
}
