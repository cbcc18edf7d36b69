//! A settle at one member. It waits for nothing, and asks nobody.

use thistle_money::{Address, Lock, Transaction, TxId};
use thistle_overlay::{GroupId, Mandate};
use thistle_protocol::{Record, Reply, SpendState, Stance, position_of};
use thistle_rules::{Grant, Pledge, Vouches};

use crate::Result;
use crate::outbox::Asker;
use crate::shared::Shared;

/// Marks the settle if there are `vouches` for it, and says how it and its parent stand.
pub(crate) fn settle(
    shared: &mut Shared,
    asker: Asker,
    mandate: &Mandate,
    lock: Lock,
    vouches: Option<Vouches>,
) -> Result {
    let (address, parent_address) = (lock.address(), lock.key.address());
    let parent = shared.records.spend_version(&parent_address)?;
    if let Some(grant) = vouches.and_then(|vouches| Grant::settle(parent, vouches)) {
        shared.records.merge_spend(&address, Record::of_settle(lock), Some(grant))?;
    }
    let own = shared.records.spend_version(&address)?.filter(|own| own.tx == lock.tx);
    let pledge = own.and_then(|own| Pledge::new(&shared.key, mandate, address, own));
    let settle = match pledge {
        Some(pledge) => Stance::Speaks(pledge),
        None => lacking(shared, &address)?,
    };
    let parent = match parent.and_then(|parent| Pledge::vouch(&shared.key, mandate, lock, parent)) {
        Some(vouch) if pledge.is_some() || pays(shared, &parent_address, lock.tx)? => {
            Stance::Speaks(vouch)
        }
        Some(_) => Stance::Denies,
        None => match shared.records.spend_state(&parent_address)? {
            SpendState::Burnt(proof) => Stance::Burnt(proof),
            _ => lacking(shared, &parent_address)?,
        },
    };
    shared.counters.acknowledged += u64::from(pledge.is_some());
    shared.outbox.answer_settle(asker, mandate.name(), settle, parent);
    Ok(())
}

/// Answers a check in a stalled cell, if this node is an unsealed member that has marked a settle there. Returns
/// whether it did.
///
/// That mark rests on a majority's vouches, so the settle has no rival, and no seal is needed to repeat it. But it may
/// not be saved. So a client's answer names no group, and counts towards no reading.
pub(crate) fn repeat_settle(
    shared: &mut Shared,
    mut asker: Asker,
    address: &Address,
) -> Result<bool> {
    if !shared.is_member(address) || shared.sealed_group(address).is_some() {
        return Ok(false);
    }
    let is_marked_settle = |own: &Record| own.held.is_settle() && own.is_marked();
    let Some(own) = shared.records.spend(address)?.filter(is_marked_settle) else {
        return Ok(false);
    };
    let group = shared.roster().group(position_of(address)).id();
    let named = if shared.is_node(&asker.peer) { group } else { GroupId::NONE };
    shared.correct(&mut asker, address, group);
    shared.answer(&asker, address, named, Reply::State(own.state()));
    Ok(true)
}

/// Whether a spend that holds so much of its transaction has a settle. A ticket and a draw have none.
pub(super) fn has_settle(transaction: Option<&Transaction>) -> bool {
    transaction.is_none_or(|it| !it.outputs().is_empty())
}

fn pays(shared: &Shared, address: &Address, tx: TxId) -> Result<bool> {
    let record = shared.records.spend(address)?;
    Ok(record.is_some_and(|record| record.tx == tx && has_settle(record.held.transaction())))
}

fn lacking(shared: &mut Shared, address: &Address) -> Result<Stance<Pledge>> {
    Ok(if shared.abstains(address)? { Stance::Abstains } else { Stance::Denies })
}
