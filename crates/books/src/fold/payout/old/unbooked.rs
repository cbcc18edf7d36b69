//! The payouts of releases up to 0.2.0, which booked nothing.
//!
//! Their batches' ids hold a digest of the `--id` and all the rows. So a guess at the name can be checked
//! once every batch has paid, and not otherwise.

use std::collections::{BTreeMap, HashMap};

use thistle_money::NetworkId;
use thistle_payout_rules::{Digest, Mark};
use thistle_store::StoreError;

use super::register::{Date, IN_THE_LOG, Unbooked};
use super::rows::{Booking, Contents, Name};
use crate::books::Books;
use crate::fold::payout::batch::ROWS_PER_BATCH;
use crate::payment::{Destination, Line, Order};

/// The batches of one file that paid with no booking.
pub struct OldFile {
    pub digest: Digest,
    pub payout: Name,
    pub batches: Vec<(Date, Booking)>,
}

impl OldFile {
    /// Whether it may have any name, since it may lack batches.
    pub fn is_nameless(&self) -> bool {
        let sizes = self.batches.iter().map(|(_, it)| (&it.id, it.rows.len()));
        matches!(self.payout, Name::Forgotten(_)) && !is_whole_file(self.digest, sizes)
    }
}

/// Whether these ids, each with its count of rows, run from this file's first batch to a last one.
/// A full batch may be the last too, but nothing shows that.
fn is_whole_file<'a>(file: Digest, batches: impl Iterator<Item = (&'a String, usize)>) -> bool {
    let (ids, sizes): (std::collections::HashSet<_>, Vec<_>) = batches.unzip();
    (0..ids.len()).all(|number| ids.contains(&file.batch_id(number)))
        && sizes.iter().any(|rows| *rows < ROWS_PER_BATCH)
}

fn contents(lines: &[Line], network: NetworkId) -> impl Iterator<Item = Contents<'_>> {
    lines.iter().filter_map(move |line| match line.to {
        Destination::Wallet(keys) => Some((keys.address(network), line.amount, &line.memo[..])),
        Destination::Key(_) => None,
    })
}

impl Books {
    /// Each has its name if that is one of the `guesses`, or if a later release has booked a part of it.
    /// The `waiting` orders count as parts of theirs.
    pub fn old_files(
        &self,
        network: NetworkId,
        guesses: &[String],
        waiting: &[Order],
    ) -> Result<Vec<OldFile>, StoreError> {
        let mut files: HashMap<Digest, Vec<(String, Unbooked)>> = HashMap::new();
        let waiting = waiting.iter().filter_map(|Order { id, lines }| {
            Some((id.clone()?, Unbooked { date: (IN_THE_LOG, 0), lines: lines.clone() }))
        });
        for (id, unbooked) in waiting.chain(self.unbooked()?).collect::<BTreeMap<_, _>>() {
            if let Some(digest) = Digest::in_id(&id) {
                files.entry(digest).or_default().push((id, unbooked));
            }
        }
        let file = |(digest, batches): (Digest, Vec<(String, Unbooked)>)| {
            let payout = self.payout_of_file(digest)?.unwrap_or_else(|| {
                let rows = batches.iter().flat_map(|(_, it)| contents(&it.lines, network));
                guess_name(digest, rows.collect(), guesses)
            });
            let booking = |(id, Unbooked { date, lines })| {
                let mut rows: Vec<_> = contents(&lines, network).collect();
                rows.sort();
                let rows = rows.into_iter().map(|row| (Mark::of(row), 0)).collect();
                (date, Booking { payout: payout.clone(), id, rows })
            };
            let batches = batches.into_iter().map(booking).collect();
            Ok(OldFile { digest, payout, batches })
        };
        files.into_iter().map(file).collect()
    }
}

fn guess_name(digest: Digest, mut rows: Vec<Contents>, guesses: &[String]) -> Name {
    rows.sort();
    let mut guesses = guesses.iter().map(|it| Some(&it[..])).chain([None]);
    let found = guesses.find(|guess| Digest::of(*guess, &rows) == digest);
    found.map_or(Name::Forgotten(digest), |id| Name::new(id, digest))
}
