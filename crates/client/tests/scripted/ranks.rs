//! What somebody waits for goes before upkeep, which still gets done.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Client, Rank, yield_now};
use thistle_protocol::{Machine, Time};

use crate::load::key;
use crate::stage::{Stage, warm};

const SECOND: Duration = Duration::from_secs(1);

/// Starts so many tasks that count once they have leisure.
fn await_leisure(client: &Client, count: usize) -> Rc<Cell<usize>> {
    let begun = Rc::new(Cell::new(0));
    for _ in 0..count {
        let (own, begun) = (client.clone(), Rc::clone(&begun));
        client.spawn(async move {
            own.await_leisure().await;
            begun.update(|count| count + 1);
        });
    }
    begun
}

#[test]
fn awaited_tasks_pass_upkeep_on_the_thread_and_neither_starves() {
    let mut stage = Stage::new(7);
    let (client, steps) = (stage.client(), Rc::new([Cell::new(0), Cell::new(0)]));
    for rank in [Rank::Upkeep; 500].into_iter().chain([Rank::Awaited; 500]) {
        let (own, steps) = (client.clone(), Rc::clone(&steps));
        let work = async move {
            loop {
                yield_now().await;
                steps[own.rank() as usize].update(|count| count + 1);
            }
        };
        client.spawn(client.ranked(move || rank, work));
    }
    (0..100).for_each(|_| stage.host.advance(stage.now));
    let [awaited, upkeep] = [0, 1].map(|rank| steps[rank].get());
    assert!(awaited > 6 * upkeep && upkeep > 2000, "{awaited} and {upkeep}");
}

#[test]
fn an_awaited_request_passes_the_upkeep_that_waits_for_its_group() {
    let (mut stage, ..) = warm();
    stage.members.values_mut().for_each(|member| member.service = Duration::from_millis(2));
    let client = stage.client();
    let upkeep = Vec::from_iter((0..5000).map(|number| {
        let own = client.clone();
        client.spawn(client.as_upkeep(async move { own.read(key(number)).await }))
    }));
    stage.pass(SECOND);
    let (read, took) = stage.timed(async |client| client.read(key(5000)).await);
    assert!(read.is_ok() && took < SECOND / 2, "{took:?}");
    stage.pass(11 * SECOND);
    assert!(upkeep.into_iter().all(|mut it| it.try_take().is_some_and(|read| read.is_ok())));
}

#[test]
fn upkeep_trickles_while_there_is_a_backlog_and_drains_once_it_has_ended() {
    let mut stage = Stage::new(7);
    assert_eq!(stage.timed(async |client| client.await_leisure().await).1, Duration::ZERO);
    let backlog = stage.client().backlog();
    stage.pass(SECOND);
    let begun = await_leisure(&stage.client(), 3000);
    stage.pass(10 * SECOND);
    assert!((35..=40).contains(&begun.get()), "{}", begun.get());
    drop(backlog);
    stage.pass(SECOND / 10);
    assert!(begun.get() < 200, "all began at once");
    stage.pass(3 * SECOND);
    assert_eq!(begun.get(), 3000);
}

#[test]
fn the_line_goes_by_age_and_leaves_no_leisure() {
    let mut stage = Stage::new(7);
    let (client, order) = (stage.client(), Rc::new(RefCell::new(Vec::new())));
    for _ in 0..128 {
        let own = client.clone();
        client.spawn(async move { own.await_place().await.hold_for(pending::<()>()).await });
    }
    stage.pass(SECOND);
    for age in [5, 4, 3, 2, 7, 1, 6] {
        let (own, order) = (client.wanted_since(Time(age)), Rc::clone(&order));
        client.spawn(async move {
            if age < 6 {
                drop(own.await_place().await)
            } else {
                own.await_line().await
            }
            order.borrow_mut().push(age);
        });
    }
    stage.pass(SECOND);
    assert!(client.is_behind() && order.borrow().is_empty());
    stage.pass(2 * SECOND);
    assert_eq!(*order.borrow(), [1, 2, 3, 4, 5, 6, 7]);
    assert!(!client.is_behind());
}
