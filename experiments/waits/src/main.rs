//! Plays a trace on the virtual network, and says where each slow payment's time went.

mod faults;
mod payments;
mod report;

use std::time::Duration;

use serde_json::Value;
use thistle_world::{Links, Plan, Purse, Verdict, World};

use faults::Faults;
use payments::Payments;
use report::Pauses;

const ROUND_TRIP: Duration = Duration::from_millis(80);
const STEP: Duration = Duration::from_millis(10);
/// As in `thistle-lab run`, wallets come online this long before their payment.
const LEAD: Duration = Duration::from_secs(2);
const TICKETS: u32 = 64;

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [nodes, seed, ref shown_ms @ ..] = arguments[..] else {
        return eprintln!("usage: waits NODES SEED [SHOW_MESSAGES_FROM_MS UNTIL_MS] < TRACE");
    };
    let lines = std::io::stdin().lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    let lines: Vec<Value> = lines.collect();
    let mut payments = Payments::read(&lines);
    let mut world = World::found(Plan {
        seed,
        nodes: nodes as usize,
        outputs: [Purse::outputs(TICKETS), payments.genesis(TICKETS)].concat(),
        links: Links { delay: ROUND_TRIP / 2, jitter: Duration::ZERO, ..Links::default() },
        longest_fsync: Duration::from_millis(2),
        ..Plan::default()
    });
    // Links differ a little, and each keeps its order, as one datagram does.
    world.filter(|envelope| {
        let ends = format!("{:?}{:?}", envelope.from, envelope.to);
        Verdict::Delay(Duration::from_micros(
            ends.bytes().fold(0, |sum, it| sum * 977 % 2003 + u64::from(it) * 31) % 2003,
        ))
    });
    world.settle();
    let mut faults = Faults::read(&lines, &mut world);
    let start = Duration::from_secs(100);
    world.run_for(start - LEAD - world.now());
    payments.connect(&mut world, start);
    let mut pauses = Pauses::default();
    while !payments.are_over(world.now()) {
        let now = world.now().saturating_sub(start);
        if let [from, until] = *shown_ms {
            world.set_tracing((from..until).contains(&(now.as_millis() as u64)));
        }
        payments.cue(&world);
        faults.strike(&mut world, now);
        pauses.sample(&world, now, &faults);
        world.run_for(STEP);
    }
    pauses.print();
    report::print(&payments.timings(), &faults.struck_at);
}
