//! Where founders sit, and which of them are seeds.

use std::net::Ipv4Addr;

use thistle_crypto::SecretKey;
use thistle_money::Amount;
use thistle_overlay::{Peer, Position, Quorum, Roster, Seat, crowding_machines};
use thistle_protocol::{Level, Rules, first_seeds};

/// Listed machine by machine, as their operators would send them.
fn founders(machines: u8, each: u8) -> Vec<Peer> {
    let peer = |machine: u8, rank: u8| {
        let mut seed = [machine; 32];
        seed[0] = rank;
        let address = (Ipv4Addr::new(192, 0, 2, machine), 7400 + u16::from(rank)).into();
        Peer { key: SecretKey::from_seed(&seed).public(), address }
    };
    (0..machines).flat_map(|machine| (0..each).map(move |rank| peer(machine, rank))).collect()
}

/// How many of 16,384 evenly spaced addresses have a crowded group.
fn crowded(quorum: Quorum, seats: &[Seat]) -> usize {
    let roster = Roster::new(quorum, seats.iter().copied());
    let groups = (0..1 << 14).map(|top| roster.nearest(Position(top << 50), quorum.size()));
    groups.filter(|it| !crowding_machines(it.iter().map(Seat::peer), quorum).is_empty()).count()
}

#[test]
fn five_machines_or_more_crowd_no_group_whatever_the_order_of_the_list() {
    for (faults, machines) in [(2, 5), (2, 15), (1, 8), (3, 6)] {
        let (quorum, mut list) = (Quorum::new(faults).unwrap(), founders(machines, 20));
        let mut seats = Rules::spread_founders(quorum, &list);
        assert!(crowded(quorum, &Rules::seat_founders(&list)) > 0);
        assert_eq!(crowded(quorum, &seats), 0, "f = {faults} on {machines}");
        list.reverse();
        seats.reverse();
        assert_eq!(Rules::spread_founders(quorum, &list), seats);
    }
}

#[test]
fn founders_on_one_machine_or_each_on_its_own_keep_their_first_positions() {
    for list in [founders(1, 40), founders(40, 1)] {
        assert_eq!(Rules::spread_founders(Quorum::default(), &list), Rules::seat_founders(&list));
    }
}

#[test]
fn a_list_gives_the_seats_that_genesis_names_whichever_release_made_it() {
    let (quorum, list) = (Quorum::default(), founders(7, 10));
    let (old, new) = (Rules::seat_founders(&list), Rules::spread_founders(quorum, &list));
    let digests = [&old, &new]
        .map(|seats| Rules::new(Quorum::default(), Amount::TOKEN, seats).founders.to_string());
    assert_eq!(
        digests,
        [
            "3ee18853e4c92aba7def056b51fba3765054808ce6414abe3dd79ea6d3631fa7",
            "90598bec54b38711f09d198b5c8d67775b1c107ad277d84467a0ba68961d3939"
        ]
    );
    for seats in [old, new] {
        let rules = Rules::new(quorum, Amount::TOKEN, &seats);
        assert_eq!(rules.founders_seats(&list), Some(seats));
        assert_eq!(rules.founders_seats(&list[1..]), None);
    }
}

#[test]
fn the_seeds_are_the_first_founders_but_for_the_third_of_a_machine() {
    let (quorum, list) = (Quorum::default(), founders(5, 3));
    assert_eq!(first_seeds(quorum, &list), [0, 1, 3, 4, 6, 7, 9].map(|index| list[index]));
    assert_eq!(first_seeds(quorum, &founders(1, 9)), founders(1, 7));
}

#[test]
fn sixty_four_machines_or_more_have_one_member_in_a_group() {
    let most_in_a_group = |machines| {
        let quorum = Quorum::default();
        let roster = Roster::new(quorum, Rules::spread_founders(quorum, &founders(machines, 10)));
        let groups = (0..1 << 14).map(|top| roster.nearest(Position(top << 50), quorum.size()));
        let together = |group: Vec<Seat>| {
            let on = |own: &Seat| group.iter().filter(|it| it.machine() == own.machine()).count();
            group.iter().map(on).max()
        };
        groups.filter_map(together).max()
    };
    assert_eq!([63, 64].map(most_in_a_group), [Some(2), Some(1)]);
}

#[test]
fn five_small_machines_crowd_no_group_whatever_their_keys() {
    let quorum = Quorum::default();
    for (draw, each) in (0..60).flat_map(|draw| [3, 7, 11].map(|each| (draw, each))) {
        let mut list = founders(5, each);
        list[0].key = SecretKey::from_seed(&[100 + draw; 32]).public();
        let seats = Rules::spread_founders(quorum, &list);
        assert_eq!(crowded(quorum, &seats), 0, "5 x {each} start crowded in draw {draw}");
        assert_eq!(Rules::new(quorum, Amount::TOKEN, &seats).founders_seats(&list), Some(seats));
    }
}

#[test]
fn genesis_fixes_the_level_at_which_its_founders_begin() {
    let list = founders(7, 1);
    let seats = Rules::spread_founders(Quorum::default(), &list);
    let rules = |level| Rules::at_level(level, Quorum::default(), Amount::TOKEN, &seats);
    for level in [Level::FIRST, Level::SECOND] {
        assert_eq!(rules(level).first_level(&seats), Some(level));
        assert_eq!(rules(level).first_level(&seats[1..]), None);
        assert_eq!(rules(level).founders_seats(&list), Some(seats.clone()));
    }
    assert_eq!(rules(Level(u16::MAX)).founders_seats(&list), None);
    assert_eq!(
        rules(Level::SECOND).founders.to_string(),
        "a83942d049bd10bb6a232928b4fb820dba3f94f4714c7b574e30560e584dfebd"
    );
}
