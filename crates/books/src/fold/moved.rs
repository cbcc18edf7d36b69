//! The rules of a log that has moved to the key that desks have.
//!
//! Whoever has that key can write any record, and must not be able to spend. So **after the move, nothing that the log
//! says makes a copy sign, unless the seed has signed that record.** A desk's transactions bring their signatures.
//!
//! | Record | Counts if | Then |
//! |---|---|---|
//! | `Moved` | It is the first | The rules below hold |
//! | An intent | It is within an `Approved` whose signature is the seed's | As before |
//! | `Signed` | Each of its intents would count, and no two share a coin, an id or an item | All are committed. None is sent before its parents are final |
//! | `Ended`, of one whose parent has ended burnt | It is the first | It was never sent, so its coins are free again |

use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use thistle_crypto::{Hash, hash};
use thistle_money::{Coin, OneTimeKey, TxId, ViewKeys};
use thistle_store::short::List;
use thistle_store::{StoreError, StoreExt};

use super::tables::{CHILDREN, HEAD, USED_COINS};
use crate::WalletError;
use crate::books::{Author, Books, Presigned};
use crate::event::Event;
use crate::keyring::Keyring;
use crate::log::{Record, Signed};
use crate::order::Life;
use crate::plan::{Built, Plan, bare_coin};

const MOVED: &[u8] = b"moved";

/// What turns the spend key into the one that approves.
fn approval_tweak(view: &ViewKeys) -> Hash {
    view.derive("thistle/approval-key", &())
}

/// The change of a trip's transactions so far, each coin with the one that makes it.
#[derive(Default)]
pub struct Tree(BTreeMap<OneTimeKey, (TxId, Coin)>);

impl Tree {
    /// Builds the next transaction, whose inputs may be the change of earlier ones.
    pub fn build(&self, books: &Books, plan: Plan) -> Result<Rc<Built>, WalletError> {
        let mut coins = Vec::new();
        for input in &plan.inputs {
            let coin = self.coin(&input.key).cloned().map_or(books.coin(&input.key)?, Some);
            coins.push(coin.filter(|it| it.input == *input).unwrap_or_else(|| bare_coin(*input)));
        }
        Built::new(plan, &coins, &books.keys).map(Rc::new)
    }

    pub fn add(&mut self, built: &Built) {
        self.0.extend(built.change.iter().map(|it| (it.input.key, (built.id(), it.clone()))));
    }

    pub fn coin(&self, key: &OneTimeKey) -> Option<&Coin> {
        self.0.get(key).map(|(_, coin)| coin)
    }
}

impl Books {
    pub(super) fn load_move(&mut self) -> Result<(), StoreError> {
        self.is_moved = self.store.get(HEAD, MOVED)?.is_some();
        Ok(())
    }

    pub(super) fn fold_move(&mut self) {
        self.store.save(HEAD, MOVED, &());
        self.is_moved = true;
    }

    fn approval_digest(&self, entry: &[u8]) -> Hash {
        hash("thistle/approval", &(self.network, entry))
    }

    /// The entry in which the record counts. It fails if that takes the seed, and the `keys` lack it.
    pub fn entry_of(&self, record: &Record, keys: &Keyring) -> Result<Vec<u8>, WalletError> {
        let entry = record.encode();
        if !record.asks_for_signatures() || !(self.is_moved || keys.is_desk()) {
            return Ok(entry);
        }
        let secret = keys.spending()?.secret_of(0, &approval_tweak(&keys.view));
        let signature = secret.sign(&self.approval_digest(&entry));
        Ok(Record::Approved { entry: List(entry), signature }.encode())
    }

    /// The only way from an entry to a record that is folded, or used while it is open. `None` if it is void.
    pub fn record_in(&self, entry: &[u8]) -> Result<Option<Record>, WalletError> {
        match Record::decode(entry)? {
            Record::Approved { entry: List(entry), signature } => {
                let view = &self.keys.view;
                let OneTimeKey(key) = view.receiver(0).key(&approval_tweak(view));
                let is_approved = key.verify(&self.approval_digest(&entry), &signature);
                is_approved.then(|| Record::decode(&entry)).transpose()
            }
            record if self.is_moved && record.asks_for_signatures() => Ok(None),
            record => Ok(Some(record)),
        }
    }

    /// Whether the plans would count as one `Signed`. Each comes with the lives of its ids.
    pub fn admits_all(&self, plans: &[(Plan, Vec<Life>)]) -> Result<bool, StoreError> {
        let (mut coins, mut ids, mut orders) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (plan, lives) in plans {
            let is_distinct = plan.inputs.iter().all(|input| coins.insert(input.key))
                && plan.ids().all(|id| ids.insert(id));
            if !is_distinct || lives.len() != plan.ids().count() || !self.admits(plan, lives)? {
                return Ok(false);
            }
            orders.extend(plan.orders.iter().cloned());
        }
        self.admits_together(&orders)
    }

    pub(super) fn fold_signed(&mut self, signed: Signed) -> Result<(), WalletError> {
        let mut plans = Vec::new();
        for intent in signed.intents() {
            let plan = self.plan_of(intent)?;
            let lives = intent.lives(&plan);
            plans.push((plan, lives));
        }
        if !self.admits_all(&plans)? {
            for ((plan, _), intent) in plans.iter().zip(signed.intents()) {
                self.note_unadmitted(plan, intent.transaction)?;
            }
            return Ok(());
        }
        self.events.push(Event::Unordered);
        let mut tree = Tree::default();
        for ((plan, _), (intent, signatures)) in plans.into_iter().zip(signed.0.0) {
            let own = self.submitted.remove(&intent.transaction).as_ref().and_then(Weak::upgrade);
            // Another desk may have logged the same transaction, with its own date or for other ids.
            let is_same =
                |it: &Rc<Built>| it.plan.unix_ms == plan.unix_ms && it.plan.ids().eq(plan.ids());
            let built = own.filter(is_same).map_or_else(|| tree.build(self, plan), Ok)?;
            if built.id() != intent.transaction {
                return Err(WalletError::NewerFormat);
            }
            let mut parents = BTreeSet::new();
            for (parent, coin) in built.plan.inputs.iter().filter_map(|it| tree.0.get(&it.key)) {
                // With the coin known, the child is no proof that its parent is final.
                self.bind_coin(&coin.input.key)?;
                self.add_coin(coin, false)?;
                parents.insert(*parent);
            }
            tree.add(&built);
            self.log_child(&built, &parents);
            self.keep_signatures(&built.id(), &Presigned { signatures, parents });
            self.commit(built, Author::Another)?;
        }
        Ok(())
    }

    fn log_child(&mut self, built: &Built, parents: &BTreeSet<TxId>) {
        if !parents.is_empty() {
            let coins = Vec::from_iter(built.plan.inputs.iter().map(|it| it.key));
            self.store.save(CHILDREN, &built.id().0.0, &(parents, coins));
        }
    }

    /// Lets later intents have the coins of a transaction that has ended unsent, beneath a burnt parent. Only its
    /// first end does, since such an intent may stand before the next.
    pub(super) fn fold_end_of_child(&mut self, id: &TxId) -> Result<(), StoreError> {
        let child = if self.is_moved { self.store.load(CHILDREN, &id.0.0)? } else { None };
        let Some((parents, coins)): Option<(BTreeSet<TxId>, Vec<OneTimeKey>)> = child else {
            return Ok(());
        };
        self.store.delete(CHILDREN, &id.0.0);
        for parent in &parents {
            if self.is_burn_logged(id)? && self.is_burn_logged(parent)? {
                coins.iter().for_each(|key| self.store.delete(USED_COINS, &key.0.0));
            }
        }
        Ok(())
    }
}
