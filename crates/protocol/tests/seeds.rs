//! Named seeds in the network file, and which seeds count together.

use thistle_crypto::SecretKey;
use thistle_overlay::{Group, Peer, Position, Seat, Stage};
use thistle_protocol::{Family, Network, Reply, Request};

const RELEASED: &str = include_str!("vectors/network.toml");

fn peer(number: u8) -> Peer {
    Peer {
        key: SecretKey::from_seed(&[number; 32]).public(),
        address: ([192, 0, 2, number], 1).into(),
    }
}

/// The released file, where `f` is 1, with seeds at these addresses.
fn file(addresses: &[&str]) -> String {
    let entry = |(number, address)| {
        format!("\n[[seeds]]\nkey = \"{}\"\naddress = \"{address}\"\n", peer(number).key)
    };
    let head = &RELEASED[..RELEASED.find("\n[[seeds]]").unwrap()];
    (100..).zip(addresses).map(entry).fold(head.to_owned(), |text, entry| text + &entry)
}

fn group(size: u8) -> Group {
    let seat = |number| {
        let Peer { key, address } = peer(number);
        Seat { key, address, position: Position(number.into()), stage: Stage::FOUNDER }
    };
    Group::new((0..size).map(seat).collect())
}

#[test]
fn names_are_written_as_they_were_read_and_outlast_a_renewal() {
    let text = file(&["192.0.2.9:1", "a.example:7401", "xn--b-0ga.example.:2"]);
    let network = Network::from_toml(&text).unwrap();
    assert_eq!(network.to_toml(), text);
    let renewed = network.renewed(&group(4)).unwrap();
    assert_eq!(renewed.seeds, [0, 1, 2, 3].map(peer));
    assert_eq!(renewed.named_seeds(), network.named_seeds());
    assert_eq!(Network::from_toml(&renewed.to_toml()).unwrap(), renewed);
    assert_eq!(network.renewed(&group(3)), None);
}

#[test]
fn no_group_of_seeds_has_the_liars_of_two() {
    let mixed = Network::from_toml(&file(&["192.0.2.9:1", "a.example:1", "b.example:1"])).unwrap();
    assert_eq!(mixed.named_group([peer(7)]), [mixed.seeds[0], peer(7)]);
    let renewed = mixed.renewed(&group(4)).unwrap();
    assert_eq!(renewed.named_group([peer(7)]), [peer(7)]);
    assert_eq!(renewed.named_group([peer(7), peer(7)]), [peer(7)], "one node counted twice");
    assert_eq!(Network::from_toml(&file(&["a.example:1"; 9])).unwrap().named_seeds().len(), 4);
}

#[test]
fn a_file_with_names_alone_is_ipv4_unless_it_says_otherwise() {
    let text = file(&["a.example:1", "b.example:1"]);
    assert_eq!(Network::from_toml(&text).unwrap().family(), Family::V4);
    let six = Network::from_toml(&format!("family = \"IPv6\"\n{text}")).unwrap();
    assert_eq!(Network::from_toml(&six.to_toml()).unwrap().family(), Family::V6);
}

#[test]
fn an_address_that_is_neither_kind_is_refused_with_its_line() {
    let long = format!("{}example:1", "a.".repeat(124));
    for address in
        ["a.example", "a.example:0", "192.0.2:1", "a b:1", "a..b:1", ":1", "é.x:1", &long]
    {
        let text = file(&["a.example:1", address]);
        let error = Network::from_toml(&text).unwrap_err().to_string();
        let expected = format!("line {}: a seed's address", text.lines().count());
        assert!(error.contains(&expected), "{address}: {error}");
    }
}

#[test]
fn introductions_keep_their_encodings() {
    assert_eq!(borsh::to_vec(&Request::Introduce).unwrap(), [17]);
    let reply = Reply::Introduced { other: Some(peer(7)), is_member: false };
    let expected = [&[13, 1][..], &peer(7).key.0, &[0, 192, 0, 2, 7, 1, 0], &[0]].concat();
    assert_eq!(borsh::to_vec(&reply).unwrap(), expected);
}
