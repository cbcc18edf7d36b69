//! Cursors that hold at every copy.
//!
//! A `matched` event that completes nothing is an *aside*: only books that told of a payment before they had its terms
//! have it. So a cursor counts the other events, and adds to their digest how many asides have followed the last.

use thistle_store::{StoreError, StoreExt};
use thistle_wallet::Place;

use super::{ASIDES, Books, DIGESTS};

/// So many more asides may be behind another copy's cursor. Each lets as many false cursors pass as none does.
const MOST_FOREIGN_ASIDES: u64 = 3;

#[derive(Clone, Copy)]
pub(super) struct Aside {
    /// The other events before it.
    counted: u64,
    /// The asides up to this one.
    all: Place,
}

impl Books {
    pub(super) fn digest(&mut self, next_id: &str) {
        self.end.pass(&next_id);
        self.store.save(DIGESTS, &self.end.count.to_be_bytes(), &self.end.digest);
    }

    /// For books whose events are equal at every copy. One that lacks an event is then behind, whatever its kind.
    pub fn without_asides(self) -> Self {
        Self { has_all_in_cursors: true, ..self }
    }

    pub(super) fn set_aside(&mut self, sequence: u64, id: &str) {
        if self.has_all_in_cursors {
            return;
        }
        let mut all = self.asides.last().map(|it| it.all).unwrap_or_default();
        all.pass(&id);
        self.store.save(ASIDES, &sequence.to_be_bytes(), &(sequence, all.digest));
        self.asides.push(Aside { counted: sequence - all.count, all });
    }

    pub(super) fn load_asides(&self) -> Result<Vec<Aside>, StoreError> {
        let stored = self.store.range::<(u64, u64)>(ASIDES, &[], usize::MAX)?;
        let aside = |(count, (_, (sequence, digest))): (u64, (_, (u64, u64)))| Aside {
            counted: sequence.saturating_sub(count),
            all: Place { count, digest },
        };
        Ok((1..).zip(stored).map(aside).collect())
    }

    /// The place after `count` events of any kind, or the start if there are fewer.
    pub(super) fn place(&self, count: u64) -> Result<Place, StoreError> {
        let digest = self.store.load(DIGESTS, &count.to_be_bytes())?;
        Ok(digest.map(|digest| Place { count, digest }).unwrap_or_default())
    }

    /// The cursor after this event.
    pub fn cursor(&self, sequence: u64) -> Result<u64, StoreError> {
        self.cursor_beside(sequence, 0)
    }

    /// The same, as a copy gives it that has `more` asides there.
    fn cursor_beside(&self, sequence: u64, more: u64) -> Result<u64, StoreError> {
        let place = self.place(sequence)?;
        let passed = self.asides.partition_point(|it| it.counted + it.all.count <= place.count);
        let all = self.asides[..passed].last().map(|it| it.all).unwrap_or_default();
        let count = place.count - all.count;
        let trailing = all.count - self.asides_before(count);
        let digest = place.digest.wrapping_sub(all.digest).wrapping_add(trailing + more);
        Ok(Place { count, digest }.cursor())
    }

    /// How many asides come before the last of `count` other events.
    fn asides_before(&self, count: u64) -> u64 {
        self.asides.partition_point(|it| it.counted < count) as u64
    }

    /// Whether these books have fewer events than are behind `number`.
    pub fn is_behind(&self, number: u64) -> bool {
        Place::count_in(number) > self.cursors.last_event - self.asides.len() as u64
    }

    /// The last event that is behind `number`, or `None` if other events were behind it where it was given. It is a
    /// cursor, one of release 0.6.0, which counted all events, or a plain sequence.
    pub fn locate(&self, number: u64) -> Result<Option<u64>, StoreError> {
        let count = Place::count_in(number);
        if self.place(count)?.is(number) {
            return Ok(Some(count));
        }
        if self.is_behind(number) {
            return Ok(None);
        }
        let (first, last) =
            (count + self.asides_before(count), count + self.asides_before(count + 1));
        let own = (first..=last).map(|sequence| (sequence, 0));
        for (sequence, more) in own.chain((1..=MOST_FOREIGN_ASIDES).map(|more| (last, more))) {
            if self.cursor_beside(sequence, more)? == number {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }
}
