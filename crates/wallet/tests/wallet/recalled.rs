//! A payment whose maker was lost before it archived whom it paid.

use thistle_wallet::{Kind, OrderState};

use crate::town::{Town, named};

#[test]
fn a_repeat_that_recalls_a_payment_archives_its_payee() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (lost, shop, twin) = (town.create(1), town.create(2), town.restore(1));
    let receipt = town.send(&lost, named("order", &shop, 10)).unwrap();
    let key = receipt.outputs[0].key;
    town.crash(&lost);
    let witness = town.restore(1);
    assert!(town.send(&twin, named("order", &shop, 10)).unwrap().repeated);
    town.sync(&twin);

    for copy in [town.restore(1), witness] {
        town.sync(&copy);
        let sent = copy.history().into_iter().find(|entry| entry.key == key).unwrap();
        let Kind::Sent { to, id, .. } = sent.kind else { panic!("{sent:?}") };
        assert_eq!(
            (to, id.as_deref(), &*sent.memo),
            (Some(shop.wallet.address()), Some("order"), "order"),
            "the restore lacks the payee"
        );
        assert_eq!((copy.history().len(), copy.wallet.balance().spendable.0), (2, 990));
        let order = copy.wallet.order("order").unwrap();
        assert!(matches!(order, OrderState::Paid(it) if it.outputs == receipt.outputs));
        assert!(copy.wallet.prove(&key).unwrap().is_some());
    }
}
