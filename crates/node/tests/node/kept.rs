//! Spends that wait for a record: they outlive a restart, in a fixed room.

use std::ops::ControlFlow;
use std::time::Duration;

use thistle_client::Error;
use thistle_money::{Amount, Effect, Spend, Transaction};
use thistle_node::Phase;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Refusal, Reply, Request};
use thistle_store::{Store, Table};
use thistle_world::{Id, Purse, Verdict, World};

use crate::{SOON, Scene, is_burnt, record, write};

const UNREACHABLE: Reply = Reply::Refused(Refusal::ParentUnreachable);

/// The size of each spend that `node` keeps on its disk.
pub fn kept(scene: &Scene, node: Id) -> Vec<usize> {
    let mut sizes = Vec::new();
    let visit = &mut |_: &[u8], value: &[u8]| {
        sizes.push(value.len());
        ControlFlow::Continue(())
    };
    scene.world.disk(node).scan(Table(8), &[], visit).unwrap();
    sizes
}

/// Two spends of a coin whose parent is saved, and their group.
fn conflict(scene: &mut Scene) -> ([Spend; 2], Vec<Id>) {
    let (parent, coin) = scene.world.purse(0).pay(100);
    scene.write(&parent).unwrap();
    ([101, 102].map(|to| coin.pay(to).0), scene.world.group(coin.key().address()))
}

#[test]
fn a_half_whose_parents_are_out_of_reach_outlives_restarts() {
    let mut scene = Scene::new(20);
    let ([first, second], group) = conflict(&mut scene);
    scene.isolate(group[0]);
    assert_eq!(scene.offer(group[0], &second), UNREACHABLE);
    scene.world.restart(group[0]);
    scene.world.cut(&[scene.client], &group[..1]);
    scene.write(&first).unwrap();
    scene.world.restart(group[0]);
    scene.world.heal();
    scene.await_records(&group, first.address(), is_burnt);
    scene.world.run_for(SOON);
    assert_eq!(kept(&scene, group[0]), []);
}

#[test]
fn halves_sent_to_an_unsealed_cell_outlive_a_restart_of_every_node() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let silence = scene.world.filter(|envelope| match envelope.message {
        Message::Handover(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    nodes.iter().for_each(|node| scene.world.restart(*node));
    scene.world.run_for(SOON);
    let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    nodes.iter().zip(&spends).for_each(|(node, spend)| scene.send_write(*node, spend));
    scene.world.run_for(Duration::from_millis(3100));
    nodes.iter().for_each(|node| scene.world.restart(*node));
    scene.world.lift(silence);
    scene.await_records(&nodes, spends[0].address(), is_burnt);
}

#[test]
fn a_half_that_a_cut_off_non_member_heard_outlives_a_restart() {
    let mut scene = Scene::new(20);
    let ([first, second], group) = conflict(&mut scene);
    let loner = scene.world.nodes().into_iter().find(|node| !group.contains(node)).unwrap();
    scene.write(&first).unwrap();
    scene.isolate(loner);
    scene.send_write(loner, &second);
    scene.world.run_for(Duration::from_millis(3100));
    scene.world.restart(loner);
    scene.world.heal();
    scene.await_records(&group, first.address(), is_burnt);
    scene.world.run_for(SOON);
    assert_eq!(kept(&scene, loner), []);
}

#[test]
fn a_kept_half_burns_its_key_although_its_payer_has_burnt_its_own_since() {
    let mut scene = Scene::new(20);
    let ([first, second], group) = conflict(&mut scene);
    let loner = group[0];
    scene.isolate(loner);
    assert_eq!(scene.offer(loner, &second), UNREACHABLE);
    scene.world.cut(&[scene.client], &[loner]);
    scene.write(&first).unwrap();
    scene.write(&scene.world.purse(0).pay(200).0).unwrap_err();
    // The verdict on the parent comes before the copy of the first half.
    let slow_copies = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.to == loner => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.heal();
    scene.world.run_for(SOON);
    assert!(record(&scene.world, loner, first.address()).is_some_and(|it| !is_burnt(&it)));
    scene.world.lift(slow_copies);
    scene.await_records(&group, first.address(), is_burnt);
}

#[test]
fn a_payment_with_certificates_is_never_kept() {
    let mut scene = Scene::new(7);
    let (nodes, (parent, coin)) = (scene.world.nodes(), scene.world.purse(0).pay(100));
    let client = scene.world.client(scene.client);
    let writes = scene.world.spawn(scene.client, async move {
        client.write_and_settle(&parent).await?;
        client.write_and_settle(&coin.pay(101).0).await
    });
    let end = scene.world.now() + SOON;
    while scene.world.step_before(end).is_some() {
        assert!(nodes.iter().all(|node| kept(&scene, *node).is_empty()));
    }
    scene.world.finish(writes).unwrap();
}

#[test]
fn a_payment_and_junk_that_is_refused_are_not_kept_beyond_their_answers() {
    let mut scene = Scene::new(7);
    let (nodes, (parent, coin)) = (scene.world.nodes(), scene.world.purse(0).pay(100));
    let junk = scene.world.purse(1).pay(200).1.pay(201).0;
    let client = scene.world.client(scene.client);
    let writes = [vec![parent, coin.pay(101).0], vec![junk]].map(|spends| {
        let client = client.clone();
        let write = async move {
            for spend in spends {
                write(&client, &spend).await?;
            }
            Ok::<_, Error>(())
        };
        scene.world.spawn(scene.client, write)
    });
    assert_eq!(writes.map(|write| scene.world.finish(write).is_ok()), [true, false]);
    // The client does not wait for the last members.
    scene.world.run_for(Duration::from_millis(500));
    let end = scene.world.now() + SOON;
    while scene.world.step_before(end).is_some() {
        assert!(nodes.iter().all(|node| kept(&scene, *node).is_empty()));
    }
}

/// Sends a cut-off member spends of coins that nobody paid, and returns what it keeps.
fn flood(spends: u64, outputs: u64) -> Vec<usize> {
    let mut scene = Scene::new(7);
    let (loner, network) = (scene.world.nodes()[0], scene.world.network().id());
    scene.isolate(loner);
    let share = Amount(Amount::TOKEN.0 / outputs);
    let effect = Effect::Pay((0..outputs).map(|name| Purse::output(name, share)).collect());
    for name in 100..100 + spends {
        let unpaid = scene.world.purse(0).pay(name).1;
        let transaction = Transaction { inputs: vec![unpaid.input], effect: effect.clone() };
        scene.send_write(loner, &unpaid.sign(&transaction.assemble(network).unwrap()));
    }
    scene.world.run_for(Duration::from_secs(4));
    let sizes = kept(&scene, loner);
    assert_eq!(scene.world.node(loner).unwrap().status().writes_in_flight, sizes.len());
    scene.world.restart(loner);
    scene.world.heal();
    scene.world.run_for(12 * SOON);
    assert_eq!(kept(&scene, loner), []);
    sizes
}

#[test]
fn small_junk_is_bounded_by_its_count_and_goes_after_healing() {
    assert_eq!(flood(2100, 1).len(), 2048);
}

#[test]
fn large_junk_is_bounded_by_its_bytes() {
    let bytes: usize = flood(440, 1000).iter().sum();
    assert!((15 << 20..=16 << 20).contains(&bytes), "{bytes}");
}

#[test]
fn a_half_is_kept_although_another_client_has_filled_the_room() {
    let mut scene = Scene::new(7);
    let ([first, second], group) = conflict(&mut scene);
    scene.isolate(group[0]);
    for name in 1000..3100 {
        scene.send_write(group[0], &scene.world.purse(1).pay(name).1.pay(0).0);
    }
    scene.world.run_for(Duration::from_secs(1));
    let cheat = scene.world.add_client();
    let body = Request::write(Box::new(second));
    scene.world.send(cheat, group[0], Message::request(1, GroupId::NONE, body));
    scene.world.cut(&[scene.client], &group[..1]);
    scene.write(&first).unwrap();
    scene.world.run_for(Duration::from_secs(4));
    scene.world.heal();
    let is_burnt_everywhere = |world: &World| {
        group
            .iter()
            .all(|node| record(world, *node, first.address()).is_some_and(|it| is_burnt(&it)))
    };
    assert!(scene.world.run_until(6 * SOON, is_burnt_everywhere));
}

#[test]
fn a_half_outlives_crashes_that_follow_the_turn_which_took_it() {
    for wait_ms in [0, 300, 2000] {
        let mut scene = Scene::new(7);
        let ([first, second], group) = conflict(&mut scene);
        let (two, five) = group.split_at(2);
        scene.world.partition(two, five);
        scene.world.cut(&[scene.client], two);
        scene.write(&first).unwrap();
        let half = Message::request(1, GroupId::NONE, Request::write(Box::new(second)));
        two.iter().for_each(|node| scene.world.deliver(scene.client, *node, half.clone()));
        scene.world.run_for(Duration::from_millis(20 + wait_ms));
        two.iter().for_each(|node| scene.world.restart(*node));
        scene.world.heal();
        scene.await_records(&group, first.address(), is_burnt);
    }
}

/// All nodes restart, and one gets the second half as soon as `delay` later, and loses power as it answers.
fn assert_burns_at_a_starting_node(delay: Duration, prepare: impl FnOnce(&mut Scene, Id)) {
    let mut scene = Scene::new(20);
    let ([first, second], group) = conflict(&mut scene);
    scene.write(&first).unwrap();
    scene.world.nodes().into_iter().for_each(|node| scene.world.restart(node));
    prepare(&mut scene, group[0]);
    scene.world.run_for(delay);
    scene.isolate(group[0]);
    let answer = scene.offer(group[0], &second);
    assert!(matches!(answer, Reply::Refused(_) | Reply::Burnt(_)), "{answer:?}");
    scene.world.restart(group[0]);
    scene.world.run_for(SOON);
    scene.world.heal();
    let have_burnt = |world: &World| {
        group.iter().all(|it| record(world, *it, first.address()).is_some_and(|it| is_burnt(&it)))
    };
    assert!(scene.world.run_until(6 * SOON, have_burnt), "no burn, {delay:?} after the start");
    scene.world.run_for(SOON);
    assert_eq!(kept(&scene, group[0]), []);
}

#[test]
fn a_half_that_only_a_starting_node_has_answered_burns_its_key() {
    for delay_ms in [0, 1, 2, 4, 8, 15, 30, 100] {
        assert_burns_at_a_starting_node(Duration::from_millis(delay_ms), |_, _| {});
    }
}

#[test]
fn a_half_that_only_a_node_with_no_roster_yet_has_answered_burns_its_key() {
    assert_burns_at_a_starting_node(Duration::ZERO, |scene, node| scene.world.wipe(node));
}

#[test]
fn a_half_that_comes_before_a_node_has_a_list_of_stalled_cells_burns_its_key() {
    let mut scene = Scene::new(20);
    let ([first, second], group) = conflict(&mut scene);
    scene.write(&first).unwrap();
    let starter = group[0];
    scene.world.crash(starter);
    let mut disk = scene.world.disk(starter);
    disk.delete(Table(0), b"stalled cells");
    disk.sync().unwrap();
    scene.world.restart(starter);
    let is_member = |world: &World| world.node(starter).unwrap().status().phase == Phase::Member;
    assert!(scene.world.run_until(SOON, is_member));
    scene.world.filter(move |envelope| {
        if let Message::Reply { id: 1, body, .. } = &envelope.message {
            assert_eq!(*body, Reply::Refused(Refusal::NotSealed));
        }
        Verdict::Pass
    });
    let body = Request::write(Box::new(second));
    let write =
        Message::Request { id: 1, group: GroupId::NONE, waited_ms: 0, stalls: Some(0), body };
    scene.world.send(scene.client, starter, write);
    scene.await_records(&group, first.address(), is_burnt);
}
