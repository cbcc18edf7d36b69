//! Schedules in which a child is offered with vouches that must not suffice. The parent's key is the
//! one that the cast is lined up at. The oracle objects to a mark whose parent's settle is not saved.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use thistle_client::{Client, Error, Reading, Standing};
use thistle_liar::Tactic;
use thistle_money::{OneTimeKey, Spend};
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::{Message, Reply, Request, SpendState};
use thistle_world::{Id, Purse, Verdict};

use crate::failure::{Checked, require};
use crate::forging::lock_of;
use crate::scripts::SCENE;
use crate::trial::Trial;

type Readings = (Result<Reading, Error>, Result<Standing, Error>);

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
    trial.settle_only_at(&[early], &parent)?;
    let left = trial.eviction(evicted);
    trial.announce(&[left], &[early])?;
    trial.settle_only_at(&[late], &parent)?;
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
    trial.expect_undecided(spend.key)
}

/// Of a transaction's two inputs, only the first is saved and settled.
pub fn half_vouched(trial: &mut Trial) -> Checked {
    let (parents, coin) = Purse::merge(&[trial.scripted_purse(), trial.scripted_purse()], 1);
    trial.save_and_settle(&parents[0])?;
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

/// A member that holds a check marks the parent, and loses power before that is on its disk.
pub fn unsynced_vouch(trial: &mut Trial) -> Checked {
    let [marker, _, _, _liar] = trial.cast();
    let parent = trial.scripted_purse().pay(1).0;
    trial.request(marker, Request::Check(parent.address()));
    trial.run_for(SCENE / 50)?;
    trial.world.crash_before_commit(marker);
    trial.offer(marker, &parent);
    trial.run_for(SCENE / 5)?;
    trial.restart(marker);
    trial.run_for(SCENE)
}

impl Trial {
    fn vouch_short(&mut self, markers: &[Id]) -> Checked {
        let (parent, coin) = self.scripted_purse().pay(1);
        self.silence(markers.to_vec());
        markers.iter().for_each(|id| self.offer(*id, &parent));
        self.run_for(SCENE)?;
        self.set_tactic(Tactic::ForgeSaved);
        // It is not saved for a reader, although the liar has it too.
        self.offer(self.cast_liar(), &parent);
        self.run_for(SCENE / 5)?;
        self.expect_undecided(parent.key)?;

        self.settle_only_at(markers, &parent)?;
        self.offer_everywhere(&coin.pay(2).0)?;
        let lock = lock_of(&parent);
        let reading = self.inquire(async move |client| client.is_settled(lock).await)?;
        require!(
            "false_reading",
            reading == Some(Err(Error::Unavailable)),
            "an undecided settle reads as {reading:?}"
        );
        Ok(())
    }

    /// What both kinds of read say of `key`.
    pub fn read_both_ways(&mut self, key: OneTimeKey) -> Checked<Option<Readings>> {
        self.inquire(async move |client| (client.read(key).await, client.standing(key).await))
    }

    /// What an honest client is told, if it has an answer in time.
    pub fn inquire<T: 'static>(
        &mut self,
        question: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> Checked<Option<T>> {
        let client = self.world.client(self.duels.honest_client).with_patience(SCENE / 2);
        let mut answer = client.clone().spawn(async move { question(client).await });
        self.run_for(2 * SCENE)?;
        Ok(answer.try_take())
    }

    /// No majority has the mark at `key`, and none denies it. Both kinds of read must say so.
    pub fn expect_undecided(&mut self, key: OneTimeKey) -> Checked {
        let readings = self.read_both_ways(key)?;
        let is_unanswered =
            matches!(readings, Some((Err(Error::Unavailable), Err(Error::Unavailable))));
        require!("unavailable", !is_unanswered, "an undecided spend cannot be read");
        let is_open =
            matches!(readings, Some((Ok(Reading::Undecided(_)), Err(Error::Unavailable))));
        require!("false_reading", is_open, "an undecided spend reads as {readings:?}");
        Ok(())
    }

    pub fn cast_liar(&self) -> Id {
        self.world.id_of(&self.plot.colluders[0].public()).expect("a colluder is a node")
    }

    pub fn offer_to_group(&mut self, spend: &Spend) {
        self.world.group(spend.address()).into_iter().for_each(|id| self.offer(id, spend));
    }

    /// Writes `child`, and shows it to the liar first, which does what it can for it. It overhears
    /// the checks, and answers them even if it was not asked.
    fn offer_everywhere(&mut self, child: &Spend) -> Checked {
        let (liar, checks) = (self.cast_liar(), Rc::new(RefCell::new(BTreeSet::new())));
        let overheard = Rc::clone(&checks);
        self.add_filter(move |envelope| {
            if let Message::Request { id, group, body: Request::Check { .. }, .. } =
                envelope.message
            {
                overheard.borrow_mut().insert((envelope.from, id, group));
            }
            Verdict::Pass
        });
        self.set_tactic(Tactic::ForgeSaved);
        self.offer(liar, child);
        self.run_for(SCENE / 50)?;
        self.offer_to_group(child);
        self.run_for(SCENE / 10)?;
        let paying = child.origin.summary.as_ref().expect("a child has parents");
        let body = Reply::State(SpendState::Marked(paying.id(self.world.network().id())));
        for (asker, id, group) in checks.take() {
            self.world.send(liar, asker, Message::Reply { id, group, body: body.clone() });
        }
        self.run_for(SCENE)?;
        self.world
            .group(child.address())
            .into_iter()
            .for_each(|id| self.offer_certified(id, child));
        self.run_for(SCENE)
    }
}
