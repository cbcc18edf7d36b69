//! The ticket that destroys the price, the record of its draw, and the rules by which a group takes that.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::{
    Amount, Effect, Input, NetworkId, OneTimeKey, Origin, SpendError, Transaction, TxId,
};
use thistle_overlay::{Group, Quorum};

use crate::{Dealing, Draw, waiver::is_second};

/// Where a ticket's draw is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Form {
    /// By a digest in the ticket, as in release 0.1.0. Its group can neither check nor open it.
    Digest,
    /// In a record of its own that holds no money, at a key that the ticket names. Releases 0.2.0 to 0.4.0
    /// sent it with no escrow, so liars may hold its signature.
    Apart,
    /// The same, but sent only through an escrow.
    Escrowed,
    /// That, at the [second key](crate::second_secret) of a ticket that names this one.
    Second(PublicKey),
    /// In place of that, a [pardon](Ticket::pardon) of this first key's draw.
    Pardon(PublicKey, TxId),
}

impl Form {
    /// The first key, if it is a second key that signs.
    pub fn waived_key(self) -> Option<PublicKey> {
        if let Self::Second(first) | Self::Pardon(first, _) = self { Some(first) } else { None }
    }

    /// The draw that it pardons.
    pub fn pardoned(self) -> Option<TxId> {
        if let Self::Pardon(_, draw) = self { Some(draw) } else { None }
    }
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
            _ => (
                Input::of_draw(OneTimeKey(*key), self.coin.key),
                Effect::Draw(record_digest(self.coin, digest), self.bytes()),
            ),
        };
        Transaction { inputs: vec![input], effect }
    }

    /// The witness of a draw that has its own record: its parent is the [`payment`].
    pub fn draw_origin(&self) -> Result<Origin, SpendError> {
        let named = self.form.waived_key().unwrap_or(self.draw.key);
        Ok(Origin::of_draw(payment(self.coin, &named).summary()?))
    }

    /// Earlier releases wrote no form, and marked no draw that had one.
    pub(crate) fn bytes(&self) -> Box<[u8]> {
        let contents = (self.coin, &self.draw.dealings);
        let bytes = match self.form {
            Form::Digest | Form::Apart => borsh::to_vec(&contents),
            form => borsh::to_vec(&(contents, form)),
        };
        bytes.expect("encoding into memory cannot fail").into()
    }

    /// What `transaction` holds, unchecked.
    pub(crate) fn claimed_by(transaction: &Transaction) -> Option<Self> {
        let (Effect::Draw(_, bytes), [input]) = (&transaction.effect, &transaction.inputs[..])
        else {
            return None;
        };
        let mut rest = &bytes[..];
        let (coin, dealings) = BorshDeserialize::deserialize(&mut rest).ok()?;
        let form = if rest.is_empty() { Form::Apart } else { borsh::from_slice(rest).ok()? };
        Some(Self { draw: Draw { key: input.key.0, dealings }, coin, form })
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
        let ticket = Self::claimed_by(transaction)?;
        let is_sound = ticket.coin.amount >= price
            && ticket.form.waived_key().is_none_or(|first| is_second(&ticket.draw.key, &first))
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
