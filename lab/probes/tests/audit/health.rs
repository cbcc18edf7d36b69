//! Whether the network is well.

use std::time::Duration;

use thistle_audit::Health;
use thistle_liar::{Plot, Tactic};
use thistle_overlay::{Cell, Position};
use thistle_protocol::{Level, Message, Request};
use thistle_world::{Id, Plan, Purse, Verdict, World};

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

/// A wallet that pays its one coin on, and brings the certificate of the payment before.
struct Payer {
    id: Id,
    coin: Purse,
    count: u64,
}

impl Payer {
    fn new(world: &mut World) -> Self {
        let mut payer = Self { id: world.add_client(), coin: world.purse(0), count: 100 };
        assert!(payer.pays(world));
        payer
    }

    /// Whether a row of payments passes, so that each cell of a small network has probably taken one.
    fn pays(&mut self, world: &mut World) -> bool {
        (0..20).all(|_| {
            let (client, (spend, coin)) = (world.client(self.id), self.coin.pay(self.count));
            let write = async move {
                client.timeout(Duration::from_secs(15), client.write_and_settle(&spend)).await
            };
            let is_paid = matches!(world.block_on(self.id, write), Some(Ok(_)));
            if is_paid {
                (self.coin, self.count) = (coin, self.count + 1);
            }
            is_paid
        })
    }
}

#[test]
fn under_a_cut_between_nodes_it_is_well_just_while_payments_pass() {
    for (nodes, few) in [(7, 2), (7, 3), (10, 3)] {
        for (loses_out, loses_in) in [(true, true), (true, false), (false, true)] {
            let case = format!("{few} of {nodes}, out {loses_out}, in {loses_in}");
            let mut world =
                World::found(Plan { nodes, outputs: Purse::outputs(1), ..Plan::default() });
            world.settle();
            world.run_for(Duration::from_secs(10));
            let (mut payer, all) = (Payer::new(&mut world), world.nodes());
            let (one, other) = all.split_at(few);
            loses_out.then(|| world.cut(one, other));
            loses_in.then(|| world.cut(other, one));
            let mut has_failed = false;
            for minute in 0..8 {
                let (before, found) = (payer.pays(&mut world), health(&mut world));
                // The state may change between the two.
                let is_steady = payer.pays(&mut world) == before;
                assert!(!is_steady || found.well == before, "{case}, minute {minute}: {found}");
                if !before && is_steady {
                    let ails = |node: &Id| {
                        let status = world.node(*node).unwrap().status();
                        !status.is_serving() || !status.stalled.is_empty()
                    };
                    assert!(all.iter().any(ails), "{case}, minute {minute}: every node is well");
                    has_failed = true;
                }
                world.run_for(Duration::from_secs(60));
            }
            assert!(nodes > 7 || has_failed == (few == 3), "{case}");
            world.heal();
            let pays_again = (0..60).any(|_| {
                world.run_for(Duration::from_secs(1));
                payer.pays(&mut world)
            });
            assert!(pays_again, "{case}");
            assert!(health(&mut world).well, "{case}: a false alarm once the route is back");
        }
    }
}

#[test]
#[should_panic(expected = "it is called well")] // Known bug: health-beside-members-that-take-no-spend
fn three_members_that_answer_all_but_spends_are_not_well() {
    let mut world = World::found(Plan { nodes: 7, outputs: Purse::outputs(1), ..Plan::default() });
    world.settle();
    let (mut payer, liars) = (Payer::new(&mut world), world.nodes()[..3].to_vec());
    world.filter(move |envelope| match envelope.message {
        Message::Request { body: Request::Write { .. }, .. } if liars.contains(&envelope.to) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert!(!payer.pays(&mut world));
    assert!(!health(&mut world).well, "it is called well");
}

#[test]
#[should_panic(expected = "it is called well")] // Known bug: health-is-well-while-no-payment-passes
fn the_first_minutes_of_a_cut_are_not_well_if_a_spend_without_certificates_fails() {
    let mut world = World::found(Plan { nodes: 7, outputs: Purse::outputs(1), ..Plan::default() });
    world.settle();
    world.run_for(Duration::from_secs(10));
    let (payer, all) = (Payer::new(&mut world), world.nodes());
    world.partition(&all[..3], &all[3..]);
    let (id, spend) = (world.add_client(), payer.coin.pay(1).0);
    let client = world.client(id);
    let is_saved = world.block_on(id, async move { client.write(&spend).await.is_ok() });
    assert!(is_saved || !health(&mut world).well, "it is called well");
}
