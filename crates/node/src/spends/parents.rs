//! The parent check: a fresh quorum read of each parent for which a write brings no fitting certificate.
//!
//! It goes no deeper. A saved parent's own parents passed at an honest member, so by induction the
//! graph is good back to genesis. A draw's parent is a ticket, whose "not burnt" can stop being true.
//! So no parent is cached, and only the answers to a request that left after the write arrived count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::limits::HOLD;
use thistle_protocol::pace::{LATE, RoundTrip, straggler_due};
use thistle_protocol::{Recent, Refusal, Reply, Time};
use thistle_rules::{Finding, Vouched};
use thistle_ticket::Waived;

use super::read::{Read, Role, Subject};
use super::repeats::Repeats;
use crate::shared::Shared;

/// A read is given up a second after the last member would have stopped holding it.
pub(super) const PATIENCE: Duration = HOLD.saturating_add(Duration::from_secs(1));
/// So that every read asks more than once.
const LONGEST_RESEND: Duration = Duration::from_millis(1200);
/// With more under way, a late vouch is probably only behind others.
const FEW_READS: usize = 32;
/// How many waived keys are remembered. Each has cost the price of a ticket.
const REMEMBERED_KEYS: usize = 64;
/// A joiner pleads once for its key, and once for each draw that it can still open.
const PLEAS_PER_KEY: usize = 8;

/// Who waits for a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Write { address: Address, check: u64 },
    Ticket(u64),
    Reveal { address: Address, tx: TxId },
    Plea(u64),
}

/// If it is good, it has the proof for each parent.
pub(super) type Verdict = Result<Vec<Vouched>, Refusal>;

struct Check {
    unread: usize,
    vouched: Vec<Vouched>,
    worst: Option<Finding>,
}

struct Running {
    read: Read,
    purposes: Vec<Purpose>,
    started: Time,
    due: Time,
    resends: u32,
}

/// The waivers that have passed, which stays true although liars may take their words back.
struct Waivers(Recent<Address, Vec<(Subject, Vouched)>>);

impl Default for Waivers {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_KEYS))
    }
}

impl Waivers {
    fn get(&self, subject: &Subject) -> Option<Vouched> {
        self.0.get(&subject.address)?.iter().find(|it| it.0 == *subject).map(|it| it.1)
    }

    fn add(&mut self, subject: Subject, vouched: Vouched) {
        if matches!(subject.role, Role::Waiver(_)) && self.get(&subject).is_none() {
            let passed = self.0.entry(subject.address, Vec::new);
            passed.insert(0, (subject, vouched));
            passed.truncate(PLEAS_PER_KEY);
        }
    }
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
    round_trip: RoundTrip,
    waivers: Waivers,
}

impl ParentChecks {
    pub fn new_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Checks that the ticket or draw `tx` is saved at `address`.
    pub fn check_ticket(&mut self, purpose: Purpose, tx: TxId, address: Address) {
        self.start(purpose, [Subject { address, tx, role: Role::Ticket }].into_iter());
    }

    /// Whether `waived` has passed. If not it is checked, so a later call may know more.
    pub fn plead(&mut self, waived: Waived) -> bool {
        let has_passed = self.waivers.get(&waived.into()).is_some();
        if !has_passed {
            let purpose = Purpose::Plea(self.new_serial());
            self.start(purpose, [waived.into()].into_iter());
        }
        has_passed
    }

    /// For a write whose last check failed. It waits for its turn.
    pub(super) fn repeat(&mut self, purpose: Purpose, subjects: impl Iterator<Item = Subject>) {
        self.repeats.push(purpose, subjects.collect());
    }

    pub(super) fn start(&mut self, purpose: Purpose, subjects: impl Iterator<Item = Subject>) {
        let (mut unread, mut vouched) = (0, Vec::new());
        for subject in subjects {
            if let Some(passed) = self.waivers.get(&subject) {
                vouched.push(passed);
                continue;
            }
            self.unstarted.entry(subject).or_default().push(purpose);
            unread += 1;
        }
        if unread == 0 {
            return self.verdicts.push_back((purpose, Ok(vouched)));
        }
        self.checks.insert(purpose, Check { unread, vouched, worst: None });
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, id: u64, group: GroupId, reply: Reply) {
        let is_calm = self.running.len() <= FEW_READS;
        let Some(running) = self.running.get_mut(&id) else { return };
        running.read.hear(shared, from, group, reply);
        if is_calm
            && running.resends == 0
            && running.read.lacks_one(shared)
            && !running.purposes.iter().all(|purpose| self.repeats.is_crowded(purpose))
        {
            self.timers.remove(&(running.due, id));
            running.due = running.due.min(straggler_due(running.started, shared.now));
            self.timers.insert((running.due, id));
        }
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
        if shared.strain.is_strained(now) {
            self.repeats.halve(now);
        }
        self.repeats.begin_turn(now);
        while let Some((purpose, subjects)) = self.repeats.pop() {
            self.start(purpose, subjects.into_iter());
        }
        for (subject, purposes) in std::mem::take(&mut self.unstarted) {
            let id = shared.request_id();
            let pause = if purposes.iter().all(|purpose| self.repeats.is_crowded(purpose)) {
                PATIENCE
            } else {
                self.round_trip.timeout(0).min(LONGEST_RESEND)
            };
            let read = Read::start(shared, id, subject);
            self.timers.insert((now + pause, id));
            self.running
                .insert(id, Running { read, purposes, started: now, due: now + pause, resends: 0 });
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            let Some(running) = self.running.get_mut(&id) else { continue };
            let deadline = running.started + PATIENCE;
            if deadline <= now {
                self.conclude(shared, id, true);
                continue;
            }
            running.read.ask(shared);
            self.round_trip.time_out(running.started, now);
            running.resends += 1;
            running.due =
                deadline.min(now + self.round_trip.timeout(running.resends).min(LONGEST_RESEND));
            self.timers.insert((running.due, id));
        }
    }

    fn conclude(&mut self, shared: &Shared, id: u64, is_last: bool) {
        let finding = self.running.get(&id).and_then(|one| one.read.finding(shared, is_last));
        let Some(finding) = finding else { return };
        let Some(running) = self.running.remove(&id) else { return };
        self.timers.remove(&(running.due, id));
        if let Finding::Saved(vouched) = finding {
            self.waivers.add(running.read.subject, vouched);
            let took = shared.now - running.started;
            self.round_trip.record(took);
            if took > LATE && running.purposes.iter().any(|it| self.repeats.is_crowded(it)) {
                self.repeats.halve(shared.now);
            }
        }
        for purpose in running.purposes {
            let Some(check) = self.checks.get_mut(&purpose) else { continue };
            check.unread -= 1;
            check.worst = check.worst.max(Some(finding));
            if let Finding::Saved(vouched) = finding {
                check.vouched.push(vouched);
            }
            if check.unread == 0 || finding >= Finding::Unrelated {
                self.verdicts.push_back((purpose, check.verdict()));
                self.repeats.end(&purpose);
                self.checks.remove(&purpose);
            }
        }
    }

    pub fn poll_verdict(&mut self) -> Option<(Purpose, Verdict)> {
        self.verdicts.pop_front()
    }

    /// How many parents are being read.
    pub fn under_way(&self) -> usize {
        self.running.len()
    }

    pub fn has_work(&self) -> bool {
        !self.unstarted.is_empty() || !self.verdicts.is_empty() || self.repeats.is_ready()
    }

    pub fn next_deadline(&self) -> Option<Time> {
        if self.has_work() { Some(Time(0)) } else { self.timers.first().map(|(due, _)| *due) }
    }
}

impl Check {
    fn verdict(&mut self) -> Verdict {
        Err(match self.worst.expect("a parent has been read") {
            Finding::Saved(_) => return Ok(std::mem::take(&mut self.vouched)),
            Finding::Missing | Finding::Unsaved if !self.vouched.is_empty() => {
                Refusal::ParentHalfSaved
            }
            Finding::Missing => Refusal::ParentMissing,
            Finding::Unsaved => Refusal::ParentUnsaved,
            Finding::Unreachable => Refusal::ParentUnreachable,
            Finding::Unrelated => Refusal::ParentUnrelated,
            Finding::Burnt => Refusal::ParentBurnt,
        })
    }
}
