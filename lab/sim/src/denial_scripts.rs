//! Schedules in which a group changes while few of its members have marked a spend.

use std::time::Duration;

use thistle_client::{Reading, Standing};
use thistle_liar::Tactic;
use thistle_money::Spend;
use thistle_protocol::Message;
use thistle_protocol::replication::{self, Answer};
use thistle_store::{MemoryStore, Store, Table};
use thistle_world::{Id, Verdict};

use crate::failure::{Checked, require};
use crate::oracle::record;
use crate::recovery::REPAIR_LIMIT;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// Where a node keeps the witnesses of its marks.
const WITNESSES: Table = Table(26);

/// Two members and the liar save a spend, and one of the two is evicted. The new group has only its word.
pub fn inherited_denial(trial: &mut Trial) -> Checked {
    let [leaver, unheard, _, _liar, _] = trial.cast();
    let spend = trial.save_beside(leaver, unheard)?;
    trial.put_out(leaver)?;
    trial.expect_undecided(spend.key)
}

/// The same, until all who heard that word have left too.
pub fn relayed_denial(trial: &mut Trial) -> Checked {
    let [leaver, unheard, hearer, _liar, heir, _, _] = trial.cast();
    let spend = trial.save_beside(leaver, unheard)?;
    for id in [leaver, hearer, heir] {
        trial.put_out(id)?;
        trial.silence(vec![id]);
    }
    trial.expect_undecided(spend.key)
}

/// One of the two loses its disk unheard, and comes back.
pub fn wiped_denial(trial: &mut Trial) -> Checked {
    let [marker, wiped, _, _liar, _] = trial.cast();
    let gag = trial.silence(vec![wiped]);
    trial.set_tactic(Tactic::Deny);
    let spend = trial.scripted_purse().pay(1).0;
    trial.offer(wiped, &spend);
    trial.mark_alone(marker, &spend)?;
    trial.oracle.absolve(wiped);
    trial.start_on(wiped, MemoryStore::new());
    trial.lift(gag);
    trial.raise_siege()?;
    trial.run_for(3 * SCENE)?;
    trial.expect_undecided(spend.key)?;
    // One mark is left, so it takes another write for all progress to be due.
    trial.offer_to_group(&spend);
    trial.run_for(SCENE)
}

/// One of the two is displaced, and drops the cell.
pub fn dropped_denial(trial: &mut Trial) -> Checked {
    let [newcomer, unheard, _, _liar, displaced] = trial.cast();
    let facts = trial.newcomers(&[newcomer])?;
    let spend = trial.save_beside(displaced, unheard)?;
    trial.announce(&facts, &[])?;
    trial.await_drop(displaced, &spend)?;
    trial.expect_undecided(spend.key)
}

/// One member acknowledges a spend, and is displaced for long enough to drop the cell. Then its group forms again,
/// and that acknowledgement helps another member and the liar to save the spend.
pub fn returners_denial(trial: &mut Trial) -> Checked {
    let [newcomer, unheard, _, _liar, displaced] = trial.cast();
    let facts = trial.newcomers(&[newcomer])?;
    trial.set_tactic(Tactic::Deny);
    let spend = trial.scripted_purse().pay(1).0;
    trial.mark_alone(displaced, &spend)?;
    trial.announce(&facts, &[])?;
    trial.run_for(REPAIR_LIMIT)?;
    trial.put_out(newcomer)?;
    trial.run_for(SCENE)?;
    trial.silence(vec![unheard]);
    trial.offer(unheard, &spend);
    trial.run_for(SCENE)?;
    require!("script", trial.oracle.saved_at(spend.address()).is_some(), "it is not saved");
    trial.expect_undecided(spend.key)
}

/// As in [`dropped_denial`], but only the newcomer has its word. The stayer has only the other's, and does not hear the newcomer.
pub fn unnamed_denial(trial: &mut Trial) -> Checked {
    let [newcomer, marker, stayer, _liar, displaced] = trial.cast();
    let facts = trial.newcomers(&[newcomer])?;
    trial.add_filter(move |envelope| {
        let Message::Replication(replication::Message::Answer { body, .. }) = &envelope.message
        else {
            return Verdict::Pass;
        };
        let (way, is_recalled) =
            ((envelope.from, envelope.to), matches!(body, Answer::Recalled { .. }));
        let is_lost = [(marker, newcomer), (newcomer, stayer)].contains(&way)
            || way == (displaced, stayer) && !is_recalled;
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    trial.set_tactic(Tactic::Deny);
    let spend = trial.scripted_purse().pay(1).0;
    let gag = trial.silence(vec![displaced]);
    trial.offer(displaced, &spend);
    trial.mark_alone(marker, &spend)?;
    trial.restart(displaced);
    trial.lift(gag);
    trial.announce(&facts, &[])?;
    trial.await_drop(displaced, &spend)?;
    trial.expect_undecided(spend.key)
}

/// A member that has yet to learn of a change lacks the mark when it is asked, and then completes the
/// spend's certificate in the old group.
pub fn early_denial(trial: &mut Trial) -> Checked {
    let [newcomer, laggard, _, _liar, displaced] = trial.cast();
    let facts = trial.newcomers(&[newcomer])?;
    trial.set_tactic(Tactic::Deny);
    let spend = trial.scripted_purse().pay(1).0;
    trial.mark_alone(displaced, &spend)?;
    trial.announce(&facts, &[laggard])?;
    trial.silence(vec![laggard]);
    trial.offer(laggard, &spend);
    trial.run_for(SCENE)?;
    trial.expect_undecided(spend.key)
}

/// Two newcomers and the liar save a spend, and the two are evicted. A member that slept through it all
/// finds its group as it was.
pub fn sleepers_denial(trial: &mut Trial) -> Checked {
    let [marker, unheard, _, _liar, _, sleeper] = trial.cast();
    let facts = trial.newcomers(&[marker, unheard])?;
    trial.announce(&facts, &[sleeper])?;
    let spend = trial.save_beside(marker, unheard)?;
    let left = [trial.eviction(marker), trial.eviction(unheard)];
    trial.announce(&left, &[])?;
    trial.expect_undecided(spend.key)
}

/// The same, but a member that could have told it of the group between has retired.
pub fn untold_denial(trial: &mut Trial) -> Checked {
    let [marker, unheard, _, _liar, leaver, sleeper] = trial.cast();
    let mut facts = trial.newcomers(&[marker, unheard])?;
    facts.push(trial.retirement(leaver)?);
    trial.announce(&facts, &[sleeper])?;
    trial.await_exit(leaver)?;
    let spend = trial.save_beside(marker, unheard)?;
    let left = [trial.eviction(marker), trial.eviction(unheard)];
    trial.announce(&[&left[..], &facts].concat(), &[])?;
    trial.expect_undecided(spend.key)
}

/// The sleeper misses two groups. The one who tells it of the first has slept through the second.
pub fn distant_denial(trial: &mut Trial) -> Checked {
    let [marker, unheard, one, _liar, other, _, dozer, sleeper] = trial.cast();
    let facts = trial.newcomers(&[one, other, marker, unheard])?;
    trial.announce(&facts[..2], &[sleeper])?;
    trial.announce(&facts, &[sleeper, dozer])?;
    let spend = trial.save_beside(marker, unheard)?;
    let left = [marker, unheard, one, other].map(|id| trial.eviction(id));
    trial.announce(&left, &[])?;
    trial.expect_undecided(spend.key)
}

/// One member alone marks a spend. Another is displaced, and falls silent before anyone reads the key.
/// The newcomer's denial is needed.
pub fn due_denial(trial: &mut Trial) -> Checked {
    let [newcomer, marker, _, _, displaced, _liar] = trial.cast();
    let facts = trial.newcomers(&[newcomer])?;
    let spend = trial.scripted_purse().pay(1).0;
    trial.set_tactic(Tactic::Deny);
    trial.mark_alone(marker, &spend)?;
    trial.announce(&facts, &[])?;
    trial.silence(vec![displaced]);
    let readings = trial.read_both_ways(spend.key)?;
    let is_denied = matches!(readings, Some((Ok(Reading::Unsaved(_)), Ok(Standing::Unsaved))));
    require!("unavailable", is_denied, "a lone mark reads as {readings:?}");
    Ok(())
}

impl Trial {
    /// Has `marker` mark `spend`, and forget the witness with which the others could do so themselves.
    pub fn mark_alone(&mut self, marker: Id, spend: &Spend) -> Checked {
        let gag = self.silence(vec![marker]);
        self.offer(marker, spend);
        self.run_for(Duration::from_secs(1))?;
        // Release 0.7.0 had yet to store it, so a crash lost it.
        self.world.crash(marker);
        let mut disk = self.world.disk(marker);
        disk.delete(WITNESSES, &spend.address().0.0);
        disk.sync().expect("a disk in memory does not fail");
        self.restart(marker);
        self.run_for(SCENE)?;
        self.lift(gag);
        self.run_for(SCENE)
    }

    /// Has two members and the liar save a spend, which the liar then denies.
    pub fn save_beside(&mut self, marker: Id, unheard: Id) -> Checked<Spend> {
        let spend = self.scripted_purse().pay(1).0;
        self.set_tactic(Tactic::Deny);
        self.silence(vec![unheard]);
        self.offer(unheard, &spend);
        self.mark_alone(marker, &spend)?;
        Ok(spend)
    }

    pub fn put_out(&mut self, id: Id) -> Checked {
        let left = self.eviction(id);
        self.announce(&[left], &[])
    }

    /// A displaced member keeps the cell while its group could form again, so it is evicted too.
    fn await_drop(&mut self, id: Id, spend: &Spend) -> Checked {
        self.put_out(id)?;
        self.wait_until("script", REPAIR_LIMIT, |trial| {
            let held = trial.world.node(id).and_then(|it| record(it, spend.address()));
            held.map(|_| format!("{id:?} keeps the spend"))
        })
    }
}
