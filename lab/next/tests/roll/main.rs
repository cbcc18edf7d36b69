//! A fleet of real processes goes to the next level, one node at a time, while wallets of both pay.

mod fleet;
mod wallets;

use std::sync::Arc;
use std::thread;

use thistle_bench::Coin;
use thistle_client::{Error, Reading};
use thistle_money::Spend;
use thistle_next::NEXT;
use thistle_node::Phase;

use crate::fleet::Release::{self, Next, Present};
use crate::fleet::{Fleet, PATIENCE};
use crate::wallets::{Program, Ring, WALLETS};

const NODES: usize = 25;
const FOUR_FIFTHS: usize = 20;
/// The last three operators do not upgrade in time.
const WILLING: usize = NODES - 3;
const COINS: u32 = 2;

fn write(fleet: &Fleet, release: Release, spend: Spend) -> Result<(), Error> {
    let mut program = Program::new(&fleet.founding.network, release);
    let client = program.client().with_patience(PATIENCE);
    let outcome = program.run(async move { client.write(&spend).await.map(drop) });
    assert_eq!(program.machine.packed_replies > 0, release == Next);
    outcome
}

/// Spends `coin` for the second time, at the level of `release`. Both levels must then find its key burnt.
fn spend_again(fleet: &Fleet, release: Release, coin: &Coin) {
    let (rival, _) = coin.pass_on(fleet.founding.network.id(), 1);
    let key = rival.key();
    assert!(matches!(write(fleet, release, rival), Err(Error::Burnt(_))));
    for release in [Present, Next] {
        let mut program = Program::new(&fleet.founding.network, release);
        let client = program.client().with_patience(PATIENCE);
        assert!(matches!(
            program.run(async move { client.read(key).await }),
            Ok(Reading::Burnt { .. })
        ));
    }
}

#[test]
fn a_fleet_rolls_to_the_next_level_and_no_payment_fails() {
    let outputs = Coin::genesis_outputs(COINS as usize).into_iter().chain(Ring::outputs(COINS));
    let (mut fleet, ring) =
        (Fleet::start(NODES as u8, outputs.collect()), Arc::new(Ring::default()));
    let traders = Vec::from_iter((0..WALLETS).map(|number| {
        let (ring, network, tree) =
            (ring.clone(), fleet.founding.network.clone(), fleet.founding.tree.clone());
        thread::spawn(move || ring.trade(number, &network, &tree, COINS))
    }));
    let (network, coins) =
        (fleet.founding.network.id(), Vec::from_iter(Coin::from_genesis(&fleet.founding.tree)));
    write(&fleet, Present, coins[0].pass_on(network, 0).0).unwrap();
    let install = |fleet: &mut Fleet, number, release| {
        assert_eq!(fleet.stop(number)[1], 0, "it wrote a new row before the switch");
        fleet.run(number, release);
        ring.await_payments(1);
    };

    (0..FOUR_FIFTHS).for_each(|number| install(&mut fleet, number, Next));
    fleet.wait_until("they have counted each other", 0..FOUR_FIFTHS, |_, level| {
        level.next.is_some_and(|count| count.ready == FOUR_FIFTHS)
    });
    // Longer than an eviction or a switch would take.
    ring.await_payments(80);
    fleet.wait_until("the pause has changed nothing", 0..NODES, |status, level| {
        status.is_serving() && status.members == NODES && level.active < NEXT
    });
    install(&mut fleet, 0, Present);
    ring.await_payments(10);

    (FOUR_FIFTHS..WILLING).chain([0]).for_each(|number| install(&mut fleet, number, Next));
    fleet.stop(NODES - 1);
    fleet.wait_until("the willing have switched", 0..WILLING, |status, level| {
        level.active == NEXT && status.is_serving() && status.members == WILLING
    });
    fleet.wait_until(
        "the stragglers know why they are out",
        WILLING..NODES - 1,
        |status, level| level.is_outdated && status.phase == Phase::Joining,
    );
    (WILLING..NODES - 1).for_each(|number| assert_eq!(fleet.stop(number)[1], 0));
    ring.await_payments(20);

    spend_again(&fleet, Next, &coins[0]);
    write(&fleet, Next, coins[1].pass_on(network, 0).0).unwrap();
    spend_again(&fleet, Present, &coins[1]);

    let [old_rows, new_rows] = fleet.stop(1);
    assert!(old_rows > 0 && new_rows > 0, "{old_rows} old rows, and {new_rows} new");
    let complaint = fleet.complaint(1, Present);
    assert!(complaint.contains("upgrade Thistle"), "{complaint}");
    fleet.run(1, Next);

    fleet.run(WILLING, Next);
    fleet.wait_until("a late operator is back", 0..=WILLING, |status, level| {
        level.active == NEXT && status.is_serving() && status.members == WILLING + 1
    });
    ring.await_payments(5);
    ring.close();
    traders.into_iter().for_each(|trader| trader.join().unwrap());
}
