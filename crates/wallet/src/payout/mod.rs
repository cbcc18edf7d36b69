//! Payouts: the rows of a file, each paid once, whichever copies run it and wherever they are killed.
//!
//! A run binds its rows to payments' ids in one entry of the log, and then pays those ids. The entry
//! counts only if no other booking came between it and its checks, so no two runs plan unseen by each other.
//!
//! ```text
//! rows      rows, names and batches' ids
//! register  the fold: bookings, takeovers, cancels and reports
//! unbooked  what releases up to 0.2.0 paid, which booked nothing
//! sent      the single payments of rows' requests
//! past      all that, as the rules need it
//! plan      gives each row the id that pays it
//! rules     refuses what may be a second payment (edits, repeats, takeover, requests, others, months)
//! funds     refuses what the wallet cannot afford
//! booking   a run, up to its first payment
//! paying    its batches
//! results   what became of each row
//! cancel    stopping a payout by its name
//! again     asking for it again, in a request
//! ```

mod again;
mod booking;
mod cancel;
#[cfg(test)]
mod edit_tests;
mod edits;
#[cfg(test)]
mod fold_tests;
mod funds;
mod months;
mod objection;
mod others;
mod past;
mod paying;
mod plan;
#[cfg(test)]
mod races;
mod register;
mod repeats;
mod requests;
mod results;
mod rows;
mod rules;
mod sent;
mod takeover;
#[cfg(test)]
mod tests;
mod unbooked;

use std::collections::HashMap;

pub use booking::{Booked, Payout, PayoutError, TakenOver};
pub use cancel::Cancelled;
pub(crate) use cancel::Cancels;
pub use objection::{Doubt, Objection, Problems};
pub use paying::Failure;
pub(crate) use register::Record;
pub use results::{Rehearsal, Results, RowResult, Status, Survey};
pub use rows::{Digest, MAX_NAME_BYTES, Name, ROWS_PER_BATCH, Row};
pub use rules::Leave;
pub(crate) use sent::Hold;

use crate::{Wallet, WalletError};

impl Wallet {
    /// Whether the log has given this id its one transaction, as far as this copy has read.
    pub fn is_id_taken(&self, id: &str) -> Result<bool, WalletError> {
        self.read(|books| books.is_taken(id))
    }

    /// Whether some payout has booked this id, as far as this copy has read.
    pub fn is_batch_booked(&self, id: &str) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.payout_of(id))?.is_some())
    }

    /// Whether this is the id of a batch whose payout is cancelled or taken over.
    pub fn is_batch_stopped(&self, id: &str) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.payout_bar(id))?.is_some())
    }

    /// How many batches of the payout with this `--id` have paid, and how many it has, as far as this copy has read.
    pub fn paid_batches(&self, name: &str) -> Result<(usize, usize), WalletError> {
        self.read(|books| {
            let (batches, mut paid) = (books.standing(&Name::Given(name.to_owned()))?.batches, 0);
            for (id, _) in &batches {
                paid += usize::from(books.has_batch_paid(id)?);
            }
            Ok((paid, batches.len()))
        })
    }

    /// The payouts that have rows left to pay and are not cancelled, as far as this copy has read.
    pub fn unstopped_payouts(&self) -> Result<Vec<Name>, WalletError> {
        let mut names = Vec::new();
        for (id, (payout, _)) in self.read(|books| books.booked_ids())? {
            if !names.contains(&payout)
                && self.read(|books| books.may_have_paid_unseen(&id))?
                && !self.is_batch_stopped(&id)?
            {
                names.push(payout);
            }
        }
        Ok(names)
    }

    /// The `--id` of the payout that each payment's id belongs to, as far as this copy has read.
    pub fn payout_names(&self) -> Result<HashMap<String, String>, WalletError> {
        let booked = self.read(|books| books.booked_ids())?.into_iter();
        Ok(booked.filter_map(|(id, (payout, _))| Some((id, payout.given()?.to_owned()))).collect())
    }
}
