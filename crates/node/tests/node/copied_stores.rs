//! A store whose files were copied counts as an old one, and yet keeps all that the real one had.

use std::time::Duration;

use thistle_overlay::Cell;
use thistle_protocol::position_of;
use thistle_store::MemoryStore;
use thistle_world::{Id, Purse, World};

use crate::{SOON, Scene, record};

fn is_saved(scene: &mut Scene, spend: thistle_money::Spend) -> bool {
    let client = scene.world.client(scene.client);
    let write = async move {
        client.timeout(SOON, client.write(&spend)).await.is_some_and(|it| it.is_ok())
    };
    scene.world.block_on(scene.client, write)
}

fn are_waiting(world: &World, nodes: &[Id]) -> bool {
    let mut statuses = nodes.iter().map(|id| world.node(*id).unwrap().status());
    statuses.all(|it| it.is_on_copy && it.awaits_old_disk && it.sealed == 0)
}

fn snapshots(world: &World, nodes: &[Id]) -> Vec<MemoryStore> {
    nodes.iter().map(|id| world.snapshot(*id)).collect()
}

fn restore(world: &mut World, nodes: &[Id], disks: Vec<MemoryStore>) {
    nodes.iter().zip(disks).for_each(|(id, disk)| world.restore(*id, disk));
}

fn copy(world: &mut World, nodes: &[Id]) {
    restore(world, nodes, snapshots(world, nodes));
}

/// Two members miss a write, and the two that keep it are down.
#[test]
fn three_backups_that_lack_only_the_last_write_save_no_rival() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    scene.world.run_for(SOON);
    nodes[..2].iter().for_each(|id| scene.world.crash(*id));
    let backups = snapshots(&scene.world, &nodes[2..5]);
    scene.paid(100);
    nodes.iter().for_each(|id| scene.world.crash(*id));
    nodes[..2].iter().for_each(|id| scene.world.restart(*id));
    restore(&mut scene.world, &nodes[2..5], backups);
    scene.world.run_for(SOON);
    let rival = scene.world.purse(0).pay(101).0;
    assert!(!is_saved(&mut scene, rival), "the rival is saved too");
    assert!(are_waiting(&scene.world, &nodes[2..5]));
}

#[test]
fn five_backups_do_not_pass_each_other_and_leave_the_real_stores_their_worth() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    scene.world.run_for(SOON);
    let backups = snapshots(&scene.world, &nodes[..5]);
    let coin = scene.paid(100);
    nodes.iter().for_each(|id| scene.world.crash(*id));
    let real = snapshots(&scene.world, &nodes[..5]);
    restore(&mut scene.world, &nodes[..5], backups);
    let other = scene.world.purse(1).pay(200).0;
    assert!(!is_saved(&mut scene, other));

    let world = &mut scene.world;
    nodes[5..].iter().for_each(|id| world.restart(*id));
    world.run_for(6 * SOON);
    assert!(are_waiting(world, &nodes[..5]));
    nodes.iter().zip(real).for_each(|(id, disk)| world.rollback(*id, disk));
    world.settle();
    scene.write(&coin.pay(300).0).unwrap();
}

#[test]
fn a_copy_whose_groups_work_without_it_takes_a_new_incarnation_by_itself() {
    for count in [7, 24] {
        let mut scene = Scene::new(count);
        let coin = scene.paid(100);
        let group = scene.world.group(scene.world.purse(0).key().address());
        for id in &group[..4] {
            copy(&mut scene.world, &[*id]);
            scene.world.settle();
            assert!(!scene.world.node(*id).unwrap().is_on_copy());
            // The new life must be whole on the disk.
            scene.world.restart(*id);
            scene.world.settle();
            let roster = scene.world.roster();
            assert_eq!(roster.get(&scene.world.peer(*id).key).unwrap().stage.incarnations(), 2);
        }
        group[5..].iter().for_each(|id| scene.world.crash(*id));
        scene.write(&coin.pay(200).0).unwrap();
    }
}

#[test]
fn so_does_one_that_last_started_while_neighbours_were_down() {
    let mut scene = Scene::new(10);
    scene.paid(100);
    let world = &mut scene.world;
    world.run_for(SOON);
    let (mut nodes, roster) = (world.nodes(), world.roster());
    let position = |id: &Id| roster.get(&world.peer(*id).key).unwrap().position;
    let own = position(&nodes[0]);
    nodes.sort_by_key(|id| position(id).distance(own));
    nodes[1..4].iter().for_each(|id| world.crash(*id));
    world.restart(nodes[0]);
    world.run_for(Duration::from_secs(1));
    world.crash(nodes[0]);
    nodes[1..4].iter().for_each(|id| world.restart(*id));
    copy(world, &nodes[..1]);
    let is_back = |world: &World| world.is_settled() && !world.node(nodes[0]).unwrap().is_on_copy();
    assert!(world.run_until(30 * SOON, is_back), "it stays out");
}

#[test]
fn a_fleet_that_was_copied_goes_on_at_its_operators_word_however_long_it_has_waited() {
    for (count, copied) in [(7, 7), (7, 3), (24, 24), (24, 12), (24, 7)] {
        let mut scene = Scene::new(count);
        let paid =
            Vec::from_iter((0..16).map(|purse| scene.world.purse(purse).pay(100 + purse as u64)));
        paid.iter().for_each(|(spend, _)| scene.write(spend).unwrap());
        let world = &mut scene.world;
        let mut nodes = world.nodes();
        let center = position_of(&paid[0].0.address());
        let roster = world.roster();
        nodes.sort_by_key(|id| roster.get(&world.peer(*id).key).unwrap().position.distance(center));
        nodes.truncate(copied);
        // A restart must find the stored life as it was.
        for _ in 0..2 {
            copy(world, &nodes);
            world.run_for(9 * SOON);
        }
        assert!(are_waiting(world, &nodes[..3]), "{copied} of {count}");
        assert!(copied < count || world.roster().live().len() == count, "the fleet has shrunk");
        nodes.iter().for_each(|id| world.note_moved(*id));
        let is_open = |world: &World| {
            world.is_settled()
                && world.honest_nodes().all(|(_, it)| !it.stalls().touches(Cell::ALL))
        };
        assert!(world.run_until(30 * SOON, is_open), "{copied} of {count}");
        let pay = |(coin, name): (&Purse, u64)| coin.pay(name).0;
        for spend in paid.iter().map(|(_, coin)| coin).zip(200..).map(pay) {
            assert_eq!(scene.write(&spend), Ok(()), "{copied} of {count}");
        }
    }
}

#[test]
fn a_backup_that_has_copied_more_than_it_lacked_is_exposed_if_it_is_passed_off_as_moved() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    scene.world.run_for(SOON);
    let backups = snapshots(&scene.world, &nodes[..3]);
    scene.paid(100);
    scene.world.run_for(SOON);
    nodes[..3].iter().for_each(|id| scene.world.crash(*id));
    restore(&mut scene.world, &nodes[..2], backups[..2].to_vec());
    // Four members cannot release the two, which copy all the same.
    let spends = Vec::from_iter((1..20).map(|purse| scene.world.purse(purse).pay(200).0));
    for spend in &spends {
        scene.send_write(nodes[6], spend);
        scene.world.run_for(SOON / 2);
    }
    let world = &mut scene.world;
    assert!(record(world, nodes[0], spends[18].address()).is_some());
    nodes[..2].iter().for_each(|id| world.note_moved(*id));
    world.run_for(SOON);
    assert!(nodes[..2].iter().all(|id| world.node(*id).unwrap().status().awaits_old_disk));
}
