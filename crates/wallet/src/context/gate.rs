//! The one way into the log for records that pay, or that let a payout pay.
//!
//! **The log asks the gate whenever it is about to propose such a record, in any turn. A no withdraws the record, and
//! its author starts over once that is certain.** A leader has folded all that others have put before its entries, and
//! a record waits for those of this copy that bear on it. So these checks bind like rules of the fold, which has none
//! of them: copies do not share their stored cancels, clocks, tokens and lists of stalled cells.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use thistle_books::log::{Intent, Record, Signed};
use thistle_books::payout::{self, Change};
use thistle_books::{Built, Conditions, Destination, Life, Order, Plan, Request};
use thistle_log::{Appending, Outcome, Verdict};
use thistle_money::{Effect, NetworkId};
use thistle_payout_rules::{Mark, Name};

use super::{Context, Result};

/// Why a payment may not be proposed now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Bar {
    /// Its id has paid, or has left that life. Or its payout has left that version.
    Ended,
    /// This copy has stored a cancel of its id or its payout.
    Cancelling,
    /// A payout's row is to pay its request.
    Reserved,
    /// Another id has paid its request.
    RequestPaid,
    /// A transaction that is not final yet would.
    Contested,
    /// These payments equal it, and its author had not seen them.
    Twins(Vec<String>),
    Expired,
    /// A stalled cell has both inboxes of a recipient, or the key of an output.
    Stalled,
    /// One of its coins is frozen.
    Frozen,
}

/// Transactions that count together or not at all.
pub(crate) struct Spending {
    /// Each with the lives of its ids.
    pub transactions: Vec<(Rc<Built>, Vec<Life>)>,
    /// Those of a plan. This copy's orders keep their own.
    pub conditions: Option<Conditions>,
}

impl Spending {
    fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.transactions.iter().map(|(built, _)| &built.plan)
    }
}

/// What the check of a payout has taken for granted.
#[derive(Default)]
pub(crate) struct Proviso {
    /// Its author may change only a payout that has never been opened.
    pub is_proposal: bool,
    /// When the first of its requests expires, in seconds since 1970.
    pub expires: Option<u64>,
    pub lookout: Option<Rc<Lookout>>,
}

/// Watches for payments that a payout's check would have had to judge.
pub(crate) struct Lookout {
    is_meant: Box<dyn Fn(Mark) -> bool>,
    has_seen: Cell<bool>,
}

impl Lookout {
    fn finds_in(&self, plan: &Plan, network: NetworkId) -> bool {
        plan.orders.iter().flat_map(|order| &order.lines).any(|line| {
            matches!(line.to, Destination::Wallet(to)
                if (self.is_meant)(Mark::of((to.address(network), line.amount, &line.memo))))
        })
    }
}

/// A record that only the gate can log, with what it is judged by.
pub(crate) enum Draft {
    Intent(Intent, Spending),
    Signed(Signed, Spending),
    Change(Change, Proviso),
}

/// What the gate keeps of a draft, until that has its outcome.
enum Case {
    Intent(Spending),
    Signed(Spending),
    Change(Name, Proviso),
}

impl Case {
    fn plans(&self) -> impl Iterator<Item = &Plan> {
        let spending = match self {
            Self::Intent(spending) | Self::Signed(spending) => Some(spending),
            Self::Change(..) => None,
        };
        spending.into_iter().flat_map(Spending::plans)
    }
}

#[derive(Default)]
pub(super) struct Gate {
    /// In the order of their entries. Each case ends with its entry.
    undecided: RefCell<VecDeque<(Weak<Case>, Appending)>>,
    lookouts: RefCell<Vec<Weak<Lookout>>>,
}

impl Gate {
    fn undecided(&self) -> Vec<(Rc<Case>, Appending)> {
        let all = self.undecided.borrow();
        let open = all.iter().filter(|(_, appending)| !appending.has_ended());
        open.filter_map(|(case, appending)| Some((case.upgrade()?, appending.clone()))).collect()
    }

    /// Whether an entry before this one is undecided, and `bears` on it.
    fn has_ahead(&self, own: &Case, bears: impl Fn(&Case) -> bool) -> bool {
        let all = self.undecided();
        all.iter().take_while(|(case, _)| !std::ptr::eq(&**case, own)).any(|(case, _)| bears(case))
    }
}

impl Context {
    /// Queues the record, which is withdrawn if it ever fails its checks. Only for a caller that has
    /// [awaited the import](Self::await_import).
    pub fn pass_gate(&self, draft: Draft) -> Result<Appending> {
        let (record, case) = match draft {
            Draft::Intent(intent, spending) => (Record::Intent(intent), Case::Intent(spending)),
            Draft::Signed(signed, spending) => (Record::Signed(signed), Case::Signed(spending)),
            Draft::Change(change, proviso) => {
                let case = Case::Change(change.payout.clone(), proviso);
                (Record::Payout(payout::Record::Change(change)), case)
            }
        };
        let (appending, case, me) = (self.append_any(&record)?, Rc::new(case), self.me.clone());
        let mut undecided = self.gate.undecided.borrow_mut();
        while undecided.pop_front_if(|(_, appending)| appending.has_ended()).is_some() {}
        undecided.push_back((Rc::downgrade(&case), appending.clone()));
        appending.only_if(move || {
            me.upgrade().and_then(|this| this.verdict(&case).ok()).unwrap_or(Verdict::Withdraw)
        });
        Ok(appending)
    }

    /// The same, and waits for the record's outcome. One that is decided may yet not have counted.
    pub async fn record_by_gate(&self, draft: Draft) -> Result<Outcome> {
        Ok(self.pass_gate(draft)?.outcome().await?)
    }

    /// Does what this copy can to keep the records with these ids out of the log. A head may be on its way with one.
    pub fn withdraw_payments(&self, is_meant: impl Fn(&str) -> bool) {
        for (case, appending) in self.gate.undecided() {
            if case.plans().flat_map(Plan::ids).any(&is_meant) {
                appending.withdraw();
            }
        }
    }

    /// Watches the payments that are decided from now on.
    pub fn look_out_for(&self, is_meant: impl Fn(Mark) -> bool + 'static) -> Rc<Lookout> {
        let lookout = Rc::new(Lookout { is_meant: Box::new(is_meant), has_seen: Cell::new(false) });
        let mut lookouts = self.gate.lookouts.borrow_mut();
        lookouts.retain(|it| it.strong_count() > 0);
        lookouts.push(Rc::downgrade(&lookout));
        lookout
    }

    pub fn show_to_lookouts(&self, decided: &Plan) {
        for lookout in self.gate.lookouts.borrow().iter().filter_map(Weak::upgrade) {
            lookout.has_seen.update(|seen| seen || lookout.finds_in(decided, self.keys.network));
        }
    }

    fn verdict(&self, case: &Case) -> Result<Verdict> {
        let passes = match case {
            Case::Intent(spending) => {
                if self.has_rival_ahead(case, spending)? {
                    return Ok(Verdict::Wait);
                }
                let mut passes = self.admits(spending)?;
                for id in spending.plans().flat_map(Plan::ids) {
                    passes &= !self.above()?.is_sweep_outgrown(id, 0)?;
                }
                passes
            }
            Case::Signed(spending) => {
                if self.gate.has_ahead(case, |_| true) {
                    return Ok(Verdict::Wait);
                }
                self.admits(spending)? && self.would_count(spending)?
            }
            Case::Change(name, Proviso { is_proposal, expires, lookout }) => {
                let is_watched = |plan: &Plan| {
                    lookout.as_ref().is_some_and(|it| it.finds_in(plan, self.keys.network))
                };
                let bears =
                    |it: &Case| matches!(it, Case::Change(..)) || it.plans().any(is_watched);
                if self.gate.has_ahead(case, bears) {
                    return Ok(Verdict::Wait);
                }
                let is_unopened = || self.read(|it| it.is_unopened(&it.standing_or_new(name)?));
                !self.has_expired(*expires)
                    && lookout.as_ref().is_none_or(|it| !it.has_seen.get())
                    && (!is_proposal || is_unopened()?)
            }
        };
        Ok(if passes { Verdict::Go } else { Verdict::Withdraw })
    }

    /// Whether an undecided record of this copy would bar one of these orders.
    fn has_rival_ahead(&self, case: &Case, spending: &Spending) -> Result<bool> {
        for order in spending.plans().flat_map(|plan| &plan.orders) {
            let request = Request::of(order, self.keys.network);
            let minds_twins = self.conditions_of(spending, order)?.unless_twin.is_some();
            let is_rival = |other: &Order| {
                request.as_ref().is_some_and(|it| it.is_also_in(other))
                    || minds_twins && other.lines.iter().any(|it| order.lines.contains(it))
            };
            let has_rival = |other: &Case| other.plans().flat_map(|it| &it.orders).any(is_rival);
            if (request.is_some() || minds_twins) && self.gate.has_ahead(case, has_rival) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn conditions_of(&self, spending: &Spending, order: &Order) -> Result<Conditions> {
        match (&spending.conditions, &order.id) {
            (Some(conditions), _) => Ok(conditions.clone()),
            (None, Some(id)) => self.above()?.conditions_of(id),
            (None, None) => Ok(Conditions::default()),
        }
    }

    fn admits(&self, spending: &Spending) -> Result<bool> {
        // A leader that has slept through an outage still takes itself for one.
        Ok(!self.client().has_missed_news() && self.bar_to_spending(spending)?.is_none())
    }

    /// Whether the fold would take these transactions in the next entry.
    pub fn would_count(&self, spending: &Spending) -> Result<bool> {
        let plans =
            spending.transactions.iter().map(|(it, lives)| (it.plan.clone(), lives.clone()));
        self.read(|books| books.admits_all(&Vec::from_iter(plans)))
    }

    /// The first bar, with the order that it is about, if it is about one.
    pub fn bar_to_spending<'a>(
        &self,
        spending: &'a Spending,
    ) -> Result<Option<(Bar, Option<&'a Order>)>> {
        self.heed_stalls()?;
        for (built, lives) in &spending.transactions {
            let mut lives = lives.iter();
            for order in &built.plan.orders {
                let life =
                    order.id.as_ref().and_then(|_| lives.next()).copied().unwrap_or_default();
                let conditions = Conditions { life, ..self.conditions_of(spending, order)? };
                if let Some(bar) = self.bar_to(order, &conditions)? {
                    return Ok(Some((bar, Some(order))));
                }
            }
        }
        for (built, _) in &spending.transactions {
            if let Some(bar) = self.bar_to_transaction(built)? {
                return Ok(Some((bar, None)));
            }
        }
        Ok(None)
    }

    /// Bars that last come before those that pass.
    pub fn bar_to(&self, order: &Order, conditions: &Conditions) -> Result<Option<Bar>> {
        if let Some(id) = &order.id {
            if !self.read(|books| books.admits_order(id, conditions.life))? {
                return Ok(Some(Bar::Ended));
            } else if self.is_being_cancelled(id)? {
                return Ok(Some(Bar::Cancelling));
            }
        }
        Ok(match self.above()?.rival_of(order, conditions)? {
            Some(bar) => Some(bar),
            None if self.has_expired(conditions.expires) => Some(Bar::Expired),
            None if self.read(|books| books.pays_reserved(order))? => Some(Bar::Reserved),
            None => (!self.can_reach_recipients(order)).then_some(Bar::Stalled),
        })
    }

    fn bar_to_transaction(&self, built: &Built) -> Result<Option<Bar>> {
        let (stalls, Plan { inputs, orders, .. }) = (self.client().stalls(), &built.plan);
        if stalls.is_empty() {
            return Ok(None);
        }
        let is_frozen = self.read(|books| match &inputs[..] {
            // A coin thaws by being paid alone to its own wallet.
            [sole] if orders.is_empty() && books.movable(&sole.key)?.is_some() => Ok(false),
            _ => Ok(inputs.iter().any(|input| books.is_frozen(&input.key))),
        })?;
        let is_listed = matches!(&built.assembled.transaction().effect, Effect::Pay(outputs)
            if outputs.iter().any(|output| stalls.contains(&output.key.address())));
        Ok(is_frozen.then_some(Bar::Frozen).or(is_listed.then_some(Bar::Stalled)))
    }

    pub fn has_expired(&self, expires: Option<u64>) -> bool {
        expires.is_some_and(|seconds| self.unix_ms() / 1000 >= seconds)
    }
}
