//! A stall that is not listed yet ties up about the money that was at rest there, however busy the wallet.
//! `SOAK_SEEDS=0..50` searches further.

use std::time::Duration;

use thistle_client::Stalls;
use thistle_money::{Amount, Input, Source};
use thistle_wallet::Payment;

use crate::completeness::inboxes;
use crate::freshness::shower;
use crate::orders::SECOND;
use crate::town::{Holder, Town, plain, seeds};
use crate::troubling_notes::unheard_of;

const UNITS: u64 = 1_000_000_000;
const GAP: Duration = Duration::from_millis(10);

fn pay_steadily(town: &mut Town, payer: &Holder, shop: &Holder, units: u64, count: u32) {
    for _ in 0..count {
        town.start(payer, Payment::to(shop.wallet.address(), Amount(units)));
        town.world.run_for(GAP);
    }
}

/// Kills three neighbours, has the wallet work, and waits for the list. Returns the share of the space that
/// stalled, and of the wallet's money the share that lay there and the share that is tied up in the end.
fn soak(town: &mut Town, holder: &Holder, work: impl FnOnce(&mut Town)) -> [f64; 3] {
    let (coins, used) =
        (holder.wallet.coins().unwrap(), [1, 2].map(|it| inboxes(town, it, 0)).concat());
    let spares_inboxes = |lost: &Vec<_>| {
        used.iter().all(|it| !lost.iter().all(|node| town.world.group(*it).contains(node)))
    };
    let mut neighbours = (0..).map(|it| town.world.group(unheard_of(it).address())[..3].to_vec());
    let lost = neighbours.find(spares_inboxes).unwrap();
    lost.iter().for_each(|node| town.world.crash(*node));
    work(town);
    town.world.run_for(60 * SECOND);
    town.try_sync(holder).unwrap();

    let stalls: Stalls = town.world.honest_nodes().next().unwrap().1.stalls().clone();
    let is_there = |coin: &&Input| {
        stalls.contains(&coin.key.address())
            || matches!(coin.source, Source::Lead(parent) if stalls.contains(&parent.address()))
    };
    let total: u64 = coins.iter().map(|it| it.amount.0).sum();
    let at_rest: u64 = coins.iter().filter(is_there).map(|it| it.amount.0).sum();
    let balance = holder.balance();
    let [at_rest, tied] =
        [at_rest, balance.pending.0 + balance.frozen.0].map(|it| it as f64 / total as f64);
    [stalls.cells().iter().map(|cell| cell.share()).sum(), at_rest, tied]
}

/// Money that moves meets the stall with the odds of its share, so `moves` says how often it may move.
fn assert_little_is_tied(moves: f64, scene: impl Fn(u64) -> [f64; 3]) {
    let runs = Vec::from_iter(seeds("SOAK_SEEDS", 0..2).map(scene));
    let [space, at_rest, tied] = [0, 1, 2].map(|it| runs.iter().map(|run| run[it]).sum::<f64>());
    println!("the space, at rest and tied up: {runs:.4?}");
    assert!(space > 0.0 && tied <= at_rest + moves * space, "{runs:.4?}");
}

#[test]
fn a_busy_payer_moves_only_small_coins() {
    assert_little_is_tied(0.5, |world_seed| {
        let mut town = Town::new(world_seed, 100, &[(1, UNITS)]);
        let (payer, shop) = (town.create(1), town.create(2));
        town.go_online(&payer);
        pay_steadily(&mut town, &payer, &shop, 1, 300);
        town.world.run_for(SECOND);
        soak(&mut town, &payer, |town| pay_steadily(town, &payer, &shop, 1, 1000))
    });
}

#[test]
fn a_payer_of_many_small_coins_ties_up_no_healthy_one_with_a_silent_one() {
    assert_little_is_tied(0.5, |world_seed| {
        let mut town = Town::new(world_seed, 100, &[(1, 1000); 180]);
        let (payer, shop) = (town.create(1), town.create(2));
        town.go_online(&payer);
        soak(&mut town, &payer, |town| pay_steadily(town, &payer, &shop, 9990, 12))
    });
}

#[test]
fn a_shop_merges_no_healthy_coin_with_a_silent_one() {
    assert_little_is_tied(3.0, |world_seed| {
        let mut town = Town::new(world_seed, 100, &[(1, UNITS)]);
        let (payer, shop) = (town.create(1), town.create(2));
        town.go_online(&shop);
        shower(&mut town, &payer, &shop, 1000, 10);
        town.wait_for(&shop, 10_000);
        soak(&mut town, &shop, |town| town.world.run_for(20 * SECOND))
    });
}

#[test]
fn a_script_that_runs_one_command_after_another_moves_only_small_coins() {
    assert_little_is_tied(0.5, |world_seed| {
        let mut town = Town::new(world_seed, 100, &[(1, UNITS)]);
        let (mut payer, shop) = (town.create(1), town.create(2));
        let mut pay = |town: &mut Town, count| {
            for _ in 0..count {
                payer = town.run_again(&payer);
                let (client, payment) = (town.world.client(payer.id), plain(&shop, 1));
                town.ask(&payer, async move |it| client.timeout(SECOND, it.send(payment)).await);
            }
            payer.wallet.flush().unwrap();
            payer.disk.clone()
        };
        let disk = pay(&mut town, 8);
        let before = town.open(1, disk.snapshot());
        soak(&mut town, &before, |town| drop(pay(town, 50)))
    });
}

#[test]
fn a_payer_whose_coins_are_a_few_hundred_payments_each_moves_little_more() {
    assert_little_is_tied(0.5, |world_seed| {
        let mut town = Town::new(world_seed, 100, &[(1, 250_000); 40]);
        let (payer, shop) = (town.create(1), town.create(2));
        town.go_online(&payer);
        pay_steadily(&mut town, &payer, &shop, 1000, 100);
        town.world.run_for(SECOND);
        soak(&mut town, &payer, |town| pay_steadily(town, &payer, &shop, 1000, 500))
    });
}
