//! Telling which node and network a store is from.

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_store::{Store, StoreError, StoreExt};

use super::META;
use super::migrate::{is_unnamed_store_foreign, take_format};
use crate::Result;

/// Makes `store` this node's for good, or refuses it if it is another's. Nothing else may read it first.
/// Returns whether it had been claimed before.
pub(crate) fn claim(store: &mut dyn Store, network: NetworkId, secret: &SecretKey) -> Result<bool> {
    take_format(store)?;
    let owner = (network, secret.public());
    if let Some(named) = store.load(META, b"owner")? {
        return if owner == named { Ok(true) } else { Err(StoreError::Foreign) };
    }
    if is_unnamed_store_foreign(store, network, secret)? {
        return Err(StoreError::Foreign);
    }
    store.save(META, b"owner", &owner);
    Ok(false)
}

/// Whether `store` is plainly not that of the node with `key`, for a caller that knows no network.
pub fn is_anothers(store: &dyn Store, key: PublicKey) -> Result<bool> {
    match store.load::<(NetworkId, PublicKey)>(META, b"owner")? {
        Some((_, owner)) => Ok(owner != key),
        None => thistle_membership::lacks_seat(store, key),
    }
}
