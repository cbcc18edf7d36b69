//! A leaver gives notice, so that the nodes next in line copy its cells before it goes.
//!
//! In a group with two faulty members no request passes until the newcomer has sealed, and without
//! a copy that takes as long as the cell is.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, cells};
use thistle_protocol::{Message, Notice, Time};

use crate::shared::Shared;

const NOTICE_INTERVAL: Duration = Duration::from_millis(250);
/// A notice or its answer holds for this long. A standby that says nothing is not waited for.
const WORD_LASTS: Duration = Duration::from_secs(1);
/// A standby may lie, or its cell may be stalled, so a leaver waits no longer than this.
const PATIENCE: Duration = Duration::from_secs(60);
/// Enough for the leaver to wait for its turn, and for its fact to be made.
const COPY_LASTS: Duration = Duration::from_secs(30);
const MAX_LEAVERS: usize = 64;

/// The standby's side: who has given notice, and until when that stands.
#[derive(Default)]
pub(crate) struct Leavers(BTreeMap<PublicKey, Time>);

impl Leavers {
    /// Returns whether the notice is news.
    pub fn add(&mut self, now: Time, key: PublicKey) -> bool {
        self.0.retain(|_, until| *until > now);
        (self.0.len() < MAX_LEAVERS || self.0.contains_key(&key))
            && self.0.insert(key, now + COPY_LASTS).is_none()
    }

    pub fn contains(&self, now: Time, key: &PublicKey) -> bool {
        self.0.get(key).is_some_and(|until| *until > now)
    }
}

/// The leaver's side.
pub(crate) struct Standbys {
    since: Time,
    due: Time,
    /// Until when each is waited for, unless it speaks again.
    awaited: BTreeMap<PublicKey, Time>,
}

impl Standbys {
    pub fn new(now: Time) -> Self {
        Self { since: now, due: now, awaited: BTreeMap::new() }
    }

    pub fn hear(&mut self, now: Time, from: &PublicKey, is_ready: bool) {
        if let Some(until) = self.awaited.get_mut(from) {
            *until = if is_ready { now } else { now + WORD_LASTS };
        }
    }

    /// Gives notice again if it is time, and returns whether there is nobody left to wait for.
    pub fn are_ready(&mut self, shared: &mut Shared, leaver: Position) -> bool {
        let now = shared.now;
        if self.due <= now {
            self.due = now + NOTICE_INTERVAL;
            for peer in next_in_line(shared, leaver) {
                self.awaited.entry(peer.key).or_insert(now + WORD_LASTS);
                shared.outbox.send(peer, Message::Notice(Notice::Leaving));
            }
        }
        now - self.since >= PATIENCE || self.awaited.values().all(|until| *until <= now)
    }

    pub fn next_deadline(&self) -> Time {
        self.due
    }
}

/// The nodes that would enter some group if `leaver` went.
fn next_in_line(shared: &Shared, leaver: Position) -> Vec<Peer> {
    let (roster, size) = (shared.roster(), shared.network.quorum().size());
    let mut standbys = Vec::new();
    for zone in shared.handover.iter().flat_map(|handover| handover.zones()) {
        let around = roster.live_under(zone.widened(3)).iter().map(|seat| seat.position);
        let around: Vec<Position> = around.collect();
        for (cell, members) in cells(&around, size, zone.cell()) {
            if members.contains(&leaver) {
                let widened = cells(&around, size + 1, cell).into_iter().flat_map(|(_, all)| all);
                standbys.extend(widened.filter(|position| !members.contains(position)));
            }
        }
    }
    standbys.sort_unstable();
    standbys.dedup();
    standbys.into_iter().filter_map(|position| Some(roster.at(position)?.peer())).collect()
}
