//! Telling which network a store is from.

use std::ops::ControlFlow;

use thistle_money::NetworkId;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{Store, decode};

use super::{ITEMS, row};
use crate::Result;

/// Whether the store's first spend was signed for another network.
pub fn holds_foreign_spends(store: &dyn Store, network: NetworkId) -> Result<bool> {
    let mut first = None;
    store.scan(ITEMS, &[], &mut |key, value| {
        if !decode::<Key>(ITEMS, key).is_ok_and(|key| key.kind == Kind::Spend) {
            return ControlFlow::Continue(());
        }
        first = Some(row::read(network, value));
        ControlFlow::Break(())
    })?;
    let Some(Item::Spend(record)) = first.transpose()? else { return Ok(false) };
    Ok(!record.held.compact().signed(network).verify(network, &record.held.key()))
}
