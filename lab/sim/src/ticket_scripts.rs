//! Schedules for the draw. The draw's key is the one that the cast is lined up at.
//!
//! The simulator holds every key, so it can open any draw. That makes its cheat stronger than a
//! real one, which learns only what honest holders reveal.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{Hash, PublicKey, SecretKey};
use thistle_liar::Tactic;
use thistle_money::{Effect, Origin, Outcome, Spend, Transaction};
use thistle_overlay::GroupId;
use thistle_protocol::replication::{self, Item, Key};
use thistle_protocol::{Held, Message, Record, Reply, Request};
use thistle_store::Store;
use thistle_ticket::escrow::{Escrow, STEP, Shares, Stamp};
use thistle_ticket::{
    Admission, Dealing, Draw, DrawReply, DrawRequest, Form, Member, Opening, Ticket, answer,
    payment,
};
use thistle_world::{Filter, Id, Purse, Verdict};

use crate::failure::{Checked, require};
use crate::oracle::{has_mark, record};
use crate::recovery::REPAIR_LIMIT;
use crate::trial::Trial;

/// Time enough to save a ticket, open it and vote on a seat.
pub const SCENE: Duration = Duration::from_secs(15);
/// Time enough for a round trip, and less than a trustee waits before it relays an escrow.
const MOMENT: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub struct Joiner {
    fare: Purse,
    pub drawer: SecretKey,
    form: Form,
    node: Id,
    client: Id,
}

/// A joiner deals its own draw, with the liar's help, and so knows its position in advance.
pub fn own_dealers(trial: &mut Trial) -> Checked {
    let group @ [one, liar, other, last] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let honest = [one, other, last];
    let deal = |dealer: &SecretKey| {
        let holders = honest.map(|id| trial.world.peer(id).key);
        trial.deal(&joiner, dealer, &[&holders[..], &[dealer.public()]].concat())
    };
    let dealers = [&Purse::secret(1), &Purse::secret(2), trial.world.secret(liar)];
    let rigged = joiner.ticket(dealers.map(deal).to_vec());
    let (spend, admission) = (trial.sign_ticket(&joiner, &rigged), trial.open(&rigged));

    group.iter().for_each(|id| trial.offer(*id, &spend));
    trial.deny_seat(&joiner, &admission, "its own dealers")?;

    // Another position, or the jury would go on with the case that it has.
    let hidden = joiner.ticket(rigged.draw.dealings[..2].to_vec());
    let (disguised, shown) = trial.disguise(&joiner, &hidden, &trial.fair_ticket(&joiner, &group));
    group.iter().for_each(|id| trial.offer(*id, &disguised));
    trial.deny_seat(&joiner, &shown, "dealings that the record does not hold")?;

    // Members copy any signed spend from the liar, since someone may have acknowledged it.
    let tx = spend.signed().expect("it is well formed").tx;
    for id in honest {
        trial.world.crash(id);
        let (mut disk, held) = (trial.world.disk(id), Held::Whole(Box::new(spend.clone())));
        thistle_world::plant(
            &mut disk,
            trial.world.network().id(),
            Record { tx, held, rival: None },
        );
        disk.sync().expect("memory syncs");
        trial.restart(id);
    }
    trial.run_for(SCENE)?;
    group.iter().for_each(|id| trial.offer(*id, &spend));
    trial.deny_seat(&joiner, &admission, "its own dealers, by way of copying")
}

/// A joiner tries to see its position before it has fixed its draw, and for another one once the drawing
/// group has gone. It gets neither, and the first is still there for it.
pub fn second_pick(trial: &mut Trial) -> Checked {
    let [one, liar, other, last, next, second_next, third_next] = trial.cast();
    let (group, joiner) = ([one, liar, other, last], trial.paid_joiner()?);
    let first = trial.fair_ticket(&joiner, &group);
    let (spend, admission) = (trial.sign_ticket(&joiner, &first), trial.open(&first));

    // One mark, and the liar's, which says whatever helps.
    trial.set_tactic(Tactic::ForgeSaved);
    let (hush, no_copies) = (trial.hush(&[one]), trial.drop_messages(is_copying));
    group.iter().for_each(|id| trial.offer(*id, &spend));
    trial.deny_shares(&joiner, &first, "a draw that is not saved")?;
    trial.deny_seat(&joiner, &admission, "a draw that is not saved")?;
    trial.require_markers(&spend, &[one])?;

    // The holders ask to go before they can have opened the draw, and the joiner is away.
    let no_shares = trial.drop_messages(is_about_draw);
    trial.set_tactic(Tactic::Deny);
    [hush, no_copies].into_iter().for_each(|filter| trial.lift(filter));
    trial.run_for(SCENE)?;
    trial.silence_liars();
    let leavers = [one, other, last];
    leavers.iter().for_each(|id| trial.retire_node(*id));
    trial.run_for(4 * SCENE)?;
    trial.lift(no_shares);
    leavers.iter().try_for_each(|id| trial.await_exit(*id))?;
    trial.blackout();
    trial.run_for(SCENE)?;

    let group = [liar, next, second_next, third_next];
    let second = trial.fair_ticket(&joiner, &group);
    let rival = trial.sign_ticket(&joiner, &second);
    group.iter().for_each(|id| trial.offer(*id, &rival));
    trial.deny_shares(&joiner, &second, "a second draw")?;
    trial.deny_seat(&joiner, &trial.open(&second), "a second draw")?;

    trial.require_admission(&group[1..], &spend, &admission)?;
    trial.require_seat(&joiner, admission)
}

/// Two draws are marked at once, and with the liar's word both marks reach every member. The one that
/// was never saved must stay shut, although a majority has marked it.
pub fn rival_draws(trial: &mut Trial) -> Checked {
    let group @ [one, liar, other, last] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let first = trial.fair_ticket(&joiner, &group);
    let second = joiner.ticket(first.draw.dealings[1..].to_vec());
    let [unsaved, saved] = [&first, &second].map(|ticket| trial.sign_ticket(&joiner, ticket));

    trial.set_tactic(Tactic::ForgeSaved);
    let no_copies = trial.drop_messages(is_copying);
    [other, last].iter().for_each(|id| trial.offer(*id, &saved));
    [one, liar].iter().for_each(|id| trial.offer(*id, &unsaved));
    trial.deny_shares(&joiner, &first, "a draw that is not saved")?;
    trial.require_markers(&unsaved, &[one])?;
    trial.require_markers(&saved, &[other, last])?;

    trial.lift(no_copies);
    trial.run_for(SCENE)?;
    trial.deny_shares(&joiner, &first, "the rival of a saved draw")?;
    trial.deny_seat(&joiner, &trial.open(&first), "the rival of a saved draw")
}

/// One member marks a draw, and with the liar's word all do, but only beside a rival. No majority
/// ever spoke for it, so it must stay shut.
pub fn burnt_draw(trial: &mut Trial) -> Checked {
    let group @ [one, liar, other, last] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let first = trial.fair_ticket(&joiner, &group);
    let rival = trial.sign_ticket(&joiner, &joiner.ticket(first.draw.dealings[1..].to_vec()));
    let spend = trial.sign_ticket(&joiner, &first);

    trial.set_tactic(Tactic::ForgeSaved);
    let (_, no_shares) = (trial.hush(&[one]), trial.drop_messages(is_about_draw));
    [other, last].iter().for_each(|id| trial.offer(*id, &rival));
    [one, liar].iter().for_each(|id| trial.offer(*id, &spend));
    trial.run_for(SCENE)?;
    trial.lift(no_shares);
    trial.deny_shares(&joiner, &first, "a draw that was only marked")?;
    trial.deny_seat(&joiner, &trial.open(&first), "a draw that was only marked")
}

/// A draw arrives after half of its group has gone, and the liar will not help to open it.
pub fn stale_draw(trial: &mut Trial) -> Checked {
    let [one, liar, other, last, next, second_next] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let stale = trial.sign_ticket(&joiner, &trial.fair_ticket(&joiner, &[one, liar, other, last]));
    for id in [other, last] {
        trial.retire_node(id);
        trial.await_exit(id)?;
    }
    trial.silence_liars();
    let honest = [one, next, second_next];
    honest.iter().for_each(|id| trial.offer(*id, &stale));
    trial.run_for(SCENE)?;
    for id in honest {
        let held = trial.world.node(id).and_then(|node| record(node, stale.address()));
        require!("lost_ticket", held.is_none(), "{id:?} took a draw that cannot be opened");
    }
    let fresh = trial.fair_ticket(&joiner, &[one, liar, next, second_next]);
    let spend = trial.sign_ticket(&joiner, &fresh);
    honest.iter().for_each(|id| trial.offer(*id, &spend));
    trial.require_seat(&joiner, trial.open(&fresh))
}

/// A joiner tries a draw that it has not paid for, and then one beside the draw that it has.
pub fn unpaid_draw(trial: &mut Trial) -> Checked {
    let (group, joiner): ([Id; 4], _) = (trial.cast(), trial.joiner()?);
    let ticket = trial.fair_ticket(&joiner, &group);
    let (mut spend, admission) = (trial.sign_ticket(&joiner, &ticket), trial.open(&ticket));
    group.iter().for_each(|id| trial.offer(*id, &spend));
    trial.deny_seat(&joiner, &admission, "no ticket")?;

    let other = payment(joiner.fare.input, &Purse::secret(1).public());
    spend.origin = Origin::of_draw(other.summary().expect("it is sound"));
    trial.spend(&joiner.fare, other)?;
    group.iter().for_each(|id| trial.offer(*id, &spend));
    trial.deny_seat(&joiner, &admission, "a ticket that names another draw's key")
}

/// One of the two honest holders that are left retires, without ever having seen the draw.
pub fn unaware_holder(trial: &mut Trial) -> Checked {
    let [one, liar, unaware, gone, next, _] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let ticket = trial.fair_ticket(&joiner, &[one, liar, unaware, gone]);
    trial.retire_node(gone);
    trial.await_exit(gone)?;

    let spend = trial.sign_ticket(&joiner, &ticket);
    let no_copies = trial.add_filter(move |envelope| match envelope.message {
        Message::Replication(replication::Message::Answer { .. }) if envelope.to == unaware => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let no_shares = trial.drop_messages(is_about_draw);
    [one, liar, next].iter().for_each(|id| trial.offer(*id, &spend));
    trial.run_for(SCENE)?;
    trial.retire_node(unaware);
    trial.run_for(4 * SCENE)?;
    let held = trial.world.node(unaware).and_then(|node| record(node, spend.address()));
    require!("script", held.is_none(), "{unaware:?} has seen the draw");
    [no_copies, no_shares].into_iter().for_each(|filter| trial.lift(filter));
    trial.await_exit(unaware)?;
    trial.require_admission(&[one, next], &spend, &trial.open(&ticket))
}

/// A draw is still unsaved when its dealers have left the group, and all nodes have restarted.
pub fn forgotten_dealers(trial: &mut Trial) -> Checked {
    let [one, liar, other, last, next, second_next, third_next] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let ticket = trial.fair_ticket(&joiner, &[one, liar, other, last]);
    let (spend, leavers) = (trial.sign_ticket(&joiner, &ticket), [one, other, last]);
    let hush = trial.hush(&[one]);
    leavers.iter().for_each(|id| trial.offer(*id, &spend));
    trial.run_for(SCENE)?;
    trial.require_markers(&spend, &[one])?;
    leavers.iter().for_each(|id| trial.retire_node(*id));
    trial.run_for(2 * SCENE)?;
    trial.blackout();
    // Long enough for a write that no client repeats to be given up.
    trial.run_for(3 * SCENE)?;
    trial.require_markers(&spend, &[one])?;
    trial.lift(hush);
    leavers.iter().try_for_each(|id| trial.await_exit(*id))?;
    trial.require_admission(&[next, second_next, third_next], &spend, &trial.open(&ticket))
}

/// Only the liar got a joiner's escrow. Too late, it gets nothing for it. Just in time, the one member
/// that it shows it to carries the others along.
pub fn late_escrow(trial: &mut Trial) -> Checked {
    let group @ [one, liar, other, last] = trial.cast();
    let joiner = trial.paid_joiner()?;
    let ticket = trial.fair_ticket(&joiner, &group);
    let (spend, honest) = (trial.sign_ticket(&joiner, &ticket), [one, other, last]);
    trial.silence_liars();

    let lapsed = trial.escrow(&joiner, &ticket, &honest, liar)?;
    let (secret, network) = (trial.world.secret(liar), trial.world.network().id());
    let share = lapsed.release(secret, network, Stamp::default(), &Shares::new());
    let shares = Shares::from([(secret.public(), share.expect("it is a trustee"))]);
    trial.run_for(2 * STEP + 2 * MOMENT)?;
    trial.show_escrow(&joiner, one, &lapsed, &shares)?;
    trial.run_for(SCENE)?;
    for id in honest {
        let held = trial.world.node(id).and_then(|node| record(node, spend.address()));
        require!("lost_ticket", held.is_none(), "{id:?} has a draw whose escrow had lapsed");
    }

    let escrow = trial.escrow(&joiner, &ticket, &honest, liar)?;
    trial.run_for(STEP - 3 * MOMENT)?;
    trial.show_escrow(&joiner, one, &escrow, &Shares::new())?;
    trial.run_for(SCENE)?;
    trial.require_admission(&honest, &spend, &trial.open(&ticket))
}

pub fn is_about_draw(message: &Message) -> bool {
    matches!(message, Message::Request { body: Request::Draw(_), .. })
}

fn is_copying(message: &Message) -> bool {
    matches!(message, Message::Replication(_))
}

impl Joiner {
    /// The same joiner, with its draws in that `form` at the key of `drawer`.
    pub fn drawing(&self, drawer: SecretKey, form: Form) -> Self {
        Self { drawer, form, ..self.clone() }
    }

    pub fn ticket(&self, dealings: Vec<Dealing>) -> Ticket {
        let draw = Draw { key: self.drawer.public(), dealings };
        Ticket { draw, coin: self.fare.input, form: self.form }
    }
}

impl Trial {
    /// Seats are voted on for real, so the gossip must flow.
    fn joiner(&mut self) -> Checked<Joiner> {
        self.raise_siege()?;
        let (drawer, fare) = (self.scripted_purse().secret, self.scripted_purse());
        let node = self.world.add_node(fare.secret.clone());
        self.churn.gone.insert(node);
        Ok(Joiner { fare, drawer, form: Form::Escrowed, node, client: self.world.add_client() })
    }

    /// Has the key of `fare` sign `transaction`, and lets its group save that.
    fn spend(&mut self, fare: &Purse, transaction: Transaction) -> Checked {
        let spend =
            fare.sign(&transaction.assemble(self.world.network().id()).expect("it is sound"));
        self.world.group(spend.address()).into_iter().for_each(|id| self.offer(id, &spend));
        self.run_for(SCENE / 3)
    }

    pub fn paid_joiner(&mut self) -> Checked<Joiner> {
        let joiner = self.joiner()?;
        self.spend(&joiner.fare, payment(joiner.fare.input, &joiner.drawer.public()))?;
        Ok(joiner)
    }

    pub fn drop_messages(&mut self, is_dropped: fn(&Message) -> bool) -> Filter {
        self.add_filter(
            move |envelope| {
                if is_dropped(&envelope.message) { Verdict::Drop } else { Verdict::Pass }
            },
        )
    }

    /// Only `markers` hear from parents' groups, so no other node marks a spend at first hand.
    pub fn hush(&mut self, markers: &[Id]) -> Filter {
        let markers = markers.to_vec();
        self.add_filter(move |envelope| match envelope.message {
            Message::Reply { body: Reply::State(_), .. } if !markers.contains(&envelope.to) => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    }

    /// No honest node but `markers` has marked `spend`, and each of them that runs has.
    pub fn require_markers(&self, spend: &Spend, markers: &[Id]) -> Checked {
        let tx = spend.signed().expect("it is well formed").tx;
        for (id, node) in self.world.honest_nodes() {
            let is_right = has_mark(node, spend.address(), tx) == markers.contains(&id);
            require!("script", is_right, "only {markers:?} should have the mark, unlike {id:?}");
        }
        Ok(())
    }

    fn ask(&self, secret: &SecretKey, group: &[PublicKey], request: &DrawRequest) -> DrawReply {
        let (network, quorum) = (self.world.network().id(), self.shape.quorum);
        let saved = match request {
            DrawRequest::Reveal(ticket) => ticket.transaction(network).id(network).ok(),
            _ => None,
        };
        answer(request, &Member { secret, network, quorum, group, saved, now: Default::default() })
    }

    pub fn deal(&self, joiner: &Joiner, dealer: &SecretKey, group: &[PublicKey]) -> Dealing {
        match self.ask(dealer, group, &DrawRequest::Deal { key: joiner.drawer.public() }) {
            DrawReply::Dealt(dealing) => dealing,
            other => unreachable!("a member deals, but answered {other:?}"),
        }
    }

    pub fn fair_ticket(&self, joiner: &Joiner, group: &[Id]) -> Ticket {
        let keys: Vec<_> = group.iter().map(|id| self.world.peer(*id).key).collect();
        joiner.ticket(
            group.iter().map(|id| self.deal(joiner, self.world.secret(*id), &keys)).collect(),
        )
    }

    pub fn open(&self, ticket: &Ticket) -> Admission {
        let (mut opening, request) =
            (Opening::new(ticket.clone()), DrawRequest::Reveal(ticket.clone()));
        for holder in ticket.draw.holders() {
            if let Some(id) = self.world.id_of(&holder)
                && let DrawReply::Revealed(shares) = self.ask(self.world.secret(id), &[], &request)
            {
                opening.add(&holder, &shares);
            }
        }
        opening.admission().expect("all holders have been asked")
    }

    pub fn sign_ticket(&self, joiner: &Joiner, ticket: &Ticket) -> Spend {
        self.sign(joiner, ticket, ticket.transaction(self.world.network().id()))
    }

    fn sign(&self, joiner: &Joiner, ticket: &Ticket, transaction: Transaction) -> Spend {
        let assembled = transaction.assemble(self.world.network().id());
        let spend = assembled.and_then(|it| it.spend(&joiner.drawer, ticket.draw_origin()?));
        spend.expect("it is well formed")
    }

    /// A ticket that commits to `hidden` but holds the draw of `shown`, and its admission.
    fn disguise(&self, joiner: &Joiner, hidden: &Ticket, shown: &Ticket) -> (Spend, Admission) {
        let effects = [hidden, shown].map(|it| it.transaction(self.world.network().id()).effect);
        let [Effect::Draw(digest, own_bytes), Effect::Draw(_, bytes)] = effects else {
            unreachable!("both hold their draws")
        };
        let mut admission = borsh::to_vec(&self.open(hidden)).expect("it encodes");
        let [Hash(own_hash), Hash(hash)] = [&own_bytes, &bytes].map(|it| Outcome::hash_draw(it));
        let at = admission.windows(32).position(|it| it == own_hash).expect("it names its draw");
        admission[at..][..32].copy_from_slice(&hash);
        let transaction = Transaction {
            inputs: hidden.transaction(self.world.network().id()).inputs,
            effect: Effect::Draw(digest, bytes),
        };
        (self.sign(joiner, hidden, transaction), borsh::from_slice(&admission).expect("it decodes"))
    }

    /// Takes a [`MOMENT`].
    fn escrow(
        &mut self,
        joiner: &Joiner,
        ticket: &Ticket,
        honest: &[Id],
        liar: Id,
    ) -> Checked<Escrow> {
        let stamps = Rc::new(RefCell::new(BTreeMap::from([(liar, Stamp::default())])));
        let heard = stamps.clone();
        let listener = self.add_filter(move |envelope| {
            if let Message::Reply { body: Reply::Draw(reply), .. } = &envelope.message
                && let DrawReply::Approved(_, stamp) = **reply
            {
                heard.borrow_mut().insert(envelope.from, stamp);
            }
            Verdict::Pass
        });
        honest
            .iter()
            .for_each(|id| self.send_step(joiner, *id, DrawRequest::Approve(ticket.draw.clone())));
        self.run_for(MOMENT)?;
        self.lift(listener);
        require!("script", stamps.borrow().len() > honest.len(), "a member did not approve");
        let stamps = stamps.take().into_iter().map(|(id, stamp)| (self.world.peer(id).key, stamp));
        let spend = self.sign_ticket(joiner, ticket);
        Ok(Escrow::new(&joiner.drawer, self.shape.quorum, ticket.coin, &spend, &stamps.collect()))
    }

    /// The first showing has the member check the ticket.
    fn show_escrow(
        &mut self,
        joiner: &Joiner,
        id: Id,
        escrow: &Escrow,
        shares: &Shares,
    ) -> Checked {
        for _ in 0..2 {
            self.send_step(joiner, id, DrawRequest::Entrust(escrow.clone().into(), shares.clone()));
            self.run_for(MOMENT)?;
        }
        Ok(())
    }

    pub fn send_step(&mut self, joiner: &Joiner, id: Id, request: DrawRequest) {
        let message = Message::request(0, GroupId::NONE, Request::Draw(Box::new(request)));
        self.world.send(joiner.client, id, message);
    }

    pub fn deny_shares(&mut self, joiner: &Joiner, ticket: &Ticket, what: &str) -> Checked {
        let (teller, client) = (Rc::new(Cell::new(None)), joiner.client);
        let (told, nodes) = (teller.clone(), self.world.honest_nodes().map(|(id, _)| id));
        let honest: Vec<Id> = nodes.collect();
        let listener = self.add_filter(move |envelope| {
            if let Message::Reply { body: Reply::Draw(reply), .. } = &envelope.message
                && !matches!(**reply, DrawReply::Refused(_))
                && envelope.to == client
            {
                told.set(Some(envelope.from));
            }
            Verdict::Pass
        });
        // A node without the record knows more at the second asking.
        for id in 0..2 {
            self.run_for(SCENE / 3)?;
            for node in &honest {
                let body = Request::Draw(Box::new(DrawRequest::Reveal(ticket.clone())));
                self.world.send(client, *node, Message::request(id, GroupId::NONE, body));
            }
        }
        self.run_for(SCENE / 3)?;
        self.lift(listener);
        require!("picked_seat", teller.get().is_none(), "{:?} opened {what}", teller.get());
        Ok(())
    }

    pub fn deny_seat(&mut self, joiner: &Joiner, admission: &Admission, what: &str) -> Checked {
        self.world.start_with(joiner.node, admission.clone());
        self.run_for(SCENE)?;
        self.world.crash(joiner.node);
        let is_seated = self.world.roster().get(&admission.node).is_some();
        require!("picked_seat", !is_seated, "a joiner got a seat with {what}");
        Ok(())
    }

    fn keeps_admission(&self, id: Id, ticket: &Spend, admission: &Admission) -> bool {
        let key =
            Key::of_admission(ticket.address(), ticket.signed().expect("it is well formed").tx);
        let kept = self.world.node(id).and_then(|node| node.item(&key).ok().flatten());
        kept == Some(Item::Admission(Box::new(admission.clone())))
    }

    fn require_admission(&self, members: &[Id], ticket: &Spend, admission: &Admission) -> Checked {
        for id in members {
            let is_kept = self.keeps_admission(*id, ticket, admission);
            require!("lost_ticket", is_kept, "{id:?} lacks the admission");
        }
        Ok(())
    }

    pub fn require_seat(&mut self, joiner: &Joiner, admission: Admission) -> Checked {
        let (key, position) = (admission.node, admission.position());
        self.churn.gone.remove(&joiner.node);
        self.world.start_with(joiner.node, admission);
        self.wait_until("lost_ticket", REPAIR_LIMIT, |trial| {
            let seated = trial.world.roster().get(&key).map(|seat| seat.position);
            (seated != Some(position)).then(|| "the joiner lacks its seat".to_owned())
        })
    }
}
