//! Eviction with and without the lookout. See the README.

mod bench;

use bench::{Bench, Setting};
use thistle_world::{Id, Verdict};

/// From a loss until all who shared a group with it have sealed without it.
fn windows(setting: Setting, count: usize, choose: impl Fn(&Bench, Id) -> Vec<Id>) {
    let mut bench = Bench::new(setting);
    let (mut times, mut earlier) = (Vec::new(), Vec::new());
    for index in 0..count {
        let victim = bench.nodes[7 + index];
        let struck = choose(&bench, victim);
        // A node that keeps coming back gets the grace period.
        if bench.has_left(victim, victim) || struck.iter().any(|id| earlier.contains(id)) {
            continue;
        }
        let mut around = bench.nearest(victim, 14);
        earlier.extend(crash(&mut bench, struck.clone()));
        around.retain(|id| !struck.contains(id));
        let is_safe = |bench: &Bench| {
            around.iter().all(|id| bench.has_left(victim, *id))
                && around.iter().all(|id| bench.world.node(*id).unwrap().status().unsealed == 0)
        };
        times.push(bench.time(200.0, is_safe));
        bench.run(4.0);
        struck.iter().for_each(|id| bench.world.restart(*id));
        // So that losses fall on all phases of the nodes' timers.
        bench.run(12.0 + (index as f64 * 0.618).fract() * 5.4);
    }
    times.sort_by(f64::total_cmp);
    let count = times.len();
    let mean = times.iter().sum::<f64>() / count as f64;
    let [least, median, p90, most] = [0, count / 2, count * 9 / 10, count - 1].map(|at| times[at]);
    let slow = times.iter().filter(|time| **time > 15.0).count();
    println!("{count} losses: mean {mean:.2}, least {least:.2}, median {median:.2}, p90 {p90:.2}, most {most:.2}, over 15 s {slow}");
}

fn crash(bench: &mut Bench, nodes: Vec<Id>) -> Vec<Id> {
    nodes.iter().for_each(|id| bench.world.crash(*id));
    nodes
}

fn machine_of(bench: &Bench, id: Id) -> Vec<Id> {
    let machine = |id: Id| bench.world.peer(id).machine();
    bench.nodes.iter().copied().filter(|other| machine(*other) == machine(id)).collect()
}

fn upkeep(setting: Setting, seconds: f64) {
    let mut bench = Bench::new(setting);
    let (turns, before) = (bench.turns, bench.world.traffic());
    bench.run(seconds);
    let each = |count: u64| count as f64 / setting.nodes as f64 / seconds;
    let after = bench.world.traffic();
    println!(
        "a node a second: {:.2} turns, {:.2} messages, {:.0} bytes; {} evictions in {:.1} node-hours",
        each(bench.turns - turns),
        each(after.messages - before.messages),
        each(after.bytes - before.bytes),
        bench.departures(),
        setting.nodes as f64 * seconds / 3600.0,
    );
}

/// One node's own links lose so many percent, each way, for 5 minutes.
fn bad_link(setting: Setting, percent: u64) {
    let mut bench = Bench::new(setting);
    let mut evicted = 0;
    for victim in bench.nodes[7..17].to_vec() {
        let (mut state, before) = (setting.seed, bench.departures());
        let filter = bench.world.filter(move |envelope| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let is_lost = (state >> 33) % 100 < percent;
            let is_hit = is_lost && [envelope.from, envelope.to].contains(&victim);
            if is_hit { Verdict::Drop } else { Verdict::Pass }
        });
        bench.run(300.0);
        bench.world.lift(filter);
        bench.run(30.0);
        evicted += u32::from(bench.departures() > before);
    }
    println!("{evicted} of 10 were evicted");
}

fn stalls(setting: Setting, seconds: f64) {
    let mut bench = Bench::new(setting);
    for (index, victim) in bench.nodes[7..47].to_vec().into_iter().enumerate() {
        bench.world.pause(victim);
        bench.run(seconds);
        bench.world.resume(victim);
        bench.run(12.0 + (index as f64 * 0.618).fract() * 5.4);
    }
    println!("{} of 40 were evicted", bench.departures());
}

/// So many nodes, or with 0 one machine, are cut off for 30 s.
fn partition(setting: Setting, count: usize) {
    let mut bench = Bench::new(setting);
    let side = match count {
        0 => machine_of(&bench, bench.nodes[7]),
        _ => bench.nodes[7..7 + count].to_vec(),
    };
    let rest = Vec::from_iter(bench.nodes.iter().copied().filter(|id| !side.contains(id)));
    let before = bench.departures();
    bench.world.partition(&side, &rest);
    bench.run(30.0);
    bench.world.heal();
    bench.run(30.0);
    println!("{} of {} were evicted", bench.departures() - before, side.len());
}

/// The time to force out 10 neighbours, of which `at_once` that are still members are kept down.
fn forcing(setting: Setting, at_once: usize) {
    let mut bench = Bench::new(setting);
    let mut victims = bench.nearest(bench.nodes[7], 12);
    let observer = victims.split_off(10)[0];
    let (start, mut flooded_s) = (bench.world.now(), 0.0);
    while bench.world.now() - start < bench::secs(900.0) {
        let left = Vec::from_iter(victims.iter().copied().filter(|id| !bench.has_left(*id, observer)));
        if left.is_empty() {
            break;
        }
        left.iter().take(at_once).for_each(|id| bench.world.isolate(*id));
        flooded_s += 0.1 * (10 - left.len().saturating_sub(at_once)) as f64;
        bench.run(0.1);
    }
    println!("{:.0?}, and {flooded_s:.0} s of flooding one node", bench.world.now() - start);
}

/// Two more of its group are lost so long after the first. Is the group shut 150 s later?
fn freezes(setting: Setting, gap_s: f64, wipes: bool) {
    let frozen = (0..20).filter(|seed| {
        let mut bench = Bench::new(Setting { seed: *seed, ..setting });
        let group = bench.nearest(bench.nodes[7], 7);
        let position = bench.world.node(group[0]).unwrap().status().position.unwrap();
        bench.run(*seed as f64 * 0.27);
        if wipes {
            // It answers, and its copy never ends.
            let first = group[0];
            bench.world.filter(move |envelope| match format!("{:?}", envelope.message) {
                text if envelope.to == first && text.starts_with("Replication") => Verdict::Drop,
                _ => Verdict::Pass,
            });
            bench.world.wipe(first);
        } else {
            bench.world.crash(group[0]);
        }
        bench.run(gap_s);
        crash(&mut bench, vec![group[2 + *seed as usize % 2], group[5]]);
        bench.run(150.0);
        bench.world.honest_nodes().filter(|(_, it)| it.sealed_group(position).is_some()).count() < 5
    });
    println!("{} of 20 froze", frozen.count());
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let value = |name: &str, default: f64| {
        let given = args.iter().find_map(|arg| arg.strip_prefix(name)?.strip_prefix('='));
        given.map_or(default, |text| text.parse().expect("a number"))
    };
    let has = |word: &str| args.iter().any(|arg| arg == word);
    let setting = Setting {
        is_quick: !has("patient"),
        is_busy: has("busy"),
        nodes: value("nodes", 100.0) as usize,
        machines: value("machines", 0.0) as usize,
        loss: value("loss", 0.0),
        seed: value("seed", 0.0) as u64,
    };
    let x = value("x", 0.0);
    print!("{}: ", args.join(" "));
    match args.first().map(String::as_str) {
        Some("one") => windows(setting, x as usize, |_, id| vec![id]),
        Some("pair") => windows(setting, x as usize, |bench, id| bench.nearest(id, 2)),
        Some("machine") => windows(setting, x as usize, machine_of),
        Some("upkeep") => upkeep(setting, x),
        Some("bad-link") => bad_link(setting, x as u64),
        Some("stalls") => stalls(setting, x),
        Some("partition") => partition(setting, x as usize),
        Some("forcing") => forcing(setting, x as usize),
        Some("freezes") => freezes(setting, x, has("wiped")),
        _ => panic!("see the README"),
    }
}
