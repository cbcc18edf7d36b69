//! Accounting for all that the wallet had. What the survey cannot place is unknown, and never nothing.

use std::collections::BTreeMap;

use thistle_books::payout::Batch;
use thistle_books::{Books, Destination, Kind};
use thistle_money::{Amount, Note, WalletAddress};
use thistle_payout_rules::Name;

use super::survey::{Share, Survey};
use super::{Rescue, sweep};
use crate::context::Result;

const ENTRIES_PER_READ: usize = 4096;

/// Where the wallet's money is. Its first six amounts add up to all that this store knows the wallet to have received,
/// or to more if some is [`unknown`](Self::unknown).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RescueReport {
    /// What all the rescues in this store have paid to new wallets.
    pub moved: Amount,
    /// What the wallet's final payments have paid, before the rescue or in it.
    pub paid: Amount,
    /// Coins that are on their way to the new wallet, or in a payment that was begun before. A repeat goes on with them.
    pub unfinished: Amount,
    /// Coins that a stalled cell holds, or whose parents it does. A repeat moves them if it reopens.
    pub frozen: Amount,
    /// Coins that have paid nothing, but may have signed a transaction. To move them could burn them.
    pub withheld: Amount,
    /// Coins that may have been spent, as far as the network shows. At most this much of them is left.
    pub unknown: Amount,
    /// The part of `withheld` that [`Risk::Accepted`](super::Risk::Accepted) would move.
    pub at_risk: Amount,
    /// Announced payments that may be final, and that could not be checked.
    pub unknown_notes: u64,
    /// A stalled cell holds an inbox, or hides a payment in some other way.
    pub has_stalled_records: bool,
    /// The store began from the seed alone, could not read the log at any home, or has met payments or entries that
    /// its log lacks. So coins may be missing from all these amounts.
    pub lacks_records: bool,
    /// The ids of the payments that have not ended. Each is final or may become so, and a repeat goes on with it.
    pub open_orders: Vec<String>,
    /// The payees who are paid, and whose inboxes have not taken their notes. A repeat tries again.
    pub untold: Vec<Untold>,
    /// The ids of the orders that were waiting here, only proposed or overtaken, and that this store will never pay.
    pub dropped_orders: Vec<String>,
    /// Those ids come here instead while a payment by another copy could be hidden.
    pub unknown_orders: Vec<String>,
    /// The payouts with rows that this store will never pay. Their other rows are paid, or open.
    pub dropped_payouts: Vec<UnpaidPayout>,
    /// They too come here instead while a payment could be hidden.
    pub unknown_payouts: Vec<UnpaidPayout>,
}

/// A payee who does not know of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Untold {
    /// The payment's id, or its payout's.
    pub id: Option<String>,
    /// The payee.
    pub to: WalletAddress,
    /// What they were paid.
    pub amount: Amount,
    /// They can import it.
    pub note: Note,
}

/// A payout that a rescue has cut short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnpaidPayout {
    /// Its id.
    pub id: String,
    /// How many of its rows this store will never pay.
    pub rows: usize,
}

impl RescueReport {
    /// Whether nothing is left or could be hidden, and every payee has been told.
    pub fn is_whole(&self) -> bool {
        self.frozen == Amount::ZERO && !self.is_under_way() && !self.may_hide_payments()
    }

    /// Whether a payment or a sweep has yet to end.
    pub fn is_under_way(&self) -> bool {
        self.unfinished > Amount::ZERO || !self.open_orders.is_empty() || !self.untold.is_empty()
    }

    /// Whether a coin that this store does not know, or cannot read, may have paid something.
    fn may_hide_payments(&self) -> bool {
        [self.withheld, self.unknown] != [Amount::ZERO; 2]
            || self.unknown_notes > 0
            || self.has_stalled_records
            || self.lacks_records
    }
}

impl Rescue {
    pub(super) fn report(&self, survey: &Survey<'_>, has_log: bool) -> Result<RescueReport> {
        self.heed_stalls()?;
        let mut report = RescueReport {
            moved: self.read(Books::swept)?,
            paid: self.paid()?,
            unknown_notes: self.receiving.count_unknown(),
            has_stalled_records: self.receiving.hides_records(),
            lacks_records: !has_log
                || self.is_behind_marker()
                || self.is_outdated()
                || self.is_restoring(),
            untold: self.untold()?,
            ..RescueReport::default()
        };
        let mut has_hidden_coin = false;
        for (Amount(units), share) in survey.what_is_left()? {
            let add = |Amount(sum): &mut Amount| *sum = sum.saturating_add(units);
            has_hidden_coin |= share == Share::Hidden;
            match share {
                Share::Unfinished => add(&mut report.unfinished),
                Share::Hidden if report.lacks_records => add(&mut report.unknown),
                Share::Frozen | Share::Hidden => add(&mut report.frozen),
                Share::Withheld => add(&mut report.withheld),
                Share::AtRisk => _ = [&mut report.withheld, &mut report.at_risk].map(add),
                Share::Unknown => add(&mut report.unknown),
            }
        }
        let overtaken = survey.overtaken();
        for transfer in self.transfers.all() {
            if !overtaken.contains_key(&transfer.built.id()) {
                let is_done = transfer.done().clone();
                let open = transfer.built.plan.orders.iter().zip(is_done).filter(|(_, it)| !it);
                for id in open.filter_map(|(order, _)| order.id.as_deref()) {
                    report.open_orders.push(self.name_of(id)?);
                }
            }
        }
        report.open_orders.sort();
        report.open_orders.dedup();

        let mut unpaid = self.read(Books::dropped_for_rescue)?;
        unpaid.extend(overtaken.values().flat_map(|it| it.built.plan.ids()).map(str::to_owned));
        let payouts = self.take_payouts(&mut unpaid)?;
        match has_hidden_coin || report.may_hide_payments() {
            true => (report.unknown_orders, report.unknown_payouts) = (unpaid, payouts),
            false => (report.dropped_orders, report.dropped_payouts) = (unpaid, payouts),
        }
        Ok(report)
    }

    fn paid(&self) -> Result<Amount> {
        let (Amount(mut units), mut after) = (self.read(Books::paid_by_followed)?, 0);
        loop {
            let entries = self.entries(after, self.entries_made(), ENTRIES_PER_READ)?;
            let Some(last) = entries.last() else { return Ok(Amount(units)) };
            after = last.sequence;
            for entry in &entries {
                if let Kind::Sent { transaction, .. } = &entry.kind
                    && !(entry.memo == sweep::MEMO && self.read(|it| it.is_sweep(transaction))?)
                {
                    units = units.saturating_add(entry.amount.0);
                }
            }
        }
    }

    /// A sweep is not among them: its coin counts as unfinished.
    fn untold(&self) -> Result<Vec<Untold>> {
        let mut untold = Vec::new();
        for transfer in self.transfers.all() {
            if !transfer.is_saved() || self.read(|books| books.is_sweep(&transfer.built.id()))? {
                continue;
            }
            let told = self.transfers.told_lines(&transfer)?;
            for ((position, at), _, note, _) in transfer.built.notes() {
                let order = &transfer.built.plan.orders[position];
                if let Destination::Wallet(keys) = order.lines[at].to
                    && !(told[position][at] || transfer.done()[position])
                {
                    let id = order.id.as_deref().map(|id| self.name_of(id)).transpose()?;
                    let (to, amount) = (keys.address(self.keys.network), order.lines[at].amount);
                    untold.push(Untold { id, to, amount, note: note.clone() });
                }
            }
        }
        Ok(untold)
    }

    /// The payout, and how many of its rows, if the id is that of a batch.
    fn batch_of(&self, id: &str) -> Result<Option<(Name, usize)>> {
        let Some(batch) = Batch::of(id) else { return Ok(None) };
        let payout = self.read(|books| books.standing_by_key(&batch.payout))?;
        Ok(payout.map(|it| (it.name, batch.items.len())))
    }

    /// The id by which its owner knows a payment.
    fn name_of(&self, id: &str) -> Result<String> {
        Ok(self.batch_of(id)?.map_or(id.to_owned(), |(name, _)| name.as_str().to_owned()))
    }

    /// The rows that no payment has, and those of the batches among the `unpaid` ids, which it takes out.
    fn take_payouts(&self, unpaid: &mut Vec<String>) -> Result<Vec<UnpaidPayout>> {
        let mut rows = BTreeMap::<String, usize>::new();
        let mut add =
            |name: Name, count| *rows.entry(name.as_str().to_owned()).or_default() += count;
        self.payouts.payouts()?.into_iter().for_each(|it| add(it.name, it.unpaid));
        for id in std::mem::take(unpaid) {
            match self.batch_of(&id)? {
                // The rows of one that only waits are counted already.
                Some(_) if !self.is_id_taken(&id)? => {}
                Some((name, count)) => add(name, count),
                None => unpaid.push(id),
            }
        }
        let unpaid = rows.into_iter().filter(|(_, rows)| *rows > 0);
        Ok(unpaid.map(|(id, rows)| UnpaidPayout { id, rows }).collect())
    }
}
