//! One-time keys, notes and settles.

use std::collections::BTreeSet;

use thistle_crypto::PublicKey;
use thistle_money::*;

use crate::{World, change, entropy, note};

#[test]
fn only_the_recipient_can_open_a_note_and_only_whole() {
    let world = World::new(&[100]);
    let payment = world.pay_bob(70, 2);
    let note = note(&payment.paid[0]);
    let received = world.bob.view().open(note, &world.genesis).unwrap();
    assert_eq!((received.coin.input.amount, received.memo.as_str()), (Amount(70), "thanks"));
    assert_eq!(received.parents, Some((payment.assembled.id(), vec![world.coins[0].input.key])));
    assert_eq!(world.alice.view().open(note, &world.genesis), Err(NoteError::NotOurs));
    for position in 0..NOTE_BYTES {
        let mut damaged = note.clone();
        damaged.0[position] ^= 4;
        let expected = if position == 0 { NoteError::Version } else { NoteError::NotOurs };
        assert_eq!(world.bob.view().open(&damaged, &world.genesis), Err(expected));
    }
}

#[test]
fn the_largest_transaction_and_the_longest_memo_fit_in_a_note() {
    let mut world = World::new(&[64; MAX_INPUTS]);
    world.coins[0].origin.trail =
        Trail { depth: 99_999, landmarks: vec![world.coins[0].input.key; MAX_SHORTCUTS] };
    let memo = "é".repeat(MAX_MEMO_BYTES / 2);
    let pay = |memo: &str| {
        world.alice.view().pay(
            world.network,
            &world.coins,
            &vec![world.to_bob(1, memo); MAX_OUTPUTS],
            &entropy(2),
        )
    };
    let payment = pay(&memo).unwrap();
    let received: Vec<_> = payment
        .paid
        .iter()
        .map(|paid| world.bob.view().open(note(paid), &world.genesis).unwrap())
        .collect();
    assert!(received.iter().all(|received| received.memo == memo));
    assert_eq!(
        received.iter().map(|received| received.coin.input.key).collect::<BTreeSet<_>>().len(),
        MAX_OUTPUTS
    );
    assert_eq!(pay(&format!("{memo}!")).unwrap_err(), PayError::MemoTooLong);
}

#[test]
fn a_resealed_note_is_new_and_brings_the_same_coin_however_full_it_is() {
    for (inputs, outputs, memo_bytes) in [(1, 1, 0), (MAX_INPUTS, MAX_OUTPUTS, MAX_MEMO_BYTES)] {
        let world = World::new(&vec![(outputs / inputs) as u64; inputs]);
        let rows = vec![world.to_bob(1, &"m".repeat(memo_bytes)); outputs];
        let payment = world.alice.view().pay(world.network, &world.coins, &rows, &entropy(2));
        let (first, bob) = (note(&payment.unwrap().paid[0]).clone(), world.bob.view());
        let [second, third] = [1, 2].map(|it| bob.receiver(0).reseal(&first, [it; 8]).unwrap());
        assert_eq!(BTreeSet::from([first.id(), second.id(), third.id()]).len(), 3);
        let told = |note| {
            let received = bob.open(note, &world.genesis).unwrap();
            let collection =
                bob.collection(world.network, &received.coin, received.version).unwrap();
            (
                received.coin.input,
                received.memo,
                received.parents,
                collection.map(|it| it.assembled.id()),
            )
        };
        assert_eq!(told(&second), told(&first));
    }
}

#[test]
fn the_deepest_genesis_proof_fits_in_a_note() {
    let world = World::new(&[1]);
    let delivery =
        Delivery::new(&world.bob.view().public(), &entropy(2), Source::Genesis, 0, Amount(1))
            .unwrap();
    let proof = Proof(vec![
        Subtree { hash: entropy(3), sum: Amount(1) };
        MAX_GENESIS_OUTPUTS.ilog2() as usize
    ]);
    delivery
        .note(Origin { summary: None, proof, trail: Trail::default() }, &"m".repeat(MAX_MEMO_BYTES))
        .unwrap();
}

/// Alice pays one of Bob's keys by hand, and writes the note for it.
fn handmade(
    world: &World,
    lead: usize,
    delivery: &Delivery,
    outputs: Vec<Output>,
    index: u32,
) -> Result<Received, NoteError> {
    let transaction =
        Transaction { inputs: vec![world.coins[lead].input], effect: Effect::Pay(outputs) };
    let (_, origin) = transaction.assemble(world.network).unwrap().output(index).unwrap();
    world.bob.view().open(&delivery.note(origin, "").unwrap(), &world.genesis)
}

#[test]
fn no_set_of_notes_gives_one_key_two_settles() {
    let world = World::new(&[100, 100]);
    let source = Source::Lead(world.coins[0].input.key);
    let delivery =
        Delivery::new(&world.bob.view().public(), &entropy(2), source, 0, Amount(70)).unwrap();
    let paid = delivery.input().output();
    let rest = |number, amount| Output {
        key: OneTimeKey(PublicKey([number; 32])),
        amount: Amount(amount),
    };

    let variants = [1, 2]
        .map(|number| handmade(&world, 0, &delivery, vec![paid, rest(number, 30)], 0).unwrap());
    assert_ne!(variants[0].parents, variants[1].parents);
    let [first, second] = variants.map(|received| {
        world
            .bob
            .view()
            .collection(world.network, &received.coin, NoteVersion::Two)
            .unwrap()
            .unwrap()
    });
    assert_eq!(first.assembled.id(), second.assembled.id());

    let unpaid = Err(NoteError::Unpaid(SpendError::FalseProof));
    assert_eq!(
        handmade(&world, 1, &delivery, vec![paid, rest(1, 30)], 0),
        unpaid,
        "another source"
    );
    assert_eq!(handmade(&world, 0, &delivery, vec![rest(1, 30), paid], 1), unpaid, "another index");
    assert_eq!(
        handmade(&world, 0, &delivery, vec![Output { amount: Amount(60), ..paid }, rest(1, 40)], 0),
        unpaid,
        "another amount"
    );
}

#[test]
fn a_watch_only_copy_finds_every_coin() {
    let world = World::new(&[100]);
    let payment = world.pay_bob(70, 2);
    let [alice, bob] = [&world.alice, &world.bob].map(|keys| {
        let (scan, spend) = keys.view().export();
        ViewKeys::import(scan, spend).unwrap()
    });
    assert_eq!(alice.own_coins(&payment.assembled), [change(&payment.paid[1]).clone()]);
    assert_eq!(bob.own_coins(&payment.assembled), []);
    let settle = bob
        .collection(
            world.network,
            &bob.open(note(&payment.paid[0]), &world.genesis).unwrap().coin,
            NoteVersion::Two,
        )
        .unwrap()
        .unwrap();
    assert_eq!(world.bob.secret(&settle.coin).public(), settle.coin.input.key.0);
}

#[test]
fn each_numbered_address_has_its_own_keys_and_inbox_and_can_be_spent_from() {
    let world = World::new(&[100]);
    let mut seen = BTreeSet::new();
    for number in [0, 1, 2, u32::MAX] {
        let receiver = world.bob.view().receiver(number);
        let address = receiver.address(world.network);
        assert_eq!(receiver.inbox_secret(world.network).public(), address.inbox_key());
        seen.extend([receiver.public().scan, receiver.public().spend, address.inbox_key()]);

        let payees = [Payee::Wallet { address, amount: Amount(100), memo: String::new() }];
        let payment =
            world.alice.view().pay(world.network, &world.coins, &payees, &entropy(2)).unwrap();
        let coin = receiver.open(note(&payment.paid[0]), &world.genesis).unwrap().coin;
        let settle =
            world.bob.view().collection(world.network, &coin, NoteVersion::Two).unwrap().unwrap();
        world.bob.sign(&settle.assembled, &coin).unwrap().verify(&world.genesis).unwrap();
    }
    assert_eq!(seen.len(), 12);
}

#[test]
fn a_payments_secret_shows_a_third_party_who_was_paid() {
    let world = World::new(&[100]);
    let Paid::Wallet { input, secret, .. } = world.pay_bob(70, 2).paid.remove(0) else {
        panic!("no note")
    };
    let derive = |keys: &WalletKeys| {
        Delivery::with_memo(
            &keys.view().public(),
            &Delivery::bind(&secret, &keys.view().public()),
            input.source,
            input.index,
            input.amount,
            "thanks",
        )
        .unwrap()
        .input()
    };
    assert_eq!(derive(&world.bob), input);
    assert_ne!(derive(&world.alice), input);
}

#[test]
fn an_address_of_another_network_is_not_paid() {
    let world = World::new(&[100]);
    let payees = [World::new(&[99]).to_bob(100, "")];
    let error =
        world.alice.view().pay(world.network, &world.coins, &payees, &entropy(2)).unwrap_err();
    assert_eq!(error, PayError::Address(AddressError::WrongNetwork));
}

#[test]
fn the_change_is_equally_likely_at_every_position() {
    let world = World::new(&[100]);
    let payees = [world.to_bob(10, ""), world.to_bob(20, ""), Payee::Own(Amount(70))];
    let mut counts = [0; 3];
    for seed in 0..3000 {
        let payment =
            world.alice.view().pay(world.network, &world.coins, &payees, &entropy(seed)).unwrap();
        counts[change(&payment.paid[2]).input.index as usize] += 1;
    }
    // The standard deviation is 26.
    assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
}

#[test]
fn shortcuts_bring_every_link_of_a_long_chain_within_a_few_dozen_reads_of_its_tip() {
    let world = World::new(&[100]);
    let mut coin = world.coins[0].clone();
    let mut chain = Vec::new();
    for seed in 0..2500 {
        let payment = world
            .bob
            .view()
            .pay(world.network, &[coin.clone()], &[world.to_bob(100, "")], &entropy(seed))
            .unwrap();
        let payer = if seed == 0 { &world.alice } else { &world.bob };
        chain.push(payer.sign(&payment.assembled, &coin).unwrap());
        let received = world.bob.view().open(note(&payment.paid[0]), &world.genesis).unwrap().coin;
        let settle = world
            .bob
            .view()
            .collection(world.network, &received, NoteVersion::Two)
            .unwrap()
            .unwrap();
        chain.push(world.bob.sign(&settle.assembled, &received).unwrap());
        coin = settle.coin;
    }
    let positions: std::collections::BTreeMap<_, _> =
        chain.iter().map(Spend::key).zip(0usize..).collect();
    let mut rounds = vec![usize::MAX; chain.len()];
    rounds[chain.len() - 1] = 1;
    for (position, spend) in chain.iter().enumerate().rev() {
        for next in spend.shortcuts.iter().map(|key| positions[key]).chain(position.checked_sub(1))
        {
            rounds[next] = rounds[next].min(rounds[position] + 1);
        }
    }
    assert!(rounds.iter().max() <= Some(&36), "{:?}", rounds.iter().max());
    assert!(chain.iter().map(|spend| spend.shortcuts.len()).sum::<usize>() <= chain.len() / 4);
}

#[test]
fn a_date_changes_nothing_else_in_a_note_and_outlasts_its_resealing() {
    let world = World::new(&[100]);
    let payment = world.pay_bob_steered(70, 2, &Steering::default());
    let Paid::Wallet { note, sealer, .. } = &payment.paid[0] else { panic!("no note") };
    let (bob, dated) = (world.bob.view().receiver(0), sealer.salt_and_date(note, [7; 8], 1 << 40));
    let mut expected = bob.open(note, &world.genesis).unwrap();
    assert_eq!(expected.unix_ms.replace(1 << 40), None);
    assert_eq!(dated.id().to_string()[..16], *"d4a44827c7e78db2", "its format has changed");
    assert_eq!(dated.trimmed().len(), SHORT_NOTE_BYTES);
    for note in [bob.reseal(&dated, [9; 8]).unwrap(), dated] {
        assert_eq!(bob.open(&note, &world.genesis).unwrap(), expected);
    }
}

#[test]
fn a_salted_note_says_the_same_under_another_id_and_a_hint_opens_only_for_its_recipient() {
    let world = World::new(&[100]);
    let (bob, payment) = (world.bob.view(), world.pay_bob_steered(70, 2, &Steering::default()));
    let Paid::Wallet { note, sealer, .. } = &payment.paid[0] else { panic!("no note") };
    let salts = [&world.alice, &world.bob].map(|keys| keys.note_salt(payment.assembled.id()));
    let [salted, other] = salts.map(|salt| sealer.salt(note, salt));
    assert_eq!(bob.open(&salted, &world.genesis).unwrap(), bob.open(note, &world.genesis).unwrap());
    assert!(salted.id() != note.id() && salted.id() != other.id());
    assert_eq!(salted.trimmed().len(), SHORT_NOTE_BYTES);

    let address = payment.assembled.locks().next().unwrap().address();
    let opened = [0, 1].map(|number| bob.receiver(number).open_hint(&sealer.hint(address)));
    assert_eq!(opened, [Some(address), None]);
}
