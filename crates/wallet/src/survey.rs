//! Finding out which of the wallet's coins another copy has used, and what became of them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_client::Peeked;
use thistle_money::OneTimeKey;

use crate::books::{End, UNCHECKED};
use crate::sync::STALL;
use crate::{Wallet, WalletError};

/// Coins that are looked at together.
const MAX_CHECKS: usize = 1024;
/// Another copy that never stops paying can outrun any number of surveys.
const MAX_SURVEYS: usize = 4;

pub(crate) struct Survey<'a> {
    wallet: &'a Wallet,
    /// Coins that have had their look.
    seen: RefCell<BTreeSet<OneTimeKey>>,
    /// Coins whose groups have kept this survey waiting once already.
    silent: RefCell<BTreeSet<OneTimeKey>>,
}

impl<'a> Survey<'a> {
    pub fn new(wallet: &'a Wallet) -> Self {
        Self { wallet, seen: RefCell::default(), silent: RefCell::default() }
    }

    pub fn forget_silence(&self) {
        self.silent.take();
    }

    /// Starts afresh. The result is for [`Self::end`], once every coin has had its look.
    pub fn begin(&self) -> Result<u64, WalletError> {
        self.seen.take();
        self.wallet.0.freshness.surveyed_at.set(Some(self.wallet.now()));
        self.wallet.read(|books| Ok(books.strays))
    }

    pub fn end(&self, strays: u64) {
        self.wallet.0.freshness.surveyed.update(|surveyed| surveyed.max(strays));
    }

    /// Peeks at every unspent coin, and leaves in doubt just those that may have been used.
    pub async fn look_at_all(&self) -> Result<(), WalletError> {
        let strays = self.begin()?;
        self.look_at_rest().await.map(|()| self.end(strays))
    }

    /// The same for the coins that have had no look. If no group answers for as long as one peek lasts,
    /// the rest are left in doubt unasked.
    pub async fn look_at_rest(&self) -> Result<(), WalletError> {
        let wallet = self.wallet;
        let (answers, is_hopeless) = (Cell::new(0_u64), Cell::new(false));
        let look = async |(_, key): (u64, OneTimeKey)| {
            if self.silent.borrow().contains(&key) || !self.seen.borrow_mut().insert(key) {
                return Ok(());
            }
            if is_hopeless.get() {
                return self.take_in(key, None);
            }
            let (client, before) = (wallet.client(), answers.get());
            let peeked = wallet.unless_stalled(|| key.address(), client.peek(key.0)).await;
            match peeked {
                Some(Ok(_)) => answers.update(|count| count + 1),
                Some(Err(_)) if answers.get() == before => is_hopeless.set(true),
                _ => {}
            }
            self.take_in(key, peeked.and_then(Result::ok))
        };
        let coins = wallet.read(|books| books.coins_from(End::Largest, usize::MAX, |_| true))?;
        stream::iter(coins).map(Ok).try_for_each_concurrent(MAX_CHECKS, look).await
    }

    fn take_in(&self, key: OneTimeKey, peeked: Option<Peeked>) -> Result<(), WalletError> {
        let wallet = self.wallet;
        if peeked.is_none() {
            self.silent.borrow_mut().insert(key);
        }
        let is_unused = peeked.is_some_and(|peeked| self.shows_unused(&peeked));
        if wallet.read(|books| {
            Ok(books.is_doubted(&key)? == is_unused && books.unspent(&key)?.is_some())
        })? {
            wallet.write(|books| if is_unused { books.trust(&key) } else { books.doubt(&key) })?;
        }
        Ok(())
    }

    fn shows_unused(&self, peeked: &Peeked) -> bool {
        match peeked {
            Peeked::Empty { .. } => true,
            // It cannot finish an intent or end one, so it waits for the spend.
            Peeked::Value { .. } => self.wallet.is_watch_only(),
            Peeked::Spent(_) => false,
        }
    }

    /// Walks forward from every coin in doubt to the coins that are unspent now.
    pub async fn check(&self, fence: bool) -> Result<(), WalletError> {
        let wallet = self.wallet;
        let mut surveys = 0;
        loop {
            let limit = self.silent.borrow().len() + MAX_CHECKS;
            let doubtful = wallet.read(|books| books.range::<OneTimeKey>(UNCHECKED, &[], limit))?;
            let mut keys: Vec<_> = doubtful.into_iter().map(|(_, key)| key).collect();
            keys.retain(|key| !self.silent.borrow().contains(key));
            if keys.is_empty() {
                // A coin that we never saw may be the change of one that we still count.
                let strays = wallet.read(|books| Ok(books.strays))?;
                if strays == wallet.0.freshness.surveyed.get() || surveys == MAX_SURVEYS {
                    wallet.0.progress.notify_all();
                    return Ok(());
                }
                surveys += 1;
                self.look_at_all().await?;
            }
            let checks = join_all(keys.iter().map(|key| self.check_coin(*key, fence))).await;
            let is_silent = |check: &Result<_, _>| *check == Err(WalletError::Unavailable);
            if checks.len() >= MAX_CHECKS && checks.iter().all(is_silent) {
                return Ok(());
            }
            for (key, check) in keys.into_iter().zip(checks) {
                match check {
                    Err(WalletError::Unavailable) => drop(self.silent.borrow_mut().insert(key)),
                    other => other?,
                }
            }
        }
    }

    async fn check_coin(&self, key: OneTimeKey, fence: bool) -> Result<(), WalletError> {
        let (wallet, client) = (self.wallet, self.wallet.client());
        let is_free = || Ok(!wallet.0.pool.borrow().is_taken(&key));
        let freed = async || {
            client.timeout(STALL, wallet.until(is_free)).await.ok_or(WalletError::Unavailable)?
        };
        if wallet.is_stalled(&key.address()) {
            return Err(WalletError::Unavailable);
        }
        freed().await?;
        if let Some(coin) = wallet.read(|books| books.unspent(&key))? {
            let peeked = client.peek(key.0).await?;
            if self.shows_unused(&peeked) && !fence {
                // Nothing is left to learn.
            } else if wallet.is_watch_only() {
                wallet.follow(key).await?;
            } else {
                freed().await?;
                wallet.prepare(coin, fence);
                freed().await?;
            }
        } else if wallet.read(|books| books.is_doubted(&key))? {
            wallet.follow(key).await?;
        }
        let is_open = wallet.write(|books| {
            if books.unspent(&key)?.is_some() && !books.frost.hides(&key) {
                books.trust(&key)?;
            }
            books.is_doubted(&key)
        })?;
        if is_open { Err(WalletError::Unavailable) } else { Ok(()) }
    }
}
