//! An input is the number of a table in a node's store, and then a row of it.

use std::{cell::RefCell, collections::BTreeMap, ops::ControlFlow, time::Duration};

use thistle_crypto::PublicKey;
use thistle_node::{RECORDS, stored_item, stored_row};
use thistle_protocol::replication::Entry;
use thistle_protocol::{Message, Request};
use thistle_store::{Store, Table, encode};
use thistle_ticket::escrow::{Escrow, Shares};
use thistle_world::{PATIENCE, Plan, Purse, Verdict, World};

use crate::{Scene, records::SAMPLES};

const LONE: Table = Table(25);
const ESCROWS: Table = Table(29);

/// A network that has taken this many rows is replaced, since its escrow ages.
const ROWS_PER_WORLD: usize = 32;
/// Over a trustee's first pause.
const RUN: Duration = Duration::from_millis(1200);

thread_local! {
    static VICTIM: RefCell<Option<(World, usize)>> = const { RefCell::new(None) };
}

/// The keys and rows of the first node.
fn rows(world: &World, table: Table) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let scanned = world.disk(world.nodes()[0]).scan(table, &[], &mut |key, row| {
        rows.push((key.to_vec(), row.to_vec()));
        ControlFlow::Continue(())
    });
    scanned.expect("the disk is sound");
    rows
}

/// One group, which holds the escrow of a draw that is never written.
fn entrusted() -> World {
    let mut world = World::found(Plan { nodes: 7, outputs: Purse::outputs(1), ..Plan::default() });
    world.settle();
    let joiner = world.add_client();
    let _purchase = world.redeem(joiner, world.purse(0));
    assert!(world.run_until(PATIENCE, |world| !rows(world, ESCROWS).is_empty()));
    world.crash(joiner);
    world.filter(|envelope| match envelope.message {
        Message::Request { body: Request::Write { .. }, .. } => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world
}

fn start_on(table: Table, row: &[u8]) {
    VICTIM.with_borrow_mut(|victim| {
        victim.take_if(|(_, count)| *count == ROWS_PER_WORLD);
        let (world, count) = victim.get_or_insert_with(|| (entrusted(), 0));
        *count += 1;
        let node = world.nodes()[0];
        world.crash(node);
        let mut disk = world.disk(node);
        disk.put(table, &[u8::MAX; 8], row.to_vec());
        disk.sync().expect("the disk is sound");
        world.restart(node);
        world.run_for(RUN);
        assert_eq!(world.failures(), []);
    });
}

pub fn feed(input: &[u8]) -> bool {
    let [table, row @ ..] = input else { return false };
    let (table, network) = (Table(*table), SAMPLES.network.id());
    match table {
        RECORDS => stored_item(network, row)
            .map(|it| assert_eq!(stored_item(network, &stored_row(network, &it)).ok(), Some(it)))
            .is_ok(),
        LONE => borsh::from_slice::<(PublicKey, Entry)>(row).map(|_| start_on(table, row)).is_ok(),
        ESCROWS => borsh::from_slice::<(Escrow, Shares)>(row).map(|_| start_on(table, row)).is_ok(),
        _ => false,
    }
}

/// A real escrow, a record for each first byte, and a neighbour's entry for each of those.
pub fn examples() -> Vec<Vec<u8>> {
    let (world, victim) = (Scene::play().world, entrusted());
    let lister = victim.peer(victim.nodes()[1]).key;
    let mut examples = vec![(ESCROWS, rows(&victim, ESCROWS).remove(0).1)];
    let kinds = BTreeMap::from_iter(rows(&world, RECORDS).into_iter().map(|it| (it.1[0], it)));
    for (key, row) in kinds.into_values() {
        let version = stored_item(world.network().id(), &row).expect("it is an item").version();
        let entry = Entry { key: borsh::from_slice(&key).expect("it is a key"), version };
        examples.extend([(RECORDS, row), (LONE, encode(&(lister, entry)))]);
    }
    examples.into_iter().map(|(table, row)| [vec![table.0], row].concat()).collect()
}
