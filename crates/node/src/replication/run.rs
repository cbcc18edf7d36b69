//! Divides the notes or clearances of one long inbox, which no cell can, since they have one position.
//!
//! Their ids are hashes, so one page shows how long the rest is. A wrong guess costs only time: the
//! stripes always add up to the whole range, and one that turns out long is divided again.

use thistle_money::Address;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::{Key, Kind};

/// The stripes that one page can set going. Ids that were picked to mislead waste no more than this.
const MOST_CUTS: u128 = 8;

/// The items of one kind at one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Run {
    address: Address,
    is_of_clearances: bool,
}

impl Run {
    /// The run of `key`, and its place there.
    fn of(Key { address, kind }: Key) -> Option<(Self, u128)> {
        let (Kind::Note(id) | Kind::Clearance(id)) = kind else { return None };
        let is_of_clearances = matches!(kind, Kind::Clearance(_));
        Some((Self { address, is_of_clearances }, u128::from_be_bytes(id.0)))
    }

    fn key(self, place: u128) -> Key {
        let kind = if self.is_of_clearances { Kind::Clearance } else { Kind::Note };
        Key { address: self.address, kind: kind(NoteId(place.to_be_bytes())) }
    }
}

/// A page or a chunk that lies within one run.
#[derive(Clone, Copy)]
pub(super) struct Stride {
    pub run: Run,
    end: u128,
    width: u128,
}

impl Stride {
    pub fn of(after: Option<Key>, through: Option<Key>) -> Option<Self> {
        let ((run, start), (other, end)) = (Run::of(after?)?, Run::of(through?)?);
        (run == other && start < end).then(|| Self { run, end, width: end - start })
    }

    /// How many like it the whole run has.
    pub fn count(self) -> f64 {
        u128::MAX as f64 / self.width as f64
    }

    /// Where to cut what follows it up to `until`, for stripes of so many `strides`. They come off the
    /// front, so that what is being read and stored lies close together.
    pub fn cuts(self, until: Option<Key>, strides: u128) -> Vec<Key> {
        let until = until.and_then(Run::of).filter(|(run, _)| *run == self.run);
        let left = until.map_or(u128::MAX, |(_, place)| place).saturating_sub(self.end);
        let stripe = self.width.saturating_mul(strides);
        let numbers = 1..(left / stripe).min(MOST_CUTS + 1);
        numbers.map(|number| self.run.key(self.end + number * stripe)).collect()
    }
}

/// The ranges into which `cuts` divide the keys above `after` and up to `until`.
pub(super) fn stripes(
    after: Option<Key>,
    cuts: &[Key],
    until: Option<Key>,
) -> impl DoubleEndedIterator<Item = (Option<Key>, Option<Key>)> {
    (0..=cuts.len()).map(move |index| {
        let start = index.checked_sub(1).map(|before| cuts[before]);
        (start.or(after), cuts.get(index).copied().or(until))
    })
}

#[cfg(test)]
mod tests {
    use thistle_crypto::Hash;

    use super::*;

    const NOTES: Run = Run { address: Address(Hash([7; 32])), is_of_clearances: false };
    const CLEARANCES: Run = Run { is_of_clearances: true, ..NOTES };
    const PLACES: [u128; 9] =
        [0, 1, 2, 100, 1 << 100, 1 << 126, 1 << 127, u128::MAX - 1, u128::MAX];

    #[test]
    fn whatever_a_neighbour_names_the_stripes_make_up_just_the_rest_of_the_range() {
        let keys = [NOTES, CLEARANCES].map(|run| PLACES.map(|place| Some(run.key(place)))).concat();
        let mut divided = 0;
        for (&after, &through) in keys.iter().flat_map(|a| keys.iter().map(move |b| (a, b))) {
            let Some(stride) = Stride::of(after, through) else { continue };
            for &until in keys.iter().filter(|until| **until > through).chain([&None]) {
                let (cuts, mut reached) = (stride.cuts(until, 4), through);
                for (start, end) in stripes(through, &cuts, until) {
                    assert!(start == reached && (end.is_none() || end > start));
                    reached = end;
                }
                assert!(reached == until && cuts.len() as u128 <= MOST_CUTS);
                divided += usize::from(!cuts.is_empty());
            }
        }
        assert!(divided > 100, "{divided}");
    }

    #[test]
    fn only_what_is_two_stripes_long_is_cut() {
        let stride = Stride::of(Some(NOTES.key(10)), Some(NOTES.key(20))).unwrap();
        let cuts = |until| stride.cuts(Some(NOTES.key(until)), 4);
        assert_eq!([cuts(99), cuts(100)], [vec![], vec![NOTES.key(60)]]);
        assert!(Stride::of(Some(NOTES.key(10)), Some(CLEARANCES.key(20))).is_none());
    }
}
