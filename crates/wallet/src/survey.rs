//! Finding out which of the wallet's coins another copy has used, and what became of them.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_client::Peeked;
use thistle_money::OneTimeKey;

use crate::books::{Books, End, UNCHECKED};
use crate::keyring::Lasting;
use crate::pages::MAX_SKIPPED;
use crate::sync::STALL;
use crate::tending::MAX_COINS_AT_REST;
use crate::{Wallet, WalletError};

/// Coins that are looked at together.
const MAX_CHECKS: usize = 1024;
/// Another copy that never stops paying can outrun any number of surveys.
const MAX_SURVEYS: usize = 4;

/// What a survey makes of `guards`. To trust them, its caller must read the archive to its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Thrift {
    None,
    TrustGuards,
    /// It also guards coins, in place of peeking at them.
    SetGuards,
}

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
        self.look_at_rest(Thrift::None).await.map(|()| self.end(strays))
    }

    /// The same for the coins that have had no look, and that no guard answers for.
    pub async fn look_at_rest(&self, thrift: Thrift) -> Result<(), WalletError> {
        let wallet = self.wallet;
        // A page that cannot be read may hold any lift.
        let next = wallet.next_page()?;
        let is_stalled = |number| wallet.is_slot_stalled(&Lasting::Page(number));
        let has_gap = wallet.has_passed_places()? || (next..=next + MAX_SKIPPED).any(is_stalled);
        let thrift = if has_gap { Thrift::None } else { thrift };
        let to_guard =
            if thrift == Thrift::SetGuards { self.coins_to_guard()? } else { BTreeSet::new() };
        let look = async |(_, key): (u64, OneTimeKey)| {
            let is_guarded =
                thrift != Thrift::None && wallet.read(|books| books.guarded_in(&key))?.is_some();
            if is_guarded
                || self.silent.borrow().contains(&key)
                || !self.seen.borrow_mut().insert(key)
            {
                return Ok(());
            }
            self.look_at(key, to_guard.contains(&key)).await
        };
        let coins = wallet.read(|books| books.coins_from(End::Largest, usize::MAX, |_| true))?;
        stream::iter(coins).map(Ok).try_for_each_concurrent(MAX_CHECKS, look).await
    }

    /// A guard must be lifted before its coin is used. So these are the coins that will rest: not the
    /// largest, which the next payment takes, and none while they are being merged, or another copy is in use.
    fn coins_to_guard(&self) -> Result<BTreeSet<OneTimeKey>, WalletError> {
        let wallet = self.wallet;
        let will_fence = wallet.0.online.may_have_lost_intents.get();
        let is_busy =
            |books: &Books| Ok(books.usable_coins() > MAX_COINS_AT_REST || books.has_company()?);
        if will_fence || wallet.read(is_busy)? || wallet.is_watch_only() {
            return Ok(BTreeSet::new());
        }
        let coins =
            wallet.read(|books| books.usable_coins_from(End::Largest, usize::MAX, |_| true))?;
        let pool = wallet.0.pool.borrow();
        let is_idle = |key: &_| !pool.is_ready(key) && !pool.is_taken(key) && pool.is_saved(key);
        Ok(coins.into_iter().skip(1).map(|(_, key)| key).filter(is_idle).collect())
    }

    async fn look_at(&self, key: OneTimeKey, is_to_rest: bool) -> Result<(), WalletError> {
        let wallet = self.wallet;
        let ask = async {
            if is_to_rest
                && wallet.read(|books| books.may_guard(&key))?
                && let Some(coin) = wallet.read(|books| books.unspent(&key))?
            {
                return wallet.guard(&coin).await;
            }
            let peeked = wallet.client().peek(key.0).await.ok();
            if let Some(Peeked::Empty { generation, round }) = peeked {
                wallet.learn_guard(&key, generation, round)?;
            }
            Ok(peeked.map(|peeked| self.shows_unused(&peeked)))
        };
        let answer = wallet.unless_stalled(|| key.address(), ask).await.transpose()?.flatten();
        if answer.is_none() {
            self.silent.borrow_mut().insert(key);
        }
        let is_unused = answer == Some(true);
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
