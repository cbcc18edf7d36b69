//! One spend's way from its arrival to this member's mark.

use std::time::Duration;

use thistle_money::{Address, Checked, Spend, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::{Refusal, Request, Subnet, Time};
use thistle_rules::{Passed, Vouched};
use thistle_ticket::Waived;

use super::kept::{Kept, Row};
use super::read::{Role, Subject};
use super::showing::Showing;
use super::{ParentChecks, Purpose, parents};
use crate::draws;
use crate::outbox::Asker;
use crate::shared::Shared;

pub(super) const MAX_WAITERS: usize = 8;
/// How long a write is pursued after a client last sent it. Its record stays, and can be revived.
pub(super) const LIFETIME: Duration = Duration::from_secs(30);
/// A spend that still waits after this long is kept, even if it is then refused. Every parent check
/// has ended by then, so junk whose parents can be reached is not.
const KEEP_AFTER: Duration = parents::PATIENCE;
/// How long a spend is kept while its parents are out of reach, or its cell is unsealed.
const KEPT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// How long it is kept once its parents have been reached, and have failed. The node is just back,
/// and has yet to copy the other half of a conflict, which needs no parents to burn.
const REFUSED_LIFETIME: Duration = Duration::from_secs(60);
pub(super) const POSTPONED_PAUSE: Duration = Duration::from_secs(1);
/// Longer than a parent check can take, so that every member that is up has answered by then.
const FORWARD_PAUSE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Unchecked,
    Checking(u64),
    Postponed {
        until: Time,
    },
    Passed(Passed),
    /// `takers` has a bit for each member that has answered the last forwarding.
    Forwarded {
        id: u64,
        again_at: Time,
        takers: u64,
    },
    /// It can get no record. Those who still wait are then told that a parent is burnt.
    Showing(Showing),
}

/// A client that waits for a write.
#[derive(Clone, Copy)]
pub(crate) struct Writer {
    pub asker: Asker,
    /// It has sent the spend's settle too.
    pub has_settle: bool,
}

pub(super) struct Attempt {
    pub spend: Box<Spend>,
    pub checked: Checked,
    /// The parents that are known to be saved, from certificates or from a check.
    pub vouched: Vec<Vouched>,
    pub waiters: Vec<Writer>,
    /// Where it first came from, unless that was the disk.
    pub sender: Option<Subnet>,
    pub step: Step,
    pub arrived: Time,
    pub expires: Time,
    /// Where it is on disk. Money goes there in the turn of its arrival, if there is room.
    pub row: Option<Row>,
    /// It is on disk, and has waited so long that it outlasts its client and a refusal.
    pub is_kept: bool,
}

impl Attempt {
    pub fn new(now: Time, spend: Box<Spend>, checked: Checked, row: Option<Row>) -> Self {
        Self {
            spend,
            checked,
            vouched: Vec::new(),
            waiters: Vec::with_capacity(1),
            sender: None,
            step: Step::Unchecked,
            arrived: now,
            expires: now + if row.is_some() { KEPT_LIFETIME } else { LIFETIME },
            row,
            is_kept: row.is_some(),
        }
    }

    pub fn tx(&self) -> TxId {
        self.checked.signed.tx
    }

    pub fn passed(&self) -> Option<Passed> {
        match self.step {
            Step::Passed(passed) => Some(passed),
            _ if self.checked.parents.is_some() && self.vouched.is_empty() => None,
            _ => Passed::new(&self.spend, &self.checked, &self.vouched),
        }
    }

    pub fn retry_by(&mut self, time: Time) {
        if let Step::Postponed { until } = &mut self.step {
            *until = time.min(*until);
        }
    }

    /// When it is to be kept, unless it is.
    fn keep_at(&self) -> Option<Time> {
        (!self.is_kept).then(|| self.arrived + KEEP_AFTER)
    }

    /// Writes it to disk, if there is room. Returns whether it is there once this turn is durable.
    fn store(&mut self, shared: &mut Shared, kept: &mut Kept) -> bool {
        if self.row.is_none() {
            self.row = kept.add(shared.records.store_mut(), &self.spend, self.sender);
        }
        self.row.is_some()
    }

    /// Answers for a node that cannot take it as a member yet. `NotSealed` says that money is on disk.
    pub fn turn_away(&mut self, shared: &mut Shared, mut asker: Asker, kept: &mut Kept) {
        let address = self.spend.address();
        if draws::is_draw(&self.spend) || self.store(shared, kept) {
            shared.turn_away_once_stored(&mut asker, &address);
        } else {
            shared.turn_away_unheard(&mut asker, &address);
        }
    }

    /// Keeps it, if there is room. Returns whether it is kept.
    pub fn keep(&mut self, shared: &mut Shared, kept: &mut Kept) -> bool {
        if !self.is_kept && self.store(shared, kept) {
            (self.is_kept, self.expires) = (true, shared.now + KEPT_LIFETIME);
        }
        self.is_kept
    }

    /// Stores a spend that waits, keeps one that has waited long, and parts with one that has been
    /// kept long enough. Returns whether the attempt goes on.
    pub fn persist(&mut self, shared: &mut Shared, address: &Address, kept: &mut Kept) -> bool {
        // A draw holds no money, and one that a restart brought back could only burn its replacement.
        if !draws::is_draw(&self.spend) {
            self.store(shared, kept);
        }
        let is_due = self.keep_at().is_some_and(|keep_at| keep_at <= shared.now);
        let waits_for_others =
            matches!(self.step, Step::Postponed { .. } | Step::Forwarded { .. } | Step::Showing(_));
        if is_due && !self.keep(shared, kept) && waits_for_others {
            // Junk that waits for others must not take the places of new writes.
            self.tell_waiters(shared, GroupId::NONE, &Refusal::Busy);
            return false;
        }
        if self.expires <= shared.now && !matches!(self.step, Step::Showing(_)) {
            // A draw holds no money, and its signature could only burn its replacement.
            if !self.is_kept || draws::is_draw(&self.spend) {
                return false;
            }
            self.waiters.clear();
            self.step = Step::Showing(Showing::new(shared));
        }
        let Step::Showing(showing) = &mut self.step else { return true };
        let pause = if self.is_kept { FORWARD_PAUSE } else { POSTPONED_PAUSE };
        let is_done = showing.is_done(shared, self.spend.key, self.checked.signed, pause);
        if is_done {
            self.tell_waiters(shared, shared.name_at(address), &Refusal::ParentBurnt);
        }
        !is_done
    }

    pub fn tell_waiters(&mut self, shared: &mut Shared, group: GroupId, refusal: &Refusal) {
        self.waiters
            .drain(..)
            .for_each(|waiter| shared.refuse(&waiter.asker, group, refusal.clone()));
    }

    /// When it next needs a look.
    pub fn due(&self, now: Time) -> Time {
        let due = match self.step {
            Step::Postponed { until }
            | Step::Forwarded { again_at: until, .. }
            | Step::Showing(Showing { again_at: until, .. }) => until,
            _ => self.expires,
        };
        let keep_at = self.keep_at().filter(|keep_at| *keep_at > now);
        keep_at.map_or(due, |keep_at| due.min(keep_at))
    }

    /// Whether it is kept, and has had no verdict on its parents since.
    pub fn is_stranded(&self, now: Time) -> bool {
        self.is_kept && self.expires > now + REFUSED_LIFETIME
    }

    /// Takes a lasting refusal, and returns whether the attempt goes on.
    pub fn refuse(&mut self, now: Time) -> bool {
        self.expires = self.expires.min(now + REFUSED_LIFETIME);
        self.is_kept
    }

    /// A node that is no member passes a spend on until `f+1` members have it. Its client may have
    /// known better and be gone, or this node may be the only one that a partition let it reach.
    /// Returns whether the attempt goes on.
    pub fn forward(&mut self, shared: &mut Shared, kept: &mut Kept) -> bool {
        for waiter in std::mem::take(&mut self.waiters) {
            self.turn_away(shared, waiter.asker, kept);
        }
        let now = shared.now;
        match &mut self.step {
            Step::Showing(_) => true,
            Step::Forwarded { takers, .. }
                if takers.count_ones() as usize >= shared.network.quorum().witnesses() =>
            {
                false
            }
            Step::Forwarded { again_at, .. } if *again_at > now => true,
            Step::Forwarded { id, again_at, takers } => {
                (*again_at, *takers) = (now + FORWARD_PAUSE, 0);
                let write = Request::write(self.spend.clone());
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
        if let Some(passed) = self.passed() {
            self.step = Step::Passed(passed);
        } else if let Some((tx, _)) = &self.checked.parents {
            let check = checks.new_serial();
            let purpose = Purpose::Write { address: *address, check };
            let is_unknown =
                |parent: &Address| self.vouched.iter().all(|it| it.address() != *parent);
            let parents = self.spend.parent_addresses(&self.checked).into_iter().filter(is_unknown);
            let parents = parents.map(|address| Subject { address, tx: *tx, role: Role::Parent });
            let waiver = Waived::before(&self.spend).map(Subject::from);
            if matches!(self.step, Step::Postponed { .. }) {
                checks.repeat(purpose, parents.chain(waiver));
            } else {
                checks.start(purpose, parents.chain(waiver));
            }
            self.step = Step::Checking(check);
        }
    }
}
