//! This copy's entries, from their `append` until their outcome is known.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use thistle_client::sync::Notify;

use crate::Error;
use crate::catch_up::Open;
use crate::format::{Entry, Item, MAX_INLINE_BYTES, MAX_PAGE_BYTES};

/// How an [`Appending`] ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The entry is in the log, and has been folded.
    Decided,
    /// It was withdrawn, and will never be in the log.
    Withdrawn,
}

/// What an entry's [check](Appending::only_if) says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Propose it.
    Go,
    /// Ask again once another of this copy's earlier entries has ended. Later ones wait too.
    Wait,
    /// [Withdraw](Appending::withdraw) it.
    Withdraw,
}

/// What a reader can do with an entry while it is open, and so what its writer owes it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// Nothing.
    Plain,
    /// Find out elsewhere whether it was decided.
    Traceable,
    /// Use it.
    Fact,
}

/// An entry on its way into the log. Dropping this changes nothing.
#[derive(Clone)]
pub struct Appending(Rc<Pending>);

impl Appending {
    /// Resolves after [`Owner::fold`](crate::Owner::fold) has had the entry, or once it is certain
    /// that it never will.
    pub async fn outcome(&self) -> Result<Outcome, Error> {
        loop {
            match self.0.outcome.get() {
                Some(outcome) => return outcome.clone(),
                None => self.0.ended.notified().await,
            }
        }
    }

    /// Whether it has its [outcome](Self::outcome).
    pub fn has_ended(&self) -> bool {
        self.0.has_ended()
    }

    /// Has `check` asked whenever the entry is about to be proposed, in any turn. Give it before any `await`.
    ///
    /// By then the owner has had all that stands before the entry, but for facts and this copy's own entries. So the
    /// check binds like a rule of the fold.
    pub fn only_if(&self, check: impl Fn() -> Verdict + 'static) {
        self.0.check.replace(Some(Rc::new(check)));
    }

    /// The entry is sent no more, unless a member turns out to have it. Then it is decided all the same.
    pub fn withdraw(&self) {
        let pending = &self.0;
        if pending.is_withdrawn.get() || pending.has_ended() {
            return;
        } else if pending.was_proposed.get() {
            pending.recall.set(true);
        }
        self.leave_out();
        pending.log_changed.notify_all();
    }

    /// Withdraws one that the present turn has not taken.
    pub(crate) fn leave_out(&self) {
        self.0.is_withdrawn.set(true);
        if !self.0.was_proposed.get() {
            self.0.end(Ok(Outcome::Withdrawn));
        }
    }

    /// `None` if it has no check. The outbox must not be borrowed.
    pub(crate) fn verdict(&self) -> Option<Verdict> {
        let check = self.0.check.borrow().clone();
        check.map(|check| check())
    }
}

pub(crate) struct Pending {
    /// The whole of a large entry.
    pub large: RefCell<Vec<u8>>,
    /// A large entry has none until its pieces are stored.
    pub item: RefCell<Option<Item>>,
    kind: Kind,
    check: RefCell<Option<Rc<dyn Fn() -> Verdict>>>,
    was_proposed: Cell<bool>,
    is_withdrawn: Cell<bool>,
    /// It is in the log that the present turn extends.
    is_placed: Cell<bool>,
    outcome: OnceCell<Result<Outcome, Error>>,
    pub ended: Notify,
    log_changed: Notify,
    recall: Rc<Cell<bool>>,
}

impl Pending {
    pub fn has_ended(&self) -> bool {
        self.outcome.get().is_some()
    }

    fn is(&self, item: &Item) -> bool {
        self.item.borrow().as_ref() == Some(item)
    }

    fn is_near(&self) -> bool {
        self.item.borrow().is_some() || self.large.borrow().len() <= MAX_PAGE_BYTES
    }

    fn end(&self, outcome: Result<Outcome, Error>) {
        self.outcome.get_or_init(|| outcome);
        self.large.take();
        self.check.take();
        self.ended.notify_all();
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// In the order of their calls. Those that have ended leave when they reach the front.
    queue: VecDeque<Rc<Pending>>,
    /// How many of them the present turn has dealt with.
    taken: usize,
    /// Where in the log each was proposed, in any turn. A later leader may adopt any of those heads.
    places: BTreeMap<u64, Vec<Rc<Pending>>>,
    /// Withdrawn, and left out of the present turn. Its next decided head ends them.
    doubtful: Vec<Rc<Pending>>,
    /// An entry that the present turn may be sending has been withdrawn.
    recall: Rc<Cell<bool>>,
    /// Large entries whose pieces are yet to be stored.
    pub unstored: VecDeque<Rc<Pending>>,
}

impl Outbox {
    pub fn push(&mut self, bytes: Vec<u8>, kind: Kind, log_changed: &Notify) -> Appending {
        let (item, large) = match bytes.len() {
            ..=MAX_INLINE_BYTES => (RefCell::new(Some(Item::Inline(bytes))), RefCell::default()),
            _ => (RefCell::default(), bytes.into()),
        };
        let (check, was_proposed, is_withdrawn, is_placed, outcome, ended) = Default::default();
        let (log_changed, recall) = (log_changed.clone(), Rc::clone(&self.recall));
        let pending = Rc::new(Pending {
            large,
            item,
            kind,
            check,
            was_proposed,
            is_withdrawn,
            is_placed,
            outcome,
            ended,
            log_changed,
            recall,
        });
        self.unstored.extend(pending.item.borrow().is_none().then(|| Rc::clone(&pending)));
        self.queue.push_back(Rc::clone(&pending));
        Appending(pending)
    }

    /// The log has moved, and has none of these entries. Their pieces lie under its first key.
    pub fn begin_anew(&mut self) {
        self.places.clear();
        let large = self.queue.iter().filter(|pending| !pending.large.borrow().is_empty());
        self.unstored = large.cloned().collect();
        self.unstored.iter().for_each(|pending| drop(pending.item.take()));
    }

    pub fn is_empty(&mut self) -> bool {
        self.drop_ended();
        self.queue.is_empty()
    }

    /// Whether a turn would be of use. One piece is stored as soon as a turn is won.
    pub fn wants_turn(&mut self) -> bool {
        self.drop_ended();
        self.queue.front().is_some_and(|first| first.is_near())
    }

    /// Whether the next entry to propose lacks only its one piece.
    pub fn awaits_piece(&self) -> bool {
        let next = self.queue.get(self.taken).filter(|next| !next.has_ended());
        next.is_some_and(|next| next.item.borrow().is_none() && next.is_near())
    }

    /// Begins a turn. What the adopted head has already is not proposed again.
    pub fn adopt(&mut self, open: &Open) {
        self.queue.iter().for_each(|pending| pending.is_placed.set(false));
        (self.taken, self.doubtful) = (0, Vec::new());
        self.recall.set(false);
        for (number, entry) in (open.first..).zip(&open.entries) {
            let proposed = self.places.get(&number).into_iter().flatten();
            let same = proposed.filter(|pending| pending.is(&entry.item));
            same.for_each(|pending| pending.is_placed.set(true));
        }
    }

    /// The next entry to propose.
    pub fn next(&mut self) -> Option<Appending> {
        loop {
            let pending = self.queue.get(self.taken)?;
            if pending.has_ended() || pending.is_placed.get() {
                self.taken += 1;
            } else if pending.is_withdrawn.get() {
                self.doubtful.push(Rc::clone(pending));
                self.taken += 1;
            } else {
                return pending.item.borrow().is_some().then(|| Appending(Rc::clone(pending)));
            }
        }
    }

    /// Proposes the [next](Self::next) entry, which will have this `number`.
    pub fn take(&mut self, number: u64) -> Option<(Entry, Kind)> {
        let Appending(pending) = self.next()?;
        let (item, joined) = (pending.item.borrow().clone()?, pending.large.borrow().clone());
        pending.was_proposed.set(true);
        self.places.entry(number).or_default().push(Rc::clone(&pending));
        self.taken += 1;
        Some((Entry { item, joined }, pending.kind))
    }

    /// Whether the turn must end, since each of its heads extends the one before.
    pub fn is_recalled(&self) -> bool {
        self.recall.get()
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubtful.is_empty()
    }

    /// A head of the present turn is decided, so no head of an earlier one can be adopted any more.
    pub fn end_doubts(&mut self) {
        self.doubtful.drain(..).for_each(|pending| pending.end(Ok(Outcome::Withdrawn)));
    }

    /// Takes those that were proposed as entry `number`, which turns out to be `item`.
    pub fn matches(&mut self, number: u64, item: &Item) -> Vec<Rc<Pending>> {
        let mut proposed = self.places.remove(&number).unwrap_or_default();
        // A turn that was already lost may have proposed at places that were folded.
        self.places.extract_if(..number, |_, _| true).for_each(drop);
        proposed.retain(|pending| pending.is(item));
        proposed
    }

    pub fn end_decided(&mut self, decided: Vec<Rc<Pending>>) {
        decided.iter().for_each(|pending| pending.end(Ok(Outcome::Decided)));
        self.drop_ended();
    }

    pub fn end_all(&mut self, error: &Error) {
        std::mem::take(self).queue.iter().for_each(|pending| pending.end(Err(error.clone())));
    }

    fn drop_ended(&mut self) {
        while self.queue.pop_front_if(|pending| pending.has_ended()).is_some() {
            self.taken = self.taken.saturating_sub(1);
        }
    }
}
