//! What must outlive a node's place in a group.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Address;
use thistle_overlay::Position;
use thistle_protocol::{Message, Record, Reply, Request, position_of, replication};
use thistle_ticket::{DrawRequest, draw_secret};
use thistle_world::{Envelope, Filter, Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene, record};

/// Groups of 4, with the nodes in order of their distance from the address of [`coin`].
fn in_a_row(nodes: u64) -> (Scene, Vec<Id>) {
    let (mut scene, nodes) =
        in_a_row_at(Address::of(&Purse::secret(50).public()), nodes, Plan::default());
    scene.paid(50);
    scene.world.run_for(SOON);
    (scene, nodes)
}

fn coin(scene: &Scene) -> Purse {
    scene.world.purse(0).pay(50).1
}

fn in_a_row_at(address: Address, nodes: u64, plan: Plan) -> (Scene, Vec<Id>) {
    let target = position_of(&address);
    let positions = (1..=nodes).map(|rank| Position(target.0 ^ (rank << 59))).collect();
    let plan =
        Plan { nodes: nodes as usize, faults: 1, positions, outputs: Purse::outputs(1), ..plan };
    let scene = Scene::of(plan);
    let nodes = scene.world.nodes();
    (scene, nodes)
}

fn run_until_evicted(scene: &mut Scene, node: Id) {
    let key = scene.world.peer(node).key;
    let is_evicted = |world: &World| !world.roster().get(&key).unwrap().stage.is_live();
    while !is_evicted(&scene.world) {
        assert!(scene.world.now() < 60 * SOON);
        scene.world.run_for(SOON);
    }
}

/// Nobody can copy from `node`.
fn gag(scene: &mut Scene, node: Id) -> Filter {
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(replication::Message::Answer { .. }) if envelope.from == node => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

#[test]
fn members_that_were_displaced_from_a_drawing_group_still_open_the_draw() {
    let address = Address::of(&draw_secret(&Purse::secret(0)).public());
    let (mut scene, nodes) = in_a_row_at(address, 10, crate::without_standbys());
    for near in &nodes[2..6] {
        scene.world.crash(*near);
        run_until_evicted(&mut scene, *near);
    }
    scene.world.settle();
    let is_reveal = |envelope: &Envelope| matches!(&envelope.message, Message::Request { body: Request::Draw(step), .. } if matches!(**step, DrawRequest::Reveal(_)));
    let delay = scene
        .world
        .filter(move |envelope| if is_reveal(envelope) { Verdict::Drop } else { Verdict::Pass });
    let fare = scene.world.purse(0);
    let (_, purchase) = scene.world.buy_ticket(scene.client, fare);
    scene.await_records(&nodes[6..8], address, Record::is_marked);

    nodes[2..6].iter().for_each(|near| scene.world.restart(*near));
    let have_dropped =
        |world: &World| nodes[6..8].iter().all(|far| record(world, *far, address).is_none());
    // The members keep holders back for 2 minutes, and no longer, while the draw is unopened.
    let are_released = |world: &World| {
        let is_here = |name: &str| {
            name.parse::<thistle_overlay::Cell>()
                .unwrap()
                .contains(thistle_protocol::position_of(&address))
        };
        let mut cells = nodes[6..8].iter().flat_map(|far| world.node(*far).unwrap().status().cells);
        !cells.any(|cell| is_here(&cell.name))
    };
    assert!(!scene.world.run_until(12 * SOON, are_released));
    assert!(scene.world.run_until(6 * SOON, are_released));
    // They keep the cell while their group could form again.
    assert!(!scene.world.run_until(3 * SOON, have_dropped));
    scene.world.crash(nodes[0]);
    run_until_evicted(&mut scene, nodes[0]);
    scene.world.restart(nodes[0]);
    assert!(scene.world.run_until(6 * SOON, have_dropped));
    // Of the four holders of shares, only the two displaced ones may answer.
    let stayers = nodes[..2].to_vec();
    scene.world.filter(move |envelope| {
        if is_reveal(envelope) && stayers.contains(&envelope.to) {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    scene.world.lift(delay);
    assert_eq!(scene.world.finish(purchase).node, Purse::secret(0).public());
}

#[test]
fn two_words_for_a_mark_add_up_although_a_restart_comes_between_them() {
    let (mut scene, nodes) = in_a_row(5);
    let (leaver, stayer) = (nodes[0], nodes[1]);
    let hush = scene.world.filter(|envelope| match envelope.message {
        Message::Replication(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let address = mark_only_at(&mut scene, &nodes[..2]);
    // A burnt key gets no more marks at first hand, so only the two words can carry this one.
    burn(&mut scene);
    let gag = gag(&mut scene, stayer);
    scene.world.lift(hush);
    scene.world.retire(leaver);
    run_until_evicted(&mut scene, leaver);
    for node in &nodes[2..] {
        assert!(!record(&scene.world, *node, address).unwrap().is_marked());
        scene.world.restart(*node);
    }
    scene.world.lift(gag);
    scene.world.run_for(3 * SOON);
    scene.await_records(&nodes[1..], address, Record::is_marked);
}

/// Offers a spend to its group, of which only `markers` hear that its parent is saved.
fn mark_only_at(scene: &mut Scene, markers: &[Id]) -> Address {
    let spend = coin(scene).pay(100).0;
    scene.hush(markers);
    scene.world.group(spend.address()).iter().for_each(|node| scene.send_write(*node, &spend));
    scene.await_records(markers, spend.address(), Record::is_marked);
    spend.address()
}

fn burn(scene: &mut Scene) {
    let rival = coin(scene).pay(101).0;
    scene.world.group(rival.address()).iter().for_each(|node| scene.send_write(*node, &rival));
    scene.world.run_for(Duration::from_millis(100));
    let held = |node: &Id| record(&scene.world, *node, rival.address());
    let records = Vec::from_iter(scene.world.group(rival.address()).iter().filter_map(held));
    assert!(!records.is_empty() && records.iter().all(crate::is_burnt), "{records:?}");
}

#[test]
fn a_mark_that_all_others_deny_does_not_hold_up_a_leaver_and_does_not_spread() {
    let (mut scene, nodes) = in_a_row(6);
    let address = mark_only_at(&mut scene, &nodes[..1]);
    burn(&mut scene);
    // The second leaver finds the first in an old group, and does not wait for it.
    for leaver in [nodes[1], nodes[0]] {
        scene.world.retire(leaver);
        assert!(scene.world.run_until(SOON, |world| world.has_retired(leaver)));
    }
    scene.world.run_for(30 * SOON);
    assert!(
        nodes[2..].iter().all(|node| !record(&scene.world, *node, address).unwrap().is_marked())
    );
}

#[test]
fn a_word_for_a_burnt_key_still_counts_when_its_second_comes_long_after_the_leaver_went() {
    let (mut scene, nodes) = in_a_row(5);
    let gag = gag(&mut scene, nodes[1]);
    let address = mark_only_at(&mut scene, &nodes[..2]);
    burn(&mut scene);
    scene.world.retire(nodes[0]);
    assert!(scene.world.run_until(30 * SOON, |world| world.has_retired(nodes[0])));
    scene.world.run_for(30 * SOON);
    scene.world.lift(gag);
    scene.world.run_for(2 * SOON);
    scene.await_records(&nodes[1..], address, Record::is_marked);
}

#[test]
fn a_committed_mark_of_a_burnt_key_spreads_although_a_marker_lost_its_disk() {
    let (mut scene, nodes) = in_a_row(5);
    let gags: Vec<Filter> = nodes.iter().map(|node| gag(&mut scene, *node)).collect();
    let address = mark_only_at(&mut scene, &nodes[..3]);
    burn(&mut scene);
    scene.world.wipe(nodes[0]);
    gags.into_iter().for_each(|gag| scene.world.lift(gag));
    scene.world.settle();
    scene.await_records(&nodes[..4], address, Record::is_marked);
}

#[test]
fn a_mark_that_a_silent_member_could_second_keeps_a_leaver_but_not_for_ever() {
    let (mut scene, nodes) = in_a_row(5);
    let leaver = nodes[0];
    mark_only_at(&mut scene, &[leaver]);
    gag(&mut scene, nodes[3]);
    scene.world.retire(leaver);
    assert!(!scene.world.run_until(6 * SOON, |world| world.has_retired(leaver)));
    assert!(scene.world.run_until(30 * SOON, |world| world.has_retired(leaver)));
}

#[test]
fn a_newcomer_that_restarts_still_believes_the_old_group() {
    let (mut scene, nodes) = in_a_row(6);
    let leavers = nodes[..2].to_vec();
    let first_gag = gag(&mut scene, leavers[0]);
    let address = mark_only_at(&mut scene, &leavers);
    scene.world.retire(leavers[0]);
    run_until_evicted(&mut scene, leavers[0]);
    let second_gag = gag(&mut scene, leavers[1]);
    scene.world.retire(leavers[1]);
    run_until_evicted(&mut scene, leavers[1]);
    // The last newcomer has heard neither leaver yet, and is the only one that ever will.
    let newcomer = nodes[5];
    scene.world.restart(newcomer);
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(_) if leavers.contains(&envelope.from) && envelope.to != newcomer => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    scene.world.lift(first_gag);
    scene.world.lift(second_gag);
    scene.world.run_for(3 * SOON);
    scene.await_records(&[newcomer], address, Record::is_marked);
}

#[test]
fn members_that_restarted_check_again_when_one_has_a_mark() {
    let (mut scene, nodes) = in_a_row(4);
    let (spend, hush) = (coin(&scene).pay(100).0, scene.hush(&nodes[..1]));
    nodes.iter().for_each(|node| scene.send_write(*node, &spend));
    scene.await_records(&nodes[..1], spend.address(), Record::is_marked);
    nodes[1..].iter().for_each(|node| scene.world.restart(*node));
    scene.world.run_for(Duration::from_secs(1));
    scene.world.lift(hush);
    scene.await_records(&nodes, spend.address(), Record::is_marked);
}

/// Or a wallet that renews its seeds during a handover would keep the leaver as one.
#[test]
fn a_leaver_that_still_answers_does_not_offer_itself_as_a_seed() {
    let mut scene = Scene::new(10);
    let leaver = scene.world.nodes()[0];
    let says = |is_member| Reply::Introduced { other: None, is_member };
    assert_eq!(scene.ask(leaver, Request::Introduce), says(true));
    scene.world.cut(&[leaver], &scene.world.nodes()[1..]);
    scene.world.retire(leaver);
    assert_eq!(scene.ask(leaver, Request::Introduce), says(false));
    let key = scene.world.peer(leaver).key;
    assert!(scene.world.roster().get(&key).unwrap().stage.is_live(), "the test needs its seat");
}

/// It would be banned for that.
#[test]
fn a_member_that_leaves_a_cell_and_regains_it_acknowledges_no_rival_of_its_lone_mark() {
    for is_flooded in [false, true] {
        let mut plan = Plan::default();
        plan.config.standbys = 0;
        if is_flooded {
            (plan.config.lone_allowance, plan.config.lone_entries) = (0, 4);
        }
        let (mut scene, nodes) = in_a_row_at(Address::of(&Purse::secret(50).public()), 9, plan);
        scene.paid(50);
        let (marker, [first, rival]) = (nodes[5], [100, 101].map(|to| coin(&scene).pay(to).0));
        for node in &nodes[..2] {
            scene.world.crash(*node);
            run_until_evicted(&mut scene, *node);
            scene.world.run_for(SOON);
        }
        let acknowledged = Rc::new(RefCell::new(BTreeSet::new()));
        let (seen, address) = (acknowledged.clone(), first.address());
        scene.world.filter(move |envelope| {
            if let Message::Reply { body: Reply::Acknowledged(it), .. } = &envelope.message
                && (envelope.from, it.statement.address) == (marker, address)
            {
                seen.borrow_mut().insert(it.statement.tx);
            }
            Verdict::Pass
        });
        scene.hush(&[marker]);
        scene.send_write(marker, &first);
        scene.world.run_for(SOON);
        assert_eq!(acknowledged.borrow().len(), 1);
        nodes[..2].iter().for_each(|node| scene.world.restart(*node));
        scene.world.run_for(6 * SOON);
        for leaver in &nodes[2..4] {
            assert!(!scene.world.group(address).contains(&marker));
            scene.world.crash(marker);
            scene.world.restart(marker);
            scene.world.run_for(SOON);
            scene.world.retire(*leaver);
            scene.world.run_for(60 * SOON);
            let is_dropped = record(&scene.world, marker, address).is_none();
            assert!(is_dropped || scene.world.group(address).contains(&marker));
        }
        assert!(scene.world.group(address).contains(&marker));
        scene.send_write(marker, &rival);
        scene.world.run_for(SOON);
        assert_eq!(acknowledged.borrow().len(), 1);
    }
}
