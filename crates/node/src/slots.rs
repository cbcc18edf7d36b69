//! The acceptor's side of a slot. Signatures have been checked by now.

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_protocol::Reply;
use thistle_protocol::slot::{Slot, base_work, toll_subject};

use crate::shared::Shared;
use crate::{Result, toll};

/// The slot as it stands.
pub(crate) fn peek(shared: &Shared, owner: PublicKey) -> Result<Reply> {
    let address = Address::of(&owner);
    let slot = shared.records.slot(&address)?.unwrap_or_else(|| Slot::empty(owner));
    let spent = shared.records.spend(&address)?.and_then(|record| record.signed());
    Ok(Reply::Slot { slot: Box::new(slot), spent })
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
