//! Remembers good signatures, since one of a busy node's covers many acknowledgements, and every
//! member of a group shows the same signature of an owner.

use std::rc::Rc;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::Shared;
use thistle_crypto::{Claim, verify_batch};
use thistle_protocol::Recent;

use crate::{Client, Task};

/// Signatures in each of two generations: about a second's worth for the busiest host.
const GENERATION_SIGNATURES: usize = 4096;

/// Gives those of one batch that are forged.
type Check = Shared<Task<Rc<[Claim]>>>;

pub(crate) struct Signatures {
    good: Recent<Claim, ()>,
    under_way: HashMap<Claim, Check>,
    /// The batch that has yet to begin.
    next: Option<(Vec<Claim>, Check)>,
}

impl Default for Signatures {
    fn default() -> Self {
        Self { good: Recent::new(GENERATION_SIGNATURES), under_way: HashMap::default(), next: None }
    }
}

impl Signatures {
    /// The items that are forged.
    pub fn forged(&mut self, items: impl IntoIterator<Item = Claim>) -> Vec<Claim> {
        let new = items.into_iter().filter(|item| self.good.get(item).is_none()).collect();
        self.learn(verify(new))
    }

    pub fn is_good(&mut self, item: Claim) -> bool {
        self.forged([item]).is_empty()
    }

    /// Returns the forged ones.
    fn learn(&mut self, verdicts: Vec<(Claim, bool)>) -> Vec<Claim> {
        let mut forged = Vec::new();
        for (item, is_good) in verdicts {
            self.under_way.remove(&item);
            if is_good {
                self.good.insert(item, ());
            } else {
                forged.push(item);
            }
        }
        forged
    }

    fn check(&mut self, client: &Client, item: Claim) -> Check {
        let check = self.under_way.entry(item).or_insert_with(|| {
            let begin = || (Vec::new(), client.spawn(check_next(client.clone())).shared());
            let (batch, check) = self.next.get_or_insert_with(begin);
            batch.push(item);
            check.clone()
        });
        check.clone()
    }
}

fn verify(items: Vec<Claim>) -> Vec<(Claim, bool)> {
    items.iter().copied().zip(verify_batch(&items)).collect()
}

async fn check_next(client: Client) -> Rc<[Claim]> {
    let signatures = &client.shared.signatures;
    let (batch, _) = signatures.borrow_mut().next.take().expect("each batch has one task");
    let verdicts = client.compute(|| verify(batch)).await;
    signatures.borrow_mut().learn(verdicts).into()
}

impl Client {
    /// The items that are forged. A busy host has those of all its requests checked together, by a helper.
    pub(crate) async fn forged(&self, mut items: Vec<Claim>) -> Vec<Claim> {
        let signatures = &self.shared.signatures;
        items.retain(|item| signatures.borrow().good.get(item).is_none());
        if items.is_empty() || self.shared.helpers.if_busy(self.now()).is_none() {
            return signatures.borrow_mut().forged(items);
        }
        let checks =
            Vec::from_iter(items.iter().map(|it| signatures.borrow_mut().check(self, *it)));
        let mut forged = Vec::new();
        for (item, check) in items.into_iter().zip(checks) {
            if check.await.contains(&item) {
                forged.push(item);
            }
        }
        forged
    }
}
