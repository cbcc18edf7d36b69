//! Answers neighbours that copy from this node.

use thistle_crypto::PublicKey;
use thistle_money::Lock;
use thistle_overlay::{Cell, Peer, Position};
use thistle_protocol::limits::{MAX_CELLS, MAX_LONG_PAGE_ENTRIES, MAX_PAGE_ENTRIES};
use thistle_protocol::replication::{self, Answer, Cursor, Item, Key, Kind, Query};
use thistle_protocol::{Held, Message, Time};

use super::allowance::Allowances;
use super::costs::{ANSWER_BYTES, LISTING_COST, SMALL_QUERY, cut_to_fit};
use super::fair_queue::FairQueue;
use super::feeds::{Feed, Feeds};
use super::strays;
use crate::Result;
use crate::marks::recollection;
use crate::records::{Form, range_digest};
use crate::shared::Shared;

/// A node may list a zone if it lies within this many bits of it. Farther ones have no use for
/// it, and must not be able to list its inboxes.
const LISTING_BITS: u8 = 5;
/// Reading and hashing this much takes about a microsecond, and so does sending it.
const BYTES_READ_PER_UNIT: usize = 96;

#[derive(Default)]
pub(super) struct Server {
    queue: FairQueue<(Peer, u64, Query)>,
    /// This turn's questions for the newest page of the log.
    urgent: Vec<(Peer, u64, Query)>,
    feeds: Feeds,
    /// For the strays that others offer.
    offers: Allowances,
}

impl Server {
    pub fn take(&mut self, shared: &mut Shared, from: Peer, id: u64, query: Query) -> Result {
        // A copy's log has the name of the real store's, which may yet come back with other entries.
        if shared.records.is_provisional {
            return Ok(());
        }
        let Some(asker) = shared.roster().get(&from.key).map(|seat| seat.position) else {
            return Ok(());
        };
        let may_list = |cell: &Cell| may_list(shared, asker, *cell);
        let may_follow = |cells: &[Cell]| cells.len() <= MAX_CELLS && cells.iter().all(may_list);
        let size = match &query {
            Query::Tail { cells, .. } if may_follow(cells) => 0,
            Query::Brief { cells, served, .. }
                if may_follow(cells) && served.len() <= MAX_CELLS =>
            {
                0
            }
            Query::Rest { cells, held, .. }
                if may_follow(cells) && held.tags.len() <= MAX_LONG_PAGE_ENTRIES =>
            {
                0
            }
            Query::Range { cell, .. } | Query::Chunk { cell, .. } if may_list(cell) => {
                MAX_PAGE_ENTRIES
            }
            Query::Fetch(keys) => keys.len(),
            Query::Describe(addresses) => addresses.len(),
            Query::Recall(spends) if spends.len() <= recollection::MAX_ASKED => spends.len(),
            Query::Keep(records) if records.len() <= strays::MAX_OFFERED => MAX_PAGE_ENTRIES,
            Query::Tail { .. }
            | Query::Brief { .. }
            | Query::Rest { .. }
            | Query::Range { .. }
            | Query::Chunk { .. }
            | Query::Keep(_)
            | Query::Recall(_) => {
                return Ok(());
            }
        };
        if matches!(
            query,
            Query::Tail { is_urgent: true, .. } | Query::Brief { is_urgent: true, .. }
        ) {
            self.urgent.push((from, id, query));
            return Ok(());
        } else if size <= SMALL_QUERY {
            return self.answer(shared, from, id, query).map(drop);
        }
        if size <= MAX_PAGE_ENTRIES {
            self.queue.push(from.key, (from, id, query));
        }
        Ok(())
    }

    pub fn answer_urgent(&mut self, shared: &mut Shared) -> Result {
        let mut urgent = std::mem::take(&mut self.urgent).into_iter();
        urgent.try_for_each(|(from, id, query)| self.answer(shared, from, id, query).map(drop))
    }

    pub fn feed_due(&mut self, shared: &mut Shared) -> Result {
        let mut due = self.feeds.take_due(shared.now, &shared.config).into_iter();
        due.try_for_each(|feed| self.feed(shared, feed))
    }

    pub fn feed_along(&mut self, shared: &mut Shared, reader: &PublicKey) -> Result<bool> {
        let rider = self.feeds.take_rider(shared.now, &shared.config, reader);
        rider.map_or(Ok(false), |feed| self.feed(shared, feed).map(|()| true))
    }

    fn feed(&mut self, shared: &mut Shared, feed: Feed) -> Result {
        let form = match feed.served.is_empty() {
            true => Form::Whole,
            false => Form::Brief { served: &feed.served, salt: feed.salt },
        };
        let page = shared.records.tail(Some(feed.after), &feed.cells, false, form)?;
        let end = last_page_end(&page);
        shared.outbox.send_quietly(feed.to, message(shared, feed.id, page));
        if let Some(next) = end.and_then(|end| feed.next(shared.now, end)) {
            self.feeds.insert(&shared.config, next);
        }
        Ok(())
    }

    /// Returns what that cost.
    fn answer(&mut self, shared: &mut Shared, to: Peer, id: u64, query: Query) -> Result<usize> {
        let (body, cost) = answer(shared, &mut self.offers, to.key, &query)?;
        // A question from the queue always finds the pacer free.
        shared.pacer.charge_unpaced(shared.now, cost);
        let poll = match query {
            Query::Tail { cells, wants_feed, .. } => Some((cells, wants_feed, Default::default())),
            Query::Brief { cells, wants_feed, served, salt, .. } => {
                Some((cells, wants_feed, (served, salt)))
            }
            _ => None,
        };
        if let Some((cells, wants_feed, tags)) = poll {
            self.feeds.remove(&shared.config, &to.key);
            if let Some(end) = last_page_end(&body).filter(|_| wants_feed) {
                self.feeds.insert(&shared.config, Feed::new(shared.now, to, id, end, cells, tags));
            }
        }
        shared.outbox.send(to, message(shared, id, body));
        Ok(cost)
    }

    /// Answers the next bulk question, and returns whether there was one.
    pub fn answer_next(&mut self, shared: &mut Shared) -> Result<bool> {
        let Some((from, id, query)) = self.queue.pop() else { return Ok(false) };
        let cost = self.answer(shared, from, id, query)?;
        self.queue.charge(&from.key, cost);
        Ok(true)
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        let bulk = (!self.queue.is_empty()).then(|| shared.pacer.free_at());
        bulk.into_iter().chain(self.feeds.next_deadline()).min()
    }
}

fn may_list(shared: &Shared, asker: Position, cell: Cell) -> bool {
    let near = shared.roster().zone_prefix(cell.first()).widened(LISTING_BITS);
    near.contains(asker) && near.cell().covers(cell)
}

/// Where a page ends, if its reader has no reason to ask for the next at once.
fn last_page_end(page: &Answer) -> Option<Cursor> {
    match page {
        Answer::Tail { end, more: false, .. } | Answer::Brief { end, more: false, .. } => {
            Some(*end)
        }
        _ => None,
    }
}

fn answer(
    shared: &mut Shared,
    offers: &mut Allowances,
    asker: PublicKey,
    query: &Query,
) -> Result<(Answer, usize)> {
    Ok(match *query {
        Query::Tail { after, ref cells, is_urgent, .. } => {
            (shared.records.tail(after, cells, is_urgent, Form::Whole)?, 0)
        }
        Query::Brief { after, ref cells, is_urgent, ref served, salt, .. } => {
            (shared.records.tail(Some(after), cells, is_urgent, Form::Brief { served, salt })?, 0)
        }
        Query::Rest { after, until, ref cells, ref held, salt } => {
            (shared.records.tail(Some(after), cells, false, Form::Rest { until, held, salt })?, 0)
        }
        Query::Range { cell, after, until, digest: theirs } => {
            let (mut entries, through) =
                shared.records.list(cell, after, until, MAX_PAGE_ENTRIES + 1)?;
            let cost = entries.len() * LISTING_COST + 1;
            let inside =
                entries.partition_point(|entry| until.is_none_or(|until| entry.key <= until));
            if range_digest(&entries[..inside]) == theirs {
                entries.drain(..inside);
            }
            (Answer::Range { entries, through }, cost)
        }
        Query::Chunk { cell, after, wants_items } => {
            let (chunk, items) = shared.records.chunk(cell, after)?;
            let cost = 1 + items.len() / BYTES_READ_PER_UNIT * (1 + usize::from(wants_items));
            (Answer::Chunk { chunk, items: wants_items.then_some(items) }, cost)
        }
        Query::Fetch(ref keys) => (fetch(shared, keys)?, 4 * keys.len()),
        Query::Describe(ref addresses) => {
            shared.records.look_ahead(addresses.iter().map(|(address, _)| *address))?;
            let versions = addresses.iter().map(|(at, tx)| shared.records.version_of(at, *tx));
            (Answer::Versions(versions.collect::<Result<_>>()?), 2 * addresses.len())
        }
        Query::Recall(ref asked) => {
            let (since, spends) = recollection::recall(shared, asked)?;
            (Answer::Recalled { since, spends }, recollection::COST * asked.len())
        }
        Query::Keep(ref records) => {
            (Answer::Kept(strays::keep(shared, offers, asker, records)?), 2 * records.len())
        }
    })
}

fn message(shared: &Shared, id: u64, body: Answer) -> Message {
    let (log, drops) = (shared.records.log_end().log, shared.records.drops());
    Message::Replication(replication::Message::Answer { id, log, drops, body })
}

fn fetch(shared: &Shared, keys: &[Key]) -> Result<Answer> {
    let (mut items, mut bytes) = (Vec::new(), 0);
    for key in keys {
        let mut item = match key.kind {
            Kind::Marked(tx) => shared.records.spend_of(&key.address, tx)?.map(Item::Spend),
            _ => shared.records.get(key)?,
        };
        if item.is_none() && key.kind == Kind::Slot {
            item = shared.records.get(&Key { kind: Kind::Spend, ..*key })?;
        }
        // The asker has the mark from the log. With the witness it does not depend on others' words,
        // which it is sure to get once the settle is marked.
        if let Some(Item::Spend(record)) = &mut item
            && !record.held.is_settle()
            && !shared
                .records
                .is_marked(&Lock { key: record.held.key(), tx: record.tx }.address())?
            && let Some(spend) = shared.records.witness_of(record)?
        {
            record.held = Held::Whole(spend);
        }
        if let Some(Item::Spend(record)) = &mut item {
            cut_to_fit(record);
        }
        bytes += borsh::object_length(&item).unwrap_or(0);
        items.push(item);
        if bytes >= ANSWER_BYTES {
            break;
        }
    }
    Ok(Answer::Items(items))
}
