//! Three members of one group are gone, and the network has known for two minutes.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_client::Stalls;
use thistle_crypto::hash;
use thistle_money::{Address, Amount, OneTimeKey, Source};
use thistle_wallet::{Balance, Kind, Payee, Payment, Recipient, SendError, Waiting};
use thistle_world::{PATIENCE, Purse};

use crate::completeness::inboxes;
use crate::hostile::{loosen, post, write};
use crate::round_trips::count_requests;
use crate::thawing::hush;
use crate::town::{Holder, Town, named, plain, settled};

fn inbox_of(holder: &Holder) -> Address {
    Address::of(&holder.wallet.address().inbox_key())
}

fn keys_of(holder: &Holder) -> Vec<OneTimeKey> {
    holder.wallet.coins().unwrap().iter().map(|coin| coin.key).collect()
}

#[test]
fn a_known_stall_among_100_nodes_swallows_no_payment_and_freezes_no_healthy_coin() {
    const WALLETS: u32 = 100;
    const GRANT: u64 = 200_000;
    let grants = Vec::from_iter((0..WALLETS).map(|name| (name, GRANT)));
    let mut town = Town::new(1, 100, &grants);
    let mut holders: Vec<Holder> = (0..WALLETS).map(|name| town.create(name)).collect();
    holders.iter().step_by(2).for_each(|holder| town.go_online(holder));
    let (_, stalls) = town.make_stall(keys_of(&holders[0])[0].address());
    let is_lost = |holder: &Holder| stalls.contains(&keys_of(holder)[0].address());
    let frozen: Vec<u64> = holders.iter().map(|it| if is_lost(it) { GRANT } else { 0 }).collect();

    let mut owned: Vec<u64> = frozen.iter().map(|units| GRANT - units).collect();
    let (mut paid, mut unpaid) = (BTreeMap::new(), Vec::new());
    for round in 0..15u32 {
        for holder in holders.iter_mut().skip(1).step_by(2) {
            *holder = town.run_again(holder);
        }
        let mut orders = Vec::new();
        for from in 0..WALLETS as usize {
            let [step, units, ..] = hash("order", &(round, from as u32)).0;
            let (to, units) = ((from + 1 + usize::from(step) % 99) % 100, 1 + u64::from(units));
            let mut payment = named(&format!("{round}-{from}"), &holders[to], units);
            payment.id.take_if(|_| round % 2 == 0);
            orders.push((from, to, units, town.start(&holders[from], payment)));
        }
        let start = town.world.now();
        for (from, to, units, order) in orders {
            // One with an id waits for its frozen coin, until it is cancelled.
            let (payer, id) = (&holders[from], format!("{round}-{from}"));
            let waits = || {
                let orders = payer.wallet.orders().unwrap();
                frozen[from] > 0 && orders.iter().any(|it| it.waiting == Waiting::Stalled)
            };
            assert!(town.world.run_until(PATIENCE, |_| order.is_finished() || waits()));
            if !order.is_finished() && !town.ask(payer, async |it| it.cancel(id).await).unwrap() {
                assert_eq!(town.world.finish(order), Err(SendError::IdClosed));
                unpaid.push("cancelled");
                continue;
            }
            match town.world.finish(order) {
                Ok(receipt) => {
                    paid.insert(receipt.outputs[0].key, to);
                    (owned[from], owned[to]) =
                        (owned[from].wrapping_sub(units), owned[to].wrapping_add(units));
                }
                Err(SendError::Frozen { .. }) if frozen[from] > 0 => unpaid.push("frozen"),
                Err(error) => panic!("{error}"),
            }
        }
        assert!(town.world.now() - start < Duration::from_secs(10), "an order was kept waiting");
    }
    let share: f64 = stalls.cells().iter().map(|cell| cell.share()).sum();
    println!("{share:.3} of the space is stalled; {} paid, and not {unpaid:?}", paid.len());
    assert!(paid.len() * 100 >= 1500 * 85, "{} were paid", paid.len());

    town.world.run_for(Duration::from_secs(5));
    for (number, holder) in holders.iter().enumerate() {
        town.sync(holder);
        let history = holder.history();
        let received = history.iter().filter(|it| matches!(it.kind, Kind::Received { .. }));
        received.for_each(|entry| assert!(paid.remove(&entry.key).is_none_or(|to| to == number)));
        let Balance { spendable, pending, frozen: shown, .. } = holder.balance();
        assert_eq!((spendable.0, pending.0, shown.0), (owned[number], 0, frozen[number]));
    }
    assert_eq!(paid, BTreeMap::new(), "these were paid, and never credited");
    // All that is called spendable can be spent, and the seed alone leads to it.
    for (number, holder) in holders.iter().enumerate().step_by(5) {
        town.crash(holder);
        let restored = town.restore(holder.name);
        let balance = restored.balance();
        assert!(balance.spendable.0 == owned[number] || balance.has_stalled_records, "{balance:?}");
        town.send(&restored, plain(&holders[1], balance.spendable.0)).unwrap();
    }
}

#[test]
fn a_coin_whose_parent_is_in_a_silent_stall_takes_no_healthy_coin_with_it_and_thaws_when_that_reopens()
 {
    // Keys fall at random, and the scene is a stall that has the parent and neither of the shop's coins.
    let scene = |world_seed| {
        let mut town = Town::new(world_seed, 60, &[(1, 1000), (2, 900)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let healthy = keys_of(&shop)[0];
        let parent = keys_of(&payer)[0];
        town.send(&payer, plain(&shop, 100)).unwrap();
        town.sync(&shop);
        let lost = town.world.group(parent.address())[..3].to_vec();
        let falls_in =
            |key: &OneTimeKey| lost.iter().all(|it| town.world.group(key.address()).contains(it));
        let is_apart = !keys_of(&shop).iter().any(falls_in);
        is_apart.then_some((town, payer, shop, healthy, parent))
    };
    let (mut town, payer, shop, healthy, parent) = (1..20).find_map(scene).unwrap();
    let (lost, _) = town.make_stall(parent.address());
    let silence = hush(&mut town, parent.address(), |_| true);

    let shop = town.run_again(&shop);
    let [needed, available, frozen] = [950, 900, 100].map(Amount);
    assert_eq!(
        town.send(&shop, plain(&payer, 950)),
        Err(SendError::Frozen { needed, available, frozen })
    );
    let shop = town.run_again(&shop);
    assert_eq!((shop.balance().spendable, shop.balance().frozen), (available, frozen));
    assert_eq!(
        town.send(&shop, plain(&payer, 50)).unwrap().outputs[0].source,
        Source::Lead(healthy)
    );

    town.world.lift(silence);
    town.reopen(&lost);
    let shop = town.run_again(&shop);
    town.send(&shop, plain(&payer, 950)).unwrap();
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(0));
}

#[test]
fn a_spent_coin_in_a_stall_is_never_counted_as_unspent() {
    // Keys fall at random, and the scene is a stall that has the coin, and no inbox or change.
    let scene = |world_seed| {
        let mut town = Town::new(world_seed, 60, &[(1, 1000)]);
        let (payer, owner) = (town.create(1), town.create(2));
        let parent = keys_of(&payer)[0];
        town.send(&payer, plain(&owner, 100)).unwrap();
        town.sync(&owner);
        let (coin, inbox) = (keys_of(&owner)[0], owner.wallet.address().inbox_key());
        town.send(&owner, plain(&payer, 40)).unwrap();
        town.sync(&owner);
        let lost = town.world.group(coin.address())[..3].to_vec();
        let falls_in = |at: Address| lost.iter().all(|it| town.world.group(at).contains(it));
        let inboxes = [inbox, thistle_client::spare_inbox(&inbox).1].map(|it| Address::of(&it));
        let coins = keys_of(&owner).into_iter().chain([parent]).map(|key| key.address());
        let is_apart = !inboxes.into_iter().chain(coins).any(falls_in);
        is_apart.then_some((town, owner, coin))
    };
    let (mut town, owner, coin) = (1..40).find_map(scene).unwrap();
    town.crash(&owner);
    let (lost, _) = town.make_stall(coin.address());

    let restored = town.restore(2);
    let known = settled(60);
    assert_eq!(restored.balance(), known, "it counts a spent coin");
    for is_online in [false, true] {
        if is_online {
            town.go_online(&restored);
        }
        let (wallet, patience) = (restored.wallet.clone(), Duration::from_secs(20));
        let answers = town.world.block_on(restored.id, async move {
            let has_all = wallet.has_all_receipts(patience).await;
            let has_some = wallet.has_receipts_with("invoice:a", patience).await;
            (wallet.checked_balance(patience).await, has_all, has_some)
        });
        assert_eq!(answers, (known, true, true));
    }
    town.reopen(&lost);
    town.sync(&restored);
    assert_eq!(restored.balance(), settled(60));
}

#[test]
fn an_old_payment_whose_collection_is_aimed_at_a_stall_is_not_credited_until_that_reopens() {
    let mut town = Town::new(1, 60, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let far = |town: &Town, address: Address| {
        let used = [loose.coin.input.key.address(), keys_of(&payer)[0].address(), inbox_of(&shop)];
        let parent = loose.coin.origin.summary.as_ref().unwrap().keys[0].address();
        let lost = town.world.group(address)[..3].to_vec();
        used.into_iter().chain([parent]).all(|it| !town.world.group(it).contains(&lost[0]))
    };
    let aimed = (0..).map(|variant| loose.old_promise(&town, &shop, variant)).find_map(
        |(spend, note, _)| {
            let (view, network) = (shop.wallet.view_keys(), town.world.network());
            let received = view.open(&note, network.genesis()).unwrap();
            let settled = view
                .collection(network.id(), &received.coin, received.version)
                .unwrap()
                .unwrap()
                .coin;
            let target = settled.input.key.address();
            let is_apart = !town
                .world
                .group(received.coin.input.key.address())
                .contains(&town.world.group(target)[0]);
            (far(&town, target) && is_apart).then_some((spend, note, target))
        },
    );
    let (spend, note, target) = aimed.unwrap();
    let (lost, _) = town.make_stall(target);
    town.go_online(&shop);
    assert!(write(&mut town, spend));
    post(&mut town, &shop, vec![note]);
    assert_eq!(town.sync(&shop).stalled_notes, 1);
    assert_eq!(shop.balance(), Balance { pending: Amount(100), ..settled(0) });
    assert_eq!(shop.received(), [""; 0]);
    assert!(matches!(town.send(&shop, plain(&payer, 1)), Err(SendError::Insufficient { .. })));

    town.reopen(&lost);
    town.wait_for(&shop, 100);
}

#[test]
fn an_address_whose_inbox_is_in_a_stall_is_still_paid_and_says_what_it_cannot_know() {
    let mut town = Town::new(1, 60, &[(1, 1000), (1, 1000), (1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 7)).unwrap();
    let (lost, _) = town.make_stall(inbox_of(&shop));
    town.send(&payer, plain(&shop, 20)).unwrap();
    town.sync(&shop);
    let partial = |units| Balance { has_stalled_records: true, complete: false, ..settled(units) };
    assert_eq!(shop.balance(), partial(20));

    town.go_online(&shop);
    town.send(&payer, plain(&shop, 300)).unwrap();
    assert!(town.world.run_until(Duration::from_secs(1), |_| shop.balance() == partial(320)));
    town.reopen(&lost);
    town.wait_for(&shop, 327);
}

#[test]
fn an_id_is_minted_although_every_cell_is_listed_and_pays_once_the_list_is_taken_back() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let stalls = Stalls::new(["*".parse().unwrap()]);
    for node in town.world.nodes() {
        let hint = thistle_protocol::stalls::Message::Hint { id: 0, stalls: stalls.clone() };
        town.world.deliver(node, payer.id, thistle_protocol::Message::Stalls(hint));
    }
    town.world.run_for(Duration::from_secs(1));
    assert_eq!(*town.world.client(payer.id).stalls(), stalls);
    let id = payer.wallet.new_id().unwrap();
    town.go_online(&payer);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(60));
    town.send(&payer, named(&id, &shop, 10)).unwrap();
    town.wait_for(&shop, 10);
}

#[test]
fn a_bare_key_in_a_stall_is_refused() {
    let mut town = Town::new(1, 60, &[(1, 1000)]);
    let payer = town.create(1);
    let coin = town.world.group(keys_of(&payer)[0].address());
    let mut keys = (0..).map(|name| OneTimeKey(Purse::secret(name).public()));
    let key = keys.find(|key| !coin.contains(&town.world.group(key.address())[0])).unwrap();
    town.make_stall(key.address());
    let recipients =
        vec![Recipient { payee: Payee::Key(key), amount: Amount(5), memo: String::new() }];
    assert_eq!(town.send(&payer, Payment { id: None, recipients }), Err(SendError::Stalled));
    assert_eq!(payer.balance().spendable, Amount(1000));
}

#[test]
fn a_server_that_slept_through_a_stall_at_its_inbox_lists_the_spare() {
    let mut town = Town::new(1, 100, &[(1, 1000); 6]);
    let (payer, server) = (town.create(1), town.create(2));
    [&payer, &server].into_iter().for_each(|holder| town.go_online(holder));
    town.world.run_for(Duration::from_secs(5));
    town.world.pause(server.id);
    let lost = town.make_stall(inbox_of(&server)).0;
    town.send(&payer, plain(&server, 30)).unwrap();
    town.reopen(&lost);
    town.world.resume(server.id);
    town.world.run_for(Duration::from_secs(5));
    let wallet = server.wallet.clone();
    let look = async move { wallet.has_all_receipts(Duration::from_secs(5)).await };
    assert!(town.world.block_on(server.id, look));
    assert_eq!(server.balance().spendable.0, 30);
}

#[test]
fn a_restore_ends_although_a_stall_hides_a_home_and_the_first_input_of_a_payment() {
    let scene = |name| {
        let mut town = Town::new(1, 20, &[(name, 600), (name, 400), (name, 50)]);
        let (payer, shop) = (town.create(name), town.create(0));
        let mut coins = payer.wallet.coins().unwrap();
        coins.sort_by_key(|coin| coin.amount);
        let [spare, second, first] = [0, 1, 2].map(|at| coins[at].key.address());
        let lost = town.world.group(first)[..3].to_vec();
        let falls_in = |address| lost.iter().all(|it| town.world.group(address).contains(it));
        let is_apart = ![spare, second].into_iter().chain(inboxes(&town, name, 0)).any(falls_in);
        (town.homes(name).into_iter().filter(|it| falls_in(*it)).count() == 1 && is_apart)
            .then_some((town, payer, shop, first))
    };
    let (mut town, payer, shop, first) = (1..200).find_map(scene).unwrap();
    town.send(&payer, plain(&shop, 990)).unwrap();
    town.sync(&payer);
    town.crash(&payer);
    let (lost, _) = town.make_stall(first);

    let restored = town.restore(payer.name);
    assert_eq!(restored.balance(), settled(60));
    assert!(!restored.wallet.is_restoring(), "no sync can find more");

    town.reopen(&lost);
    let restored = town.run_again(&restored);
    town.sync(&restored);
    assert_eq!(restored.balance(), settled(60));
}

#[test]
fn a_cell_that_reopens_sends_only_the_wallets_that_it_concerns_searching() {
    let mut town = Town::new(1, 60, &[]);
    let holders = Vec::from_iter((1..=8).map(|name| town.create(name)));
    holders.iter().for_each(|holder| town.go_online(holder));
    let (lost, _) = town.make_stall(inbox_of(&holders[0]));
    holders.iter().for_each(|holder| _ = town.sync(holder));
    let are_concerned = Vec::from_iter(holders.iter().map(|it| it.balance().has_stalled_records));
    assert!(are_concerned[0] && are_concerned.contains(&false));
    let requests = Vec::from_iter(holders.iter().map(|it| count_requests(&mut town, it.id)));
    town.reopen(&lost);
    town.world.run_for(Duration::from_secs(60));
    let have_searched = requests.iter().map(|it| it.borrow().contains_key("Peek"));
    assert_eq!(Vec::from_iter(have_searched), are_concerned);
}
