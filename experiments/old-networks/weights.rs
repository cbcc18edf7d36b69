//! The handover model of one address, with each way of telling that a base excuses a view.
//!
//!     rustc -O --edition 2024 weights.rs && ./weights RUNS [RULE...]
//!
//! Nodes lie at 8-bit distances from the address, crowded towards it so that scopes often jump by several
//! bits. The adversary makes any fact at any time, and replays them to anyone in any order.

use std::collections::HashMap;

const N: usize = 16;
const FAULTS: u32 = 1;
const SIZE: u32 = 3 * FAULTS + 1;
const MAJORITY: u32 = 2 * FAULTS + 1;

type Nodes = u32;
/// A stage for each node: 0 is absent, an even one is live, and an odd one has left.
type Roster = [u8; N];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The base has every fact of the view.
    Exact,
    /// The product's rule, with parts that are so many bits longer than the scope.
    Weighed(u32),
    /// The same without the check that no group can have lain inside one part.
    Unguarded(u32),
    /// Controls: any other base excuses, or none does.
    Any,
    Never,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct View {
    stages: Roster,
    /// It covers the distances below two to this power.
    bits: u32,
}

fn each(set: Nodes) -> impl Iterator<Item = usize> {
    (0..N).filter(move |node| set >> node & 1 == 1)
}

fn live(roster: &Roster) -> Nodes {
    (0..N).filter(|node| roster[*node] != 0 && roster[*node] & 1 == 0).map(|node| 1 << node).sum()
}

fn group(roster: &Roster) -> Nodes {
    each(live(roster)).take(SIZE as usize).map(|node| 1 << node).sum()
}

struct Random(u64);

impl Random {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ mixed >> 31) % bound as u64) as usize
    }

    fn one_of(&mut self, set: Nodes) -> Option<usize> {
        let count = set.count_ones() as usize;
        (count > 0).then(|| each(set).nth(self.below(count)))?
    }
}

#[derive(Clone, Default)]
struct Node {
    roster: Roster,
    owed: Vec<View>,
    has_spoken: bool,
    is_released: bool,
    spends: u8,
    reports: Vec<(usize, Vec<View>, u8)>,
}

struct World {
    rule: Rule,
    /// In order.
    distances: Vec<u32>,
    nodes: Vec<Node>,
    liars: Nodes,
    liars_talk: bool,
    acknowledgements: HashMap<(u8, Roster), Nodes>,
    saved: u8,
    is_beyond_premise: bool,
}

impl World {
    fn view_of(&self, roster: &Roster) -> View {
        let members = group(roster);
        let farthest = if members.count_ones() < SIZE {
            255
        } else {
            self.distances[members.ilog2() as usize]
        };
        let (bits, mut stages) = (farthest.ilog2() + 1, *roster);
        stages[self.distances.partition_point(|distance| distance >> bits == 0)..].fill(0);
        View { stages, bits }
    }

    fn view(&self, node: usize) -> View {
        self.view_of(&self.nodes[node].roster)
    }

    /// Sums `value` of each stage by part, over the narrowest of `views`, if all can weigh it.
    fn weigh(
        &self,
        view: &View,
        views: &[&View],
        part_bits: u32,
        value: fn(u8) -> u32,
    ) -> Option<[u32; 16]> {
        let within = views.iter().map(|view| view.bits).min()?;
        let shift = views.iter().map(|view| view.bits).max()?.saturating_sub(part_bits);
        let mut weights = [0; 16];
        for (node, distance) in
            self.distances.iter().enumerate().filter(|(_, it)| **it >> within == 0)
        {
            weights[(distance >> shift) as usize] += value(view.stages[node]);
        }
        (shift <= within).then_some(weights)
    }

    fn excuses(&self, base: &View, view: &View, present: &View) -> bool {
        let outweighs = |bits| {
            let [own, other] =
                [base, view].map(|it| self.weigh(it, &[base, view], bits, u32::from));
            own.zip(other)
                .is_some_and(|(own, other)| own != other && (0..16).all(|at| own[at] >= other[at]))
        };
        let stayed_wide = |bits| {
            let weigh = |it, value| self.weigh(it, &[base, view, present], bits, value);
            let members = weigh(base, |stage| u32::from(stage != 0 && stage & 1 == 0));
            let [before, now] = [base, present].map(|it| weigh(it, |stage| u32::from(stage / 2)));
            members.zip(before.zip(now)).is_some_and(|(members, (before, now))| {
                (0..16).all(|at| members[at] + now[at].saturating_sub(before[at]) < SIZE)
            })
        };
        let is_known = |node: usize| {
            self.distances[node] >> base.bits != 0 || base.stages[node] >= view.stages[node]
        };
        base != view
            && match self.rule {
                Rule::Exact => (0..self.nodes.len()).all(is_known),
                Rule::Weighed(bits) => base == present || outweighs(bits) && stayed_wide(bits),
                Rule::Unguarded(bits) => base == present || outweighs(bits),
                Rule::Any => true,
                Rule::Never => false,
            }
    }

    fn is_sealed(&self, node: usize) -> bool {
        let members = group(&self.nodes[node].roster);
        self.nodes[node].owed.is_empty() && members >> node & 1 == 1 && members.count_ones() == SIZE
    }

    fn learn(&mut self, number: usize, facts: Roster) {
        let before = self.view(number);
        let roster = std::array::from_fn(|node| self.nodes[number].roster[node].max(facts[node]));
        self.nodes[number].roster = roster;
        self.is_beyond_premise |= (group(&roster) & self.liars).count_ones() > FAULTS;
        if self.view(number) != before {
            let node = &mut self.nodes[number];
            if std::mem::take(&mut node.has_spoken) && !node.owed.contains(&before) {
                node.owed.push(before);
            }
            (node.reports, node.is_released) = (Vec::new(), false);
        }
    }

    fn ask(&mut self, asker: usize, other: usize) {
        if self.liars >> other & 1 == 1 {
            return;
        }
        self.learn(other, self.view(asker).stages);
        self.learn(asker, self.view(other).stages);
        if !self.nodes[other].is_released && self.view(other) == self.view(asker) {
            self.nodes[other].has_spoken = true;
            let report = (other, self.nodes[other].owed.clone(), self.nodes[other].spends);
            self.nodes[asker].reports.retain(|(earlier, ..)| *earlier != other);
            self.nodes[asker].reports.push(report);
        }
    }

    /// It first tries the worst case, in which only the reports without a spend have arrived.
    fn seal(&mut self, number: usize) {
        for most_spends in [0, 3] {
            let (node, present) = (&self.nodes[number], self.view(number));
            let members = group(&present.stages);
            if node.owed.is_empty() || members >> number & 1 == 0 || members.count_ones() < SIZE {
                return;
            }
            let talking = if self.liars_talk { self.liars } else { 0 };
            let reports = || node.reports.iter().filter(|(.., spends)| *spends <= most_spends);
            let mut heard = reports().fold(talking, |set, (other, ..)| set | 1 << other);
            let has_witnesses = |set: Nodes| {
                node.owed
                    .iter()
                    .chain([&present])
                    .any(|it| (group(&it.stages) & set).count_ones() > FAULTS)
            };
            let is_settled = |view: &View, heard: Nodes| {
                let beyond = reports().filter(|(_, owed, _)| {
                    self.excuses(owed.first().unwrap_or(&present), view, &present)
                });
                group(&view.stages).count_ones() < SIZE
                    || (group(&view.stages) & heard).count_ones() >= MAJORITY
                    || has_witnesses(
                        beyond.fold(talking, |set, (other, ..)| set | 1 << other) & heard,
                    )
            };
            while let Some((other, ..)) = reports().find(|(other, owed, _)| {
                heard >> other & 1 == 1 && !owed.iter().all(|it| is_settled(it, heard))
            }) {
                heard &= !(1 << other);
            }
            if has_witnesses(heard) {
                let copied = reports()
                    .filter(|(other, ..)| heard >> other & 1 == 1)
                    .fold(0, |all, it| all | it.2);
                let node = &mut self.nodes[number];
                (node.spends, node.owed, node.has_spoken) =
                    (node.spends | copied, Vec::new(), true);
            }
        }
    }

    fn release(&mut self, number: usize) {
        let (view, members) = (self.view(number), group(&self.nodes[number].roster));
        let lying = if self.liars_talk { members & self.liars } else { 0 };
        let holders: Vec<_> = each(members & !self.liars)
            .filter(|it| self.is_sealed(*it) && self.view(*it) == view)
            .collect();
        let needed = MAJORITY.saturating_sub(lying.count_ones()) as usize;
        if members >> number & 1 == 0 && holders.len() >= needed.max(1) {
            let node = &mut self.nodes[number];
            let spends = std::mem::take(&mut node.spends);
            (node.owed, node.is_released, node.has_spoken) = (vec![view], true, true);
            holders[..needed].iter().for_each(|holder| self.nodes[*holder].spends |= spends);
        }
    }

    fn group_id(&self, number: usize) -> Roster {
        let roster = &self.nodes[number].roster;
        std::array::from_fn(|node| if group(roster) >> node & 1 == 1 { roster[node] } else { 0 })
    }

    fn write(&mut self, number: usize, spend: u8) {
        if self.is_sealed(number) && self.nodes[number].spends & !spend == 0 {
            self.nodes[number].spends = spend;
            let lying = group(&self.nodes[number].roster) & self.liars;
            let signers = self.acknowledgements.entry((spend, self.group_id(number))).or_default();
            *signers |= 1 << number;
            self.saved |= if (*signers | lying).count_ones() >= MAJORITY { spend } else { 0 };
        }
    }

    /// Both spends are saved, or a read would miss a saved one.
    fn is_violated(&self) -> bool {
        let is_blind = |it: &usize| {
            self.liars >> it & 1 == 0
                && self.nodes[*it].spends & self.saved == 0
                && self.is_sealed(*it)
        };
        let blind: Vec<_> =
            (0..self.nodes.len()).filter(|_| self.saved != 0).filter(is_blind).collect();
        self.saved == 3
            || blind.iter().any(|one| {
                let alike =
                    blind.iter().filter(|other| self.group_id(**other) == self.group_id(*one));
                alike.count() as u32 + (group(&self.nodes[*one].roster) & self.liars).count_ones()
                    >= MAJORITY
            })
    }
}

/// Returns 1 in one place of: outside the premise, sound, violated, stuck.
fn run(seed: u64, rule: Rule) -> usize {
    let mut random = Random(seed.wrapping_mul(0x2545_f491_4f6c_dd1d));
    let count = SIZE as usize + 2 + random.below(N - SIZE as usize - 1);
    let (all, mut distances) = ((1 << count) - 1, Vec::new());
    while distances.len() < count {
        let bits = 8 - random.below(6) * random.below(2);
        distances.extend(
            Some(1 + random.below((1 << bits) - 1) as u32).filter(|it| !distances.contains(it)),
        );
    }
    distances.sort_unstable();
    let mut issued = [0; N];
    for _ in 0..SIZE as usize + random.below(count - SIZE as usize) {
        issued[random.one_of(all & !live(&issued)).unwrap()] = 2;
    }
    let liars =
        (0..FAULTS as usize + random.below(4) / 3).fold(0, |set, _| set | 1 << random.below(count));
    let mut world = World {
        rule,
        distances,
        nodes: vec![Node { roster: issued, has_spoken: true, ..Node::default() }; count],
        liars,
        liars_talk: true,
        acknowledgements: HashMap::new(),
        saved: 0,
        is_beyond_premise: (group(&issued) & liars).count_ones() > FAULTS,
    };
    let first = world.view(0);
    each(all & !group(&issued)).for_each(|node| world.nodes[node].owed = vec![first]);
    let (churn, gossip, writes) =
        (1 + random.below(12), 1 + random.below(15), 1 + random.below(25));
    let (first_write, mut awake, mut facts) = (random.below(500), all, vec![issued]);
    for step in 0..900 {
        if random.below(25) == 0 {
            let odds = 2 + random.below(4);
            awake = each(all).filter(|_| random.below(odds) > 0).map(|node| 1 << node).sum();
        }
        let Some(number) = random.one_of(awake & !liars) else { continue };
        match random.below(100) {
            roll if roll < churn => {
                let (subject, mut fact) = (random.below(count), [0; N]);
                let leaves = live(&issued) >> subject & 1 == 1 && live(&issued).count_ones() > SIZE;
                issued[subject] =
                    if leaves { issued[subject] | 1 } else { (issued[subject] & !1) + 2 };
                fact[subject] = issued[subject];
                facts.push(fact);
                world.learn(number, fact);
            }
            roll if roll < churn + gossip => world.learn(number, facts[random.below(facts.len())]),
            roll if roll < churn + gossip + writes && step >= first_write => {
                world.write(number, if world.saved == 1 && seed % 2 == 0 { 2 } else { 1 });
            }
            ..93 => {
                (0..1 + random.below(count))
                    .for_each(|_| world.ask(number, random.one_of(awake).unwrap()));
                world.seal(number);
            }
            _ => world.release(number),
        }
        if world.is_beyond_premise || world.is_violated() {
            return if world.is_beyond_premise { 0 } else { 2 };
        }
    }
    // The network heals, the liars fall silent, and so do all nodes that have left and hold nothing.
    world.liars_talk = false;
    let running = each(all & !liars).filter(|it| {
        live(&issued) >> it & 1 == 1 || !world.nodes[*it].is_released || seed % 2 == 0
    });
    let running: Vec<_> = running.collect();
    for &number in running.iter().cycle().take(4 * running.len()) {
        world.learn(number, issued);
        running.iter().for_each(|other| world.ask(number, *other));
        world.seal(number);
        world.release(number);
    }
    let is_stuck = !each(group(&issued) & !liars).all(|member| world.is_sealed(member));
    if world.is_beyond_premise {
        0
    } else if world.is_violated() {
        2
    } else {
        1 + 2 * usize::from(is_stuck)
    }
}

fn main() {
    use Rule::*;
    let runs: u64 =
        std::env::args().nth(1).map_or(20_000, |runs| runs.parse().expect("a number of runs"));
    let chosen: Vec<String> = std::env::args().skip(2).collect();
    for rule in
        [Exact, Weighed(4), Weighed(1), Unguarded(4), Unguarded(1), Unguarded(0), Any, Never]
    {
        if chosen.is_empty() || chosen.contains(&format!("{rule:?}")) {
            let mut counts = [0; 4];
            (0..runs).for_each(|seed| counts[run(seed, rule)] += 1);
            let [outside, sound, violated, stuck] = counts;
            println!(
                "{rule:?}: {violated} violated, {stuck} stuck, {sound} sound, {outside} outside the premise"
            );
        }
    }
}
