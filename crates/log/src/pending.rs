//! One entry of this copy, from its `append` until its outcome is known.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use thistle_client::sync::Notify;

use crate::Error;
use crate::format::{Item, MAX_INLINE_BYTES, MAX_PAGE_BYTES};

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
pub enum Kind {
    /// Nothing.
    Plain,
    /// Find out elsewhere whether it was decided.
    Traceable,
    /// Use it.
    Fact,
}

/// Who waits for an entry, and so what it gives way to.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Priority {
    /// Nobody does, and later entries of a higher priority pass it, unless it is [brought forward](crate::Log::bring_forward).
    Backlog,
    /// Nobody does, so another copy that leads is given time to [make it needless](Appending::take_as_decided).
    Upkeep,
    /// A caller does.
    Awaited,
}

/// An entry on its way into the log. Dropping this changes nothing.
#[derive(Clone)]
pub struct Appending(pub(crate) Rc<Pending>);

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

    /// The fold has had another entry that does this one's work. It is proposed no more, and may be in the log or not.
    pub fn take_as_decided(&self) {
        self.0.end(Ok(Outcome::Decided));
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
    pub kind: Kind,
    pub priority: Priority,
    /// It counts the calls of `append`.
    pub serial: u64,
    check: RefCell<Option<Rc<dyn Fn() -> Verdict>>>,
    pub was_proposed: Cell<bool>,
    pub is_withdrawn: Cell<bool>,
    pub is_forward: Cell<bool>,
    /// The last turn whose log had it.
    pub placed_in: Cell<Option<u64>>,
    outcome: OnceCell<Result<Outcome, Error>>,
    pub ended: Notify,
    log_changed: Notify,
    recall: Rc<Cell<bool>>,
}

impl Pending {
    pub fn new(
        bytes: Vec<u8>,
        (kind, priority, serial): (Kind, Priority, u64),
        log_changed: Notify,
        recall: Rc<Cell<bool>>,
    ) -> Self {
        let (item, large) = match bytes.len() {
            ..=MAX_INLINE_BYTES => (RefCell::new(Some(Item::Inline(bytes))), RefCell::default()),
            _ => (RefCell::default(), bytes.into()),
        };
        let (check, was_proposed, is_withdrawn, is_forward, placed_in, outcome, ended) =
            Default::default();
        Self {
            large,
            item,
            kind,
            priority,
            serial,
            check,
            was_proposed,
            is_withdrawn,
            is_forward,
            placed_in,
            outcome,
            ended,
            log_changed,
            recall,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.outcome.get().is_some()
    }

    pub fn is(&self, item: &Item) -> bool {
        self.item.borrow().as_ref() == Some(item)
    }

    pub fn is_near(&self) -> bool {
        self.item.borrow().is_some() || self.large.borrow().len() <= MAX_PAGE_BYTES
    }

    pub fn end(&self, outcome: Result<Outcome, Error>) {
        self.outcome.get_or_init(|| outcome);
        self.large.take();
        self.check.take();
        self.ended.notify_all();
    }
}
