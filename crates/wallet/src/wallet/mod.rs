//! The wallet's handle. It makes the parts, and owns no more than its observers.
//!
//! `api` passes calls down to the parts, and `events` passes the news of lower parts to higher ones.

mod api;
mod attachments;
mod events;
mod place;
mod stops;
mod terms;
#[cfg(test)]
mod tests;
mod trade;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::{Rc, Weak};

use thistle_books::{Books, DeskKey, Entry, Keyring, Power, Seed, StopsHeard, WalletError};
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_money::ViewKeys;
use thistle_store::Store;

pub use attachments::MAX_ATTACHMENT_BYTES;
pub use place::Place;

use crate::context::{Config, Context, Result};
use crate::dispatcher::Dispatcher;
use crate::old::Old;
use crate::orders::Orders;
use crate::payout::Payouts;
use crate::receiving::Receiving;
use crate::rescue::Rescue;
use crate::sweeps::Sweeps;
use crate::transfers::Transfers;
use crate::trips::Trips;
use crate::watching::Watching;

type StopObserver = Box<dyn Fn(StopsHeard)>;

type Observer = Box<dyn Fn(&Entry)>;

/// A handle on an open wallet. Clones share it.
#[derive(Clone)]
pub struct Wallet(Rc<Parts>);

struct Parts {
    context: Rc<Context>,
    transfers: Rc<Transfers>,
    old: Rc<Old>,
    receiving: Rc<Receiving>,
    dispatcher: Rc<Dispatcher>,
    orders: Rc<Orders>,
    watching: Rc<Watching>,
    payouts: Rc<Payouts>,
    sweeps: Rc<Sweeps>,
    trips: Rc<Trips>,
    rescue: Rc<Rescue>,
    observer: RefCell<Option<Observer>>,
    stop_observer: RefCell<Option<StopObserver>>,
    /// Who waits for the log to give each name a value.
    awaited_names: RefCell<BTreeMap<String, Notify>>,
}

impl Parts {
    fn new(context: Rc<Context>) -> Self {
        let transfers = Transfers::new(&context);
        let old = Old::new(&context, &transfers);
        let receiving = Receiving::new(&context, &old);
        let dispatcher = Dispatcher::new(&context, &transfers, &old, &receiving);
        let orders = Orders::new(&context, &transfers, &old, &receiving, &dispatcher);
        let watching = Watching::new(&context, &transfers, &old, &receiving, &dispatcher, &orders);
        let payouts = Payouts::new(&context, &transfers, &old, &dispatcher, &orders, &watching);
        let sweeps = Sweeps::new(&context, &dispatcher, &orders, &payouts);
        let trips =
            Trips::new(&context, &transfers, &receiving, &dispatcher, &orders, &watching, &payouts);
        let rescue =
            Rescue::new(&context, &transfers, &receiving, &dispatcher, &watching, &payouts);
        let (observer, stop_observer, awaited_names) = Default::default();
        Self {
            context,
            transfers,
            old,
            receiving,
            dispatcher,
            orders,
            watching,
            payouts,
            sweeps,
            trips,
            rescue,
            observer,
            stop_observer,
            awaited_names,
        }
    }
}

impl Deref for Parts {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Wallet {
    /// Opens the wallet of `seed`, which is made if `store` is empty. It starts offline, and sends
    /// nothing until it is asked to pay, to sync or to go online.
    pub fn open(
        client: Client,
        store: Box<dyn Store>,
        seed: &Seed,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let keys = Keyring::of_seed(seed, client.network().id());
        Self::with_keys(client, store, keys, config)
    }

    /// Opens a *desk*: a copy that does all but sign, and pays what is [submitted](Wallet::submit) to it.
    ///
    /// Its first use of the network moves an unused log to its key. With any other, it stops as
    /// [`WalletError::Unmoved`] until a copy with the seed has [admitted desks](Wallet::admit_desks).
    pub fn open_desk(
        client: Client,
        store: Box<dyn Store>,
        key: &DeskKey,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let keys = Keyring::of_desk(key).filter(|it| it.network == client.network().id());
        Self::with_keys(client, store, keys.ok_or(WalletError::WrongStore)?, config)
    }

    /// Opens a wallet that follows the balance and the history, and can spend nothing.
    /// `is_new_seed` is [`Seed::is_new`] of the seed behind `view`.
    pub fn open_watch_only(
        client: Client,
        store: Box<dyn Store>,
        view: ViewKeys,
        is_new_seed: bool,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let keys =
            Keyring { network: client.network().id(), view, power: Power::Watch, is_new_seed };
        Self::with_keys(client, store, keys, config)
    }

    fn with_keys(
        client: Client,
        store: Box<dyn Store>,
        keys: Keyring,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let books = Books::open(store, &keys, config.restoring)?;
        let stage = books.stage_of_rescue()?;
        let parts = Rc::new_cyclic(|me: &Weak<Parts>| {
            Parts::new(Context::new(client, keys, books, stage, config, me.clone()))
        });
        parts.watching.date_birth();
        if parts.is_rescued() {
            parts.log.abandon();
        }
        parts.run_log();
        parts.deliver()?;
        let wallet = Wallet(parts);
        wallet.hear_uncounted_stops()?;
        wallet.0.orders.reload_orders()?;
        wallet.0.payouts.reload_name_cancels()?;
        Ok(wallet)
    }

    /// Has `observer` called the moment each entry is made. The event is certain by then, but a crash
    /// may make it again, under another number. The observer must not call the wallet.
    pub fn observe(&self, observer: impl Fn(&Entry) + 'static) {
        self.0.observer.replace(Some(Box::new(observer)));
    }
}
