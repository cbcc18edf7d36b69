//! Turns for parent checks that have failed before.
//!
//! If checks fail because a link is full, repeating them all at once keeps it full for good. So they
//! pass through a window, which halves when one is slow and grows when one is quick.

use std::collections::VecDeque;

use foldhash::HashSet;

use super::Purpose;
use super::read::Subject;

const LEAST_WINDOW: usize = 2;
/// Unless the link is full, all that wait get a turn within so many checks' time. That leaves half the
/// promised minute for a burn, however many checks are slow because their groups are stalled.
const MOST_ROUNDS: usize = 10;

#[derive(Default)]
pub(super) struct Repeats {
    waiting: VecDeque<(Purpose, Vec<Subject>)>,
    running: HashSet<Purpose>,
    window: usize,
    pub is_strained: bool,
}

impl Repeats {
    pub fn push(&mut self, purpose: Purpose, subjects: Vec<Subject>) {
        self.waiting.push_back((purpose, subjects));
    }

    fn room(&self) -> usize {
        let all = self.waiting.len() + self.running.len();
        let share = if self.is_strained { 0 } else { all.div_ceil(MOST_ROUNDS) };
        self.window.max(LEAST_WINDOW).max(share)
    }

    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.running.len() < self.room()
    }

    pub fn pop(&mut self) -> Option<(Purpose, Vec<Subject>)> {
        let next = self.is_ready().then(|| self.waiting.pop_front())??;
        self.running.insert(next.0);
        Some(next)
    }

    /// Whether it is a repeat that others wait behind. Such a check asks each member only once.
    pub fn is_crowded(&self, purpose: &Purpose) -> bool {
        !self.waiting.is_empty() && self.running.contains(purpose)
    }

    /// Takes the end of any check.
    pub fn end(&mut self, purpose: &Purpose, was_quick: bool) {
        let room = self.room();
        if self.running.remove(purpose) {
            self.window = if was_quick {
                (room + usize::from(!self.is_strained)).min(self.waiting.len())
            } else {
                room / 2
            };
        }
    }
}
