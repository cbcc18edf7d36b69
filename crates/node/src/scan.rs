//! Lists marked and burnt spends for an auditor.

use thistle_money::Address;
use thistle_overlay::Prefix;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::{Reply, Scanned};

use crate::Result;
use crate::shared::Shared;

/// A page ends with the record that passes this size.
const PAGE_BYTES: usize = 32 * 1024;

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
        read += 1;
        if let (Kind::Spend, Item::Spend(record)) = (key.kind, item)
            && (record.is_marked() || record.rival.is_some())
        {
            let scanned = Scanned {
                key: record.held.key(),
                mark: record.held.mark(),
                is_burnt: record.rival.is_some(),
                spend: (record.is_marked() && !is_brief).then(|| record.held.compact()),
            };
            bytes += borsh::object_length(&scanned).unwrap_or(0);
            records.push(scanned);
        }
        bytes < PAGE_BYTES
    })?;
    let handover = shared.handover.as_ref();
    let is_sealed = handover.is_some_and(|handover| handover.is_sealed_throughout(prefix.cell()));
    Ok((Reply::Scanned { records, resume_after: through.map(|key| key.address), is_sealed }, read))
}
