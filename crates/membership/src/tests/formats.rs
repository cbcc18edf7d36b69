//! Pins what goes on the wire and on the disk.

use thistle_crypto::{Hash, PublicKey, Signature, hash};
use thistle_money::NetworkId;
use thistle_overlay::{Position, Prefix, Seat, Stage};
use thistle_store::{MemoryStore, Store, StoreError};

use super::fleet::{founding, secret};
use super::wire::address;
use crate::adopting::polls::{Agreement, Question};
use crate::adopting::surroundings::Surroundings;
use crate::message::{Extent, Message, Need, Span};
use crate::own_seat::life::Record;
use crate::own_seat::stamps::Stamp;
use crate::roster::fact::{Fact, Vouch};
use crate::spreading::batches::{Change, Word};
use crate::{found, tables};

/// One message of every kind that holds only this crate's types.
pub fn samples(fact: Fact) -> Vec<Message> {
    let (position, signature) = (fact.position(), Signature([3; 64]));
    let (prefix, need) = (Prefix::of(position, 3), Need::Mutual);
    let stamp = Stamp { progress: (Stage::FOUNDER, 4), run: 5, seal: Hash([6; 32]) };
    let vouch = Vouch { surroundings: Surroundings::UNKNOWN, signature };
    vec![
        Message::Pong {
            nonce: 1,
            levels: crate::levels::Announcement::at(thistle_protocol::Level::FIRST),
        },
        Message::Silent { position },
        Message::Stamp(stamp),
        Message::Recall { run: 2 },
        Message::Recalled { run: 2, stamp: Some(stamp) },
        Message::Petition { fact, admission: None },
        Message::Endorse(fact),
        Message::Vouch { fact, vouch, again: true },
        Message::News { fact, certificate: vec![(position, vouch); 5], relay: Some(2) },
        Message::Compare { extent: Extent::Current, prefix, sum: 7, need },
        Message::Parts { extent: Extent::Whole, prefix, sums: Box::new([8; 16]), need },
        Message::Facts(vec![fact]),
        Message::Ask { id: 9, facts: vec![fact] },
        Message::Holds { id: 9, held: vec![true] },
        Message::Fetch {
            id: 9,
            extent: Extent::Whole,
            span: Span { first: Position(0), last: position },
            with_facts: true,
        },
        Message::Page { id: 9, cutoff: 3, digest: Hash([1; 32]), facts: Some(vec![fact]) },
        Message::Sighted(fact.seat.peer()),
        Message::Locate { nonce: 1 },
        Message::Located { nonce: 1, address: fact.seat.address },
        Message::Prove(vec![fact]),
        Message::WereGrouped { id: 9, position, keys: vec![fact.seat.key] },
        Message::Grouped { id: 9 },
        Message::Bulletin { depth: 2, facts: vec![(fact, vouch.surroundings)] },
        Message::Listed { prefix, cutoff: 3, facts: vec![fact] },
        Message::Seek(vec![position]),
        Message::SeekOwn,
        Message::Found(vec![fact]),
        Message::AskMembers(vec![Question { id: 9, scope: prefix, members: 7, cutoff: 3 }]),
        Message::Members(vec![(9, Agreement::Has)]),
    ]
}

fn fact() -> Fact {
    let (position, key) = (Position(0x0102_0304_0506_0708), PublicKey([9; 32]));
    Fact { seat: Seat { position, key, stage: Stage::FOUNDER, address: address(1) }, moves: 2 }
}

#[test]
fn messages_keep_their_encoding() {
    let encoded: Vec<_> = samples(fact()).iter().map(Message::encode).collect();
    assert_eq!(encoded[0], [1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 1, 0]);
    assert_eq!(
        Message::Failing { position: Position(2) }.encode(),
        [1, 25, 2, 0, 0, 0, 0, 0, 0, 0]
    );
    let word = Word { change: Change::Left(Position(2), 3), depth: 4, members: 5 };
    let [two, three, five] = [2_u64, 3, 5].map(u64::to_le_bytes);
    assert_eq!(
        Message::Batch { depth: 6, words: vec![word] }.encode(),
        [&[1, 36, 6, 1, 0, 0, 0, 0][..], &two, &three, &[4], &five].concat()
    );
    let (peer, signature) = (fact().seat.peer(), Signature([3; 64]));
    let sighted = &Message::Sighted(peer).encode()[2..];
    assert_eq!(
        Message::Withdrawn(peer, signature).encode(),
        [&[1, 30], sighted, &[3; 64]].concat()
    );
    assert_eq!(
        hash("pin", &encoded).to_string(),
        "b994a6af5fde237c0076502b426dc700dff74290f305a6e9d468ca59646f565a"
    );
    let decoded: Option<Vec<_>> = encoded.iter().map(|bytes| Message::decode(bytes)).collect();
    assert_eq!(decoded, Some(samples(fact())));
    assert_eq!(Message::decode(&[2, 0, 1, 0, 0, 0, 0, 0, 0, 0]), None);
}

#[test]
fn facts_keep_their_digests() {
    let digests = (fact().digest(NetworkId(Hash([1; 32]))), fact().summand());
    assert_eq!(
        hash("pin", &digests).to_string(),
        "5a07c66b0e2000b640f657e129f43c4b71efa4639642ba15765af8dc483d2130"
    );
}

#[test]
fn the_store_keeps_its_format_and_a_later_one_is_refused() {
    let (network, mut store) = (founding(7, 2, 0).0, MemoryStore::new());
    found(
        &mut store,
        &network,
        &secret(0),
        &[fact().seat],
        thistle_protocol::Levels::SPOKEN.highest,
    );
    let held = Some(Stage::FOUNDER);
    Record { id: 7, since: held, held, ..Record::default() }.save(&mut store);
    let stored = [
        store.get(tables::LIFE, &[]).unwrap().unwrap(),
        store.get(tables::FACTS, &[1, 2, 3, 4, 5, 6, 7, 8]).unwrap().unwrap(),
    ];
    assert_eq!(
        hash("pin", &stored).to_string(),
        "20782011308c5a2eae7449b094056b93bd085157a1a7e179d7ddf12bf910c84d"
    );
    store.put(tables::LIFE, &[], vec![2, 0, 0, 0]);
    assert_eq!(Record::load(&store).err(), Some(StoreError::Format { found: 2, supported: 1 }));
}
