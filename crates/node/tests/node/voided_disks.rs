//! Old disks that ran for a while, and served no write, leave the real ones their worth.

use std::time::Duration;

use thistle_world::World;

use crate::{SOON, Scene};

#[test]
fn a_group_reopens_when_the_real_disks_replace_exposed_ones_one_at_a_time() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let (wrong, intact) = nodes.split_at(5);
    scene.world.run_for(SOON);
    let old = Vec::from_iter(wrong.iter().map(|id| scene.world.snapshot(*id)));
    scene.paid(100);
    let world = &mut scene.world;
    world.run_for(SOON);
    nodes.iter().for_each(|id| world.crash(*id));
    let real = Vec::from_iter(wrong.iter().map(|id| world.snapshot(*id)));

    wrong.iter().zip(old).for_each(|(id, disk)| world.rollback(*id, disk));
    // Each start seals, which must not raise the old disks' counters past the real ones.
    for _ in 0..14 {
        world.run_for(Duration::from_secs(3));
        wrong.iter().for_each(|id| world.crash(*id));
        wrong.iter().for_each(|id| world.restart(*id));
    }
    world.run_for(Duration::from_secs(3));
    intact.iter().for_each(|id| world.restart(*id));
    world.run_for(SOON);
    let is_exposed = wrong.iter().all(|id| world.node(*id).unwrap().status().awaits_old_disk);
    assert!(is_exposed, "an old disk was not exposed");

    for (id, disk) in wrong.iter().zip(real) {
        world.rollback(*id, disk);
        world.run_for(Duration::from_secs(1));
    }
    let is_open =
        |world: &World| nodes.iter().all(|id| world.node(*id).unwrap().status().is_serving());
    assert!(world.run_until(30 * SOON, is_open), "the group stays shut");
}
