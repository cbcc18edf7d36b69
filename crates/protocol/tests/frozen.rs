//! Bytes that no level may change, since nodes of two levels keep one roster by them.
//!
//! `wire.rs` pins views, acknowledgements and every other message, `thistle-membership` its facts
//! and pongs, and `thistle-transport` the datagram. Never change a pin of a release to get a pass.

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_overlay::{GroupId, Position, Quorum, Roster, Seat, Stage};
use thistle_protocol::reach::{self, Occupancy, Reason};
use thistle_protocol::{Level, Levels, Message, Refusal, Reply, Request, Unknown};

#[test]
fn knocks_keep_their_bytes() {
    let (address, other) = ("10.0.0.1:7".parse().unwrap(), "[::2]:8".parse().unwrap());
    let proof = Occupancy { fact: (Stage::FOUNDER, 3, address), seal: Hash([4; 32]) };
    let messages = [
        reach::Message::Knock { address, reason: Reason::Check { nonce: 5, reply_to: address } },
        reach::Message::Knock { address, reason: Reason::Asked { run: 6, asker: other } },
        reach::Message::Ask { run: 6, address },
        reach::Message::Seen { run: 6, address: other },
        reach::Message::Occupied { asker: other, proof },
        reach::Message::Taken { proof },
    ];
    let encoded = messages.map(|message| Message::Reach(message).encode());
    assert_eq!(hex::encode(&encoded[0]), "0602000a0000010700000500000000000000000a0000010700");
    assert_eq!(
        hash("pin", &encoded).to_string(),
        "788f6e04426694de334e1fcec8deab1f0e2ffd2f91f400afbd91bf2f66005990"
    );
}

#[test]
fn views_and_groups_keep_their_digests() {
    let seat = |number: u8| Seat {
        position: Position(u64::from(number) << 60),
        key: PublicKey([number; 32]),
        stage: if number == 3 { Stage::FOUNDER.left() } else { Stage::FOUNDER },
        address: ([10, 0, 0, number], 7).into(),
    };
    let roster = Roster::new(Quorum::default(), (0..10).map(seat));
    let digests = (roster.view(Position(0)).digest(), roster.group(Position(0)).id());
    assert_eq!(
        hash("pin", &digests).to_string(),
        "b99d76324cbcfe56ad791e5b4bd0431c953a754e9bd653fbb6b8f290ed76fbb5"
    );
}

#[test]
fn a_request_of_any_level_shows_its_id_and_its_refusal_keeps_its_bytes() {
    let mut bytes = Message::request(9, GroupId::NONE, Request::Payout).encode();
    *bytes.last_mut().unwrap() = u8::MAX;
    assert!(Message::decode(&bytes).is_err());
    assert_eq!(Unknown(bytes.clone()).request_id(), Some(9));
    assert_eq!(Unknown(bytes[..8].to_vec()).request_id(), None);

    let served = Levels { lowest: Level(2), highest: Level(3) };
    let body = Reply::Refused(Refusal::Unsupported(served));
    let refusal = Message::Reply { id: 9, group: GroupId::NONE, body }.encode();
    assert_eq!(refusal, [&[1, 9][..], &[0; 7 + 32], &[3, 15, 2, 0, 3, 0]].concat());
    assert_eq!(Unknown(refusal).request_id(), None, "two nodes would refuse each other for ever");
}

#[test]
fn no_bytes_decode_as_an_unknown_message() {
    for tag in 0..=u8::MAX {
        assert!(!matches!(Message::decode(&[tag, 0, 0, 0, 0]), Ok(Message::Unknown(_))));
    }
}
