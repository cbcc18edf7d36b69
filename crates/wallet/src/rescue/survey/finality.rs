//! Finding the transactions that are final, though the log or a stalled cell hides that.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use thistle_books::{Stage, WalletError};
use thistle_client::{SHORT_LINGER, Settled};
use thistle_money::{Assembled, Compact, Input, Lock, OneTimeKey, TxId};

use super::{READS_IN_FLIGHT, Survey, Trace};
use crate::context::{Result, Unsettled};
use crate::transfers::Transfer;

/// A signed transaction that the books lack. Only the spend of its first coin names the others.
pub(super) enum Stranger {
    /// That spend has been read, and its settles have not.
    New(Box<Assembled>),
    /// Only a later coin's has.
    NewWithoutLead(Lock),
    /// Its settle is not saved either, so any coin that has not signed may be one of its inputs.
    Nameless,
    /// Each input is known, or has a saved spend.
    Followed,
}

impl Survey<'_> {
    pub(super) fn has_rival(&self, transfer: &Transfer) -> bool {
        let id = transfer.built.id();
        let is_rival = |it| matches!(it, Some(&Trace::Signed(signed)) if signed != id);
        transfer.built.plan.inputs.iter().any(|it| is_rival(self.traces.get(&it.key)))
    }

    /// Whether each of its coins may have had a saved spend of it when it was read.
    pub(super) fn may_be_final(&self, transfer: &Transfer) -> bool {
        let is_unspent = |it: &Input| matches!(self.traces.get(&it.key), None | Some(Trace::None));
        !self.has_rival(transfer)
            && !self.unfinal.contains(&transfer.built.id())
            && !transfer.built.plan.inputs.iter().any(is_unspent)
    }

    /// Takes an open transaction for final if each settle is saved, or a stalled cell repeats it. Nodes ask no more of
    /// the parents of a spend. False if it found none.
    pub(super) async fn find_final(&mut self) -> Result<bool> {
        let (rescue, mut open) = (self.rescue, self.rescue.transfers.unsaved());
        open.retain(|it| self.may_be_final(it) && self.examined.insert(it.built.id()));
        let examine = async |transfer: Rc<Transfer>| {
            let locks = Vec::from_iter(transfer.built.assembled.locks());
            rescue.dispatcher.would_pass(&locks).await.then_some(transfer)
        };
        let found = stream::iter(open).map(examine).buffer_unordered(READS_IN_FLIGHT);
        let mut spent = Vec::new();
        for transfer in found.collect::<Vec<_>>().await.into_iter().flatten() {
            spent.extend(transfer.built.plan.inputs.iter().map(|it| it.key));
            rescue.write(|books| books.mark_saved(&transfer))?;
        }
        let has_found = !spent.is_empty();
        self.take_makers_for_final(spent).map(|()| has_found)
    }

    /// A saved spend of a coin proves the transaction that made it, which a stalled cell may hide. Rivals with one lead
    /// coin can have equal change, so one of the maker's own coins must have signed it too, and none another.
    pub(super) fn take_makers_for_final(&self, mut spent: Vec<OneTimeKey>) -> Result<()> {
        let mut makers = BTreeMap::new();
        for transfer in self.rescue.transfers.unsaved() {
            let signed = Trace::Signed(transfer.built.id());
            let has_signed = |it: &Input| self.traces.get(&it.key) == Some(&signed);
            if transfer.built.plan.inputs.iter().any(has_signed) && self.may_be_final(&transfer) {
                let change = transfer.built.change.iter();
                makers.extend(change.map(|it| (it.input.key, Rc::clone(&transfer))));
            }
        }
        while let Some(key) = spent.pop() {
            if let Some(maker) = makers.get(&key).filter(|it| !it.is_saved()) {
                spent.extend(maker.built.plan.inputs.iter().map(|it| it.key));
                self.rescue.write(|books| books.mark_saved(maker))?;
            }
        }
        Ok(())
    }

    /// The transaction that the coin has signed. It joins the strangers if the books lack it.
    pub(super) fn identify(&mut self, coin: Input, spend: &Compact) -> Result<TxId> {
        let (rescue, network) = (self.rescue, self.rescue.keys.network);
        let tx = spend.signed(network).tx;
        let is_lone = spend.transaction().is_some_and(|it| it.inputs.len() == 1);
        // A running wallet may have ended its own since the coins were listed.
        let is_own =
            rescue.transfers.get(&tx).is_some() || rescue.read(|it| it.fate(&tx))?.is_some();
        if !(is_own || is_lone && rescue.adopt_sweep(coin, self.to, tx)?) {
            rescue.enter_stage(Stage::Outdated)?;
            if let Some(whole) =
                spend.transaction().and_then(|it| it.clone().assemble(network).ok())
            {
                self.strangers.insert(tx, Stranger::New(Box::new(whole)));
            }
            self.strangers
                .entry(tx)
                .or_insert(Stranger::NewWithoutLead(Lock { key: coin.key, tx }));
        }
        Ok(tx)
    }

    pub(super) async fn follow_strangers(&mut self) -> Result<()> {
        for (id, stranger) in std::mem::take(&mut self.strangers) {
            let stranger = match stranger {
                Stranger::New(assembled) => {
                    self.follow(&assembled).await.map(|()| Stranger::Followed)?
                }
                Stranger::NewWithoutLead(lock) => self.judge_by_settle(lock).await,
                known => known,
            };
            self.strangers.insert(id, stranger);
        }
        Ok(())
    }

    pub(super) fn has_nameless_stranger(&self) -> bool {
        self.strangers.values().any(|it| matches!(it, Stranger::Nameless))
    }

    /// A payer settles only once all its spends are saved.
    async fn judge_by_settle(&mut self, lock: Lock) -> Stranger {
        match self.rescue.client().peek_at_settle(lock, SHORT_LINGER).await {
            Ok(Settled::Saved(_)) => return Stranger::Followed,
            Ok(Settled::Vouched | Settled::Unpaid) => _ = self.unfinal.insert(lock.tx),
            _ => {}
        }
        Stranger::Nameless
    }

    /// Takes the change of a transaction that the books lack, if that is final or only its settles are missing.
    async fn follow(&mut self, assembled: &Assembled) -> Result<()> {
        let (rescue, client) = (self.rescue, self.rescue.client());
        self.claimed.extend(assembled.transaction().inputs.iter().map(|input| input.key));
        let settle = async |lock: Lock| {
            let settle = rescue.settle(&client, lock, None);
            match rescue.unless_stalled(|| lock.address(), settle).await {
                Some(settled) => Some(settled.map(drop)),
                None => rescue.dispatcher.would_pass(&[lock]).await.then_some(Ok(())),
            }
        };
        let settles = join_all(assembled.locks().map(settle)).await;
        if settles.contains(&Some(Err(Unsettled::Unanswered))) {
            return Err(WalletError::Unavailable);
        } else if settles.contains(&Some(Err(Unsettled::Unpaid))) {
            self.unfinal.insert(assembled.id());
        } else if settles.iter().all(|it| *it == Some(Ok(()))) {
            rescue.write(|books| books.follow_for_rescue(assembled))?;
        }
        Ok(())
    }
}
