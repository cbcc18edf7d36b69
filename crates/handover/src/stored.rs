//! Handover's rows in the store. Those of releases up to 0.2.0 are read until they are first replaced.

use std::sync::Arc;

use borsh::BorshDeserialize;
use thistle_crypto::{PublicKey, Signature};
use thistle_overlay::{Cell, ListedView, Position, Stage};
use thistle_protocol::handover::Farewell;
use thistle_store::{Store, StoreError, StoreExt, Table};

use crate::scopes::Scopes;
use crate::territory::{Duties, Duty, Say};

const TABLE: Table = Table(16);
const DUTIES: &[u8] = b"duties";
const FAREWELLS: &[u8] = b"kept";
const SCOPES: &[u8] = b"scopes";
const LISTED_DUTIES: &[u8] = b"territory";
const LISTED_FAREWELLS: &[u8] = b"farewells";

#[derive(BorshDeserialize)]
struct ListedDuty {
    view: ListedView,
    owed: Vec<ListedView>,
    has_base: bool,
    is_custodian: bool,
    is_released: bool,
    parted_as: Option<Stage>,
}

impl From<ListedDuty> for Duty {
    fn from(old: ListedDuty) -> Self {
        let ListedDuty { view, owed, has_base, is_custodian, is_released, parted_as } = old;
        let (view, owed) = (Arc::new(view.into()), owed.into_iter().map(|it| Arc::new(it.into())));
        let (owed, say) = (owed.collect(), Say::Spoken);
        Self { view, owed, has_base, is_custodian, is_released, parted_as, say }
    }
}

#[derive(BorshDeserialize)]
struct ListedFarewell {
    key: PublicKey,
    since: Stage,
    left: Stage,
    released: Vec<(ListedView, Vec<Cell>)>,
    signature: Signature,
}

/// The signature no longer fits, so it counts for its keeper and convinces nobody else.
impl From<ListedFarewell> for Farewell {
    fn from(ListedFarewell { key, since, left, released, signature }: ListedFarewell) -> Self {
        let released = released.into_iter().map(|(view, cells)| (view.into(), cells)).collect();
        Self { key, since, left, released, signature }
    }
}

/// The list under `key`, or else the one of `Old` under `old_key`.
fn load<K: BorshDeserialize, Old: BorshDeserialize, New: BorshDeserialize + From<Old>>(
    store: &dyn Store,
    [key, old_key]: [&[u8]; 2],
) -> Result<Vec<(K, New)>, StoreError> {
    if let Some(list) = store.load(TABLE, key)? {
        return Ok(list);
    }
    let old: Vec<(K, Old)> = store.load(TABLE, old_key)?.unwrap_or_default();
    Ok(old.into_iter().map(|(key, old)| (key, old.into())).collect())
}

pub(crate) fn duties(store: &dyn Store) -> Result<Duties, StoreError> {
    load::<_, ListedDuty, _>(store, [DUTIES, LISTED_DUTIES])
}

pub(crate) fn scopes(store: &dyn Store) -> Result<Scopes, StoreError> {
    Ok(store.load(TABLE, SCOPES)?.unwrap_or_default())
}

pub(crate) fn save_scopes(store: &mut dyn Store, scopes: &Scopes) {
    store.save(TABLE, SCOPES, scopes);
}

pub(crate) fn farewells(store: &dyn Store) -> Result<Vec<(Position, Farewell)>, StoreError> {
    load::<_, ListedFarewell, _>(store, [FAREWELLS, LISTED_FAREWELLS])
}

/// An older release must fail to decode the old row. Without it, it would take this node for one that never voted.
pub(crate) fn save_duties(store: &mut dyn Store, duties: &Duties) {
    store.save(TABLE, DUTIES, duties);
    store.put(TABLE, LISTED_DUTIES, Vec::new());
}

pub(crate) fn forget_duties(store: &mut dyn Store) {
    save_duties(store, &Duties::new());
    store.delete(TABLE, SCOPES);
}

pub(crate) fn save_farewells(store: &mut dyn Store, kept: &[(Position, Farewell)]) {
    store.save(TABLE, FAREWELLS, kept);
    store.delete(TABLE, LISTED_FAREWELLS);
}
