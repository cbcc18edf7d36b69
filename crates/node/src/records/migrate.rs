//! All that reads what releases 0.1.0 to 0.4.0 stored in a node's own tables.

use std::ops::ControlFlow;

use thistle_crypto::SecretKey;
use thistle_money::{Address, NetworkId};
use thistle_overlay::{ListedView, View};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_store::{Store, StoreError, StoreExt, decode};

use super::{CLEARED, DOUBTS, ITEMS, META, PAST_VIEWS, Records, encode, row, unbacked_bytes};
use crate::Result;

/// The layout of all of a node's tables.
const FORMAT: u32 = 5;
/// Present once the totals include clearances. Releases up to 0.2.0 left them out.
pub(super) const CLEARANCES_COUNTED: &[u8] = b"clearances-counted";
/// Where releases up to 0.2.0 kept the past views.
const LISTED_VIEWS: &[u8] = &[];

/// Whether release 0.4.0 or an earlier one can still open the store.
pub fn is_of_earlier_release(store: &dyn Store) -> Result<bool> {
    Ok(matches!(store.load::<u32>(META, b"format")?, Some(1..=4)))
}

/// Brings a store to this release's format, which earlier ones refuse. It precedes every other write.
pub(super) fn take_format(store: &mut dyn Store) -> Result {
    match store.load::<u32>(META, b"format")? {
        Some(FORMAT) => return Ok(()),
        Some(1) => name_doubts_by_spend(store)?,
        // The rows of formats 2 to 4 are read as they are.
        None | Some(2..=4) => {}
        Some(found) => return Err(StoreError::Format { found, supported: FORMAT }),
    }
    store.save(META, b"format", &FORMAT);
    Ok(())
}

/// In format 1 a doubt was named by its speaker and its address. Now its transaction follows, of
/// which the doubt itself begins with the id.
fn name_doubts_by_spend(store: &mut dyn Store) -> Result {
    let mut rows = Vec::new();
    store.scan(DOUBTS, &[], &mut |name, doubt| {
        rows.push((name.to_vec(), doubt.to_vec()));
        ControlFlow::Continue(())
    })?;
    for (mut name, doubt) in rows {
        store.delete(DOUBTS, &name);
        name.extend(doubt.iter().take(size_of::<thistle_protocol::ShortId>()));
        store.put(DOUBTS, &name, doubt);
    }
    Ok(())
}

/// Releases before 0.4.0 named no owner in a store, so its contents must tell.
pub(super) fn is_unnamed_store_foreign(
    store: &dyn Store,
    network: NetworkId,
    secret: &SecretKey,
) -> Result<bool> {
    Ok(thistle_membership::is_own_life(store, network, secret)? == Some(false)
        || holds_foreign_spends(store, network)?)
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

/// The past views of a release up to 0.2.0, which count until they are first replaced.
pub(crate) fn listed_views(store: &dyn Store) -> Result<Vec<View>> {
    let listed: Vec<ListedView> = store.load(PAST_VIEWS, LISTED_VIEWS)?.unwrap_or_default();
    Ok(listed.into_iter().map(View::from).collect())
}

pub(crate) fn drop_listed_views(store: &mut dyn Store) {
    store.delete(PAST_VIEWS, LISTED_VIEWS);
}

impl Records {
    /// Adds an older store's clearances to its totals, once. It visits only the cleared inboxes.
    pub(super) fn count_old_clearances(&mut self) -> Result {
        if self.store.get(META, CLEARANCES_COUNTED)?.is_some() {
            return Ok(());
        }
        let mut from = Vec::new();
        while let Some(inbox) = self.first_cleared_inbox(&from)? {
            let first = Key { address: inbox, kind: Kind::Clearance(NoteId([0; 16])) };
            let mut bytes: Result<u64> = Ok(0);
            self.store.scan(ITEMS, &encode(&first), &mut |key, value| {
                if !key.starts_with(&inbox.0.0) {
                    return ControlFlow::Break(());
                }
                bytes = bytes
                    .clone()
                    .and_then(|sum| Ok(sum + unbacked_bytes(&row::read(self.network, value)?)));
                ControlFlow::Continue(())
            })?;
            self.totals.unbacked_bytes += bytes?;
            from = [&inbox.0.0[..], &[u8::MAX]].concat();
        }
        self.store.put(META, CLEARANCES_COUNTED, Vec::new());
        self.store.save(META, b"totals", &self.totals);
        Ok(())
    }

    fn first_cleared_inbox(&self, from: &[u8]) -> Result<Option<Address>> {
        let mut found = None;
        self.store.scan(CLEARED, from, &mut |key, _| {
            found = Some(decode::<Key>(CLEARED, key));
            ControlFlow::Break(())
        })?;
        Ok(found.transpose()?.map(|key| key.address))
    }
}
