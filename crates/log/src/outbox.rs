//! This copy's entries, in the order in which a turn takes them.
//!
//! They wait in two lines. The *backlog* never passes an earlier entry of the *main* line, which may pass it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use thistle_client::sync::Notify;

use crate::Error;
use crate::catch_up::Open;
use crate::format::{Entry, Item};
use crate::pending::{Appending, Kind, Outcome, Pending, Priority};

/// Once so many more entries have passed the backlog than have left it, the two lines take turns.
const MAX_PASSES: u32 = 512;

#[derive(Default)]
struct Line {
    /// Those that have ended leave when they reach the front.
    queue: VecDeque<Rc<Pending>>,
    /// How many of them the present turn has dealt with.
    taken: usize,
}

impl Line {
    fn first(&mut self) -> Option<&Rc<Pending>> {
        while self.queue.pop_front_if(|pending| pending.has_ended()).is_some() {
            self.taken = self.taken.saturating_sub(1);
        }
        self.queue.front()
    }

    fn next(&mut self, turn: u64, doubtful: &mut Vec<Rc<Pending>>) -> Option<Rc<Pending>> {
        loop {
            let pending = self.queue.get(self.taken)?;
            if pending.has_ended() || pending.placed_in.get() == Some(turn) {
                self.taken += 1;
            } else if pending.is_withdrawn.get() {
                doubtful.push(Rc::clone(pending));
                self.taken += 1;
            } else {
                return Some(Rc::clone(pending));
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    main: Line,
    backlog: Line,
    pushed: u64,
    turn: u64,
    passes: u32,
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
    pub fn push(
        &mut self,
        bytes: Vec<u8>,
        kind: Kind,
        priority: Priority,
        changed: &Notify,
    ) -> Appending {
        self.pushed += 1;
        let (sort, recall) = ((kind, priority, self.pushed), Rc::clone(&self.recall));
        let pending = Rc::new(Pending::new(bytes, sort, changed.clone(), recall));
        self.unstored.extend(pending.item.borrow().is_none().then(|| Rc::clone(&pending)));
        let line = if priority == Priority::Backlog { &mut self.backlog } else { &mut self.main };
        line.queue.push_back(Rc::clone(&pending));
        Appending(pending)
    }

    /// The entry then stands in both lines, and goes with the quicker.
    pub fn bring_forward(&mut self, pending: &Rc<Pending>) {
        if pending.priority == Priority::Backlog && !pending.is_forward.replace(true) {
            self.main.queue.push_back(Rc::clone(pending));
        }
    }

    pub fn bring_all_forward(&mut self) {
        for pending in &self.backlog.queue {
            self.main.queue.extend((!pending.is_forward.replace(true)).then(|| Rc::clone(pending)));
        }
        self.backlog = Line::default();
    }

    /// The log has moved, and has none of these entries. Their pieces lie under its first key.
    pub fn begin_anew(&mut self) {
        self.places.clear();
        let backlog = self.backlog.queue.iter().filter(|it| !it.is_forward.get());
        let large =
            self.main.queue.iter().chain(backlog).filter(|it| !it.large.borrow().is_empty());
        self.unstored = large.cloned().collect();
        self.unstored.iter().for_each(|pending| drop(pending.item.take()));
    }

    /// It also drops those that have ended.
    fn oldest(&mut self) -> Option<&Rc<Pending>> {
        self.main.first().into_iter().chain(self.backlog.first()).min_by_key(|it| it.serial)
    }

    /// It changes whenever the entry that has waited longest ends.
    pub fn oldest_serial(&mut self) -> Option<u64> {
        self.oldest().map(|pending| pending.serial)
    }

    pub fn is_empty(&mut self) -> bool {
        self.oldest().is_none()
    }

    /// Whether a turn would be of use. One piece is stored as soon as a turn is won.
    pub fn wants_turn(&mut self) -> bool {
        self.oldest().is_some_and(|it| it.is_near())
            || self.main.first().is_some_and(|it| it.is_near())
    }

    pub fn is_awaited(&self) -> bool {
        self.main.queue.iter().any(|it| it.priority == Priority::Awaited && !it.has_ended())
    }

    /// Whether the next entry to propose lacks only its one piece.
    pub fn awaits_piece(&self) -> bool {
        let next = self.main.queue.get(self.main.taken).filter(|next| !next.has_ended());
        next.is_some_and(|next| next.item.borrow().is_none() && next.is_near())
    }

    /// Begins a turn. What the adopted head has already is not proposed again.
    pub fn adopt(&mut self, open: &Open) {
        self.turn += 1;
        (self.main.taken, self.backlog.taken, self.doubtful) = (0, 0, Vec::new());
        self.recall.set(false);
        for (number, entry) in (open.first..).zip(&open.entries) {
            let proposed = self.places.get(&number).into_iter().flatten();
            let same = proposed.filter(|pending| pending.is(&entry.item));
            same.for_each(|pending| pending.placed_in.set(Some(self.turn)));
        }
    }

    /// The entries that may be proposed next: that of the main line, and that of the backlog.
    pub fn next(&mut self) -> [Option<Appending>; 2] {
        let main = self.main.next(self.turn, &mut self.doubtful);
        let backlog = self.backlog.next(self.turn, &mut self.doubtful);
        if backlog.is_none() {
            self.passes = 0;
        }
        let backlog = backlog.filter(|it| main.as_ref().is_none_or(|main| it.serial < main.serial));
        [main, backlog].map(|next| next.filter(|it| it.item.borrow().is_some()).map(Appending))
    }

    /// Whether the backlog's next entry is due, however much else waits.
    pub fn owes_backlog(&self) -> bool {
        self.passes >= MAX_PASSES
    }

    /// Proposes one of the [next](Self::next) entries, which will have this `number`.
    pub fn take(&mut self, Appending(pending): &Appending, number: u64) -> Option<Entry> {
        let (item, joined) = (pending.item.borrow().clone()?, pending.large.borrow().clone());
        pending.was_proposed.set(true);
        pending.placed_in.set(Some(self.turn));
        self.places.entry(number).or_default().push(Rc::clone(pending));
        self.passes = match pending.priority {
            Priority::Backlog => self.passes.saturating_sub(1),
            _ => MAX_PASSES.min(self.passes + 1),
        };
        Some(Entry { item, joined })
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
        self.oldest();
    }

    pub fn end_all(&mut self, error: &Error) {
        let Self { main, backlog, .. } = std::mem::take(self);
        main.queue.iter().chain(&backlog.queue).for_each(|it| it.end(Err(error.clone())));
    }
}
