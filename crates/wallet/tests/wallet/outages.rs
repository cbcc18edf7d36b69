//! Orders and payouts beside cells that stall, and reopen.

use thistle_client::Inbox;
use thistle_money::{Amount, OneTimeKey};
use thistle_wallet::payout::{Payout, Results};
use thistle_wallet::{OrderState, Payee, Payment, Recipient, Waiting};
use thistle_world::Purse;

use crate::completeness::records;
use crate::orders::{SECOND, ask_and_give_up, scene};
use crate::payouts::{heard, rows, run};
use crate::town::{Town, named, silence};

#[test]
fn an_order_whose_caller_was_told_to_wait_outlasts_a_stall_at_its_payee_or_its_coin() {
    for is_frozen in [false, true] {
        let mut town = Town::new(1, 60, &Vec::from_iter((1..30).map(|name| (name, 1000))));
        let coin_of = |name: u32| town.world.genesis().output(name - 1).unwrap().0.key;
        let spares = |key: OneTimeKey, others: Vec<_>| {
            let lost = &town.world.group(key.address())[..3];
            others.into_iter().all(|it| !lost.iter().all(|at| town.world.group(it).contains(at)))
        };
        let name = (1..30).find(|name| spares(coin_of(*name), records(&town, *name))).unwrap();
        let (coin, mut keys) = (coin_of(name), (0..).map(|it| Purse::secret(it).public()));
        let needed = [records(&town, name), vec![coin.address()]].concat();
        let key = OneTimeKey(keys.find(|it| spares(OneTimeKey(*it), needed.clone())).unwrap());
        let pay = |id: &str| {
            let (payee, amount, memo) = (Payee::Key(key), Amount(5), String::new());
            Payment { id: Some(id.into()), recipients: vec![Recipient { payee, amount, memo }] }
        };
        let payer = town.create(name);
        let payer = town.run_again(&payer);
        town.world.isolate(payer.id);
        ["kept", "unwanted"].into_iter().for_each(|id| ask_and_give_up(&mut town, &payer, pay(id)));
        let (lost, _) = town.make_stall(if is_frozen { coin } else { key }.address());
        let payer = town.run_again(&payer);
        town.go_online(&payer);
        town.world.run_for(120 * SECOND);
        let waiting = Vec::from_iter(payer.wallet.orders().unwrap().iter().map(|it| it.waiting));
        assert_eq!(waiting, [Waiting::Stalled; 2], "it does not wait");
        assert!(town.send(&payer, Payment { id: None, ..pay("") }).unwrap_err().is_refusal());
        let new = town.start(&payer, pay("new"));
        town.world.run_for(30 * SECOND);
        assert_eq!(payer.wallet.orders().unwrap()[2].waiting, Waiting::Stalled);
        assert_eq!(town.ask(&payer, async |it| it.cancel("unwanted".into()).await), Ok(false));
        town.reopen(&lost);
        assert!(matches!(payer.wallet.order("kept"), Ok(OrderState::Paid(_))));
        town.world.finish(new).unwrap();
        town.drain(&payer, 990);
    }
}

#[test]
fn a_row_that_a_run_has_called_paid_stays_so_while_another_of_its_batch_is_untold() {
    let (mut town, [payer, _, shop, bank]) = scene();
    let file = rows([&shop, &bank].map(|it| (it.wallet.address(), 10, String::new())));
    let keys = |results: Results| Vec::from_iter(results.rows.iter().map(|row| row.key));
    let silent = [&shop, &bank].map(|it| Inbox::of(&it.wallet.address()).address());
    silence(&mut town, &payer, silent[1..].to_vec());
    let paying = run(payer.wallet.clone(), file.clone(), "a".into(), heard(&payer));
    let reported = keys(town.world.block_on(payer.id, paying).unwrap().0);
    assert!(matches!(reported[..], [Some(_), None]), "{reported:?}");

    let payer = town.run_again(&payer);
    silence(&mut town, &payer, silent.to_vec());
    let status = town.ask(&payer, async move |wallet| {
        let began = wallet.stops_heard().unwrap();
        Payout::new(&wallet, Some(&file), Some("a"), began)?.status(|| SECOND).await
    });
    assert_eq!(keys(status.unwrap()), reported, "a paid row was taken back");
}

#[test]
fn an_order_whose_caller_was_told_to_wait_outlasts_a_stall_that_hides_its_money() {
    let mut town = Town::new(1, 60, &[(0, 1000)]);
    let spares_the_rest = |name: &u32| {
        let mut others = records(&town, *name);
        let lost = &town.world.group(others.remove(3))[..3];
        others.into_iter().all(|it| !lost.iter().all(|at| town.world.group(it).contains(at)))
    };
    let name = (1..30).find(spares_the_rest).unwrap();
    let (bank, payer) = (town.create(0), town.create(name));
    town.send(&bank, named("funds", &payer, 100)).unwrap();
    town.world.isolate(payer.id);
    for (id, units) in [("kept", 5), ("too much", 500)] {
        ask_and_give_up(&mut town, &payer, named(id, &bank, units));
    }
    let (lost, _) = town.make_stall(Inbox::of(&payer.wallet.address()).address());
    let payer = town.run_again(&payer);
    town.go_online(&payer);
    town.world.run_for(120 * SECOND);
    let waiting = Vec::from_iter(payer.wallet.orders().unwrap().iter().map(|it| it.waiting));
    assert_eq!(waiting, [Waiting::Stalled; 2], "it does not wait");
    assert!(town.send(&payer, named("new", &bank, 5)).unwrap_err().is_refusal());
    town.reopen(&lost);
    town.drain(&payer, 95);
    assert_eq!(payer.wallet.orders(), Ok(vec![]));
}

/// The nodes go on listing the cells that a partition stalled, for some seconds after it has healed.
#[test]
fn no_funded_order_is_refused_just_after_a_partition_has_healed() {
    let mut waits = 0;
    for (world_seed, nodes, is_online) in
        [(1, 12, true), (2, 12, false), (3, 30, true), (4, 30, false)]
    {
        let mut town = Town::new(world_seed, nodes, &[(1, 1000); 2]);
        let (payer, shop) = (town.create(1), town.create(2));
        if is_online {
            town.go_online(&payer);
        }
        let nodes = town.world.nodes();
        let (one, other) = nodes.split_at(nodes.len() / 2);
        town.world.partition(one, other);
        town.world.run_for(50 * SECOND);
        let mut orders = Vec::new();
        for number in 0..50 {
            if number == 10 {
                town.world.heal();
            }
            orders.push(town.start(&payer, named(&number.to_string(), &shop, 1)));
            town.world.run_for(SECOND / 2);
            let open = payer.wallet.orders().unwrap();
            waits += open.iter().filter(|it| it.waiting == Waiting::Stalled).count();
        }
        for order in orders {
            town.world.finish(order).expect("it was refused");
        }
        town.sync(&shop);
        town.drain(&shop, 50);
    }
    assert!(waits > 0, "no order met a stall");
}
