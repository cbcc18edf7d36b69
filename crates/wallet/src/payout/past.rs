//! The books, as the guard needs them.

use std::collections::HashSet;

use thistle_books::payout::{AFTER_FENCE, Item, Standing, State, is_batch};
use thistle_books::{Books, Cause, Destination, Order, Posting, WalletError};
use thistle_money::{Amount, OneTimeKey, PaymentUri, PublicKeys, WalletAddress};
use thistle_payout_rules::{
    self as rules, Dealing, Mark, Name, Objection, Past, Payee, Place, Problems, Row, Single,
    Summary, Wording,
};

use super::Payouts;
use super::booking::Aim;
use super::old::Unadopted;
use crate::context::Result;

/// What a copy knows of all payouts and payments.
pub(super) struct Known<'a>(&'a Payouts, Unadopted);

impl<'a> Known<'a> {
    /// For a check of the payout with this name.
    pub fn new(payouts: &'a Payouts, name: &Name, aim: Aim) -> Result<Self> {
        Ok(Self(payouts, payouts.unadopted(name, aim)?))
    }

    /// Refuses rows that may correct a file of release 0.2.0. The guard goes by addresses, and it may be those that differ.
    pub fn check_old_files(&self, adds: &[&Row], aim: Aim) -> Result<(), Objection> {
        if self.1.has_namesake && !adds.is_empty() {
            let problem = "an earlier release has paid another file under this id";
            let rows = Problems::of(adds.iter().map(|it| (it.line, problem.into())));
            return Err(Objection::Repeats { rows, is_begun: aim == Aim::Amend });
        }
        if self.1.half_paid.is_empty() || adds.is_empty() {
            Ok(())
        } else {
            Err(Objection::HalfPaidFile)
        }
    }

    /// Visits each line of each single payment that is made, decided or ordered here.
    fn visit_singles(
        &self,
        mut add: impl FnMut(&Option<String>, PublicKeys, Amount, &str, (Place, Option<OneTimeKey>)),
    ) -> Result<()> {
        self.0.read(|books| {
            let is_single = |id: &Option<String>| !id.as_deref().is_some_and(is_batch);
            for after in (0..books.totals.last_sequence).step_by(Books::POSTINGS_PER_READ) {
                for (sequence, posting) in books.postings(after, Books::POSTINGS_PER_READ)? {
                    let Posting { output, memo, cause, .. } = posting;
                    if let Cause::Sent { transaction, to: Some((to, _)), id } = cause
                        && is_single(&id)
                    {
                        let at = books.place_of_singles(&transaction)?.unwrap_or(sequence);
                        add(&id, to, output.amount, &memo, (at, Some(output.key)));
                    }
                }
            }
            let mut waiting = Vec::new();
            for transfer in self.0.transfers.unsaved() {
                let at = books.place_of_singles(&transfer.built.id())?.unwrap_or(Place::MAX);
                waiting.extend(transfer.built.plan.orders.iter().map(|it| (it.clone(), at)));
            }
            for placed in books.placed_orders()? {
                // Another copy may have cancelled it.
                if books
                    .admits_order(placed.order.id.as_deref().unwrap_or_default(), placed.life)?
                {
                    waiting.push((placed.order, Place::MAX));
                }
            }
            for (Order { id, lines }, at) in waiting.iter().filter(|it| is_single(&it.0.id)) {
                for line in lines {
                    if let Destination::Wallet(to) = line.to {
                        add(id, to, line.amount, &line.memo, (*at, None));
                    }
                }
            }
            Ok(())
        })
    }
}

impl Payouts {
    /// Reads the tables of items. Before the fence they are filled with the old payouts as those stand now.
    pub(super) fn read_items<T>(
        &self,
        look: impl FnOnce(&Books) -> Result<T, thistle_store::StoreError>,
    ) -> Result<T> {
        let folded =
            self.read(|books| Ok((!books.is_fenced()).then(|| books.cursor().entries())))?;
        if self.previewed.replace(folded) != folded && folded.is_some() {
            self.write(Books::preview_items)?;
        }
        self.read(look)
    }

    pub(super) fn standing(&self, name: &Name) -> Result<Standing> {
        self.read_items(|books| books.standing_or_new(name))
    }

    /// Whether the batch's intent has yet to be final, or an old slot has yet to say if there is one.
    pub(super) fn is_committed(&self, batch: &str) -> Result<bool> {
        Ok(self.transfers.transfer_of(batch)?.is_some_and(|it| !it.is_saved())
            || !self.read(|books| books.has_batch_paid(batch))?)
    }
}

impl Past for Known<'_> {
    type Error = WalletError;

    fn payouts(&self) -> Result<Vec<Summary>> {
        let cancelled = self.0.read(Books::names_being_cancelled)?;
        let summary = |it: Standing| Summary {
            number: it.number,
            born: it.born,
            held_since: it.held_since,
            items: it.items,
            unpaid: it.unpaid,
            was_stopped: it.was_stopped || cancelled.iter().any(|name| name == it.name.as_str()),
            is_reported: it.is_reported,
            is_from_archive: it.is_from_archive,
            is_undated: it.born < Some(AFTER_FENCE),
            name: it.name,
        };
        let adopted = self.0.read_items(Books::standings)?.into_iter().map(summary);
        Ok(adopted.chain(self.1.payouts.iter().cloned()).collect())
    }

    fn items(&self, payout: u32) -> Result<Vec<rules::Item>> {
        let item = |Item { mark, terms, state }| {
            let state = match state {
                State::Unpaid => rules::State::Unpaid,
                State::Taken { batch, .. } if self.0.is_committed(&batch)? => {
                    rules::State::Committed
                }
                State::Taken { .. } => rules::State::Paid,
                State::Dropped => rules::State::Dropped,
            };
            let network = self.0.keys.network;
            let wording =
                terms.as_ref().map(|it| Wording::of((it.to.address(network), it.amount, &it.memo)));
            Ok(rules::Item { mark, state, request: terms.and_then(|it| it.request), wording })
        };
        self.0.read_items(|books| books.items(payout))?.into_iter().map(item).collect()
    }

    fn dealings(&self, payee: &Payee, from: u32) -> Result<Vec<Dealing>> {
        let dealing = |(payout, Item { mark, state, .. })| match state {
            State::Unpaid => Some(Dealing { payout, mark, committed: None }),
            State::Taken { at, .. } => Some(Dealing { payout, mark, committed: Some(at) }),
            State::Dropped => None,
        };
        let items = self.0.read_items(|books| books.items_to(payee, from))?;
        let unadopted = self.1.dealings.get(payee).into_iter().flatten().copied();
        Ok(items.into_iter().filter_map(dealing).chain(unadopted).collect())
    }

    fn singles(&self, payees: &HashSet<Payee>) -> Result<Vec<Single>> {
        let mut singles = Vec::new();
        self.visit_singles(|id, to, amount, memo, (at, key)| {
            let mark = Mark::of((to.address(self.0.keys.network), amount, memo));
            if payees.contains(&mark.payee) {
                let request = id.clone().filter(|id| PaymentUri::is_payment_id(id));
                singles.push(Single { mark, at, request, paid: key.map(|it| (it, None)) });
            }
        })?;
        for (key, serial) in singles.iter_mut().filter_map(|it| it.paid.as_mut()) {
            *serial = self.0.read(|books| books.serial_paid_by(key))?;
        }
        Ok(singles)
    }

    fn last_single(&self) -> Result<Place> {
        let mut last = 0;
        self.visit_singles(|_, _, _, _, (at, _)| last = last.max(at))?;
        Ok(last)
    }

    fn last_rows(&self) -> Result<Place> {
        self.0.read(Books::place_of_last_rows)
    }

    fn has_request_paid(&self, id: &str) -> Result<bool> {
        self.0.read(|books| books.has_batch_paid(id))
    }

    fn lost_plans(&self) -> Result<usize> {
        Ok(self.0.read(Books::old_doubts)?.lost_plans)
    }

    fn address(&self, payee: &Payee) -> Result<Option<WalletAddress>> {
        let mut items = self.0.read_items(|books| books.items_to(payee, 0))?.into_iter();
        Ok(items.find_map(|(_, it)| it.terms).map(|it| it.to.address(self.0.keys.network)))
    }

    fn hidden_payouts(&self) -> Result<usize> {
        Ok(self.0.read(Books::old_doubts)?.gaps)
    }
}
