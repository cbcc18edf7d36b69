//! What stalled cells keep from a wallet. Frozen coins stay among the unspent, but are never offered.

use std::collections::{BTreeMap, BTreeSet};

use thistle_client::Stalls;
use thistle_money::{Coin, MAX_INPUTS, OneTimeKey};
use thistle_overlay::Position;
use thistle_protocol::{Time, position_of};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::{STALLS, UNCHECKED};

#[derive(Default)]
pub struct Frost {
    /// The stalled cells, as last heard.
    pub stalls: Stalls,
    /// When this run last added one.
    pub listed_at: Option<Time>,
    /// Some coin that is in doubt cannot be checked.
    pub hides_a_doubt: bool,
    /// Coins in doubt that wait for another slot in one. They count as being there themselves.
    stuck: BTreeSet<OneTimeKey>,
    /// The unspent coins whose key or some parent is in one, with their amounts.
    pub coins: BTreeMap<OneTimeKey, u64>,
    /// Where each unspent coin's key and parents lie, once a cell has been listed. A lost machine changes the
    /// list for minutes, and a shop cannot read a million coins each time. Spent coins linger here.
    places: Option<Vec<(Position, OneTimeKey)>>,
    /// While the coins are being read for that: the last so far, in the order of [`Books::coins_after`].
    unread_after: Option<(u64, OneTimeKey)>,
    /// How often that has taken more than one step.
    pub long_readings: u64,
}

/// [`Frost::places`] is dropped once it is longer than this, and than all unspent coins could make it.
const FEW_PLACES: u64 = 4096;
/// One step of the reading takes a few milliseconds.
const COINS_PER_STEP: usize = 256;

/// The keys whose cells a spend of the coin needs.
fn needs(coin: &Coin) -> impl Iterator<Item = &OneTimeKey> {
    coin.origin.summary.iter().flat_map(|summary| &summary.keys).chain([&coin.input.key])
}

impl Frost {
    pub fn hides(&self, key: &OneTimeKey) -> bool {
        !self.stalls.is_empty()
            && (self.stalls.contains(&key.address()) || self.stuck.contains(key))
    }

    /// Whether [`Self::coins`] has all that are frozen. If not, [`Books::read_for_frost`] is to find the rest.
    pub fn is_whole(&self) -> bool {
        self.unread_after.is_none()
    }

    pub(crate) fn blocks(&self, coin: &Coin) -> bool {
        needs(coin).any(|key| self.hides(key))
    }

    /// Takes one more of so many `unspent` coins.
    pub(crate) fn take_in(&mut self, coin: &Coin, unspent: u64) {
        let most = FEW_PLACES.max(unspent * (MAX_INPUTS as u64 + 1));
        self.places.take_if(|it| it.len() as u64 > most && self.unread_after.is_none());
        if let Some(places) = &mut self.places {
            places.extend(needs(coin).map(|key| (position_of(&key.address()), coin.input.key)));
        }
        self.judge(coin);
    }

    fn judge(&mut self, coin: &Coin) {
        if self.blocks(coin) {
            self.coins.insert(coin.input.key, coin.input.amount.0);
        }
    }
}

impl Books {
    pub(crate) fn load_frost(&mut self) -> Result<(), StoreError> {
        // The flag is unused, and kept for the encoding.
        (self.frost.stalls, _) =
            self.store.load::<(Stalls, bool)>(STALLS, b"list")?.unwrap_or_default();
        self.find_frozen_coins(&Stalls::default())?;
        self.finish_frost()
    }

    /// Returns the list that it replaces. The first that has a cell may leave the frost less than [whole](Frost::is_whole).
    pub fn set_stalls(&mut self, now: Time, stalls: Stalls) -> Result<Stalls, StoreError> {
        if stalls.cells().iter().any(|cell| !self.frost.stalls.covers(*cell)) {
            self.frost.listed_at = Some(now);
        }
        self.store.save(STALLS, b"list", &(&stalls, false));
        let before = std::mem::replace(&mut self.frost.stalls, stalls);
        self.frost.stuck.clear();
        self.find_frozen_coins(&before)?;
        Ok(before)
    }

    /// The coin, if it is frozen for its parents' sake alone.
    pub fn movable(&self, key: &OneTimeKey) -> Result<Option<Coin>, StoreError> {
        let is_movable = self.is_frozen(key) && !self.frost.hides(key) && !self.is_doubted(key)?;
        if is_movable { self.unspent(key) } else { Ok(None) }
    }

    /// Freezes those of the coins that are still in doubt, until the list changes.
    pub fn freeze_doubted(&mut self, keys: Vec<OneTimeKey>) -> Result<(), StoreError> {
        let before = self.frost.stuck.len();
        for key in keys {
            if self.is_doubted(&key)? && !self.frost.hides(&key) {
                self.frost.stuck.insert(key);
            }
        }
        if self.frost.stuck.len() == before {
            return Ok(());
        }
        self.frost.places = None;
        self.find_frozen_coins(&Stalls::default())?;
        self.finish_frost()
    }

    /// One more step towards a [whole](Frost::is_whole) list of the frozen coins.
    pub fn read_for_frost(&mut self) -> Result<(), StoreError> {
        self.frost.unread_after.map_or(Ok(()), |last| self.read_places(Some(last)))
    }

    /// All the steps that are left.
    pub fn finish_frost(&mut self) -> Result<(), StoreError> {
        while !self.frost.is_whole() {
            self.read_for_frost()?;
        }
        Ok(())
    }

    fn read_places(&mut self, after: Option<(u64, OneTimeKey)>) -> Result<(), StoreError> {
        let coins = self.coins_after(after, COINS_PER_STEP)?;
        for (_, key) in &coins {
            self.unspent(key)?.inspect(|it| self.frost.take_in(it, self.totals.unspent_coins));
        }
        self.frost.unread_after = coins.get(COINS_PER_STEP - 1).copied();
        Ok(())
    }

    /// Those that were frozen by the list `before` are known.
    fn find_frozen_coins(&mut self, before: &Stalls) -> Result<(), StoreError> {
        let mut suspects = BTreeSet::from_iter(std::mem::take(&mut self.frost.coins).into_keys());
        let Frost { stalls, places, .. } = &self.frost;
        if let Some(places) = places {
            for cell in stalls.cells().iter().filter(|cell| !before.covers(**cell)) {
                suspects.extend(places.iter().filter(|(at, _)| cell.contains(*at)).map(|it| it.1));
            }
            for key in suspects {
                self.unspent(&key)?.inspect(|coin| self.frost.judge(coin));
            }
        } else if !stalls.is_empty() {
            self.frost.places = Some(Vec::new());
            self.read_places(None)?;
            self.frost.long_readings += u64::from(!self.frost.is_whole());
        }
        let doubted = self.range::<OneTimeKey>(UNCHECKED, &[], usize::MAX)?;
        self.doubted_coins =
            doubted.iter().filter(|(_, key)| !self.frost.hides(key)).count() as u64;
        self.frost.hides_a_doubt = self.doubted_coins < doubted.len() as u64;
        Ok(())
    }
}
