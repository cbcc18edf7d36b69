//! A transaction's way from proposal to saved spends.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, FutureExt, LocalBoxFuture, join_all, select, try_join_all};
use thistle_client::sync::Notify;
use thistle_client::{Ballot, Client, Error, Reading};
use thistle_money::{Coin, Compact, OneTimeKey, TxId};
use thistle_store::StoreExt;

use crate::books::{Fate, PROPOSED, SIGNING, Source, UNTOLD};
use crate::finality::has_moved_on;
use crate::intent::{Built, Intent, Plan, Transfer};
use crate::outbox::Letter;
use crate::pool::Opening;
use crate::pursuits::{Finding, Pursuits};
use crate::slots::Verdict;
use crate::{Wallet, WalletError};

/// The posting of a transaction's notes. It ends with those that no inbox has taken.
type Posting = LocalBoxFuture<'static, Vec<Letter>>;

#[derive(Default)]
pub(crate) struct Transfers {
    /// Decided transactions whose spends are not all saved, and who waits for each.
    unfinished: RefCell<BTreeMap<TxId, Notify>>,
    /// The ids that those pay.
    ids: RefCell<BTreeSet<String>>,
    /// What an earlier run left unfinished waits until the wallet is asked to pay, to sync or to go online.
    awake: Cell<bool>,
    /// Decided transactions also go on once a cancel has come too late for one.
    may_sign: Cell<bool>,
    pub pursuits: Pursuits,
}

impl Wallet {
    /// Our transactions that are proposed, or not yet saved.
    pub(crate) fn transfers_in_flight(&self) -> usize {
        self.0.transfers.unfinished.borrow().len() + self.0.pool.borrow().proposals
    }

    pub(crate) fn wake(&self) {
        self.allow_signing();
        if !self.0.transfers.awake.replace(true) {
            self.0.progress.notify_all();
        }
    }

    pub(crate) fn allow_signing(&self) {
        if !self.0.transfers.may_sign.replace(true) {
            self.0.progress.notify_all();
        }
    }

    pub(crate) fn is_awake(&self) -> bool {
        self.0.transfers.awake.get()
    }

    pub(crate) async fn awake(&self) -> Result<(), WalletError> {
        self.until(|| Ok(self.is_awake())).await
    }

    /// The plans of our transactions that are proposed and may yet be decided, or are not yet saved.
    pub(crate) fn unfinished_plans(&self) -> Result<Vec<Plan>, WalletError> {
        let mut proposed = Vec::new();
        for (_, intent) in self.read(|books| books.range::<Intent>(PROPOSED, &[], usize::MAX))? {
            if !self.is_outlived(&intent)? {
                proposed.push(intent.plan);
            }
        }
        let decided = self.read(|books| books.range(SIGNING, &[], usize::MAX))?;
        let decided = decided.into_iter().filter_map(|(_, transfer)| match transfer {
            Transfer::Planned(plan) => Some(plan),
            Transfer::Seen(_) => None,
        });
        Ok(proposed.into_iter().chain(decided).collect())
    }

    /// Picks up the transactions that an earlier run left unfinished.
    pub(crate) fn reload_transfers(&self) -> Result<(), WalletError> {
        for (_, transfer) in self.read(|books| books.range(SIGNING, &[], usize::MAX))? {
            self.start_signing(Rc::new(Built::new(transfer, &[], &self.0.keys)?), None)?;
        }
        for (_, intent) in self.read(|books| books.range::<Intent>(PROPOSED, &[], usize::MAX))? {
            self.hold_coins(&intent)?;
            self.spawn(async move |wallet| {
                wallet.until(|| Ok(wallet.is_awake() || wallet.is_outlived(&intent)?)).await?;
                if let Some(built) = wallet.conduct(intent, Vec::new()).await? {
                    wallet.finished(&built).await?;
                }
                Ok(())
            });
        }
        Ok(())
    }

    /// Takes the intent's coins out of the spendable balance, until [`Wallet::conduct`] has a verdict.
    pub(crate) fn hold_coins(&self, intent: &Intent) -> Result<(), WalletError> {
        let mut unspent = Vec::new();
        for input in &intent.plan.inputs {
            unspent.extend(self.read(|books| books.unspent(&input.key))?.map(|coin| coin.input));
        }
        self.0.pool.borrow_mut().propose(unspent.into_iter(), &intent.plan);
        for id in intent.plan.orders.iter().filter_map(|order| order.id.as_ref()) {
            if self.0.transfers.ids.borrow().contains(id) || self.receipt(id)?.is_some() {
                self.0.pool.borrow_mut().note_paid(&[id]);
            }
        }
        Ok(())
    }

    /// Has our own intent decided, and starts to sign it. `None` if it died.
    ///
    /// Only the run that made the intent has `ballots` for it.
    pub(crate) async fn conduct(
        &self,
        intent: Intent,
        ballots: Vec<Ballot>,
    ) -> Result<Option<Rc<Built>>, WalletError> {
        let plan = &intent.plan;
        let openings_dropped = self.0.pool.borrow().openings_dropped;
        let pursuit = self.0.transfers.pursuits.begin(plan.entropy).await;
        let built =
            Rc::new(Built::new(Transfer::Planned(plan.clone()), &intent.coins, &self.0.keys)?);
        self.write(|books| {
            books.store.save(PROPOSED, &plan.entropy.0, &intent);
            Ok(())
        })?;
        if self.is_online() {
            // So that the payments which use the change need not.
            built.change.iter().for_each(|coin| self.client().look_up(coin.input.key.address()));
        }
        if !ballots.is_empty() {
            // Saved spends drop their slots. After a crash, only this record then says whom they paid.
            self.durable().await?;
        }
        let (decided, posting) =
            (pin!(self.decide_all(&intent, &built, &ballots)), self.posting(&built));
        let (verdict, posting) = if self.client().is_network_busy() || self.is_unwanted(&intent)? {
            // A note that came long before its spends would have its recipient settle in vain.
            (decided.await?, posting)
        } else {
            match select(decided, posting).await {
                Either::Left((verdict, posting)) => (verdict?, posting),
                Either::Right((left_over, decided)) => {
                    (decided.await?, async { left_over }.boxed_local())
                }
            }
        };
        if verdict == Verdict::CoinTaken && !ballots.is_empty() {
            self.0.pool.borrow_mut().drop_openings(openings_dropped);
        }
        self.0.pool.borrow_mut().conclude(plan);
        self.write(|books| {
            books.store.delete(PROPOSED, &plan.entropy.0);
            Ok(())
        })?;
        let is_new = !verdict.is_dead() && self.commit(&built, &intent.coins, Some(posting))?;
        pursuit.end(if verdict.is_dead() { Finding::Dead } else { Finding::Committed });
        if is_new && verdict == Verdict::Decided && !ballots.is_empty() {
            // One intent is ever decided for these inputs, and one run made it. So nobody else can
            // use round 0 of the change's slots, and we may skip Prepare.
            for coin in &built.change {
                let key = &coin.input.key;
                if self.read(|books| Ok(books.unspent(key)?.is_some() && !books.is_frozen(key)))? {
                    let opening = Opening { generation: 0, ballot: self.client().author_ballot() };
                    self.0.pool.borrow_mut().make_ready(&coin.input, opening);
                }
            }
        }
        self.coins_changed();
        Ok((!verdict.is_dead()).then(|| Rc::clone(&built)))
    }

    fn posting(&self, built: &Rc<Built>) -> Posting {
        let (wallet, built, since) = (self.clone(), Rc::clone(built), self.now());
        async move { wallet.post_notes(&built, since).await }.boxed_local()
    }

    pub(crate) fn is_committed(&self, transaction: &TxId) -> Result<bool, WalletError> {
        Ok(self.0.transfers.unfinished.borrow().contains_key(transaction)
            || self.read(|books| books.fate(transaction))?.is_some())
    }

    /// Enters a decided transaction in the books and starts to sign it. False if that has been done.
    pub(crate) fn commit(
        &self,
        built: &Rc<Built>,
        coins: &[Coin],
        posting: Option<Posting>,
    ) -> Result<bool, WalletError> {
        let id = built.id();
        let is_known = self.is_committed(&id)?;
        // Whoever else made this transaction may have spent its change too.
        let is_foreign = posting.is_none();
        self.write(|books| {
            built.inputs().iter().try_for_each(|input| books.bind_coin(&input.key))?;
            coins.iter().try_for_each(|coin| books.add_coin(coin, false).map(drop))?;
            if !is_known {
                books.store.save(SIGNING, &id.0.0, &built.transfer);
                if built.plan().is_none() {
                    books.store.save(UNTOLD, &id.0.0, &());
                }
                built
                    .change
                    .iter()
                    .try_for_each(|coin| books.add_coin(coin, is_foreign).map(drop))?;
            }
            Ok(())
        })?;
        self.note_decided(built);
        if !is_known {
            self.start_signing(Rc::clone(built), posting)?;
        }
        self.coins_changed();
        Ok(!is_known)
    }

    /// Tells the pool and the queue that the books now hold this transaction.
    pub(crate) fn note_decided(&self, built: &Built) {
        let mut pool = self.0.pool.borrow_mut();
        built.inputs().iter().for_each(|input| pool.forget(&input.key));
        let ids = built.ids();
        pool.note_paid(&ids);
        // In an intent, an id that has paid would only kill the orders that share it.
        self.unqueue(|order| order.id.as_ref().is_some_and(|id| ids.contains(&id)));
    }

    fn start_signing(&self, built: Rc<Built>, posting: Option<Posting>) -> Result<(), WalletError> {
        self.0.transfers.unfinished.borrow_mut().insert(built.id(), Notify::new());
        self.0.transfers.ids.borrow_mut().extend(built.ids().into_iter().cloned());
        for coin in &built.change {
            if self.read(|books| books.unspent(&coin.input.key))?.is_some() {
                self.0.pool.borrow_mut().add_unsaved(&coin.input, built.inputs(), self.now());
            }
        }
        let posting = posting.unwrap_or_else(|| self.posting(&built));
        self.spawn(async move |wallet| {
            wallet.until(|| Ok(wallet.0.transfers.may_sign.get())).await?;
            // A saved spend drops its slot, and with it the only other way to make the notes.
            wallet.secure_letters(posting.await).await?;
            let saves = built.inputs().iter().map(|input| wallet.save_input(&built, input.key));
            let all_saved = try_join_all(saves).await?.into_iter().all(|saved| saved);
            wallet.end_transfer(&built, all_saved)
        });
        Ok(())
    }

    /// Gets one input's spend saved. False if it never can be.
    async fn save_input(&self, built: &Built, key: OneTimeKey) -> Result<bool, WalletError> {
        self.persist(async |client| {
            if self.read(|books| books.fate(&built.id()))?.is_some() {
                return Ok(true);
            }
            let was_saved = || has_moved_on(&client, &built.assembled);
            if built.plan().is_none() {
                match client.read(key).await? {
                    Reading::Valid(_) | Reading::Burnt { saved: Some(_), .. } => return Ok(true),
                    Reading::Burnt { saved: None, .. } => return Ok(was_saved().await?),
                    Reading::Unsaved(_) | Reading::Undecided(_) | Reading::Absent => {}
                }
            }
            // Without the coin or the key, we wait for a sync to find it or another copy to sign.
            let coin = self.read(|books| books.spending(&key))?;
            let (Some(coin), Some(keys)) = (coin, &self.0.keys.spending) else {
                return Err(WalletError::Unavailable);
            };
            let spend = keys.sign(&built.assembled, &coin).map_err(|_| WalletError::NewerFormat)?;
            // The coin may be change whose transaction is still on its way. Any other write must not
            // queue behind the settles that wait for it.
            let parent = coin.origin.summary.as_ref().map(|it| it.id(self.0.keys.network));
            let waits =
                parent.is_some_and(|id| self.0.transfers.unfinished.borrow().contains_key(&id));
            match client.write_with(&spend, waits).await {
                Ok(_) => Ok(true),
                Err(Error::Burnt(_)) => Ok(was_saved().await?),
                Err(Error::Refused(_)) if has_burnt_parent(&client, &coin).await => Ok(false),
                Err(_) => Err(WalletError::Unavailable),
            }
        })
        .await
    }

    fn end_transfer(&self, built: &Built, saved: bool) -> Result<(), WalletError> {
        let unix_ms = self.unix_ms();
        self.write(|books| match saved {
            true => books.record_sent(built, Source::Network, unix_ms),
            false => books.record_burnt(built, unix_ms),
        })?;
        for coin in &built.change {
            let mut pool = self.0.pool.borrow_mut();
            if saved { pool.mark_saved(&coin.input.key) } else { pool.forget(&coin.input.key) }
        }
        for id in built.ids() {
            self.0.transfers.ids.borrow_mut().remove(id);
        }
        if let Some(waiters) = self.0.transfers.unfinished.borrow_mut().remove(&built.id()) {
            waiters.notify_all();
        }
        self.coins_changed();
        self.archive_soon();
        Ok(())
    }

    /// Waits for the end of a transaction that has been committed.
    pub(crate) async fn fate_of(&self, transaction: TxId) -> Result<Option<Fate>, WalletError> {
        let ended = self.0.transfers.unfinished.borrow().get(&transaction).map(Notify::notified);
        if let Some(ended) = ended {
            ended.await;
        }
        self.read(|books| books.fate(&transaction))
    }

    /// Waits for the end of our own transaction. False if it was burnt.
    pub(crate) async fn finished(&self, built: &Built) -> Result<bool, WalletError> {
        let fate = self.fate_of(built.id()).await?;
        if fate == Some(Fate::Seen) {
            let unix_ms = self.unix_ms();
            self.write(|books| books.record_sent(built, Source::Network, unix_ms))?;
        }
        Ok(fate != Some(Fate::Burnt))
    }

    /// Enters in the books what one of our keys has signed.
    pub(crate) async fn follow(&self, key: OneTimeKey) -> Result<(), WalletError> {
        let reading = self.client().read(key).await?;
        if matches!(
            &reading,
            Reading::Absent
                | Reading::Unsaved(Compact::Other { .. })
                | Reading::Undecided(Compact::Other { .. })
        ) && Box::pin(self.pursue_leftovers(key)).await?
        {
            return Ok(());
        }
        let spend = match reading {
            Reading::Valid(spend) | Reading::Unsaved(spend) | Reading::Undecided(spend) => spend,
            Reading::Absent => return Err(WalletError::Unavailable),
            Reading::Burnt { .. } => {
                let unix_ms = self.unix_ms();
                self.write(|books| match books.unspent(&key)? {
                    Some(coin) => books.record_lost(coin.input, unix_ms),
                    None => books.bind_coin(&key),
                })?;
                self.0.pool.borrow_mut().forget(&key);
                self.coins_changed();
                return Ok(());
            }
        };
        if let Some(transaction) = spend.transaction() {
            let built = Built::new(Transfer::Seen(transaction.clone()), &[], &self.0.keys)?;
            return self.commit(&Rc::new(built), &[], None).map(drop);
        }
        // Only the first input's spend names the outputs. That coin is ours too, and no smaller. But a
        // liar can make a first input look like any other, so this one is read again until we know.
        let transaction = spend.signed(self.0.keys.network).tx;
        let is_known = self.is_committed(&transaction)?;
        self.write(|books| {
            books.bind_coin(&key)?;
            if !is_known {
                books.doubt(&key)?;
            }
            Ok(())
        })?;
        if !is_known {
            self.0.freshness.meet_stray();
        }
        self.0.pool.borrow_mut().forget(&key);
        self.coins_changed();
        Ok(())
    }
}

async fn has_burnt_parent(client: &Client, coin: &Coin) -> bool {
    let parents = coin.origin.summary.iter().flat_map(|summary| &summary.keys);
    let readings = join_all(parents.map(|key| client.read(*key))).await;
    readings.iter().any(|reading| matches!(reading, Ok(Reading::Burnt { .. })))
}
