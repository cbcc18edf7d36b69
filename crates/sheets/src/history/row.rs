//! One payment of a history.

use jiff::Timestamp;
use serde::Serialize;
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_wallet::{Entry, Kind, OpenOrder, Payee, Recipient, Waiting};

use crate::inert;

/// A payment in or out.
#[derive(Serialize)]
pub(super) struct Row {
    /// An order that is under way has no number, and no key.
    pub sequence: Option<u64>,
    /// In UTC, to the second.
    pub time: String,
    /// `received`, `sent`, `lost` or `waiting`.
    pub kind: &'static str,
    /// How much.
    pub amount: Amount,
    /// The recipient: one of our own addresses, if the payment came in.
    pub address: Option<WalletAddress>,
    /// The payer's words.
    pub memo: String,
    /// The id that it was sent under.
    pub id: Option<String>,
    pub key: Option<OneTimeKey>,
    pub transaction: Option<TxId>,
    /// The id of the payout that this was a row of.
    pub payout: Option<String>,
    /// The names that the contacts give, or gave, to the address that was paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// What to pass as `after` to go on from here. Only a list that was asked for so has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<u64>,
    /// It waits for its refusal to be recorded.
    #[serde(skip)]
    pub is_being_refused: bool,
}

pub(super) fn time_of(unix_ms: u64) -> String {
    let seconds = i64::try_from(unix_ms / 1000).unwrap_or(i64::MAX);
    Timestamp::from_second(seconds).unwrap_or(Timestamp::MAX).to_string()
}

impl Row {
    /// `own_address` is the one that was paid, if the payment came in.
    pub fn of(entry: Entry, own_address: Option<WalletAddress>, cursor: Option<u64>) -> Row {
        let (kind, address, id, transaction) = match entry.kind {
            Kind::Received { .. } => ("received", own_address, None, None),
            Kind::Sent { transaction, to, id } => ("sent", to, id, Some(transaction)),
            Kind::Lost => ("lost", None, None, None),
        };
        Row {
            sequence: Some(entry.sequence),
            time: time_of(entry.unix_ms),
            kind,
            amount: entry.amount,
            address,
            memo: entry.memo,
            id,
            key: Some(entry.key),
            transaction,
            payout: None,
            contact: None,
            cursor,
            is_being_refused: false,
        }
    }

    pub fn waiting(order: &OpenOrder, recipient: &Recipient) -> Row {
        Row {
            sequence: None,
            time: time_of(order.unix_ms),
            kind: "waiting",
            amount: recipient.amount,
            address: match recipient.payee {
                Payee::Address(address) => Some(address),
                Payee::Key(_) => None,
            },
            memo: recipient.memo.clone(),
            id: Some(order.id.clone()).filter(|id| !id.is_empty()),
            key: None,
            transaction: None,
            payout: None,
            contact: None,
            cursor: None,
            is_being_refused: order.waiting == Waiting::Refusal,
        }
    }

    pub fn cells(&self) -> [String; 11] {
        fn shown(value: Option<impl ToString>) -> String {
            value.map(|it| it.to_string()).unwrap_or_default()
        }
        [
            shown(self.sequence),
            self.time.clone(),
            self.kind.to_owned(),
            self.amount.to_string(),
            shown(self.address),
            inert(&self.memo),
            shown(self.id.as_deref().map(inert)),
            shown(self.key),
            shown(self.transaction),
            shown(self.payout.as_deref().map(inert)),
            shown(self.contact.as_deref().map(inert)),
        ]
    }
}
