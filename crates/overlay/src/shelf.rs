//! Where a roster keeps the seats that it does not hold in memory.

use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use thistle_crypto::PublicKey;

use crate::{Position, Seat};

/// Seats that are not live, as a rule on a disk. Where a roster also holds a seat in memory, that
/// one counts.
///
/// A shelf that cannot be read finds nothing. Its owner must then stop before it acts on any answer.
pub trait Shelf: Debug + Send + Sync {
    /// The seat of `key`.
    fn get(&self, key: &PublicKey) -> Option<Seat>;

    /// The seat at `position`.
    fn at(&self, position: Position) -> Option<Seat>;

    /// The lowest `limit` seats from `first` to `last`, in order.
    fn page(&self, first: Position, last: Position, limit: usize) -> Vec<Seat>;
}

/// A roster's shelf, and the seats from it that callers may still be looking at.
#[derive(Debug)]
pub(crate) struct Annex {
    pub shelf: Arc<dyn Shelf>,
    lent: AtomicUsize,
    loans: Loans,
}

/// A list that grows behind a shared reference, and never moves an entry.
#[derive(Debug)]
struct Loans {
    seats: Box<[OnceLock<Seat>]>,
    more: OnceLock<Box<Loans>>,
}

impl Loans {
    fn with_room(count: usize) -> Self {
        Self { seats: (0..count).map(|_| OnceLock::new()).collect(), more: OnceLock::new() }
    }

    fn place(&self, index: usize) -> &OnceLock<Seat> {
        let room = self.seats.len();
        let more = || self.more.get_or_init(|| Box::new(Self::with_room(2 * room + 8)));
        self.seats.get(index).unwrap_or_else(|| more().place(index - room))
    }
}

impl Annex {
    pub fn new(shelf: Arc<dyn Shelf>) -> Self {
        Self { shelf, lent: AtomicUsize::new(0), loans: Loans::with_room(0) }
    }

    /// Keeps what `find` finds until [`Self::end_loans`].
    pub fn lend(&self, find: impl FnOnce(&dyn Shelf) -> Option<Seat>) -> Option<&Seat> {
        let seat = find(&*self.shelf)?;
        Some(self.loans.place(self.lent.fetch_add(1, Ordering::Relaxed)).get_or_init(|| seat))
    }

    pub fn end_loans(&mut self) {
        if std::mem::take(self.lent.get_mut()) > 0 {
            self.loans = Loans::with_room(0);
        }
    }
}

impl Clone for Annex {
    fn clone(&self) -> Self {
        Self::new(self.shelf.clone())
    }
}
