//! Whoever has a desk's key can write any record, and must not get a copy with the seed to sign.

use std::time::Duration;

use thistle_books::Life;
use thistle_books::log::{Arrival, Income, Intent, Record, Signatures, Signed as SignedRecord};
use thistle_books::old::{self, Certainty};
use thistle_client::Client;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_log::{Cursor, Halted, Log, Owner};
use thistle_money::{DeskSecret, Input};
use thistle_protocol::Request;
use thistle_store::short::List;
use thistle_wallet::{RescueError, Risk, SendError, WalletError};
use thistle_world::Verdict;

use super::*;
use crate::town::{plain, request, settled};

/// Folds nothing.
struct Thief(Client);

impl Owner for Thief {
    fn client(&self) -> Client {
        self.0.clone()
    }

    fn unix_ms(&self) -> u64 {
        0
    }

    fn fold(&self, _: u64, _: &[Vec<u8>], _: &Cursor) -> Result<(), Halted> {
        Ok(())
    }

    fn moves_to(&self, entry: &[u8]) -> Option<PublicKey> {
        Record::key_in(entry)
    }
}

fn stolen_keys(town: &Town) -> Keyring {
    Keyring::of_desk(&DeskKey::new(&seed(COLD), town.world.network().id())).unwrap()
}

fn forge(town: &mut Town, entry: Vec<u8>) {
    let (id, keys) = (town.world.add_client(), stolen_keys(town));
    let log = Log::movable(keys.log_keys(), keys.next_log_key(), Cursor::default());
    let (running, thief) = (log.clone(), Thief(town.world.client(id)));
    drop(town.world.spawn(id, async move { running.run(thief).await }));
    town.world.block_on(id, async move { log.append(entry)?.outcome().await }).unwrap();
}

/// Each kind of record that names a transaction.
fn thefts(built: &Built, coins: &[Coin], secret: DeskSecret) -> [Record; 5] {
    let (intent, lives) = (Intent::new(built, [Life::FIRST]), vec![Life::FIRST]);
    let signature = SecretKey::from_seed(&[1; 32]).sign(&built.id().0);
    let signed = |signatures: &[Signature]| {
        let signatures = Signatures::seal(signatures, built.id(), secret);
        Record::Signed(SignedRecord(List(vec![(intent.clone(), signatures)])))
    };
    let (plan, coins, certainty) = (built.plan.clone(), coins.to_vec(), Certainty::Decided);
    [
        Record::Intent(intent.clone()),
        Record::Old(old::Record::Intent { plan, coins, lives, certainty }),
        Record::Approved { entry: List(Record::Intent(intent.clone()).encode()), signature },
        signed(&[signature]),
        signed(&[]),
    ]
}

#[test]
fn no_record_that_a_thief_can_write_makes_a_copy_with_the_seed_sign() {
    for kind in 0..5 {
        let (mut town, coins, _, thief) = scene(1, &[1000]);
        let (hot, keys) = (town.restore(COLD), stolen_keys(&town));
        town.serve(&hot);
        let (plan, signatures) = sign_payment(&town, &coins, "loot", &thief, 1000).remove(0);
        town.world.filter(move |envelope| {
            if let Some(Request::Write { spend, .. }) = request(envelope) {
                assert!(spend.signature != signatures[0], "the seed has signed for a thief");
            }
            Verdict::Pass
        });
        let built = Built::new(plan, &coins, &keys).unwrap();
        forge(&mut town, thefts(&built, &coins, keys.logging().unwrap())[kind].encode());
        let restored = town.seed_only(COLD);
        let reports = [&hot, &restored].map(|copy| town.try_sync(copy).unwrap());
        town.world.run_for(Duration::from_secs(60));
        assert_eq!(takings(&mut town, &thief), [""; 0]);
        // A record that claims to have signatures ties its coins up, as any record of a loss would.
        if kind < 3 {
            assert_eq!(reports.map(|it| it.balance), [settled(1000); 2]);
            town.drain(&hot, 1000);
        }
    }
}

#[test]
fn a_coin_that_a_thief_has_made_up_ties_up_no_true_one_at_a_copy_with_the_seed() {
    for is_a_stranger_s in [false, true] {
        let mut town = Town::new(1, 7, &[(COLD, 1000), (2, 7)]);
        let (hot, shop) = (town.create(COLD), town.create(2));
        super::moving::admit(&mut town, &hot);
        let (input, origin) = town.world.genesis().output(1).unwrap();
        let tweak = hash("made up", &());
        let key = stolen_keys(&town).view.receiver(0).key(&tweak);
        let input = if is_a_stranger_s { input } else { Input { key, ..input } };
        let coin = Coin { input, origin, tweak, address_number: 0 };
        let income = Income::Genesis(Arrival::of(&coin, String::new(), 0), Box::new(coin));
        forge(&mut town, Record::Received(income).encode());
        assert_eq!(town.sync(&hot).balance, settled(1007));
        let mut paying = town.start(&hot, plain(&shop, 1007));
        town.world.run_for(Duration::from_secs(60));
        assert!(matches!(paying.try_take(), Some(Err(SendError::Insufficient { .. }))));
        town.drain(&hot, 1000);
    }
}

#[test]
fn the_seed_and_the_cleared_notes_get_all_the_money_out_of_a_wrecked_log() {
    let mut town = Town::new(1, 7, &[(COLD, 600), (COLD, 400), (2, 100)]);
    let (coins, hot, shop) = (grants(&town, 2), town.create(COLD), town.create(2));
    super::moving::admit(&mut town, &hot);
    town.crash(&hot);
    let desk = new_desk(&mut town, COLD);
    let orders = ["a", "b"].map(|id| order(&town, &named(id, &shop, 100))).to_vec();
    let (file, change) = sign(&town, &coins, orders);
    submit(&mut town, &desk, &file).unwrap();
    town.send(&shop, plain(&desk, 20)).unwrap();
    let errands = town.ask(&desk, async |wallet| wallet.errands().await).unwrap();
    let signed =
        errands.sign(keys(&town, COLD).spending().unwrap(), &town.world.genesis().genesis());
    town.ask(&desk, async |wallet| wallet.run_errands(&signed.unwrap()).await).unwrap();
    let fresh = town.ask(&desk, async |wallet| wallet.fresh_address().await).unwrap();
    town.send(&shop, Payment::to(fresh, Amount(3))).unwrap();
    town.crash(&desk);

    forge(&mut town, Record::Lost { coin: change[0].input, unix_ms: 0 }.encode());
    let tainted = town.restore(COLD);
    town.crash(&tainted);
    forge(&mut town, vec![200]);
    let (stuck, new) = (town.seed_only(COLD), town.create(3));
    assert_eq!(town.try_sync(&stuck), Err(WalletError::NewerFormat));
    let (tainted, to) = (town.open(COLD, tainted.disk.clone()), new.wallet.address());
    assert_eq!(tainted.wallet.check_rescue_from_thief(to), Err(RescueError::Tainted));

    let mut clean = town.seed_only(COLD);
    assert_eq!(
        clean.wallet.check_rescue_from_thief(hot.wallet.address()),
        Err(RescueError::OwnAddress)
    );
    for (notes, moved) in [(vec![], 803), (errands.uncleared[0].notes.clone(), 823)] {
        let report = town.ask(&clean, async move |wallet| {
            wallet.rescue_from_thief(to, &notes, Risk::Refused).await
        });
        assert_eq!(report.map(|it| (it.moved.0, it.withheld.0)), Ok((moved, 0)));
        clean = town.run_again(&clean);
    }
    town.drain(&new, 823);
}
