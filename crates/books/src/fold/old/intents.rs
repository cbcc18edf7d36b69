//! Which intents of earlier releases count.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::Coin;
use thistle_store::StoreError;

use super::record::{Reader, Record};
use super::slots::Intent;
use crate::WalletError;
use crate::books::{Author, Books, Fate};
use crate::event::Event;
use crate::order::Life;
use crate::plan::{Built, Plan};

/// What is known of an old intent. The log keeps this encoding.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Certainty {
    /// It was decided: a key has signed it, or a store says so.
    Decided,
    /// All its slots show it.
    Shown,
    /// It was never signed, and no slot has gone to anything else.
    Undecided,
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

    pub(super) fn take_intent(
        &mut self,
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
            self.log_ids(&built)?;
        } else if self.was_saved_unplanned(&built.id())? {
            return self.take_sent(built.plan.clone(), u64::MAX, reader);
        } else if self.admits_old(&built, lives, certainty)? {
            self.log_intent(&built);
            built.plan.orders.iter().try_for_each(|order| self.fold_paid_order(order))?;
        } else if certainty == Certainty::Decided {
            // Other software may have burnt a coin since, which frees no id.
            return Ok(self.log_ids(&built)?);
        } else {
            return Ok(());
        }
        // Such releases spent change before it was saved, so the books may not have these yet.
        coins.iter().try_for_each(|it| self.add_coin(it, false).map(drop))?;
        Ok(self.open_transfer(built, Author::EarlierRelease)?)
    }

    /// Takes in a plan whose spends are saved, and whose notes were posted or archived before that.
    pub(super) fn take_sent(
        &mut self,
        plan: Plan,
        place: u64,
        reader: Reader,
    ) -> Result<(), WalletError> {
        let built = self.build(plan)?;
        self.close_transfer(&built.id(), false)?;
        if self.fate(&built.id())? != Some(Fate::Paid) {
            self.record_sent(&built, true)?;
        }
        for (position, order) in built.plan.orders.iter().enumerate() {
            self.save_receipt(order, || built.receipt(position));
        }
        self.events.extend(built.plan.inputs.iter().map(|input| Event::Bound(input.key)));
        if reader == Reader::Preview {
            return Ok(self.log_ids(&built)?);
        }
        self.log_intent(&built);
        self.log_plan(&built.id());
        for order in &built.plan.orders {
            if let Some(id) = &order.id {
                self.fold_old_rows(place, id, &order.lines, true)?;
            }
        }
        Ok(())
    }
}
