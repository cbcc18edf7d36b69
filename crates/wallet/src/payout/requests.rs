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

/// A request that a `followed` payout has had too is one for every month, on as many rows as it had there.
pub fn check(
    file: &File,
    plan: &Plan,
    past: &Past,
    others: &Others,
    followed: &HashSet<&Name>,
) -> Result<(), Objection> {
    let mut lines = HashMap::<_, Vec<_>>::new();
    for (mark, row) in file.rows.iter().filter(|(_, row)| file.requests.contains_key(&row.line)) {
        lines.entry(*mark).or_default().push(row.line);
    }
    lines.values_mut().for_each(|it| it.sort_unstable());
    let mut monthly = HashMap::<_, usize>::new();
    for other in others.all.iter().filter(|it| followed.contains(it.name)) {
        let mut counts = HashMap::<_, usize>::new();
        for mark in other.rows(|id| past.paid.contains(id)).filter(|it| lines.contains_key(it)) {
            let (count, most) = (counts.entry(mark).or_default(), monthly.entry(mark).or_default());
            *count += 1;
            *most = (*most).max(*count);
        }
    }
    let problem = |batch: &Batch, mark, line| {
        let lines = lines.get(&mark).filter(|_| file.requests.contains_key(&line))?;
        if past.sent.contains(&mark) && !monthly.contains_key(&mark) {
            return Some((line, "its request has a payment of its own, as `history` shows".into()));
        }
        let first_repeat = *lines.get(monthly.get(&mark).copied().unwrap_or(1))?;
        let is_repeat = line >= first_repeat && batch.place.is_none();
        is_repeat.then(|| (line, format!("its request is on row {} too", lines[0])))
    };
    let rows = plan.unpaid().flat_map(|batch| batch.present().map(move |row| (batch, row)));
    Problems::of(rows.filter_map(|(batch, (mark, row))| problem(batch, mark, row.line)))
        .refuse(|rows| Objection::PaidRequests { rows })
}
