//! The transactions that a following audit has yet to judge, so that it never scans its cache for them.

use std::collections::HashMap;

use thistle_money::{OneTimeKey, TxId};

#[derive(Default)]
pub(crate) struct Unjudged {
    /// First inputs, of transactions that are new or whose ancestors were out of reach.
    pub leads: Vec<OneTimeKey>,
    /// Those of the transactions that lack the spend of another input.
    pub unfinished: HashMap<TxId, OneTimeKey>,
}

impl Unjudged {
    /// Takes a spend that has come into the cache.
    pub fn note(&mut self, key: OneTimeKey, tx: TxId, is_lead: bool) {
        self.leads.extend(if is_lead { Some(key) } else { self.unfinished.remove(&tx) });
    }
}
