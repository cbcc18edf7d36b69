//! A roster under churn, with each rule for keeping one machine's nodes out of one group.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Instant;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::SecretKey;
use thistle_overlay::{
    Cell, MachineShare, Peer, Position, Quorum, Seat, Stage, cells, crowding_machines,
};
use thistle_protocol::Rules;

/// How many seats on each side of a change are looked at again. All are, before each sample.
const REACH: usize = 48;
/// A change after which this many go has set nodes flapping.
const FLAPPING: usize = 1000;
const SAMPLES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Founders are spread, and nothing else is done.
    GenesisOnly,
    /// A joiner also waits while it would crowd a group.
    JoinersWait,
    /// A member also stands aside, the last by position, as long as more than a group remains.
    Always,
    /// The same, within the product's bound on a machine's share.
    ByPosition,
    /// The product's, but with one bound for going and for coming back.
    NoMargin,
    /// The product's, but with `f` to a group however many machines there are.
    Pairs,
    Product,
}

const RULES: [Rule; 7] = {
    use Rule::*;
    [GenesisOnly, JoinersWait, Always, ByPosition, NoMargin, Pairs, Product]
};

struct Fleet {
    rule: Rule,
    quorum: Quorum,
    live: Vec<Seat>,
    aside: Vec<Seat>,
    counts: BTreeMap<IpAddr, usize>,
    /// Nodes that stood aside, and that came back.
    moves: usize,
}

impl Fleet {
    fn share(&self, seat: &Seat, is_live: bool) -> MachineShare {
        let here = self.counts[&seat.machine()] + usize::from(!is_live);
        MachineShare { here, elsewhere: self.live.len() + usize::from(!is_live) - here }
    }

    fn has_room(&self, seat: &Seat, is_live: bool, is_aside: bool) -> bool {
        let share = self.share(seat, is_live);
        let all = share.here + share.elsewhere;
        match self.rule {
            Rule::GenesisOnly => false,
            Rule::JoinersWait => !is_live && all > self.quorum.size() + 1,
            Rule::Always => all > self.quorum.size() + 1,
            Rule::NoMargin => share.can_be_spread(self.quorum, false),
            Rule::ByPosition | Rule::Pairs | Rule::Product => {
                share.can_be_spread(self.quorum, is_aside)
            }
        }
    }

    fn gives_way(&self, seat: &Seat, is_aside: bool) -> bool {
        let most = match self.rule {
            Rule::Product => {
                self.share(seat, seat.stage.is_live()).most_in_group(self.quorum, is_aside)
            }
            _ => self.quorum.faults(),
        };
        let groups = seat.groups_around(&self.live, self.quorum);
        if matches!(self.rule, Rule::Product | Rule::Pairs | Rule::NoMargin) {
            return !seat
                .gives_way_to(&groups, most, |it| it.machine() == seat.machine())
                .is_empty();
        }
        let goes_first = |other: &&Seat| !seat.stage.is_live() || other.position < seat.position;
        let crowds = seat.crowds(&groups, most);
        crowds.iter().any(|it| it.iter().filter(goes_first).count() >= self.quorum.faults())
    }

    fn must_wait(&self, seat: &Seat, is_aside: bool) -> bool {
        self.has_room(seat, false, is_aside)
            && self.gives_way(&Seat { stage: Stage::SEATED, ..*seat }, is_aside)
    }

    fn must_go(&self, seat: &Seat) -> bool {
        self.has_room(seat, true, false) && self.gives_way(seat, false)
    }

    fn enter(&mut self, seat: Seat) {
        self.live.insert(self.live.partition_point(|it| *it < seat), seat);
        *self.counts.entry(seat.machine()).or_default() += 1;
    }

    fn remove(&mut self, seat: &Seat) {
        if let Ok(place) = self.live.binary_search(seat) {
            self.live.remove(place);
            *self.counts.get_mut(&seat.machine()).unwrap() -= 1;
        }
        self.aside.retain(|it| it != seat);
    }

    fn join(&mut self, seat: Seat, random: &mut ChaCha8Rng) -> usize {
        if self.must_wait(&seat, false) {
            self.aside.push(seat)
        } else {
            self.enter(seat)
        }
        self.settle(Some(seat.position), random)
    }

    /// Lets nodes go and come, one at a time, until none wants to. Returns how many went.
    fn settle(&mut self, near: Option<Position>, random: &mut ChaCha8Rng) -> usize {
        let mut went = 0;
        while went < FLAPPING {
            let (low, high) =
                near.filter(|_| self.live.len() > 8 * REACH).map_or((0, usize::MAX), |at| {
                    let place = self.live.partition_point(|it| it.position < at);
                    (place.saturating_sub(REACH), place + REACH)
                });
            let first = if low == 0 { Position(0) } else { self.live[low].position };
            let span = first..=self.live.get(high).map_or(Position(u64::MAX), |it| it.position);
            let mut waiting = self.aside.clone();
            waiting.retain(|seat| span.contains(&seat.position));
            waiting.shuffle(random);
            let mut has_returned = false;
            for seat in waiting {
                if !self.must_wait(&seat, true) {
                    self.remove(&seat);
                    self.enter(seat);
                    (self.moves, has_returned) = (self.moves + 1, true);
                }
            }
            let mut members = self.live[low..high.min(self.live.len())].to_vec();
            members.shuffle(random);
            match members.into_iter().find(|seat| self.must_go(seat)) {
                Some(seat) => {
                    self.remove(&seat);
                    self.aside.push(seat);
                    (self.moves, went) = (self.moves + 1, went + 1);
                }
                None if has_returned => {}
                None => break,
            }
        }
        went
    }
}

/// The share of groups that are crowded, and how many machines crowd any.
fn crowding(seats: &[Seat], quorum: Quorum) -> (f64, usize) {
    let peers: BTreeMap<_, _> = seats.iter().map(|seat| (seat.position, seat.peer())).collect();
    let groups = cells(&Vec::from_iter(peers.keys().copied()), quorum.size(), Cell::ALL);
    let crowds =
        groups.iter().map(|(_, it)| crowding_machines(it.iter().map(|at| peers[at]), quorum));
    let crowds: Vec<_> = crowds.filter(|machines| !machines.is_empty()).collect();
    (crowds.len() as f64 / groups.len() as f64, BTreeSet::from_iter(crowds.concat()).len())
}

/// The addresses of the member that has most, to the mean.
fn busiest(seats: &[Seat], quorum: Quorum) -> f64 {
    let mut loads = BTreeMap::from_iter(seats.iter().map(|seat| (seat.position, 0.0)));
    for (cell, members) in cells(&Vec::from_iter(loads.keys().copied()), quorum.size(), Cell::ALL) {
        members.iter().for_each(|member| *loads.get_mut(member).unwrap() += cell.share());
    }
    loads.into_values().fold(0.0, f64::max) * seats.len() as f64 / quorum.size() as f64
}

fn peer(machine: usize, random: &mut ChaCha8Rng) -> Peer {
    let address = (Ipv4Addr::from_bits(machine as u32), 1).into();
    Peer { key: SecretKey::from_seed(&random.random()).public(), address }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (numbers, names) = arguments.split_at(arguments.len().min(5));
    let numbers: Vec<usize> = numbers.iter().map(|it| it.parse().unwrap()).collect();
    let [machines, each, faults, seeds, replaced] = numbers[..] else {
        panic!("give machines, nodes on each, f, seeds, how many nodes are replaced, and rules")
    };
    let (quorum, nodes) = (Quorum::new(faults as u8).unwrap(), machines * each);
    let mut figures = BTreeMap::<String, Vec<f64>>::new();
    let mut add = |name: String, values: &[f64]| {
        let sums = figures.entry(name).or_insert(vec![0.0; values.len()]);
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value / seeds as f64);
    };
    let mut worst = BTreeMap::<String, Vec<usize>>::new();
    for seed in 0..seeds as u64 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let peers: Vec<_> = (0..nodes).map(|node| peer(node % machines, random)).collect();
        let (share, fatal) = crowding(&Rules::seat_founders(&peers), quorum);
        add("0 hashed: % crowded, fatal machines".into(), &[100.0 * share, fatal as f64]);
        add(
            "0 hashed: busiest node's load, to the mean".into(),
            &[busiest(&Rules::seat_founders(&peers), quorum)],
        );
        let start = Instant::now();
        let founders = Rules::spread_founders(quorum, &peers);
        let (seconds, (share, fatal)) =
            (start.elapsed().as_secs_f64(), crowding(&founders, quorum));
        add(
            "1 spread: % crowded, fatal machines, s".into(),
            &[100.0 * share, fatal as f64, seconds],
        );
        add("1 spread: busiest node's load, to the mean".into(), &[busiest(&founders, quorum)]);
        let is_grown = names.iter().any(|name| name == "grown");
        for rule in RULES.into_iter().filter(|rule| names.contains(&format!("{rule:?}"))) {
            let (live, aside, counts) = Default::default();
            let mut fleet = Fleet { rule, quorum, live, aside, counts, moves: 0 };
            let mut all = if is_grown { Rules::seat_founders(&peers) } else { founders.clone() };
            for (index, seat) in all.iter().enumerate() {
                if is_grown && index >= machines {
                    fleet.join(*seat, random);
                } else {
                    fleet.enter(*seat);
                }
            }
            fleet.settle(None, random);
            // The first half of the churn only ages the fleet.
            let (mut sums, mut windows, mut longest) = ([0.0; 3], 0, 0);
            let mut most_aside = 0;
            for step in 0..replaced {
                if step == replaced / 2 {
                    (fleet.moves, windows, longest) = (0, 0, 0);
                }
                let leaver = &mut all[random.random_range(0..nodes)];
                fleet.remove(leaver);
                let went = fleet.settle(Some(leaver.position), random);
                (windows, longest) = (windows + usize::from(went > 0), longest.max(went));
                let (position, key) = (Position(random.random()), peer(0, random).key);
                *leaver = Seat { position, key, stage: Stage::FOUNDER, ..*leaver };
                let went = fleet.join(*leaver, random);
                (windows, longest) = (windows + usize::from(went > 0), longest.max(went));
                most_aside = most_aside.max(fleet.aside.len());
                if step >= replaced / 2 && (step + 1) % (replaced / 2 / SAMPLES) == 0 {
                    fleet.settle(None, random);
                    let (share, fatal) = crowding(&fleet.live, quorum);
                    let values = [
                        100.0 * fleet.aside.len() as f64 / nodes as f64,
                        100.0 * share,
                        fatal as f64,
                    ];
                    sums.iter_mut().zip(values).for_each(|(sum, it)| *sum += it / SAMPLES as f64);
                }
            }
            let per_step = |count: usize| count as f64 / (replaced / 2) as f64;
            let more = [per_step(fleet.moves), per_step(windows), longest as f64];
            worst.entry(format!("{rule:?}")).or_default().push(100 * most_aside / nodes);
            let name =
                format!("2 {rule:?}: % aside, % crowded, fatal machines, moves, windows, longest");
            add(name, &[&sums[..], &more].concat());
        }
    }
    for (name, values) in figures {
        println!("{machines}x{each} f={faults} {}: {values:.3?}", &name[2..]);
    }
    println!("{machines}x{each} f={faults} most % aside in each seed: {worst:?}");
}
