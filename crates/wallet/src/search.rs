//! Finding what happened while this copy was not looking.
//!
//! ```text
//! list the inboxes ──┬─► claim their notes ───────┬─► try the parked ─┬─► follow the coins in doubt
//! read the archive ──┴─► read the archive again ──┘                   │
//! survey the coins ───────────────────────────────────────────────────┴─► archive, and clear
//! ```

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::future::{join, join_all, join3, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_client::Peeked;
use thistle_crypto::Hash;
use thistle_money::{Address, Note, OneTimeKey, Receiver};

use crate::books::{End, UNCHECKED};
use crate::claim::{Claim, Collector, Cue};
use crate::pages::Until;
use crate::sync::STALL;
use crate::{Wallet, WalletError};

/// Coins that are looked at together.
const MAX_CHECKS: usize = 1024;
/// A fence costs two writes for each coin, and payments use the largest.
const COINS_FENCED: usize = 256;
/// Another copy that never stops paying can outrun any number of surveys.
const MAX_SURVEYS: usize = 4;

type Listing = (u32, Rc<Receiver>, (Vec<Note>, Result<(), WalletError>));

pub(crate) struct Search<'a> {
    wallet: &'a Wallet,
    /// Coins whose groups have kept this search waiting once already.
    silent: RefCell<BTreeSet<OneTimeKey>>,
}

async fn take_listed(
    wallet: &Wallet,
    receiver: Rc<Receiver>,
    claim: Claim,
) -> Result<(), WalletError> {
    wallet
        .run(async move |wallet| {
            let _permit = Collector(&wallet).permit().await;
            Collector(&wallet).take(&receiver, claim, Cue::Listing).await
        })
        .await
}

impl<'a> Search<'a> {
    pub fn new(wallet: &'a Wallet) -> Self {
        Self { wallet, silent: RefCell::default() }
    }

    /// The whole search. It fails if an inbox or the archive is out of reach, but does the rest first.
    pub async fn run(&self) -> Result<(), WalletError> {
        let (wallet, freshness) = (self.wallet, &self.wallet.0.freshness);
        wallet.wake();
        let start = freshness.start();
        let (found, surveyed) = join(self.collect(), self.survey()).await;
        surveyed?;
        wallet.heed_holes()?;
        if found.is_ok() {
            // The network is there now, whatever it was during the survey.
            self.silent.take();
        } else {
            freshness.doubt();
        }
        wallet.keep_posting();
        let check = async {
            let lost_intents = &wallet.0.online.may_have_lost_intents;
            let fence = lost_intents.get() && !wallet.is_watch_only();
            if fence {
                wallet.write(|books| {
                    let largest = books.coins_from(End::Largest, COINS_FENCED, |_| true)?;
                    largest.iter().try_for_each(|(_, key)| books.doubt(key))
                })?;
            }
            self.check_coins(fence).await?;
            // An intent that ends may bring change, or give back its coins.
            wallet.wait_while_progressing(|| Ok(wallet.transfers_in_flight() as u64)).await?;
            self.check_coins(fence).await?;
            let (is_online, is_answered) = (wallet.is_online(), wallet.0.claims.are_all_answered());
            let (is_checked, is_restored) = wallet.write(|books| {
                let is_checked = freshness.are_coins_checked(books);
                if found.is_ok() && is_answered && is_checked {
                    lost_intents.set(false);
                    (books.totals.restoring, books.totals.was_online) = (false, is_online);
                }
                Ok((is_checked, !books.totals.restoring))
            })?;
            if found.is_ok() && is_restored {
                // A walk raises doubts on its way, which are over once it has reached its end.
                freshness.searched_from(if is_checked { freshness.start() } else { start });
                wallet.0.progress.notify_all();
            }
            Ok(())
        };
        let (checked, archived) = join(check, wallet.do_chores()).await;
        checked.and(found).and(archived)
    }

    /// Learns what other copies have done, for a wallet that watches its inboxes.
    pub async fn look(&self) -> Result<(), WalletError> {
        let (caught_up, surveyed) =
            join(self.wallet.catch_up(Until::FirstEmptyPlace), self.survey()).await;
        self.wallet.heed_holes()?;
        surveyed.and(self.check_coins(false).await).and(caught_up)
    }

    /// Credits every payment that was final when this began, for a wallet that watches its inboxes.
    ///
    /// Another copy may have settled a note whose push was lost, whose attempt here is still under way,
    /// or that was unpaid when last tried.
    pub async fn find_receipts(&self) -> Result<(), WalletError> {
        let (wallet, collector, client) =
            (self.wallet, Collector(self.wallet), self.wallet.client());
        let open = collector.open_claims()?;
        let list = async |number| {
            let inbox = wallet.inbox(number);
            let notes = if client.holes().contains(&Address::of(&inbox.public())) {
                let (notes, listed) = wallet.list_notes(number).await;
                listed.map(|()| notes)?
            } else {
                client.list_except(&inbox, |note| wallet.0.claims.has_met(note)).await?
            };
            Ok::<_, WalletError>((number, notes))
        };
        let listed = async {
            let listings = try_join_all(wallet.address_numbers()?.map(list)).await?;
            // A note that the watch met during the listing was left out of it.
            let mut met = collector.open_claims()?;
            met.retain(|id| open.binary_search(id).is_err());
            let claims = listings.into_iter().filter(|(_, notes)| !notes.is_empty()).flat_map(
                |(number, notes)| {
                    let receiver = Rc::new(wallet.0.keys.view.receiver(number));
                    notes.into_iter().map(move |note| {
                        take_listed(wallet, Rc::clone(&receiver), Claim::new(number, note))
                    })
                },
            );
            let (claimed, retried, caught_up) = join3(
                try_join_all(claims),
                collector.retry(met),
                wallet.catch_up(Until::FirstEmptyPlace),
            )
            .await;
            claimed.and(retried).and(caught_up)
        };
        let (listed, retried) = join(listed, collector.retry(open.clone())).await;
        // The history shows an entry only once it is on disk.
        listed.and(retried).and(wallet.durable().await)
    }

    /// Whether a search would find nothing new. It changes nothing on the network.
    pub async fn glance(&self) -> Result<bool, WalletError> {
        let wallet = self.wallet;
        let (listings, has_pages, surveyed) =
            join3(self.list(&BTreeSet::new()), wallet.has_new_pages(), self.survey()).await;
        surveyed?;
        wallet.heed_holes()?;
        for (_, receiver, (notes, listed)) in listings? {
            listed?;
            for note in notes {
                if Collector(wallet).is_news(&receiver, &note)? {
                    return Ok(false);
                }
            }
        }
        Ok(!has_pages? && !wallet.is_restoring())
    }

    /// Lists the inboxes of the addresses whose numbers are not in `done`.
    async fn list(&self, done: &BTreeSet<u32>) -> Result<Vec<Listing>, WalletError> {
        let keys = &self.wallet.0.keys;
        let list = async |number| {
            let receiver = Rc::new(keys.view.receiver(number));
            (number, receiver, self.wallet.list_notes(number).await)
        };
        Ok(join_all(self.wallet.address_numbers()?.filter(|it| !done.contains(it)).map(list)).await)
    }

    /// Gives every note an attempt, whether it is in an inbox, in the archive or parked.
    async fn collect(&self) -> Result<(), WalletError> {
        let (wallet, collector) = (self.wallet, Collector(self.wallet));
        // The archive comes before any claim, so that the history keeps its order and dates.
        let mut done = BTreeSet::new();
        let (mut listings, mut result) =
            join(self.list(&done), wallet.catch_up(Until::NoPageCanFollow)).await;
        if result.is_ok() {
            collector.find_treasury()?;
        }
        let mut tried = BTreeSet::new();
        // The archive may tell of more addresses.
        while !listings.as_ref().map_err(Clone::clone)?.is_empty() {
            let mut claims = Vec::new();
            for (number, receiver, (notes, listed)) in listings? {
                done.insert(number);
                result = result.and(listed);
                for note in notes {
                    tried.insert(note.id());
                    claims.push(take_listed(
                        wallet,
                        Rc::clone(&receiver),
                        Claim::new(number, note),
                    ));
                }
            }
            // A note is archived before it is cleared, so a reading that follows the listing finds
            // whatever another copy has taken out of the inbox.
            let will_write = !claims.is_empty();
            let reread = async {
                match result {
                    Ok(()) if will_write => wallet.catch_up_to_write().await,
                    Ok(()) => wallet.catch_up(Until::FirstEmptyPlace).await,
                    Err(_) => Ok(()),
                }
            };
            let (claimed, reread) = join(try_join_all(claims), reread).await;
            claimed?;
            result = result.and(reread);
            listings = self.list(&done).await;
        }
        if result.is_ok() {
            collector.wake_dormant().await?;
        }
        let mut parked: Vec<Hash> = wallet.read(|books| books.parked_ids())?;
        parked.retain(|id| !tried.contains(id));
        let attempts = tried.len() + parked.len();
        collector.retry(parked).await?;
        self.retry_unanswered(attempts).await.and(result)
    }

    /// Tries the claims that have no answer, for as long as there are fewer than `before`.
    pub async fn retry_unanswered(&self, mut before: usize) -> Result<(), WalletError> {
        loop {
            let ids = self.wallet.0.claims.unanswered();
            if ids.is_empty() || ids.len() >= before {
                return Ok(());
            }
            before = ids.len();
            Collector(self.wallet).retry(ids).await?;
        }
    }

    /// Peeks at every unspent coin, and leaves in doubt just those that may have been used.
    async fn survey(&self) -> Result<(), WalletError> {
        let (wallet, client) = (self.wallet, self.wallet.client());
        wallet.0.freshness.surveyed_at.set(Some(wallet.now()));
        let (coins, strays) = wallet.read(|books| {
            Ok((books.coins_from(End::Largest, usize::MAX, |_| true)?, books.strays))
        })?;
        let peek = async |(_, key): (u64, OneTimeKey)| {
            if self.silent.borrow().contains(&key) {
                return Ok(());
            }
            let peeked = wallet.unless_stalled(|| key.address(), client.peek(key.0)).await;
            let peeked = peeked.and_then(Result::ok);
            if peeked.is_none() {
                self.silent.borrow_mut().insert(key);
            }
            let is_unused = peeked.is_some_and(|peeked| self.shows_unused(&peeked));
            if wallet.read(|books| {
                Ok(books.is_doubted(&key)? == is_unused && books.unspent(&key)?.is_some())
            })? {
                wallet
                    .write(|books| if is_unused { books.trust(&key) } else { books.doubt(&key) })?;
            }
            Ok::<_, WalletError>(())
        };
        stream::iter(coins).map(Ok).try_for_each_concurrent(MAX_CHECKS, peek).await?;
        wallet.0.freshness.surveyed.update(|surveyed| surveyed.max(strays));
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
    pub async fn check_coins(&self, fence: bool) -> Result<(), WalletError> {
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
                self.survey().await?;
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
