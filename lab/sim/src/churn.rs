//! Faults of nodes, and changes of the roster. Most are aimed at the group of a contested key.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_protocol::Message;
use thistle_store::MemoryStore;
use thistle_world::{Id, Verdict};

use crate::trial::Trial;

#[derive(Default)]
pub struct Churn {
    /// Enough honest seeds for a first contact. They keep their disks, addresses and seats.
    pub anchors: Vec<Id>,
    pub backups: BTreeMap<Id, MemoryStore>,
    pub retiring: BTreeSet<Id>,
    pub gone: BTreeSet<Id>,
    /// How many incarnations each node had had when it left unannounced.
    left_after: BTreeMap<Id, u32>,
}

impl Trial {
    pub fn choose_anchors(&mut self) {
        let seeds =
            self.world.network().seeds.iter().filter_map(|seed| self.world.id_of(&seed.key));
        self.churn.anchors = seeds
            .filter(|id| !self.premise.is_liar(*id))
            .take(if self.shape.is_siege { usize::MAX } else { self.shape.quorum.witnesses() })
            .collect();
    }

    /// Nodes that are running or can be restarted.
    pub fn fleet(&self) -> Vec<Id> {
        let is_out = |id: &Id| {
            self.tickets.is_buyer(*id)
                || self.churn.gone.contains(id)
                || self.world.has_retired(*id)
        };
        self.world.nodes().into_iter().filter(|id| !is_out(id)).collect()
    }

    /// An honest node that `fits`, more often than not from a contested key's group.
    pub fn victim(&mut self, fits: impl Fn(&Self, Id) -> bool) -> Option<Id> {
        let mut candidates = self.fleet();
        candidates.retain(|id| !self.world.is_lying(*id) && fits(self, *id));
        if let Some(address) = self.contested().filter(|_| self.random.random_bool(0.7)) {
            let group = self.world.group(address);
            if candidates.iter().any(|id| group.contains(id)) {
                candidates.retain(|id| group.contains(id));
            }
        }
        candidates.choose(&mut self.random).copied()
    }

    pub fn running_victim(&mut self) -> Option<Id> {
        self.victim(|trial, id| trial.world.is_running(id))
    }

    pub fn is_expendable(&self, id: Id) -> bool {
        !self.churn.anchors.contains(&id)
            && !self.mounts.is_away(id)
            && (self.shape.is_reckless || self.premise.has_room_for_loss(id))
    }

    /// A whole group must remain, or the last to go could never be evicted.
    fn can_spare_one(&self) -> bool {
        self.fleet().iter().filter(|id| !self.churn.retiring.contains(id)).count()
            > self.shape.quorum.size()
    }

    pub fn restart(&mut self, id: Id) {
        self.world.restart(id);
        self.after_start(id);
    }

    /// An operator who retires a node goes on asking after each start.
    fn after_start(&mut self, id: Id) {
        self.looked_at.remove(&id);
        if self.churn.retiring.contains(&id) {
            self.retire_node(id);
        }
    }

    /// Starts a node, on an empty disk and at a new address, on each seat whose node has left. That
    /// is no loss, since the last one handed everything over.
    pub fn seat_heirs(&mut self) {
        let has_left = |id: &Id| self.shape.has_heirs && self.world.has_retired(*id);
        for id in Vec::from_iter(self.churn.retiring.iter().copied().filter(has_left)) {
            self.churn.retiring.remove(&id);
            self.churn.backups.remove(&id);
            self.oracle.note_heir(id);
            self.outcome.tally.add("heirs", 1);
            self.world.inherit(id);
            self.oracle.change_disk(id, self.world.node(id).expect("it has just started"));
            self.after_start(id);
        }
    }

    pub fn crash(&mut self) -> Option<()> {
        self.running_victim().map(|id| self.world.crash(id))
    }

    pub fn crash_before_commit(&mut self) -> Option<()> {
        self.running_victim().map(|id| self.world.crash_before_commit(id))
    }

    pub fn bounce(&mut self) -> Option<()> {
        self.running_victim().map(|id| self.restart(id))
    }

    /// Every node loses power at once.
    pub fn blackout(&mut self) {
        self.fleet().into_iter().for_each(|id| self.restart(id));
    }

    /// A quarter of the nodes lose power, or all that are down return. Either makes a burst of facts.
    pub fn crash_crowd(&mut self) {
        let down =
            Vec::from_iter(self.fleet().into_iter().filter(|id| !self.world.is_running(*id)));
        if down.len() < self.fleet().len() / 4 {
            (0..self.fleet().len() / 4).for_each(|_| _ = self.crash());
        } else {
            down.into_iter().for_each(|id| self.revive_node(id));
        }
    }

    pub fn pause(&mut self) -> Option<()> {
        self.running_victim().map(|id| self.world.pause(id))
    }

    /// Restarts or resumes a node.
    pub fn revive(&mut self) -> Option<()> {
        self.seat_heirs();
        let id =
            self.victim(|trial, id| !trial.world.is_running(id) || trial.world.is_paused(id))?;
        self.revive_node(id);
        Some(())
    }

    pub fn revive_node(&mut self, id: Id) {
        if self.world.is_running(id) { self.world.resume(id) } else { self.restart(id) }
    }

    pub fn skew(&mut self) -> Option<()> {
        let (id, rate) = (
            self.running_victim()?,
            [0.1, 0.5, 0.9, 1.1, 2.0, 10.0][self.random.random_range(0..6)],
        );
        self.world.skew(id, rate);
        Some(())
    }

    pub fn movable_victim(&mut self) -> Option<Id> {
        self.victim(|trial, id| {
            !trial.churn.anchors.contains(&id) && !trial.churn.retiring.contains(&id)
        })
    }

    pub fn move_address(&mut self) -> Option<()> {
        let id = self.movable_victim()?;
        self.world.move_address(id);
        self.after_start(id);
        Some(())
    }

    /// No node hears of this one, and it of no roster change. It is evicted, and goes on serving
    /// clients in its old groups.
    pub fn shun(&mut self) -> Option<()> {
        let (id, clients) = (self.running_victim()?, self.world.clients());
        self.world.trace(format_args!("shun {id:?}"));
        self.add_filter(move |envelope| {
            let is_fact = matches!(envelope.message, Message::Membership(_));
            let is_stopped = envelope.from == id && !clients.contains(&envelope.to)
                || envelope.to == id && is_fact;
            if is_stopped { Verdict::Drop } else { Verdict::Pass }
        });
        Some(())
    }

    pub fn replace_disk(&mut self, id: Id, disk: MemoryStore) {
        self.premise.add_loss(id);
        self.oracle.absolve(id);
        if thistle_membership::has_run(&disk) == Ok(false)
            && let Some(seat) = self.world.roster().get(&self.world.peer(id).key)
        {
            self.oracle.marks.note_empty_disk(id, seat.stage);
        }
        self.start_on(id, disk);
    }

    pub fn start_on(&mut self, id: Id, disk: MemoryStore) {
        self.world.rollback(id, disk);
        self.oracle.change_disk(id, self.world.node(id).expect("it has just started"));
        self.after_start(id);
    }

    pub fn wipe(&mut self) -> Option<()> {
        let id = self
            .victim(|trial, id| trial.is_expendable(id) && !trial.churn.retiring.contains(&id))?;
        self.replace_disk(id, MemoryStore::new());
        Some(())
    }

    pub fn back_up(&mut self) -> Option<()> {
        let id = self.running_victim()?;
        self.churn.backups.insert(id, self.world.snapshot(id));
        Some(())
    }

    pub fn roll_back(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| {
            trial.churn.backups.contains_key(&id)
                && trial.is_expendable(id)
                && trial.premise.has_room_for_liar(id)
        })?;
        self.premise.add_liar(id);
        let disk = self.churn.backups.remove(&id)?;
        self.replace_disk(id, disk);
        Some(())
    }

    pub fn leave(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| trial.is_expendable(id) && trial.can_spare_one())?;
        self.lose(id);
        Some(())
    }

    pub fn lose(&mut self, id: Id) {
        self.premise.add_loss(id);
        self.churn.left_after.insert(id, self.incarnations(id));
        self.vanish(id);
    }

    pub fn incarnations(&self, id: Id) -> u32 {
        self.world
            .roster()
            .get(&self.world.peer(id).key)
            .map_or(0, |seat| seat.stage.incarnations())
    }

    /// A node that left just after it asked to go live becomes a member all the same. It is lost
    /// to its new groups, however whole the network looked in between.
    pub fn count_ghosts_as_lost(&mut self) {
        for (&id, &count) in &self.churn.left_after {
            if self.incarnations(id) > count {
                self.premise.add_loss(id);
            }
        }
    }

    pub fn vanish(&mut self, id: Id) {
        self.churn.gone.insert(id);
        self.oracle.absolve(id);
        self.world.crash(id);
    }

    pub fn retire(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| {
            let Churn { anchors, retiring, .. } = &trial.churn;
            trial.world.is_running(id)
                && !anchors.contains(&id)
                && !retiring.contains(&id)
                && !trial.mounts.is_away(id)
                && trial.can_spare_one()
        })?;
        self.retire_node(id);
        Some(())
    }

    pub fn retire_node(&mut self, id: Id) {
        self.churn.retiring.insert(id);
        if self.shape.has_heirs { self.world.leave(id) } else { self.world.retire(id) }
    }

    pub fn forgive_if_whole(&mut self) {
        if self.premise.has_losses() && self.unsettled().is_none() && self.unreplicated().is_none()
        {
            self.world.trace(format_args!("the network is whole"));
            self.premise.forgive(&self.world);
            self.oracle.marks.make_firm(self.shape.quorum);
        }
    }
}
