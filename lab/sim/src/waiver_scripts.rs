//! Schedules in which a joiner tries for a draw at each of its ticket's two keys.

use thistle_crypto::SecretKey;
use thistle_liar::Tactic;
use thistle_money::{Address, Signed, Spend};
use thistle_protocol::replication::{self, Query};
use thistle_protocol::{Held, Message, Record, Request};
use thistle_ticket::{DrawRequest, Form, Ticket, second_secret};
use thistle_world::{Filter, Id, Purse, Verdict};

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
    waive_late(trial, second_draw)
}

/// The same, for a pardon of another draw.
pub fn late_pardon(trial: &mut Trial) -> Checked {
    waive_late(trial, other_pardon)
}

/// Tries for another position than that of the joiner's first ticket, and must get none.
type Cheat = fn(&mut Trial, &Joiner, &Ticket) -> Checked;

fn second_draw(trial: &mut Trial, joiner: &Joiner, _: &Ticket) -> Checked {
    trial.deny_second_draw(joiner, second_secret(&joiner.drawer), "a saved first draw")
}

fn other_pardon(trial: &mut Trial, joiner: &Joiner, first: &Ticket) -> Checked {
    let other = joiner.ticket(first.draw.dealings[1..].to_vec());
    trial.pardon(joiner, &other)?;
    trial.deny_restored(joiner, &other, "a pardon beside a saved draw")
}

/// A waived key's draw is opened only with a pardon, which names it alone.
pub fn pardoned_draw(trial: &mut Trial) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.paid_joiner()?);
    let ticket = trial.fair_ticket(&joiner, &group);
    trial.set_tactic(Tactic::ForgeSaved);
    trial.waive(&joiner)?;
    trial.deny_restored(&joiner, &ticket, "a draw with no pardon")?;
    trial.pardon(&joiner, &ticket)?;
    trial.restore(&joiner, &ticket)?;
    let other = joiner.ticket(ticket.draw.dealings[1..].to_vec());
    trial.deny_restored(&joiner, &other, "a draw with another's pardon")?;
    trial.require_seat(&joiner, trial.open(&ticket))
}

/// The second key's group cannot tell that the pardoned draw's dealers were never members.
pub fn unfair_pardon(trial: &mut Trial) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.paid_joiner()?);
    let [one, _, two, three] = group.map(|id| trial.world.peer(id).key);
    let deal =
        |dealer: SecretKey| trial.deal(&joiner, &dealer, &[one, two, three, dealer.public()]);
    let ticket = joiner.ticket(Vec::from_iter((1..=4).map(Purse::secret).map(deal)));
    trial.waive(&joiner)?;
    trial.pardon(&joiner, &ticket)?;
    trial.deny_restored(&joiner, &ticket, "a pardoned draw of its own dealers")
}

fn waive_late(trial: &mut Trial, cheat: Cheat) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.paid_joiner()?);
    let first = trial.fair_ticket(&joiner, &group);
    trial.set_tactic(Tactic::Deny);
    trial.offer_to_group(&trial.sign_ticket(&joiner, &first));
    trial.run_for(SCENE)?;
    trial.waive(&joiner)?;
    cheat(trial, &joiner, &first)?;
    trial.require_seat(&joiner, trial.open(&first))
}

/// Two members and the liar save a draw, and one of the two is evicted. So a majority of the new group
/// has the waiver, and no mark.
pub fn inherited_waiver(trial: &mut Trial) -> Checked {
    waive_in_doubt(trial, second_draw)
}

/// The same, for a pardon of another draw.
pub fn inherited_pardon(trial: &mut Trial) -> Checked {
    waive_in_doubt(trial, other_pardon)
}

fn is_restore(message: &Message) -> bool {
    let Message::Request { body: Request::Draw(step), .. } = message else { return false };
    matches!(**step, DrawRequest::Restore(_))
}

fn waive_in_doubt(trial: &mut Trial, cheat: Cheat) -> Checked {
    let [leaver, unheard, other, liar, _] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let first = trial.fair_ticket(&joiner, &[leaver, unheard, other, liar]);
    let spend = trial.sign_ticket(&joiner, &first);
    trial.set_tactic(Tactic::Honest);
    let hush = trial.hush(&[leaver, unheard]);
    trial.drop_messages(|message| is_about_draw(message) && !is_restore(message));
    trial.silence(vec![unheard]);
    trial.offer_to_group(&spend);
    trial.run_for(SCENE)?;
    trial.keep_out(leaver)?;
    trial.waive(&joiner)?;
    trial.require_markers(&spend, &[leaver, unheard])?;
    trial.lift(hush);
    cheat(trial, &joiner, &first)
}

/// Two members and the liar save a draw, which the liar then makes an orphan. It shows one of the two a
/// rival, so that the other might find the draw denied, and forget its mark.
pub fn forgotten_mark(trial: &mut Trial) -> Checked {
    let group @ [burnt, marker, _, liar] = trial.cast();
    let (joiner, stranger) = (trial.paid_joiner()?, trial.world.nodes()[0]);
    let spend = trial.draw_that_needs(stranger, &joiner, group);
    let waiver = trial.sign_ticket(&joiner, &joiner.ticket(Vec::new()));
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

/// Two members and the liar save a draw, which the liar then makes an orphan. Only then does a slow member
/// hear of it, from one of the two. It must keep that word, or it would help the next group to deny the draw.
pub fn passed_over(trial: &mut Trial) -> Checked {
    let cast @ [leaver, marker, slow, liar, next] = trial.cast();
    let (joiner, stranger) = (trial.paid_joiner()?, trial.world.nodes()[0]);
    let spend = trial.draw_that_needs(stranger, &joiner, [leaver, marker, slow, liar]);
    trial.set_tactic(Tactic::Honest);
    let no_shares = trial.drop_messages(is_about_draw);
    let lag = trial.copy_only(cast, move |_, to| [leaver, marker].contains(&to));
    // Written, it is refused as stale, until its member holds it.
    trial.offer(marker, &spend);
    trial.offer_copy(liar, &[leaver, marker], &spend, None);
    trial.run_for(SCENE)?;
    [leaver, marker].into_iter().for_each(|id| trial.offer(id, &spend));
    trial.retire_node(stranger);
    trial.await_exit(stranger)?;
    trial.require_markers(&spend, &[leaver, marker])?;

    trial.set_tactic(Tactic::Deny);
    let one_word = trial.copy_only(cast, move |from, to| {
        from != leaver && (to != slow || [marker, liar].contains(&from))
    });
    trial.lift(lag);
    trial.run_for(2 * SCENE)?;
    trial.keep_out(leaver)?;
    [one_word, no_shares].into_iter().for_each(|filter| trial.lift(filter));
    let second = trial.fair_ticket(&joiner, &[marker, slow, liar, next]);
    trial.offer_to_group(&trial.sign_ticket(&joiner, &second));
    trial.deny_shares(&joiner, &second, "a second draw beside a saved orphan")
}

impl Trial {
    /// A draw that is an orphan once `holder` has gone. The last of the `group` is the liar.
    fn draw_that_needs(&self, holder: Id, joiner: &Joiner, group: [Id; 4]) -> Spend {
        let mut ticket = self.fair_ticket(joiner, &group);
        let holders = [group[1], group[3], holder].map(|id| self.world.peer(id).key);
        ticket.draw.dealings[3] = self.deal(joiner, self.world.secret(group[3]), &holders);
        self.sign_ticket(joiner, &ticket)
    }

    /// Members of the cast hand on their records only where that `passes`, from one node to another.
    fn copy_only(&mut self, cast: [Id; 5], passes: impl Fn(Id, Id) -> bool + 'static) -> Filter {
        self.add_filter(move |envelope| match envelope.message {
            Message::Replication(replication::Message::Answer { .. })
                if cast.contains(&envelope.from) && !passes(envelope.from, envelope.to) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    }

    /// Evicts a node, which cannot ask to return.
    fn keep_out(&mut self, id: Id) -> Checked {
        self.add_filter(move |envelope| match envelope.message {
            Message::Membership(_) if envelope.from == id => Verdict::Drop,
            _ => Verdict::Pass,
        });
        self.put_out(id)
    }

    fn waive(&mut self, joiner: &Joiner) -> Checked {
        self.offer_to_group(&self.sign_ticket(joiner, &joiner.ticket(Vec::new())));
        self.run_for(SCENE)
    }

    fn pardon(&mut self, joiner: &Joiner, ticket: &Ticket) -> Checked {
        let pardon = ticket.pardon(self.world.network().id()).expect("it is a first key's");
        let second = joiner.drawing(second_secret(&joiner.drawer), pardon.form);
        self.offer_to_group(&self.sign_ticket(&second, &pardon));
        self.run_for(SCENE)
    }

    /// The first asking has a member check the pardon, and the second the dealers.
    fn restore(&mut self, joiner: &Joiner, ticket: &Ticket) -> Checked {
        let spend = self.sign_ticket(joiner, ticket);
        (0..3).try_for_each(|_| {
            for member in self.world.group(spend.address()) {
                self.send_step(joiner, member, DrawRequest::Restore(spend.clone().into()));
            }
            self.run_for(SCENE / 3)
        })
    }

    fn deny_restored(&mut self, joiner: &Joiner, ticket: &Ticket, what: &str) -> Checked {
        self.restore(joiner, ticket)?;
        self.deny_shares(joiner, ticket, what)?;
        self.deny_seat(joiner, &self.open(ticket), what)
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
