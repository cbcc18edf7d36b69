//! One attempt to make a note's payment final, and what it shows.

use std::time::Duration;

use futures_util::future::{join, join_all};
use thistle_client::{Error, Reading};
use thistle_money::{NoteError, NoteVersion, OneTimeKey, Received, Settle, TxId};

use super::Cue;
use super::state::{Claim, Finding};
use crate::books::Books;
use crate::finality::{Finality, finality};
use crate::freshness::Outlook;
use crate::log::{Arrival, Income, Record};
use crate::sync::STALL;
use crate::{Wallet, WalletError};

/// How long a group has to show that it is there, after it has left a write unanswered.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// How long a parent has to show a majority, once a whole reading has left it undecided.
const UNDECIDED_PATIENCE: Duration = Duration::from_millis(500);

struct Attempt<'a> {
    wallet: &'a Wallet,
    received: &'a Received,
    settle: Settle,
    may_write: bool,
    was_undecided: bool,
}

/// An attempt to make, or the finding that needs none.
enum Begun<'a> {
    Asking(Box<Attempt<'a>>),
    Found(Finding),
}

fn begin<'a>(
    wallet: &'a Wallet,
    &Claim { was_undecided, .. }: &Claim,
    opened: &'a Result<Received, NoteError>,
    may_write: bool,
) -> Result<Begun<'a>, WalletError> {
    let keys = &wallet.0.keys;
    let received = match opened {
        Ok(received) => received,
        Err(NoteError::Version) => return Ok(Begun::Found(Finding::Unreadable)),
        Err(_) => return Ok(Begun::Found(Finding::Dead)),
    };
    if wallet.read(|books| books.is_credited(&received.coin.input.key))? {
        return Ok(Begun::Found(Finding::Credited));
    }
    Ok(match keys.view.settle(keys.network, &received.coin, received.version) {
        Ok(settle) => {
            Begun::Asking(Attempt { wallet, received, settle, may_write, was_undecided }.into())
        }
        Err(_) => Begun::Found(Finding::Dead),
    })
}

/// What reading finds, and whether the books have all that an attempt would bring. It changes nothing.
pub(super) async fn glance(
    wallet: &Wallet,
    claim: &Claim,
    opened: Result<Received, NoteError>,
) -> Result<(Finding, Outlook), WalletError> {
    let attempt = match begin(wallet, claim, &opened, false)? {
        Begun::Asking(attempt) => attempt,
        Begun::Found(finding) => return Ok((finding, Outlook::Complete)),
    };
    let finding = attempt.find(async |_| attempt.investigate().await).await?;
    let (paid, payer) = (&attempt.received.coin.input.key, attempt.transaction());
    let is_pending = wallet.read(|books| books.is_unsettled_by(paid, payer))?;
    let outlook = match finding {
        Finding::Stalled { may_be_final: true, .. } => Outlook::Hidden,
        Finding::Credited | Finding::Unknown => Outlook::Behind,
        Finding::Undecided if claim.was_undecided => Outlook::Complete,
        Finding::Undecided => Outlook::Behind,
        Finding::Paid if !wallet.is_watch_only() => Outlook::Behind,
        _ if finding != Finding::Unpaid && finding.is_pending() != is_pending => Outlook::Behind,
        _ => Outlook::Complete,
    };
    Ok((finding, outlook))
}

/// Credits the payment if it is final or can be made so. `answers` is how many a parked claim has had.
pub(super) async fn attempt(
    wallet: &Wallet,
    claim: &Claim,
    answers: Option<u32>,
    opened: &Result<Received, NoteError>,
    cue: Cue,
) -> Result<Finding, WalletError> {
    let attempt = match begin(wallet, claim, opened, !wallet.is_watch_only())? {
        Begun::Asking(attempt) => attempt,
        Begun::Found(finding) => {
            if let (Finding::Credited, Ok(received)) = (finding, opened) {
                wallet.write(|books| books.log_credit(received, wallet.view_keys()))?;
            }
            return Ok(finding);
        }
    };
    let received = attempt.received;
    let (paid, client, waiting) = (&received.coin, wallet.client(), &wallet.0.claims.waiting);
    let read = async || Box::pin(attempt.investigate()).await;
    // Most notes are honest, and reading a large payout's spend costs more than the settle. So a
    // claim is written at once until it has had an answer, unless there is a flood.
    let ask = async |transaction| match (answers, cue) {
        _ if answers > Some(0) || !attempt.may_write => read().await,
        (Some(_), _) => {
            waiting.attempt_listed(&client, transaction, attempt.write_again(), read()).await
        }
        (None, Cue::Watch) => waiting.attempt(&client, attempt.write(true), &read).await,
        (None, Cue::Listing | Cue::Turn) => {
            waiting.attempt_listed(&client, transaction, attempt.write(false), read()).await
        }
    };
    let coin = if received.parents.is_none() { paid } else { &attempt.settle.coin };
    let old_slot = wallet.look_early(coin.input.key, answers.is_none())?;
    let finding = attempt.find(ask).await?;
    if cue == Cue::Listing {
        // The log comes first, so that the history keeps its order and dates.
        wallet.until(|| Ok(wallet.0.claims.log_readings.get() == 0)).await?;
        if wallet.read(|books| books.is_credited(&paid.input.key))? {
            wallet.write(|books| books.log_credit(received, wallet.view_keys()))?;
            return Ok(Finding::Credited);
        }
    }
    if finding == Finding::Credited && !has_loose_memo(received) {
        let unix_ms = wallet.unix_ms();
        wallet.keep_note(paid.input.key, claim)?;
        let credit = |books: &mut Books| books.credit(received, coin, unix_ms, wallet.view_keys());
        wallet.write(|books| old_slot.credit(books, credit))?;
        wallet.0.pool.borrow_mut().last_payment_at = Some(wallet.now());
        wallet.coins_changed();
        return Ok(finding);
    }
    match finding {
        Finding::Credited => return credit_by_log(wallet, received).await,
        Finding::Unknown | Finding::Unpaid | Finding::Undecided => {}
        _ => wallet.write(|books| {
            books.set_unsettled(&paid.input.output(), attempt.transaction(), finding.is_pending())
        })?,
    }
    Ok(finding)
}

/// Any number of notes can give one key of version 1 a memo each. Genesis alone has no payer to write them.
fn has_loose_memo(received: &Received) -> bool {
    received.version == NoteVersion::One && received.parents.is_some()
}

/// The payment is credited as the log first has it, so that every copy shows one memo.
async fn credit_by_log(wallet: &Wallet, received: &Received) -> Result<Finding, WalletError> {
    if wallet.is_watch_only() {
        return Ok(Finding::Unknown);
    }
    // No honest payer has made such a key since new seeds began.
    let memo = if wallet.0.keys.is_new_seed { String::new() } else { received.memo.clone() };
    let arrival = Arrival::of(&received.coin, memo, wallet.unix_ms());
    wallet.change(|books| books.log_later(Record::Received(Income::Loose(arrival))))?;
    wallet.client().timeout(STALL, wallet.await_archive()).await.transpose()?;
    wallet.coins_changed();
    let is_credited = wallet.read(|books| books.is_credited(&received.coin.input.key))?;
    Ok(if is_credited { Finding::Credited } else { Finding::Unknown })
}

impl Attempt<'_> {
    /// The payer's. Genesis has none.
    fn transaction(&self) -> Option<TxId> {
        self.received.parents.as_ref().map(|(transaction, _)| *transaction)
    }

    fn is_stalled(&self) -> bool {
        let holes = self.wallet.client().holes();
        let parents = self.received.parents.iter().flat_map(|(_, keys)| keys);
        let mut keys = parents.chain([&self.received.coin.input.key, &self.settle.coin.input.key]);
        !holes.is_empty() && keys.any(|key| holes.contains(&key.address()))
    }

    /// What `ask` finds, given the payer's transaction, unless genesis or a stalled cell decides.
    async fn find(
        &self,
        ask: impl AsyncFnOnce(TxId) -> Result<Finding, WalletError>,
    ) -> Result<Finding, WalletError> {
        let Some(transaction) = self.transaction() else { return Ok(Finding::Credited) };
        let finding = if self.is_stalled() { Finding::Unknown } else { ask(transaction).await? };
        Ok(if finding == Finding::Unknown && self.is_stalled() {
            self.hold().await
        } else {
            finding
        })
    }

    /// A payer can aim the settle at a stalled cell. That money could never be spent, so it is not settled,
    /// and shows as pending if the payer has really paid. Another copy may have settled it before the stall.
    async fn hold(&self) -> Finding {
        let (client, network) = (self.wallet.client(), self.wallet.0.keys.network);
        let (transaction, parents) =
            self.received.parents.as_ref().expect("genesis needs no settle");
        let paid = self.received.coin.input.key;
        let read = async |key: &OneTimeKey| match self
            .wallet
            .unless_stalled(|| key.address(), client.read(*key))
            .await?
        {
            Ok(Reading::Valid(spend)) => Some(spend.signed(network).tx == *transaction),
            Ok(Reading::Absent | Reading::Unsaved(_)) => Some(false),
            _ => None,
        };
        let settled = self.wallet.unless_stalled(|| paid.address(), finality(&client, paid));
        let (pays, settled) = join(join_all(parents.iter().map(read)), settled).await;
        let is_paid = pays.iter().all(|it| *it == Some(true));
        match settled {
            Some(Finality::Final(id)) if id == self.settle.assembled.id() => Finding::Credited,
            Some(Finality::Final(_) | Finality::Forfeited) => Finding::Dead,
            _ if pays.contains(&Some(false)) => Finding::Unpaid,
            Some(Finality::Unknown) => Finding::Unknown,
            Some(Finality::NotYet) => Finding::Stalled { is_paid, may_be_final: false },
            None => Finding::Stalled { is_paid, may_be_final: true },
        }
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

    async fn read_parent(&self, key: OneTimeKey) -> Result<Reading, Error> {
        let client = self.wallet.client();
        if self.was_undecided
            && let Ok(reading) = client.with_patience(UNDECIDED_PATIENCE).read(key).await
        {
            return Ok(reading);
        }
        client.read(key).await
    }

    /// Reads before it writes, so a note that leads nowhere costs one read.
    async fn investigate(&self) -> Result<Finding, WalletError> {
        let (client, keys) = (self.wallet.client(), &self.wallet.0.keys);
        let (transaction, parents) =
            self.received.parents.as_ref().expect("genesis needs no settle");
        let mut readings = match self.read_parent(parents[0]).await {
            Ok(Reading::Absent) => return Ok(Finding::Unpaid),
            Err(_) => return Ok(Finding::Unknown),
            lead => vec![lead],
        };
        readings.extend(join_all(parents[1..].iter().map(|key| self.read_parent(*key))).await);
        let pays = |reading: &Result<Reading, Error>| match reading {
            Ok(Reading::Valid(spend)) => Some(spend.signed(keys.network).tx == *transaction),
            Ok(Reading::Burnt { .. }) => Some(false),
            _ => None,
        };
        let is_paid = readings.iter().all(|reading| pays(reading) == Some(true));
        let renegade = readings.iter().position(|reading| pays(reading) == Some(false));
        if is_paid && self.may_write {
            return self.write(false).await;
        }
        if !is_paid && renegade.is_none() {
            let is_unsaved =
                |it: &Result<_, _>| matches!(it, Ok(Reading::Absent | Reading::Unsaved(_)));
            if readings.iter().any(is_unsaved) {
                return Ok(Finding::Unpaid);
            } else if readings.iter().any(Result::is_err) {
                return Ok(Finding::Unknown);
            }
        }
        // A burn does not undo a settle that was final before it.
        let paid = &self.received.coin.input;
        Ok(match (finality(&client, paid.key).await, renegade) {
            (Finality::Final(id), _) if id == self.settle.assembled.id() => Finding::Credited,
            (Finality::Final(_) | Finality::Forfeited, _) => Finding::Dead,
            (Finality::Unknown, _) => Finding::Unknown,
            (Finality::NotYet, None) if is_paid => Finding::Paid,
            (Finality::NotYet, None) => Finding::Undecided,
            // No member can ever have passed a parent that a majority marks for something else.
            (Finality::NotYet, Some(position)) => {
                match finality(&client, parents[position]).await {
                    Finality::Final(other) if other != *transaction => Finding::Dead,
                    _ => Finding::Burnt,
                }
            }
        })
    }
}
