//! Finds the coins that are signed into a transaction which a burn of another input has ended.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use thistle_money::{Amount, Compact, OneTimeKey, TxId};
use thistle_protocol::{Reply, Request};
use thistle_store::StoreError;

use crate::{Audit, Walker, reader::READ_WINDOW, tally::add};

/// Transactions of which only some inputs are saved.
#[derive(Default)]
pub(crate) struct Unfinished {
    /// The value of those inputs.
    pub values: BTreeMap<TxId, Amount>,
    /// Those that have a burnt input.
    pub ended: BTreeSet<TxId>,
}

impl Unfinished {
    pub fn count(self, audit: &mut Audit) {
        for (tx, value) in self.values {
            if self.ended.contains(&tx) {
                add(&mut audit.burnt, value);
            } else {
                add(&mut audit.unspent, value);
                add(&mut audit.unfinished, value);
            }
        }
    }
}

impl Walker {
    /// Only a first input's spend lists the others. A burn proof would not do: anybody can sign any id.
    pub(crate) async fn led_by_burnt_keys(&self) -> Result<BTreeSet<TxId>, StoreError> {
        let burnt = self.cache().burnt_unsettled()?;
        let led = stream::iter(burnt).map(|key| self.led_by(key)).buffer_unordered(READ_WINDOW);
        Ok(led.concat().await.into_iter().collect())
    }

    /// The transactions with `key` as their first input, as far as a majority of its group holds them.
    async fn led_by(&self, key: OneTimeKey) -> Vec<TxId> {
        let (network, mut heard) = (self.client.network(), BTreeMap::new());
        let ask = self.client.ask_group(Request::Read(key.address()), |member, reply| {
            let Reply::Record(record) = reply else { return None };
            let lead = record
                .and_then(|record| record.held.compact())
                .filter(|spend| matches!(spend, Compact::Lead { .. }))
                .and_then(|spend| spend.check(network.id()).ok().filter(|_| spend.key() == key));
            heard.insert(member.key, lead.map(|signed| signed.tx));
            (heard.len() >= network.quorum().majority()).then_some(())
        });
        // What nobody shows stays unfinished, which changes no verdict.
        _ = ask.await;
        heard.into_values().flatten().collect()
    }
}
