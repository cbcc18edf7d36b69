//! Checks a draw before it is marked.

use thistle_money::{Address, Spend, TxId};
use thistle_overlay::Group;
use thistle_protocol::{Mark, position_of};
use thistle_ticket::{Draw, Form, Ticket};

use super::orphans;
use super::ticket::{is_draw, paid_ticket};
use crate::shared::Shared;
use crate::{Result, past_views};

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
    let (is_waiver, Ticket { draw, form, .. }) = (ticket.is_waiver(), &ticket);
    // Liars may have kept it until it can no longer be opened. So it takes a pardon.
    let is_unbidden = *form == Form::Apart;
    Ok(match shared.records.spend_version(&address)? {
        // It has no shares to go stale, and nobody checks the dealers of any that it brings.
        _ if form.pardoned().is_some() => !draw.dealings.is_empty(),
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
        Some(_) if orphans::is_orphan(shared, &address, &ticket, tx)? => true,
        // Others may have marked it, so it is finished if that is safe.
        Some(_) => !was_fair(shared, &address, draw)?,
    })
}

/// Whether `draw` was fair in some group at `address`. A member that has restarted, or came later,
/// looks in its stored views and then asks its neighbours, so the answer may turn to yes.
pub(crate) fn was_fair(shared: &mut Shared, address: &Address, draw: &Draw) -> Result<bool> {
    let (position, quorum) = (position_of(address), shared.network.quorum());
    let is_fair = |groups: Vec<Group>| groups.iter().any(|group| draw.is_fair(group, quorum));
    let dealers = draw.dealings.iter().map(|dealing| dealing.dealer).collect();
    Ok(is_fair(shared.known_groups(address))
        || is_fair(past_views::groups(shared, position)?)
        || shared.membership.were_grouped(shared.now, position, &dealers))
}
