//! Gives back to their groups the spends that this node copied without answering for them.
//!
//! No member reads the log of a node that only copies ahead, and that node hands nothing over. Yet a
//! liar may have shown it alone half of a conflict. A mark has an honest member behind it, but an
//! unmarked spend or a burn is a *stray*. It stays on disk, also after its cell is dropped, until
//! a majority of sealed members have seen it. One of those holds its rival, if that is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::Group;
use thistle_protocol::pace::LARGE_BYTES;
use thistle_protocol::replication::{Entry, Item, Key, Kind, Query, SpendVersion, Version};
use thistle_protocol::{Mark, Record, ShortId, position_of};
use thistle_store::{StoreExt, decode};

use super::adopt;
use super::allowance::{Account, Allowances, signed_spend, units};
use super::costs::{ANSWER_BYTES, ITEM_COST, cut_to_fit};
use crate::Result;
use crate::records::{Records, STRAYS};
use crate::shared::Shared;

/// The most strays that are on offer at once.
pub(super) const MAX_OFFERED: usize = 128;
/// The most rows that one look reads.
const READ_AT_ONCE: usize = 8 * MAX_OFFERED;

/// Ends the row of a burn that this node has witnessed.
const WITNESSED: u8 = 2;

/// A cell may be dropped and copied again, and what comes then must not replace an earlier stray.
fn row(address: &Address, record: &Record) -> Vec<u8> {
    [&address.0.0[..], &ShortId::of(record.tx).0, &[record.rival.is_some().into()]].concat()
}

/// Visits the rows from `from` on, while `visit` returns true.
fn scan(records: &Records, from: &[u8], mut visit: impl FnMut(&[u8], Record) -> bool) -> Result {
    let mut outcome = Ok(true);
    records.store().scan(STRAYS, from, &mut |key, value| {
        outcome = decode(STRAYS, value).map(|record| visit(key, record));
        if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome.map(drop)
}

/// A stray that has been sent to its group.
struct Offer {
    address: Address,
    row: Vec<u8>,
    group: Group,
    takers: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub(crate) struct Strays {
    /// Where the next look starts in the table.
    resume_at: Vec<u8>,
    id: u64,
    offers: Vec<Offer>,
}

impl Strays {
    /// Must follow each change of a spend record, before it is synced.
    pub fn note(shared: &mut Shared, address: &Address, version: SpendVersion) -> Result {
        if (version.is_burnt || !version.is_marked())
            && shared.sealed_group(address).is_none()
            && let Some(record) = shared.records.spend(address)?
            && !record.held.is_settle()
        {
            let record = Record { held: record.held.with_mark(Mark::None), ..record };
            shared.records.store_mut().save(STRAYS, &row(address, &record), &record);
        }
        Ok(())
    }

    /// Must follow when a spend's parents have passed here, and a rival has kept it from its mark. In
    /// the log, that burn looks like the junk that this node relays, and may be put off with it.
    pub fn note_witnessed(shared: &mut Shared, address: &Address) -> Result {
        if let Some(record) = shared.records.spend(address)? {
            let row = [row(address, &record), vec![WITNESSED]].concat();
            shared.records.store_mut().save(STRAYS, &row, &record);
        }
        Ok(())
    }

    /// Whether any has yet to be given back.
    pub fn are_left(records: &Records) -> Result<bool> {
        let mut is_found = false;
        scan(records, &[], |_, _| std::mem::replace(&mut is_found, true))?;
        Ok(is_found)
    }

    /// Offers the next few, in place of any that have not been taken. Those come round again.
    pub fn offer(&mut self, shared: &mut Shared) -> Result {
        let mut rows = Vec::new();
        let (from, mut bytes) = (std::mem::take(&mut self.resume_at), 0);
        let mut outside = 0;
        // Each goes to a whole group, at every tick until it is taken.
        let most_bytes =
            if shared.strain.is_strained(shared.now) { LARGE_BYTES } else { ANSWER_BYTES };
        scan(&shared.records, &from, |row, mut record| {
            cut_to_fit(&mut record);
            if rows.len() == READ_AT_ONCE || outside == MAX_OFFERED || bytes >= most_bytes {
                self.resume_at = row.to_vec();
                return false;
            }
            if row.ends_with(&[WITNESSED]) || !shared.is_member(&record.address()) {
                outside += 1;
                bytes += borsh::object_length(&record).unwrap_or(0);
            }
            rows.push((row.to_vec(), record));
            true
        })?;
        self.offers.clear();
        let mut parcels: BTreeMap<PublicKey, Vec<Record>> = BTreeMap::new();
        for (row, record) in rows {
            let address = record.address();
            let own = shared.records.spend_version(&address)?;
            let is_marked = own.is_some_and(|own| own.tx == record.tx && own.is_marked());
            let is_witnessed = row.ends_with(&[WITNESSED]);
            if is_marked && record.rival.is_none() {
                shared.records.store_mut().delete(STRAYS, &row);
            } else if !is_witnessed && shared.sealed_group(&address).is_some() {
                // From here on it is handed over like any record.
                shared.records.merge_spend(&address, record, None)?;
                shared.records.store_mut().delete(STRAYS, &row);
            } else if is_witnessed || !shared.is_member(&address) {
                let group = shared.roster().group(position_of(&address));
                for seat in group.members() {
                    parcels.entry(seat.key).or_default().push(record.clone());
                }
                self.offers.push(Offer { address, row, group, takers: BTreeSet::new() });
            }
        }
        if !parcels.is_empty() {
            self.id = shared.request_id();
        }
        for (member, records) in parcels {
            shared.query(&member, self.id, Query::Keep(records));
        }
        Ok(())
    }

    /// Takes a member's word that it has seen the strays at `kept`.
    pub fn hear(
        &mut self,
        shared: &mut Shared,
        from: PublicKey,
        id: u64,
        kept: &[Address],
    ) -> Result {
        if id != self.id || self.offers.is_empty() || kept.len() > MAX_OFFERED {
            return Ok(());
        }
        let enough = shared.network.quorum().majority();
        self.offers.retain_mut(|offer| {
            if offer.group.contains(&from) && kept.contains(&offer.address) {
                offer.takers.insert(from);
            }
            let is_back = offer.takers.len() >= enough;
            if is_back {
                shared.records.store_mut().delete(STRAYS, &offer.row);
            }
            !is_back
        });
        let has_more = self.offers.is_empty() && !self.resume_at.is_empty();
        if has_more { self.offer(shared) } else { Ok(()) }
    }
}

/// The member's side: returns the addresses at which it is sealed. There it stores the offered spends of
/// keys that have a record, and as many others as `from` is allowed.
pub(super) fn keep(
    shared: &mut Shared,
    allowances: &mut Allowances,
    from: PublicKey,
    offered: &[Record],
) -> Result<Vec<Address>> {
    let is_known = |shared: &Shared, key: &Key| shared.records.version(key).map(|it| it.is_some());
    // A member offers only burns that it has witnessed.
    let account = |shared: &Shared, Key { address, .. }: &Key| {
        let is_member = shared.roster().group(position_of(address)).contains(&from);
        Account::of(shared, from, address, is_member)
    };
    let (mut kept, mut lacking) = (Vec::new(), Vec::new());
    for record in offered {
        let key = Key { address: record.address(), kind: Kind::Spend };
        if shared.sealed_group(&key.address).is_none() {
            continue;
        }
        kept.push(key.address);
        let version = SpendVersion { mark: Mark::None, ..SpendVersion::of(record) };
        if shared.records.lacks(&Entry { key, version: Version::Spend(version) })?
            && (is_known(shared, &key)? || allowances.have_room(shared, account(shared, &key))?)
        {
            lacking.push((key, Item::Spend(record.clone())));
        }
    }
    shared.pacer.charge(shared.now, lacking.len() * ITEM_COST);
    for (key, item) in adopt::verified(shared, lacking) {
        let Item::Spend(record) = item else { continue };
        if !is_known(shared, &key)? {
            if !allowances.have_room(shared, account(shared, &key))? {
                continue;
            }
            allowances.charge(
                shared,
                account(shared, &key),
                signed_spend(shared, &record)?,
                units(&record),
            )?;
        }
        shared.records.merge_spend(&key.address, record, None)?;
    }
    Ok(kept)
}
