//! Transactions whose plans are lost.
//!
//! A saved spend dropped its coin's slot, so a run that died before its next page left only the transaction.
//! That shows the change and the amounts, but not whom they paid.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use thistle_books::log::Plain;
use thistle_books::old::{Intent, Item, Lasting, Pointer, Record, Value};
use thistle_books::{
    Books, Cause, Destination, Fate, IdState, Line, Placed, Posting, Receipt, WalletError,
};
use thistle_client::{Error, Reading};
use thistle_money::{Assembled, Delivery, Input, Lock, OneTimeKey, TxId};
use thistle_protocol::{Reply, Request, ShortId};

use super::Old;
use super::slots::{Shown, Unknown};
use crate::context::{Result, has_moved_on};

impl Old {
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
            if let Ok(Value::Intent(intent)) = self.keys.unseal(&lead.0, &value)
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
            spend.transaction().and_then(|it| it.clone().assemble(self.keys.network).ok());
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
        let (client, keys, id) = (self.client(), &self.keys, assembled.id());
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
        let coin = self.read(|books| books.coin(&key))?.filter(|_| self.transfers.is_finishing());
        let (Some(coin), Some(spending)) = (coin, keys.spending().ok()) else {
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

    pub async fn find_receipt(&self, id: &str) -> Result<Option<Receipt>> {
        let find = async {
            let Some((pointer, Some(assembled))) = self.read_old_payment(id).await? else {
                return Ok(None);
            };
            let (transaction, network) = (assembled.id(), self.keys.network);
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
        if self.transfers.get(&transaction).is_some()
            || self.read(|it| Ok(it.import().is_needless))?
        {
            return Ok(None);
        }
        match self.look_at(self.keys.owner(&Lasting::Id(id))).await? {
            Shown::Slot { value: Some(Value::Pointer(pointer)), .. }
                if pointer.transaction == transaction =>
            {
                let assembled =
                    self.read_transaction(self.keys.lead_of(&pointer), transaction).await?;
                Ok(Some((pointer, assembled)))
            }
            _ => Ok(None),
        }
    }

    /// An id is taken for this order's terms by a transaction whose plan is lost. The id's slot and the order
    /// together have all that its receipt, history and proof need. One attempt to enter those, or its burn.
    pub async fn recall_old_payment(&self, placed: &Placed) -> Result<()> {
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
            self.above()?.look_for_funds(false).await?;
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
        self.preview_old(Record::Facts(items.clone()))?;
        self.change(|books| {
            books.save_receipt(order, || receipt);
            books.log_later(Plain::Old(Record::Facts(items)));
        })?;
        self.hurry_archive();
        Ok(())
    }
}
