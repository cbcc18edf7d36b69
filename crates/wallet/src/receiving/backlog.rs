//! The notes that a running wallet's looks have listed, until there is room for their attempts.
//!
//! They are opened at once. A question about one memo then waits for no attempt at a note with another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use thistle_books::Claim;
use thistle_client::sync::{Notify, Semaphore};
use thistle_crypto::Hash;
use thistle_money::Receiver;

use super::{Cue, Listed, Receiving};
use crate::context::Result;

/// Notes that are being opened. More would stand in front of all the wallet's other tasks.
const MAX_OPENINGS: usize = 256;

pub(super) struct Backlog {
    /// With who waits for each to leave.
    pub claims: RefCell<BTreeMap<Hash, Notify>>,
    openings: Semaphore,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { claims: RefCell::default(), openings: Semaphore::new(MAX_OPENINGS) }
    }
}

impl Backlog {
    pub fn has(&self, id: &Hash) -> bool {
        self.claims.borrow().contains_key(id)
    }
}

impl Receiving {
    /// Gives a listed note an attempt, which goes on if the result is dropped. Its claim is open from this call on.
    pub fn queue(&self, receiver: Arc<Receiver>, claim: Claim) -> impl Future<Output = Result<()>> {
        let (id, backlog) = (self.meet(&claim, true), &self.backlog);
        let is_first = !backlog.has(&id);
        backlog.claims.borrow_mut().entry(id).or_default();
        self.start(async move |this| {
            if !is_first {
                return this.retry(vec![id]).await;
            }
            let opening = this.backlog.openings.acquire().await;
            let opened = this.client().compute(this.opening(&claim, Some(&receiver))).await;
            drop(opening);
            this.memos.borrow_mut().learn(id, &opened);
            this.opened.notify_all();
            let _permit = this.permit().await;
            this.until_idle(&id).await;
            this.backlog.claims.borrow_mut().remove(&id).inspect(Notify::notify_all);
            let listed = Listed { receiver: &receiver, claim, opened: Some(Box::new(opened)) };
            // Boxed, so that a long backlog does not carry room for as many attempts.
            Box::pin(this.step(id, Some(listed), Cue::Listing)).await
        })
    }

    pub(super) async fn until_unqueued(&self, id: &Hash) {
        while let Some(left) = { self.backlog.claims.borrow().get(id).map(Notify::notified) } {
            left.await;
        }
    }
}
