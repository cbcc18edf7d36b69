//! A wallet with the most addresses answers as one with a single address does.

use std::time::Duration;

use thistle_money::Amount;
use thistle_wallet::{MAX_ADDRESSES, Payment};

use crate::town::{Town, settled};

/// What a server allows a question.
const PATIENCE: Duration = Duration::from_secs(2);

#[test]
fn every_answer_is_complete_however_soon_it_follows_the_last() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let last = town.ask(&shop, async |wallet| {
        for _ in 2..MAX_ADDRESSES {
            wallet.fresh_address().await.unwrap();
        }
        wallet.fresh_address().await.unwrap()
    });
    town.go_online(&shop);
    town.send(&payer, Payment::to(last, Amount(5))).unwrap();
    town.wait_for(&shop, 5);
    for _ in 0..2 {
        let balance = town.ask(&shop, async |wallet| wallet.checked_balance(PATIENCE).await);
        assert_eq!(balance, settled(5));
    }
    for _ in 0..2 {
        assert!(town.ask(&shop, async |wallet| wallet.has_receipts_with("a", PATIENCE).await));
    }
}
