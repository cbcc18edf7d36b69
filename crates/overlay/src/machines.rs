//! Which seats share a machine, and where too many of them share a group.
//!
//! A group is *crowded* if more than `f` of its members are on one machine, since losing that
//! machine then stalls it for good. In a fleet of many machines each keeps to one member of a group,
//! so that it takes `f+1` separate losses. A seat that enters only pushes others out of groups, so it can
//! crowd them with its own machine alone. One that leaves can bring any machine's seats together.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use crate::seats::{place, under};
use crate::{Cell, Peer, Position, Prefix, Quorum, Seat, cells};

/// One eviction at a time among this many members delays about one payment in a hundred.
const MEMBERS_PER_EVICTION: usize = 256;

/// Keeping a machine with this share of the members to one in a group puts up to a tenth of it aside.
const MACHINES_FOR_ONE_EACH: usize = 64;

impl Peer {
    /// Nodes with one IP address count as one machine.
    pub fn machine(&self) -> IpAddr {
        self.address.ip().to_canonical()
    }
}

impl Seat {
    /// See [`Peer::machine`].
    pub fn machine(&self) -> IpAddr {
        self.peer().machine()
    }

    /// The groups near this seat, with it as a member beside `live`, which is in order of position.
    /// They are all the groups of each node in them.
    pub fn groups_around(&self, live: &[Seat], quorum: Quorum) -> Vec<(Cell, Vec<Seat>)> {
        self.groups_within_reach(live, quorum, |half| half.len() >= quorum.size())
    }

    /// No group reaches across a split whose halves are each `enough` to fill one.
    fn groups_within_reach(
        &self,
        live: &[Seat],
        quorum: Quorum,
        enough: impl Fn(&[Seat]) -> bool,
    ) -> Vec<(Cell, Vec<Seat>)> {
        let mut scope = Prefix::ROOT;
        while scope.halves().iter().all(|half| enough(under(live, *half))) {
            scope = Prefix::of(self.position, scope.depth() + 1);
        }
        let mut around = under(live, scope).to_vec();
        around.retain(|seat| seat.position != self.position);
        around.insert(place(&around, self.position), *self);
        let positions: Vec<Position> = around.iter().map(|seat| seat.position).collect();
        let seat = |position: &Position| around[place(&around, *position)];
        let found = cells(&positions, quorum.size(), scope.cell()).into_iter();
        found.map(|(cell, members)| (cell, members.iter().map(seat).collect())).collect()
    }

    /// Whether `live` has so many members of this seat's machine in one of its groups that it could
    /// stay aside.
    pub fn would_crowd(&self, live: &[Seat], quorum: Quorum) -> bool {
        let most = MachineShare::with(self, live).most_in_group(quorum, true);
        !self.crowds(&self.groups_around(live, quorum), most).is_empty()
    }

    /// For each of `groups` in which its machine has over `most` members, the others of them.
    pub fn crowds(&self, groups: &[(Cell, Vec<Seat>)], most: usize) -> Vec<Vec<Seat>> {
        self.crowds_with(groups, most, |seat| seat.machine() == self.machine())
    }

    /// The same for any seats that would be lost together with this one.
    pub fn crowds_with(
        &self,
        groups: &[(Cell, Vec<Seat>)],
        most: usize,
        shares_fate: impl Fn(&Seat) -> bool,
    ) -> Vec<Vec<Seat>> {
        let is_sibling = |seat: &&Seat| seat.key != self.key && shares_fate(seat);
        let own = groups.iter().filter(|(_, members)| members.contains(self));
        let siblings = own.map(|(_, members)| members.iter().filter(is_sibling).copied().collect());
        siblings.filter(|siblings: &Vec<Seat>| siblings.len() >= most).collect()
    }

    /// The seats of `live` that it could find `most` of in one group with it, if any others that would be
    /// lost together with it have in truth gone, or never came.
    pub fn could_crowd_with(
        &self,
        live: &[Seat],
        quorum: Quorum,
        most: usize,
        shares_fate: impl Fn(&Seat) -> bool,
    ) -> Vec<Seat> {
        let is_sibling = |seat: &&Seat| seat.key != self.key && shares_fate(seat);
        let is_full = |half: &[Seat]| {
            half.iter().filter(|it| !is_sibling(it)).nth(quorum.size() - 1).is_some()
        };
        let groups = self.groups_within_reach(live, quorum, is_full);
        let seats = groups.iter().flat_map(|(_, members)| members);
        let rest = BTreeSet::from_iter(seats.filter(|it| !is_sibling(it)).map(|it| it.position));
        let mut found = BTreeSet::new();
        for (cell, members) in &groups {
            let siblings = Vec::from_iter(members.iter().filter(is_sibling).copied());
            let is_drawn_in = || {
                let mut fewer = rest.clone();
                fewer.extend(siblings[..most].iter().map(|seat| seat.position));
                let groups = cells(&Vec::from_iter(fewer), quorum.size(), *cell);
                groups.iter().any(|(_, members)| members.contains(&self.position))
            };
            if siblings.len() >= most && (members.contains(self) || is_drawn_in()) {
                found.extend(siblings);
            }
        }
        Vec::from_iter(found)
    }

    /// The seats that it should leave its `groups` to, if any, of those that would be lost together with it.
    ///
    /// Of members, the `most` that serve most addresses stay. An outsider displaces nobody, since the
    /// group would be crowded until that member had gone.
    pub fn gives_way_to(
        &self,
        groups: &[(Cell, Vec<Seat>)],
        most: usize,
        shares_fate: impl Fn(&Seat) -> bool,
    ) -> Vec<Seat> {
        let served = |seat: &Seat| -> u128 {
            let own = groups.iter().filter(|(_, members)| members.contains(seat));
            own.map(|(cell, _)| 1 << (64 - cell.fixed_bits())).sum()
        };
        let goes_first = |other: &Seat| {
            !self.stage.is_live() || (served(other), self.position) > (served(self), other.position)
        };
        let mut found = Vec::new();
        for mut siblings in self.crowds_with(groups, most, shares_fate) {
            siblings.retain(goes_first);
            if siblings.len() >= most {
                found.append(&mut siblings);
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

/// The machines that have more than `f` of one group's `members`.
pub fn crowding_machines(members: impl IntoIterator<Item = Peer>, quorum: Quorum) -> Vec<IpAddr> {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    members.into_iter().for_each(|peer| *counts.entry(peer.machine()).or_default() += 1);
    counts.into_iter().filter(|(_, count)| *count > quorum.faults()).map(|it| it.0).collect()
}

/// Whether `own` and `live` are on enough machines to fill a group with `f` from each. A machine's last
/// member never stands aside, so that cannot change the answer.
pub fn has_machines_to_spread(own: &Seat, live: &[Seat], quorum: Quorum) -> bool {
    let mut seen = BTreeSet::new();
    let mut machines = [own].into_iter().chain(live).filter(|seat| seen.insert(seat.machine()));
    machines.nth(quorum.size().div_ceil(quorum.faults().max(1)) - 1).is_some()
}

/// How much of a fleet one machine runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachineShare {
    /// Its members.
    pub here: usize,
    /// All other members.
    pub elsewhere: usize,
}

impl MachineShare {
    /// The share of `machine` in `live`.
    pub fn of(machine: IpAddr, live: &[Seat]) -> Self {
        let here = live.iter().filter(|seat| seat.machine() == machine).count();
        Self { here, elsewhere: live.len() - here }
    }

    /// The share of the machine of `seat`, with that as a member beside `live`.
    pub fn with(seat: &Seat, live: &[Seat]) -> Self {
        let share = Self::of(seat.machine(), live);
        Self { here: share.here + usize::from(!seat.stage.is_live()), ..share }
    }

    /// How many members the machine keeps in one group, if it [can be spread](Self::can_be_spread).
    /// As there, a seat that `is_aside` stays so up to twice the share.
    pub fn most_in_group(self, quorum: Quorum, is_aside: bool) -> usize {
        let members = (self.here + self.elsewhere) * if is_aside { 2 } else { 1 };
        if self.here * MACHINES_FOR_ONE_EACH <= members { 1 } else { quorum.faults() }
    }

    /// How many evictions at once a fleet of so many `members` hardly feels.
    pub fn evictions_at_once(members: usize) -> usize {
        (members / MEMBERS_PER_EVICTION).max(1)
    }

    /// Whether all its nodes may be evicted at once.
    pub fn is_small(self) -> bool {
        self.here <= Self::evictions_at_once(self.here + self.elsewhere)
    }

    /// Whether the fleet can do without the seats that crowd this machine's groups. If a machine
    /// runs more than this, so many would stand aside that the rest were cheap to capture.
    ///
    /// A seat that `is_aside` already stays so up to twice that share, because each that follows it
    /// changes the shares of all. The journal's `machines.md` has the figures.
    pub fn can_be_spread(self, quorum: Quorum, is_aside: bool) -> bool {
        self.can_spare_one(quorum) && self.is_modest(quorum, is_aside)
    }

    /// A fleet of just one group could evict nobody.
    pub fn can_spare_one(self, quorum: Quorum) -> bool {
        self.here + self.elsewhere > quorum.size() + 1
    }

    /// The bound on the share in [`Self::can_be_spread`].
    pub fn is_modest(self, quorum: Quorum, is_aside: bool) -> bool {
        let needed = quorum.majority() * self.here.saturating_sub(quorum.faults());
        self.elsewhere * if is_aside { 2 } else { 1 } >= needed
    }
}

/// Whether `machine` is spread whatever its share, since the rest of `live` is a sound fleet by itself:
/// all its machines are [modest](MachineShare::is_modest), and it has a majority's worth of the `seeds`.
/// Strangers can buy the first cheaply beside a fleet of one machine, but not the second.
pub fn stands_without(
    machine: IpAddr,
    live: &[Seat],
    seeds: &[Peer],
    quorum: Quorum,
    is_aside: bool,
) -> bool {
    let seeds = BTreeSet::from_iter(seeds.iter().map(|seed| seed.key));
    let (mut counts, mut trusted) = (BTreeMap::<IpAddr, usize>::new(), 0);
    for seat in live.iter().filter(|seat| seat.machine() != machine) {
        *counts.entry(seat.machine()).or_default() += 1;
        trusted += usize::from(seeds.contains(&seat.key));
    }
    let (rest, here) = (counts.values().sum::<usize>(), counts.into_values().max().unwrap_or(0));
    trusted >= quorum.majority()
        && rest + quorum.faults() > quorum.size()
        && MachineShare { here, elsewhere: rest - here }.is_modest(quorum, is_aside)
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{PublicKey, hash};

    use super::*;
    use crate::Stage;

    #[test]
    fn a_seat_could_crowd_just_if_it_would_beside_some_of_its_siblings() {
        let (quorum, mut hidden) = (Quorum::default(), 0);
        for seed in 0..1500_u32 {
            let seat = |number: u8| {
                let key = hash("test", &(seed, number));
                let address = ([10, 0, 0, number.saturating_sub(4)], 1).into();
                let stage = Stage::FOUNDER;
                Seat { position: Position::of(&key), key: PublicKey(key.0), stage, address }
            };
            // The first five share a machine.
            let (own, last) = (seat(0), 12 + (seed % 24) as u8);
            let with = |subset: u8| {
                let present = (1..last).filter(|it| *it > 4 || subset >> (it - 1) & 1 == 1);
                Vec::from_iter(BTreeSet::from_iter(present.map(seat)))
            };
            let crowds =
                |subset| !own.crowds(&own.groups_around(&with(subset), quorum), 2).is_empty();
            let found =
                own.could_crowd_with(&with(15), quorum, 2, |it| it.machine() == own.machine());
            assert_eq!(!found.is_empty(), (0..16).any(crowds), "seed {seed}");
            hidden += usize::from(!found.is_empty() && !crowds(15));
        }
        assert!(hidden >= 10, "{hidden} cases show too little");
    }
}
