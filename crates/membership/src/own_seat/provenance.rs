//! What a store's life shows of where it comes from.

use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_overlay::{Position, Stage};
use thistle_store::{Store, StoreError};

use crate::own_seat::life::Record;
use crate::roster::fact::Fact;
use crate::tables;

/// The name of a founder's first life.
pub(crate) fn founding_life(network: NetworkId, secret: &SecretKey) -> u64 {
    Position::of(&secret.derive("thistle/founding-life", &network)).0
}

/// Whether a node has ever been started on `store`.
pub fn has_run(store: &dyn Store) -> Result<bool, StoreError> {
    Ok(Record::load(store)?.is_some_and(|record| record.has_run))
}

/// Whether the life in `store` is that of the node with `secret`, if the store shows that. A
/// founder's first life has its name from the key and the network, and every later incarnation is
/// partly random. A store that has had no incarnation shows nothing, and has never voted.
pub fn is_own_life(
    store: &dyn Store,
    network: NetworkId,
    secret: &SecretKey,
) -> Result<Option<bool>, StoreError> {
    let Some(record) = Record::load(store)? else { return Ok(None) };
    if record.since == Some(Stage::FOUNDER) {
        return Ok(Some(record.id == founding_life(network, secret)));
    }
    let (Some(held), key) = (record.held, secret.public()) else { return Ok(None) };
    let mut is_own = None;
    tables::for_each(store, tables::FACTS, |Fact { seat, .. }| {
        if seat.stage.entered() == held {
            is_own = is_own.max(Some(seat.key == key));
        }
    })?;
    Ok(is_own)
}

/// Whether `store` has had an incarnation in a network in which `key` has no seat.
pub fn lacks_seat(store: &dyn Store, key: PublicKey) -> Result<bool, StoreError> {
    let mut is_lacking = Record::load(store)?.is_some_and(|record| record.held.is_some());
    tables::for_each(store, tables::FACTS, |Fact { seat, .. }| is_lacking &= seat.key != key)?;
    Ok(is_lacking)
}
