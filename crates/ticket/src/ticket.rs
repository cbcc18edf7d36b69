//! The ticket that destroys the price, the record of its draw, and the rules by which a group takes that.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{
    Amount, Effect, Input, NetworkId, OneTimeKey, Origin, SpendError, Transaction,
};
use thistle_overlay::{Group, Quorum};

use crate::{Dealing, Draw};

/// Where a ticket's draw is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Form {
    /// By a digest in the ticket, as in release 0.1.0. Its group can neither check nor open it.
    Digest,
    /// In a record of its own that holds no money, at a key that the ticket names.
    Apart,
}

/// A draw, and the coin that pays for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// What is bought.
    pub draw: Draw,
    /// It was paid to the node key.
    pub coin: Input,
    /// Where the draw is fixed.
    pub form: Form,
}

/// The key that signs the draw of a node's ticket.
pub fn draw_secret(node: &SecretKey) -> SecretKey {
    SecretKey::from_seed(&node.derive("thistle/draw/key", &()).0)
}

/// The one transaction that a node key signs. Nothing in it can go stale.
pub fn payment(coin: Input, draw_key: &PublicKey) -> Transaction {
    Transaction {
        inputs: vec![coin],
        effect: Effect::Ticket(hash("thistle/draw/ticket/2", draw_key)),
    }
}

/// Stands for a draw, given the digests that its dealers signed.
pub(crate) fn draw_digest(dealings: impl Iterator<Item = Hash>) -> Hash {
    hash("thistle/draw/ticket/1", &dealings.collect::<Vec<_>>())
}

/// With the coin in it, an admission cannot name another than the one that its group checked.
pub(crate) fn record_digest(coin: Input, draw: Hash) -> Hash {
    hash("thistle/draw/record", &(coin, draw))
}

impl Ticket {
    /// The transaction that fixes the draw, for the draw's key to sign.
    pub fn transaction(&self, network: NetworkId) -> Transaction {
        let Draw { key, dealings } = &self.draw;
        let digest = draw_digest(dealings.iter().map(|dealing| dealing.digest(network, key)));
        let (input, effect) = match self.form {
            Form::Digest => (self.coin, Effect::Ticket(digest)),
            Form::Apart => (
                Input::of_draw(OneTimeKey(*key), self.coin.key),
                Effect::Draw(record_digest(self.coin, digest), self.bytes()),
            ),
        };
        Transaction { inputs: vec![input], effect }
    }

    /// The witness of a draw that is kept [`Form::Apart`]: its parent is the [`payment`].
    pub fn draw_origin(&self) -> Result<Origin, SpendError> {
        Ok(Origin::of_draw(payment(self.coin, &self.draw.key).summary()?))
    }

    pub(crate) fn bytes(&self) -> Box<[u8]> {
        let contents = (self.coin, &self.draw.dealings);
        borsh::to_vec(&contents).expect("encoding into memory cannot fail").into()
    }

    /// The ticket whose draw `transaction` fixes, if its coin is worth the price and it holds the very
    /// draw that it commits to. The dealers' signatures are left to
    /// [`Admission::verify`](crate::Admission::verify).
    pub fn of(
        transaction: &Transaction,
        network: NetworkId,
        quorum: Quorum,
        price: Amount,
    ) -> Option<Self> {
        let (Effect::Draw(_, bytes), [input]) = (&transaction.effect, &transaction.inputs[..])
        else {
            return None;
        };
        let (coin, dealings): (Input, _) = borsh::from_slice(bytes).ok()?;
        let ticket = Self { draw: Draw { key: input.key.0, dealings }, coin, form: Form::Apart };
        let is_sound = coin.amount >= price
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
    /// have known the position before fixing the draw.
    pub fn is_fair(&self, group: &Group, quorum: Quorum) -> bool {
        self.dealers_in(group) >= quorum.witnesses()
    }

    /// Whether it is fair in `group`, and `group` can open it with `f` members faulty.
    pub fn is_fresh(&self, group: &Group, quorum: Quorum) -> bool {
        self.stays_fresh(group, quorum, 0)
    }

    /// Whether it is still fresh after any `departures` members have left `group`.
    pub fn stays_fresh(&self, group: &Group, quorum: Quorum, departures: usize) -> bool {
        let can_open = |dealing: &Dealing| {
            group.count(|key| dealing.index_of(key).is_some()) >= quorum.majority() + departures
        };
        self.dealers_in(group) >= quorum.witnesses() + departures
            && self.dealings.iter().all(can_open)
    }

    fn dealers_in(&self, group: &Group) -> usize {
        group.count(|key| self.dealings.iter().any(|dealing| dealing.dealer == *key))
    }
}
