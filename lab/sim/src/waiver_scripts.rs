//! Schedules in which a joiner tries for a draw at each of its ticket's two keys.

use thistle_crypto::SecretKey;
use thistle_liar::Tactic;
use thistle_money::{Address, Signed, Spend};
use thistle_protocol::replication::{self, Query};
use thistle_protocol::{Held, Message, Record};
use thistle_ticket::{Form, Ticket, second_secret};
use thistle_world::{Id, Purse, Verdict};

use crate::failure::Checked;
use crate::ticket_scripts::{Joiner, SCENE, is_about_draw};
use crate::trial::Trial;

/// The liar has kept an earlier release's draw, which gets no mark. The joiner may draw again only after
/// its waiver, and only with its second key.
pub fn waived_draw(trial: &mut Trial) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.paid_joiner()?);
    let old = trial.fair_ticket(&joiner.drawing(joiner.drawer.clone(), Form::Apart), &group);
    let spend = trial.sign_ticket(&joiner, &old);
    trial.set_tactic(Tactic::ForgeSaved);
    trial.offer_to_group(&spend);
    trial.offer_copy(group[1], &[group[0], group[2], group[3]], &spend, None);
    trial.deny_shares(&joiner, &old, "a draw that only the liar had")?;
    trial.require_markers(&spend, &[])?;

    trial.deny_second_draw(&joiner, second_secret(&joiner.drawer), "no waiver")?;
    trial.waive(&joiner)?;
    trial.deny_second_draw(&joiner, Purse::secret(1), "a second key of its choice")?;
    let (second, ticket) = trial.second_draw(&joiner, second_secret(&joiner.drawer));
    trial.run_for(SCENE)?;

    let late = trial.fair_ticket(&joiner, &group);
    trial.offer_to_group(&trial.sign_ticket(&joiner, &late));
    trial.deny_shares(&joiner, &late, "a draw after the waiver")?;
    trial.require_seat(&second, trial.open(&ticket))
}

/// A joiner waives its key once it has seen its position.
pub fn late_waiver(trial: &mut Trial) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.paid_joiner()?);
    let first = trial.fair_ticket(&joiner, &group);
    trial.set_tactic(Tactic::Deny);
    trial.offer_to_group(&trial.sign_ticket(&joiner, &first));
    trial.run_for(SCENE)?;
    trial.waive(&joiner)?;
    trial.deny_second_draw(&joiner, second_secret(&joiner.drawer), "a saved first draw")?;
    trial.require_seat(&joiner, trial.open(&first))
}

/// Two members and the liar save a draw, and one of the two is evicted. So a majority of the new group
/// has the waiver, and no mark.
pub fn inherited_waiver(trial: &mut Trial) -> Checked {
    let [leaver, unheard, other, liar, _] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let first = trial.fair_ticket(&joiner, &[leaver, unheard, other, liar]);
    let spend = trial.sign_ticket(&joiner, &first);
    trial.set_tactic(Tactic::Honest);
    let hush = trial.hush(&[leaver, unheard]);
    trial.drop_messages(is_about_draw);
    trial.silence(vec![unheard]);
    trial.offer_to_group(&spend);
    trial.run_for(SCENE)?;
    // It must not ask to return.
    trial.add_filter(move |envelope| match envelope.message {
        Message::Membership(_) if envelope.from == leaver => Verdict::Drop,
        _ => Verdict::Pass,
    });
    trial.put_out(leaver)?;
    trial.waive(&joiner)?;
    trial.require_markers(&spend, &[leaver, unheard])?;
    trial.lift(hush);
    trial.deny_second_draw(&joiner, second_secret(&joiner.drawer), "a first draw in doubt")
}

/// Two members and the liar save a draw, which the liar then makes an orphan. It shows one of the two a
/// rival, so that the other might find the draw denied, and forget its mark.
pub fn forgotten_mark(trial: &mut Trial) -> Checked {
    let group @ [burnt, marker, _, liar] = trial.cast();
    let (joiner, stranger) = (trial.paid_joiner()?, trial.world.nodes()[0]);
    let mut first = trial.fair_ticket(&joiner, &group);
    let holders = [liar, stranger].map(|id| trial.world.peer(id).key);
    first.draw.dealings[3] = trial.deal(&joiner, trial.world.secret(liar), &holders);
    let [spend, waiver] =
        [&first, &joiner.ticket(Vec::new())].map(|ticket| trial.sign_ticket(&joiner, ticket));
    trial.set_tactic(Tactic::Honest);
    let hush = trial.hush(&[burnt, marker]);
    trial.drop_messages(is_about_draw);
    trial.silence(vec![burnt]);
    // Written, it is refused as stale.
    trial.offer(marker, &spend);
    trial.offer_copy(liar, &[burnt, marker], &spend, None);
    trial.run_for(SCENE)?;
    trial.require_markers(&spend, &[burnt, marker])?;

    trial.offer_copy(liar, &[burnt], &spend, waiver.signed().ok());
    trial.retire_node(stranger);
    trial.await_exit(stranger)?;
    trial.run_for(3 * SCENE)?;
    trial.lift(hush);
    trial.waive(&joiner)?;
    trial.deny_second_draw(&joiner, second_secret(&joiner.drawer), "a saved orphan")
}

impl Trial {
    fn waive(&mut self, joiner: &Joiner) -> Checked {
        self.offer_to_group(&self.sign_ticket(joiner, &joiner.ticket(Vec::new())));
        self.run_for(SCENE)
    }

    fn offer_copy(&mut self, from: Id, members: &[Id], spend: &Spend, rival: Option<Signed>) {
        let tx = spend.signed().expect("it is well formed").tx;
        let record = Record { tx, held: Held::Bare(spend.compact()), rival };
        let offer = replication::Message::Query(0, Query::Keep(vec![record]));
        for &member in members {
            self.world.send(from, member, Message::Replication(offer.clone()));
        }
    }

    fn second_draw(&mut self, joiner: &Joiner, drawer: SecretKey) -> (Joiner, Ticket) {
        let group = self.world.group(Address::of(&drawer.public()));
        let second = joiner.drawing(drawer, Form::Second(joiner.drawer.public()));
        let ticket = self.fair_ticket(&second, &group);
        self.offer_to_group(&self.sign_ticket(&second, &ticket));
        (second, ticket)
    }

    fn deny_second_draw(&mut self, joiner: &Joiner, drawer: SecretKey, what: &str) -> Checked {
        let (second, ticket) = self.second_draw(joiner, drawer);
        let what = format!("a second draw, with {what}");
        self.deny_shares(&second, &ticket, &what)?;
        self.deny_seat(&second, &self.open(&ticket), &what)
    }
}
