//! A transaction of this wallet, from before it is signed until it is archived.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use thistle_client::Inbox;
use thistle_crypto::Hash;
use thistle_money::{
    Amount, Assembled, Coin, Input, MAX_INPUTS, MAX_OUTPUTS, NOTE_BYTES, NetworkId, Note,
    OneTimeKey, Origin, Paid, Proof, PublicKeys, Steering, Trail, Transaction, TxId,
};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;

use crate::WalletError;
use crate::keyring::Keyring;
use crate::payment::{Destination, Order};

/// An origin fits in a note, but for its trail. The rest is the input, listed twice, a tweak and a
/// generation.
const MAX_COIN_BYTES: usize = NOTE_BYTES + 448;
/// What a slot has left for orders, beside the largest coins, a counter for each output and all the change.
pub(crate) const MAX_ORDERS_BYTES: usize =
    MAX_SLOT_VALUE_BYTES - MAX_INPUTS * MAX_COIN_BYTES - MAX_OUTPUTS - 1024;

/// An inbox's key takes a curve multiplication. From this many, they are worth other threads.
const PARALLEL_FROM_LINES: usize = 64;

/// The arguments from which any copy of the wallet builds the same transaction and notes.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    /// Fresh for each attempt, so it also names the intent.
    pub entropy: Hash,
    pub unix_ms: u64,
    pub inputs: Vec<Input>,
    pub orders: Vec<Order>,
    pub change: Vec<Amount>,
    pub steering: Steering,
}

impl Plan {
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

/// A plan, and the slots that must all be decided for it before it is signed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Intent {
    pub plan: Plan,
    /// One for each input.
    pub coins: Vec<Coin>,
    /// One for each coin, then one for each order that has an id.
    pub generations: Vec<u32>,
}

impl Intent {
    /// Each id, and the generation of its slot.
    pub fn ids(&self) -> impl Iterator<Item = (&str, u32)> {
        let ids = self.plan.orders.iter().filter_map(|order| order.id.as_deref());
        ids.zip(self.generations.iter().skip(self.coins.len()).copied())
    }
}

/// What the slot of a coin or an id holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum SlotValue {
    /// Decided by a copy that needs an intent dead, and could not find it to finish it.
    Void,
    /// In the slot of the first coin.
    Intent(Intent),
    /// In every other slot.
    Pointer(Pointer),
    /// In the slot of an id: no order made so far may be paid. The nonce tells refusals apart.
    Refused { nonce: [u8; 16] },
    /// In the slot of an id: no order may ever be paid.
    Closed,
}

/// Leads to an intent, or to its transaction once the first coin's slot has been dropped.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pointer {
    pub entropy: Hash,
    pub transaction: TxId,
    pub lead_address_number: u32,
    pub lead_tweak: Hash,
    pub lead_generation: u32,
    /// In the slot of an id: the order's digest, and the indices of its outputs.
    pub order: Option<(Hash, Vec<u32>)>,
}

/// A transaction that will be signed, or has been.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Transfer {
    Planned(Plan),
    /// Found in a spend. Only the archive can tell whom it paid.
    Seen(Transaction),
}

/// A transfer with its keys derived.
pub(crate) struct Built {
    pub transfer: Transfer,
    pub assembled: Assembled,
    pub change: Vec<Coin>,
    /// One for each line of each order.
    paid: Vec<Paid>,
}

impl Built {
    /// The `coins`, if we have them, only pass on hints for walks to genesis.
    pub fn new(transfer: Transfer, coins: &[Coin], keys: &Keyring) -> Result<Built, WalletError> {
        // What we built once builds again, unless a later release changed the rules.
        Self::try_new(transfer, coins, keys).ok_or(WalletError::NewerFormat)
    }

    fn try_new(transfer: Transfer, coins: &[Coin], keys: &Keyring) -> Option<Built> {
        let plan = match &transfer {
            Transfer::Planned(plan) => plan,
            Transfer::Seen(transaction) => {
                let assembled = transaction.clone().assemble(keys.network).ok()?;
                let change = keys.view.own_coins(&assembled);
                return Some(Built { transfer, assembled, change, paid: Vec::new() });
            }
        };
        let payees = plan.payees(keys.network);
        let bare: Vec<_> = plan.inputs.iter().copied().map(bare_coin).collect();
        let coins = if coins.is_empty() { &bare } else { coins };
        let payment =
            keys.view.pay_steered(keys.network, coins, &payees, &plan.entropy, &plan.steering);
        let thistle_money::Payment { assembled, mut paid } = payment.ok()?;
        let own = paid.split_off(payees.len() - plan.change.len());
        let change = own.into_iter().map(|paid| match paid {
            Paid::Own(coin) => Some(coin),
            _ => None,
        });
        Some(Built { change: change.collect::<Option<_>>()?, transfer, assembled, paid })
    }

    pub fn id(&self) -> TxId {
        self.assembled.id()
    }

    pub fn inputs(&self) -> &[Input] {
        &self.assembled.transaction().inputs
    }

    pub fn plan(&self) -> Option<&Plan> {
        match &self.transfer {
            Transfer::Planned(plan) => Some(plan),
            Transfer::Seen(_) => None,
        }
    }

    /// Each order, with what became of its lines.
    pub fn orders(&self) -> impl Iterator<Item = (&Order, &[Paid])> {
        let mut rest = &self.paid[..];
        self.plan().into_iter().flat_map(|plan| &plan.orders).map(move |order| {
            let paid;
            (paid, rest) = rest.split_at(order.lines.len());
            (order, paid)
        })
    }

    pub fn ids(&self) -> Vec<&String> {
        self.orders().filter_map(|(order, _)| order.id.as_ref()).collect()
    }

    /// Each note, and the inbox that it goes to.
    pub fn notes(&self, network: NetworkId) -> Vec<(Inbox, &Note)> {
        let lines = self.orders().flat_map(|(order, paid)| order.lines.iter().zip(paid));
        let notes = lines.filter_map(|(line, paid)| match (&line.to, paid) {
            (Destination::Wallet(to), Paid::Wallet { note, .. }) => Some((to, &**note)),
            _ => None,
        });
        let address = |(to, note): (&PublicKeys, _)| (Inbox::of(&to.address(network)), note);
        if self.paid.len() < PARALLEL_FROM_LINES {
            return notes.map(address).collect();
        }
        notes.collect::<Vec<_>>().into_par_iter().map(address).collect()
    }

    /// The outputs that leave the wallet.
    pub fn foreign_outputs(&self) -> impl Iterator<Item = Input> {
        let is_change = |key: OneTimeKey| self.change.iter().any(|coin| coin.input.key == key);
        let outputs = (0..).zip(self.assembled.transaction().outputs());
        outputs
            .filter(move |(_, output)| !is_change(output.key))
            .map(|(index, output)| output.as_input(self.assembled.source(), index))
    }
}

/// Enough of a spent coin to rebuild its transaction, which is all that the archive keeps.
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

pub(crate) fn indices_of(paid: &[Paid]) -> Vec<u32> {
    paid.iter().map(|paid| input_of(paid).index).collect()
}
