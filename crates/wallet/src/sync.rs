//! One pass over everything that may have happened while this copy was not looking.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use thistle_client::Peeked;
use thistle_money::OneTimeKey;

use crate::books::{End, OUTBOX, PARKED, UNCHECKED};
use crate::claims::{Claim, PARKED_PER_PASS};
use crate::tending::{MAX_COINS_AT_REST, MAX_MERGES};
use crate::{Kind, Wallet, WalletError};

/// Merging keeps a wallet below this, so a sync usually checks every coin.
const COINS_CHECKED: usize = 256;
const _: () = assert!(COINS_CHECKED as u64 > MAX_COINS_AT_REST);
/// How long a sync waits for background work that shows no progress.
const STALL: Duration = Duration::from_secs(10);
const MAX_COUNTED: u64 = 10_000;

/// What a sync did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// Incoming payments that this copy learnt are final.
    pub received: u64,
    /// Our transactions that are not yet saved, notes not yet posted, and coins whose groups did not answer.
    pub unfinished: u64,
    /// Notes whose payments are not saved, and may never be.
    pub waiting_notes: u64,
}

impl Wallet {
    /// Settles what is in the inboxes, finishes interrupted payments, learns what other copies have
    /// done, merges some dust, and archives. What is out of reach does not stop the rest.
    pub async fn sync(&self) -> Result<SyncReport, WalletError> {
        self.run(async |wallet| {
            let mut report = wallet.sync_now().await?;
            if wallet.0.orders.count() > 0 {
                wallet.wait_while_progressing(|| Ok(wallet.0.orders.count())).await?;
                report = SyncReport { received: report.received, ..wallet.sync_now().await? };
                report.unfinished += wallet.0.orders.count();
            }
            Ok(report)
        })
        .await
    }

    pub(crate) async fn sync_now(&self) -> Result<SyncReport, WalletError> {
        self.wake();
        let first_sequence = self.read(|books| Ok(books.totals.last_sequence))?;
        let (restoring, doubts) = (!self.balance().complete, self.0.sends.doubts.get());
        let found = self.read_inboxes_and_archive().await;
        self.keep_posting();
        // A restore must learn of every note whether it was settled.
        let all_answered =
            self.retry_parked(if restoring { usize::MAX } else { PARKED_PER_PASS }).await?;
        self.write(|books| {
            let largest = books.coins_from(End::Largest, COINS_CHECKED, |_| true)?;
            largest.iter().for_each(|(_, key)| books.doubt(key));
            Ok(())
        })?;
        let fence = self.0.online.may_have_lost_intents.get() && !self.0.keys.is_watch_only();
        let unchecked = self.check_coins(fence).await?;
        if found.is_ok() && unchecked == 0 && all_answered {
            self.0.online.may_have_lost_intents.set(false);
            let is_online = self.is_online();
            self.write(|books| {
                (books.totals.restoring, books.totals.was_online) = (false, is_online);
                Ok(())
            })?;
        }
        self.merge_some_dust().await?;
        // A merge may find that another copy has used its coins, and so lead to more.
        let unchecked = if unchecked == 0 { self.check_coins(false).await? } else { unchecked };
        self.wait_while_progressing(|| self.read(|books| books.count(OUTBOX, MAX_COUNTED))).await?;
        let archived = self.do_chores().await;
        self.durable().await?;
        let is_calm = self.0.sends.doubts.get() == doubts;
        self.0.sends.knows_balance.set(found.is_ok() && is_calm && self.balance().complete);
        found.and(archived)?;
        let letters = self.read(|books| books.count(OUTBOX, MAX_COUNTED))?;
        Ok(SyncReport {
            received: self.received_since(first_sequence)?,
            unfinished: unchecked + letters + self.transfers_in_flight() as u64,
            waiting_notes: self.read(|books| books.count(PARKED, MAX_COUNTED))?,
        })
    }

    fn received_since(&self, mut sequence: u64) -> Result<u64, WalletError> {
        let mut received = 0;
        while let entries @ [.., last] = &self.history(sequence, 1024)?[..] {
            received +=
                entries.iter().filter(|it| matches!(it.kind, Kind::Received { .. })).count();
            sequence = last.sequence;
        }
        Ok(received as u64)
    }

    /// A note is archived before it is cleared, so listing first and reading the archive second misses
    /// nothing. Claiming comes last, so that the history keeps the archive's order and dates.
    async fn read_inboxes_and_archive(&self) -> Result<(), WalletError> {
        let (client, keys) = (self.client(), &self.0.keys);
        let mut result = Ok(());
        let mut listed = 0;
        // The archive may tell of more addresses.
        while listed <= *self.address_numbers()?.end() {
            let numbers = listed..=*self.address_numbers()?.end();
            listed = numbers.end() + 1;
            let lists = join_all(numbers.map(async |number| {
                let receiver = keys.view.receiver(number);
                let notes = client.list(&receiver.inbox_secret(keys.network)).await;
                (number, receiver, notes)
            }));
            let lists = lists.await;
            result = result.and(self.catch_up().await);
            let mut claims = Vec::new();
            for (number, receiver, notes) in lists {
                result = result.and(notes.as_ref().map(drop).map_err(|_| WalletError::Unavailable));
                let receiver = std::rc::Rc::new(receiver);
                claims.extend(notes.unwrap_or_default().into_iter().map(|note| {
                    let receiver = receiver.clone();
                    self.run(async move |wallet| {
                        let _permit = wallet.claim_permit().await;
                        wallet.take_note(&receiver, Claim::in_inbox(number, note), false).await
                    })
                }));
            }
            try_join_all(claims).await?;
        }
        result
    }

    /// Walks forward from every doubtful coin to the coins that are unspent now. Returns how many
    /// could not be checked.
    pub(crate) async fn check_coins(&self, fence: bool) -> Result<u64, WalletError> {
        let mut failed = BTreeSet::new();
        let mut has_waited = false;
        loop {
            let limit = failed.len() + COINS_CHECKED;
            let doubtful = self.read(|books| books.range::<OneTimeKey>(UNCHECKED, &[], limit))?;
            let keys: Vec<_> = doubtful
                .into_iter()
                .map(|(_, key)| key)
                .filter(|key| !failed.contains(key))
                .collect();
            if keys.is_empty() && has_waited {
                return self.read(|books| books.count(UNCHECKED, MAX_COUNTED));
            }
            has_waited = keys.is_empty();
            if has_waited {
                // An intent that ends may bring change, or give back its coins.
                self.wait_while_progressing(|| Ok(self.transfers_in_flight() as u64)).await?;
            }
            let checks = join_all(keys.iter().map(|key| self.check_coin(*key, fence))).await;
            for (key, check) in keys.into_iter().zip(checks) {
                match check {
                    Err(WalletError::Unavailable) => drop(failed.insert(key)),
                    other => other?,
                }
            }
        }
    }

    async fn check_coin(&self, key: OneTimeKey, fence: bool) -> Result<(), WalletError> {
        let client = self.client();
        let is_free = || Ok(!self.0.pool.borrow().is_taken(&key));
        let freed = async || client.timeout(STALL, self.until(is_free)).await;
        freed().await.ok_or(WalletError::Unavailable)??;
        if let Some(coin) = self.read(|books| books.unspent(&key))? {
            match client.peek(key.0).await? {
                Peeked::Spent(_) if self.0.keys.is_watch_only() => self.follow(key).await?,
                Peeked::Empty { .. } if !fence => {}
                Peeked::Value { .. } if self.0.keys.is_watch_only() => {}
                _ => {
                    freed().await.ok_or(WalletError::Unavailable)??;
                    self.prepare(coin, fence);
                    freed().await.ok_or(WalletError::Unavailable)??;
                }
            }
        } else if self.read(|books| books.is_doubted(&key))? {
            self.follow(key).await?;
        }
        let is_open = self.write(|books| {
            if books.unspent(&key)?.is_some() {
                books.store.delete(UNCHECKED, &key.0.0);
            }
            books.is_doubted(&key)
        })?;
        if is_open { Err(WalletError::Unavailable) } else { Ok(()) }
    }

    /// One round only, so that a sync takes no longer however many coins there are.
    async fn merge_some_dust(&self) -> Result<(), WalletError> {
        if self.0.keys.is_watch_only() {
            return Ok(());
        }
        self.merge_dust(MAX_MERGES)?;
        if self.0.pool.borrow().merges == 0 {
            return Ok(());
        }
        let running = || self.0.pool.borrow().merges + self.transfers_in_flight();
        self.wait_while_progressing(|| Ok(running() as u64)).await
    }

    /// Waits for `left` to reach zero, for as long as it keeps reaching new lows.
    async fn wait_while_progressing(
        &self,
        left: impl Fn() -> Result<u64, WalletError>,
    ) -> Result<(), WalletError> {
        while let lowest @ 1.. = left()? {
            let progress = self.until(|| Ok(left()? < lowest));
            if self.client().timeout(STALL, progress).await.transpose()?.is_none() {
                break;
            }
        }
        Ok(())
    }
}
