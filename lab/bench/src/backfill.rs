//! Old spends, put straight into stopped nodes' stores. Writing millions through the network would
//! take hours. They are rightly signed, but their parents are invented: copying never looks at those.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::Result;
use rayon::prelude::*;
use thistle_crypto::{PublicKey, SecretKey, hash};
use thistle_fleet::Fleet;
use thistle_history::FaultKind;
use thistle_money::{
    Amount, Compact, Effect, Input, NetworkId, OneTimeKey, Output, Source, Transaction,
};
use thistle_node::{Config, RECORDS, stored_row};
use thistle_overlay::Roster;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::{Held, Record, position_of};
use thistle_store::{DiskStore, encode};

/// Spends made at once.
const BATCH_SPENDS: usize = 65_536;

/// Stops the nodes, puts `count` spends in their members' and standbys' stores, and gives the keys of at most
/// `sampled` of them. They go in order of address, so that no store has to merge them.
pub(crate) fn fill(
    fleet: &Fleet,
    stores: &[(PublicKey, PathBuf)],
    count: u64,
    sampled: u64,
) -> Result<Vec<OneTimeKey>> {
    let (network, roster) = (fleet.network().id(), fleet.roster());
    let key = |number| OneTimeKey(secret(number).public());
    let mut order: Vec<_> =
        (0..count).into_par_iter().map(|number| (key(number).address(), number)).collect();
    order.par_sort_unstable();

    let nodes = Vec::from_iter(stores.iter().map(|(node, _)| *node));
    fleet.strike(FaultKind::Kill, &nodes)?;
    std::thread::scope(|scope| {
        let (mut queues, mut writers) = (Vec::new(), Vec::new());
        for (node, path) in stores {
            let (queue, batches) = sync_channel::<Arc<Vec<(Record, Vec<PublicKey>)>>>(2);
            let own = batches.into_iter().flat_map(move |batch| {
                let own = batch.iter().filter(|(_, holders)| holders.contains(node));
                Vec::from_iter(own.map(|(record, _)| row(network, record.clone())))
            });
            queues.push(queue);
            writers.push(scope.spawn(move || DiskStore::open(path)?.import(RECORDS, own)));
        }
        for spends in order.chunks(BATCH_SPENDS) {
            let make = |(_, number): &(_, u64)| placed(&roster, old_spend(network, *number));
            let batch = Arc::new(spends.par_iter().map(make).collect());
            // A writer that has stopped says why below.
            if queues.iter().any(|queue| queue.send(Arc::clone(&batch)).is_err()) {
                break;
            }
        }
        drop(queues);
        writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked"))
    })?;
    Ok((0..count.min(sampled)).into_par_iter().map(key).collect())
}

/// What a chunk takes for one old spend.
pub(crate) fn item_bytes(network: NetworkId) -> Result<usize> {
    let record = old_spend(network, 0);
    let (key, value) = row(network, record);
    Ok(key.len() + value.len())
}

fn row(network: NetworkId, record: Record) -> (Vec<u8>, Vec<u8>) {
    let key = Key { address: record.address(), kind: Kind::Spend };
    (encode(&key), stored_row(network, &Item::Spend(record)))
}

/// The members of the group of `key`, and so many nodes that are next in line.
pub(crate) fn holders(roster: &Roster, key: &OneTimeKey, standbys: usize) -> Vec<PublicKey> {
    roster
        .nearest(position_of(&key.address()), roster.quorum().size() + standbys)
        .iter()
        .map(|seat| seat.key)
        .collect()
}

fn placed(roster: &Roster, record: Record) -> (Record, Vec<PublicKey>) {
    let holders = holders(roster, &record.held.key(), Config::default().standbys);
    (record, holders)
}

fn secret(number: u64) -> SecretKey {
    SecretKey::from_seed(&hash("thistle-lab/old-spend", &number).0)
}

/// One input and two outputs, as a payment with change has.
fn old_spend(network: NetworkId, number: u64) -> Record {
    let secret = secret(number);
    let stranger =
        |role: u8| OneTimeKey(PublicKey(hash("thistle-lab/old-stranger", &(number, role)).0));
    let key = OneTimeKey(secret.public());
    let input = Input { key, source: Source::Lead(stranger(0)), index: 0, amount: Amount(2) };
    let outputs = [1, 2].map(|role| Output { key: stranger(role), amount: Amount(1) });
    let transaction = Transaction { inputs: vec![input], effect: Effect::Pay(outputs.to_vec()) };
    let tx = transaction.id(network).expect("two units in and two out");
    let signature = thistle_money::Signed::new(network, tx, &secret).signature;
    Record {
        tx,
        held: Held::Saved(Compact::Lead { transaction, signature, shortcuts: Vec::new() }),
        rival: None,
    }
}
