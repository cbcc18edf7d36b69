//! Pins every format and derivation. A change here breaks stored records, or makes two releases of
//! one wallet sign different collections.

use borsh::BorshSerialize;
use thistle_money::*;

use crate::{World, entropy, note};

fn encoded(value: &impl BorshSerialize) -> String {
    hex::encode(borsh::to_vec(value).unwrap())
}

#[test]
fn formats_and_derivations_have_not_changed() {
    let world = World::new(&[60, 30, 10]);
    let (bob, network) = (world.bob.view(), world.network);
    let payment = world.pay_bob_steered(70, 2, &Steering::Version1);
    let [lead, other] = [0, 2]
        .map(|position| world.alice.sign(&payment.assembled, &world.coins[position]).unwrap());
    let coin = bob.open(note(&payment.paid[0]), &world.genesis).unwrap().coin;
    let settle = bob.collection(network, &coin, NoteVersion::One).unwrap().unwrap();
    let ticket =
        Transaction { inputs: vec![world.coins[0].input], effect: Effect::Ticket(entropy(3)) }
            .assemble(network)
            .unwrap();
    let ticket_spend = world.alice.sign(&ticket, &world.coins[0]).unwrap();
    let burn = BurnProof {
        key: lead.key,
        first: lead.signed().unwrap(),
        second: ticket_spend.signed().unwrap(),
    };

    let actual = [
        ("genesis", encoded(&world.genesis)),
        ("genesis_file", hex::encode(world.tree.to_bytes())),
        ("network_id", network.to_string()),
        ("bob_address", bob.address(network).to_string()),
        ("bob_address_1", bob.receiver(1).address(network).to_string()),
        ("bob_inbox_key", bob.address(network).inbox_key().to_string()),
        ("payment_id", payment.assembled.id().to_string()),
        ("lead_address", lead.address().to_string()),
        ("lead_spend", encoded(&lead)),
        ("other_spend", encoded(&other)),
        ("lead_compact", encoded(&lead.compact())),
        ("other_compact", encoded(&other.compact())),
        ("note", note(&payment.paid[0]).to_string()),
        ("note_id", note(&payment.paid[0]).id().to_string()),
        ("coin", encoded(&coin)),
        ("settle_id", settle.assembled.id().to_string()),
        ("settle_spend", encoded(&world.bob.sign(&settle.assembled, &coin).unwrap())),
        ("ticket_id", ticket.id().to_string()),
        ("ticket_spend", encoded(&ticket_spend)),
        ("burn_proof", encoded(&burn)),
        (
            "refusals",
            encoded(&[SpendError::WrongNetwork, SpendError::FalseProof, SpendError::TooManyHints]),
        ),
    ]
    .map(|(name, value)| format!("{name} {value}\n"))
    .concat();
    assert!(actual == include_str!("../vectors.txt"), "tests/vectors.txt differs from:\n{actual}");
}

#[test]
fn notes_of_version_2_have_not_changed() {
    let world = World::new(&[60, 30, 10]);
    let payment = world.pay_bob_steered(70, 2, &Steering::Counters(vec![3, 15]));
    let received = world.bob.view().open(note(&payment.paid[0]), &world.genesis).unwrap();
    let settle = world
        .bob
        .view()
        .collection(world.network, &received.coin, received.version)
        .unwrap()
        .unwrap();
    let id_with = |steering| world.pay_bob_steered(70, 2, &steering).assembled.id().to_string();
    let actual = [
        ("unsteered_payment_id", id_with(Steering::Counters(Vec::new()))),
        ("payment_id", payment.assembled.id().to_string()),
        ("note", note(&payment.paid[0]).to_string()),
        ("coin", encoded(&received.coin)),
        ("change", encoded(crate::change(&payment.paid[1]))),
        ("settle_id", settle.assembled.id().to_string()),
        ("settled_coin", encoded(&settle.coin)),
        ("bound_payment_id", id_with(Steering::Bound(vec![3, 15]))),
    ]
    .map(|(name, value)| format!("{name} {value}\n"))
    .concat();
    assert!(
        actual == include_str!("../vectors-2.txt"),
        "tests/vectors-2.txt differs from:\n{actual}"
    );
}

#[test]
fn locks_and_notes_of_version_3_have_not_changed() {
    let world = World::new(&[60, 30, 10]);
    let payment = world.pay_bob_steered(70, 2, &Steering::Direct(vec![3, 15]));
    let Paid::Wallet { note, sealer, .. } = &payment.paid[0] else { panic!("no note") };
    let (id, lock) = (payment.assembled.id(), payment.assembled.locks().next().unwrap());
    assert_eq!(lock.address().0.0[..8], lock.key.address().0.0[..8]);
    assert_eq!(lock.address().0.0[8..], thistle_crypto::hash("thistle/lock", &lock).0[..24]);
    let actual = [
        ("payment_id", id.to_string()),
        ("lock", encoded(&lock)),
        ("lock_address", lock.address().to_string()),
        ("salted_note", sealer.salt(note, world.alice.note_salt(id)).to_string()),
        ("hint", encoded(&sealer.hint(lock.address()))),
        ("coin", encoded(&world.bob.view().open(note, &world.genesis).unwrap().coin)),
    ]
    .map(|(name, value)| format!("{name} {value}\n"))
    .concat();
    assert!(
        actual == include_str!("../vectors-3.txt"),
        "tests/vectors-3.txt differs from:\n{actual}"
    );
}
