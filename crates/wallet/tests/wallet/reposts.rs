//! A watch-only wallet keeps a payment that it has shown from being lost with its disk.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::NoteId;
use thistle_money::{Note, WalletKeys};
use thistle_protocol::Request;
use thistle_world::Verdict;

use crate::hostile::{loosen, post, write};
use crate::restoring::{inbox, watch_only, watch_only_on};
use crate::town::{Holder, Town, plain, request, seed, settled};

const HOUR: Duration = Duration::from_secs(3600);

/// A payment of 100 that is final, and that only an online watch-only copy has credited. The copy that
/// settled it is gone.
fn shown_only_to_a_watcher(town: &mut Town) -> (Holder, Note) {
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(town, &payer, 100);
    let (spend, note) = loose.promise(town, &shop, 0);
    post(town, &shop, vec![note.clone()]);
    assert!(write(town, spend));
    town.go_online(&shop);
    assert!(town.world.run_until(HOUR, |_| shop.history().len() == 1));
    town.crash(&shop);
    let watcher = watch_only(town, 2);
    town.go_online(&watcher);
    town.wait_for(&watcher, 100);
    assert_eq!(watcher.wallet.unlogged_payments(), Ok(1));
    (watcher, note)
}

fn count_posts(town: &mut Town, from: &Holder) -> Rc<Cell<u32>> {
    let (count, id) = (Rc::new(Cell::new(0)), from.id);
    let counter = Rc::clone(&count);
    town.world.filter(move |envelope| {
        let is_post =
            envelope.from == id && matches!(request(envelope), Some(Request::Post { .. }));
        counter.update(|count| count + u32::from(is_post));
        Verdict::Pass
    });
    count
}

#[test]
fn a_note_that_its_inbox_has_lost_is_posted_again_once_so_that_the_seed_finds_the_money() {
    for is_restarted in [false, true] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (mut watcher, note) = shown_only_to_a_watcher(&mut town);
        // The inbox then answers a post of the same bytes as if it had taken it.
        let (keys, network) = (WalletKeys::from_seed(&seed(2).0), town.world.network().id());
        let (secret, keeper) =
            (keys.view().inbox_secret(network), keys.clearing_secret(0, network));
        let (client, id) = (town.world.client(watcher.id), NoteId::of(&note));
        let clear = async move { client.clear_as(Some(&keeper), &secret, &[id]).await };
        town.world.block_on(watcher.id, clear).unwrap();
        assert_eq!(inbox(&mut town, &watcher), []);
        if is_restarted {
            town.crash(&watcher);
            watcher = watch_only_on(&mut town, 2, watcher.disk.clone());
            town.go_online(&watcher);
        }
        town.world.run_for(Duration::from_secs(if is_restarted { 5 } else { 65 }));
        let posted = inbox(&mut town, &watcher);
        assert!(posted.len() == 1 && posted[0] != note, "{posted:?}");
        town.world.run_for(HOUR);
        assert_eq!(inbox(&mut town, &watcher), posted);
        assert_eq!((watcher.balance(), watcher.history().len()), (settled(100), 1));

        town.crash(&watcher);
        let restored = town.restore(2);
        assert_eq!(restored.received(), ["cheat"]);
        town.drain(&restored, 100);
    }
}

#[test]
fn a_note_that_its_inbox_has_or_that_was_cleared_for_the_log_is_not_posted() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (watcher, _) = shown_only_to_a_watcher(&mut town);
    let posts = count_posts(&mut town, &watcher);
    town.world.run_for(Duration::from_secs(170));
    let restored = town.restore(2);
    assert_eq!(inbox(&mut town, &restored), []);
    town.world.run_for(HOUR);
    assert_eq!((posts.get(), watcher.wallet.unlogged_payments()), (0, Ok(0)));
}

#[test]
fn a_busy_watcher_asks_after_a_note_only_once_the_log_has_had_time_to_get_it() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, watcher) = (town.create(1), watch_only(&mut town, 2));
    town.serve(&watcher);
    town.world.client(watcher.id).set_host_busy(true);
    let (takes, id) = (Rc::new(Cell::new(0)), watcher.id);
    let counted = Rc::clone(&takes);
    town.world.filter(move |it| {
        let is_take = it.from == id && matches!(request(it), Some(Request::Take { .. }));
        counted.update(|count| count + u32::from(is_take));
        Verdict::Pass
    });
    town.send(&payer, plain(&watcher, 100)).unwrap();
    town.wait_for(&watcher, 100);
    town.world.run_for(Duration::from_secs(4));
    assert_eq!(takes.get(), 0);
    town.world.run_for(Duration::from_secs(2));
    assert!(takes.get() > 0, "nobody sees that an inbox has the note");
}
