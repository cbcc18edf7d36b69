//! Coins, paid keys, transactions and proofs from before there were settles.

use thistle_money::{Lock, WalletKeys};
use thistle_store::{Store, StoreExt, Table};
use thistle_wallet::{PaymentProof, ProofError};

use super::earlier::{ALL, Intent, granted};
use super::{ALICE, scene, takings};
use crate::completeness::look;
use crate::hostile::{loosen, post, verify, write, write_as_before};
use crate::restoring::watch_only;
use crate::settling::burn;
use crate::town::{OLD, Town, settled};

fn are_settled(town: &mut Town, intent: &Intent) -> Vec<bool> {
    let id = town.world.add_client();
    let is_settled = |lock: Lock| {
        let client = town.world.client(id);
        town.world.block_on(id, async move { client.is_settled(lock).await }).unwrap()
    };
    intent.payment.assembled.locks().map(is_settled).collect()
}

/// A payment of 100 to [`OLD`] that release 0.4.0 saved and posted, and its proof.
fn old_payment(is_collected: bool, is_burnt: bool) -> (Town, PaymentProof) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.seed_only(OLD));
    let loose = loosen(&mut town, &payer, 100);
    let [(spend, note, proof), (conflict, ..)] =
        [0, 1].map(|it| loose.old_promise(&town, &shop, it));
    post(&mut town, &shop, vec![note.clone()]);
    assert!(write(&mut town, spend));
    if is_collected {
        let (keys, network) =
            (WalletKeys::from_seed(&crate::town::seed(OLD).0), town.world.network());
        let paid = keys.view().open(&note, network.genesis()).unwrap();
        let collection = keys.view().collection(network.id(), &paid.coin, paid.version);
        let spend = keys.sign(&collection.unwrap().unwrap().assembled, &paid.coin).unwrap();
        assert!(write_as_before(&mut town, spend));
    }
    assert!(!(is_burnt && write(&mut town, conflict)));
    (town, proof)
}

#[test]
fn a_payment_that_was_collected_is_credited_proved_and_spent_whatever_its_payer_did() {
    for is_burnt in [false, true] {
        let (mut town, proof) = old_payment(true, is_burnt);
        assert_eq!(verify(&mut town, &proof), Ok(true));
        let watcher = watch_only(&mut town, OLD);
        town.sync(&watcher);
        assert_eq!(watcher.received(), ["cheat"]);
        let shop = town.restore(OLD);
        town.drain(&shop, 100);
    }
}

#[test]
fn one_that_was_not_is_made_final_by_a_view_key_and_collected_by_the_seed() {
    let (mut town, proof) = old_payment(false, false);
    assert_eq!(verify(&mut town, &proof), Ok(false));
    let watcher = watch_only(&mut town, OLD);
    town.sync(&watcher);
    assert_eq!((look(&mut town, &watcher), verify(&mut town, &proof)), (settled(100), Ok(true)));
    assert_eq!(watcher.received(), ["cheat"]);
    let holdings = |town: &mut Town| {
        let wallet = watcher.wallet.clone();
        town.world.block_on(watcher.id, async move { wallet.holdings().await }).unwrap().0
    };
    assert_eq!(
        (holdings(&mut town), watcher.wallet.unlogged_payments()),
        (vec![proof.output], Ok(1))
    );

    let shop = town.restore(OLD);
    assert_ne!(shop.wallet.coins().unwrap()[0].key, proof.output.key, "an old copy may collect it");
    assert_eq!(holdings(&mut town), shop.wallet.coins().unwrap());
    town.drain(&shop, 100);
    town.sync(&watcher);
    assert_eq!(
        (look(&mut town, &watcher), watcher.wallet.unlogged_payments()),
        (settled(0), Ok(0))
    );
    let [seen, made] = [&watcher, &shop].map(|copy| {
        Vec::from_iter(
            copy.wallet.history(0, 10).unwrap().into_iter().map(|it| (it.key, it.amount)),
        )
    });
    assert_eq!(seen, made);
}

#[test]
fn one_whose_payer_burnt_it_first_is_never_credited() {
    let (mut town, proof) = old_payment(false, true);
    assert_eq!(town.restore(OLD).balance(), settled(0));
    assert_eq!(verify(&mut town, &proof), Err(ProofError::Burnt));
}

#[test]
fn old_change_gets_its_settles_when_it_is_spent_and_is_lost_if_its_parent_was_burnt_first() {
    for (is_online, is_burnt) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
        let rent = alice.intent(&coins[..1], "rent", bob.wallet.address(), 500);
        alice.pay(&mut town, &rent);
        alice.page(&mut town, 1, &[rent.sent()], ALL);
        let copy = town.open(ALICE, alice.store(2, 2, &[coins[1].clone(), rent.change()], &[]));
        if is_burnt {
            burn(&mut town, ALICE, 0);
        }
        town.sync(&copy);
        if is_online {
            town.go_online(&copy);
        }
        let paid = town.send(&copy, crate::town::named("tea", &bob, 90));
        assert_eq!(are_settled(&mut town, &rent), [!is_burnt]);
        // A served wallet risks one coin unasked.
        assert_eq!(paid.is_ok(), !(is_online && is_burnt), "{paid:?}");
        assert_eq!(takings(&mut town, &bob).contains(&"tea".into()), paid.is_ok());
        let (lost, spent) = (if is_burnt { 100 } else { 0 }, if paid.is_ok() { 90 } else { 0 });
        town.drain(&copy, 500 - lost - spent);
    }
}

#[test]
fn an_open_transaction_is_finished_with_its_old_keys_and_settled_however_much_was_saved() {
    for (saved, looks_first) in [(0, false), (1, false), (2, false), (2, true)] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
        let rent = alice.intent(&coins, "rent", bob.wallet.address(), 900);
        alice.propose(&mut town, &rent, &[ALL; 3]);
        (0..saved).for_each(|input| alice.sign(&mut town, &rent, input));
        let mut disk = alice.store(2, 1, &[rent.change()], &[]);
        coins.iter().for_each(|it| disk.save(Table(1), &it.input.key.0.0, &(1_u8, Some(it))));
        disk.put(Table(6), &rent.payment.assembled.id().0.0, [&[0], &rent.plan[..]].concat());
        disk.sync().unwrap();
        if saved < 2 {
            // The recipient takes the note that went ahead for junk.
            alice.post(&mut town, &rent);
            assert!(takings(&mut town, &bob).is_empty());
        }
        let copy = town.open(ALICE, disk);
        if looks_first {
            look(&mut town, &copy);
        }
        town.sync(&copy);
        let receipt = copy.wallet.receipt("rent").unwrap().unwrap();
        assert_eq!(receipt.transaction, rent.payment.assembled.id());
        assert_eq!(are_settled(&mut town, &rent), [true; 2], "{saved} were saved");
        (0..2).for_each(|index| burn(&mut town, ALICE, index));
        town.drain(&bob, 1000);
    }
}

#[test]
fn a_desk_has_one_that_was_not_collected_by_a_trip_and_until_then_logs_no_coin() {
    for is_collected_by_seed in [false, true] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, shop) = (town.create(1), town.restore(OLD));
        town.ask(&shop, async |wallet| wallet.admit_desks().await).unwrap();
        let loose = loosen(&mut town, &payer, 100);
        let (spend, note, _) = loose.old_promise(&town, &shop, 0);
        post(&mut town, &shop, vec![note]);
        assert!(write(&mut town, spend));
        let [desk, second] = [(); 2].map(|()| crate::desks::new_desk(&mut town, OLD));
        let waiting = look(&mut town, &desk);
        assert_eq!((waiting.spendable.0, waiting.pending.0, waiting.complete), (0, 100, true));
        if !is_collected_by_seed {
            let errands = town.ask(&desk, async |wallet| wallet.errands().await).unwrap();
            assert_eq!((errands.collections(), errands.clearings()), (1, 1));
            let keys = WalletKeys::from_seed(&crate::town::seed(OLD).0);
            let signed = errands.sign(&keys, town.world.network().genesis()).unwrap();
            town.ask(&second, async move |wallet| wallet.run_errands(&signed).await).unwrap();
            assert_eq!(town.sync(&desk).balance, settled(100));
        }
        town.drain(&shop, 100);
        assert_eq!((town.sync(&desk).balance, desk.received()), (settled(0), vec!["cheat".into()]));
    }
}
