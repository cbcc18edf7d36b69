//! Who keeps a place in a table that is full.
//!
//! Anybody may use room that is free. When none is, those who hold most give some up, so that first
//! comers cannot keep it from others.

use std::hash::Hash;

use foldhash::HashMap;
use thistle_protocol::Sender;

/// Whether each of the places of `holders` is kept. An eighth of `room` is left free, so that this is rare.
///
/// Subnets take turns to keep one, and so do the ports of each. Of one port's, the first are kept.
pub(crate) fn share_out(
    holders: impl Iterator<Item = Sender>,
    room: usize,
) -> std::vec::IntoIter<bool> {
    let places = Vec::from_iter(holders.enumerate());
    let mut are_kept = vec![false; places.len()];
    let places = in_turns(in_turns(places, |(_, it)| *it), |(_, it)| it.subnet);
    places.into_iter().take(room - room / 8).for_each(|(index, _)| are_kept[index] = true);
    are_kept.into_iter()
}

/// Each owner's first, then each one's second, and so on.
fn in_turns<T, K: Hash + Eq>(items: Vec<T>, owner: impl Fn(&T) -> K) -> Vec<T> {
    let mut counts = HashMap::<K, u32>::default();
    let mut turns = Vec::from_iter(items.into_iter().map(|item| {
        (*counts.entry(owner(&item)).and_modify(|count| *count += 1).or_default(), item)
    }));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, item)| item).collect()
}

#[cfg(test)]
mod tests {
    use thistle_protocol::Subnet;

    use super::*;

    #[test]
    fn subnets_keep_equal_parts_however_many_ports_they_have_and_so_do_their_ports() {
        let holders = [(1, 1, 500), (2, 1, 500), (2, 2, 500), (2, 3, 4), (3, 1, 2)].map(
            |(host, port, count)| {
                (Sender { subnet: Subnet::around([host; 4].into()), port }, count)
            },
        );
        let places = holders.into_iter().flat_map(|(it, count)| std::iter::repeat_n(it, count));
        let kept = Vec::from_iter(places.clone().zip(share_out(places, 80)));
        let counts =
            holders.map(|(holder, _)| kept.iter().filter(|it| **it == (holder, true)).count());
        assert_eq!(counts, [34, 15, 15, 4, 2]);
    }
}
