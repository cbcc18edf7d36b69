//! A node that keeps, for a few addresses, which of two conflicting spends it has seen.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_handover::{Context, Copies, Handover, Me};
use thistle_money::NetworkId;
use thistle_overlay::{Cell, Position, Roster, Seat, Stage};
use thistle_protocol::Time;
use thistle_protocol::replication::Cursor;
use thistle_store::MemoryStore;

pub const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

pub fn secret(number: usize) -> SecretKey {
    SecretKey::from_seed(&hash("node", &(number as u64)).0)
}

/// All that a node holds, as another would copy it.
#[derive(Clone, Default)]
pub struct Records {
    /// One bit for each spend.
    pub spends: BTreeMap<Position, u8>,
    pub log: u64,
    pub entries: u64,
    pub drops: u64,
}

#[derive(Default)]
pub struct Shelf {
    pub own: Records,
    /// The newest copy of each peer, and the cells in which nothing of it has been dropped since.
    copied: BTreeMap<PublicKey, (Records, Vec<Cell>)>,
}

impl Shelf {
    pub fn add(&mut self, address: Position, spends: u8) {
        let held = self.own.spends.entry(address).or_default();
        self.own.entries += u64::from(spends & !*held != 0);
        *held |= spends;
    }

    pub fn spends(&self, address: Position) -> u8 {
        self.own.spends.get(&address).copied().unwrap_or(0)
    }

    pub fn copy(&mut self, peer: PublicKey, records: Records) {
        records.spends.iter().for_each(|(address, spends)| self.add(*address, *spends));
        self.copied.insert(peer, (records, vec![Cell::ALL]));
    }

    pub fn drop_cell(&mut self, cell: Cell) {
        self.own.spends.retain(|address, _| !cell.contains(*address));
        for (_, cells) in self.copied.values_mut() {
            *cells = cells.iter().flat_map(|kept| kept.without([cell])).collect();
        }
    }
}

impl Copies for Shelf {
    fn awaits_answer(&self, _: &PublicKey, _: Time) -> bool {
        false
    }

    fn has_yet_to_rule(&self) -> bool {
        false
    }

    fn log_end(&self) -> Cursor {
        Cursor { log: self.own.log, entries: self.own.entries }
    }

    fn own_drops(&self) -> u64 {
        self.own.drops
    }

    fn has_copied(&self, peer: &PublicKey, cell: Cell, cursor: Cursor) -> bool {
        self.copied.get(peer).is_some_and(|(records, cells)| {
            records.log == cursor.log
                && records.entries >= cursor.entries
                && cell.without(cells.iter().copied()).is_empty()
        })
    }

    fn lone_listers(&self, _: Cell) -> std::collections::BTreeSet<Vec<PublicKey>> {
        Default::default()
    }

    fn is_crowded(&self, _: &PublicKey) -> bool {
        false
    }

    fn drops_of(&self, peer: &PublicKey) -> u64 {
        self.copied.get(peer).map_or(0, |(records, _)| records.drops)
    }

    fn doubts(&self, _: &PublicKey, _: Cell) -> bool {
        false
    }
}

pub struct Node {
    pub me: Me,
    pub roster: Roster,
    pub handover: Handover,
    pub shelf: Shelf,
    /// The first incarnation of this disk, which the roster may not have yet.
    pub first_stage: Option<Stage>,
    pub is_gone: bool,
    secret: SecretKey,
    store: MemoryStore,
}

impl Node {
    /// A founder if `first_stage` says so, and otherwise a node with an empty disk.
    pub fn new(
        number: usize,
        position: Position,
        roster: Roster,
        first_stage: Option<Stage>,
        seed: u64,
    ) -> Self {
        let (secret, mut store) = (secret(number), MemoryStore::new());
        if first_stage == Some(Stage::FOUNDER) {
            Handover::found(&mut store, &roster, position);
        }
        let me = Me { position, since: first_stage, is_retiring: false };
        let handover = Handover::open(&store, NETWORK, secret.clone(), me, seed).unwrap();
        let shelf = Shelf { own: Records { log: seed, ..Records::default() }, ..Shelf::default() };
        let mut node =
            Self { me, roster, handover, shelf, first_stage, is_gone: false, secret, store };
        node.learn([]);
        node
    }

    pub fn save(&mut self) {
        self.handover.save(&mut self.store);
    }

    pub fn restart(&mut self, seed: u64) {
        self.save();
        self.handover =
            Handover::open(&self.store, NETWORK, self.secret.clone(), self.me, seed).unwrap();
        self.shelf.copied.clear();
        self.learn([]);
    }

    /// Returns whether the handover saw a change.
    pub fn learn(&mut self, facts: impl IntoIterator<Item = Seat>) -> bool {
        for fact in facts {
            self.roster.merge(fact);
        }
        let stage = self.roster.at(self.me.position).map(|seat| seat.stage);
        self.me.since = self.first_stage.filter(|first| stage >= Some(*first));
        self.handover.follow(&self.roster, self.me)
    }

    pub fn act(&mut self, now: Time, call: impl FnOnce(&mut Handover, Context)) {
        call(
            &mut self.handover,
            Context { now, roster: &self.roster, copies: &self.shelf, small_fleet: 256 },
        );
    }

    pub fn is_sealed(&self, address: Position) -> bool {
        !self.is_gone && self.handover.sealed_group(address).is_some()
    }
}
