//! Quiet logs come unasked, and nothing is found later or missed for that.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Address;
use thistle_protocol::Message;
use thistle_protocol::replication::{self, Answer, Query};
use thistle_world::{Envelope, Id, Verdict, World};

use crate::{Scene, record};

/// Two polls of a quiet log, the time that an entry settles, and the trips of a copy.
const FOUND_WITHIN: Duration = Duration::from_millis(6_520);

fn is_poll(envelope: &Envelope) -> bool {
    let Message::Replication(message) = &envelope.message else { return false };
    matches!(
        message,
        replication::Message::Query(
            _,
            Query::Tail { .. } | Query::Brief { .. } | Query::Rest { .. }
        )
    )
}

fn is_page(envelope: &Envelope) -> bool {
    let Message::Replication(message) = &envelope.message else { return false };
    matches!(
        message,
        replication::Message::Answer { body: Answer::Tail { .. } | Answer::Brief { .. }, .. }
    )
}

fn quiet_scene() -> Scene {
    let mut scene = Scene::new(7);
    scene.world.run_for(Duration::from_secs(20));
    scene
}

/// Has `holder` alone mark a spend of genesis coin `coin`.
fn lone_mark(scene: &mut Scene, holder: Id, coin: u32) -> Address {
    let spend = scene.world.purse(coin).pay(100 + u64::from(coin)).0;
    scene.send_write(holder, &spend);
    spend.address()
}

fn is_found(scene: &mut Scene, reader: Id, address: Address, limit: Duration) -> bool {
    scene.world.run_until(limit, |world: &World| record(world, reader, address).is_some())
}

#[test]
fn an_idle_log_costs_one_message_a_round_and_not_two() {
    let mut scene = quiet_scene();
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    scene.world.filter(move |envelope| {
        counted.set(counted.get() + usize::from(is_poll(envelope) || is_page(envelope)));
        Verdict::Pass
    });
    scene.world.run_for(Duration::from_secs(600));
    // Polls would take 200 for each of the 42 links.
    assert!((42 * 100..42 * 125).contains(&count.get()), "{} messages", count.get());
}

#[test]
fn a_busy_nodes_pages_go_with_its_stamps() {
    let mut scene = quiet_scene();
    let sent = Rc::new(RefCell::new(Vec::new()));
    let (seen, node) = (sent.clone(), scene.world.nodes()[0]);
    scene.world.filter(move |envelope| {
        let is_membership = matches!(envelope.message, Message::Membership(_));
        if envelope.from == node && (is_membership || is_page(envelope)) {
            seen.borrow_mut().push((is_membership, envelope.to, envelope.sent_at));
        }
        Verdict::Pass
    });
    for coin in 0..60 {
        scene.write(&scene.world.purse(coin).pay(100 + u64::from(coin)).0).unwrap();
        scene.world.run_for(Duration::from_secs(1));
    }
    let sent = sent.borrow();
    let pages = Vec::from_iter(sent.iter().filter(|(is_membership, ..)| !is_membership));
    let alone = pages.iter().filter(|(_, to, at)| !sent.contains(&(true, *to, *at))).count();
    assert!(pages.len() >= 60 && alone <= 12, "{alone} of {} went alone", pages.len());
}

#[test]
fn a_lone_mark_is_found_as_soon_as_by_polls_even_if_every_fed_page_is_lost() {
    for loses_pages in [false, true] {
        let mut scene = quiet_scene();
        let [holder, reader, ..] = scene.world.nodes()[..] else { unreachable!() };
        let mut is_asked = false;
        scene.world.filter(move |envelope| {
            is_asked |= is_poll(envelope) && [envelope.from, envelope.to] == [reader, holder];
            let is_lost = is_page(envelope)
                && envelope.to == reader
                && (envelope.from != holder || !std::mem::take(&mut is_asked) && loses_pages);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        for coin in 0..40 {
            scene.world.run_for(Duration::from_millis(8_000 + 173 * u64::from(coin)));
            let address = lone_mark(&mut scene, holder, coin);
            assert!(is_found(&mut scene, reader, address, FOUND_WITHIN), "coin {coin}");
        }
    }
}

/// The holder goes on from its second answer, and the reader from the first.
#[test]
fn a_question_that_is_answered_twice_leaves_no_gap() {
    let mut scene = quiet_scene();
    let [holder, reader, ..] = scene.world.nodes()[..] else { unreachable!() };
    let (question, loses_page) = (Rc::new(RefCell::new(None)), Rc::new(Cell::new(true)));
    let (asked, loses) = (question.clone(), loses_page.clone());
    scene.world.filter(move |envelope| {
        if is_poll(envelope) && [envelope.from, envelope.to] == [reader, holder] {
            asked.replace(Some(envelope.message.clone()));
        }
        let is_for_reader = is_page(envelope) && envelope.to == reader;
        let is_lost = is_for_reader && (envelope.from != holder || loses.take());
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    assert!(scene.world.run_until(2 * FOUND_WITHIN, |_| question.borrow().is_some()));
    scene.world.run_for(Duration::from_millis(10));
    let address = lone_mark(&mut scene, holder, 0);
    scene.world.run_for(Duration::from_millis(700));
    loses_page.set(true);
    scene.world.send(reader, holder, question.take().unwrap());
    // Stamps would bring the next page before the reader asks for it.
    for coin in 1..6 {
        lone_mark(&mut scene, holder, coin);
        scene.world.run_for(Duration::from_millis(900));
    }
    assert!(is_found(&mut scene, reader, address, FOUND_WITHIN));
}
