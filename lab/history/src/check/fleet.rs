//! Who could have answered: certificates come from the closest nodes, and only from running ones.

use std::collections::{BTreeMap, HashMap, HashSet};

use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_overlay::{Cell, Group, GroupId, Position, Quorum, Roster, Seat, Stage};

use super::{
    Verdict,
    keys::{Keys, NEVER},
    lasted, require, stalls,
};
use crate::{Certificate, FaultKind, Read, ReadResult, Settle, SettleResult};

pub struct Fleet {
    quorum: Quorum,
    /// Each node's position and newest stage.
    seats: BTreeMap<PublicKey, (Position, Stage)>,
    /// When each node was first heard to be at each stage.
    stages: HashMap<PublicKey, Vec<(Stage, u64)>>,
    groups: HashMap<GroupId, Vec<(PublicKey, Stage)>>,
    faults: Vec<(u64, FaultKind, Vec<PublicKey>)>,
    certificates: Vec<Certified>,
    /// Key, start and end of each read that got an answer.
    reads: Vec<(PublicKey, u64, u64)>,
    /// A small number for each node that signed, to keep certificates small.
    signers: Vec<PublicKey>,
    signer_numbers: HashMap<PublicKey, u32>,
}

struct Certified {
    key: PublicKey,
    tx: Hash,
    at_us: u64,
    group: GroupId,
    signers: Vec<u32>,
    /// Those that were signed in place of the group's id.
    names: Vec<GroupId>,
}

/// The spans of time in which each node's process did not run.
struct Outages(HashMap<PublicKey, Vec<(u64, u64)>>);

impl Outages {
    fn ran_during(&self, node: &PublicKey, start_us: u64, end_us: u64) -> bool {
        !self.0.get(node).is_some_and(|spans| {
            spans.iter().any(|(from, until)| *from < start_us && end_us < *until)
        })
    }
}

fn position_of(key: &PublicKey) -> Position {
    Position::of(&Address::of(key).0)
}

fn seat(key: PublicKey, position: Position, stage: Stage) -> Seat {
    Seat { position, key, stage, address: ([0, 0, 0, 0], 0).into() }
}

impl Fleet {
    pub fn new(quorum: Quorum) -> Self {
        Self {
            quorum,
            seats: BTreeMap::new(),
            stages: HashMap::new(),
            groups: HashMap::new(),
            faults: Vec::new(),
            certificates: Vec::new(),
            reads: Vec::new(),
            signers: Vec::new(),
            signer_numbers: HashMap::new(),
        }
    }

    pub fn seat(&mut self, at_us: u64, node: PublicKey, position: Position, stage: Stage) {
        if stage != Stage::FOUNDER {
            self.stages.entry(node).or_default().push((stage, at_us));
        }
        let known = self.seats.entry(node).or_insert((position, stage));
        known.1 = known.1.max(stage);
    }

    pub fn group(&mut self, id: GroupId, members: &[(PublicKey, Stage)], verdict: &mut Verdict) {
        let is_named = group_of(members).id() == id;
        let mut keys: Vec<_> = members.iter().map(|(key, _)| *key).collect();
        keys.sort_unstable();
        keys.dedup();
        let is_whole = members.len() == self.quorum.size() && keys.len() == members.len();
        require!(
            verdict,
            Certificate,
            is_named && is_whole,
            "group {} is not {} distinct nodes that hash to its id",
            id.0,
            self.quorum.size()
        );
        self.groups.insert(id, members.to_vec());
    }

    pub fn fault(&mut self, at_us: u64, kind: FaultKind, nodes: Vec<PublicKey>) {
        self.faults.push((at_us, kind, nodes));
    }

    /// Takes the certificate of a spend, or of its settle, which has the same group.
    pub fn certify(&mut self, key: PublicKey, tx: Hash, certificate: &Certificate) {
        let mut number = |node: PublicKey| {
            *self.signer_numbers.entry(node).or_insert_with(|| {
                self.signers.push(node);
                self.signers.len() as u32 - 1
            })
        };
        let mut signers: Vec<u32> =
            certificate.acknowledgements.iter().map(|signed| number(signed.node)).collect();
        signers.sort_unstable();
        signers.dedup();
        let (at_us, group) = (certificate.at_us, certificate.group);
        let names = certificate.acknowledgements.iter().filter_map(|it| it.name).collect();
        self.certificates.push(Certified { key, tx, at_us, group, signers, names });
    }

    pub fn read(&mut self, read: &Read) {
        // One member's proof is enough for a burn.
        if !matches!(read.result, ReadResult::Unavailable | ReadResult::Burnt) {
            self.reads.push((read.key, read.start_us, read.end_us));
        }
    }

    pub fn settle(&mut self, settle: &Settle) {
        if let Some(certificate) = &settle.certificate {
            self.certify(settle.key, settle.tx, certificate);
        } else if settle.result != SettleResult::Unknown {
            self.reads.push((settle.key, settle.start_us, settle.end_us));
        }
    }

    /// When the last fault that can be undone was undone; never, if a partition still stands.
    pub fn healed_us(&self) -> u64 {
        let count = |counts: fn(FaultKind) -> bool| {
            self.faults.iter().filter(|(_, kind, _)| counts(*kind)).count()
        };
        if count(|kind| kind.undone_by() == Some(FaultKind::Heal))
            > count(|kind| kind == FaultKind::Heal)
        {
            return NEVER;
        }
        let undoings = self.faults.iter().filter(|(_, kind, _)| kind.is_undoing());
        undoings.map(|(at_us, ..)| *at_us).max().unwrap_or_default()
    }

    /// Whether the faults that were never undone can have stalled some part of `cell`.
    pub fn can_stall(&mut self, cell: Cell) -> bool {
        self.faults.sort_by_key(|(at_us, ..)| *at_us);
        let mut standing = HashSet::new();
        for (_, kind, nodes) in &self.faults {
            if kind.is_undoing() {
                standing.retain(|(node, by)| *by != Some(*kind) || !nodes.contains(node));
            } else if !matches!(kind, FaultKind::Loss | FaultKind::Join | FaultKind::Retire) {
                standing.extend(nodes.iter().map(|node| (*node, kind.undone_by())));
            }
        }
        let lost = HashSet::<_>::from_iter(standing.into_iter().map(|(node, _)| node));
        let nodes = self.seats.iter().filter_map(|(key, &(position, stage))| {
            let is_lost = lost.contains(key);
            (is_lost || stage == Stage::FOUNDER).then_some(stalls::Node { position, is_lost })
        });
        stalls::can_stall(cell, &Vec::from_iter(nodes), self.quorum)
    }

    fn outages(&mut self) -> Outages {
        self.faults.sort_by_key(|(at_us, ..)| *at_us);
        let mut outages: HashMap<PublicKey, Vec<(u64, u64)>> = HashMap::new();
        for (at_us, kind, nodes) in &self.faults {
            for node in nodes {
                let spans = outages.entry(*node).or_default();
                match kind {
                    FaultKind::Kill | FaultKind::Pause | FaultKind::Leave => {
                        spans.push((*at_us, NEVER))
                    }
                    FaultKind::Restart | FaultKind::Resume => {
                        spans.iter_mut().for_each(|span| span.1 = span.1.min(*at_us))
                    }
                    _ => {}
                }
            }
        }
        Outages(outages)
    }

    pub fn check(&mut self, keys: &Keys, verdict: &mut Verdict) {
        let outages = self.outages();
        // A founder whose stage never changed was a member in everyone's eyes all along.
        let lasting = self.seats.iter().filter(|(_, (_, stage))| *stage == Stage::FOUNDER);
        let lasting = Roster::new(
            self.quorum,
            lasting.map(|(key, (position, stage))| seat(*key, *position, *stage)),
        );
        let newcomers = self.seats.iter().filter(|(node, _)| self.stages.contains_key(node));
        let newcomers = Roster::new(
            self.quorum,
            newcomers.map(|(key, (position, stage))| seat(*key, *position, *stage)),
        );
        for certified in &self.certificates {
            let Certified { key, tx, at_us, group, signers, .. } = certified;
            if let Some(flaw) = self.flaw(certified, &lasting) {
                require!(verdict, Certificate, false, "key {key}, group {}: {flaw}", group.0);
            }
            let offered_us = keys.accepted(key, tx).map_or(0, |spend| spend.offered_us);
            if let Some(since_us) = self.outdated_since(certified, &newcomers) {
                lasted(since_us, offered_us, NEVER, &mut verdict.roster_lag_s_max);
            }
            let ran = |signer: &u32| {
                outages.ran_during(&self.signers[*signer as usize], offered_us, *at_us)
            };
            require!(
                verdict,
                Quorum,
                signers.iter().all(ran),
                "key {key} was acknowledged by a node that was not running"
            );
        }
        // Only while the roster stands still is a read's group certain.
        if lasting.live().len() == self.seats.len() && self.seats.len() >= self.quorum.size() {
            for (key, start_us, end_us) in &self.reads {
                let running = lasting
                    .group(position_of(key))
                    .count(|node| outages.ran_during(node, *start_us, *end_us));
                require!(
                    verdict,
                    Quorum,
                    running >= self.quorum.majority(),
                    "key {key} was read at {start_us} from {running} running members"
                );
            }
        }
    }

    /// When the lab first heard of a change that the certificate's group does not show: a later stage
    /// of a member, or a closer node of `newcomers`, which are those that stayed until the end.
    fn outdated_since(&self, certified: &Certified, newcomers: &Roster) -> Option<u64> {
        let (members, position) = (self.groups.get(&certified.group)?, position_of(&certified.key));
        let heard_us = |node: &PublicKey, least: Stage| {
            let stages = self.stages.get(node)?.iter().filter(|(stage, _)| *stage >= least);
            stages.map(|(_, at_us)| *at_us).min()
        };
        let ended = members
            .iter()
            .filter_map(|(node, stage)| heard_us(node, Stage(stage.0.saturating_add(1))));
        let reach = self.reach(members, position)?;
        let closer = newcomers.nearest(position, self.quorum.size());
        let missed = closer.iter().filter(|seat| is_left_out(seat, members, position, reach));
        ended.chain(missed.filter_map(|seat| heard_us(&seat.key, seat.stage))).min()
    }

    /// The distance of the farthest member. None if one was never in the roster.
    fn reach(&self, members: &[(PublicKey, Stage)], position: Position) -> Option<u64> {
        members.iter().try_fold(0, |farthest: u64, (node, _)| {
            Some(farthest.max(self.seats.get(node)?.0.distance(position)))
        })
    }

    fn flaw(&self, certified: &Certified, lasting: &Roster) -> Option<&'static str> {
        let Some(members) = self.groups.get(&certified.group) else {
            return Some("the history does not list the group");
        };
        if certified.signers.len() < self.quorum.majority() {
            return Some("too few distinct nodes signed");
        }
        if !certified
            .signers
            .iter()
            .all(|signer| is_member(&self.signers[*signer as usize], members))
        {
            return Some("a signer is not in the group");
        }
        let has_signed = |place: usize| {
            certified.signers.iter().any(|it| self.signers[*it as usize] == members[place].0)
        };
        let admits_all = |name: &GroupId| {
            group_of(members).left_out(*name).is_some_and(|mut places| !places.any(has_signed))
        };
        if !certified.names.iter().all(admits_all) {
            return Some("one signer leaves out another");
        }
        let position = position_of(&certified.key);
        let Some(reach) = self.reach(members, position) else {
            return Some("a member was never in the roster");
        };
        lasting
            .nearest(position, self.quorum.size())
            .iter()
            .any(|seat| is_left_out(seat, members, position, reach))
            .then_some("the group leaves out a closer node")
    }
}

fn group_of(members: &[(PublicKey, Stage)]) -> Group {
    let seats = members.iter().zip(0..);
    Group::new(seats.map(|((key, stage), rank)| seat(*key, Position(rank), *stage)).collect())
}

fn is_member(node: &PublicKey, members: &[(PublicKey, Stage)]) -> bool {
    members.iter().any(|(member, _)| member == node)
}

fn is_left_out(
    seat: &Seat,
    members: &[(PublicKey, Stage)],
    position: Position,
    reach: u64,
) -> bool {
    seat.position.distance(position) < reach && !is_member(&seat.key, members)
}
