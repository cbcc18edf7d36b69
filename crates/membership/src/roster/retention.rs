//! Which left facts a node keeps for good, and which it may have forgotten.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_overlay::{Position, Prefix, Roster};
use thistle_store::{Store, StoreError, StoreExt};

use crate::tables;

/// A node has every left fact that is dated from its horizon on, or lies in its district and in no
/// missing zone, as surely as it has any fact.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    /// No seat with this date or a later one has been forgotten, or was left out of the first roster.
    pub horizon: u16,
    /// Where nothing is forgotten. It only widens, so no view in it ever goes back.
    pub district: Option<Prefix>,
    /// The part of the district in which it has never forgotten anything.
    pub intact: Option<Prefix>,
    /// The zones of the district whose old facts have yet to be fetched.
    pub missing: Vec<Prefix>,
}

impl Retention {
    /// A store without one is from a release that forgot nothing, and may have had any view.
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let all = Some(Prefix::ROOT);
        let everything = Self { district: all, intact: all, ..Self::default() };
        Ok(store.load(tables::RETENTION, &[])?.unwrap_or(everything))
    }

    /// Writes it where a node finds it.
    pub fn save(&self, store: &mut dyn Store) {
        store.save(tables::RETENTION, &[], self);
    }

    /// Whether nothing is forgotten under `prefix`.
    pub(crate) fn keeps(&self, prefix: Prefix) -> bool {
        self.district.is_some_and(|district| district.cell().covers(prefix.cell()))
    }

    /// Whether it has the facts of all dates from `first` to `last`.
    pub(crate) fn is_whole(&self, first: Position, last: Position) -> bool {
        self.horizon == 0
            || self.keeps(Prefix::of(first, 64).hull(Prefix::of(last, 64)))
                && self.missing.iter().all(|zone| zone.last() < first || last < zone.first())
    }

    /// Whether it has every left fact at `position` that it ever had, or that its first roster had.
    /// Pages that it fetches later may come from a node that knew less.
    pub(crate) fn remembers(&self, position: Position) -> bool {
        self.intact.is_some_and(|it| it.contains(position)) && self.is_whole(position, position)
    }

    /// Widens the district to hold `prefix`. Returns whether it had to.
    pub(crate) fn keep(&mut self, roster: &Roster, prefix: Prefix) -> bool {
        if self.keeps(prefix) {
            return false;
        }
        let before = self.district;
        let district = *self.district.insert(before.map_or(prefix, |before| before.hull(prefix)));
        if self.horizon == 0 || before.is_none() {
            self.intact = Some(district);
        }
        if self.horizon > 0 {
            for gained in district.cell().without(before.map(Prefix::cell)) {
                let zones = roster.zones_over(gained).into_iter();
                let parts = zones.filter_map(|zone| zone.cell().intersection(gained));
                self.missing.extend(parts.map(|part| part.prefix()));
            }
        }
        true
    }
}
