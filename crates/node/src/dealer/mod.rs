//! A member's part in tickets: it deals, holds escrows, and opens a draw once it is saved.
//!
//! Shares stay with the members of one moment, so nothing that needs them is left to the joiner,
//! who may be away for years. The admission that they yield is copied like any other record.

mod openings;
mod pardons;
mod trustee;

use thistle_crypto::PublicKey;
use thistle_money::{Address, Input};
use thistle_protocol::{Reply, position_of};
use thistle_ticket::{DrawReply, DrawRequest, Member, payment};

pub(crate) use self::openings::Openings;
pub(crate) use self::trustee::resume_escrows;
use crate::Result;
use crate::shared::Shared;
use crate::spends::Spends;

/// A former member still reveals its shares, so no seal is needed.
pub(crate) fn answer(
    shared: &mut Shared,
    spends: &mut Spends,
    address: &Address,
    request: &DrawRequest,
) -> Result<Reply> {
    let is_taken = match request {
        DrawRequest::Entrust(escrow, shares) => trustee::take(shared, spends, escrow, shares)?,
        DrawRequest::Plead(plea) => pardons::plead(shared, spends, plea)?,
        DrawRequest::Restore(spend) => pardons::restore(shared, spends, spend)?,
        _ => false,
    };
    if is_taken {
        return Ok(Reply::Draw(Box::new(DrawReply::Taken)));
    }
    let (network, group) = (shared.network.id(), shared.roster().group(position_of(address)));
    let keys: Vec<_> = group.members().iter().map(|seat| seat.key).collect();
    let mut saved = None;
    if let DrawRequest::Reveal(ticket) = request
        && let Ok(tx) = ticket.transaction(network).id(network)
    {
        if let Some(admission) = shared.records.admission(address, tx)? {
            return Ok(Reply::Draw(Box::new(DrawReply::Opened(*admission))));
        }
        saved = spends.saved_ticket(shared, *address, tx)?;
    }
    let (quorum, now) = (shared.network.quorum(), shared.escrows.stamp(shared.now));
    let member = Member { secret: &shared.secret, network, quorum, group: &keys, saved, now };
    Ok(Reply::Draw(Box::new(thistle_ticket::answer(request, &member))))
}

/// Whether `coin` has bought a ticket for `key`. The node asks its group, and knows by the next try.
fn is_paid(shared: &Shared, spends: &mut Spends, coin: Input, key: &PublicKey) -> Result<bool> {
    match payment(coin, key).id(shared.network.id()) {
        Ok(tx) if coin.amount >= shared.network.rules().ticket_price => {
            Ok(spends.saved_ticket(shared, coin.key.address(), tx)? == Some(tx))
        }
        _ => Ok(false),
    }
}
