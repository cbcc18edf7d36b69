//! The parent check: a fresh quorum read of each input of the transaction that paid a key.
//!
//! It goes no deeper. A saved parent passed this check at `f+1` honest members, so by induction the
//! graph is good back to genesis. Nothing is cached, since "not burnt" can stop being true.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Refusal, Reply, Time};

use super::read::{Finding, Read, Subject};
use super::repeats::Repeats;
use crate::shared::Shared;

/// A read is given up a second after the last member would have stopped holding it.
pub(super) const PATIENCE: Duration = HOLD.saturating_add(Duration::from_secs(1));
const SHORTEST_RESEND: Duration = Duration::from_millis(200);
const LONGEST_RESEND: Duration = Duration::from_millis(1200);

/// Who waits for a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Write { address: Address, check: u64 },
    Ticket(u64),
    Reveal { address: Address, tx: TxId },
}

type Verdict = Result<(), Refusal>;

struct Check {
    unread: usize,
    has_saved: bool,
    worst: Finding,
}

struct Running {
    read: Read,
    purposes: Vec<Purpose>,
    started: Time,
    due: Time,
    pause: Duration,
}

#[derive(Default)]
pub(crate) struct ParentChecks {
    serial: u64,
    checks: HashMap<Purpose, Check>,
    /// Asked for in this turn. They start together, so each starts after its writes arrived.
    unstarted: BTreeMap<Subject, Vec<Purpose>>,
    repeats: Repeats,
    running: HashMap<u64, Running>,
    timers: BTreeSet<(Time, u64)>,
    verdicts: VecDeque<(Purpose, Verdict)>,
    /// A moving average of the reads that nobody held.
    usual_time: Duration,
}

impl ParentChecks {
    pub fn new_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// How long to wait for a peer before asking again. It grows with the load, so that resends
    /// do not add to an overload.
    pub fn resend_after(&self) -> Duration {
        (self.usual_time * 3).clamp(SHORTEST_RESEND, LONGEST_RESEND)
    }

    /// Checks that `tx` is saved at each of `parents`, and for a write that they are unburnt.
    pub fn start(
        &mut self,
        purpose: Purpose,
        tx: TxId,
        parents: impl Iterator<Item = Address>,
        wait: bool,
    ) {
        let is_ticket = !matches!(purpose, Purpose::Write { .. });
        self.begin(purpose, parents.map(|address| Subject { address, tx, wait, is_ticket }));
    }

    /// The same for a write whose last check failed. It waits for its turn.
    pub fn repeat(
        &mut self,
        purpose: Purpose,
        tx: TxId,
        parents: impl Iterator<Item = Address>,
        wait: bool,
    ) {
        let subject = |address| Subject { address, tx, wait, is_ticket: false };
        self.repeats.push(purpose, parents.map(subject).collect());
    }

    /// Takes another member's vote at `address`.
    pub fn promote(&mut self, address: Address) {
        self.repeats.promote(address);
    }

    fn begin(&mut self, purpose: Purpose, subjects: impl Iterator<Item = Subject>) {
        let mut unread = 0;
        for subject in subjects {
            self.unstarted.entry(subject).or_default().push(purpose);
            unread += 1;
        }
        self.checks.insert(purpose, Check { unread, has_saved: false, worst: Finding::Saved });
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, id: u64, group: GroupId, reply: Reply) {
        let Some(running) = self.running.get_mut(&id) else { return };
        running.read.hear(shared, from, group, reply);
        self.conclude(shared, id, false);
    }

    /// Lets every read follow a change of the roster.
    pub fn follow(&mut self, shared: &mut Shared) {
        for (_, id) in self.timers.clone() {
            if let Some(running) = self.running.get_mut(&id) {
                running.read.follow(shared);
                self.conclude(shared, id, false);
            }
        }
    }

    pub fn advance(&mut self, shared: &mut Shared) {
        let now = shared.now;
        self.repeats.is_strained = shared.strain.is_strained(now);
        while let Some((purpose, subjects)) = self.repeats.pop() {
            self.begin(purpose, subjects.into_iter());
        }
        for (subject, purposes) in std::mem::take(&mut self.unstarted) {
            let id = shared.request_id();
            let pause = if purposes.iter().all(|purpose| self.repeats.is_crowded(purpose)) {
                PATIENCE
            } else {
                self.resend_after() * if subject.wait { 2 } else { 1 }
            };
            let read = Read::start(shared, id, subject);
            self.timers.insert((now + pause, id));
            self.running
                .insert(id, Running { read, purposes, started: now, due: now + pause, pause });
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            let Some(running) = self.running.get_mut(&id) else { continue };
            let (held_until, deadline) = (running.started + HOLD, running.started + PATIENCE);
            if deadline <= now {
                self.conclude(shared, id, true);
                continue;
            }
            running.read.ask(shared, running.read.subject.wait && now < held_until);
            running.pause = LONGEST_RESEND.min(running.pause * 2);
            running.due = deadline.min(now + running.pause);
            self.timers.insert((running.due, id));
        }
    }

    fn conclude(&mut self, shared: &Shared, id: u64, is_last: bool) {
        let finding = self.running.get(&id).and_then(|one| one.read.finding(shared, is_last));
        let Some(finding) = finding else { return };
        let Some(running) = self.running.remove(&id) else { return };
        self.timers.remove(&(running.due, id));
        if finding == Finding::Saved && !running.read.subject.wait {
            // A node may check only one parent a second, and must notice full links sooner than in 16.
            let took = shared.now - running.started;
            let weight = if took > LONGEST_RESEND / 2 { 4 } else { 16 };
            self.usual_time = (self.usual_time * (weight - 1) + took) / weight;
        }
        for purpose in running.purposes {
            let Some(check) = self.checks.get_mut(&purpose) else { continue };
            check.unread -= 1;
            check.has_saved |= finding == Finding::Saved;
            check.worst = check.worst.max(finding);
            if check.unread == 0 || finding >= Finding::Unrelated {
                self.verdicts.push_back((purpose, check.verdict()));
                self.repeats.end(&purpose, shared.now - running.started <= LONGEST_RESEND);
                self.checks.remove(&purpose);
            }
        }
    }

    pub fn poll_verdict(&mut self) -> Option<(Purpose, Verdict)> {
        self.verdicts.pop_front()
    }

    pub fn has_work(&self) -> bool {
        !self.unstarted.is_empty() || !self.verdicts.is_empty() || self.repeats.is_ready()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        if self.has_work() { Some(Time(0)) } else { self.timers.first().map(|(due, _)| *due) }
    }
}

impl Check {
    fn verdict(&self) -> Verdict {
        Err(match self.worst {
            Finding::Saved => return Ok(()),
            Finding::Missing | Finding::Unsaved if self.has_saved => Refusal::ParentHalfSaved,
            Finding::Missing => Refusal::ParentMissing,
            Finding::Unsaved => Refusal::ParentUnsaved,
            Finding::Unreachable => Refusal::ParentUnreachable,
            Finding::Unrelated => Refusal::ParentUnrelated,
            Finding::Burnt => Refusal::ParentBurnt,
        })
    }
}
