//! Which views a cell may seal without hearing, and which it comes to owe. Groups are of four.

use thistle_crypto::Signature;
use thistle_overlay::{Cell, Position, Prefix, Seat, Stage, View};
use thistle_protocol::handover::{Ask, Farewell, Message};

use crate::node::{NETWORK, secret};
use crate::world::{Packet, World};

const ADDRESS: Position = Position(0);

/// Nodes at these 256ths of the space.
fn found(places: &[u64], founders: usize) -> World {
    let positions = Vec::from_iter(places.iter().map(|place| Position(place << 56)));
    let mut world = World::new(1, &positions, founders, 1);
    world.run(6, |_| true);
    world
}

/// One trip between `nodes`, which pass no facts on.
fn trip(world: &mut World, nodes: &[usize]) {
    world.run(1, |node| nodes.contains(&node));
    nodes.iter().for_each(|node| world.turn(*node));
    world.in_flight.retain(|(_, _, packet)| !matches!(packet, Packet::Facts(..)));
}

/// Tells only `nodes`, and lets them act on it while the others sleep.
fn convene(world: &mut World, nodes: &[usize], facts: &[Seat]) {
    nodes.iter().for_each(|node| _ = world.nodes[*node].learn(facts.iter().copied()));
    (0..40).for_each(|_| trip(world, nodes));
}

fn holds_spend(world: &World, node: usize) -> bool {
    world.nodes[node].shelf.spends(ADDRESS) == 1
}

fn save(world: &mut World, signers: &[usize]) {
    signers.iter().for_each(|signer| world.write(*signer, ADDRESS, 1));
    assert_eq!(world.saved[&ADDRESS].0, 1);
}

/// The last sealed view has lost one disk, and needs a sleeper that owes one which has lost two.
/// Meanwhile `passers` seats of one sixteenth come and go, `rounds` times each.
fn reopen_after(passers: u64, rounds: usize) {
    let [sleeper, stayer, lost, leaver, newcomer] = [0, 1, 2, 3, 4];
    let far = (0..passers).map(|number| 0xf0 + number);
    let mut world = found(&Vec::from_iter([0, 0x40, 0x80, 0xa0, 0x90].into_iter().chain(far)), 4);
    let mut facts = vec![world.enter(newcomer), world.leave(leaver, false)];
    convene(&mut world, &[stayer, lost, leaver, newcomer], &facts);
    save(&mut world, &[stayer, lost, newcomer]);
    for passer in (0..rounds).flat_map(|_| 5..5 + passers as usize) {
        for fact in [world.enter(passer), world.leave(passer, false)] {
            facts.push(fact);
            convene(&mut world, &[stayer, newcomer], &[fact]);
        }
    }
    assert!(!world.nodes[stayer].is_sealed(ADDRESS));
    let members = [sleeper, stayer, newcomer];
    convene(&mut world, &members, &facts);
    let has_reopened =
        |node: usize| world.nodes[node].is_sealed(ADDRESS) && holds_spend(&world, node);
    assert!(members.into_iter().all(has_reopened), "the cell stays shut");
}

#[test]
fn a_cell_reopens_however_often_a_seat_near_it_has_come_and_gone() {
    reopen_after(1, 6);
}

#[test]
fn a_cell_reopens_however_many_seats_near_it_have_come_and_gone() {
    reopen_after(16, 1);
}

#[test]
fn a_liar_that_claims_to_have_had_a_narrow_view_spoils_no_excuse() {
    let [sleeper, stayer, lost, also_lost, newcomer, liar] = [0, 1, 2, 3, 4, 5];
    let mut world = found(&[0, 0x40, 0x80, 0xa0, 0x90, 0xb0, 0xf0], 4);
    world.liars.insert(liar);
    world.liars_depth = u8::MAX;
    let mut facts = vec![world.enter(newcomer), world.enter(liar)];
    facts.extend([world.leave(lost, false), world.leave(also_lost, false)]);
    convene(&mut world, &[stayer, lost, also_lost, newcomer, liar], &facts);
    save(&mut world, &[stayer, newcomer]);
    facts.push(world.enter(6));
    world.tell_all(&facts);
    for _ in 0..40 {
        trip(&mut world, &[sleeper, stayer, newcomer, liar]);
        // It stands for no disk of any view, so the sleeper's voice is needed.
        for (from, _, packet) in &mut world.in_flight {
            if let Packet::Handover(Message::Report(report)) = packet
                && *from == liar
            {
                report.since = Stage(u64::MAX);
            }
        }
    }
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, sleeper));
}

const BRIDGE: usize = 0;
const LIAR: usize = 1;
const LAGGARD: usize = 2;
const HELPER: usize = 3;
const SPARE: usize = 4;
const CLUSTER: [usize; 4] = [5, 6, 7, 8];
const FLAPPER: usize = 9;

/// The laggard seals a base that is heavy with the flapper's facts. A cluster then has a narrow view
/// without them. When half of it has left, its wide view is later than that base, and yet lighter.
fn lighter_successor() -> (World, Vec<Seat>) {
    let mut world = found(&[0x08, 0x80, 0x90, 0xa0, 0xb0, 0, 1, 2, 3, 0x0c], 5);
    world.liars.insert(LIAR);
    let flaps = (0..8).flat_map(|_| [world.enter(FLAPPER), world.leave(FLAPPER, false)]);
    let flaps = Vec::from_iter(flaps);
    convene(&mut world, &[LIAR, LAGGARD, HELPER], &flaps);
    assert!(world.nodes[LAGGARD].is_sealed(ADDRESS));

    let joined = CLUSTER.map(|node| world.enter(node));
    convene(&mut world, &[&[BRIDGE, LIAR, HELPER, SPARE][..], &CLUSTER].concat(), &joined);
    let left = [world.leave(CLUSTER[2], false), world.leave(CLUSTER[3], false)];
    convene(&mut world, &[&[BRIDGE, LIAR, SPARE][..], &CLUSTER].concat(), &left);
    assert!(world.nodes[BRIDGE].is_sealed(ADDRESS));
    (world, [&flaps[..], &left].concat())
}

/// The scope of the cluster's view.
fn narrow() -> Prefix {
    Prefix::of(ADDRESS, 6)
}

fn evict_the_rest(world: &mut World) -> [Seat; 2] {
    [world.leave(CLUSTER[0], false), world.leave(CLUSTER[1], false)]
}

#[test]
fn a_base_does_not_excuse_a_lighter_view_that_followed_it_through_a_narrow_one() {
    let (mut world, facts) = lighter_successor();
    save(&mut world, &CLUSTER[..2]);
    world.nodes[BRIDGE].restart(1);
    let facts = [&facts[..], &evict_the_rest(&mut world)].concat();
    // The liar's word and the laggard's base would excuse the bridge's.
    convene(&mut world, &[BRIDGE, LIAR, LAGGARD], &facts);
    assert!(!world.nodes[LAGGARD].is_sealed(ADDRESS), "it sealed without the spend");
    convene(&mut world, &[BRIDGE, LIAR, LAGGARD, CLUSTER[0]], &facts);
    assert!(world.nodes[LAGGARD].is_sealed(ADDRESS) && holds_spend(&world, LAGGARD));
}

/// The asker knows of only two of the cluster, so nothing in its roster hints at the narrow view.
#[test]
fn nor_one_that_only_a_farewell_names() {
    let (mut world, _) = lighter_successor();
    let left = world.leave(BRIDGE, true);
    let group = [BRIDGE, LIAR, SPARE, CLUSTER[0], CLUSTER[1]];
    convene(&mut world, &group, &[left]);
    // Its other cells would keep the bridge from leaving, so the test signs for it.
    let last = world.nodes[BRIDGE].roster.view(ADDRESS);
    let mut farewell = Farewell {
        key: left.key,
        since: Stage::FOUNDER,
        left: left.stage,
        released: vec![(last, vec![narrow().cell()]), (View::new(narrow(), []), Vec::new())],
        signature: Signature([0; 64]),
    };
    farewell.signature = secret(BRIDGE).sign(&farewell.digest(NETWORK));
    save(&mut world, &CLUSTER[..2]);

    let facts = [&[left][..], &evict_the_rest(&mut world)].concat();
    world.in_flight.clear();
    world.nodes[LAGGARD].learn(facts.iter().copied());
    world.deliver((BRIDGE, LAGGARD, Packet::Handover(Message::Farewell(Box::new(farewell)))));
    assert!(world.nodes[LAGGARD].handover.has_farewell(&world.issued, &left.key));
    convene(&mut world, &[LIAR, LAGGARD], &[]);
    assert!(!world.nodes[LAGGARD].is_sealed(ADDRESS), "it sealed without the spend");
}

#[test]
fn a_farewell_names_a_narrow_view_that_its_leaver_has_had() {
    let mut world = found(&[0x08, 0x80, 0x90, 0xa0, 0xb0, 0, 1, 2, 3], 5);
    let all = Vec::from_iter(0..world.nodes.len());
    let joined = CLUSTER.map(|node| world.enter(node));
    convene(&mut world, &all, &joined);
    let left = [world.leave(CLUSTER[2], false), world.leave(CLUSTER[3], false)];
    convene(&mut world, &all, &left);
    world.nodes[BRIDGE].restart(1);
    let left = world.leave(BRIDGE, true);
    world.tell_all(&[left]);
    let farewell = (0..100).find_map(|_| {
        trip(&mut world, &all);
        world.in_flight.iter().find_map(|(_, _, packet)| match packet {
            Packet::Handover(Message::Farewell(farewell)) => Some(farewell.released.clone()),
            _ => None,
        })
    });
    let is_named = farewell.unwrap().contains(&(View::new(narrow(), []), Vec::new()));
    assert!(is_named, "the narrow view is not named");
}

/// Founders 0 to 3 hold a spend, and `away` sleep while passers come and are never seen again.
/// Node 4 joins first and stays. `meddle` acts on each new view. It ends once all but the passers are back.
fn stall(liar: usize, away: &[usize], meddle: impl Fn(&mut World, &[usize])) -> World {
    let mut world = found(&[0x10, 0x14, 0x18, 0x1c, 0, 1, 2, 3, 4, 5, 6, 7, 8], 4);
    world.liars.insert(liar);
    save(&mut world, &[0, 1, 2]);
    let mut facts = Vec::new();
    for passer in 4..world.nodes.len() {
        facts.push(world.enter(passer));
        facts.extend((passer > 6).then(|| world.leave(passer - 2, false)));
        let mut awake = Vec::from_iter((0..5).chain(5.max(passer - 1)..=passer));
        awake.retain(|node| !away.contains(node));
        awake.iter().for_each(|node| _ = world.nodes[*node].learn(facts.iter().copied()));
        meddle(&mut world, &awake);
        assert!(
            awake
                .iter()
                .all(|node| !world.is_honest(*node) || !world.nodes[*node].is_sealed(ADDRESS))
        );
    }
    world.liars_talk = false;
    convene(&mut world, &[0, 1, 2, 3, 4, 11, 12], &facts);
    world
}

#[test]
fn a_liar_that_asks_for_binding_reports_at_every_change_keeps_no_cell_shut() {
    let world = stall(4, &[0, 1], |world, awake| {
        let roster = &world.issued;
        let (zone, view) = (roster.zone_prefix(ADDRESS), roster.view(ADDRESS).digest());
        let (missing, sealable) = (Vec::new(), vec![Cell::ALL]);
        let ask = Ask {
            id: 1,
            zone,
            view,
            handing_over: None,
            missing,
            left: None,
            sealable,
            level: thistle_protocol::Level::FIRST,
        };
        let asks = awake.iter().map(|node| (4, *node, Packet::Handover(Message::Ask(ask.clone()))));
        world.in_flight.extend(asks);
        world.run(6, |node| awake.contains(&node));
    });
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, 12), "the cell stays shut");
}

/// It is the last voice that the base needs, and so could really have let each of those views seal.
/// This pins a limit.
#[test]
fn one_that_offers_the_deciding_voice_and_never_binds_it_can_keep_the_cell_shut() {
    let world = stall(3, &[0], |world, awake| {
        for _ in 0..8 {
            world.run(1, |node| awake.contains(&node));
            for (from, _, packet) in &mut world.in_flight {
                if let (3, Packet::Handover(Message::Report(report))) = (from, packet) {
                    report.claims.iter_mut().for_each(|claim| claim.is_binding = false);
                }
            }
        }
    });
    assert!(
        [4, 11, 12].iter().all(|node| !world.nodes[*node].is_sealed(ADDRESS)),
        "a view went unheard"
    );
}

/// One disk is lost, and one member sleeps. A third node joins the stalled group and retires.
#[test]
fn a_leaver_stays_for_a_stalled_cell_that_owes_a_view_with_it() {
    let [_lost, sleeper, stayer, leaver] = [0, 1, 2, 7];
    let mut world = found(&[0, 0x10, 0x20, 0x90, 0xa0, 0xb0, 0xc0, 0x80], 7);
    save(&mut world, &[0, sleeper, stayer]);
    let awake = Vec::from_iter(stayer..=leaver);
    let joined = world.enter(leaver);
    convene(&mut world, &awake, &[joined]);
    let facts = [joined, world.leave(leaver, true)];
    (0..100).for_each(|_| convene(&mut world, &awake, &facts));

    convene(&mut world, &Vec::from_iter(sleeper..=leaver), &facts);
    let has_reopened = |node: usize| world.nodes[node].is_sealed(ADDRESS);
    assert!([sleeper, stayer, 3].into_iter().all(has_reopened), "the cell stays shut");
    (0..3).for_each(|_| convene(&mut world, &Vec::from_iter(sleeper..=leaver), &[]));
    assert!(world.nodes[leaver].is_gone, "it stays for ever");
}

/// Two disks are lost for good, and the leaver has never been in their group.
#[test]
#[should_panic(expected = "it stays for ever")] // Known bug: leaver-abandons-a-stalled-view
fn a_leaver_beside_a_dead_cell_that_never_had_it_goes() {
    let leaver = 8;
    let mut world = found(&[0, 0x10, 0x20, 0x30, 0xa0, 0xb0, 0xc0, 0xd0, 0x80, 0xe0], 10);
    let facts = [world.leave(leaver, true)];
    (0..100).for_each(|_| convene(&mut world, &Vec::from_iter(2..10), &facts));
    assert!(world.nodes[leaver].is_gone, "it stays for ever");
}

/// An eviction draws a standby into the group, which only one other member learns. That one then
/// sleeps, one disk is lost, and the standby retires without ever having been in that view.
#[test]
fn a_leaver_stays_for_a_stalled_cell_although_only_a_sleeper_owes_a_view_with_it() {
    let [lost, sleeper, stayer, evicted, leaver] = [0, 1, 2, 3, 8];
    let mut world = found(&[0, 0x10, 0x20, 0x30, 0xa0, 0xb0, 0xc0, 0xd0, 0x80, 0xe0], 10);
    save(&mut world, &[lost, sleeper, stayer]);
    let mut facts = vec![world.leave(evicted, false)];
    convene(&mut world, &[lost, sleeper], &facts);
    facts.extend([world.enter(evicted), world.leave(leaver, true)]);
    let awake = Vec::from_iter(stayer..10);
    (0..100).for_each(|_| convene(&mut world, &awake, &facts));

    let all = Vec::from_iter(sleeper..10);
    convene(&mut world, &all, &facts);
    let has_reopened = |node: usize| world.nodes[node].is_sealed(ADDRESS);
    assert!([sleeper, stayer, evicted].into_iter().all(has_reopened), "the cell stays shut");
    (0..3).for_each(|_| convene(&mut world, &all, &[]));
    assert!(world.nodes[leaver].is_gone, "it stays for ever");
}

/// A member is evicted just after a machine was lost, and the next in line was on that machine too.
/// No group that ever worked has lost two disks, so nothing may freeze.
#[test]
fn a_cell_reopens_although_an_eviction_drew_a_second_dead_member_into_its_group() {
    let [evicted, dead, drawn_in] = [0, 1, 4];
    let mut world = found(&[0, 0x10, 0x20, 0x30, 0x40, 0x50, 0x60], 7);
    save(&mut world, &[evicted, dead, 2]);
    let (awake, mut facts) = ([evicted, 2, 3, 5, 6], Vec::new());
    for node in [evicted, dead, drawn_in] {
        facts.push(world.leave(node, false));
        convene(&mut world, &awake, &facts);
    }
    assert!(world.unsealed(ADDRESS).is_none() && holds_spend(&world, 6), "the cell stays shut");
}

/// The evictions of a lost machine draw two liars into one group. They answer once, and then no more. This pins
/// a limit: had they been honest and cut off, they could have saved a spend with one liar.
#[test]
fn a_cell_stays_shut_if_evictions_once_drew_in_silent_liars_until_one_of_them_answers() {
    let mut world = found(&[0, 0x10, 0x20, 0x30, 0x40, 0x50], 6);
    world.liars.extend([4, 5]);
    let mut facts = vec![world.leave(0, false), world.leave(1, false)];
    convene(&mut world, &[1, 2, 3, 4, 5], &facts);
    world.liars_talk = false;
    facts.extend([world.enter(0), world.enter(1)]);
    convene(&mut world, &[0, 1, 2, 3], &facts);
    assert!((0..4).all(|node| !world.nodes[node].is_sealed(ADDRESS)), "a view went unheard");
    world.liars_talk = true;
    convene(&mut world, &[0, 1, 2, 3, 4], &facts);
    assert!(world.unsealed(ADDRESS).is_none(), "the cell stays shut");
}

/// A join came before an eviction, so no group ever had both liars. But the eviction's jury did not know
/// of it. This pins a limit: those nodes see just what they would if nobody had joined.
#[test]
fn liars_that_meet_in_one_order_of_two_concurrent_facts_can_save_a_second_spend() {
    let [laggard, evicted, honest, newcomer] = [0, 1, 2, 5];
    let mut world = found(&[0x10, 0x20, 0x30, 0x40, 0x50, 0], 5);
    world.liars.extend([3, 4]);
    world.enter(newcomer);
    let left = world.leave(evicted, false);
    convene(&mut world, &[laggard, honest, 3, 4], &[left]);
    assert!(!world.group(&world.issued, ADDRESS).contains(&4));
    world.write(laggard, ADDRESS, 1);
    world.write(honest, ADDRESS, 2);
    assert!(world.violation(ADDRESS).is_some_and(|it| it.contains("both spends are saved")));
}
