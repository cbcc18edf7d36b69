//! One task at a time works on an intent, and the rest take its finding. An intent has up to 32
//! slots, and tasks that each came to it through one would otherwise outbid each other in all.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use thistle_client::sync::Notify;
use thistle_crypto::Hash;

/// A finding that has been forgotten is only worked out again.
const MAX_FINDINGS: usize = 4096;

/// What became of an intent. Each stays true for ever.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    Dead,
    /// It is in our books, with its plan.
    Committed,
    /// Its first coin has signed it, and so the intent itself is gone from that slot.
    LeadSigned,
}

/// Intents go by their plans' entropy, and once signed by their transactions' ids.
#[derive(Default)]
pub(crate) struct Pursuits {
    running: RefCell<BTreeMap<Hash, Notify>>,
    findings: RefCell<BTreeMap<Hash, Finding>>,
    oldest_first: RefCell<VecDeque<Hash>>,
}

/// The turn to work on one intent.
pub(crate) struct Pursuit<'a> {
    pursuits: &'a Pursuits,
    intent: Hash,
}

impl Pursuits {
    pub async fn begin(&self, intent: Hash) -> Pursuit<'_> {
        loop {
            let Some(ended) = self.running.borrow().get(&intent).map(Notify::notified) else {
                break;
            };
            ended.await;
        }
        self.running.borrow_mut().insert(intent, Notify::new());
        Pursuit { pursuits: self, intent }
    }
}

impl Pursuit<'_> {
    pub fn known(&self) -> Option<Finding> {
        self.pursuits.findings.borrow().get(&self.intent).copied()
    }

    pub fn end(self, finding: Finding) -> Finding {
        let mut findings = self.pursuits.findings.borrow_mut();
        let mut oldest_first = self.pursuits.oldest_first.borrow_mut();
        if findings.insert(self.intent, finding).is_none() {
            oldest_first.push_back(self.intent);
        }
        if oldest_first.len() > MAX_FINDINGS
            && let Some(oldest) = oldest_first.pop_front()
        {
            findings.remove(&oldest);
        }
        finding
    }
}

impl Drop for Pursuit<'_> {
    fn drop(&mut self) {
        if let Some(waiters) = self.pursuits.running.borrow_mut().remove(&self.intent) {
            waiters.notify_all();
        }
    }
}
