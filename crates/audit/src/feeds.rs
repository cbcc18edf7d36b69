//! How far each member's log has been read, and so which zones have been seen whole.
//!
//! A zone stays current while a majority of each of its groups is sealed, and has told of every change
//! since the zone was last current. Otherwise it must be listed anew.

use std::collections::{BTreeMap, HashMap};

use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Position, Prefix};
use thistle_protocol::{News, replication::Cursor};

use crate::census::{Census, Part};

/// A member that has taken chunks in more cells is followed anew.
const MAX_GAPS: usize = 256;

struct Feed {
    cursor: Cursor,
    /// It has told of every change after this round.
    since: u64,
    /// But in each of these cells, only after a later one.
    gaps: BTreeMap<Cell, u64>,
}

#[derive(Default)]
pub(crate) struct Feeds {
    members: HashMap<PublicKey, Feed>,
    /// The last round that has ended.
    round: u64,
    /// The zones that were not current then, by their last position, each with the round in which it was.
    behind: BTreeMap<Position, (Prefix, u64)>,
}

/// The zones that are not current.
pub(crate) struct Behind {
    /// Those that can be listed now.
    pub to_sweep: Vec<Prefix>,
    /// Those that have a stalled cell, or whose members are unknown.
    pub out_of_reach: Vec<Prefix>,
}

impl Feeds {
    /// The round that is under way, from 1 on.
    pub fn round(&self) -> u64 {
        self.round + 1
    }

    pub fn cursor(&self, member: &PublicKey) -> Option<Cursor> {
        self.members.get(member).map(|feed| feed.cursor)
    }

    pub fn note(&mut self, member: PublicKey, news: &News) {
        let (round, cursor) = (self.round(), news.end);
        match self.members.get_mut(&member) {
            Some(feed)
                if news.records.is_some() && feed.gaps.len() + news.copied.len() <= MAX_GAPS =>
            {
                feed.cursor = cursor;
                feed.gaps.extend(news.copied.iter().map(|cell| (*cell, round)));
            }
            _ => {
                _ = self
                    .members
                    .insert(member, Feed { cursor, since: round, gaps: BTreeMap::new() })
            }
        }
    }

    /// Some of what the member has told is forgotten, so in this round it vouches for no zone.
    pub fn note_loss(&mut self, member: &PublicKey) {
        let round = self.round();
        self.members.get_mut(member).into_iter().for_each(|feed| feed.since = round);
    }

    /// A record that the member has told of is dropped unread. In a zone that is behind, the others may have yet to tell
    /// of it, so this member no longer vouches for that zone.
    pub fn note_dropped(&mut self, member: &PublicKey, at: Position) {
        let (round, zone) = (self.round(), self.behind.range(at..).next());
        if let Some((_, (zone, _))) = zone.filter(|(_, (zone, _))| zone.first() <= at)
            && let Some(feed) = self.members.get_mut(member)
        {
            feed.gaps.insert(zone.cell(), round);
        }
    }

    pub fn behind(&self, census: &Census) -> Behind {
        let mut behind = Behind { to_sweep: Vec::new(), out_of_reach: census.unknown.clone() };
        for parts in census.parts.chunk_by(|one, other| one.zone == other.zone) {
            let (zone, majority) = (parts[0].zone, census.roster.quorum().majority());
            let current_in = self.current_in(zone);
            if !parts.iter().all(|part| census.works(part)) {
                behind.out_of_reach.push(zone);
            } else if parts.iter().any(|part| self.count_unbroken(part, current_in) < majority) {
                behind.to_sweep.push(zone);
            }
        }
        behind
    }

    /// Ends a round, after which all but the `missed` zones are current.
    pub fn end_round(&mut self, census: &Census, missed: impl Iterator<Item = Prefix>) {
        self.behind = missed.map(|zone| (zone.last(), (zone, self.current_in(zone)))).collect();
        self.round += 1;
        let mut members = std::mem::take(&mut self.members);
        members.retain(|key, feed| {
            feed.gaps.retain(|cell, round| *round > self.current_in(cell.prefix()));
            census.roster.get(key).is_some()
        });
        self.members = members;
    }

    /// The last round in which all of `prefix` was current.
    fn current_in(&self, prefix: Prefix) -> u64 {
        let later = self.behind.range(prefix.first()..).map(|(_, behind)| behind);
        let overlapping = later.take_while(|(zone, _)| zone.first() <= prefix.last());
        overlapping.map(|(_, round)| *round).min().unwrap_or(self.round)
    }

    /// How many of those who work in `part` have told of all its changes after `round`.
    fn count_unbroken(&self, part: &Part, round: u64) -> usize {
        let is_gap =
            |(cell, at): (&Cell, &u64)| *at > round && cell.intersection(part.cell).is_some();
        let feeds = part.workers.iter().filter_map(|key| self.members.get(key));
        feeds.filter(|feed| feed.since <= round && !feed.gaps.iter().any(is_gap)).count()
    }
}
