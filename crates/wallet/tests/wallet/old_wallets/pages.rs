//! Old archives that can be read whole.

use std::cell::Cell;
use std::rc::Rc;

use thistle_money::Amount;
use thistle_protocol::Request;
use thistle_wallet::{OldLine, Payment, WalletError};
use thistle_world::Verdict;

use super::earlier::{ALL, addresses, attached, bytes, granted};
use super::{ALICE, scene, spendings, takings};
use crate::restoring::watch_only;
use crate::town::{Holder, Town, named, request, settled, value};

#[test]
fn the_words_alone_find_all_that_the_pages_have() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
    alice.pay(&mut town, &rent);
    let first = [granted(&coins[0], "invoice:a"), attached("invoice:a", 1), addresses(2)];
    alice.page(&mut town, 0, &first, ALL);
    alice.page(&mut town, 1, &[granted(&coins[0], "invoice:a"), attached("invoice:a", 2)], ALL);
    alice.page(&mut town, 2, &[granted(&coins[1], ""), rent.letter(), rent.sent()], ALL);
    let given = alice.keys.view().receiver(2).address(town.world.network().id());
    town.send(&bob, Payment::to(given, Amount(5))).unwrap();

    for copy in [town.restore(ALICE), town.restore(ALICE), watch_only(&mut town, ALICE)] {
        town.sync(&copy);
        assert_eq!(copy.balance(), settled(975));
        assert_eq!(
            (spendings(&copy), value(&copy, "invoice:a")),
            (vec![(30, Some("rent".into()))], Some(1))
        );
        let paid = OldLine::Payment { key: coins[0].input.key, amount: Amount(600) };
        assert_eq!(copy.wallet.old_lines("invoice:a"), Ok(Some(vec![paid, OldLine::Terms])));
    }
    assert_eq!(takings(&mut town, &bob), ["rent"], "its letter was not posted");
    let copy = town.restore(ALICE);
    assert!(town.send(&copy, named("rent", &bob, 30)).unwrap().repeated);
    let fresh = town.ask(&copy, async |wallet| wallet.fresh_address().await).unwrap();
    assert_eq!(copy.wallet.address_at(3), Ok(Some(fresh)));
    town.drain(&copy, 975);
}

#[test]
fn a_close_leaves_all_that_the_pages_have_on_its_day() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 30);
    alice.pay(&mut town, &rent);
    alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], ""), rent.sent()], ALL);
    let upgraded = crate::junk::open_on(&mut town, ALICE, 400, alice.store(2, 0, &coins, &[]));
    town.sync(&upgraded);
    let history = upgraded.history();
    let filed = crate::closing::up_to(&mut town, &upgraded, 399).unwrap();
    assert_eq!((filed.len(), upgraded.history()), (3, history));
    for copy in [town.restore(ALICE), watch_only(&mut town, ALICE)] {
        town.sync(&copy);
        assert_eq!(crate::closing::up_to(&mut town, &copy, 399).as_ref(), Ok(&filed));
    }
}

#[test]
fn a_page_beyond_places_that_reopened_empty_is_found_by_either_flag() {
    for flag in 0..2 {
        let (mut town, alice, coins, _) = scene(1, 7);
        alice.page(&mut town, 0, &[granted(&coins[0], "")], ALL);
        alice.prepare(&mut town, alice.flags()[flag].clone(), 8);
        alice.page(&mut town, 8, &[granted(&coins[1], "")], ALL);
        assert_eq!(town.restore(ALICE).balance(), settled(1000));
    }
}

#[test]
fn a_note_that_was_parked_on_a_page_is_collected_once_it_is_paid() {
    let (mut town, alice, coins, _) = scene(1, 7);
    let own =
        alice.intent(&coins[..1], "own", alice.keys.view().address(town.world.network().id()), 30);
    alice.page(&mut town, 0, &[bytes(&(8_u8, 0_u32, own.note(), 1_u64))], ALL);
    let copy = town.seed_only(ALICE);
    assert_eq!(town.sync(&copy).waiting_notes, 1);
    alice.sign(&mut town, &own, 0);
    town.sync(&copy);
    assert_eq!(copy.balance(), settled(30));
}

/// Beside one question for each coin.
fn requests_of_a_sync(town: &mut Town, copy: &Holder) -> u32 {
    let (count, id) = (Rc::new(Cell::new(0)), copy.id);
    let counted = Rc::clone(&count);
    town.world.filter(move |it| {
        let counts = it.from == id && !matches!(request(it), None | Some(Request::Locate(_)));
        counted.update(|count| count + u32::from(counts));
        Verdict::Pass
    });
    town.sync(copy);
    count.get() - 7 * copy.wallet.coins().unwrap().len() as u32
}

#[test]
fn an_idle_sync_of_an_imported_wallet_costs_what_a_new_ones_does() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    for place in 0..80 {
        alice.page(&mut town, place, &[granted(&coins[place as usize / 79], "")], ALL);
    }
    let restored = town.restore(ALICE);
    assert_eq!(restored.balance(), settled(1000));
    let [old, new] = [&restored, &bob].map(|copy| town.run_again(copy));
    assert_eq!(requests_of_a_sync(&mut town, &old), requests_of_a_sync(&mut town, &new));
}

#[test]
fn a_watcher_follows_an_old_wallet_before_any_copy_with_the_seed_has_run() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    alice.page(
        &mut town,
        0,
        &[granted(&coins[0], ""), granted(&coins[1], ""), attached("a", 1)],
        ALL,
    );
    alice.pay(&mut town, &alice.intent(&coins[..1], "rent", bob.wallet.address(), 30));
    let watcher = watch_only(&mut town, ALICE);
    town.sync(&watcher);
    assert_eq!((watcher.balance(), value(&watcher, "a")), (settled(970), Some(1)));
    assert_eq!(
        town.ask(&watcher, async |it| it
            .look_at_id("rent")
            .await
            .map(thistle_wallet::Look::may_have_paid)),
        Ok(true)
    );

    let copy = town.restore(ALICE);
    town.send(&copy, named("tea", &bob, 700)).unwrap();
    town.sync(&copy);
    town.sync(&watcher);
    assert_eq!((watcher.balance(), spendings(&watcher)), (settled(270), spendings(&copy)));
}

#[test]
fn a_watcher_shows_no_value_of_a_page_that_the_log_may_not_get() {
    let (mut town, alice, coins, _) = scene(1, 7);
    // Or the four would soon copy the page to the others.
    town.world.filter(|it| match it.message {
        thistle_protocol::Message::Replication(_) => thistle_world::Verdict::Drop,
        _ => thistle_world::Verdict::Pass,
    });
    alice.page(&mut town, 0, &[granted(&coins[0], ""), attached("a", 1)], 4);
    let watcher = watch_only(&mut town, ALICE);
    let read = |town: &mut Town| town.ask(&watcher, async |it| it.read_archive().await);
    assert_eq!((read(&mut town), value(&watcher, "a")), (Err(WalletError::UnreadPages), None));
    assert_eq!(watcher.balance().spendable, Amount(600));
    town.restore(ALICE);
    assert_eq!((read(&mut town), value(&watcher, "a")), (Ok(()), Some(1)));
}
