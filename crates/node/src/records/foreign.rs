//! Telling which node and network a store is from.

use std::ops::ControlFlow;

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{Store, StoreError, StoreExt, decode};

use super::{ITEMS, META, row, take_format};
use crate::Result;

/// Makes `store` this node's for good, or refuses it if it is another's. Nothing else may read it first.
pub(crate) fn claim(store: &mut dyn Store, network: NetworkId, secret: &SecretKey) -> Result {
    take_format(store)?;
    let owner = (network, secret.public());
    if let Some(named) = store.load(META, b"owner")? {
        return if owner == named { Ok(()) } else { Err(StoreError::Foreign) };
    }
    // It is empty, or from a release before 0.4.0.
    if thistle_membership::is_own_life(store, network, secret)? == Some(false)
        || holds_foreign_spends(store, network)?
    {
        return Err(StoreError::Foreign);
    }
    store.save(META, b"owner", &owner);
    Ok(())
}

/// Whether `store` is plainly not that of the node with `key`, for a caller that knows no network.
pub fn is_anothers(store: &dyn Store, key: PublicKey) -> Result<bool> {
    match store.load::<(NetworkId, PublicKey)>(META, b"owner")? {
        Some((_, owner)) => Ok(owner != key),
        None => thistle_membership::lacks_seat(store, key),
    }
}

/// Whether the store's first spend was signed for another network.
pub fn holds_foreign_spends(store: &dyn Store, network: NetworkId) -> Result<bool> {
    let mut first = None;
    store.scan(ITEMS, &[], &mut |key, value| {
        if !decode::<Key>(ITEMS, key).is_ok_and(|key| key.kind == Kind::Spend) {
            return ControlFlow::Continue(());
        }
        let signed =
            |item| if let Item::Spend(record) = item { record.held.compact() } else { None };
        first = row::read(network, value).map(signed).transpose();
        if first.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(first.transpose()?.is_some_and(|spend| !spend.signed(network).verify(network, &spend.key())))
}
