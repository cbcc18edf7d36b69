//! Nodes that run for a while on another disk than their own, which is then put back.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_money::Address;
use thistle_protocol::position_of;
use thistle_store::MemoryStore;
use thistle_world::Id;

use crate::trial::Trial;

#[derive(Default)]
pub struct Mounts {
    /// The real disks of `f+1` members of one group, which is shut until they are back. They do not
    /// count as lost. Each has the incarnations that its seat had had.
    away: BTreeMap<Id, (MemoryStore, u32)>,
    shut: Option<Address>,
    /// The real disks of single nodes, whose stand-ins may take over. These do count as lost.
    replaced: BTreeMap<Id, MemoryStore>,
}

impl Mounts {
    pub fn is_away(&self, id: Id) -> bool {
        self.away.contains_key(&id)
    }
}

impl Trial {
    /// Starts `f+1` members of a sealed group on empty disks, or one of them on yet another.
    pub fn unmount(&mut self) -> Option<()> {
        let away = Vec::from_iter(self.mounts.away.keys().copied());
        if let Some(id) = away.choose(&mut self.random) {
            self.start_on(*id, MemoryStore::new());
            return Some(());
        }
        let address = self.contested()?;
        let group = self.world.roster().group(position_of(&address)).id();
        let mut members = self.world.group(address);
        members.retain(|id| !self.premise.is_liar(*id));
        let is_sealed = |id: &Id| {
            let own = self.world.node(*id).and_then(|it| it.sealed_group(position_of(&address)));
            own.is_some_and(|own| own.id() == group) && !self.churn.retiring.contains(id)
        };
        members.iter().all(is_sealed).then_some(())?;
        let count = self.shape.quorum.witnesses();
        let victims: Vec<Id> = members.sample(&mut self.random, count).copied().collect();
        victims.into_iter().for_each(|id| self.take_disk(id, address));
        Some(())
    }

    /// Starts a member at `address` on an empty disk, and keeps the real one.
    pub fn take_disk(&mut self, id: Id, address: Address) {
        self.mounts.away.insert(id, (self.world.snapshot(id), self.incarnations(id)));
        self.mounts.shut = Some(address);
        self.start_on(id, MemoryStore::new());
    }

    /// Puts the real disks of the shut group back.
    pub fn remount(&mut self) -> Option<()> {
        self.mounts.shut.take()?;
        // A machine that was lost meanwhile took the real disk with it.
        self.mounts.away.retain(|id, _| !self.churn.gone.contains(id));
        for (id, (disk, _)) in std::mem::take(&mut self.mounts.away) {
            self.start_on(id, disk);
        }
        Some(())
    }

    /// An empty disk may take the seat over only if the shut group no longer has it as a member, or
    /// if the fleet needed it to fill a group. The real disk is lost then.
    pub fn note_takeover(&mut self, id: Id) {
        let Some(((_, before), address)) = self.mounts.away.get(&id).zip(self.mounts.shut) else {
            return;
        };
        let own = self.world.node(id).and_then(|it| it.roster().get(&self.world.peer(id).key));
        if own.is_some_and(|seat| seat.stage.incarnations() > *before) {
            let count = self.incarnations(id);
            self.mounts.away.entry(id).and_modify(|(_, seen)| *seen = count);
            self.oracle.absolve(id);
            if self.premise.was_short() || !self.world.group(address).contains(&id) {
                self.premise.add_loss(id);
            }
        }
    }

    /// Starts one node on an empty disk or on its backup, and keeps the real disk.
    pub fn lend_disk(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| {
            trial.is_expendable(id)
                && !trial.churn.retiring.contains(&id)
                && !trial.mounts.replaced.contains_key(&id)
        })?;
        self.mounts.replaced.insert(id, self.world.snapshot(id));
        let is_old = self.random.random() && self.premise.has_room_for_liar(id);
        let backup = is_old.then(|| self.churn.backups.remove(&id)).flatten();
        if backup.is_some() {
            self.premise.add_liar(id);
        }
        self.replace_disk(id, backup.unwrap_or_default());
        Some(())
    }

    /// Puts such a disk back, whatever its stand-in has signed. It has forgotten nothing of its own,
    /// so it counts as no liar.
    pub fn return_disk(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| {
            trial.mounts.replaced.contains_key(&id) && trial.is_expendable(id)
        })?;
        let disk = self.mounts.replaced.remove(&id)?;
        self.replace_disk(id, disk);
        Some(())
    }
}
