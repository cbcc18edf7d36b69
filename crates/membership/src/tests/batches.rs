//! Batches, which carry a burst of facts from level 2 on.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use thistle_overlay::{Position, Roster};
use thistle_protocol::Level;

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::message::Message;
use crate::roster::fact::Fact;
use crate::spreading::batches::Word;
use crate::{Commons, Config};

/// Counts the messages of each kind that arrive from now on, and their bytes. Knocks count as pongs.
fn count_kinds(fleet: &mut Fleet) -> Rc<RefCell<BTreeMap<String, [usize; 2]>>> {
    let counts = Rc::<RefCell<BTreeMap<String, [usize; 2]>>>::default();
    let (counted, mut names) = (counts.clone(), BTreeMap::new());
    fleet.filter = Some(Box::new(move |_, _, message| {
        let bytes = message.encode();
        let name = || format!("{message:?}").split([' ', '(']).next().unwrap().to_owned();
        let name = names.entry(bytes[1]).or_insert_with(name).clone();
        let mut counts = counted.borrow_mut();
        let [messages, size] = counts.entry(name).or_default();
        (*messages, *size) = (*messages + 1, *size + bytes.len());
        Some(message)
    }));
    counts
}

/// How many departures the running nodes lack, on average.
fn lag(fleet: &Fleet, lost: &[usize]) -> f64 {
    let running = fleet.running();
    let is_out = |it: &&usize| running.iter().any(|by| !fleet.stage_at(*by, **it).is_live());
    let members = fleet.nodes.len() - lost.iter().filter(is_out).count();
    let surplus = running.iter().map(|it| fleet.node(*it).roster().live().len() - members);
    surplus.sum::<usize>() as f64 / running.len() as f64
}

/// The journal's figures: `LEVEL=1 NODES=2048 cargo test -p thistle-membership batches::account -- --ignored --nocapture`.
#[test]
#[ignore = "it prints figures"]
fn account() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let grace = seconds(number("GRACE_S", 15) as u64);
    let mut config = Config { commons: Commons::simulated(), grace, ..Config::default() };
    config.levels.highest = if number("LEVEL", 2) == 1 { Level::FIRST } else { Level::SECOND };
    let mut fleet = Fleet::found_as(config, number("NODES", 2048), number("SEED", 1) as u64);
    fleet.run_for(grace / 3);
    let (lost, counts) = (fleet.lose_provider(), count_kinds(&mut fleet));
    let mut lags = Vec::new();
    while !fleet.is_settled() && lags.len() < 60 {
        fleet.run_for(grace / 3);
        lags.push(lag(&fleet, &lost).round());
    }
    let nodes = fleet.running().len();
    println!("{} lost; the lag at every third tick: {lags:?}", lost.len());
    for (name, [messages, bytes]) in counts.take().into_iter().filter(|(_, it)| it[0] >= nodes) {
        println!("{name}: {} messages, {} bytes", messages / nodes, bytes / nodes);
    }
    for name in ["adopted.", "pending.", "asked."] {
        for origin in ["certificate", "bulletin", "batch", "rumour"] {
            println!(
                "{name}{origin}: {}",
                fleet.counted(&format!("{name}{origin}")) / nodes as u64
            );
        }
    }
}

/// Leaves are small, so that there are tellers below the topmost.
#[test]
fn a_burst_reaches_nearly_all_in_three_ticks_and_without_polls_although_a_fifth_are_down() {
    let commons = Commons::simulated();
    let config = Config { small_fleet: 28, quick_eviction: None, commons, ..Config::default() };
    let mut fleet = Fleet::found_as(config, 1200, 1);
    fleet.lose_provider();
    let counts = count_kinds(&mut fleet);
    let leavers = Vec::from_iter(fleet.running().into_iter().step_by(16));
    for leaver in &leavers {
        fleet.act(*leaver, |node, now| node.retire(now));
        fleet.run_for(millis(50));
    }
    fleet.run_for(seconds(15));
    let (lag, nodes) = (lag(&fleet, &leavers), fleet.running().len());
    assert!(lag < leavers.len() as f64 / 20.0, "{lag} of {} facts", leavers.len());
    assert!(fleet.counted("adopted.batch") > (leavers.len() * nodes / 2) as u64);
    let polls = counts.borrow()["AskMembers"][0];
    assert!(polls < 10 * nodes, "{polls} polls");
}

/// A listener that hears nothing else, the tellers of its half, and two neighbours in the other half.
fn scene() -> (Fleet, usize, Vec<usize>, [Fact; 2]) {
    let mut fleet = Fleet::found_patient(120, 2);
    let members = fleet.numbers_of(fleet.roster().live());
    let (listener, leaver) = (members[30], members[110]);
    let tellers = fleet.numbers_of(fleet.roster().group(Position(0)).members());
    let facts = [leaver, fleet.jury(leaver)[0]].map(|it| fleet.fact(it).left());
    fleet.cut(move |from, _| from == listener);
    (fleet, listener, tellers, facts)
}

/// What a teller says of `told`, once it has adopted `held`.
fn batch(roster: &Roster, told: &[Fact], held: &[Fact]) -> Message {
    let mut roster = roster.clone();
    held.iter().for_each(|fact| _ = roster.merge(fact.seat));
    Message::Batch { depth: 1, words: told.iter().flat_map(|it| Word::of(&roster, *it)).collect() }
}

fn members_after(fleet: &mut Fleet, listener: usize, tellers: &[usize], batch: &Message) -> usize {
    tellers.iter().for_each(|teller| fleet.forge(*teller, listener, batch));
    fleet.run_for(millis(100));
    fleet.node(listener).roster().live().len()
}

#[test]
fn batches_prove_a_fact_only_on_the_word_of_three_tellers() {
    let (mut fleet, listener, tellers, [fact, _]) = scene();
    let batch = batch(fleet.roster(), &[fact; 3], &[fact]);
    let mut few = Vec::from_iter((0..120).filter(|it| *it != listener && !tellers.contains(it)));
    few.extend([tellers[0], tellers[1], tellers[0]]);
    assert_eq!(members_after(&mut fleet, listener, &few, &batch), 120);
    assert!(!fleet.node(listener).knows(&fact));
    assert_eq!(members_after(&mut fleet, listener, &tellers[2..3], &batch), 119);
}

#[test]
fn at_the_first_level_no_liar_makes_a_node_take_or_send_a_batch() {
    let mut config = Config { small_fleet: 28, ..Config::default() };
    config.levels.highest = Level::FIRST;
    let mut fleet = Fleet::found_as(config, 120, 2);
    let members = fleet.numbers_of(fleet.roster().live());
    let (leaver, tellers) = (members[110], fleet.roster().group(Position(0)));
    let (fact, liar) = (fleet.fact(leaver).left(), fleet.jury(leaver)[0]);
    let batch = batch(fleet.roster(), &[fact], &[fact]);
    let tellers = fleet.numbers_of(tellers.members());
    assert_eq!(members_after(&mut fleet, members[30], &tellers[..3], &batch), 120);

    let counts = count_kinds(&mut fleet);
    let news = Message::News { fact, certificate: Default::default(), relay: Some(0) };
    members.iter().for_each(|to| fleet.forge(liar, *to, &news));
    fleet.act(leaver, |node, now| node.retire(now));
    fleet.run_for(seconds(15));
    assert_eq!(fleet.roster().live().len(), 119);
    assert_eq!(counts.borrow().get("Batch"), None);
}

/// Only liars say that the second was ever gone while the first was still there.
#[test]
fn batches_make_no_group_that_fewer_than_three_tellers_have_had() {
    let (mut fleet, listener, tellers, facts) = scene();
    let roster = fleet.roster().clone();
    let false_order = batch(&roster, &facts[1..], &facts[1..]);
    assert_eq!(members_after(&mut fleet, listener, &tellers[..2], &false_order), 120);
    let second_of_two = batch(&roster, &facts[1..], &facts);
    assert_eq!(members_after(&mut fleet, listener, &tellers[2..5], &second_of_two), 120);
    assert!(fleet.node(listener).knows(&facts[1]));
    let first_of_two = batch(&roster, &facts[..1], &facts);
    assert_eq!(members_after(&mut fleet, listener, &tellers[2..5], &first_of_two), 118);
}
