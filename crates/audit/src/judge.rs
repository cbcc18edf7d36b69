//! Traces a transaction's inputs back to genesis, depth first and without recursion.
//!
//! A verdict is cached once all of a transaction's parents have one, so each ancestor is visited
//! once however often the graph splits and rejoins.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use thistle_money::{Effect, Input, OneTimeKey, Output, Source, Transaction};
use thistle_protocol::ShortId;
use thistle_store::StoreError;

use crate::{
    Cause, Error, Walker,
    cache::{Saved, Verdict},
};

/// A transaction whose ancestors are being judged.
struct Frame {
    lead: OneTimeKey,
    unchecked: Vec<Input>,
    verdict: Verdict,
}

impl Frame {
    fn new(transaction: Transaction) -> Frame {
        Frame {
            lead: transaction.inputs[0].key,
            unchecked: transaction.inputs,
            verdict: Verdict::Sound,
        }
    }
}

/// What paid an input.
enum Payer {
    Judged(Verdict),
    /// Finished, but not yet traced.
    Unjudged(Transaction),
    Nobody(Cause),
    OutOfReach,
    /// The next round should tell.
    Later,
}

impl Walker {
    /// Judges a transaction whose spends are all saved, and each of its ancestors that has no verdict yet.
    pub(crate) async fn judge(&self, transaction: Transaction) -> Result<Verdict, Error> {
        Ok(self.judge_or_defer(transaction).await?.expect("only a follower defers"))
    }

    /// The same. `None` if it is deferred, with the ancestors that lead to a missing one.
    pub(crate) async fn judge_or_defer(
        &self,
        transaction: Transaction,
    ) -> Result<Option<Verdict>, Error> {
        let mut frame = Frame::new(transaction);
        let mut descendants: Vec<Frame> = Vec::new();
        let mut on_path = BTreeSet::from([frame.lead]);
        let mut verdicts = self.verdicts.get();
        loop {
            self.rest.step(&self.client).await;
            let verdict = match frame.unchecked.pop() {
                Some(input) => match self.claim(&input, frame.lead, &on_path).await? {
                    Payer::Judged(verdict) => verdict,
                    Payer::OutOfReach => Verdict::Unverified,
                    Payer::Later => {
                        self.unjudged
                            .borrow_mut()
                            .iter_mut()
                            .for_each(|it| it.deferred.extend(&on_path));
                        return Ok(None);
                    }
                    Payer::Nobody(cause) => {
                        self.blame(input.key, cause);
                        Verdict::Tainted
                    }
                    Payer::Unjudged(parent) => {
                        descendants.push(std::mem::replace(&mut frame, Frame::new(parent)));
                        on_path.insert(frame.lead);
                        continue;
                    }
                },
                None => {
                    // Another walk may have finished this transaction while this one waited for a read.
                    let is_alone = verdicts == self.verdicts.get();
                    let cached = if is_alone { None } else { self.cache().verdict(frame.lead)? };
                    if let Some(cached) = cached {
                        // That one may have lost sight of a parent. The tally needs no child to
                        // have a better verdict than the cache gives its parent.
                        frame.verdict = frame.verdict.max(cached);
                    } else {
                        self.cache_mut().put_verdict(frame.lead, frame.verdict)?;
                        self.verdicts.update(|count| count + 1);
                        verdicts += 1;
                        if frame.verdict != Verdict::Unverified {
                            self.count(|progress| progress.transactions_checked += 1);
                        } else if let Some(unjudged) = &mut *self.unjudged.borrow_mut() {
                            unjudged.unverified.push(frame.lead);
                        }
                    }
                    on_path.remove(&frame.lead);
                    let Some(child) = descendants.pop() else { return Ok(Some(frame.verdict)) };
                    std::mem::replace(&mut frame, child).verdict
                }
            };
            frame.verdict = frame.verdict.max(verdict);
        }
    }

    /// Finds what paid `input`, and notes that the transaction of `lead` has spent that output.
    async fn claim(
        &self,
        input: &Input,
        lead: OneTimeKey,
        on_path: &BTreeSet<OneTimeKey>,
    ) -> Result<Payer, Error> {
        let payer = self.unless_unverified(self.payer(input).await)?.unwrap_or(Payer::OutOfReach);
        if !matches!(payer, Payer::Nobody(_) | Payer::OutOfReach | Payer::Later) {
            self.cache_mut().put_spender(input.source, input.index, lead)?;
        }
        let is_cycle = matches!(input.source, Source::Lead(parent) if on_path.contains(&parent));
        Ok(if is_cycle { Payer::Nobody(Cause::Cycle) } else { payer })
    }

    async fn payer(&self, input: &Input) -> Result<Payer, Error> {
        let Source::Lead(parent) = input.source else {
            return Ok(if pays(&self.genesis, input) {
                Payer::Judged(Verdict::Sound)
            } else {
                Payer::Nobody(Cause::NotInGenesis)
            });
        };
        if self.cache().is_plainly_paid(input, parent)? {
            return Ok(Payer::Judged(Verdict::Sound));
        } else if self.must_wait(input, parent)? {
            return Ok(Payer::Later);
        }
        let (tx, transaction) =
            match self.require(parent, async || self.parent_of(input.key).await).await? {
                Some(Saved { tx, transaction: Some(transaction) })
                    if pays(transaction.outputs(), input)
                        || input.is_of_draw()
                            && matches!(transaction.effect, Effect::Ticket(_)) =>
                {
                    (tx, transaction)
                }
                Some(_) => return Ok(Payer::Nobody(Cause::NotPaid { parent })),
                None => return Ok(Payer::Nobody(Cause::ParentUnsaved { parent })),
            };
        let verdict = self.cache().verdict(parent)?;
        let others = if verdict.is_some() { &[] } else { &transaction.inputs[1..] };
        let spends = try_join_all(
            others.iter().map(|other| self.require(other.key, async || Ok(Some(ShortId::of(tx))))),
        )
        .await?;
        let unsaved = others
            .iter()
            .zip(spends)
            .find(|(_, spend)| spend.as_ref().is_none_or(|spend| spend.tx != tx));
        if let Some((other, _)) = unsaved {
            return Ok(Payer::Nobody(Cause::ParentUnsaved { parent: other.key }));
        }
        if self.cache().is_after_settles(input.key)?
            && let Some(parent) =
                self.first_unsettled(tx, transaction.inputs.iter().map(|it| it.key)).await?
        {
            return Ok(Payer::Nobody(Cause::ParentUnsettled { parent }));
        }
        Ok(verdict.map_or(Payer::Unjudged(transaction), Payer::Judged))
    }

    /// Whether a follower may defer, and lacks something of the transaction that `parent` leads.
    fn must_wait(&self, input: &Input, parent: OneTimeKey) -> Result<bool, StoreError> {
        match &*self.unjudged.borrow() {
            Some(it) if it.is_deferring && it.deferred.contains(&parent) => return Ok(true),
            Some(it) if it.is_deferring => {}
            _ => return Ok(false),
        }
        let (cache, mut lacks) = (self.cache(), false);
        let Some(keys) = cache.inputs_led_by(parent)? else { return Ok(true) };
        let needs_settles = cache.is_after_settles(input.key)?;
        for key in keys {
            lacks |= !cache.has_saved(key)? || needs_settles && cache.settled(key)?.is_none();
        }
        Ok(lacks)
    }

    /// The transaction that `saved` leads, if the cache holds a spend of it for every other input too.
    pub(crate) fn finished(&self, saved: Saved) -> Result<Option<Transaction>, StoreError> {
        let Some(transaction) = saved.transaction else { return Ok(None) };
        for other in &transaction.inputs[1..] {
            if self.cache().saved(other.key)?.is_none_or(|spend| spend.tx != saved.tx) {
                return Ok(None);
            }
        }
        Ok(Some(transaction))
    }
}

/// Whether `outputs` hold the one that `input` claims to be.
pub(crate) fn pays(outputs: &[Output], input: &Input) -> bool {
    outputs.get(input.index as usize) == Some(&input.output())
}
