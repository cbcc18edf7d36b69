//! A [script](crate::scripts) about true facts in a false order.

use std::cell::RefCell;
use std::rc::Rc;

use thistle_membership::wire::{self, Agreement};
use thistle_protocol::Message;
use thistle_world::Verdict;

use crate::failure::{Checked, require};
use crate::scripts::SCENE;
use crate::trial::Trial;

/// `laggard` misses an arrival, and is shown the departure that followed it. That alone would draw in `next`.
pub fn chosen_facts(trial: &mut Trial) -> Checked {
    let [newcomer, leaver, laggard, other, liar, next] = trial.cast();
    let arrival = trial.newcomers(&[newcomer])?;
    trial.announce(&arrival, &[laggard])?;
    let left = trial.eviction(leaver);
    let jurors_roster = trial.world.node(other).expect("it runs").roster().clone();
    trial.announce(&[left], &[laggard])?;
    let questions = Rc::new(RefCell::new(Vec::new()));
    let overheard = questions.clone();
    let tap = trial.world.filter(move |envelope| {
        if let Message::Membership(bytes) = &envelope.message
            && let Some(wire::Message::AskMembers(asked)) = wire::Message::decode(bytes)
        {
            overheard.borrow_mut().extend(asked);
        }
        Verdict::Pass
    });
    trial.certify_to(laggard, &left, &jurors_roster);
    trial.run_for(SCENE)?;
    trial.world.lift(tap);
    let lies = questions.take().iter().map(|question| (question.id, Agreement::Has)).collect();
    trial.world.deliver(liar, laggard, Message::Membership(wire::Message::Members(lies).encode()));
    trial.run_for(SCENE)?;

    let roster = trial.world.node(laggard).expect("it runs").roster();
    let groups = roster.known_groups(arrival[0].position());
    let next = trial.world.peer(next).key;
    let is_misled = groups.iter().any(|group| group.contains(&next));
    require!("false_order", !is_misled, "{laggard:?} trusts a group that never was");
    Ok(())
}
