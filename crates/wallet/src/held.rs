//! An invoice's terms and payments stay out of the chronicle while an earlier page that is unread may have
//! others, since each event tells of all that came before it.
//!
//! They are held for each invoice apart, and go in, in the order of their pages, once every earlier place is
//! read or has a summary without that invoice. Nothing is guessed from the lines in sight. Meanwhile a `Held`
//! fact tells what they come to, so a copy beside a dead cell still bills and knows what is paid.
//!
//! Terms that are made again stand in for those of an unread page, if its summary shows that they are alike.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::Amount;
use thistle_store::{StoreError, StoreExt, Table, decode};

use crate::books::Books;
use crate::chronicle::Line;
use crate::{INVOICE_PREFIX, Wallet, WalletError};

/// The hash of a memo, a place and a record's index there, to the line.
const HELD: Table = Table(35);

/// A page's place, and a record's index in it.
pub(crate) type Position = (u64, u64);

#[derive(BorshSerialize, BorshDeserialize)]
struct Held {
    position: Position,
    line: Line,
}

impl Held {
    fn key(&self) -> Vec<u8> {
        let (place, index) = self.position;
        [&prefix_of(self.line.name())[..], &place.to_be_bytes(), &index.to_be_bytes()].concat()
    }

    fn is_terms(&self) -> bool {
        matches!(self.line, Line::Attached(_))
    }
}

fn prefix_of(memo: &str) -> [u8; 32] {
    hash("thistle/unmatched", &memo).0
}

impl Books {
    /// Chronicles a line of a decided page, or holds it and gives its name, for [`Books::review_held`].
    pub(crate) fn index_line(
        &mut self,
        position: Position,
        line: Line,
    ) -> Result<Option<String>, StoreError> {
        let name = line.name().to_owned();
        if !name.starts_with(INVOICE_PREFIX) {
            return self.chronicle_line(line).map(|()| None);
        }
        let (new, mut held) = (Held { position, line }, self.held(&prefix_of(&name))?);
        // These terms are from an earlier page.
        for outdone in held.extract_if(.., |it| new.is_terms() && it.is_terms()) {
            self.store.delete(HELD, &outdone.key());
        }
        if self.must_wait(&new)? {
            self.store.save(HELD, &new.key(), &new);
            return Ok(Some(name));
        }
        let (rank, mut earlier) = (self.rank(&new)?, Vec::new());
        for line in held {
            if self.rank(&line)? < rank {
                earlier.push(line);
            }
        }
        self.release_free(earlier)?;
        self.chronicle_line(new.line)?;
        // Lines may have waited for terms that these stand in for.
        Ok((rank != position).then_some(name))
    }

    /// Chronicles those of an invoice's held lines that need wait no longer, or else notes what they come to.
    pub(crate) fn review_held(
        &mut self,
        name: &str,
        is_watch_only: bool,
    ) -> Result<(), StoreError> {
        let held = self.release_free(self.held(&prefix_of(name))?)?;
        if held.is_empty() || self.shown_attachment(name, is_watch_only)?.is_none() {
            return Ok(());
        }
        let received = self.total_with(name, &held)?;
        self.chronicle_line(Line::Held(name.to_owned(), received))
    }

    /// Where the line counts: at its position, or at that of the terms for which it stands in.
    fn rank(&self, held: &Held) -> Result<Position, StoreError> {
        let hidden = self.hidden_terms(held.line.name())?;
        let stood_for = hidden.filter(|it| it.has_stand_in && held.is_terms());
        Ok(stood_for.map_or(held.position, |it| (it.place, 0)))
    }

    fn must_wait(&self, held: &Held) -> Result<bool, StoreError> {
        let (name, (place, _)) = (held.line.name(), self.rank(held)?);
        // A summary does not tell whether a payment on the page of hidden terms comes before them.
        let is_stand_in = place != held.position.0;
        Ok(self.places.may_pay_before(place + u64::from(is_stand_in), name)
            || self.hidden_terms(name)?.is_some_and(|it| !it.has_stand_in && it.place < place))
    }

    /// What the chronicle would have for `name` with these lines. Several pages may have one payment.
    fn total_with(&self, name: &str, held: &[Held]) -> Result<Amount, StoreError> {
        let (mut total, mut keys) = (self.chronicled_total(name)?, BTreeSet::new());
        for Held { line, .. } in held {
            if let Line::Received(posting) = line
                && keys.insert(posting.output.key)
                && self.place_in_chronicle(&posting.output.key)?.is_none()
            {
                total.0 = total.0.saturating_add(posting.output.amount.0);
            }
        }
        Ok(total)
    }

    /// An invoice's held lines from the pages after `place`, in order.
    pub(crate) fn held_after(&self, place: u64, name: &str) -> Result<Vec<Line>, StoreError> {
        let held = self.held(&prefix_of(name))?.into_iter();
        Ok(held.filter(|it| it.position.0 > place).map(|it| it.line).collect())
    }

    fn held(&self, prefix: &[u8]) -> Result<Vec<Held>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(HELD, prefix, &mut |key, value| {
            if !key.starts_with(prefix) {
                return ControlFlow::Break(());
            }
            found.push(decode(HELD, value));
            ControlFlow::Continue(())
        })?;
        found.into_iter().collect()
    }

    /// Chronicles those of the lines that need not wait, in order, and gives the others.
    fn release_free(&mut self, lines: Vec<Held>) -> Result<Vec<Held>, StoreError> {
        let (mut waiting, mut free) = (Vec::new(), Vec::new());
        for held in lines {
            match self.must_wait(&held)? {
                true => waiting.push(held),
                false => free.push((self.rank(&held)?, held)),
            }
        }
        free.sort_by_key(|(rank, _)| *rank);
        for (_, held) in free {
            self.store.delete(HELD, &held.key());
            self.chronicle_line(held.line)?;
        }
        Ok(waiting)
    }
}

impl Wallet {
    /// Reviews all held lines, if a place has been read or summarised since the last time. It ends a reading, since each
    /// of the pages that have reopened together may hold an earlier line of the same invoice.
    pub(crate) fn release_held(&self) -> Result<(), WalletError> {
        if !self.read(|books| Ok(books.places.needs_review))? {
            return Ok(());
        }
        self.write(|books| {
            books.set_needs_review(false);
            let held = books.release_free(books.held(&[])?)?;
            let names = BTreeSet::from_iter(held.iter().map(|it| it.line.name()));
            names.into_iter().try_for_each(|name| books.review_held(name, self.is_watch_only()))
        })?;
        self.0.progress.notify_all();
        Ok(())
    }
}
