//! What a copy knows of all payouts, as far as it has read the log.

use std::collections::HashMap;

use thistle_books::Books;
use thistle_books::payout::{Batch, ROWS_PER_BATCH, Standing, State};
use thistle_money::Amount;
use thistle_payout_rules::Name;

use super::Payouts;
use crate::context::Result;

/// A payout in short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overview {
    /// Its id.
    pub name: Name,
    /// It pays nothing more until a run opens it.
    pub is_held: bool,
    /// All but the dropped ones.
    pub rows: usize,
    /// The rows that an amendment can still drop.
    pub unpaid: usize,
    /// Those whose payments are decided, and not final.
    pub committed: usize,
    /// Those whose payments are final.
    pub paid: usize,
    /// Those that will never be paid.
    pub dropped: usize,
    /// Of all its `rows`.
    pub total: Amount,
    /// Of the `unpaid` ones.
    pub unpaid_total: Amount,
    /// As [`Payout::last_refusal`](super::Payout::last_refusal).
    pub refusal: Option<String>,
}

impl Payouts {
    pub fn payouts(&self) -> Result<Vec<Overview>> {
        let all = self.read_items(Books::standings)?;
        all.iter().filter(|it| it.born.is_some()).map(|it| self.overview(it)).collect()
    }

    pub fn owed_by_payouts(&self) -> Result<Amount> {
        let mut owed = 0_u64;
        for payout in self.read_items(Books::standings)? {
            if payout.unpaid > 0 && payout.held_since.is_none() {
                owed = owed.saturating_add(self.overview(&payout)?.unpaid_total.0);
            }
        }
        Ok(Amount(owed))
    }

    pub fn payout(&self, id: &str) -> Result<Option<Overview>> {
        self.find_payout(id)?
            .filter(|it| it.born.is_some())
            .map(|it| self.overview(&it))
            .transpose()
    }

    pub(super) fn find_payout(&self, id: &str) -> Result<Option<Standing>> {
        let Ok(name) = Name::new(id) else { return Ok(None) };
        self.read_items(|books| books.standing_of(&name))
    }

    fn overview(&self, payout: &Standing) -> Result<Overview> {
        let (mut committed, mut dropped, mut total, mut unpaid_total) = (0, 0, 0_u64, 0_u64);
        // A batch's items lie together.
        let mut last = (String::new(), false);
        for item in self.read_items(|books| books.items(payout.number))? {
            match &item.state {
                State::Dropped => dropped += 1,
                State::Unpaid => unpaid_total = unpaid_total.saturating_add(item.mark.units),
                State::Taken { batch, .. } => {
                    if last.0 != *batch {
                        last = (batch.clone(), self.is_committed(batch)?);
                    }
                    committed += usize::from(last.1);
                    total = total.saturating_add(item.mark.units);
                }
            }
        }
        let (rows, unpaid) = (payout.items as usize - dropped, payout.unpaid as usize);
        Ok(Overview {
            name: payout.name.clone(),
            is_held: payout.held_since.is_some(),
            rows,
            unpaid,
            committed,
            paid: rows - unpaid - committed,
            dropped,
            total: Amount(total.saturating_add(unpaid_total)),
            unpaid_total: Amount(unpaid_total),
            refusal: self.name_hold(payout),
        })
    }

    /// The ids that have taken the payout's items.
    pub(super) fn batches_of(&self, name: &Name) -> Result<Vec<String>> {
        self.read_items(|books| books.batches(books.standing_or_new(name)?.number))
    }

    pub fn is_batch_booked(&self, id: &str) -> Result<bool> {
        self.read(|books| match Batch::of(id) {
            Some(batch) => Ok(books
                .standing_by_key(&batch.payout)?
                .is_some_and(|it| it.version >= batch.version)),
            None => Ok(books.payout_of(id)?.is_some()),
        })
    }

    pub fn is_batch_stopped(&self, id: &str) -> Result<bool> {
        self.read(|books| {
            let Some(batch) = Batch::of(id) else { return Ok(books.payout_bar(id)?.is_some()) };
            let Some(payout) = books.standing_by_key(&batch.payout)? else { return Ok(false) };
            let is_open = payout.version == batch.version && payout.held_since.is_none();
            Ok(payout.version > batch.version || is_open && !books.admits_batch(&batch)?)
        })
    }

    pub fn is_batch_proposed(&self, id: &str) -> bool {
        Batch::of(id).is_some_and(|batch| {
            self.dispatcher
                .proposed_ids()
                .iter()
                .filter_map(|it| Batch::of(it))
                .any(|it| it.is_part_of(&batch))
        })
    }

    pub fn taken_of_batch(&self, id: &str) -> Result<Amount> {
        let Some(whole) = Batch::of(id) else { return Ok(Amount::ZERO) };
        self.read(|books| {
            let Some(payout) = books.standing_by_key(&whole.payout)? else {
                return Ok(Amount::ZERO);
            };
            let mut units = 0_u64;
            for number in whole.items.clone() {
                if let Some(item) = books.item(payout.number, number)?
                    && let State::Taken { batch, .. } = &item.state
                    && Batch::of(batch).is_some_and(|it| it.is_part_of(&whole))
                {
                    units = units.saturating_add(item.mark.units);
                }
            }
            Ok(Amount(units))
        })
    }

    pub fn paid_batches(&self, id: &str) -> Result<(usize, usize)> {
        let Some(payout) = self.find_payout(id)? else { return Ok((0, 0)) };
        let paid = self.batches_of(&payout.name)?.len();
        Ok((paid, paid + (payout.unpaid as usize).div_ceil(ROWS_PER_BATCH)))
    }

    pub fn unstopped_payouts(&self) -> Result<Vec<Name>> {
        let all = self.read_items(Books::standings)?.into_iter();
        Ok(all.filter(|it| it.unpaid > 0 && it.held_since.is_none()).map(|it| it.name).collect())
    }

    pub fn payout_names(&self) -> Result<HashMap<String, String>> {
        let mut names = HashMap::new();
        for Standing { name, .. } in self.read_items(Books::standings)? {
            let ids = self.batches_of(&name)?.into_iter();
            names.extend(ids.map(|id| (id, name.as_str().to_owned())));
        }
        Ok(names)
    }
}
