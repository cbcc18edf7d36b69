//! Notes of version 2: what their keys commit to, and how a payer chooses among them.

use thistle_money::*;

use crate::{World, change, entropy, note};

fn in_stall(address: Address) -> bool {
    address.0.0[0] < 64
}

#[test]
fn steering_keeps_payments_settles_and_change_out_of_a_quarter_of_the_space() {
    let world = World::new(&[200]);
    let (alice, bob) = (world.alice.view(), world.bob.view());
    let (scan, spend) = bob.export();
    let watcher = ViewKeys::import(scan, spend).unwrap();
    let address = bob.receiver(7).address(world.network);
    let mut payees = vec![Payee::Wallet { address, amount: Amount(1), memo: "memo".into() }; 100];
    payees.resize(200, Payee::Own(Amount(1)));
    let source = Source::Lead(world.coins[0].input.key);
    let steering = alice.steer(world.network, source, &payees, &entropy(2), in_stall).unwrap();
    let payment =
        alice.pay_steered(world.network, &world.coins, &payees, &entropy(2), &steering).unwrap();

    let outputs = payment.assembled.transaction().outputs();
    assert!(!outputs.iter().any(|output| in_stall(output.key.address())));
    for paid in &payment.paid[..100] {
        let Received { coin, version, .. } =
            watcher.receiver(7).open(note(paid), &world.genesis).unwrap();
        assert!(watcher.collection(world.network, &coin, version).unwrap().is_none());
        assert_eq!(world.bob.secret(&coin).public(), coin.input.key.0);
        let found =
            Delivery::find_secret(&bob.receiver(7).public(), &entropy(2), &coin.input, "memo");
        assert!(matches!(paid, Paid::Wallet { secret, .. } if found == Some(*secret)));
    }
    let mut made: Vec<_> = payment.paid[100..].iter().map(change).cloned().collect();
    made.sort_by_key(|coin| coin.input.index);
    assert_eq!(alice.own_coins(&payment.assembled), made);
}

#[test]
fn a_payee_that_cannot_be_steered_is_named() {
    let world = World::new(&[100]);
    let (alice, fixed) = (world.alice.view(), world.coins[0].input);
    let payees = [world.to_bob(1, ""), Payee::Key(fixed.output())];
    let avoid = |address| address == fixed.key.address();
    let steering = alice.steer(world.network, Source::Lead(fixed.key), &payees, &entropy(2), avoid);
    assert_eq!(steering, Err(PayError::Unreachable(1)));
}

#[test]
fn change_that_a_restore_would_miss_is_never_made() {
    let world = World::new(&[100]);
    let (payees, steering) = ([Payee::Own(Amount(100))], Steering::Counters(vec![COUNTERS]));
    let payment = world.alice.view().pay_steered(
        world.network,
        &world.coins,
        &payees,
        &entropy(2),
        &steering,
    );
    assert_eq!(payment.unwrap_err(), PayError::Counter);
}

/// A note that opened under another version would give its key a second transaction to sign.
#[test]
fn whoever_knows_a_payments_secret_can_change_neither_its_memo_nor_its_version() {
    let world = World::new(&[100]);
    let (bob, to) = (world.bob.view(), world.bob.view().public());
    let unpaid = Err(NoteError::Unpaid(SpendError::FalseProof));
    for (steering, bound) in [
        (Steering::default(), Some("thanks")),
        (Steering::Counters(Vec::new()), Some("thanks")),
        (Steering::Version1, None),
    ] {
        let payment = world.pay_bob_steered(70, 2, &steering);
        let Paid::Wallet { input, secret, note, .. } = &payment.paid[0] else { panic!("no note") };
        let (Input { source, index, amount, .. }, origin) =
            payment.assembled.output(input.index).unwrap();
        assert_eq!(Delivery::find_secret(&to, &entropy(2), input, "thanks"), Some(*secret));
        let is_bound = steering == Steering::default();
        let secret = &if is_bound { Delivery::bind(secret, &to) } else { *secret };
        for memo in [None, Some("thanks"), Some("other"), Some("")] {
            assert_eq!(Delivery::proven(&to, secret, input, memo).is_some(), memo == bound);
            let forged = match memo {
                None => Delivery::new(&to, secret, source, index, amount),
                Some(memo) => Delivery::with_memo(&to, secret, source, index, amount, memo),
            };
            let forged = forged.unwrap().note(origin.clone(), memo.unwrap_or("other")).unwrap();
            assert_eq!(
                bob.open(&forged, &world.genesis) == unpaid,
                memo != bound || matches!(steering, Steering::Counters(_)),
                "{memo:?}"
            );
        }
        for version in (1..=3).filter(|version| *version != note.0[0]) {
            let mut flipped = note.clone();
            flipped.0[0] = version;
            assert_eq!(bob.open(&flipped, &world.genesis), unpaid);
        }
    }
}

#[test]
fn a_note_is_long_only_with_both_many_inputs_and_many_outputs() {
    for (inputs, outputs, bytes) in
        [(12, 1024, SHORT_NOTE_BYTES), (16, 64, SHORT_NOTE_BYTES), (16, 1024, NOTE_BYTES)]
    {
        let world = World::new(&vec![outputs; inputs]);
        let mut payees = vec![world.to_bob(inputs as u64, &"m".repeat(MAX_MEMO_BYTES))];
        payees.resize(outputs as usize, Payee::Own(Amount(inputs as u64)));
        let payment =
            world.alice.view().pay(world.network, &world.coins, &payees, &entropy(2)).unwrap();
        let sent = note(&payment.paid[0]).trimmed();
        assert_eq!(sent.len(), bytes);
        world.bob.view().open(&Note::from_trimmed(sent).unwrap(), &world.genesis).unwrap();
    }
}
