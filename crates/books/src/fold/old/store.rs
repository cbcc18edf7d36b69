//! Stores of format 1 (releases 0.1.0 to 0.3.0) and 2 (0.4.0).
//!
//! The coins, the history, the orders and the cancels stay as they are. The whole upgrade is one write.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use borsh::BorshDeserialize;
use thistle_client::NoteId;
use thistle_crypto::PublicKey;
use thistle_money::{Coin, Note, Transaction};
use thistle_store::{Store, StoreError, StoreExt, Table};

use super::intents::Certainty;
use super::keepsakes::Keepsake;
use super::page::{Item, Letter};
use super::progress::Read;
use super::record::Record;
use crate::books::{Books, Fate, Totals, missing};
use crate::claim::Claim;
use crate::fold::tables::{
    ATTACHMENTS, HEAD, OBSOLETE, OLD_CHORES, OUTBOX, PARKED, PARKED_SINCE, PASSED_PLACES, REFUSED,
    REGISTER, SIGNING, WAITING_PAGES,
};
use crate::history::Cause;
use crate::keyring::Keyring;
use crate::log::Chore;
use crate::order::{Life, Refusal};
use crate::plan::{Built, Plan, bare_coin};
use crate::{Attachment, WalletError};

/// In [`PARKED_SINCE`], once a note has been left to the archive alone.
const HAS_SLEPT: &[u8] = b"has-slept";

#[derive(BorshDeserialize)]
struct OldTotals {
    owner: [u8; 32],
    unspent_units: u64,
    unspent_coins: u64,
    unsettled_units: u64,
    last_sequence: u64,
    next_page: u64,
    _chores: [u64; 3],
    fresh_addresses: u32,
    _cursors: [Vec<u8>; 2],
    restoring: bool,
    was_online: bool,
}

#[derive(BorshDeserialize)]
enum OldChore {
    Archive(Item),
    Clear { address_number: u32, note: NoteId },
}

#[derive(BorshDeserialize)]
enum Signing {
    Planned(Plan),
    Seen(Transaction),
}

impl OldTotals {
    fn load(store: &dyn Store) -> Result<Self, StoreError> {
        store.load(HEAD, b"totals")?.ok_or_else(|| missing("totals"))
    }
}

impl Totals {
    pub(crate) fn of_old_store(store: &dyn Store) -> Result<Self, StoreError> {
        let old = OldTotals::load(store)?;
        Ok(Self {
            owner: old.owner,
            unspent_units: old.unspent_units,
            unspent_coins: old.unspent_coins,
            unsettled_units: old.unsettled_units,
            last_sequence: old.last_sequence,
            fresh_addresses: old.fresh_addresses,
            restoring: old.restoring,
            was_online: old.was_online,
            ..Self::default()
        })
    }
}

impl Books {
    pub(crate) fn upgrade(&mut self, format: u32, keys: &Keyring) -> Result<(), WalletError> {
        let mut read = self.places_read(format)?;
        if self.upgrade_values(format)? {
            read = Read::default();
        }
        self.change_import(|import| import.read = read);
        if self.is_watch_only {
            self.index_own_invoices()?;
        }
        self.upgrade_claims()?;
        // Another copy may have spent any of them.
        self.all_coins()?.iter().try_for_each(|(_, key)| self.doubt(key))?;
        self.upgrade_chores(format)?;
        self.upgrade_transfers(keys)?;
        self.keep_history(format)?;
        OBSOLETE.into_iter().try_for_each(|table| self.drop_table(Table(table)))?;
        Ok(())
    }

    /// The places of whose pages the store has everything.
    fn places_read(&self, format: u32) -> Result<Read, StoreError> {
        let passed = self.range::<(u64, bool)>(PASSED_PLACES, &[], usize::MAX)?;
        let mut except: BTreeSet<u64> = passed.into_iter().map(|(_, (place, _))| place).collect();
        if format == 1 || self.store.get(PARKED_SINCE, HAS_SLEPT)?.is_some() {
            let waiting = self.range::<(u64, u64)>(WAITING_PAGES, &[], usize::MAX)?;
            except.extend(waiting.into_iter().map(|(_, (place, _))| place));
        }
        let end = OldTotals::load(&*self.store)?.next_page;
        Ok(Read { end, except, last_sequence: self.totals.last_sequence, is_due: true })
    }

    /// Lists the values that are shown. Returns whether it had to forget some: a watch-only store of format 1
    /// also kept those of pages that lost their places.
    fn upgrade_values(&mut self, format: u32) -> Result<bool, StoreError> {
        let is_unsure = self.is_watch_only && format == 1;
        let mut has_forgotten = false;
        for (name, value) in self.range::<Attachment>(ATTACHMENTS, &[], usize::MAX)? {
            if is_unsure && value.is_archived {
                self.store.delete(ATTACHMENTS, &name);
                has_forgotten = true;
            } else if value.is_archived || self.is_watch_only {
                self.show(&value);
            }
        }
        if self.is_watch_only {
            self.drop_table(REGISTER)?;
        }
        Ok(has_forgotten)
    }

    /// Format 1 filed each claim under its note's id. A claim with no date was archived by a release that kept
    /// no list of such pages, so it is logged again.
    fn upgrade_claims(&mut self) -> Result<(), StoreError> {
        self.store.delete(PARKED_SINCE, HAS_SLEPT);
        self.await_first_listing();
        for (name, mut claim) in self.range::<Claim>(PARKED, &[], usize::MAX)? {
            let since = self.store.load::<u64>(PARKED_SINCE, &name)?;
            self.store.delete(PARKED, &name);
            self.store.delete(PARKED_SINCE, &name);
            (claim.archived, claim.is_burnt) = (claim.archived && since.is_some(), false);
            self.store.save(PARKED, &claim.id().0, &claim);
            since.inspect(|since| self.store.save(PARKED_SINCE, &claim.id().0, since));
        }
        Ok(())
    }

    fn upgrade_chores(&mut self, format: u32) -> Result<(), StoreError> {
        for (_, chore) in self.range(OLD_CHORES, &[], usize::MAX)? {
            match chore {
                OldChore::Archive(item) => self.log_old_later(Record::Facts(vec![item])),
                OldChore::Clear { address_number, note } => {
                    self.add_chore(&Chore::Clear { address_number, note });
                }
            }
        }
        let letters: Vec<Letter> = if format == 1 {
            let plain = self.range::<(PublicKey, Box<Note>)>(OUTBOX, &[], usize::MAX)?.into_iter();
            plain.map(|(_, (inbox, note))| Letter { inbox: inbox.into(), note }).collect()
        } else {
            self.range(OUTBOX, &[], usize::MAX)?.into_iter().map(|(_, letter)| letter).collect()
        };
        // Each is on a page or among the chores, but that page may be hidden.
        for letter in letters {
            self.keep_letter(&letter)?;
            self.log_old_later(Record::Facts(vec![Item::Undelivered(letter)]));
        }
        for (id, (_, life)) in self.range::<(Refusal, Life)>(REFUSED, &[], usize::MAX)? {
            if life.is_closed() {
                let id = String::from_utf8_lossy(&id).into_owned();
                self.log_old_later(Record::Unpaid { id, life });
            }
        }
        Ok(())
    }

    /// Change now counts only once its transaction is saved.
    fn upgrade_transfers(&mut self, keys: &Keyring) -> Result<(), WalletError> {
        let mut plans = Vec::from_iter(self.drafts()?.into_iter().map(|draft| draft.plan));
        for (_, signing) in self.range(SIGNING, &[], usize::MAX)? {
            let change = match signing {
                Signing::Planned(plan) => {
                    plans.push(plan.clone());
                    self.upgrade_decided(plan, keys)?
                }
                Signing::Seen(transaction) => {
                    transaction.inputs.iter().try_for_each(|input| self.doubt(&input.key))?;
                    let assembled = transaction.assemble(keys.network);
                    keys.view.own_coins(&assembled.map_err(|_| WalletError::NewerFormat)?)
                }
            };
            change.iter().try_for_each(|coin| self.forget_unspent(&coin.input.key))?;
        }
        // Nobody has been told the outcome of those with no id, and once they end nothing else shows that.
        for order in plans.iter().flat_map(|plan| &plan.orders).filter(|it| it.id.is_none()) {
            let terms = order.terms();
            if self.minted_id(&terms)?.is_none() {
                self.keep_minted_id(&terms, "");
            }
        }
        Ok(())
    }

    /// Returns its change.
    fn upgrade_decided(&mut self, plan: Plan, keys: &Keyring) -> Result<Vec<Coin>, WalletError> {
        let mut coins = Vec::new();
        for input in &plan.inputs {
            coins.extend(self.coin(&input.key)?);
        }
        let bare = Vec::from_iter(plan.inputs.iter().copied().map(bare_coin));
        let built = Built::new(plan.clone(), &bare, keys)?;
        if self.fate(&built.id())?.is_some_and(|fate| fate != Fate::Seen) {
            return Ok(Vec::new());
        }
        self.keep_open(&built, true);
        self.log_ids(&built)?;
        let (lives, certainty) = (Vec::new(), Certainty::Decided);
        self.log_old_later(Record::Intent { plan, coins, lives, certainty });
        Ok(built.change)
    }

    /// Logs which plans are lost, and the payees that a store of format 1 recalled without archiving them.
    fn keep_history(&mut self, format: u32) -> Result<(), StoreError> {
        let mut lost = BTreeSet::new();
        self.visit_postings(self.totals.last_sequence, |books, posting| {
            let Cause::Sent { transaction, id, .. } = &posting.cause else { return Ok(()) };
            if books.fate(transaction)? != Some(Fate::Seen) {
                return Ok(());
            }
            if id.is_none() {
                lost.insert(*transaction);
            } else if format == 1 {
                let sole = books.keep_paid_id(id.as_deref(), &posting)?;
                books.log_old_later(Record::Facts(vec![Item::Recalled(Box::new(posting), sole)]));
            }
            Ok(())
        })?;
        if !lost.is_empty() {
            self.log_old_later(Record::Kept(lost.into_iter().map(Keepsake::LostPlan).collect()));
        }
        Ok(())
    }

    pub(super) fn drop_table(&mut self, table: Table) -> Result<(), StoreError> {
        let mut keys = Vec::new();
        self.store.scan(table, &[], &mut |key, _| {
            keys.push(key.to_vec());
            ControlFlow::Continue(())
        })?;
        keys.iter().for_each(|key| self.store.delete(table, key));
        Ok(())
    }
}
