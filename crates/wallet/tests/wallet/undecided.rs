//! The log's last entries, which a watch-only copy cannot always tell to be decided.

use std::time::Duration;

use thistle_protocol::Request;
use thistle_wallet::WalletError;
use thistle_world::Verdict;

use crate::freshness::drop_requests;
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, ROUND_TRIP, Town, plain, request, settled, value};

/// Has the copy win the nodes' promise, and die before any head of its own arrives.
pub fn leave_a_promise(town: &mut Town, copy: &Holder) {
    drop_requests(town, copy, |it| matches!(it, Request::Accept { .. }));
    copy.wallet.attach("never".into(), vec![0]).unwrap();
    town.world.run_for(ROUND_TRIP * 40);
    town.crash(copy);
}

#[test]
fn a_watcher_takes_no_value_from_a_head_that_loses() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (loser, winner, watcher) = (town.create(1), town.restore(1), watch_only(&mut town, 1));
    let nodes = town.world.nodes();
    let (lone, slow, from, to) = (nodes[0], nodes[5..].to_vec(), loser.id, watcher.id);
    // Only the loser and the watcher reach one node, and the loser's head reaches no other.
    let split = town.world.filter(move |it| {
        let is_accept = matches!(request(it), Some(Request::Accept { .. }));
        match (it.from, it.to) {
            ends if ends.0 == from && is_accept && ends.1 != lone => Verdict::Drop,
            ends if ends.0 == lone && ends.1 != from && ends.1 != to => Verdict::Drop,
            ends if ends.1 == to && slow.contains(&ends.0) => Verdict::Delay(ROUND_TRIP),
            _ => Verdict::Pass,
        }
    });
    loser.wallet.attach("name".into(), vec![1]).unwrap();
    town.world.run_for(Duration::from_secs(2));
    town.crash(&loser);
    assert_eq!(town.read_archive(&watcher), Err(WalletError::Undecided));
    assert_eq!(value(&watcher, "name"), None, "a value that the log never took");
    town.attach(&winner, "name", 2);
    town.world.lift(split);
    assert_eq!((town.read_archive(&watcher), value(&watcher, "name")), (Ok(()), Some(2)));
}

#[test]
fn a_promise_above_a_decided_head_keeps_no_watcher_behind() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (first, shop) = (town.create(1), town.create(2));
    let stale = town.open(1, first.disk.snapshot());
    town.attach(&first, "name", 1);
    leave_a_promise(&mut town, &stale);

    let mut watcher = watch_only(&mut town, 1);
    for units in [1000, 990] {
        town.sync(&watcher);
        watcher.wallet.flush().unwrap();
        watcher = watch_only_on(&mut town, 1, watcher.disk.snapshot());
        let look = town.ask(&watcher, async |it| it.checked_balance(Duration::from_secs(10)).await);
        assert_eq!(look, settled(units), "straight after a sync");
        town.send(&first, plain(&shop, 10)).unwrap();
        town.sync(&first);
    }
    assert_eq!((town.read_archive(&watcher), value(&watcher, "name")), (Ok(()), Some(1)));
}

#[test]
fn two_quick_members_that_lack_a_head_do_not_make_a_watcher_doubt_it() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (writer, watcher) = (town.create(1), watch_only(&mut town, 1));
    let (behind, to) = (town.world.nodes()[..2].to_vec(), watcher.id);
    town.world.filter(move |it| match behind.contains(&it.to) {
        true if it.from != to => Verdict::Drop,
        false if it.from == to => Verdict::Delay(ROUND_TRIP),
        _ => Verdict::Pass,
    });
    town.attach(&writer, "name", 1);
    assert_eq!((town.read_archive(&watcher), value(&watcher, "name")), (Ok(()), Some(1)));
}

#[test]
fn a_sync_with_the_seed_lifts_a_promise_that_hides_the_last_entry_from_a_watcher() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (first, stale) = (town.create(1), town.create(1));
    town.attach(&first, "name", 1);
    // It dies before it can say that the entry is decided.
    let [first, stale] = [&first, &stale].map(|copy| town.run_again(copy));
    leave_a_promise(&mut town, &stale);
    let watcher = watch_only(&mut town, 1);
    assert!(town.read_archive(&watcher).is_err(), "no promise hides the entry");
    town.sync(&first);
    assert_eq!(town.read_archive(&watcher), Ok(()), "the entry stays hidden");
    assert_eq!(value(&watcher, "name"), Some(1));
}
