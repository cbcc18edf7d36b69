//! How many cells freeze for good: a view loses `f+1` disks before the first of them is evicted.
//!
//! Nodes are lost one by one and by whole machines, all without notice and independently. Each loss
//! is open for a *window*, until its groups have sealed without it. The windows are measured by
//! `experiments/evictions`.

use thistle_overlay::{MachineShare, Quorum};

use crate::stall::choose;

const YEAR_S: f64 = 365.0 * 86_400.0;

/// The mean times, in seconds.
#[derive(clap::Args, Clone, Copy, Debug)]
pub struct Windows {
    /// Seconds from an isolated loss until its groups have sealed without it.
    #[arg(long, default_value_t = 4.3, value_parser = seconds)]
    pub window_s: f64,
    /// The same for the nodes of a machine that is too large to be evicted at once.
    #[arg(long, default_value_t = 55.0, value_parser = seconds)]
    pub machine_window_s: f64,
    /// Seconds until a node has stood aside, after a departure drew it in beside others of its machine.
    #[arg(long, default_value_t = 5.0, value_parser = seconds)]
    pub aside_window_s: f64,
}

fn seconds(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value| (0.0..=3_600.0).contains(value));
    value.ok_or_else(|| "give a number of seconds from 0 to 3600".to_owned())
}

/// A fleet of equal machines, and how it loses disks.
#[derive(Clone, Copy)]
pub struct Fleet {
    pub quorum: Quorum,
    pub groups: usize,
    pub share: MachineShare,
    /// How often a node is lost by itself, a year.
    pub node_losses: f64,
    /// How often a machine is.
    pub machine_losses: f64,
}

impl Fleet {
    /// The lowest order: one machine takes some members of a group, and each of the rest goes alone.
    pub fn freezes_per_year(self, windows: Windows) -> f64 {
        let Self { quorum, share, node_losses, machine_losses, .. } = self;
        let (size, fatal) = (quorum.size(), quorum.witnesses());
        let machine_window_s =
            if share.is_small() { windows.window_s } else { windows.machine_window_s };
        // How often a member is lost either way, and the chances that it is lost and not yet replaced.
        let losses = node_losses + machine_losses;
        let machine_open = machine_losses * machine_window_s / YEAR_S;
        let open = node_losses * windows.window_s / YEAR_S + machine_open;
        let apart =
            size as f64 * losses * choose(size - 1, fatal - 1) * open.powi(fatal as i32 - 1);

        let is_sibling = (share.here - 1) as f64 / (share.here + share.elsewhere - 1) as f64;
        let together = |count: usize| {
            let rest = fatal - count;
            let ways = choose(size, count) * choose(size - count, rest);
            // Any member's departure may draw in one too many, until that has stood aside.
            let excess = match share.can_be_spread(quorum, false) {
                true => count.saturating_sub(share.most_in_group(quorum, false)),
                false => 0,
            };
            let share_of_time =
                (size as f64 * losses * windows.aside_window_s / YEAR_S).powi(excess as i32);
            let machine_goes_last = machine_losses * open.powi(rest as i32);
            let other_goes_last =
                rest as f64 * losses * machine_open * open.powi(rest.max(1) as i32 - 1);
            ways * is_sibling.powi(count as i32 - 1)
                * share_of_time
                * (machine_goes_last + other_goes_last)
        };
        self.groups as f64 * (apart + (2..=fatal.min(share.here)).map(together).sum::<f64>())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Plays `years` of a group whose members are dealt to `machines`, `f` to one at most.
    fn simulate(random: &mut ChaCha8Rng, fleet: Fleet, windows: Windows, years: f64) -> f64 {
        let machines = (fleet.share.here + fleet.share.elsewhere) / fleet.share.here;
        let homes: [usize; 7] = std::array::from_fn(|_| random.random_range(0..machines));
        let sharing = |home: &usize| homes.iter().filter(|other| *other == home).count();
        if homes.iter().any(|home| sharing(home) > 2) {
            return 0.0;
        }
        let losses = fleet.node_losses + fleet.machine_losses;
        let (mut now, mut open_until, mut freezes) = (0.0, [0.0; 7], 0.0);
        while now < years * YEAR_S {
            now -= (1.0 - random.random::<f64>()).ln() * YEAR_S / (7.0 * losses);
            let open = |until: &[f64; 7]| until.iter().filter(|end| **end > now).count();
            let (member, before) = (random.random_range(0..7), open(&open_until));
            if random.random_bool(fleet.node_losses / losses) {
                open_until[member] = f64::max(open_until[member], now + windows.window_s);
            } else if random.random_ratio(1, sharing(&homes[member]) as u32) {
                let struck = (0..7).filter(|other| homes[*other] == homes[member]);
                struck.for_each(|other| open_until[other] = now + windows.machine_window_s);
            }
            freezes += f64::from(before < 3 && open(&open_until) >= 3);
        }
        freezes
    }

    #[test]
    fn the_formula_agrees_with_simulated_groups_on_shared_machines() {
        let windows = Windows { window_s: 300.0, machine_window_s: 3_000.0, aside_window_s: 0.0 };
        let share = MachineShare { here: 800, elsewhere: 39_200 };
        let (groups, years, mut random) = (2_000, 2.0, ChaCha8Rng::seed_from_u64(1));
        for (node_losses, machine_losses) in [(1_000.0, 0.0), (500.0, 20.0), (0.0, 100.0)] {
            let fleet =
                Fleet { quorum: Quorum::default(), groups, share, node_losses, machine_losses };
            let seen: f64 = (0..groups).map(|_| simulate(&mut random, fleet, windows, years)).sum();
            let ratio = seen / years / fleet.freezes_per_year(windows);
            assert!((0.75..1.1).contains(&ratio), "{ratio} at {node_losses}, {machine_losses}");
        }
    }

    #[test]
    fn a_grace_period_of_48_s_freezes_190_cells_a_year_and_quick_eviction_under_2() {
        let (quorum, share) = (Quorum::default(), MachineShare { here: 1, elsewhere: 39_999 });
        let fleet = Fleet {
            quorum,
            groups: 43_000,
            share,
            node_losses: 0.03 * 8_760.0,
            machine_losses: 0.0,
        };
        let with = |window_s| {
            fleet.freezes_per_year(Windows { window_s, machine_window_s: 0.0, aside_window_s: 0.0 })
        };
        assert_eq!([with(48.0).round(), with(4.8).round()], [190.0, 2.0]);
    }
}
