//! How often `f+1` members of a group vanish before the first of them is replaced.

use std::collections::HashSet;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use thistle_capture::{positions, sorted};
use thistle_overlay::{Cell, Position, Quorum, cells};

/// The number of different groups in one random network.
pub fn distinct_groups(nodes: usize, quorum: Quorum) -> usize {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let nodes: Vec<Position> =
        sorted(&positions(random, nodes)).into_iter().map(Position).collect();
    let groups = cells(&nodes, quorum.size(), Cell::ALL).into_iter().map(|(_, group)| group);
    groups.collect::<HashSet<_>>().len()
}

/// The number of ways to pick `count` of `from`.
pub fn choose(from: usize, count: usize) -> f64 {
    (0..count).map(|taken| (from - taken) as f64 / (taken + 1) as f64).product()
}

/// A group stalls when a member vanishes while exactly `f` others await repair. Every departure is
/// taken to be unannounced, and independent of the others.
pub fn per_day(groups: usize, quorum: Quorum, churn_per_hour: f64, repair_seconds: f64) -> f64 {
    let missing = 1.0 - (-churn_per_hour * repair_seconds / 3_600.0).exp();
    let (others, faults) = (quorum.size() as i32 - 1, quorum.faults() as i32);
    let ways = choose(quorum.size() - 1, quorum.faults());
    let on_the_brink = ways * missing.powi(faults) * (1.0 - missing).powi(others - faults);
    (groups * quorum.size()) as f64 * churn_per_hour * 24.0 * on_the_brink
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    #[test]
    fn the_formula_agrees_with_a_simulated_group() {
        let (mut random, mut repaired_at, mut stalls) = (ChaCha8Rng::seed_from_u64(1), [0; 7], 0.0);
        let (days, churn_per_hour, repair_minutes) = (2_000, 0.15, 20);
        for minute in 0..days * 24 * 60 {
            for member in 0..7 {
                if repaired_at[member] <= minute && random.random_bool(churn_per_hour / 60.0) {
                    stalls += f64::from(repaired_at.iter().filter(|&&at| at > minute).count() == 2);
                    repaired_at[member] = minute + repair_minutes;
                }
            }
        }
        let expected =
            per_day(1, Quorum::default(), churn_per_hour, f64::from(repair_minutes * 60));
        let ratio = stalls / f64::from(days) / expected;
        assert!((0.8..1.2).contains(&ratio), "{ratio}");
    }
}
