//! What whole machines have done with their cores, whichever program did it.

use std::{array, collections::BTreeMap, fs};

use serde::{Deserialize, Serialize};

/// A machine's time in each state of [`Ticks::STATES`], summed over its cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticks(pub [u64; 5]);

impl Ticks {
    /// In `stolen`, a virtual machine was ready to run, and its host was not.
    pub const STATES: [&str; 5] = ["user", "kernel", "stolen", "awaiting_disk", "idle"];

    /// From the first line of `/proc/stat`.
    fn parse(stat: &str) -> Self {
        let mut fields = stat.split_whitespace().skip(1).map_while(|it| it.parse().ok());
        let [user, nice, system, idle, disk, interrupts, soft, stolen]: [u64; 8] =
            array::from_fn(|_| fields.next().unwrap_or_default());
        Self([user + nice, system + interrupts + soft, stolen, disk, idle])
    }

    /// The time in all states.
    pub fn total(self) -> u64 {
        self.0.iter().sum()
    }

    /// The time in which a core could have taken no other work.
    pub fn busy(self) -> u64 {
        self.0[..3].iter().sum()
    }
}

/// Readings by host name, so that a machine with several sites counts once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machines(BTreeMap<String, Ticks>);

impl Machines {
    pub(crate) fn here() -> Self {
        let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        Self([(name, Ticks::parse(&fs::read_to_string("/proc/stat").unwrap_or_default()))].into())
    }

    /// The later reading of each.
    pub(crate) fn with(&self, other: &Self) -> Self {
        let mut all = self.0.clone();
        for (name, ticks) in &other.0 {
            let known = all.entry(name.clone()).or_default();
            *known = std::cmp::max_by_key(*known, *ticks, |it| it.total());
        }
        Self(all)
    }

    /// A machine that has not been read since is left out.
    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let change = |(name, now): (&String, &Ticks)| {
            let before = earlier.0.get(name)?;
            let ticks = Ticks(array::from_fn(|state| now.0[state].saturating_sub(before.0[state])));
            (ticks.total() > 0).then(|| (name.clone(), ticks))
        };
        Self(self.0.iter().filter_map(change).collect())
    }

    /// One for each machine.
    pub fn ticks(&self) -> impl Iterator<Item = Ticks> {
        self.0.values().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_counts_once_and_only_while_it_is_read() {
        let read = |name: &str, stat| Machines([(name.to_owned(), Ticks::parse(stat))].into());
        let lost = read("lost", "cpu 1 1 1 1 1 1 1 1 0 0");
        let before = read("shared", "cpu 10 0 10 10 10 0 0 10 0 0\ncpu0 1").with(&lost);
        let after = read("shared", "cpu 11 2 14 18 26 32 64 138 0 0").with(&before);
        assert_eq!(Vec::from_iter(after.since(&before).ticks()), [Ticks([3, 100, 128, 16, 8])]);
    }
}
