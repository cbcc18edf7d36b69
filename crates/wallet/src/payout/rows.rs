//! A payout's rows, and how they are bound to payments' ids.
//!
//! These encodings, and the ids, stay in the overlay for ever: add variants at the end, and change
//! nothing.

use std::collections::HashSet;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, WalletAddress};

use crate::{Payee, Recipient};

/// The most rows that one id pays.
pub const ROWS_PER_BATCH: usize = 500;
/// The longest `--id`.
pub const MAX_NAME_BYTES: usize = 1000;

/// One payment of a payout.
#[derive(Clone, Debug)]
pub struct Row {
    /// Where its file has it, from 1. No two rows of a payout have the same.
    pub line: u64,
    /// Who is paid.
    pub address: WalletAddress,
    /// What they get.
    pub amount: Amount,
    /// Shown to the recipient.
    pub memo: String,
}

impl Row {
    pub(super) fn contents(&self) -> Contents<'_> {
        (self.address, self.amount, &self.memo)
    }

    pub(super) fn recipient(&self) -> Recipient {
        let (payee, memo) = (Payee::Address(self.address), self.memo.clone());
        Recipient { payee, amount: self.amount, memo }
    }
}

/// The digest of an `--id` and a file's rows, whatever their order and dialect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest([u8; 16]);

/// A row's address, amount and memo.
pub type Contents<'a> = (WalletAddress, Amount, &'a str);

impl Digest {
    /// How each batch's id begins.
    pub(crate) const ID_PREFIX: &str = "payout-";

    /// The rows must be in ascending order.
    pub fn of(id: Option<&str>, sorted: &[Contents]) -> Digest {
        hash("thistle/payout", &(id, sorted)).into()
    }

    /// The id that pays a batch which the file with this digest brought. Release 0.2.0 gave the same
    /// file the same ids, so what it began is finished and not repeated.
    pub fn batch_id(self, number: usize) -> String {
        format!("{}{}-{number}", Self::ID_PREFIX, hex::encode(self.0))
    }

    /// The digest in a batch's id.
    pub fn in_id(id: &str) -> Option<Digest> {
        let (digits, _) = id.strip_prefix(Self::ID_PREFIX)?.split_once('-')?;
        hex::FromHex::from_hex(digits).ok().map(Digest)
    }

    /// Whether these ids, each with its count of rows, run from this file's first batch to a last one.
    /// A full batch may be the last too, but nothing shows that.
    pub fn is_whole_file<'a>(self, batches: impl Iterator<Item = (&'a String, usize)>) -> bool {
        let (ids, sizes): (HashSet<_>, Vec<_>) = batches.unzip();
        (0..ids.len()).all(|number| ids.contains(&self.batch_id(number)))
            && sizes.iter().any(|rows| *rows < ROWS_PER_BATCH)
    }
}

impl From<Hash> for Digest {
    fn from(whole: Hash) -> Digest {
        Digest(start_of(whole.0))
    }
}

fn start_of<const N: usize>(bytes: [u8; 32]) -> [u8; N] {
    *bytes.first_chunk().expect("no longer than a hash")
}

/// Enough of a row to know it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The start of a hash of its address.
    pub payee: [u8; 12],
    /// Its amount.
    pub units: u64,
    /// The start of a hash of its memo.
    pub memo: [u8; 4],
}

impl Mark {
    /// The mark of a row.
    pub fn of((address, amount, memo): Contents) -> Mark {
        Mark {
            payee: start_of(hash("thistle/payout-payee", &address).0),
            units: amount.0,
            memo: memo_mark(memo),
        }
    }

    /// False if its memo is empty.
    pub fn has_memo(self) -> bool {
        static NO_MEMO: LazyLock<[u8; 4]> = LazyLock::new(|| memo_mark(""));
        self.memo != *NO_MEMO
    }
}

fn memo_mark(memo: &str) -> [u8; 4] {
    start_of(hash("thistle/payout-memo", &memo).0)
}

/// Which payout a batch is part of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Name {
    /// Its `--id`.
    Given(String),
    /// It had no `--id`, and goes by its first file.
    Unnamed(Digest),
    /// Only its digest is known: release 0.2.0 paid it, or an earlier release booked it in a gap.
    Forgotten(Digest),
}

impl Name {
    /// The name of the payout that a file with this digest begins.
    pub fn new(id: Option<&str>, digest: Digest) -> Name {
        // An empty one is a script's unset variable.
        match id.filter(|id| !id.trim().is_empty()) {
            Some(id) => Name::Given(id.to_owned()),
            None => Name::Unnamed(digest),
        }
    }

    /// Its `--id`, if it is known to have one.
    pub fn given(&self) -> Option<&str> {
        let Name::Given(id) = self else { return None };
        Some(id)
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Name::Given(id) => write!(formatter, "the payout with --id {id:?}"),
            Name::Unnamed(_) => write!(formatter, "a payout without --id"),
            Name::Forgotten(_) => write!(
                formatter,
                "a payout made with Thistle 0.2.0 or earlier, or booked in a stalled cell"
            ),
        }
    }
}

/// Rows that are bound for good to one payment's id, which pays all of them once, or none.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Booking {
    /// Whose rows they are.
    pub payout: Name,
    /// The payment's id.
    pub id: String,
    /// In the order of payment, each with its line in the file, or 0 if that is not known.
    pub rows: Vec<(Mark, u32)>,
}

impl Booking {
    /// Whether it was made from the history, after its rows were paid.
    pub fn is_copied(&self) -> bool {
        self.rows.iter().all(|(_, line)| *line == 0)
    }
}
