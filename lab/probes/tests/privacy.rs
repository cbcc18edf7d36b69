//! What all the nodes together can see, in every message and on every disk. `docs/privacy.md` is the claim.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use thistle_client::Inbox;
use thistle_money::{Amount, Body, OneTimeKey, Transaction};
use thistle_probes::{MEMO, PAYMENT_ID, Scene, WALLETS};
use thistle_protocol::{Message, Request};
use thistle_store::{Store, Table};
use thistle_wallet::Kind;

/// Long enough not to occur by chance, and short enough to catch a value that was cut short.
const PIECE_BYTES: usize = 8;

/// Every message before the transport encrypts it, and every key and value on a node's disk.
fn seen_by_nodes(scene: &Scene) -> Vec<Vec<u8>> {
    let mut seen: Vec<Vec<u8>> =
        scene.messages.iter().map(|envelope| envelope.message.encode()).collect();
    let messages = seen.len();
    for (node, table) in scene
        .world
        .nodes()
        .into_iter()
        .flat_map(|node| (0..=u8::MAX).map(move |table| (node, Table(table))))
    {
        let mut keep = |key: &[u8], value: &[u8]| {
            seen.push([key, value].concat());
            ControlFlow::Continue(())
        };
        scene.world.disk(node).scan(table, &[], &mut keep).unwrap();
    }
    assert!(
        messages > 5000 && seen.len() > messages + 500,
        "{messages} messages, {} in all",
        seen.len()
    );
    seen
}

/// The names of those `secrets` whose start is somewhere in `seen`.
fn leaks<'a>(seen: &[Vec<u8>], secrets: &[(&'a str, Vec<u8>)]) -> BTreeSet<&'a str> {
    let pieces: BTreeMap<&[u8], &str> =
        secrets.iter().map(|(name, secret)| (&secret[..PIECE_BYTES], *name)).collect();
    seen.iter()
        .flat_map(|bytes| bytes.windows(PIECE_BYTES))
        .filter_map(|window| pieces.get(window).copied())
        .collect()
}

fn transactions(scene: &Scene) -> BTreeMap<OneTimeKey, &Transaction> {
    let lead = |message| match message {
        &Message::Request { body: Request::Write { ref spend, .. }, .. } => Some(spend),
        _ => None,
    };
    let spends = scene.messages.iter().filter_map(|envelope| lead(&envelope.message));
    spends
        .filter_map(|spend| {
            if let Body::Lead(transaction) = &spend.body {
                Some((spend.key, transaction))
            } else {
                None
            }
        })
        .collect()
}

#[test]
fn no_message_or_stored_record_holds_a_wallets_keys_address_memo_or_payment_id() {
    let scene = Scene::play();
    let mut secrets =
        vec![("memo", MEMO.as_bytes().to_vec()), ("payment id", PAYMENT_ID.as_bytes().to_vec())];
    for address in &scene.addresses {
        let keys = address.keys_on(scene.world.network().id()).unwrap();
        for key in [keys.scan, keys.spend] {
            secrets.extend([("key", key.0.to_vec()), ("key as hex", key.to_string().into_bytes())]);
            secrets.push((
                "key's place in the overlay",
                thistle_money::Address::of(&key).0.0.to_vec(),
            ));
        }
        secrets.push(("address as text", address.to_string().into_bytes().split_off(20)));
    }
    for wallet in 0..WALLETS {
        secrets.extend([
            ("seed", Scene::seed(wallet).0.to_vec()),
            ("scan secret", Scene::keys(wallet).view().export().0.0.to_vec()),
        ]);
    }
    // These two are public, and show that the search works.
    secrets.push(("inbox key", scene.addresses[0].inbox_key().0.to_vec()));
    secrets.push(("one-time key", scene.world.genesis().outputs()[1].key.0.0.to_vec()));
    assert_eq!(
        leaks(&seen_by_nodes(&scene), &secrets),
        BTreeSet::from(["inbox key", "one-time key"])
    );
}

#[test]
fn no_one_time_key_repeats_and_no_note_points_to_a_spend_or_to_another_note() {
    let scene = Scene::play_long();
    let transactions = transactions(&scene);
    let outputs = transactions
        .values()
        .flat_map(|transaction| transaction.outputs())
        .chain(scene.world.genesis().outputs());
    let keys: Vec<OneTimeKey> = outputs.map(|output| output.key).collect();
    assert!(keys.len() > 70, "{}", keys.len());
    assert_eq!(keys.iter().collect::<BTreeSet<_>>().len(), keys.len());

    let notes = scene.messages.iter().filter_map(|envelope| match &envelope.message {
        Message::Request { body: Request::Post { note, .. }, .. } => Some(note.trimmed().to_vec()),
        _ => None,
    });
    let notes = Vec::from_iter(notes.collect::<BTreeSet<_>>());
    assert_eq!(notes.len(), scene.addresses.len());
    assert!(notes.iter().all(|note| note.len() == thistle_money::SHORT_NOTE_BYTES));
    let ids = transactions
        .values()
        .map(|transaction| transaction.id(scene.world.network().id()).unwrap().0.0);
    let pointers = keys.iter().flat_map(|key| [key.0.0, key.address().0.0]).chain(ids);
    assert_eq!(
        leaks(&notes, &Vec::from_iter(pointers.map(|bytes| ("pointer", bytes.to_vec())))),
        BTreeSet::new()
    );
    let pieces: Vec<&[u8]> = notes.iter().flat_map(|note| note.windows(PIECE_BYTES)).collect();
    assert_eq!(pieces.iter().collect::<BTreeSet<_>>().len(), pieces.len());
}

#[test]
fn a_wallet_does_not_put_the_payment_before_or_after_its_change_by_habit() {
    let scene = Scene::play_with_change();
    let (mut first, mut last, mut payments) = (0, 0, 0);
    for outputs in transactions(&scene).values().map(|transaction| transaction.outputs()) {
        let paid =
            outputs.iter().position(|output| output.amount.0 / 1000 == Amount::TOKEN.0 / 1000);
        if let (Some(position), true) = (paid, outputs.len() > 1) {
            payments += 1;
            first += usize::from(position == 0);
            last += usize::from(position == outputs.len() - 1);
        }
    }
    assert!(
        payments >= 10 && first.max(last) * 5 <= payments * 4,
        "{first} first and {last} last of {payments}"
    );
}

/// Each node by itself takes the last transaction of whoever posts to a known address's inbox.
#[test]
#[should_panic(expected = "links a payment")] // Known bug: traffic-links-a-payment
fn no_node_can_tell_from_its_own_traffic_which_transaction_paid_an_address() {
    let scene = Scene::play_long();
    let owner = &scene.wallets[1].1;
    let known = Inbox::of(&owner.address()).address();
    let history = owner.history(0, usize::MAX).unwrap();
    let income = history.iter().filter(|it| matches!(it.kind, Kind::Received { .. }));
    let paid = BTreeSet::from_iter(income.map(|it| it.key));
    let transactions = transactions(&scene);
    let (mut last_spends, mut guesses) = (BTreeMap::new(), BTreeSet::new());
    for envelope in &scene.messages {
        let Message::Request { body, .. } = &envelope.message else { continue };
        let link = (envelope.from, envelope.to);
        match body {
            Request::Write { spend, .. } => drop(last_spends.insert(link, spend.key)),
            Request::Post { inbox, .. } if *inbox == known => {
                guesses.extend(last_spends.remove(&link))
            }
            _ => {}
        }
    }
    let has_paid =
        |it: &&&Transaction| it.outputs().iter().any(|output| paid.contains(&output.key));
    let right = guesses.iter().filter_map(|key| transactions.get(key)).filter(has_paid).count();
    let by_chance =
        guesses.len() * transactions.values().filter(has_paid).count() / transactions.len();
    assert!(
        right <= 2 * by_chance + 1,
        "a node links a payment: {right} of {} guesses are right, and {by_chance} by chance",
        guesses.len()
    );
}
