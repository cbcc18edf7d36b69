//! What the nodes of one machine write down for each other.
//!
//! An outsider's roster can be seconds behind, so two of them could each see the same free place. The
//! board puts their claims in one order, and each sees all earlier ones. It outlasts their restarts.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Roster, Seat};

/// Whether a machine's nodes stand aside for each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spread {
    /// Only while its share of the fleet allows.
    #[default]
    Undecided,
    /// Its share has allowed that, so they go on with it for as long as there are machines enough.
    Kept,
    /// Whenever there are machines enough, on its operator's word.
    On,
    /// Never, on its operator's word.
    Off,
}

/// The contents of one machine's [`Board`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notes {
    spread: Spread,
    /// Grows with each change of `spread`, so that the newer of two copies shows.
    edition: u64,
    /// Its nodes that are members or have asked to be, each with the seat that it had as it said so.
    /// No time ends a claim, since the node may be paused, or ask again after a restart.
    places: BTreeMap<PublicKey, Seat>,
}

impl Notes {
    /// See [`Spread`].
    pub fn spread(&self) -> Spread {
        self.spread
    }

    /// Changes that.
    pub fn set_spread(&mut self, spread: Spread) {
        // After a reboot nodes may decide anew before an older word of the operator is restored.
        let step = if spread == Spread::Kept { 1 } else { 2 };
        (self.spread, self.edition) = (spread, self.edition.saturating_add(step));
    }

    /// Ends the claim of a node that will never run again.
    pub fn forget(&mut self, key: &PublicKey) {
        self.places.remove(key);
    }

    /// Whether `other` has a later word on [`Self::spread`].
    pub fn is_older_than(&self, other: &Self) -> bool {
        self.edition < other.edition
    }

    /// Adds what an earlier `copy` knows. Its claims stay out, since they may have been given up.
    pub fn restore(&mut self, copy: &Self) {
        if self.is_older_than(copy) {
            (self.spread, self.edition) = (copy.spread, copy.edition);
        }
        for member in copy.places.values().filter(|seat| seat.stage.is_live()) {
            self.places.entry(member.key).or_insert(*member);
        }
    }

    pub(crate) fn has_place(&self, key: &PublicKey) -> bool {
        self.places.contains_key(key)
    }

    /// Notes whether `own` has a place, and frees those of nodes that `roster` shows to have left or moved since.
    pub(crate) fn post(&mut self, roster: &Roster, own: &Seat, has_place: bool) {
        self.places.retain(|key, noted| {
            let known = roster.get(key).filter(|known| known.stage >= noted.stage);
            known.is_none_or(|known| {
                known.machine() == noted.machine()
                    && (known.stage.is_live() || known.stage == noted.stage)
            })
        });
        match has_place {
            true => _ = self.places.insert(own.key, *own),
            false => self.forget(&own.key),
        }
    }

    /// All that may be members by now, besides `own`: those of `roster`, and those that have a place here.
    pub(crate) fn with_members_of<'a>(&self, roster: &'a Roster, own: &Seat) -> Cow<'a, [Seat]> {
        let mut all = Cow::from(roster.live());
        for seat in self.places.values().filter(|seat| seat.key != own.key) {
            if let Err(place) = all.binary_search_by_key(&seat.position, |it| it.position) {
                all.to_mut().insert(place, *seat);
            }
        }
        all
    }
}

/// Where the [`Notes`] of each machine are kept.
pub trait Keeper: Send + Sync {
    /// The notes as they are now.
    fn read(&self, machine: IpAddr) -> Notes;

    /// Changes them while nobody else can, and perhaps calls `edit` twice for that. It never waits,
    /// but returns `false` if another node is at them.
    fn change(&self, machine: IpAddr, edit: &mut dyn FnMut(&mut Notes)) -> bool;
}

impl Keeper for Mutex<BTreeMap<IpAddr, Notes>> {
    fn read(&self, machine: IpAddr) -> Notes {
        self.lock().expect("no edit panics").get(&machine).cloned().unwrap_or_default()
    }

    fn change(&self, machine: IpAddr, edit: &mut dyn FnMut(&mut Notes)) -> bool {
        edit(self.lock().expect("no edit panics").entry(machine).or_default());
        true
    }
}

/// A node's way to its machine's [`Notes`]. By default they are in memory, and shared among clones.
#[derive(Clone)]
pub struct Board(pub Arc<dyn Keeper>);

impl Default for Board {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(BTreeMap::new())))
    }
}

impl std::ops::Deref for Board {
    type Target = dyn Keeper;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

impl fmt::Debug for Board {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Board")
    }
}

impl PartialEq for Board {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Board {}
