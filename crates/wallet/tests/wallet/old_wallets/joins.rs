//! Joins of earlier releases, which ended before they had archived their payment.

use thistle_crypto::{SecretKey, hash};
use thistle_money::{Amount, Effect, OneTimeKey, Output, Payee, Steering, Transaction};
use thistle_wallet::Cancelled;

use super::earlier::{ALL, granted};
use super::{ALICE, scene};
use crate::hostile::write_as_before;
use crate::payouts::{cancel, heard, rows, run};

#[test]
fn a_lost_payment_is_no_payout_once_it_has_bought_a_ticket() {
    for has_ticket in [false, true] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        let (network, town) = (town.world.network().id(), &mut town);
        alice.page(town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
        let node = SecretKey::from_seed(&[7; 32]);
        let price = Output { key: OneTimeKey(node.public()), amount: Amount(10) };
        let (payees, steering) =
            ([Payee::Key(price), Payee::Own(Amount(590))], Steering::Bound(vec![]));
        let view = alice.keys.view();
        let payment =
            view.pay_steered(network, &coins[..1], &payees, &hash("join", &()), &steering);
        let paid = payment.unwrap().assembled;
        assert!(write_as_before(town, alice.keys.sign(&paid, &coins[0]).unwrap()));
        if has_ticket {
            let mut outputs = (0..2).filter_map(|index| paid.output(index));
            let (input, origin) = outputs.find(|(it, _)| it.key == price.key).unwrap();
            let ticket =
                Transaction { inputs: vec![input], effect: Effect::Ticket(hash("seat", &())) };
            let spend = ticket.assemble(network).unwrap().spend(&node, origin).unwrap();
            assert!(write_as_before(town, spend));
        }
        let [canceller, payer] = [(); 2].map(|()| town.restore(ALICE));
        let is_unpaid = cancel(town, &canceller, "order-1") == Cancelled::Unpaid { batches: 0 };
        let wages = rows([(bob.wallet.address(), 3, "wages".to_owned())]);
        let run = run(payer.wallet.clone(), wages, "march".into(), heard(&payer));
        let has_paid = town.world.block_on(payer.id, run).is_ok();
        assert_eq!([is_unpaid, has_paid], [has_ticket; 2], "it blames a payout");
    }
}
