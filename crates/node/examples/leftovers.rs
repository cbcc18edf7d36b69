//! Prints what a stopped node's store holds, in bytes of keys and values for each spend. The last
//! column is what each kind takes in a tree of its own, with its index and its filter.
//!
//!     cargo run -p thistle-node --example leftovers NODE/store

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::ops::ControlFlow;

use thistle_crypto::Hash;
use thistle_money::NetworkId;
use thistle_protocol::replication::Item;
use thistle_store::{DiskStore, Store, Table};

const ITEMS: Table = Table(1);
const CLEARED: Table = Table(3);

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn rows(store: &DiskStore, table: Table) -> Result<Rows, Box<dyn Error>> {
    let mut rows = Vec::new();
    store.scan(table, &[], &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

fn kind(item: &Item) -> &'static str {
    match item {
        Item::Spend(record) => match record.held.transaction() {
            Some(it) if it.inputs.len() + it.outputs().len() == 2 => "spends: one to one",
            Some(_) => "spends: other first inputs",
            None => "spends: further inputs",
        },
        Item::Slot(slot) if slot.accepted.is_none() => "slots: promises",
        Item::Slot(_) => "slots: pages and ids",
        Item::Note(_) => "notes",
        Item::Clearance(_) => "clearances",
        Item::Admission(_) => "admissions",
        Item::Word(_) => "words",
    }
}

fn bytes_in_a_tree(rows: Rows) -> Result<u64, Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    DiskStore::open(folder.path())?.import(ITEMS, rows.into_iter())?;
    let files = fs::read_dir(folder.path().join("tree/tables"))?;
    files.map(|file| Ok(file?.metadata()?.len())).sum()
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("name a node's store")?;
    if !DiskStore::exists(path.as_ref())? {
        return Err("there is no store".into());
    }
    let store = DiskStore::open(path)?;
    let mut kinds = BTreeMap::from([("marks of cleared notes", rows(&store, CLEARED)?)]);
    for row in rows(&store, ITEMS)? {
        // The network only goes into transactions' ids, which are not looked at.
        let item = thistle_node::stored_item(NetworkId(Hash::default()), &row.1)?;
        kinds.entry(kind(&item)).or_default().push(row);
    }
    let spends = kinds.iter().filter(|(name, _)| name.starts_with("spends"));
    let spends = spends.map(|(_, rows)| rows.len()).sum::<usize>() as f64;
    let (mut all, mut all_in_trees) = (0.0, 0.0);
    for (name, rows) in kinds.into_iter().filter(|(_, rows)| !rows.is_empty()) {
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let (count, share) = (rows.len(), bytes as f64 / spends);
        let in_tree = bytes_in_a_tree(rows)? as f64 / spends;
        println!("{name:28} {count:8} rows of {:5} {share:7.1} {in_tree:7.1}", bytes / count);
        (all, all_in_trees) = (all + share, all_in_trees + in_tree);
    }
    println!("{:28} {spends:8} spends {all:14.1} {all_in_trees:7.1}", "in all");
    Ok(())
}
