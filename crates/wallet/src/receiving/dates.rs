//! When a payment came, if the wallet was not there to see it.
//!
//! Its note has the payer's word for that, which is moved to the nearest time at which the wallet was away.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use thistle_client::sync::Notify;
use thistle_crypto::Hash;
use thistle_money::Received;

use super::Receiving;

/// How long a final payment waits for earlier notes, which may be junk. A command waits for them all in any case.
const ONLINE_PATIENCE: Duration = Duration::from_secs(1);
const OFFLINE_PATIENCE: Duration = Duration::from_secs(10);
/// Nobody waits in a longer line, since that would leave too few attempts for the notes that are yet to join it.
const MAX_LINE: usize = super::MAX_ATTEMPTS / 4 * 3;

impl Receiving {
    /// Keeps the notes that a watch has found waiting for those that a search is about to.
    pub fn head_the_line(&self) -> impl Drop {
        self.line.join(Hash::default())
    }
}

/// A note's date and output's index, once it is opened, and its claim.
type Rank = (Option<(u64, u32)>, Hash);

/// The listed notes that have an attempt under way, so that they are credited in order of date.
#[derive(Default)]
pub(super) struct Line(RefCell<BTreeMap<Rank, Notify>>);

/// A place in the line, until it is dropped.
pub(super) struct Place<'a>(&'a Line, Rank);

impl Line {
    /// Stands ahead of all opened notes, since it may be the earliest.
    pub fn join(&self, claim: Hash) -> Place<'_> {
        self.take((None, claim))
    }

    fn take(&self, rank: Rank) -> Place<'_> {
        self.0.borrow_mut().insert(rank, Notify::new());
        Place(self, rank)
    }
}

impl Place<'_> {
    /// A note without a date will get the present one.
    pub fn by_date(self, received: &Received) -> Self {
        let date = received.unix_ms.unwrap_or(u64::MAX);
        self.0.take((Some((date, received.coin.input.index)), self.1.1))
    }

    pub async fn await_turn(&self, receiving: &Receiving) {
        let (line, client) = (&self.0.0, receiving.client());
        if line.borrow().len() <= MAX_LINE && line.borrow().keys().next() != Some(&self.1) {
            let turn = line.borrow()[&self.1].notified();
            let patience = if receiving.is_online() { ONLINE_PATIENCE } else { OFFLINE_PATIENCE };
            client.timeout(patience, turn).await;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut line = self.0.0.borrow_mut();
        line.remove(&self.1);
        line.values().take(1).for_each(Notify::notify_all);
    }
}
