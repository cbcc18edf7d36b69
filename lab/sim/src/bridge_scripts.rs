//! Schedules in which members answer between a change of view and their next seal.
//!
//! Each is a model's counterexample to a rule that looks safe. Random search finds none of them in hundreds of seeds.

use std::time::Duration;

use thistle_client::{Error, Reading};
use thistle_liar::Tactic;
use thistle_membership::wire::Fact;
use thistle_money::Spend;
use thistle_protocol::{Message, handover, position_of};
use thistle_world::{Filter, Id, Verdict};

use crate::failure::{Checked, require};
use crate::forging::lock_of;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// Two evictions each seat the liar, and each is known to one half of the group.
pub fn seated_liar(trial: &mut Trial) -> Checked {
    let [first, second, third, fourth, _liar] = trial.cast();
    trial.set_tactic(Tactic::Deny);
    trial.silence(vec![first, second, third, fourth]);
    let halves = trial.sign_scripted_halves();
    let sides = [([first, second], fourth), ([third, fourth], first)];
    for ((members, evicted), spend) in sides.into_iter().zip(&halves) {
        let left = trial.eviction(evicted);
        members.into_iter().for_each(|id| trial.tell(id, &[left]));
        trial.run_for(SCENE / 5)?;
        members.into_iter().for_each(|id| trial.offer(id, spend));
        trial.run_for(SCENE / 5)?;
        members.into_iter().try_for_each(|id| trial.expect_bridge(id, spend))?;
    }
    Ok(())
}

/// Two newcomers save a spend, while `sleeper` hears only of a change that leaves its group as it is. Then they go.
pub fn unheard_seal(trial: &mut Trial) -> Checked {
    let [first, second, _, _liar, _, sleeper, bystander] = trial.cast();
    let joined = trial.newcomers(&[first, second])?;
    trial.announce(&joined, &[sleeper])?;
    trial.save_only_at(&[first, second])?;
    let mut left = vec![trial.eviction(bystander)];
    trial.tell(sleeper, &left);
    trial.run_for(SCENE)?;
    left.extend([trial.eviction(first), trial.eviction(second)]);
    trial.announce(&[left, joined].concat(), &[])
}

/// A member reports to a group that then saves a spend. It is offered the rival beside one that has heard nothing.
pub fn reported_rival(trial: &mut Trial) -> Checked {
    let Detour { reporter, sleeper, rival, .. } = trial.take_detour()?;
    trial.expect_bridge(reporter, &rival)?;
    [reporter, sleeper].into_iter().for_each(|id| trial.offer(id, &rival));
    trial.run_for(SCENE)
}

/// The same once it has learnt that the first group is back. The sleeper and the liar say that they are sealed in that.
pub fn returned_group(trial: &mut Trial) -> Checked {
    let Detour { reporter, sleeper, rival, left } = trial.take_detour()?;
    trial.tell(reporter, &[left]);
    trial.run_for(SCENE / 5)?;
    trial.expect_bridge(reporter, &rival)?;
    [reporter, sleeper].into_iter().for_each(|id| trial.offer(id, &rival));
    trial.run_for(SCENE / 50)?;
    [reporter, sleeper].into_iter().for_each(|id| trial.offer_settle(id, lock_of(&rival)));
    trial.run_for(SCENE)
}

/// A displaced member does not bind itself, and tells a ruling that it lacks a mark. It then learns that its group is
/// back, and is offered the spend, which the group between denies.
pub fn unbound_returner(trial: &mut Trial) -> Checked {
    let [newcomer, marker, _, _liar, displaced] = trial.cast();
    let joined = trial.newcomers(&[newcomer])?;
    trial.set_tactic(Tactic::Deny);
    let spend = trial.scripted_purse().pay(1).0;
    trial.mark_alone(marker, &spend)?;
    trial.hold_reports(move |_, to, _| to == displaced);
    trial.announce(&joined, &[])?;
    trial.expect_unsaved(&spend)?;
    let left = trial.eviction(newcomer);
    trial.tell(displaced, &[left]);
    trial.silence(vec![displaced]);
    trial.run_for(SCENE / 5)?;
    trial.offer(displaced, &spend);
    trial.run_for(SCENE)?;
    let is_saved = trial.oracle.saved_at(spend.address()).is_some();
    require!("false_reading", !is_saved, "a spend is saved that a sealed group denies");
    Ok(())
}

/// A group has only a word for a saved spend, and is asked while it bridges the next change.
pub fn bridged_denial(trial: &mut Trial) -> Checked {
    let [leaver, unheard, hearer, _liar, _, bystander] = trial.cast();
    let spend = trial.save_beside(leaver, unheard)?;
    trial.put_out(leaver)?;
    trial.hold_reports(|_, _, _| true);
    trial.put_out(bystander)?;
    trial.expect_bridge(hearer, &spend)?;
    let standing = trial.inquire(async move |client| client.standing(spend.key).await)?;
    let is_open = standing == Some(Err(Error::Unavailable));
    require!("false_reading", is_open, "an undecided spend reads as {standing:?}");
    Ok(())
}

/// A group that one member has not heard of has saved a spend.
struct Detour {
    /// It has reported to that group, and has neither sealed nor got the spend.
    reporter: Id,
    sleeper: Id,
    rival: Spend,
    /// It brings the first group back.
    left: Fact,
}

impl Trial {
    fn take_detour(&mut self) -> Checked<Detour> {
        let [newcomer, _liar, reporter, stayer, sleeper] = self.cast();
        let joined = self.newcomers(&[newcomer])?;
        self.set_tactic(Tactic::Deny);
        // It learns only that the new group is present.
        self.hold_reports(move |from, to, report| {
            let is_sealed = report.claims.iter().any(|claim| claim.owed.is_empty());
            to == reporter && (is_sealed || ![newcomer, stayer].contains(&from))
        });
        self.announce(&joined, &[sleeper])?;
        let [spend, rival] = self.sign_scripted_halves();
        self.silence(vec![newcomer, stayer]);
        [newcomer, stayer].into_iter().for_each(|id| self.offer(id, &spend));
        self.run_for(Duration::from_secs(1))?;
        require!("script", self.oracle.saved_at(spend.address()).is_some(), "it is not saved");
        Ok(Detour { reporter, sleeper, rival, left: self.eviction(newcomer) })
    }

    /// Drops each report that `is_held`, given its sender and its recipient.
    fn hold_reports(
        &mut self,
        is_held: impl Fn(Id, Id, &handover::Report) -> bool + 'static,
    ) -> Filter {
        self.add_filter(move |envelope| match &envelope.message {
            Message::Handover(handover::Message::Report(report))
                if is_held(envelope.from, envelope.to, report) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    }

    fn expect_bridge(&self, id: Id, spend: &Spend) -> Checked {
        let (node, position) = (self.world.node(id), position_of(&spend.address()));
        let bridges = node.is_some_and(|it| {
            it.mandate(position).is_some() && it.sealed_group(position).is_none()
        });
        require!("script", bridges, "{id:?} does not bridge");
        Ok(())
    }

    fn expect_unsaved(&mut self, spend: &Spend) -> Checked {
        let key = spend.key;
        let reading = self.inquire(async move |client| client.read(key).await)?;
        let is_denied = matches!(reading, Some(Ok(Reading::Unsaved(_))));
        require!("script", is_denied, "a lone mark reads as {reading:?}");
        Ok(())
    }
}
