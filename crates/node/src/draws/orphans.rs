//! Draws that were not saved while their holders were there.
//!
//! One member can hold such an *orphan* through a long absence. Saved, it could be neither opened nor
//! replaced, and merely held it would burn its replacement. So it gets no first-hand mark, a sealed member
//! does not copy it, and its holder forgets it once a majority has denied it.

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_protocol::{Mark, Record};
use thistle_ticket::Draw;

use super::ticket_in;
use crate::Result;
use crate::shared::Shared;

pub(super) fn is_live(shared: &Shared, key: &PublicKey) -> bool {
    shared.roster().get(key).is_some_and(|seat| seat.stage.is_live())
}

/// Whether too few holders are left to open `draw`, and it has not been opened.
pub(super) fn is_orphan(shared: &Shared, address: &Address, draw: &Draw, tx: TxId) -> Result<bool> {
    let answers = |key: &_| shared.records.roll(address).is_some_and(|it| it.present.contains(key));
    Ok(!draw.can_open(|key| is_live(shared, key) || answers(key))
        && shared.records.admission(address, tx)?.is_none())
}

/// A burnt record is kept as it is, for the sake of its proof.
fn holds_orphan(shared: &Shared, address: &Address, record: &Record) -> Result<bool> {
    match record.held.transaction().and_then(|it| ticket_in(&shared.network, it)) {
        Some(ticket) if record.rival.is_none() => {
            is_orphan(shared, address, &ticket.draw, record.tx)
        }
        _ => Ok(false),
    }
}

/// Whether this node passes over a `record` that fewer than `f+1` nodes have marked.
///
/// Its seal brought it every draw that was saved before, so this one was not.
pub(crate) fn is_unwanted(shared: &Shared, address: &Address, record: &Record) -> Result<bool> {
    Ok(holds_orphan(shared, address, record)?
        && shared.sealed_group(address).is_some()
        && shared.records.spend_version(address)?.is_none())
}

/// Takes a majority's word that `tx` is not saved at `address`.
pub(crate) fn hear_denial(shared: &mut Shared, address: &Address, tx: TxId) -> Result {
    if !shared.records.roll(address).is_some_and(|roll| roll.is_complete) {
        return Ok(());
    }
    match shared.records.spend(address)? {
        Some(own)
            if own.tx == tx
                && own.held.mark() != Mark::Saved
                && holds_orphan(shared, address, &own)? =>
        {
            shared.records.forget_draw(address, own);
            Ok(())
        }
        _ => Ok(()),
    }
}
