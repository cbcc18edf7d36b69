//! Random schedules over many addresses, with liars, restarts, lost disks and exits.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_overlay::{Position, Prefix, Seat};

use crate::node::Node;
use crate::world::World;

struct Schedule {
    world: World,
    /// Those at which the premise still holds for safety.
    addresses: Vec<Position>,
    /// Those at which it has been broken for progress.
    stalled: BTreeSet<Position>,
    /// Every group that an honest roster has yielded, by address.
    groups: BTreeSet<(Position, Vec<usize>)>,
    wiped: BTreeSet<usize>,
    facts: Vec<Seat>,
    awake: Vec<usize>,
    founders: usize,
    /// Whether `f+1` members of a group are started on empty disks, and later get the real ones back.
    unmounts: bool,
    /// The real disks meanwhile, each with the address of the shut group.
    away: Vec<(usize, Node, Position)>,
    remounted: usize,
}

impl Schedule {
    fn new(seed: u64, unmounts: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let faults = if seed.is_multiple_of(4) { 2 } else { 1 };
        let size = 3 * usize::from(faults) + 1;
        let count = random.random_range(size + 2..5 * size);
        let positions: Vec<_> = (0..count).map(|_| Position(random.random())).collect();
        let founders = random.random_range(size..=count);
        let mut world = World::new(faults, &positions, founders, seed);
        let liars = usize::from(faults) + random.random_range(0..2);
        world.liars = (0..liars).map(|_| random.random_range(0..count)).collect();
        let addresses = (0..6).map(|_| Position(random.random())).collect();
        let (stalled, groups, wiped, facts) = Default::default();
        Self {
            world,
            addresses,
            stalled,
            groups,
            wiped,
            facts,
            awake: (0..count).collect(),
            founders,
            unmounts,
            away: Vec::new(),
            remounted: 0,
        }
    }

    fn note_groups(&mut self, number: usize) {
        let world = &self.world;
        for address in self.addresses.clone() {
            let group = world.group(&world.nodes[number].roster, address);
            let liars = group.iter().filter(|member| world.liars.contains(member)).count();
            if liars > world.quorum.faults() || group.len() < world.quorum.size() {
                self.addresses.retain(|other| *other != address);
            }
            // A member without a base also trusts the groups that its roster passed through.
            let (node, faults) = (&world.nodes[number], world.quorum.faults());
            let is_liar = |key: &_| world.liars.iter().any(|liar| world.peers[*liar].key == *key);
            if node.handover.is_member(address)
                && !node.handover.has_base(Prefix::of(address, 64).cell())
                && node
                    .roster
                    .known_groups(address)
                    .iter()
                    .any(|known| known.count(is_liar) > faults)
            {
                self.addresses.retain(|other| *other != address);
            }
            self.groups.insert((address, group));
        }
    }

    fn churn(&mut self, number: usize) {
        let world = &mut self.world;
        let subject = world.random.random_range(0..world.nodes.len());
        // Some founders always stay, so that every roster can fill a group.
        let may_leave = subject >= world.quorum.size().min(self.founders);
        if self.away.iter().any(|(away, ..)| *away == subject) {
            return self.ask_for_seat(subject, number);
        }
        let fact = match (world.seat(subject).stage.is_live(), world.random.random_range(0..10)) {
            _ if world.nodes[subject].me.is_retiring => return,
            (false, _) => world.enter(subject),
            (true, 0) if self.wiped.is_empty() => {
                world.wipe(subject);
                self.wiped.insert(subject);
                world.enter(subject)
            }
            (true, roll) if may_leave => world.leave(subject, roll % 2 == 0),
            _ => return,
        };
        self.facts.push(fact);
        world.nodes[number].learn([fact]);
        self.note_groups(subject);
    }

    fn unmount(&mut self) {
        let world = &mut self.world;
        let Some(&address) = self.addresses.choose(&mut world.random) else { return };
        let mut members = world.group(&world.issued, address);
        members.retain(|member| !world.liars.contains(member));
        let is_settled = |node: &Node| {
            node.is_sealed(address)
                && !node.me.is_retiring
                && node.roster.view(address) == world.issued.view(address)
        };
        if members.iter().all(|member| is_settled(&world.nodes[*member])) {
            for &member in members.sample(&mut world.random, world.quorum.witnesses()) {
                self.away.push((member, world.wipe(member), address));
            }
        }
    }

    /// An empty disk steps out, or takes the seat over if the handover lets it. That loses the real
    /// disk, which is excused only if the node no longer sees itself in the shut group.
    fn ask_for_seat(&mut self, subject: usize, told: usize) {
        let world = &mut self.world;
        let (node, is_live) = (&world.nodes[subject], world.seat(subject).stage.is_live());
        let fact = if !node.handover.is_old_disk_wanted() && node.first_stage.is_none() {
            let is_excused = |(away, _, address): &(usize, Node, Position)| {
                *away == subject && !world.group(&node.roster, *address).contains(&subject)
            };
            self.wiped.extend(self.away.iter().any(is_excused).then_some(subject));
            world.enter(subject)
        } else if is_live && subject >= world.quorum.size() {
            world.leave(subject, false)
        } else {
            return;
        };
        self.facts.push(fact);
        self.world.nodes[told].learn([fact]);
        self.note_groups(subject);
    }

    /// A real disk whose seat was taken over is an old one, and starts afresh.
    fn remount(&mut self) {
        for (number, mut real, _) in std::mem::take(&mut self.away) {
            if self.world.nodes[number].first_stage.is_some() {
                self.world.wipe(number);
                let fact = self.world.enter(number);
                self.facts.push(fact);
            } else {
                real.restart(self.world.random.random());
                self.world.nodes[number] = real;
                self.remounted += 1;
            }
            self.note_groups(number);
        }
    }

    /// Delivers some of what is on its way between the nodes that are awake, in any order.
    fn deliver(&mut self) {
        for _ in 0..self.world.random.random_range(1..40) {
            let world = &mut self.world;
            if world.in_flight.is_empty() {
                return;
            }
            let index = world.random.random_range(0..world.in_flight.len());
            let (from, to, _) = world.in_flight[index];
            let is_open = |end: usize| self.awake.contains(&end) || world.liars.contains(&end);
            if is_open(from) && is_open(to) {
                let packet = world.in_flight.swap_remove(index);
                world.deliver(packet);
                self.note_groups(to);
                self.world.turn(to);
            } else if world.random.random_ratio(1, 2) {
                world.in_flight.swap_remove(index);
            }
        }
    }

    fn storm(&mut self) -> Result<(), String> {
        let mut rate = |most| self.world.random.random_range(1..most);
        let (churn, gossip, writes) = (rate(8), rate(20), rate(20));
        (0..self.world.nodes.len()).for_each(|number| self.note_groups(number));
        self.world.run(4, |_| true);
        for step in 0..400 {
            let world = &mut self.world;
            if world.random.random_ratio(1, 30) {
                let odds = world.random.random_range(2..6);
                self.awake = (0..world.nodes.len())
                    .filter(|_| world.random.random_range(0..odds) > 0)
                    .collect();
            }
            if self.unmounts && step % 100 == 10 {
                if self.away.is_empty() { self.unmount() } else { self.remount() }
            }
            let world = &mut self.world;
            world.now = world.now + Duration::from_millis(40);
            let Some(&number) = self.awake.choose(&mut world.random) else { continue };
            match world.random.random_range(0..100) {
                roll if roll < churn => self.churn(number),
                roll if roll < churn + gossip => {
                    let heard: Vec<_> = self
                        .facts
                        .iter()
                        .copied()
                        .filter(|_| world.random.random_ratio(1, 3))
                        .collect();
                    world.nodes[number].learn(heard);
                }
                roll if roll < churn + gossip + writes => self.write(step),
                99 => world.nodes[number].restart(world.random.random()),
                _ => self.deliver(),
            }
            self.note_groups(number);
            self.world.turn(number);
            self.check()?;
        }
        Ok(())
    }

    /// Each address starts to be spent at its own time, and gets its rival once that has worked.
    fn write(&mut self, step: u64) {
        let Some(&address) = self.addresses.choose(&mut self.world.random) else { return };
        if step >= address.0 % 300 {
            let spend =
                if self.world.saved.contains_key(&address) && address.0 % 2 == 0 { 2 } else { 1 };
            self.awake.iter().for_each(|number| self.world.write(*number, address, spend));
        }
    }

    /// A node that lost its disk counts as a liar in the groups that it was in.
    fn note_losses(&mut self) {
        let is_faulty =
            |member: &&usize| self.world.liars.contains(member) || self.wiped.contains(member);
        for (address, group) in &self.groups {
            if group.iter().filter(is_faulty).count() > self.world.quorum.faults() {
                self.stalled.insert(*address);
            }
        }
    }

    fn check(&self) -> Result<(), String> {
        let violation =
            |address: &Position| Some(format!("{address}: {}", self.world.violation(*address)?));
        self.addresses.iter().find_map(violation).map_or(Ok(()), Err)
    }

    /// The network heals and the liars fall silent: every honest member must seal.
    fn heal(&mut self) -> Result<(), String> {
        self.world.liars_talk = false;
        self.remount();
        let facts: Vec<_> = self.world.issued.seats_under(Prefix::ROOT).copied().collect();
        self.world.tell_all(&facts);
        (0..self.world.nodes.len()).for_each(|number| self.note_groups(number));
        self.note_losses();
        let stuck = |schedule: &Self| {
            let mut addresses =
                schedule.addresses.iter().filter(|it| !schedule.stalled.contains(it));
            addresses.find_map(|address| Some((*address, schedule.world.unsealed(*address)?)))
        };
        for _ in 0..20 {
            self.world.run(5, |_| true);
            self.check()?;
            if stuck(self).is_none() {
                return Ok(());
            }
        }
        stuck(self)
            .map_or(Ok(()), |(address, number)| Err(format!("{address}: node {number} is stuck")))
    }
}

/// Returns how many addresses had a spend saved and stayed inside the premise, and how many real
/// disks were put back in time.
fn search(seeds: impl Iterator<Item = u64>, unmounts: bool) -> (usize, usize) {
    let (mut saves, mut remounted, mut failures) = (0, 0, Vec::new());
    for seed in seeds {
        let mut schedule = Schedule::new(seed, unmounts);
        if let Err(failure) = schedule.storm().and_then(|()| schedule.heal()) {
            failures.push(format!("seed {seed}: {failure}"));
        }
        remounted += schedule.remounted;
        saves +=
            schedule.addresses.iter().filter(|it| schedule.world.saved.contains_key(it)).count();
    }
    assert!(failures.is_empty(), "{failures:#?}");
    (saves, remounted)
}

#[test]
fn no_schedule_loses_a_spend_or_gets_stuck() {
    assert!(search(0..200, false).0 > 200, "the search saves too few spends to show anything");
}

#[test]
fn nor_does_one_in_which_a_group_loses_its_disks_for_a_while() {
    let (saves, remounted) = search(0..200, true);
    assert!(saves > 100 && remounted > 200, "{saves} saves and {remounted} disks show too little");
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_many_more() {
    std::thread::scope(|scope| {
        for first in 200..208 {
            let counts = move |unmounts| search((first..40_000).step_by(8), unmounts);
            scope.spawn(move || println!("saves and disks: {:?}", [false, true].map(counts)));
        }
    });
}
