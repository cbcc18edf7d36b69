//! What a wallet has.

use thistle_books::{Cause, Plan};
use thistle_money::Amount;

use super::Dispatcher;
use super::pool::SILENT_AFTER;
use crate::context::Result;

/// What a wallet has, by a sync or a [look](crate::Wallet::checked_balance) that began after the question. Only final money is spendable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// Final money that no payment is using. Merging coins does not change it.
    pub spendable: Amount,
    /// Change on its way back, and all the coins of a payment that the log may yet refuse. Also payments that
    /// were made to a key in a stalled cell, and in a watch-only wallet, uncollected ones of earlier releases.
    pub pending: Amount,
    /// Coins whose key or a parent is in a stalled cell. They are spendable again if it reopens, and the
    /// latter also once a sync has moved them.
    pub frozen: Amount,
    /// A stalled cell holds an inbox, a key that a note pays, or records of an earlier release, and may hide
    /// payments from before it stalled. No sync makes the balance `complete` until it reopens.
    pub has_stalled_records: bool,
    /// Whether this copy is up to date. If not, the amounts may be too high or too low.
    pub complete: bool,
    /// `None` unless a [recent balance](crate::Wallet::recent_balance) has had too many coins to ask after them. It
    /// then misses what other software with the keys has spent since this date, or of payments that came in since.
    pub coins_checked_unix_ms: Option<u64>,
}

/// What a copy has counted so far. It has no `complete`, since payments in and out may have been made since its last
/// look, and the wallet may never have had these amounts. The fields are those of [`Balance`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastBalance {
    /// See [`Balance::spendable`].
    pub spendable: Amount,
    /// See [`Balance::pending`].
    pub pending: Amount,
    /// See [`Balance::frozen`].
    pub frozen: Amount,
    /// See [`Balance::has_stalled_records`].
    pub has_stalled_records: bool,
}

/// Nothing has checked it, so it is incomplete.
impl From<LastBalance> for Balance {
    fn from(LastBalance { spendable, pending, frozen, has_stalled_records }: LastBalance) -> Self {
        let (complete, coins_checked_unix_ms) = (false, None);
        Self { spendable, pending, frozen, has_stalled_records, complete, coins_checked_unix_ms }
    }
}

impl Dispatcher {
    pub fn balance(&self) -> LastBalance {
        let Shares { at_hand, merging, returning, proposed, frozen } = self.shares();
        let income = self.books.borrow().totals.unsettled_units;
        LastBalance {
            spendable: Amount(at_hand.saturating_add(merging)),
            pending: Amount(returning.saturating_add(proposed).saturating_add(income)),
            frozen: Amount(frozen),
            has_stalled_records: self.receiving.hides_records(),
        }
    }

    /// The same, without the payments that have come in since the entry `last`, and that the log lacks.
    pub fn balance_without_news(&self, last: u64) -> Result<LastBalance> {
        let mut balance = self.balance();
        self.read(|books| {
            for (_, posting) in books.postings(last, usize::MAX)? {
                let key = &posting.output.key;
                let is_spent = books.knows_coin(key)? && books.unspent(key)?.is_none();
                let is_income = matches!(posting.cause, Cause::Received { .. });
                if is_income && !is_spent && !books.is_income_logged(key)? {
                    let LastBalance { frozen, spendable, .. } = &mut balance;
                    let Amount(share) = if books.is_frozen(key) { frozen } else { spendable };
                    *share = share.saturating_sub(posting.output.amount.0);
                }
            }
            Ok(balance)
        })
    }

    pub fn funds(&self) -> Amount {
        Amount(self.shares().funds())
    }

    pub async fn await_change(&self, needed: Amount) -> Result<Amount> {
        let lacking = || needed.min(self.funds()).0.saturating_sub(self.shares().at_hand);
        self.wait_while_progressing([&self.signal, &self.written], || Ok(lacking()))
            .await
            .map(|()| Amount(self.shares().at_hand))
    }

    pub(super) fn shares(&self) -> Shares {
        let (books, pool) = (self.books.borrow(), self.pool.borrow());
        let frozen = books.frost.coins.iter().filter(|(key, _)| !pool.is_held(key));
        let frozen = frozen.fold(0, |total: u64, (_, units)| total.saturating_add(*units));
        let at_hand = books.totals.unspent_units.saturating_sub(frozen);
        let mut shares = Shares { at_hand, merging: 0, returning: 0, proposed: 0, frozen };
        for proposal in pool.proposals() {
            let plan = &proposal.built.plan;
            let held: u64 = plan.inputs.iter().map(|input| input.amount.0).sum();
            shares.at_hand = shares.at_hand.saturating_sub(held);
            shares.expect(plan, plan.change_units());
            shares.proposed = shares.proposed.saturating_add(held - plan.change_units());
        }
        for transfer in self.transfers.unsaved() {
            let change = transfer.change_to_come(&books);
            match transfer.is_stuck(&books.frost.stalls) {
                true => shares.frozen += change,
                false => shares.expect(&transfer.built.plan, change),
            }
        }
        shares
    }

    /// How many coins of change are on their way back, and their units.
    pub(super) fn expected_change(&self) -> (usize, u64) {
        let (pool, stalls) = (self.pool.borrow(), self.client().stalls());
        let mut unsaved = self.transfers.unsaved();
        unsaved.retain(|it| !it.is_stuck(&stalls) && self.since(it.opened_at) < SILENT_AFTER);
        let all = pool.proposals().map(|it| &it.built).chain(unsaved.iter().map(|it| &it.built));
        all.fold((0, 0), |(coins, units), it| {
            (coins + it.change.len(), units.saturating_add(it.plan.change_units()))
        })
    }
}

/// Where the wallet's own money is, in units.
pub(crate) struct Shares {
    at_hand: u64,
    merging: u64,
    returning: u64,
    /// What undecided intents would pay. They may not count, and give it back.
    pub proposed: u64,
    pub frozen: u64,
}

impl Shares {
    pub fn funds(&self) -> u64 {
        self.at_hand.saturating_add(self.merging).saturating_add(self.returning)
    }

    fn expect(&mut self, plan: &Plan, change: u64) {
        let share = if plan.orders.is_empty() { &mut self.merging } else { &mut self.returning };
        *share = share.saturating_add(change);
    }
}
