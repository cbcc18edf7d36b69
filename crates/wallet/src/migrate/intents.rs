//! Whether an intent in old slots may have been signed.
//!
//! It was signed only once each of its slots was decided for it, and a decided slot always shows its value
//! or the signature. So one that some slot does not show was never signed. One that all show may have been,
//! or may be held by a single member, and show to one copy only. It counts unless the log has a record of one
//! of its coins or ids, which only a copy that saw it missing there can have written.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use thistle_crypto::PublicKey;
use thistle_money::{Coin, TxId};
use thistle_store::StoreError;

use super::record::{Reader, Record};
use super::slots::{Intent, Lasting, Pointer, Shown, Unknown, Value};
use crate::books::{Books, Fate};
use crate::order::Life;
use crate::plan::{Built, Plan};
use crate::transfer::Author;
use crate::{Wallet, WalletError};

/// What is known of an old intent. The log keeps this encoding.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Certainty {
    /// It was decided: a key has signed it, or a store says so.
    Decided,
    /// All its slots show it.
    Shown,
    /// It was never signed, and no slot has gone to anything else.
    Undecided,
}

/// What a slot's value leads to.
pub(super) enum Trace {
    /// Nothing that was signed.
    Dead,
    /// An intent that was signed, or may have been.
    Intent(Intent, Certainty),
    /// A signed transaction, whose first coin's slot is gone.
    Signed(Pointer),
}

impl Intent {
    pub fn record(self, certainty: Certainty) -> Record {
        Record::Intent { lives: self.lives(), plan: self.plan, coins: self.coins, certainty }
    }
}

impl Books {
    fn admits_old(
        &self,
        built: &Built,
        lives: &[Life],
        certainty: Certainty,
    ) -> Result<bool, StoreError> {
        for input in &built.plan.inputs {
            if self.is_coin_used(&input.key)?
                || (certainty != Certainty::Decided && self.is_coin_free(&input.key)?)
            {
                return Ok(false);
            }
        }
        match certainty {
            Certainty::Decided => Ok(true),
            // Nothing but what a look at its slots has shown may stop an intent that may be signed.
            Certainty::Shown => {
                let mut ids = built.plan.ids();
                ids.try_fold(true, |all, id| Ok(all && self.may_have_paid_with(id, built.id())?))
            }
            Certainty::Undecided => self.admits(&built.plan, lives),
        }
    }
}

impl Wallet {
    pub(super) fn transaction_of(&self, intent: &Intent) -> Result<TxId, WalletError> {
        Ok(Built::new(intent.plan.clone(), &intent.coins, &self.0.keys)?.id())
    }

    /// Looks at all its slots. `None` if one has gone to something else.
    pub(super) async fn judge(&self, intent: &Intent) -> Result<Option<Certainty>, Unknown> {
        let (looks, transaction) = (self.look_at_slots(intent).await, self.transaction_of(intent)?);
        if looks.iter().any(|it| matches!(it, Ok(Shown::Signature(id)) if *id == transaction)) {
            return Ok(Some(Certainty::Decided));
        }
        let (mut certainty, mut silence) = (Certainty::Shown, None);
        for (look, own) in looks.into_iter().zip(&intent.generations) {
            match look {
                Ok(Shown::Slot { generation, value, .. }) if generation <= *own => match value {
                    Some(value) if generation == *own && value.is_of(&intent.plan.entropy) => {}
                    Some(_) if generation == *own => return Ok(None),
                    _ => certainty = Certainty::Undecided,
                },
                Ok(_) => return Ok(None),
                Err(unknown) => silence = Some(unknown),
            }
        }
        match (silence, certainty) {
            (None, _) => Ok(Some(certainty)),
            // It was never signed, and the silent slot may have gone to a rival that was.
            (Some(_), Certainty::Undecided) => Ok(None),
            (Some(unknown), _) => Err(unknown),
        }
    }

    async fn look_at_slots(&self, intent: &Intent) -> Vec<Result<Shown, Unknown>> {
        let coins = intent.coins.iter().map(|coin| coin.input.key.0);
        let ids = intent.plan.ids().map(|id| self.0.keys.owner(&Lasting::Id(id)));
        join_all(coins.chain(ids).map(|owner: PublicKey| self.look_at(owner))).await
    }

    pub(super) async fn trace(&self, value: Value) -> Result<Trace, Unknown> {
        let intent = match value {
            Value::Void | Value::Refused { .. } | Value::Closed => return Ok(Trace::Dead),
            Value::Intent(intent) => intent,
            Value::Pointer(pointer) => {
                let lead = self.0.keys.lead_of(&pointer);
                match self.look_at(lead.0).await? {
                    Shown::Slot { value: Some(Value::Intent(intent)), .. }
                        if intent.plan.entropy == pointer.entropy =>
                    {
                        intent
                    }
                    Shown::Signature(id) if id == pointer.transaction => {
                        return Ok(match self.find_plan(lead, id).await? {
                            Some(intent) => Trace::Intent(intent, Certainty::Decided),
                            None => Trace::Signed(pointer),
                        });
                    }
                    _ => return Ok(Trace::Dead),
                }
            }
        };
        Ok(match self.judge(&intent).await? {
            None | Some(Certainty::Undecided) => Trace::Dead,
            Some(certainty) => Trace::Intent(intent, certainty),
        })
    }

    pub(super) fn take_intent(
        &self,
        plan: Plan,
        coins: &[Coin],
        lives: &[Life],
        certainty: Certainty,
        reader: Reader,
    ) -> Result<(), WalletError> {
        let built = self.build(plan)?;
        if reader == Reader::Preview {
            if certainty != Certainty::Decided {
                return Ok(());
            }
            self.write(|books| books.log_ids(&built))?;
        } else if self.read(|books| books.was_saved_unplanned(&built.id()))? {
            return self.take_sent(built.plan.clone(), u64::MAX, reader);
        } else if self.read(|books| books.admits_old(&built, lives, certainty))? {
            self.write(|books| {
                books.log_intent(&built);
                built.plan.orders.iter().try_for_each(|order| books.fold_paid_order(order))
            })?;
        } else if certainty == Certainty::Decided {
            // Other software may have burnt a coin since, which frees no id.
            return self.write(|books| books.log_ids(&built));
        } else {
            return Ok(());
        }
        // Such releases spent change before it was saved, so the books may not have these yet.
        self.write(|books| coins.iter().try_for_each(|it| books.add_coin(it, false).map(drop)))?;
        self.open_transfer(built, Author::EarlierRelease)
    }

    /// Takes in a plan whose spends are saved, and whose notes were posted or archived before that.
    pub(super) fn take_sent(
        &self,
        plan: Plan,
        place: u64,
        reader: Reader,
    ) -> Result<(), WalletError> {
        let built = self.build(plan)?;
        self.close_transfer(&built.id(), false)?;
        self.write(|books| {
            if books.fate(&built.id())? != Some(Fate::Paid) {
                books.record_sent(&built, true)?;
            }
            for (position, order) in built.plan.orders.iter().enumerate() {
                books.save_receipt(order, || built.receipt(position));
            }
            if reader == Reader::Preview {
                return books.log_ids(&built);
            }
            books.log_intent(&built);
            books.log_plan(&built.id());
            for order in &built.plan.orders {
                if let Some(id) = &order.id {
                    books.fold_old_rows(place, id, &order.lines, true)?;
                }
            }
            Ok(())
        })?;
        built.plan.inputs.iter().for_each(|input| self.0.pool.borrow_mut().forget(&input.key));
        Ok(())
    }
}
