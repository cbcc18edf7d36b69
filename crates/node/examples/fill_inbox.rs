//! Puts so many made-up notes into one inbox of a stopped node's young store. Posting a million would take
//! days of tolls.
//!
//!     cargo run --release -p thistle-node --example fill_inbox NODE/store 1000000

use std::error::Error;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{Hash, hash};
use thistle_money::{Address, NOTE_BYTES, NetworkId, Note};
use thistle_node::{RECORDS, stored_row};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{DiskStore, Table, encode};

const INBOX_SIZES: Table = Table(4);

fn note(number: u32) -> Note {
    let mut note = Note([0; NOTE_BYTES]);
    ChaCha8Rng::seed_from_u64(number.into()).fill_bytes(&mut note.0);
    note
}

fn main() -> Result<(), Box<dyn Error>> {
    let [path, count] = [1, 2].map(|index| std::env::args().nth(index));
    let (path, count) = path.zip(count).ok_or("name a node's store, and a number of notes")?;
    if !DiskStore::exists(path.as_ref())? {
        return Err("there is no store".into());
    }
    let (count, address): (u32, _) = (count.parse()?, Address(hash("inbox", &0)));
    let mut ids = Vec::from_iter((0..count).map(|number| (NoteId::of(&note(number)), number)));
    ids.sort_unstable();
    let rows = ids.into_iter().map(|(id, number)| {
        // A note's row is the same in every network.
        let row = stored_row(NetworkId(Hash::default()), &Item::Note(Box::new(note(number))));
        (encode(&Key { address, kind: Kind::Note(id) }), row)
    });
    let mut store = DiskStore::open(path)?;
    store.import(RECORDS, rows)?;
    Ok(store.import(INBOX_SIZES, [(address.0.0.to_vec(), encode(&count))].into_iter())?)
}
