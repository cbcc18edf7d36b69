//! Adds up the outputs that no finished transaction has spent.
//!
//! The sum does not assume that the graph is sound: invented money makes it exceed the supply.

use thistle_money::{Amount, Effect, Input, Output, Transaction};
use thistle_store::StoreError;

use crate::{
    Audit, Walker,
    cache::{Cache, Cursor},
};

impl Walker {
    /// Fills in the sums and counts of `audit`, from the transactions that have a verdict.
    pub(crate) fn tally(&self, audit: &mut Audit) -> Result<(), StoreError> {
        let cache = self.cache();
        audit.burnt_keys = cache.count_burnt()?;
        count_outputs(&cache, &[], &self.genesis, &cache.spent_of_genesis()?, audit)?;
        let mut cursor = Cursor::START;
        while let Some(page) = cache.next_page(&mut cursor)? {
            audit.spends += page.len() as u64;
            for entry in page.into_iter().filter(|entry| entry.verdict.is_some()) {
                let Some(Transaction { inputs, effect }) = entry.saved.transaction else {
                    continue;
                };
                audit.transactions += 1;
                match effect {
                    Effect::Pay(outputs) => {
                        count_outputs(&cache, &inputs, &outputs, &entry.spent, audit)?
                    }
                    Effect::Ticket(_) => add(&mut audit.tickets, inputs[0].amount),
                    Effect::Draw(..) => {}
                }
            }
        }
        audit.destroyed = audit.tickets;
        add(&mut audit.destroyed, audit.burnt);
        Ok(())
    }
}

fn count_outputs(
    cache: &Cache,
    parents: &[Input],
    outputs: &[Output],
    spent: &[u32],
    audit: &mut Audit,
) -> Result<(), StoreError> {
    let mut is_parent_burnt = None;
    for (index, output) in (0..).zip(outputs) {
        if spent.binary_search(&index).is_ok() {
            continue;
        }
        if is_parent_burnt.is_none() {
            is_parent_burnt = Some(parents.iter().try_fold(false, |any, parent| {
                cache.is_burnt(parent.key).map(|is_burnt| any || is_burnt)
            })?);
        }
        // A burnt parent cannot undo a spend that was saved before.
        let is_saved = cache.has_saved(output.key)?;
        if cache.is_burnt(output.key)? || (is_parent_burnt == Some(true) && !is_saved) {
            add(&mut audit.burnt, output.amount);
        } else {
            add(&mut audit.unspent, output.amount);
            add(&mut audit.unfinished, if is_saved { output.amount } else { Amount::ZERO });
        }
    }
    Ok(())
}

/// Only invented money can overflow, and the fault that invented it is reported.
fn add(total: &mut Amount, amount: Amount) {
    total.0 = total.0.saturating_add(amount.0);
}
