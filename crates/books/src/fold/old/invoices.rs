//! The order in which old pages have an invoice's terms and payments, which said what event completed it.
//!
//! A store that stands in for a hidden page does not know that order. Its terms count as first and its payments
//! as last, so that a payment completes the invoice: a shop knows that event's id, and does not deliver again.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::{Amount, OneTimeKey};
use thistle_store::{StoreError, StoreExt, decode};

use super::page::Item;
use super::sales::is_invoice_of_0_3_0;
use crate::INVOICE_PREFIX;
use crate::books::Books;
use crate::fold::tables::{LINES, SUMMARIES};
use crate::history::Posting;

/// Stand for the places of payments that no page has.
const SALES: [u8; 8] = (u64::MAX - 1).to_be_bytes();

const KEPT: [u8; 8] = u64::MAX.to_be_bytes();

/// The start of a name's hash.
type Mark = [u8; 4];

/// What a page of a release before 0.5.0 says of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum OldLine {
    /// It was made.
    Terms,
    /// It was paid something.
    Payment {
        /// The key that was paid.
        key: OneTimeKey,
        /// How much.
        amount: Amount,
    },
}

/// Which invoices an earlier page has lines of. This encoding stays in the overlay for ever.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    place: u64,
    paid: BTreeSet<Mark>,
    /// Each with a digest of its terms.
    billed: BTreeSet<(Mark, [u8; 8])>,
}

impl Summary {
    pub fn may_name(&self, name: &str) -> bool {
        let [a, b, c, d, ..] = hash("thistle/summary", &name).0;
        self.paid.iter().chain(self.billed.iter().map(|it| &it.0)).any(|it| *it == [a, b, c, d])
    }
}

fn prefix_of(name: &str) -> [u8; 32] {
    hash("thistle/old-lines", &name).0
}

impl Books {
    pub(super) fn index_lines(&mut self, place: u64, items: &[Item]) -> Result<(), StoreError> {
        for (position, item) in (0_u64..).zip(items) {
            let (name, line) = match (item, item.income()) {
                (Item::Attachment(name, _), _) => (name.clone(), OldLine::Terms),
                (_, Some(income)) => {
                    let arrival = income.arrival(&self.keys.view);
                    let (key, amount) = (arrival.output.key, arrival.output.amount);
                    (arrival.memo, OldLine::Payment { key, amount })
                }
                (Item::Summary(summary), _) => {
                    let import = &self.import;
                    if [&import.logged, &import.previewed]
                        .iter()
                        .any(|it| it.hidden.contains(&summary.place))
                    {
                        self.store.save(SUMMARIES, &summary.place.to_be_bytes(), summary);
                    }
                    continue;
                }
                _ => continue,
            };
            if name.starts_with(INVOICE_PREFIX) {
                let key = [&prefix_of(&name)[..], &place.to_be_bytes(), &position.to_be_bytes()];
                self.store.save(LINES, &key.concat(), &line);
            }
        }
        Ok(())
    }

    pub(super) fn index_kept_terms(&mut self, name: &str) {
        self.store.save(LINES, &prefix_of(name), &OldLine::Terms);
    }

    pub(super) fn index_kept_payment(&mut self, rank: u64, posting: &Posting) {
        self.index_payment(KEPT, rank, posting);
    }

    /// It counts only if the terms are those of 0.3.0, which a gap may yet hide.
    pub(super) fn index_sale(&mut self, rank: u64, posting: &Posting) {
        self.index_payment(SALES, rank, posting);
    }

    /// Those of one invoice count in the order of their ranks.
    fn index_payment(&mut self, place: [u8; 8], rank: u64, Posting { output, memo, .. }: &Posting) {
        if memo.starts_with(INVOICE_PREFIX) {
            let key = [&prefix_of(memo)[..], &place, &rank.to_be_bytes(), &output.key.0.0].concat();
            self.store.save(
                LINES,
                &key,
                &OldLine::Payment { key: output.key, amount: output.amount },
            );
        }
    }

    pub fn old_lines(&self, name: &str) -> Result<Option<Vec<OldLine>>, StoreError> {
        if !self.import.is_done() || self.gaps_being_filled().next().is_some() {
            return Ok(None);
        }
        let (prefix, mut found) = (prefix_of(name), Vec::new());
        self.store.scan(LINES, &prefix, &mut |key, value| {
            if !key.starts_with(&prefix) {
                return ControlFlow::Break(());
            }
            let is_sale = key[prefix.len()..].starts_with(&SALES);
            found.push((is_sale, decode::<OldLine>(LINES, value)));
            ControlFlow::Continue(())
        })?;
        if !found.is_empty() && !self.attachment(name)?.is_some_and(|it| is_invoice_of_0_3_0(&it)) {
            found.retain(|(is_sale, _)| !is_sale);
        }
        let mut lines = found.into_iter().map(|(_, line)| line).collect::<Result<Vec<_>, _>>()?;
        let mut seen = BTreeSet::new();
        lines.retain(|line| seen.insert(*line));
        // A watch-only store may have the terms from a page that is now hidden.
        let is_named = !lines.is_empty()
            || (self.attachment(name)?.is_some_and(|terms| terms.is_archived)
                && !self.is_attachment_logged(name)?);
        for gap in self.import.gaps_in_order().filter(|_| is_named) {
            let summary = self.store.load::<Summary>(SUMMARIES, &gap.to_be_bytes())?;
            if summary.is_none_or(|summary| summary.may_name(name)) {
                return Ok(None);
            }
        }
        Ok(Some(lines))
    }
}
