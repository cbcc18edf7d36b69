//! A member's part in what follows a waiver. Each returns whether it has taken the request.

use thistle_money::{Address, Spend};
use thistle_protocol::{Held, Record};
use thistle_rules::Grant;
use thistle_ticket::{Plea, Ticket};

use super::is_paid;
use crate::Result;
use crate::draws::{paid_ticket, was_fair};
use crate::shared::Shared;
use crate::spends::Spends;

/// At the second key.
pub(super) fn plead(shared: &Shared, spends: &mut Spends, plea: &Plea) -> Result<bool> {
    let Some(waived) = plea.claim(shared.network.id()) else { return Ok(false) };
    Ok(is_paid(shared, spends, plea.coin, &plea.first)? && spends.parents.plead(waived))
}

/// At the first key. The group then opens the draw like any other that is saved.
pub(super) fn restore(shared: &mut Shared, spends: &mut Spends, spend: &Spend) -> Result<bool> {
    let address = spend.address();
    let Ok(checked) = spend.verify(shared.network.genesis()) else { return Ok(false) };
    if let Some(ticket) = paid_ticket(&shared.network, spend)
        && shared.sealed_group(&address).is_some()
        && let Some(grant) = pardon_of(shared, spends, &ticket)
        // The second key's group cannot know who was a member here.
        && was_fair(shared, &address, &ticket.draw)?
    {
        let held = Held::Bare(spend.compact());
        let record = Record { tx: checked.signed.tx, held, rival: None };
        shared.records.merge_spend(&address, record, Some(grant))?;
        return Ok(true);
    }
    Ok(false)
}

fn pardon_of(shared: &Shared, spends: &mut Spends, ticket: &Ticket) -> Option<Grant> {
    let network = shared.network.id();
    let pardon = ticket.pardon(network)?;
    let tx = pardon.transaction(network).id(network).ok()?;
    Grant::pardoned(network, ticket, spends.vouched_ticket(Address::of(&pardon.draw.key), tx)?)
}
