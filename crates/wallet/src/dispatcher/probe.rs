//! Asking whether a coin could be spent now.
//!
//! An intent cannot be taken back, and a stalled cell is listed only after a while. One silent input
//! would tie up all the others, so a transaction of several asks first. So does a command, which loses no
//! time by it. An online wallet risks a single coin unasked, and keeps that one small.

use futures_util::future::{join, join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_books::log::Plain;
use thistle_books::{Books, Built, Fate, WalletError};
use thistle_client::{Client, Rank};
use thistle_money::{Coin, Lock, OneTimeKey};

use super::Dispatcher;
use super::choose::Candidate;
use crate::context::{Finality, Interest, Notice, Result, Unsettled, finality};

const CHECKS_IN_FLIGHT: usize = 256;

/// What the groups of some coins have said.
pub(crate) struct CoinSurvey {
    coins: Vec<Candidate>,
    spent: Vec<OneTimeKey>,
    unanswered: u64,
}

impl Dispatcher {
    /// Whether these coins may go into one transaction now. If not, their groups are being asked.
    pub(super) fn are_fit(&self, keys: &[OneTimeKey]) -> Result<bool> {
        if keys.len() == 1 && self.is_online() {
            return Ok(true);
        }
        if keys.len() > 1 {
            // Their receipts may take a page, which the intent would otherwise wait for.
            self.hurry_archive();
        }
        keys.iter().try_for_each(|key| self.probe(*key))?;
        let (pool, now) = (self.pool.borrow(), self.now());
        Ok(keys.iter().all(|key| pool.has_answered(key, now)))
    }

    /// Returns once each of these coins could be spent now, or the books have it as frozen or gone.
    pub async fn ask_after_all(&self, coins: &[Coin]) -> Result<()> {
        let ask =
            async |coin| self.persist(async |client| self.ask_after(&client, coin).await).await;
        let answers = stream::iter(coins).map(ask).buffer_unordered(CHECKS_IN_FLIGHT);
        answers.try_for_each(async |_| Ok(())).await
    }

    /// Asks after the coin that a merge will make. Its parents answer by making it final.
    pub(super) fn probe_change(&self, merge: &Built) {
        let (key, id) = (merge.change[0].input.key, merge.id());
        self.spawn(async move |this| {
            if matches!(finality(&this.client(), key).await, Finality::NotYet)
                && this.read(|books| books.fate(&id))? != Some(Fate::Paid)
            {
                this.pool.borrow_mut().begin_probe(key, this.now());
                this.pool.borrow_mut().end_probe(&key, this.now());
            }
            Ok(())
        });
    }

    fn probe(&self, key: OneTimeKey) -> Result<()> {
        let Some(coin) = self.read(|books| books.unspent(&key))? else { return Ok(()) };
        if self.pool.borrow_mut().begin_probe(key, self.now()) {
            let rank = self.client().rank();
            self.spawn(async move |this| {
                let is_free = this.persist(async |client| this.ask_after(&client, &coin).await);
                // A payment may take a coin from a merge.
                let rank = || if this.has_queue() { Rank::Awaited } else { rank };
                if this.client().ranked(rank, is_free).await? {
                    this.pool.borrow_mut().end_probe(&key, this.now());
                } else {
                    this.pool.borrow_mut().forget(&key);
                }
                this.coins_changed();
                Ok(())
            });
        }
        Ok(())
    }

    /// Asks after every coin outside stalled cells, since other software tells the log nothing. Returns how
    /// many had no answer. An `earlier` survey serves if it is of the same coins.
    pub async fn check_coins(&self, earlier: Option<CoinSurvey>) -> Result<u64> {
        let coins = self.read(Books::all_coins)?;
        match earlier {
            Some(survey) if survey.coins == coins => self.heed_survey(survey).await,
            _ => self.check_some_coins(coins).await,
        }
    }

    /// The same for these.
    pub async fn check_some_coins(&self, coins: Vec<Candidate>) -> Result<u64> {
        self.heed_survey(self.survey(coins).await?).await
    }

    async fn heed_survey(&self, CoinSurvey { spent, unanswered, .. }: CoinSurvey) -> Result<u64> {
        if !spent.is_empty() {
            self.account_for(&spent).await?;
        }
        Ok(unanswered)
    }

    /// Whether that would have every answer, and lose no coin. It never writes.
    pub async fn glance_at_coins(&self) -> Result<bool> {
        let CoinSurvey { spent, unanswered, .. } = self.survey_coins().await?;
        if !spent.is_empty() {
            // A copy may have paid with them meanwhile.
            self.glance_at_log(Interest::Money).await?;
        }
        let is_gone = |key| self.read(|books| Ok(books.unspent(key)?.is_none())) == Ok(true);
        Ok(unanswered == 0 && spent.iter().all(is_gone))
    }

    pub async fn survey_coins(&self) -> Result<CoinSurvey> {
        self.survey(self.read(Books::all_coins)?).await
    }

    async fn survey(&self, coins: Vec<Candidate>) -> Result<CoinSurvey> {
        let client = self.client();
        let ask = async |(_, key): (u64, OneTimeKey)| {
            let ask = client.delegate(key.address(), async move |it| finality(&it, key).await);
            (key, self.unless_stalled(|| key.address(), ask).await)
        };
        let (mut unheard, mut spent, mut silent) = (coins.len(), Vec::new(), Vec::new());
        let mut answers =
            stream::iter(coins.iter().copied()).map(ask).buffer_unordered(CHECKS_IN_FLIGHT);
        // In an outage, each further lot would wait out its own time-out.
        while silent.len() < CHECKS_IN_FLIGHT
            && let Some((key, answer)) = answers.next().await
        {
            unheard -= 1;
            self.notice(Notice::Answered);
            match answer {
                Some(Finality::Final(_) | Finality::Forfeited) => spent.push(key),
                Some(Finality::Unknown) => silent.push(key),
                Some(Finality::NotYet) | None => {}
            }
        }
        drop(answers);
        self.heed_stalls()?;
        silent.retain(|key| !self.is_stalled(&key.address()));
        // This copy may have paid with some meanwhile.
        spent.retain(|key| self.read(|books| Ok(books.unspent(key)?.is_some())) != Ok(false));
        Ok(CoinSurvey { coins, spent, unanswered: (unheard + silent.len()) as u64 })
    }

    /// Takes coins out of the balance whose keys have been seen to be spent.
    async fn account_for(&self, spent: &[OneTimeKey]) -> Result<()> {
        // A copy logs its intent before it signs, so what the log lacks is other software's.
        self.catch_up(Interest::Money).await?;
        let lose = async |key| {
            let Some(Coin { input: coin, .. }) = self.read(|books| books.unspent(key))? else {
                return Ok(());
            };
            if self.read(|books| books.is_doubted(key))? {
                // An earlier release may have paid with it, which the importer will find out.
                Ok(())
            } else if self.is_watch_only() {
                let unix_ms = self.unix_ms();
                self.write(|books| books.record_lost(coin, unix_ms))
            } else {
                self.record(Plain::Lost { coin, unix_ms: self.unix_ms() }).await
            }
        };
        try_join_all(spent.iter().map(lose)).await?;
        // The history shows only what is on disk.
        self.durable().await
    }

    /// False if the coin is frozen or gone.
    async fn ask_after(&self, client: &Client, coin: &Coin) -> Result<bool> {
        let key = coin.input.key;
        let settle = async |lock: Lock| {
            self.unless_stalled(|| lock.address(), self.probe_parent(client, lock)).await
        };
        let own = self.unless_stalled(|| key.address(), self.probe_own(client, key));
        let parents = join_all(coin.origin.locks(self.keys.network).into_iter().map(settle));
        let (own, parents) = join(own, parents).await;
        self.heed_stalls()?;
        let is_at_hand = || self.read(|it| Ok(it.unspent(&key)?.is_some() && !it.is_frozen(&key)));
        if !is_at_hand()? {
            return Ok(false);
        }
        // Whoever has a desk's key can log a coin that no node would take.
        let is_forged =
            self.takes_desks()? && !self.keys.view.owns(coin, client.network().genesis());
        match own {
            Some(Finality::Final(_) | Finality::Forfeited) => {
                self.account_for(&[key]).await.map(|()| false)
            }
            // Or an earlier release left it unsettled, and other software has burnt a key that paid it.
            Some(Finality::NotYet)
                if is_forged || parents.contains(&Some(Err(Unsettled::Burnt))) =>
            {
                self.record(Plain::Lost { coin: coin.input, unix_ms: self.unix_ms() }).await?;
                Ok(false)
            }
            Some(Finality::NotYet) if parents.iter().all(|it| matches!(it, Some(Ok(_)))) => {
                Ok(true)
            }
            _ => Err(WalletError::Unavailable),
        }
    }
}
