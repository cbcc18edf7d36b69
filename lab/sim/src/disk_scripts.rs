//! Scripts in which nodes start on another disk than their own. Their gossip flows.

use std::time::Duration;

use thistle_membership::wire;
use thistle_node::Phase;
use thistle_protocol::{Message, position_of};
use thistle_store::MemoryStore;
use thistle_world::{Id, Verdict};

use crate::failure::{Checked, require};
use crate::recovery::REPAIR_LIMIT;
use crate::trial::Trial;

/// Longer than any node's patience, and shorter than the grace period.
const WHILE: Duration = Duration::from_secs(15);

/// Two of a group start on empty disks. The others must say so, and other groups must replace them.
pub fn empty_starts(trial: &mut Trial) -> Checked {
    let [one, other, witness, _liar, _, _] = trial.cast();
    trial.raise_siege()?;
    trial.take_disks(&[one, other]);
    trial.run_for(WHILE / 5)?;
    let is_told = trial.world.node(witness).is_some_and(|it| !it.status().stalled.is_empty());
    require!("untold_stall", is_told, "{witness:?} says that no cell is stalled");
    trial.run_for(2 * WHILE)?;
    for id in [one, other] {
        let is_idle = trial.world.node(id).is_some_and(|it| it.status().phase != Phase::Member);
        require!("unrepaired", !(is_idle && trial.is_live(id)), "{id:?} fills a place and is idle");
    }
    trial.reopen()
}

/// An empty disk finds its group open. While it copies, a second one shuts the group.
pub fn late_empty_start(trial: &mut Trial) -> Checked {
    let [one, other, _, _liar] = trial.cast();
    trial.raise_siege()?;
    let slow = trial.add_filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.to == one => Verdict::Hold,
        _ => Verdict::Pass,
    });
    trial.take_disks(&[one]);
    trial.run_for(WHILE / 10)?;
    trial.take_disks(&[other]);
    // The first has yet to step out.
    trial.run_for(WHILE / 50)?;
    trial.lift(slow);
    trial.run_for(WHILE)?;
    trial.reopen()
}

/// A newcomer takes the empty disk's place in a group that still owes the real disk a hearing.
pub fn displaced_empty_start(trial: &mut Trial) -> Checked {
    let [newcomer, sleeper, _liar, _, displaced, _, _, _] = trial.cast();
    trial.raise_siege()?;
    trial.evict_by_silence(&[newcomer])?;
    trial.world.crash(sleeper);
    trial.take_disks(&[displaced]);
    trial.restart(newcomer);
    trial.run_for(WHILE)?;
    // The real disk is not lost here, although its seat has left the group.
    trial.premise.forgive(&trial.world);
    trial.reopen()
}

/// Three empty disks wish to step out at once, from a fleet that can spare two.
pub fn crowded_exit(trial: &mut Trial) -> Checked {
    let [one, other, third, _liar] = trial.cast();
    trial.raise_siege()?;
    let far = trial.world.nodes()[2..4].to_vec();
    trial.evict_by_silence(&far)?;
    trial.take_disks(&[one, other, third]);
    trial.run_for(2 * WHILE)?;
    require!("stuck", !trial.premise.was_short(), "the fleet fell short of a group");
    trial.remount();
    Ok(())
}

/// A cell is shut until nodes list it as stalled, and then reopens.
pub fn listed_stall(trial: &mut Trial) -> Checked {
    let [one, other, _, _liar, _, _] = trial.cast();
    trial.raise_siege()?;
    trial.take_disks(&[one, other]);
    trial.wait_until("script", REPAIR_LIMIT, |trial| {
        let unaware = trial.world.honest_nodes().find(|(_, node)| node.stalls().is_empty());
        unaware.map(|(id, _)| format!("{id:?} lists no cell"))
    })?;
    trial.remount();
    Ok(())
}

/// A node retires, and its key is started again.
pub fn retired_backup(trial: &mut Trial) -> Checked {
    let [leaver, _, _, _liar, _] = trial.cast();
    trial.raise_siege()?;
    trial.retire_node(leaver);
    trial.await_exit(leaver)?;
    trial.oracle.absolve(leaver);
    trial.world.rollback(leaver, MemoryStore::new());
    trial.run_for(WHILE)?;
    require!("forged_seat", !trial.is_live(leaver), "{leaver:?} is back without a ticket");
    trial.world.crash(leaver);
    Ok(())
}

/// A node goes back to a disk that lacks a write of a second ago. Only jurors without a stamp of that
/// write are heard, and by then the liar must be the only one.
///
/// Each honest `place` in the cast has another juror whose turn comes last, and a stamp that the liar misses shows nothing.
pub fn recent_rollback(trial: &mut Trial, place: usize) -> Checked {
    let victim = trial.cast::<4>()[place];
    trial.raise_siege()?;
    trial.run_for(WHILE)?;
    let (disk, mut later) = (trial.world.snapshot(victim), Vec::new());
    let censor = trial.add_filter(move |envelope| {
        let Message::Membership(bytes) = &envelope.message else { return Verdict::Pass };
        match wire::Message::decode(bytes) {
            Some(wire::Message::Stamp(stamp)) if envelope.from == victim => later.push(stamp),
            Some(wire::Message::Recalled { stamp: Some(stamp), .. }) if later.contains(&stamp) => {
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    });
    let spend = trial.sign_scripted_duel();
    trial.offer(victim, &spend);
    let limit = trial.world.now() + WHILE;
    while !trial.knowers().contains(&victim) {
        require!("script", trial.world.now() < limit, "{victim:?} does not take the spend");
        trial.run_for(Duration::from_millis(1))?;
    }
    trial.run_for(Duration::from_secs(1))?;
    trial.world.crash(victim);
    trial.run_for(Duration::from_secs(1))?;
    let real = trial.world.snapshot(victim);
    trial.start_on(victim, disk);
    trial.run_for(WHILE / 5)?;
    let waits = trial.world.node(victim).is_some_and(|it| it.status().phase == Phase::Starting);
    require!("unseen_rollback", waits, "{victim:?} goes on from its old disk");
    // Beside the liar, a lost disk would end the promise of progress.
    trial.start_on(victim, real);
    trial.lift(censor);
    Ok(())
}

impl Trial {
    pub fn is_live(&self, id: Id) -> bool {
        let key = self.world.peer(id).key;
        self.world.roster().get(&key).is_some_and(|seat| seat.stage.is_live())
    }

    fn take_disks(&mut self, nodes: &[Id]) {
        let address = self.contested().unwrap_or_else(|| self.sign_scripted_duel().address());
        nodes.iter().for_each(|id| self.take_disk(*id, address));
    }

    fn evict_by_silence(&mut self, nodes: &[Id]) -> Checked {
        nodes.iter().for_each(|id| self.world.crash(*id));
        self.wait_until("script", REPAIR_LIMIT, |trial| {
            nodes.iter().find(|id| trial.is_live(**id)).map(|id| format!("{id:?} is not evicted"))
        })?;
        self.run_for(WHILE)
    }

    /// With the liar silent, the group needs every real disk.
    fn reopen(&mut self) -> Checked {
        self.silence_liars();
        self.remount();
        // A restart forgets what the liar has reported.
        self.blackout();
        let position = position_of(&self.contested().expect("the script has a contested key"));
        self.wait_until("stuck", REPAIR_LIMIT, |trial| {
            let sealed = trial.world.honest_nodes().filter_map(|(_, it)| it.sealed_group(position));
            (sealed.count() < trial.shape.quorum.majority()).then(|| "the group is shut".to_owned())
        })
    }
}
