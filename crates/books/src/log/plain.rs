//! The records that any part of the wallet may log. The others need its gate.

use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Input, TxId};
use thistle_payout_rules::Name;
use thistle_store::short::{List, Text};

use super::{Income, Record};
use crate::fold::{old, payout};
use crate::order::{Life, Stop};

/// A [`Record`] that begins no payment, and changes no payout's rows. Add no variant that does.
pub enum Plain {
    Ended { transaction: TxId, is_burnt: bool },
    Stopped { id: Text, life: Life, stop: Stop, nonce: [u8; 8] },
    Received(Income),
    Dropped(Hash),
    Address { number: u32, nonce: [u8; 16] },
    Attached { name: Text, value: List<u8> },
    Lost { coin: Input, unix_ms: u64 },
    Cancel(payout::Cancel),
    Rows(List<payout::TightRow>),
    Reported { payout: Name, version: u32 },
    Old(old::Record),
    Fence,
    Moved(PublicKey),
    Closed { days: u32 },
}

impl From<Plain> for Record {
    fn from(plain: Plain) -> Self {
        match plain {
            Plain::Ended { transaction, is_burnt } => Self::Ended { transaction, is_burnt },
            Plain::Stopped { id, life, stop, nonce } => Self::Stopped { id, life, stop, nonce },
            Plain::Received(income) => Self::Received(income),
            Plain::Dropped(id) => Self::Dropped(id),
            Plain::Address { number, nonce } => Self::Address { number, nonce },
            Plain::Attached { name, value } => Self::Attached { name, value },
            Plain::Lost { coin, unix_ms } => Self::Lost { coin, unix_ms },
            Plain::Cancel(cancel) => Self::Payout(payout::Record::Cancel(cancel)),
            Plain::Rows(rows) => Self::Payout(payout::Record::Rows(rows)),
            Plain::Reported { payout, version } => {
                Self::Payout(payout::Record::Reported { payout, version })
            }
            Plain::Old(record) => Self::Old(record),
            Plain::Fence => Self::Fence,
            Plain::Moved(key) => Self::Moved(key),
            Plain::Closed { days } => Self::Closed { days },
        }
    }
}
