//! [Scripts](crate::scripts) about what the members of a stalled cell repeat.

use thistle_liar::Tactic;
use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Request, position_of};
use thistle_world::{Id, Verdict};

use crate::failure::{Checked, require};
use crate::forging::lock_of;
use crate::oracle::has_mark;
use crate::recovery::REPAIR_LIMIT;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// A payment is final, and its cell stalls. Every honest member that saved it goes, and so does a successor.
/// Its output is spent all the same, and then the cell reopens.
pub fn stalled_parent(trial: &mut Trial) -> Checked {
    let [one, other, survivor, _liar, passer, _, _, _] = trial.cast();
    let (parent, child) = trial.far_child();
    // It takes two members that have the mark to pass it on.
    trial.set_tactic(Tactic::Honest);
    trial.save_and_settle(&parent)?;
    [one, other].into_iter().for_each(|id| trial.world.crash(id));
    [one, other].into_iter().try_for_each(|id| trial.put_out(id))?;
    trial.await_listing(parent.address())?;
    trial.silence_liars();
    for id in [survivor, passer] {
        trial.world.crash(id);
        trial.put_out(id)?;
        trial.run_for(4 * SCENE)?;
    }
    trial.offer_to_group(&child);
    trial.run_for(2 * SCENE)?;
    require!("frozen", trial.oracle.saved_at(child.address()).is_some(), "the child is not saved");
    [one, other, survivor, passer].into_iter().for_each(|id| trial.restart(id));
    Ok(())
}

/// One member marks a settle, and the liar's word passes that on. The others are only cut off, and would deny it.
/// So nobody repeats it before the cell is listed, and then no client may count it.
pub fn stalled_settle(trial: &mut Trial) -> Checked {
    let [_, _, survivor, liar, _, _] = trial.cast();
    let spend = trial.scripted_purse().pay(1).0;
    let lock = lock_of(&spend);
    trial.set_tactic(Tactic::Honest);
    trial.offer_to_group(&spend);
    trial.run_for(SCENE)?;
    trial.cut_off_two();
    [survivor, liar].into_iter().for_each(|id| trial.offer_settle(id, lock));
    trial.replace_two()?;
    trial.check_as_liar(lock.address())?;
    trial.await_listing(lock.address())?;
    let repeaters = trial.inquire(async move |client| client.count_repeaters(lock).await)?;
    require!("script", repeaters == Some(3), "{repeaters:?} repeat the settle");
    Ok(())
}

/// The same with a spend, whose rival those others could still save. It is repeated to nobody.
pub fn stalled_mark(trial: &mut Trial) -> Checked {
    let [_, _, survivor, _liar, heir, _] = trial.cast();
    let spend = trial.scripted_purse().pay(1).0;
    trial.set_tactic(Tactic::Honest);
    trial.cut_off_two();
    [survivor, trial.cast_liar()].into_iter().for_each(|id| trial.offer(id, &spend));
    trial.replace_two()?;
    trial.await_listing(spend.address())?;
    let has_passed = |node| has_mark(node, spend.address(), lock_of(&spend).tx);
    require!("script", trial.world.node(heir).is_some_and(has_passed), "{heir:?} lacks the mark");
    trial.check_as_liar(spend.address())
}

impl Trial {
    /// The first two of the cast hear no other node.
    fn cut_off_two(&mut self) {
        let ([one, other, ..], nodes) = (self.cast::<6>(), self.world.nodes());
        let is_cut_off = move |id: Id| [one, other].contains(&id);
        self.add_filter(move |it| {
            let is_lost = is_cut_off(it.from) != is_cut_off(it.to)
                && nodes.contains(&it.from)
                && nodes.contains(&it.to);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
    }

    /// Evicts them, unknown to themselves.
    fn replace_two(&mut self) -> Checked {
        let [one, other, ..] = self.cast::<6>();
        self.run_for(SCENE / 5)?;
        let left = [self.eviction(one), self.eviction(other)];
        self.announce(&left, &[one, other])
    }

    fn await_listing(&mut self, address: Address) -> Checked {
        let group = self.world.group(address);
        self.wait_until("script", REPAIR_LIMIT, |trial| {
            let mut members = trial.world.honest_nodes().filter(|(id, _)| group.contains(id));
            let unaware = members.find(|(_, node)| !node.stalls().contains(&address));
            unaware.map(|(id, _)| format!("{id:?} does not list its cell"))
        })
    }

    /// The liar's node checks `address`, as it would a parent.
    fn check_as_liar(&mut self, address: Address) -> Checked {
        let (liar, group) = (self.cast_liar(), self.world.group(address));
        for member in group.into_iter().filter(|id| *id != liar) {
            let id = position_of(&address).0;
            let check = Message::request(id, GroupId::NONE, Request::Check(address));
            self.world.send(liar, member, check);
        }
        self.run_for(SCENE)
    }
}
