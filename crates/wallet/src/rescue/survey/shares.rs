//! What the survey makes of each coin. One function decides both what is swept, and how the rest is reported.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::{StreamExt, stream};
use thistle_money::{Amount, Input, Lock, TxId};

use super::{READS_IN_FLIGHT, Survey, Trace};
use crate::context::Result;
use crate::rescue::Risk;
use crate::transfers::Transfer;

/// Where a coin stands that has not moved. Of two that apply, the later counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rescue) enum Share {
    /// It has signed no transaction that is known, and to sweep it could still do harm.
    AtRisk,
    /// It has signed or may sign a transaction that is not final, and that this store cannot finish.
    Withheld,
    /// It is free, or in a transaction that is being finished.
    Unfinished,
    /// It has paid nothing, and a stalled cell keeps it from paying.
    Frozen,
    /// A stalled cell has its key, and the log knows of no transaction that it could have paid.
    Hidden,
    /// It may have paid.
    Unknown,
}

impl Survey<'_> {
    /// For a coin by itself, whatever its parents.
    fn share_of(&self, Input { key, .. }: &Input) -> Result<Share> {
        Ok(match self.traces.get(key) {
            // It has come since the survey.
            None => Share::Withheld,
            Some(Trace::Signed(id)) if self.unfinal.contains(id) => Share::Withheld,
            Some(Trace::Signed(_) | Trace::Burnt) => Share::Unknown,
            Some(Trace::Hidden) => Share::Hidden,
            Some(Trace::None) if self.claimed.contains(key) => Share::Withheld,
            Some(Trace::None) => {
                let is_safe = self.denied.get(key) == Some(&true)
                    && !self.has_nameless_stranger()
                    && !self.rescue.read(|books| books.is_doubted(key))?;
                if is_safe || self.risk == Risk::Accepted {
                    Share::Unfinished
                } else {
                    Share::AtRisk
                }
            }
        })
    }

    /// For an input of an open transaction.
    fn share_in(&self, transfer: &Transfer, coin: &Input) -> Result<Share> {
        let (rescue, id) = (self.rescue, transfer.built.id());
        let is_stuck = transfer.is_stuck(&rescue.client().stalls());
        let is_cleared = rescue.transfers.may_finish(&id);
        Ok(match self.traces.get(&coin.key) {
            _ if is_cleared && !is_stuck => Share::Unfinished,
            _ if self.may_be_final(transfer) => Share::Unknown,
            // The rival's own inputs say more, if the books have it.
            Some(Trace::Signed(rival)) if rescue.transfers.get(rival).is_some() && *rival != id => {
                Share::Withheld
            }
            Some(Trace::Signed(rival)) if *rival != id => self.share_of(coin)?,
            Some(Trace::Burnt | Trace::Hidden) => self.share_of(coin)?,
            _ if is_stuck => Share::Frozen,
            _ => Share::Withheld,
        })
    }

    /// The unspent coins that have signed nothing and can be spent now. Those that a stalled cell has paid come last.
    pub async fn free_coins(&self) -> Result<Vec<Input>> {
        let rescue = self.rescue;
        rescue.heed_stalls()?;
        let (mut free, mut broods) = (Vec::new(), BTreeMap::<TxId, (Vec<Lock>, Vec<Input>)>::new());
        for coin in rescue.coins()? {
            if self.share_of(&coin)? != Share::Unfinished {
                continue;
            } else if !rescue.read(|books| Ok(books.is_frozen(&coin.key)))? {
                free.push(coin);
            } else if let Some(movable) = rescue.read(|books| books.movable(&coin.key))?
                && let parents = movable.origin.locks(rescue.keys.network)
                && let Some(&Lock { tx, .. }) = parents.first()
            {
                broods.entry(tx).or_insert((parents, Vec::new())).1.push(coin);
            }
        }
        let thaw = async |(parents, coins): (Vec<Lock>, _)| {
            if rescue.dispatcher.would_pass(&parents).await { coins } else { Vec::new() }
        };
        let thawed = stream::iter(broods.into_values()).map(thaw).buffer_unordered(READS_IN_FLIGHT);
        Ok([free, thawed.concat().await].concat())
    }

    /// Each coin that has neither moved nor paid, once.
    pub fn what_is_left(&self) -> Result<impl Iterator<Item = (Amount, Share)>> {
        let (rescue, mut left) = (self.rescue, BTreeMap::new());
        let mut add = |coin: &Input, share: Share| {
            let (_, known) = left.entry(coin.key).or_insert((coin.amount, share));
            *known = share.max(*known);
        };
        for coin in &rescue.coins()? {
            let is_frozen = rescue.read(|books| Ok(books.is_frozen(&coin.key)))?;
            match self.share_of(coin)? {
                Share::Unfinished if is_frozen => add(coin, Share::Frozen),
                share => add(coin, share),
            }
        }
        for transfer in rescue.transfers.all() {
            // A payment's inputs are gone once any transaction of theirs is final. A sweep has yet to tell the new wallet.
            let is_untold = transfer.is_saved() && self.is_sweep(&transfer)?;
            for coin in &transfer.built.plan.inputs {
                if is_untold {
                    add(coin, Share::Unfinished);
                } else if rescue.read(|books| books.has_input(&transfer, &coin.key))? {
                    add(coin, self.share_in(&transfer, coin)?);
                }
            }
        }
        Ok(left.into_values())
    }

    /// The open transactions that can never be finished, since a coin of theirs or of an ancestor's has signed another.
    pub fn overtaken(&self) -> BTreeMap<TxId, Rc<Transfer>> {
        let (mut open, mut overtaken) = (self.rescue.transfers.unsaved(), BTreeMap::new());
        loop {
            let is_overtaken = |transfer: &mut Rc<Transfer>| {
                self.has_rival(transfer) || transfer.parents().any(|it| overtaken.contains_key(it))
            };
            let found = Vec::from_iter(open.extract_if(.., is_overtaken));
            if found.is_empty() {
                return overtaken;
            }
            overtaken.extend(found.into_iter().map(|it| (it.built.id(), it)));
        }
    }
}
