//! A leaver gives notice, so that the nodes next in line copy its cells before it goes.
//!
//! In a group with two faulty members no request passes until the newcomer has sealed, and without
//! a copy that takes as long as the cell is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_membership::FEWEST_MEMBERS;
use thistle_overlay::{Peer, Position, cells, crowding_machines};
use thistle_protocol::{Message, Notice, Time};

use crate::shared::Shared;

const NOTICE_INTERVAL: Duration = Duration::from_millis(250);
/// A notice or its answer holds for this long. A standby that says nothing is not waited for.
const WORD_LASTS: Duration = Duration::from_secs(1);
/// A standby may lie, or its cell may be stalled, so a leaver waits longer only to keep a majority.
const PATIENCE: Duration = Duration::from_secs(60);
/// Long enough for the silent nodes of a lost machine to be evicted, even in the last turn.
const STALL_PATIENCE: Duration = Duration::from_secs(300);
/// Enough for the leaver to wait for its turn, and for its fact to be made.
const COPY_LASTS: Duration = Duration::from_secs(30);
const MAX_LEAVERS: usize = 64;

// One notice may be lost.
const _: () = assert!(2 * NOTICE_INTERVAL.as_millis() < WORD_LASTS.as_millis());

/// The standby's side: who has given notice, or is about to be evicted.
#[derive(Default)]
pub(crate) struct Leavers(BTreeMap<PublicKey, Leaver>);

#[derive(Default)]
struct Leaver {
    until: Time,
    first_notice_at: Option<Time>,
}

impl Leavers {
    /// Returns whether that is news.
    pub fn add(&mut self, now: Time, key: PublicKey, is_notice: bool) -> bool {
        self.0.retain(|_, leaver| leaver.until > now);
        let is_new = !self.0.contains_key(&key);
        if is_new && self.0.len() >= MAX_LEAVERS {
            return false;
        }
        let leaver = self.0.entry(key).or_default();
        leaver.until = now + COPY_LASTS;
        let is_first_notice = is_notice && leaver.first_notice_at.is_none();
        if is_first_notice {
            leaver.first_notice_at = Some(now);
        }
        is_new || is_first_notice
    }

    fn get(&self, now: Time, key: &PublicKey) -> Option<&Leaver> {
        self.0.get(key).filter(|leaver| leaver.until > now)
    }

    pub fn contains(&self, now: Time, key: &PublicKey) -> bool {
        self.get(now, key).is_some()
    }

    pub fn has_given_notice(&self, now: Time, key: &PublicKey) -> bool {
        self.get(now, key).is_some_and(|leaver| leaver.first_notice_at.is_some())
    }

    /// Whether it has waited for so long that only a copy which is under way is worth more of that.
    pub fn is_impatient(&self, now: Time, key: &PublicKey) -> bool {
        self.get(now, key).and_then(|it| it.first_notice_at).is_some_and(|at| now - at >= PATIENCE)
    }

    /// Whether `key` is about to go, and lies before this node. Of two leavers, the later reckons with the earlier.
    fn is_ahead(&self, shared: &Shared, key: &PublicKey) -> bool {
        let seats = shared.roster().get(key).zip(shared.roster().get(&shared.key));
        self.contains(shared.now, key)
            && seats.is_some_and(|(seat, own)| seat.stage.is_live() && seat.position < own.position)
    }

    /// Whether the fleet could still evict a member if this node stood aside, and all that lie before
    /// it and have given notice went too. Two that went at once would both come back, and go again.
    fn leave_room(&self, shared: &Shared) -> bool {
        let ahead = self.0.keys().filter(|key| self.is_ahead(shared, key)).count();
        shared.roster().get(&shared.key).is_none()
            || shared.roster().live().len() > shared.network.quorum().size() + 1 + ahead
    }
}

/// The leaver's side.
pub(crate) struct Standbys {
    since: Time,
    due: Time,
    /// The groups that its going would make, each with the node that would enter it.
    successions: Vec<(Peer, Vec<Peer>)>,
    /// More than `f` members of one machine, so near that other leavers could bring them together.
    clusters: Vec<Vec<Peer>>,
    /// Until when each standby is waited for, unless it speaks again.
    awaited: BTreeMap<PublicKey, Time>,
    /// Until when each member of those counts as running.
    heard: BTreeMap<PublicKey, Time>,
    /// Those whose last word was that they are not ready. A copy that fills a link can lose the next words.
    copying: BTreeSet<PublicKey>,
}

impl Standbys {
    pub fn new(now: Time) -> Self {
        let (successions, clusters, awaited, heard, copying) = Default::default();
        Self { since: now, due: now, successions, clusters, awaited, heard, copying }
    }

    pub fn hear(&mut self, now: Time, from: &PublicKey, is_ready: bool) {
        if let Some(until) = self.awaited.get_mut(from) {
            *until = if is_ready { now } else { now + WORD_LASTS };
        }
        if let Some(until) = self.heard.get_mut(from) {
            *until = now + WORD_LASTS;
            _ = if is_ready { self.copying.remove(from) } else { self.copying.insert(*from) };
        }
    }

    /// Gives notice again if it is time, and returns whether there is nobody left to wait for.
    pub fn are_ready(&mut self, shared: &mut Shared, leaver: Position, others: &Leavers) -> bool {
        let now = shared.now;
        if self.due <= now {
            self.due = now + NOTICE_INTERVAL;
            self.successions = successions(shared, leaver);
            self.clusters = clusters(shared, leaver);
            let mut told = BTreeSet::from_iter(self.clusters.concat());
            for (standby, group) in &self.successions {
                self.awaited.entry(standby.key).or_insert(now + WORD_LASTS);
                told.extend(group.iter().copied());
            }
            for peer in told {
                self.heard.entry(peer.key).or_insert(now);
                shared.outbox.send(peer, Message::Notice(Notice::Leaving));
            }
        }
        let waited = now - self.since;
        (waited >= PATIENCE || self.awaited.values().all(|until| *until <= now))
            && self.idlers(shared).is_empty()
            && !self.is_needed(shared, others)
    }

    /// Whether a successor is still copying, and its group would be short of a majority. That holds a leaver
    /// for any time. Liars cannot do so alone, since it takes over `f` members.
    fn is_needed(&self, shared: &Shared, others: &Leavers) -> bool {
        let is_copying = |peer: &Peer| {
            self.copying.contains(&peer.key)
                || self.awaited.get(&peer.key).is_some_and(|until| *until > shared.now)
        };
        let is_lacking = |peer: &&Peer| {
            is_copying(peer)
                || self.heard[&peer.key] <= shared.now
                || others.is_ahead(shared, &peer.key)
        };
        let faults = shared.network.quorum().faults();
        self.successions.iter().any(|(standby, group)| {
            is_copying(standby) && group.iter().filter(is_lacking).count() > faults
        })
    }

    /// The members that keep it from going, once they have had time to answer its notice.
    pub fn held_by(&self, shared: &Shared) -> Vec<Peer> {
        Vec::from_iter(
            self.idlers(shared).into_iter().filter(|_| shared.now - self.since >= WORD_LASTS),
        )
    }

    /// Whether this node need not stay for the sake of `leavers`. An honest one has mostly gone after
    /// [`PATIENCE`], and a liar may give notice for ever.
    pub fn has_room(&self, shared: &Shared, leavers: &Leavers) -> bool {
        leavers.leave_room(shared) || shared.now - self.since >= 2 * PATIENCE
    }

    /// The silent nodes of which its going could bring over `f` into one group. That happens
    /// between the loss of a machine and its eviction, and the group would never seal again.
    /// Once it is overdue, only its own going counts, and only nodes that do no work at all.
    fn idlers(&self, shared: &Shared) -> BTreeSet<Peer> {
        let (now, faults) = (shared.now, shared.network.quorum().faults());
        // Liars must not keep an operator from retiring. Standing aside can always wait.
        let is_overdue = shared.records.is_retiring() && now - self.since >= STALL_PATIENCE;
        let is_silent = |peer: &&Peer| {
            self.heard[&peer.key] <= now
                && (!is_overdue || shared.membership.is_missing(now, &peer.key))
        };
        let is_short = |members: &&Vec<Peer>| members.iter().filter(is_silent).count() > faults;
        let worsened = self.successions.iter().filter(|(standby, _)| is_silent(&standby));
        let clusters = self.clusters.iter().filter(|_| !is_overdue);
        let short = worsened.map(|(_, group)| group).chain(clusters).filter(is_short);
        // After the loss of a provider, leavers that are each harmless could draw in a third together.
        let is_large = shared.roster().live().len() >= FEWEST_MEMBERS;
        let next = self.successions.iter().map(|(standby, _)| standby).filter(|standby| {
            let is_dead =
                now - self.since < PATIENCE || shared.membership.is_silent(now, &standby.key);
            is_large && is_dead && now - self.since < STALL_PATIENCE
        });
        short.flatten().chain(next).filter(is_silent).copied().collect()
    }

    pub fn next_deadline(&self) -> Time {
        self.due
    }
}

/// The groups that would replace `leaver`'s if it went, each with the node that would enter.
fn successions(shared: &Shared, leaver: Position) -> Vec<(Peer, Vec<Peer>)> {
    let (roster, size) = (shared.roster(), shared.network.quorum().size());
    let peer = |position: &Position| Some(roster.at(*position)?.peer());
    let mut found = Vec::new();
    for zone in shared.handover.iter().flat_map(|handover| handover.zones()) {
        let around = roster.live_under(zone.widened(3)).iter().map(|seat| seat.position);
        let around: Vec<Position> = around.collect();
        let groups = cells(&around, size, zone.cell()).into_iter();
        for (cell, members) in groups.filter(|(_, members)| members.contains(&leaver)) {
            for (_, mut next) in cells(&around, size + 1, cell) {
                next.retain(|position| *position != leaver);
                let standby = next.iter().find(|it| !members.contains(it)).and_then(peer);
                found.extend(standby.map(|it| (it, next.iter().filter_map(peer).collect())));
            }
        }
    }
    found
}

/// The members of each machine that has over `f` within two groups' worth of some cell of `leaver`.
fn clusters(shared: &Shared, leaver: Position) -> Vec<Vec<Peer>> {
    let (roster, quorum) = (shared.roster(), shared.network.quorum());
    let mut found = BTreeSet::new();
    for zone in shared.handover.iter().flat_map(|handover| handover.zones()) {
        let around =
            Vec::from_iter(roster.live_under(zone.widened(3)).iter().map(|it| it.position));
        let near = cells(&around, 2 * quorum.size(), zone.cell()).into_iter();
        for (_, members) in near.filter(|(_, members)| members.contains(&leaver)) {
            let others = members.iter().filter(|position| **position != leaver);
            let peers = Vec::from_iter(others.filter_map(|it| Some(roster.at(*it)?.peer())));
            // The leaver's own machine runs, and a whole devnet is on it.
            let is_own = |machine| roster.at(leaver).is_some_and(|own| own.machine() == machine);
            for machine in crowding_machines(peers.iter().copied(), quorum) {
                let cluster = peers.iter().copied().filter(|peer| peer.machine() == machine);
                found.extend((!is_own(machine)).then(|| Vec::from_iter(cluster)));
            }
        }
    }
    Vec::from_iter(found)
}
