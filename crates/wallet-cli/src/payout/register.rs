//! What the wallet's payouts have paid or set out to pay, as every copy can learn it.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use anyhow::Result;
use thistle_money::{Amount, TxId, WalletAddress};
use thistle_wallet::bookings::Page;
pub use thistle_wallet::bookings::{
    Booking, Contents, Digest, MAX_NAME_BYTES, Mark, Name, ROWS_PER_BATCH, pages, takeover_pages,
};
use thistle_wallet::{Entry, Kind, RegisterEnd, Wallet};

use super::months::Month;

const ENTRIES_PER_READ: usize = 4096;

fn each_entry(wallet: &Wallet, mut visit: impl FnMut(Entry) -> Result<()>) -> Result<()> {
    let mut after = 0;
    loop {
        let entries = wallet.history(after, ENTRIES_PER_READ)?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.sequence;
        entries.into_iter().try_for_each(&mut visit)?;
    }
}

/// A row of the history that a payout paid, with its batch's id.
pub type PaidRow = (String, WalletAddress, Amount, String);

/// All earlier payouts.
#[derive(Default)]
pub struct Past {
    /// The first `undated` are known from the history, in its order: those of 0.2.0, which kept no
    /// register, and those whose pages are in a stalled cell. The rest are in the order of booking.
    pub bookings: Vec<Booking>,
    pub undated: usize,
    /// The ids of the undated ones that no page has.
    pub unregistered: HashSet<String>,
    /// If a stalled cell hides a place of the archive: the first booking after all such places.
    pub after_gaps: Option<usize>,
    pub end: RegisterEnd,
    /// The ids that are known to have paid.
    pub paid: HashSet<String>,
    /// For those that the history has: their place in it, and the time by their payer's clock.
    pub paid_at: HashMap<String, (u64, u64)>,
    /// For undated ids: how many of the dated bookings may be older, if their payments bound that.
    pub dated_before: HashMap<String, usize>,
    /// The ids that never will pay.
    pub closed: HashSet<String>,
    /// Paid ids that their payout did not report, so that its user may take their rows for unpaid.
    pub unreported: HashSet<String>,
    /// Those of them whose end a stalled cell hides: they may have been reported, or not have paid.
    pub veiled: HashSet<String>,
    /// The ids that a takeover has met since the last booking.
    pub just_ended: HashSet<String>,
    /// The unfinished payouts whose names are known to have been cancelled.
    pub cancelled: HashSet<Name>,
    /// The amounts of transactions for which neither the recipients nor an id are known.
    pub untold: HashMap<TxId, Vec<Amount>>,
    /// The file that release 0.2.0 left unfinished in this folder.
    pub marked: Option<Digest>,
    /// The history has all its rows: a sync has finished it since, or another copy.
    pub is_marked_paid: bool,
}

impl Past {
    /// What this copy knows. `id` is the one given now, by which payouts of 0.2.0 may be recognised.
    pub fn load(wallet: &Wallet, id: Option<&str>, marked: Option<Digest>) -> Result<Past> {
        let (pages, end) = wallet.register()?;
        let (mut rows, mut untold) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        let mut paid_at = HashMap::new();
        each_entry(wallet, |entry| {
            let when = (entry.sequence, entry.unix_ms);
            match entry.kind {
                Kind::Sent { to: Some(to), id: Some(id), .. } => {
                    paid_at.extend(Digest::in_id(&id).map(|_| (id.clone(), when)));
                    rows.extend(Digest::in_id(&id).map(|_| (id, to, entry.amount, entry.memo)));
                }
                Kind::Sent { transaction, .. } if wallet.is_untold(&transaction)? => {
                    untold.entry(transaction).or_default().push(entry.amount);
                }
                _ => {}
            }
            Ok(())
        })?;
        let before_gap = wallet.register_pages_before_gap()?;
        let mut past =
            Past { end, untold, paid_at, marked, ..Past::of(&pages, before_gap, &rows, id)? };
        past.date_by_payments();
        past.is_marked_paid = marked.is_some_and(|digest| past.has_whole_file(digest, &rows));
        Ok(past)
    }

    /// Whether the `paid` rows include all those of the file. If it ends with a full batch, only its
    /// digest shows that, and so its name must be known.
    pub fn has_whole_file(&self, digest: Digest, paid: &[PaidRow]) -> bool {
        let (mut sizes, mut rows) = (HashMap::new(), Vec::new());
        for (id, to, amount, memo) in paid.iter().filter(|it| Digest::in_id(&it.0) == Some(digest))
        {
            *sizes.entry(id).or_default() += 1;
            rows.push((*to, *amount, &memo[..]));
        }
        rows.sort();
        let booking = self.bookings.iter().find(|it| sizes.contains_key(&it.id));
        digest.is_whole_file(sizes.into_iter())
            || booking.is_some_and(|it| Digest::of(it.payout.given(), &rows) == digest)
    }

    /// No payout is booked to an address that another has yet to pay. So of two batches with one
    /// address, the one that paid first was booked first.
    pub fn date_by_payments(&mut self) {
        let Some(after_gaps) = self.after_gaps else { return };
        let mut places: HashMap<_, Vec<usize>> = HashMap::new();
        for place in self.undated..after_gaps {
            for (mark, _) in &self.bookings[place].rows {
                places.entry(mark.payee).or_default().push(place);
            }
        }
        let bound = |(place, booking): (usize, &Booking)| {
            let sharers = booking.rows.iter().filter_map(|(mark, _)| places.get(&mark.payee));
            let later =
                sharers.filter_map(|all| all.iter().find(|it| self.paid_first(place, **it)));
            Some((booking.id.clone(), later.min()? - self.undated))
        };
        self.dated_before =
            self.bookings[..self.undated].iter().enumerate().filter_map(bound).collect();
    }

    /// Whether the booking at `place` has paid before another. A page that is read late upsets the
    /// history's order, and a clock may be wrong, so both must say so.
    fn paid_first(&self, place: usize, other: usize) -> bool {
        let [ours, theirs] = [place, other].map(|it| self.paid_at.get(&self.bookings[it].id));
        ours.zip(theirs).is_some_and(|(ours, theirs)| ours.0 < theirs.0 && ours.1 < theirs.1)
    }

    /// `before_gap` pages come before the archive's last unread place, if it has one.
    pub fn of(
        pages: &[Vec<u8>],
        before_gap: Option<usize>,
        rows: &[PaidRow],
        id: Option<&str>,
    ) -> Result<Past> {
        let mut totals: HashMap<&String, (usize, u64)> = HashMap::new();
        for (id, _, amount, _) in rows {
            let (count, units) = totals.entry(id).or_default();
            (*count, *units) = (*count + 1, units.saturating_add(amount.0));
        }
        let mut past = Past::default();
        past.paid.extend(totals.keys().copied().cloned());
        let mut registered: HashMap<String, ((usize, usize), Booking)> = HashMap::new();
        for (number, page) in pages.iter().enumerate() {
            match Page::decode(page)? {
                Page::TakenOver(fates) => fates.into_iter().for_each(|it| past.add_fate(it)),
                Page::Bookings(bookings) => {
                    past.just_ended.clear();
                    for (at, booking) in bookings.into_iter().enumerate() {
                        // A copy from which a stalled cell hid a page books its ids again, perhaps
                        // with other rows. The first counts, unless the id has paid otherwise.
                        let stands = |(_, first): &(_, Booking)| {
                            let units = first.rows.iter().map(|(mark, _)| mark.units).sum();
                            totals.get(&first.id).is_none_or(|it| *it == (first.rows.len(), units))
                        };
                        if !registered.get(&booking.id).is_some_and(stands) {
                            registered.insert(booking.id.clone(), ((number, at), booking));
                        }
                    }
                }
            }
            if before_gap == Some(number + 1) {
                // The next booking may be hidden.
                past.just_ended.clear();
            }
        }
        let is_undated = |id: &String| registered.get(id).is_none_or(|(_, it)| it.is_copied());
        let old =
            rows.iter().filter(|(id, ..)| is_undated(id)).filter_map(|(id, to, amount, memo)| {
                Some((Digest::in_id(id)?, &id[..], (*to, *amount, &memo[..])))
            });
        for booking in old_bookings(old.collect(), id) {
            match registered.remove(&booking.id) {
                Some((_, copied)) => past.add_undated(copied),
                None => past.add_unregistered(booking),
            }
        }
        let mut dated: Vec<_> = registered.into_values().collect();
        dated.sort_by_key(|(place, _)| *place);
        let before = |pages| dated.partition_point(|((page, _), _)| *page < pages);
        past.after_gaps = before_gap.map(|pages| past.undated + before(pages));
        past.bookings.extend(dated.into_iter().map(|(_, booking)| booking));
        Ok(past)
    }

    /// Enters what a takeover found.
    pub fn add_fate(&mut self, (id, is_paid): (String, bool)) {
        self.just_ended.insert(id.clone());
        match is_paid {
            true => self.add_unreported(id),
            false => drop(self.closed.insert(id)),
        }
    }

    pub fn add_unreported(&mut self, id: String) {
        self.paid.insert(id.clone());
        if self.unreported.insert(id.clone()) && self.may_hide_report(&id) {
            self.veiled.insert(id);
        }
    }

    /// Enters an id that a takeover has met, and whose end a stalled cell hides. It counts as paid.
    pub fn add_veiled(&mut self, id: String) {
        self.veiled.insert(id.clone());
        self.add_fate((id, true));
    }

    /// Whether a place of the archive is unread that may have recorded the id's payment.
    pub fn may_hide_report(&self, id: &String) -> bool {
        self.after_gaps.is_some_and(|place| self.bookings[place..].iter().all(|it| it.id != *id))
    }

    /// Enters a paid batch that no page has.
    pub fn add_unregistered(&mut self, booking: Booking) {
        self.unregistered.insert(booking.id.clone());
        self.add_undated(booking);
    }

    fn add_undated(&mut self, booking: Booking) {
        self.bookings.insert(self.undated, booking);
        self.undated += 1;
        self.after_gaps = self.after_gaps.map(|place| place + 1);
    }

    /// Whether the id may yet pay.
    pub fn is_open(&self, id: &String) -> bool {
        !self.paid.contains(id) && !self.closed.contains(id)
    }

    /// Whether the booking at `earlier` is surely older. An undated one may be from any hidden page.
    pub fn is_before(&self, earlier: usize, later: usize) -> bool {
        match self.after_gaps.filter(|_| earlier < self.undated && later >= self.undated) {
            None => earlier < later,
            Some(after_gaps) => {
                let dated_before = self.dated_before.get(&self.bookings[earlier].id);
                later >= dated_before.map_or(after_gaps, |count| self.undated + count)
            }
        }
    }

    /// The order of two bookings, or that of their payments if a stalled cell hides it.
    pub fn order_of(&self, place: usize, other: usize) -> Option<Ordering> {
        if self.is_before(place.min(other), place.max(other)) {
            return Some(place.cmp(&other));
        }
        let is_less = self.paid_first(place, other).then_some(Ordering::Less);
        is_less.or(self.paid_first(other, place).then_some(Ordering::Greater))
    }

    /// Whether the booking at `place` is, or may be, younger than another.
    pub fn may_be_after(&self, place: usize, other: usize) -> bool {
        place != other && !self.is_before(place, other)
    }
}

/// The batches that 0.2.0 paid, from the history's rows. A finished payout's digest confirms a
/// guess at its name.
fn old_bookings(paid: Vec<(Digest, &str, Contents)>, id: Option<&str>) -> Vec<Booking> {
    let mut files: HashMap<Digest, Vec<Contents>> = HashMap::new();
    let mut batches: HashMap<&str, (usize, Digest, Vec<Contents>)> = HashMap::new();
    for (position, (digest, id, row)) in paid.into_iter().enumerate() {
        files.entry(digest).or_default().push(row);
        batches.entry(id).or_insert((position, digest, Vec::new())).2.push(row);
    }
    let months =
        id.and_then(Month::of).map_or(Vec::new(), |it| [it.before(), it.rest_of_cycle()].concat());
    let name = |(digest, mut rows): (Digest, Vec<Contents>)| {
        rows.sort();
        let mut guesses = [id, None].into_iter().chain(months.iter().map(|it| Some(&it[..])));
        let found = guesses.find(|guess| Digest::of(*guess, &rows) == digest);
        (digest, found.map_or(Name::Forgotten(digest), |id| Name::new(id, digest)))
    };
    let names: HashMap<_, _> = files.into_iter().map(name).collect();
    let mut batches: Vec<_> = batches.into_iter().collect();
    batches.sort_by_key(|(_, (position, ..))| *position);
    let booking = |(id, (_, digest, mut rows)): (&str, (usize, Digest, Vec<Contents>))| {
        rows.sort();
        let rows = rows.into_iter().map(|row| (Mark::of(row), 0)).collect();
        Booking { payout: names[&digest].clone(), id: id.to_owned(), rows }
    };
    batches.into_iter().map(booking).collect()
}
