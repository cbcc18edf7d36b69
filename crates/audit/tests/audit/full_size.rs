//! What a network of 40,000 members costs, in requests and in round trips.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    slice::from_ref,
    time::Duration,
};

use thistle_audit::{AuditVerdict, Health, Round};
use thistle_money::{Lock, Spend};
use thistle_protocol::{Held, Record, Reply, Time, position_of};

use crate::script::{ROUND_TRIP, Script, saved};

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

/// Spends and settles of `count` payments, as they would come in 10 s at the full load.
fn payments(script: &Script, count: usize) -> Vec<Record> {
    let settle = |spend: &Spend| {
        let lock = Lock { key: spend.key, tx: spend.signed().unwrap().tx };
        Record { held: Held::Settle { key: lock.key, is_marked: true }, ..Record::of_settle(lock) }
    };
    let spends = script.coins[..count].iter().flat_map(|coin| script.sign(from_ref(coin), 2).0);
    spends.flat_map(|spend| [saved(&spend), settle(&spend)]).collect()
}

#[test]
fn a_round_of_the_full_load_takes_under_two_requests_for_each_member() {
    const PAYMENTS: usize = 60_000;
    let mut script = Script::of(NODES, PAYMENTS as u32);
    let (mut coming, roster) = (payments(&script, PAYMENTS), script.roster.clone());
    let (records, logs) = (Rc::clone(&script.records), Rc::clone(&script.logs));
    let asked = Rc::new(Cell::new(0));
    let counted = Rc::clone(&asked);
    script.lie = Box::new(move |_, _, reply| {
        counted.update(|count| count + 1);
        Some(reply)
    });
    let outcome = script.run(Duration::MAX, async move |walker| {
        let rounds = RefCell::new(Vec::new());
        let on_round = |round: &Round| {
            rounds.borrow_mut().push((round.clone(), asked.take()));
            for record in coming.drain(..) {
                for member in roster.group(position_of(&record.address())).members() {
                    logs.borrow_mut().entry(member.position).or_default().push(record.address());
                }
                records.borrow_mut().insert(record.address(), record);
            }
        };
        (walker.follow(on_round, || rounds.borrow().len() == 2).await.unwrap(), rounds.take())
    });
    let (audit, rounds) = outcome.unwrap();
    println!("{rounds:?}");
    assert!(audit.is_sound() && audit.settles == PAYMENTS as u64, "{audit}");
    let [(first, _), (busy, requests), (idle, idle_requests)] = &rounds[..] else {
        panic!("there were not three rounds")
    };
    assert_eq!(
        (busy.verdict, busy.this_run.transactions_checked),
        (AuditVerdict::Sound, PAYMENTS as u64)
    );
    assert_eq!((busy.zones_listed, idle.this_run.single_reads, *idle_requests), (0, 0, NODES));
    assert!(*requests < 2 * NODES && first.took_ms < 15_000 && busy.took_ms < 5000);
}
