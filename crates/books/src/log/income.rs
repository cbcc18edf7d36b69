//! How the log says that a payment has come in.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Coin, Input, NoteVersion, Origin, Received, ViewKeys};

use super::tight::{TightArrival, TightCoin};
use crate::history::{Cause, Posting};
use crate::keyring::Keyring;
use crate::plan::bare_coin;
use crate::{INVOICE_PREFIX, WalletError};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    pub unix_ms: u64,
    pub output: Input,
    pub address_number: u32,
    pub memo: String,
}

impl Arrival {
    pub fn of(paid: &Coin, memo: String, unix_ms: u64) -> Self {
        Self { unix_ms, output: paid.input, address_number: paid.address_number, memo }
    }

    pub fn posting(&self) -> Posting {
        let cause = Cause::Received { address_number: self.address_number };
        Posting { unix_ms: self.unix_ms, output: self.output, memo: self.memo.clone(), cause }
    }
}

/// What leads from the seed to the coin that a final payment brought.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Income {
    /// [`Income::Steered`] in short.
    Tight(TightArrival),
    /// By a note of version 2, whose collection follows from the paid key's tweak.
    Steered(Arrival, Hash),
    /// By a note of version 1, which binds no memo. Its collection follows from the output.
    Loose(Arrival),
    Genesis(Arrival, Box<Coin>),
    /// By a note of version 3, whose key is the coin.
    Direct(TightCoin),
}

impl Income {
    pub fn new(arrival: Arrival, received: &Received, view: &ViewKeys) -> Self {
        let tweak = received.coin.tweak;
        match (&received.parents, received.version) {
            (None, _) => Self::Genesis(arrival, Box::new(received.coin.clone())),
            (Some(_), NoteVersion::One) => Self::Loose(arrival),
            (Some(_), NoteVersion::Two) => TightArrival::new(&arrival, tweak, view)
                .map_or(Self::Steered(arrival, tweak), Self::Tight),
            (Some(_), NoteVersion::Three) => {
                Self::Direct(TightCoin::new(&received.coin, arrival.memo, arrival.unix_ms))
            }
        }
    }

    /// Whether it is of this release, and for no invoice.
    pub fn is_plain(&self) -> bool {
        matches!(self, Self::Direct(tight) if !tight.memo.0.starts_with(INVOICE_PREFIX))
    }

    pub fn arrival(&self, view: &ViewKeys) -> Arrival {
        match self {
            Self::Tight(tight) => tight.arrival(view),
            Self::Direct(coin) => coin.arrival(),
            Self::Steered(it, _) | Self::Loose(it) | Self::Genesis(it, _) => it.clone(),
        }
    }

    /// The coin that the wallet has from it, given its [arrival](Self::arrival).
    pub fn coin(&self, arrival: &Arrival, keys: &Keyring) -> Result<Coin, WalletError> {
        let address_number = arrival.address_number;
        let (tweak, version) = match self {
            Self::Genesis(_, coin) => return Ok(Coin::clone(coin)),
            Self::Direct(TightCoin { tweak, origin, .. }) => {
                let (input, origin) = (arrival.output, Origin::clone(origin));
                return Ok(Coin { input, origin, tweak: *tweak, address_number });
            }
            Self::Tight(TightArrival { tweak, .. }) | Self::Steered(_, tweak) => {
                (*tweak, NoteVersion::Two)
            }
            Self::Loose(_) => (Hash::default(), NoteVersion::One),
        };
        let paid = Coin { tweak, address_number, ..bare_coin(arrival.output) };
        let collection = keys.view.collection(keys.network, &paid, version);
        Ok(collection.ok().flatten().ok_or(WalletError::NewerFormat)?.coin)
    }

    /// Whether an earlier release can have had its coin.
    pub fn may_be_old(&self) -> bool {
        !matches!(self, Self::Direct(..))
    }
}
