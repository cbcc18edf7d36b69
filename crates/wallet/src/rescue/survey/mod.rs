//! What the network says of each coin, and which open transactions may be finished.
//!
//! `finality` finds the transactions that are final, and `shares` says what that makes of each coin.

mod finality;
mod shares;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_client::{Peeked, Reading};
use thistle_money::{Input, OneTimeKey, PublicKeys, TxId};

use super::{Rescue, Risk};
use crate::context::Result;
use crate::transfers::Transfer;
pub(super) use shares::Share;

const READS_IN_FLIGHT: usize = 256;
/// A read that needs every member may wait out its time-out, and sends little meanwhile. The client paces them.
const WAITS_IN_FLIGHT: usize = 16_384;

/// What a coin's own group has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trace {
    None,
    Signed(TxId),
    Burnt,
    /// The group's cell is stalled.
    Hidden,
}

pub(super) struct Survey<'a> {
    rescue: &'a Rescue,
    to: PublicKeys,
    risk: Risk,
    traces: BTreeMap<OneTimeKey, Trace>,
    /// The transactions with a spend that is not saved. None of them was final when it was read.
    unfinal: BTreeSet<TxId>,
    /// The open transactions whose settles have been asked after.
    examined: BTreeSet<TxId>,
    /// The signed transactions that the books lack.
    strangers: BTreeMap<TxId, finality::Stranger>,
    /// All the inputs of the signed transactions that the books lack. Some may have yet to sign.
    claimed: BTreeSet<OneTimeKey>,
    /// The open transactions that this survey has tried to finish.
    tried: BTreeSet<TxId>,
    /// The coins that it has asked every member about, and whether all have denied a spend.
    denied: BTreeMap<OneTimeKey, bool>,
}

impl<'a> Survey<'a> {
    pub fn new(rescue: &'a Rescue, to: PublicKeys, risk: Risk) -> Self {
        let (traces, unfinal, examined, strangers, claimed, tried, denied) = Default::default();
        Self { rescue, to, risk, traces, unfinal, examined, strangers, claimed, tried, denied }
    }

    /// Reads every coin, and ends the open transactions that it may. Those that nothing has signed come last,
    /// since any change may show the store outdated. It fails if a group is silent and not listed, for that
    /// may hold a spend which names other coins.
    pub async fn run(&mut self) -> Result<()> {
        loop {
            if self.read_new_coins().await? || self.find_final().await? {
                continue;
            }
            let mut due = self.untried(true)?;
            if due.is_empty() && self.ask_every_member().await? {
                continue;
            } else if due.is_empty() && !self.rescue.is_outdated() {
                due = self.untried(false)?;
            }
            if due.is_empty() && !self.withdraw_proposals()? {
                return self.check_old_coins().await;
            }
            self.tried.extend(&due);
            self.rescue.finish_cleared(&due).await?;
        }
    }

    /// One store may finish an unsigned intent, and another sweep its coins. So before either, every member must
    /// deny a spend, and not just a majority. The same holds for a coin with no known intent, since the log may lack that.
    /// False if there were no coins to ask about.
    async fn ask_every_member(&mut self) -> Result<bool> {
        let rescue = self.rescue;
        let mut coins = BTreeMap::from_iter(rescue.coins()?.into_iter().map(|it| (it.key, it)));
        for transfer in rescue.transfers.unsaved() {
            if self.is_unsigned(&transfer) && !self.is_sweep(&transfer)? {
                coins.extend(transfer.built.plan.inputs.iter().map(|it| (it.key, *it)));
            }
        }
        coins.retain(|key, _| self.traces[key] == Trace::None && !self.denied.contains_key(key));
        let (client, has_new) = (rescue.client(), !coins.is_empty());
        let read = async |coin: Input| (coin, client.spend_at_any(coin.key).await);
        let readings =
            stream::iter(coins.into_values()).map(read).buffer_unordered(WAITS_IN_FLIGHT);
        for (coin, reading) in readings.collect::<Vec<_>>().await {
            self.denied.insert(coin.key, matches!(reading, Ok(None)));
            if let Ok(Some(spend)) = reading {
                let signed = self.identify(coin, &spend)?;
                self.unfinal.insert(signed);
                self.traces.insert(coin.key, Trace::Signed(signed));
            }
        }
        self.follow_strangers().await?;
        Ok(has_new)
    }

    /// An earlier release that had bound a coin to a payment would have left that in the coin's slot.
    async fn check_old_coins(&self) -> Result<()> {
        let (rescue, client, mut doubted) = (self.rescue, self.rescue.client(), Vec::new());
        for Input { key, .. } in rescue.coins()? {
            if self.traces[&key] == Trace::None && rescue.read(|books| books.is_doubted(&key))? {
                doubted.push(key);
            }
        }
        let look = async |key: OneTimeKey| match client.peek(key.0).await {
            Ok(Peeked::Empty { .. }) => rescue.write(|books| books.trust(&key)),
            _ => Ok(()),
        };
        stream::iter(doubted).map(look).buffer_unordered(READS_IN_FLIGHT).try_collect().await
    }

    fn is_sweep(&self, transfer: &Transfer) -> Result<bool> {
        self.rescue.read(|books| books.is_sweep(&transfer.built.id()))
    }

    /// Whether it is unsigned by the word of every member.
    fn is_denied(&self, transfer: &Transfer) -> bool {
        let is_heard = |it: &Input| {
            self.traces[&it.key] != Trace::None || self.denied.get(&it.key) == Some(&true)
        };
        self.is_unsigned(transfer) && transfer.built.plan.inputs.iter().all(is_heard)
    }

    /// Takes back the transactions that may have lost, and that nothing has signed. Each of a trip stands alone,
    /// since a trip that lost can share its merges with the winner. False if there were none.
    fn withdraw_proposals(&self) -> Result<bool> {
        let (rescue, mut has_withdrawn) = (self.rescue, false);
        for transfer in rescue.transfers.unsaved() {
            let mut is_unsent = self.is_denied(&transfer);
            for parent in transfer.parents() {
                is_unsent |= rescue.read(|books| books.is_withdrawn(parent))?;
            }
            if is_unsent && rescue.read(|books| books.is_only_proposed(&transfer.built.id()))? {
                rescue.write(|books| books.withdraw_for_rescue(&transfer.built))?;
                has_withdrawn = true;
            }
        }
        Ok(has_withdrawn)
    }

    /// Whether each transaction of its trip whose change it spends is final or burnt.
    fn follows_its_parents(&self, transfer: &Transfer) -> Result<bool> {
        let mut parents = transfer.parents();
        self.rescue
            .read(|books| parents.try_fold(true, |all, it| Ok(all && books.fate(it)?.is_some())))
    }

    /// Whether each of its coins has been seen to have signed nothing, or another transaction.
    fn is_unsigned(&self, transfer: &Transfer) -> bool {
        transfer.built.plan.inputs.iter().all(|it| match self.traces.get(&it.key) {
            Some(Trace::None) => true,
            Some(Trace::Signed(id)) => *id != transfer.built.id(),
            Some(Trace::Burnt | Trace::Hidden) | None => false,
        })
    }

    /// The open transactions whose coins have signed no other, and that are or are not `begun`. One that is not
    /// must be known to be decided, and to be unsigned.
    fn untried(&self, begun: bool) -> Result<Vec<TxId>> {
        let mut found = Vec::new();
        for transfer in self.rescue.transfers.all() {
            let (id, inputs) = (transfer.built.id(), &transfer.built.plan.inputs);
            let trace = |it: &Input| self.traces.get(&it.key).copied();
            let is_signed = |it| trace(it) == Some(Trace::Signed(id));
            let is_free =
                |it: &Input| trace(it) == Some(Trace::None) && !self.claimed.contains(&it.key);
            let is_safe =
                transfer.is_saved() || inputs.iter().all(|it| is_signed(it) || is_free(it));
            let is_begun =
                transfer.is_saved() || inputs.iter().any(is_signed) || self.is_sweep(&transfer)?;
            let is_due = is_begun
                || self.is_denied(&transfer)
                    && !self.rescue.read(|books| books.is_only_proposed(&id))?;
            let is_next = !self.tried.contains(&id)
                && (transfer.is_saved() || self.follows_its_parents(&transfer)?);
            if is_safe && is_due && is_next && is_begun == begun {
                found.push(id);
            }
        }
        Ok(found)
    }

    /// False if there were none.
    async fn read_new_coins(&mut self) -> Result<bool> {
        let rescue = self.rescue;
        let mut coins = BTreeMap::from_iter(rescue.coins()?.into_iter().map(|it| (it.key, it)));
        for transfer in rescue.transfers.unsaved() {
            coins.extend(transfer.built.plan.inputs.iter().map(|it| (it.key, *it)));
        }
        coins.retain(|key, _| !self.traces.contains_key(key));
        let (client, has_new) = (rescue.client(), !coins.is_empty());
        let read = async |coin: Input| {
            let reading = rescue.unless_stalled(|| coin.key.address(), client.read(coin.key));
            reading.await.transpose().map(|reading| (coin, reading))
        };
        let readings =
            stream::iter(coins.into_values()).map(read).buffer_unordered(READS_IN_FLIGHT);
        let mut saved = Vec::new();
        for (coin, reading) in readings.try_collect::<Vec<_>>().await? {
            if matches!(reading, Some(Reading::Valid(_))) {
                saved.push(coin.key);
            }
            let trace = match reading {
                None => Trace::Hidden,
                Some(Reading::Absent) => Trace::None,
                Some(Reading::Burnt { .. }) => Trace::Burnt,
                Some(Reading::Valid(it) | Reading::Undecided(it)) => {
                    Trace::Signed(self.identify(coin, &it)?)
                }
                Some(Reading::Unsaved(it)) => {
                    let signed = self.identify(coin, &it)?;
                    self.unfinal.insert(signed);
                    Trace::Signed(signed)
                }
            };
            self.traces.insert(coin.key, trace);
        }
        self.take_makers_for_final(saved)?;
        self.follow_strangers().await?;
        Ok(has_new)
    }
}
