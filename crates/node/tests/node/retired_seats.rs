//! A seat that retired long ago, whose old ticket comes before jurors that were then far away.

use std::time::Duration;

use thistle_overlay::Position;
use thistle_protocol::{Message, Request, position_of};
use thistle_world::{Id, PATIENCE, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

/// A network with one more node, and whether its seat was drawn in the other half than its ticket lies.
fn seated(purse: u32, wait: Duration) -> (World, Id, bool) {
    let positions = (0..48).map(|place| Position(place * (u64::MAX / 48 + 1))).collect();
    let outputs = Purse::outputs(purse + 1);
    let mut plan =
        Plan { nodes: 48, faults: 1, positions, outputs, shelves: true, ..Plan::default() };
    plan.config.membership.seats_per_date = 1;
    let Scene { mut world, client } = Scene::of(plan);
    world.run_for(wait);
    let (leaver, purchase) = world.buy_ticket(client, world.purse(purse));
    let (admission, network) = (world.finish(purchase), world.network().clone());
    let ticket =
        admission.verify(network.genesis(), network.quorum(), network.rules().ticket_price);
    world.start_with(leaver, admission);
    world.settle();
    let seat = world.roster().get(&world.peer(leaver).key).unwrap().position;
    let is_apart = (seat.0 ^ position_of(&ticket.unwrap().address).0) >> 63 == 1;
    (world, leaver, is_apart)
}

/// The seat's half of the network goes after it. Then a backup of its key and ticket is started.
/// Returns whether it is a member again, unless the far half has not forgotten it.
fn returns_among_strangers(
    (mut world, leaver, _): (World, Id, bool),
    is_unheard: bool,
    go: fn(&mut World, Id),
) -> Option<bool> {
    let founders = Vec::from_iter(world.nodes().into_iter().filter(|id| *id != leaver));
    let key = world.peer(leaver).key;
    let seat_at = |world: &World, id: Id| world.node(id).unwrap().roster().get(&key).copied();
    let (low, high) = founders.split_at(24);
    let is_low = seat_at(&world, leaver).unwrap().position.0 < 1 << 63;
    let (near, far) = if is_low { (low, high) } else { (high, low) };
    let depart = |world: &mut World, id: Id, go: fn(&mut World, Id)| {
        go(world, id);
        assert!(world.run_until(PATIENCE, |world| world.has_retired(id)), "{id:?} stays");
    };
    depart(&mut world, leaver, go);
    // Each return makes a date.
    for node in &far[..6] {
        world.wipe(*node);
        world.run_for(4 * SOON);
    }
    let (keepers, far): (Vec<Id>, Vec<Id>) =
        far.iter().partition(|id| seat_at(&world, **id).is_some());
    if far.len() < 16 {
        return None;
    }

    let loss = world.filter(move |envelope| match &envelope.message {
        Message::Membership(bytes) if is_unheard && bytes.windows(32).any(|it| it == key.0) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    for &id in keepers.iter().chain(near) {
        if is_unheard {
            let key = world.peer(id).key;
            world.crash(id);
            let is_out = |world: &World| {
                world.node(far[0]).unwrap().roster().get(&key).is_none_or(|it| !it.stage.is_live())
            };
            assert!(world.run_until(PATIENCE, is_out), "{id:?} is not evicted");
            world.run_for(SOON);
        } else {
            depart(&mut world, id, World::retire);
        }
    }
    world.lift(loss);
    world.set_seeds(&far);
    world.wipe(leaver);
    let is_back = |world: &World| {
        far.iter().any(|id| seat_at(world, *id).is_some_and(|it| it.stage.is_live()))
    };
    Some(world.run_until(12 * SOON, is_back))
}

#[test]
fn a_retired_seat_stays_out_although_all_its_jurors_had_forgotten_it() {
    assert_eq!(
        returns_among_strangers(seated(0, Duration::ZERO), false, World::retire),
        Some(false)
    );
}

#[test]
fn a_retired_seat_stays_out_although_all_who_knew_of_it_crash_unheard() {
    assert_eq!(
        returns_among_strangers(seated(0, Duration::ZERO), true, World::retire),
        Some(false)
    );
}

/// The half that has lost its old facts is stalled, and keeps anybody out whose ticket or tombstone is there.
/// This purse has both in one half, and the seat must be drawn in the other.
#[test]
fn a_retired_seat_stays_out_where_one_that_only_left_returns() {
    let apart = || (0..20).map(|step| seated(2, step * SOON)).find(|it| it.2).unwrap();
    assert_eq!(returns_among_strangers(apart(), true, World::leave), Some(true));
    assert_eq!(returns_among_strangers(apart(), true, World::retire), Some(false));
}

/// So it is for one that retired before release 0.7.0, or while its tombstone's cell was stalled.
#[test]
#[should_panic(expected = "it is back")] // Known bug: forgotten-retired-seat-returns
fn so_does_one_that_has_left_no_tombstone() {
    let retire = |world: &mut World, id: Id| {
        world.filter(move |envelope| match envelope.message {
            Message::Request { body: Request::Prepare { .. }, .. } if envelope.from == id => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        world.retire(id);
    };
    let apart = (0..20).map(|step| seated(2, step * SOON)).find(|it| it.2).unwrap();
    assert!(!returns_among_strangers(apart, true, retire).unwrap(), "it is back");
}
