//! A member's part in tickets: it deals, checks a draw before it marks it, and opens it once it is saved.
//!
//! Shares stay with the members of one moment, so nothing that needs them is left to the joiner,
//! who may be away for years. The admission that they yield is copied like any other record.

mod escrows;
mod openings;
mod orphans;

use thistle_money::{Address, Body, Compact, Effect, Spend, Transaction, TxId};
use thistle_overlay::Group;
use thistle_protocol::{Held, Mark, Network, Record, Reply, position_of};
use thistle_ticket::{Draw, DrawRefusal, DrawReply, DrawRequest, Form, Member, Ticket};

pub(crate) use self::escrows::Escrows;
pub(crate) use self::openings::Openings;
use crate::shared::Shared;
use crate::spends::Spends;
use crate::{Result, past_views};

fn ticket_in(network: &Network, transaction: &Transaction) -> Option<Ticket> {
    Ticket::of(transaction, network.id(), network.quorum(), network.rules().ticket_price)
}

pub(crate) fn is_draw(spend: &Spend) -> bool {
    spend.transaction().is_some_and(|transaction| matches!(transaction.effect, Effect::Draw(..)))
}

/// The ticket of a draw's spend, if it is sound and the parent that gets checked is its payment.
fn paid_ticket(network: &Network, spend: &Spend) -> Option<Ticket> {
    let ticket = ticket_in(network, spend.transaction()?)?;
    (ticket.draw_origin().ok()? == spend.origin).then_some(ticket)
}

/// A draw that was copied without its witness, made whole, so that its write can be finished.
fn with_witness(network: &Network, record: Record) -> Option<Record> {
    let Held::Bare(Compact::Lead { transaction, signature, shortcuts }) = record.held else {
        return None;
    };
    let origin = ticket_in(network, &transaction)?.draw_origin().ok()?;
    let (key, body) = (transaction.inputs[0].key, Body::Lead(transaction));
    let spend = Spend { network: network.id(), key, body, signature, origin, shortcuts };
    Some(Record { held: Held::Whole(Box::new(spend)), ..record })
}

/// Whether `spend` says that it is a draw, and is no sound one.
pub(crate) fn is_malformed(network: &Network, spend: &Spend) -> bool {
    is_draw(spend) && paid_ticket(network, spend).is_none()
}

/// Whether a member that is sealed in `group` must neither record `spend` nor mark it.
///
/// Juries rely on this: they take a saved draw to be fair and paid for, however old it is.
pub(crate) fn is_unfit(
    shared: &mut Shared,
    group: &Group,
    spend: &Spend,
    tx: TxId,
) -> Result<bool> {
    if !is_draw(spend) {
        return Ok(false);
    }
    let (address, quorum) = (spend.address(), shared.network.quorum());
    let Some(ticket) = paid_ticket(&shared.network, spend) else { return Ok(true) };
    let (is_waiver, Ticket { draw, form, .. }) = (ticket.is_waiver(), ticket);
    // Liars may have kept it until it can no longer be opened. So it takes the joiner's word anew.
    let is_unbidden = form == Form::Apart && !shared.escrows.holds(&address);
    Ok(match shared.records.spend_version(&address)? {
        // It is recorded, and then there is no more to do.
        own if is_waiver => own.is_some_and(|own| own.tx == tx && !own.is_burnt),
        own if is_unbidden && own.is_none_or(|own| !own.is_marked() && !own.is_burnt) => true,
        // Nothing is lost yet: refused now, the joiner can draw again.
        None => !draw.is_fresh(group, quorum),
        // A late copy of a stale draw would burn its replacement before that is saved.
        Some(version) if version.tx != tx && version.mark != Mark::Saved => {
            !draw.is_fresh(group, quorum)
        }
        // It gets no mark in any case, only an answer or a burn.
        Some(version) if version.tx != tx || version.is_marked() || version.is_burnt => false,
        Some(_) if orphans::is_orphan(shared, &address, &draw, tx)? => true,
        // Others may have marked it, so it is finished if that is safe.
        Some(_) => !was_fair(shared, &address, &draw)?,
    })
}

/// Whether `draw` was fair in some group at `address`. A member that has restarted, or came later,
/// looks in its stored views and then asks its neighbours, so the answer may turn to yes.
fn was_fair(shared: &mut Shared, address: &Address, draw: &Draw) -> Result<bool> {
    let (position, quorum) = (position_of(address), shared.network.quorum());
    let is_fair = |groups: Vec<Group>| groups.iter().any(|group| draw.is_fair(group, quorum));
    let dealers = draw.dealings.iter().map(|dealing| dealing.dealer).collect();
    Ok(is_fair(shared.known_groups(address))
        || is_fair(past_views::groups(shared, position)?)
        || shared.membership.were_grouped(shared.now, position, &dealers))
}

/// A former member still reveals its shares, so no seal is needed.
pub(crate) fn answer(
    shared: &mut Shared,
    spends: &mut Spends,
    address: &Address,
    request: &DrawRequest,
) -> Result<Reply> {
    if let DrawRequest::Entrust(escrow, shares) = request {
        return Ok(Reply::Draw(Box::new(match escrows::take(shared, spends, escrow, shares)? {
            true => DrawReply::Entrusted,
            false => DrawReply::Refused(DrawRefusal::NotEntrusted),
        })));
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
