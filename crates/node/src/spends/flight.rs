//! The writes in progress at one key.

use std::time::Duration;

use thistle_money::{Address, Checked, Lock, Spend, TxId};
use thistle_overlay::{Group, GroupId, Mandate};
use thistle_protocol::{Held, Record, Refusal, Reply, SpendState, Subnet, Time, position_of};
use thistle_rules::{Grant, Passed, Pledge, Vouched};

use super::attempt::{Attempt, LIFETIME, MAX_WAITERS, POSTPONED_PAUSE, Step, Writer};
use super::kept::{Kept, Row};
use super::parents::{ParentChecks, Verdict};
use super::settles::has_settle;
use super::showing::Showing;
use crate::replication::Strays;
use crate::shared::Shared;
use crate::{Result, draws};

/// Distinct spends or witnesses of one key that are checked at once. Honest wallets need one.
const MAX_ATTEMPTS: usize = 8;
/// The more spends are kept, the rarer each one's check, so that a stalled group is not swamped.
const PAUSE_PER_KEPT: Duration = Duration::from_millis(20);
/// Half a conflict may be among them. This and its wait for a turn stay well within the minute of a burn.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Flight {
    attempts: Vec<Attempt>,
    pub due: Time,
}

impl Flight {
    pub fn is_over(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn is_stranded(&self, now: Time) -> bool {
        self.attempts.iter().any(|attempt| attempt.is_stranded(now))
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (TxId, Time)> {
        self.attempts.iter().map(|attempt| (attempt.tx(), attempt.arrived))
    }

    /// Takes up a spend that was kept before a restart.
    pub fn restore(&mut self, now: Time, spend: Box<Spend>, checked: Checked, row: Row) {
        self.attempts.push(Attempt::new(now, spend, checked, Some(row)));
    }

    /// The request ids under which its spends are being passed on.
    pub fn forward_ids(&self) -> impl Iterator<Item = u64> {
        self.attempts.iter().filter_map(|attempt| match attempt.step {
            Step::Forwarded { id, .. } | Step::Showing(Showing { id, .. }) => Some(id),
            _ => None,
        })
    }

    /// Notes that the member at `index` has taken, in `group`, what was passed on as `answered`.
    pub fn taken(&mut self, answered: u64, group: GroupId, index: usize) {
        for attempt in &mut self.attempts {
            match &mut attempt.step {
                Step::Forwarded { id, takers, .. } if *id == answered => *takers |= 1 << index,
                Step::Showing(showing) if showing.id == answered => showing.hear(group, index),
                _ => {}
            }
        }
    }

    /// Ends any pause between checks.
    pub fn hurry(&mut self, now: Time) {
        self.attempts.iter_mut().for_each(|attempt| attempt.retry_by(now));
    }

    pub fn has_other_than(&self, tx: TxId) -> bool {
        self.attempts.iter().any(|attempt| attempt.tx() != tx)
    }

    pub fn join(
        &mut self,
        shared: &mut Shared,
        writer: Option<Writer>,
        spend: Box<Spend>,
        checked: Checked,
        certified: Vec<Vouched>,
        kept: &mut Kept,
    ) {
        let asker = writer.map(|writer| writer.asker);
        let is_same = |attempt: &Attempt| {
            attempt.tx() == checked.signed.tx && attempt.checked.parents == checked.parents
        };
        let index = self.attempts.iter().position(is_same).unwrap_or(self.attempts.len());
        // False origins can take every place that waits for a check, but they bring no certificates.
        let has_room = |room| {
            index < room || Passed::new(&spend, &checked, &certified).is_some() && index < 2 * room
        };
        if index == self.attempts.len() && !has_room(MAX_ATTEMPTS) {
            return asker
                .iter()
                .for_each(|asker| shared.refuse(asker, GroupId::NONE, Refusal::Busy));
        } else if index == self.attempts.len() {
            self.attempts.reserve_exact(1);
            let attempt = Attempt::new(shared.now, spend, checked, None);
            let sender = asker.map(|asker| Subnet::of(&asker.peer));
            self.attempts.push(Attempt { sender, ..attempt });
        }
        let attempt = &mut self.attempts[index];
        attempt.vouched.retain(|known| !certified.contains(known));
        attempt.vouched.extend(certified);
        if attempt.expires <= shared.now && matches!(attempt.step, Step::Showing(_)) {
            attempt.step = Step::Unchecked;
        }
        attempt.expires = attempt.expires.max(shared.now + LIFETIME);
        if let Some(asker) = asker.filter(|asker| asker.is_too_early) {
            attempt.turn_away(shared, asker, kept);
        } else if let Some(writer) = writer {
            attempt.waiters.retain(|waiter| !waiter.asker.is_same(&writer.asker));
            if attempt.waiters.len() == MAX_WAITERS {
                attempt.waiters.remove(0);
            }
            attempt.waiters.push(writer);
            attempt.retry_by(shared.now + POSTPONED_PAUSE);
        }
    }

    /// Takes the verdict of a parent check.
    pub fn checked(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        check: u64,
        verdict: Verdict,
        kept: &mut Kept,
    ) {
        let is_checked = |attempt: &Attempt| attempt.step == Step::Checking(check);
        let Some(index) = self.attempts.iter().position(is_checked) else { return };
        let group = self.mandate(shared, address).map_or(GroupId::NONE, |it| it.name());
        let attempt = &mut self.attempts[index];
        if let Some(passed) = attempt.passed() {
            // Certificates have overtaken the check.
            attempt.step = Step::Passed(passed);
            return;
        }
        let refusal = match verdict {
            Ok(vouched) => {
                attempt.vouched.extend(vouched);
                let passed = attempt.passed();
                attempt.step = Step::Passed(passed.expect("a check reads every parent"));
                return;
            }
            Err(Refusal::ParentMissing | Refusal::ParentUnsaved) if !attempt.vouched.is_empty() => {
                Refusal::ParentHalfSaved
            }
            Err(refusal) => refusal,
        };
        let pause = (PAUSE_PER_KEPT * kept.len() as u32).clamp(POSTPONED_PAUSE, LONGEST_PAUSE);
        attempt.step = Step::Postponed { until: shared.now + pause };
        if refusal == Refusal::ParentBurnt {
            // Of all lasting refusals, only this can meet a true spend whose rival is saved.
            attempt.step = Step::Showing(Showing::new(shared));
        } else if refusal.is_lasting() {
            attempt.tell_waiters(shared, group, &refusal);
            if !attempt.refuse(shared.now) || self.hand_to_twin(index) {
                self.attempts.remove(index);
            }
        } else if attempt.keep(shared, kept) {
            // It says that the spend is kept, and a node that passed it on relies on that.
            for waiter in &attempt.waiters {
                shared.counters.refused += 1;
                shared.reply(&waiter.asker, group, Reply::Refused(refusal.clone()));
            }
        } else {
            attempt.tell_waiters(shared, GroupId::NONE, &Refusal::Busy);
            self.attempts.remove(index);
        }
    }

    /// A kept spend whose parents have failed stays only for its signature, and one copy of that is enough.
    /// Otherwise anyone could fill the key's places with one spend under false origins.
    fn hand_to_twin(&mut self, index: usize) -> bool {
        let (tx, row, expires) =
            (self.attempts[index].tx(), self.attempts[index].row, self.attempts[index].expires);
        let mut kept = self.attempts.iter_mut().filter(|it| it.is_kept && it.row != row);
        let twin = kept.find(|it| it.tx() == tx && !matches!(it.step, Step::Showing(_)));
        twin.map(|twin| twin.expires = twin.expires.max(expires)).is_some()
    }

    /// Does all that can be done now, and sets when to look again.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        parents: &mut ParentChecks,
        kept: &mut Kept,
    ) -> Result {
        let (now, mandate) = (shared.now, self.mandate(shared, address));
        if let Some(mandate) = &mandate {
            self.decide(shared, address, mandate)?;
        } else if shared.is_member(address) {
            // Told now, a writer reaches the new members while the cell is still sealing.
            let coming = shared.roster().group(position_of(address)).id();
            for waiter in self.attempts.iter_mut().flat_map(|attempt| &mut attempt.waiters) {
                shared.correct(&mut waiter.asker, address, coming);
            }
        }
        if mandate.is_some() || shared.is_member(address) {
            self.attempts
                .iter_mut()
                .for_each(|attempt| attempt.start_check(shared, address, parents));
        } else {
            self.attempts.retain_mut(|attempt| attempt.forward(shared, kept));
        }
        self.attempts.retain_mut(|attempt| attempt.persist(shared, address, kept));
        let is_wanted = |row| self.attempts.iter().any(|attempt| attempt.row == Some(row));
        kept.retain(shared.records.store_mut(), *address, is_wanted);
        let dues = self.attempts.iter().map(|attempt| attempt.due(now));
        self.due = dues.min().unwrap_or(now);
        Ok(())
    }

    /// A draw is judged by its group's dealers, so it needs a seal.
    fn mandate(&self, shared: &Shared, address: &Address) -> Option<Mandate> {
        let has_draw = self.attempts.iter().any(|attempt| draws::is_draw(&attempt.spend));
        shared.mandate(address).filter(|_| !has_draw || shared.sealed_group(address).is_some())
    }

    /// Records what has passed, and answers everyone once the key is marked or burnt.
    fn decide(&mut self, shared: &mut Shared, address: &Address, mandate: &Mandate) -> Result {
        if self.is_over() {
            return Ok(());
        }
        let group = mandate.group();
        self.refuse_unfit_draws(shared, address, group)?;
        let marked = self.record(shared, address)?;
        let Some(own) = shared.records.spend_version(address)? else { return Ok(()) };
        if !own.is_marked() && !own.is_burnt {
            return Ok(());
        }
        let pledge = Pledge::new(&shared.key, mandate, *address, own);
        let state = shared.records.spend_state(address)?;
        for (index, attempt) in self.attempts.drain(..).enumerate() {
            assert!(own.is_burnt || attempt.checked.signed.tx == own.tx, "a rival burns its key");
            let lock = Lock { key: attempt.spend.key, tx: attempt.tx() };
            let vouch = Pledge::vouch(&shared.key, mandate, lock, own);
            let vouch = vouch.filter(|_| has_settle(attempt.spend.transaction()));
            for Writer { asker: mut waiter, has_settle } in attempt.waiters {
                shared.correct(&mut waiter, address, group.id());
                if let Some(pledge) = vouch.filter(|_| has_settle).or(pledge) {
                    shared.outbox.acknowledge(waiter, pledge);
                    shared.counters.acknowledged += 1;
                } else if let SpendState::Burnt(proof) = &state {
                    shared.reply(&waiter, mandate.name(), Reply::Burnt(proof.clone()));
                }
            }
            if marked == Some(index) {
                let settle = has_settle(attempt.spend.transaction()).then_some(lock);
                shared.records.add_witness(attempt.spend, settle)?;
            }
        }
        Ok(())
    }

    fn refuse_unfit_draws(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        group: &Group,
    ) -> Result {
        for index in (0..self.attempts.len()).rev() {
            let attempt = &self.attempts[index];
            if draws::is_unfit(shared, group, &attempt.spend, attempt.tx())? {
                for Writer { asker: mut waiter, .. } in self.attempts.remove(index).waiters {
                    shared.correct(&mut waiter, address, group.id());
                    shared.refuse(&waiter, group.id(), Refusal::UnfitDraw);
                }
            }
        }
        Ok(())
    }

    /// The first spend whose parents pass gets the key's record, and any other that is known burns
    /// it. Returns which attempt has been marked, if one has.
    fn record(&self, shared: &mut Shared, address: &Address) -> Result<Option<usize>> {
        let (mut own, mut marked) = (shared.records.spend_version(address)?, None);
        let mut passed = self.attempts.iter().enumerate();
        if !own.is_some_and(|own| own.is_marked())
            && let Some((index, passed)) =
                passed.find_map(|(index, it)| Some((index, it.passed()?)))
        {
            let (tx, spend) = (self.attempts[index].tx(), &self.attempts[index].spend);
            let grant = Grant::first_hand(own, passed).filter(|_| !self.has_other_than(tx));
            let record = Record { tx, held: Held::Bare(spend.compact()), rival: None };
            shared.records.merge_spend(address, record, grant)?;
            (own, marked) = (shared.records.spend_version(address)?, grant.and(Some(index)));
        }
        if let Some(own) = own.filter(|own| !own.is_burnt)
            && let Some(rival) = self.attempts.iter().find(|attempt| attempt.tx() != own.tx)
        {
            shared.records.add_rival(address, rival.checked.signed)?;
            if !own.is_marked() && self.attempts.iter().any(|it| it.passed().is_some()) {
                Strays::note_witnessed(shared, address)?;
            }
        }
        Ok(marked)
    }
}
