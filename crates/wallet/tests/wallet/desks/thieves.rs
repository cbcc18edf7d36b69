//! Whoever has a desk's key can write any record, and must not get a copy with the seed to sign.

use std::time::Duration;

use thistle_books::Life;
use thistle_books::log::{Intent, Record, Signatures, Signed as SignedRecord};
use thistle_books::old::{self, Certainty};
use thistle_client::Client;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_log::{Cursor, Halted, Log, Owner};
use thistle_money::DeskSecret;
use thistle_protocol::Request;
use thistle_store::short::List;
use thistle_world::Verdict;

use super::*;
use crate::town::{request, settled};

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

fn forge(town: &mut Town, record: &Record) {
    let (id, keys, entry) = (town.world.add_client(), stolen_keys(town), record.encode());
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
        forge(&mut town, &thefts(&built, &coins, keys.logging().unwrap())[kind]);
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
