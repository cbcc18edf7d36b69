//! What a caller asks for and gets back, and the form in which a request is stored.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{
    Amount, Assembled, Input, MAX_MEMO_BYTES, NetworkId, OneTimeKey, Origin, Output, PublicKeys,
    TxId, WalletAddress,
};

use crate::InvalidPayment;

/// The most recipients of one payment. The rest of a transaction's outputs are kept for change.
pub const MAX_RECIPIENTS: usize = 1000;
/// The longest idempotency key.
pub const MAX_ID_BYTES: usize = 128;

/// A request to pay. All its recipients are paid by one transaction, or none is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The idempotency key. It pays once, across every copy of the wallet and for ever.
    pub id: Option<String>,
    /// Who gets what.
    pub recipients: Vec<Recipient>,
}

/// One output of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// Who is paid.
    pub payee: Payee,
    /// What they get.
    pub amount: Amount,
    /// Kept in the history, and shown to a recipient that has an address.
    pub memo: String,
}

/// Where money can be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payee {
    /// A wallet, which is told by a note.
    Address(WalletAddress),
    /// A bare key, whose owner needs the [`Receipt`] to spend it.
    Key(OneTimeKey),
}

/// A payment whose spends are saved, and whose notes are in their inboxes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The transaction that paid. It may hold other payments too.
    pub transaction: TxId,
    /// The id had already paid, so this call moved no money.
    pub repeated: bool,
    /// One for each recipient, in order.
    pub outputs: Vec<Input>,
    /// One for each [`Payee::Key`], in order.
    pub origins: Vec<Origin>,
}

impl Payment {
    /// One recipient, with no id and no memo.
    pub fn to(address: WalletAddress, amount: Amount) -> Payment {
        let recipient = Recipient { payee: Payee::Address(address), amount, memo: String::new() };
        Payment { id: None, recipients: vec![recipient] }
    }
}

impl Recipient {
    /// Whether this could be paid on `network`.
    pub fn check(&self, network: NetworkId) -> Result<(), InvalidPayment> {
        self.line(network).map(drop)
    }

    pub fn line(&self, network: NetworkId) -> Result<Line, InvalidPayment> {
        if self.amount == Amount::ZERO {
            return Err(InvalidPayment::ZeroAmount);
        }
        if self.memo.len() > MAX_MEMO_BYTES {
            return Err(InvalidPayment::Memo);
        }
        let to = match self.payee {
            Payee::Address(address) => {
                Destination::Wallet(address.keys_on(network).map_err(InvalidPayment::Address)?)
            }
            Payee::Key(key) => Destination::Key(key),
        };
        Ok(Line { to, amount: self.amount, memo: self.memo.clone() })
    }
}

/// A checked [`Payment`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub id: Option<String>,
    pub lines: Vec<Line>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Line {
    pub to: Destination,
    pub amount: Amount,
    pub memo: String,
}

/// Bare keys, since decoding an address checks two curve points, which a long history would feel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Destination {
    Wallet(PublicKeys),
    Key(OneTimeKey),
}

impl Order {
    pub fn new(payment: &Payment, network: NetworkId) -> Result<Order, InvalidPayment> {
        if payment.id.as_ref().is_some_and(|id| !(1..=MAX_ID_BYTES).contains(&id.len())) {
            return Err(InvalidPayment::Id);
        }
        if !(1..=MAX_RECIPIENTS).contains(&payment.recipients.len()) {
            return Err(InvalidPayment::Size);
        }
        let lines = payment.recipients.iter().map(|recipient| recipient.line(network));
        let order = Order { id: payment.id.clone(), lines: lines.collect::<Result<_, _>>()? };
        Amount::checked_sum(order.amounts()).ok_or(InvalidPayment::Overflow)?;
        Ok(order)
    }

    fn amounts(&self) -> impl Iterator<Item = Amount> {
        self.lines.iter().map(|line| line.amount)
    }

    pub fn total(&self) -> u64 {
        self.amounts().map(|amount| amount.0).sum()
    }

    /// Tells a repeat from another payment under the same id.
    pub fn digest(&self) -> Hash {
        hash("thistle/order", &self.lines)
    }

    /// The receipt, given the index of each line's output.
    pub fn receipt(&self, assembled: &Assembled, indices: &[u32]) -> Receipt {
        let outputs = assembled.transaction().outputs();
        let mut receipt = Receipt {
            transaction: assembled.id(),
            repeated: false,
            outputs: vec![],
            origins: vec![],
        };
        for (line, &index) in self.lines.iter().zip(indices) {
            receipt.outputs.push(outputs[index as usize].as_input(assembled.source(), index));
            if let Destination::Key(_) = line.to {
                receipt.origins.extend(assembled.output(index).map(|(_, origin)| origin));
            }
        }
        receipt
    }

    /// Memos are left out, since someone who types a payment again may word it anew.
    pub fn terms(&self) -> Hash {
        let terms: Vec<_> = self.lines.iter().map(|line| (line.to, line.amount)).collect();
        hash("thistle/order-terms", &terms)
    }
}

impl Line {
    pub fn recipient(&self, network: NetworkId) -> Recipient {
        let payee = match self.to {
            Destination::Wallet(keys) => Payee::Address(keys.address(network)),
            Destination::Key(key) => Payee::Key(key),
        };
        Recipient { payee, amount: self.amount, memo: self.memo.clone() }
    }

    pub fn payee(&self, network: NetworkId) -> thistle_money::Payee {
        let amount = self.amount;
        match self.to {
            Destination::Wallet(keys) => thistle_money::Payee::Wallet {
                address: keys.address(network),
                amount,
                memo: self.memo.clone(),
            },
            Destination::Key(key) => thistle_money::Payee::Key(Output { key, amount }),
        }
    }
}
