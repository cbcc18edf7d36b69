//! The cells that wait to be asked about.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::stalls::Stalls;

/// Bounds the memory that rumours, which may be false, can take.
const MAX_TELLERS: usize = 16;

/// A cell, and when it came into doubt.
pub(super) type Lead = (Cell, Time);

/// The cells on which one node differs from this one.
struct Tale {
    leads: Vec<Lead>,
    trust: Trust,
}

/// One node's outdated list must not have the whole fleet ask about all of it. So one cell is tried first.
enum Trust {
    Untried(Stalls),
    Trying { cell: Cell, is_said_stalled: bool },
    Earned,
}

#[derive(Default)]
pub(super) struct Leads {
    /// None is empty.
    told: BTreeMap<PublicKey, Tale>,
    /// What is left of the present check of the list.
    unchecked: Vec<Lead>,
    /// The cell that stands for the whole list in that check.
    sample: Option<Cell>,
}

impl Leads {
    pub fn is_empty(&self) -> bool {
        self.told.is_empty() && self.unchecked.is_empty()
    }

    /// Replaces what `teller` said before. `rumour` is its list, if the leads are only hearsay.
    pub fn note(
        &mut self,
        rng: &mut ChaCha8Rng,
        teller: PublicKey,
        mut leads: Vec<Lead>,
        rumour: Option<Stalls>,
    ) {
        // Tellers that arrive first, and cells that are named first, must not keep the others out.
        if self.told.len() == MAX_TELLERS {
            let dropped = self.told.keys().nth(rng.random_range(..MAX_TELLERS)).copied();
            self.told.retain(|key, _| Some(*key) != dropped);
        }
        let start = rng.random_range(..leads.len());
        leads.rotate_left(start);
        self.told
            .insert(teller, Tale { leads, trust: rumour.map_or(Trust::Earned, Trust::Untried) });
    }

    /// Follows the rumours that `known` bears out so far, and drops those whose trial has ended otherwise.
    pub fn weigh(&mut self, known: &Stalls, is_undecided: impl Fn(Cell) -> bool) {
        self.told.retain(|_, tale| match tale.trust {
            Trust::Trying { cell, is_said_stalled } if known.touches(cell) == is_said_stalled => {
                tale.trust = Trust::Earned;
                true
            }
            Trust::Trying { cell, .. } => is_undecided(cell),
            Trust::Untried(_) | Trust::Earned => true,
        });
    }

    /// Starts a check of `leads`, unless the last has not reached its end.
    pub fn recheck(&mut self, leads: impl Iterator<Item = Lead>) {
        if self.unchecked.is_empty() {
            self.unchecked.extend(leads);
        }
    }

    /// Draws the cell that stands for the list. While any cell stays stalled, other nodes' lists keep coming, and
    /// show which have reopened. Once none does, nothing comes, and any cell shows it.
    pub fn draw_sample(&mut self, rng: &mut ChaCha8Rng, known: &Stalls) -> Option<Cell> {
        self.sample = known.cells().choose(rng).copied();
        self.sample
    }

    /// Whether that cell has come off the list. It says so once.
    pub fn has_sample_reopened(&mut self, known: &Stalls) -> bool {
        self.sample.take_if(|cell| !known.touches(*cell)).is_some()
    }

    /// Each teller is as likely to have its turn, and the check as likely as all of them.
    pub fn pop(&mut self, rng: &mut ChaCha8Rng) -> Option<Lead> {
        let is_ready = |tale: &&mut Tale| !matches!(tale.trust, Trust::Trying { .. });
        let mut ready = Vec::from_iter(self.told.values_mut().filter(is_ready));
        if ready.is_empty() || !self.unchecked.is_empty() && rng.random() {
            return self.unchecked.pop();
        }
        let tale = ready.swap_remove(rng.random_range(..ready.len()));
        let lead @ (cell, _) = tale.leads.pop()?;
        if let Trust::Untried(rumour) = &tale.trust {
            tale.trust = Trust::Trying { cell, is_said_stalled: rumour.touches(cell) };
        }
        self.told.retain(|_, tale| !tale.leads.is_empty());
        Some(lead)
    }
}
