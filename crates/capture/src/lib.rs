//! Monte Carlo: an attacker buys seats at random positions until `f+1` share some group.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use thistle_overlay::Quorum;

/// A patient attacker is given a look this often. It could look more often, and would need fewer.
const LOOK_HOURS: u32 = 6;

/// How many tickets capture a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Tickets {
    /// In the network as it stands.
    pub at_once: usize,
    /// At some time, as honest nodes come and go around seats that stay.
    pub patient: usize,
    /// At once, by also getting some honest neighbours evicted.
    pub forcing: usize,
    /// By waiting and by force together: the fewest.
    pub both: usize,
}

/// A network, and what its attacker can do.
pub struct Model {
    /// Honest nodes: at least one group.
    pub nodes: usize,
    /// The share of them that is replaced each hour.
    pub churn_per_hour: f64,
    /// How long the attacker waits for honest neighbours to leave.
    pub days: u32,
    /// How many honest neighbours it can keep offline until they are evicted.
    pub forced_out: u8,
}

impl Model {
    /// The patience that the threat model assumes.
    pub const DAYS: u32 = 365;
    /// The force that it assumes.
    pub const FORCED_OUT: u8 = 10;
    /// The random networks behind its figures. At 40,000 nodes each takes a core about a second.
    pub const TRIALS: u64 = 31;

    /// For each quorum, the medians over `trials` random networks.
    pub fn medians(&self, quorums: &[Quorum], trials: u64) -> Vec<Tickets> {
        let outcomes: Vec<Vec<Tickets>> = std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..trials).map(|seed| scope.spawn(move || self.trial(quorums, seed))).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a trial does not panic"))
                .collect()
        });
        let median = |row: usize, column: fn(&Tickets) -> usize| {
            let mut values: Vec<usize> =
                outcomes.iter().map(|outcome| column(&outcome[row])).collect();
            values.sort_unstable();
            values[values.len() / 2]
        };
        let medians = |row| Tickets {
            at_once: median(row, |tickets| tickets.at_once),
            patient: median(row, |tickets| tickets.patient),
            forcing: median(row, |tickets| tickets.forcing),
            both: median(row, |tickets| tickets.both),
        };
        (0..quorums.len()).map(medians).collect()
    }

    fn trial(&self, quorums: &[Quorum], seed: u64) -> Vec<Tickets> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut honest = sorted(&positions(&mut random, self.nodes));
        // With as many seats as the honest nodes, some group is at least half the attacker's.
        let bought = positions(&mut random, self.nodes);
        let forced = |quorum: &Quorum| quorum.size() + usize::from(self.forced_out);
        let start = |quorum: &Quorum| {
            let fewest = |size| fewest_tickets(&honest, &bought, size, quorum.witnesses());
            let (at_once, forcing) = (fewest(quorum.size()), fewest(forced(quorum)));
            Tickets { at_once, patient: at_once, forcing, both: forcing }
        };
        let mut outcomes: Vec<Tickets> = quorums.iter().map(start).collect();
        let staying = (-self.churn_per_hour * f64::from(LOOK_HOURS)).exp();
        for _ in 0..self.days * 24 / LOOK_HOURS {
            honest.retain(|_| random.random_bool(staying));
            honest.extend(sorted(&positions(&mut random, self.nodes - honest.len())));
            // A stable sort only merges the two runs.
            honest.sort();
            for (Tickets { patient, both, .. }, quorum) in outcomes.iter_mut().zip(quorums) {
                for (fewest, size) in [(patient, quorum.size()), (both, forced(quorum))] {
                    *fewest = fewest_tickets(&honest, &bought[..*fewest], size, quorum.witnesses());
                }
            }
        }
        outcomes
    }
}

/// Random positions.
pub fn positions(random: &mut ChaCha8Rng, count: usize) -> Vec<u64> {
    (0..count).map(|_| random.random()).collect()
}

/// A sorted copy.
pub fn sorted(positions: &[u64]) -> Vec<u64> {
    let mut positions = positions.to_vec();
    positions.sort_unstable();
    positions
}

/// The shortest start of `bought` that captures a group, or all of it if none shorter does.
fn fewest_tickets(honest: &[u64], bought: &[u64], size: usize, needed: usize) -> usize {
    let suffices =
        |count: usize| is_captured(honest, &sorted(&bought[..count]), size, needed, 1 << 63);
    let (mut too_few, mut enough) = (0, bought.len());
    // Most looks improve on nothing, which the first guess finds out.
    let mut guess = enough - 1;
    while enough - too_few > 1 {
        *(if suffices(guess) { &mut enough } else { &mut too_few }) = guess;
        guess = too_few.midpoint(enough);
    }
    enough
}

/// Whether some address has `needed` of `hostile` among its `size` closest. Both lists are sorted,
/// and agree in all bits above `bit`.
fn is_captured(honest: &[u64], hostile: &[u64], size: usize, needed: usize, bit: u64) -> bool {
    if needed > hostile.len().min(size) {
        return false;
    }
    if needed == 0 || honest.len() + hostile.len() <= size || bit == 0 {
        return true;
    }
    let halves = |all| {
        let (zeros, ones) =
            <[u64]>::split_at(all, all.partition_point(|position| position & bit == 0));
        [zeros, ones]
    };
    let (honest, hostile) = (halves(honest), halves(hostile));
    [(0, 1), (1, 0)].into_iter().any(|(near, far)| {
        match size.checked_sub(honest[near].len() + hostile[near].len()) {
            None => is_captured(honest[near], hostile[near], size, needed, bit >> 1),
            Some(left) => {
                let needed = needed.saturating_sub(hostile[near].len());
                is_captured(honest[far], hostile[far], left, needed, bit >> 1)
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use thistle_overlay::{Cell, Position, cells};

    use super::*;

    #[test]
    fn the_search_agrees_with_the_overlays_own_groups() {
        for seed in 0..100 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (honest, bought) =
                (sorted(&positions(&mut random, 300)), positions(&mut random, 300));
            let captures = |hostile: &[u64]| {
                let all: Vec<Position> =
                    sorted(&[&honest, hostile].concat()).into_iter().map(Position).collect();
                let held = |group: &[Position]| {
                    group.iter().filter(|seat| hostile.contains(&seat.0)).count()
                };
                cells(&all, 7, Cell::ALL).iter().any(|(_, group)| held(group) >= 3)
            };
            let fewest = fewest_tickets(&honest, &bought, 7, 3);
            assert!(captures(&bought[..fewest]) && !captures(&bought[..fewest - 1]), "seed {seed}");
        }
    }

    #[test]
    fn patience_and_force_lower_the_price_and_larger_groups_raise_it() {
        let model = Model { nodes: 2_000, churn_per_hour: 0.03, days: 30, forced_out: 10 };
        let rows = model.medians(&[2, 4].map(|faults| Quorum::new(faults).unwrap()), 9);
        assert!(rows.iter().all(|row| row.patient < row.at_once && row.forcing < row.at_once));
        assert!(rows.iter().all(|row| row.both <= row.patient.min(row.forcing)));
        assert!(rows[1].both < rows[1].patient.min(rows[1].forcing));
        assert!(rows[0].at_once < rows[1].at_once);
    }
}
