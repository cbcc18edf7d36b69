//! A node starts although most of its jury is lost, if one of its groups can vouch for its disk.

use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_money::Spend;
use thistle_overlay::Position;
use thistle_protocol::position_of;
use thistle_world::{Id, Plan, Purse, World};

use crate::{SOON, Scene};

/// Well over a grace period.
const LONG: Duration = Duration::from_secs(120);

/// Five nodes lie in one half of the space, so their groups take two from the other half. The first
/// of those has all its jurors there.
struct Border {
    scene: Scene,
    node: Id,
    /// Of that node, the closest first.
    jury: Vec<Id>,
    /// They fall to the five, the node and its closest juror.
    spends: Vec<Spend>,
}

fn border() -> Border {
    let places = (0..5).chain(8..16);
    let positions = places.map(|place| Position(place << 60)).collect();
    let scene =
        Scene::of(Plan { nodes: 13, positions, outputs: Purse::outputs(64), ..Plan::default() });
    let nodes = scene.world.nodes();
    let mut spends = Vec::from_iter((0..64).map(|coin| scene.world.purse(coin).pay(100).0));
    spends.retain(|it| scene.world.group(it.address()).iter().all(|id| nodes[..7].contains(id)));
    Border { scene, node: nodes[5], jury: nodes[6..].to_vec(), spends }
}

fn serves(world: &World, node: Id, spend: &Spend) -> bool {
    world.node(node).unwrap().sealed_group(position_of(&spend.address())).is_some()
}

#[test]
fn a_node_that_restarts_with_four_jurors_lost_serves_its_working_cell() {
    let Border { mut scene, node, jury, spends } = border();
    scene.write(&spends[0]).unwrap();
    jury[3..].iter().for_each(|juror| scene.world.crash(*juror));
    scene.world.run_for(LONG);
    scene.world.restart(node);
    let has_started = scene.world.run_until(SOON, |world| serves(world, node, &spends[0]));
    assert!(has_started, "it never starts");
    scene.world.nodes()[..2].iter().for_each(|member| scene.world.crash(*member));
    scene.write(&spends[1]).unwrap();
}

#[test]
#[should_panic(expected = "it never starts")] // Known bug: lost-jurors-and-lost-stamps-keep-a-node-out
fn so_does_one_whose_group_has_had_three_new_disks_meanwhile() {
    let Border { mut scene, node, jury, spends } = border();
    scene.write(&spends[0]).unwrap();
    jury[3..].iter().for_each(|juror| scene.world.crash(*juror));
    scene.world.run_for(LONG);
    scene.world.crash(node);
    for mate in &scene.world.nodes()[..3] {
        scene.world.wipe(*mate);
        scene.world.run_for(SOON);
        scene.world.give_up_old_disk(*mate);
        assert!(scene.world.run_until(LONG, |world| serves(world, *mate, &spends[0])));
        scene.world.run_for(SOON);
    }
    scene.world.restart(node);
    let has_started = scene.world.run_until(LONG, |world| serves(world, node, &spends[0]));
    assert!(has_started, "it never starts");
}

#[test]
fn an_old_disk_serves_nothing_although_its_jury_is_lost() {
    [0, 2].into_iter().for_each(assert_old_disk_stays_out);
}

fn assert_old_disk_stays_out(liars: usize) {
    let Border { mut scene, node, jury, spends } = border();
    scene.write(&spends[0]).unwrap();
    scene.world.run_for(SOON);
    let (old, key) = (scene.world.snapshot(node), scene.world.peer(node).key);
    scene.write(&spends[1]).unwrap();
    scene.world.run_for(Duration::from_secs(2));
    jury.iter().for_each(|juror| scene.world.crash(*juror));
    let plot = Plot::new(1, Vec::new()).only(Tactic::Deny);
    scene.world.nodes()[..liars].iter().for_each(|liar| scene.world.corrupt(*liar, plot.clone()));
    scene.world.rollback(node, old);
    let is_trusted = |world: &World| {
        serves(world, node, &spends[0])
            && world.roster().get(&key).unwrap().stage.incarnations() == 1
    };
    assert!(!scene.world.run_until(LONG, is_trusted), "it answers from the old disk");
}
