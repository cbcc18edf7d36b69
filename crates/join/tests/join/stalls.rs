//! Joins beside a cell that is stalled for good.

use std::time::Duration;

use thistle_crypto::SecretKey;
use thistle_join::{JoinError, Step, join};
use thistle_money::{Address, Amount};
use thistle_store::MemoryStore;
use thistle_world::Plan;

use crate::operator::{FUNDS, Operator, PRICE};

#[test]
fn a_join_beside_a_listed_cell_gets_its_seat_or_ends_unpaid() {
    let mut operator = Operator::new(Plan { seed: 1, nodes: 30, ..Plan::default() });
    // A coin in the stalled cell could pay for no seat.
    let coin = operator.world.group(operator.world.genesis().output(0).unwrap().0.key.address());
    let mut secrets = (100..).map(|seed| SecretKey::from_seed(&[seed; 32]));
    while operator.group()[..3].iter().all(|member| coin.contains(member)) {
        operator.secret = secrets.next().unwrap();
    }
    operator.group()[..3].iter().for_each(|member| operator.world.crash(*member));
    operator.world.run_for(Duration::from_secs(100));
    let (mut seats, mut refusals) = (0, 0);
    while seats < 4 || refusals < 8 {
        let task = operator.start();
        let has_ended = operator.world.run_until(Duration::from_secs(30), |_| task.is_finished());
        assert!(has_ended, "the join waits for a listed cell");
        let is_seated = operator.world.finish(task).is_ok();
        *if is_seated { &mut seats } else { &mut refusals } += 1;
        operator.crash();
        let wallet = operator.wallet();
        assert_eq!(wallet.balance().spendable, Amount(FUNDS.0 - seats * PRICE.0));
        wallet.close();
        operator.secret = SecretKey::from_seed(&[(seats + refusals) as u8; 32]);
        operator.node_disk = MemoryStore::new();
    }
}

#[test]
fn a_join_that_a_stall_has_stopped_leaves_no_order_for_a_sync_to_pay() {
    let mut operator = Operator::new(Plan { seed: 1, nodes: 30, ..Plan::default() });
    let (machine, lost) = (operator.machine, operator.group()[..3].to_vec());
    let (client, wallet) = (operator.world.client(machine), operator.wallet());
    let (payer, secret) = (wallet.clone(), operator.secret.clone());
    let task = operator.world.spawn(machine, async move {
        join(&client, &payer, &secret, &mut MemoryStore::new(), |_| {}).await
    });
    let has_ordered = |_: &_| !wallet.orders().unwrap().is_empty();
    assert!(operator.world.run_until(Duration::from_secs(5), has_ordered));
    operator.world.isolate(machine);
    lost.iter().for_each(|member| operator.world.crash(*member));
    operator.world.run_for(Duration::from_secs(60));
    operator.world.reconnect(machine);
    assert!(matches!(operator.world.finish(task), Err(JoinError::Stalled)));
    operator.crash();

    lost.iter().for_each(|member| operator.world.reboot(*member));
    operator.world.settle();
    operator.world.run_for(Duration::from_secs(30));
    let wallet = operator.wallet();
    let left = operator.world.block_on(machine, async move {
        wallet.sync().await.unwrap();
        wallet.close();
        wallet.balance().spendable
    });
    assert_eq!(left, FUNDS, "a sync paid the price");
    operator.crash();
    operator.join();
}

#[test]
fn a_join_that_has_paid_goes_on_although_the_slot_of_its_payer_has_stalled() {
    let mut operator = Operator::new(Plan { seed: 1, nodes: 40, ..Plan::default() });
    let network = operator.world.network().id();
    let slot = |seed: thistle_crypto::Hash| SecretKey::from_seed(&seed.0);
    let found = (0..).find_map(|name| {
        let secret = SecretKey::from_seed(&[name; 32]);
        let group = |key: SecretKey| operator.world.group(Address::of(&key.public()));
        let lost = group(slot(secret.derive("thistle/ticket-payer", &network)))[..3].to_vec();
        let needed = [
            thistle_ticket::draw_secret(&secret),
            slot(secret.derive("thistle/ticket-order", &network)),
            slot(secret.derive("thistle/ticket-order", &(network, 1u64))),
            secret.clone(),
        ];
        let is_apart = needed.map(group).concat().iter().all(|node| !lost.contains(node));
        is_apart.then_some((secret, lost))
    });
    let (secret, lost) = found.unwrap();
    operator.secret = secret;
    let _task = operator.start();
    operator.reach(Step::Drawing);
    // It was killed before it could record that it had paid.
    operator.crash();
    operator.node_disk = MemoryStore::new();
    lost.iter().for_each(|member| operator.world.crash(*member));
    operator.world.run_for(Duration::from_secs(60));
    let task = operator.start();
    operator.world.finish(task).expect("the price is stranded");
}

/// A joiner is copied before its ticket is accepted, and a stall of its drawing group keeps that from happening.
#[test]
fn one_of_two_copies_of_a_joiner_stops_although_it_has_no_seat() {
    for (seed, gap_ms) in [(0, 5000), (1, 0), (2, 0), (3, 1), (4, 300)] {
        let mut operator = Operator::new(Plan { seed, nodes: 9, ..Plan::default() });
        let (admission, _) = operator.join();
        let (group, world) = (operator.group(), &mut operator.world);
        group[..3].iter().for_each(|member| world.crash(*member));
        world.start_with(operator.node, admission);
        world.run_for(Duration::from_millis(gap_ms));
        let copy = world.start_copy(operator.node, false);
        world.run_for(Duration::from_secs(60));
        let key = operator.secret.public();
        assert!(world.roster().get(&key).is_none(), "it has a seat");
        assert_ne!(world.is_running(operator.node), world.is_running(copy), "seed {seed}");

        group[..3].iter().for_each(|member| world.reboot(*member));
        world.run_for(Duration::from_secs(60));
        assert!(world.roster().get(&key).is_some_and(|seat| seat.stage.is_live()), "seed {seed}");
    }
}
