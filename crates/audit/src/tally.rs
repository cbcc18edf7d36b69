//! Adds up the outputs that no finished transaction has spent.
//!
//! The sum does not assume that the graph is sound: invented money makes it exceed the supply. Money that
//! reaches a stalled cell, or joins money that has been through one, is counted once, where it does.

use thistle_money::{Amount, Effect, Input, Output, Source, Transaction};
use thistle_protocol::position_of;
use thistle_store::StoreError;

use crate::{
    Audit, Walker,
    cache::{Cursor, Verdict},
    stranded::Unfinished,
};

impl Walker {
    /// Fills in the sums and counts of `audit`, from the transactions that have a verdict.
    pub(crate) async fn tally(&self, audit: &mut Audit) -> Result<(), StoreError> {
        // Beside unverified cells, no money counts as unfinished.
        let is_whole = audit.unverified.is_empty();
        let ended = if is_whole { self.led_by_burnt_keys().await? } else { Default::default() };
        (self.on_count)();
        self.cache_mut().sync()?;
        let mut unfinished = Unfinished { ended, ..Unfinished::default() };
        self.count_finished(&mut unfinished, audit)?;
        unfinished.count(audit);
        audit.destroyed = audit.tickets;
        add(&mut audit.destroyed, audit.burnt);
        Ok(())
    }

    fn count_finished(
        &self,
        unfinished: &mut Unfinished,
        audit: &mut Audit,
    ) -> Result<(), StoreError> {
        let cache = self.cache();
        audit.burnt_keys = cache.count_burnt();
        audit.settles = cache.count_settled();
        self.count_outputs(&[], &self.genesis, &cache.spent_of_genesis()?, unfinished, audit)?;
        let mut cursor = Cursor::START;
        while let Some(page) = cache.next_page(&mut cursor)? {
            audit.spends += page.len() as u64;
            for entry in page {
                let Some(Transaction { inputs, effect }) = entry.saved.transaction else {
                    continue;
                };
                if entry.verdict.is_none() {
                    unfinished.ended.extend(self.has_burnt(&inputs)?.then_some(entry.saved.tx));
                    continue;
                }
                audit.transactions += 1;
                match effect {
                    _ if entry.verdict == Some(Verdict::Unverified) => {}
                    Effect::Pay(outputs) => {
                        self.count_outputs(&inputs, &outputs, &entry.spent, unfinished, audit)?
                    }
                    Effect::Ticket(_) => add(&mut audit.tickets, inputs[0].amount),
                    Effect::Draw(..) => {}
                }
            }
        }
        Ok(())
    }

    fn has_burnt(&self, inputs: &[Input]) -> Result<bool, StoreError> {
        inputs
            .iter()
            .try_fold(false, |any, input| Ok(any || self.cache().blocks_children(input.key)?))
    }

    fn count_outputs(
        &self,
        parents: &[Input],
        outputs: &[Output],
        spent: &[u32],
        unfinished: &mut Unfinished,
        audit: &mut Audit,
    ) -> Result<(), StoreError> {
        let (cache, is_whole) = (self.cache(), audit.unverified.is_empty());
        let source = parents.first().map_or(Source::Genesis, |lead| Source::Lead(lead.key));
        let mut is_parent_burnt = None;
        for (index, output) in (0..).zip(outputs) {
            if spent.binary_search(&index).is_ok() {
                if !is_whole
                    && let Some(spender) = cache.spender(source, index)?
                    && cache.verdict(spender)? == Some(Verdict::Unverified)
                {
                    add(&mut audit.unverified_value, output.amount);
                }
                continue;
            }
            if is_parent_burnt.is_none() {
                is_parent_burnt = Some(self.has_burnt(parents)?);
            }
            let saved = cache.saved(output.key)?;
            let is_saved = saved.is_some();
            // The rest of a saved spend's transaction may be out of sight.
            if !is_whole && (is_saved || self.is_unverified(position_of(&output.key.address()))) {
                add(&mut audit.unverified_value, output.amount);
            // A burnt parent cannot undo a spend that was saved before.
            } else if cache.is_burnt(output.key) || (is_parent_burnt == Some(true) && !is_saved) {
                add(&mut audit.burnt, output.amount);
            } else if let Some(saved) = saved {
                add(unfinished.values.entry(saved.tx).or_default(), output.amount);
            } else {
                add(&mut audit.unspent, output.amount);
            }
        }
        Ok(())
    }
}

/// Only invented money can overflow, and the fault that invented it is reported.
pub(crate) fn add(total: &mut Amount, amount: Amount) {
    total.0 = total.0.saturating_add(amount.0);
}
