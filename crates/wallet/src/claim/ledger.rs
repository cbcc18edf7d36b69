//! Claims in the books.

use std::time::Duration;

use thistle_client::NoteId;
use thistle_crypto::Hash;
use thistle_money::{Coin, Received};
use thistle_store::{StoreError, StoreExt};

use super::state::{Claim, Finding, Next, TIME_AWAKE};
use crate::archive::{Arrival, Chore, Record};
use crate::books::{Books, PARKED, PARKED_SINCE, WAITING_PAGES};

/// Dormant notes cost a wallet this many pages, and one read for each note on them, this often.
const PAGES_PER_WAKING: usize = 16;
const WAKING_GAP: Duration = Duration::from_secs(24 * 3600);
/// Where the next waking starts, and when the last one was. No page's number is this short.
const WAKING: &[u8] = b"waking";

fn age(since_unix_ms: u64, now_unix_ms: u64) -> Duration {
    Duration::from_millis(now_unix_ms.saturating_sub(since_unix_ms))
}

impl Books {
    pub fn parked(&self, id: &Hash) -> Result<Option<Claim>, StoreError> {
        let claim = self.store.load::<Claim>(PARKED, &id.0)?;
        let is_dated = claim.is_some() && self.store.get(PARKED_SINCE, &id.0)?.is_some();
        // A release that kept no dates kept no list of pages either, so its notes are archived again.
        Ok(claim.map(|claim| Claim { archived: claim.archived && is_dated, ..claim }))
    }

    pub fn parked_ids(&self) -> Result<Vec<Hash>, StoreError> {
        let mut ids = Vec::new();
        self.store.scan(PARKED, &[], &mut |key, _| {
            ids.extend(key.try_into().map(Hash));
            std::ops::ControlFlow::Continue(())
        })?;
        Ok(ids)
    }

    fn park(&mut self, claim: &Claim, since_unix_ms: u64) {
        let id = claim.note.id();
        self.store.save(PARKED, &id.0, claim);
        self.store.save(PARKED_SINCE, &id.0, &since_unix_ms);
    }

    /// Parks a note that the archive has. False if it was parked already.
    pub fn park_archived(&mut self, claim: Claim, since_unix_ms: u64) -> Result<bool, StoreError> {
        let is_new = self.parked(&claim.note.id())?.is_none();
        if is_new {
            self.park(&Claim { archived: true, answers: 1, ..claim }, since_unix_ms);
        }
        Ok(is_new)
    }

    /// Parks a note that no inbox has, and archives it.
    pub(super) fn park_imported(&mut self, claim: Claim, now_unix_ms: u64) {
        self.add_chore(&waiting(&claim, now_unix_ms));
        self.hurry_chores();
        self.park(&Claim { archived: true, ..claim }, now_unix_ms);
    }

    /// Moves the claim on. Returns its age, if it is to be tried again.
    pub(super) fn advance(
        &mut self,
        mut claim: Claim,
        finding: Finding,
        is_in_inbox: bool,
        now_unix_ms: u64,
    ) -> Result<Option<Duration>, StoreError> {
        let id = claim.note.id();
        let since = self.store.load::<u64>(PARKED_SINCE, &id.0)?.filter(|_| claim.answers > 0);
        let since = since.map_or(now_unix_ms, |since| since.min(now_unix_ms));
        let is_in_inbox = is_in_inbox || !claim.archived;
        let next = claim.advance(finding, age(since, now_unix_ms));
        if next == Next::Archive {
            self.add_chore(&waiting(&claim, since));
            claim.archived = true;
        }
        if is_in_inbox && (claim.archived || next == Next::End) {
            // Chores are done in order, so the archive has the note or its money before this.
            let (address_number, note) = (claim.address_number, NoteId::of(&claim.note));
            self.add_chore(&Chore::Clear { address_number, note });
        }
        if matches!(next, Next::Wait | Next::Archive) {
            self.park(&claim, since);
            return Ok(Some(age(since, now_unix_ms)));
        }
        self.store.delete(PARKED, &id.0);
        self.store.delete(PARKED_SINCE, &id.0);
        Ok(None)
    }

    /// Credits a final payment, once. It is `unchecked` if another copy may have spent its coin.
    pub(super) fn credit(
        &mut self,
        received: &Received,
        coin: &Coin,
        unix_ms: u64,
        unchecked: bool,
    ) -> Result<(), StoreError> {
        let arrival = Arrival::of(&received.coin, received.memo.clone(), unix_ms);
        if self.record_received(arrival.posting(), coin, unchecked)? {
            self.add_chore(&Chore::Archive(Record::of_final(arrival, received)));
        }
        Ok(())
    }

    /// Remembers a page that holds unpaid notes, so that they can be woken.
    pub fn index_page(&mut self, number: u64, records: &[Record], now_unix_ms: u64) {
        if let Some(oldest) =
            records.iter().filter_map(|it| it.claim(now_unix_ms)).map(|it| it.1).min()
        {
            self.store.save(WAITING_PAGES, &number.to_be_bytes(), &(number, oldest));
        }
    }

    pub(super) fn unindex_page(&mut self, number: u64) {
        self.store.delete(WAITING_PAGES, &number.to_be_bytes());
    }

    /// The pages whose dormant notes have their turn now, if a waking is due.
    pub(super) fn pages_to_wake(&mut self, now_unix_ms: u64) -> Result<Vec<u64>, StoreError> {
        let (cursor, last): (Vec<u8>, u64) =
            self.store.load(PARKED_SINCE, WAKING)?.unwrap_or_default();
        if Duration::from_millis(now_unix_ms.abs_diff(last)) < WAKING_GAP {
            return Ok(Vec::new());
        }
        let (pages, cursor) = self.turn::<(u64, u64)>(WAITING_PAGES, &cursor, PAGES_PER_WAKING)?;
        if !pages.is_empty() {
            self.store.save(PARKED_SINCE, WAKING, &(cursor, now_unix_ms));
        }
        let is_old = |since: u64| Duration::from_millis(now_unix_ms.abs_diff(since)) >= TIME_AWAKE;
        Ok(pages.into_iter().filter(|(_, since)| is_old(*since)).map(|(page, _)| page).collect())
    }
}

fn waiting(claim: &Claim, since_unix_ms: u64) -> Chore {
    let (address_number, note) = (claim.address_number, claim.note.clone());
    Chore::Archive(Record::Waiting { address_number, note, since_unix_ms })
}
