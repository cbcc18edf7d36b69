//! Exposes an old disk. A node leaves stamps of its progress with its [`Circle`], and asks for them
//! back when it starts.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey};
use thistle_overlay::{Peer, Quorum, Seat, Stage};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_store::{Store, StoreError, StoreExt};

use crate::context::Context;
use crate::message::Message;
use crate::own_seat::circle::Circle;
use crate::own_seat::life::Record;
use crate::own_seat::stamp_schedule::StampSchedule;
use crate::{Action, tables};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_secs(2);
/// Stamps are kept for this many groups' worth of seats, the nearest first.
const KEPT_GROUPS: usize = 8;

/// An incarnation, and the write counter.
type Progress = (Stage, u64);

/// How far a disk had come. Only its author ever checks it, so a keyed hash does for a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The incarnation, and the write counter.
    pub progress: Progress,
    /// Names the start of the process that made it.
    pub run: u64,
    /// On all the rest, under the author's secret.
    pub seal: Hash,
}

impl Stamp {
    fn new(context: &Context, progress: Progress, run: u64) -> Self {
        let seal = context.secret.derive("thistle/stamp", &(context.network, progress, run));
        Self { progress, run, seal }
    }
}

/// The stamps that others have left here.
pub struct Keeper {
    stamps: BTreeMap<PublicKey, Stamp>,
    is_dirty: bool,
    /// The node is stopping, or some author has no stamp on the disk, so that not even its first disk could be exposed.
    is_urgent: bool,
    saved_at: Time,
}

impl Keeper {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let stamps = store.load(tables::STAMPS, &[])?.unwrap_or_default();
        Ok(Self { stamps, is_dirty: false, is_urgent: false, saved_at: Time(0) })
    }

    pub fn get(&self, key: &PublicKey) -> Option<Stamp> {
        self.stamps.get(key).copied()
    }

    pub fn keep(&mut self, context: &Context, key: PublicKey, stamp: Stamp) {
        let roster = context.book.roster();
        let Some(own) = context.seat().filter(|_| roster.get(&key).is_some()) else { return };
        if self.get(&key).is_some_and(|kept| kept.progress >= stamp.progress) {
            return;
        }
        let is_first = self.stamps.insert(key, stamp).is_none();
        self.is_dirty = true;
        if self.stamps.len() > KEPT_GROUPS * context.quorum().size() {
            let uselessness = |key: &PublicKey| {
                roster
                    .get(key)
                    .map(|seat| (!seat.stage.is_live(), seat.position.distance(own.position)))
            };
            if let Some(least_useful) = self.stamps.keys().copied().max_by_key(uselessness) {
                self.stamps.remove(&least_useful);
            }
        }
        self.is_urgent |= is_first && self.stamps.contains_key(&key);
    }

    pub fn hurry(&mut self) {
        self.is_urgent |= self.is_dirty;
    }

    /// Whether a stamp must be saved in this turn.
    pub fn must_save(&self) -> bool {
        self.is_urgent
    }

    /// Saves once a tick, since an fsync for every stamp would cost more than stamps are worth. From
    /// half a tick on it takes any fsync that is coming anyway. An author's first stamp does not wait.
    pub fn save(&mut self, context: &Context, store: &mut dyn Store) {
        let gap = if store.is_dirty() { context.tick / 2 } else { context.tick };
        if self.is_urgent || self.is_dirty && context.now >= self.saved_at + gap {
            store.save(tables::STAMPS, &[], &self.stamps);
            (self.is_dirty, self.is_urgent, self.saved_at) = (false, false, context.now);
        }
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Time> {
        self.is_dirty.then_some(self.saved_at + context.tick)
    }
}

/// This node's own stamps.
///
/// Each in the circle is asked for its stamp, for as long as it takes, and gets no new one until it
/// has answered: that would overwrite the evidence.
pub struct Stamper {
    circle: Circle,
    /// The newest incarnation that the disk knew of at the start, while that life goes on.
    opened_incarnation: Option<Stage>,
    opened_counter: Option<u64>,
    counter: u64,
    /// Those in the present circle that have passed this start.
    answered: Vec<PublicKey>,
    /// Those of them that gave back a stamp of this node's.
    vouchers: Vec<PublicKey>,
    /// Those of them that had no stamp. They get one out of turn.
    unstamped: Vec<PublicKey>,
    /// Those that the node went ahead without, at this start or an earlier one, the oldest
    /// first. Each is listed with how far the disk had come then, since its counter has run on.
    overdue: Vec<(PublicKey, Progress)>,
    is_unsaved: bool,
    retry: Retry,
    is_confirmed: bool,
    schedule: StampSchedule,
    /// The juror that was stamped last.
    turn: usize,
}

impl Stamper {
    pub fn load(context: &Context, record: Record, store: &dyn Store) -> Result<Self, StoreError> {
        let opened_incarnation = record.held.max(record.claim);
        Ok(Self {
            circle: Circle::default(),
            opened_incarnation,
            opened_counter: None,
            counter: 0,
            answered: Vec::new(),
            vouchers: Vec::new(),
            unstamped: Vec::new(),
            overdue: store.load(tables::OVERDUE_JURORS, &[])?.unwrap_or_default(),
            is_unsaved: false,
            retry: Retry::new(context.now, FIRST_RETRY, LONGEST_RETRY),
            // Only a disk without an incarnation claims nothing. A founder's first may be an old copy.
            is_confirmed: opened_incarnation.is_none(),
            schedule: StampSchedule::default(),
            turn: 0,
        })
    }

    /// Must be durable before the next stamp is sent.
    pub fn save(&mut self, store: &mut dyn Store) {
        if std::mem::take(&mut self.is_unsaved) {
            store.save(tables::OVERDUE_JURORS, &[], &self.overdue);
        }
    }

    /// Whether enough have answered without showing the disk to be old.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Whether `key` is one that the node went ahead without, and whose answer it still asks for.
    pub fn is_overdue(&self, key: &PublicKey) -> bool {
        self.overdue_since(key).is_some() && self.circle.contains(key) && self.awaits(key)
    }

    fn overdue_since(&self, key: &PublicKey) -> Option<Progress> {
        self.overdue.iter().find(|(keeper, _)| keeper == key).map(|(_, since)| *since)
    }

    fn awaits(&self, key: &PublicKey) -> bool {
        self.opened_incarnation.is_some() && !self.answered.contains(key)
    }

    fn awaits_any(&self) -> bool {
        self.circle.members().iter().any(|seat| self.awaits(&seat.key))
    }

    /// Ends the check, because the life that it was about has ended.
    pub fn forget_opening(&mut self) {
        (self.opened_incarnation, self.is_confirmed) = (None, true);
        self.is_unsaved |= !std::mem::take(&mut self.overdue).is_empty();
    }

    /// Asks those that have not answered and that `is_chosen` picks.
    pub fn ask(&self, context: &mut Context, is_chosen: impl Fn(&Seat) -> bool) {
        let mut asked = self.circle.members().to_vec();
        asked.retain(|seat| is_chosen(seat) && self.awaits(&seat.key));
        context.send_seats(&asked, &Message::Recall { run: context.run });
    }

    /// Takes an answer, and returns whether it proves that the disk is old.
    pub fn recalled(
        &mut self,
        context: &Context,
        from: Peer,
        run: u64,
        stamp: Option<Stamp>,
    ) -> bool {
        let Some(opened) = self.opened_incarnation.zip(self.opened_counter) else { return false };
        let own = stamp.filter(|it| *it == Stamp::new(context, it.progress, it.run));
        let since = self.overdue_since(&from.key).unwrap_or(opened);
        if own.is_some_and(|stamp| stamp.run != context.run && stamp.progress > since) {
            return true;
        }
        if run != context.run || !self.circle.contains(&from.key) || !self.awaits(&from.key) {
            return false;
        }
        self.answered.push(from.key);
        self.vouchers.extend(own.map(|_| from.key));
        self.unstamped.extend(stamp.is_none().then_some(from.key));
        self.is_unsaved |= self.overdue.extract_if(.., |(key, _)| *key == from.key).count() > 0;
        self.review(context);
        false
    }

    /// Must follow each answer, and each change of the circle.
    fn review(&mut self, context: &Context) {
        if let Some(opened) = self.opened_incarnation.zip(self.opened_counter)
            && !self.is_confirmed
            && self.has_enough_answers(context.quorum())
        {
            self.is_confirmed = true;
            self.note_overdue(opened, KEPT_GROUPS * context.quorum().size());
        }
        if self.is_confirmed && self.counter > 0 {
            self.schedule.owe(context.now, self.circle.jury().len());
        }
    }

    /// With this node they make a majority, so a restart gets by with `f` members down. A group stands in
    /// for the jury only with members that have been stamped, since the others could expose nothing.
    fn has_enough_answers(&self, quorum: Quorum) -> bool {
        let (jury, others) = (self.circle.jury(), quorum.majority() - 1);
        let jurors = jury.iter().filter(|seat| self.answered.contains(&seat.key)).count();
        jurors >= jury.len().saturating_sub(quorum.faults()).clamp(1, others)
            || self.circle.most_in_a_group(&self.vouchers) >= others
    }

    fn note_overdue(&mut self, opened: Progress, most: usize) {
        for Seat { key, .. } in self.circle.members() {
            if self.awaits(key) && self.overdue_since(key).is_none() {
                self.overdue.push((*key, opened));
                self.is_unsaved = true;
            }
        }
        self.overdue.drain(..self.overdue.len().saturating_sub(most));
    }

    pub fn progress(&mut self, context: &mut Context, counter: u64, held: Option<Stage>) {
        self.opened_counter.get_or_insert(counter);
        if counter > std::mem::replace(&mut self.counter, counter) && self.is_confirmed {
            self.schedule.owe(context.now, context.quorum().size());
        }
        if let Some(held) = held.filter(|_| self.is_confirmed && counter > 0)
            && !self.unstamped.is_empty()
        {
            let unstamped = std::mem::take(&mut self.unstamped);
            for keeper in self.circle.members().iter().filter(|it| unstamped.contains(&it.key)) {
                self.stamp(context, keeper, held);
            }
        }
        if self.schedule.is_near(context.now) {
            self.stamp_next(context, held);
        }
    }

    /// Newcomers need a stamp, and may have one to give back.
    pub fn follow_circle(&mut self, context: &mut Context) {
        let Some(before) = self.circle.follow(context) else { return };
        for keys in [&mut self.answered, &mut self.vouchers, &mut self.unstamped] {
            keys.retain(|key| self.circle.contains(key));
        }
        self.ask(context, |seat| !before.contains(seat));
        if !before.iter().any(|seat| self.circle.contains(&seat.key) && self.awaits(&seat.key)) {
            self.retry.restart(context.now);
        }
        self.review(context);
    }

    pub fn stamp_if_due(&mut self, context: &mut Context, held: Option<Stage>) {
        if self.schedule.next_deadline().is_some_and(|due| due <= context.now) {
            self.stamp_next(context, held);
        }
    }

    /// Returns whether the node is still waiting for the answers that it needs to start.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if !(self.is_asking() && self.retry.fires(context.now)) {
            return false;
        }
        self.ask(context, |_| true);
        !self.is_confirmed
    }

    fn is_asking(&self) -> bool {
        !self.is_confirmed || self.awaits_any()
    }

    /// The rest of the circle share the jurors' turns, so that all have a write as soon as the jury does.
    fn stamp_next(&mut self, context: &mut Context, held: Option<Stage>) {
        self.schedule.note_stamp(context.now);
        let turns = self.circle.jury().len();
        let Some(held) = held.filter(|_| turns > 0) else {
            self.schedule = StampSchedule::default();
            return;
        };
        self.turn = (self.turn + 1) % turns;
        let due = self.circle.members().iter().skip(self.turn).step_by(turns);
        due.filter(|it| !self.awaits(&it.key)).for_each(|it| self.stamp(context, it, held));
    }

    fn stamp(&self, context: &mut Context, keeper: &Seat, held: Stage) {
        let stamp = Stamp::new(context, (held, self.counter), context.run);
        context.actions.push_back(Action::Stamp(keeper.peer(), Message::Stamp(stamp).encode()));
    }

    pub fn next_recall(&self) -> Option<Time> {
        self.is_asking().then_some(self.retry.due)
    }

    pub fn next_stamp(&self) -> Option<Time> {
        self.schedule.next_deadline()
    }
}
