//! Freeing the coins that a stalled cell has paid, and that lie outside it.
//!
//! The cell's members repeat its settles to other nodes, but sign nothing. So the wallet cannot be sure that a
//! spend will pass until it has signed, and liars could tie up an order and its other coins. It therefore asks first,
//! and then pays each coin alone to itself. The coin counts as frozen until that is final.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use thistle_books::WalletError;
use thistle_money::{Amount, Coin, Lock, TxId};
use thistle_overlay::Cell;
use thistle_protocol::position_of;

use super::Dispatcher;
use super::choose::Candidate;
use super::merging::MAX_MERGES;
use crate::context::{Finality, Result, finality};
use crate::transfers::Transfer;

/// How many transactions' coins one cell is asked about at once. If it frees none of them, the rest are left.
const ASKED_AT_ONCE: usize = 16;
/// How long each step is waited for. It outlasts one parent check that fails, and the next.
const PATIENCE: Duration = Duration::from_secs(5);
/// A cell is listed after about 35 s, and the grace period lasts 45.
const EVICTED_WITHIN: Duration = Duration::from_secs(12);
const RECOUNT_PAUSE: Duration = Duration::from_millis(200);
/// An online wallet tries again after a pause, which doubles for as long as the list stays the same.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// The coins of one transaction, which share their parents.
struct Brood {
    parents: Vec<Lock>,
    coins: Vec<Candidate>,
}

impl Dispatcher {
    /// An online wallet's part. It sends nothing while no coin waits for a parent.
    pub async fn keep_thawing(&self) -> Result<()> {
        let (client, mut pause) = (self.client(), SHORTEST_PAUSE);
        loop {
            while client.stalls().is_empty() {
                client.stalls_changed().await;
            }
            let changed = client.stalls_changed();
            self.run(async |this| this.thaw().await).await?;
            client.sleep(SHORTEST_PAUSE).await;
            pause = match client.timeout(pause - SHORTEST_PAUSE, changed).await {
                Some(()) => SHORTEST_PAUSE,
                None => LONGEST_PAUSE.min(pause * 2),
            };
        }
    }

    /// Moves the frozen coins that can be moved, and waits for the open transactions that can finish.
    pub async fn thaw(&self) -> Result<()> {
        if !self.can_sign() || self.client().stalls().is_empty() {
            return Ok(());
        }
        self.heed_stalls()?;
        let mut stuck = self.transfers.unsaved();
        stuck.retain(|it| it.is_stuck(&self.client().stalls()));
        for transfers in stuck.chunks(ASKED_AT_ONCE) {
            if !try_join_all(transfers.iter().map(|it| self.unstick(it))).await?.contains(&true) {
                break;
            }
        }
        try_join_all(self.broods()?.values().map(|it| self.thaw_cell(it))).await.map(drop)
    }

    /// The coins that only their parents keep frozen, by a cell that has one. The most valuable come first.
    fn broods(&self) -> Result<BTreeMap<Cell, Vec<Brood>>> {
        let (stalls, mut broods) = (self.client().stalls(), BTreeMap::<TxId, Brood>::new());
        for key in self.read(|books| Ok(Vec::from_iter(books.frost.coins.keys().copied())))? {
            let Some(coin) = self.read(|books| books.movable(&key))? else { continue };
            let parents = coin.origin.locks(self.keys.network);
            if let Some(&Lock { tx, .. }) = parents.first() {
                let brood = broods.entry(tx).or_insert(Brood { parents, coins: Vec::new() });
                brood.coins.push((coin.input.amount.0, key));
            }
        }
        let mut broods = Vec::from_iter(broods.into_values());
        broods.sort_by_cached_key(|it| std::cmp::Reverse(super::choose::total(&it.coins)));
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for brood in broods {
            let has_parent = |cell: &&Cell| {
                brood.parents.iter().any(|it| cell.contains(position_of(&it.address())))
            };
            if let Some(cell) = stalls.cells().iter().find(has_parent) {
                by_cell.entry(*cell).or_default().push(brood);
            }
        }
        Ok(by_cell)
    }

    async fn thaw_cell(&self, broods: &[Brood]) -> Result<()> {
        for broods in broods.chunks(ASKED_AT_ONCE) {
            let coins = self.passing_coins(broods).await;
            if coins.is_empty() {
                break;
            }
            for coins in coins.chunks(MAX_MERGES) {
                if !try_join_all(coins.iter().map(|it| self.move_coin(*it))).await?.contains(&true)
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The frozen coins that a desk's signer can free, up to `limit`. The most valuable of each cell come first.
    pub async fn coins_to_thaw(&self, limit: usize) -> Result<Vec<Coin>> {
        self.heed_stalls()?;
        let mut found = Vec::new();
        for broods in self.broods()?.values() {
            for broods in broods.chunks(ASKED_AT_ONCE) {
                let passing = self.passing_coins(broods).await;
                if passing.is_empty() {
                    break;
                }
                for (_, key) in passing.iter().take(limit - found.len()) {
                    found.extend(self.read(|books| books.movable(key))?);
                }
            }
        }
        Ok(found)
    }

    async fn passing_coins(&self, broods: &[Brood]) -> Vec<Candidate> {
        let verdicts = join_all(broods.iter().map(|it| self.would_pass(&it.parents))).await;
        let passing = broods.iter().zip(verdicts).filter(|(_, would_pass)| *would_pass);
        passing.flat_map(|(brood, _)| &brood.coins).copied().collect()
    }

    /// Whether members would find these parents good, as far as their groups tell a wallet.
    pub async fn would_pass(&self, parents: &[Lock]) -> bool {
        let client = self.client().with_patience(PATIENCE);
        let passes = async |lock: &Lock| match self.is_stalled(&lock.address()) {
            true => self.is_repeated(*lock).await,
            false => self.settle(&client, *lock, None).await.is_ok(),
        };
        !join_all(parents.iter().map(passes)).await.contains(&false)
    }

    /// A cell is listed a little before its lost members are evicted, and their successors make the majority. So
    /// a command that has just heard of the stall waits for that, if an honest member has the mark.
    async fn is_repeated(&self, lock: Lock) -> bool {
        let (client, quorum) =
            (self.client().with_patience(PATIENCE), self.client().network().quorum());
        loop {
            let count = client.count_repeaters(lock).await;
            let listed_at = self.books.borrow().frost.listed_at;
            let is_news = listed_at.is_some_and(|time| self.since(time) < EVICTED_WITHIN);
            if count >= quorum.majority() || count < quorum.witnesses() || !is_news {
                return count >= quorum.majority();
            }
            client.sleep(RECOUNT_PAUSE).await;
        }
    }

    /// Pays a coin alone to this wallet. False if that is held up.
    async fn move_coin(&self, (units, key): Candidate) -> Result<bool> {
        let client = self.client().with_patience(PATIENCE);
        match finality(&client, key).await {
            Finality::NotYet => {}
            Finality::Unknown => return Ok(false),
            // The next look at the log, or at the coins, takes it out of the balance.
            Finality::Final(_) | Finality::Forfeited => return Ok(true),
        }
        if client.timeout_when_still(PATIENCE, self.lead()).await.transpose()?.is_none() {
            return Ok(false);
        }
        self.heed_stalls()?;
        if self.read(|books| books.movable(&key))?.is_none() || self.pool.borrow().is_held(&key) {
            return Ok(true);
        }
        let Some(proposal) = self.propose(&[(units, key)], Vec::new(), vec![Amount(units)])? else {
            return Ok(false);
        };
        let moved = self.run(async |this| {
            if let Some(built) = this.conduct(proposal).await? {
                this.transfers.await_saved(&built.id()).await;
            }
            Ok::<_, WalletError>(())
        });
        Ok(client.timeout_when_still(PATIENCE, moved).await.transpose()?.is_some())
    }

    /// Waits for a transaction that only parents hold up, if they would pass. A command waits for it nowhere else.
    async fn unstick(&self, transfer: &Rc<Transfer>) -> Result<bool> {
        let (id, mut parents) = (transfer.built.id(), Vec::new());
        for input in &transfer.built.plan.inputs {
            let coin = self.read(|books| books.coin(&input.key))?;
            let Some(coin) = coin.filter(|_| !self.is_stalled(&input.key.address())) else {
                return Ok(false);
            };
            parents.extend(coin.origin.locks(self.keys.network));
        }
        if !self.would_pass(&parents).await {
            return Ok(false);
        }
        self.transfers.finish_transfer(&id);
        Ok(self
            .client()
            .timeout_when_still(PATIENCE, self.transfers.await_saved(&id))
            .await
            .is_some())
    }
}
