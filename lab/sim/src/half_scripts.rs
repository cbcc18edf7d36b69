//! Schedules in which one member alone answers the second spend of a key, and cannot record it.

use std::cell::Cell;
use std::rc::Rc;

use thistle_liar::Tactic;
use thistle_money::Spend;
use thistle_protocol::{Message, Refusal, Reply, Request};
use thistle_world::{Filter, Id, Purse, Verdict};

use crate::failure::Checked;
use crate::oracle::record;
use crate::recovery::BURN_LIMIT;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// More spends than a node has room to keep for one subnet.
const JUNK: usize = 2100;

/// The others have saved a spend. The last honest member can only check parents, and gets a rival
/// once the parent's key has burnt. Whatever it answers, the key must burn.
pub fn orphaned_half(trial: &mut Trial) -> Checked {
    let purse = trial.scripted_purse();
    let (loner, rival, cut) = trial.rival_for_loner(&purse)?;
    trial.offer_to_group(&purse.pay(4).0);
    trial.run_for(SCENE / 5)?;
    trial.lift(cut);
    let cut = trial.cut_off(loner, true);
    trial.offer(loner, &rival);
    trial.run_for(SCENE)?;
    trial.lift(cut);
    trial.require_burn(&rival)
}

/// The same, but the rival names a payer that never paid. The member keeps it through a restart, and then finds that out.
pub fn unfounded_half(trial: &mut Trial) -> Checked {
    let (purse, stranger) = (trial.scripted_purse(), trial.scripted_purse());
    let (loner, _, cut) = trial.rival_for_loner(&purse)?;
    let rival = stranger.pay(1).1.pay(3).0;
    trial.offer(loner, &rival);
    trial.run_for(SCENE)?;
    trial.restart(loner);
    trial.run_for(SCENE)?;
    trial.lift(cut);
    let cut = trial.cut_off(loner, true);
    trial.run_for(BURN_LIMIT + 3 * SCENE)?;
    trial.lift(cut);
    trial.require_burn(&rival)
}

/// That member is cut off, and has no room for the rival. It must not say that it keeps it.
pub fn crowded_half(trial: &mut Trial) -> Checked {
    let purse = trial.scripted_purse();
    let (loner, rival, cut) = trial.rival_for_loner(&purse)?;
    let unpaid = (1000..).map(|name| purse.pay(name).1);
    let is_near = |coin: &Purse| trial.world.group(coin.key().address()).contains(&loner);
    for junk in Vec::from_iter(unpaid.filter(is_near).take(JUNK).map(|coin| coin.pay(0).0)) {
        trial.request(loner, Request::write(Box::new(junk)));
        trial.run_for(SCENE / 5000)?;
    }
    trial.run_for(SCENE)?;
    let (is_kept, address) = (Rc::new(Cell::new(false)), rival.address());
    let (said, asked) = (Rc::clone(&is_kept), Cell::new(None));
    trial.add_filter(move |envelope| {
        match &envelope.message {
            Message::Request { id, body: Request::Write { spend, .. }, .. }
                if spend.address() == address =>
            {
                asked.set(Some(*id));
            }
            Message::Reply { id, body: Reply::Refused(Refusal::ParentUnreachable), .. } => {
                said.update(|said| said || asked.get() == Some(*id));
            }
            _ => {}
        }
        Verdict::Pass
    });
    trial.request(loner, Request::write(Box::new(rival.clone())));
    trial.run_for(SCENE)?;
    trial.lift(cut);
    if is_kept.get() { trial.require_burn(&rival) } else { Ok(()) }
}

impl Trial {
    /// Saves a spend of `purse`, and then its child without one honest member of the child's group,
    /// which stays cut off. Returns that member, and a rival of the child.
    fn rival_for_loner(&mut self, purse: &Purse) -> Checked<(Id, Spend, Filter)> {
        let ((parent, coin), liar) = (purse.pay(1), self.cast_liar());
        self.set_tactic(Tactic::Honest);
        self.save_and_settle(&parent)?;
        let mut group = self.world.group(coin.key().address());
        let loner = group.remove(usize::from(group[0] == liar));
        let cut = self.cut_off(loner, false);
        group.into_iter().for_each(|id| self.offer(id, &coin.pay(2).0));
        self.run_for(SCENE / 5)?;
        Ok((loner, coin.pay(3).0, cut))
    }

    /// Stops all that nodes and `loner` say of spends, but for parent checks if it `may_check`.
    fn cut_off(&mut self, loner: Id, may_check: bool) -> Filter {
        let nodes = self.world.nodes();
        self.add_filter(move |envelope| {
            let ends = [envelope.from, envelope.to];
            let is_cut = match envelope.message {
                Message::Request { body: Request::Check { .. }, .. }
                | Message::Reply { body: Reply::State(_), .. } => !may_check,
                Message::Request { .. } | Message::Replication(_) => true,
                _ => false,
            };
            let is_between = ends.contains(&loner) && ends.iter().all(|end| nodes.contains(end));
            if is_cut && is_between { Verdict::Drop } else { Verdict::Pass }
        })
    }

    fn require_burn(&mut self, rival: &Spend) -> Checked {
        self.wait_until("slow_burn", BURN_LIMIT, |trial| {
            let mut records =
                trial.world.honest_nodes().filter_map(|(_, node)| record(node, rival.address()));
            (!records.any(|it| it.rival.is_some())).then(|| "an answered half was lost".to_owned())
        })
    }
}
