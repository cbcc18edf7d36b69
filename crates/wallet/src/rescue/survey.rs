//! What the network says of each coin, and which coins that leaves free.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_books::{Stage, WalletError};
use thistle_client::Reading;
use thistle_money::{Amount, Assembled, Compact, Input, Lock, OneTimeKey, PublicKeys, TxId};

use super::{Rescue, RescueReport};
use crate::context::{Result, Unsettled};
use crate::transfers::Transfer;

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
    traces: BTreeMap<OneTimeKey, Trace>,
    /// All the inputs of the signed transactions that the books lack. Some may have yet to sign.
    claimed: BTreeSet<OneTimeKey>,
    /// The open transactions that this survey has tried to finish.
    tried: BTreeSet<TxId>,
    /// The coins that it has asked every member about, and whether all have denied a spend.
    denied: BTreeMap<OneTimeKey, bool>,
}

impl<'a> Survey<'a> {
    pub fn new(rescue: &'a Rescue, to: PublicKeys) -> Self {
        let (traces, claimed, tried, denied) = Default::default();
        Self { rescue, to, traces, claimed, tried, denied }
    }

    /// Reads every coin, and ends the open transactions that it may. Those that nothing has signed come last,
    /// since any change may show the store outdated. It fails if a group is silent and not listed, for that
    /// may hold a spend which names other coins.
    pub async fn run(&mut self) -> Result<()> {
        loop {
            if self.read_new_coins().await? {
                continue;
            }
            let mut due = self.untried(true)?;
            if due.is_empty() && self.ask_every_member().await? {
                continue;
            } else if due.is_empty() && !self.rescue.is_outdated() {
                due = self.untried(false)?;
            }
            if due.is_empty() && !self.withdraw_proposals()? {
                return Ok(());
            }
            self.tried.extend(&due);
            self.rescue.finish_cleared(&due).await?;
        }
    }

    /// One store may finish an unsigned intent, and another sweep its coins. So before either, every member must
    /// deny a spend, and not just a majority. A coin with no intent waits for them too, but only until the read times
    /// out, or one silent liar could withhold a whole wallet. False if there were no coins to ask about.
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
        let mut unknown = Vec::new();
        for (coin, reading) in readings.collect::<Vec<_>>().await {
            self.denied.insert(coin.key, matches!(reading, Ok(None)));
            if let Ok(Some(spend)) = reading {
                let signed = self.identify(coin, &spend, &mut unknown)?;
                self.traces.insert(coin.key, Trace::Signed(signed));
            }
        }
        for assembled in unknown {
            self.follow(&assembled).await?;
        }
        Ok(has_new)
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
            let is_next = !self.tried.contains(&id) && self.follows_its_parents(&transfer)?;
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
        let (mut unknown, mut saved) = (Vec::new(), Vec::new());
        for (coin, reading) in readings.try_collect::<Vec<_>>().await? {
            if matches!(reading, Some(Reading::Valid(_))) {
                saved.push(coin.key);
            }
            let trace = match reading {
                None => Trace::Hidden,
                Some(Reading::Absent) => Trace::None,
                Some(Reading::Burnt { .. }) => Trace::Burnt,
                Some(Reading::Valid(it) | Reading::Unsaved(it) | Reading::Undecided(it)) => {
                    Trace::Signed(self.identify(coin, &it, &mut unknown)?)
                }
            };
            self.traces.insert(coin.key, trace);
        }
        self.take_makers_for_final(saved)?;
        for assembled in unknown {
            self.follow(&assembled).await?;
        }
        Ok(has_new)
    }

    /// A saved spend of a coin proves the transaction that made it, which a stalled cell may hide. Rivals with one lead
    /// coin can have equal change, so one of the maker's own coins must have signed it too.
    fn take_makers_for_final(&self, mut spent: Vec<OneTimeKey>) -> Result<()> {
        let mut makers = BTreeMap::new();
        for transfer in self.rescue.transfers.unsaved() {
            let signed = Trace::Signed(transfer.built.id());
            if transfer.built.plan.inputs.iter().any(|it| self.traces.get(&it.key) == Some(&signed))
            {
                makers.extend(
                    transfer.built.change.iter().map(|it| (it.input.key, Rc::clone(&transfer))),
                );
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

    /// The ids of the open transactions that can never be finished, since a coin of theirs or of an ancestor's has signed another.
    pub fn overtaken_orders(&self) -> Vec<String> {
        let (mut open, mut overtaken) = (self.rescue.transfers.unsaved(), BTreeMap::new());
        loop {
            let is_overtaken = |transfer: &mut Rc<Transfer>| {
                let has_rival = |it: &Input| matches!(self.traces.get(&it.key), Some(Trace::Signed(id)) if *id != transfer.built.id());
                transfer.built.plan.inputs.iter().any(has_rival)
                    || transfer.parents().any(|it| overtaken.contains_key(it))
            };
            let found = Vec::from_iter(open.extract_if(.., is_overtaken));
            if found.is_empty() {
                let ids = overtaken.values().flat_map(|it: &Rc<Transfer>| it.built.plan.ids());
                return ids.map(str::to_owned).collect();
            }
            overtaken.extend(found.into_iter().map(|it| (it.built.id(), it)));
        }
    }

    /// The transaction that the coin has signed. It joins the `unknown` if the books lack it and the spend has it whole.
    fn identify(&self, coin: Input, spend: &Compact, unknown: &mut Vec<Assembled>) -> Result<TxId> {
        let (rescue, network) = (self.rescue, self.rescue.keys.network);
        let id = spend.signed(network).tx;
        let is_lone = spend.transaction().is_some_and(|it| it.inputs.len() == 1);
        // A running wallet may have ended its own since the coins were listed.
        let is_own =
            rescue.transfers.get(&id).is_some() || rescue.read(|it| it.fate(&id))?.is_some();
        if !(is_own || is_lone && rescue.adopt_sweep(coin, self.to, id)?) {
            rescue.enter_stage(Stage::Outdated)?;
            unknown.extend(spend.transaction().and_then(|it| it.clone().assemble(network).ok()));
        }
        Ok(id)
    }

    /// Takes the change of a transaction that the books lack, if that is final or only its settles are missing.
    async fn follow(&mut self, assembled: &Assembled) -> Result<()> {
        let (rescue, client) = (self.rescue, self.rescue.client());
        let inputs = &assembled.transaction().inputs;
        self.claimed.extend(inputs.iter().map(|input| input.key));
        let settles = assembled.locks().map(|lock| {
            rescue.unless_stalled(move || lock.address(), rescue.settle(&client, lock, None))
        });
        let settles = join_all(settles).await;
        if settles.contains(&Some(Err(Unsettled::Unanswered))) {
            return Err(WalletError::Unavailable);
        } else if !settles.iter().all(|it| matches!(it, Some(Ok(_)))) {
            return Ok(());
        }
        rescue.write(|books| books.follow_for_rescue(assembled))
    }

    /// The unspent coins that have signed nothing and can be spent now. Those that a stalled cell has paid come last.
    pub async fn free_coins(&self) -> Result<Vec<Input>> {
        let rescue = self.rescue;
        rescue.heed_stalls()?;
        let (mut free, mut broods) = (Vec::new(), BTreeMap::<TxId, (Vec<Lock>, Vec<Input>)>::new());
        for coin in rescue.coins()? {
            if self.traces.get(&coin.key) != Some(&Trace::None) || self.is_in_doubt(&coin)? {
                continue;
            } else if !self.is_frozen(&coin)? {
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

    fn is_frozen(&self, coin: &Input) -> Result<bool> {
        let is_hidden = self.traces.get(&coin.key) == Some(&Trace::Hidden);
        self.rescue.read(|books| Ok(is_hidden || books.is_frozen(&coin.key)))
    }

    fn is_in_doubt(&self, Input { key, .. }: &Input) -> Result<bool> {
        let has_signed = matches!(self.traces.get(key), Some(Trace::Signed(_) | Trace::Burnt));
        // An earlier release may have bound it to a payment.
        let is_old = self.rescue.read(|books| books.is_doubted(key))?;
        Ok(has_signed || is_old || self.claimed.contains(key))
    }

    /// A report with only the amounts that have not moved.
    pub fn what_is_left(&self) -> Result<RescueReport> {
        let mut left = RescueReport::default();
        let add = |Amount(sum): &mut Amount, coin: &Input| *sum = sum.saturating_add(coin.amount.0);
        for coin in &self.rescue.coins()? {
            match (self.is_frozen(coin)?, self.is_in_doubt(coin)?) {
                (true, _) => add(&mut left.frozen, coin),
                (false, true) => add(&mut left.withheld, coin),
                (false, false) => add(&mut left.unfinished, coin),
            }
        }
        let stalls = self.rescue.client().stalls();
        for transfer in self.rescue.transfers.all() {
            let share = match (
                transfer.is_stuck(&stalls),
                self.rescue.transfers.may_finish(&transfer.built.id()),
            ) {
                (true, _) => &mut left.frozen,
                (false, false) => &mut left.withheld,
                (false, true) => &mut left.unfinished,
            };
            self.unmoved_inputs(&transfer)?.iter().for_each(|coin| add(share, coin));
        }
        Ok(left)
    }

    /// A payment's inputs are gone once any transaction of theirs is final. A sweep has yet to tell the new wallet.
    fn unmoved_inputs(&self, transfer: &Transfer) -> Result<Vec<Input>> {
        let (rescue, mut inputs) = (self.rescue, Vec::new());
        let is_untold = transfer.is_saved() && self.is_sweep(transfer)?;
        for input in &transfer.built.plan.inputs {
            if is_untold || rescue.read(|books| books.has_input(transfer, &input.key))? {
                inputs.push(*input);
            }
        }
        Ok(inputs)
    }
}
