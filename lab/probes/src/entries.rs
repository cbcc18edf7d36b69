//! An input is a place in a wallet's log, and then the entry that takes that place.
//!
//! Whoever has a desk key can write any entry. Each must count, be void, or stop the fold with an error.

use std::sync::LazyLock;

use thistle_books::log::{Arrival, Income, Intent, Plain, Record, Signatures, Signed};
use thistle_books::log::{TightArrival, TightCoin};
use thistle_books::payout::{self, Batch, Cancel, Change, Part, Terms};
use thistle_books::{Books, Built, Keyring, Life, Order, Plan, Refusal, Stop, WalletError};
use thistle_crypto::{Hash, Signature, hash};
use thistle_money::{Amount, Coin, GenesisTree, Input, NOTE_BYTES, Note, Source, Steering};
use thistle_store::MemoryStore;
use thistle_store::short::{List, Text};
use thistle_wallet::Payment;
use thistle_wallet::payout::Name;

use crate::Scene;

const COINS: u32 = 4;

static TREE: LazyLock<GenesisTree> = LazyLock::new(|| {
    let output = |index| Scene::keys(0).view().own_output(Source::Genesis, index, Amount(1000));
    GenesisTree::new(Hash::default(), (0..COINS).map(output).collect()).expect("it is sound")
});
static KEYS: LazyLock<Keyring> =
    LazyLock::new(|| Keyring::of_seed(&Scene::seed(0), TREE.genesis().id()));
static STORY: LazyLock<Vec<Vec<u8>>> = LazyLock::new(story);

fn open(store: &MemoryStore) -> Result<Books, WalletError> {
    Books::open(Box::new(store.clone()), &KEYS, false)
}

fn fold(books: &mut Books, entry: &[u8]) -> Result<(), WalletError> {
    books.record_in(entry)?.map_or(Ok(()), |record| books.fold(record, None, 1))
}

pub fn feed(input: &[u8]) -> bool {
    let [place, entry @ ..] = input else { return false };
    let (store, mut entries) = (MemoryStore::new(), Vec::from_iter(STORY.iter().map(|it| &it[..])));
    entries[usize::from(*place) % STORY.len()] = entry;
    let mut books = open(&store).expect("an empty store opens");
    let is_folded = Record::decode(entry).is_ok()
        && entries.into_iter().all(|entry| fold(&mut books, entry).is_ok());
    is_folded && books.sync().is_ok() && open(&store).is_ok()
}

/// A log that is being written, and its books.
struct Story(Vec<Vec<u8>>, Books);

fn coin(index: u32) -> Coin {
    let (input, origin) = TREE.output(index).expect("genesis has it");
    KEYS.view.own_coin(input, origin).expect("it is ours")
}

impl Story {
    fn add(&mut self, record: Record) {
        let entry = self.1.entry_of(&record, &KEYS).expect("the keys have the seed");
        fold(&mut self.1, &entry).expect("it is sound");
        self.0.push(entry);
    }

    fn build(&self, order: Order, input: Input) -> std::rc::Rc<Built> {
        let plan = Plan {
            entropy: hash("probe", &order.id),
            unix_ms: 8,
            inputs: vec![input],
            change: vec![Amount(input.amount.0 - order.total())],
            orders: vec![order],
            steering: Steering::Direct(vec![0, 0]),
        };
        self.1.build(plan).expect("it is sound")
    }

    fn payment(&self, id: &str, input: Input) -> std::rc::Rc<Built> {
        let payment = Payment::to(Scene::keys(1).view().address(KEYS.network), Amount(10));
        let order = Order::new(&Payment { id: Some(id.into()), ..payment }, KEYS.network);
        self.build(order.expect("it is sound"), input)
    }

    fn income(&mut self) {
        for coin in (0..COINS).map(coin) {
            let arrival = Arrival::of(&coin, "genesis".into(), 1);
            self.add(Record::Received(Income::Genesis(arrival, Box::new(coin))));
        }
        let terms = thistle_books::Terms {
            amount: Some(Amount(5)),
            lifetime_s: Some(60),
            created_unix_ms: 1,
        };
        self.add(Record::Attached {
            name: Text("invoice:7".into()),
            value: List(terms.to_bytes()),
        });
        let paid = self.payment("sale", coin(0).input).change[0].clone();
        self.add(Record::Received(Income::Direct(TightCoin::new(&paid, "invoice:7".into(), 2))));
        let (tweak, source) = (hash("probe", &0), Source::Lead(coin(1).input.key));
        let output = Input { key: KEYS.view.receiver(1).key(&tweak), source, ..coin(1).input };
        let arrival = Arrival { unix_ms: 3, output, address_number: 1, memo: "tip".into() };
        let tight = TightArrival::new(&arrival, tweak, &KEYS.view).expect("it is ours");
        self.add(Record::Address { number: 1, nonce: [1; 16] });
        self.add(Record::Received(Income::Tight(tight)));
        let note = Box::new(Note([1; NOTE_BYTES]));
        self.add(Record::Parked { address_number: 1, note, since_unix_ms: 4 });
        self.add(Record::Dropped(tweak));
        self.add(Record::Closed { days: 1 });
    }

    fn change(&mut self, payout: &Name, drops: &[u32], amounts: &[u64]) {
        let to = Scene::keys(1).view().public();
        let row = |it: &u64| Terms { to, amount: Amount(*it), memo: "pay".into(), request: None };
        let parts = Part::cut(amounts.iter().map(row));
        self.add(Plain::Rows(self.1.rows_of(&parts[0]).expect("the store is sound")).into());
        self.add(Record::Payout(payout::Record::Change(Change {
            payout: payout.clone(),
            version: self.1.standing_or_new(payout).expect("the store is sound").version,
            seen: self.1.last_place().expect("the store is sound"),
            drops: drops.iter().copied().collect(),
            supplies: std::iter::empty().collect(),
            rows: parts.iter().map(|it| it.hash).collect(),
            opens: true,
        })));
    }

    fn payout(&mut self) {
        let name = Name::new("2027-03").expect("it is short");
        self.add(Record::Fence);
        self.change(&name, &[], &[1, 2, 3]);
        self.change(&name, &[2], &[4]);
        let batch = Batch { payout: payout::key_of(&name), version: 2, items: 0..2 };
        let lines = self.1.lines_of(&batch).expect("the store is sound");
        let built = self.build(Order { id: Some(batch.to_string()), lines }, coin(1).input);
        self.add(Record::Intent(Intent::new(&built, [Life::FIRST]).with_remarks(&[None])));
        assert!(self.1.is_open(&built.id()), "the batch is void");
        self.add(Record::Ended { transaction: built.id(), is_burnt: true });
        self.add(Record::Payout(payout::Record::Reported { payout: name, version: 3 }));
        let cancel = Cancel { name: "2027-03".into(), nonce: [2; 16], closes_id: true };
        self.add(Record::Payout(payout::Record::Cancel(cancel)));
    }

    fn desk(&mut self) {
        self.add(KEYS.moving_record().expect("the keys have the seed").into());
        let approved = self.payment("oil", coin(2).input);
        self.add(Record::Intent(Intent::new(&approved, [Life::FIRST])));
        self.add(Record::Ended { transaction: approved.id(), is_burnt: false });
        let rent = self.payment("rent", coin(0).input);
        let trip = [&rent, &self.payment("gas", rent.change[0].input)].map(|built| {
            let secret = KEYS.logging().expect("the keys have the seed");
            let signatures = Signatures::seal(&[Signature([3; 64])], built.id(), secret);
            (Intent::new(built, [Life::FIRST]), signatures)
        });
        self.add(Record::Signed(Signed(List(trip.into()))));
        assert!(self.1.is_open(&rent.id()), "the trip is void");
        self.add(Record::Ended { transaction: rent.id(), is_burnt: false });
    }
}

/// A log with each kind of record that this release writes.
fn story() -> Vec<Vec<u8>> {
    let mut story = Story(Vec::new(), open(&MemoryStore::new()).expect("an empty store opens"));
    story.income();
    story.payout();
    story.desk();
    let (nonce, reason) = ([5; 8], thistle_store::encode(&Refusal::Stalled));
    story.add(Record::Attached { name: Text(Refusal::name_of_note(nonce)), value: List(reason) });
    let (id, life) = (Text("tax".into()), Life::FIRST);
    story.add(Record::Stopped { id, life, stop: Stop::Refuse, nonce });
    story.add(Record::Lost { coin: coin(3).input, unix_ms: 9 });
    story.0
}

pub fn examples() -> Vec<Vec<u8>> {
    (0..).zip(&*STORY).map(|(place, entry)| [&[place], &entry[..]].concat()).collect()
}
