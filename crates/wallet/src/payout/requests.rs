//! Rows that are payment requests with an amount. Each asks to be paid once, by a row or by itself.

use std::collections::{HashMap, HashSet};

use super::objection::{Objection, Problems};
use super::others::Others;
use super::past::Past;
use super::plan::{Batch, File, Plan};
use super::rows::{Digest, Mark, Name};
use crate::history::Cause;
use crate::{Payee, Wallet, WalletError};

impl Wallet {
    /// The file's requests that a payment outside any payout has paid, or is paying, under any id.
    pub(super) fn sent_requests(&self, file: &File) -> Result<HashSet<Mark>, WalletError> {
        let (mut sent, mut asked, mut by_id) = (HashSet::new(), HashSet::new(), HashMap::new());
        for (mark, row) in &file.rows {
            if let Some(id) = file.requests.get(&row.line) {
                asked.insert(*mark);
                by_id.insert(id, *mark);
                sent.extend(self.read(|books| books.has_batch_paid(id))?.then_some(*mark));
            }
        }
        if asked.is_empty() {
            return Ok(sent);
        }
        let waiting = [self.orders()?, self.unnamed_orders()?].concat();
        for order in waiting.iter().filter(|it| Digest::in_id(&it.id).is_none()) {
            sent.extend(by_id.get(&order.id));
            for recipient in &order.recipients {
                if let Payee::Address(to) = recipient.payee {
                    sent.extend(asked.get(&Mark::of((to, recipient.amount, &recipient.memo))));
                }
            }
        }
        self.write(|books| {
            books.visit_postings(books.totals.last_sequence, |_, posting| {
                if let Cause::Sent { to: Some((keys, _)), id, .. } = posting.cause
                    && id.as_deref().and_then(Digest::in_id).is_none()
                {
                    let to = keys.address(self.0.keys.network);
                    sent.extend(asked.get(&Mark::of((to, posting.output.amount, &posting.memo))));
                }
                Ok(())
            })
        })?;
        Ok(sent)
    }
}

/// A request that a `followed` payout has had too is one for every month.
pub fn check(
    file: &File,
    plan: &Plan,
    past: &Past,
    others: &Others,
    followed: &HashSet<&Name>,
) -> Result<(), Objection> {
    let mut first_lines = HashMap::new();
    for (mark, row) in file.rows.iter().filter(|(_, row)| file.requests.contains_key(&row.line)) {
        first_lines.entry(*mark).or_insert(row.line);
    }
    for other in others.all.iter().filter(|it| followed.contains(it.name)) {
        other.rows(|id| past.paid.contains(id)).for_each(|mark| _ = first_lines.remove(&mark));
    }
    let problem = |batch: &Batch, mark, line| {
        let first = *first_lines.get(&mark).filter(|_| file.requests.contains_key(&line))?;
        if past.sent.contains(&mark) {
            return Some((line, "its request has a payment of its own, as `history` shows".into()));
        }
        let is_repeat = first != line && batch.place.is_none();
        is_repeat.then(|| (line, format!("its request is on row {first} too")))
    };
    let rows = plan.unpaid().flat_map(|batch| batch.present().map(move |row| (batch, row)));
    Problems::of(rows.filter_map(|(batch, (mark, row))| problem(batch, mark, row.line)))
        .refuse(|rows| Objection::PaidRequests { rows })
}
