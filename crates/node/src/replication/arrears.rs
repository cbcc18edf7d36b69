//! What the neighbours' logs have listed in a standby's cells, and it has yet to fetch.
//!
//! Nobody waits for a standby, so it fetches in rare, large rounds. By then every member's log has
//! named each spend with its mark, so no witness has to be asked, and most notes are gone again.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_overlay::{Cell, Position};
use thistle_protocol::limits::MAX_PAGE_ENTRIES;
use thistle_protocol::replication::{Entry, Key, Kind, SpendVersion, Version};
use thistle_protocol::{Time, position_of};

use crate::Config;
use crate::shared::Shared;

/// Of one neighbour. Further entries are fetched with their page.
const MAX_ENTRIES: usize = 2048;
/// A round starts early once this node's own log has grown by this much, as its neighbours' have.
const ROUND_ENTRIES: u64 = 4096;

struct Listed {
    version: Version,
    /// Where its page began in the neighbour's log.
    after: u64,
    heard_at: Time,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Due,
    Fetching,
}

#[derive(Default)]
pub(super) struct Arrears(BTreeMap<PublicKey, BTreeMap<Key, Listed>>);

impl Arrears {
    /// Takes an entry of the page that began at `after` in `peer`'s log, unless there is no room.
    pub fn add(&mut self, now: Time, peer: PublicKey, after: u64, entry: &Entry) -> bool {
        let Entry { key, version } = *entry;
        let listed = self.0.entry(peer).or_default();
        if version.spend().is_some_and(|spend| spend.is_marked()) {
            listed.remove(&Key { kind: Kind::Slot, ..key });
        }
        let has_room = listed.len() < MAX_ENTRIES;
        if has_room {
            listed.insert(key, Listed { version, after, heard_at: now, state: State::Waiting });
        }
        has_room
    }

    fn of(&self, peer: &PublicKey) -> impl Iterator<Item = (&Key, &Listed)> {
        self.0.get(peer).into_iter().flatten()
    }

    /// A hearing asks this of every cell in each turn, so it jumps over the cell's gaps.
    pub fn any_in(&self, peer: &PublicKey, cell: Cell) -> bool {
        let Some(listed) = self.0.get(peer) else { return false };
        let mut from = Some(cell.first());
        while let Some((key, _)) = from.and_then(|at| listed.range(first_key(at)..).next()) {
            let position = position_of(&key.address);
            if cell.contains(position) {
                return true;
            }
            from = cell.next_from(position);
        }
        false
    }

    /// From where a restart must read `peer`'s log again.
    pub fn earliest(&self, peer: &PublicKey) -> Option<u64> {
        self.of(peer).map(|(_, listed)| listed.after).min()
    }

    /// What each neighbour's log last said of the spend at `key`.
    pub fn words(&self, key: Key) -> impl Iterator<Item = (PublicKey, SpendVersion)> {
        self.0.iter().filter_map(move |(peer, all)| Some((*peer, all.get(&key)?.version.spend()?)))
    }

    /// Drops what lies outside `held`, and makes due what lies in `close`.
    pub fn keep_to(&mut self, held: &[Cell], close: &[Cell]) {
        for listed in self.0.values_mut() {
            listed.retain(|key, _| is_in(held, key));
        }
        self.make_due(|_, key, _| is_in(close, key));
    }

    /// Makes due the entries that `is_due` picks by neighbour, key and time of hearing.
    pub fn make_due(&mut self, is_due: impl Fn(&PublicKey, &Key, Time) -> bool) {
        for (peer, all) in &mut self.0 {
            for (key, listed) in all.iter_mut().filter(|(_, it)| it.state == State::Waiting) {
                if is_due(peer, key, listed.heard_at) {
                    listed.state = State::Due;
                }
            }
        }
    }

    /// The next entries to fetch from `peer`. They stay here until [`Self::settle`].
    pub fn take_due(&mut self, peer: &PublicKey) -> Vec<Entry> {
        let all = self.0.get_mut(peer).into_iter().flatten();
        let due = all.filter(|(_, listed)| listed.state == State::Due).take(MAX_PAGE_ENTRIES);
        let take = |(key, listed): (&Key, &mut Listed)| {
            listed.state = State::Fetching;
            Entry { key: *key, version: listed.version }
        };
        due.map(take).collect()
    }

    /// All that was taken for `peer` has been copied.
    pub fn settle(&mut self, peer: &PublicKey) {
        if let Some(all) = self.0.get_mut(peer) {
            all.retain(|_, listed| listed.state != State::Fetching);
        }
    }

    pub fn forget(&mut self, peer: &PublicKey) {
        self.0.remove(peer);
    }
}

fn first_key(position: Position) -> Key {
    let mut address = Address(Hash::default());
    address.0.0[..8].copy_from_slice(&position.0.to_be_bytes());
    Key { address, kind: Kind::Spend }
}

pub(super) fn is_in(cells: &[Cell], key: &Key) -> bool {
    cells.iter().any(|cell| cell.contains(position_of(&key.address)))
}

/// A round reads the logs that are not followed otherwise, waits until the others have listed
/// as much, and then fetches.
#[derive(Default)]
pub(super) struct Rounds {
    next_at: Time,
    /// The next one also begins when this node's log is so long.
    next_end: u64,
    /// When the one under way began, and when it fetches.
    under_way: Option<(Time, Time)>,
}

impl Rounds {
    /// Nodes that start together have their rounds at different times, so a quorum is never held up.
    pub fn new(shared: &Shared) -> Self {
        let phase = u32::from(shared.key.0[0]) + 1;
        Self {
            next_at: shared.now + shared.config.standby_interval * phase / 256,
            next_end: shared.records.log_end().entries + ROUND_ENTRIES * u64::from(phase) / 256,
            under_way: None,
        }
    }

    pub fn is_due(&self, now: Time, log_end: u64) -> bool {
        match self.under_way {
            Some((_, fetch_at)) => fetch_at <= now,
            None => log_end >= self.next_end || now >= self.next_at,
        }
    }

    /// Starts a round if one is due, and returns whether it did. It sets no timer of its own.
    pub fn begin(&mut self, now: Time, config: &Config, log_end: u64) -> bool {
        let is_busy = log_end >= self.next_end;
        let is_due = self.under_way.is_none() && self.is_due(now, log_end);
        if is_due {
            let wait = if is_busy { config.poll_interval / 2 } else { config.poll_interval * 2 };
            let under_way = Some((now, now + wait));
            *self = Self {
                next_at: now + config.standby_interval,
                next_end: log_end + ROUND_ENTRIES,
                under_way,
            };
        }
        is_due
    }

    /// When the round began that must fetch now.
    pub fn end(&mut self, now: Time) -> Option<Time> {
        self.under_way.take_if(|(_, fetch_at)| *fetch_at <= now).map(|(began_at, _)| began_at)
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;

    use super::*;

    #[test]
    fn jumping_over_a_cells_gaps_misses_no_entry() {
        let (peer, mut arrears) = (PublicKey([1; 32]), Arrears::default());
        let random = |tag, number: u32| Position::of(&hash(tag, &number)).0;
        for number in 0..24 {
            // Every other one is the very first key of a cell.
            let position = Position(random("entry", number) & (u64::MAX << (number % 2 * 56)));
            let entry = Entry { key: first_key(position), version: Version::Fixed };
            arrears.add(Time(0), peer, 0, &entry);
            for cell in (0..500).map(|it| Cell::new(random("mask", it) << 56, random("value", it)))
            {
                let is_inside = |(key, _)| is_in(&[cell], key);
                assert_eq!(arrears.any_in(&peer, cell), arrears.of(&peer).any(is_inside));
            }
        }
    }
}
