//! What a page of the old archive is a list of. These encodings stay in the overlay for ever.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Inbox;
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Coin, Note, OneTimeKey, TxId, ViewKeys};

use super::invoices::Summary;
use crate::INVOICE_PREFIX;
use crate::history::Posting;
use crate::log::{Arrival, Income, TightArrival, TightPlan};
use crate::plan::Plan;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Settled(Arrival),
    Genesis(Arrival, Box<Coin>),
    /// One of the wallet's transactions, whose spends are saved.
    Sent {
        transaction: TxId,
        plan: Plan,
    },
    /// [`Item::Waiting`] without a date.
    Unsettled {
        address_number: u32,
        note: Box<Note>,
    },
    /// [`Item::Undelivered`] to a plain inbox.
    Unposted {
        inbox: PublicKey,
        note: Box<Note>,
    },
    /// So many addresses have been given out, beside the main one.
    Addresses(u32),
    Attachment(String, Vec<u8>),
    Steered(Arrival, Hash),
    /// A note to the wallet that is in no inbox, and may yet bring money.
    Waiting {
        address_number: u32,
        note: Box<Note>,
        since_unix_ms: u64,
    },
    Nonce(Hash),
    /// Its writer took this place for empty, and may have been wrong.
    Closed(u64),
    Leased(u64),
    /// The address that is named after this page's place has been given out.
    PlacedAddress,
    /// A page of the register of payouts.
    Register(Vec<u8>),
    Lifted {
        key: OneTimeKey,
        generation: u32,
    },
    /// [`Item::Sent`] in short.
    Planned(TightPlan),
    Received(TightArrival),
    ShortNonce([u8; 16]),
    /// Whom one output paid, of a transaction whose plan may be lost. With its order's digest, if that
    /// paid nobody else.
    Recalled(Box<Posting>, Option<Hash>),
    /// A note from the wallet that its inbox may not have.
    Undelivered(Letter),
    /// Its writer had seen every earlier place decided.
    WholeNonce([u8; 16]),
    Summary(Summary),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    pub inbox: Inbox,
    pub note: Box<Note>,
}

impl Item {
    /// Whether what it means depends on its page being decided: a value, an address, or an invoice's line.
    pub fn needs_its_place(&self, view: &ViewKeys) -> bool {
        matches!(self, Self::Attachment(..) | Self::PlacedAddress)
            || self.income().is_some_and(|it| it.arrival(view).memo.starts_with(INVOICE_PREFIX))
    }

    pub fn income(&self) -> Option<Income> {
        Some(match self {
            Self::Settled(arrival) => Income::Loose(arrival.clone()),
            Self::Genesis(arrival, coin) => Income::Genesis(arrival.clone(), coin.clone()),
            Self::Steered(arrival, tweak) => Income::Steered(arrival.clone(), *tweak),
            Self::Received(tight) => Income::Tight(tight.clone()),
            _ => return None,
        })
    }
}
