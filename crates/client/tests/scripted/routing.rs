//! Finding groups, and following their changes.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Client, Error, Reading, RoutesError};
use thistle_crypto::hash;
use thistle_money::Address;
use thistle_overlay::{Cell, Group, Quorum, Roster};
use thistle_protocol::{Request, position_of};

use crate::spends::{read, write};
use crate::stage::{ROUND_TRIP, Stage, seat, warm};

fn addresses(count: u32) -> impl Iterator<Item = Address> + Clone {
    (0..count).map(|number| Address(hash("address", &number)))
}

/// Locates many addresses at once, and checks each group against the roster.
fn locate_all(stage: &mut Stage, client: Client) {
    let locate =
        async move { join_all(addresses(2000).map(|address| client.locate(address))).await };
    let found: Vec<Group> =
        stage.finish(locate).0.into_iter().map(|located| located.unwrap().group).collect();
    assert!(
        found
            .into_iter()
            .eq(addresses(2000).map(|address| stage.roster.group(position_of(&address))))
    );
}

fn lookups_at_seeds(stage: &Stage) -> usize {
    let heard = (0..7).flat_map(|node| &stage.members[&seat(node).key].heard);
    heard.filter(|request| matches!(request, Request::Locate(_))).count()
}

#[test]
fn callers_share_lookups_and_a_known_zone_costs_nothing() {
    let mut stage = Stage::new(400);
    let client = stage.client();
    locate_all(&mut stage, client.clone());
    let (zones, stats) = (stage.roster.zones_over(Cell::ALL).len() as u64, stage.host.stats());
    assert!(stats.lookups <= 2 * zones, "{stats:?} for {zones} zones");
    locate_all(&mut stage, client);
    assert_eq!(stage.host.stats(), stats);
}

#[test]
fn two_lying_seeds_cannot_send_a_client_to_a_false_group() {
    let mut stage = Stage::new(100);
    let invented = Rc::new(Roster::new(Quorum::default(), (500..507).map(seat)));
    for node in 0..7 {
        let member = stage.members.get_mut(&seat(node).key).unwrap();
        if node < 2 {
            member.roster = Rc::clone(&invented);
            member.lie(|_, zones| vec![zones; 3].concat());
        } else {
            member.delay = ROUND_TRIP;
        }
    }
    let client = stage.client();
    locate_all(&mut stage, client);
}

#[test]
fn liars_of_different_groups_do_not_add_up() {
    let mut stage = Stage::new(7);
    stage.set_fleet(0..14);
    let invented = Rc::new(Roster::new(Quorum::default(), (500..507).map(seat)));
    for node in 0..14 {
        let member = stage.members.get_mut(&seat(node).key).unwrap();
        (member.roster, member.is_down) = (Rc::clone(&invented), node % 7 >= 2);
    }
    stage.client().add_contacts(&Vec::from_iter((7..14).map(|node| seat(node).peer())));
    let address = stage.spend(0, 0).address();
    assert_eq!(
        stage.run(async move |client| client.locate(address).await),
        Err(Error::Unavailable)
    );
    assert_eq!(
        stage.members.values().filter(|member| !member.heard.is_empty()).count(),
        4,
        "the liars were not all asked"
    );
}

#[test]
fn a_changed_group_costs_no_round_trip_when_five_members_stay() {
    let (mut stage, spend, _) = warm();
    stage.set_fleet(2..9);
    let (written, took) = write(&mut stage, &spend);
    assert_eq!(
        written.unwrap().certificate.statement.group,
        stage.roster.group(position_of(&spend.address())).id()
    );
    assert_eq!(took, ROUND_TRIP);
}

#[test]
fn three_members_that_stay_lead_to_the_new_group_in_one_more_round_trip() {
    let (mut stage, spend, _) = warm();
    stage.set_fleet(4..11);
    let (written, took) = write(&mut stage, &spend);
    assert!(written.is_ok());
    assert_eq!(took, 2 * ROUND_TRIP);
}

#[test]
fn a_member_whose_answer_is_overtaken_by_the_new_group_is_asked_again_at_once() {
    let (mut stage, spend, _) = warm();
    let old = Rc::clone(&stage.roster);
    stage.set_fleet(1..8);
    for node in 6..8 {
        stage.members.get_mut(&seat(node).key).unwrap().is_down = true;
    }
    let late = stage.members.get_mut(&seat(1).key).unwrap();
    (late.roster, late.delay) = (old, ROUND_TRIP / 4);
    let (client, start) = (stage.client(), stage.now);
    let write = stage.client().spawn(async move { client.write(&spend).await });
    stage.pass(ROUND_TRIP);
    stage.members.get_mut(&seat(1).key).unwrap().roster = Rc::clone(&stage.roster);
    assert!(stage.finish(write).0.is_ok());
    assert_eq!(stage.now - start, 2 * (ROUND_TRIP + ROUND_TRIP / 4));
}

#[test]
fn answers_that_name_different_groups_make_no_quorum_and_no_storm() {
    let (mut stage, spend, _) = warm();
    let old = Rc::clone(&stage.roster);
    stage.set_fleet(1..8);
    stage.members.get_mut(&seat(7).key).unwrap().is_down = true;
    for node in 1..4 {
        stage.members.get_mut(&seat(node).key).unwrap().roster = Rc::clone(&old);
    }
    assert_eq!(write(&mut stage, &spend).0, Err(Error::Unknown));
    assert!(stage.host.stats().requests < 1000, "{:?}", stage.host.stats());
    stage.set_fleet(1..8);
    assert!(write(&mut stage, &spend).0.is_ok());
}

#[test]
fn a_pinned_client_stays_stale() {
    let (mut stage, spend, _) = warm();
    let stale = stage.client().pinned();
    stage.set_fleet(1..8);
    assert_eq!(stage.finish(async move { stale.write(&spend).await }).0, Err(Error::Unknown));
}

#[test]
fn saved_routes_spare_the_seeds() {
    let mut stage = Stage::new(7);
    // Seeds that are in no group can be asked only as seeds.
    stage.set_fleet(7..400);
    stage.members.values_mut().for_each(|member| member.is_down = false);
    let address = stage.spend(0, 0).address();
    stage.run(async move |client| client.locate(address).await).unwrap();
    stage.pass(Duration::from_secs(1));
    let (saved, asked) = (stage.client().save_routes(), lookups_at_seeds(&stage));
    let next_run = stage.host.cold_client();
    next_run.load_routes(&saved).unwrap();
    locate_all(&mut stage, next_run);
    assert_eq!(lookups_at_seeds(&stage), asked);
}

#[test]
fn a_client_long_offline_recovers_through_any_group_with_three_survivors() {
    let mut stage = Stage::new(100);
    let client = stage.client();
    locate_all(&mut stage, client);
    let spend = stage.spend(0, 0);
    let far = stage.roster.group(thistle_overlay::Position(!position_of(&spend.address()).0));
    let survivors: Vec<usize> =
        (7..100).filter(|node| far.contains(&seat(*node).key)).take(3).collect();
    assert_eq!(survivors.len(), 3);
    stage.set_fleet((100..200).chain(survivors));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Absent));
}

#[test]
fn a_client_that_knows_nobody_alive_recovers_through_new_seeds() {
    let (mut stage, spend, _) = warm();
    stage.set_fleet(100..200);
    assert_eq!(read(&mut stage, &spend), Err(Error::Unavailable));
    stage.client().add_contacts(&Vec::from_iter((100..107).map(|node| seat(node).peer())));
    assert_eq!(read(&mut stage, &spend), Ok(Reading::Absent));
}

#[test]
fn saved_routes_keep_their_format_and_bad_ones_are_refused() {
    let (stage, ..) = warm();
    let saved = stage.client().save_routes();
    assert_eq!(
        hash("routes", &saved).to_string(),
        "cc55676ad4e6f700e6111af35309ccb7549be83f2432af9917438e74cfbae3b1"
    );
    for length in 0..saved.len() {
        assert_eq!(
            stage.host.cold_client().load_routes(&saved[..length]),
            Err(RoutesError::Unreadable)
        );
    }
    assert_eq!(Stage::new(8).client().load_routes(&saved), Err(RoutesError::OtherNetwork));
}

#[test]
fn one_members_word_of_a_new_group_has_the_others_asked_again_at_once() {
    let (mut stage, spend, _) = warm();
    let new = Roster::new(Quorum::default(), (1..8).map(seat));
    stage.members.get_mut(&seat(1).key).unwrap().roster = Rc::new(new);
    let take_down = |stage: &mut Stage| {
        (5..7).for_each(|node| stage.members.get_mut(&seat(node).key).unwrap().is_down = true);
    };
    take_down(&mut stage);
    let (client, start) = (stage.client(), stage.now);
    let task = stage.client().spawn(async move { client.write(&spend).await.is_ok() });
    stage.pass(ROUND_TRIP * 3 / 4);
    stage.set_fleet(1..8);
    take_down(&mut stage);
    assert!(stage.finish(task).0);
    assert!(stage.now - start < ROUND_TRIP * 4, "{:?}", stage.now - start);
}

#[test]
fn a_read_that_needs_a_member_who_has_moved_finds_it_although_a_majority_has_answered() {
    let (mut stage, spend, _) = warm();
    let mut seats = Vec::from_iter((0..7).map(seat));
    seats[0].address.set_port(9);
    stage.roster = Rc::new(Roster::new(Quorum::default(), seats.clone()));
    for (index, seat) in seats.iter().enumerate() {
        let member = stage.members.get_mut(&seat.key).unwrap();
        member.roster = Rc::clone(&stage.roster);
        if index < 5 {
            member.hold(&spend, true);
        }
    }
    let (reading, took) = stage.timed(async move |client| client.read(spend.key()).await);
    assert!(matches!(reading, Ok(Reading::Valid(_))), "{reading:?}");
    assert!(took < Duration::from_secs(1), "{took:?}");
}

#[test]
fn a_member_who_has_moved_is_found_when_a_cell_cannot_be_unlisted_without_its_word() {
    use thistle_protocol::{Machine, Message, stalls};
    let (mut stage, spend, _) = warm();
    let mut seats = Vec::from_iter((0..7).map(seat));
    seats[0].address.set_port(9);
    stage.roster = Rc::new(Roster::new(Quorum::default(), seats.clone()));
    stage.members.values_mut().for_each(|member| member.roster = Rc::clone(&stage.roster));
    let (key, moved) = (spend.key(), seats[0].peer());
    let is_found = |stage: &mut Stage| {
        stage.run(async move |client| client.read(key).await).unwrap();
        stage.pass(Duration::from_secs(1));
        let located = stage.run(async move |client| client.locate(key.address()).await);
        located.unwrap().peers.contains(&moved)
    };
    let hint = |stage: &mut Stage, from: &[thistle_overlay::Seat], stalls: stalls::Stalls| {
        for seat in from {
            let hint = stalls::Message::Hint { id: 0, stalls: stalls.clone() };
            stage.host.handle(stage.now, seat.peer(), Message::Stalls(hint));
        }
    };
    assert!(!is_found(&mut stage));
    hint(&mut stage, &seats[1..], stalls::Stalls::new(["00000000*".parse().unwrap()]));
    assert!(!is_found(&mut stage));
    // Two liars answer, and keep to their old lists.
    hint(&mut stage, &seats[3..], stalls::Stalls::default());
    assert_eq!(stage.client().stalls().cells().len(), 1);
    assert!(is_found(&mut stage));
}

#[test]
fn a_read_with_no_route_takes_time_to_fail() {
    let mut stage = Stage::new(7);
    let key = stage.spend(0, 1).key();
    let (reading, took) = stage.timed(async move |client| client.pinned().read(key).await);
    assert!(reading == Err(Error::Unavailable) && !took.is_zero(), "{reading:?}, {took:?}");
}

#[test]
fn renewed_seeds_are_one_true_group_whatever_two_seeds_say_and_however_old_the_routes_are() {
    let mut stage = Stage::new(30);
    let client = stage.client();
    locate_all(&mut stage, client);
    stage.set_fleet((0..7).chain(100..130));
    let invented = Rc::new(Roster::new(Quorum::default(), (500..507).map(seat)));
    for node in 0..7 {
        let member = stage.members.get_mut(&seat(node).key).unwrap();
        match node < 2 {
            true => member.roster = Rc::clone(&invented),
            false => member.delay = ROUND_TRIP,
        }
    }
    let live = stage.roster.live().iter().map(|seat| seat.position).collect::<Vec<_>>();
    let groups = thistle_overlay::cells(&live, 7, Cell::ALL);
    for _ in 0..20 {
        let renew = async move |client: Client| client.renew_seeds(client.network()).await;
        let seeds = stage.run(renew).unwrap().seeds;
        let position = |seed: &thistle_overlay::Peer| stage.roster.get(&seed.key).unwrap().position;
        let positions: Vec<_> = seeds.iter().map(position).collect();
        assert!(groups.iter().any(|(_, group)| *group == positions));
    }
}

#[test]
fn a_lookup_that_is_under_way_takes_the_named_group_at_once() {
    let (mut stage, spend, _) = warm();
    assert_eq!(stage.client().lost_since(), None);
    stage.set_fleet(100..200);
    let client = stage.client();
    let waited = stage.run(async move |_| {
        let named = async {
            client.needs_seeds().await;
            assert!(client.lost_since().is_some());
            client.set_named_group(&Vec::from_iter((100..103).map(|node| seat(node).peer())));
            client.now()
        };
        let (named_at, reading) = futures_util::future::join(named, client.read(spend.key())).await;
        assert_eq!(reading, Ok(Reading::Absent));
        client.now() - named_at
    });
    assert!(waited <= 3 * ROUND_TRIP, "{waited:?}");
    assert!(stage.client().is_in_touch());
}
