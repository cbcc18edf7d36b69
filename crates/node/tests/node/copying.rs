//! What copying moves, what it costs, and what it refuses to take on a liar's word.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_money::Address;
use thistle_protocol::replication::{self, Answer, Query};
use thistle_protocol::{Message, Record};
use thistle_world::{Id, Plan, Purse, Verdict};

use crate::{SOON, Scene, record};

/// Writes a chain of `length` spends from genesis coin `coin`, and returns their addresses.
pub fn chain(scene: &mut Scene, coin: u32, length: u64) -> Vec<Address> {
    let mut purse = scene.world.purse(coin);
    let names = (0..length).map(|step| 10_000 * u64::from(coin + 1) + step);
    let write = |name| {
        let (spend, next) = purse.pay(name);
        scene.write(&spend).unwrap();
        purse = next;
        spend.address()
    };
    names.map(write).collect()
}

/// Counts the entries and items that reach `node` from now on.
fn meter(scene: &mut Scene, node: Id) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    scene.world.filter(move |envelope| {
        if let Message::Replication(replication::Message::Answer { body, .. }) = &envelope.message
            && envelope.to == node
        {
            counted.set(
                counted.get()
                    + match body {
                        Answer::Tail { entries, .. } | Answer::Range { entries, .. } => {
                            entries.len()
                        }
                        Answer::Brief { tagged, entries, .. } => tagged.tags.len() + entries.len(),
                        Answer::Items(items) => items.len(),
                        Answer::Chunk { items, .. } => items.as_ref().map_or(0, Vec::len),
                        Answer::Start(_)
                        | Answer::Versions(_)
                        | Answer::Kept(_)
                        | Answer::Recalled { .. } => 0,
                    },
            );
        }
        Verdict::Pass
    });
    total
}

fn holds_all(scene: &Scene, node: Id, addresses: &[Address]) -> bool {
    addresses
        .iter()
        .all(|address| record(&scene.world, node, *address).is_some_and(|one| one.is_marked()))
}

#[test]
fn catching_up_costs_the_difference_and_not_the_store() {
    let mut scene = Scene::new(7);
    let (node, old) = (scene.world.nodes()[0], chain(&mut scene, 0, 1000));
    scene.world.run_for(Duration::from_secs(40));
    scene.world.crash(node);
    let missed = chain(&mut scene, 1, 10);
    let received = meter(&mut scene, node);
    scene.world.restart(node);
    scene.world.settle();
    scene.world.run_for(SOON);
    assert!(holds_all(&scene, node, &missed) && holds_all(&scene, node, &old));
    // Each of 6 neighbours lists each spend and settle that was missed, and at worst sends it too.
    assert!(received.get() <= 12 * 2 * missed.len(), "{} were received", received.get());
}

#[test]
fn a_wiped_node_gets_every_record_and_mark_back() {
    let mut scene = Scene::new(7);
    let (node, spends) = (scene.world.nodes()[0], chain(&mut scene, 0, 1200));
    scene.world.wipe(node);
    scene.world.settle();
    assert!(holds_all(&scene, node, &spends));
}

#[test]
fn a_node_that_retires_drops_nothing_until_its_successors_hold_it() {
    let mut scene = Scene::new(10);
    let saved = chain(&mut scene, 0, 100);
    let lone = scene.world.purse(1).pay(100).0;
    let leaver = scene.world.group(lone.address())[0];
    let silence = scene.world.filter(|envelope| match envelope.message {
        Message::Replication(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.offer(leaver, &lone);
    scene.world.retire(leaver);
    scene.world.run_for(3 * SOON);
    assert!(!scene.world.has_retired(leaver));
    assert!(record(&scene.world, leaver, lone.address()).is_some());
    scene.world.lift(silence);
    assert!(scene.world.run_until(3 * SOON, |world| world.has_retired(leaver)));
    scene.world.settle();
    for address in saved.into_iter().chain([lone.address()]) {
        scene.await_records(&scene.world.group(address), address, Record::is_marked);
    }
}

#[test]
fn two_liars_cannot_pass_a_saved_mark_to_the_others() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let plot = Plot::new(1, nodes[5..].iter().map(|id| scene.world.secret(*id).clone()).collect());
    nodes[5..]
        .iter()
        .for_each(|id| scene.world.corrupt(*id, plot.clone().only(Tactic::ForgeSaved)));
    let orphan = scene.world.purse(0).pay(100).1.pay(101).0;
    for liar in &nodes[5..] {
        scene.offer(*liar, &orphan);
    }
    scene.world.run_for(6 * SOON);
    let is_saved = |node: &Id| {
        record(&scene.world, *node, orphan.address()).is_some_and(|one| one.is_marked())
    };
    assert!(!nodes[..5].iter().any(is_saved));
}

#[test]
fn a_standby_copies_ahead_while_a_silent_member_is_still_in_the_roster() {
    let mut scene =
        Scene::patient(Plan { nodes: 8, outputs: Purse::outputs(64), ..crate::without_standbys() });
    let address = chain(&mut scene, 0, 1)[0];
    let group = scene.world.group(address);
    let standby = scene.world.nodes().into_iter().find(|node| !group.contains(node)).unwrap();
    scene.world.run_for(SOON);
    assert_eq!(record(&scene.world, standby, address), None);
    scene.world.crash(group[0]);
    assert!(scene.world.run_until(3 * SOON, |world| record(world, standby, address).is_some()));
    assert_eq!(scene.world.group(address), group);

    scene.world.restart(group[0]);
    assert!(scene.world.run_until(3 * SOON, |world| record(world, standby, address).is_none()));
}

#[test]
fn a_wiped_neighbour_cannot_finish_the_copy_of_its_old_disk() {
    let mut scene = Scene::new(7);
    let (source, spend) = (scene.world.nodes()[0], scene.world.purse(0).pay(100).0);
    let (listed_end, is_wiped) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
    let (end_seen, wiped) = (listed_end.clone(), is_wiped.clone());
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(replication::Message::Answer { body, .. })
            if envelope.from == source && !wiped.get() =>
        {
            match body {
                Answer::Tail { entries, end, .. } | Answer::Brief { entries, end, .. }
                    if !entries.is_empty() =>
                {
                    end_seen.set(Some(*end))
                }
                Answer::Items(_) => return Verdict::Drop,
                _ => {}
            }
            Verdict::Pass
        }
        Message::Replication(replication::Message::Query(_, Query::Tail { after, .. })) => {
            assert!(after.is_none() || *after != end_seen.get(), "the spend was never copied");
            Verdict::Pass
        }
        Message::Replication(replication::Message::Query(_, Query::Brief { after, .. })) => {
            assert!(Some(*after) != end_seen.get(), "the spend was never copied");
            Verdict::Pass
        }
        Message::Request { .. } if envelope.from == source => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.offer(source, &spend);
    assert!(scene.world.run_until(SOON, |_| listed_end.get().is_some()));
    scene.world.run_for(Duration::from_millis(100));
    scene.world.wipe(source);
    is_wiped.set(true);
    scene.world.settle();
    scene.world.run_for(SOON);
}

#[test]
fn a_slow_log_with_no_news_is_read_rarely_and_a_missed_spend_still_arrives() {
    let mut scene = Scene::new(7);
    let node = scene.world.nodes()[0];
    scene.world.run_for(Duration::from_secs(40));
    let (polls, is_left_out) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (counted, leaves_out) = (polls.clone(), is_left_out.clone());
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(replication::Message::Answer { .. }) if envelope.to == node => {
            counted.set(counted.get() + 1);
            Verdict::Pass
        }
        Message::Request { .. } if leaves_out.get() && envelope.to == node => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let mut purse = scene.world.purse(0);
    for name in 10_000..10_060 {
        let (spend, next) = purse.pay(name);
        scene.write(&spend).unwrap();
        scene.world.run_for(Duration::from_millis(900));
        purse = next;
    }
    assert!((6 * 9..=6 * 14).contains(&polls.get()), "{} pages of 6 logs", polls.get());

    is_left_out.set(true);
    let missed = chain(&mut scene, 1, 1);
    scene.world.run_for(Duration::from_secs(7));
    assert!(holds_all(&scene, node, &missed));
}

#[test]
fn a_backup_that_has_run_moves_no_cursor_in_the_log_of_the_real_store() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let (holder, reader) = (nodes[0], nodes[3]);
    let spends = Vec::from_iter((0..24).map(|it| scene.world.purse(it).pay(100 + u64::from(it)).0));
    scene.world.run_for(SOON);
    let backup = scene.world.snapshot(holder);
    scene.isolate(holder);
    spends[..20].iter().for_each(|spend| scene.send_write(holder, spend));
    nodes[..3].iter().for_each(|node| scene.world.crash(*node));
    let real = scene.world.snapshot(holder);
    scene.world.heal();
    spends[20..].iter().for_each(|spend| scene.send_write(reader, spend));
    scene.world.restore(holder, backup);
    scene.world.run_for(3 * SOON);
    assert!(record(&scene.world, holder, spends[20].address()).is_some());
    scene.world.rollback(holder, real);
    scene.world.run_for(3 * SOON);
    let is_copied = spends.iter().all(|it| record(&scene.world, reader, it.address()).is_some());
    assert!(is_copied, "a part of the real log is skipped");
}
