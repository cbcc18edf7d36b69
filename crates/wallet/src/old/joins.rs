//! A join of an earlier release ended before it had archived its payment, whose plan is therefore lost.
//!
//! No wallet buys a ticket with a coin that was paid to its address. So a payment whose outputs have all
//! become tickets was no payout. Each copy finds that out by itself.

use thistle_books::{Books, Cause, WalletError};
use thistle_client::Reading;
use thistle_money::{Effect, OneTimeKey};

use super::Old;
use super::slots::Unknown;
use crate::context::Result;

impl Old {
    /// Ends the doubt about each lost plan that was a join's. One whose outputs cannot be read stays in doubt.
    pub async fn explain_old_joins(&self) -> Result<()> {
        let lost = self.read(Books::lost_plans)?;
        if lost.is_empty() {
            return Ok(());
        }
        let mut outputs = vec![Vec::new(); lost.len()];
        self.write(|books| {
            books.visit_postings(books.totals.last_sequence, |_, posting| {
                if let Cause::Sent { transaction, .. } = posting.cause
                    && let Some(at) = lost.iter().position(|it| *it == transaction)
                {
                    outputs[at].push(posting.output.key);
                }
                Ok(())
            })
        })?;
        for (transaction, keys) in lost.iter().zip(outputs) {
            if self.are_tickets(&keys).await? {
                self.write(|books| books.explain_by_tickets(transaction))?;
            }
        }
        Ok(())
    }

    async fn are_tickets(&self, keys: &[OneTimeKey]) -> Result<bool> {
        for key in keys {
            match self.read_key(*key).await {
                Ok(Reading::Valid(spend))
                    if spend
                        .transaction()
                        .is_some_and(|it| matches!(it.effect, Effect::Ticket(_))) => {}
                Err(Unknown::Error(error)) if error != WalletError::Unavailable => {
                    return Err(error);
                }
                _ => return Ok(false),
            }
        }
        Ok(!keys.is_empty())
    }
}
