//! Pins what earlier releases left in the overlay, by the digests that their own tests had, and what the
//! importer logs. A change here strands money.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, hash, sealed};
use thistle_money::{
    Amount, Coin, NOTE_BYTES, NetworkId, Note, OneTimeKey, Output, Source, Steering, WalletKeys,
};

use super::hidden_sales::Hidden;
use super::intents::Certainty;
use super::invoices::Summary;
use super::keepsakes::Keepsake;
use super::page::{Item, Letter};
use super::record::{Content, Record};
use super::slots::{Intent, Lasting, Pointer, SLOT_FORMAT, Value};
use crate::books::Placed;
use crate::history::{Cause, Posting};
use crate::keyring::Keyring;
use crate::log::{Arrival, TightArrival, TightPlan};
use crate::order::{Life, Refusal};
use crate::payment::Order;
use crate::plan::{Built, Plan, bare_coin};
use crate::{Payee, Payment, Recipient, Seed, WalletError, address_of};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

fn keys() -> Keyring {
    let view = WalletKeys::from_seed(&[2; 32]).view().clone();
    Keyring { network: NETWORK, view, power: crate::Power::Watch, is_new_seed: false }
}

fn coin() -> Coin {
    let output = Output { key: OneTimeKey(PublicKey([3; 32])), amount: Amount(100) };
    bare_coin(output.as_input(Source::Genesis, 4))
}

fn arrival() -> Arrival {
    Arrival::of(&coin(), "memo".into(), 14)
}

fn built(steering: Steering) -> Built {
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
    Built::new(plan, &[coin()], &keys()).unwrap()
}

fn digest(bytes: &[u8]) -> String {
    hex::encode(&hash("pin", bytes).0[..8])
}

fn pin(value: &impl BorshSerialize) -> String {
    digest(&borsh::to_vec(value).unwrap())
}

fn seal(owner: &PublicKey, value: &impl BorshSerialize) -> Vec<u8> {
    sealed::seal(&keys().cipher(owner), &borsh::to_vec(&(SLOT_FORMAT, value)).unwrap())
}

#[test]
fn slots_keep_their_keys_and_encodings() {
    let (keys, built) = (keys(), built(Steering::Version1));
    let plan = built.plan.clone();
    let pointer = Pointer {
        entropy: plan.entropy,
        transaction: built.id(),
        lead_address_number: 9,
        lead_tweak: Hash([10; 32]),
        lead_generation: 11,
        order: Some((plan.orders[0].digest(), vec![1, 0])),
    };
    let intent = Intent { plan: plan.clone(), coins: vec![coin()], generations: vec![12, 13] };
    let (_, to, note, _) = built.notes()[0];
    let inbox = thistle_client::Inbox::of(&to.address(NETWORK));
    let note = Box::new(note.clone());
    let page = vec![
        Item::Settled(arrival()),
        Item::Genesis(arrival(), Box::new(coin())),
        Item::Sent { transaction: built.id(), plan },
        Item::Unsettled { address_number: 15, note: note.clone() },
        Item::Unposted { inbox: inbox.key, note },
        Item::Addresses(16),
    ];
    let (id, first_page) = (keys.owner(&Lasting::Id("id")), keys.owner(&Lasting::Page(0)));
    let values = [Value::Void, Value::Intent(intent), Value::Pointer(pointer)];
    let mut pins = values.map(|value| digest(&seal(&id, &value))).to_vec();
    pins.extend([digest(&seal(&first_page, &page)), digest(&id.0), digest(&first_page.0)]);
    assert_eq!(
        pins.join(" "),
        "1ab63af315b9f6c8 9cfd4c9a6bc22bc5 962cb62bb9308b8e a7c65491e76594b7 5f649c59e5ffbbeb 3934da1b1d58103d"
    );
}

#[test]
fn the_items_of_later_pages_keep_their_encodings() {
    let steered = built(Steering::Counters(vec![3, 0, 15]));
    let sent = Item::Sent { transaction: steered.id(), plan: steered.plan };
    assert_eq!(pin(&[sent, Item::Steered(arrival(), Hash([15; 32]))]), "5ad40fbe52fd3fb3");

    let built = built(Steering::Version1);
    let (_, to, note, _) = built.notes()[0];
    let inbox = thistle_client::Inbox::of(&to.address(NETWORK));
    let letter = Item::Undelivered(Letter { inbox, note: Box::new(note.clone()) });
    assert_eq!(pin(&(letter, inbox.address())), "0c99f18bcb7f6f45");

    let note = Box::new(Note([1; NOTE_BYTES]));
    let waiting = Item::Waiting { address_number: 2, note, since_unix_ms: 3 };
    assert_eq!(pin(&[waiting, Item::Nonce(Hash([4; 32]))]), "4a734490ff9465d4");

    let places = [Item::Closed(1), Item::Leased(2), Item::PlacedAddress, Item::Register(vec![3])];
    assert_eq!(
        hex::encode(borsh::to_vec(&places).unwrap()),
        "0a01000000000000000b02000000000000000c0d0100000003"
    );
    let lift = Item::Lifted { key: coin().input.key, generation: 1 };
    assert_eq!(pin(&(lift, keys().owner(&Lasting::Flag(2)))), "8de8e4329ae40ec8");
    assert_eq!(borsh::to_vec(&Item::WholeNonce([4; 16])).unwrap()[0], 20);

    let to = Some((keys().view.public(), Hash([2; 32])));
    let cause = Cause::Sent { transaction: built.id(), to, id: Some("id".into()) };
    let posting = Posting { unix_ms: 1, output: coin().input, memo: "memo".into(), cause };
    // That pin included the key of a slot that nothing reads any more.
    let tweak = keys().view.derive("thistle/lasting-slot", &(NETWORK, 3_u8, 1_u8));
    let hand = keys().view.public().spend.tweaked(&tweak).unwrap();
    assert_eq!(
        pin(&(Item::Recalled(posting.into(), Some(Hash([3; 32]))), hand)),
        "07a69524269a0a01"
    );
}

#[test]
fn short_items_keep_their_encodings() {
    let (view, mut page) = (keys().view, Vec::new());
    for change in [vec![], vec![40], vec![25, 15]] {
        let change = change.into_iter().map(Amount).collect();
        let plan = Plan { change, ..built(Steering::Counters(vec![3, 0, 15])).plan };
        page.push(Item::Planned(TightPlan::new(&plan).unwrap()));
    }
    let tweak = Hash([15; 32]);
    let output = Output { key: view.receiver(7).key(&tweak), amount: Amount(5) };
    let input = output.as_input(Source::Lead(coin().input.key), 1023);
    let arrival =
        Arrival::of(&Coin { address_number: 7, ..bare_coin(input) }, "memo".into(), 1 << 40);
    page.push(Item::Received(TightArrival::new(&arrival, tweak, &view).unwrap()));
    page.push(Item::ShortNonce([4; 16]));
    assert_eq!(digest(&borsh::to_vec(&page).unwrap()[4..]), "945477e44a4c3bc8");
}

#[test]
fn a_summary_keeps_its_encoding_and_its_marks() {
    let bytes = hex::decode("15070000000000000001000000e5dc800c01000000e5dc800c386f55adea43d650");
    let Ok(Item::Summary(summary)) = Item::try_from_slice(&bytes.unwrap()) else { panic!() };
    assert_eq!(["invoice:a", "invoice:b"].map(|it| Summary::may_name(&summary, it)), [true, false]);
}

#[test]
fn stored_orders_and_refusals_keep_their_encodings() {
    let order = built(Steering::Version1).plan.orders.remove(0);
    let placed = Placed { order, unix_ms: 1, life: Life::new(1) };
    let short = Refusal::Insufficient { needed: Amount(3), available: Amount(4) };
    let refusals = [short, Refusal::Withdrawn, Refusal::IdReused, Refusal::Burnt];
    assert_eq!(pin(&(placed, refusals, Value::Refused { nonce: [5; 16] })), "38793949dd6b62e7");
}

#[test]
fn a_value_that_cannot_be_read_is_never_taken_for_empty() {
    let owner = PublicKey([3; 32]);
    let unknown = keys().unseal::<Value>(&owner, &seal(&owner, &200_u8));
    assert_eq!(unknown.err(), Some(WalletError::NewerFormat));
}

#[test]
fn the_importers_records_keep_their_encodings() {
    let built = built(Steering::Version1);
    let (transaction, id, order) = (built.id(), || "id".to_owned(), Hash([2; 32]));
    let contents = [Content::Page(vec![Item::Addresses(1)]), Content::Empty, Content::Hidden];
    let mut records = contents.map(|content| Record::Place { place: 3, content }).to_vec();
    records.extend([Certainty::Decided, Certainty::Shown, Certainty::Undecided].map(|certainty| {
        let (plan, coins, lives) = (built.plan.clone(), vec![coin()], vec![Life::new(4)]);
        Record::Intent { plan, coins, lives, certainty }
    }));
    let kept = vec![
        Keepsake::Received(arrival().posting()),
        Keepsake::Coin(coin()),
        Keepsake::Address(5),
        Keepsake::Register { place: 6, page: vec![7] },
        Keepsake::LostPlan(transaction),
    ];
    records.extend([
        Record::Imported,
        Record::Facts(vec![Item::Closed(9)]),
        Record::Kept(kept),
        Record::Replaced(vec![10]),
        Record::Free(vec![coin().input.key]),
        Record::Unpaid { id: id(), life: Life::CLOSED },
        Record::Paid { id: id(), transaction, order, total: Amount(11) },
        Record::Spent {
            transaction: built.assembled.transaction().clone(),
            is_burnt: true,
            unix_ms: 12,
        },
        Record::Posted(order),
        Record::Waived,
    ]);
    assert_eq!(pin(&records), "a0dc4bb644bae232");
    assert_eq!(borsh::to_vec(&Keepsake::Terms("a".into())).unwrap(), [5, 1, 0, 0, 0, b'a']);
    let sale = Keepsake::Sale { rank: 2, posting: arrival().posting() };
    assert_eq!(pin(&sale), pin(&(6_u8, 2_u64, arrival().posting())));
    let key = arrival().output.key;
    let searched = [Hidden::Notes, Hidden::Keys([(key, "a".into())].into())]
        .map(|hidden| Record::Searched { address_number: 3, hidden });
    assert_eq!(pin(&searched), pin(&((12_u8, 3_u32, 0_u8), (12_u8, 3_u32, 1_u8, 1_u32, key, "a"))));
    assert_eq!(pin(&Record::Unsold(key)), pin(&(13_u8, key)));
    assert_eq!(pin(&Record::Booked(Vec::new())), pin(&(14_u8, 0_u32)));
}
