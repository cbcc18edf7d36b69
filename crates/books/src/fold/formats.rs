//! Pins what wallets leave in the overlay and on disk. A change here strands money: add a format instead.

use std::ops::ControlFlow;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{
    Amount, Coin, NOTE_BYTES, NetworkId, Note, OneTimeKey, Output, Source, Steering, WalletKeys,
};
use thistle_store::short::{List, Text};
use thistle_store::{MemoryStore, Store, Table};

use crate::books::{Books, Placed};
use crate::claim::Claim;
use crate::keyring::Keyring;
use crate::log::{Arrival, Chore, Income, Intent, Plain, Record, TightArrival, TightCoin};
use crate::order::{Life, Refusal, Stop};
use crate::payment::Order;
use crate::plan::{Built, Plan, bare_coin};
use crate::{Payee, Payment, Recipient, Seed, WalletError, address_of, payout};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
const TWEAK: Hash = Hash([15; 32]);

fn keys() -> Keyring {
    let spending = WalletKeys::from_seed(&[2; 32]);
    let view = spending.view().clone();
    Keyring {
        network: NETWORK,
        view,
        power: crate::Power::Spend(spending.into()),
        is_new_seed: true,
    }
}

fn plan_of(intent: &Intent) -> Plan {
    let books = Books::open(Box::new(MemoryStore::new()), &keys(), false).unwrap();
    intent.plan(&books).unwrap().unwrap()
}

fn coin() -> Coin {
    let output = Output { key: OneTimeKey(PublicKey([3; 32])), amount: Amount(100) };
    bare_coin(output.as_input(Source::Genesis, 4))
}

fn plan(change: &[u64]) -> Plan {
    let payees = [
        Payee::Address(address_of(&Seed([5; 32]), NETWORK)),
        Payee::Key(OneTimeKey(PublicKey([6; 32]))),
    ];
    let amount = Amount((100 - change.iter().sum::<u64>()) / 2);
    let recipients = payees.map(|payee| Recipient { payee, amount, memo: "memo".into() }).to_vec();
    Plan {
        entropy: Hash([7; 32]),
        unix_ms: 8,
        inputs: vec![coin().input],
        orders: vec![Order::new(&Payment { id: Some("id".into()), recipients }, NETWORK).unwrap()],
        change: change.iter().copied().map(Amount).collect(),
        steering: Steering::Bound(vec![3, 0, 15]),
    }
}

fn build(plan: Plan) -> Built {
    Built::new(plan, &[coin()], &keys()).unwrap()
}

/// A final payment to one of the addresses of [`keys`].
fn arrival(address_number: u32, index: u32, units: u64) -> Arrival {
    let key = keys().view.receiver(address_number).key(&TWEAK);
    let input =
        Output { key, amount: Amount(units) }.as_input(Source::Lead(coin().input.key), index);
    Arrival::of(&Coin { address_number, ..bare_coin(input) }, "memo".into(), 1 << 40)
}

fn note() -> Note {
    Note([1; NOTE_BYTES])
}

fn bytes(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

fn digest(bytes: &[u8]) -> String {
    hex::encode(&hash("pin", bytes).0[..8])
}

#[test]
fn the_log_keeps_its_keys() {
    let log = keys().log_keys();
    assert_eq!(digest(&bytes(&(log.secret, log.owner, log.homes()))), "79ddf5ed17062f93");
    let signer = log.signer.unwrap()(&TWEAK);
    assert_eq!(Some(signer.public()), log.owner.tweaked(&TWEAK));
}

#[test]
fn an_intent_gives_its_plan_back_and_keeps_its_encoding_and_its_transaction() {
    let pins = [&[][..], &[40], &[25, 15]].map(|change| {
        let built = build(plan(change));
        let entry = Record::Intent(Intent::new(&built, [Life::new(9)])).encode();
        let Ok(Record::Intent(intent)) = Record::decode(&entry) else { panic!("no intent") };
        assert_eq!(bytes(&plan_of(&intent)), bytes(&built.plan));
        assert_eq!(
            (intent.transaction, intent.lives(&built.plan)),
            (built.id(), vec![Life::new(9)])
        );
        digest(&entry)
    });
    assert_eq!(pins.join(" "), "f3c49fea6734a593 6d7aca90a8b6d40d d69808ab9c0a8332");
}

#[test]
fn remarks_follow_the_lives_in_their_list() {
    let built = build(plan(&[40]));
    let remark = |is_all| Some(crate::order::Remark { is_all });
    let bare = Intent::new(&built, [Life::new(9)]);
    assert_eq!(bare.remarks(&built.plan), [None]);
    for (remark, list) in
        [(None, &[2, 9, 0][..]), (remark(true), &[2, 9, 2]), (remark(false), &[2, 9, 1])]
    {
        let intent = bare.clone().with_remarks(&[remark]);
        assert_eq!(
            bytes(&intent).strip_suffix(list).unwrap(),
            bytes(&bare).strip_suffix(&[1, 9]).unwrap()
        );
        assert_eq!(intent.lives(&built.plan), [Life::new(9)]);
        assert_eq!(intent.remarks(&built.plan), [remark]);
        assert!(!intent.follows_income(&built.plan) && !bare.follows_income(&built.plan));
        // As release 0.6.0 writes it.
        let flagged = [bytes(&bare).strip_suffix(&[1, 9]).unwrap(), &[3, 9, list[2], 1]].concat();
        let flagged: Intent = borsh::from_slice(&flagged).unwrap();
        assert!(flagged.follows_income(&built.plan) && flagged.remarks(&built.plan) == [remark]);
        assert_eq!([&intent, &flagged].map(|it| it.sum(&built.plan)), [None; 2]);
    }
}

#[test]
fn a_sum_follows_the_flags_and_has_one_size() {
    let built = build(plan(&[40]));
    let bare = Intent::new(&built, [Life::new(9)]).with_remarks(&[None]);
    let lists =
        [[0; 4], [1, 2, 3 << 22, 4 << 44], [u64::MAX; 4]].map(|[log_length, units @ ..]| {
            let sum = Some(crate::log::Sum { log_length, amounts: units.map(Amount) });
            let intent = bare.clone().with_sum(sum);
            assert_eq!(intent.sum(&built.plan), sum);
            assert!(!intent.follows_income(&built.plan) && intent.remarks(&built.plan) == [None]);
            bytes(&intent).split_off(bytes(&bare).len() - 3)
        });
    assert_eq!(lists.each_ref().map(Vec::len), [52; 3]);
    assert_eq!(lists[1][..12], [15, 9, 0, 2, 129, 128, 128, 2, 128, 128, 128, 2]);
}

#[test]
fn each_kind_of_income_keeps_its_encoding_and_its_coin() {
    let (keys, arrival) = (keys(), arrival(7, 1023, 5));
    let incomes = [
        Income::Tight(TightArrival::new(&arrival, TWEAK, &keys.view).unwrap()),
        Income::Steered(arrival.clone(), TWEAK),
        Income::Loose(arrival.clone()),
        Income::Genesis(arrival.clone(), Box::new(coin())),
    ];
    let pins = incomes.map(|income| {
        assert_eq!(bytes(&income.arrival(&keys.view)), bytes(&arrival));
        let coin = income.coin(&arrival, &keys).unwrap();
        digest(&bytes(&(Record::Received(income), coin.input)))
    });
    assert_eq!(
        pins.join(" "),
        "285c55e2401d9729 0ad6873627a248dc a42757fcaeaa4538 900efddc1df1b504"
    );
}

#[test]
fn a_direct_income_keeps_its_encoding_and_gives_the_paid_key_with_its_origin() {
    let (keys, (input, origin)) = (keys(), build(plan(&[40])).assembled.output(1).unwrap());
    let origin = thistle_money::Origin { trail: Default::default(), ..origin };
    let paid = Coin { input, origin, tweak: TWEAK, address_number: 7 };
    let entry =
        Record::Received(Income::Direct(TightCoin::new(&paid, "memo".into(), 1 << 40))).encode();
    let Ok(Record::Received(income)) = Record::decode(&entry) else { panic!("no income") };
    assert_eq!(income.coin(&income.arrival(&keys.view), &keys).unwrap(), paid);
    assert_eq!(digest(&entry), "e8cf5e1bba78b5ad");
}

#[test]
fn a_direct_intent_keeps_its_encoding_its_transaction_and_the_note_that_is_posted() {
    let built = build(Plan { steering: Steering::Direct(vec![3, 0, 15]), ..plan(&[40]) });
    let entry = Record::Intent(Intent::new(&built, [Life::new(9)])).encode();
    let Ok(Record::Intent(intent)) = Record::decode(&entry) else { panic!("no intent") };
    assert_eq!(build(plan_of(&intent)).id(), built.id());
    assert_eq!(build(borsh::from_slice(&bytes(&built.plan)).unwrap()).id(), built.id());
    let (_, _, note, sealer) = built.notes()[0];
    let posted = sealer.salt(note, keys().spending().unwrap().note_salt(built.id()));
    let pins = [entry, bytes(&built.plan), bytes(&posted)].map(|it| digest(&it));
    assert_eq!(pins.join(" "), "bba195a3f415e451 b59b7072eaefd423 eded41436ba9e31c");
}

#[test]
fn an_arrival_that_its_short_form_would_alter_has_none() {
    let view = keys().view;
    assert!(TightArrival::new(&arrival(0, 0, 1), Hash([16; 32]), &view).is_none());
    assert!(TightArrival::new(&arrival(0, 1 << 16, 1), TWEAK, &view).is_none());
}

#[test]
fn the_size_of_an_entry_shows_no_amount_index_or_address_number() {
    let size = |arrival| bytes(&TightArrival::new(&arrival, TWEAK, &keys().view).unwrap()).len();
    assert_eq!(size(arrival(0, 0, 1)), size(arrival(u32::MAX, 1023, u64::MAX)));
    let size = |change| bytes(&Intent::new(&build(plan(&[change])), [Life::FIRST])).len();
    assert_eq!(size(2), size(98));
}

#[test]
fn the_other_records_keep_their_encodings() {
    let text = |text: &str| Text(text.into());
    let records = [
        Record::Ended { transaction: build(plan(&[40])).id(), is_burnt: true },
        Record::Stopped { id: text("id"), life: Life::new(1), stop: Stop::Refuse, nonce: [2; 8] },
        Record::Stopped { id: text("id"), life: Life::CLOSED, stop: Stop::Close, nonce: [2; 8] },
        Record::Parked { address_number: 3, note: Box::new(note()), since_unix_ms: 4 },
        Record::Dropped(Claim::new(3, note()).id()),
        Record::Address { number: 5, nonce: [6; 16] },
        Record::Attached { name: text("name"), value: List(vec![7]) },
        Record::Lost { coin: coin().input, unix_ms: 8 },
    ];
    assert_eq!(
        records.map(|it| digest(&it.encode())).join(" "),
        "84867fbd3f17cd92 7af63930fcc82f07 76c642e08ab2c1e1 75f0a2ab8512dd9a 4864de6742c770b5 d04a43bb73cf4e29 8c81a444f8dd7827 329905c5a44a342f"
    );
}

#[test]
fn the_records_of_payouts_keep_their_encodings() {
    let (row, name) = (([1u8; 12], 2u64, [3u8; 4], 4u32), (0u8, "wages"));
    let book = (0u8, (5u64, 6u64), name, vec!["closed"], vec![(name, "batch", vec![row])]);
    let decode = |record: Vec<u8>| match Record::decode(&[&[9], &record[..]].concat()) {
        Ok(Record::Payout(record)) => record,
        _ => panic!("no record of a payout"),
    };
    let payout::Record::Book(book) = decode(bytes(&book)) else { panic!("no booking") };
    let (mark, line) = &book.bookings[0].rows[0];
    assert_eq!((book.seen, &*book.closes[0], &*book.bookings[0].id), ((5, 6), "closed", "batch"));
    assert_eq!((mark.payee, mark.units, mark.memo, *line), row);
    let cancel = decode(bytes(&(1u8, "wages", [7u8; 16], true)));
    assert!(matches!(cancel, payout::Record::Cancel(it) if it.name == "wages" && it.closes_id));
    assert!(
        matches!(decode(bytes(&(2u8, vec!["batch"]))), payout::Record::ReportedBatches(it) if it == ["batch"])
    );
}

#[test]
fn the_records_of_items_keep_their_encodings_and_name_what_an_intent_pays() {
    let mut books = Books::open(Box::new(MemoryStore::new()), &keys(), false).unwrap();
    assert_eq!(Record::Fence.encode(), [11]);
    books.fold_fence().unwrap();
    let mut fold = |record: Vec<u8>| match Record::decode(&[&[9], &record[..]].concat()) {
        Ok(Record::Payout(record)) => books.fold_payout(record).unwrap(),
        _ => panic!("no record of a payout"),
    };
    // Two rows to one address, of which the second is a request.
    let (to, request) = (keys().view.public(), Some((true, false, Some(7u64))));
    let rows = ((0u8, to, 5u64, 1u8, b'a', 0u8), (1u8, 0u32, 6u64, 0u8, request));
    fold(bytes(&(3u8, 2u8, rows)));
    let terms = vec![(to, 5u64, "a", None), (to, 6, "", request)];
    let start = |hash: Hash| *hash.0.first_chunk::<16>().unwrap();
    let rows = start(thistle_crypto::hash("thistle/payout-rows", &terms));
    fold(bytes(&(4u8, "wages", 0u32, u64::MAX, (0u8, 0u8), (1u8, rows), true)));
    fold(bytes(&(5u8, "wages", 1u32)));
    assert!(books.standings().unwrap()[0].is_reported);

    let key = hex::encode(start(thistle_crypto::hash("thistle/payout-name", &"wages")));
    let id = format!("rows-{key}-1-0-2");
    assert_eq!(books.admits_order(&id, Life::FIRST), Ok(true));
    let lines = books.lines_of(&payout::Batch::of(&id).unwrap()).unwrap();
    let built = build(Plan { orders: vec![Order { id: Some(id), lines }], ..plan(&[89]) });
    let intent = Intent::new(&built, [Life::FIRST]);
    assert_eq!(build(intent.plan(&books).unwrap().unwrap()).id(), built.id());
    let entry = Record::Intent(intent).encode();
    assert!(!entry.windows(32).any(|it| it == to.scan.0), "it repeats its rows");
    assert_eq!(digest(&entry), "add5ec4cc88fee5a");
}

#[test]
fn an_entry_from_a_later_release_is_never_passed_over() {
    let longer = [Record::Dropped(TWEAK).encode(), vec![0]].concat();
    for entry in [&[200][..], &[], &longer] {
        assert_eq!(Record::decode(entry).err(), Some(WalletError::NewerFormat));
    }
}

#[test]
fn a_stored_plan_of_any_version_builds_the_same_transaction_again() {
    let steerings = [
        Steering::Version1,
        Steering::Bound(Vec::new()),
        Steering::Counters(Vec::new()),
        Steering::Counters(vec![3, 0, 15]),
        Steering::Bound(vec![3, 0, 15]),
    ];
    let ids = steerings.map(|steering| {
        let built = build(Plan { steering, ..plan(&[40]) });
        assert_eq!(build(borsh::from_slice(&bytes(&built.plan)).unwrap()).id(), built.id());
        built.id()
    });
    assert_eq!(std::collections::BTreeSet::from(ids).len(), 5);
    assert_eq!(digest(&bytes(&ids)), "c44bc1b0eb490991");
}

#[test]
fn the_store_keeps_its_layout() {
    let (disk, built) = (MemoryStore::new(), build(plan(&[40])));
    let mut books = Books::open(Box::new(disk.clone()), &keys(), false).unwrap();
    let order = |id: &str| Order { id: Some(id.into()), ..built.plan.orders[0].clone() };
    books
        .record_received(Arrival::of(&coin(), "memo".into(), 14).posting(), &coin(), true)
        .unwrap();
    books.log_income(&coin().input.key, 14).unwrap();
    books.log_intent(&built);
    books.record_sent(&built, false).unwrap();
    books.save_receipt(&built.plan.orders[0], || built.receipt(0));
    for id in ["waiting", "refused"] {
        books.place(&Placed { order: order(id), unix_ms: 1, life: Life::new(2) }).unwrap();
    }
    let short = Refusal::Insufficient { needed: Amount(3), available: Amount(4) };
    books.record_refused("refused", &short, Life::new(3)).unwrap();
    books.log_stop("refused", Life::new(2), Stop::Refuse).unwrap();
    books.add_cancel("waiting", Stop::Close).unwrap();
    books.log_burn(&built.id());
    books.log_address(6, [7; 16]).unwrap();
    books.log_attachment("name", &[8]).unwrap();
    books.park(&Claim::new(6, note()), 9);
    books.log_later(Plain::Dropped(TWEAK));
    books.add_chore(&Chore::Clear { address_number: 6, note: thistle_client::NoteId::of(&note()) });
    books.save_cursor(&Default::default());
    // But for the number and the leave to write the fence, these rows are those of format 3.
    assert_eq!(books.store.get(Table(0), b"format"), Ok(Some(bytes(&5_u32))));
    assert_eq!(books.store.get(Table(0), b"made-after-0.6"), Ok(Some(Vec::new())));
    books.store.delete(Table(0), b"made-after-0.6");
    books.store.put(Table(0), b"format", bytes(&3_u32));
    books.sync().unwrap();
    let mut rows = Vec::new();
    for table in 0..=u8::MAX {
        let mut visit = |key: &[u8], value: &[u8]| {
            rows.extend(bytes(&(table, key, value)));
            ControlFlow::Continue(())
        };
        disk.scan(Table(table), &[], &mut visit).unwrap();
    }
    assert_eq!(digest(&rows), "19a700a96863d282");
}

#[test]
fn refusals_keep_their_encodings() {
    let [needed, available, frozen] = [1, 2, 3].map(Amount);
    let refusals = [
        Refusal::Insufficient { needed, available },
        Refusal::Withdrawn,
        Refusal::IdReused,
        Refusal::Burnt,
        Refusal::Frozen { needed, available, frozen },
        Refusal::Stalled,
        Refusal::Closed,
        Refusal::RequestPaid,
        Refusal::Reserved,
        Refusal::Twins(Vec::new()),
    ];
    assert_eq!(refusals.map(|it| bytes(&it)[0]), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn a_credited_payment_is_never_pending_although_an_old_store_says_so() {
    let mut books = Books::open(Box::new(MemoryStore::new()), &keys(), false).unwrap();
    let (coin, output, payer) = (coin(), coin().input.output(), Some(build(plan(&[40])).id()));
    books.set_unsettled(&output, payer, true).unwrap();
    assert_eq!(books.totals.unsettled_units, 100);
    books.record_received(Arrival::of(&coin, String::new(), 1).posting(), &coin, true).unwrap();
    books.set_unsettled(&output, payer, true).unwrap();
    assert_eq!(books.totals.unsettled_units, 0);

    thistle_store::StoreExt::save(&mut *books.store, Table(14), &output.key.0.0, &output.amount);
    books.totals.unsettled_units = 100;
    books.sync().unwrap();
    assert_eq!(Books::open(books.store, &keys(), false).unwrap().totals.unsettled_units, 0);
}
