//! How a ticket gets away from a draw key whose signature liars may hold.
//!
//! The key signs a *waiver*: a draw of nothing, which members record and never mark. No draw is saved
//! beside it. If none was saved before it either, the key is *void*, and the ticket's second key may draw.
//! If just one may have been, the second key may *pardon* that one instead. It follows from the first, and has no
//! successor, so its one saved spend decides which draw is opened.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash};
use thistle_money::{Address, Input, NetworkId, Spend, TxId};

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

    /// What the second key signs to have this draw of a first key opened, although that is waived.
    pub fn pardon(&self, network: NetworkId) -> Option<Self> {
        let (first, tx) = (self.draw.key, self.transaction(network).id(network).ok()?);
        let draw = Draw { key: first.tweaked(&tweak(&first))?, dealings: Vec::new() };
        let pardon = Self { draw, coin: self.coin, form: Form::Pardon(first, tx) };
        matches!(self.form, Form::Apart | Form::Escrowed).then_some(pardon)
    }
}

/// Whether `spend` is a [waiver](Ticket::waiver).
pub fn is_waiver(spend: &Spend) -> bool {
    spend.transaction().and_then(Ticket::claimed_by).is_some_and(|ticket| ticket.is_waiver())
}

/// What a second key's spend rests on: the first key can save nothing more, and has saved nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waived {
    /// The first key's.
    pub address: Address,
    /// The waiver there.
    pub tx: TxId,
    /// The one draw that may have been saved.
    pub but: Option<TxId>,
}

impl Waived {
    fn new(network: NetworkId, coin: Input, first: PublicKey, but: Option<TxId>) -> Self {
        let tx = Ticket::waiver(coin, first).transaction(network).id(network);
        Self {
            address: Address::of(&first),
            tx: tx.expect("a waiver has the shape of a draw"),
            but,
        }
    }

    /// If `spend` is a second key's.
    pub fn before(spend: &Spend) -> Option<Self> {
        let Ticket { coin, form, .. } = Ticket::claimed_by(spend.transaction()?)?;
        Some(Self::new(spend.network, coin, form.waived_key()?, form.pardoned()))
    }
}

/// Asks the second key's group to check the first key before anything is signed. Liars that help
/// such a check once need not help again, and the second key has only one try.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plea {
    /// What the ticket has destroyed.
    pub coin: Input,
    /// The key that the ticket names.
    pub first: PublicKey,
    pub(crate) second: PublicKey,
    but: Option<TxId>,
    /// Members remember few pleas of one key, so only its owner may make them.
    signature: Signature,
}

impl Plea {
    /// That the key of `first` has saved no draw `but` this one.
    pub fn new(network: NetworkId, coin: Input, first: &SecretKey, but: Option<TxId>) -> Self {
        let signature = first.sign(&Self::digest(network, coin, but));
        Self { coin, first: first.public(), second: second_secret(first).public(), but, signature }
    }

    fn digest(network: NetworkId, coin: Input, but: Option<TxId>) -> Hash {
        hash("thistle/draw/plea", &(network, coin, but))
    }

    /// What it says, if the first key has signed that.
    pub fn claim(&self, network: NetworkId) -> Option<Waived> {
        let &Self { coin, first, but, signature, .. } = self;
        let is_signed = first.verify(&Self::digest(network, coin, but), &signature);
        is_signed.then(|| Waived::new(network, coin, first, but))
    }
}
