//! The payments outside any payout that pay rows' requests: those before a run's check, and those after it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use thistle_money::NetworkId;
use thistle_store::{StoreError, StoreExt, Table};

use super::plan::{File, Plan};
use super::rows::Digest;
use super::rules::Leave;
use crate::books::Books;
use crate::history::{Cause, Posting};
use crate::order::{requests_for, requests_met};
use crate::payment::{Destination, Line, Order};
use crate::{PaymentUri, Wallet, WalletError};

/// A request's id to the [`Carriers`] that this copy's runs have checked.
const CARRIERS: Table = Table(89);

/// A batch's id to the length of the history when its intent was folded.
const DECIDED_AFTER: Table = Table(131);

/// Keeps some batches from being proposed, until it is [ended](Wallet::end_hold).
pub(crate) type Hold = Option<Rc<BTreeSet<String>>>;

/// The batches that have a request, or may have.
type Carriers = BTreeSet<String>;

/// The id of a payment request with an amount.
pub type Request = String;

/// Places in the history, from 1. It is empty for a file with no request.
#[derive(Default)]
pub struct Sent {
    /// The last single payment of each of the file's requests. One that is under way comes after all.
    pub requests: HashMap<Request, u64>,
    /// The last place before each batch that has paid was decided. Payments end in any order.
    pub batches: HashMap<String, u64>,
}

fn is_batch(id: Option<&str>) -> bool {
    id.and_then(Digest::in_id).is_some()
}

/// The requests that these lines pay, unless they are a batch's.
fn requests_sent_by(id: Option<&str>, lines: &[Line], network: NetworkId) -> Vec<Request> {
    if is_batch(id) {
        return Vec::new();
    }
    lines.iter().flat_map(|line| requests_met(id, line, network)).collect()
}

impl Books {
    fn carriers(&self, request: &Request) -> Result<Carriers, StoreError> {
        Ok(self.store.load(CARRIERS, request.as_bytes())?.unwrap_or_default())
    }

    fn may_batch_pay(&self, id: &str) -> Result<bool, StoreError> {
        Ok(self.payout_of(id)?.is_some() && !self.is_taken(id)? && !self.is_taken_over(id)?)
    }

    /// Finds the rows that may be requests. A listing gives only their terms, and so does the log.
    pub(super) fn doubt_plain_rows(&self, file: &mut File, leave: Leave) -> Result<(), StoreError> {
        // A takeover's file is made from a listing, and so may be that of a payout which was cancelled.
        let is_cancelled = self.standing(&file.name)?.is_stopped;
        let mut listed = HashSet::new();
        if leave.ignore_unfinished || is_cancelled {
            for (_, booking) in self.bookings()? {
                let is_own = booking.payout == file.name || file.brought(&booking);
                let is_listed = if is_own { is_cancelled } else { leave.ignore_unfinished };
                if is_listed && !self.has_batch_paid(&booking.id)? {
                    listed.extend(booking.rows.iter().map(|(it, _)| (it.payee, it.units)));
                }
            }
        }
        // A payout that was never booked has left no rows to compare with.
        if (leave.ignore_unfinished || is_cancelled) && self.has_unbooked_cancel(&file.name)? {
            for (mark, row) in &file.rows {
                for request in requests_for(row.address, row.amount, &row.memo) {
                    listed
                        .extend(self.has_batch_paid(&request)?.then_some((mark.payee, mark.units)));
                }
            }
        }
        let knows_any = !self.range::<Carriers>(CARRIERS, &[], 1)?.is_empty();
        let mut carried = HashMap::new();
        for (mark, row) in &file.rows {
            let mut is_doubtful = listed.contains(&(mark.payee, mark.units));
            for request in knows_any
                .then(|| requests_for(row.address, row.amount, &row.memo))
                .into_iter()
                .flatten()
            {
                is_doubtful |= match carried.entry(request) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        let is_carried = !self.open_carriers(new.key())?.is_empty();
                        *new.insert(is_carried)
                    }
                };
            }
            file.doubtful.extend(is_doubtful.then_some(row.line));
        }
        Ok(())
    }

    fn open_carriers(&self, request: &Request) -> Result<Carriers, StoreError> {
        let mut open = Carriers::new();
        for batch in self.carriers(request)? {
            open.extend(self.may_batch_pay(&batch)?.then_some(batch));
        }
        Ok(open)
    }

    /// Belongs in the same turn as the plan's check, so that no payment is missed by both.
    pub(super) fn note_carriers(&mut self, file: &File, plan: &Plan) -> Result<(), StoreError> {
        for batch in plan.unpaid() {
            let requests = batch.present().flat_map(|(_, row)| file.requests_of(row));
            for request in &BTreeSet::from_iter(requests) {
                let mut carriers = self.open_carriers(request)?;
                carriers.insert(batch.booking.id.clone());
                self.store.save(CARRIERS, request.as_bytes(), &carriers);
            }
        }
        Ok(())
    }
}

impl Wallet {
    /// What has paid the file's requests, or is paying them, under any id.
    pub(super) fn sent(&self, file: &File) -> Result<Sent, WalletError> {
        let (network, mut sent) = (self.0.keys.network, Sent::default());
        if !file.may_have_requests() {
            return Ok(sent);
        }
        let asked: BTreeSet<_> =
            file.rows.iter().flat_map(|(_, row)| file.requests_of(row)).collect();
        let mut enter = |paid: Request, place| {
            if asked.contains(&paid) {
                sent.requests.insert(paid, place);
            }
        };
        let waiting = [self.orders()?, self.unnamed_orders()?].concat();
        self.write(|books| {
            // An earlier release may have lost whom an id has paid.
            for request in &asked {
                if books.has_batch_paid(request)? {
                    enter(request.clone(), 0);
                }
            }
            let mut place = 0;
            books.visit_postings(books.totals.last_sequence, |_, posting| {
                place += 1;
                let Posting { output, memo, cause: Cause::Sent { to, id, .. }, .. } = posting
                else {
                    return Ok(());
                };
                if is_batch(id.as_deref()) {
                    sent.batches.extend(id.map(|id| (id, place)));
                } else if let Some((keys, _)) = to {
                    let line = Line { to: Destination::Wallet(keys), amount: output.amount, memo };
                    let paid = requests_sent_by(id.as_deref(), &[line], network);
                    paid.into_iter().for_each(|it| enter(it, place));
                }
                Ok(())
            })?;
            for (id, place) in &mut sent.batches {
                let decided = books.store.load(DECIDED_AFTER, id.as_bytes())?;
                *place = decided.unwrap_or(u64::MAX).min(*place);
            }
            for order in &waiting {
                // Another copy may have cancelled it.
                if let Some(placed) = books.placed(&order.id)?
                    && !books.is_taken(&order.id)?
                    && !books.admits_order(&order.id, placed.life)?
                {
                    continue;
                }
                let lines = Vec::from_iter(order.recipients.iter().flat_map(|it| it.line(network)));
                let paid = requests_sent_by(Some(&order.id), &lines, network);
                paid.into_iter().for_each(|it| enter(it, u64::MAX));
            }
            Ok(())
        })?;
        Ok(sent)
    }

    /// Has the batches with a request that the order pays wait for it. Its intent then refuses them.
    pub(crate) fn hold_batches_for(&self, order: &Order) -> Result<Hold, WalletError> {
        let batches = self.batches_repeating(std::slice::from_ref(order), true)?;
        batches.iter().for_each(|id| self.take_back(id));
        Ok((!batches.is_empty()).then(|| self.0.orders.held_batches.add(batches)))
    }

    pub(crate) fn end_hold(&self, hold: Hold) {
        hold.inspect(|_| self.0.progress.notify_all());
    }

    pub(crate) fn is_batch_held(&self, id: &str) -> Result<bool, WalletError> {
        let holds = self.0.orders.held_batches.all();
        Ok(holds.iter().any(|it| it.contains(id)) && !self.is_id_taken(id)?)
    }

    /// Dates the batches among these decided `orders`, and refuses those that this copy has set out to pay, if
    /// the others pay a request of theirs. A batch wakes with no check, but only a run asks past a refusal.
    pub(crate) fn heed_decided(&self, orders: &[Order], are_own: bool) -> Result<(), WalletError> {
        for id in orders.iter().filter_map(|it| it.id.as_deref()).filter(|id| is_batch(Some(id))) {
            self.change(|books| {
                books.store.save(DECIDED_AFTER, id.as_bytes(), &books.totals.last_sequence)
            })?;
        }
        self.batches_repeating(orders, are_own)?
            .into_iter()
            .try_for_each(|id| self.begin_refusal(id))
    }

    fn batches_repeating(&self, orders: &[Order], are_own: bool) -> Result<Carriers, WalletError> {
        let (network, mut batches) = (self.0.keys.network, BTreeSet::new());
        let waiting = self.ids_under_way(Digest::ID_PREFIX);
        self.read(|books| {
            for Order { id, lines } in orders.iter().filter(|it| !is_batch(it.id.as_deref())) {
                let paid = requests_sent_by(id.as_deref(), lines, network);
                for request in &paid {
                    batches.extend(books.carriers(request)?);
                }
                let is_paid = |row: &Line| {
                    lines.iter().any(|it| it.amount == row.amount)
                        && requests_met(None, row, network).iter().any(|it| paid.contains(it))
                };
                // An own order under a request's id has waited for any row with its terms.
                let is_named = !are_own && id.as_deref().is_some_and(PaymentUri::is_payment_id);
                for batch in &waiting {
                    // Release 0.5.0 made no remarks, and did not note which rows are requests.
                    if (is_named || books.remark(batch)?.is_none())
                        && books.placed(batch)?.is_some_and(|it| it.order.lines.iter().any(is_paid))
                    {
                        batches.insert(batch.clone());
                    }
                }
            }
            let mut open = Carriers::new();
            for id in batches {
                open.extend(books.may_batch_pay(&id)?.then_some(id));
            }
            Ok(open)
        })
    }
}
