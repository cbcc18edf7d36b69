//! Percentiles, the slow payments, and the times at which some address had no sealed majority.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_overlay::{Position, Prefix};
use thistle_protocol::{Time, position_of};
use thistle_world::{Id, World};

use crate::faults::Faults;
use crate::payments::{Timing, Write};

const SLOW_MS: u128 = 560;
const AFTERMATH: Duration = Duration::from_secs(5);

/// Watches 256 addresses, named by their first byte.
#[derive(Default)]
pub struct Pauses {
    since: BTreeMap<u8, Duration>,
    /// By start, length, and the nodes that sealed last.
    ended: BTreeMap<(Duration, Duration, Vec<Id>), Vec<u8>>,
    sealed: BTreeMap<u8, Vec<Id>>,
    versions: Vec<u64>,
    eager_until: Duration,
    stages: BTreeMap<Position, u64>,
}

impl Pauses {
    pub fn sample(&mut self, world: &World, now: Duration, faults: &Faults) {
        let versions = Vec::from_iter(world.honest_nodes().map(|(_, it)| it.roster().version()));
        if self.versions != versions {
            (self.versions, self.eager_until) = (versions, now + Duration::from_secs(1));
            for seat in world.roster().seats_under(Prefix::ROOT) {
                let earlier = self.stages.insert(seat.position, seat.stage.0);
                if !now.is_zero() && earlier != Some(seat.stage.0) {
                    let (id, byte) = (world.id_of(&seat.key).unwrap(), seat.position.0 >> 56);
                    println!(
                        "{:6.2} s    {id:?} at {byte:02x}: {:?}",
                        now.as_secs_f64(),
                        seat.stage
                    );
                }
            }
        }
        if now > self.eager_until && self.since.is_empty() {
            return;
        }
        let nodes = world.nodes().into_iter().filter(|id| !faults.liars.contains(id));
        let nodes: Vec<_> = nodes.filter_map(|id| Some((id, world.node(id)?))).collect();
        for byte in 0..=u8::MAX {
            let position = Position(u64::from(byte) << 56);
            let sealed =
                nodes.iter().filter_map(|(id, it)| Some((*id, it.sealed_group(position)?.id())));
            let (mut ids, groups): (Vec<Id>, Vec<_>) = sealed.unzip();
            let before = self.sealed.insert(byte, ids.clone()).unwrap_or_default();
            ids.retain(|id| !before.contains(id));
            if groups.iter().all(|one| groups.iter().filter(|it| *it == one).count() < 5) {
                self.since.entry(byte).or_insert(now);
            } else if let Some(since) = self.since.remove(&byte) {
                self.ended.entry((since, now - since, ids)).or_default().push(byte);
            }
        }
    }

    pub fn print(&self) {
        let mut all = Vec::new();
        for ((since, length, ids), bytes) in &self.ended {
            let (first, last, count) = (bytes[0], bytes[bytes.len() - 1], bytes.len());
            let (since, length) = (since.as_secs_f64(), length.as_millis());
            println!(
                "{since:6.2} s  paused {length:5} ms: {count} of {first:02x}..{last:02x}, until {ids:?}"
            );
            all.extend(bytes.iter().map(|_| length));
        }
        print_percentiles("pauses", all);
    }
}

fn wait_ms(timing: &Timing) -> u128 {
    timing
        .finished
        .map_or(99_999, |finished| (finished - (timing.due + timing.offline)).as_millis())
}

fn print_percentiles(name: &str, mut waits: Vec<u128>) {
    waits.sort_unstable();
    if let Some(max) = waits.last() {
        let [p50, p90, p99, p999] = [500, 900, 990, 999].map(|it| waits[waits.len() * it / 1000]);
        println!(
            "{name:>14}: {:6}, p50 {p50} p90 {p90} p99 {p99} p99.9 {p999} max {max}",
            waits.len()
        );
    }
}

pub fn print(timings: &[Timing], faults: &[Duration]) {
    for timing in timings.iter().filter(|timing| wait_ms(timing) > SLOW_MS) {
        let show = |write: Option<Write>| {
            let ms = |time: Time| (time - timing.due).as_millis();
            let show = |it: Write| {
                format!(
                    "{:012x} {:4}..{:4}",
                    position_of(&it.address).0 >> 16,
                    ms(it.start),
                    ms(it.end)
                )
            };
            write.map(show).unwrap_or_default()
        };
        let Timing { at, from, to, offline, spend, settle, .. } = *timing;
        let (at, wait, spend, settle) =
            (at.as_secs_f64(), wait_ms(timing), show(spend), show(settle));
        println!(
            "slow {at:6.3} s {wait:5} ms {from:5} -> {to:5}  spend {spend}  settle {settle}  offline {offline:?}"
        );
    }
    let of = |name, is_counted: &dyn Fn(&Timing) -> bool| {
        print_percentiles(name, timings.iter().filter(|it| is_counted(it)).map(wait_ms).collect());
    };
    of("to shops", &|it| it.to < 10);
    of("busy payers", &|it| it.from < 15);
    of("offline", &|it| !it.offline.is_zero());
    of("cold", &|it| it.is_cold);
    of("after faults", &|it| faults.iter().any(|at| (*at..*at + AFTERMATH).contains(&it.at)));
    of("all", &|_| true);
}
