//! How a wallet's log comes to take desks.

use std::time::Duration;

use thistle_wallet::WalletError;

use super::*;
use crate::copies::kill_after;
use crate::restoring::watch_only;
use crate::town::{OLD, settled};

pub fn admit(town: &mut Town, copy: &Holder) {
    town.ask(copy, async |wallet| wallet.admit_desks().await).unwrap();
}

#[test]
fn a_used_log_takes_no_desk_until_its_owner_asks_and_then_keeps_its_past() {
    for name in [COLD, OLD + 1] {
        let mut town = Town::new(1, 7, &[(name, 1000)]);
        let (hot, shop) = (town.create(name), town.create(2));
        town.send(&hot, named("rent", &shop, 10)).unwrap();
        let early = open_desk(&mut town, name, MemoryStore::new());
        assert_eq!(town.try_sync(&early), Err(WalletError::Unmoved));
        town.send(&hot, named("gas", &shop, 20)).unwrap();
        let (other, watcher) = (town.restore(name), watch_only(&mut town, name));
        assert_eq!(other.wallet.takes_desks(), Ok(false));
        let refusal =
            town.ask(&other, async |wallet| wallet.submit(Vec::new(), &Default::default()).await);
        assert_eq!(refusal, Err(WalletError::Unmoved.into()));

        (0..2).for_each(|_| admit(&mut town, &hot));
        assert!(town.send(&other, named("rent", &shop, 10)).unwrap().repeated);
        town.send(&other, named("oil", &shop, 30)).unwrap();
        let (desk, hot) = (new_desk(&mut town, name), town.run_again(&hot));
        for copy in [&hot, &desk, &watcher] {
            town.sync(copy);
            assert_eq!((copy.balance(), count_sent(copy)), (settled(940), 3));
        }
        town.drain(&hot, 940);
    }
}

#[test]
fn a_log_that_is_empty_but_has_been_led_takes_no_desk_unasked() {
    let mut town = Town::new(1, 7, &[(2, 1)]);
    let hot = town.create(COLD);
    let desk = open_desk(&mut town, COLD, MemoryStore::new());
    assert_eq!(town.try_sync(&desk), Err(WalletError::Unmoved));
    town.sync(&hot);
    assert_eq!(hot.wallet.takes_desks(), Ok(false));
}

#[test]
fn a_first_desk_that_is_killed_anywhere_leaves_one_log() {
    let mut moved = Vec::new();
    for (messages, is_seed_next) in (0..130).step_by(3).flat_map(|it| [(it, false), (it, true)]) {
        let mut town = Town::new(messages.into(), 7, &[(COLD, 1000)]);
        let (first, shop) = (open_desk(&mut town, COLD, MemoryStore::new()), town.create(2));
        let wallet = first.wallet.clone();
        kill_after(&mut town, &first, messages, |town| {
            town.world.spawn(first.id, async move { wallet.sync().await })
        });
        if !is_seed_next {
            new_desk(&mut town, COLD);
        }
        let hot = town.create(COLD);
        town.send(&hot, named("rent", &shop, 10)).unwrap();
        let (desk, is_moved) =
            (open_desk(&mut town, COLD, MemoryStore::new()), hot.wallet.takes_desks());
        let expected =
            if is_moved == Ok(true) { Ok(settled(990)) } else { Err(WalletError::Unmoved) };
        assert_eq!(town.try_sync(&desk).map(|it| it.balance), expected, "{messages}");
        moved.push(is_moved.unwrap());
    }
    assert!(moved.contains(&true) && moved.contains(&false));
}

#[test]
fn a_move_that_is_killed_anywhere_is_repeated_and_readers_follow_it() {
    for messages in (0..110).step_by(3) {
        let mut town = Town::new(messages.into(), 7, &[(COLD, 1000)]);
        let (hot, shop) = (town.create(COLD), town.create(2));
        let wallet = hot.wallet.clone();
        kill_after(&mut town, &hot, messages, |town| {
            town.world.spawn(hot.id, async move { wallet.admit_desks().await })
        });
        let hot = town.seed_only(COLD);
        admit(&mut town, &hot);
        // Its promises hide the votes in the first homes.
        let late = town.seed_only(COLD);
        town.send(&late, named("rent", &shop, 10)).unwrap();
        for copy in [watch_only(&mut town, COLD), open_desk(&mut town, COLD, MemoryStore::new())] {
            assert_eq!(town.sync(&copy).balance, settled(990), "{messages}");
        }
    }
}

#[test]
fn payments_and_large_records_that_race_the_move_count_once() {
    for delay_ms in (0..600).step_by(40) {
        let mut town = Town::new(delay_ms, 7, &[(COLD, 1000), (COLD, 1000)]);
        let (busy, shop) = (town.create(COLD), town.create(2));
        town.serve(&busy);
        let other = town.restore(COLD);
        let mover = if delay_ms % 80 == 0 { &busy } else { &other };
        let wallet = mover.wallet.clone();
        let moving = town.world.spawn(mover.id, async move { wallet.admit_desks().await });
        town.world.run_for(Duration::from_millis(delay_ms / 4));
        let mut payments = Vec::new();
        for number in 0..6 {
            let mut payment = named(&number.to_string(), &shop, 1);
            payment.recipients = vec![payment.recipients[0].clone(); [1, 60][number % 2]];
            payments.push(town.start(&busy, payment));
            town.world.run_for(Duration::from_millis(30));
        }
        town.world.finish(moving).unwrap();
        payments.into_iter().for_each(|it| drop(town.world.finish(it).unwrap()));
        let desk = new_desk(&mut town, COLD);
        assert_eq!((count_sent(&desk), desk.balance()), (183, settled(2000 - 183)), "{delay_ms}");
        assert_eq!(takings(&mut town, &shop).len(), 183);
    }
}
