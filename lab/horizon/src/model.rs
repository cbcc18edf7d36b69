//! Who holds which addresses, and how fast the others copy them. There are no messages in it.
//!
//! The address space is cut into equal *atoms*. A node copies one atom at a time, first those in
//! which it is a member, and then those in which it is next in line. The sources' links are not modelled: six members share that work.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use thistle_node::{Config, NEXT_IN_LINE_HASTE, STANDBY_SLACK, planned_copy_time};
use thistle_overlay::{Position, Prefix, Quorum};

/// Atoms for each node, as a power of two. Few cells are finer.
const ATOM_BITS: u32 = 5;

/// What a node can copy, in bytes of items.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// All of history, counted once.
    pub history_bytes: f64,
    /// What a node's link carries.
    pub link_bytes_per_s: f64,
    /// The pace of a standby.
    pub refill_bytes_per_s: f64,
    /// How many times faster it goes where it is next in line.
    pub haste: f64,
    /// Standbys for each cell.
    pub standbys: usize,
}

impl Rates {
    /// Those of the product.
    pub fn new(history_bytes: f64, link_bytes_per_s: f64) -> Self {
        let Config { refill_bytes_per_s, standbys, .. } = Config::default();
        let refill_bytes_per_s = refill_bytes_per_s.into();
        Self {
            history_bytes,
            link_bytes_per_s,
            refill_bytes_per_s,
            haste: NEXT_IN_LINE_HASTE.into(),
            standbys,
        }
    }
}

#[derive(Clone, Default)]
struct Atom {
    /// The nodes that may keep it, closest first.
    near: Vec<Position>,
    /// Those of them that want it, each with the share of it that it has.
    holders: BTreeMap<Position, f64>,
}

/// What one node has yet to copy.
#[derive(Default)]
struct Work {
    atoms: BTreeSet<usize>,
    /// The one that it is copying, and its rank there. Any change nearby clears it.
    current: Option<(usize, usize)>,
    /// Its pace where it is a member.
    pressing_bytes_per_s: f64,
}

/// A fleet's copies.
pub struct Model {
    rates: Rates,
    size: usize,
    bits: u32,
    live: Vec<Position>,
    atoms: Vec<Atom>,
    work: BTreeMap<Position, Work>,
    /// All that has been copied, joiners' copies included.
    pub copied_bytes: f64,
}

/// The atoms in which a lost node was a member.
pub struct Loss(Vec<usize>);

impl Model {
    /// A fleet whose members and standbys hold all that they should.
    pub fn new(quorum: Quorum, mut live: Vec<Position>, rates: Rates) -> Self {
        live.sort_unstable();
        let bits = live.len().next_power_of_two().ilog2() + ATOM_BITS;
        let (atoms, work) = (vec![Atom::default(); 1 << bits], BTreeMap::new());
        let mut model =
            Self { rates, size: quorum.size(), bits, live, atoms, work, copied_bytes: 0.0 };
        (0..1 << bits).for_each(|atom| model.lay(atom, |_| true));
        model.copied_bytes = 0.0;
        model
    }

    /// The members, in order.
    pub fn live(&self) -> &[Position] {
        &self.live
    }

    /// Evicts a member, whose disk is gone.
    pub fn lose(&mut self, node: Position) -> Loss {
        let atoms = self.atoms_near(node);
        let loss = Loss(atoms.clone().filter(|atom| self.is_member(*atom, node)).collect());
        self.live.retain(|other| *other != node);
        self.work.remove(&node);
        atoms.for_each(|atom| self.lay(atom, |_| false));
        let entrants = loss.0.iter().filter_map(|atom| self.members(*atom).last().copied());
        BTreeSet::from_iter(entrants).into_iter().for_each(|entrant| self.set_pace(entrant));
        loss
    }

    /// Admits a node. It has copied its cells first, as a member and as a standby.
    pub fn join(&mut self, node: Position) {
        self.live.insert(self.live.partition_point(|other| *other < node), node);
        self.atoms_near(node).for_each(|atom| self.lay(atom, |holder| holder == node));
    }

    /// Whether every member of the lost node's cells holds them.
    pub fn is_repaired(&self, loss: &Loss) -> bool {
        let is_held = |atom: usize, node| self.atoms[atom].holders[node] >= 1.0;
        loss.0.iter().all(|atom| self.members(*atom).iter().all(|node| is_held(*atom, node)))
    }

    /// Whether nobody has anything left to copy.
    pub fn is_refilled(&self) -> bool {
        self.work.is_empty()
    }

    /// The bytes on all disks, over those of the members alone.
    pub fn disk_ratio(&self) -> f64 {
        let held: f64 = self.atoms.iter().flat_map(|atom| atom.holders.values()).sum();
        held / (self.size * self.atoms.len()) as f64
    }

    /// Lets every node copy for a while.
    pub fn run_for(&mut self, seconds: f64) {
        let (atom_bytes, size) = (self.atom_bytes(), self.size);
        let Self { work, atoms, rates, copied_bytes, .. } = self;
        work.retain(|node, work| {
            let rank = |atom: &Atom| atom.near.iter().position(|it| it == node).expect("it holds");
            let mut left_s = seconds;
            while left_s > 0.0 {
                let ranked = work.atoms.iter().map(|atom| (*atom, rank(&atoms[*atom])));
                let first = || ranked.min_by_key(|(_, rank)| (*rank).clamp(size - 1, size + 1));
                work.current = work.current.or_else(first);
                let Some((atom, rank)) = work.current else { break };
                let pace = match rank.cmp(&size) {
                    Ordering::Less => work.pressing_bytes_per_s,
                    Ordering::Equal => rates.refill_bytes_per_s * rates.haste,
                    Ordering::Greater => rates.refill_bytes_per_s,
                };
                let pace = pace.min(rates.link_bytes_per_s);
                let held = atoms[atom].holders.get_mut(node).expect("work is for holders");
                let (lacking, most) = (1.0 - *held, left_s * pace / atom_bytes);
                *copied_bytes += lacking.min(most) * atom_bytes;
                if most < lacking {
                    *held += most;
                    break;
                }
                (*held, left_s) = (1.0, left_s - lacking * atom_bytes / pace);
                work.atoms.remove(&atom);
                work.current = None;
            }
            !work.atoms.is_empty()
        });
    }

    fn atom_bytes(&self) -> f64 {
        self.rates.history_bytes / self.atoms.len() as f64
    }

    fn members(&self, atom: usize) -> &[Position] {
        let near = &self.atoms[atom].near;
        &near[..self.size.min(near.len())]
    }

    fn is_member(&self, atom: usize, node: Position) -> bool {
        self.members(atom).contains(&node)
    }

    /// How many of the closest nodes may keep a copy.
    fn keepers(&self) -> usize {
        self.size + self.rates.standbys + if self.rates.standbys > 0 { STANDBY_SLACK } else { 0 }
    }

    fn under(&self, prefix: Prefix) -> &[Position] {
        let start = self.live.partition_point(|node| *node < prefix.first());
        &self.live[start..self.live.partition_point(|node| *node <= prefix.last())]
    }

    /// A range that includes every atom which the member `node` may keep.
    fn atoms_near(&self, node: Position) -> Range<usize> {
        let is_short =
            |half: &Prefix| !half.contains(node) && self.under(*half).len() < self.keepers();
        let mut prefixes = (0..64).map(|depth| Prefix::of(node, depth));
        let prefix = prefixes.find(|it| it.halves().iter().any(is_short)).expect("nodes differ");
        let atom = |position: Position| (position.0 >> (64 - self.bits)) as usize;
        atom(prefix.first())..atom(prefix.last()) + 1
    }

    /// Brings an atom in line with the members. A new holder has it at once if `has_copied`.
    fn lay(&mut self, index: usize, has_copied: impl Fn(Position) -> bool) {
        let address = Position((2 * index as u64 + 1) << (63 - self.bits));
        let mut wider = (0..=self.bits as u8).rev().map(|at| self.under(Prefix::of(address, at)));
        let mut near = wider.find(|it| it.len() >= self.keepers()).unwrap_or(&self.live).to_vec();
        near.sort_unstable_by_key(|node| node.distance(address));
        near.truncate(self.keepers());
        let atom_bytes = self.atom_bytes();
        let Self { atoms, work, .. } = self;
        let holders = &mut atoms[index].holders;
        for (node, _) in holders.extract_if(.., |node, _| !near.contains(node)) {
            if let Some(work) = work.get_mut(&node) {
                work.atoms.remove(&index);
                work.current = None;
            }
        }
        for node in near.iter().copied().take(self.size + self.rates.standbys) {
            let first = f64::from(has_copied(node) && !holders.contains_key(&node));
            self.copied_bytes += first * atom_bytes;
            if *holders.entry(node).or_insert(first) < 1.0 {
                let work = work.entry(node).or_default();
                work.atoms.insert(index);
                work.current = None;
            }
        }
        atoms[index].near = near;
    }

    /// A member spreads what it lacks over the time that the product allows itself.
    fn set_pace(&mut self, node: Position) {
        let own = Vec::from_iter(self.atoms_near(node).filter(|atom| self.is_member(*atom, node)));
        let lacking: f64 = own.iter().map(|atom| 1.0 - self.atoms[*atom].holders[&node]).sum();
        let atom_bytes = self.atom_bytes();
        let time = planned_copy_time(own.len() as f64 * atom_bytes);
        if let Some(work) = self.work.get_mut(&node) {
            let pace = lacking * atom_bytes / time.as_secs_f64();
            work.pressing_bytes_per_s = pace;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sixteen evenly spaced nodes with 7 GB each, of which the first few are lost at once.
    fn seconds_to_repair(standbys: usize, losses: u64) -> u32 {
        let rates = Rates { standbys, ..Rates::new(16e9, 1e6) };
        let live = (0..16).map(|number| Position(number << 60)).collect();
        let mut model = Model::new(Quorum::default(), live, rates);
        let lost = Vec::from_iter((0..losses).map(|number| model.lose(Position(number << 60))));
        let is_repaired = |_: &u32| {
            let is_repaired = lost.iter().all(|loss| model.is_repaired(loss));
            model.run_for(1.0);
            is_repaired
        };
        (0..).find(is_repaired).unwrap()
    }

    #[test]
    fn each_standby_covers_one_loss_and_the_next_waits_for_the_link() {
        assert_eq!([1, 2].map(|losses| seconds_to_repair(2, losses)), [0, 0]);
        // Each entrant lacks one sixteenth of history.
        assert!((1000..=1001).contains(&seconds_to_repair(0, 1)));
        assert!((1000..=1001).contains(&seconds_to_repair(2, 3)));
    }
}
