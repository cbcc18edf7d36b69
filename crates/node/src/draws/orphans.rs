//! Draws that were not saved while their holders were there.
//!
//! One member can hold such an *orphan* through a long absence. Saved, it could be neither opened nor
//! replaced, so it gets no first-hand mark. Nothing else may rest on this: a joiner with one lying dealer
//! can make a draw an orphan in the eyes of whichever members it likes.

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_ticket::{Form, Ticket};

use crate::Result;
use crate::shared::Shared;

pub(crate) fn is_live(shared: &Shared, key: &PublicKey) -> bool {
    shared.roster().get(key).is_some_and(|seat| seat.stage.is_live())
}

/// Whether too few holders are left to open the draw of `ticket`, and it has not been opened.
///
/// Liars must not be needed for that, if its joiner can still waive the key. For any other draw they are the last chance.
pub(super) fn is_orphan(
    shared: &Shared,
    address: &Address,
    ticket: &Ticket,
    tx: TxId,
) -> Result<bool> {
    let answers = |key: &_| shared.records.roll(address).is_some_and(|it| it.contains(key));
    let liars = if ticket.form == Form::Escrowed { shared.network.quorum().faults() } else { 0 };
    Ok(!ticket.draw.can_open(liars, |key| is_live(shared, key) || answers(key))
        && shared.records.admission(address, tx)?.is_none())
}
