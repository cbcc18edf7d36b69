//! Marks, parent checks and burns.

use std::time::Duration;

use thistle_money::BurnProof;
use thistle_overlay::GroupId;
use thistle_protocol::{Mark, Message, Record, Refusal, Reply, Request, ShortId, SpendState};
use thistle_ticket::{Draw, DrawRequest, Form, Ticket};
use thistle_world::{Id, Links, Verdict, World};

use crate::{SOON, Scene, is_burnt, record};

#[test]
fn a_spend_that_reaches_one_member_is_saved_without_its_client() {
    let mut scene = Scene::new(20);
    let spend = scene.world.purse(0).pay(100).0;
    let group = scene.world.group(spend.address());
    assert!(matches!(scene.offer(group[3], &spend), Reply::Acknowledged(_)));
    scene.world.crash(scene.client);
    scene.await_records(&group, spend.address(), Record::is_marked);
}

#[test]
fn a_conflict_sent_into_a_partition_burns_the_key_after_healing() {
    let mut scene = Scene::new(20);
    let (parent, coin) = scene.world.purse(0).pay(100);
    scene.write(&parent).unwrap();
    let (first, second) = (coin.pay(101).0, coin.pay(102).0);
    let group = scene.world.group(first.address());
    scene.isolate(group[0]);
    assert_eq!(scene.offer(group[0], &second), Reply::Refused(Refusal::ParentUnreachable));
    scene.world.cut(&[scene.client], &group[..1]);
    scene.write(&first).unwrap();
    scene.world.crash(scene.client);
    scene.world.run_for(Duration::from_secs(35));
    assert!(record(&scene.world, group[0], first.address()).is_none());
    scene.world.heal();
    scene.await_records(&group, first.address(), is_burnt);
    scene.await_records(&group, first.address(), Record::is_marked);
    let saved = first.signed().unwrap().tx;
    assert!(
        group.iter().all(|node| record(&scene.world, *node, first.address()).unwrap().tx == saved)
    );
}

#[test]
fn a_key_that_nobody_paid_gets_no_record_from_spends_or_burn_proofs() {
    let mut scene = Scene::new(7);
    let unpaid = scene.world.purse(0).pay(100).1;
    let [first, second] = [101, 102].map(|to| unpaid.pay(to).0);
    let proof = BurnProof {
        key: first.key,
        first: first.signed().unwrap(),
        second: second.signed().unwrap(),
    };
    for node in scene.world.nodes() {
        for spend in [&first, &second] {
            assert_eq!(scene.offer(node, spend), Reply::Refused(Refusal::ParentMissing));
        }
        let reply = scene.ask(node, Request::Burn(Box::new(proof)));
        assert_eq!(reply, Reply::Refused(Refusal::NoRecord));
    }
    scene.world.run_for(SOON);
    for node in scene.world.nodes() {
        assert_eq!(record(&scene.world, node, first.address()), None);
        assert_eq!(scene.world.node(node).unwrap().status().writes_in_flight, 0);
    }
}

#[test]
fn a_failed_fsync_releases_no_acknowledgement_and_no_vouch() {
    let mut scene = Scene::new(7);
    let (victim, (spend, coin)) = (scene.world.nodes()[0], scene.world.purse(0).pay(100));
    let child = coin.pay(101).0;
    scene.world.run_for(SOON);
    scene.world.disk(victim).fail_next_sync();
    scene.world.filter(move |envelope| {
        let is_promise = matches!(
            envelope.message,
            Message::Reply {
                body: Reply::Acknowledged(_)
                    | Reply::State(SpendState::Marked(_))
                    | Reply::Settle { .. },
                ..
            }
        );
        assert!(envelope.from != victim || !is_promise, "{envelope:?}");
        Verdict::Pass
    });
    // These wait at the victim for the mark.
    for (id, body) in
        (1..).zip([Request::Check(spend.address()), Request::AwaitSettle(spend.address())])
    {
        scene.world.send(scene.client, victim, Message::request(id, GroupId::NONE, body));
    }
    scene.world.run_for(Duration::from_millis(100));
    scene.write(&spend).unwrap();
    scene.write(&child).unwrap();
    assert_eq!(scene.world.failures().iter().map(|(node, _)| *node).collect::<Vec<_>>(), [victim]);
}

#[test]
fn a_chain_is_written_through_loss_and_duplication_with_two_members_down() {
    let mut scene = Scene::new(7);
    scene.world.nodes()[..2].iter().for_each(|node| scene.world.crash(*node));
    scene.world.set_links(Links { loss: 0.1, duplication: 0.1, ..Links::default() });
    let mut coin = scene.world.purse(0);
    for name in 100..120 {
        let (spend, next) = coin.pay(name);
        scene.write(&spend).unwrap();
        coin = next;
    }
}

#[test]
fn a_conflict_sent_to_an_unsealed_cell_burns_the_key_once_it_seals() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let silence = scene.world.filter(|envelope| match envelope.message {
        Message::Handover(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    nodes.iter().for_each(|node| scene.world.crash(*node));
    nodes.iter().for_each(|node| scene.world.restart(*node));
    scene.world.run_for(SOON);
    let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    for (node, spend) in nodes.iter().zip(&spends) {
        scene.send_write(*node, spend);
    }
    scene.world.run_for(10 * SOON);
    scene.world.lift(silence);
    scene.await_records(&nodes, spends[0].address(), is_burnt);
}

#[test]
fn a_conflict_that_only_an_evicted_member_heard_burns_the_key() {
    let mut scene = Scene::new(20);
    let (parent, coin) = scene.world.purse(0).pay(100);
    let (first, second) = (coin.pay(101).0, coin.pay(102).0);
    let loner = scene.world.group(first.address())[0];
    scene.write(&parent).unwrap();
    scene.isolate(loner);
    scene.send_write(loner, &second);
    scene.world.cut(&[scene.client], &[loner]);
    scene.write(&first).unwrap();
    assert!(
        scene.world.run_until(20 * SOON, |world| !world.group(first.address()).contains(&loner))
    );
    let group = scene.world.group(first.address());
    scene.world.heal();
    scene.await_records(&group[..5], first.address(), is_burnt);
}

#[test]
fn a_conflict_that_only_a_cut_off_non_member_heard_burns_the_key() {
    let mut scene = Scene::new(20);
    let [first, second] = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let group = scene.world.group(first.address());
    let (outside, nodes) = (|node: &Id| !group.contains(node), scene.world.nodes());
    let loner = nodes.iter().copied().find(outside).unwrap();
    scene.write(&first).unwrap();
    scene.world.partition(&[loner], &group);
    scene.send_write(loner, &second);
    scene.world.run_for(3 * SOON);
    scene.world.heal();
    scene.await_records(&group, first.address(), is_burnt);
    scene.world.run_for(SOON);
    assert_eq!(scene.world.node(loner).unwrap().status().writes_in_flight, 0);
}

#[test]
fn a_conflict_that_only_a_cut_off_leaver_heard_burns_the_key() {
    let mut scene = Scene::new(20);
    let (parent, coin) = scene.world.purse(0).pay(100);
    let (first, second) = (coin.pay(101).0, coin.pay(102).0);
    let leaver = scene.world.group(first.address())[0];
    scene.write(&parent).unwrap();
    scene.isolate(leaver);
    scene.world.retire(leaver);
    scene.send_write(leaver, &second);
    scene.world.cut(&[scene.client], &[leaver]);
    scene.write(&first).unwrap();
    let is_evicted = |world: &World| !world.group(first.address()).contains(&leaver);
    assert!(scene.world.run_until(20 * SOON, is_evicted));
    scene.world.heal();
    assert!(scene.world.run_until(6 * SOON, |world| world.has_retired(leaver)));
    scene.await_records(&scene.world.group(first.address()), first.address(), is_burnt);
}

#[test]
fn asking_for_the_shares_of_a_coins_ticket_leaves_its_mark_naming_its_parent() {
    let mut scene = Scene::new(7);
    let (coin, network) = (scene.paid(100), scene.world.network().id());
    // The form that release 0.1.0 wrote, which spends the coin itself. An audit needs its parent.
    let draw = Draw { key: coin.key().0, dealings: Vec::new() };
    let ticket = Ticket { draw, coin: coin.input, form: Form::Digest };
    let spend = coin.sign(&ticket.transaction(network).assemble(network).unwrap());
    scene.write(&spend).unwrap();
    for node in scene.world.nodes() {
        scene.ask(node, Request::Draw(Box::new(DrawRequest::Reveal(ticket.clone()))));
    }
    scene.world.run_for(SOON);
    let parent = ShortId::of(coin.origin.summary.unwrap().id(network));
    for node in scene.world.nodes() {
        let held = record(&scene.world, node, spend.address()).unwrap().held;
        assert_eq!(held.mark(), Mark::AfterSettles(parent));
    }
}
