//! Reading the old archive.
//!
//! Pages were written in order, but a writer passed over places in stalled cells, which may have reopened
//! empty. It first raised one of two flags to the place that it went on in. So an empty place ends the
//! archive only if no flag lies beyond it.

use std::mem;
use std::time::Duration;

use futures_util::future::{join, join_all, join3};
use thistle_books::old::{Content, Item, Lasting, Record};
use thistle_books::{Books, Event, WalletError};
use thistle_client::Peeked;
use thistle_money::Address;

use super::Old;
use super::slots::Unknown;
use crate::context::{Result, STALL};

/// A writer passed over no more places in a row.
const MAX_SKIPPED: usize = 7;
/// Places that are looked at together, and whose pages are in memory.
const MAX_READ_AHEAD: u64 = 64;
/// So many places without a page mean that nearly all cells are stalled.
const MAX_WITHOUT_A_PAGE: usize = 64;
/// How long a watch-only copy waits for the slower members, whose word may show a page decided.
const VOTE_PATIENCE: Duration = Duration::from_millis(300);

struct Found {
    content: Content,
    is_decided: bool,
}

impl Old {
    /// One attempt at the import, and at its gaps.
    pub async fn import_old(&self) -> Result<()> {
        if !self.is_imported()? {
            let _turn = self.turn.acquire().await;
            if !self.is_imported()? {
                self.read_old_archive().await?;
                self.above()?.hear(Event::Addresses)?;
            }
        }
        self.keep_hidden_facts().await?;
        self.read_reopened_places().await?;
        self.find_reopened_sales().await
    }

    /// Where this copy's reading goes on.
    fn next_place(&self) -> Result<u64> {
        self.read(|books| {
            let import = books.import();
            Ok(if books.is_watch_only { import.previewed.next } else { import.logged.next })
        })
    }

    async fn read_old_archive(&self) -> Result<()> {
        // Leading shows whether another copy has done the work.
        let lead = async { if self.is_watch_only() { Ok(()) } else { self.take_turn().await } };
        let mut place = self.next_place()?;
        let (led, flagged, first) = join3(lead, self.read_flags(), self.read_place(place)).await;
        led?;
        if self.is_imported()? {
            return Ok(());
        }
        let (flagged, mut window, mut ahead) = (flagged?, vec![first], 1);
        // The last page's place, and how many since then are empty.
        let (mut unsent, mut last_page, mut empty) = (Vec::<(u64, Found)>::new(), 0, 0);
        loop {
            for found in window {
                let found = found?;
                match found.content {
                    Content::Page(_) => (last_page, empty) = (place, 0),
                    Content::Empty => empty += 1,
                    Content::Hidden => {}
                }
                let is_last = matches!(found.content, Content::Empty)
                    && flagged.map_or(empty > MAX_SKIPPED, |flagged| place >= flagged);
                unsent.push((place, found));
                place += 1;
                if is_last {
                    let mut records = self.records_of(unsent, last_page, flagged);
                    while let Some(Record::Place { content: Content::Empty, .. }) = records.last() {
                        records.pop();
                    }
                    return self.end_import(records).await;
                }
            }
            // The last page stays, since the next one may show that it was decided.
            let is_page = |(_, it): &(u64, Found)| matches!(it.content, Content::Page(_));
            let rest = unsent.split_off(unsent.iter().rposition(is_page).unwrap_or(0));
            if rest.len() > MAX_WITHOUT_A_PAGE {
                return Err(WalletError::Unavailable);
            }
            ahead = (ahead * 8).min(MAX_READ_AHEAD);
            let reads = join_all((place..place + ahead).map(|place| self.read_place(place)));
            let entered;
            (entered, window) =
                join(self.enter_old(self.records_of(unsent, last_page, flagged)), reads).await;
            entered?;
            if self.is_imported()? {
                return Ok(());
            }
            unsent = rest;
        }
    }

    /// Enters the last places' `records`, and that there are no more.
    async fn end_import(&self, mut records: Vec<Record>) -> Result<()> {
        if records.iter().any(Record::may_bill) {
            self.enter_old(mem::take(&mut records)).await?;
        }
        if self.read(Books::may_have_invoices_of_0_3_0)? {
            self.enter_old(records).await?;
            records = self.unpaged_sales().await?;
        }
        records.push(Record::Imported);
        self.enter_old(records).await
    }

    /// The log makes a page decided. A watch-only copy must know that it was: by the members' word, or by a
    /// later page, whose writer had seen this one decided or had raised a flag.
    fn records_of(
        &self,
        places: Vec<(u64, Found)>,
        last_page: u64,
        flagged: Option<u64>,
    ) -> Vec<Record> {
        let mut records = Vec::new();
        for (place, Found { content, is_decided }) in places {
            let is_proven = place < last_page && flagged.is_some_and(|flagged| flagged <= place);
            let content = match content {
                Content::Page(mut items) if self.is_watch_only() && !is_decided && !is_proven => {
                    // Its payments are true even if the log will not have it. Its values may not be.
                    let is_gap = items.iter().any(|item| item.needs_its_place(self.view_keys()));
                    items.retain(|item| !matches!(item, Item::Attachment(..)));
                    records.push(Record::Facts(items));
                    if is_gap { Content::Hidden } else { Content::Empty }
                }
                content => content,
            };
            records.push(Record::Place { place, content });
        }
        records
    }

    async fn read_place(&self, place: u64) -> Result<Found> {
        let owner = self.keys.owner(&Lasting::Page(place));
        let grace = if self.is_watch_only() { VOTE_PATIENCE } else { Duration::ZERO };
        let (content, is_decided) = match self.peek(owner, grace).await {
            Ok(Peeked::Value { value, decided, .. }) => {
                (Content::Page(self.keys.unseal(&owner, &value)?), decided)
            }
            Ok(_) => (Content::Empty, false),
            Err(Unknown::Stalled) => (Content::Hidden, false),
            Err(unknown) => return Err(unknown.error()),
        };
        Ok(Found { content, is_decided })
    }

    /// The highest place that a flag names. `None` if one is in a stalled cell.
    async fn read_flags(&self) -> Result<Option<u64>> {
        let flag = |number| self.keys.owner(&Lasting::Flag(number));
        let half = |owner: &_| Address::of(owner).0.0[0] >> 7;
        let first = flag(0);
        let second = (1..).map(flag).find(|it| half(it) != half(&first));
        let read = async |owner| match self.peek(owner, Duration::ZERO).await {
            Ok(Peeked::Empty { generation }) if generation < u32::MAX => {
                Ok(Some(generation.into()))
            }
            Ok(_) | Err(Unknown::Stalled) => Ok(None),
            Err(unknown) => Err(unknown.error()),
        };
        let (first, second) =
            join(read(first), read(second.expect("keys fall in either half"))).await;
        Ok(first?.zip(second?).map(|(first, second): (u64, u64)| first.max(second)))
    }

    /// A place that does not answer stays hidden.
    async fn read_reopened_places(&self) -> Result<()> {
        let mut places: Vec<u64> = self.read(|books| {
            let import = books.import();
            Ok(match books.is_watch_only {
                true => import.gaps_in_order().collect(),
                false => import.logged.hidden.iter().copied().collect(),
            })
        })?;
        places.retain(|it| !self.is_stalled(&Address::of(&self.keys.owner(&Lasting::Page(*it)))));
        for places in places.chunks(MAX_READ_AHEAD as usize) {
            let mut records = Vec::new();
            for (place, found) in
                places.iter().zip(join_all(places.iter().map(|it| self.read_place(*it))).await)
            {
                match found {
                    Ok(Found { content: Content::Hidden, .. }) | Err(WalletError::Unavailable) => {}
                    found => records.extend(self.records_of(vec![(*place, found?)], 0, None)),
                }
            }
            self.enter_old(records).await?;
        }
        Ok(())
    }

    /// Once the import is done, has the log get what this store knows of hidden places. It does so once.
    pub(super) async fn keep_hidden_facts(&self) -> Result<()> {
        let is_due = |it: &Books| Ok(it.import().read.is_due && it.import().logged.is_done);
        if self.is_watch_only() || !self.read(is_due)? {
            return Ok(());
        }
        self.write(Books::keep_hidden_facts)?;
        // The first payout or look at an id should find all that the store had.
        self.client().timeout(STALL, self.await_archive()).await.transpose().map(drop)
    }
}
