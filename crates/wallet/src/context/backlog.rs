//! Which of this copy's records may pass which on their way to the log.
//!
//! Income waits in the log's backlog, and other records pass it. A record brings forward the income that it rests on: the
//! coins that it spends, and all earlier payments to its invoice, whose order decides which one completes that.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use thistle_books::log::{Intent, Record};
use thistle_books::{COMPLETED_PREFIX, INVOICE_PREFIX};
use thistle_client::Rank;
use thistle_log::{Appending, Kind, Priority};
use thistle_money::{OneTimeKey, TxId};

use super::{Context, Result};

/// An invoice's memo, and a number that orders its payments.
type Sale = (Rc<str>, u64);

/// What is in the log's outbox, and may yet be logged by another copy.
#[derive(Default)]
pub(super) struct Backlog {
    incomes: RefCell<HashMap<OneTimeKey, (Appending, Option<Sale>)>>,
    /// Those that nothing has brought forward.
    sales: RefCell<BTreeMap<Sale, Appending>>,
    sales_made: Cell<u64>,
    ends: RefCell<HashMap<TxId, Appending>>,
}

impl Context {
    /// Gives the log a record, behind all that it rests on.
    pub(super) fn queue(&self, record: &Record) -> Result<Appending> {
        let kind = match record {
            // A reader that finds an intent open goes by its spends.
            Record::Intent(_) => Kind::Traceable,
            _ if record.is_fact() => Kind::Fact,
            _ => Kind::Plain,
        };
        let priority = match record {
            // A note is dropped after its money is logged, and a day is closed after its income.
            Record::Received(_)
            | Record::Parked { .. }
            | Record::Dropped(_)
            | Record::Closed { .. } => Priority::Backlog,
            Record::Ended { is_burnt: false, .. } => Priority::Upkeep,
            Record::Intent(it) if it.is_merge() && self.client().rank() == Rank::Upkeep => {
                Priority::Backlog
            }
            _ => Priority::Awaited,
        };
        let append = || Ok(self.log.append_as(self.entry_of(record)?, kind, priority)?);
        match record {
            Record::Received(income) => {
                let arrival = income.arrival(self.view_keys());
                return self.backlog.add_income(arrival.output.key, &arrival.memo, append);
            }
            Record::Ended { transaction, is_burnt: false } => {
                let ends = &self.backlog.ends;
                return append()
                    .inspect(|it| drop(ends.borrow_mut().insert(*transaction, it.clone())));
            }
            // A command waits for both, and on a narrow link the merge's spends would be resent behind the pages.
            Record::Intent(intent) if intent.is_merge() && !self.is_online() => {
                self.log.bring_all_forward()
            }
            Record::Intent(_) if priority == Priority::Backlog => {}
            Record::Intent(intent) => intent.coins().for_each(|key| self.bring_coin(key)),
            Record::Signed(all) => {
                all.intents().flat_map(Intent::coins).for_each(|key| self.bring_coin(key))
            }
            Record::Lost { coin, .. } => self.bring_coin(&coin.key),
            Record::Attached { name, .. } => {
                let memo = name.0.strip_prefix(COMPLETED_PREFIX).unwrap_or(&name.0);
                self.bring_sales(&(memo.into(), u64::MAX));
            }
            Record::Stopped { .. } | Record::Address { .. } | Record::Payout(_) => {}
            Record::Parked { .. } | Record::Dropped(_) | Record::Closed { .. } => {}
            Record::Ended { .. }
            | Record::Old(_)
            | Record::Fence
            | Record::Moved(_)
            | Record::Approved { .. } => self.log.bring_all_forward(),
        }
        append()
    }

    /// Takes an intent out of the backlog, behind the income of its coins.
    pub fn bring_intent<'a>(
        &self,
        intent: &Appending,
        coins: impl Iterator<Item = &'a OneTimeKey>,
    ) {
        coins.for_each(|key| self.bring_coin(key));
        self.log.bring_forward(intent);
    }

    fn bring_coin(&self, key: &OneTimeKey) {
        match self.backlog.incomes.borrow().get(key) {
            Some((_, Some(sale))) => self.bring_sales(sale),
            Some((entry, None)) => self.log.bring_forward(entry),
            None => {}
        }
    }

    /// Those of its invoice, up to this one.
    fn bring_sales(&self, last: &Sale) {
        let (mut sales, first) = (self.backlog.sales.borrow_mut(), (Rc::clone(&last.0), 0));
        sales
            .extract_if(&first..=last, |_, _| true)
            .for_each(|(_, it)| self.log.bring_forward(&it));
    }

    /// The fold has come to this record, whichever copy wrote it. One entry is enough for each payment.
    pub fn see_logged(&self, record: &Record) {
        let Backlog { incomes, sales, ends, .. } = &self.backlog;
        let own = match record {
            Record::Received(income) if !incomes.borrow().is_empty() => {
                let key = income.arrival(self.view_keys()).output.key;
                incomes.borrow_mut().remove(&key).map(|(entry, sale)| {
                    sale.and_then(|sale| sales.borrow_mut().remove(&sale));
                    entry
                })
            }
            Record::Ended { transaction, is_burnt: false } => ends.borrow_mut().remove(transaction),
            _ => None,
        };
        own.inspect(Appending::take_as_decided);
    }
}

impl Backlog {
    fn add_income(
        &self,
        key: OneTimeKey,
        memo: &str,
        append: impl FnOnce() -> Result<Appending>,
    ) -> Result<Appending> {
        if let Some((entry, _)) = self.incomes.borrow().get(&key) {
            return Ok(entry.clone());
        }
        let (entry, number) = (append()?, self.sales_made.replace(self.sales_made.get() + 1));
        let sale = memo.starts_with(INVOICE_PREFIX).then(|| (Rc::from(memo), number));
        self.sales.borrow_mut().extend(sale.clone().map(|sale| (sale, entry.clone())));
        self.incomes.borrow_mut().insert(key, (entry.clone(), sale));
        Ok(entry)
    }
}
