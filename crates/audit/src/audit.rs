//! The audit of the whole currency.

use std::{fmt, mem::take};

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use thistle_money::{Amount, OneTimeKey};
use thistle_protocol::ShortId;

use crate::{
    Error, Fault, Progress, Walker,
    cache::{Cursor, Entry, Saved},
};

/// Transactions judged at once. Each goes as far as the cache allows before the next starts, so this
/// only overlaps the reads of parents that were saved during the sweep.
const JUDGE_WINDOW: usize = 1024;

/// What an audit comes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditVerdict {
    /// Every coin comes from genesis.
    Sound,
    /// All that could be read is sound, but some cells could not be.
    #[default]
    Incomplete,
    /// A group has saved a spend that the rules forbid.
    Faulty,
}

impl AuditVerdict {
    pub(crate) fn of(is_faulty: bool, unverified: &[String]) -> Self {
        match (is_faulty, unverified) {
            (true, _) => Self::Faulty,
            (false, []) => Self::Sound,
            (false, _) => Self::Incomplete,
        }
    }
}

/// The state of the currency, as of some moment during the audit for each transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Audit {
    /// What the rest comes to.
    pub verdict: AuditVerdict,
    /// All the money that genesis made.
    pub genesis_supply: Amount,
    /// In outputs that no finished transaction has spent, and no burn has blocked.
    pub unspent: Amount,
    /// The part of `unspent` that is signed into transactions with some input not saved.
    pub unfinished: Amount,
    /// `tickets` plus `burnt`.
    pub destroyed: Amount,
    /// Paid for seats.
    pub tickets: Amount,
    /// In unspent outputs whose own key is burnt, or whose payer's or a fellow input's was before its settle.
    pub burnt: Amount,
    /// Saved spends, apart from settles.
    pub spends: u64,
    /// Saved settles.
    pub settles: u64,
    /// Transactions with every input saved.
    pub transactions: u64,
    /// Keys that signed twice.
    pub burnt_keys: u64,
    /// The first [`MAX_FAULTS`](crate::MAX_FAULTS) spends that should never have been saved.
    pub faults: Vec<Fault>,
    /// The cells whose groups did not answer, by name. What is saved there has not been seen.
    pub unverified: Vec<String>,
    /// The money that went into those cells, or may have. It is in neither `unspent` nor `destroyed`.
    pub unverified_value: Amount,
    /// Keys with a spend that `f+1` members deny, but no majority. It may be saved, and is not counted.
    pub disputed: Vec<OneTimeKey>,
    /// What this run added to the cache.
    pub this_run: Progress,
}

impl Audit {
    /// Whether everything was seen, there is no fault, and the money adds up to the supply.
    pub fn is_sound(&self) -> bool {
        self.verdict == AuditVerdict::Sound
    }

    fn judge(&self) -> AuditVerdict {
        let total = Amount::checked_sum([self.unspent, self.destroyed, self.unverified_value]);
        let is_faulty = !self.faults.is_empty() || total != Some(self.genesis_supply);
        AuditVerdict::of(is_faulty, &self.unverified)
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Audit {
            genesis_supply,
            unspent,
            unfinished,
            destroyed,
            tickets,
            burnt,
            spends,
            settles,
            transactions,
            burnt_keys,
            ..
        } = self;
        writeln!(
            formatter,
            "Spends          {spends}, in {transactions} transactions (settles: {settles}, burnt keys: {burnt_keys})"
        )?;
        writeln!(formatter, "Genesis supply  {genesis_supply} tokens")?;
        writeln!(formatter, "Unspent         {unspent} ({unfinished} in unfinished transactions)")?;
        writeln!(formatter, "Destroyed       {destroyed} ({tickets} for tickets, {burnt} burnt)")?;
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "FAULT: {fault}"))?;
        for key in &self.disputed {
            writeln!(
                formatter,
                "Disputed        the spend of {key}, which is not counted, and may be saved"
            )?;
        }
        if !self.unverified.is_empty() {
            let (value, cells) = (self.unverified_value, self.unverified.join(" "));
            writeln!(
                formatter,
                "Unverified      {value}, which went into or through the stalled cells {cells}"
            )?;
        }
        formatter.write_str(match self.verdict {
            AuditVerdict::Sound => "Sound: every coin comes from genesis, and unspent plus destroyed equals the supply.",
            AuditVerdict::Incomplete => "INCOMPLETE: no fault in what could be read, but too few nodes answered for some cells.",
            AuditVerdict::Faulty => "NOT SOUND: a group has saved a spend that the rules forbid.",
        })
    }
}

impl Walker {
    /// Checks every saved spend of the network, and adds up the money. Payments may go on meanwhile.
    pub async fn audit(&self) -> Result<Audit, Error> {
        self.run(false, async {
            self.unverified.replace(Some(Default::default()));
            self.cache_mut().sift()?;
            self.sweep().await?;
            self.conclude().await
        })
        .await
    }

    /// Judges all that the cache holds, and adds it up.
    pub(crate) async fn conclude(&self) -> Result<Audit, Error> {
        self.pick_settled_spends().await?;
        // A follower keeps a list of what it has yet to judge. Only tainted verdicts lapse without joining it.
        let new = (self.unjudged.borrow_mut().as_mut())
            .map(|it| [take(&mut it.unverified), take(&mut it.leads)].concat());
        new.iter().for_each(|_| self.cache_mut().begin_run());
        if let Some(new) = new.filter(|_| self.faults().is_empty()) {
            self.judge_each(new.into_iter(), false).await?;
        } else {
            self.judge_all().await?;
        }
        let mut audit = Audit {
            genesis_supply: self.client.network().genesis().supply,
            unverified: self.unverified_cells(),
            faults: self.faults(),
            this_run: self.progress(),
            ..Audit::default()
        };
        for key in self.disputed.take() {
            if !self.cache().has_saved(key)? {
                audit.disputed.push(key);
            }
        }
        self.tally(&mut audit).await?;
        Ok(Audit { verdict: audit.judge(), ..audit })
    }

    /// Judges what has come into the cache since the last call, and at the first call all of it. Unless this is the
    /// last, a new transaction that lacks an ancestor is left to the next.
    pub(crate) async fn judge_new(&self, is_last: bool) -> Result<(), Error> {
        let is_whole = self.unverified.borrow().iter().all(|cells| cells.is_empty());
        let lists = self.unjudged.borrow_mut().as_mut().map(|it| {
            (
                it.retries(is_whole),
                take(&mut it.overdue),
                [it.take_deferred(), take(&mut it.leads)].concat(),
            )
        });
        let Some((retries, overdue, new)) = lists else {
            self.unjudged.replace(Some(Default::default()));
            self.pick_settled_spends().await?;
            return self.judge_all().await;
        };
        if retries.is_some() {
            self.cache_mut().begin_run();
        }
        self.judge_each(retries.into_iter().flatten().chain(overdue), false).await?;
        self.judge_each(new.into_iter(), !is_last).await?;
        self.unjudged.borrow_mut().iter_mut().for_each(|it| it.overdue = it.take_deferred());
        Ok(())
    }

    /// Judges what it can in the midst of a round. By the end of a long one, its rows would have left memory.
    pub(crate) async fn judge_early(&self) -> Result<(), Error> {
        let new = self.unjudged.borrow_mut().as_mut().map(|it| take(&mut it.leads));
        self.judge_each(new.into_iter().flatten(), true).await
    }

    async fn judge_each(
        &self,
        leads: impl Iterator<Item = OneTimeKey>,
        is_deferring: bool,
    ) -> Result<(), Error> {
        self.unjudged.borrow_mut().iter_mut().for_each(|it| it.is_deferring = is_deferring);
        let judge = async |lead| {
            let Some(saved) = self.cache().saved(lead)? else { return Ok(()) };
            self.judge_if_finished(lead, saved).await
        };
        stream::iter(leads).map(Ok).try_for_each_concurrent(JUDGE_WINDOW, judge).await
    }

    /// A burnt key may have several marked spends, and its settle says which one counts.
    async fn pick_settled_spends(&self) -> Result<(), Error> {
        let settled = self.cache().settled_without_spend()?;
        let pick = async |(key, tx)| {
            self.unless_unverified(self.require(key, async || Ok(Some(ShortId::of(tx)))).await)
                .map(drop)
        };
        stream::iter(settled).map(Ok).try_for_each_concurrent(JUDGE_WINDOW, pick).await
    }

    /// The sweep is no snapshot: it may hold a child and not its parent. Judging reads what is missing,
    /// so the transactions with a verdict always include their ancestors, and their books must balance.
    async fn judge_all(&self) -> Result<(), Error> {
        self.cache_mut().sync()?;
        let mut cursor = Cursor::START;
        let pages =
            stream::iter(std::iter::from_fn(|| self.cache().next_page(&mut cursor).transpose()));
        let entries =
            pages.map_err(Error::from).map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        let judge = async |entry: Entry| {
            if entry.verdict.is_none() && entry.saved.transaction.is_some() {
                return self.judge_if_finished(entry.key, entry.saved).await;
            }
            self.rest.step(&self.client).await;
            Ok(())
        };
        entries.try_for_each_concurrent(JUDGE_WINDOW, judge).await
    }

    async fn judge_if_finished(&self, lead: OneTimeKey, saved: Saved) -> Result<(), Error> {
        self.rest.step(&self.client).await;
        // It may have been judged as an ancestor meanwhile.
        if self.cache().verdict(lead)?.is_some() {
            return Ok(());
        }
        let tx = saved.tx;
        if let Some(transaction) = self.finished(saved)? {
            self.judge_or_defer(transaction).await?;
        } else if let Some(unjudged) = &mut *self.unjudged.borrow_mut() {
            unjudged.unfinished.insert(tx, lead);
        }
        Ok(())
    }
}
