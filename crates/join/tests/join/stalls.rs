//! Joins beside a cell that is stalled for good.

use std::time::Duration;

use thistle_crypto::SecretKey;
use thistle_money::Amount;
use thistle_store::MemoryStore;
use thistle_world::Plan;

use crate::operator::{FUNDS, Operator, PRICE};

#[test]
fn a_join_beside_a_listed_cell_gets_its_seat_or_ends_unpaid() {
    let mut operator = Operator::new(Plan { seed: 1, nodes: 30, ..Plan::default() });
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
