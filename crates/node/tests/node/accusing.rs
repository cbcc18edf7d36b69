//! A member that acknowledges two spends of one key loses its place.

use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_overlay::Stage;
use thistle_protocol::{Acknowledgement, Message, Reply, Request, Statement};
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

fn is_founder(world: &World, node: Id) -> bool {
    world.roster().get(&world.peer(node).key).unwrap().stage == Stage::FOUNDER
}

#[test]
fn a_client_that_gets_both_acknowledgements_has_the_liar_evicted_and_nobody_else() {
    let mut scene = Scene::new(20);
    let [first, second] = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let liar = scene.world.group(first.address())[2];
    let plot = Plot::new(1, vec![scene.world.secret(liar).clone()]);
    scene.world.corrupt(liar, plot.only(Tactic::Deny));
    scene.write(&first).unwrap();
    scene.world.run_for(SOON);
    assert!(is_founder(&scene.world, liar));
    scene.write(&second).unwrap_err();
    assert!(scene.world.run_until(SOON, |world| !is_founder(world, liar)));
    scene.world.run_for(SOON);
    let mut others = scene.world.nodes().into_iter().filter(|node| *node != liar);
    assert!(others.all(|node| is_founder(&scene.world, node)));
}

#[test]
fn acknowledgements_that_prove_nothing_evict_nobody() {
    let mut scene = Scene::new(20);
    let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let group = scene.world.group(spends[0].address());
    let sign = |spend: &thistle_money::Spend, stage| {
        let (address, tx) = (spend.address(), spend.signed().unwrap().tx);
        let statement = Statement { address, tx, group: thistle_overlay::GroupId::NONE };
        let (network, secret) = (scene.world.network().id(), scene.world.secret(group[0]));
        Acknowledgement::sign_all(network, secret, stage, &[statement]).remove(0)
    };
    let first = sign(&spends[0], Stage::FOUNDER);
    let forged = Acknowledgement { signature: first.signature, ..sign(&spends[1], Stage::FOUNDER) };
    let reborn = sign(&spends[1], Stage::FOUNDER.next(1).unwrap());
    let elsewhere = sign(&scene.world.purse(1).pay(102).0, Stage::FOUNDER);
    let pairs = [first.clone(), forged, reborn, elsewhere].map(|other| [first.clone(), other]);

    let silence = scene.world.filter(|envelope| {
        assert!(!matches!(envelope.message, Message::Request { body: Request::Accuse(_), .. }));
        Verdict::Pass
    });
    for acknowledgement in pairs.iter().flatten() {
        let body = Reply::Acknowledged(Box::new(acknowledgement.clone()));
        let reply = Message::Reply { id: 1, group: acknowledgement.statement.group, body };
        scene.world.send(group[0], scene.client, reply);
        scene.world.run_for(SOON);
    }
    scene.world.lift(silence);
    for pair in pairs {
        assert_eq!(scene.ask(group[1], Request::Accuse(Box::new(pair))), Reply::Done);
    }
    scene.world.run_for(SOON);
    assert!(is_founder(&scene.world, group[0]));
}

/// What a founder signs who acknowledges two spends of the first purse.
fn equivocation(world: &World, node: Id) -> [Acknowledgement; 2] {
    [100, 101].map(|to| {
        let spend = world.purse(0).pay(to).0;
        let (address, tx) = (spend.address(), crate::lock(&spend).tx);
        let statement = Statement { address, tx, group: thistle_overlay::GroupId::NONE };
        let (network, secret) = (world.network().id(), world.secret(node));
        Acknowledgement::sign_all(network, secret, Stage::FOUNDER, &[statement]).remove(0)
    })
}

#[test]
fn a_stalled_cell_reopens_although_its_fifth_member_returns_banned() {
    let mut scene = Scene::new(20);
    let spend = scene.world.purse(0).pay(100).0;
    let group = scene.world.group(spend.address());
    let (banned, key) = (group[0], scene.world.peer(group[0]).key);
    let pair = equivocation(&scene.world, banned);
    [banned, group[5], group[6]].into_iter().for_each(|node| scene.world.crash(node));
    assert_eq!(scene.ask(group[1], Request::Accuse(Box::new(pair))), Reply::Done);
    scene.world.run_for(12 * SOON);
    assert!(scene.write(&spend).is_err());
    scene.world.restart(banned);
    scene.world.run_for(6 * SOON);
    assert!(scene.world.roster().get(&key).unwrap().stage.has_left());
    scene.write(&spend).unwrap();
}

/// A group loses two disks beside a liar, which is exposed once the cell has stalled. It tells the truth again
/// after `lost_later` more disks have gone. Returns whether the cell then works.
fn reopens_after_a_lie(seed: u64, tactic: Tactic, is_banned: bool, lost_later: usize) -> bool {
    let mut plan = Plan { seed, nodes: 40, outputs: Purse::outputs(1), ..Plan::default() };
    if !is_banned {
        plan.config.membership.ban = Duration::ZERO;
    }
    let mut scene = Scene::of(plan);
    let spend = scene.world.purse(0).pay(100).0;
    let group = scene.world.group(spend.address());
    let (liar, key) = (group[0], scene.world.peer(group[0]).key);
    let plot = Plot::new(seed, vec![scene.world.secret(liar).clone()]);
    scene.world.corrupt(liar, plot.clone().only(tactic));
    group[5..].iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(6 * SOON);
    let pair = equivocation(&scene.world, liar);
    assert_eq!(scene.ask(group[1], Request::Accuse(Box::new(pair))), Reply::Done);
    scene.world.run_for(12 * SOON);
    assert!(scene.write(&spend).is_err(), "the cell has not stalled");
    group[1..][..lost_later].iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(6 * SOON);
    scene.world.corrupt(liar, plot.only(Tactic::Honest));
    scene.world.run_for(6 * SOON);
    assert_eq!(scene.world.roster().get(&key).unwrap().stage.has_left(), is_banned);
    // An idle client still lists the cell, and gives its first try only a second.
    scene.write(&spend).or_else(|_| scene.write(&spend)).is_ok()
}

#[test]
fn a_banned_liar_that_tells_the_truth_again_reopens_the_cell_that_it_stalled() {
    for (seed, tactic) in [(1, Tactic::Silent), (2, Tactic::Refuse), (0, Tactic::Stall)] {
        assert!(reopens_after_a_lie(seed, tactic, true, 0), "{tactic:?}");
    }
}

#[test]
fn a_third_lost_disk_keeps_that_cell_shut_with_or_without_a_ban() {
    for is_banned in [true, false] {
        assert!(!reopens_after_a_lie(0, Tactic::Silent, is_banned, 1));
    }
}
