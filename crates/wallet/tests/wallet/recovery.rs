//! Two copies that are both asked for the same orders during an outage. `RECOVERY_SEEDS=0..100`
//! searches further.

use std::time::Duration;

use thistle_client::Ballot;
use thistle_world::{Links, Purse};

use crate::town::{ROUND_TRIP, Town, named, seeds, settled};

const ORDERS: u32 = 1000;
const OUTAGE: Duration = Duration::from_secs(40);

/// From the end of the outage until every order has been answered at both copies.
fn recovery(seed: u64, round_trip: Duration) -> Duration {
    let mut town = Town::new(seed, 7, &[(1, 1_000_000)]);
    let (copies, shop) = ([town.create(1), town.restore(1)], town.create(2));
    copies.iter().for_each(|copy| town.go_online(copy));
    let (delay, jitter) = (round_trip / 2, round_trip / 8);
    town.world.set_links(Links { delay, jitter, ..Links::default() });
    let paused = town.world.nodes()[..3].to_vec();
    let mut tasks = Vec::new();
    let mut outage_began = None;
    for (turn, gap) in [(0, Duration::from_millis(2)), (1, Duration::from_millis(20))] {
        for number in 0..ORDERS {
            // Some are caught at each step of their way.
            if (turn, number) == (0, 100) {
                paused.iter().for_each(|node| town.world.pause(*node));
                outage_began = Some(town.world.now());
            }
            let copy = &copies[(number + turn) as usize % 2];
            tasks.push(town.start(copy, named(&format!("{number:04}"), &shop, 10)));
            town.world.run_for(gap);
        }
    }
    town.world.run_for(outage_began.unwrap() + OUTAGE - town.world.now());
    paused.iter().for_each(|node| town.world.resume(*node));
    let whole = town.world.now();
    let receipts: Vec<_> = tasks.into_iter().map(|task| town.world.finish(task).unwrap()).collect();
    let taken = town.world.now() - whole;
    let (first, repeats) = receipts.split_at(ORDERS as usize);
    assert!(first.iter().zip(repeats).all(|(one, other)| one.outputs == other.outputs));
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(10 * u64::from(ORDERS)));
    taken
}

fn assert_prompt(round_trip: Duration) {
    let times: Vec<_> =
        seeds("RECOVERY_SEEDS", 0..1).map(|seed| recovery(seed, round_trip)).collect();
    println!("with round trips of {round_trip:?}: {times:.1?}");
    assert!(times.iter().all(|taken| *taken < Duration::from_secs(10)), "{times:?}");
}

#[test]
fn orders_repeated_at_both_copies_are_paid_within_ten_seconds_on_a_near_network() {
    assert_prompt(Duration::from_millis(4));
}

#[test]
fn orders_repeated_at_both_copies_are_paid_within_ten_seconds_on_a_wide_network() {
    assert_prompt(Duration::from_millis(80));
}

#[test]
fn a_proposer_that_has_paused_gets_its_turn_between_a_rivals_ballots() {
    let mut town = Town::new(1, 7, &[(1, 1)]);
    let [rival, proposer] = [0; 2].map(|_| town.world.add_client());
    let mut round = 0;
    let mut bid_for = |town: &mut Town, bids: u32, gap: Duration| {
        for _ in 0..bids {
            round += 1;
            let (client, ballot) =
                (town.world.client(rival), Ballot { generation: 0, round, nonce: 0 });
            town.world.spawn(rival, async move {
                client.accept(&Purse::secret(0), ballot, b"rival").await
            });
            town.world.run_for(gap);
        }
    };
    bid_for(&mut town, 50, ROUND_TRIP / 8);
    let client = town.world.client(proposer);
    let prepared =
        town.world.spawn(proposer, async move { client.prepare(&Purse::secret(0), 0).await });
    bid_for(&mut town, 400, ROUND_TRIP / 8);
    assert!(!prepared.is_finished());
    bid_for(&mut town, 60, ROUND_TRIP * 4);
    assert!(prepared.is_finished());
}

#[test]
fn an_order_is_prompt_after_another_copy_has_taken_the_turn() {
    let mut town = Town::new(1, 7, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    let burst: Vec<_> =
        (0..60).map(|number| town.start(&payer, named(&number.to_string(), &shop, 10))).collect();
    burst.into_iter().for_each(|task| drop(town.world.finish(task).unwrap()));
    // A restore has a head of its own decided.
    town.restore(1);
    let start = town.world.now();
    town.send(&payer, named("next", &shop, 10)).unwrap();
    let taken = town.world.now() - start;
    assert!(taken < ROUND_TRIP * 25, "{taken:?}");
}
