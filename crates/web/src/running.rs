//! An unlocked wallet, with its stores and its way to the network.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use thistle_embed::local::{Desk, Secret};
use thistle_protocol::Network;
use thistle_store::{ReplayedStore, Store, StoreError, StoreExt, Table};
use thistle_teller::failure::Failure;
use thistle_teller::limits::CANCEL_GRACE;
use thistle_wallet::{Wallet, WalletError};

use crate::bindings::{File, Owner};
use crate::link::Link;
use crate::routes::Routes;
use crate::storage::{Pair, Storage};

const CANCELS: Table = Table(0);
const ROUTES: Table = Table(1);
/// What the page wants its next tab to know.
const MEMORY: Table = Table(2);
/// Release 0.5.0 kept only the names.
const CANCEL_NONCES: Table = Table(3);
/// A tab closes without warning, so routes are saved as they change, but no more often than this.
const ROUTES_GAP: Duration = Duration::from_secs(5);

type Side = Rc<RefCell<ReplayedStore<File>>>;

pub struct Running {
    pub link: Link,
    /// A store had to be begun anew, so orders or cancels that waited may be gone.
    pub was_damaged: bool,
    routes: Rc<Routes>,
    side: Side,
    cause_of_stop: Rc<RefCell<Option<WalletError>>>,
}

impl Running {
    pub fn start(
        network: &Network,
        storage: &Storage,
        owner: Owner,
        secret: &Secret,
        restoring: bool,
    ) -> Result<Self> {
        let (link, mut was_damaged) = (Link::new(network, owner)?, false);
        let client = link.client();
        let side = open(&storage.side, &mut was_damaged, |store| Ok(store.persevering()))?;
        if let Some(routes) = side.get(ROUTES, &[])? {
            // Without them the first requests only take longer.
            let _ = client.load_routes(&routes);
        }
        let wallet = open(&storage.records, &mut was_damaged, |store| {
            secret.open(client.clone(), Box::new(store), restoring)
        })?;
        let side = Rc::new(RefCell::new(side));
        keep_cancels(&wallet, side.clone())?;
        drop(client.spawn(keep_routes(client.clone(), side.clone())));
        wallet.hold_orders(CANCEL_GRACE);
        wallet.expect_sudden_close();
        wallet.go_online();

        let (handle, mut desk) = Desk::new(&wallet, &client);
        let routes = Rc::new(Routes::new(wallet.clone(), client.clone(), handle));
        let running = Self { link, was_damaged, routes, side, cause_of_stop: Rc::default() };
        let cause = running.cause_of_stop.clone();
        let serve = async move { cause.replace(desk.serve(&wallet, &client).await.err()) };
        drop(running.link.client().spawn(serve));
        Ok(running)
    }

    pub fn memory(&self) -> Result<Option<String>, StoreError> {
        self.side.borrow().load(MEMORY, &[])
    }

    fn remember(&self, memory: &str) -> Result<Value, Failure> {
        let mut side = self.side.borrow_mut();
        side.save(MEMORY, &[], memory);
        side.sync().map_err(WalletError::from)?;
        Ok(json!({}))
    }

    pub fn ask(
        &self,
        target: String,
        body: String,
        reply: impl FnOnce(Result<Value, Failure>) + 'static,
    ) {
        if target == "memory" {
            return reply(self.remember(&body));
        }
        // Otherwise the next tab would tell of the attempt before this one.
        if target == "payments"
            && !body.is_empty()
            && let Err(error) = self.side.borrow_mut().sync()
        {
            return reply(Err(WalletError::from(error).into()));
        }
        let (routes, trouble) = (self.routes.clone(), self.link.trouble.clone());
        let answer = async move { reply(routes.answer(&target, &body, &trouble).await) };
        drop(self.link.client().spawn(answer));
    }

    pub fn turn(&mut self) -> Result<Option<Duration>, WalletError> {
        let wait = self.link.turn();
        self.cause_of_stop.take().map_or(Ok(wait), Err)
    }
}

/// What `take` makes of a store, or of an empty one if that is damaged.
fn open<T>(
    files: &Pair,
    was_damaged: &mut bool,
    take: impl Fn(ReplayedStore<File>) -> Result<T>,
) -> Result<T> {
    let open = || take(files.open().map_err(WalletError::from)?);
    open().or_else(|error| match error.downcast_ref() {
        Some(WalletError::Store(StoreError::Damaged(_))) => {
            *was_damaged = true;
            files.erase()?;
            open()
        }
        _ => Err(error),
    })
}

/// An order that is lost with the wallet's records pays nothing, but a lost cancel lets another copy pay.
fn keep_cancels(wallet: &Wallet, side: Side) -> Result<()> {
    let mut kept = Vec::new();
    for (key, name) in side.borrow().range::<String>(CANCELS, &[], usize::MAX)? {
        kept.push((name, side.borrow().load(CANCEL_NONCES, &key)?));
    }
    wallet.observe_cancels(move |name, nonce| {
        let mut side = side.borrow_mut();
        if let Some(nonce) = nonce {
            side.save(CANCELS, name.as_bytes(), name);
            side.save(CANCEL_NONCES, name.as_bytes(), &nonce);
        } else {
            side.delete(CANCELS, name.as_bytes());
            side.delete(CANCEL_NONCES, name.as_bytes());
        }
        // The records have the cancel too, and a full disk must not keep it from the network.
        let _ = side.sync();
    });
    Ok(kept.iter().try_for_each(|(name, nonce)| wallet.recall_cancel(name, *nonce))?)
}

async fn keep_routes(client: thistle_client::Client, side: Side) -> Result<(), StoreError> {
    loop {
        let saved = client.routes_version();
        client.sleep(ROUTES_GAP).await;
        if client.routes_version() != saved {
            side.borrow_mut().put(ROUTES, &[], client.save_routes());
            side.borrow_mut().sync()?;
        }
    }
}
