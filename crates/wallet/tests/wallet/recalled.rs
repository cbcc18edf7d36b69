//! A payment whose maker was lost as soon as it had paid.

use thistle_protocol::Request;
use thistle_wallet::{Kind, OrderState, Receipt};
use thistle_world::Verdict;

use crate::orders::ask_and_give_up;
use crate::restoring::watch_only;
use crate::town::{Holder, Town, named, request};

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
        assert_eq!((copy.history().len(), copy.balance().spendable.0), (2, 990));
        let order = copy.wallet.order("order").unwrap();
        assert!(matches!(order, OrderState::Paid(it) if it.outputs == receipt.outputs));
        assert!(copy.wallet.prove(&key).unwrap().is_some());
    }
}

fn find_receipt(town: &mut Town, copy: &Holder) -> Option<Receipt> {
    _ = town.try_sync(copy);
    copy.wallet.receipt("order").unwrap()
}

#[test]
fn a_receipt_is_found_by_any_copy_once_every_spend_is_saved() {
    for unsaved in 0..2 {
        let mut town = Town::new(1, 7, &[(1, 600), (1, 400)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let copies = [town.seed_only(1), watch_only(&mut town, 1)];
        assert_eq!(find_receipt(&mut town, &copies[0]), None);
        let key = payer.wallet.coins().unwrap()[unsaved].key;
        let lost = town.world.filter(move |it| match request(it) {
            Some(Request::Write { spend, .. }) if spend.key == key => Verdict::Drop,
            _ => Verdict::Pass,
        });
        ask_and_give_up(&mut town, &payer, named("order", &shop, 900));
        assert_eq!(find_receipt(&mut town, &copies[0]), None);
        town.world.lift(lost);
        let receipt = town.send(&payer, named("order", &shop, 900)).unwrap();
        town.crash(&payer);
        for copy in &copies {
            assert_eq!(find_receipt(&mut town, copy).as_ref(), Some(&receipt));
        }
    }
}
