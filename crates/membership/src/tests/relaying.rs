//! What others can make a node send to a third address.

use std::net::SocketAddr;

use thistle_crypto::{PublicKey, hash};
use thistle_overlay::Peer;
use thistle_protocol::reach::{Message as Aside, Reason};

use super::fleet::{Fleet, secret};
use super::reach::forged_occupancy;
use super::wire::seconds;
use crate::Action;
use crate::message::Message;
use crate::roster::fact::Fact;

const PUBLIC: &str = "198.51.100.7:7000";
const THIRD_PARTY: &str = "203.0.113.9:7000";

fn stranger(number: u32) -> Peer {
    Peer { key: PublicKey(hash("stranger", &number).0), address: PUBLIC.parse().unwrap() }
}

fn check(reply_to: SocketAddr) -> Aside {
    Aside::Knock { address: reply_to, reason: Reason::Check { nonce: 0, reply_to } }
}

/// How many messages node 0 sends to `target` on hearing all this at once.
fn sent_to(
    fleet: &mut Fleet,
    target: SocketAddr,
    asides: &[(Peer, Aside)],
    messages: &[(Peer, Message)],
) -> usize {
    let (mut disk, mut count) = (fleet.nodes[0].disk.clone(), 0);
    fleet.act(0, |node, now| {
        for (from, aside) in asides {
            node.handle_aside(now, *from, *aside, &mut disk).unwrap();
        }
        for (from, message) in messages {
            node.handle(now, *from, &message.encode(), &mut disk).unwrap();
        }
        while let Some(action) = node.poll_action() {
            if let Action::Send(to, _) | Action::SendQuietly(to, _) | Action::SendAside(to, _) =
                action
            {
                count += usize::from(to.address == target);
            }
        }
    });
    count
}

#[test]
fn no_message_from_a_public_address_has_a_node_send_to_a_private_one() {
    let mut fleet = Fleet::found(7, 1);
    let member = Peer { address: PUBLIC.parse().unwrap(), ..fleet.nodes[1].peer };
    let inside = ["127.0.0.9:1", "10.9.0.9:1", "100.64.0.9:1", "[::1]:1", "[::ffff:10.9.0.9]:1"];
    for target in inside.into_iter().chain([THIRD_PARTY]) {
        let address = target.parse().unwrap();
        let asides = [
            (stranger(0), Aside::Ask { run: 0, address }),
            (stranger(0), check(address)),
            (member, Aside::Occupied { asker: address, proof: forged_occupancy() }),
        ];
        let mut moved = fleet.fact(1);
        (moved.seat.address, moved.moves) = (address, 1);
        let messages = [
            (member, Message::Sighted(Peer { address, ..fleet.nodes[2].peer })),
            (member, Message::Petition { fact: moved, admission: None }),
        ];
        let expected = if target == THIRD_PARTY { asides.len() + messages.len() } else { 0 };
        assert_eq!(sent_to(&mut fleet, address, &asides, &messages), expected, "sent to {target}");
    }
}

/// Seven nodes at public addresses, of which node 0 may be on its way to another.
fn public_fleet(moved_to: Option<&str>) -> Fleet {
    let public = |number: usize| SocketAddr::from(([198, 51, 100, number as u8], 7000));
    let mut fleet = Fleet::found_at(public, 7, 2, 1);
    if let Some(address) = moved_to {
        fleet.kill(0);
        // Its move is never decided.
        fleet.filter = Some(Box::new(|_, _, message| {
            (!matches!(message, Message::Petition { .. })).then_some(message)
        }));
        fleet.nodes[0].peer.address = address.parse().unwrap();
        fleet.start(0);
        fleet.run_for(seconds(3));
    }
    fleet
}

#[test]
fn public_members_can_point_a_node_at_a_private_address_only_if_it_has_moved_there_and_three_agree()
{
    for (moved_to, tellers, target, expected) in [
        (Some("10.9.0.1:7000"), 3, "10.9.0.9:1", 1),
        (Some("10.9.0.1:7000"), 2, "10.9.0.9:1", 0),
        (Some("10.9.0.1:7000"), 3, "127.0.0.9:1", 0),
        (Some(THIRD_PARTY), 3, "10.9.0.9:1", 0),
        (None, 3, "10.9.0.9:1", 0),
    ] {
        let mut fleet = public_fleet(moved_to);
        let address = target.parse().unwrap();
        let sighted = Message::Sighted(Peer { address, ..fleet.nodes[6].peer });
        let words = Vec::from_iter((1..=tellers).map(|it| (fleet.nodes[it].peer, sighted.clone())));
        let sent = sent_to(&mut fleet, address, &[], &words);
        assert_eq!(sent, expected, "at {moved_to:?}, {tellers} named {target}");
    }
}

#[test]
fn a_movers_signature_is_one_of_the_three_only_if_it_is_its_own_and_current() {
    for (moved_to, tellers, signer, moves, expected) in [
        (Some("10.9.0.1:7000"), [1, 2], 6, 0, 1),
        (Some("10.9.0.1:7000"), [1, 6], 6, 0, 0),
        (Some("10.9.0.1:7000"), [1, 2], 2, 0, 0),
        (Some("10.9.0.1:7000"), [1, 2], 6, 1, 0),
        (None, [1, 2], 6, 0, 0),
    ] {
        let mut fleet = public_fleet(moved_to);
        let peer = Peer { address: "10.9.0.9:1".parse().unwrap(), ..fleet.nodes[6].peer };
        let rank = Fact { moves, ..fleet.fact(6) }.rank();
        let digest = hash("thistle/withdrawn", &(fleet.network.id(), peer, rank));
        let word = Message::Withdrawn(peer, secret(signer).sign(&digest));
        let words = tellers.map(|it| (fleet.nodes[it].peer, word.clone()));
        let sent = sent_to(&mut fleet, peer.address, &[], &words);
        assert_eq!(sent, expected, "at {moved_to:?}, from {tellers:?}, signed by {signer}");
    }
}

#[test]
fn strangers_checks_share_the_budget_of_their_knocks() {
    let (mut fleet, target) = (Fleet::found(7, 1), THIRD_PARTY.parse().unwrap());
    let checks = Vec::from_iter((0..4000).map(|number| (stranger(number), check(target))));
    let count = sent_to(&mut fleet, target, &checks, &[]);
    assert!((1..700).contains(&count), "{count} answers went");
}

#[test]
fn a_copy_at_a_private_address_is_still_told_that_its_seat_is_taken() {
    let (mut fleet, inside) = (Fleet::found(7, 1), "10.9.0.9:1".parse().unwrap());
    let at = |number: usize, address| Peer { address, ..fleet.nodes[number].peer };
    let (copy, public) = (at(1, inside), PUBLIC.parse().unwrap());
    let [original, other] = [at(1, public), at(2, public)];
    sent_to(&mut fleet, inside, &[(copy, Aside::Ask { run: 0, address: public })], &[]);
    let occupied = Aside::Occupied { asker: inside, proof: forged_occupancy() };
    assert_eq!(sent_to(&mut fleet, inside, &[(other, occupied)], &[]), 0);
    assert_eq!(sent_to(&mut fleet, inside, &[(original, occupied)], &[]), 1, "it is not told");
}
