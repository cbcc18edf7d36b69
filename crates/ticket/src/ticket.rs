//! The transaction that destroys the price, and the rules by which its group takes it.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, Effect, Input, NetworkId, Transaction};
use thistle_overlay::{Group, Quorum};

use crate::{Dealing, Draw, check_coin};

/// How a ticket's transaction holds its draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Form {
    /// Only a digest, as in release 0.1.0. Its group can neither check nor open the draw.
    Digest,
    /// All of it.
    Whole,
}

/// A draw, and the coin that pays for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// What is bought.
    pub draw: Draw,
    /// It was paid to the node key.
    pub coin: Input,
    /// How the transaction holds the draw.
    pub form: Form,
}

/// What a ticket commits to, given the digests that its dealers signed.
pub(crate) fn draw_digest(dealings: impl Iterator<Item = Hash>) -> Hash {
    hash("thistle/draw/ticket/1", &dealings.collect::<Vec<_>>())
}

impl Ticket {
    /// The transaction for the node key to sign.
    pub fn transaction(&self, network: NetworkId) -> Transaction {
        let Draw { node, dealings } = &self.draw;
        let digest = draw_digest(dealings.iter().map(|dealing| dealing.digest(network, node)));
        let effect = match self.form {
            Form::Digest => Effect::Ticket(digest),
            Form::Whole => Effect::Draw(digest, self.dealing_bytes()),
        };
        Transaction { inputs: vec![self.coin], effect }
    }

    pub(crate) fn dealing_bytes(&self) -> Box<[u8]> {
        borsh::to_vec(&self.draw.dealings).expect("encoding into memory cannot fail").into()
    }

    /// The ticket that `transaction` is, if it pays the price and holds the very draw that it
    /// commits to. The dealers' signatures are left to [`Admission::verify`](crate::Admission::verify).
    pub fn of(
        transaction: &Transaction,
        network: NetworkId,
        quorum: Quorum,
        price: Amount,
    ) -> Option<Self> {
        let (Effect::Draw(_, bytes), &[coin]) = (&transaction.effect, &transaction.inputs[..])
        else {
            return None;
        };
        let draw = Draw { node: coin.key.0, dealings: borsh::from_slice(bytes).ok()? };
        let ticket = Self { draw, coin, form: Form::Whole };
        let is_sound = check_coin(&coin, &coin.key.0, price).is_ok()
            && ticket.draw.has_shape(quorum)
            && ticket.transaction(network) == *transaction;
        is_sound.then_some(ticket)
    }
}

impl Draw {
    pub(crate) fn has_shape(&self, quorum: Quorum) -> bool {
        self.dealings.len() <= quorum.size()
            && self.dealings.iter().all(|dealing| dealing.has_shape(quorum))
    }

    /// Whether `group` has `f+1` of the dealers. One of them is then honest, so the joiner cannot
    /// have known the position before paying.
    pub fn is_fair(&self, group: &Group, quorum: Quorum) -> bool {
        group.count(|key| self.dealings.iter().any(|dealing| dealing.dealer == *key))
            >= quorum.witnesses()
    }

    /// Whether it is fair in `group`, and `group` can open it with `f` members faulty.
    pub fn is_fresh(&self, group: &Group, quorum: Quorum) -> bool {
        let can_open = |dealing: &Dealing| {
            group.count(|key| dealing.index_of(key).is_some()) >= quorum.majority()
        };
        self.is_fair(group, quorum) && self.dealings.iter().all(can_open)
    }
}
