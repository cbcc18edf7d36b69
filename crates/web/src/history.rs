//! The history, newest first. A browser's wallet has no invoices, so it needs no books beside its entries.

use serde_json::{Value, json};
use thistle_teller::Search;
use thistle_teller::failure::Failure;
use thistle_teller::limits::page_limit;
use thistle_wallet::{Entry, Kind, Wallet};

/// The most entries that one call looks at, so that no search holds up a payment.
const MOST_SEARCHED: usize = 500;

/// Up to `limit` entries between the two numbers that match `search`.
pub fn page(
    wallet: &Wallet,
    (after, before): (u64, Option<u64>),
    limit: Option<usize>,
    search: &str,
) -> Result<Value, Failure> {
    let (limit, search) = (page_limit(limit)?, Search::in_wallet(search, wallet)?);
    let newest = before.unwrap_or(u64::MAX).saturating_sub(1).min(wallet.last_sequence());
    let count = if search.is_empty() { limit } else { MOST_SEARCHED };
    let count = newest.saturating_sub(after).min(count as u64);
    let (mut events, mut next) = (Vec::new(), None);
    for entry in wallet.history(newest - count, count as usize)?.into_iter().rev() {
        if events.len() == limit {
            break;
        }
        next = (entry.sequence > after + 1).then_some(entry.sequence);
        events.extend(describe_if_found(entry, &search));
    }
    Ok(json!({ "events": events, "next": next }))
}

fn describe_if_found(entry: Entry, search: &Search) -> Option<Value> {
    let Entry { unix_ms, kind, amount, key, memo, .. } = entry;
    let (kind, transaction, to, id) = match kind {
        Kind::Received { .. } => ("received", None, None, None),
        Kind::Sent { transaction, to, id } => ("sent", Some(transaction.to_string()), to, id),
        Kind::Lost => ("lost", None, None, None),
    };
    let codes = [Some(key.to_string()), to.map(|it| it.to_string()), transaction];
    search.finds(amount, &memo, id.as_deref(), codes.into_iter().flatten()).then(|| {
        json!({ "type": kind, "unix_ms": unix_ms, "amount": amount, "key": key, "memo": memo, "to": to, "payment_id": id })
    })
}
