//! Pages that a watch-only copy cannot tell to be decided.

use std::time::Duration;

use thistle_protocol::Request;
use thistle_world::Verdict;

use crate::holes::lasting;
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, plain, request, settled};

fn value(copy: &Holder, name: &str) -> Option<u8> {
    copy.wallet.attachment(name).unwrap().map(|it| it.value[0])
}

#[test]
fn a_watcher_takes_no_value_or_booking_from_a_page_that_loses() {
    for is_booking in [false, true] {
        let mut town = Town::new(1, 7, &[(2, 1000)]);
        let (loser, winner, watcher) = (town.create(1), town.restore(1), watch_only(&mut town, 1));
        let nodes = town.world.group(lasting(&town, 1, (1u8, 0u64)));
        let (lone, slow, from, to) = (nodes[0], nodes[5..].to_vec(), loser.id, watcher.id);
        // Only the loser and the watcher reach one node, and the loser's page reaches no other.
        let split = town.world.filter(move |it| {
            let is_accept = matches!(request(it), Some(Request::Accept { .. }));
            match (it.from, it.to) {
                ends if ends.0 == from && is_accept && ends.1 != lone => Verdict::Drop,
                ends if ends.0 == lone && ends.1 != from && ends.1 != to => Verdict::Drop,
                ends if ends.1 == to && slow.contains(&ends.0) => Verdict::Delay(ROUND_TRIP),
                _ => Verdict::Pass,
            }
        });
        let write = |town: &mut Town, copy: &Holder, value: u8| {
            let wallet = copy.wallet.clone();
            drop(town.world.spawn(copy.id, async move {
                if is_booking {
                    wallet.extend_register(wallet.register()?.1, vec![value]).await.map(drop)
                } else {
                    wallet.attach("name".into(), vec![value]).map(drop)
                }
            }));
            town.world.run_for(ROUND_TRIP * 6);
        };
        let shown = |copy: &Holder| {
            value(copy, "name").or(copy.wallet.register().unwrap().0.first().map(|it| it[0]))
        };
        write(&mut town, &loser, 1);
        town.crash(&loser);
        assert!(town.read_archive(&watcher).is_err(), "a value that the archive never took");
        assert_eq!(shown(&watcher), None, "a value that the archive never took");
        write(&mut town, &winner, 2);
        town.world.lift(split);
        assert_eq!((town.read_archive(&watcher), shown(&watcher)), (Ok(()), Some(2)));
    }
}

#[test]
fn a_promise_above_a_decided_page_keeps_no_watcher_behind() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (first, shop) = (town.create(1), town.create(2));
    let stale = town.open(1, first.disk.snapshot());
    town.attach(&first, "name", 1);
    let from = stale.id;
    town.world.filter(move |it| match request(it) {
        Some(Request::Accept { .. }) if it.from == from => Verdict::Drop,
        _ => Verdict::Pass,
    });
    stale.wallet.prepare_archive();
    town.world.run_for(ROUND_TRIP * 6);
    town.crash(&stale);

    let mut watcher = watch_only(&mut town, 1);
    for units in [1000, 990] {
        town.sync(&watcher);
        watcher.wallet.flush().unwrap();
        watcher = crate::restoring::watch_only_on(&mut town, 1, watcher.disk.snapshot());
        let wallet = watcher.wallet.clone();
        let look = async move { wallet.checked_balance(Duration::from_secs(10)).await };
        assert_eq!(town.world.block_on(watcher.id, look), settled(units), "straight after a sync");
        town.send(&first, plain(&shop, 10)).unwrap();
        town.sync(&first);
    }
    assert_eq!((town.read_archive(&watcher), value(&watcher, "name")), (Ok(()), Some(1)));
}

#[test]
fn two_quick_members_that_lack_a_page_do_not_make_a_watcher_doubt_it() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (writer, watcher) = (town.create(1), watch_only(&mut town, 1));
    let behind = town.world.group(lasting(&town, 1, (1u8, 0u64)))[..2].to_vec();
    let to = watcher.id;
    town.world.filter(move |it| match behind.contains(&it.to) {
        true if it.from != to => Verdict::Drop,
        false if it.from == to => Verdict::Delay(ROUND_TRIP),
        _ => Verdict::Pass,
    });
    town.attach(&writer, "name", 1);
    assert_eq!((town.read_archive(&watcher), value(&watcher, "name")), (Ok(()), Some(1)));
}

#[test]
fn a_sync_with_the_seed_lifts_a_promise_that_hides_the_last_page_from_a_watcher() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (first, stale) = (town.create(1), town.create(1));
    town.attach(&first, "name", 1);
    let from = stale.id;
    town.world.filter(move |it| match request(it) {
        Some(Request::Accept { .. }) if it.from == from => Verdict::Drop,
        _ => Verdict::Pass,
    });
    stale.wallet.prepare_archive();
    town.world.run_for(ROUND_TRIP * 20);
    town.crash(&stale);
    let watcher = watch_only(&mut town, 1);
    assert!(town.read_archive(&watcher).is_err(), "no promise hides the page");
    town.sync(&first);
    assert_eq!(town.read_archive(&watcher), Ok(()), "the page stays hidden");
    assert_eq!(value(&watcher, "name"), Some(1));
}
