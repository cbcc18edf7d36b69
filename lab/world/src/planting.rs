//! History that no node had to be sent.

use thistle_money::NetworkId;
use thistle_node::{RECORDS, stored_row};
use thistle_protocol::Record;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{Store, encode};

/// Puts `record` in a stopped node's store, unchecked and unlogged.
pub fn plant(store: &mut dyn Store, network: NetworkId, record: Record) {
    let key = Key { address: record.address(), kind: Kind::Spend };
    store.put(RECORDS, &encode(&key), stored_row(network, &Item::Spend(record)));
}
