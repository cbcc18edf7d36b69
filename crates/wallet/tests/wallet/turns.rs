//! Whoever wants the log gets it soon, however busy its other users are.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_protocol::Request;
use thistle_wallet::{Payment, WalletError};
use thistle_world::Verdict;

use crate::town::{Holder, ROUND_TRIP, Town, recipient, request};

impl Town {
    /// Returns how long it took until the log had the name, or 30 s.
    pub fn attach(&mut self, copy: &Holder, name: &str, value: u8) -> Duration {
        let start = self.world.now();
        copy.wallet.attach(name.into(), vec![value]).unwrap();
        let is_archived = || copy.wallet.attachment(name).unwrap().is_some();
        let _ = self.world.run_until(Duration::from_secs(30), |_| is_archived());
        self.world.now() - start
    }

    pub fn read_archive(&mut self, copy: &Holder) -> Result<(), WalletError> {
        let wallet = copy.wallet.clone();
        self.world.block_on(copy.id, async move { wallet.read_archive().await })
    }

    pub fn served(&mut self) -> Holder {
        let copy = self.restore(1);
        self.go_online(&copy);
        copy
    }

    /// Has the copy log one value after another for good, and keeps the longest that one took.
    pub fn keep_busy(&mut self, copy: &Holder) -> Rc<Cell<Duration>> {
        let (wallet, client, id) = (copy.wallet.clone(), self.world.client(copy.id), copy.id);
        let longest = Rc::<Cell<Duration>>::default();
        let kept = Rc::clone(&longest);
        drop(self.world.spawn(id, async move {
            for number in 0u32.. {
                let (name, start) = (format!("{id:?} {number}"), client.now());
                wallet.attach(name.clone(), vec![0]).unwrap();
                wallet.await_archived(&name).await.unwrap();
                kept.set(kept.get().max(client.now() - start));
            }
        }));
        self.world.run_for(Duration::from_secs(2));
        longest
    }

    /// Makes the copy's round trip `times` as long as the others'.
    pub fn move_away(&mut self, copy: &Holder, times: u32) {
        let (id, delay) = (copy.id, Verdict::Delay(ROUND_TRIP * (times - 1)));
        self.world.filter(move |it| if it.from == id { delay } else { Verdict::Pass });
    }
}

#[test]
fn readers_share_their_readings_and_each_reading_is_fresh() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (server, other) = (town.served(), town.restore(1));
    for _ in 0..200 {
        let wallet = server.wallet.clone();
        drop(town.world.spawn(server.id, async move { wallet.read_archive().await }));
    }
    town.world.run_for(ROUND_TRIP / 2);
    let took = town.attach(&server, "own", 1);
    assert!(took < ROUND_TRIP * 8, "waited behind the readers for {took:?}");

    let (id, wallet) = (server.id, server.wallet.clone());
    let held = town.world.filter(move |it| if it.to == id { Verdict::Hold } else { Verdict::Pass });
    drop(town.world.spawn(id, async move { wallet.read_archive().await }));
    town.attach(&other, "other's", 1);
    let wallet = server.wallet.clone();
    let later = town.world.spawn(id, async move { wallet.read_archive().await });
    town.world.lift(held);
    town.world.finish(later).unwrap();
    assert!(server.wallet.attachment("other's").unwrap().is_some());
}

#[test]
fn busy_copies_let_another_write_whether_it_is_as_near_or_far() {
    for (busy, times) in [(1, 1), (1, 5), (2, 1), (2, 5)] {
        let mut town = Town::new(1, 7, &[(2, 1000)]);
        let (quiet, others) = (town.served(), Vec::from_iter((0..busy).map(|_| town.served())));
        town.move_away(&quiet, times);
        let longest = Vec::from_iter(others.iter().map(|copy| town.keep_busy(copy)));
        let most = ROUND_TRIP * times * if busy == 1 { 30 } else { 60 };
        for name in ["a", "b", "c"] {
            let took = town.attach(&quiet, name, 1);
            assert!(took < most, "was kept out by {busy} for {took:?}, {times} times as far");
            town.world.run_for(Duration::from_secs(1));
        }
        assert!(longest.iter().all(|it| it.get() < most), "{longest:?}");
    }
}

/// Three far copies pay for 20 callers each, with long ids and full memos. Pieces and pages take `lag` longer to store.
fn longest_payment(world_seed: u64, round_trips: u32, lag: Duration) -> Duration {
    let mut town = Town::new(world_seed, 7, &[(1, 1_000_000); 12]);
    let founder = town.create(1);
    town.crash(&founder);
    let (copies, to) = ([(); 3].map(|()| town.served()), town.create(2).wallet.address());
    let homes = town.homes(1);
    town.world.filter(move |it| match request(it) {
        Some(it @ Request::Accept { .. }) if !lag.is_zero() && !homes.contains(&it.address()) => {
            Verdict::Delay(ROUND_TRIP + lag)
        }
        _ => Verdict::Pass,
    });
    copies.iter().for_each(|copy| town.move_away(copy, 2));
    let mut callers = Vec::new();
    for (caller, copy) in (0..60).zip(copies.iter().cycle()) {
        let (wallet, client) = (copy.wallet.clone(), town.world.client(copy.id));
        callers.push(town.world.spawn(copy.id, async move {
            let (end, mut longest) = (client.now() + ROUND_TRIP * round_trips, Duration::ZERO);
            for number in (0..).take_while(|_| client.now() < end) {
                let (id, start) = (format!("{caller:040}{number:040}"), client.now());
                let recipients = vec![recipient(to, 1, &id)];
                wallet.send(Payment { id: Some(id), recipients }).await.unwrap();
                longest = longest.max(client.now() - start);
            }
            longest
        }));
    }
    callers.into_iter().map(|it| town.world.finish(it)).max().unwrap()
}

#[test]
fn copies_with_large_intents_get_their_turns_as_soon() {
    expect_timely_turns(0..100, 800, Duration::ZERO);
}

#[test]
fn also_if_their_pieces_are_slow_to_store() {
    expect_timely_turns(0..30, 400, Duration::from_millis(1500));
}

#[test]
fn they_do_in_one_short_run() {
    expect_timely_turns(1..2, 400, Duration::ZERO);
}

fn expect_timely_turns(world_seeds: std::ops::Range<u64>, round_trips: u32, lag: Duration) {
    const THREADS: usize = 8;
    // A turn is due within 5 s, and a payment takes far fewer than 10 round trips and 3 pieces.
    let most = Duration::from_secs(5) + ROUND_TRIP * 2 * 10 + lag * 3;
    let play = |first: usize| {
        for seed in world_seeds.clone().skip(first).step_by(THREADS) {
            let longest = longest_payment(seed, round_trips, lag);
            println!("world {seed}: {longest:?}");
            assert!(longest < most, "a payment was kept out for {longest:?} in world {seed}");
        }
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || play(first));
        }
    });
}

#[test]
fn a_command_gets_an_address_and_a_cancel_beside_a_busy_server() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (server, command) = (town.served(), town.restore(1));
    let longest = town.keep_busy(&server);
    let (wallet, client) = (command.wallet.clone(), town.world.client(command.id));
    let both = async move {
        wallet.fresh_address().await?;
        wallet.cancel("order".into()).await
    };
    let both = async move { client.timeout(ROUND_TRIP * 80, both).await };
    assert_eq!(town.world.block_on(command.id, both), Some(Ok(false)), "was kept out");
    town.crash(&command);
    town.world.run_for(Duration::from_secs(20));
    assert!(longest.get() < ROUND_TRIP * 30, "{longest:?}");
}

#[test]
fn a_run_that_is_ending_waits_for_its_turn_but_not_for_a_network_that_is_away() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (server, command) = (town.served(), town.restore(1));
    town.move_away(&command, 6);
    town.keep_busy(&server);
    let end = |town: &mut Town, name: &str| {
        let (wallet, start) = (command.wallet.clone(), town.world.now());
        wallet.attach(name.into(), vec![1]).unwrap();
        let ended = async move { wallet.archive().await };
        (town.world.block_on(command.id, ended), town.world.now() - start)
    };
    let (ended, took) = end(&mut town, "a");
    assert_eq!(ended, Ok(()), "gave up after {took:?}");
    town.world.filter(|_| Verdict::Drop);
    let (ended, took) = end(&mut town, "b");
    assert!(ended.is_err() && took.as_millis() <= 10_000, "{took:?}");
}

#[test]
fn a_far_reader_does_not_chase_a_busy_writer() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (near, far) = (town.served(), town.served());
    town.move_away(&far, 5);
    town.keep_busy(&near);
    (0..5).for_each(|_| town.read_archive(&far).unwrap());
    let start = town.world.now();
    (0..10).for_each(|_| town.read_archive(&far).unwrap());
    let each = (town.world.now() - start) / 10;
    assert!(each < ROUND_TRIP * 5 * 2, "a reading took {each:?}");
}
