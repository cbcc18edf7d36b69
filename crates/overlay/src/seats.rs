//! A roster's seats, sorted for lookups, which equal rosters in one process may share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use thistle_crypto::{Hash, PublicKey, hash};

use crate::{Position, Prefix, Seat};

#[derive(Clone, Debug)]
pub(crate) struct Seats {
    /// Both in order of position. They are apart so that history does not slow a lookup.
    pub live: Vec<Seat>,
    pub idle: Vec<Seat>,
    /// The first 8 bytes of each key with its seat's position, in order.
    by_key: Vec<(Position, Position)>,
}

fn key_order(key: &PublicKey) -> Position {
    Position::of(&Hash(key.0))
}

/// How many of `sorted` lie before `target`. Positions are spread evenly, so it guesses the place,
/// and touches a few cache lines where halving would touch sixteen. Clusters cost only that again.
fn count_before<T>(sorted: &[T], target: Position, position: impl Fn(&T) -> Position) -> usize {
    let is_before = |item: &T| position(item) < target;
    let (mut start, mut end) = (0, sorted.len());
    if sorted.len() > 64 {
        let scaled = |at: Position| ((u128::from(at.0) * sorted.len() as u128) >> 64) as usize;
        let (mut guess, mut reach) = (scaled(target), 2);
        for _ in 0..2 {
            let shifted = (guess + scaled(target)).saturating_sub(scaled(position(&sorted[guess])));
            guess = shifted.min(sorted.len() - 1);
        }
        loop {
            (start, end) = (guess.saturating_sub(reach), sorted.len().min(guess + reach));
            if (start == 0 || is_before(&sorted[start])) && !sorted.get(end).is_some_and(is_before)
            {
                break;
            }
            reach *= 4;
        }
    }
    start + sorted[start..end].partition_point(is_before)
}

/// Where a seat at `position` is or would be.
pub(crate) fn place(seats: &[Seat], position: Position) -> usize {
    count_before(seats, position, |seat| seat.position)
}

pub(crate) fn under(seats: &[Seat], prefix: Prefix) -> &[Seat] {
    let end =
        prefix.last().0.checked_add(1).map_or(seats.len(), |next| place(seats, Position(next)));
    &seats[place(seats, prefix.first())..end]
}

fn find(seats: &[Seat], position: Position) -> Result<usize, usize> {
    let index = place(seats, position);
    if seats.get(index).is_some_and(|seat| seat.position == position) {
        Ok(index)
    } else {
        Err(index)
    }
}

impl Seats {
    /// Of two seats at one position the later stage counts.
    pub fn new(mut live: Vec<Seat>) -> Self {
        live.sort_unstable_by_key(|seat| (seat.position, std::cmp::Reverse(seat.stage)));
        live.dedup_by_key(|seat| seat.position);
        let mut by_key: Vec<_> =
            live.iter().map(|seat| (key_order(&seat.key), seat.position)).collect();
        by_key.sort_unstable();
        let idle = live.extract_if(.., |seat| !seat.stage.is_live()).collect();
        live.shrink_to_fit();
        Self { live, idle, by_key }
    }

    pub fn get(&self, key: &PublicKey) -> Option<&Seat> {
        let order = key_order(key);
        let start = count_before(&self.by_key, order, |(other, _)| *other);
        let candidates = self.by_key[start..].iter().take_while(|(other, _)| *other == order);
        let seats = candidates.filter_map(|(_, position)| self.at(*position));
        seats.filter(|seat| seat.key == *key).max_by_key(|seat| (seat.stage.is_live(), seat.stage))
    }

    pub fn at(&self, position: Position) -> Option<&Seat> {
        [&self.live, &self.idle]
            .into_iter()
            .find_map(|seats| find(seats, position).ok().map(|index| &seats[index]))
    }

    /// Adds `seat`, or replaces the one with its key and position.
    pub fn put(&mut self, seat: Seat) {
        let (home, other) = match seat.stage.is_live() {
            true => (&mut self.live, &mut self.idle),
            false => (&mut self.idle, &mut self.live),
        };
        if let Ok(index) = find(other, seat.position) {
            other.remove(index);
        }
        match find(home, seat.position) {
            Ok(index) => home[index] = seat,
            Err(index) => home.insert(index, seat),
        }
        let entry = (key_order(&seat.key), seat.position);
        if let Err(index) = self.by_key.binary_search(&entry) {
            self.by_key.insert(index, entry);
        }
    }

    /// Does what [`Self::put`] would for each of `left`, in one pass. They are live now, and in order.
    pub fn put_left(&mut self, left: &[Seat]) {
        let places = Vec::from_iter(left.iter().map(|seat| place(&self.live, seat.position)));
        let ends = places.iter().copied().skip(1).chain([self.live.len()]);
        for (before, (place, end)) in places.iter().zip(ends).enumerate() {
            self.live.copy_within(place + 1..end, place - before);
        }
        self.live.truncate(self.live.len() - left.len());

        let mut end = self.idle.len();
        self.idle.extend_from_slice(left);
        for (before, seat) in left.iter().enumerate().rev() {
            let place = place(&self.idle[..end], seat.position);
            self.idle.copy_within(place..end, place + before + 1);
            (self.idle[place + before], end) = (*seat, place);
        }
    }

    /// Drops the idle seats at `positions`, which are in order.
    pub fn remove_idle(&mut self, positions: &[Position]) {
        let leaving = self.idle.extract_if(.., |it| positions.binary_search(&it.position).is_ok());
        let mut entries: Vec<_> = leaving.map(|it| (key_order(&it.key), it.position)).collect();
        entries.sort_unstable();
        let mut entries = entries.into_iter().peekable();
        self.by_key.retain(|entry| entries.next_if_eq(entry).is_none());
        self.idle.shrink_to(2 * self.idle.len());
        self.by_key.shrink_to(2 * self.by_key.len());
    }
}

/// Lets rosters with equal seats hold them once, in whatever order they learnt them. Without it a
/// simulated fleet takes memory by the square of its size. See [`crate::Roster::share`].
#[derive(Clone, Debug, Default)]
pub struct RosterPool(Arc<Mutex<BTreeMap<u128, Weak<Seats>>>>);

/// One roster's place in a pool.
#[derive(Clone, Debug)]
pub(crate) struct Share {
    pool: RosterPool,
    /// The sum of the seats' hashes, which names them. It would not withstand a search for
    /// collisions, so pools are for simulations only.
    sum: u128,
}

fn summand(seat: &Seat) -> u128 {
    let digest = hash("thistle/pooled-seat", seat).0;
    u128::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

impl Share {
    pub fn new(pool: RosterPool, seats: &mut Arc<Seats>) -> Self {
        let sum = seats.live.iter().chain(&seats.idle).map(summand).fold(0, u128::wrapping_add);
        let share = Self { pool, sum };
        share.find_or_make(seats, |_| {});
        share
    }

    /// Has `put` add the `changed` seats, without changing any other roster.
    pub fn put(&mut self, seats: &mut Arc<Seats>, changed: &[Seat], put: impl FnOnce(&mut Seats)) {
        for seat in changed {
            let replaced = seats.at(seat.position).map_or(0, summand);
            self.sum = self.sum.wrapping_sub(replaced).wrapping_add(summand(seat));
        }
        self.find_or_make(seats, put);
    }

    fn find_or_make(&self, seats: &mut Arc<Seats>, make: impl FnOnce(&mut Seats)) {
        let mut pooled = self.pool.0.lock().expect("nothing panics while it holds the pool");
        if let Some(equal) = pooled.get(&self.sum).and_then(Weak::upgrade) {
            *seats = equal;
        } else {
            make(Arc::make_mut(seats));
            pooled.retain(|_, seats| seats.strong_count() > 0);
            pooled.insert(self.sum, Arc::downgrade(seats));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stage;

    #[test]
    fn departures_in_one_pass_leave_what_they_would_one_by_one() {
        let seat = |number: u64| {
            let key = PublicKey(hash("seat", &number).0);
            let stage = if number % 7 == 3 { Stage::FOUNDER.left() } else { Stage::FOUNDER };
            Seat { position: key_order(&key), key, stage, address: ([127, 0, 0, 1], 1).into() }
        };
        for (count, first, step) in
            [(1, 0, 1), (300, 0, 1), (300, 0, 5), (300, 2, 3), (300, 256, 9)]
        {
            let mut singly = Seats::new((0..count).map(seat).collect());
            let leavers = singly.live.iter().skip(first).step_by(step);
            let left = Vec::from_iter(leavers.map(|it| Seat { stage: it.stage.left(), ..*it }));
            let mut together = singly.clone();
            left.iter().for_each(|seat| singly.put(*seat));
            together.put_left(&left);
            assert_eq!((together.live, together.idle), (singly.live, singly.idle));
        }
    }
}
