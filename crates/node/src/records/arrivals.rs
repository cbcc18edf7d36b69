//! The notes that have lately come into long inboxes, in order. None of it is stored.
//!
//! Each has a number, and a *bookmark* is the number of the next. They begin at random, so that a bookmark
//! of an earlier run fits none of this one.

use std::collections::VecDeque;

use foldhash::HashMap;
use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::Recent;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::limits::MAX_ARRIVALS;

/// Up to 10 MiB, or 10 s of the busiest shop.
const MAX_NOTES: usize = 65_536;
/// At least so many of the inboxes that were last asked after are followed. An owner has two.
const FOLLOWED_INBOXES: usize = 1024;
/// It only uses up a number.
const NOBODYS: (Address, NoteId) = (Address(Hash([0; 32])), NoteId([0; 16]));

pub(crate) struct Arrivals {
    notes: VecDeque<(Address, NoteId)>,
    /// The numbers of those that are not cleared.
    numbers: HashMap<(Address, NoteId), u64>,
    /// The number of the first note.
    first: u64,
    /// The number from which on each inbox has been followed.
    followed: Recent<Address, u64>,
}

impl Default for Arrivals {
    fn default() -> Self {
        let (notes, numbers) = Default::default();
        Self { notes, numbers, first: 0, followed: Recent::new(FOLLOWED_INBOXES) }
    }
}

impl Arrivals {
    pub(super) fn add(&mut self, inbox: &Address, id: NoteId) {
        if self.followed.get(inbox).is_some() {
            self.numbers.insert((*inbox, id), self.first + self.notes.len() as u64);
            self.push(*inbox, id);
        }
    }

    /// A listing would not show it either, and a reader that missed its push would ask each member for it in vain.
    pub(super) fn clear(&mut self, inbox: &Address, id: NoteId) {
        if let Some(number) = self.numbers.remove(&(*inbox, id)) {
            self.notes[(number - self.first) as usize] = NOBODYS;
        }
    }

    fn push(&mut self, inbox: Address, id: NoteId) {
        if self.notes.len() == MAX_NOTES {
            self.notes.pop_front().and_then(|note| self.numbers.remove(&note));
            self.first += 1;
        }
        self.notes.push_back((inbox, id));
    }

    /// A page of the notes from `bookmark` on, if none can be missing, and the next bookmark.
    pub fn since(
        &mut self,
        inboxes: [Address; 2],
        bookmark: Option<u64>,
        random: u64,
    ) -> (Option<Vec<NoteId>>, u64) {
        if self.notes.is_empty() {
            self.first = random / 2;
        }
        if inboxes.iter().any(|it| self.followed.get(it).is_none()) {
            // It uses up a number, so that no bookmark fits from an earlier time that they were followed.
            self.push(NOBODYS.0, NOBODYS.1);
        }
        let first = self.first;
        let end = first + self.notes.len() as u64;
        let followed = inboxes.map(|it| self.followed.get(&it).copied().unwrap_or(end));
        inboxes
            .into_iter()
            .zip(followed)
            .for_each(|(inbox, from)| self.followed.insert(inbox, from));
        let known = followed.into_iter().fold(first, u64::max)..=end;
        let Some(start) = bookmark.filter(|it| known.contains(it)) else { return (None, end) };
        let notes = (start..).zip(self.notes.range((start - first) as usize..));
        let mut notes = notes.filter(|(_, (inbox, _))| inboxes.contains(inbox));
        let ids = notes.by_ref().take(MAX_ARRIVALS).map(|(_, (_, id))| *id).collect();
        (Some(ids), notes.next().map_or(end, |(number, _)| number))
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;

    use super::*;

    fn inboxes(owner: usize) -> [Address; 2] {
        [0, 1].map(|which| Address(hash("inbox", &(owner as u64, which))))
    }

    fn id(number: usize) -> NoteId {
        NoteId((number as u128).to_be_bytes())
    }

    #[test]
    fn pages_have_each_note_of_both_inboxes_once_and_no_other() {
        let mut arrivals = Arrivals::default();
        let (unknown, start) = arrivals.since(inboxes(0), None, 77);
        arrivals.since(inboxes(1), None, 88);
        for number in 0..3 * (MAX_ARRIVALS + 5) {
            arrivals.add(&inboxes(number % 3)[number % 2], id(number));
        }
        let (first, middle) = arrivals.since(inboxes(0), Some(start), 0);
        let (second, end) = arrivals.since(inboxes(0), Some(middle), 0);
        let all = Vec::from_iter((0..MAX_ARRIVALS + 5).map(|it| id(3 * it)));
        assert_eq!((unknown, [first.unwrap(), second.unwrap()].concat()), (None, all));
        assert_eq!(arrivals.since(inboxes(0), Some(end), 0), (Some(Vec::new()), end));
    }

    #[test]
    fn a_page_leaves_out_the_notes_that_are_cleared_from_its_own_inboxes() {
        let mut arrivals = Arrivals::default();
        arrivals.since(inboxes(0), None, 77);
        (0..MAX_NOTES).for_each(|number| arrivals.add(&inboxes(0)[0], id(number)));
        let (_, start) = arrivals.since(inboxes(0), None, 0);
        (MAX_NOTES..MAX_NOTES + 3).for_each(|number| arrivals.add(&inboxes(0)[0], id(number)));
        for (owner, number) in [(0, 0), (1, MAX_NOTES), (0, MAX_NOTES + 1)] {
            arrivals.clear(&inboxes(owner)[0], id(number));
        }
        let page = arrivals.since(inboxes(0), Some(start), 0).0;
        assert_eq!(page, Some(vec![id(MAX_NOTES), id(MAX_NOTES + 2)]));
    }

    #[test]
    fn a_bookmark_is_refused_whenever_a_note_may_be_missing() {
        let losses: [fn(&mut Arrivals); 3] = [
            |it| *it = Arrivals::default(),
            |it| (0..=MAX_NOTES).for_each(|number| it.add(&inboxes(0)[0], id(number))),
            |it| (1..=FOLLOWED_INBOXES + 1).for_each(|owner| _ = it.since(inboxes(owner), None, 0)),
        ];
        for lose in losses {
            let mut arrivals = Arrivals::default();
            let (_, bookmark) = arrivals.since(inboxes(0), None, 1 << 40);
            lose(&mut arrivals);
            arrivals.add(&inboxes(0)[0], id(0));
            for _ in 0..2 {
                assert_eq!(arrivals.since(inboxes(0), Some(bookmark), 1 << 50).0, None);
            }
        }
    }
}
