//! Lists settles, and marked and burnt spends, for an auditor.

use std::collections::BTreeSet;

use thistle_crypto::Hash;
use thistle_money::{Address, OneTimeKey};
use thistle_overlay::{Cell, Prefix};
use thistle_protocol::limits::{MAX_FETCHED_SPENDS, MAX_PAGE_ENTRIES};
use thistle_protocol::replication::{Cursor, Entry, Item, Key, Kind};
use thistle_protocol::{News, Reply, Scanned};

use crate::Result;
use crate::shared::Shared;

/// A page ends with the record that passes this size.
const PAGE_BYTES: usize = 32 * 1024;
/// A page of news ends once it has covered so many entries of the log.
const ENTRIES_PER_NEWS: u64 = 8192;
/// A large item counts as one more for each so many bytes.
const BYTES_PER_ITEM: usize = 1024;
/// Finding an item costs more than reading on to the next.
const ITEMS_PER_LOOKUP: usize = 4;

/// The page above `after`, and how many items were read for it.
pub(crate) fn page(
    shared: &Shared,
    prefix: Prefix,
    after: Option<Address>,
    is_brief: bool,
) -> Result<(Reply, usize)> {
    let (mut records, mut bytes, mut read) = (Vec::new(), 0, 0);
    // A spend is the first item at its address, so going on above all the rest misses none.
    let after = after.map(|address| Key { address, kind: Kind::LAST });
    let through = shared.records.walk(prefix.cell(), after, |key, item| {
        read += 1 + borsh::object_length(&item).unwrap_or(0) / BYTES_PER_ITEM;
        if let (Kind::Spend, Item::Spend(record)) = (key.kind, item)
            && let Some(scanned) = Scanned::of(&record, is_brief)
        {
            bytes += borsh::object_length(&scanned).unwrap_or(0);
            records.push(scanned);
        }
        bytes < PAGE_BYTES
    })?;
    let (resume_after, sealed_in) = (through.map(|key| key.address), sealed_in(shared, prefix));
    Ok((Reply::Scanned { records, resume_after, sealed_in }, read))
}

/// Where this node works and what it has marked since `after`, and how many items were read for that.
pub(crate) fn news(
    shared: &mut Shared,
    sealed: Vec<Cell>,
    after: Option<Cursor>,
) -> Result<(Reply, usize)> {
    let (mut read, newest) = (0, shared.records.log_end());
    let mut news = News {
        level: shared.membership.level(),
        sealed,
        records: None,
        copied: Vec::new(),
        end: newest,
        has_more: false,
    };
    if let Some(after) = after.filter(|after| shared.records.keeps(after)) {
        let (mut records, mut copied, mut end) = (Vec::new(), BTreeSet::new(), after);
        // A busy inbox fills the log with notes, and pages of those alone would leave an auditor behind for good.
        while end != newest && end.entries - after.entries < ENTRIES_PER_NEWS {
            let (mut entries, chunks, reached) = shared.records.changed_since(end)?;
            read += (reached.entries - end.entries) as usize;
            entries.retain(|it| it.version.spend().is_some_and(|it| it.is_marked() || it.is_burnt));
            let listed = records.len() + copied.len() + entries.len() + chunks.len();
            if end != after && listed > MAX_PAGE_ENTRIES {
                break;
            }
            for Entry { key, .. } in entries {
                if let Some(record) = shared.records.spend(&key.address)? {
                    read += ITEMS_PER_LOOKUP
                        + borsh::object_length(&record).unwrap_or(0) / BYTES_PER_ITEM;
                    records.extend(Scanned::of(&record, false));
                }
            }
            copied.extend(chunks.iter().map(|chunk| chunk.cell));
            if std::mem::replace(&mut end, reached) == reached {
                break;
            }
        }
        (news.records, news.copied) = (Some(records), Vec::from_iter(copied));
        (news.end, news.has_more) = (end, end != newest);
    }
    Ok((Reply::News(news.into()), read))
}

/// A page of the spends of `keys`, and how many items were read for it.
pub(crate) fn spends(shared: &Shared, keys: &[OneTimeKey]) -> Result<(Reply, usize)> {
    let (mut spends, mut bytes, mut read) = (Vec::new(), 0, 0);
    for key in keys.iter().take(MAX_FETCHED_SPENDS) {
        read += ITEMS_PER_LOOKUP;
        let record = shared.records.spend(&key.address())?;
        let Some(spend) = record.and_then(|record| record.held.compact()) else { break };
        bytes += borsh::object_length(&spend).unwrap_or(0);
        spends.push(spend);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Ok((Reply::Spends(spends), read + bytes / BYTES_PER_ITEM))
}

/// The roster may name a node that is no member, such as one on an empty store.
fn sealed_in(shared: &Shared, prefix: Prefix) -> Option<Hash> {
    let (handover, roster) = (shared.handover.as_ref()?, shared.roster());
    let zone = roster.zone(prefix.first());
    if !zone.prefix.cell().covers(prefix.cell()) || !handover.is_sealed_throughout(prefix.cell()) {
        return None;
    }
    let own = roster.get(&shared.key)?.position;
    let cells = roster.view(prefix.first()).cells(roster.quorum(), prefix.cell());
    let mut named = cells.iter().filter(|(_, group)| group.contains(&own)).peekable();
    let is_member =
        named.peek().is_some() && named.all(|(cell, _)| handover.is_member(cell.first()));
    is_member.then(|| zone.digest())
}
