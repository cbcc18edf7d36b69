//! No page of the archive is missed without notice, whichever cells stall and reopen.

use std::time::Duration;

use thistle_money::Address;
use thistle_wallet::WalletError;

use crate::completeness::{are_apart, inboxes, look};
use crate::holes::lasting;
use crate::restoring::watch_only;
use crate::town::{Holder, Town};
use crate::unread_pages::{page, silence, value};

pub fn flags(town: &Town, name: u32) -> [Address; 2] {
    let flag = |number: u32| lasting(town, name, (2u8, number));
    [flag(0), (1..).map(flag).find(|it| it.0.0[0] >> 7 != flag(0).0.0[0] >> 7).unwrap()]
}

fn attach(town: &mut Town, copy: &Holder, name: &'static str) {
    let wallet = copy.wallet.clone();
    town.world.block_on(copy.id, async move {
        wallet.attach(name.to_owned(), vec![1]).unwrap();
        wallet.await_archived(name).await.unwrap();
    });
}

/// Whether a reading finds the value, or says that it may lack something.
fn is_found_or_doubted(town: &mut Town, copy: &Holder, name: &str) -> bool {
    let wallet = copy.wallet.clone();
    let read = town.world.block_on(copy.id, async move { wallet.read_archive().await });
    read == Err(WalletError::UnreadPages) || value(copy, name).is_some()
}

/// A wallet whose first three places, and first flag, can stall one by one.
fn town_and_name() -> (Town, u32) {
    let town = Town::new(1, 200, &[]);
    let is_apart = |name: &u32| {
        let ([first, second], page) = (flags(&town, *name), |it| page(&town, *name, it));
        let others = [&inboxes(&town, *name, 0)[..], &[second, page(3), page(4)]].concat();
        are_apart(&town, &[page(0), page(1), page(2), first], &others)
    };
    let name = (2..).find(is_apart).unwrap();
    (town, name)
}

#[test]
fn a_stalled_place_may_hold_a_page_while_a_flag_is_stalled_too() {
    let (mut town, name) = town_and_name();
    let (writer, stale, [raised, other]) =
        (town.create(name), town.restore(name), flags(&town, name));
    let (lost, _) = town.make_hole(page(&town, name, 0));
    silence(&mut town, &writer, vec![other]);
    attach(&mut town, &writer, "name");
    town.crash(&writer);
    town.reopen(&lost);
    for hole in [raised, page(&town, name, 1), page(&town, name, 2)] {
        town.make_hole(hole);
    }
    let looker = town.open(name, stale.disk.snapshot());
    assert!(is_found_or_doubted(&mut town, &stale, "name"), "a page is missed");
    assert!(!look(&mut town, &looker).complete);
}

#[test]
fn a_server_passes_over_no_place_that_another_copy_may_have_written() {
    let (mut town, name) = town_and_name();
    let (server, stale) = (town.create(name), town.restore(name));
    let (lost, _) = town.make_hole(page(&town, name, 1));
    town.go_online(&server);
    attach(&mut town, &server, "first");
    town.world.pause(server.id);
    town.reopen(&lost);
    town.make_hole(page(&town, name, 0));
    attach(&mut town, &stale, "second");
    town.make_hole(page(&town, name, 2));
    town.world.resume(server.id);
    town.world.run_for(Duration::from_secs(60));
    assert!(is_found_or_doubted(&mut town, &server, "second"), "a page is missed");
}

#[test]
fn a_watch_only_copy_looks_again_at_a_place_that_reopened_empty() {
    let (mut town, name) = town_and_name();
    let (writer, stale, watcher) =
        (town.create(name), town.restore(name), watch_only(&mut town, name));
    let (lost, _) = town.make_hole(page(&town, name, 0));
    attach(&mut town, &writer, "first");
    town.crash(&writer);
    town.sync(&watcher);
    town.reopen(&lost);
    town.sync(&watcher);
    assert!(look(&mut town, &watcher).complete);
    attach(&mut town, &stale, "second");
    assert!(!look(&mut town, &watcher).complete, "a page is missed");
    assert!(is_found_or_doubted(&mut town, &watcher, "second"), "a page is missed");
}
