//! How long groups stay crowded after a departure, with the product's nodes at 80 ms round trips.

use std::time::Duration;

use thistle_overlay::{Cell, Roster, cells, crowding_machines};
use thistle_world::{Links, Plan, World};

const STEP: Duration = Duration::from_millis(100);

fn is_crowded(roster: &Roster) -> bool {
    let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
    cells(&positions, roster.quorum().size(), Cell::ALL).into_iter().any(|(_, members)| {
        let peers = members.into_iter().map(|it| roster.at(it).unwrap().peer());
        !crowding_machines(peers, roster.quorum()).is_empty()
    })
}

fn main() {
    let mut windows = Vec::new();
    for seed in 0..4 {
        let links = Links { delay: Duration::from_millis(40), ..Links::default() };
        let mut world =
            World::found(Plan { seed, nodes: 150, machines: 10, links, ..Plan::default() });
        world.run_for(Duration::from_secs(60));
        let nodes = world.nodes();
        for leaver in &nodes[100..] {
            world.retire(*leaver);
            // Only members hear of a change at once.
            let is_member = |id: &&_| world.node(**id).unwrap().status().is_serving();
            let (observer, mut crowded) = (*nodes.iter().find(is_member).unwrap(), Duration::ZERO);
            for _ in 0..150 {
                world.run_for(STEP);
                crowded += STEP * u32::from(is_crowded(world.node(observer).unwrap().roster()));
            }
            windows.extend(Some(crowded).filter(|it| !it.is_zero()));
        }
    }
    windows.sort();
    println!("{} of 200 departures: {windows:?}", windows.len());
}
