//! Agreeing with every other copy of the wallet on what a coin, or an id, is used for.
//!
//! An intent is signed only when each of its slots is decided for it. It is dead once one is decided
//! otherwise or has moved on, and only a slot whose decided value is dead moves to its next
//! generation. So no two signed intents ever share a slot.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use thistle_client::{Ballot, Client, Decision, Prepared};
use thistle_crypto::SecretKey;
use thistle_money::{Coin, OneTimeKey};
use thistle_protocol::{Reply, Request};

use crate::intent::{Built, Intent, Pointer, SlotValue, Transfer, indices_of};
use crate::keyring::Lasting;
use crate::order::Generation;
use crate::pool::Opening;
use crate::pursuits::Finding;
use crate::{Wallet, WalletError};

/// What a slot turned out to be.
pub(crate) enum Found {
    Free(Opening),
    /// It is decided for an intent that is being signed, and that is now in our books.
    Used(Option<Pointer>),
    /// Its key has signed.
    Spent,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Every slot was seen decided for this very intent.
    Decided,
    /// Some input has signed its transaction, so it was decided.
    Signed,
    Dead,
    /// Dead, since one of its coins' slots went to another value or has moved on.
    CoinTaken,
}

impl Verdict {
    pub fn is_dead(self) -> bool {
        matches!(self, Self::Dead | Self::CoinTaken)
    }
}

impl Wallet {
    /// Prepares the slot, after finishing or outliving whatever was left in it.
    /// All generations before this one must be known to be dead.
    pub(crate) async fn open_slot(
        &self,
        owner: &SecretKey,
        mut generation: u32,
    ) -> Result<Found, WalletError> {
        loop {
            let prepare = async |client: Client| Ok(client.prepare(owner, generation).await?);
            let decision = match self.persist(prepare).await? {
                Prepared::Free(ballot) => return Ok(Found::Free(Opening { generation, ballot })),
                Prepared::Taken { ballot, value } => {
                    self.decide(owner, generation, Some(ballot), &value).await?
                }
                Prepared::Moved { generation } => Decision::Moved { generation },
                Prepared::Spent(_) => return Ok(Found::Spent),
            };
            match decision {
                Decision::Decided(value) => {
                    let value = self.0.keys.unseal(&owner.public(), &value)?;
                    let (pointer, next) = match &value {
                        SlotValue::Pointer(pointer) => (Some(pointer.clone()), generation + 1),
                        SlotValue::Refused { .. } => (None, Generation(generation).next_life().0),
                        SlotValue::Closed => (None, Generation::CLOSED.0),
                        SlotValue::Void | SlotValue::Intent(_) => (None, generation + 1),
                    };
                    if !self.pursue(value).await?.is_dead() {
                        return Ok(Found::Used(pointer));
                    }
                    generation = next;
                }
                Decision::Moved { generation: later } => generation = later,
                Decision::Spent(_) => return Ok(Found::Spent),
            }
        }
    }

    pub(crate) async fn decide(
        &self,
        owner: &SecretKey,
        generation: u32,
        ballot: Option<Ballot>,
        value: &[u8],
    ) -> Result<Decision, WalletError> {
        // An attempt that fails may have used the ballot for a rival's value.
        let ballot = std::cell::Cell::new(ballot);
        self.persist(async |client| {
            Ok(client.decide(owner, generation, ballot.take(), value).await?)
        })
        .await
    }

    /// Looks for the intent behind a spend that few members hold. They may all be liars, who show the
    /// signature to end each Prepare and hide the rest. Returns whether an intent is being signed.
    pub(crate) async fn pursue_leftovers(&self, key: OneTimeKey) -> Result<bool, WalletError> {
        if self.0.keys.is_watch_only() {
            return Ok(false);
        }
        let client = self.client();
        let (mut members, mut values) = (BTreeSet::new(), BTreeSet::new());
        let asked = client.ask_group(Request::Peek(key.0), |member, reply| {
            if let Reply::Slot { slot, .. } = reply
                && members.insert(member.key)
            {
                values.extend(slot.accepted.map(|proposal| proposal.value));
            }
            (members.len() >= client.network().quorum().majority()).then_some(())
        });
        asked.await?;
        // Only we can have sealed a value, and pursuing one of ours is always safe.
        for value in values.iter().filter_map(|value| self.0.keys.unseal(&key.0, value).ok()) {
            if !self.pursue(value).await?.is_dead() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes a value found in a slot to its end: signed or dead.
    async fn pursue(&self, value: SlotValue) -> Result<Verdict, WalletError> {
        let pursuits = &self.0.transfers.pursuits;
        let finding = match &value {
            SlotValue::Void | SlotValue::Refused { .. } | SlotValue::Closed => Finding::Dead,
            SlotValue::Intent(intent) => {
                let pursuit = pursuits.begin(intent.plan.entropy).await;
                match pursuit.known() {
                    None | Some(Finding::LeadSigned) => pursuit.end(self.finish(intent).await?),
                    Some(finding) => finding,
                }
            }
            SlotValue::Pointer(pointer) => {
                let pursuit = pursuits.begin(pointer.entropy).await;
                match pursuit.known() {
                    None => pursuit.end(self.trace(pointer).await?),
                    Some(finding) => finding,
                }
            }
        };
        if let (Finding::LeadSigned, SlotValue::Pointer(pointer)) = (finding, &value) {
            // Following may lead back to the intent, so this turn goes by the transaction's id.
            let _turn = pursuits.begin(pointer.transaction.0).await;
            if !self.is_committed(&pointer.transaction)? {
                let lead = OneTimeKey(self.lead_of(pointer)?.public());
                self.persist(async |_| self.follow(lead).await).await?;
            }
        }
        Ok(if finding == Finding::Dead { Verdict::Dead } else { Verdict::Signed })
    }

    pub(crate) fn lead_of(&self, pointer: &Pointer) -> Result<SecretKey, WalletError> {
        Ok(self.0.keys.spending()?.secret_of(pointer.lead_address_number, &pointer.lead_tweak))
    }

    /// Finds the pointer's intent and finishes it, or sees that it is never found.
    async fn trace(&self, pointer: &Pointer) -> Result<Finding, WalletError> {
        let (keys, lead) = (&self.0.keys, self.lead_of(pointer)?);
        let void = keys.seal(&lead.public(), &SlotValue::Void);
        Ok(match self.decide(&lead, pointer.lead_generation, None, &void).await? {
            Decision::Decided(value) => match keys.unseal(&lead.public(), &value)? {
                SlotValue::Intent(intent) if intent.plan.entropy == pointer.entropy => {
                    self.finish(&intent).await?
                }
                _ => Finding::Dead,
            },
            Decision::Spent(signed) if signed.tx == pointer.transaction => Finding::LeadSigned,
            Decision::Spent(_) | Decision::Moved { .. } => Finding::Dead,
        })
    }

    /// Has an intent that was found in a slot decided, and starts to sign it.
    async fn finish(&self, intent: &Intent) -> Result<Finding, WalletError> {
        let transfer = Transfer::Planned(intent.plan.clone());
        let built = Rc::new(Built::new(transfer, &intent.coins, &self.0.keys)?);
        if self.decide_all(intent, &built, &[]).await?.is_dead() {
            return Ok(Finding::Dead);
        }
        self.commit(&built, &intent.coins, None)?;
        Ok(Finding::Committed)
    }

    /// Proposes the intent in all its slots at once, with the ballots that we hold for them, if any.
    /// Once one of its ids is cancelled here, it is decided only if every slot holds it already.
    pub(crate) async fn decide_all(
        &self,
        intent: &Intent,
        built: &Built,
        ballots: &[Ballot],
    ) -> Result<Verdict, WalletError> {
        let slots = self.proposals(intent, built)?;
        // The cancel comes first, so that nothing more is proposed once there is one.
        match select(
            pin!(self.until_unwanted(intent)),
            pin!(self.offer_all(intent, built, &slots, Some(ballots))),
        )
        .await
        {
            Either::Left((unwanted, _)) => unwanted?,
            Either::Right((verdict, _)) => return verdict,
        }
        match self.is_outlived(intent)? {
            true => Ok(Verdict::Dead),
            false => self.offer_all(intent, built, &slots, None).await,
        }
    }

    /// Has each slot decided. With no `ballots`, those that are free get [`SlotValue::Void`].
    async fn offer_all(
        &self,
        intent: &Intent,
        built: &Built,
        slots: &[(SecretKey, Vec<u8>)],
        ballots: Option<&[Ballot]>,
    ) -> Result<Verdict, WalletError> {
        let mut decisions: FuturesUnordered<_> = (slots
            .iter()
            .zip(&intent.generations)
            .enumerate())
        .map(async |(position, ((owner, value), generation))| {
            let (ballot, offer) = match ballots {
                Some(ballots) => (ballots.get(position).copied(), value.clone()),
                None => (None, self.0.keys.seal(&owner.public(), &SlotValue::Void)),
            };
            Ok::<_, WalletError>(match self.decide(owner, *generation, ballot, &offer).await? {
                Decision::Decided(decided) if decided == *value => Verdict::Decided,
                Decision::Spent(signed) if signed.tx == built.id() => Verdict::Signed,
                _ if position < intent.coins.len() => Verdict::CoinTaken,
                _ => Verdict::Dead,
            })
        })
        .collect();
        while let Some(verdict) = decisions.next().await.transpose()? {
            if verdict != Verdict::Decided {
                return Ok(verdict);
            }
        }
        Ok(Verdict::Decided)
    }

    /// The owner and the sealed value of each of the intent's slots. Every copy makes the same bytes.
    fn proposals(
        &self,
        intent: &Intent,
        built: &Built,
    ) -> Result<Vec<(SecretKey, Vec<u8>)>, WalletError> {
        let keys = &self.0.keys;
        let spending = keys.spending()?;
        let lead: &Coin = &intent.coins[0];
        let pointer = |order| {
            SlotValue::Pointer(Pointer {
                entropy: intent.plan.entropy,
                transaction: built.id(),
                lead_address_number: lead.address_number,
                lead_tweak: lead.tweak,
                lead_generation: intent.generations[0],
                order,
            })
        };
        let mut slots = vec![(spending.secret(lead), SlotValue::Intent(intent.clone()))];
        slots.extend(intent.coins[1..].iter().map(|coin| (spending.secret(coin), pointer(None))));
        for (order, paid) in built.orders() {
            if let Some(id) = &order.id {
                let value = pointer(Some((order.digest(), indices_of(paid))));
                slots.push((keys.owner(&Lasting::Id(id))?, value));
            }
        }
        let seal = |(owner, value): (SecretKey, SlotValue)| {
            let sealed = keys.seal(&owner.public(), &value);
            (owner, sealed)
        };
        Ok(slots.into_iter().map(seal).collect())
    }

    /// Opens the slot of a coin that the caller has reserved. `None` if the coin turns out to be used.
    ///
    /// An intent that only a few members accepted can stay unseen, and be found and paid much later.
    /// To `fence` the slot is to rule that out, by closing the generation.
    pub(crate) async fn open_coin(
        &self,
        coin: &Coin,
        fence: bool,
    ) -> Result<Option<Opening>, WalletError> {
        let owner = self.0.keys.spending()?.secret(coin);
        let mut first_open = 0;
        if fence
            && let Found::Free(Opening { generation, ballot }) = self.open_slot(&owner, 0).await?
        {
            let void = self.0.keys.seal(&owner.public(), &SlotValue::Void);
            let decision = self.decide(&owner, generation, Some(ballot), &void).await?;
            if matches!(decision, Decision::Decided(value) if value == void) {
                first_open = generation + 1;
            }
        }
        // A read can miss a spend that few members hold. The slot then still tells the story.
        self.persist(async |_| match self.open_slot(&owner, first_open).await? {
            Found::Free(opening) => Ok(Some(opening)),
            Found::Used(_) => Ok(None),
            Found::Spent => self.follow(coin.input.key).await.map(|()| None),
        })
        .await
    }
}
