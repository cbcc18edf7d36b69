//! From a head to its entries: in order, many pages at a time, and in bounded memory.

use std::collections::VecDeque;

use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::yield_now;

use crate::Error;
use crate::format::{self, Entry, Head, Item, MAX_PAGE_BYTES, Mark, Name, Page};
use crate::run::Run;

/// How far ahead of the fold pages are fetched. With the depth of the links, this bounds the memory.
const LOOK_AHEAD: usize = 256;
/// Each fold is a write to the owner's disk, so it gets about this much at a time.
const FOLD_BYTES: usize = 256 * 1024;

/// The part of a head that is not known to be decided.
pub(crate) struct Open {
    pub first: u64,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Page,
    Piece,
}

/// What is left to fold. A fetched page gives way to its parts.
enum Part {
    /// With its size at most.
    Wanted(Kind, Name, usize),
    Asked(u64),
    Piece(Vec<u8>),
    /// Only the first may be in pieces, which are then the parts before this one.
    Items(Vec<Item>),
}

/// The head does not have what the copy had folded.
struct Diverged;

/// The parts of `page` that lie after `from`.
fn parts(page: Page, from: Mark) -> Result<Vec<Part>, Diverged> {
    let known = from.entries.checked_sub(page.start.entries).map(|known| known as usize);
    if let Some(known) = known
        && page.start.after(page.items.get(..known).ok_or(Diverged)?) != from
    {
        return Err(Diverged);
    }
    let links = page.links.iter().filter(|link| link.end > from.entries);
    let mut parts =
        Vec::from_iter(links.map(|link| Part::Wanted(Kind::Page, link.name, link.bytes as usize)));
    for item in page.items.into_iter().skip(known.unwrap_or(0)) {
        if let Item::Pieces(names) = &item {
            parts.extend(names.iter().map(|name| Part::Wanted(Kind::Piece, *name, MAX_PAGE_BYTES)));
        }
        match parts.last_mut() {
            Some(Part::Items(items)) => items.push(item),
            _ => parts.push(Part::Items(vec![item])),
        }
    }
    Ok(parts)
}

/// Entries as they come, on their way to the fold.
struct Sink {
    decided: u64,
    /// All that has not been folded.
    rest: Open,
    bytes: usize,
    pieces: Vec<u8>,
}

impl Sink {
    fn take(&mut self, run: &Run<'_>, items: Vec<Item>) -> Result<(), Error> {
        for item in items {
            self.bytes += item.encoded_bytes() + self.pieces.len();
            self.rest.entries.push(Entry { item, joined: std::mem::take(&mut self.pieces) });
        }
        if self.bytes >= FOLD_BYTES { self.flush(run) } else { Ok(()) }
    }

    fn flush(&mut self, run: &Run<'_>) -> Result<(), Error> {
        let Open { first, entries } = &mut self.rest;
        let count = self.decided.saturating_sub(*first).min(entries.len() as u64);
        if count > 0 {
            run.fold(*first, entries.drain(..count as usize))?;
        }
        (*first, self.bytes) = (*first + count, 0);
        Ok(())
    }
}

impl Run<'_> {
    /// Folds the decided entries of `head`, and gives the rest. `asked_at` is how far the copy had
    /// folded when it asked for the head. `None` means that the copy has since folded a later head.
    pub async fn catch_up(&self, head: &Head, asked_at: Mark) -> Result<Option<Open>, Error> {
        let failures = self.failed_catch_ups.get();
        let _alone = self.catching_up.acquire().await;
        // Each would wait in turn for the same missing page.
        if failures != self.failed_catch_ups.get() {
            return Err(Error::Unavailable);
        }
        let from = self.folded();
        self.shared.heard_entries.update(|it| it.max(head.decided));
        self.behind_since.set(Some(self.client().now()));
        let walked = self.walk(head, from).await;
        self.behind_since.set(None);
        self.failed_catch_ups.set(failures + u64::from(walked.is_err()));
        match walked? {
            Ok(open) => Ok(Some(open)),
            Err(Diverged) if from == asked_at || head.decided >= from.entries => {
                Err(Error::Contradicted)
            }
            Err(Diverged) => Ok(None),
        }
    }

    async fn walk(&self, head: &Head, from: Mark) -> Result<Result<Open, Diverged>, Error> {
        let Ok(mut left) = parts(head.tail.clone(), from).map(VecDeque::from) else {
            return Ok(Err(Diverged));
        };
        let rest = Open { first: from.entries, entries: Vec::new() };
        let mut sink = Sink { decided: head.decided, rest, bytes: 0, pieces: Vec::new() };
        let (client, mut fetches, mut asked) = (&self.client(), FuturesUnordered::new(), 0);
        loop {
            while let Some(part) =
                left.pop_front_if(|it| matches!(it, Part::Piece(_) | Part::Items(_)))
            {
                match part {
                    Part::Piece(piece) => sink.pieces.extend(piece),
                    Part::Items(items) => sink.take(self, items)?,
                    Part::Wanted(..) | Part::Asked(_) => {}
                }
            }
            // A page's links push later parts out of sight, and those still take memory.
            let beyond = left.iter().skip(LOOK_AHEAD).filter(|it| !matches!(it, Part::Wanted(..)));
            let sight = LOOK_AHEAD.saturating_sub(beyond.count()).max(LOOK_AHEAD / 2);
            for part in left.iter_mut().take(sight) {
                let Part::Wanted(kind, name, bytes) = *part else { continue };
                let keys = &self.keys;
                let Some(fetch) = self.fetcher.try_fetch(client, keys, name, bytes) else { break };
                asked += 1;
                *part = Part::Asked(asked);
                fetches.push(async move { (asked, kind, fetch.await) });
            }
            let Some((number, kind, plain)) = fetches.next().await else {
                sink.flush(self)?;
                return Ok(Ok(sink.rest));
            };
            // What has come in order is kept, so that the next try begins at the missing page.
            let plain = plain.or_else(|error| sink.flush(self).and(Err(error)))?;
            let fetched = match kind {
                Kind::Piece => Ok(vec![Part::Piece(format::decode(&plain)?)]),
                Kind::Page => parts(format::decode(&plain)?, from),
            };
            let Ok(fetched) = fetched else { return Ok(Err(Diverged)) };
            let index = left.iter().position(|it| matches!(it, Part::Asked(it) if *it == number));
            let index = index.expect("a part keeps its place while it is fetched");
            left.remove(index);
            fetched.into_iter().rev().for_each(|part| left.insert(index, part));
            yield_now().await;
        }
    }
}
