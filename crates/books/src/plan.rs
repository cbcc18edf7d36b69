//! A transaction of this wallet, as the arguments that any copy can build it from.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{
    Amount, Assembled, Coin, Draft, Input, NetworkId, Note, Origin, Paid, PaidKeys, Proof,
    PublicKeys, Sealer, Source, Steering, Trail, TxId, ViewKeys,
};

use crate::keyring::Keyring;
use crate::payment::{Destination, Line, Order};
use crate::{Receipt, WalletError};

/// The arguments from which any copy of the wallet builds the same transaction and notes.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Fresh for each attempt, so it also names the intent.
    pub entropy: Hash,
    pub unix_ms: u64,
    pub inputs: Vec<Input>,
    pub orders: Vec<Order>,
    pub change: Vec<Amount>,
    pub steering: Steering,
}

impl Plan {
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.orders.iter().filter_map(|order| order.id.as_deref())
    }

    pub fn change_units(&self) -> u64 {
        self.change.iter().map(|amount| amount.0).sum()
    }

    pub(crate) fn keys(&self, view: &ViewKeys, network: NetworkId) -> Option<PaidKeys> {
        let source = Source::Lead(self.inputs.first()?.key);
        view.paid_keys(network, source, &self.payees(network), &self.entropy, &self.steering).ok()
    }

    /// The lines of each order, and then the change.
    pub fn payees(&self, network: NetworkId) -> Vec<thistle_money::Payee> {
        let lines = self.orders.iter().flat_map(|order| &order.lines);
        let change = self.change.iter().copied().map(thistle_money::Payee::Own);
        lines.map(|line| line.payee(network)).chain(change).collect()
    }
}

/// A plan of version 1 has no counters. In its place of the inputs, of which there is always one, a
/// later plan has an empty list and its counters. So whatever holds a plan keeps its own encoding.
impl BorshSerialize for Plan {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.entropy, self.unix_ms).serialize(writer)?;
        if let Some(counters) = self.steering.to_bytes() {
            (Vec::<Input>::new(), counters).serialize(writer)?;
        }
        (&self.inputs, &self.orders, &self.change).serialize(writer)
    }
}

impl BorshDeserialize for Plan {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (entropy, unix_ms, mut inputs): (_, _, Vec<Input>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut steering = Steering::Version1;
        if inputs.is_empty() {
            let counters: Vec<u8>;
            (counters, inputs) = BorshDeserialize::deserialize_reader(reader)?;
            steering = Steering::from_bytes(&counters);
        }
        let (orders, change) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Plan { entropy, unix_ms, inputs, orders, change, steering })
    }
}

/// A plan with its keys derived.
pub struct Built {
    pub plan: Plan,
    pub assembled: Assembled,
    pub change: Vec<Coin>,
    draft: Draft,
    /// With the notes, which only a copy that tells the recipients needs.
    paid: OnceCell<Vec<Paid>>,
}

impl Built {
    /// The `coins` are the plan's inputs, and may be bare.
    pub fn new(plan: Plan, coins: &[Coin], keys: &Keyring) -> Result<Built, WalletError> {
        let paid = plan.keys(&keys.view, keys.network);
        Self::with_keys(plan, coins, paid)
    }

    pub(crate) fn with_keys(
        plan: Plan,
        coins: &[Coin],
        paid: Option<PaidKeys>,
    ) -> Result<Built, WalletError> {
        // What we built once builds again, unless a later release changed the rules.
        let draft = paid.and_then(|it| it.draft(coins).ok()).ok_or(WalletError::NewerFormat)?;
        let (assembled, change) = (draft.assembled.clone(), draft.change());
        Ok(Built { plan, assembled, change, draft, paid: OnceCell::new() })
    }

    pub fn id(&self) -> TxId {
        self.assembled.id()
    }

    /// Each line after the positions of its order and of itself, in the order of the payees.
    fn lines(&self) -> impl Iterator<Item = ((usize, usize), &Line)> {
        let orders = self.plan.orders.iter().enumerate();
        orders.flat_map(|(position, order)| {
            (0..).zip(&order.lines).map(move |(at, line)| ((position, at), line))
        })
    }

    /// Each line with its order, its coin, and the secret that proves a payment to a wallet.
    pub fn outputs(&self) -> impl Iterator<Item = (&Order, &Line, Input, Option<Hash>)> {
        self.lines().enumerate().map(|(payee, ((position, _), line))| {
            let (output, secret) = self.draft.output(payee);
            (&self.plan.orders[position], line, output, secret)
        })
    }

    /// The receipt of the order at this position.
    pub fn receipt(&self, position: usize) -> Receipt {
        let (before, order) = (&self.plan.orders[..position], &self.plan.orders[position]);
        let first = before.iter().map(|it| it.lines.len()).sum();
        let payees = (first..).take(order.lines.len());
        order.receipt(
            &self.assembled,
            &Vec::from_iter(payees.map(|it| self.draft.output(it).0.index)),
        )
    }

    /// A sealer for each address that it pays, unless those are over `most`.
    pub fn sealers(&self, most: usize) -> Vec<(&PublicKeys, &Sealer)> {
        let (mut notes, mut seen) = (self.notes(), BTreeSet::new());
        notes.retain(|(_, to, ..)| seen.insert(*to));
        notes.into_iter().filter(|_| seen.len() <= most).map(|(_, to, _, it)| (to, it)).collect()
    }

    /// Each note with its sealer, after the positions of its order and its line, and its payee.
    pub fn notes(&self) -> Vec<((usize, usize), &PublicKeys, &Note, &Sealer)> {
        let lines = self.lines().zip(self.paid.get_or_init(|| self.draft.paid()));
        let notes = lines.filter_map(|((place, line), paid)| match (&line.to, paid) {
            (Destination::Wallet(to), Paid::Wallet { note, sealer, .. }) => {
                Some((place, to, &**note, sealer))
            }
            _ => None,
        });
        notes.collect()
    }
}

/// Enough of a spent coin to rebuild its transaction, which is all that the log keeps.
pub(crate) fn bare_coin(input: Input) -> Coin {
    let origin = Origin { summary: None, proof: Proof(Vec::new()), trail: Trail::default() };
    Coin { input, origin, tweak: Hash([0; 32]), address_number: 0 }
}
