//! Asking the network about one note's payment.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use thistle_books::{Claim, Finding, WalletError};
use thistle_client::{Client, Error, SHORT_LINGER};
use thistle_money::{Collection, Lock, NoteVersion, Parents, Received};

use super::Receiving;
use crate::context::{Finality, Result, Unsettled, finality};

/// A mark may take half of this to spread. A note that is undecided for longer is contested. Each has a wait
/// of its own, or one that a view key posts early could use up that of the payer's.
const CONTESTED_AFTER: Duration = Duration::from_secs(30);
/// For this long after junk, a note gets one question before it gets one for each of its 16 inputs.
const WARY_FOR: Duration = Duration::from_secs(60);

/// How a transaction's settles stand. Of those of its inputs, the first in this order decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Settles {
    Unpaid,
    Burnt,
    /// The same by a majority's word, but some member may have a mark.
    Marked,
    /// Under a burn, no majority speaks for it, and none denies it.
    Undecided,
    Stalled,
    Unanswered,
    Contested,
    Vouched,
    Saved,
}

pub(super) struct Inquiry<'a> {
    pub receiving: &'a Receiving,
    pub claim: &'a Claim,
    pub received: &'a Received,
    /// If the key is of an earlier release's kind.
    pub collection: Option<Collection>,
    pub may_write: bool,
    /// It has had its wait for a mark to spread.
    pub is_contested: bool,
}

impl Receiving {
    /// Whether the note may be of a payer who posted ahead of its spends, and so is no junk for being unpaid.
    pub(super) fn is_inherited(&self, claim: &Claim, received: &Received) -> Result<bool> {
        let is_old = !self.keys.is_new_seed && received.version != NoteVersion::Three;
        Ok(is_old && self.read(|books| books.may_be_inherited(claim))?)
    }
}

impl Inquiry<'_> {
    pub async fn find(&self) -> Result<Finding> {
        let Some(parents) = &self.received.parents else { return Ok(Finding::Credited) };
        match &self.collection {
            None => Ok(self.judge(self.settles(parents).await)),
            Some(collection) => Box::pin(self.collect(parents, collection)).await,
        }
    }

    fn judge(&self, settles: Settles) -> Finding {
        // A payer can aim a key at a stalled cell. Such money may never be spendable, so it is not credited.
        let is_frozen = self.receiving.is_stalled(&self.received.coin.input.key.address());
        match settles {
            Settles::Unpaid | Settles::Burnt => Finding::Dead,
            Settles::Marked => Finding::Marked,
            Settles::Undecided => Finding::Undecided,
            Settles::Stalled => Finding::Stalled { is_paid: false, may_be_final: true },
            Settles::Unanswered => Finding::Unknown,
            Settles::Contested => Finding::Contested { is_burnt: false },
            Settles::Vouched | Settles::Saved if is_frozen => {
                Finding::Stalled { is_paid: true, may_be_final: true }
            }
            Settles::Vouched => Finding::Paid,
            Settles::Saved => Finding::Credited,
        }
    }

    async fn settles(&self, parents: &Parents) -> Settles {
        let (receiving, wary_until) = (self.receiving, &self.receiving.wary_until);
        let mut locks =
            Vec::from_iter(Lock::all(parents).filter(|it| receiving.certificate(*it).is_none()));
        if locks.is_empty() {
            return Settles::Saved;
        }
        let linger = if self.is_contested { SHORT_LINGER } else { CONTESTED_AFTER };
        let mut found = Settles::Saved;
        if let Some(lock) = locks.pop_if(|_| receiving.now() < wary_until.get()) {
            found = self.settle(lock, linger).await;
        }
        let mut rest = FuturesUnordered::from_iter(locks.iter().map(|it| self.settle(*it, linger)));
        // One denied input makes the note junk, so it waits for no contested or silent one.
        while found > Settles::Burnt
            && let Some(next) = rest.next().await
        {
            found = found.min(next);
        }
        if found <= Settles::Marked {
            wary_until.set(receiving.now() + WARY_FOR);
        }
        found
    }

    async fn settle(&self, lock: Lock, linger: Duration) -> Settles {
        let client = self.receiving.client();
        let may_write = self.may_write;
        let question = async move |client: Client| match may_write {
            true => client.settle(lock, None, linger).await,
            false => client.peek_at_settle(lock, linger).await,
        };
        let ask = async || client.delegate(lock.address(), question).await;
        match self
            .receiving
            .unless_stalled(|| lock.address(), self.receiving.certify(lock, ask))
            .await
        {
            Some(Ok(_)) => Settles::Saved,
            Some(Err(Unsettled::Vouched)) => Settles::Vouched,
            Some(Err(Unsettled::Unpaid)) => Settles::Unpaid,
            Some(Err(Unsettled::Burnt)) => match Box::pin(client.is_denied_by_all(lock)).await {
                Ok(true) => Settles::Burnt,
                _ => Settles::Marked,
            },
            Some(Err(Unsettled::Contested { is_burnt: true })) => Settles::Undecided,
            Some(Err(Unsettled::Contested { is_burnt: false })) => Settles::Contested,
            Some(Err(Unsettled::Unanswered)) if !self.receiving.is_stalled(&lock.address()) => {
                Settles::Unanswered
            }
            _ => Settles::Stalled,
        }
    }

    /// An earlier release may have collected the payment with no settle, so that is asked first.
    async fn collect(&self, parents: &Parents, collection: &Collection) -> Result<Finding> {
        let (receiving, client, key) =
            (self.receiving, self.receiving.client(), self.received.coin.input.key);
        let is_hidden = match receiving
            .unless_stalled(|| key.address(), finality(&client, key))
            .await
        {
            Some(Finality::Final(id)) if id == collection.assembled.id() => {
                return Ok(Finding::Credited);
            }
            Some(Finality::Final(_) | Finality::Forfeited) => return Ok(Finding::Dead),
            Some(Finality::Unknown) if !receiving.is_stalled(&key.address()) => {
                // Lone marks of such a release can keep it so, and the payer's burn keeps them from spreading.
                return match self.settles(parents).await {
                    Settles::Burnt | Settles::Marked | Settles::Undecided => Ok(Finding::Undecided),
                    Settles::Saved if self.may_collect(collection) => self.write(collection).await,
                    _ => Ok(Finding::Unknown),
                };
            }
            found => found != Some(Finality::NotYet),
        };
        let is_inherited = receiving.is_inherited(self.claim, self.received)?;
        Ok(match self.settles(parents).await {
            Settles::Unpaid if is_inherited => Finding::Contested { is_burnt: false },
            Settles::Burnt | Settles::Marked | Settles::Undecided if is_hidden => {
                Finding::Stalled { is_paid: false, may_be_final: true }
            }
            Settles::Burnt | Settles::Marked if is_inherited => {
                Finding::Contested { is_burnt: true }
            }
            Settles::Vouched | Settles::Saved
                if !is_hidden && receiving.is_stalled(&collection.coin.input.key.address()) =>
            {
                Finding::Stalled { is_paid: true, may_be_final: false }
            }
            Settles::Saved if !is_hidden && self.may_collect(collection) => {
                match Box::pin(receiving.old.mark_unsold(self.received)).await {
                    Ok(()) => self.write(collection).await?,
                    Err(WalletError::Unavailable) => Finding::Unknown,
                    Err(error) => return Err(error),
                }
            }
            // Only the log can give it a memo. Any other is credited with the coin that its collection will make.
            // But a desk would log that, and then no copy would collect it.
            Settles::Saved
                if !is_hidden
                    && (self.received.version == NoteVersion::One || receiving.is_desk()) =>
            {
                Finding::Paid
            }
            settles => self.judge(settles),
        })
    }

    fn may_collect(&self, collection: &Collection) -> bool {
        let is_signed =
            || self.receiving.signed_collection(&self.received.coin, collection).is_some();
        self.may_write && (self.receiving.can_sign() || is_signed())
    }

    async fn write(&self, collection: &Collection) -> Result<Finding> {
        let (receiving, client) = (self.receiving, self.receiving.client());
        let spend = match receiving.signed_collection(&self.received.coin, collection) {
            Some(spend) => Ok(spend),
            None => receiving.keys.spending()?.sign(&collection.assembled, &self.received.coin),
        };
        let Ok(spend) = spend else { return Ok(Finding::Dead) };
        Ok(match receiving.write_spend(&client, &spend).await {
            Ok(vouches) => {
                // Only this wallet could burn it, and the coin's spend writes the settle if this fails.
                let lock = Lock { key: spend.key, tx: collection.assembled.id() };
                let _ = receiving.settle(&client, lock, Some(vouches)).await;
                Finding::Credited
            }
            Err(Error::Burnt(_)) => Finding::Dead,
            Err(_) => Finding::Unknown,
        })
    }
}
