//! Claims in the books.

use std::time::Duration;

use thistle_client::NoteId;
use thistle_crypto::Hash;
use thistle_money::{Coin, Note, NoteVersion, Received, ViewKeys};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::claim::{Claim, Finding, Next};
use crate::event::Event;
use crate::fold::tables::{CONTESTED, HEAD, HIDDEN_CLAIMS, PARKED, PARKED_SINCE};
use crate::history::Direction;
use crate::log::{Arrival, Chore, Income, Plain, Record};

/// Stands in [`HIDDEN_CLAIMS`] for the claims that are not in the books.
const UNPARKED: &[u8] = b"unparked";
/// While so many claims are parked, further notes stay in their inboxes.
const MAX_PARKED: u64 = 256;

/// Set from an upgrade until every note in the inboxes has had an answer.
const FIRST_LISTING: &[u8] = b"first-listing";

impl Books {
    pub(crate) fn await_first_listing(&mut self) {
        self.store.save(HEAD, FIRST_LISTING, &());
    }

    pub fn end_first_listing(&mut self) {
        if self.store.get(HEAD, FIRST_LISTING) != Ok(None) {
            self.store.delete(HEAD, FIRST_LISTING);
        }
    }

    /// Whether the claim may be from before this wallet was upgraded. Payers then posted ahead of their spends.
    pub fn may_be_inherited(&self, claim: &Claim) -> Result<bool, StoreError> {
        Ok(claim.archived
            || self.totals.restoring
            || self.store.get(HEAD, FIRST_LISTING)?.is_some())
    }

    /// Whether an earlier attempt may have found it contested. Full books cannot tell.
    pub fn may_be_contested(&self, claim: &Claim) -> Result<bool, StoreError> {
        match claim.answers {
            0 => self.are_full(),
            _ => Ok(self.store.get(CONTESTED, &claim.id().0)?.is_some()),
        }
    }

    pub fn are_full(&self) -> Result<bool, StoreError> {
        let count = || Ok(self.count(PARKED_SINCE, MAX_PARKED)? >= MAX_PARKED);
        self.are_full.get().map_or_else(count, Ok).inspect(|it| self.are_full.set(Some(*it)))
    }

    pub fn hide_unparked_claims(&mut self) {
        self.store.save(HIDDEN_CLAIMS, UNPARKED, &());
    }

    /// Every note has had an answer that no stalled cell hides.
    pub fn reveal_unparked_claims(&mut self) {
        if self.store.get(HIDDEN_CLAIMS, UNPARKED) != Ok(None) {
            self.store.delete(HIDDEN_CLAIMS, UNPARKED);
        }
    }

    /// That of the claim's first answer.
    fn date_of(&self, claim: &Claim, now_unix_ms: u64) -> Result<u64, StoreError> {
        let date =
            if claim.answers > 0 { self.store.load(PARKED_SINCE, &claim.id().0)? } else { None };
        Ok(date.unwrap_or(now_unix_ms))
    }

    pub fn parked(&self, id: &Hash) -> Result<Option<Claim>, StoreError> {
        self.store.load(PARKED, &id.0)
    }

    pub fn parked_ids(&self) -> Result<Vec<Hash>, StoreError> {
        let mut ids = Vec::new();
        self.store.scan(PARKED, &[], &mut |key, _| {
            ids.extend(key.try_into().map(Hash));
            std::ops::ControlFlow::Continue(())
        })?;
        Ok(ids)
    }

    /// A run that tries no claim goes by this.
    pub fn has_hidden_claim(&self) -> bool {
        !self.frost.stalls.is_empty() && self.count(HIDDEN_CLAIMS, 1).ok() != Some(0)
    }

    pub(crate) fn park(&mut self, claim: &Claim, since_unix_ms: u64) {
        let id = claim.id();
        self.store.save(PARKED, &id.0, claim);
        self.store.save(PARKED_SINCE, &id.0, &since_unix_ms);
        self.are_full.take();
    }

    /// Returns the claim, if it was parked.
    pub(crate) fn drop_claim(&mut self, id: &Hash) -> Result<Option<Claim>, StoreError> {
        let claim = self.parked(id)?;
        self.are_full.take();
        for table in [PARKED, PARKED_SINCE, HIDDEN_CLAIMS, CONTESTED] {
            self.store.delete(table, &id.0);
        }
        Ok(claim)
    }

    /// Parks a note that the log has, unless it is parked.
    pub fn adopt_claim(
        &mut self,
        address_number: u32,
        note: Note,
        since_unix_ms: u64,
    ) -> Result<(), StoreError> {
        let claim = Claim { archived: true, answers: 1, ..Claim::new(address_number, note) };
        let id = claim.id();
        if self.parked(&id)?.is_none() {
            self.park(&claim, since_unix_ms);
            self.events.push(Event::Parked(id));
        }
        Ok(())
    }

    pub fn parked_claims(&self) -> Result<Vec<Claim>, StoreError> {
        Ok(self.range(PARKED, &[], usize::MAX)?.into_iter().map(|(_, claim)| claim).collect())
    }

    /// Parks a note that no inbox has, and logs it.
    pub fn park_imported(&mut self, claim: Claim, now_unix_ms: u64) {
        self.add_chore(&waiting(&claim, now_unix_ms));
        self.park(&Claim { archived: true, ..claim }, now_unix_ms);
    }

    /// Moves the claim with this `id` on. Returns its age, if it is to be tried again.
    pub fn advance(
        &mut self,
        id: Hash,
        mut claim: Claim,
        finding: Finding,
        is_in_inbox: bool,
        now_unix_ms: u64,
    ) -> Result<Option<Duration>, StoreError> {
        let since = self.date_of(&claim, now_unix_ms)?;
        let is_in_inbox = is_in_inbox || !claim.archived;
        let may_have_row = claim.answers > 0 || claim.archived;
        let next = claim.advance(finding);
        if finding.may_be_final() {
            self.store.save(HIDDEN_CLAIMS, &id.0, &());
        } else if may_have_row && finding != Finding::Unknown {
            self.store.delete(HIDDEN_CLAIMS, &id.0);
        }
        if matches!(finding, Finding::Contested { .. }) {
            self.store.save(CONTESTED, &id.0, &());
        }
        // It only paces the attempts, which a date in the future must not keep at their quickest.
        let apparent_age = Duration::from_millis(now_unix_ms.abs_diff(since));
        if next == Next::Archive {
            self.add_chore(&waiting(&claim, since));
            claim.archived = true;
        }
        if is_in_inbox && (claim.archived || next == Next::End) {
            // Chores are done in order, so the log has the note or its money before this.
            let (address_number, note) = (claim.address_number, NoteId::of(&claim.note));
            self.add_chore(&Chore::Clear { address_number, note });
        }
        if matches!(next, Next::Wait | Next::Archive) {
            self.park(&claim, since);
            return Ok(Some(apparent_age));
        }
        if claim.archived {
            self.log_later(Plain::Dropped(id));
        }
        // Most claims end at once. A deletion for each would pile up in the table that every look scans.
        if self.store.get(PARKED, &id.0)?.is_some() {
            self.drop_claim(&id)?;
        }
        Ok(None)
    }

    /// Credits a final payment, once.
    pub fn credit(
        &mut self,
        received: &Received,
        coin: &Coin,
        unix_ms: u64,
        view: &ViewKeys,
    ) -> Result<(), StoreError> {
        let arrival = Arrival::of(&received.coin, received.memo.clone(), unix_ms);
        let may_be_old = received.version != NoteVersion::Three || received.parents.is_none();
        if !self.record_received(arrival.posting(), coin, may_be_old)? || may_be_old {
            return self.log_credit(received, view);
        }
        self.log_later(Plain::Received(Income::new(arrival, received, view)));
        Ok(())
    }

    /// Sees that the log will have a credited payment, before its note is cleared.
    pub fn log_credit(&mut self, received: &Received, view: &ViewKeys) -> Result<(), StoreError> {
        let key = &received.coin.input.key;
        if !self.is_income_logged(key)?
            && let Some(sequence) = self.sequence_of(Direction::In, key)?
        {
            let posting = self.posting(sequence)?;
            let arrival = Arrival::of(&received.coin, posting.memo, posting.unix_ms);
            // Another note can name the same key with another output, or in a transaction that never paid.
            let is_true_origin = received.version != NoteVersion::Three
                || self
                    .coin(key)?
                    .is_some_and(|it| it.origin.summary == received.coin.origin.summary);
            if arrival.output == posting.output && is_true_origin {
                self.log_later(Plain::Received(Income::new(arrival, received, view)));
            }
        }
        Ok(())
    }
}

fn waiting(claim: &Claim, since_unix_ms: u64) -> Chore {
    let (address_number, note) = (claim.address_number, claim.note.clone());
    Chore::Log(Record::Parked { address_number, note, since_unix_ms })
}
