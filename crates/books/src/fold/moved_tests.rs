//! Which records count in a log that has moved, one rule at a time. `lab/mutants` takes each of them out.

use std::rc::Rc;

use thistle_crypto::{Hash, Signature, hash};
use thistle_money::{Amount, Input, NetworkId, Source, Steering};
use thistle_store::MemoryStore;
use thistle_store::short::{List, Text};

use super::old;
use crate::books::{Books, Fate};
use crate::log::{Intent, Record, Signatures, Signed};
use crate::order::{Life, Stop};
use crate::plan::{Built, Plan};
use crate::{DeskKey, Keyring, Order, Payment, Seed, WalletError, address_of};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
const SEED: Seed = Seed([2; 32]);

fn keys() -> Keyring {
    Keyring::of_seed(&SEED, NETWORK)
}

fn coin(index: u32) -> Input {
    keys().view.own_output(Source::Genesis, index, Amount(100)).as_input(Source::Genesis, index)
}

fn signed(transactions: &[&Built]) -> Record {
    let step = |built: &&Built| {
        let (secret, signatures) = (keys().logging().unwrap(), [Signature([3; 64])]);
        let intent = Intent::new(built, built.plan.ids().map(|_| Life::FIRST));
        (intent, Signatures::seal(&signatures, built.id(), secret))
    };
    Record::Signed(Signed(transactions.iter().map(step).collect()))
}

fn intent(built: &Built) -> Record {
    Record::Intent(Intent::new(built, [Life::FIRST]))
}

struct Log(Books);

impl Log {
    fn unmoved() -> Log {
        Log(Books::open(Box::new(MemoryStore::new()), &keys(), false).unwrap())
    }

    fn moved() -> Log {
        let mut log = Log::unmoved();
        log.fold(&keys().moving_record().unwrap().into());
        log
    }

    fn fold(&mut self, record: &Record) {
        self.fold_entry(&record.encode());
    }

    fn fold_entry(&mut self, entry: &[u8]) {
        if let Some(record) = self.0.record_in(entry).unwrap() {
            self.0.fold(record, None, 0).unwrap();
        }
    }

    /// Pays 1 under the id.
    fn payment(&self, id: &str, input: Input) -> Rc<Built> {
        let payment = Payment::to(address_of(&Seed([5; 32]), NETWORK), Amount(1));
        let order = Order::new(&Payment { id: Some(id.into()), ..payment }, NETWORK).unwrap();
        let plan = Plan {
            entropy: hash("test", &id),
            unix_ms: 8,
            inputs: vec![input],
            orders: vec![order],
            change: vec![Amount(input.amount.0 - 1)],
            steering: Steering::default(),
        };
        self.0.build(plan).unwrap()
    }

    fn has(&self, built: &Built) -> bool {
        self.0.is_open(&built.id())
    }
}

#[test]
fn a_bare_intent_counts_only_before_the_move() {
    for (mut log, counts) in [(Log::unmoved(), true), (Log::moved(), false)] {
        let loot = log.payment("loot", coin(0));
        log.fold(&intent(&loot));
        assert!(log.has(&loot) == counts, "a thief spends");
    }
}

#[test]
fn an_earlier_releases_intent_needs_approval_too() {
    let mut log = Log::moved();
    let loot = log.payment("loot", coin(0));
    let (plan, certainty) = (loot.plan.clone(), old::Certainty::Decided);
    let (coins, lives) = (Vec::new(), vec![Life::FIRST]);
    let record = Record::Old(old::Record::Intent { plan, coins, lives, certainty });
    log.fold(&record);
    assert!(!log.has(&loot), "a thief spends");
    log.fold_entry(&log.0.entry_of(&record, &keys()).unwrap());
    assert!(log.has(&loot));
}

#[test]
fn an_approval_is_the_seeds_and_covers_one_record() {
    let mut log = Log::moved();
    let [rent, loot] = [("rent", 0), ("loot", 1)].map(|(id, at)| log.payment(id, coin(at)));
    let desk = Keyring::of_desk(&DeskKey::new(&SEED, NETWORK)).unwrap();
    assert_eq!(log.0.entry_of(&intent(&loot), &desk), Err(WalletError::Desk));
    let entry = log.0.entry_of(&intent(&rent), &keys()).unwrap();
    let Ok(Record::Approved { signature, .. }) = Record::decode(&entry) else { panic!("bare") };
    log.fold(&Record::Approved { entry: List(intent(&loot).encode()), signature });
    assert!(!log.has(&loot), "a thief spends");
    log.fold_entry(&entry);
    assert!(log.has(&rent));
}

#[test]
fn a_trip_counts_whole_or_not_at_all() {
    let mut log = Log::moved();
    let [rent, gas] = [("rent", 0), ("gas", 1)].map(|(id, at)| log.payment(id, coin(at)));
    log.fold(&signed(&[&rent]));
    let (id, life, stop) = (Text("oil".into()), Life::FIRST, Stop::Close);
    log.fold(&Record::Stopped { id, life, stop, nonce: [0; 8] });
    for (id, at) in [("rent", 2), ("other", 0), ("oil", 2)] {
        let last = log.payment(id, coin(at));
        log.fold(&signed(&[&gas, &last]));
        assert!(log.has(&rent) && !log.has(&gas) && !log.has(&last), "a void trip pays");
    }
}

#[test]
fn an_intent_is_void_after_another_of_its_id_or_a_stop_of_its_life() {
    for stop in [None, Some(Stop::Refuse), Some(Stop::Close)] {
        let mut log = Log::unmoved();
        let [first, late] = [0, 1].map(|at| log.payment("rent", coin(at)));
        let (id, life, other) = (Text("rent".into()), Life::FIRST, log.payment("gas", coin(1)));
        log.fold(&stop.map_or(intent(&first), |stop| Record::Stopped {
            id,
            life,
            stop,
            nonce: [0; 8],
        }));
        log.fold(&intent(&late));
        assert!(!log.has(&late), "a void intent pays");
        log.fold(&intent(&other));
        assert!(log.has(&other), "a void intent has used its coin");
    }
}

#[test]
#[should_panic(expected = "its flag is believed")] // Known bug: waiting-order-claims-to-follow-its-income
fn an_intent_of_0_6_0_leaves_readers_to_list_again_as_any_other_does() {
    let [bare, flagged] = [&[1, 0][..], &[3, 0, 0, 1]].map(|numbers| {
        let mut log = Log::unmoved();
        let bytes = intent(&log.payment("rent", coin(0))).encode();
        log.fold_entry(&[bytes.strip_suffix(&[1, 0]).unwrap(), numbers].concat());
        log.0.take_events().iter().any(|event| matches!(event, crate::Event::Unordered))
    });
    assert!(bare);
    assert!(flagged, "its flag is believed");
}

#[test]
fn one_trip_does_not_use_a_coin_twice() {
    let mut log = Log::moved();
    let [rent, gas] = ["rent", "gas"].map(|id| log.payment(id, coin(0)));
    log.fold(&signed(&[&rent, &gas]));
    assert!(!log.has(&rent) && !log.has(&gas), "a coin signs twice");
}

#[test]
fn one_trip_does_not_pay_an_id_twice() {
    let mut log = Log::moved();
    let [first, second] = [0, 1].map(|at| log.payment("rent", coin(at)));
    log.fold(&signed(&[&first, &second]));
    assert!(!log.has(&first) && !log.has(&second), "an id pays twice");
}

#[test]
fn a_child_in_a_trip_does_not_make_its_parent_final() {
    let mut log = Log::moved();
    let rent = log.payment("rent", coin(0));
    let gas = log.payment("gas", rent.change[0].input);
    log.fold(&signed(&[&rent, &gas]));
    assert!(log.has(&rent) && log.has(&gas));
    assert!(log.0.fate(&rent.id()) != Ok(Some(Fate::Paid)), "an unsent payment is final");
}

#[test]
fn the_records_of_desks_keep_their_encodings_and_their_keys() {
    let log = Log::moved();
    let rent = log.payment("rent", coin(0));
    let entries = [
        Record::from(keys().moving_record().unwrap()).encode(),
        log.0.entry_of(&intent(&rent), &keys()).unwrap(),
        signed(&[&rent]).encode(),
        borsh::to_vec(&DeskKey::new(&Seed::generate([2; 32]), NETWORK)).unwrap(),
    ];
    assert_eq!([0, 1, 2].map(|at| entries[at][0]), [12, 13, 14]);
    assert!(!entries[2].windows(64).any(|it| it == [3; 64]), "a view key reads signatures");
    let pins = entries.map(|it| hex::encode(&hash("pin", &it).0[..8]));
    assert_eq!(
        pins,
        ["a3c70174e482db1d", "2ced6011421e3b74", "92396f60d02845d6", "b7daa0df8235fb2f"]
    );
}
