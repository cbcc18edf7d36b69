//! Which id pays each row of a file. A row that the payout has booked keeps its id, wherever it
//! now stands and whatever became of the other rows. Only the rest get new ids.

use std::collections::{BTreeSet, HashMap, HashSet};

use thistle_money::Amount;

use super::past::Past;
use super::register::Book;
use super::rows::{Booking, Digest, MAX_NAME_BYTES, Mark, Name, ROWS_PER_BATCH, Row};
use super::sent::Request;
use crate::Payment;
use crate::order::requests_for;

/// A longer file is booked in several entries.
const BATCHES_PER_ENTRY: usize = 800;
const _: () = assert!(
    BATCHES_PER_ENTRY * (ROWS_PER_BATCH * size_of::<(Mark, u32)>() + MAX_NAME_BYTES + 128)
        <= thistle_log::MAX_ENTRY_BYTES - (2 << 20),
    "the rest is for the ids that a takeover closes"
);

/// A file's rows, in an order of their own: sorting or saving the file again changes nothing.
pub struct File<'a> {
    pub rows: Vec<(Mark, &'a Row)>,
    pub digest: Digest,
    pub rows_per_batch: usize,
    /// The lines whose payment requests have expired.
    pub expired: HashSet<u64>,
    /// The lines that are requests with an amount.
    pub requests: HashMap<u64, Request>,
    /// The lines that may be requests, whose file was made from a listing.
    pub doubtful: HashSet<u64>,
    pub name: Name,
}

impl<'a> File<'a> {
    pub fn new(rows: &'a [Row], id: Option<&str>) -> Self {
        let mut rows: Vec<&Row> = rows.iter().collect();
        rows.sort_by_key(|row| row.contents());
        let digest = Digest::of(id, &rows.iter().map(|row| row.contents()).collect::<Vec<_>>());
        let rows = rows.into_iter().map(|row| (Mark::of(row.contents()), row)).collect();
        let (expired, name) = (HashSet::new(), Name::new(id, digest));
        File {
            rows,
            digest,
            rows_per_batch: ROWS_PER_BATCH,
            expired,
            requests: HashMap::new(),
            doubtful: HashSet::new(),
            name,
        }
    }

    pub fn may_have_requests(&self) -> bool {
        !self.requests.is_empty() || !self.doubtful.is_empty()
    }

    /// The request that the row is, or those that it may be.
    pub fn requests_of(&self, row: &Row) -> Vec<Request> {
        match self.requests.get(&row.line) {
            Some(request) => vec![request.clone()],
            None if self.doubtful.contains(&row.line) => {
                requests_for(row.address, row.amount, &row.memo).collect()
            }
            None => Vec::new(),
        }
    }

    /// The batches of a payout that has no rows but these.
    pub fn first_bookings(&self) -> Vec<Booking> {
        Plan::new(self, &Past::default()).batches.into_iter().map(|it| it.booking).collect()
    }

    /// A file without `--id` continues the latest such payout that has one of its addresses.
    fn payout(&self, past: &Past) -> Name {
        let Name::Unnamed(_) = self.name else { return self.name.clone() };
        let payees: HashSet<_> = self.rows.iter().map(|(mark, _)| mark.payee).collect();
        let unnamed = past.bookings.iter().rev().filter(|it| matches!(it.payout, Name::Unnamed(_)));
        let shares = |it: &&Booking| it.rows.iter().any(|(mark, _)| payees.contains(&mark.payee));
        let shared = unnamed.clone().find(shares).filter(|_| self.old_start(past).is_none());
        let earlier = unnamed.clone().find(|it| self.brought(it)).or(shared);
        earlier.map_or(&self.name, |it| &it.payout).clone()
    }

    /// If this file was begun before: how many bookings release 0.2.0 had made by then. To that
    /// release each file was a payout of its own, whatever its `--id`.
    pub fn old_start(&self, past: &Past) -> Option<usize> {
        let first = past.bookings.iter().position(|it| self.brought(it));
        first.map(|it| it.min(past.undated))
    }

    /// Whether this very file, under this very `--id`, made the booking.
    pub fn brought(&self, booking: &Booking) -> bool {
        Digest::in_id(&booking.id) == Some(self.digest)
    }
}

pub struct Batch<'a> {
    pub booking: Booking,
    /// Its place among the earlier bookings, or `None` if it is new.
    pub place: Option<usize>,
    /// One for each booked row: `None` if the file no longer has it.
    pub rows: Vec<Option<&'a Row>>,
    pub is_paid: bool,
}

impl<'a> Batch<'a> {
    pub fn present(&self) -> impl Iterator<Item = (Mark, &'a Row)> {
        self.booking
            .rows
            .iter()
            .zip(&self.rows)
            .filter_map(|((mark, _), row)| Some((*mark, (*row)?)))
    }

    /// What pays it, if it is whole.
    pub fn payment(&self) -> Payment {
        let recipients = self.present().map(|(_, row)| row.recipient()).collect();
        Payment { id: Some(self.booking.id.clone()), recipients }
    }

    pub fn is_whole(&self) -> bool {
        self.rows.iter().all(Option::is_some)
    }

    /// The booked rows that the file no longer has, with their old lines.
    pub fn missing(&self) -> impl Iterator<Item = (Mark, u32)> + Clone {
        self.booking.rows.iter().zip(&self.rows).filter(|(_, row)| row.is_none()).map(|(it, _)| *it)
    }
}

/// All the batches of one payout.
pub struct Plan<'a> {
    pub payout: Name,
    pub batches: Vec<Batch<'a>>,
}

impl<'a> Plan<'a> {
    pub fn new(file: &File<'a>, past: &Past) -> Self {
        let payout = file.payout(past);
        let mut free: HashMap<Mark, Vec<usize>> = HashMap::new();
        for (at, (mark, _)) in file.rows.iter().enumerate().rev() {
            free.entry(*mark).or_default().push(at);
        }
        let bookings = past.bookings.iter().enumerate();
        let is_begun = file.old_start(past).is_some();
        let continues =
            |it: &Booking| it.payout == payout && !(is_begun && past.unbooked.contains(&it.id));
        let mut ours: Vec<_> =
            bookings.filter(|(_, it)| file.brought(it) || continues(it)).collect();
        // Of equal rows, those that the file still has are the paid ones.
        ours.sort_by_key(|(_, booking)| !past.paid.contains(&booking.id));
        let mut batches = Vec::new();
        for (place, booking) in &ours {
            let mut take = |mark| Some(file.rows[free.get_mut(mark)?.pop()?].1);
            batches.push(Batch {
                booking: Booking { payout: payout.clone(), ..(*booking).clone() },
                place: Some(*place),
                rows: booking.rows.iter().map(|(mark, _)| take(mark)).collect(),
                is_paid: past.paid.contains(&booking.id) && !past.silent.contains(&booking.id),
            });
        }
        let mut left: Vec<usize> = free.into_values().flatten().collect();
        left.sort_unstable();
        let used: HashSet<&String> = ours.iter().map(|(_, booking)| &booking.id).collect();
        let ids = (0..).map(|number| file.digest.batch_id(number)).filter(|id| !used.contains(id));
        for (id, chunk) in ids.zip(left.chunks(file.rows_per_batch)) {
            let rows = chunk.iter().map(|at| file.rows[*at]);
            let booked = rows.clone().map(|(mark, row)| (mark, row.line as u32)).collect();
            batches.push(Batch {
                booking: Booking { payout: payout.clone(), id, rows: booked },
                place: None,
                rows: rows.map(|(_, row)| Some(row)).collect(),
                is_paid: false,
            });
        }
        Plan { payout, batches }
    }

    pub fn is_taken_over(&self, past: &Past) -> bool {
        self.batches.iter().any(|batch| past.closed.contains(&batch.booking.id))
    }

    /// Whether it has rows that no known booking has.
    pub fn has_new_rows(&self) -> bool {
        self.batches.iter().any(|batch| batch.place.is_none())
    }

    pub fn unpaid(&self) -> impl Iterator<Item = &Batch<'a>> {
        self.batches.iter().filter(|batch| !batch.is_paid)
    }

    /// What must count in the log before anything is paid, if anything must.
    pub fn entry(&self, past: &Past, rivals: &BTreeSet<String>, seen: (u64, u64)) -> Option<Book> {
        self.unpaid().next()?;
        let is_missing = |it: &&Batch| it.place.is_none() || past.unbooked.contains(&it.booking.id);
        let missing = self.batches.iter().filter(is_missing).take(BATCHES_PER_ENTRY);
        let bookings: Vec<_> = missing.map(|batch| batch.booking.clone()).collect();
        let is_due = !bookings.is_empty() || !rivals.is_empty() || past.is_cancelled(&self.payout);
        let (payout, closes) = (self.payout.clone(), rivals.iter().cloned().collect());
        is_due.then_some(Book { seen, payout, closes, bookings })
    }
}

/// What the file's rows in these batches add up to.
pub fn total<'a>(batches: impl Iterator<Item = &'a Batch<'a>>) -> Amount {
    let rows = batches.flat_map(Batch::present);
    Amount(rows.fold(0, |sum, (_, row)| row.amount.0.saturating_add(sum)))
}
