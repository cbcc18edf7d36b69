//! Transactions whose plans are lost.
//!
//! A saved spend dropped its coin's slot, so a run that died before its next page left only the transaction.
//! That shows the change and the amounts, but not whom they paid.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use thistle_client::{Error, Reading};
use thistle_crypto::Hash;
use thistle_money::{Assembled, Delivery, Input, Lock, OneTimeKey, Transaction, TxId};
use thistle_protocol::{Reply, Request, ShortId};
use thistle_store::{StoreError, StoreExt, Table};

use super::page::Item;
use super::record::{Reader, Record};
use super::slots::{Intent, Lasting, Pointer, Shown, Unknown, Value};
use crate::books::{Books, Fate, IdState, Placed};
use crate::finality::has_moved_on;
use crate::history::{Cause, Direction, Posting};
use crate::payment::{Destination, Line};
use crate::{Receipt, Wallet, WalletError, log};

/// An old transaction to what the log has of it.
const KNOWN: Table = Table(95);
/// Those that paid somebody, of whom the log has nothing.
const LOST_PLANS: Table = Table(96);
/// The outputs whose payees the log has without a plan.
const RECALLED: Table = Table(97);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Known {
    is_saved: bool,
    /// An id that it paid, or a payee.
    is_explained: bool,
    has_plan: bool,
}

impl Books {
    fn known(&self, transaction: &TxId) -> Result<Known, StoreError> {
        Ok(self.store.load(KNOWN, &transaction.0.0)?.unwrap_or_default())
    }

    pub(super) fn has_logged_plan(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.known(transaction)?.has_plan)
    }

    pub(super) fn was_saved_unplanned(&self, transaction: &TxId) -> Result<bool, StoreError> {
        self.known(transaction).map(|known| known.is_saved && !known.has_plan)
    }

    pub(super) fn log_plan(&mut self, transaction: &TxId) {
        let known = Known { is_saved: true, is_explained: true, has_plan: true };
        self.store.save(KNOWN, &transaction.0.0, &known);
        self.store.delete(LOST_PLANS, &transaction.0.0);
    }

    pub(crate) fn explain(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        let known = Known { is_explained: true, ..self.known(transaction)? };
        self.store.save(KNOWN, &transaction.0.0, &known);
        self.store.delete(LOST_PLANS, &transaction.0.0);
        Ok(())
    }

    pub(super) fn log_lost_plan(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        if !self.known(transaction)?.is_explained {
            self.store.save(LOST_PLANS, &transaction.0.0, transaction);
        }
        Ok(())
    }

    pub(super) fn count_lost_plans(&self) -> Result<usize, StoreError> {
        Ok(self.count(LOST_PLANS, u64::MAX)? as usize)
    }

    pub(super) fn lost_plans(&self) -> Result<Vec<TxId>, StoreError> {
        Ok(self.range(LOST_PLANS, &[], usize::MAX)?.into_iter().map(|(_, it)| it).collect())
    }

    pub(super) fn waive_lost_plans(&mut self) -> Result<(), StoreError> {
        self.lost_plans()?.iter().try_for_each(|transaction| self.explain(transaction))
    }

    /// Takes in whom one output paid. With its `order`'s digest, that is the whole order.
    pub(super) fn take_recalled(
        &mut self,
        posting: Posting,
        order: Option<Hash>,
        place: u64,
        reader: Reader,
    ) -> Result<(), StoreError> {
        let (Cause::Sent { transaction, to, id }, output) = (&posting.cause, posting.output) else {
            return self.post(posting);
        };
        if let (Some(id), Some(order)) = (id, order) {
            self.log_paid(id, *transaction, order, output.amount, reader)?;
            let (transaction, outputs) = (*transaction, vec![output]);
            let receipt = Receipt { transaction, repeated: false, outputs, origins: Vec::new() };
            self.keep_receipt(id, order, receipt);
        }
        if reader == Reader::Fold
            && (id.is_some() || to.is_some())
            && self.store.get(RECALLED, &output.key.0.0)?.is_none()
        {
            self.store.save(RECALLED, &output.key.0.0, &());
            self.explain(transaction)?;
            if let (Some(id), Some((keys, _))) = (id, to) {
                let (to, memo) = (Destination::Wallet(*keys), posting.memo.clone());
                self.fold_old_rows(place, id, &[Line { to, amount: output.amount, memo }], false)?;
            }
        }
        let known = self.sequence_of(Direction::Out, &output.key)?;
        match known.map(|sequence| self.posting(sequence)).transpose()?.map(|it| it.cause) {
            Some(Cause::Sent { to: None, id: None, .. }) | None => self.post(posting),
            Some(_) => Ok(()),
        }
    }
}

impl Wallet {
    /// The intent behind a signature of `lead`, if this store has it, or members that lack the spend do.
    pub(super) async fn find_plan(
        &self,
        lead: OneTimeKey,
        transaction: TxId,
    ) -> Result<Option<Intent>, Unknown> {
        for draft in self.read(Books::drafts)? {
            if self.transaction_of(&draft)? == transaction {
                return Ok(Some(draft));
            }
        }
        let (client, mut members, mut values) = (self.client(), BTreeSet::new(), BTreeSet::new());
        let asked = client.ask_group(Request::Peek(lead.0), |member, reply| {
            if let Reply::Slot { slot, .. } = reply
                && members.insert(member.key)
            {
                values.extend(slot.accepted.map(|proposal| proposal.value));
            }
            (members.len() >= client.network().quorum().majority()).then_some(())
        });
        self.ask_about(lead.0, asked).await?;
        for value in values {
            if let Ok(Value::Intent(intent)) = self.0.keys.unseal(&lead.0, &value)
                && self.transaction_of(&intent)? == transaction
            {
                return Ok(Some(intent));
            }
        }
        Ok(None)
    }

    pub(super) async fn read_key(&self, key: OneTimeKey) -> Result<Reading, Unknown> {
        self.ask_about(key.0, self.client().read(key)).await
    }

    /// The transaction that its first coin has signed. `None` if a burn has left no trace of it.
    pub(super) async fn read_transaction(
        &self,
        lead: OneTimeKey,
        id: TxId,
    ) -> Result<Option<Assembled>, Unknown> {
        let spend = match self.read_key(lead).await? {
            Reading::Valid(spend) | Reading::Unsaved(spend) | Reading::Undecided(spend) => spend,
            Reading::Absent => return Err(WalletError::Unavailable.into()),
            Reading::Burnt { .. } => {
                match self.ask_about(lead.0, self.client().marked(lead, ShortId::of(id))).await? {
                    Some(marked) => marked.spend,
                    None => return Ok(None),
                }
            }
        };
        let assembled =
            spend.transaction().and_then(|it| it.clone().assemble(self.0.keys.network).ok());
        Ok(Some(assembled.filter(|it| it.id() == id).ok_or(WalletError::Unavailable)?))
    }

    /// Sees a signed transaction to its end, and logs that.
    pub(super) async fn end_signed(&self, assembled: &Assembled) -> Result<(), Unknown> {
        let transaction = assembled.transaction().clone();
        let saves =
            transaction.inputs.iter().map(|input| self.save_old_input(assembled, input.key));
        let is_burnt = try_join_all(saves).await?.contains(&false);
        Ok(self
            .enter_old(vec![Record::Spent { transaction, is_burnt, unix_ms: self.unix_ms() }])
            .await?)
    }

    /// False if the input's spend can never be saved.
    async fn save_old_input(
        &self,
        assembled: &Assembled,
        key: OneTimeKey,
    ) -> Result<bool, Unknown> {
        let (client, keys, id) = (self.client(), &self.0.keys, assembled.id());
        match self.read_key(key).await? {
            Reading::Valid(spend) => return Ok(spend.signed(keys.network).tx == id),
            Reading::Burnt { saved: Some(spend), .. } => {
                return Ok(spend.signed(keys.network).tx == id);
            }
            Reading::Burnt { saved: None, .. } => {
                return Ok(has_moved_on(&client, assembled).await?);
            }
            Reading::Unsaved(_) | Reading::Undecided(_) | Reading::Absent => {}
        }
        // No copy can have taken the coin for free while its slot says this. Otherwise the transaction is
        // other software's, or is in a part of the log that this copy has yet to read.
        let is_bound = match self.look_at(key.0).await? {
            Shown::Signature(signed) => signed == id,
            Shown::Slot { value: Some(Value::Pointer(pointer)), .. } => pointer.transaction == id,
            Shown::Slot { value: Some(Value::Intent(intent)), .. } => {
                self.transaction_of(&intent)? == id
            }
            Shown::Slot { .. } => false,
        };
        if !is_bound && !self.is_watch_only() {
            return Err(Unknown::Foreign);
        }
        let coin = self.read(|books| books.coin(&key))?.filter(|_| self.is_finishing());
        let (Some(coin), Some(spending)) = (coin, &keys.spending) else {
            return Err(WalletError::Unavailable.into());
        };
        let spend = spending.sign(assembled, &coin).map_err(|_| WalletError::NewerFormat)?;
        let write = async {
            match self.write_spend(&client, &spend).await {
                Ok(vouches) => {
                    // Whoever spends an output writes the settle, if this fails.
                    let _ = self.settle(&client, Lock { key, tx: id }, Some(vouches)).await;
                    Ok(true)
                }
                Err(Error::Burnt(_)) => has_moved_on(&client, assembled).await,
                Err(_) => Err(Error::Unavailable),
            }
        };
        self.ask_about(key.0, write).await
    }

    pub(super) fn take_spent(
        &self,
        transaction: Transaction,
        is_burnt: bool,
        unix_ms: u64,
        reader: Reader,
    ) -> Result<(), WalletError> {
        let assembled =
            transaction.assemble(self.0.keys.network).map_err(|_| WalletError::NewerFormat)?;
        let (id, inputs) = (assembled.id(), &assembled.transaction().inputs);
        let change = self.view_keys().own_coins(&assembled);
        let outputs = (0..).zip(assembled.transaction().outputs());
        let mut paid: Vec<Input> =
            outputs.map(|(at, it)| it.as_input(assembled.source(), at)).collect();
        paid.retain(|output| change.iter().all(|coin| coin.input.key != output.key));
        let has_plan = self.0.transfers.get(&id).is_some();
        self.write(|books| {
            // What follows is true even if the log has the coin already, since the spends show it.
            if reader == Reader::Fold && !books.is_coin_used(&inputs[0].key)? {
                inputs.iter().for_each(|input| books.log_use(&input.key));
                let known = Known { is_saved: !is_burnt, ..books.known(&id)? };
                books.store.save(KNOWN, &id.0.0, &known);
                if is_burnt {
                    books.log_burn(&id);
                } else if !paid.is_empty() {
                    books.log_lost_plan(&id)?;
                }
            }
            if has_plan || matches!(books.fate(&id)?, Some(Fate::Paid | Fate::Burnt)) {
                return Ok(());
            }
            books.set_fate(&id, if is_burnt { Fate::Burnt } else { Fate::Seen });
            if is_burnt {
                return inputs.iter().try_for_each(|input| books.record_lost(*input, unix_ms));
            }
            inputs.iter().try_for_each(|input| books.retire_coin(&input.key))?;
            change.iter().try_for_each(|coin| books.add_coin(coin, true).map(drop))?;
            for output in paid {
                if books.sequence_of(Direction::Out, &output.key)?.is_none() {
                    let cause = Cause::Sent { transaction: id, to: None, id: None };
                    books.post(Posting { unix_ms, output, memo: String::new(), cause })?;
                }
            }
            Ok(())
        })
    }

    /// The receipt of an id that an earlier release has paid with a plan that is lost, if the network shows
    /// all its spends saved. It has no origins, and does not say who was paid.
    pub async fn find_receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError> {
        let find = async {
            let Some((pointer, Some(assembled))) = self.read_old_payment(id).await? else {
                return Ok(None);
            };
            let (transaction, network) = (assembled.id(), self.0.keys.network);
            let reads = assembled.transaction().inputs.iter().map(|input| self.read_key(input.key));
            let is_saved = |it: &Reading| matches!(it, Reading::Valid(it) if it.signed(network).tx == transaction);
            let are_saved = try_join_all(reads).await?.iter().all(is_saved);
            let outputs = pointer.outputs(&assembled);
            Ok(are_saved.then_some(Receipt {
                transaction,
                repeated: true,
                outputs,
                origins: Vec::new(),
            }))
        };
        find.await.map_err(Unknown::error)
    }

    /// The pointer and the transaction of an id that is taken, and neither open nor paid in these books.
    async fn read_old_payment(
        &self,
        id: &str,
    ) -> Result<Option<(Pointer, Option<Assembled>)>, Unknown> {
        let IdState::Taken { transaction, .. } = self.read(|books| books.id_state(id))? else {
            return Ok(None);
        };
        if self.0.transfers.get(&transaction).is_some()
            || self.read(|it| Ok(it.import.is_needless))?
        {
            return Ok(None);
        }
        match self.look_at(self.0.keys.owner(&Lasting::Id(id))).await? {
            Shown::Slot { value: Some(Value::Pointer(pointer)), .. }
                if pointer.transaction == transaction =>
            {
                let assembled =
                    self.read_transaction(self.0.keys.lead_of(&pointer), transaction).await?;
                Ok(Some((pointer, assembled)))
            }
            _ => Ok(None),
        }
    }

    /// An id is taken for this order's terms by a transaction whose plan is lost. The id's slot and the order
    /// together have all that its receipt, history and proof need. One attempt to enter those, or its burn.
    pub(crate) async fn recall_old_payment(&self, placed: &Placed) -> Result<(), WalletError> {
        self.recall(placed).await.map_err(Unknown::error)
    }

    async fn recall(&self, Placed { order, unix_ms, .. }: &Placed) -> Result<(), Unknown> {
        let id = order.id.as_deref().expect("only an id is taken");
        let (pointer, assembled) =
            self.read_old_payment(id).await?.ok_or(WalletError::Unavailable)?;
        let transaction = pointer.transaction;
        let Some(assembled) = assembled else {
            return Ok(self.change(|books| books.set_fate(&transaction, Fate::Burnt))?);
        };
        let fate = || self.read(|books| books.fate(&transaction));
        if fate()?.is_none() {
            // One of its coins may still be in an inbox.
            self.learn_balance().await?;
        }
        if fate()?.is_none() {
            self.end_signed(&assembled).await?;
        }
        let (Some(Fate::Paid | Fate::Seen), Some((digest, indices))) = (fate()?, pointer.order)
        else {
            return Ok(());
        };
        let receipt = order.receipt(&assembled, &indices);
        let recall = |(line, output): (&Line, &Input)| {
            let to = match line.to {
                Destination::Wallet(keys) => {
                    Delivery::find_secret(&keys, &pointer.entropy, output, &line.memo)
                        .map(|it| (keys, it))
                }
                Destination::Key(_) => None,
            };
            let sole = (to.is_some() && order.lines.len() == 1).then_some(digest);
            let cause = Cause::Sent { transaction, to, id: order.id.clone() };
            let posting =
                Posting { unix_ms: *unix_ms, output: *output, memo: line.memo.clone(), cause };
            Item::Recalled(Box::new(posting), sole)
        };
        let items: Vec<_> = order.lines.iter().zip(&receipt.outputs).map(recall).collect();
        self.take_items(items.clone(), None, Reader::Preview)?;
        self.change(|books| {
            books.save_receipt(order, || receipt);
            books.log_later(log::Record::Old(Record::Facts(items)));
        })?;
        self.hurry_archive();
        Ok(())
    }
}
