//! Pins what wallets leave in the overlay and on disk. A change here strands money: add a format instead.

use std::ops::ControlFlow;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{Amount, Coin, NetworkId, OneTimeKey, Output, Source, Steering, WalletKeys};
use thistle_store::{MemoryStore, Store, StoreExt, Table};

use crate::Past;
use crate::archive::{Arrival, Record};
use crate::books::{self, Books, Placed};
use crate::claim::Claim;
use crate::history::{Cause, Posting};
use crate::intent::{Built, Intent, Plan, Pointer, SlotValue, Transfer, bare_coin};
use crate::keyring::{Keyring, Lasting};
use crate::order::{Generation, Refusal};
use crate::outbox::{Letter, PlainLetter};
use crate::payment::Order;
use crate::summaries::Summary;
use crate::{Payee, Payment, Recipient, Seed, Terms, WalletError, address_of};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

fn keys() -> Keyring {
    let spending = WalletKeys::from_seed(&[2; 32]);
    Keyring { network: NETWORK, view: spending.view().clone(), spending: Some(spending) }
}

fn coin() -> Coin {
    let output = Output { key: OneTimeKey(PublicKey([3; 32])), amount: Amount(100) };
    bare_coin(output.as_input(Source::Genesis, 4))
}

fn built() -> Built {
    built_with(Steering::Version1)
}

fn built_with(steering: Steering) -> Built {
    let payees = [
        Payee::Address(address_of(&Seed([5; 32]), NETWORK)),
        Payee::Key(OneTimeKey(PublicKey([6; 32]))),
    ];
    let recipients =
        payees.map(|payee| Recipient { payee, amount: Amount(30), memo: "memo".into() });
    let order =
        Order::new(&Payment { id: Some("id".into()), recipients: recipients.to_vec() }, NETWORK);
    let (inputs, orders, change) = (vec![coin().input], vec![order.unwrap()], vec![Amount(40)]);
    let plan = Plan { entropy: Hash([7; 32]), unix_ms: 8, inputs, orders, change, steering };
    Built::new(Transfer::Planned(plan), &[], &keys()).unwrap()
}

fn digest(bytes: &[u8]) -> String {
    hex::encode(&hash("pin", bytes).0[..8])
}

#[test]
fn slots_keep_their_keys_and_encodings() {
    let (keys, built) = (keys(), built());
    let plan = built.plan().unwrap().clone();
    let pointer = Pointer {
        entropy: plan.entropy,
        transaction: built.id(),
        lead_address_number: 9,
        lead_tweak: Hash([10; 32]),
        lead_generation: 11,
        order: Some((plan.orders[0].digest(), vec![1, 0])),
    };
    let intent = Intent { plan: plan.clone(), coins: vec![coin()], generations: vec![12, 13] };
    let (inbox, note) = built.notes(NETWORK)[0];
    let (note, arrival) = (Box::new(note.clone()), Arrival::of(&coin(), "memo".into(), 14));
    let page = vec![
        Record::Settled(arrival.clone()),
        Record::Genesis(arrival, Box::new(coin())),
        Record::Sent { transaction: built.id(), plan },
        Record::Unsettled { address_number: 15, note: note.clone() },
        Record::Unposted(PlainLetter { inbox: inbox.key, note }),
        Record::Addresses(16),
    ];
    let (id, first_page) =
        (keys.public_owner(&Lasting::Id("id")), keys.public_owner(&Lasting::Page(0)));
    assert_eq!(keys.owner(&Lasting::Id("id")).unwrap().public(), id);
    let values = [SlotValue::Void, SlotValue::Intent(intent), SlotValue::Pointer(pointer)];
    let mut pins = values.map(|value| digest(&keys.seal(&id, &value))).to_vec();
    pins.extend([digest(&keys.seal(&first_page, &page)), digest(&id.0), digest(&first_page.0)]);
    assert_eq!(
        pins.join(" "),
        "1ab63af315b9f6c8 9cfd4c9a6bc22bc5 962cb62bb9308b8e a7c65491e76594b7 5f649c59e5ffbbeb 3934da1b1d58103d"
    );
}

#[test]
fn steered_plans_and_payments_keep_their_encodings() {
    let built = built_with(Steering::Counters(vec![3, 0, 15]));
    let sent = Record::Sent { transaction: built.id(), plan: built.plan().unwrap().clone() };
    let page = [sent, Record::Steered(Arrival::of(&coin(), "memo".into(), 14), Hash([15; 32]))];
    assert_eq!(digest(&borsh::to_vec(&page).unwrap()), "5ad40fbe52fd3fb3");
}

#[test]
fn a_stored_plan_of_either_version_builds_the_same_transaction_again() {
    let steerings = [
        Steering::Version1,
        Steering::default(),
        Steering::Counters(Vec::new()),
        Steering::Counters(vec![3, 0, 15]),
        Steering::Bound(vec![3, 0, 15]),
    ];
    let ids = steerings.map(|steering| {
        let built = built_with(steering);
        let stored = borsh::from_slice(&borsh::to_vec(&built.transfer).unwrap()).unwrap();
        assert_eq!(Built::new(stored, &[], &keys()).unwrap().id(), built.id());
        built.id()
    });
    assert_eq!(std::collections::BTreeSet::from(ids).len(), 5);
}

#[test]
fn a_letter_and_its_inbox_keep_their_encodings() {
    let built = built();
    let (inbox, note) = built.notes(NETWORK)[0];
    let record = Record::Undelivered(Letter { inbox, note: Box::new(note.clone()) });
    assert_eq!(digest(&borsh::to_vec(&(record, inbox.address())).unwrap()), "0c99f18bcb7f6f45");
}

#[test]
fn the_store_keeps_its_layout() {
    let disk = MemoryStore::new();
    let mut books = Books::open(Box::new(disk.clone()), &keys(), false).unwrap();
    books
        .record_received(Arrival::of(&coin(), "memo".into(), 14).posting(), &coin(), true)
        .unwrap();
    books.record_sent(&built(), books::Source::Network, 0).unwrap();
    books.sync().unwrap();
    let mut bytes = Vec::new();
    for table in 0..=u8::MAX {
        let mut visit = |key: &[u8], value: &[u8]| {
            bytes.extend(borsh::to_vec(&(table, key, value)).unwrap());
            ControlFlow::Continue(())
        };
        disk.scan(Table(table), &[], &mut visit).unwrap();
    }
    assert_eq!(digest(&bytes), "04d6262ba07b77e5");
}

#[test]
fn the_claims_and_letters_of_an_older_store_are_found_under_their_new_names() {
    let (mut disk, built) = (MemoryStore::new(), built());
    Books::open(Box::new(disk.clone()), &keys(), false).unwrap().sync().unwrap();
    let (inbox, note) = built.notes(NETWORK)[0];
    let (name, claim) = (note.id().0, Claim { archived: true, ..Claim::new(3, note.clone()) });
    disk.save(books::HEAD, b"format", &1_u32);
    disk.save(books::PARKED, &name, &claim);
    disk.save(books::PARKED_SINCE, &name, &14_u64);
    disk.save(books::OUTBOX, &name, &(inbox.key, note));
    disk.sync().unwrap();
    for _ in 0..2 {
        let mut books = Books::open(Box::new(disk.clone()), &keys(), false).unwrap();
        assert_eq!(books.parked_ids().unwrap(), [claim.id()]);
        assert!(books.parked(&claim.id()).unwrap().unwrap().archived, "its date is lost");
        let letters = books.range::<Letter>(books::OUTBOX, &[], 2).unwrap();
        assert!(
            matches!(&letters[..], [(_, it)] if it.inbox == inbox.key.into() && *it.note == *note)
        );
        books.sync().unwrap();
    }
}

#[test]
fn a_slot_from_a_later_release_is_never_taken_for_empty() {
    let (keys, owner) = (keys(), PublicKey([3; 32]));
    let unknown_variant = keys.seal(&owner, &200u8);
    assert_eq!(
        keys.unseal::<SlotValue>(&owner, &unknown_variant).err(),
        Some(WalletError::NewerFormat)
    );
}

#[test]
fn orders_and_refusals_keep_their_encodings() {
    let order = built().plan().unwrap().orders[0].clone();
    let placed = Placed { order, unix_ms: 1, generation: Generation(2).next_life() };
    let short = Refusal::Insufficient { needed: Amount(3), available: Amount(4) };
    let refusals = [short, Refusal::Withdrawn, Refusal::IdReused, Refusal::Burnt];
    let all = (placed, refusals, SlotValue::Refused { nonce: [5; 16] });
    assert_eq!(digest(&borsh::to_vec(&all).unwrap()), "38793949dd6b62e7");
}

#[test]
fn pages_of_waiting_notes_and_nonces_keep_their_encodings() {
    let note = Box::new(thistle_money::Note([1; thistle_money::NOTE_BYTES]));
    let page = [
        Record::Waiting { address_number: 2, note, since_unix_ms: 3 },
        Record::Nonce(Hash([4; 32])),
    ];
    assert_eq!(digest(&borsh::to_vec(&page).unwrap()), "4a734490ff9465d4");
}

#[test]
fn records_of_places_and_of_the_register_keep_their_encodings() {
    let page =
        [Record::Closed(1), Record::Leased(2), Record::PlacedAddress, Record::Register(vec![3])];
    assert_eq!(
        hex::encode(borsh::to_vec(&page).unwrap()),
        "0a01000000000000000b02000000000000000c0d0100000003"
    );
}

#[test]
fn a_credited_payment_is_never_pending_although_an_old_store_says_so() {
    let mut books = Books::open(Box::new(MemoryStore::new()), &keys(), false).unwrap();
    let (coin, output) = (coin(), coin().input.output());
    books.set_unsettled(&output, Some(built().id()), true).unwrap();
    assert_eq!(books.totals.unsettled_units, 100);
    books.record_received(Arrival::of(&coin, String::new(), 1).posting(), &coin, false).unwrap();
    books.set_unsettled(&output, Some(built().id()), true).unwrap();
    assert_eq!(books.totals.unsettled_units, 0);

    thistle_store::StoreExt::save(&mut *books.store, Table(14), &output.key.0.0, &output.amount);
    books.totals.unsettled_units = 100;
    books.sync().unwrap();
    assert_eq!(Books::open(books.store, &keys(), false).unwrap().totals.unsettled_units, 0);
}

#[test]
fn lifts_and_gap_flags_keep_their_encodings() {
    let lift = Record::Lifted { key: coin().input.key, generation: 1 };
    let flag = keys().public_owner(&Lasting::Gap(2));
    assert_eq!(digest(&borsh::to_vec(&(lift, flag)).unwrap()), "8de8e4329ae40ec8");
}

#[test]
fn deeds_keep_their_encodings() {
    let slot = keys().public_owner(&Lasting::Deed("march", 2));
    let deed = keys().seal(&slot, &crate::bookings::Digest::of(Some("march"), &[]));
    assert_eq!(digest(&borsh::to_vec(&(slot, deed)).unwrap()), "d24dbdec00eef14d");
}

#[test]
fn recalled_payees_and_hands_keep_their_encodings() {
    let (transaction, id) = (built().id(), Some("id".into()));
    let to = Some((keys().view.public(), Hash([2; 32])));
    let cause = Cause::Sent { transaction, to, id };
    let posting = Posting { unix_ms: 1, output: coin().input, memo: "memo".into(), cause };
    let all = (
        Record::Recalled(posting.into(), Some(Hash([3; 32]))),
        keys().public_owner(&Lasting::Hand(1)),
    );
    assert_eq!(digest(&borsh::to_vec(&all).unwrap()), "07a69524269a0a01");
}

#[test]
fn short_records_give_everything_back_and_keep_their_encodings() {
    let (view, mut page) = (keys().view, Vec::new());
    let built = built_with(Steering::Counters(vec![3, 0, 15]));
    for change in [vec![], vec![40], vec![25, 15]] {
        let change = change.into_iter().map(Amount).collect();
        let plan = Plan { change, ..built.plan().unwrap().clone() };
        let sent = Record::Sent { transaction: built.id(), plan: plan.clone() };
        let stored = borsh::to_vec(&sent.tightened(&view)).unwrap();
        let Ok(Record::Planned(tight)) = borsh::from_slice(&stored) else { panic!("not short") };
        assert_eq!(borsh::to_vec(&tight.plan().unwrap()).unwrap(), borsh::to_vec(&plan).unwrap());
        page.extend(stored);
    }
    let stored = borsh::to_vec(&arrived(7, 1023, 5).tightened(&view)).unwrap();
    let Ok(Record::Received(tight)) = borsh::from_slice(&stored) else { panic!("not short") };
    let again = Record::Steered(tight.arrival(&view), tight.tweak);
    assert_eq!(borsh::to_vec(&again).unwrap(), borsh::to_vec(&arrived(7, 1023, 5)).unwrap());
    page.extend(stored);
    page.extend(borsh::to_vec(&Record::ShortNonce([4; 16])).unwrap());
    assert_eq!(digest(&page), "945477e44a4c3bc8");
}

#[test]
fn a_nonce_that_vouches_and_what_follows_terms_keep_their_encodings() {
    let nonce = borsh::to_vec(&Record::WholeNonce([4; 16])).unwrap();
    assert_eq!((nonce[0], &nonce[1..]), (20, &[4; 16][..]));
    assert_eq!(borsh::to_vec(&[Past::Open, Past::Completed]).unwrap(), [0, 1]);
}

#[test]
fn a_summary_keeps_its_encoding_and_its_marks() {
    let terms = Terms { amount: Some(Amount(3)), lifetime_s: None, created_unix_ms: 1 }.to_bytes();
    let paid = |memo: &str| Record::Settled(Arrival::of(&coin(), memo.into(), 14));
    let page = [Record::Attachment("invoice:a".into(), terms), paid("tea"), paid("invoice:a")];
    let summary = Record::Summary(Summary::of_page(7, &page, &keys().view));
    assert_eq!(
        hex::encode(borsh::to_vec(&summary).unwrap()),
        "15070000000000000001000000e5dc800c01000000e5dc800c386f55adea43d650"
    );
}

/// A final payment to one of the addresses of [`keys`].
fn arrived(address_number: u32, index: u32, units: u64) -> Record {
    let tweak = Hash([15; 32]);
    let output =
        Output { key: keys().view.receiver(address_number).key(&tweak), amount: Amount(units) };
    let input = output.as_input(Source::Lead(coin().input.key), index);
    let paid = Coin { address_number, ..bare_coin(input) };
    Record::Steered(Arrival::of(&paid, "memo".into(), 1 << 40), tweak)
}

#[test]
fn a_record_that_its_short_form_would_alter_stays_long() {
    let unbalanced = Plan {
        change: vec![Amount(39)],
        ..built_with(Steering::default()).plan().unwrap().clone()
    };
    let Record::Steered(arrival, _) = arrived(0, 0, 1) else { unreachable!() };
    for record in [
        Record::Sent { transaction: built().id(), plan: built().plan().unwrap().clone() },
        Record::Sent { transaction: built().id(), plan: unbalanced },
        Record::Steered(arrival, Hash([16; 32])),
        arrived(0, 1 << 16, 1),
    ] {
        let before = borsh::to_vec(&record).unwrap();
        assert_eq!(borsh::to_vec(&record.tightened(&keys().view)).unwrap(), before);
    }
}

#[test]
fn the_size_of_a_short_record_shows_no_amount_index_or_address_number() {
    let size = |record: Record| borsh::object_length(&record.tightened(&keys().view)).unwrap();
    assert_eq!(size(arrived(0, 0, 1)), size(arrived(u32::MAX, 1023, u64::MAX)));
    let sent = |units| {
        let mut plan = built_with(Steering::default()).plan().unwrap().clone();
        plan.orders[0].lines[0].amount = Amount(units);
        plan.inputs[0].amount = Amount(units + 70);
        Record::Sent { transaction: built().id(), plan }
    };
    assert_eq!(size(sent(1)), size(sent(1 << 60)));
}
