//! Far more work than the nodes can do. Here each message takes a node some virtual time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_overlay::GroupId;
use thistle_protocol::{Message, Request, position_of};
use thistle_world::{Links, Plan, Purse, Verdict};

use crate::{Scene, is_burnt, record, write};

const MESSAGE_TIMES_US: [u64; 7] = [25, 30, 35, 40, 50, 55, 60];
/// A spend is 19 messages at each member, and the fifth fastest sets the pace.
const CAPACITY_PER_S: u32 = (1_000_000 / (19 * MESSAGE_TIMES_US[4])) as u32;

fn slow_group(coins: u32) -> Scene {
    let mut scene = Scene::of(Plan { nodes: 7, outputs: Purse::outputs(coins), ..Plan::default() });
    for (node, time) in scene.world.nodes().into_iter().zip(MESSAGE_TIMES_US) {
        scene.world.set_message_time(node, Duration::from_micros(time));
    }
    scene
}

/// Starts `clients`, each with so many chains of spends. Gives the count of committed spends.
fn load(scene: &mut Scene, clients: u32, chains: u32) -> Rc<Cell<u32>> {
    let committed = Rc::new(Cell::new(0));
    for first in (0..clients).map(|number| number * chains) {
        let id = scene.world.add_client();
        for index in first..first + chains {
            let (client, mut purse) = (scene.world.client(id), scene.world.purse(index));
            let committed = Rc::clone(&committed);
            scene.world.spawn(id, async move {
                for name in u64::from(index + 1) << 32.. {
                    let (spend, next) = purse.pay(name);
                    let client = client.wanted_since(client.now());
                    while crate::write(&client, &spend).await.is_err() {}
                    committed.update(|count| count + 1);
                    purse = next;
                }
            });
        }
    }
    committed
}

#[test]
fn a_crowd_of_clients_gets_nine_tenths_of_what_the_group_can_do() {
    let mut scene = slow_group(3000);
    let committed = load(&mut scene, 100, 30);
    // Genesis coins have no parents to check, and would flatter the rate.
    assert!(scene.world.run_until(crate::SOON, |_| committed.get() >= 3000));
    committed.set(0);
    scene.world.run_for(Duration::from_secs(3));
    assert!(committed.get() >= 3 * CAPACITY_PER_S * 9 / 10, "{}", committed.get());
}

#[test]
fn a_flood_of_junk_spends_is_rationed_and_delays_an_honest_write_only_by_turns() {
    let mut scene = slow_group(12);
    let (flooder, nodes) = (scene.world.add_client(), scene.world.nodes());
    // Its parent is never written.
    let unpaid = |name| scene.world.purse(0).pay(name).1.pay(0).0;
    let junk = Vec::from_iter((101..=2100).map(unpaid));
    let checks = Rc::new(Cell::new(0));
    let counter = Rc::clone(&checks);
    scene.world.filter(move |envelope| {
        if matches!(envelope.message, Message::Request { body: Request::Check { .. }, .. }) {
            counter.update(|count| count + 1);
        }
        Verdict::Pass
    });
    for (round, spends) in junk.chunks(200).enumerate() {
        for spend in spends {
            let body = Request::write(Box::new(spend.clone()));
            let id = position_of(&spend.address()).0;
            let message = Message::Request {
                id,
                group: GroupId::NONE,
                waited_ms: u32::MAX,
                stalls: None,
                body,
            };
            nodes.iter().for_each(|node| scene.world.send(flooder, *node, message.clone()));
        }
        let (spend, start) = (scene.world.purse(1 + round as u32).pay(10_000).0, scene.world.now());
        scene.write(&spend).unwrap();
        let took = scene.world.now() - start;
        assert!(took < Duration::from_millis(150), "{took:?} in round {round}");
    }
    // Each would have made seven members ask a whole group.
    assert!(checks.get() < 500 * 7 * 6, "{}", checks.get());
}

/// Some members of a key's group run only for moments, each between pauses of its own.
#[test]
fn uneven_pauses_under_two_seconds_evict_nobody_and_delay_no_burn() {
    for seed in 0..14 {
        let delay = Duration::from_millis(40);
        let links = Links { delay, ..Default::default() };
        let outputs = Purse::outputs(1);
        let mut scene = Scene::of(Plan { seed, nodes: 16, links, outputs, ..Default::default() });
        let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
        let (address, seats) = (spends[0].address(), scene.world.roster().live().to_vec());
        let group = scene.world.group(address);
        let mut changes = vec![0; 1 + seed as usize % 7];
        let longest_run = if seed < 7 { 1 } else { 15 };
        // In hundredths of a second.
        for now in 0..7000_u32 {
            for (index, change) in changes.iter_mut().enumerate().filter(|(_, at)| **at == now) {
                let chance = u32::from(thistle_crypto::hash("pause", &(seed, now)).0[index]);
                if scene.world.is_paused(group[index]) {
                    scene.world.resume(group[index]);
                    *change += 1 + chance % longest_run;
                } else {
                    scene.world.pause(group[index]);
                    *change += 197 - chance % 50;
                }
            }
            if now == 1000 {
                group.iter().zip(&spends).for_each(|(id, spend)| scene.send_write(*id, spend));
            }
            scene.world.run_for(Duration::from_millis(10));
        }
        assert_eq!(scene.world.roster().live(), seats, "a running node was evicted: seed {seed}");
        for id in group {
            let record = record(&scene.world, id, address);
            assert!(record.is_some_and(|it| is_burnt(&it)), "a late burn: seed {seed}");
        }
    }
}

/// As on full machines: one member reads 25 messages a second, and two others at a time are paused.
fn is_burn_shown_beside_a_starved_member(seed: u64) -> bool {
    let links = Links { delay: Duration::from_millis(40), ..Default::default() };
    let outputs = Purse::outputs(1);
    let mut scene = Scene::of(Plan { seed, nodes: 24, links, outputs, ..Default::default() });
    let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let address = spends[0].address();
    let starved = scene.world.group(address)[6];
    scene.world.set_message_time(starved, Duration::from_millis(40));
    let mut paused = Vec::new();
    (0..80_u32).any(|second| {
        let [who, how_long, whether, ..] = thistle_crypto::hash("pause", &(seed, second)).0;
        paused
            .extract_if(.., |it: &mut (_, u32)| it.1 == second)
            .for_each(|it| scene.world.resume(it.0));
        let id = scene.world.group(address)[usize::from(who) % 7];
        if paused.len() < 2 && whether < 128 && id != starved && !scene.world.is_paused(id) {
            scene.world.pause(id);
            paused.push((id, second + 2 + u32::from(how_long) % 8));
        }
        for spend in spends.iter().filter(|_| second == 20) {
            let (client, spend) = (scene.world.client(scene.client), spend.clone());
            scene.world.spawn(scene.client, async move { write(&client, &spend).await });
        }
        scene.world.run_for(Duration::from_secs(1));
        let world = &scene.world;
        let mut running = world.group(address).into_iter().filter(|id| !world.is_paused(*id));
        running.all(|id| record(world, id, address).is_some_and(|it| is_burnt(&it)))
    })
}

#[test]
#[should_panic(expected = "a late burn")] // Known bug: late-burns-at-full-size
fn a_starved_member_gets_a_burn_in_time_or_is_replaced() {
    for seed in 0..200 {
        assert!(is_burn_shown_beside_a_starved_member(seed), "a late burn: seed {seed}");
    }
}
