//! Requests and replies of many datagrams, on paths that are narrow or lose some.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Accepted, Client, Peeked};
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;

use crate::stage::{Narrow, Stage, secret, warm};

const SLOTS: usize = 64;
const VALUE_BYTES: usize = MAX_SLOT_VALUE_BYTES / 2;

async fn store_all(client: Client) {
    let store = async |slot| {
        client.accept(&secret("slot", slot), client.author_ballot(), &[1; VALUE_BYTES]).await
    };
    let outcomes = join_all((0..SLOTS).map(store)).await;
    assert!(outcomes.iter().all(|it| *it == Ok(Accepted::Decided)), "some were given up");
}

/// As a wallet reads many pages: a few, and then all the rest, with two short tries each.
async fn peek_all(client: Client) {
    for (slots, patience_s) in [(0..4, 15), (4..SLOTS, 2)] {
        let client = client.with_patience(Duration::from_secs(patience_s));
        let peek = async |slot| match client.peek(secret("slot", slot).public()).await {
            Err(_) => client.peek(secret("slot", slot).public()).await,
            peeked => peeked,
        };
        let peeks = join_all(slots.map(peek)).await;
        assert!(
            peeks.iter().all(|it| matches!(it, Ok(Peeked::Value { .. }))),
            "some were given up"
        );
    }
}

/// `work` may take half as long again as the link needs to carry each value once for each member.
fn keeps_pace(stage: &mut Stage, mbit_per_s: u32, work: impl AsyncFnOnce(Client) + 'static) {
    let byte_time = Duration::from_micros(8) / mbit_per_s;
    stage.narrow = Some(Narrow::new(byte_time));
    let (needed, ((), took)) = (byte_time * (SLOTS * VALUE_BYTES * 7) as u32, stage.timed(work));
    println!("{took:?} for {needed:?}, {:?}", stage.host.stats());
    assert!(took < needed * 3 / 2, "{took:?} for {needed:?}");
}

#[test]
fn large_replies_do_not_flood_the_downlink() {
    for mbit_per_s in [30, 8] {
        let (mut stage, ..) = warm();
        stage.run(store_all);
        keeps_pace(&mut stage, mbit_per_s, peek_all);
    }
}

#[test]
fn large_requests_do_not_flood_the_uplink() {
    for mbit_per_s in [30, 8] {
        keeps_pace(&mut warm().0, mbit_per_s, store_all);
    }
}

#[test]
fn large_replies_that_all_need_resends_do_not_stretch_the_timeouts() {
    let (mut stage, ..) = warm();
    stage.run(store_all);
    for member in stage.members.values_mut() {
        let mut sends = BTreeMap::new();
        member.lie(move |request, honest| {
            let count = sends.entry(request.address()).or_insert(0);
            *count += 1;
            if *count < 3 { Vec::new() } else { honest }
        });
    }
    let one_by_one = async |client: Client| {
        for slot in 0..SLOTS {
            let peek = client.with_patience(Duration::from_secs(2));
            assert!(peek.peek(secret("slot", slot).public()).await.is_ok(), "some were given up");
        }
    };
    stage.run(one_by_one);
}
