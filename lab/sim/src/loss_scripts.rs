//! Scripts about who is evicted in seconds, and who must get the grace period. Their gossip flows.

use std::time::Duration;

use thistle_membership::wire;
use thistle_protocol::{Message, replication};
use thistle_store::MemoryStore;
use thistle_world::{Id, Verdict};

use crate::failure::{Checked, require};
use crate::trial::Trial;

/// What a quick eviction may take.
const QUICKLY: Duration = Duration::from_secs(6);
/// Far longer than that, and shorter than the grace period.
const WHILE: Duration = Duration::from_secs(25);

/// Three members of a group are lost one after another, each within the grace period of the last.
pub fn lone_loss(trial: &mut Trial) -> Checked {
    let [one, other, third, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    for id in [one, other, third] {
        trial.world.crash(id);
        trial.expect_out(id)?;
        trial.run_for(QUICKLY)?;
    }
    Ok(())
}

/// A member is down for a while, together with two that are not its neighbours.
pub fn short_outage(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    let down = [member, trial.world.nodes()[2], trial.world.nodes()[3]];
    down.iter().for_each(|id| trial.world.crash(*id));
    trial.expect_in(member)
}

/// No ping reaches a member for a while, but its neighbours keep hearing from it.
pub fn busy_and_deaf(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    let wall = trial.add_filter(move |envelope| match envelope.message {
        Message::Reach(_) if envelope.to == member => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let talk = Message::Replication(replication::Message::Changed);
    for second in 0..WHILE.as_secs() {
        // Its lookout hears it least, and keeps raising the alarm.
        let hearers = trial.world.nodes().into_iter().filter(|id| *id != member);
        let lookout = trial.lookout_of(member);
        for id in hearers.filter(|id| Some(*id) != lookout || second % 10 == 0) {
            trial.world.send(member, id, talk.clone());
        }
        trial.run_for(Duration::from_secs(1))?;
    }
    require!("hasty_eviction", trial.incarnations(member) == 1, "{member:?} was evicted");
    require!("hasty_eviction", trial.is_live(member), "{member:?} is evicted");
    trial.lift(wall);
    Ok(())
}

/// A member stalls again and again.
pub fn flapper(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    for _ in 0..2 {
        trial.world.crash(member);
        trial.expect_out(member)?;
        trial.restart(member);
        trial.run_for(WHILE)?;
    }
    trial.world.crash(member);
    trial.expect_in(member)
}

/// The members of a group are each cut off until they are evicted, or for a moment longer than that takes.
pub fn forced_out(trial: &mut Trial) -> Checked {
    force_out(trial, |trial, id| trial.world.isolate(id), |trial, id| trial.world.reconnect(id))
}

/// The same, by crashes.
pub fn crashed_out(trial: &mut Trial) -> Checked {
    force_out(trial, |trial, id| trial.world.crash(id), Trial::restart)
}

fn force_out(trial: &mut Trial, strike: fn(&mut Trial, Id), mend: fn(&mut Trial, Id)) -> Checked {
    let [one, other, third, _liar, fourth, fifth] = trial.cast();
    trial.calm_down()?;
    let mut evicted = 0;
    for id in [one, other, third, fourth, fifth].repeat(2) {
        let end = trial.world.now() + QUICKLY;
        strike(trial, id);
        while trial.is_live(id) && trial.world.now() < end {
            trial.run_for(QUICKLY / 60)?;
        }
        evicted += usize::from(!trial.is_live(id));
        mend(trial, id);
        trial.run_for(QUICKLY / 3)?;
    }
    require!("hasty_eviction", evicted < 10, "{evicted} were forced out in about a minute");
    Ok(())
}

/// After a power cut, one node starts well after the others.
pub fn late_starter(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    let nodes = trial.world.nodes();
    nodes.iter().for_each(|id| trial.world.crash(*id));
    trial.run_for(QUICKLY)?;
    nodes.into_iter().filter(|id| *id != member).for_each(|id| trial.restart(id));
    trial.expect_in(member)
}

/// An empty disk takes long to copy.
pub fn long_copy(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    let slow = trial.add_filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.to == member => Verdict::Drop,
        _ => Verdict::Pass,
    });
    trial.expect_out_on_empty_disk(member)?;
    trial.lift(slow);
    Ok(())
}

/// An empty disk takes long to get a roster.
pub fn no_roster(trial: &mut Trial) -> Checked {
    let [member, _, _, _liar, _, _] = trial.cast();
    trial.calm_down()?;
    let slow = trial.add_filter(move |envelope| {
        let Message::Membership(bytes) = &envelope.message else { return Verdict::Pass };
        match wire::Message::decode(bytes) {
            Some(wire::Message::Page { .. }) if envelope.to == member => Verdict::Drop,
            _ => Verdict::Pass,
        }
    });
    trial.expect_out_on_empty_disk(member)?;
    trial.lift(slow);
    Ok(())
}

impl Trial {
    /// Lets gossip flow, until every juror has heard its wards.
    fn calm_down(&mut self) -> Checked {
        self.raise_siege()?;
        self.run_for(2 * WHILE)
    }

    fn lookout_of(&self, id: Id) -> Option<Id> {
        let roster = self.world.roster();
        let position = roster.get(&self.world.peer(id).key)?.position;
        self.world.id_of(&roster.nearest(position, 2).last()?.key)
    }

    fn expect_out(&mut self, id: Id) -> Checked {
        self.run_for(QUICKLY)?;
        require!("slow_eviction", !self.is_live(id), "{id:?} is still a member");
        Ok(())
    }

    /// Beside the liar, a lost disk would end the promise of progress, so it gets the real one back.
    fn expect_out_on_empty_disk(&mut self, id: Id) -> Checked {
        let real = self.world.snapshot(id);
        self.start_on(id, MemoryStore::new());
        self.expect_out(id)?;
        self.start_on(id, real);
        Ok(())
    }

    fn expect_in(&mut self, id: Id) -> Checked {
        self.run_for(WHILE)?;
        require!("hasty_eviction", self.is_live(id), "{id:?} is evicted");
        Ok(())
    }
}
