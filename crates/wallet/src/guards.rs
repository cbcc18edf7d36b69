//! Guards, which spare a sync from asking after every coin.
//!
//! A sync *guards* a coin by getting a promise for [`GUARD_ROUND`] in its empty slot. No lower ballot can
//! be decided after that, and every copy keeps one rule:
//!
//! > Nothing is proposed at such a round until the archive says that the coin's guard is *lifted*.
//!
//! So whoever knows of a guard, and has read the archive to its end, knows that no intent has been decided
//! for the coin. Its spender needs no knowledge of the guard: the slot shows it.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::{Ballot, Error, Prepared};
use thistle_money::{Coin, OneTimeKey};
use thistle_store::{StoreError, StoreExt, decode};

use crate::archive::{Chore, Record};
use crate::books::{Books, End, GUARDS, HEAD};
use crate::{Wallet, WalletError};

/// Rivals raise a round by one, so they never come this far. Slots keep it: it can never change.
const GUARD_ROUND: u32 = 1 << 30;
/// A copy that has written this many pages in a row takes itself for the only one in use.
const PAGES_UNTIL_ALONE: u64 = 16;
const LAST_FOREIGN_PAGE: &[u8] = b"last-foreign-page";

/// The latest that is known of a coin's guard. It only ever rises, so news may come in any order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Guard {
    /// Of the coin's slot.
    generation: u32,
    state: State,
}

/// A lift holds for all of its generation, whenever the guard is set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum State {
    Unset,
    Set,
    Lifted,
}

impl Books {
    fn guard(&self, key: &OneTimeKey) -> Result<Option<Guard>, StoreError> {
        self.store.load(GUARDS, &key.0.0)
    }

    /// Whether `guard`, or something later, is known.
    fn has_reached(&self, key: &OneTimeKey, guard: Guard) -> Result<bool, StoreError> {
        Ok(self.guard(key)?.is_some_and(|known| known >= guard))
    }

    fn record_guard(&mut self, key: &OneTimeKey, guard: Guard) -> Result<(), StoreError> {
        if !self.has_reached(key, guard)? {
            self.store.save(GUARDS, &key.0.0, &guard);
        }
        Ok(())
    }

    pub fn record_lift(&mut self, key: &OneTimeKey, generation: u32) -> Result<(), StoreError> {
        self.record_guard(key, Guard { generation, state: State::Lifted })
    }

    /// The generation in which the coin is guarded, as far as the archive has been read.
    pub fn guarded_in(&self, key: &OneTimeKey) -> Result<Option<u32>, StoreError> {
        Ok(self.guard(key)?.filter(|it| it.state == State::Set).map(|it| it.generation))
    }

    /// The round that a Prepare must be above, not to be outbid by a guard that is known.
    pub fn round_to_outbid(&self, key: &OneTimeKey, generation: u32) -> Result<u32, StoreError> {
        let is_guarded = self
            .guard(key)?
            .is_some_and(|it| it.generation == generation && it.state != State::Unset);
        Ok(if is_guarded { GUARD_ROUND } else { 0 })
    }

    /// A coin whose guard has been lifted is about to be used, perhaps by a copy that has prepared it.
    pub fn may_guard(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.guard(key)?.is_none_or(|it| it.state == State::Unset))
    }

    /// A payment prepares the largest coin first. Its lift goes with the next page, to cost no round trip.
    pub fn lift_largest(&mut self) -> Result<(), StoreError> {
        if let [(_, key)] = self.usable_coins_from(End::Largest, 1, |_| true)?[..]
            && let Some(generation) = self.guarded_in(&key)?
        {
            self.add_chore(&Chore::Archive(Record::Lifted { key, generation }));
        }
        Ok(())
    }

    /// An online wallet may want any coin at any moment, and gains nothing by guards.
    pub fn lift_all(&mut self) -> Result<(), StoreError> {
        for (key, Guard { generation, state }) in self.range(GUARDS, &[], usize::MAX)? {
            let key = decode(GUARDS, &key)?;
            if state == State::Set && self.unspent(&key)?.is_some() {
                self.add_chore(&Chore::Archive(Record::Lifted { key, generation }));
                self.hurry_chores();
            }
        }
        Ok(())
    }

    /// Another copy has written the page in this place.
    pub fn note_company(&mut self, place: u64) {
        self.store.save(HEAD, LAST_FOREIGN_PAGE, &place);
    }

    /// Whether another copy is in use. A guard that it does not know of would slow its next payment.
    pub fn has_company(&self) -> Result<bool, StoreError> {
        let last = self.store.load::<u64>(HEAD, LAST_FOREIGN_PAGE)?;
        Ok(last.is_some_and(|place| place + PAGES_UNTIL_ALONE >= self.totals.next_page))
    }
}

impl Wallet {
    /// Guards the coin if its slot is empty, and returns whether it was. `None` if the group does not say.
    pub(crate) async fn guard(&self, coin: &Coin) -> Result<Option<bool>, WalletError> {
        let (client, key) = (self.client(), coin.input.key);
        let (owner, mut generation) = (self.0.keys.spending()?.secret(coin), 0);
        loop {
            match client.prepare_above(&owner, generation, GUARD_ROUND - 1).await {
                Ok(Prepared::Free(_)) => {
                    self.write(|books| {
                        books.record_guard(&key, Guard { generation, state: State::Set })
                    })?;
                    return Ok(Some(true));
                }
                Ok(Prepared::Moved { generation: later }) => generation = later,
                // A group that has no room for a promise can still be read.
                Ok(Prepared::Taken { .. } | Prepared::Spent(_)) | Err(Error::Refused(_)) => {
                    return Ok(Some(false));
                }
                Err(_) => return Ok(None),
            }
        }
    }

    /// Takes in what a peek at an empty slot has shown: another copy's guard, or that a lift is outlived.
    pub(crate) fn learn_guard(
        &self,
        key: &OneTimeKey,
        generation: u32,
        round: u32,
    ) -> Result<(), WalletError> {
        let state = if round >= GUARD_ROUND { State::Set } else { State::Unset };
        let known = self.read(|books| books.guard(key))?;
        let shown = Guard { generation, state };
        if known.map_or(state == State::Set, |known| known < shown) {
            self.write(|books| books.record_guard(key, shown))?;
        }
        Ok(())
    }

    /// The rule. Returns once a value may be proposed at `ballot` in the slot of `key`.
    pub(crate) async fn pass_guard(
        &self,
        key: OneTimeKey,
        ballot: Ballot,
    ) -> Result<(), WalletError> {
        if ballot.round < GUARD_ROUND { Ok(()) } else { self.lift(key, ballot.generation).await }
    }

    /// Waits for as long as the archive is out of reach.
    pub(crate) async fn lift(&self, key: OneTimeKey, generation: u32) -> Result<(), WalletError> {
        if self.read(|books| books.has_reached(&key, Guard { generation, state: State::Lifted }))? {
            return Ok(());
        }
        self.write(|books| {
            books.add_chore(&Chore::Archive(Record::Lifted { key, generation }));
            Ok(())
        })?;
        self.await_archive().await
    }
}
