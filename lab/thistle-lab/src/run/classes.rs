//! Whether the premise held for each payment while it waited.

use std::time::Duration;

use serde::Serialize;
use thistle_runtime::now;

use super::{course::SLOW, game::Game, score::Score, stalls::Breaches};

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    WithinPremise,
    BeyondPremise,
    /// Never final, and may be waiting for a cell that is still stalled.
    Unfinished,
    LostWithWallets,
}

pub struct Classes<'a> {
    game: &'a Game,
    score: &'a Score,
    breaches: Breaches,
    /// A payment that never finishes has waited for longer than the whole run.
    never: Duration,
}

impl<'a> Classes<'a> {
    pub fn new(game: &'a Game, score: &'a Score) -> Self {
        let breaches = game.breaches.lock().expect("no holder panics").clone();
        Self { game, score, breaches, never: now() - game.start }
    }

    pub fn wait(&self, payment: usize) -> Duration {
        self.score.final_wait(&self.game.trace, payment).unwrap_or(self.never)
    }

    pub fn of(&self, payment: usize) -> Class {
        let progress = &self.score.payments[payment];
        if progress.is_lost && progress.finished.is_none() {
            Class::LostWithWallets
        } else if self.wait(payment) <= SLOW || self.was_slow_first(payment) {
            Class::WithinPremise
        } else if progress.is_excused {
            Class::Unfinished
        } else if self.touches_a_breach(payment) {
            Class::BeyondPremise
        } else {
            Class::WithinPremise
        }
    }

    pub fn touches_a_breach(&self, payment: usize) -> bool {
        self.breaches.touch(self.game, self.score, payment)
    }

    /// Such a payment is within the premise, whatever it has met since.
    fn was_slow_first(&self, payment: usize) -> bool {
        let slow_after = self.game.trace.payments[payment].claim_after + SLOW;
        let due = self.score.payments[payment].due;
        due.is_some_and(|due| !self.breaches.has_any_during(due..due + slow_after))
    }
}
