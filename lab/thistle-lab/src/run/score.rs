//! What has become of each payment, and so what each wallet should hold.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, HashMap},
    time::Duration,
};

use super::{cast::Cast, report::Frozen};
use crate::wallets::{Label, Milestones, Standing};

use thistle_history::Event;
use thistle_money::OneTimeKey;
use thistle_protocol::Time;

use thistle_lab::trace::{Trace, Transfer};

/// One honest payment.
#[derive(Clone, Default)]
pub struct Progress {
    pub due: Option<Time>,
    /// How long after that the run told the payer's thread.
    pub cued_late: Duration,
    /// How long after its last credit the run heard of that. Until then the recipient stays online.
    pub heard_late: Duration,
    pub standing: Option<Box<Standing>>,
    /// When the payer held certificates for all its spends.
    pub saved: Option<Time>,
    pub finished: Option<Time>,
    /// The run has ended without it, and it may be waiting for a stalled cell.
    pub is_excused: bool,
    /// The thread of its payer or of a recipient was lost before it was final.
    pub is_lost: bool,
    /// Of its last transaction.
    pub milestones: Option<Milestones>,
    /// The coins that its recipients were credited.
    pub coins: Vec<OneTimeKey>,
    /// The transfers that are not yet final.
    pub awaited: Vec<Transfer>,
    /// How much the payer has not yet been seen to pay.
    unpaid: u64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    received: i128,
    paid: i128,
    /// Sends that have begun and not ended. Each may or may not have left the wallet.
    in_doubt: i128,
}

#[derive(Default)]
pub struct Score {
    pub payments: Vec<Progress>,
    scheduled: BinaryHeap<Reverse<Time>>,
    pub due: usize,
    pub finished: usize,
    pub backlog_max: usize,
    /// The last time at which something moved, or will when a recipient comes online.
    pub last_progress: Time,
    /// Waits of the payments that became final since this was last emptied.
    pub recent: Vec<Duration>,
    pub cold_verifications: Vec<Duration>,
    pub wallets_checked: usize,
    pub wallets_synced: usize,
    pub spends_reread: usize,
    /// Each coin that a wallet has shown as received.
    pub credits: Vec<(OneTimeKey, u32)>,
    /// The balances of wallets that ended with frozen coins, each with the amount that it leaves out.
    pub frozen_balances: Vec<(Event, Frozen)>,
    /// The stalled cells that each thread's host listed in the end.
    pub listed: HashMap<usize, Vec<String>>,
    pub lost_threads: BTreeSet<usize>,
    /// Threads whose phones are all closed for good.
    pub threads_put_away: usize,
    /// Whether one recipient of each double spend has been paid.
    cheats_paid: Vec<bool>,
    accounts: HashMap<u32, Account>,
}

impl Score {
    pub fn new(trace: &Trace) -> Self {
        let progress = |payment: &thistle_lab::trace::Payment| Progress {
            unpaid: total(&payment.to),
            ..Progress::default()
        };
        Self {
            payments: trace.payments.iter().map(progress).collect(),
            cheats_paid: vec![false; trace.double_spends.len()],
            ..Self::default()
        }
    }

    pub fn schedule(&mut self, trace: &Trace, index: usize, due: Time) {
        let payment = &trace.payments[index];
        self.payments[index].due = Some(due);
        self.payments[index].awaited.clone_from(&payment.to);
        self.scheduled.push(Reverse(due));
        self.last_progress = self.last_progress.max(due + payment.claim_after);
    }

    /// Counts the payments that have fallen due by now.
    pub fn count_due(&mut self, now: Time) {
        while self.scheduled.peek().is_some_and(|due| due.0 <= now) {
            self.scheduled.pop();
            self.due += 1;
        }
        self.backlog_max = self.backlog_max.max(self.due.saturating_sub(self.finished));
    }

    pub fn begin_send(&mut self, wallet: u32, amount: u64) {
        self.accounts.entry(wallet).or_default().in_doubt += i128::from(amount);
    }

    pub fn end_send(&mut self, wallet: u32, amount: u64, label: Label, now: Time) {
        let account = self.accounts.entry(wallet).or_default();
        account.in_doubt -= i128::from(amount);
        account.paid += i128::from(amount);
        self.last_progress = self.last_progress.max(now);
        if let Label::Payment(index) = label {
            let progress = &mut self.payments[index];
            progress.unpaid -= amount;
            progress.saved = (progress.unpaid == 0).then_some(now);
        }
    }

    /// Counts a coin if the trace owes it, and says whether that made a payment final. A coin that is
    /// not owed, such as the second half of a double spend, shows up as a wrong balance.
    pub fn credit(&mut self, trace: &Trace, label: Label, transfer: Transfer, now: Time) -> bool {
        let is_owed = match label {
            Label::DoubleSpend(index) => {
                trace.double_spends[index].to.contains(&transfer)
                    && !std::mem::replace(&mut self.cheats_paid[index], true)
            }
            Label::Payment(index) => {
                let awaited = &mut self.payments[index].awaited;
                awaited
                    .iter()
                    .position(|it| *it == transfer)
                    .map(|place| awaited.swap_remove(place))
                    .is_some()
            }
        };
        if !is_owed {
            return false;
        }
        self.accounts.entry(transfer.0).or_default().received += i128::from(transfer.1);
        self.last_progress = self.last_progress.max(now);
        let Label::Payment(index) = label else { return false };
        let is_final = self.payments[index].awaited.is_empty();
        if is_final {
            self.payments[index].finished = Some(now);
            self.finished += 1;
            self.recent.extend(self.final_wait(trace, index));
        }
        is_final
    }

    /// From due until final, less the time offline.
    pub fn final_wait(&self, trace: &Trace, index: usize) -> Option<Duration> {
        let progress = &self.payments[index];
        Some(progress.finished? - (progress.due? + trace.payments[index].claim_after))
    }

    /// What a wallet has if none of its unfinished sends took effect.
    pub fn funds(&self, trace: &Trace, wallet: u32) -> u64 {
        let account = self.accounts.get(&wallet).copied().unwrap_or_default();
        u64::try_from(i128::from(trace.balance_of(wallet)) + account.received - account.paid)
            .unwrap_or_default()
    }

    /// Marks the unfinished payments that the lost threads have a part in.
    pub fn mark_lost(&mut self, trace: &Trace, cast: &Cast) {
        if self.lost_threads.is_empty() {
            return;
        }
        let is_lost = |wallet: u32| self.lost_threads.contains(&cast[&wallet].thread);
        for (payment, progress) in trace.payments.iter().zip(&mut self.payments) {
            progress.is_lost = (progress.finished.is_none() || progress.saved.is_none())
                && (is_lost(payment.from) || payment.to.iter().any(|to| is_lost(to.0)));
        }
    }

    /// Whether a payment fell due, and its payer has or had the money for it.
    pub fn is_owed(&self, trace: &Trace, index: usize) -> bool {
        let progress = &self.payments[index];
        progress.due.is_some()
            && !progress.is_lost
            && progress.unpaid <= self.funds(trace, trace.payments[index].from)
    }

    /// The indices of the payments that are not final.
    pub fn unfinished(&self) -> impl Iterator<Item = usize> {
        (0..self.payments.len()).filter(|index| self.payments[*index].finished.is_none())
    }

    /// Whether anything that can still finish has not.
    pub fn is_waiting(&self, trace: &Trace) -> bool {
        let is_released = |index: usize| {
            trace.payments[index].after.is_none_or(|first| {
                self.payments.get(first).is_some_and(|it| it.finished.is_some())
            })
        };
        self.payments.iter().enumerate().any(|(index, progress)| match progress.due {
            None => is_released(index),
            Some(_) => {
                (progress.finished.is_none() || progress.saved.is_none())
                    && self.is_owed(trace, index)
            }
        })
    }

    /// What a wallet has if all its unfinished sends take effect.
    pub fn free_funds(&self, trace: &Trace, wallet: u32) -> u64 {
        let in_doubt = self.accounts.get(&wallet).map_or(0, |account| account.in_doubt);
        self.funds(trace, wallet).saturating_sub(in_doubt.try_into().unwrap_or(u64::MAX))
    }

    /// Change may be pending only while a send is unfinished.
    pub fn balance_event(&self, trace: &Trace, wallet: u32, spendable: u64, pending: u64) -> Event {
        let (least, most) = (self.free_funds(trace, wallet), self.funds(trace, wallet));
        let least = if least < most { least.saturating_sub(pending) } else { least };
        Event::Balance { wallet, spendable, pending, least, most }
    }
}

pub fn total(transfers: &[Transfer]) -> u64 {
    transfers.iter().map(|(_, amount)| amount).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE: &str = r#"{"op":"setup","wallets":3,"balance":10}
        {"op":"pay","id":0,"at_ms":0,"from":0,"to":[[1,2],[2,3]],"claim_after_ms":5}
        {"op":"pay","id":1,"at_ms":0,"from":0,"to":[[1,6]]}
        {"op":"double_spend","id":2,"at_ms":0,"from":0,"to":[[1,1],[2,1]]}"#;

    #[test]
    fn a_payment_is_final_at_its_last_recipient_and_only_owed_coins_count() {
        let trace = Trace::read(TRACE.as_bytes()).unwrap();
        let (mut score, label) = (Score::new(&trace), Label::Payment(0));
        (0..2).for_each(|index| score.schedule(&trace, index, Time(1000)));
        score.begin_send(0, 5);
        score.end_send(0, 5, label, Time(2000));
        for transfer in [(1, 2), (1, 2), (2, 4)] {
            assert!(!score.credit(&trace, label, transfer, Time(7000)));
        }
        assert!(score.is_waiting(&trace));
        assert!(score.credit(&trace, label, (2, 3), Time(9000)));
        assert_eq!(score.final_wait(&trace, 0), Some(Duration::from_millis(3)));
        assert!(!score.is_owed(&trace, 1) && !score.is_waiting(&trace));
        for half in [(2, 1), (1, 1)] {
            score.credit(&trace, Label::DoubleSpend(0), half, Time(9000));
        }
        assert_eq!([0, 1, 2].map(|wallet| score.funds(&trace, wallet)), [5, 12, 14]);
    }
}
