//! What a wallet does about stalled cells.
//!
//! The client's list is a hint that can be taken back, and two copies may hold different ones. So it
//! only decides which coins to use, what to wait for, and choices that are then written down: a plan's
//! counters, and the place of a note. Whoever reads those looks in every place allowed.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_books::{Books, Destination, Order, Plan};
use thistle_client::{Stalls, spare_inbox};
use thistle_crypto::PublicKey;
use thistle_money::{Address, Source, Steering};

use super::above::Notice;
use super::{Context, Result};

/// A wallet hears of stalled cells only in answers, so its list may be wrong after a longer silence.
const STALLS_ARE_KNOWN_FOR: Duration = Duration::from_secs(3);
/// How long it waits for a fresh list, before it goes by the old one.
const LIST_PATIENCE: Duration = Duration::from_secs(2);

impl Context {
    /// Whether a group has answered lately, so that the client's list is current.
    fn knows_stalls(&self) -> bool {
        self.client().last_quorum_at().is_some_and(|time| self.since(time) <= STALLS_ARE_KNOWN_FOR)
    }

    /// Asks some working group, whose answers bring the list, unless that is current.
    pub async fn learn_stalls(&self) {
        let client = self.client().with_patience(LIST_PATIENCE);
        let keys = std::iter::repeat_with(|| PublicKey(client.random_bytes())).take(64);
        let mut open = keys.filter(|key| !self.is_stalled(&Address::of(key)));
        if !self.knows_stalls() {
            let key = open.next().unwrap_or_else(|| PublicKey(client.random_bytes()));
            let _ = client.peek(key).await;
        }
    }

    pub fn is_stalled(&self, address: &Address) -> bool {
        self.client().stalls().contains(address)
    }

    /// Waits until an address is listed. It is derived only if some cell is.
    async fn until_stalled(&self, address: impl Fn() -> Address) {
        let client = self.client();
        while client.stalls().is_empty() || !self.is_stalled(&address()) {
            client.stalls_changed().await;
        }
    }

    /// The result of `work`, or `None` once the address that it needs is listed, which drops it.
    pub fn unless_stalled<T>(
        &self,
        address: impl Fn() -> Address,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Option<T>> {
        // Boxed, or each layer would hold its own copy.
        unless(self.until_stalled(address), Box::pin(work))
    }

    /// Freezes and thaws coins by the client's list. Until the client has heard any group, the list of
    /// the last run stands.
    pub fn heed_stalls(&self) -> Result<()> {
        let client = self.client();
        let stalls = client.stalls();
        let is_known = self.read(|books| Ok(books.frost.stalls == *stalls))?;
        if is_known || (stalls.is_empty() && !client.has_had_quorum()) {
            return Ok(());
        }
        if self.read(|books| Ok(books.frost.stalls.cells().iter().any(|it| !stalls.lists(it))))? {
            self.notice(Notice::Reopening);
        }
        let was_whole = self.knows_frozen_coins();
        self.write(|books| books.set_stalls(client.now(), Stalls::clone(&stalls)))?;
        if !self.is_online() {
            self.write(Books::finish_frost)?;
        } else if was_whole && !self.knows_frozen_coins() {
            self.spawn(async |this| this.find_frozen_coins().await);
        }
        self.coins_changed();
        Ok(())
    }

    /// If not, no frozen coin is offered all the same, but some count as spendable.
    pub fn knows_frozen_coins(&self) -> bool {
        self.books.borrow().frost.is_whole()
    }

    pub async fn await_frozen_coins(&self) -> Result<()> {
        self.until([&self.written], || Ok(self.knows_frozen_coins())).await
    }

    /// A shop may have millions to read, and sells and pays meanwhile.
    async fn find_frozen_coins(&self) -> Result<()> {
        while !self.knows_frozen_coins() {
            // The host sends and receives only between its turns.
            self.client().sleep(Duration::from_micros(1)).await;
            self.write(Books::read_for_frost)?;
        }
        self.coins_changed();
        Ok(())
    }

    /// Whether each recipient could be told of its coin, and could spend it.
    pub fn can_reach_recipients(&self, order: &Order) -> bool {
        let stalls = self.client().stalls();
        let can_reach = |to: &Destination| match to {
            Destination::Key(key) => !stalls.contains(&key.address()),
            Destination::Wallet(keys) => {
                let inbox = keys.address(self.keys.network).inbox_key();
                !stalls.contains(&Address::of(&inbox))
                    || !stalls.contains(&Address::of(&spare_inbox(&inbox).1))
            }
        };
        stalls.is_empty() || order.lines.iter().all(|line| can_reach(&line.to))
    }

    /// Counters that keep the plan's outputs out of every listed cell.
    pub fn steer(&self, plan: &Plan) -> Option<Steering> {
        let (stalls, keys) = (self.client().stalls(), &self.keys);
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
pub(crate) async fn unless<T>(
    end: impl Future<Output = ()>,
    work: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(work), pin!(end)).await {
        Either::Left((result, _)) => Some(result),
        Either::Right(_) => None,
    }
}
