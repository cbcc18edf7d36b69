//! What the nodes of a simulated fleet may hold, or work out, once for all of them.
//!
//! Each answer is the one that a node would have reached alone, so no behaviour depends on it.

use std::collections::VecDeque;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

use thistle_crypto::{Hash, PublicKey, Signature, verify_batch};
use thistle_overlay::{Quorum, RosterPool};
use thistle_store::{Store, StoreError};

use crate::roster::book::Book;
use crate::tables;

/// A fact has reached everyone long before this many more have been made.
const REMEMBERED_CERTIFICATES: usize = 256;

type Signatures = Vec<(PublicKey, Hash, Signature)>;

/// Shared by its clones. The default shares nothing, and is the one for a real node.
#[derive(Clone, Default)]
pub struct Commons(Option<Arc<Mutex<Stock>>>);

#[derive(Default)]
struct Stock {
    rosters: RosterPool,
    /// The first book that was loaded, with the stored facts that it was loaded from.
    founding: Option<(Vec<u8>, Book)>,
    /// The newest first.
    verified: VecDeque<Signatures>,
}

impl Commons {
    /// For nodes of one network that run in one process. It is best shared by one thread's nodes.
    pub fn simulated() -> Self {
        Self(Some(Arc::default()))
    }

    fn stock(&self) -> Option<MutexGuard<'_, Stock>> {
        Some(self.0.as_ref()?.lock().expect("nothing panics while it holds the stock"))
    }

    pub(crate) fn load(&self, store: &dyn Store, quorum: Quorum) -> Result<Book, StoreError> {
        let Some(mut stock) = self.stock() else { return Book::load(store, quorum) };
        if let Some((facts, book)) = &stock.founding
            && holds_only(store, facts)?
        {
            return Ok(book.clone());
        }
        let mut book = Book::load(store, quorum)?;
        book.share(stock.rosters.clone());
        if stock.founding.is_none() {
            let mut facts = Vec::new();
            store.scan(tables::FACTS, &[], &mut |_, fact| {
                facts.extend_from_slice(fact);
                ControlFlow::Continue(())
            })?;
            stock.founding = Some((facts, book.clone()));
        }
        Ok(book)
    }

    /// Whether all of a certificate's signatures are good.
    pub(crate) fn verify(&self, signatures: Signatures) -> bool {
        let is_valid = || !verify_batch(&signatures).contains(&false);
        let Some(mut stock) = self.stock() else { return is_valid() };
        if !stock.verified.contains(&signatures) {
            if !is_valid() {
                return false;
            }
            stock.verified.truncate(REMEMBERED_CERTIFICATES - 1);
            stock.verified.push_front(signatures);
        }
        true
    }
}

/// Whether the stored facts, end to end, are exactly `facts`.
fn holds_only(store: &dyn Store, facts: &[u8]) -> Result<bool, StoreError> {
    let mut unmatched = Some(facts);
    store.scan(tables::FACTS, &[], &mut |_, fact| {
        unmatched = unmatched.and_then(|rest| rest.strip_prefix(fact));
        if unmatched.is_some() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(unmatched.is_some_and(<[u8]>::is_empty))
}

impl fmt::Debug for Commons {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.0.is_some() { "simulated" } else { "none" })
    }
}

/// Nodes behave alike with any commons.
impl PartialEq for Commons {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Commons {}
