//! Whether the network is well.

use std::time::Duration;

use thistle_audit::Health;
use thistle_liar::{Plot, Tactic};
use thistle_overlay::{Cell, Position};
use thistle_protocol::Level;
use thistle_world::{Plan, World};

fn health(world: &mut World) -> Health {
    let id = world.add_client();
    let client = world.client(id);
    world.block_on(id, async move { Health::of(&client).await })
}

fn found(plan: Plan) -> World {
    let mut world = World::found(Plan { nodes: 40, ..plan });
    world.settle();
    world
}

#[test]
fn at_either_level_two_lost_members_of_a_group_are_named_and_a_third_stalls_it() {
    for level in [Level::FIRST, Level::SECOND] {
        let mut plan = Plan { level, ..Plan::default() };
        plan.config.membership.levels.highest = level;
        let mut world = found(plan);
        let calm = health(&mut world);
        assert!(calm.well && calm.silent.is_empty() && calm.crowded.is_empty(), "{calm}");
        assert_eq!((calm.members, calm.levels), (40, [(level.0, 40)].into()));

        let group = world.roster().nearest(Position(0), 3);
        let lost = Vec::from_iter(group.iter().map(|seat| world.id_of(&seat.key).unwrap()));
        let id = world.add_client();
        world.partition(&lost[..2], &[id]);
        let client = world.client(id);
        let weak = world.block_on(id, async move { Health::of(&client).await });
        assert!(weak.well && weak.silent.len() == 2, "{weak}");

        lost.iter().for_each(|node| world.crash(*node));
        for _ in 0..3 {
            let ill = health(&mut world);
            let is_here = |name: &str| name.parse::<Cell>().unwrap().contains(Position(0));
            let here = ill.stalled.iter().find(|it| is_here(&it.cell));
            assert!(!ill.well && here.is_some_and(|it| it.missing.len() >= 3), "{ill}");
            world.run_for(Duration::from_secs(60));
        }
        lost.iter().for_each(|node| world.restart(*node));
        world.settle();
        assert!(health(&mut world).well);
    }
}

#[test]
fn two_liars_neither_stall_a_group_nor_make_a_stalled_one_look_well() {
    for tactic in Tactic::ALL {
        let mut world = found(Plan::default());
        let seats = world.roster().nearest(Position(0), 5);
        let group = Vec::from_iter(seats.iter().map(|seat| world.id_of(&seat.key).unwrap()));
        let plot = Plot::new(1, group[..2].iter().map(|it| world.secret(*it).clone()).collect());
        group[..2].iter().for_each(|liar| world.corrupt(*liar, plot.clone().only(tactic)));
        let found = health(&mut world);
        assert!(found.well && found.members == 40, "{tactic:?}: {found}");
        group[2..].iter().for_each(|node| world.crash(*node));
        assert!(!health(&mut world).well, "{tactic:?}");
    }
}

#[test]
fn a_network_that_cannot_be_reached_is_not_well() {
    let mut world = found(Plan::default());
    world.nodes().into_iter().for_each(|node| world.crash(node));
    let found = health(&mut world);
    assert_eq!((found.well, found.members, found.unknown.len()), (false, 0, 1), "{found}");
}

#[test]
fn the_machines_that_crowd_groups_are_named() {
    let found = health(&mut found(Plan { machines: 2, ..Plan::default() }));
    assert!(found.well && found.crowded.len() == 2, "{found}");
}

#[test]
fn a_listed_cell_is_not_waited_for_and_its_new_members_are_not_blamed() {
    let mut world = found(Plan::default());
    let seats = world.roster().nearest(Position(0), 3);
    let ids = Vec::from_iter(seats.iter().map(|seat| world.id_of(&seat.key).unwrap()));
    let plot = Plot::new(1, vec![world.secret(ids[0]).clone()]);
    world.corrupt(ids[0], plot.only(Tactic::Silent));
    ids[1..].iter().for_each(|node| world.crash(*node));
    world.run_for(Duration::from_secs(180));
    let start = world.now();
    let ill = health(&mut world);
    assert!(world.now() - start < Duration::from_secs(6), "it took {:?}", world.now() - start);
    assert!(!ill.well && ill.stalled.iter().all(|it| it.waiting.len() >= 6), "{ill}");
    assert!(!ill.to_string().contains(&format!("lacks {}", ill.stalled[0].waiting[0])), "{ill}");
}
