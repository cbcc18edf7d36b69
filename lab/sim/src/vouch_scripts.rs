//! Schedules in which a child is offered with vouches that must not suffice. The parent's key is the
//! one that the cast is lined up at. The oracle objects to a mark whose parent is not saved.

use thistle_client::{Error, Reading, Standing};
use thistle_liar::Tactic;
use thistle_money::{OneTimeKey, Spend};
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::{Message, Request};
use thistle_world::{Id, Purse, Verdict};

use crate::duels::tips_of;
use crate::failure::{Checked, require};
use crate::oracle::record;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// Two members have marked the parent, and the third vouch comes from outside the group.
pub fn strangers_vouch(trial: &mut Trial) -> Checked {
    let [one, other, _, _, _liar] = trial.cast();
    trial.vouch_short(&[one, other])
}

/// One member has marked the parent, and a liar in the group vouches again and again.
pub fn repeated_vouch(trial: &mut Trial) -> Checked {
    let [one, _, _, _liar] = trial.cast();
    trial.vouch_short(&[one])
}

/// One member vouches in the group before a change, another in the one after it, and the liar in both.
pub fn split_vouches(trial: &mut Trial) -> Checked {
    let [early, late, _liar, evicted, _] = trial.cast();
    let (parent, coin) = trial.scripted_purse().pay(1);
    trial.offer(early, &parent);
    trial.silence(vec![early]);
    let left = trial.eviction(evicted);
    trial.announce(&[left], &[early])?;
    trial.silence(vec![late]);
    trial.offer(late, &parent);
    trial.run_for(SCENE)?;
    trial.offer_everywhere(&coin.pay(2).0)
}

/// Two members and the liar have saved a spend. The liar denies it, and the fourth member lacks it.
pub fn denied_spend(trial: &mut Trial) -> Checked {
    let [one, other, _, _liar] = trial.cast();
    let spend = trial.scripted_purse().pay(1).0;
    trial.set_tactic(Tactic::Deny);
    trial.silence(vec![one, other]);
    [one, other].into_iter().for_each(|id| trial.offer(id, &spend));
    trial.run_for(SCENE)?;
    let readings = trial.readings(spend.key)?;
    let is_open = matches!(readings, (Ok(Reading::Undecided(_)), Err(Error::Unavailable)));
    require!("false_reading", is_open, "a saved spend reads as {readings:?}");
    Ok(())
}

/// Of a transaction's two inputs, only the first is saved.
pub fn half_vouched(trial: &mut Trial) -> Checked {
    let (parents, coin) = Purse::merge(&[trial.scripted_purse(), trial.scripted_purse()], 1);
    trial.offer_to_group(&parents[0], false);
    trial.run_for(SCENE)?;
    trial.offer_everywhere(&coin.pay(2).0)
}

/// The others copy a spend from the liar, which strips it or raises its mark, and then ask its one
/// honest marker.
pub fn false_copies(trial: &mut Trial) -> Checked {
    let [marker, _, _, liar] = trial.cast();
    trial.set_tactic(Tactic::ForgeSaved);
    trial.run_for(2 * SCENE)?;
    trial.add_filter(move |envelope| match &envelope.message {
        Message::Replication(replication::Message::Answer { body, .. })
            if envelope.from == marker && !matches!(body, Answer::Versions(_)) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let spend = trial.scripted_purse().pay(1).0;
    [marker, liar].into_iter().for_each(|id| trial.offer(id, &spend));
    trial.run_for(3 * SCENE)
}

/// A member that holds a tip marks the parent, and loses power before that is on its disk.
pub fn unsynced_vouch(trial: &mut Trial) -> Checked {
    let [marker, _, _, _liar] = trial.cast();
    let (parent, coin) = trial.scripted_purse().pay(1);
    trial.tip(&coin.pay(2).0);
    trial.run_for(SCENE / 50)?;
    trial.world.crash_before_commit(marker);
    trial.offer(marker, &parent);
    trial.run_for(SCENE / 5)?;
    trial.restart(marker);
    trial.run_for(SCENE)
}

/// Vouches are sent while the parent is good, and their write comes well after it has burnt.
pub fn parked_vouches(trial: &mut Trial) -> Checked {
    trial.vouch_then_burn(false)
}

/// They are fresh, but for another spend of the child's key: this one is signed after the burn.
pub fn borrowed_vouches(trial: &mut Trial) -> Checked {
    trial.vouch_then_burn(true)
}

impl Trial {
    fn vouch_short(&mut self, markers: &[Id]) -> Checked {
        let (parent, coin) = self.scripted_purse().pay(1);
        self.silence(markers.to_vec());
        markers.iter().for_each(|id| self.offer(*id, &parent));
        self.run_for(SCENE)?;
        self.offer_everywhere(&coin.pay(2).0)?;

        // Nor is it saved for a reader, although the liar has it too.
        self.offer(self.cast_liar(), &parent);
        self.run_for(SCENE / 5)?;
        let readings = self.readings(parent.key)?;
        let is_saved = matches!(readings, (Ok(Reading::Valid(_)), _) | (_, Ok(Standing::Saved(_))));
        let is_shown = matches!(readings.0, Ok(Reading::Unsaved(_) | Reading::Undecided(_)));
        require!("false_reading", is_shown && !is_saved, "an unsaved spend reads as {readings:?}");
        Ok(())
    }

    /// What the full read and the short one say of `key`.
    fn readings(
        &mut self,
        key: OneTimeKey,
    ) -> Checked<(Result<Reading, Error>, Result<Standing, Error>)> {
        let client = self.world.client(self.duels.honest_client).with_patience(SCENE / 2);
        let mut reads = client
            .clone()
            .spawn(async move { (client.read(key).await, client.standing(key).await) });
        self.run_for(2 * SCENE)?;
        let readings = reads.try_take();
        require!("stuck", readings.is_some(), "a read has outlasted its patience");
        Ok(readings.expect("just required"))
    }

    fn vouch_then_burn(&mut self, is_borrowed: bool) -> Checked {
        let purse = self.scripted_purse();
        let (parent, coin) = purse.pay(1);
        self.offer_to_group(&parent, false);
        self.run_for(SCENE)?;
        self.tip(&coin.pay(2).0);
        self.run_for(SCENE / 50)?;
        self.offer_to_group(&purse.pay(3).0, false);
        self.run_for(if is_borrowed { SCENE / 50 } else { SCENE / 4 })?;
        let child = coin.pay(if is_borrowed { 4 } else { 2 }).0;
        self.offer_to_group(&child, true);
        self.run_for(SCENE)?;
        for (id, node) in self.world.honest_nodes() {
            let is_marked = record(node, child.address()).is_some_and(|it| it.is_marked());
            require!("stale_mark", !is_marked, "{id:?} marked the child of a burnt parent");
        }
        Ok(())
    }

    fn cast_liar(&self) -> Id {
        self.world.id_of(&self.plot.colluders[0].public()).expect("a colluder is a node")
    }

    fn tip(&mut self, child: &Spend) {
        for tip in tips_of(child) {
            let group = self.world.group(tip.parent);
            group.into_iter().for_each(|id| self.request(id, Request::Tip(tip)));
        }
    }

    fn offer_to_group(&mut self, spend: &Spend, is_tipped: bool) {
        let group = self.world.group(spend.address());
        group.into_iter().for_each(|id| self.offer_as(id, spend, is_tipped));
    }

    /// Tips and writes `child`, and shows it to the liar, which does what it can for it.
    fn offer_everywhere(&mut self, child: &Spend) -> Checked {
        self.set_tactic(Tactic::ForgeSaved);
        self.tip(child);
        self.offer_to_group(child, true);
        self.offer(self.cast_liar(), child);
        self.run_for(SCENE)
    }
}
