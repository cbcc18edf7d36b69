//! Daily limits. A token is charged for an id, on disk, before the wallet may order it.
//!
//! Tallies change only on the wallet's thread, so no order begins or ends between a look at the wallet
//! and what follows from it. They have a store of their own, since the others are rebuilt when lost.

mod calendar;
mod clock;
mod record;
mod scribe;
mod tally;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::LocalBoxFuture;
use thistle_client::Client;
use thistle_embed::Error;
use thistle_embed::local::{Due, Gate, Pass};
use thistle_money::Amount;
use thistle_wallet::{OrderState, SendError, Wallet, WalletError};
use tokio::sync::oneshot;

use self::calendar::Calendar;
use self::scribe::{Scribe, ScribeThread};
use self::tally::{Asked, Fate, Tally};
use crate::DailyLimit;

const FOLDER: &str = "limits";
const MAX_TOKENS: usize = 64;
/// The unfinished payments of one token.
const MAX_CHARGES: usize = 4096;
/// How late a payment is dated that ends after its request.
const SETTLING_GAP: Duration = Duration::from_secs(5);

/// All the limited tokens of a server.
pub(crate) struct Allowances {
    pub all: Arc<[Allowance]>,
    calendar: Calendar,
    folder: PathBuf,
    thread: Option<ScribeThread>,
}

impl Allowances {
    pub fn open(shop_folder: &Path, limits: &[DailyLimit]) -> Result<Self> {
        ensure!(limits.len() <= MAX_TOKENS, "a server has at most {MAX_TOKENS} daily limits");
        for (at, DailyLimit { name, .. }) in limits.iter().enumerate() {
            let is_first = limits[..at].iter().all(|it| it.name != *name);
            ensure!(is_first, "--daily-limit names the token `{name}` twice");
        }
        let (folder, calendar) = (shop_folder.join(FOLDER), Calendar::default());
        if limits.is_empty() {
            return Ok(Self { all: Arc::default(), calendar, folder, thread: None });
        }
        let (thread, mut found) = ScribeThread::start(&folder).with_context(|| advice(&folder))?;
        let load = |limit: &DailyLimit| {
            let tally = Tally::of(found.extract_if(.., |it| it.0 == limit.name).map(|it| it.1));
            Allowance(Arc::new(Account {
                limit: limit.clone(),
                calendar: calendar.clone(),
                tally: tally.into(),
                scribe: thread.scribe(),
                has_read_log: false.into(),
            }))
        };
        let all = limits.iter().map(load).collect();
        Ok(Self { all, calendar, folder, thread: Some(thread) })
    }

    /// Follows the payments that outlast their requests, until the disk fails.
    pub async fn run(&self, wallet: &Wallet, client: &Client) {
        let Some(thread) = &self.thread else { return std::future::pending().await };
        let settle = async || -> Infallible {
            let mut has_read_log = false;
            loop {
                has_read_log = has_read_log
                    || matches!(
                        wallet.read_archive().await,
                        Ok(()) | Err(WalletError::UnreadPages)
                    );
                for allowance in self.all.iter() {
                    allowance.0.has_read_log.store(has_read_log, Ordering::Relaxed);
                    // The desk hears of a wallet that has stopped.
                    let _ = allowance.left(wallet);
                }
                client.sleep(SETTLING_GAP).await;
            }
        };
        tokio::select! {
            () = thread.failed() => {}
            never = settle() => match never {},
            never = self.calendar.follow(client) => match never {},
        }
    }

    pub fn close(self) -> Result<()> {
        self.thread.map_or(Ok(()), ScribeThread::stop).with_context(|| advice(&self.folder))
    }
}

fn advice(folder: &Path) -> String {
    format!(
        "the money is safe, but the count of the daily limits in {} cannot be used. If it is \
         damaged, move it away, which gives each token its whole limit anew",
        folder.display()
    )
}

/// One token's limit, and what it has used.
#[derive(Clone)]
pub(crate) struct Allowance(Arc<Account>);

struct Account {
    limit: DailyLimit,
    calendar: Calendar,
    tally: Mutex<Tally>,
    scribe: Scribe,
    /// Until this run has read the log, its store may be an old one that lacks a booking.
    has_read_log: AtomicBool,
}

impl Allowance {
    pub fn name(&self) -> &str {
        &self.0.limit.name
    }

    pub fn limit(&self) -> Amount {
        self.0.limit.amount
    }

    /// What the token could order now.
    pub fn left(&self, wallet: &Wallet) -> Result<Amount, WalletError> {
        let ids = self.tally().charged_ids();
        self.settle(wallet, &ids)?;
        Ok(Amount(self.tally().left_of(self.limit().0)))
    }

    /// Whether the token is charged so many `units` for this id.
    pub fn covers(&self, id: &str, units: u64) -> bool {
        self.tally().cost_of(id, units) == 0
    }

    fn tally_now(&self) -> MutexGuard<'_, Tally> {
        let mut tally = self.tally();
        tally.advance(self.0.calendar.read());
        tally
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.tally.lock().expect("a panic on the wallet's thread ends the server")
    }

    fn settle(&self, wallet: &Wallet, ids: &[String]) -> Result<(), WalletError> {
        let mut tally = self.tally_now();
        let has_read_log = self.0.has_read_log.load(Ordering::Relaxed);
        ids.iter()
            .try_for_each(|id| tally.settle(id, |it| fate_of(wallet, id, it, has_read_log)))?;
        let records = tally.take_unsaved();
        if !records.is_empty() {
            // If a crash loses these, the next run settles them again.
            drop(self.0.scribe.save(self.name(), records));
        }
        Ok(())
    }

    /// Charges all of `dues` or none, and gives word of when that is durable.
    fn charge(&self, dues: &[Due]) -> Result<oneshot::Receiver<()>, Error> {
        let (mut tally, limit) = (self.tally_now(), self.limit());
        let left = Amount(tally.left_of(limit.0));
        let costs = dues.iter().map(|it| tally.cost_of(&it.id, it.amount.0));
        let cost = Amount(costs.fold(0, u64::saturating_add));
        if cost > left {
            return Err(Error::Barred(format!(
                "this request needs {cost} tokens, but only {left} are left of the {limit} that its \
                 bearer token may pay in 24 hours. It has ordered nothing"
            )));
        } else if cost > Amount::ZERO && tally.count_charges() >= MAX_CHARGES {
            return Err(Error::Busy);
        }
        dues.iter().for_each(|it| tally.charge(&it.id, it.amount.0, it.request));
        Ok(self.0.scribe.save(self.name(), tally.take_unsaved()))
    }
}

impl Gate for Allowance {
    fn admit<'a>(
        &'a self,
        wallet: &'a Wallet,
        dues: Vec<Due>,
    ) -> LocalBoxFuture<'a, Result<Pass, Error>> {
        Box::pin(async move {
            let mut open = Vec::new();
            for due in dues {
                // No request can change what such an id pays, so its repeats are free for ever.
                if !wallet.is_id_taken(&due.id)? && wallet.receipt(&due.id)?.is_none() {
                    // A charge would make the order this token's to cancel.
                    if matches!(wallet.order(&due.id)?, OrderState::UnderWay(_))
                        && !self.covers(&due.id, 1)
                    {
                        return Err(Error::Barred(
                            "another token's payment waits under this id".into(),
                        ));
                    }
                    open.push(due);
                }
            }
            let saved = match self.charge(&open) {
                Ok(saved) => saved,
                // A cancel may have freed enough, or the time since the last run.
                Err(_) => {
                    self.0.calendar.first_asking().await;
                    self.left(wallet)?;
                    self.charge(&open)?
                }
            };
            let ids = open.into_iter().map(|due| due.id).collect();
            let caller = Caller { allowance: self.clone(), wallet: wallet.clone(), ids };
            saved.await.map_err(|_| Error::Busy)?;
            Ok(Box::new(caller) as Pass)
        })
    }
}

/// A call that may order these ids.
struct Caller {
    allowance: Allowance,
    wallet: Wallet,
    ids: Vec<String>,
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.ids.iter().for_each(|id| self.allowance.tally().leave(id));
        // A wallet that has stopped leaves them charged.
        let _ = self.allowance.settle(&self.wallet, &self.ids);
    }
}

/// A refusal in the store frees nothing by itself, since it may be older than the request that was charged.
fn fate_of(
    wallet: &Wallet,
    id: &str,
    asked: &Asked,
    has_read_log: bool,
) -> Result<Fate, WalletError> {
    if let Asked::By(requests) = asked
        && requests
            .iter()
            .try_fold(true, |all, it| wallet.is_ruled_out(id, *it).map(|it| all && it))?
    {
        return Ok(Fate::Stopped);
    }
    let paid = if wallet.is_taken_elsewhere(id)? { Fate::PaidElsewhere } else { Fate::Paid };
    let in_parts = wallet.taken_of_batch(id)?.0;
    Ok(match wallet.order(id)? {
        OrderState::Paid(receipt) => paid(receipt.outputs.iter().map(|it| it.amount.0).sum()),
        OrderState::UnderWay(_) => Fate::UnderWay,
        _ if wallet.is_id_taken(id)? => paid(u64::MAX),
        OrderState::Refused(SendError::IdClosed) => Fate::Stopped,
        _ if wallet.is_batch_proposed(id) => Fate::UnderWay,
        // Until the log is read, this store may lack some of the parts.
        _ if in_parts > 0 => Fate::Paid(if has_read_log { in_parts } else { u64::MAX }),
        _ if has_read_log && wallet.is_batch_stopped(id)? => Fate::Stopped,
        _ if has_read_log && !wallet.is_batch_booked(id)? => Fate::Unbooked,
        _ => Fate::Unheard,
    })
}
