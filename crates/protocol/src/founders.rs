//! Where the founders sit. Each founder repeats this from the published list, perhaps with another
//! release, so the results must never change.

use std::collections::BTreeMap;
use std::net::IpAddr;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_overlay::{MachineShare, Peer, Position, Quorum, Seat, Stage};

use crate::Rules;

/// How many positions a founder tries in one pass.
const DRAWS: u32 = 32;
/// A founder that moves can leave a crowd behind, for the next pass.
const PASSES: u32 = 16;
/// The passes can end in a crowd that no single move undoes. The search then begins anew, as often as
/// it takes to place this many founders in all.
const SEATS_IN_ALL_SEARCHES: usize = 8192;

fn salt(founders: &[Peer]) -> Hash {
    let mut keys: Vec<PublicKey> = founders.iter().map(|peer| peer.key).collect();
    keys.sort_unstable();
    hash("thistle/founder-keys", &keys)
}

impl Rules {
    /// Seats for a list of founders, in its order, whatever their machines. Each position depends on
    /// all the keys. Releases up to 0.2.0 founded networks so.
    pub fn seat_founders(founders: &[Peer]) -> Vec<Seat> {
        first_seats(salt(founders), founders)
    }

    /// The same, but a founder that would crowd a group with its machine draws again. It takes the
    /// first position that fits, so nobody chooses, and the order of the list does not matter.
    pub fn spread_founders(quorum: Quorum, founders: &[Peer]) -> Vec<Seat> {
        let salt = salt(founders);
        let again = (1..SEATS_IN_ALL_SEARCHES / founders.len().max(1)).map(|number| {
            search(quorum, hash("thistle/founder-search", &(salt, number as u64)), founders)
        });
        let first = search(quorum, salt, founders);
        std::iter::once(first.clone()).chain(again).find(|it| it.is_spread).unwrap_or(first).seats
    }

    /// The seats that these rules commit to, if they are those of `founders`.
    pub fn founders_seats(&self, founders: &[Peer]) -> Option<Vec<Seat>> {
        let is_named = |seats: &Vec<Seat>| self.first_level(seats).is_some();
        // Release 0.3.0 kept the first search's seats, crowded or not.
        let first_search = || search(self.quorum, salt(founders), founders).seats;
        Some(Self::seat_founders(founders))
            .filter(is_named)
            .or_else(|| Some(first_search()).filter(is_named))
            .or_else(|| Some(Self::spread_founders(self.quorum, founders)).filter(is_named))
    }
}

fn first_seats(salt: Hash, founders: &[Peer]) -> Vec<Seat> {
    let seat = |peer: &Peer| Seat {
        position: Position::of(&hash("thistle/founder-position", &(salt, peer.key))),
        key: peer.key,
        stage: Stage::FOUNDER,
        address: peer.address,
    };
    founders.iter().map(seat).collect()
}

#[derive(Clone)]
struct Search {
    seats: Vec<Seat>,
    /// No founder that could fit has more than `f` of its machine in a group.
    is_spread: bool,
}

fn search(quorum: Quorum, salt: Hash, founders: &[Peer]) -> Search {
    let mut seats = first_seats(salt, founders);
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    seats.iter().for_each(|seat| *counts.entry(seat.machine()).or_default() += 1);
    // A machine with over `f` in every `3f+1` seats fits nowhere.
    let most = seats.len() * quorum.faults() / quorum.size();
    let mut movers = Vec::from_iter(0..seats.len());
    let in_group = |seat: &Seat| {
        let here = counts[&seat.machine()];
        MachineShare { here, elsewhere: founders.len() - here }.most_in_group(quorum, false)
    };
    movers.retain(|it| (in_group(&seats[*it]) + 1..=most).contains(&counts[&seats[*it].machine()]));
    movers.sort_by_key(|index| seats[*index].position);
    let fits = |seat: &Seat, others: &[Seat]| {
        seat.crowds(&seat.groups_around(others, quorum), in_group(seat)).is_empty()
    };
    let mut placed = seats.clone();
    placed.sort_unstable();
    for pass in 0..PASSES {
        let mut was_crowded = false;
        for index in &movers {
            let seat = &mut seats[*index];
            if fits(seat, &placed) {
                continue;
            }
            was_crowded = true;
            placed.remove(placed.partition_point(|other| other < seat));
            let mut redrawn = (pass * DRAWS..(pass + 1) * DRAWS).map(|draw| Seat {
                position: Position::of(&hash("thistle/founder-redraw", &(salt, seat.key, draw))),
                ..*seat
            });
            *seat = redrawn.find(|seat| fits(seat, &placed)).unwrap_or(*seat);
            placed.insert(placed.partition_point(|other| other < seat), *seat);
        }
        if !was_crowded {
            break;
        }
    }
    let is_spread = movers
        .iter()
        .map(|index| &seats[*index])
        .all(|seat| seat.crowds(&seat.groups_around(&placed, quorum), quorum.faults()).is_empty());
    Search { seats, is_spread }
}

/// The seeds of a new network: the first founders, but none that would be the `f+1`th of its machine
/// while another could serve.
pub fn first_seeds(quorum: Quorum, founders: &[Peer]) -> Vec<Peer> {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    let mut seeds = founders.to_vec();
    seeds.sort_by_cached_key(|peer| {
        let count = counts.entry(peer.machine()).or_default();
        std::mem::replace(count, *count + 1) / quorum.faults()
    });
    seeds.truncate(quorum.size());
    seeds
}
