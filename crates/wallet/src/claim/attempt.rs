//! One attempt to make a note's payment final, and what it shows.

use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Error, Reading};
use thistle_money::{NoteError, NoteVersion, Received, Settle};

use super::Cue;
use super::state::Finding;
use crate::archive::{Arrival, Chore, Record};
use crate::finality::{Finality, finality};
use crate::sync::STALL;
use crate::{Wallet, WalletError};

/// How long a group has to show that it is there, after it has left a write unanswered.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);

struct Attempt<'a> {
    wallet: &'a Wallet,
    received: &'a Received,
    settle: Settle,
}

/// Credits the payment if it is final or can be made so. `answers` is how many a parked claim has had.
pub(super) async fn attempt(
    wallet: &Wallet,
    answers: Option<u32>,
    opened: &Result<Received, NoteError>,
    cue: Cue,
) -> Result<Finding, WalletError> {
    let keys = &wallet.0.keys;
    let received = match opened {
        Ok(received) => received,
        Err(NoteError::Version) => return Ok(Finding::Unreadable),
        Err(_) => return Ok(Finding::Dead),
    };
    let paid = &received.coin;
    if wallet.read(|books| books.is_credited(&paid.input.key))? {
        return Ok(Finding::Credited);
    }
    let Ok(settle) = keys.view.settle(keys.network, paid, received.version) else {
        return Ok(Finding::Dead);
    };
    let attempt = Attempt { wallet, received, settle };
    // Most notes are honest, and reading a large payout's spend costs more than the settle. So a
    // claim is written at once until it has had an answer.
    let finding = match cue {
        _ if received.parents.is_none() => Finding::Credited,
        _ if attempt.is_stalled() => Finding::Unknown,
        _ if answers > Some(0) || keys.is_watch_only() => attempt.investigate().await?,
        _ if answers.is_some() => attempt.write_again().await?,
        Cue::Watch { .. } => {
            wallet.prepare_early(&attempt.settle.coin);
            let (client, read) = (wallet.client(), async || Box::pin(attempt.investigate()).await);
            wallet.0.claims.waiting.attempt(&client, attempt.write(true), read).await?
        }
        Cue::Listing | Cue::Turn => attempt.write(false).await?,
    };
    let finding = if finding == Finding::Unknown && attempt.is_stalled() {
        attempt.hold().await?
    } else {
        finding
    };
    if cue == Cue::Listing {
        // The archive comes first, so that the history keeps its order and dates.
        wallet.until(|| Ok(wallet.0.claims.archive_readings.get() == 0)).await?;
        if wallet.read(|books| books.is_credited(&paid.input.key))? {
            return Ok(Finding::Credited);
        }
    }
    if finding == Finding::Credited && has_loose_memo(received) {
        return credit_by_archive(wallet, received).await;
    }
    let coin = if received.parents.is_none() { paid } else { &attempt.settle.coin };
    if finding == Finding::Credited {
        // A write succeeds just as well if another copy made it long ago, and has spent the coin.
        let unchecked =
            !matches!(cue, Cue::Watch { pushed_at } if wallet.0.freshness.is_unspent(pushed_at));
        let unix_ms = wallet.unix_ms();
        wallet.write(|books| books.credit(received, coin, unix_ms, unchecked))?;
        wallet.offer_early(coin)?;
        wallet.0.pool.borrow_mut().last_payment_at = Some(wallet.now());
        wallet.coins_changed();
    } else {
        wallet.0.pool.borrow_mut().take_early(&coin.input.key);
    }
    if finding == Finding::Dead {
        wallet.write(|books| books.set_unsettled(&paid.input.output(), false))?;
    }
    Ok(finding)
}

/// Any number of notes can give one key of version 1 a memo each. Genesis alone has no payer to write them.
fn has_loose_memo(received: &Received) -> bool {
    received.version == NoteVersion::One && received.parents.is_some()
}

/// The payment is credited as the first page has it, so that every copy shows one memo.
async fn credit_by_archive(wallet: &Wallet, received: &Received) -> Result<Finding, WalletError> {
    if wallet.is_watch_only() {
        return Ok(Finding::Unknown);
    }
    let arrival = Arrival::of(&received.coin, received.memo.clone(), wallet.unix_ms());
    wallet.change(|books| books.add_chore(&Chore::Archive(Record::Settled(arrival))))?;
    wallet.client().timeout(STALL, wallet.await_archive()).await.transpose()?;
    wallet.coins_changed();
    let is_credited = wallet.read(|books| books.is_credited(&received.coin.input.key))?;
    Ok(if is_credited { Finding::Credited } else { Finding::Unknown })
}

impl Attempt<'_> {
    fn is_stalled(&self) -> bool {
        let holes = self.wallet.client().holes();
        let parents = self.received.parents.iter().flat_map(|(_, keys)| keys);
        let mut keys = parents.chain([&self.received.coin.input.key, &self.settle.coin.input.key]);
        !holes.is_empty() && keys.any(|key| holes.contains(&key.address()))
    }

    /// A payer can aim the settle at a stalled cell. That money could never be spent, so it is not
    /// credited, and shows as pending if the payer has really paid.
    async fn hold(&self) -> Result<Finding, WalletError> {
        let (client, network) = (self.wallet.client(), self.wallet.0.keys.network);
        let (transaction, parents) =
            self.received.parents.as_ref().expect("genesis needs no settle");
        let readings = join_all(parents.iter().map(|key| client.read(*key))).await;
        let is_paid = readings.iter().all(
            |it| matches!(it, Ok(Reading::Valid(spend)) if spend.signed(network).tx == *transaction),
        );
        self.wallet
            .write(|books| books.set_unsettled(&self.received.coin.input.output(), is_paid))?;
        Ok(if readings[0] == Ok(Reading::Absent) { Finding::Unpaid } else { Finding::Stalled })
    }

    async fn write(&self, payer_may_be_writing: bool) -> Result<Finding, WalletError> {
        let spend =
            self.wallet.0.keys.spending()?.sign(&self.settle.assembled, &self.received.coin);
        let Ok(spend) = spend else { return Ok(Finding::Dead) };
        Ok(match self.wallet.client().write_with(&spend, payer_may_be_writing).await {
            Ok(_) => Finding::Credited,
            Err(Error::Burnt(_)) => Finding::Dead,
            Err(Error::Refused(_)) => Finding::Unpaid,
            Err(_) => Finding::Unknown,
        })
    }

    /// Under a burnt parent the members can disagree on a write for ever. So if they answer anything
    /// else, reading decides.
    async fn write_again(&self) -> Result<Finding, WalletError> {
        let finding = self.write(false).await?;
        let client = self.wallet.client().with_patience(PROBE_PATIENCE);
        let key = self.received.coin.input.key;
        if finding == Finding::Unknown && finality(&client, key).await != Finality::Unknown {
            return self.investigate().await;
        }
        Ok(finding)
    }

    /// Reads before it writes, so a note that leads nowhere costs one read.
    async fn investigate(&self) -> Result<Finding, WalletError> {
        let (client, keys) = (self.wallet.client(), &self.wallet.0.keys);
        let (transaction, parents) =
            self.received.parents.as_ref().expect("genesis needs no settle");
        let mut readings = match client.read(parents[0]).await {
            Ok(Reading::Absent) => return Ok(Finding::Unpaid),
            Ok(Reading::Undecided(_)) | Err(_) => return Ok(Finding::Unknown),
            lead => vec![lead],
        };
        readings.extend(join_all(parents[1..].iter().map(|key| client.read(*key))).await);
        let pays = |reading: &Result<Reading, Error>| match reading {
            Ok(Reading::Valid(spend)) => Some(spend.signed(keys.network).tx == *transaction),
            Ok(Reading::Burnt { .. }) => Some(false),
            _ => None,
        };
        let is_paid = readings.iter().all(|reading| pays(reading) == Some(true));
        let renegade = readings.iter().position(|reading| pays(reading) == Some(false));
        if is_paid && !keys.is_watch_only() {
            let finding = self.write(false).await?;
            return Ok(if finding == Finding::Unpaid { Finding::Begun } else { finding });
        }
        if !is_paid && renegade.is_none() {
            let is_decided = |it: &Result<_, _>| !matches!(it, Ok(Reading::Undecided(_)) | Err(_));
            return Ok(match (readings.iter().all(is_decided), pays(&readings[0])) {
                (false, _) => Finding::Unknown,
                (true, Some(_)) => Finding::Begun,
                (true, None) => Finding::Unpaid,
            });
        }
        // A burn does not undo a settle that was final before it.
        let paid = &self.received.coin.input;
        let finding = match (finality(&client, paid.key).await, renegade) {
            (Finality::Final(id), _) if id == self.settle.assembled.id() => Finding::Credited,
            (Finality::Final(_) | Finality::Forfeited, _) => Finding::Dead,
            (Finality::Unknown, _) => return Ok(Finding::Unknown),
            (Finality::NotYet, None) => Finding::Begun,
            // No member can ever have passed a parent that a majority marks for something else.
            (Finality::NotYet, Some(position)) => {
                match finality(&client, parents[position]).await {
                    Finality::Final(other) if other != *transaction => Finding::Dead,
                    _ => Finding::Burnt,
                }
            }
        };
        self.wallet
            .write(|books| books.set_unsettled(&paid.output(), finding == Finding::Begun))?;
        Ok(finding)
    }
}
