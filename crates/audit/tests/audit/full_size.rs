//! What a network of 40,000 members costs, in requests and in round trips.

use std::{cell::RefCell, rc::Rc, time::Duration};

use thistle_audit::{AuditVerdict, Health};
use thistle_protocol::{Reply, Time};

use crate::script::{ROUND_TRIP, Script};

const NODES: usize = 40_000;

fn health(script: &mut Script) -> (Health, u32) {
    let found = script.run_client(Duration::MAX, async |client, _| Health::of(&client).await);
    let trips = (script.now - Time(0)).div_duration_f64(ROUND_TRIP) as u32;
    println!("{} requests in {trips} round trips", script.requests);
    (found.unwrap(), trips)
}

#[test]
fn health_takes_two_requests_for_each_member_and_under_a_hundred_round_trips() {
    let mut script = Script::of(NODES, 1);
    let (found, trips) = health(&mut script);
    assert!(found.well && found.members == NODES && found.silent.is_empty(), "{found}");
    assert!(script.requests < 2 * NODES && trips < 100);
}

#[test]
fn health_names_every_silent_member_when_a_fifth_are_lost() {
    let mut script = Script::of(NODES, 1);
    let seeds = script.seeds();
    let is_lost = move |seat: &thistle_overlay::Seat| {
        seat.key.0[0].is_multiple_of(5) && !seeds.contains(&seat.peer())
    };
    let lost = script.roster.live().iter().filter(|seat| is_lost(seat)).count();
    script.lie = Box::new(move |seat, _, reply: Reply| (!is_lost(seat)).then_some(reply));
    let (found, trips) = health(&mut script);
    assert_eq!((found.well, found.members, found.silent.len()), (false, NODES, lost));
    assert!(trips < 400);
}

#[test]
fn a_round_of_following_takes_one_request_for_each_member() {
    let (mut script, rounds) = (Script::of(NODES, 1), Rc::new(RefCell::new(Vec::new())));
    let (seen, asked) = (Rc::clone(&rounds), Rc::new(RefCell::new(0)));
    let counted = Rc::clone(&asked);
    script.lie = Box::new(move |_, _, reply| {
        *counted.borrow_mut() += 1;
        Some(reply)
    });
    let audit = script.run(Duration::MAX, async move |walker| {
        let note =
            |round: &thistle_audit::Round| seen.borrow_mut().push((round.clone(), asked.take()));
        walker.follow(note, || !seen.borrow().is_empty()).await
    });
    assert!(audit.unwrap().unwrap().is_sound());
    let [first, (second, requests)] = &rounds.take()[..] else {
        panic!("there were not two rounds")
    };
    println!("{first:?}, and then {second:?} in {requests} requests");
    assert_eq!((second.verdict, second.zones_listed, *requests), (AuditVerdict::Sound, 0, NODES));
    assert!(first.0.took_ms < 30_000 && second.took_ms < 3000);
}
