//! A member that is shown a departure of its own which it cannot believe.

use std::time::Duration;

use thistle_membership::wire::{Fact, Message as Word, Vouch};
use thistle_overlay::{Cell, cells};
use thistle_protocol::Message;
use thistle_world::{Plan, Purse};

use crate::Scene;

/// Three liars are in its jury, though in no group, and a fourth is near.
#[test]
fn liars_can_have_a_member_take_one_more_incarnation_but_cannot_have_it_leave() {
    let plan = Plan { nodes: 60, outputs: Purse::outputs(64), ..Plan::default() };
    let mut scene = Scene::of(plan);
    let spends = Vec::from_iter((0..64).map(|index| scene.world.purse(index).pay(100).0));
    spends[..32].iter().for_each(|spend| scene.write(spend).unwrap());
    let (roster, world) = (scene.world.roster(), &mut scene.world);
    let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
    let groups = cells(&positions, 7, Cell::ALL);
    let rows = positions.iter().map(|position| roster.nearest(*position, 13));
    let mut casts = rows.flat_map(|row| (2..7).map(move |at| [0, 1, at, 7, 12].map(|it| row[it])));
    let [victim, liars @ ..] = casts
        .find(|cast| {
            let count = |members: &[_]| {
                cast[1..].iter().filter(|it| members.contains(&it.position)).count()
            };
            groups.iter().all(|(_, members)| count(members) <= 2)
        })
        .unwrap();
    let [id, liar] = [victim, liars[0]].map(|seat| world.id_of(&seat.key).unwrap());
    for _ in 0..3 {
        let fact = Fact { seat: *world.roster().get(&victim.key).unwrap(), moves: 0 }.left();
        let network = world.network().id();
        let sign = |it: &thistle_overlay::Seat| {
            let secret = world.secret(world.id_of(&it.key).unwrap());
            (it.position, Vouch::new(secret, network, &fact, &roster))
        };
        let news = Word::News { fact, certificate: liars.iter().map(sign).collect(), relay: None };
        world.deliver(liar, id, Message::Membership(news.encode()));
        let has_left = |world: &thistle_world::World| {
            world.honest_nodes().any(|(_, node)| node.roster().live().len() < 60)
        };
        for _ in 0..500 {
            world.run_for(Duration::from_millis(10));
            assert!(!has_left(world));
        }
    }
    world.settle();
    let stage = world.roster().get(&victim.key).unwrap().stage;
    assert_eq!(stage.incarnations(), victim.stage.incarnations() + 1);
    assert!(world.node(id).unwrap().status().is_serving());
    spends.iter().for_each(|spend| scene.write(spend).unwrap());
}
