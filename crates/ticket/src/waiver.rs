//! How a ticket gets away from a draw key whose signature liars may hold.
//!
//! The key signs a *waiver*: a draw of nothing, which members record and never mark. No draw is saved
//! beside it. If none was saved before it either, the key is *void*, and the ticket's second key may draw.
//! That key follows from the first, and has no successor.

use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{Address, Input, Spend, TxId};

use crate::{Draw, Form, Ticket};

fn tweak(first: &PublicKey) -> Hash {
    hash("thistle/draw/second-key", first)
}

/// The key that signs a draw once the `first` is void.
pub fn second_secret(first: &SecretKey) -> SecretKey {
    first.tweaked(&tweak(&first.public()))
}

pub(crate) fn is_second(key: &PublicKey, first: &PublicKey) -> bool {
    first.tweaked(&tweak(first)) == Some(*key)
}

impl Ticket {
    /// The waiver of the draw `key` that the ticket of `coin` names.
    pub fn waiver(coin: Input, key: PublicKey) -> Self {
        Self { draw: Draw { key, dealings: Vec::new() }, coin, form: Form::Escrowed }
    }

    /// Whether it is a [waiver](Self::waiver).
    pub fn is_waiver(&self) -> bool {
        *self == Self::waiver(self.coin, self.draw.key)
    }
}

/// Whether `spend` is a [waiver](Ticket::waiver).
pub fn is_waiver(spend: &Spend) -> bool {
    spend.transaction().and_then(Ticket::claimed_by).is_some_and(|ticket| ticket.is_waiver())
}

/// If `spend` is a second key's draw: the address that must be void, and the waiver there.
pub fn waiver_before(spend: &Spend) -> Option<(Address, TxId)> {
    let Ticket { coin, form, .. } = Ticket::claimed_by(spend.transaction()?)?;
    let waiver = Ticket::waiver(coin, form.waived_key()?);
    let tx = waiver.transaction(spend.network).id(spend.network);
    Some((Address::of(&waiver.draw.key), tx.expect("a waiver has the shape of a draw")))
}
