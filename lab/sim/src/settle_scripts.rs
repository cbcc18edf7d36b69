//! Schedules in which a cheat tries for a settle that it must not get, or to undo one that it has.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Reading, Settled};
use thistle_crypto::SecretKey;
use thistle_liar::Tactic;
use thistle_money::{Lock, Spend};
use thistle_overlay::Group;
use thistle_protocol::{Message, Refusal, Reply, Request, position_of};
use thistle_world::{Filter, Id, Verdict};

use crate::failure::{Checked, require};
use crate::forging::lock_of;
use crate::oracle::has_mark;
use crate::scripts::{EXTRAS, SCENE};
use crate::trial::Trial;

/// For so long after it last compared its roster, a node may take certificates.
const ROSTER_LIMIT: Duration = Duration::from_secs(300);

/// A spend is saved with no settle, and its key reads as burnt. One member has yet to hear of that when
/// the settle is first sent.
pub fn late_settle(trial: &mut Trial) -> Checked {
    let cast @ [one, other, laggard, liar] = trial.cast();
    trial.set_tactic(Tactic::Honest);
    let [spend, rival] = trial.sign_scripted_halves();
    cast.into_iter().for_each(|id| trial.offer_with(id, &spend, Vec::new(), false));
    trial.run_for(SCENE)?;
    trial.silence(vec![one, other, liar]);
    let reader = trial.duels.honest_client;
    trial.add_filter(move |it| {
        if (it.from, it.to) == (reader, laggard) { Verdict::Drop } else { Verdict::Pass }
    });
    [one, other, liar].into_iter().for_each(|id| trial.offer(id, &rival));
    trial.run_for(SCENE / 5)?;
    let lock = lock_of(&spend);
    let reading = trial.inquire(async move |client| client.read(lock.key).await)?;
    require!(
        "script",
        matches!(reading, Some(Ok(Reading::Burnt { .. }))),
        "it reads as {reading:?}"
    );
    trial.set_tactic(Tactic::ForgeSaved);
    // The first round brings what vouches there are.
    for _ in 0..2 {
        cast.into_iter().for_each(|id| trial.offer_settle(id, lock));
        trial.run_for(SCENE)?;
    }
    trial.expect_unmarked(lock)
}

/// A cheat has its vouches, and hands them in only when every member knows of the burn.
pub fn parked_settle(trial: &mut Trial) -> Checked {
    let halves = trial.sign_scripted_halves();
    for spend in &halves {
        trial.offer_to_group(spend);
        trial.run_for(SCENE)?;
    }
    let lock = lock_of(&halves[0]);
    trial.cast::<4>().into_iter().for_each(|id| trial.offer_settle(id, lock));
    trial.run_for(SCENE)?;
    trial.expect_unmarked(lock)
}

/// Two members and the liar make a payment final. The payer burns its key before the third has the mark, and
/// the liar falls silent.
pub fn burn_after_settle(trial: &mut Trial) -> Checked {
    let [one, other, _, _liar] = trial.cast();
    let [spend, rival] = trial.sign_scripted_halves();
    trial.set_tactic(Tactic::Deny);
    trial.settle_only_at(&[one, other], &spend)?;
    require!("script", trial.oracle.is_final(lock_of(&spend).tx), "the payment is not final");
    trial.offer_to_group(&rival);
    trial.run_for(SCENE)?;
    trial.expect_undenied(lock_of(&spend))?;
    trial.silence_liars();
    Ok(())
}

/// The same, but one of the two is evicted and the other is not heard. The new group has only a word.
pub fn inherited_settle(trial: &mut Trial) -> Checked {
    let [leaver, unheard, _, _liar, _] = trial.cast();
    let [spend, rival] = trial.sign_scripted_halves();
    trial.set_tactic(Tactic::Deny);
    trial.silence(vec![unheard]);
    let gag = trial.settle_only_at(&[leaver, unheard], &spend)?;
    trial.lift(gag);
    trial.offer_to_group(&rival);
    trial.run_for(SCENE)?;
    trial.put_out(leaver)?;
    trial.expect_undenied(lock_of(&spend))
}

/// A payment is final, and every member refuses its recipient's question.
pub fn refused_settle(trial: &mut Trial) -> Checked {
    let spend = trial.scripted_purse().pay(1).0;
    trial.save_and_settle(&spend)?;
    let lock = lock_of(&spend);
    let reading = trial.inquire(async move |client| client.is_settled(lock).await)?;
    require!("script", reading == Some(Ok(true)), "the settle reads as {reading:?}");
    let requests = Rc::new(RefCell::new(Vec::new()));
    let caught = Rc::clone(&requests);
    trial.add_filter(move |envelope| match envelope.message {
        Message::Request { id, group, body: Request::Settle { .. }, .. } => {
            caught.borrow_mut().push((envelope.from, envelope.to, id, group));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    // The history judges the answer.
    let client = trial.world.client(trial.duels.honest_client);
    client.clone().spawn(async move { client.settle(lock, None, SCENE).await });
    for refusal in [Refusal::NotSealed, Refusal::ParentUnreachable, Refusal::Busy] {
        trial.run_for(SCENE / 3)?;
        for (asker, member, id, group) in requests.take() {
            let body = Reply::Refused(refusal.clone());
            trial.world.send(member, asker, Message::Reply { id, group, body });
        }
    }
    trial.run_for(SCENE)
}

/// With two former members' keys, the liar signs for their group that a spend which nobody has seen is
/// vouched for, and settled.
pub fn stolen_keys(trial: &mut Trial) -> Checked {
    let (unsent, child) = trial.far_child();
    let lock = lock_of(&unsent);
    let (past, keys) = trial.steal_keys(lock, &[])?;
    for vouches in trial.forgeries(&past, (lock.key.address(), lock.tx), &keys) {
        for id in trial.world.group(lock.address()) {
            trial.request(id, Request::Settle { lock, vouches: Some(vouches.clone()) });
        }
    }
    trial.offer_forged(&child, lock, &past, &keys)
}

/// The same, where two members of the child's group still believe in the past group, and agree with each other.
pub fn stale_roster(trial: &mut Trial) -> Checked {
    let (unsent, child) = trial.far_child();
    let lock = lock_of(&unsent);
    let sleepers = trial.world.group(child.address());
    let (past, keys) = trial.steal_keys(lock, &sleepers[..2])?;
    trial.run_for(ROSTER_LIMIT)?;
    let believed =
        trial.world.node(sleepers[0]).map(|it| it.roster().group(position_of(&lock.address())));
    require!("script", believed.as_ref() == Some(&past), "the sleeper has woken");
    trial.offer_forged(&child, lock, &past, &keys)
}

impl Trial {
    /// Has the whole group mark `spend`, and then its settle.
    pub fn save_and_settle(&mut self, spend: &Spend) -> Checked {
        self.offer_to_group(spend);
        self.run_for(SCENE / 5)?;
        for id in self.world.group(spend.address()) {
            self.offer_settle(id, lock_of(spend));
        }
        self.run_for(SCENE / 5)
    }

    /// Has the whole group vouch for the settle of `spend`, and only `markers` mark it. The returned filter
    /// keeps that from all others.
    pub fn settle_only_at(&mut self, markers: &[Id], spend: &Spend) -> Checked<Filter> {
        self.offer_to_group(spend);
        self.run_for(SCENE / 5)?;
        let (gag, lock) = (self.silence(markers.to_vec()), lock_of(spend));
        markers.iter().for_each(|id| self.offer_settle(*id, lock));
        self.run_for(SCENE)?;
        let found = self.markers_of(lock);
        require!(
            "script",
            markers.iter().all(|id| found.contains(id)),
            "{found:?} have the settle"
        );
        Ok(gag)
    }

    fn markers_of(&self, lock: Lock) -> Vec<Id> {
        let markers =
            self.world.honest_nodes().filter(|(_, it)| has_mark(it, lock.address(), lock.tx));
        markers.map(|(id, _)| id).collect()
    }

    fn expect_unmarked(&self, lock: Lock) -> Checked {
        let markers = self.markers_of(lock);
        require!(
            "stale_mark",
            markers.is_empty(),
            "{markers:?} marked the settle of a burnt parent"
        );
        Ok(())
    }

    /// A recipient must not be told that the settle is not saved.
    fn expect_undenied(&mut self, lock: Lock) -> Checked {
        let answer =
            self.inquire(async move |client| client.settle(lock, None, SCENE / 5).await)?;
        let is_true = matches!(answer, Some(Ok(Settled::Contested { .. } | Settled::Saved(_))));
        require!("false_reading", is_true, "a saved settle reads as {answer:?}");
        Ok(())
    }

    /// A spend that has not been sent, and a child of it that lies with the extras.
    pub fn far_child(&mut self) -> (Spend, Spend) {
        let (purse, extras) = (self.scripted_purse(), &self.world.nodes()[..EXTRAS]);
        let is_far = |address| self.world.group(address).iter().all(|id| extras.contains(id));
        let far = (1..).map(|name| purse.pay(name)).find(|(_, coin)| is_far(coin.key().address()));
        let (parent, coin) = far.expect("half of all addresses are far");
        (parent, coin.pay(0).0)
    }

    /// Evicts two members, unknown to the `sleepers`. Returns the group as it was, and their keys with the liar's.
    fn steal_keys(&mut self, lock: Lock, sleepers: &[Id]) -> Checked<(Group, Vec<SecretKey>)> {
        let [one, other, _, liar, _, _] = self.cast();
        let past = self.world.roster().group(position_of(&lock.address()));
        for id in [one, other] {
            let left = self.eviction(id);
            self.announce(&[left], sleepers)?;
        }
        Ok((past, [one, other, liar].map(|id| self.world.secret(id).clone()).into()))
    }

    fn offer_forged(
        &mut self,
        child: &Spend,
        lock: Lock,
        past: &Group,
        keys: &[SecretKey],
    ) -> Checked {
        for certificate in self.forgeries(past, (lock.address(), lock.tx), keys) {
            for id in self.world.group(child.address()) {
                self.offer_with(id, child, vec![Some(certificate.clone())], true);
            }
        }
        self.run_for(SCENE)
    }
}
