//! Keeps each provider to `f` members of a group, by the ranking that machines use.
//!
//! Strangers share providers, so here a node gives way on the roster's word alone, and an attacker
//! can use that. The journal's `providers.md` has what it costs. Nothing here need be agreed, since
//! each node decides only for itself.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Quorum, Seat};
use thistle_protocol::{Time, may_name};

/// A smaller fleet cannot do without the nodes that would stand aside. Those that are stay down to half.
pub const FEWEST_MEMBERS: usize = 256;
/// Nor can one whose three largest providers have more than this. The second is for those that are aside.
const MOST_PERCENT: [usize; 2] = [70, 85];
/// For this long a seat pushes nobody out at a provider that it has moved to.
const MOVER_YIELDS: Duration = Duration::from_secs(600);
/// Counting the providers looks up every member.
const COUNT_LASTS: Duration = Duration::from_secs(60);
const ANY_PUBLIC: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));

/// Whoever could lose all its addresses at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Provider {
    /// An autonomous system, by its number.
    Number(u32),
    /// The first address of a /16, or in IPv6 of a /32.
    Prefix(IpAddr),
}

impl fmt::Display for Provider {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Number(number) => write!(out, "AS{number}"),
            Self::Prefix(ip) => write!(out, "{ip}/{}", if ip.is_ipv4() { 16 } else { 32 }),
        }
    }
}

type Table = dyn Fn(IpAddr) -> Option<u32> + Send + Sync;

/// Says whose an address is. The default has no table, and goes by prefix.
#[derive(Clone, Default)]
pub struct Providers(Option<Arc<Table>>);

impl fmt::Debug for Providers {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(if self.0.is_some() { "a table" } else { "prefixes" })
    }
}

impl PartialEq for Providers {
    fn eq(&self, other: &Self) -> bool {
        let place = |it: &Self| it.0.as_ref().map(|table| Arc::as_ptr(table).addr());
        place(self) == place(other)
    }
}

impl Eq for Providers {}

impl Providers {
    /// With a `table` from addresses to autonomous systems.
    pub fn new(table: impl Fn(IpAddr) -> Option<u32> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(table)))
    }

    /// `None` for a private address that the table lacks, whose prefix says nothing.
    pub fn of(&self, ip: IpAddr) -> Option<Provider> {
        let prefix = Provider::Prefix(match ip {
            IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() >> 16 << 16).into(),
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 96 << 96).into(),
        });
        let listed = self.0.as_ref().and_then(|table| table(ip)).map(Provider::Number);
        listed.or(may_name(ANY_PUBLIC, ip).then_some(prefix))
    }

    /// Whether `live` has so many members at the provider of `seat` in one of its groups that it could stay aside.
    pub fn would_crowd(&self, seat: &Seat, live: &[Seat], quorum: Quorum) -> bool {
        let own = self.of(seat.machine()).filter(|_| live.len() >= FEWEST_MEMBERS / 2);
        let is_there = |other: &Seat| self.of(other.machine()) == own;
        own.is_some()
            && !seat
                .crowds_with(&seat.groups_around(live, quorum), quorum.faults(), is_there)
                .is_empty()
    }

    /// The share of `live` that its three largest providers have, rounded up.
    fn largest_percent(&self, live: &[Seat]) -> usize {
        let mut counts = BTreeMap::<Provider, usize>::new();
        let known = live.iter().filter_map(|seat| self.of(seat.machine()));
        known.for_each(|provider| *counts.entry(provider).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable();
        (100 * counts.iter().rev().take(3).sum::<usize>()).div_ceil(live.len().max(1))
    }
}

/// What a node's provider means for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Room {
    /// None of its groups has `f` others there.
    Enough,
    /// One has, and it is for them to go.
    OthersGo,
    /// One has, so it stands aside.
    GivesWay,
    /// One has, but the fleet is too small, or has too few providers, for anyone to go.
    CannotSpread,
}

/// One node's part.
pub struct Hosting {
    providers: Providers,
    /// See [`crate::Config::own_provider`].
    named: Option<u32>,
    /// The seats that have changed their provider, and until when that counts.
    movers: BTreeMap<PublicKey, Time>,
    /// [`Providers::largest_percent`], and until when it holds.
    count: Option<(usize, Time)>,
}

impl Hosting {
    /// For a node whose operator has perhaps `named` its provider.
    pub fn new(providers: Providers, named: Option<u32>) -> Self {
        Self { providers, named, movers: BTreeMap::new(), count: None }
    }

    /// What it goes by.
    pub fn providers(&self) -> &Providers {
        &self.providers
    }

    pub(crate) fn note_change(&mut self, now: Time, before: &Seat, after: &Seat) {
        let (from, to) = (before.machine(), after.machine());
        if from != to && self.providers.of(from) != self.providers.of(to) {
            self.movers.retain(|_, until| now < *until);
            self.movers.insert(after.key, now + MOVER_YIELDS);
        }
    }

    /// The provider of this node's seat, if it has one.
    pub fn provider(&self, own: &Seat) -> Option<Provider> {
        match self.providers.of(own.machine()) {
            listed @ Some(Provider::Number(_)) => listed,
            guessed => self.named.map(Provider::Number).or(guessed),
        }
    }

    /// Whether `own` has room in its `groups`, and the members that it gives way to.
    pub fn judge(
        &mut self,
        now: Time,
        (own, is_aside): (&Seat, bool),
        groups: &[(Cell, Vec<Seat>)],
        live: &[Seat],
        quorum: Quorum,
    ) -> (Room, Vec<Seat>) {
        let (provider, most) = (self.provider(own), quorum.faults());
        let is_there = |seat: &Seat| self.providers.of(seat.machine()) == provider;
        if provider.is_none() || own.crowds_with(groups, most, is_there).is_empty() {
            return (Room::Enough, Vec::new());
        }
        self.count.take_if(|(_, until)| *until <= now);
        let count = || (self.providers.largest_percent(live), now + COUNT_LASTS);
        let mut can_spread = |is_aside: bool| {
            live.len() >= FEWEST_MEMBERS >> u8::from(is_aside)
                && self.count.get_or_insert_with(count).0 <= MOST_PERCENT[usize::from(is_aside)]
        };
        if !can_spread(is_aside) {
            return (Room::CannotSpread, Vec::new());
        }
        let counts = |seat: &Seat| {
            is_there(seat) && self.movers.get(&seat.key).is_none_or(|until| *until <= now)
        };
        // The others do not count a mover, or a node that their table lacks, so it must be the one to go.
        let preferred = match counts(own) {
            true => own.gives_way_to(groups, most, counts),
            false => own.crowds_with(groups, most, counts).concat(),
        };
        (if preferred.is_empty() { Room::OthersGo } else { Room::GivesWay }, preferred)
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::{Position, Stage};

    use super::*;

    /// Evenly spaced seats, each in the /16 that `prefix` gives it.
    fn seats(count: u16, prefix: impl Fn(u16) -> u16) -> Vec<Seat> {
        let seat = |number: u16| {
            let ([a, b], [c, d]) = ((0x2000 + prefix(number)).to_be_bytes(), number.to_be_bytes());
            let mut key = [0; 32];
            key[..2].copy_from_slice(&[c, d]);
            let (position, address) = (Position(u64::from(number) << 55), ([a, b, c, d], 1).into());
            Seat { position, key: PublicKey(key), stage: Stage::FOUNDER, address }
        };
        (0..count).map(seat).collect()
    }

    fn room(hosting: &mut Hosting, minute: u64, own: (usize, bool), live: &[Seat]) -> Room {
        let (seat, quorum) = (&live[own.0], Quorum::default());
        let now = Time(0) + Duration::from_secs(60 * minute);
        hosting.judge(now, (seat, own.1), &seat.groups_around(live, quorum), live, quorum).0
    }

    fn by_prefix() -> Hosting {
        Hosting::new(Providers::default(), None)
    }

    #[test]
    fn an_address_goes_by_the_table_then_by_its_prefix_and_a_private_one_by_nothing() {
        let providers = Providers::new(|ip| (ip == IpAddr::from([10, 0, 0, 1])).then_some(7));
        let of = |ip: &str| providers.of(ip.parse().unwrap()).map(|it| it.to_string());
        assert_eq!(of("10.0.0.1").unwrap(), "AS7");
        assert_eq!(of("198.51.100.9").unwrap(), "198.51.0.0/16");
        assert_eq!(of("2001:db8:5::1").unwrap(), "2001:db8::/32");
        assert_eq!([of("10.0.0.2"), of("127.0.0.1"), of("fd00::1")], [None, None, None]);
    }

    #[test]
    fn the_third_gives_way_unless_the_fleet_is_small_or_has_few_providers() {
        let third = |count, first_apart, is_aside| {
            let live = seats(count, |it| if it < first_apart { 0 } else { it });
            room(&mut by_prefix(), 0, (2, is_aside), &live)
        };
        for (count, at_provider, rooms) in [
            (300, 2, [Room::Enough; 2]),
            (256, 3, [Room::GivesWay; 2]),
            (255, 3, [Room::CannotSpread, Room::GivesWay]),
            (127, 3, [Room::CannotSpread; 2]),
            (300, 208, [Room::GivesWay; 2]),
            (300, 209, [Room::CannotSpread, Room::GivesWay]),
            (300, 254, [Room::CannotSpread; 2]),
        ] {
            assert_eq!([false, true].map(|it| third(count, at_provider, it)), rooms, "{count}");
        }
    }

    #[test]
    fn a_mover_gives_way_for_ten_minutes_and_a_further_move_within_the_provider_changes_nothing() {
        let (live, mut hosting) = (seats(300, |it| it.max(2)), by_prefix());
        let at = |ip: [u8; 4]| Seat { address: (ip, 1).into(), ..live[0] };
        hosting.note_change(Time(0), &at([99, 0, 0, 1]), &at([0x20, 2, 9, 9]));
        hosting.note_change(Time(1), &at([0x20, 2, 9, 9]), &live[0]);
        let mut rooms = |minute| [0, 2].map(|it| room(&mut hosting, minute, (it, false), &live));
        assert_eq!(rooms(9), [Room::GivesWay, Room::OthersGo]);
        assert_eq!(rooms(10), [Room::OthersGo, Room::GivesWay]);
    }

    #[test]
    fn a_node_whose_operator_names_its_provider_gives_way_to_all_that_are_listed() {
        let live = seats(300, |it| it);
        let listed = [live[1].machine(), live[2].machine()];
        let providers = Providers::new(move |ip| listed.contains(&ip).then_some(7));
        let room = |named| room(&mut Hosting::new(providers.clone(), named), 0, (0, false), &live);
        assert_eq!([room(None), room(Some(7))], [Room::Enough, Room::GivesWay]);
    }
}
