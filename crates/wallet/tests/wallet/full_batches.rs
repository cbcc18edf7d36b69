//! The largest payment that the limits allow.

use thistle_money::MAX_MEMO_BYTES;
use thistle_wallet::{MAX_ID_BYTES, MAX_RECIPIENTS, Payment};

use crate::town::{Town, recipient, settled};

#[test]
fn the_most_recipients_with_the_longest_memos_are_paid_and_restored() {
    let mut town = Town::new(1, 7, &[(1, 1500)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let memo = "m".repeat(MAX_MEMO_BYTES);
    let recipients = vec![recipient(shop.wallet.address(), 1, &memo); MAX_RECIPIENTS];
    let payment = Payment { id: Some("i".repeat(MAX_ID_BYTES)), recipients };
    let receipt = town.send(&payer, payment.clone()).unwrap();
    town.crash(&payer);
    let restored = town.restore(1);
    assert_eq!(town.send(&restored, payment).unwrap().outputs, receipt.outputs);
    assert_eq!(restored.balance(), settled(500));
    town.sync(&shop);
    assert_eq!(shop.received(), vec![memo; MAX_RECIPIENTS]);
}
