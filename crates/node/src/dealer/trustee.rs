//! A trustee's part in an [escrow](thistle_ticket::escrow).
//!
//! A joiner that lives writes its draw at once, and nothing here sends anything. Otherwise the
//! trustees pool their shares, and write the draw for it.
//!
//! A trustee stores what it takes. If it starts again too late, or cannot tell, its share alone could hand the
//! draw to liars. So it gives that up only once `2f+1` have taken the escrow, on which the joiner sends the draw too.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::pace::Retry;
use thistle_protocol::{Message, Request, Time};
use thistle_store::{StoreExt, Table, encode};
use thistle_ticket::DrawRequest;
use thistle_ticket::escrow::{Escrow, Shares};

use super::is_paid;
use crate::Result;
use crate::escrows::{Held, Place, Task};
use crate::shared::Shared;
use crate::spends::Spends;

/// Each escrow that is held, with the shares that it came with, by its place.
const ESCROWS: Table = Table(29);

/// How long the joiner gets to write the draw itself, and the first pause between relays.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_ASKING_PAUSE: Duration = Duration::from_secs(8);
/// How long a trustee waits for others to start again: while it asks, and then while it may be asked.
const ASKING: Duration = Duration::from_secs(3600);
const MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A joiner makes one escrow for each round of approvals, so this many of one draw key can be alive.
const MAX_PER_KEY: usize = 8;
/// Each draw key has cost the price of a ticket.
const MAX_HELD: usize = 16 * MAX_PER_KEY;

/// Returns whether this node has taken it on to see that the draw is written. That must be synced before it is said.
pub(super) fn take(
    shared: &mut Shared,
    spends: &mut Spends,
    escrow: &Escrow,
    shown: &Shares,
) -> Result<bool> {
    let place = place_of(shared, escrow);
    if let Some(held) = shared.escrows.held.get_mut(&place) {
        held.escrow.take_shares(&mut held.shares, shown);
        // Nobody is to revive a draw that has been replaced.
        return Ok(held.task == Task::Pushing || shared.records.spend_version(&place.0)?.is_none());
    }
    let Some(left) = time_left(shared, escrow) else { return Ok(false) };
    if !escrow.is_well_formed(shared.network.id(), shared.network.quorum())
        || !is_paid(shared, spends, escrow.coin, &escrow.waived_key.unwrap_or(escrow.key()))?
    {
        return Ok(false);
    }
    let mut others = Shares::new();
    escrow.take_shares(&mut others, shown);
    let Some(shares) = with_own_share(shared, escrow, &others) else { return Ok(false) };
    if !make_room(shared, MAX_PER_KEY, |at| at == place.0) || !make_room(shared, MAX_HELD, |_| true)
    {
        return Ok(false);
    }
    shared.records.store_mut().save(ESCROWS, &encode(&place), &(escrow, others));
    hold(shared, escrow.clone(), shares, Task::Pushing, left);
    Ok(true)
}

/// Takes up the escrows of an earlier run.
pub(crate) fn resume_escrows(shared: &mut Shared) -> Result {
    let stored = shared.records.store().range::<(Escrow, Shares)>(ESCROWS, &[], MAX_HELD)?;
    for (_, (escrow, others)) in stored {
        match with_own_share(shared, &escrow, &others).zip(time_left(shared, &escrow)) {
            Some((shares, left)) => hold(shared, escrow, shares, Task::Pushing, left),
            None => hold(shared, escrow, others, Task::Asking([shared.key].into()), ASKING),
        }
    }
    Ok(())
}

fn place_of(shared: &Shared, escrow: &Escrow) -> Place {
    (Address::of(&escrow.key()), escrow.digest(shared.network.id()))
}

fn time_left(shared: &Shared, escrow: &Escrow) -> Option<Duration> {
    let age = escrow.stamp_of(&shared.key)?.age(shared.escrows.stamp(shared.now))?;
    Escrow::lifetime(shared.network.quorum()).checked_sub(age)
}

/// Adds this node's share to the true ones of `others`, unless they are enough. `None` if it is too late for that.
fn with_own_share(shared: &Shared, escrow: &Escrow, others: &Shares) -> Option<Shares> {
    let (mut shares, now) = (others.clone(), shared.escrows.stamp(shared.now));
    if shares.len() < shared.network.quorum().witnesses() {
        let own = escrow.release(&shared.secret, shared.network.id(), now, others)?;
        shares.insert(shared.key, own);
    }
    Some(shares)
}

/// Returns whether fewer than `most` are held at the addresses that count. One whose time is over gives way.
fn make_room(shared: &mut Shared, most: usize, counts: impl Fn(Address) -> bool) -> bool {
    let counted = shared.escrows.held.iter().filter(|(place, _)| counts(place.0));
    if counted.clone().count() < most {
        return true;
    }
    let lapsed = counted.filter(|(_, held)| held.task != Task::Pushing);
    let least_needed = lapsed.min_by_key(|(_, it)| (it.task != Task::Remembering, it.expires));
    least_needed.map(|(place, _)| *place).inspect(|place| forget(shared, place)).is_some()
}

fn hold(shared: &mut Shared, escrow: Escrow, shares: Shares, task: Task, time: Duration) {
    let (place, request_id) = (place_of(shared, &escrow), shared.request_id());
    let (retry, expires) = (pace(&task, shared.now), shared.now + time);
    shared.escrows.held.insert(place, Held { escrow, shares, request_id, retry, task, expires });
}

fn pace(task: &Task, now: Time) -> Retry {
    match task {
        Task::Pushing => Retry::new(now, PAUSE, LONGEST_PAUSE),
        Task::Asking(_) => Retry::new(now, PAUSE, LONGEST_ASKING_PAUSE),
        Task::Remembering => Retry::new(now, ASKING, ASKING),
    }
}

fn forget(shared: &mut Shared, place: &Place) {
    shared.escrows.held.remove(place);
    shared.records.store_mut().delete(ESCROWS, &encode(place));
}

/// Notes that `taker` has answered the request `id` with "taken".
pub(super) fn hear_taken(shared: &mut Shared, taker: PublicKey, id: u64) {
    let (now, quorum) = (shared.now, shared.network.quorum());
    if let Some(held) = shared.escrows.held.values_mut().find(|held| held.request_id == id)
        && let Task::Asking(takers) = &mut held.task
        && held.escrow.trustees().any(|key| key == taker)
        && takers.insert(taker)
        && takers.len() >= quorum.majority()
    {
        let own = held.escrow.share_of(&shared.secret, shared.network.id());
        let own = Shares::from_iter(own.map(|share| (shared.key, share)));
        held.escrow.take_shares(&mut held.shares, &own);
        (held.task, held.expires) = (Task::Pushing, now + Escrow::lifetime(quorum));
        held.retry = pace(&held.task, now);
    }
}

pub(super) fn advance(shared: &mut Shared) -> Result {
    let now = shared.now;
    let due = shared.escrows.held.iter().filter(|(_, held)| held.retry.due <= now);
    for place in Vec::from_iter(due.map(|(place, _)| *place)) {
        let Some(mut held) = shared.escrows.held.remove(&place) else { continue };
        let is_over = held.expires + LONGEST_PAUSE < now;
        // A recorded draw spreads by itself.
        if shared.records.spend_version(&place.0)?.is_some()
            || is_over && held.task == Task::Remembering
        {
            forget(shared, &place);
            continue;
        }
        match held.task {
            _ if is_over => {
                (held.task, held.expires) = (Task::Remembering, now + MEMORY);
                held.retry = pace(&held.task, now);
            }
            Task::Pushing => push(shared, &held),
            Task::Asking(_) => show(shared, &held, Shares::new()),
            Task::Remembering => {}
        }
        held.retry.fires(now);
        shared.escrows.held.insert(place, held);
    }
    Ok(())
}

/// Writes the draw, or relays the shares that it has.
fn push(shared: &mut Shared, held: &Held) {
    if held.shares.len() < shared.network.quorum().witnesses() {
        show(shared, held, held.shares.clone());
    } else if let Some(spend) = held.escrow.open(&held.shares) {
        // An id names one request, and the relays have had this one.
        shared.pass_on(held.request_id.wrapping_add(1), &Request::write(Box::new(spend)));
    }
}

/// Shows the escrow to the other trustees, with `shares`.
fn show(shared: &mut Shared, held: &Held, shares: Shares) {
    let body = Request::Draw(DrawRequest::Entrust(held.escrow.clone().into(), shares).into());
    let own = shared.key;
    for key in held.escrow.trustees().filter(|key| *key != own) {
        let Some(peer) = shared.roster().get(&key).map(|seat| seat.peer()) else { continue };
        let message = Message::request(held.request_id, GroupId::NONE, body.clone());
        shared.outbox.send_now(peer, message);
    }
}
