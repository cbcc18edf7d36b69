//! Keeps this node's copy of its cells level with its neighbours'.
//!
//! One mechanism serves continuous reconciliation, catching up after a restart, copying ahead, and
//! handover: a [`Link`] to each neighbour says up to where, and in which cells, all that the
//! neighbour held is held here too. A standby uses the same links, but lets [`Arrears`] gather.

mod adopt;
mod allowance;
mod arrears;
mod chunk_copies;
mod chunk_copy;
mod costs;
mod fair_queue;
mod feeds;
mod fetch;
mod intake;
mod link;
mod lone;
mod page;
mod page_copy;
mod retries;
mod run;
mod sayings;
mod scan;
mod schedule;
mod serve;
mod strays;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashSet;
use thistle_crypto::PublicKey;
use thistle_handover::{Copies, Need};
use thistle_overlay::{Cell, Peer, Position};
use thistle_protocol::limits::MAX_CELLS;
use thistle_protocol::replication::{Answer, Cursor, Key, Message, Query, Salt};
use thistle_protocol::{Level, Time};
use thistle_store::decode;

use self::arrears::{Arrears, Rounds, is_in};
use self::chunk_copies::ChunkCopies;
pub use self::chunk_copies::NEXT_IN_LINE_HASTE;
use self::intake::Intake;
use self::link::Link;
use self::retries::Retries;
use self::sayings::Sayings;
pub use self::schedule::planned_copy_time;
use self::serve::Server;
pub(crate) use self::strays::Strays;
pub(crate) use self::sweep::Sweeper;
use crate::Result;
use crate::holdings::{Holdings, merged};
use crate::marks::doubts::Doubts;
use crate::marks::rulings::Rulings;
use crate::pacer::Pacer;
use crate::records::{Known, LINKS, Records};
use crate::shared::Shared;

/// How long a link to a node that shares no group with this one outlasts its last use.
const LINGER: Duration = Duration::from_secs(20);
/// Cursors are saved this often. A restart reads at most this much of each log again.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// Enough for a fact to be made and to spread.
const HEARING_WITHIN: Duration = Duration::from_secs(2);
/// Payments wait for a hearing, so comparisons that nobody waits for rest this long when one begins.
const HEARING_LASTS: Duration = Duration::from_millis(500);
/// The pace of comparisons that nobody waits for. It is about that of a refill.
const IDLE_ENTRIES_PER_S: u32 = 8000;
/// The pace of a round's fetching, which is about an eighth of a core.
const ROUND_ITEMS_PER_S: u32 = 4000;
const MAX_LINKS: usize = 512;

/// What the links of one node have in common.
struct Common {
    /// The cells whose records this node wants.
    held: Vec<Cell>,
    /// Those of them that someone may wait for. In the others it is a standby.
    close: Vec<Cell>,
    /// Those in which clients have been writing to it, so that the logs there tell it little. None at level 1.
    served: Vec<Cell>,
    /// The members of the other close cells.
    sources: BTreeSet<PublicKey>,
    /// The nodes whose logs are read only once a round.
    acquaintances: BTreeSet<PublicKey>,
    /// Until when a hearing may wait for each node.
    awaited: BTreeMap<PublicKey, Time>,
    arrears: Arrears,
    intake: Intake,
    /// For comparisons that nobody waits for.
    idle_pacer: Pacer,
    /// For arrears that nobody waits for.
    round_pacer: Pacer,
    /// What some link is fetching, so that six neighbours do not all send it.
    fetching: HashSet<Key>,
    sayings: Sayings,
    doubts: Doubts,
    /// A link has got further since this was last taken.
    has_grown: bool,
    /// A fetch has ended, which others may have waited for.
    has_fetched: bool,
    last_copied: Time,
    /// Until then this node expects to enter a group at any moment.
    hearing_by: Time,
    chunk_copies: ChunkCopies,
}

impl Default for Common {
    fn default() -> Self {
        Self {
            held: Vec::new(),
            close: Vec::new(),
            served: Vec::new(),
            sources: BTreeSet::new(),
            acquaintances: BTreeSet::new(),
            awaited: BTreeMap::new(),
            arrears: Arrears::default(),
            intake: Intake::default(),
            idle_pacer: Pacer::new(IDLE_ENTRIES_PER_S),
            round_pacer: Pacer::new(ROUND_ITEMS_PER_S),
            fetching: HashSet::default(),
            sayings: Sayings::default(),
            doubts: Doubts::default(),
            has_grown: false,
            has_fetched: false,
            last_copied: Time(0),
            hearing_by: Time(0),
            chunk_copies: ChunkCopies::default(),
        }
    }
}

impl Common {
    /// Whether a hearing is near that would wait for what `peer` logs now.
    fn expects_hearing(&self, now: Time, peer: &PublicKey) -> bool {
        now < self.hearing_by && self.sources.contains(peer)
    }

    /// Returns whether it serves a cell that it did not before.
    fn choose_served(&mut self, shared: &Shared, holdings: &Holdings) -> bool {
        let mut served = Vec::new();
        let (has_tags, mut has_grown) = (shared.membership.level() >= Level::SECOND, false);
        self.sources.clear();
        for (cell, members) in &holdings.groups {
            let was_served = cell.without(self.served.iter().copied()).is_empty();
            let is_sealed =
                shared.handover.as_ref().is_some_and(|it| it.is_sealed_throughout(*cell));
            let has_room = has_tags && served.len() < MAX_CELLS;
            if has_room && members.contains(&shared.key) && (was_served || is_sealed) {
                served.push(*cell);
                has_grown |= !was_served;
            } else {
                self.sources.extend(members);
            }
        }
        self.served = merged(served.into_iter(), &[]);
        has_grown
    }

    /// Whether a seal could wait for the comparison of `cell` with `peer`.
    fn is_pressing(&self, peer: &PublicKey, cell: Cell) -> bool {
        touches(&self.close, cell)
            && (!self.acquaintances.contains(peer) || self.awaited.contains_key(peer))
    }
}

fn touches(cells: &[Cell], cell: Cell) -> bool {
    cells.iter().any(|own| own.intersection(cell).is_some())
}

#[derive(Default)]
pub(crate) struct Replicator {
    links: BTreeMap<PublicKey, Link>,
    common: Common,
    server: Server,
    rounds: Rounds,
    retries: Retries,
    rulings: Rulings,
    due: Option<Time>,
    saved_at: Time,
    /// The last piece of bulk work was for a neighbour.
    has_served: bool,
    /// With so many lone entries, a neighbour's scans may be waiting for room.
    crowded_from: usize,
}

impl Replicator {
    pub fn open(shared: &mut Shared) -> Result<Self> {
        let mut rows = Vec::new();
        shared.records.store().scan(LINKS, &[], &mut |key, value| {
            rows.push((decode(LINKS, key), decode(LINKS, value)));
            std::ops::ControlFlow::Continue(())
        })?;
        let salt = Salt(Position::of(&shared.secret.derive("thistle/tag-salt", &())).0);
        shared.records.known = Known::new(salt);
        let rounds = Rounds::new(shared);
        let mut replicator = Self { saved_at: shared.now, rounds, ..Self::default() };
        replicator.common.last_copied = shared.now;
        replicator.common.intake = Intake::open(shared)?;
        replicator.crowded_from = shared.config.lone_entries.div_ceil(2);
        for (row, coverage) in rows {
            let row: PublicKey = row?;
            let is_aliased = shared.roster().get(&link::alias(row)).is_some()
                || replicator.common.intake.lone.count(&link::alias(row)) > 0;
            let key = if is_aliased { link::alias(row) } else { row };
            if replicator.links.contains_key(&key) {
                shared.records.store_mut().delete(LINKS, &row.0);
                continue;
            }
            let mut link = Link::new(key, coverage?, shared.now + LINGER);
            link.is_aliased = is_aliased;
            replicator.common.held.extend(link.scanned());
            replicator.links.insert(key, link);
        }
        Ok(replicator)
    }

    pub fn held(&self) -> &[Cell] {
        &self.common.held
    }

    /// The held cells that someone may wait for.
    pub fn close(&self) -> &[Cell] {
        &self.common.close
    }

    /// Sets the cells to keep, and the nodes to follow for as long as they share one.
    pub fn hold(&mut self, shared: &mut Shared, holdings: &Holdings) {
        let Holdings { close, neighbours, acquaintances, .. } = holdings;
        let (common, held) = (&mut self.common, Vec::from_iter(holdings.cells()));
        let is_changed = held != common.held || *close != common.close;
        common.chunk_copies.keep_to(shared.now, holdings);
        common.awaited.retain(|_, until| *until > shared.now);
        if is_changed {
            common.arrears.keep_to(&held, close);
            common.intake.lone.retain(shared.records.store_mut(), |_, key| is_in(&held, key));
            (common.held, common.close) = (held, close.clone());
        }
        self.links.retain(|key, link| {
            let is_kept = neighbours.contains(key)
                || acquaintances.contains(key)
                || link.keep_until > shared.now;
            if !is_kept {
                link.close(shared, common);
            }
            is_kept
        });
        for key in neighbours.iter().chain(acquaintances) {
            self.link(shared.now, *key);
        }
        let common = &mut self.common;
        let serves_more = common.choose_served(shared, holdings);
        let before = std::mem::replace(&mut common.acquaintances, acquaintances.clone());
        for (key, link) in &mut self.links {
            if is_changed || link.is_new() {
                link.follow_held(shared, common);
            }
            if serves_more {
                link.end_feed();
            }
            if before.contains(key) && !acquaintances.contains(key) {
                link.poll_now(shared.now);
                link.start_waiting(common);
            }
        }
        self.due = Some(shared.now);
    }

    fn link(&mut self, now: Time, key: PublicKey) -> Option<&mut Link> {
        if self.links.len() >= MAX_LINKS && !self.links.contains_key(&key) {
            return None;
        }
        let link = self.links.entry(key).or_insert_with(|| Link::new(key, Default::default(), now));
        link.keep_until = now + LINGER;
        Some(link)
    }

    /// Reads `peer`'s log to its end now, unless it has been read up to `cursor`.
    pub fn hurry(&mut self, now: Time, peer: PublicKey, cursor: Option<Cursor>) {
        // A seal or a release waits for it, and asks again until it is over.
        if self.common.awaited.insert(peer, now + LINGER).is_none()
            && let Some(link) = self.links.get_mut(&peer)
        {
            link.start_waiting(&self.common);
            link.wake_pages(now);
            self.common.idle_pacer.rest_until(now + HEARING_LASTS);
            self.due = Some(now);
        }
        if self.link(now, peer).is_some_and(|link| link.hurry(now, cursor)) {
            self.due = Some(now);
        }
    }

    /// Copies the lone items that a cell cannot seal without, unless further reports come soon.
    pub fn need(&mut self, now: Time, need: Need) {
        self.common.intake.need(now, need);
    }

    /// Must follow each change of view, before any cell is sealed in it.
    pub fn change_view(&mut self) {
        for (peer, cells) in self.common.intake.change_view() {
            if let Some(link) = self.links.get_mut(&peer) {
                link.uncover(&mut self.common, &cells);
            }
        }
    }

    /// Follows the logs closely for a while in the cells that this node may be about to enter.
    pub fn expect_hearing(&mut self, now: Time) {
        if std::mem::replace(&mut self.common.hearing_by, now + HEARING_WITHIN) <= now {
            let sources =
                self.links.iter_mut().filter(|(key, _)| self.common.sources.contains(key));
            sources.for_each(|(_, link)| link.poll_now(now));
            self.due = Some(now);
        }
    }

    pub fn handle(&mut self, shared: &mut Shared, from: Peer, message: Message) -> Result {
        shared.pipelines.heard(shared.now, &from.key);
        if let Message::Answer { id, body, .. } = &message {
            let is_page = match body {
                // An empty one overtakes the stream, and so says nothing of how far that is.
                Answer::Range { entries, .. } => !entries.is_empty(),
                _ => matches!(body, Answer::Items(_) | Answer::Chunk { items: Some(_), .. }),
            };
            shared.pipelines.answered(shared.now, &from.key, *id, is_page);
            self.retries.hear(shared, &self.common, from.key, *id, body);
            if let Some(link) = self.links.get_mut(&from.key) {
                link.answered_at = Some(shared.now);
            }
        }
        match message {
            Message::Query(id, query) => {
                // Its log will name the chunk, which costs nothing while that is remembered here.
                if matches!(query, Query::Chunk { .. })
                    && let Some(link) = self.links.get_mut(&from.key)
                {
                    link.poll_by(shared.now + shared.config.poll_interval);
                    self.due = self.due.into_iter().chain(link.due()).min();
                }
                return self.server.take(shared, from, id, query);
            }
            Message::Answer { id, body: Answer::Versions(versions), .. } => {
                for link in self.links.values_mut() {
                    link.hear_versions(shared, from.key, id, &versions);
                }
            }
            Message::Answer { id, body: Answer::Chunk { chunk, items }, .. } => {
                self.common.chunk_copies.hear(shared, from.key, id, chunk, items);
                return Ok(());
            }
            Message::Answer { id, body: Answer::Recalled { since, spends }, .. } => {
                return self.rulings.hear(shared, from.key, id, since, spends);
            }
            Message::Changed => {
                if let Some(link) = self.links.get_mut(&from.key) {
                    link.hear_change(shared.now);
                }
            }
            Message::Answer { id, log, drops, body } => {
                if let Some(link) = self.links.get_mut(&from.key) {
                    link.hear(shared, &mut self.common, id, log, drops, body);
                }
            }
        }
        self.due = Some(shared.now);
        Ok(())
    }

    /// Returns whether there is work that sets no deadline, and waits for any turn.
    pub fn begin_turn(&mut self, shared: &mut Shared) -> bool {
        shared.pacer.begin_turn(shared.now);
        self.common.idle_pacer.begin_turn(shared.now);
        self.common.round_pacer.begin_turn(shared.now);
        !shared.records.news.is_empty()
            || self.common.intake.is_stirred(shared)
            || self.rounds.is_due(shared.now, shared.records.log_end().entries)
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        self.rulings.advance(shared)?;
        self.advance_round(shared);
        if self.due.is_some_and(|due| due <= shared.now) {
            for link in self.links.values_mut() {
                link.advance(shared, &mut self.common)?;
            }
            self.retries.advance(shared, &mut self.common)?;
            if std::mem::take(&mut self.common.has_fetched) {
                self.links.values_mut().for_each(|link| link.wake_pages(shared.now));
            }
            self.due = self.links.values().filter_map(Link::due).chain(self.retries.due()).min();
        }
        self.server.feed_due(shared)?;
        // Answering and storing take turns, so that neither starves the other.
        let mut idle_turns = 0;
        while idle_turns < 2 && shared.pacer.is_free(shared.now) {
            self.has_served = !self.has_served;
            let has_worked = match self.has_served {
                true => self.server.answer_next(shared)?,
                false => {
                    self.common.chunk_copies.store_next(shared, &mut self.common.last_copied)?
                }
            };
            idle_turns = if has_worked { 0 } else { idle_turns + 1 };
        }
        self.common.chunk_copies.advance(shared);
        shared.cells_in_chunk_copy.clear();
        shared.cells_in_chunk_copy.extend(self.common.chunk_copies.cells());
        if std::mem::take(&mut self.common.chunk_copies.has_ended) {
            self.links.values_mut().for_each(|link| link.start_waiting(&self.common));
            self.common.intake.review_now();
            self.due = Some(shared.now);
        }
        self.advance_intake(shared);
        Ok(())
    }

    fn advance_intake(&mut self, shared: &mut Shared) {
        if std::mem::take(&mut self.common.intake.has_waived) {
            self.save_after(shared, Duration::ZERO);
        }
        self.common.intake.advance(shared);
        for peer in Vec::from_iter(self.common.intake.lone.peers()) {
            let Some(link) = self.links.get_mut(&peer) else {
                self.common.intake.lone.forget(shared.records.store_mut(), &peer);
                continue;
            };
            link.start_review(shared.now, &mut self.common);
            self.due = self.due.into_iter().chain(link.due()).min();
        }
    }

    fn advance_round(&mut self, shared: &Shared) {
        let Common { acquaintances, arrears, .. } = &mut self.common;
        if let Some(began_at) = self.rounds.end(shared.now) {
            arrears.make_due(|peer, _, at| at <= began_at || acquaintances.contains(peer));
            self.links.values_mut().for_each(|link| link.start_batch(shared.now, arrears));
            self.due = Some(shared.now);
        }
        if !shared.strain.is_strained(shared.now)
            && self.rounds.begin(shared.now, &shared.config, shared.records.log_end().entries)
        {
            let rare = self.links.iter_mut().filter(|(key, _)| acquaintances.contains(key));
            rare.for_each(|(_, link)| link.poll_now(shared.now));
            self.due = Some(shared.now);
        }
    }

    /// Comes after the turn's reports. A page that ended short of its report's cursor would cost
    /// the asker another round trip.
    pub fn answer_urgent(&mut self, shared: &mut Shared) -> Result {
        self.server.answer_urgent(shared)
    }

    /// A datagram is about to go to `reader`, and has room for a page of the log. Returns whether one went.
    pub fn feed_along(&mut self, shared: &mut Shared, reader: &PublicKey) -> Result<bool> {
        self.server.feed_along(shared, reader)
    }

    /// Saves the cursors a little early, since an fsync is coming anyway.
    pub fn save_along(&mut self, shared: &mut Shared) {
        self.save_after(shared, SAVE_INTERVAL * 2 / 3);
    }

    fn save_after(&mut self, shared: &mut Shared, gap: Duration) {
        if shared.now - self.saved_at >= gap {
            self.saved_at = shared.now;
            self.links.values_mut().for_each(|link| link.save(shared, &self.common));
        }
    }

    /// Slow upkeep: saves cursors, and asks again about marks that too few have vouched for.
    pub fn tick(&mut self, shared: &mut Shared) -> Result {
        self.save_after(shared, SAVE_INTERVAL);
        self.common.sayings.age();
        shared.pipelines.forget_old(shared.now);
        self.common.intake.allowances.forget_unused(shared.now);
        self.retries.start(shared, &mut self.common)?;
        self.due = self.due.into_iter().chain(self.retries.due()).min();
        Ok(())
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        let bulk =
            [self.server.next_deadline(shared), self.common.chunk_copies.next_deadline(shared)];
        let own =
            [self.due, self.rulings.next_deadline(), self.common.intake.next_deadline(shared)];
        bulk.into_iter().chain(own).flatten().min()
    }

    /// Whether more has been copied since this was last asked.
    pub fn take_growth(&mut self) -> bool {
        std::mem::take(&mut self.common.has_grown)
    }

    pub fn has_grown(&self) -> bool {
        self.common.has_grown
    }

    pub fn last_copied(&self) -> Time {
        self.common.last_copied
    }

    /// When `peer` last answered any question. A neighbour's log brings an answer every few seconds.
    pub fn answered_at(&self, peer: &PublicKey) -> Option<Time> {
        self.links.get(peer)?.answered_at
    }

    /// Whether all that `peer` held in `cell` a moment ago is held here.
    pub fn covers(&self, peer: &PublicKey, cell: Cell) -> bool {
        self.links.get(peer).is_some_and(|link| link.covers(&self.common, cell))
    }

    /// Whether `peer` answers, and has much in its log from while this node was away.
    pub fn trails(&self, peer: &PublicKey) -> bool {
        self.links.get(peer).is_some_and(Link::is_catching_up)
    }

    /// How many cells are still being compared, counted once for each neighbour.
    pub fn backlog(&self) -> usize {
        self.links.values().map(Link::scans).sum()
    }

    pub fn copies<'a>(&'a self, records: &'a Records) -> impl Copies + 'a {
        Copied { replicator: self, records }
    }
}

struct Copied<'a> {
    replicator: &'a Replicator,
    records: &'a Records,
}

impl Copies for Copied<'_> {
    fn log_end(&self) -> Cursor {
        self.records.log_end()
    }

    fn own_drops(&self) -> u64 {
        self.records.drops()
    }

    fn has_copied(&self, peer: &PublicKey, cell: Cell, cursor: Cursor) -> bool {
        let link = self.replicator.links.get(peer);
        link.is_some_and(|link| link.has_reached(cursor)) && self.replicator.covers(peer, cell)
    }

    fn lone_listers(&self, cell: Cell) -> BTreeSet<Vec<PublicKey>> {
        self.replicator.common.intake.lone.lister_sets(cell)
    }

    fn is_crowded(&self, peer: &PublicKey) -> bool {
        self.replicator.common.intake.lone.count(peer) >= self.replicator.crowded_from
    }

    fn drops_of(&self, peer: &PublicKey) -> u64 {
        self.replicator.links.get(peer).map_or(0, Link::drops)
    }

    fn doubts(&self, peer: &PublicKey, cell: Cell) -> bool {
        // A failed read stops the node at its next use of the store. Until then, claim nothing.
        self.replicator.common.doubts.any_from(self.records, peer, cell).unwrap_or(true)
            || self.records.awaits_shares(peer, cell)
            || self.replicator.common.intake.lone.any_from(peer, cell)
    }

    fn awaits_answer(&self, leaver: &PublicKey, now: Time) -> bool {
        self.replicator.rulings.awaits(leaver, now)
    }

    fn has_yet_to_rule(&self) -> bool {
        self.replicator.rulings.are_due(self.records).unwrap_or(true)
    }
}
