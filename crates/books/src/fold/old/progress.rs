//! How far the old archive has been read.
//!
//! Its pages lie in numbered *places*. A place that a stalled cell hides is a *gap*, unless it is known to
//! have nothing that the log lacks. Every hidden place is read once its cell reopens.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{Store, StoreError, StoreExt};

use super::hidden_sales::Hidden;
use crate::MAX_ADDRESSES;
use crate::books::Books;
use crate::fold::tables::HEAD;

const IMPORT: &[u8] = b"import";

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// Every place before this one has been looked at.
    pub next: u64,
    pub is_done: bool,
    pub hidden: BTreeSet<u64>,
    /// Hidden places whose facts have come from a store that had read them.
    pub replaced: BTreeSet<u64>,
    pub waived: BTreeSet<u64>,
    /// The counted addresses that the pages give out.
    pub addresses: u32,
    /// By the number of an address.
    pub hidden_sales: BTreeMap<u32, Hidden>,
}

impl Progress {
    /// Moves on for what a look has found at a place. False if that is no news.
    pub fn visit(&mut self, place: u64, is_hidden: bool) -> bool {
        if self.is_done || place != self.next {
            return !is_hidden && self.hidden.remove(&place);
        }
        self.next += 1;
        self.hidden.extend(is_hidden.then_some(place));
        true
    }

    /// Also if release 0.4.0 has closed the place, since it could close one that had a page.
    pub fn is_gap(&self, place: u64) -> bool {
        self.hidden.contains(&place) && !self.replaced.contains(&place)
    }

    pub fn gaps(&self) -> impl Iterator<Item = u64> {
        self.hidden.iter().copied().filter(|place| self.is_gap(*place))
    }
}

/// The places that a store had read when it was upgraded.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub end: u64,
    pub except: BTreeSet<u64>,
    /// The length of its history then.
    pub last_sequence: u64,
    /// It has yet to give the log what it knows.
    pub is_due: bool,
}

impl Read {
    pub fn has(&self, place: u64) -> bool {
        place < self.end && !self.except.contains(&place)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Import {
    /// Only the fold changes it.
    pub logged: Progress,
    /// What a watch-only copy has read by itself.
    pub previewed: Progress,
    pub read: Read,
    /// How many sales the fold has met since the import.
    pub late_sales: u64,
    #[borsh(skip)]
    pub is_needless: bool,
}

impl Import {
    pub fn load(store: &dyn Store, is_new_seed: bool) -> Result<Self, StoreError> {
        Ok(Self { is_needless: is_new_seed, ..store.load(HEAD, IMPORT)?.unwrap_or_default() })
    }

    pub fn is_done(&self) -> bool {
        self.is_needless || self.logged.is_done || self.previewed.is_done
    }

    /// The gaps in what this copy knows.
    pub fn gaps(&self) -> impl Iterator<Item = u64> {
        self.gaps_in_order().filter(|place| !self.read.has(*place))
    }

    /// Those, and the ones that its store had read. A store has a page's facts, but not their order.
    pub fn gaps_in_order(&self) -> impl Iterator<Item = u64> {
        let Self { logged, previewed, .. } = self;
        let first = if previewed.is_done { previewed } else { logged };
        first.gaps().filter(|place| !logged.is_done || logged.is_gap(*place))
    }
}

/// What keeps payouts from knowing all that earlier releases booked or paid.
#[derive(Default)]
pub struct OldDoubts {
    /// The gaps, waived or not.
    pub unread: usize,
    pub gaps: usize,
    pub lost_plans: usize,
    /// The log has yet to take in the archive, and a watch-only copy reads no bookings there.
    pub is_unlogged: bool,
}

impl OldDoubts {
    pub fn are_any(&self) -> bool {
        self.unread + self.lost_plans > 0 || self.is_unlogged
    }
}

/// The number of the address that is named after a place.
pub(crate) fn placed_address(place: u64) -> Option<u32> {
    u32::try_from(place).ok()?.checked_add(MAX_ADDRESSES)
}

impl Books {
    pub(super) fn change_import<T>(&mut self, change: impl FnOnce(&mut Import) -> T) -> T {
        let result = change(&mut self.import);
        self.store.save(HEAD, IMPORT, &self.import);
        result
    }

    /// The addresses that a gap may have given out. A page gave out one at most.
    pub(crate) fn addresses_in_gaps(&self) -> Vec<u32> {
        let Import { logged, previewed, .. } = &self.import;
        let counted = logged.addresses.max(previewed.addresses) + 1..MAX_ADDRESSES;
        let placed = self.import.gaps().filter_map(placed_address);
        counted.take(self.import.gaps().count()).chain(placed).collect()
    }

    /// The places that this store has read, and whose facts are on their way to the log.
    pub(crate) fn gaps_being_filled(&self) -> impl Iterator<Item = u64> {
        self.import
            .logged
            .gaps()
            .filter(|place| !self.is_watch_only && self.import.read.has(*place))
    }

    /// It rests only on what the fold has written, and on tickets, which are final.
    pub fn old_doubts(&self) -> Result<OldDoubts, StoreError> {
        let logged = &self.import.logged;
        Ok(OldDoubts {
            unread: logged.gaps().count(),
            gaps: logged.gaps().filter(|place| !logged.waived.contains(place)).count(),
            lost_plans: self.count_lost_plans()?,
            is_unlogged: !self.import.is_needless && !logged.is_done,
        })
    }
}
