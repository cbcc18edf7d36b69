//! Operations that a busy host hands on. Here a deputy is a client of the same host with routes of its own.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use thistle_client::{Client, Task};
use thistle_crypto::Hash;
use thistle_money::Address;

use crate::stage::{Stage, warm};

const LOW: Address = Address(Hash([0; 32]));
const HIGH: Address = Address(Hash([255; 32]));

/// Makes the host busy, and gives the tasks of the deputies that it hires.
fn staff(stage: &Stage) -> Rc<RefCell<Vec<Task<()>>>> {
    let (hired, client) = (Rc::<RefCell<Vec<_>>>::default(), stage.client());
    let tasks = Rc::clone(&hired);
    client.set_host_busy(true);
    stage.host.set_deputies(2, move |duty| {
        tasks.borrow_mut().push(client.spawn(duty.serve(client.cold())));
    });
    hired
}

#[test]
fn only_a_busy_host_hires_and_then_one_deputy_for_each_stretch_of_addresses() {
    let mut stage = Stage::new(7);
    let (hired, client) = (staff(&stage), stage.client());
    let mut ask = |client: Client, address| {
        let ask = async move |client: Client| client.locate(address).await.is_ok();
        assert!(stage.finish(async move { client.delegate(address, ask).await }).0);
        hired.borrow().len()
    };
    assert_eq!(ask(client.cold(), LOW), 0, "a cold client has borrowed routes");
    assert_eq!([LOW, LOW, HIGH, HIGH].map(|it| ask(client.clone(), it)), [1, 1, 2, 2]);
    assert!(client.known_group(LOW).is_none(), "the host has done the work");
    client.set_host_busy(false);
    ask(client.clone(), LOW);
    assert!(client.known_group(LOW).is_some(), "a deputy has done the work");
}

#[test]
fn a_deputy_begins_with_its_hosts_routes() {
    let (mut stage, spend, _) = warm();
    let (_hired, lookups) = (staff(&stage), stage.host.stats().lookups);
    let address = spend.address();
    let write = async move |client: Client| client.write(&spend).await.is_ok();
    assert!(stage.run(async move |client| client.delegate(address, write).await));
    assert_eq!(stage.host.stats().lookups, lookups);
}

#[test]
fn an_operation_that_is_dropped_ends_at_the_deputy() {
    let mut stage = Stage::new(7);
    let (hired, held) = (staff(&stage), Arc::new(()));
    let own = Arc::clone(&held);
    let hold = async move |client: Client| {
        client.sleep(Duration::MAX).await;
        drop(own);
    };
    stage.run(async |it| it.timeout(Duration::from_secs(1), it.delegate(LOW, hold)).await);
    stage.pass(Duration::from_secs(1));
    assert_eq!((hired.borrow().len(), Arc::strong_count(&held)), (1, 1));
}

#[test]
fn the_host_does_the_work_of_a_deputy_that_fails_and_hires_no_other_for_a_while() {
    let mut stage = Stage::new(7);
    let hires = Rc::new(RefCell::new(0));
    let counted = Rc::clone(&hires);
    stage.client().set_host_busy(true);
    stage.host.set_deputies(1, move |_| *counted.borrow_mut() += 1);
    for (pause_s, expected) in [(0, 1), (1, 1), (10, 2)] {
        stage.pass(Duration::from_secs(pause_s));
        assert_eq!(stage.run(async |client| client.delegate(LOW, async |_| 7).await), 7);
        assert_eq!(*hires.borrow(), expected);
    }
}
