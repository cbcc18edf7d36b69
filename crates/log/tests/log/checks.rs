//! Entries that are proposed only while their owner's check agrees.

use std::cell::Cell;
use std::rc::Rc;

use thistle_client::Task;
use thistle_log::{Error, Outcome, Verdict};
use thistle_world::{Plan, World};

use crate::stage::{Copy, entry, lose, millis, set_round_trip, world};

/// A copy that holds the turn.
fn scene() -> (World, Copy) {
    let mut world = world(Plan::default());
    set_round_trip(&mut world, millis(80));
    let copy = Copy::new(&mut world);
    copy.append(&mut world, entry(0, 8));
    (world, copy)
}

fn append_if(
    world: &World,
    copy: &Copy,
    entry: Vec<u8>,
    check: impl Fn() -> Verdict + 'static,
) -> Task<Result<Outcome, Error>> {
    let log = copy.log.clone();
    world.spawn(copy.id, async move {
        let appending = log.append(entry)?;
        appending.only_if(check);
        appending.outcome().await
    })
}

#[test]
fn a_check_is_asked_again_in_a_later_turn_and_has_seen_all_that_came_between() {
    let (mut world, copy) = scene();
    let (other, disk) = (Copy::new(&mut world), Rc::clone(&copy.disk));
    let check = move || match disk.borrow().entries.contains(&entry(2, 8)) {
        true => Verdict::Withdraw,
        false => Verdict::Go,
    };
    world.isolate(copy.id);
    let appending = append_if(&world, &copy, entry(1, 8), check);
    other.append(&mut world, entry(2, 8));
    world.reconnect(copy.id);
    assert_eq!(world.finish(appending), Ok(Outcome::Withdrawn), "an old verdict stands");
    copy.append(&mut world, entry(3, 8));
    assert_eq!(copy.entries(), [0, 2, 3].map(|it| entry(it, 8)));
}

#[test]
fn an_entry_that_has_waited_for_its_page_is_checked_again() {
    let (mut world, copy) = scene();
    let (cut, verdict) =
        (lose(&mut world, |it| it.home.is_none()), Rc::new(Cell::new(Verdict::Go)));
    let own = Rc::clone(&verdict);
    // Together they are more than a head holds.
    let first = append_if(&world, &copy, entry(1, 4000), || Verdict::Go);
    let second = append_if(&world, &copy, entry(2, 4000), move || own.get());
    world.run_for(millis(3000));
    verdict.set(Verdict::Withdraw);
    world.lift(cut);
    assert_eq!(world.finish(second), Ok(Outcome::Withdrawn), "an old verdict stands");
    assert_eq!(world.finish(first), Ok(Outcome::Decided));
    assert_eq!(copy.entries(), [entry(0, 8), entry(1, 4000)]);
}

#[test]
fn an_entry_that_waits_for_an_earlier_one_keeps_its_place() {
    let (mut world, copy) = scene();
    let (disk, waited) = (Rc::clone(&copy.disk), Rc::new(Cell::new(false)));
    let own = Rc::clone(&waited);
    let check = move || {
        own.set(disk.borrow().entries.len() == 2);
        if own.get() { Verdict::Go } else { Verdict::Wait }
    };
    let _first = append_if(&world, &copy, entry(1, 8), || Verdict::Go);
    let _second = append_if(&world, &copy, entry(2, 8), check);
    copy.append(&mut world, entry(3, 8));
    assert!(waited.get(), "it does not wait");
    assert_eq!(copy.entries(), [0, 1, 2, 3].map(|it| entry(it, 8)));
}
