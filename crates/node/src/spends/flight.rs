//! The writes in progress at one key. These are the rules by which a member votes.

use std::time::Duration;

use thistle_money::{Address, Checked, Spend, TxId};
use thistle_overlay::{Group, GroupId};
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Held, Record, Refusal, Reply, SpendState, Subnet, Time, position_of};

use super::attempt::{Attempt, LIFETIME, MAX_WAITERS, POSTPONED_PAUSE, Step, Waiter};
use super::kept::{Kept, Row};
use super::{ParentChecks, Votes};
use crate::outbox::Asker;
use crate::shared::Shared;
use crate::{Result, draws};

/// Distinct spends or witnesses of one key that are checked at once. Honest wallets need one.
const MAX_ATTEMPTS: usize = 8;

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
            Step::Forwarded { id, .. } => Some(id),
            _ => None,
        })
    }

    /// Notes that the group's member at `index` has taken the spend passed on as `answered`.
    pub fn taken(&mut self, answered: u64, index: usize) {
        for attempt in &mut self.attempts {
            if let Step::Forwarded { id, takers, .. } = &mut attempt.step
                && *id == answered
            {
                *takers |= 1 << index;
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

    pub fn has_voted(&self, current: GroupId) -> bool {
        self.attempts.iter().any(|attempt| attempt.voted_in() == Some(current))
    }

    pub fn join(
        &mut self,
        shared: &mut Shared,
        asker: Option<Asker>,
        spend: Box<Spend>,
        checked: Checked,
        wait_for_parents: bool,
    ) {
        let is_same = |attempt: &Attempt| {
            attempt.tx() == checked.signed.tx && attempt.checked.parents == checked.parents
        };
        let index = self.attempts.iter().position(is_same).unwrap_or(self.attempts.len());
        if index == MAX_ATTEMPTS {
            return asker
                .iter()
                .for_each(|asker| shared.refuse(asker, GroupId::NONE, Refusal::Busy));
        } else if index == self.attempts.len() {
            self.attempts.reserve_exact(1);
            let attempt = Attempt::new(shared.now, spend, checked, None);
            let sender = asker.map(|asker| Subnet::of(&asker.peer));
            self.attempts.push(Attempt { wait_for_parents, sender, ..attempt });
        }
        let attempt = &mut self.attempts[index];
        attempt.expires = attempt.expires.max(shared.now + LIFETIME);
        if let Some(asker) = asker {
            attempt.waiters.retain(|waiter| !waiter.asker.is_same(&asker));
            if attempt.waiters.len() == MAX_WAITERS {
                attempt.waiters.remove(0);
            }
            attempt.waiters.push(Waiter { asker, acknowledged_in: None });
            attempt.retry_by(shared.now + POSTPONED_PAUSE);
        }
    }

    /// Takes the verdict of a parent check.
    pub fn checked(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        check: u64,
        verdict: std::result::Result<(), Refusal>,
        pause: Duration,
    ) {
        let is_checked = |attempt: &Attempt| attempt.step == Step::Checking(check);
        let Some(index) = self.attempts.iter().position(is_checked) else { return };
        let attempt = &mut self.attempts[index];
        let Err(refusal) = verdict else {
            attempt.step = Step::Passed;
            return;
        };
        let group = shared.sealed_group(address).map_or(GroupId::NONE, |group| group.id());
        for waiter in &attempt.waiters {
            if refusal.is_lasting() {
                shared.refuse(&waiter.asker, group, refusal.clone());
            } else {
                // It says that the spend is kept, and a node that passed it on relies on that.
                shared.counters.refused += 1;
                shared.reply(&waiter.asker, group, Reply::Refused(refusal.clone()));
            }
        }
        attempt.step = Step::Postponed { until: shared.now + POSTPONED_PAUSE.max(pause) };
        if refusal.is_lasting() && !attempt.refuse(shared.now) {
            self.attempts.remove(index);
        }
    }

    /// Does all that can be done now, and sets when to look again.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        votes: &mut Votes,
        parents: &mut ParentChecks,
        kept: &mut Kept,
    ) -> Result {
        let (now, group) = (shared.now, shared.sealed_group(address));
        if let Some(group) = &group {
            self.decide(shared, address, group, votes, parents)?;
        } else if shared.is_member(address) {
            // Told now, a writer reaches the new members while the cell is still sealing.
            let coming = shared.roster().group(position_of(address)).id();
            for waiter in self.attempts.iter_mut().flat_map(|attempt| &mut attempt.waiters) {
                shared.correct(&mut waiter.asker, address, coming);
            }
        }
        if group.is_some() || shared.is_member(address) {
            self.attempts
                .iter_mut()
                .for_each(|attempt| attempt.start_check(shared, address, parents));
        } else {
            self.attempts.retain_mut(|attempt| attempt.forward(shared, address));
        }
        self.attempts.retain_mut(|attempt| attempt.persist(shared, kept, group.is_some()));
        let is_wanted = |row| self.attempts.iter().any(|attempt| attempt.row == Some(row));
        kept.retain(shared.records.store_mut(), *address, is_wanted);
        let dues = self.attempts.iter().map(|attempt| attempt.due(now, group.is_some()));
        self.due = dues.min().unwrap_or(now);
        Ok(())
    }

    fn decide(
        &mut self,
        shared: &mut Shared,
        address: &Address,
        group: &Group,
        votes: &mut Votes,
        parents: &ParentChecks,
    ) -> Result {
        if self.is_over() && votes.is_empty() {
            return Ok(());
        }
        self.refuse_unfit_draws(shared, address, group)?;
        self.record_choice(shared, address)?;
        let before = shared.records.spend_version(address)?;
        if before.is_some_and(|version| !version.is_burnt && !version.is_saved) {
            for attempt in self.attempts.iter_mut().filter(|attempt| attempt.has_passed()) {
                attempt.vote(shared, address, group, votes, parents.resend_after());
            }
        }
        let was_saved = before.is_some_and(|version| version.is_saved);
        if !was_saved && let Some(tx) = elected(shared, group, votes) {
            mark_saved(shared, address, tx, Some(self))?;
            self.record_choice(shared, address)?;
        }
        let reply = match shared.records.spend_state(address)? {
            SpendState::Burnt(proof) => Reply::Burnt(proof),
            SpendState::Saved(tx) => Reply::Confirmed(tx),
            SpendState::Absent | SpendState::Pending => return Ok(()),
        };
        let is_new_group =
            shared.handover.as_ref().is_some_and(|it| shared.now < it.sealed_at() + HOLD);
        for mut attempt in self.attempts.drain(..) {
            if let Reply::Confirmed(_) = reply {
                // The votes that made the mark may have come from liars who told no one else.
                // After a handover the others need a vote in the new group, even for an old mark.
                if (!was_saved || is_new_group) && attempt.voted_in() != Some(group.id()) {
                    attempt.send_vote(shared, address, group, false);
                }
                attempt.acknowledge(shared, address, group);
            }
            for waiter in &mut attempt.waiters {
                shared.correct(&mut waiter.asker, address, group.id());
                shared.reply(&waiter.asker, group.id(), reply.clone());
            }
        }
        if shared.records.is_saved(address)? {
            votes.clear();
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
                for mut waiter in self.attempts.remove(index).waiters {
                    shared.correct(&mut waiter.asker, address, group.id());
                    shared.refuse(&waiter.asker, group.id(), Refusal::UnfitDraw);
                }
            }
        }
        Ok(())
    }

    /// The first spend whose parents pass gets the key's record. Any other that is known burns it.
    fn record_choice(&self, shared: &mut Shared, address: &Address) -> Result {
        let mut version = shared.records.spend_version(address)?;
        if version.is_none_or(|version| !version.has_witness && !version.is_saved)
            && let Some(attempt) = self.attempts.iter().find(|attempt| attempt.has_passed())
        {
            let held = Held::Whole(attempt.spend.clone());
            shared.records.merge_spend(address, Record { tx: attempt.tx(), held, rival: None })?;
            version = shared.records.spend_version(address)?;
        }
        if let Some(version) = version.filter(|version| !version.is_burnt)
            && let Some(rival) = self.attempts.iter().find(|attempt| attempt.tx() != version.tx)
        {
            shared.records.add_rival(address, rival.checked.signed)?;
        }
        Ok(())
    }
}

/// The transaction that a majority of `group` has voted for. Such votes prove as much as a
/// certificate, and the transport has authenticated them, so no signature need be verified.
fn elected(shared: &Shared, group: &Group, votes: &Votes) -> Option<TxId> {
    let majority = shared.network.quorum().majority();
    let has_majority =
        |tx: &TxId| group.count(|key| votes.contains(&(*key, *tx, group.id()))) >= majority;
    votes
        .iter()
        .take((votes.len() + 1).saturating_sub(majority))
        .map(|(_, tx, _)| *tx)
        .find(has_majority)
}

/// Marks the spend of `tx` saved, if it is at hand. The caller has the proof that it is.
pub(super) fn mark_saved(
    shared: &mut Shared,
    address: &Address,
    tx: TxId,
    flight: Option<&Flight>,
) -> Result {
    let mut attempts = flight.into_iter().flat_map(|flight| &flight.attempts);
    let compact = match attempts.find(|attempt| attempt.tx() == tx) {
        Some(attempt) => Some(attempt.spend.compact()),
        None => {
            shared.records.spend(address)?.filter(|own| own.tx == tx).map(|own| own.held.compact())
        }
    };
    compact.map_or(Ok(()), |compact| {
        shared.records.merge_spend(address, Record { tx, held: Held::Saved(compact), rival: None })
    })
}
