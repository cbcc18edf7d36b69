//! A trustee's part in an [escrow](thistle_ticket::escrow).
//!
//! A joiner that lives writes its draw at once, and nothing here sends anything. Otherwise the
//! trustees pool their shares, and write the draw for it.

use std::time::Duration;

use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::pace::Retry;
use thistle_protocol::{Message, Request};
use thistle_ticket::DrawRequest;
use thistle_ticket::escrow::{Escrow, Shares};

use super::is_paid;
use crate::Result;
use crate::escrows::Held;
use crate::shared::Shared;
use crate::spends::Spends;

/// How long the joiner gets to write the draw itself, and the first pause between relays.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A joiner makes one escrow for each round of approvals, so this many of one draw key can be alive.
const MAX_PER_KEY: usize = 8;
/// Each draw key has cost the price of a ticket.
const MAX_HELD: usize = 16 * MAX_PER_KEY;

/// Returns whether this node now sees to it that the draw is written.
pub(super) fn take(
    shared: &mut Shared,
    spends: &mut Spends,
    escrow: &Escrow,
    shown: &Shares,
) -> Result<bool> {
    let (network, quorum) = (shared.network.id(), shared.network.quorum());
    let (address, now) = (Address::of(&escrow.key()), shared.escrows.stamp(shared.now));
    let place = (address, escrow.digest(network));
    if let Some(held) = shared.escrows.held.get_mut(&place) {
        held.escrow.take_shares(&mut held.shares, shown);
        return Ok(true);
    }
    let age = escrow.stamp_of(&shared.key).and_then(|stamp| stamp.age(now));
    let Some(left) = age.and_then(|age| Escrow::lifetime(quorum).checked_sub(age)) else {
        return Ok(false);
    };
    let held = &shared.escrows.held;
    if held.len() >= MAX_HELD
        || held.keys().filter(|(at, _)| *at == address).count() >= MAX_PER_KEY
        || !escrow.is_well_formed(network, quorum)
        || !is_paid(shared, spends, escrow.coin, &escrow.waived_key.unwrap_or(escrow.key()))?
    {
        return Ok(false);
    }
    let mut shares = Shares::new();
    escrow.take_shares(&mut shares, shown);
    if shares.len() < quorum.witnesses() {
        let Some(own) = escrow.release(&shared.secret, network, now, &shares) else {
            return Ok(false);
        };
        shares.insert(shared.key, own);
    }
    let (escrow, request_id, expires) = (escrow.clone(), shared.request_id(), shared.now + left);
    let retry = Retry::new(shared.now, PAUSE, LONGEST_PAUSE);
    shared.escrows.held.insert(place, Held { escrow, shares, request_id, retry, expires });
    Ok(true)
}

pub(super) fn advance(shared: &mut Shared) -> Result {
    let now = shared.now;
    let due = shared.escrows.held.iter().filter(|(_, held)| held.retry.due <= now);
    for place in Vec::from_iter(due.map(|(place, _)| *place)) {
        let Some(mut held) = shared.escrows.held.remove(&place) else { continue };
        // A recorded draw spreads by itself.
        if shared.records.spend_version(&place.0)?.is_none() && push(shared, &held) {
            held.retry.fires(now);
            shared.escrows.held.insert(place, held);
        }
    }
    Ok(())
}

/// Writes the draw, or shows the escrow to the other trustees. Returns whether it has time left.
fn push(shared: &mut Shared, held: &Held) -> bool {
    if held.expires + LONGEST_PAUSE < shared.now {
        return false;
    }
    if held.shares.len() < shared.network.quorum().witnesses() {
        let relay = DrawRequest::Entrust(held.escrow.clone().into(), held.shares.clone());
        let body = Request::Draw(relay.into());
        let own = shared.key;
        for key in held.escrow.trustees().filter(|key| *key != own) {
            let Some(peer) = shared.roster().get(&key).map(|seat| seat.peer()) else {
                continue;
            };
            let message = Message::request(held.request_id, GroupId::NONE, body.clone());
            shared.outbox.send_now(peer, message);
        }
    } else if let Some(spend) = held.escrow.open(&held.shares) {
        // An id names one request, and the relays have had this one.
        shared.pass_on(held.request_id.wrapping_add(1), &Request::write(Box::new(spend)));
    }
    true
}
