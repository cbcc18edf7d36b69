//! Joiners that die at the worst moment, beside two liars that keep all that they were sent.

use std::{cell::RefCell, rc::Rc, time::Duration};

use thistle_client::Reading;
use thistle_money::Spend;
use thistle_protocol::{Held, Message, Record, Reply, Request, replication};
use thistle_ticket::escrow::{Escrow, STEP, Shares};
use thistle_ticket::{DrawReply, DrawRequest};
use thistle_world::{Filter, Id, Verdict, World};

use crate::churn::{Exit, operator};
use crate::operator::Operator;

const LONG: Duration = Duration::from_secs(600);

pub fn entrusted(message: &Message) -> Option<(&Escrow, &Shares)> {
    let Message::Request { body: Request::Draw(request), .. } = message else { return None };
    let DrawRequest::Entrust(escrow, shares) = &**request else { return None };
    Some((escrow, shares))
}

/// What two members that lie have got hold of.
struct Liars {
    ids: [Id; 2],
    escrow: Escrow,
    own: Shares,
    /// Every share that any node has sent since.
    overheard: Rc<RefCell<Shares>>,
}

impl Liars {
    /// Kills a join when it sends its escrow, which only the liars get.
    fn rob(operator: &mut Operator) -> Self {
        let (sent, overheard) = (Rc::new(RefCell::new(None)), Rc::<RefCell<Shares>>::default());
        let (seen, machine, key) = (sent.clone(), operator.machine, operator.draw_key());
        let filter = operator.world.filter(move |envelope| match &envelope.message {
            Message::Request { body: Request::Write { spend, .. }, .. } if spend.key == key => {
                panic!("the draw was sent before any honest member had its escrow")
            }
            message => entrusted(message).map_or(Verdict::Pass, |(escrow, _)| {
                seen.replace(Some(escrow.clone()));
                Verdict::Drop
            }),
        });
        let _task = operator.start();
        assert!(operator.world.run_until(LONG, |_| sent.borrow().is_some()));
        operator.crash();
        operator.world.run_for(Duration::from_millis(5));
        operator.world.lift(filter);

        let (escrow, group): (Escrow, _) = (sent.take().unwrap(), operator.group());
        let (ids, network) = ([group[0], group[1]], operator.world.network().id());
        let own = ids.map(|id| {
            let secret = operator.world.secret(id);
            let stamp = escrow.stamp_of(&secret.public()).unwrap();
            (secret.public(), escrow.release(secret, network, stamp, &Shares::new()).unwrap())
        });
        assert!(escrow.open(&own.into()).is_none());
        let heard = overheard.clone();
        // The liars' own nodes help no escrow.
        operator.world.filter(move |envelope| match entrusted(&envelope.message) {
            Some(_) if ids.contains(&envelope.to) && envelope.from != machine => Verdict::Drop,
            Some((_, shares)) => {
                heard.borrow_mut().extend(shares);
                Verdict::Pass
            }
            None => Verdict::Pass,
        });
        Self { ids, escrow, own: own.into(), overheard }
    }

    /// Shows the escrow to `member`, with `count` of their shares.
    fn show(&self, operator: &mut Operator, member: Id, count: usize) {
        let shares = self.own.clone().into_iter().take(count).collect();
        let body =
            Request::Draw(Box::new(DrawRequest::Entrust(self.escrow.clone().into(), shares)));
        let message = Message::request(1, thistle_overlay::GroupId::NONE, body);
        // The first has the member check the ticket.
        for _ in 0..2 {
            operator.world.send(self.ids[0], member, message.clone());
            operator.world.run_for(Duration::from_millis(50));
        }
    }

    fn have_an_honest_share(&self) -> bool {
        self.overheard.borrow().keys().any(|key| !self.own.contains_key(key))
    }
}

fn is_saved(operator: &mut Operator) -> bool {
    let (client, key) = (operator.world.client(operator.machine), operator.draw_key());
    match operator.world.block_on(operator.machine, async move { client.read(key).await }) {
        Ok(Reading::Valid(_)) => true,
        Ok(Reading::Absent) => false,
        other => panic!("the draw reads as {other:?}"),
    }
}

/// Whenever they try, and with however many shares, either the draw is saved and opened at once, or
/// they never get its signature.
#[test]
fn liars_that_alone_got_a_draw_can_neither_keep_it_nor_block_its_replacement() {
    let margin = Duration::from_millis(800);
    for count in 0..=2 {
        let deadline = STEP * (count as u32 + 1);
        for (delay, is_in_time) in [(deadline - margin, true), (deadline + margin, false)] {
            let mut operator = operator(4);
            let (liars, member) = (Liars::rob(&mut operator), operator.group()[2]);
            operator.world.run_for(delay);
            liars.show(&mut operator, member, count);
            operator.world.run_for(Duration::from_secs(60));
            assert_eq!(is_saved(&mut operator), is_in_time, "{count} shares after {delay:?}");
            assert!(is_in_time || !liars.have_an_honest_share());

            // With three holders left, the draw could be saved and never opened.
            let group = operator.group();
            operator.replace(group[3..].to_vec(), Exit::Retire);
            liars.show(&mut operator, member, 2);
            operator.world.run_for(Duration::from_secs(10));
            assert_eq!(is_saved(&mut operator), is_in_time);
            assert!(is_in_time || !liars.have_an_honest_share());
            operator.assert_keeps_ticket();
        }
    }
}

#[test]
fn a_trustee_that_has_rebooted_takes_no_escrow_from_before() {
    let mut operator = operator(4);
    let (liars, member) = (Liars::rob(&mut operator), operator.group()[2]);
    operator.world.reboot(member);
    for _ in 0..30 {
        operator.world.run_for(Duration::from_secs(2));
        liars.show(&mut operator, member, 2);
    }
    assert!(!is_saved(&mut operator));
}

#[test]
fn a_restart_moves_no_deadline() {
    let margin = Duration::from_millis(800);
    for (delay, is_in_time) in [(STEP * 3 - margin, true), (STEP * 3 + margin, false)] {
        let mut operator = operator(4);
        let (liars, member) = (Liars::rob(&mut operator), operator.group()[2]);
        operator.world.crash(member);
        operator.world.run_for(STEP / 4);
        operator.world.restart_process(member);
        operator.world.run_for(delay - STEP / 4);
        liars.show(&mut operator, member, 2);
        operator.world.run_for(Duration::from_secs(60));
        assert_eq!(is_saved(&mut operator), is_in_time);
        assert!(is_in_time || !liars.have_an_honest_share());
    }
}

/// The liars say that they took it too, which makes four.
#[test]
fn two_trustees_that_alone_took_an_escrow_and_return_late_give_liars_nothing() {
    for start in [World::restart_process, World::reboot] {
        let mut operator = operator(4);
        let (liars, group) = (Liars::rob(&mut operator), operator.group());
        let questions = Rc::new(RefCell::new(Vec::new()));
        let (asked, other) = (questions.clone(), group[4]);
        operator.world.filter(move |envelope| {
            if let question @ Message::Request { id, .. } = &envelope.message
                && entrusted(question).is_some()
                && envelope.to == other
            {
                asked.borrow_mut().push((envelope.from, *id));
            }
            Verdict::Pass
        });
        for &member in &group[2..4] {
            liars.show(&mut operator, member, 2);
            operator.world.crash(member);
        }
        operator.world.run_for(STEP * 3);
        group[2..4].iter().for_each(|member| start(&mut operator.world, *member));
        operator.world.run_for(STEP);
        assert!(!questions.borrow().is_empty());
        for (member, id) in questions.take() {
            let body = Reply::Draw(DrawReply::Taken.into());
            let taken = Message::Reply { id, group: thistle_overlay::GroupId::NONE, body };
            liars.ids.iter().for_each(|liar| operator.world.send(*liar, member, taken.clone()));
            liars.show(&mut operator, member, 2);
        }
        operator.world.run_for(Duration::from_secs(60));
        assert!(!is_saved(&mut operator) && !liars.have_an_honest_share());
    }
}

#[test]
fn a_trustee_says_that_it_has_taken_an_escrow_only_once_that_is_durable() {
    let mut operator = operator(4);
    let (liars, member) = (Liars::rob(&mut operator), operator.group()[2]);
    operator.world.filter(|envelope| {
        if let Message::Reply { body: Reply::Draw(reply), .. } = &envelope.message {
            assert_ne!(**reply, DrawReply::Taken);
        }
        Verdict::Pass
    });
    operator.world.run_for(STEP);
    operator.world.crash_before_commit(member);
    liars.show(&mut operator, member, 2);
    assert!(operator.world.node(member).is_none());
}

#[test]
fn a_draw_that_is_sent_to_liars_alone_is_finished_by_its_trustees() {
    let mut operator = operator(4);
    let (sent, machine, key) = (Rc::new(RefCell::new(None)), operator.machine, operator.draw_key());
    let seen = sent.clone();
    let filter = operator.world.filter(move |envelope| match &envelope.message {
        Message::Request { body: Request::Write { spend, .. }, .. }
            if spend.key == key && envelope.from == machine =>
        {
            seen.replace(spend.signed().ok());
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let _task = operator.start();
    assert!(operator.world.run_until(LONG, |_| sent.borrow().is_some()));
    operator.crash();
    // The liars say nothing more.
    operator.group()[..2].iter().for_each(|liar| operator.world.crash(*liar));
    operator.world.run_for(Duration::from_secs(20));
    operator.world.lift(filter);
    assert!(is_saved(&mut operator));
    let rest = operator.group()[..5].to_vec();
    operator.replace(rest, Exit::Vanish);
    assert_eq!(operator.assert_keeps_ticket().tx, sent.take().unwrap().tx);
}

#[test]
fn a_joiner_that_lives_costs_its_trustees_no_relay() {
    let mut operator = operator(4);
    let machine = operator.machine;
    operator.world.filter(move |envelope| {
        assert!(entrusted(&envelope.message).is_none() || envelope.from == machine);
        Verdict::Pass
    });
    operator.join();
    operator.world.run_for(Duration::from_secs(60));
}

/// Starts a join, and loses every write of its draw until the filter is lifted. Gives that draw too.
fn hold_back_a_draw(operator: &mut Operator) -> (Spend, Filter) {
    let (sent, key) = (Rc::new(RefCell::new(None)), operator.draw_key());
    let seen = sent.clone();
    let filter = operator.world.filter(move |envelope| match &envelope.message {
        Message::Request { body: Request::Write { spend, .. }, .. } if spend.key == key => {
            seen.replace(Some((**spend).clone()));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let _task = operator.start();
    assert!(operator.world.run_until(LONG, |_| sent.borrow().is_some()));
    operator.crash();
    (sent.take().unwrap(), filter)
}

/// Has `liar` offer `draw` to the other members, as a record to copy.
fn offer(operator: &mut Operator, liar: Id, draw: &Spend, rival: Option<&Spend>) {
    let (tx, rival) = (draw.signed().unwrap().tx, rival.map(|it| it.signed().unwrap()));
    let record = Record { tx, held: Held::Bare(draw.compact()), rival };
    let offer = replication::Message::Query(1, replication::Query::Keep(vec![record]));
    for member in operator.group().into_iter().filter(|it| *it != liar) {
        operator.world.send(liar, member, Message::Replication(offer.clone()));
    }
}

/// `gone` holders retire while the joiner is away, and one more while a liar sits on its next escrow.
fn retire_a_holder_as_the_draw_is_sent(gone: usize) {
    let mut operator = operator(4);
    let holders = operator.group();
    Liars::rob(&mut operator);
    operator.replace(holders[7 - gone..].to_vec(), Exit::Retire);
    let liars = Liars::rob(&mut operator);
    operator.world.retire(holders[4]);
    operator.world.run_for(STEP / 2);
    assert!(!operator.group().contains(&holders[4]));
    let (leaked, liar) = (Rc::new(RefCell::new(None)), holders[0]);
    let seen = leaked.clone();
    operator.world.filter(move |envelope| {
        if let Message::Request { body: Request::Write { spend, .. }, .. } = &envelope.message
            && envelope.to == liar
        {
            seen.replace(Some((**spend).clone()));
        }
        Verdict::Pass
    });
    liars.show(&mut operator, holders[2], 1);
    operator.world.run_for(Duration::from_secs(60));
    let rival = leaked.take().expect("the trustees write the draw");
    if !is_saved(&mut operator) {
        let (next, delay) = hold_back_a_draw(&mut operator);
        offer(&mut operator, liar, &next, Some(&rival));
        operator.world.run_for(Duration::from_millis(100));
        operator.world.lift(delay);
    }
    operator.assert_keeps_ticket();
}

#[test]
fn a_holder_that_retires_as_the_draw_is_sent_costs_no_ticket() {
    retire_a_holder_as_the_draw_is_sent(1);
}

#[test]
fn a_resumed_draw_is_replaced_if_any_holder_has_gone_and_only_then() {
    for gone in [0, 1] {
        let mut operator = operator(4);
        let holders = operator.group();
        Liars::rob(&mut operator);
        operator.replace(holders[7 - gone..].to_vec(), Exit::Retire);
        let has_drawn = Rc::new(RefCell::new(false));
        let seen = has_drawn.clone();
        operator.world.filter(move |envelope| {
            if let Message::Request { body: Request::Draw(request), .. } = &envelope.message {
                *seen.borrow_mut() |= matches!(**request, DrawRequest::Deal { .. });
            }
            Verdict::Pass
        });
        operator.assert_keeps_ticket();
        assert_eq!(has_drawn.take(), gone > 0);
    }
}

#[test]
fn nor_does_one_that_is_the_third_to_go_since_it_was_dealt() {
    retire_a_holder_as_the_draw_is_sent(2);
}

/// The joiner dies as it writes its draw, which only the liars get. Then `strike` befalls the honest trustees.
fn leak_a_draw(
    mut operator: Operator,
    strike: impl FnOnce(&mut World, &[Id]),
) -> (Operator, Spend, Id) {
    let (draw, delay) = hold_back_a_draw(&mut operator);
    let holders = operator.group();
    let (liars, machine) = ([holders[0], holders[1]], operator.machine);
    operator.world.filter(move |envelope| {
        let is_lost = match &envelope.message {
            relay if entrusted(relay).is_some() && liars.contains(&envelope.to) => {
                envelope.from != machine
            }
            Message::Request { body: Request::Draw(request), .. }
                if matches!(**request, DrawRequest::Reveal(_)) =>
            {
                liars.contains(&envelope.to)
            }
            Message::Request { body: Request::Draw(_) | Request::Write { .. }, .. }
            | Message::Reply { body: Reply::Record(_), .. }
            | Message::Replication(replication::Message::Answer {
                body: replication::Answer::Recalled { .. },
                ..
            }) => liars.contains(&envelope.from),
            _ => false,
        };
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    strike(&mut operator.world, &holders[2..]);
    operator.world.run_for(Duration::from_millis(5));
    operator.world.lift(delay);
    operator.world.run_for(Duration::from_secs(90));
    (operator, draw, liars[0])
}

/// Starts the last `count` of the trustees again.
fn last(count: usize, start: fn(&mut World, Id)) -> impl FnOnce(&mut World, &[Id]) {
    move |world, honest| honest[5 - count..].iter().for_each(|id| start(world, *id))
}

/// Four holders retire, and then a liar offers the draw. Gives whether that is the one that is opened.
fn keeps_its_draw((mut operator, draw, liar): (Operator, Spend, Id)) -> bool {
    operator.replace(operator.group()[3..].to_vec(), Exit::Retire);
    offer(&mut operator, liar, &draw, None);
    operator.world.run_for(Duration::from_secs(20));
    operator.assert_keeps_ticket().tx == draw.signed().unwrap().tx
}

#[test]
fn three_honest_trustees_finish_a_draw_beside_two_liars_and_two_restarts() {
    let (mut operator, draw, _) = leak_a_draw(operator(4), last(2, World::reboot));
    operator.replace(operator.group()[3..].to_vec(), Exit::Retire);
    assert_eq!(operator.assert_keeps_ticket().tx, draw.signed().unwrap().tx);
}

#[test]
fn a_draw_whose_trustees_restart_costs_no_ticket_when_liars_offer_it_stale() {
    for count in 3..=5 {
        assert!(keeps_its_draw(leak_a_draw(operator(4), last(count, World::restart_process))));
    }
}

/// The liars do not tell its joiner that they took the escrow, so all five others have when the draw is written.
fn operator_of_five_honest_takers() -> Operator {
    let mut operator = operator(4);
    let liars = operator.group()[..2].to_vec();
    operator.world.filter(move |envelope| match &envelope.message {
        Message::Reply { body: Reply::Draw(reply), .. }
            if **reply == DrawReply::Taken && liars.contains(&envelope.from) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    operator
}

#[test]
fn nor_when_they_reboot_once_they_have_taken_its_escrow() {
    for count in 3..=5 {
        assert!(keeps_its_draw(leak_a_draw(
            operator_of_five_honest_takers(),
            last(count, World::reboot)
        )));
    }
}

#[test]
fn nor_when_they_then_return_one_by_one_long_after_it_has_lapsed() {
    for start in [World::restart_process, World::reboot] {
        assert!(keeps_its_draw(leak_a_draw(operator_of_five_honest_takers(), |world, honest| {
            honest[2..].iter().for_each(|id| world.crash(*id));
            world.run_for(LONG);
            for id in &honest[2..] {
                world.run_for(STEP / 2);
                start(world, *id);
            }
        })));
    }
}

#[test]
fn trustees_that_restart_between_their_stamp_and_the_escrow_still_finish_the_draw() {
    let mut operator = operator(4);
    let (liars, group) = (Liars::rob(&mut operator), operator.group());
    group[4..].iter().for_each(|id| operator.world.restart_process(*id));
    operator.world.run_for(STEP / 2);
    liars.show(&mut operator, group[2], 0);
    operator.world.run_for(Duration::from_secs(60));
    assert!(is_saved(&mut operator));
}

/// Three honest trustees reboot, of which one has yet to take the escrow.
fn strand_a_draw() -> (Operator, Spend, Id) {
    let mut operator = operator(4);
    let laggard = operator.group()[6];
    let untaken = operator.world.filter(move |it| {
        if it.to == laggard && entrusted(&it.message).is_some() {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    let (mut operator, draw, liar) = leak_a_draw(operator, |world, honest| {
        last(3, World::reboot)(world, honest);
        world.lift(untaken);
    });
    assert!(!is_saved(&mut operator));
    (operator, draw, liar)
}

#[test]
fn a_draw_that_one_of_three_rebooted_trustees_never_took_costs_no_ticket_when_liars_offer_it_stale()
{
    assert!(!keeps_its_draw(strand_a_draw()));
}

#[test]
fn nor_when_they_burn_its_replacement_with_it() {
    let (mut operator, stale, liar) = strand_a_draw();
    operator.replace(operator.group()[3..].to_vec(), Exit::Retire);
    let (next, delay) = hold_back_a_draw(&mut operator);
    offer(&mut operator, liar, &next, Some(&stale));
    operator.world.run_for(Duration::from_millis(100));
    operator.world.lift(delay);
    operator.assert_keeps_ticket();
}
