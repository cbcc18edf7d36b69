//! What a wallet does about stalled cells.
//!
//! The client's list is a hint that can be taken back, and two copies may hold different ones. So it
//! only decides which coins to use, what to wait for, and choices that are then written down: a plan's
//! counters, and the place of a note. Whoever reads those looks in every place allowed.

use std::future::Future;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_books::{Destination, Order, Plan};
use thistle_client::{Stalls, spare_inbox};
use thistle_crypto::PublicKey;
use thistle_money::{Address, Source, Steering};

use crate::{Wallet, WalletError};

/// A wallet hears of stalled cells only in answers, so its list may be wrong after a longer silence.
const STALLS_ARE_KNOWN_FOR: Duration = Duration::from_secs(3);
/// How long it waits for a fresh list, before it goes by the old one.
const LIST_PATIENCE: Duration = Duration::from_secs(2);

impl Wallet {
    /// Whether a group has answered lately, so that the client's list is current.
    fn knows_stalls(&self) -> bool {
        self.client().last_quorum_at().is_some_and(|time| self.since(time) <= STALLS_ARE_KNOWN_FOR)
    }

    /// Asks some working group, whose answers bring the list, unless that is current.
    pub(crate) async fn learn_stalls(&self) {
        let client = self.client().with_patience(LIST_PATIENCE);
        let keys = std::iter::repeat_with(|| PublicKey(client.random_bytes())).take(64);
        let mut open = keys.filter(|key| !self.is_stalled(&Address::of(key)));
        if !self.knows_stalls() {
            let key = open.next().unwrap_or_else(|| PublicKey(client.random_bytes()));
            let _ = client.peek(key).await;
        }
    }

    pub(crate) fn is_stalled(&self, address: &Address) -> bool {
        self.client().stalls().contains(address)
    }

    /// The result of `work`, or `None` once the id [is stalled](Wallet::is_id_stalled). It is begun even
    /// then, so a cancel is stored. Users are told of this, so an old list is renewed first.
    pub async fn unless_id_stalled<T>(&self, id: &str, work: impl Future<Output = T>) -> Option<T> {
        let stalled = async {
            loop {
                while !self.is_id_stalled(id) {
                    self.client().stalls_changed().await;
                }
                self.learn_stalls().await;
                if self.is_id_stalled(id) {
                    break;
                }
            }
        };
        unless(stalled, work).await
    }

    /// Waits until an address is listed. It is derived only if some cell is.
    pub(crate) async fn until_stalled(&self, address: impl Fn() -> Address) {
        let client = self.client();
        while client.stalls().is_empty() || !self.is_stalled(&address()) {
            client.stalls_changed().await;
        }
    }

    /// The result of `work`, or `None` once the address that it needs is listed, which drops it.
    pub(crate) fn unless_stalled<T>(
        &self,
        address: impl Fn() -> Address,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Option<T>> {
        // Boxed, or each layer would hold its own copy.
        unless(self.until_stalled(address), Box::pin(work))
    }

    /// Freezes and thaws coins by the client's list. Until the client has heard any group, the list of
    /// the last run stands.
    pub(crate) fn heed_stalls(&self) -> Result<(), WalletError> {
        let client = self.client();
        let stalls = client.stalls();
        let is_known = self.read(|books| Ok(books.frost.stalls == *stalls))?;
        if is_known || (stalls.is_empty() && !client.has_had_quorum()) {
            return Ok(());
        }
        let was_concerned = self.is_concerned_by_stalls();
        let before = self.write(|books| books.set_stalls(client.now(), Stalls::clone(&stalls)))?;
        if was_concerned && before.cells().iter().any(|cell| !stalls.lists(cell)) {
            // What was out of reach may hold notes.
            self.0.freshness.doubt();
        }
        self.coins_changed();
        Ok(())
    }

    /// Whether a search could find more once a listed cell reopens. A lost machine changes the list for minutes,
    /// and every online wallet would otherwise search anew each time.
    fn is_concerned_by_stalls(&self) -> bool {
        !self.0.keys.is_new_seed
            || self.hides_records()
            || self.0.claims.count_stalled() + self.0.claims.count_waiting() > 0
            || self.0.transfers.unsaved().iter().any(|it| !it.is_of_this_run())
    }

    /// Whether a stalled cell may hold payments, in or out, that this copy has not counted.
    pub(crate) fn hides_records(&self) -> bool {
        let books = self.0.books.borrow();
        books.frost.hides_a_doubt || books.has_hidden_claim() || self.may_hide_payments(None)
    }

    /// The same for incoming payments with one memo, or with any.
    pub(crate) fn may_hide_payments(&self, memo: Option<&str>) -> bool {
        let books = self.0.books.borrow();
        let stalls = &books.frost.stalls;
        let is_hidden = |number| self.inboxes(number).places.iter().any(|it| stalls.contains(it));
        // A store that fails here stops the wallet at its next use.
        let hides_inbox =
            || books.possible_addresses().ok().is_none_or(|it| it.into_iter().any(is_hidden));
        self.has_gaps()
            || (!stalls.is_empty() && (hides_inbox() || self.0.claims.may_be_final(memo)))
    }

    /// Keeps an online wallet's balance in step with the list, and thaws what it can.
    pub(crate) async fn follow_stalls(&self) -> Result<(), WalletError> {
        let heed = async {
            loop {
                self.heed_stalls()?;
                self.client().stalls_changed().await;
            }
        };
        select(pin!(heed), pin!(self.keep_thawing())).await.factor_first().0
    }

    /// Whether each recipient could be told of its coin, and could spend it.
    pub(crate) fn can_reach_recipients(&self, order: &Order) -> bool {
        let stalls = self.client().stalls();
        let can_reach = |to: &Destination| match to {
            Destination::Key(key) => !stalls.contains(&key.address()),
            Destination::Wallet(keys) => {
                let inbox = keys.address(self.0.keys.network).inbox_key();
                !stalls.contains(&Address::of(&inbox))
                    || !stalls.contains(&Address::of(&spare_inbox(&inbox).1))
            }
        };
        stalls.is_empty() || order.lines.iter().all(|line| can_reach(&line.to))
    }

    /// Counters that keep the plan's outputs out of every listed cell.
    pub(crate) fn steer(&self, plan: &Plan) -> Option<Steering> {
        let (stalls, keys) = (self.client().stalls(), &self.0.keys);
        if stalls.is_empty() {
            return Some(Steering::default());
        }
        let (source, payees) = (Source::Lead(plan.inputs[0].key), plan.payees(keys.network));
        let stalls = &*stalls;
        keys.view
            .steer(keys.network, source, &payees, &plan.entropy, |it| stalls.contains(&it))
            .ok()
    }
}

/// The result of `work`, or `None` if `end` comes first.
async fn unless<T>(end: impl Future<Output = ()>, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), pin!(end)).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}
