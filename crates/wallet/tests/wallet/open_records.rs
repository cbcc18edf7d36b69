//! A view key needs no last word from the copy that wrote to the log.

use std::time::Duration;

use thistle_money::Amount;
use thistle_wallet::Payment;

use crate::completeness::look;
use crate::copies::kill_after;
use crate::ending_notes::fresh_address;
use crate::restoring::watch_only;
use crate::town::{ROUND_TRIP, Town, named, seeds, settled, silence};
use crate::undecided::leave_a_promise;

/// One command gives out an address and is killed at once. The next is killed at each of its messages.
#[test]
fn a_view_key_sees_every_payment_wherever_a_writer_is_killed() {
    const MAX_MESSAGES: u32 = 200;
    for seed in seeds("THISTLE_KILLED_WRITER_SEEDS", 0..3) {
        let grants = Vec::from_iter((0..=MAX_MESSAGES).map(|name| (name, 10_000)));
        let mut town = Town::new(seed, 7, &grants);
        let bank = town.create(0);
        let has_ended = (0..MAX_MESSAGES).any(|messages| {
            let owner = town.create(messages + 1);
            let address = fresh_address(&mut town, &owner);
            let owner = town.run_again(&owner);
            let (wallet, payment) = (owner.wallet.clone(), named("a", &bank, 1));
            let command = async move {
                match seed % 3 {
                    0 => wallet.send(payment).await.is_ok(),
                    1 => wallet.cancel("a".into()).await.is_ok(),
                    _ => wallet.fresh_address().await.is_ok(),
                }
            };
            let was_cut =
                kill_after(&mut town, &owner, messages, |it| it.world.spawn(owner.id, command));
            town.send(&bank, Payment::to(address, Amount(7))).unwrap();
            let watcher = watch_only(&mut town, owner.name);
            let synced = town.try_sync(&watcher).map(|report| report.unfinished);
            let seen = (synced, watcher.received().len(), look(&mut town, &watcher).complete);
            assert_eq!(seen, (Ok(0), 2, true), "it is blind: seed {seed}, {messages} messages");
            !was_cut
        });
        assert!(has_ended);
    }
}

#[test]
fn and_whichever_home_stalls_afterwards() {
    for home in 0..3 {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, owner) = (town.create(1), town.create(2));
        let address = fresh_address(&mut town, &owner);
        town.crash(&owner);
        town.send(&payer, Payment::to(address, Amount(7))).unwrap();
        let (watcher, home) = (watch_only(&mut town, 2), town.homes(2)[home]);
        silence(&mut town, &watcher, vec![home]);
        assert!(town.try_sync(&watcher).is_ok(), "it is blind");
        assert_eq!(watcher.balance(), settled(7));
    }
}

#[test]
fn a_server_watches_an_open_address_and_gives_it_to_nobody() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, owner) = (town.create(1), town.create(2));
    let address = fresh_address(&mut town, &owner);
    let owner = town.run_again(&owner);
    leave_a_promise(&mut town, &owner);
    let watcher = watch_only(&mut town, 2);
    town.go_online(&watcher);
    town.world.run_for(Duration::from_secs(5));
    assert_eq!(watcher.wallet.address_at(1), Ok(None));
    town.send(&payer, Payment::to(address, Amount(7))).unwrap();
    town.world.run_for(Duration::from_secs(1));
    assert_eq!(watcher.balance(), settled(7), "it is blind");
}

#[test]
fn an_open_cancel_leaves_no_invoice_in_doubt() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let owner = town.create(1);
    assert_eq!(town.ask(&owner, async |it| it.cancel("a".into()).await), Ok(false));
    let owner = town.run_again(&owner);
    leave_a_promise(&mut town, &owner);
    let watcher = watch_only(&mut town, 1);
    assert_eq!(town.read_archive(&watcher), Ok(()), "it is blind");
}

/// No head counts a last intent, and a reader that lacks a home cannot hear all its votes.
#[test]
fn and_what_its_wallet_has_paid_last_in_turn_or_at_once() {
    for (home, is_at_once) in (0..3).flat_map(|home| [(home, false), (home, true)]) {
        let mut town = Town::new(1, 7, &[(1, 1000); 2]);
        let (mut payer, payee) = (town.create(1), town.create(2));
        let (follower, home) = (watch_only(&mut town, 1), town.homes(1)[home]);
        silence(&mut town, &follower, vec![home]);
        let mut spent = 0;
        for count in [1, 3, 6] {
            let mut sends = Vec::new();
            for _ in 0..count {
                spent += 1;
                sends.push(town.start(&payer, named(&spent.to_string(), &payee, 1)));
                town.world.run_for(if is_at_once { ROUND_TRIP / 4 } else { ROUND_TRIP * 20 });
            }
            sends.into_iter().for_each(|it| drop(town.world.finish(it).unwrap()));
            payer = town.run_again(&payer);
            let newcomer = watch_only(&mut town, 1);
            silence(&mut town, &newcomer, vec![home]);
            for watcher in [&follower, &newcomer] {
                assert_eq!(town.try_sync(watcher).map(|it| it.unfinished), Ok(0), "it is blind");
                assert_eq!(look(&mut town, watcher), settled(2000 - spent));
                assert_eq!(watcher.history().len(), payer.history().len());
            }
        }
    }
}
