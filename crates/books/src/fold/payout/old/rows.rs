//! How releases up to 0.6.0 bound rows to payments' ids.
//!
//! These encodings stay in the overlay for ever: change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, WalletAddress};
use thistle_payout_rules::{Digest, Mark};

/// A row's address, amount and memo.
pub type Contents<'a> = (WalletAddress, Amount, &'a str);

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
    /// Whether it was made after release 0.2.0 had begun to pay its file.
    pub fn is_copied(&self) -> bool {
        self.rows.iter().all(|(_, line)| *line == 0)
    }
}
