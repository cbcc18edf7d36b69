//! No signature covers a spend's origin, so whoever has seen a spend can send it under false ones.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::Spend;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Request};
use thistle_world::{Id, Links};

use crate::{SOON, Scene, is_burnt};

/// As many as one key has places.
const ORIGINS: u64 = 8;
const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Sends `spend` to each of `members` under false origins.
fn jam(scene: &mut Scene, stranger: Id, members: &[Id], spend: &Spend) {
    for number in 0..ORIGINS {
        let mut spend = Box::new(spend.clone());
        spend.origin.summary.as_mut().unwrap().inputs = hash("false origin", &number);
        for member in members {
            let write = Request::write(spend.clone());
            scene.world.send(stranger, *member, Message::request(number, GroupId::NONE, write));
        }
    }
}

/// Has the whole group keep those on disk, while no member hears from parents' groups.
fn jam_disks(scene: &mut Scene, stranger: Id, spend: &Spend) -> Vec<Id> {
    let (group, hush) = (scene.world.group(spend.address()), scene.hush(&[]));
    jam(scene, stranger, &group, spend);
    scene.world.run_for(SOON);
    scene.world.lift(hush);
    group
}

/// Whether a true spend is saved while so many `addresses` take turns, `gap` apart, to repeat the false origins.
fn is_saved_between_jams(
    addresses: usize,
    gap: Duration,
    round_trip: Duration,
    is_certified: bool,
) -> bool {
    let mut scene = Scene::new(20);
    let spend = scene.paid(100).pay(101).0;
    let strangers = Vec::from_iter((0..addresses).map(|_| scene.world.add_client()));
    let group = jam_disks(&mut scene, strangers[0], &spend);
    scene.world.set_links(Links { delay: round_trip / 2, ..Links::default() });
    let (client, true_spend) = (scene.world.client(scene.client), spend.clone());
    let mut write = scene.world.spawn(scene.client, async move {
        client.sleep(SOON).await;
        if !is_certified {
            return client.write(&true_spend).await.is_ok();
        }
        let written = client.timeout(5 * round_trip, client.write_and_settle(&true_spend)).await;
        written.is_some_and(|it| it.is_ok())
    });
    let mut turns = strangers.into_iter().cycle();
    loop {
        jam(&mut scene, turns.next().unwrap(), &group, &spend);
        scene.world.run_for(gap);
        if let Some(is_saved) = write.try_take() {
            return is_saved;
        }
    }
}

#[test]
fn false_origins_that_have_failed_leave_a_place_for_the_true_one() {
    assert!(is_saved_between_jams(1, SOON, ROUND_TRIP, false), "it was locked out");
}

#[test]
fn so_do_those_that_never_stop_coming() {
    assert!(
        is_saved_between_jams(1, Duration::from_millis(10), ROUND_TRIP, false),
        "it was locked out"
    );
}

#[test]
fn a_spend_with_its_certificates_needs_no_place_even_beside_many_addresses_on_long_paths() {
    let (gap, round_trip) = (Duration::from_millis(4), Duration::from_millis(200));
    assert!(is_saved_between_jams(16, gap, round_trip, true), "it was locked out");
}

#[test]
fn a_signature_that_came_only_under_false_origins_still_burns_its_rival() {
    let mut scene = Scene::new(20);
    let (coin, stranger) = (scene.paid(100), scene.world.add_client());
    let group = jam_disks(&mut scene, stranger, &coin.pay(101).0);
    scene.world.run_for(SOON);
    assert!(scene.write(&coin.pay(102).0).is_err());
    scene.await_records(&group, coin.key().address(), is_burnt);
}
