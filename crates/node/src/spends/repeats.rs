//! Turns for parent checks that have failed before.
//!
//! If checks fail because a link is full, repeating them all at once keeps it full for good. So they
//! pass through a window, which halves while this node's link is full, and when a check passes late.
//! Checks that get no answer leave it alone, so stalled groups do not look like overload.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashSet;
use thistle_protocol::Time;
use thistle_protocol::pace::Window;

use super::read::Subject;
use super::{MAX_FLIGHTS, Purpose};

/// All that wait get a turn within so many checks' time, once the window is whole. That leaves half the
/// promised minute for a burn, however many checks are slow because their groups are stalled.
const MOST_ROUNDS: usize = 10;
const LEAST_SHARE: usize = 2;
const WINDOW: Window = Window::new(MAX_FLIGHTS, Duration::from_secs(4));

pub(super) struct Repeats {
    waiting: VecDeque<(Purpose, Vec<Subject>)>,
    running: HashSet<Purpose>,
    window: Window,
    /// How many may run, as of this turn.
    room: usize,
}

impl Default for Repeats {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), running: HashSet::default(), window: WINDOW, room: 1 }
    }
}

impl Repeats {
    pub fn push(&mut self, purpose: Purpose, subjects: Vec<Subject>) {
        self.waiting.push_back((purpose, subjects));
    }

    /// Takes a sign of a full link.
    pub fn halve(&mut self, now: Time) {
        self.window.halve(now, self.running.len());
    }

    pub fn begin_turn(&mut self, now: Time) {
        let share = (self.waiting.len() + self.running.len()).div_ceil(MOST_ROUNDS);
        self.room = self.window.size(now).min(share.max(LEAST_SHARE));
    }

    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.running.len() < self.room
    }

    pub fn pop(&mut self) -> Option<(Purpose, Vec<Subject>)> {
        let next = self.is_ready().then(|| self.waiting.pop_front())??;
        assert!(self.running.insert(next.0), "each check has a number of its own");
        Some(next)
    }

    /// Whether it is a repeat that others wait behind. Such a check asks each member only once.
    pub fn is_crowded(&self, purpose: &Purpose) -> bool {
        !self.waiting.is_empty() && self.running.contains(purpose)
    }

    /// Takes the end of any check.
    pub fn end(&mut self, purpose: &Purpose) {
        self.running.remove(purpose);
    }
}
