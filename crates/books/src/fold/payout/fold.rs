//! Which records of payouts count, and what they do. **An item pays at most once by these rules alone:** only
//! an intent pays it, an intent counts only for unpaid items, and only a burn makes one unpaid again.
//!
//! | Record | Counts if | Then |
//! |---|---|---|
//! | `Rows` | Always | Nothing, until a `Change` names them |
//! | `Change` | Its version is current, and what it drops is unpaid. If it has rows: since its writer's check no payout has gained any, and none of their requests was sent | Items are dropped and added, and the version rises if any are. It opens or holds |
//! | `Cancel` | Its nonce is new | Held, and the version rises |
//! | An intent's batch | The payout is open at that version, and its items are unpaid | They are taken |
//! | An intent's single payment | No unpaid item has a request that it pays. Under a request's id: no unpaid item of an open payout would pay that request | |
//! | `Ended`, burnt | It is the transaction's first end | Its items are unpaid, and it acts as a cancel |
//! | `Reported` | Its version is current | The guard knows that its user saw all paid |

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::TxId;
use thistle_payout_rules::{Mark, Name, Place, Request};
use thistle_store::{StoreError, StoreExt};

use super::batch::Batch;
use super::items::{Standing, State, Terms, key_of};
use super::record::{Cancel, Change, Record};
use crate::books::{Books, missing, requests_for, requests_met};
use crate::fold::tables::{CANCELS_DONE, HEAD, REQUESTS_SENT, SINGLES, UNOPENED};
use crate::order::{Life, Stop};
use crate::payment::{Destination, Line, Order};

const CLOCK: &[u8] = b"payout-clock";

/// Earlier places are numbers in this copy's history, which only the guard compares.
pub const AFTER_FENCE: Place = 1 << 48;

#[derive(BorshSerialize, BorshDeserialize)]
struct Clock {
    now: Place,
    /// When a payout last gained rows.
    last_rows: Place,
}

impl Books {
    /// What the fence does to payouts.
    pub(in crate::fold) fn begin_items(&mut self) -> Result<(), StoreError> {
        self.clear_items()?;
        self.adopt_old_payouts()
    }

    pub(in crate::fold) fn fold_payout(&mut self, record: Record) -> Result<(), StoreError> {
        match record {
            Record::Cancel(cancel) => self.fold_cancel(&cancel),
            record if !self.is_fenced => self.fold_old_payout(record),
            Record::Book(_) | Record::ReportedBatches(_) => Ok(()),
            Record::Rows(rows) => self.keep_rows(rows.0),
            Record::Change(change) => self.fold_change(&change),
            Record::Reported { payout, version } => {
                if let Some(payout) = self.standing_of(&payout)?.filter(|it| it.version == version)
                {
                    self.save_standing(&Standing { is_reported: true, ..payout });
                }
                Ok(())
            }
        }
    }

    fn fold_change(&mut self, change: &Change) -> Result<(), StoreError> {
        let mut payout = self.standing_or_new(&change.payout)?;
        let Some(rows) = self.logged_rows(&change.rows.0)? else { return Ok(()) };
        if !self.admits_change(&payout, change, &rows)? {
            return Ok(());
        }
        let now = self.tick(!rows.is_empty())?;
        let (first_new, mut rows) = (payout.items, rows.into_iter());
        for (number, terms) in change.supplies.iter().zip(&mut rows) {
            self.change_item(&mut payout, number, |item| item.terms = Some(terms))?;
        }
        for number in change.drops.iter() {
            self.set_state(&mut payout, number, State::Dropped)?;
            payout.was_stopped = true;
        }
        for terms in rows {
            self.add_item(&mut payout, terms.mark(self.network), Some(terms))?;
        }
        if payout.born.is_none() || change.drops.iter().next().is_some() || payout.items > first_new
        {
            self.hold(&mut payout, now)?;
            (payout.born, payout.is_reported) = (payout.born.or(Some(now)), false);
        }
        if change.opens {
            payout.held_since = None;
        }
        self.save_standing(&payout);
        Ok(())
    }

    fn admits_change(
        &self,
        payout: &Standing,
        change: &Change,
        rows: &[Terms],
    ) -> Result<bool, StoreError> {
        // A few bytes can name billions, and whoever has a desk key can write them.
        if [&change.drops, &change.supplies]
            .iter()
            .any(|it| it.iter().nth(payout.items as usize).is_some())
        {
            return Ok(false);
        }
        let unpaid = |number| {
            self.item(payout.number, number).map(|it| it.filter(|it| it.state == State::Unpaid))
        };
        let mut counts = change.version == payout.version
            && (rows.is_empty() || self.clock()?.last_rows <= change.seen);
        for number in change.drops.iter() {
            counts &= unpaid(number)?.is_some();
        }
        for (at, number) in change.supplies.iter().enumerate() {
            let mark = rows.get(at).map(|terms| terms.mark(self.network));
            counts &= unpaid(number)?.is_some_and(|it| it.terms.is_none() && Some(it.mark) == mark);
        }
        for request in rows.iter().filter_map(|terms| terms.request_id(self.network)) {
            counts &= self.store.load(REQUESTS_SENT, request.as_bytes())? <= Some(change.seen);
        }
        Ok(counts)
    }

    fn fold_cancel(&mut self, cancel: &Cancel) -> Result<(), StoreError> {
        if self.has_counted(&cancel.nonce)? {
            return Ok(());
        }
        self.store.save(CANCELS_DONE, &cancel.nonce, &());
        if cancel.closes_id {
            self.log_stop(&cancel.name, Life::FIRST, Stop::Close)?;
        }
        if !self.is_fenced {
            return self.fold_old_cancel(&cancel.name);
        }
        let Ok(name) = Name::new(&cancel.name) else { return Ok(()) };
        self.stop_payout(self.standing_or_new(&name)?)
    }

    pub fn has_counted(&self, nonce: &[u8; 16]) -> Result<bool, StoreError> {
        Ok(self.store.get(CANCELS_DONE, nonce)?.is_some())
    }

    fn stop_payout(&mut self, mut payout: Standing) -> Result<(), StoreError> {
        let now = self.tick(false)?;
        self.hold(&mut payout, now)?;
        self.save_standing(&Standing { was_stopped: true, ..payout });
        Ok(())
    }

    pub(super) fn hold(&mut self, payout: &mut Standing, now: Place) -> Result<(), StoreError> {
        if self.is_unopened(payout)? {
            self.store.save(UNOPENED, &key_of(&payout.name), &(payout.version + 1));
        }
        payout.version += 1;
        (payout.held_since, payout.heard) = (payout.held_since.or(Some(now)), self.hear_stop()?);
        Ok(())
    }

    /// Whether it is certain that the payout has never been open. Release 0.7.0 made no note of that, so of those
    /// that it has folded, only one that has not changed since it was created is known.
    pub fn is_unopened(&self, payout: &Standing) -> Result<bool, StoreError> {
        let Some(born) = payout.born else { return Ok(true) };
        let noted = self.store.load(UNOPENED, &key_of(&payout.name))?.unwrap_or(1);
        Ok(born >= AFTER_FENCE && payout.held_since.is_some() && payout.version == noted)
    }

    /// Whether an intent could take the batch's items now.
    pub fn admits_batch(&self, batch: &Batch) -> Result<bool, StoreError> {
        let Some(payout) = self.standing_by_key(&batch.payout)? else { return Ok(false) };
        if !self.is_fenced || payout.held_since.is_some() || payout.version != batch.version {
            return Ok(false);
        }
        for number in batch.items.clone() {
            let item = self.item(payout.number, number)?;
            if !item.is_some_and(|it| it.state == State::Unpaid && it.terms.is_some()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What the batch pays. An intent has only its id.
    pub fn lines_of(&self, batch: &Batch) -> Result<Vec<Line>, StoreError> {
        let Some(payout) = self.standing_by_key(&batch.payout)? else { return Ok(Vec::new()) };
        let items = self.items_in(payout.number, batch.items.clone())?;
        Ok(items.into_iter().filter_map(|it| Some(it.terms?.line())).collect())
    }

    /// When the first of the batch's requests expires, in seconds since 1970.
    pub fn expiry_of(&self, batch: &Batch) -> Result<Option<u64>, StoreError> {
        let Some(payout) = self.standing_by_key(&batch.payout)? else { return Ok(None) };
        let items = self.items_in(payout.number, batch.items.clone())?;
        Ok(items.into_iter().filter_map(|it| it.terms?.request?.expires).min())
    }

    /// Whether these orders may be in one intent, given that each one's id is admitted.
    pub(crate) fn admits_together(&self, orders: &[Order]) -> Result<bool, StoreError> {
        let mut batches = Vec::new();
        for order in orders {
            match order.id.as_deref().and_then(Batch::of) {
                Some(batch) if batches.iter().any(|it| batch.overlaps(it)) => return Ok(false),
                Some(batch) => batches.push(batch),
                None if self.is_barred_by_rows(order)? => return Ok(false),
                None => {}
            }
        }
        Ok(true)
    }

    /// Whether it is a single payment of a request that an unpaid item has, or is about to pay.
    pub fn pays_reserved(&self, order: &Order) -> Result<bool, StoreError> {
        let later = crate::Request::of(order, self.network)
            .filter(|it| self.is_fenced && it.id != it.first_id);
        Ok(self.is_barred_by_rows(order)?
            || later.map_or(Ok(false), |it| self.is_due_as_row(it.first_id, order))?)
    }

    /// The same as far as the fold goes, which knows only a request's first id.
    fn is_barred_by_rows(&self, order: &Order) -> Result<bool, StoreError> {
        for request in self.requests_sent_by(order) {
            if self.is_reserved(&request)?
                || order.id.as_ref() == Some(&request) && self.is_due_as_row(&request, order)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether an open payout would pay the order's request too, even by a bare row. The guard looks at a held
    /// one as that opens.
    fn is_due_as_row(&self, request: &str, order: &Order) -> Result<bool, StoreError> {
        let [Line { to: Destination::Wallet(to), amount, memo }] = &order.lines[..] else {
            return Ok(false);
        };
        let open =
            self.standings()?.into_iter().filter(|it| it.held_since.is_none() && it.unpaid > 0);
        let open = Vec::from_iter(open.map(|it| it.number));
        let Some(first) = open.first() else { return Ok(false) };
        let address = to.address(self.network);
        let has_memo = requests_for(address, *amount, "").all(|it| it != request);
        let terms = Request { has_amount: true, has_memo, expires: None };
        let sent = Mark::of((address, *amount, memo));
        Ok(self.items_to(&sent.payee, *first)?.iter().any(|(payout, item)| {
            open.contains(payout) && item.state == State::Unpaid && terms.is_met(sent, item.mark)
        }))
    }

    fn requests_sent_by(&self, Order { id, lines }: &Order) -> Vec<String> {
        if !self.is_fenced || id.as_deref().and_then(Batch::of).is_some() {
            return Vec::new();
        }
        lines.iter().flat_map(|line| requests_met(id.as_deref(), line, self.network)).collect()
    }

    /// Takes in an order of an intent that counts.
    pub(in crate::fold) fn fold_order(
        &mut self,
        order: &Order,
        paid_by: TxId,
    ) -> Result<(), StoreError> {
        if !self.is_fenced {
            return self.fold_logged_order(order);
        }
        let now = self.tick(false)?;
        let Some((id, batch)) = order.id.as_deref().and_then(|id| Some((id, Batch::of(id)?)))
        else {
            self.store.save(SINGLES, &paid_by.0.0, &now);
            for request in self.requests_sent_by(order) {
                self.store.save(REQUESTS_SENT, request.as_bytes(), &now);
            }
            return Ok(());
        };
        let mut payout = self.standing_by_key(&batch.payout)?.ok_or_else(|| missing("payouts"))?;
        self.take_items(&mut payout, batch.items, id, Some(paid_by), now)?;
        self.save_standing(&payout);
        Ok(())
    }

    pub(in crate::fold) fn fold_end(
        &mut self,
        transaction: &TxId,
        is_burnt: bool,
    ) -> Result<(), StoreError> {
        if !self.is_fenced {
            return Ok(());
        }
        for (name, id) in self.end_taker(transaction)?.into_iter().filter(|_| is_burnt) {
            let mut payout = self.standing_or_new(&name)?;
            self.give_back(&mut payout, &id)?;
            self.stop_payout(Standing { is_reported: false, ..payout })?;
        }
        Ok(())
    }

    /// `None` if it came before the fence.
    pub fn place_of_singles(&self, paid_by: &TxId) -> Result<Option<Place>, StoreError> {
        self.store.load(SINGLES, &paid_by.0.0)
    }

    /// The place of the last record that counted.
    pub fn last_place(&self) -> Result<Place, StoreError> {
        Ok(self.clock()?.now)
    }

    /// When a payout last gained rows.
    pub fn place_of_last_rows(&self) -> Result<Place, StoreError> {
        Ok(self.clock()?.last_rows)
    }

    fn clock(&self) -> Result<Clock, StoreError> {
        Ok(self.store.load(HEAD, CLOCK)?.unwrap_or(Clock { now: AFTER_FENCE, last_rows: 0 }))
    }

    /// Returns the next place. A payout that `gains_rows` voids the changes with rows that were checked before.
    pub(super) fn tick(&mut self, gains_rows: bool) -> Result<Place, StoreError> {
        let Clock { now, last_rows } = self.clock()?;
        let clock = Clock { now: now + 1, last_rows: if gains_rows { now + 1 } else { last_rows } };
        self.store.save(HEAD, CLOCK, &clock);
        Ok(clock.now)
    }
}
