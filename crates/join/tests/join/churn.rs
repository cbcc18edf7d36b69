//! Joins that pause for as long as it takes the whole drawing group to go.

use std::{cell::RefCell, rc::Rc, time::Duration};

use thistle_client::Reading;
use thistle_crypto::{SecretKey, hash};
use thistle_join::Step;
use thistle_liar::{Plot, Tactic};
use thistle_money::{OneTimeKey, Spend};
use thistle_protocol::{Held, Message, Record, Reply, Request};
use thistle_store::{Store, Table};
use thistle_ticket::{
    Admitted, Draw, DrawReply, DrawRequest, Form, Member, Opening, Ticket, answer,
};
use thistle_world::{Id, Plan, Verdict};

use crate::escrows::entrusted;
use crate::operator::Operator;

const LONG: Duration = Duration::from_secs(600);

pub fn operator(seed: u64) -> Operator {
    operator_with(seed, thistle_node::Config::default())
}

pub fn operator_with(seed: u64, mut config: thistle_node::Config) -> Operator {
    config.membership.grace = Duration::from_millis(2700);
    Operator::new(Plan { seed, nodes: 15, config, ..Plan::default() })
}

#[derive(Clone, Copy)]
pub enum Exit {
    /// All at once.
    Retire,
    /// Without notice, each once the last has been replaced.
    Vanish,
}

impl Operator {
    pub fn node_key(&self) -> OneTimeKey {
        OneTimeKey(self.secret.public())
    }

    /// Runs a join until it sends a spend of `key`, which only the closest `reached` members get,
    /// and kills it. No trustee helps, as none did before release 0.5.0.
    pub fn stop_at(&mut self, key: OneTimeKey, reached: usize) -> Spend {
        let sent = Rc::new(RefCell::new(None));
        let (seen, machine, reached) =
            (sent.clone(), self.machine, self.world.group(key.address())[..reached].to_vec());
        let filter = self.world.filter(move |envelope| match &envelope.message {
            Message::Request { body: Request::Write { spend, .. }, .. }
                if spend.key == key && envelope.from == machine =>
            {
                seen.replace(Some((**spend).clone()));
                if reached.contains(&envelope.to) { Verdict::Pass } else { Verdict::Drop }
            }
            _ => Verdict::Pass,
        });
        self.world.filter(move |envelope| match entrusted(&envelope.message) {
            Some(_) if envelope.from != machine => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let _task = self.start();
        assert!(self.world.run_until(LONG, |_| sent.borrow().is_some()));
        self.crash();
        self.world.run_for(Duration::from_millis(5));
        self.world.lift(filter);
        sent.take().unwrap()
    }

    /// Afterwards no node has a share of the draw, or remembers a group with one of its dealers.
    pub fn replace_group(&mut self, exit: Exit) {
        self.replace(self.group(), exit);
    }

    pub fn replace(&mut self, group: Vec<Id>, exit: Exit) {
        let stayers: Vec<Id> = self
            .world
            .nodes()
            .into_iter()
            .filter(|id| !group.contains(id) && self.world.is_running(*id))
            .collect();
        self.world.set_seeds(&stayers);
        for &member in &group {
            let key = self.world.peer(member).key;
            match exit {
                Exit::Retire => self.world.retire(member),
                Exit::Vanish => {
                    self.world.crash(member);
                    while self.world.roster().get(&key).is_some_and(|seat| seat.stage.is_live()) {
                        assert!(self.world.now() < LONG);
                        self.world.run_for(Duration::from_millis(500));
                    }
                    self.world.settle();
                }
            }
        }
        assert!(self.world.run_until(LONG, |world| group.iter().all(|id| !world.is_running(*id))));
        stayers.iter().for_each(|&stayer| self.world.reboot(stayer));
        self.world.settle();
        self.crash();
    }

    /// Finishes the join, twice, and takes the seat.
    fn resume(&mut self) -> Admitted {
        let bought = self.join();
        self.crash();
        self.node_disk = Default::default();
        assert_eq!(self.join(), bought, "the key alone finds the same position");
        self.assert_seated(bought.clone());
        bought.1
    }
}

#[test]
fn a_join_that_stops_at_any_step_outlives_its_drawing_group() {
    for step in [Step::Paying, Step::Drawing, Step::Buying, Step::Opening] {
        let mut operator = operator(1);
        let _task = operator.start();
        operator.reach(step);
        operator.crash();
        operator.replace_group(Exit::Retire);
        operator.resume();
    }
}

#[test]
fn a_draw_that_reached_any_member_keeps_its_position_when_the_group_goes() {
    for (reached, exit) in [(1, Exit::Retire), (3, Exit::Vanish), (7, Exit::Retire)] {
        let mut operator = operator(2);
        let ticket = operator.stop_at(operator.draw_key(), reached).signed().unwrap().tx;
        operator.replace_group(exit);
        assert_eq!(operator.resume().tx, ticket);
    }
}

#[test]
fn an_admission_outlives_its_drawing_group() {
    let mut operator = operator(3);
    let bought = operator.join();
    operator.replace_group(Exit::Vanish);
    assert_eq!(operator.resume(), bought.1);
}

#[test]
fn a_draw_that_reached_nobody_is_replaced_and_its_late_copy_costs_nothing() {
    let mut operator = operator(4);
    let stale = operator.stop_at(operator.draw_key(), 0);
    operator.replace_group(Exit::Retire);
    let write_stale = |operator: &mut Operator| {
        let (client, stale) = (operator.world.client(operator.machine), stale.clone());
        operator.world.block_on(operator.machine, async move {
            client.write(&stale).await.unwrap_err();
            client.read(stale.key).await.unwrap()
        })
    };
    assert_eq!(write_stale(&mut operator), Reading::Absent);
    let bought = operator.join();
    assert_ne!(bought.1.tx, stale.signed().unwrap().tx);

    assert!(matches!(write_stale(&mut operator), Reading::Burnt { saved: Some(_), .. }));
    operator.crash();
    assert_eq!(operator.resume(), bought.1);
}

#[test]
fn a_ticket_that_burns_after_its_draw_was_saved_keeps_its_seat() {
    let mut operator = operator(4);
    let (bought, _) = operator.join();
    let (client, secret) = (operator.world.client(operator.machine), operator.secret.clone());
    operator.world.block_on(operator.machine, async move {
        let (key, network) = (thistle_money::OneTimeKey(secret.public()), client.network().id());
        let Ok(Reading::Valid(ticket)) = client.read(key).await else { panic!("no ticket") };
        let other = thistle_ticket::payment(ticket.transaction().unwrap().inputs[0], &key.0);
        let second = thistle_money::Signed::new(network, other.id(network).unwrap(), &secret);
        let proof = thistle_money::BurnProof { key, first: ticket.signed(network), second };
        client.report_burn(&proof).await.unwrap();
    });
    operator.node_disk = thistle_store::MemoryStore::new();
    let resumed = operator.start();
    assert_eq!(operator.world.finish(resumed).unwrap().0, bought);
}

#[test]
fn a_stale_draw_that_only_two_liars_show_is_replaced() {
    let mut operator = operator(4);
    let stale = operator.stop_at(operator.draw_key(), 0);
    operator.replace_group(Exit::Retire);
    let tx = stale.signed().unwrap().tx;
    let shown = Box::new(Record { tx, held: Held::Whole(Box::new(stale)), rival: None });
    let (liars, machine) = (operator.group()[..2].to_vec(), operator.machine);
    let lies = Rc::new(RefCell::new(Vec::new()));
    let told = Rc::clone(&lies);
    // A liar's answer must be among the first five, so two honest members are slow.
    let slow = operator.group()[2..4].to_vec();
    operator.world.filter(move |envelope| match envelope.message {
        Message::Reply { id, group, body: Reply::Record(None) } if envelope.to == machine => {
            if liars.contains(&envelope.from) {
                let body = Reply::Record(Some(shown.clone()));
                told.borrow_mut().push((envelope.from, Message::Reply { id, group, body }));
                return Verdict::Drop;
            }
            match slow.contains(&envelope.from) {
                true => Verdict::Delay(Duration::from_millis(50)),
                false => Verdict::Pass,
            }
        }
        _ => Verdict::Pass,
    });
    let (task, end) = (operator.start(), operator.world.now() + LONG);
    while !task.is_finished() {
        assert!(operator.world.step() && operator.world.now() < end, "the join is stuck");
        lies.take().into_iter().for_each(|(liar, lie)| operator.world.send(liar, machine, lie));
    }
    assert_ne!(operator.finish(task).1.tx, tx);
}

#[test]
fn a_ticket_that_reached_nobody_is_sent_again_unchanged() {
    let mut operator = operator(4);
    let ticket = operator.stop_at(operator.node_key(), 0);
    operator.replace_group(Exit::Retire);
    operator.resume();
    let client = operator.world.client(operator.machine);
    let write = async move { client.write(&ticket).await };
    operator.world.block_on(operator.machine, write).expect("it is the one that is saved");
}

/// Runs the join of `operator(5)` until the price is at the node key, and gives the ticket that it would send.
pub fn fund(operator: &mut Operator) -> Spend {
    // Another network with the same genesis shows the coin that the wallet pays.
    let mut twin = self::operator(5);
    let paid = twin.stop_at(twin.node_key(), 0);
    let _task = operator.start();
    operator.reach(Step::Drawing);
    operator.crash();
    paid
}

/// Decides a draw as an earlier release did, as the order with this `number`. Gives it with its bytes.
pub fn order(operator: &mut Operator, paid: &Spend, form: Form, number: u64) -> (Ticket, Vec<u8>) {
    let (variant, key) = match form {
        Form::Digest => (1u8, operator.node_key()),
        _ => (3, operator.draw_key()),
    };
    let (network, group) = (operator.world.network().clone(), operator.world.group(key.address()));
    let holders: Vec<_> = group.iter().map(|id| operator.world.peer(*id)).collect();
    let keys: Vec<_> = holders.iter().map(|holder| holder.key).collect();
    let deal = |id: &Id| {
        let (secret, quorum) = (operator.world.secret(*id), network.quorum());
        let member = Member {
            secret,
            network: network.id(),
            quorum,
            group: &keys,
            saved: None,
            now: Default::default(),
        };
        match answer(&DrawRequest::Deal { key: key.0 }, &member) {
            DrawReply::Dealt(dealing) => dealing,
            other => panic!("{other:?}"),
        }
    };
    let draw = Draw { key: key.0, dealings: group.iter().map(deal).collect() };
    let ticket = Ticket { draw, coin: paid.inputs()[0], form };
    let order =
        borsh::to_vec(&(variant, ticket.coin, &paid.origin, &ticket.draw, holders)).unwrap();
    let seed = match number {
        0 => operator.secret.derive("thistle/ticket-order", &network.id()),
        _ => operator.secret.derive("thistle/ticket-order", &(network.id(), number)),
    };
    let (client, value) = (operator.world.client(operator.machine), order.clone());
    let decided =
        async move { client.decide(&SecretKey::from_seed(&seed.0), 0, None, &value).await };
    operator.world.block_on(operator.machine, decided).unwrap();
    (ticket, order)
}

/// Leaves what release 0.1.0 did once it had decided its draw, and gives the ticket that it signs, and its draw.
fn begin_as_first_release(operator: &mut Operator) -> (Spend, Ticket) {
    let paid = fund(operator);
    let (ticket, order) = order(operator, &paid, Form::Digest, 0);
    let (network, node) = (operator.world.network().clone(), operator.secret.public());
    operator.node_disk.put(Table(63), &[network.id().0.0, node.0].concat(), order);
    operator.node_disk.sync().unwrap();
    let assembled = ticket.transaction(network.id()).assemble(network.id()).unwrap();
    (assembled.spend(&operator.secret, paid.origin).unwrap(), ticket)
}

#[test]
fn a_join_of_the_first_release_resumes_with_its_own_ticket() {
    for was_written in [false, true] {
        let mut operator = operator(5);
        let (ticket, _) = begin_as_first_release(&mut operator);
        let (client, tx) = (operator.world.client(operator.machine), ticket.signed().unwrap().tx);
        if was_written {
            let write = async move { client.write(&ticket).await };
            operator.world.block_on(operator.machine, write).unwrap();
        }
        let admitted = operator.resume();
        assert_eq!((admitted.tx, admitted.is_vetted), (tx, false));
    }
}

#[test]
fn a_stale_draw_of_the_first_release_is_replaced() {
    let mut operator = operator(5);
    begin_as_first_release(&mut operator);
    operator.replace(operator.world.group(operator.node_key().address()), Exit::Retire);
    assert!(operator.resume().is_vetted);
}

impl Operator {
    /// Runs the join again, and requires that it ends with a seat.
    pub fn assert_keeps_ticket(&mut self) -> Admitted {
        let mut task = self.start();
        let has_ended = self.world.run_until(Duration::from_secs(200), |_| task.is_finished());
        assert!(has_ended && task.try_take().is_some_and(|it| it.is_ok()), "the ticket is lost");
        self.crash();
        self.resume()
    }
}

#[test]
fn a_draw_whose_only_member_returns_after_its_holders_have_gone_is_replaced() {
    for (seed, exit) in [(2, Exit::Retire), (3, Exit::Retire), (4, Exit::Vanish)] {
        let mut operator = operator(seed);
        let group = operator.group();
        let lone = group[0];
        let stale = operator.stop_at(operator.draw_key(), 0);
        let unheard = operator.world.filter(move |envelope| match envelope.message {
            Message::Replication(_) if envelope.from == lone => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let (client, peer) = (operator.world.client(operator.machine), operator.world.peer(lone));
        let write = Request::write(Box::new(stale.clone()));
        let reply = operator
            .world
            .block_on(operator.machine, async move { client.call(peer, write).await });
        assert!(matches!(reply, Ok(Reply::Acknowledged(_))));
        operator.world.crash(lone);
        operator.world.lift(unheard);
        operator.world.run_for(Duration::from_secs(20));
        operator.replace(group[1..6].to_vec(), exit);
        operator.world.reboot(lone);
        operator.world.settle();
        operator.world.run_for(Duration::from_secs(8));
        assert_ne!(operator.assert_keeps_ticket().tx, stale.signed().unwrap().tx);
    }
}

/// So many `markers` alone take the draw, and are away while three other holders retire. That leaves four.
/// With `is_silent`, two newcomers then say nothing.
fn return_to_four_holders(markers: usize, is_silent: bool) {
    let mut operator = operator(4);
    let (holders, draw) = (operator.group(), operator.stop_at(operator.draw_key(), 0));
    let (world, machine) = (&mut operator.world, operator.machine);
    let gagged = holders[..markers].to_vec();
    let gag = world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if gagged.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for &marker in &holders[..markers] {
        let (client, peer) = (world.client(machine), world.peer(marker));
        let write = Request::write(Box::new(draw.clone()));
        let reply = world.block_on(machine, async move { client.call(peer, write).await });
        assert!(matches!(reply, Ok(Reply::Acknowledged(_))));
    }
    holders[..markers].iter().for_each(|marker| world.crash(*marker));
    world.lift(gag);
    world.run_for(Duration::from_secs(20));
    operator.replace(holders[4..].to_vec(), Exit::Retire);
    holders[..markers].iter().for_each(|marker| operator.world.reboot(*marker));
    operator.world.settle();
    operator.world.run_for(Duration::from_secs(8));
    let newcomers = operator.group().into_iter().filter(|it| is_silent && !holders.contains(it));
    for id in newcomers.take(2) {
        operator.world.corrupt(id, Plot::new(1, Vec::new()).only(Tactic::Silent));
    }
    let mut task = operator.start();
    assert!(operator.world.run_until(LONG, |_| task.is_finished()), "the ticket is lost");
    task.try_take().unwrap().unwrap();
}

#[test]
fn a_draw_with_one_mark_and_four_holders_costs_no_ticket() {
    return_to_four_holders(1, false);
    return_to_four_holders(1, true);
}

#[test]
fn nor_does_one_with_two_marks() {
    return_to_four_holders(2, false);
}

#[test]
fn nor_when_two_newcomers_are_silent_too() {
    return_to_four_holders(2, true);
}

/// An honest node was cut off with the first draw, and is back just as one member has the second.
fn return_with_stale_draw(absence: Duration) {
    let mut operator = operator(4);
    let (machine, stale) = (operator.machine, operator.stop_at(operator.draw_key(), 0));
    let (world, address) = (&mut operator.world, stale.address());
    let (members, nodes) = (world.group(address), world.nodes());
    let (roster, position) = (world.roster(), thistle_protocol::position_of(&address));
    // It is too far away to become a member.
    let keeper = world.id_of(&roster.nearest(position, 15)[14].key).unwrap();
    let group = roster.group(position).id();
    world.isolate(keeper);
    world.run_for(Duration::from_millis(1));
    world.deliver(machine, keeper, Message::request(1, group, Request::write(Box::new(stale))));
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.node(keeper).unwrap().status().writes_in_flight, 1);
    world.crash(keeper);
    world.reconnect(keeper);
    operator.replace(members[..5].to_vec(), Exit::Retire);

    let (lone, world) = (operator.group()[0], &mut operator.world);
    let nodes = Vec::from_iter(nodes.into_iter().filter(|node| world.is_running(*node)));
    world.reboot(keeper);
    nodes.iter().chain([&keeper]).for_each(|node| world.pause(*node));
    world.run_for(absence);
    nodes.iter().for_each(|node| world.resume(*node));
    let unheard = world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == lone => Verdict::Drop,
        _ => Verdict::Pass,
    });
    operator.stop_at(operator.draw_key(), 1);
    operator.world.resume(keeper);
    operator.world.run_for(Duration::from_secs(10));
    operator.world.lift(unheard);
    operator.world.run_for(Duration::from_secs(20));
    operator.assert_keeps_ticket();
}

#[test]
fn a_stale_draw_that_a_node_passes_on_late_does_not_burn_its_replacement() {
    return_with_stale_draw(Duration::ZERO);
}

#[test]
fn nor_does_one_that_it_has_kept_for_over_a_day() {
    return_with_stale_draw(Duration::from_secs(25 * 3600));
}

#[test]
fn a_liar_that_cheats_two_holders_cannot_keep_a_draw_shut_when_a_third_retires() {
    cheat_two_holders(false);
}

#[test]
fn nor_if_those_two_were_too_slow_to_disapprove() {
    cheat_two_holders(true);
}

fn cheat_two_holders(are_slow: bool) {
    let mut operator = operator(4);
    let (group, machine) = (operator.group(), operator.machine);
    let (liar, network) = (group[0], operator.world.network().clone());
    let keys = Vec::from_iter(group.iter().map(|id| operator.world.peer(*id).key));
    let (secret, key) = (operator.world.secret(liar).clone(), operator.draw_key().0);
    let member = Member {
        secret: &secret,
        network: network.id(),
        quorum: network.quorum(),
        group: &keys,
        saved: None,
        now: Default::default(),
    };
    let DrawReply::Dealt(mut dealing) = answer(&DrawRequest::Deal { key }, &member) else {
        panic!()
    };
    dealing.shares.iter_mut().filter(|it| keys[2..4].contains(&it.0)).for_each(|it| it.1[0] ^= 1);
    let body = hash("thistle/draw/body", &(&dealing.commitments, &dealing.shares));
    let signed = (network.id(), key, dealing.dealer, dealing.commitments[0], body);
    dealing.signature = secret.sign(&hash("thistle/draw/dealing/1", &signed));
    let (intercept, intercepted) = std::sync::mpsc::channel();
    let lie = DrawReply::Dealt(dealing);
    operator.world.filter(move |envelope| match &envelope.message {
        Message::Reply { id, group, body: Reply::Draw(reply) }
            if envelope.from == liar
                && matches!(**reply, DrawReply::Dealt(_))
                && **reply != lie =>
        {
            let body = Reply::Draw(Box::new(lie.clone()));
            intercept.send(Message::Reply { id: *id, group: *group, body }).unwrap();
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let cheated = group[2..4].to_vec();
    let slowness = operator.world.filter(move |envelope| match &envelope.message {
        Message::Reply { body: Reply::Draw(reply), .. }
            if are_slow
                && cheated.contains(&envelope.from)
                && matches!(**reply, DrawReply::Approved(..)) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let _task = operator.start();
    while operator.step.get() != Some(Step::Buying) {
        operator.world.step();
        intercepted.try_iter().for_each(|lie| operator.world.send(liar, machine, lie));
    }
    operator.crash();
    operator.world.lift(slowness);
    operator.replace(vec![group[4]], Exit::Retire);
    group[..2].iter().for_each(|liar| operator.world.crash(*liar));
    operator.assert_keeps_ticket();
}

#[test]
fn a_saved_ticket_of_the_first_release_whose_holders_have_gone_gets_no_second_draw() {
    let mut operator = operator(5);
    let (ticket, _) = begin_as_first_release(&mut operator);
    let client = operator.world.client(operator.machine);
    operator.world.block_on(operator.machine, async move { client.write(&ticket).await }).unwrap();
    operator.replace(operator.world.group(operator.node_key().address()), Exit::Retire);
    let task = operator.start();
    operator.world.run_for(Duration::from_secs(200));
    assert!(!task.is_finished() && operator.step.get() == Some(Step::Opening));
    let (client, key) = (operator.world.client(operator.machine), operator.draw_key());
    let read = async move { client.read(key).await };
    assert_eq!(operator.world.block_on(operator.machine, read), Ok(Reading::Absent));
}

/// So no rule can give the joiner above another draw, and not give a free one to a joiner that has
/// seen its position and dislikes it.
#[test]
fn opening_a_ticket_of_the_first_release_leaves_no_record() {
    let mut operator = operator(5);
    let (ticket, draw) = begin_as_first_release(&mut operator);
    let client = operator.world.client(operator.machine);
    operator.world.block_on(operator.machine, async move { client.write(&ticket).await }).unwrap();
    let count_changes = |operator: &mut Operator| {
        operator.world.run_for(Duration::from_secs(20));
        let count = |(_, node): (Id, &thistle_node::Node)| {
            let mut seen = 0;
            node.changes(&mut seen).for_each(drop);
            seen
        };
        Vec::from_iter(operator.world.honest_nodes().map(count))
    };
    let before = count_changes(&mut operator);
    assert!(before.iter().any(|count| *count > 0));
    let client = operator.world.client(operator.machine);
    let holders = operator.world.group(operator.node_key().address());
    let holders = Vec::from_iter(holders.into_iter().map(|id| operator.world.peer(id)));
    let admission = operator.world.block_on(operator.machine, async move {
        let reveal = Request::Draw(Box::new(DrawRequest::Reveal(draw.clone())));
        let mut opening = Opening::new(draw);
        for holder in holders.iter().cycle().take(3 * holders.len()) {
            if let Ok(Reply::Draw(reply)) = client.call(*holder, reveal.clone()).await
                && let DrawReply::Revealed(shares) = *reply
            {
                opening.add(&holder.key, &shares);
            }
        }
        opening.admission()
    });
    assert!(admission.is_some());
    assert_eq!(count_changes(&mut operator), before);
}

/// This pins a limit: one of the five may have shown its share to a joiner with two colluders.
#[test]
fn a_saved_draw_whose_holders_vanish_before_it_is_opened_gets_no_second() {
    let mut operator = operator(2);
    let unopened = operator.world.filter(|envelope| match &envelope.message {
        Message::Reply { body: Reply::Draw(it), .. } if matches!(**it, DrawReply::Revealed(_)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let draw = operator.stop_at(operator.draw_key(), 7);
    operator.world.run_for(Duration::from_secs(1));
    operator.replace(operator.group()[..5].to_vec(), Exit::Vanish);
    operator.world.lift(unopened);
    let task = operator.start();
    operator.world.run_for(Duration::from_secs(200));
    assert!(!task.is_finished() && operator.step.get() == Some(Step::Opening));
    let (client, key) = (operator.world.client(operator.machine), draw.key);
    let read = async move { client.read(key).await };
    assert_eq!(operator.world.block_on(operator.machine, read), Ok(Reading::Valid(draw.compact())));
}
