//! A transaction of this wallet, as the arguments that any copy can build it from.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{
    Amount, Assembled, Coin, Input, NetworkId, Note, Origin, Paid, Proof, PublicKeys, Sealer,
    Steering, Trail, TxId,
};

use crate::keyring::Keyring;
use crate::payment::{Destination, Order};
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
    /// For each order, what became of its lines.
    paid: Vec<Vec<Paid>>,
}

impl Built {
    /// The `coins` are the plan's inputs, and may be bare.
    pub fn new(plan: Plan, coins: &[Coin], keys: &Keyring) -> Result<Built, WalletError> {
        // What we built once builds again, unless a later release changed the rules.
        Self::try_new(plan, coins, keys).ok_or(WalletError::NewerFormat)
    }

    fn try_new(plan: Plan, coins: &[Coin], keys: &Keyring) -> Option<Built> {
        let payees = plan.payees(keys.network);
        let payment =
            keys.view.pay_steered(keys.network, coins, &payees, &plan.entropy, &plan.steering);
        let thistle_money::Payment { assembled, paid } = payment.ok()?;
        let mut rest = paid.into_iter();
        let lines = |order: &Order| rest.by_ref().take(order.lines.len()).collect();
        let paid = plan.orders.iter().map(lines).collect();
        let change = rest.map(|paid| match paid {
            Paid::Own(coin) => Some(coin),
            _ => None,
        });
        Some(Built { change: change.collect::<Option<_>>()?, plan, assembled, paid })
    }

    pub fn id(&self) -> TxId {
        self.assembled.id()
    }

    /// Each order, with what became of its lines.
    pub fn orders(&self) -> impl Iterator<Item = (&Order, &[Paid])> {
        self.plan.orders.iter().zip(self.paid.iter().map(Vec::as_slice))
    }

    /// The receipt of the order at this position.
    pub fn receipt(&self, position: usize) -> Receipt {
        let indices = Vec::from_iter(self.paid[position].iter().map(|paid| input_of(paid).index));
        self.plan.orders[position].receipt(&self.assembled, &indices)
    }

    /// A sealer for each address that it pays, unless those are over `most`.
    pub fn sealers(&self, most: usize) -> Vec<(&PublicKeys, &Sealer)> {
        let (mut notes, mut seen) = (self.notes(), BTreeSet::new());
        notes.retain(|(_, to, ..)| seen.insert(*to));
        notes.into_iter().filter(|_| seen.len() <= most).map(|(_, to, _, it)| (to, it)).collect()
    }

    /// Each note with its sealer, after the positions of its order and its line, and its payee.
    pub fn notes(&self) -> Vec<((usize, usize), &PublicKeys, &Note, &Sealer)> {
        let mut notes = Vec::new();
        for (position, (order, paid)) in self.orders().enumerate() {
            for (at, (line, paid)) in order.lines.iter().zip(paid).enumerate() {
                if let (Destination::Wallet(to), Paid::Wallet { note, sealer, .. }) =
                    (&line.to, paid)
                {
                    notes.push(((position, at), to, &**note, sealer));
                }
            }
        }
        notes
    }
}

/// Enough of a spent coin to rebuild its transaction, which is all that the log keeps.
pub(crate) fn bare_coin(input: Input) -> Coin {
    let origin = Origin { summary: None, proof: Proof(Vec::new()), trail: Trail::default() };
    Coin { input, origin, tweak: Hash([0; 32]), address_number: 0 }
}

pub(crate) fn input_of(paid: &Paid) -> Input {
    match paid {
        Paid::Wallet { input, .. } | Paid::Key(input, _) => *input,
        Paid::Own(coin) => coin.input,
    }
}
