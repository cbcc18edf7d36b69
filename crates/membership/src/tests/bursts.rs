//! Many facts at once, as when a machine with many nodes is lost.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use thistle_overlay::Prefix;

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::message::Message;
use crate::spreading::tree::target;

#[test]
fn a_burst_of_departures_reaches_a_far_node_in_a_bounded_number_of_bulletins() {
    burst_of_departures(Fleet::found(600, 1));
}

#[test]
fn a_burst_of_departures_at_the_first_level_reaches_a_far_node_as_well_without_batches() {
    let mut config = crate::Config::default();
    config.levels.highest = thistle_protocol::Level::FIRST;
    let fleet = burst_of_departures(Fleet::found_as(config, 600, 1));
    assert_eq!(fleet.counted("pending.batch"), 0);
}

fn burst_of_departures(mut fleet: Fleet) -> Fleet {
    let members = fleet.numbers_of(fleet.roster().live());
    let (watched, leavers) = (members[1], Vec::from_iter(members.into_iter().step_by(4)));
    let heard = Rc::<RefCell<Vec<Message>>>::default();
    let log = heard.clone();
    fleet.filter = Some(Box::new(move |_, to, message| {
        log.borrow_mut().extend((to == watched).then(|| message.clone()));
        Some(message)
    }));
    // The quarter of the fleet around the watched node stays out of it.
    let leavers = &leavers[leavers.len() / 4..];
    for leaver in leavers {
        fleet.act(*leaver, |node, now| node.retire(now));
        fleet.run_for(millis(20));
    }
    fleet.run_for(seconds(26));
    // A relay refuses the certificate of a jury that it does not know yet. Comparisons bring those.
    let missed =
        leavers.iter().filter(|leaver| fleet.stage_at(watched, **leaver).is_live()).count();
    assert!(missed <= leavers.len() / 10, "{missed} of {} facts", leavers.len());
    let count = |is_kind: fn(&&Message) -> bool| heard.borrow().iter().filter(is_kind).count();
    let singly = count(|message| matches!(message, Message::News { relay: None, .. }));
    assert!(singly < leavers.len() / 2, "{singly} messages for {} facts", leavers.len());
    let bulletins = count(|it| matches!(it, Message::Bulletin { .. } | Message::Batch { .. }));
    assert!(bulletins <= 3 * crate::Config::default().small_fleet / 4, "{bulletins} bulletins");
    leavers.iter().for_each(|leaver| fleet.kill(*leaver));
    fleet.run_until(seconds(60), Fleet::is_settled);
    fleet
}

#[test]
fn bulletins_prove_a_fact_only_on_the_word_of_three_members_of_its_group() {
    let mut fleet = Fleet::found(60, 2);
    let fact = fleet.fact(10).left();
    let group = fleet.roster().group(target(fleet.network.id(), &fact, Prefix::ROOT));
    let group = fleet.numbers_of(group.members());
    let mut outsiders = (0..60).filter(|number| *number != 10 && !group.contains(number));
    let victim = outsiders.next().unwrap();
    let bulletin = Message::Bulletin { depth: 0, facts: vec![fleet.word(fact); 3] };
    for teller in outsiders.chain([group[0], group[1], group[0]]) {
        fleet.forge(teller, victim, &bulletin);
    }
    fleet.run_for(millis(100));
    assert!(fleet.is_untouched());
    fleet.forge(group[2], victim, &bulletin);
    fleet.run_for(millis(100));
    assert!(!fleet.stage_at(victim, 10).is_live());
}

#[test]
fn a_node_that_missed_a_burst_is_sent_only_the_facts_that_it_lacks() {
    let mut fleet = Fleet::found(200, 3);
    let members = fleet.numbers_of(fleet.roster().live());
    let (absent, leavers) = (members[1], Vec::from_iter(members.into_iter().step_by(10)));
    fleet.kill(absent);
    for leaver in &leavers {
        fleet.act(*leaver, |node, now| node.retire(now));
    }
    fleet.run_for(seconds(2));
    let sent = Rc::<RefCell<BTreeSet<_>>>::default();
    let log = sent.clone();
    fleet.filter = Some(Box::new(move |_, _, message| {
        if let Message::Facts(facts) = &message {
            log.borrow_mut().extend(facts.iter().copied());
        }
        Some(message)
    }));
    fleet.start(absent);
    fleet.run_until(seconds(10), Fleet::agrees);
    assert_eq!(
        *sent.borrow(),
        leavers.iter().map(|leaver| fleet.fact(*leaver).retired()).collect()
    );
}
