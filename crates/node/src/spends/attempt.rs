//! One spend's way from its arrival to this member's vote.

use std::time::Duration;

use thistle_money::{Address, Checked, Spend, TxId};
use thistle_overlay::{Group, GroupId};
use thistle_protocol::{Message, Request, Statement, Subnet, Time, Vote};

use super::kept::{Kept, Row};
use super::{ParentChecks, Purpose, Votes, parents};
use crate::outbox::Asker;
use crate::shared::Shared;

pub(super) const MAX_WAITERS: usize = 8;
/// How long a write is pursued after a client last sent it. Its record stays, and can be revived.
pub(super) const LIFETIME: Duration = Duration::from_secs(30);
/// A spend that still waits after this long is kept on disk. Every parent check has ended by then,
/// so neither a payment nor refused junk costs that write.
const KEEP_AFTER: Duration = parents::PATIENCE;
/// How long a spend is kept while its parents are out of reach, or its cell is unsealed.
/// Forgetting it sooner would lose a conflict that was sent into a partition.
const KEPT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// How long it is kept once its parents have been reached, and have failed. The node is just back,
/// and has yet to copy the other half of a conflict, which needs no parents to burn.
const REFUSED_LIFETIME: Duration = Duration::from_secs(60);
pub(super) const POSTPONED_PAUSE: Duration = Duration::from_secs(1);
/// Longer than a parent check can take, so that every member that is up has answered by then.
const FORWARD_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_REMINDER_PAUSE: Duration = Duration::from_secs(2);
/// On a full link the others' votes are in its queue, or their checks are.
const STRAINED_REMINDER_PAUSE: Duration = Duration::from_secs(8);
/// Many writes in progress mean members that are behind, not votes that were lost. Each lengthens
/// the pause by this much, so that reminders cannot crowd out the work that they wait for.
const REMINDER_PAUSE_PER_WRITE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Unchecked,
    Checking(u64),
    Postponed {
        until: Time,
    },
    Passed,
    /// `takers` has a bit for each member that has answered the last forwarding.
    Forwarded {
        id: u64,
        again_at: Time,
        takers: u64,
    },
    Voted {
        group: GroupId,
        remind_at: Time,
        pause: Duration,
    },
}

pub(super) struct Waiter {
    pub asker: Asker,
    pub acknowledged_in: Option<GroupId>,
}

pub(super) struct Attempt {
    pub spend: Box<Spend>,
    pub checked: Checked,
    pub wait_for_parents: bool,
    pub waiters: Vec<Waiter>,
    /// Where it first came from, unless that was the disk.
    pub sender: Option<Subnet>,
    pub step: Step,
    pub arrived: Time,
    pub expires: Time,
    /// Where it is kept on disk, if it is.
    pub row: Option<Row>,
}

impl Attempt {
    pub fn new(now: Time, spend: Box<Spend>, checked: Checked, row: Option<Row>) -> Self {
        Self {
            spend,
            checked,
            wait_for_parents: false,
            waiters: Vec::with_capacity(1),
            sender: None,
            step: Step::Unchecked,
            arrived: now,
            expires: now + if row.is_some() { KEPT_LIFETIME } else { LIFETIME },
            row,
        }
    }

    pub fn tx(&self) -> TxId {
        self.checked.signed.tx
    }

    pub fn has_passed(&self) -> bool {
        match self.step {
            Step::Passed | Step::Voted { .. } => true,
            // A genesis coin has no parents.
            _ => self.checked.parents.is_none(),
        }
    }

    pub fn voted_in(&self) -> Option<GroupId> {
        match self.step {
            Step::Voted { group, .. } => Some(group),
            _ => None,
        }
    }

    pub fn retry_by(&mut self, time: Time) {
        if let Step::Postponed { until } = &mut self.step {
            *until = time.min(*until);
        }
    }

    /// When it goes to disk, unless it is there or this member is voting on it.
    fn keep_at(&self, is_sealed: bool) -> Option<Time> {
        let is_voting = is_sealed && self.voted_in().is_some();
        (self.row.is_none() && !is_voting).then(|| self.arrived + KEEP_AFTER)
    }

    /// Keeps a spend that has waited long. Returns whether the attempt goes on.
    pub fn persist(&mut self, shared: &mut Shared, kept: &mut Kept, is_sealed: bool) -> bool {
        if self.keep_at(is_sealed).is_some_and(|keep_at| keep_at <= shared.now) {
            self.row = kept.add(shared.records.store_mut(), &self.spend, self.sender);
            if self.row.is_some() {
                self.expires = shared.now + KEPT_LIFETIME;
            } else if matches!(self.step, Step::Postponed { .. } | Step::Forwarded { .. }) {
                // Junk that waits for others must not take the places of new writes.
                return false;
            }
        }
        self.expires > shared.now
    }

    /// When it next needs a look.
    pub fn due(&self, now: Time, is_sealed: bool) -> Time {
        let due = match self.step {
            Step::Postponed { until } | Step::Forwarded { again_at: until, .. } => until,
            Step::Voted { remind_at, .. } if is_sealed => remind_at,
            _ => self.expires,
        };
        let keep_at = self.keep_at(is_sealed).filter(|keep_at| *keep_at > now);
        keep_at.map_or(due, |keep_at| due.min(keep_at))
    }

    /// Whether it is kept, and has had no verdict on its parents since.
    pub fn is_stranded(&self, now: Time) -> bool {
        self.row.is_some() && self.expires > now + REFUSED_LIFETIME
    }

    /// Takes a lasting refusal, and returns whether the attempt goes on.
    pub fn refuse(&mut self, now: Time) -> bool {
        self.waiters.clear();
        self.expires = self.expires.min(now + REFUSED_LIFETIME);
        self.row.is_some()
    }

    /// A node that is no member passes a spend on until `f+1` members have it. Its client may have
    /// known better and be gone, or this node may be the only one that a partition let it reach.
    /// Returns whether the attempt goes on.
    pub fn forward(&mut self, shared: &mut Shared, address: &Address) -> bool {
        for mut waiter in self.waiters.drain(..) {
            shared.turn_away(&mut waiter.asker, address);
        }
        let now = shared.now;
        match &mut self.step {
            Step::Voted { .. } => false,
            Step::Forwarded { takers, .. }
                if takers.count_ones() as usize >= shared.network.quorum().witnesses() =>
            {
                false
            }
            Step::Forwarded { again_at, .. } if *again_at > now => true,
            Step::Forwarded { id, again_at, takers } => {
                (*again_at, *takers) = (now + FORWARD_PAUSE, 0);
                let write = Request::Write { spend: self.spend.clone(), wait_for_parents: false };
                shared.pass_on(*id, &write);
                true
            }
            _ => {
                let (id, again_at) = (shared.request_id(), now + POSTPONED_PAUSE);
                self.step = Step::Forwarded { id, again_at, takers: 0 };
                true
            }
        }
    }

    pub fn start_check(&mut self, shared: &Shared, address: &Address, checks: &mut ParentChecks) {
        let is_due = match self.step {
            Step::Unchecked | Step::Forwarded { .. } => true,
            Step::Postponed { until } => until <= shared.now,
            _ => false,
        };
        if !is_due {
            return;
        }
        let is_repeat = matches!(self.step, Step::Postponed { .. });
        self.step = Step::Passed;
        if let Some((tx, keys)) = &self.checked.parents {
            let check = checks.new_serial();
            let purpose = Purpose::Write { address: *address, check };
            let parents = keys.iter().map(|key| key.address());
            if is_repeat {
                checks.repeat(purpose, *tx, parents, self.wait_for_parents);
            } else {
                checks.start(purpose, *tx, parents, self.wait_for_parents);
            }
            self.step = Step::Checking(check);
        }
    }

    /// Votes once in each group, and reminds the others while the spend stays unsaved.
    pub fn vote(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        group: &Group,
        votes: &mut Votes,
        first_pause: Duration,
    ) {
        if self.row.take().is_some() {
            self.expires = shared.now + LIFETIME;
        }
        let pause = match self.step {
            Step::Voted { group: voted_in, remind_at, pause } if voted_in == group.id() => {
                (remind_at <= shared.now).then(|| LONGEST_REMINDER_PAUSE.min(pause * 2))
            }
            _ => Some(first_pause),
        };
        if let Some(pause) = pause {
            // In a new group the others may have saved it already, and will not vote unasked.
            self.send_vote(shared, address, group, self.voted_in().is_some());
            let least = match shared.strain.is_strained(shared.now) {
                true => STRAINED_REMINDER_PAUSE,
                false => REMINDER_PAUSE_PER_WRITE * shared.writes_in_flight as u32,
            };
            let remind_at = shared.now + pause.max(least);
            self.step = Step::Voted { group: group.id(), remind_at, pause };
            votes.retain(|(voter, ..)| *voter != shared.key);
            votes.reserve_exact(group.members().len().saturating_sub(votes.len()));
            votes.push((shared.key, self.tx(), group.id()));
        }
        self.acknowledge(shared, address, group);
    }

    pub fn send_vote(
        &self,
        shared: &mut Shared,
        address: &Address,
        group: &Group,
        is_reminder: bool,
    ) {
        let vote = Vote { address: *address, tx: self.tx(), group: group.id(), is_reminder };
        for seat in group.members().iter().filter(|seat| seat.key != shared.key) {
            shared.outbox.send(seat.peer(), Message::Vote(vote));
        }
    }

    pub fn acknowledge(&mut self, shared: &mut Shared, address: &Address, group: &Group) {
        let statement = Statement { address: *address, tx: self.tx(), group: group.id() };
        let Some(own) = group.members().iter().find(|seat| seat.key == shared.key) else { return };
        for waiter in &mut self.waiters {
            if waiter.acknowledged_in.replace(group.id()) != Some(group.id()) {
                shared.correct(&mut waiter.asker, address, group.id());
                shared.outbox.acknowledge(waiter.asker, own.stage, statement);
                shared.counters.acknowledged += 1;
            }
        }
    }
}
