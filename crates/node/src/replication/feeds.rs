//! Sends neighbours the next pages of this node's quiet log unasked.
//!
//! A poll costs two datagrams and wakes each end. A fed page costs one, or none when it goes with a
//! stamp. Nothing rests on a feed: a reader that gets no page in time asks, as it would without.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::{PublicKey, hash};
use thistle_overlay::{Cell, Peer, Position};
use thistle_protocol::Time;
use thistle_protocol::replication::{Cursor, Salt};

use super::MAX_LINKS;
use crate::Config;

/// A feed ends after this many pages, so that one whose reader has gone does not go on for ever.
const PAGES: u8 = 16;

// In thirtieths of the time between two polls of a quiet log, which is 6 s by default.
/// A page goes with a stamp from this age. A busy node stamps each juror before the page is due.
const RIDES_AT: u32 = 18;
const DUE_AT: u32 = 27;
/// The reader asks. Its answer is cut no later than a poll's would have been.
const OVERDUE_AT: u32 = 29;

const _: () = assert!(RIDES_AT < DUE_AT && DUE_AT < OVERDUE_AT && OVERDUE_AT < 30);

fn age(config: &Config, thirtieths: u32) -> Duration {
    config.poll_interval * 2 * thirtieths / 30
}

/// How long a reader waits for the next page.
pub(super) fn patience(config: &Config) -> Duration {
    age(config, OVERDUE_AT)
}

/// The id of the page that follows the one with `id`. A question that was repeated has several
/// answers with one id, so `end` is part of it: no reader takes a page that starts beyond its cursor.
pub(super) fn next_id(id: u64, end: Cursor) -> u64 {
    Position::of(&hash("thistle/next-page", &(id, end))).0
}

/// The id of the question for the rest of the page with `id`.
pub(super) fn rest_id(id: u64) -> u64 {
    Position::of(&hash("thistle/rest-of-page", &id)).0
}

/// A question that a neighbour would ask next.
pub(super) struct Feed {
    pub to: Peer,
    pub id: u64,
    pub after: Cursor,
    pub cells: Vec<Cell>,
    /// Where tags will do.
    pub served: Vec<Cell>,
    pub salt: Salt,
    sent_at: Time,
    pages_left: u8,
    /// The last page went with a stamp, so the next one probably can too.
    has_ridden: bool,
}

impl Feed {
    /// Follows the answer to a question.
    pub fn new(
        now: Time,
        to: Peer,
        id: u64,
        end: Cursor,
        cells: Vec<Cell>,
        (served, salt): (Vec<Cell>, Salt),
    ) -> Self {
        let (id, pages_left) = (next_id(id, end), PAGES);
        Self {
            to,
            id,
            after: end,
            cells,
            served,
            salt,
            sent_at: now,
            pages_left,
            has_ridden: false,
        }
    }

    /// Pages that are not likely to find a stamp all go at the same moments, and so in one turn.
    fn due(&self, config: &Config) -> Time {
        let period = age(config, DUE_AT);
        let period_us = (Time(0) + period).0.max(1);
        match self.has_ridden {
            true => self.sent_at + period,
            false => Time((self.sent_at.0 / period_us + 1) * period_us),
        }
    }

    /// Follows a page that was fed, unless that was the last.
    pub fn next(self, now: Time, end: Cursor) -> Option<Self> {
        let (id, pages_left) = (next_id(self.id, end), self.pages_left - 1);
        (pages_left > 0).then_some(Self { id, after: end, sent_at: now, pages_left, ..self })
    }
}

#[derive(Default)]
pub(super) struct Feeds {
    feeds: BTreeMap<PublicKey, Feed>,
    /// No page is due sooner.
    due: Option<Time>,
}

impl Feeds {
    pub fn insert(&mut self, config: &Config, feed: Feed) {
        if self.feeds.len() < MAX_LINKS {
            self.due = self.due.into_iter().chain([feed.due(config)]).min();
            self.feeds.insert(feed.to.key, feed);
        }
    }

    pub fn remove(&mut self, config: &Config, reader: &PublicKey) -> Option<Feed> {
        let feed = self.feeds.remove(reader)?;
        self.find_due(config);
        Some(feed)
    }

    /// The feed of a reader that is being stamped, if its page is worth sending yet.
    pub fn take_rider(&mut self, now: Time, config: &Config, reader: &PublicKey) -> Option<Feed> {
        self.feeds.get(reader).filter(|feed| now - feed.sent_at >= age(config, RIDES_AT))?;
        self.remove(config, reader).map(|feed| Feed { has_ridden: true, ..feed })
    }

    pub fn take_due(&mut self, now: Time, config: &Config) -> Vec<Feed> {
        if self.due.is_none_or(|due| due > now) {
            return Vec::new();
        }
        let due = self.feeds.extract_if(.., |_, feed| feed.due(config) <= now);
        let due = due.map(|(_, feed)| Feed { has_ridden: false, ..feed }).collect();
        self.find_due(config);
        due
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.due
    }

    fn find_due(&mut self, config: &Config) {
        self.due = self.feeds.values().map(|feed| feed.due(config)).min();
    }
}
