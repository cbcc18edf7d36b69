//! Transactions, their rules and their ids.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};

use crate::{Amount, NetworkId, OneTimeKey, SpendError, Subtree, TxId, tree::Tree};

/// The most inputs of a transaction. Spending one of its outputs takes a certificate for each.
pub const MAX_INPUTS: usize = 16;
/// The most outputs of a transaction. The first input's group keeps them all, at 40 bytes each.
pub const MAX_OUTPUTS: usize = 1024;

/// Who paid an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Source {
    /// The genesis output list.
    Genesis,
    /// The transaction whose first input (its *lead*) is this key. At most one is ever saved.
    ///
    /// Naming it this way, and not by id, gives a coin the same [`Input`] whichever of several
    /// conflicting transactions wins. So its owner can sign before knowing.
    Lead(OneTimeKey),
}

/// An output of an earlier transaction, as the transaction that spends it lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Input {
    /// The key that was paid, and must sign.
    pub key: OneTimeKey,
    /// The transaction that paid it.
    pub source: Source,
    /// Its place in that transaction's outputs.
    pub index: u32,
    /// What it was paid.
    pub amount: Amount,
}

/// Money paid to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Output {
    /// Who can spend it.
    pub key: OneTimeKey,
    /// Never zero.
    pub amount: Amount,
}

/// What a transaction does with its inputs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// Pays exactly their sum to 1 to [`MAX_OUTPUTS`] outputs.
    Pay(Vec<Output>),
    /// Destroys the single input, to buy the seat that this digest describes.
    Ticket(Hash),
    /// Moves no money: it fixes the draw of a ticket, by its digest and its bytes. Its one input is
    /// [`Input::of_draw`], so its parent is that ticket.
    Draw(Hash, Box<[u8]>),
}

/// A move of money. It takes effect once the settle of every input is saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// 1 to [`MAX_INPUTS`] coins with distinct keys.
    pub inputs: Vec<Input>,
    /// Where their value goes.
    pub effect: Effect,
}

/// An [`Effect`] with its outputs reduced to their root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The root of the outputs.
    Pay(Subtree),
    /// As in [`Effect::Ticket`].
    Ticket(Hash),
    /// See [`Outcome::of_draw`].
    Draw(Hash),
}

impl Outcome {
    /// What stands for the bytes of an [`Effect::Draw`].
    pub fn hash_draw(bytes: &[u8]) -> Hash {
        hash("thistle/draw/bytes", bytes)
    }

    /// The outcome of an [`Effect::Draw`], which can be found without its bytes.
    pub fn of_draw(digest: Hash, bytes_hash: Hash) -> Self {
        Self::Draw(hash("thistle/draw/outcome", &(digest, bytes_hash)))
    }
}

/// Enough of a transaction to compute its id and to find its spends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The input keys, in order.
    pub keys: Vec<OneTimeKey>,
    /// A digest of the whole input list: keys, sources, indices and amounts.
    pub inputs: Hash,
    /// Where the value goes.
    pub outcome: Outcome,
}

impl Input {
    /// The worthless input with which `key` signs the draw of the ticket that `payer` signed.
    pub fn of_draw(key: OneTimeKey, payer: OneTimeKey) -> Input {
        Input { key, source: Source::Lead(payer), index: 0, amount: Amount::ZERO }
    }

    /// Whether it has the form of [`Input::of_draw`].
    pub fn is_of_draw(&self) -> bool {
        matches!(self.source, Source::Lead(payer) if *self == Self::of_draw(self.key, payer))
    }

    /// The output that this claims to be.
    pub fn output(&self) -> Output {
        Output { key: self.key, amount: self.amount }
    }
}

impl Output {
    /// The input that spends this output, given where it was paid.
    pub fn as_input(&self, source: Source, index: u32) -> Input {
        Input { key: self.key, source, index, amount: self.amount }
    }
}

impl Transaction {
    /// The outputs. A ticket or a draw has none.
    pub fn outputs(&self) -> &[Output] {
        match &self.effect {
            Effect::Pay(outputs) => outputs,
            Effect::Ticket(_) | Effect::Draw(..) => &[],
        }
    }

    /// Checks the shape and the sums, and returns the id.
    pub fn id(&self, network: NetworkId) -> Result<TxId, SpendError> {
        Ok(self.summary()?.id(network))
    }

    /// Checks the shape and the sums, and returns the summary.
    pub fn summary(&self) -> Result<Summary, SpendError> {
        Ok(self.summary_and_tree()?.0)
    }

    pub(crate) fn summary_and_tree(&self) -> Result<(Summary, Option<Tree>), SpendError> {
        let (outcome, tree) = match &self.effect {
            Effect::Pay(outputs) => {
                let tree = Tree::new(outputs, MAX_OUTPUTS)?;
                (Outcome::Pay(tree.root), Some(tree))
            }
            Effect::Ticket(seat) => (Outcome::Ticket(*seat), None),
            Effect::Draw(digest, bytes) => {
                (Outcome::of_draw(*digest, Outcome::hash_draw(bytes)), None)
            }
        };
        Ok((Summary::new(&self.inputs, outcome)?, tree))
    }
}

impl Summary {
    /// Checks that `inputs` are well formed and worth exactly what `outcome` pays.
    pub fn new(inputs: &[Input], outcome: Outcome) -> Result<Summary, SpendError> {
        let keys: Vec<OneTimeKey> = inputs.iter().map(|input| input.key).collect();
        check_input_keys(&keys)?;
        let is_draw = matches!(outcome, Outcome::Draw(_));
        if is_draw && !matches!(inputs, [input] if input.is_of_draw()) {
            return Err(SpendError::DrawInput);
        }
        if !is_draw && inputs.iter().any(|input| input.amount == Amount::ZERO) {
            return Err(SpendError::ZeroAmount);
        }
        let sum = Amount::checked_sum(inputs.iter().map(|input| input.amount))
            .ok_or(SpendError::Overflow)?;
        match outcome {
            Outcome::Pay(root) if root.sum != sum => {
                Err(SpendError::Unbalanced { inputs: sum, outputs: root.sum })
            }
            Outcome::Ticket(_) if inputs.len() != 1 => Err(SpendError::TicketInputs),
            _ => Ok(Summary { keys, inputs: hash("thistle/inputs", inputs), outcome }),
        }
    }

    /// The transaction's id on `network`.
    pub fn id(&self, network: NetworkId) -> TxId {
        TxId(hash("thistle/transaction/1", &(network, self)))
    }
}

pub(crate) fn check_input_keys(keys: &[OneTimeKey]) -> Result<(), SpendError> {
    if !(1..=MAX_INPUTS).contains(&keys.len()) {
        return Err(SpendError::InputCount);
    }
    if (1..keys.len()).any(|position| keys[..position].contains(&keys[position])) {
        return Err(SpendError::RepeatedInput);
    }
    Ok(())
}
