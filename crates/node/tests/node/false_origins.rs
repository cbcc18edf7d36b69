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

/// Whether a true spend is saved while the false origins are repeated after each `gap`.
fn is_saved_between_jams(gap: Duration) -> bool {
    let mut scene = Scene::new(20);
    let spend = scene.paid(100).pay(101).0;
    let stranger = scene.world.add_client();
    let group = jam_disks(&mut scene, stranger, &spend);
    scene.world.set_links(Links { delay: Duration::from_millis(40), ..Links::default() });
    let (client, true_spend) = (scene.world.client(scene.client), spend.clone());
    let mut write = scene.world.spawn(scene.client, async move {
        client.sleep(SOON).await;
        client.write(&true_spend).await.is_ok()
    });
    loop {
        jam(&mut scene, stranger, &group, &spend);
        scene.world.run_for(gap);
        if let Some(is_saved) = write.try_take() {
            return is_saved;
        }
    }
}

#[test]
fn false_origins_that_have_failed_leave_a_place_for_the_true_one() {
    assert!(is_saved_between_jams(SOON), "it was locked out");
}

#[test]
fn so_do_those_that_never_stop_coming() {
    assert!(is_saved_between_jams(Duration::from_millis(10)), "it was locked out");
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
