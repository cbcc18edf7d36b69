//! What each way of paying and being paid costs, in round trips and requests.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_liar::Plot;
use thistle_money::Address;
use thistle_protocol::Request;
use thistle_world::{Id, PATIENCE, Verdict};

use crate::town::{Holder, ROUND_TRIP, Town, named, request, settled};

const NODES: usize = 100;

pub fn in_round_trips(time: Duration) -> f64 {
    (time.div_duration_f64(ROUND_TRIP) * 2.0).round() / 2.0
}

pub fn served_pair(nodes: usize) -> (Town, Holder, Holder) {
    served_pair_of(1, nodes)
}

fn served_pair_of(world_seed: u64, nodes: usize) -> (Town, Holder, Holder) {
    let mut town = Town::new(world_seed, nodes, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(5));
    (town, payer, shop)
}

/// A genesis coin has no parent, so its spend needs no certificate.
pub fn leave_genesis(town: &mut Town, payer: &Holder) {
    let other = town.create(9);
    for id in ["first", "second"] {
        town.send(payer, named(id, &other, 1)).unwrap();
        town.world.run_for(Duration::from_secs(1));
    }
}

/// From now until the shop has one more payment. `meanwhile` starts it.
fn until_final(town: &mut Town, shop: &Holder, meanwhile: impl FnOnce(&mut Town)) -> f64 {
    let (is_final, start) = (Rc::new(Cell::new(false)), town.world.now());
    let flag = Rc::clone(&is_final);
    shop.wallet.observe(move |_| flag.set(true));
    meanwhile(town);
    assert!(town.world.run_until(PATIENCE, |_| is_final.get()));
    let taken = in_round_trips(town.world.now() - start);
    town.world.run_for(Duration::from_secs(1));
    taken
}

pub fn pay(town: &mut Town, payer: &Holder, shop: &Holder, id: &str) -> f64 {
    until_final(town, shop, |town| drop(town.start(payer, named(id, shop, 10))))
}

/// A random key may lie in a zone that is known, which spares a lookup. So only this is exact.
fn slowest(times: &[f64]) -> f64 {
    times.iter().copied().fold(0.0, f64::max)
}

/// Counts a machine's requests by kind, from now on.
pub fn count_requests(town: &mut Town, from: Id) -> Rc<RefCell<BTreeMap<String, u32>>> {
    let counts = Rc::<RefCell<BTreeMap<String, u32>>>::default();
    let tally = Rc::clone(&counts);
    town.world.filter(move |envelope| {
        if let Some(request) = request(envelope).filter(|_| envelope.from == from) {
            let kind =
                format!("{request:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            *tally.borrow_mut().entry(kind).or_default() += 1;
        }
        Verdict::Pass
    });
    counts
}

pub fn shown(counts: &RefCell<BTreeMap<String, u32>>) -> String {
    let counts = counts.take().into_iter().map(|(kind, count)| format!("{kind} {count}"));
    counts.collect::<Vec<_>>().join(", ")
}

/// The next command on a wallet's folder, which has all the zones or none but those that it has used.
fn next_command(town: &mut Town, last: &Holder, learns_zones: bool) -> Holder {
    let client = town.world.client(last.id);
    let routes = town.world.block_on(last.id, async move {
        if learns_zones {
            client.learn_zones_to_save().await;
        }
        client.save_routes()
    });
    last.wallet.flush().unwrap();
    town.crash(last);
    let next = town.open(last.name, last.disk.clone());
    town.world.client(next.id).load_routes(&routes).unwrap();
    next
}

#[test]
fn a_callers_id_takes_three_round_trips_to_a_new_shop_as_to_a_known_one() {
    let (mut town, payer, shop) = served_pair(NODES);
    leave_genesis(&mut town, &payer);
    let lookups = |town: &Town| [&payer, &shop].map(|it| town.world.host(it.id).stats().lookups);
    let before = lookups(&town);
    let times = ["a", "b", "c", "d"].map(|id| pay(&mut town, &payer, &shop, id));
    assert_eq!(times, [3.0; 4]);
    assert_eq!(lookups(&town), before);
}

fn prepared_id(town: &mut Town, payer: &Holder) -> String {
    let id = payer.wallet.new_id().unwrap();
    assert!(town.prepare_id(payer, &id));
    id
}

#[test]
fn so_do_a_prepared_id_and_a_minted_one() {
    let (mut town, payer, shop) = served_pair(NODES);
    leave_genesis(&mut town, &payer);
    for id in ["a", "b", "c"] {
        let minted = payer.wallet.new_id().unwrap();
        assert_eq!(pay(&mut town, &payer, &shop, &minted), 3.0);
        assert!(town.prepare_id(&payer, id));
        assert_eq!(pay(&mut town, &payer, &shop, id), 3.0);
    }
}

#[test]
fn an_order_that_comes_during_its_ids_prepare_does_not_begin_another() {
    let (mut town, payer, shop) = served_pair(7);
    for id in ["a", "b", "c", "d"] {
        let wallet = payer.wallet.clone();
        town.world.spawn(payer.id, async move { wallet.prepare_id(id).await });
        town.world.run_for(ROUND_TRIP / 2);
        assert_eq!(pay(&mut town, &payer, &shop, id), 3.0);
    }
}

#[test]
fn a_recipient_that_starts_with_the_payment_and_knows_only_the_seeds_takes_five() {
    let (mut town, payer, _) = served_pair(NODES);
    let times = [10, 11, 12, 13, 14, 15, 16, 17].map(|name| {
        let id = prepared_id(&mut town, &payer);
        let person = town.open(name, thistle_store::MemoryStore::new());
        person.wallet.go_online();
        let taken = pay(&mut town, &payer, &person, &id);
        town.crash(&person);
        taken
    });
    assert_eq!(slowest(&times), 5.0, "{times:?}");
}

#[test]
fn a_served_wallet_learns_every_zone_with_about_one_lookup_for_two() {
    let (town, payer, _) = served_pair(250);
    assert!(town.world.client(payer.id).knows_all_zones());
    let lookups = town.world.host(payer.id).stats().lookups;
    assert!(lookups <= 250 / 4, "{lookups}");
}

/// The round trips of one payment for each pair of silent members, with `rest` between two.
fn pay_beside_each_silent_pair(world_seed: u64, rest: Duration) -> Vec<f64> {
    let (mut town, payer, shop) = served_pair_of(world_seed, 7);
    leave_genesis(&mut town, &payer);
    let (nodes, mut times) = (town.world.nodes(), Vec::new());
    for (index, first) in nodes.iter().enumerate() {
        for second in &nodes[index + 1..] {
            let silent = [*first, *second];
            let filter = town.world.filter(move |envelope| {
                if silent.contains(&envelope.from) { Verdict::Drop } else { Verdict::Pass }
            });
            let id = prepared_id(&mut town, &payer);
            times.push(pay(&mut town, &payer, &shop, &id));
            town.world.lift(filter);
            town.world.run_for(rest);
        }
    }
    times
}

#[test]
fn no_two_silent_members_make_a_payment_wait_for_a_timer() {
    assert_eq!(pay_beside_each_silent_pair(1, Duration::from_secs(2)), [3.0; 21]);
}

#[test]
fn nor_do_two_that_fall_silent_as_two_others_return() {
    let times =
        Vec::from_iter((1..=8).flat_map(|it| pay_beside_each_silent_pair(it, Duration::ZERO)));
    assert!(slowest(&times) <= 4.0, "it waits for a timer: {times:?}");
}

#[test]
fn nor_do_as_many_dead_and_lying_nodes_as_the_groups_can_bear() {
    let (mut town, payer, shop) = served_pair(NODES);
    let groups: BTreeSet<_> =
        (0..4000).map(|number| town.world.group(Address(hash("sample", &number)))).collect();
    let mut faulty = Vec::new();
    for node in town.world.nodes() {
        let has_room = |group: &Vec<Id>| group.iter().filter(|it| faulty.contains(*it)).count() < 2;
        if groups.iter().filter(|group| group.contains(&node)).all(has_room) {
            faulty.push(node);
        }
    }
    assert!(faulty.len() > NODES / 8, "{}", faulty.len());
    let (liars, dead) = faulty.split_at(faulty.len() / 3);
    let secrets: Vec<_> = liars.iter().map(|id| town.world.secret(*id).clone()).collect();
    liars.iter().for_each(|id| town.world.corrupt(*id, Plot::new(1, secrets.clone())));
    dead.iter().for_each(|id| town.world.crash(*id));
    let times = [(); 30].map(|()| {
        let id = prepared_id(&mut town, &payer);
        pay(&mut town, &payer, &shop, &id)
    });
    assert_eq!(times, [3.0; 30]);
}

#[test]
fn a_certificate_outlasts_a_member_that_did_not_sign_it() {
    let (mut town, payer, shop) = served_pair(20);
    leave_genesis(&mut town, &payer);
    let settled = Rc::new(Cell::new(None));
    let (seen, from) = (Rc::clone(&settled), payer.id);
    let deafness = town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Settle { lock, .. }) if envelope.from == from => {
            seen.set(seen.get().or(Some((*lock, envelope.to))));
            let is_lost = seen.get() == Some((*lock, envelope.to));
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    pay(&mut town, &payer, &shop, "parent");
    town.world.lift(deafness);
    let (lock, outsider) = settled.get().unwrap();
    town.world.crash(outsider);
    assert!(town.world.run_until(PATIENCE, |it| !it.group(lock.address()).contains(&outsider)));
    town.world.run_for(Duration::from_secs(2));
    let client = town.world.client(payer.id);
    town.world.block_on(payer.id, async move { client.is_settled(lock).await }).unwrap();

    let reads = Rc::new(Cell::new(0));
    let count = Rc::clone(&reads);
    town.world.filter(move |envelope| {
        count.update(|count| {
            count + u32::from(request(envelope).is_some_and(|it| it.address() == lock.address()))
        });
        Verdict::Pass
    });
    assert_eq!((pay(&mut town, &payer, &shop, "child"), reads.get()), (3.0, 0));
}

#[test]
fn a_served_wallet_archives_in_one_round_trip() {
    let (mut town, _, shop) = served_pair(NODES);
    let times = ["a", "b", "c"].map(|name| {
        let (wallet, start) = (shop.wallet.clone(), town.world.now());
        town.world.block_on(shop.id, async move {
            wallet.attach(name.into(), vec![]).unwrap();
            wallet.await_archived(name).await.unwrap();
        });
        in_round_trips(town.world.now() - start)
    });
    assert_eq!(times, [1.0; 3]);
}

/// Pays as a command does. Returns the round trips until that is final, and from the receipt to the exit.
fn run_send(town: &mut Town, payer: &Holder, shop: &Holder, id: &str) -> (f64, f64) {
    let (wallet, client, payment) =
        (payer.wallet.clone(), town.world.client(payer.id), named(id, shop, 10));
    let mut command = town.world.spawn(payer.id, async move {
        wallet.send(payment).await.unwrap();
        let paid_at = client.now();
        wallet.archive().await.unwrap();
        in_round_trips(client.now() - paid_at)
    });
    (until_final(town, shop, |_| {}), command.try_take().unwrap())
}

#[test]
fn a_command_pays_in_four_round_trips_with_all_routes_and_one_more_with_few() {
    // With few, each payment needs a lookup or not by where its random keys fall.
    for (learns_zones, round_trips) in [(true, 4.0..=4.0), (false, 4.0..=5.5)] {
        let mut town = Town::new(1, NODES, &[(1, 1_000_000)]);
        let (mut payer, shop) = (town.create(1), town.create(2));
        town.go_online(&shop);
        town.world.run_for(Duration::from_secs(5));
        let times = ["a", "b", "c", "d"].map(|id| {
            payer = next_command(&mut town, &payer, learns_zones);
            let requests = count_requests(&mut town, payer.id);
            let (taken, to_exit) = run_send(&mut town, &payer, &shop, id);
            if learns_zones {
                assert_eq!(to_exit, 1.0);
                // Its own, and the parent that a genesis coin lacks.
                let settles = if id == "a" { 7 } else { 14 };
                // Two heads, of which the third home gets the last, and now and then a page.
                let all = |accepts| {
                    format!("Accept {accepts}, Check 7, Hint 3, Post 7, Prepare 14, Settle {settles}, Write 7")
                };
                let shown = shown(&requests);
                assert!(shown == all(35) || shown == all(56), "{shown}");
            }
            taken
        });
        assert!(round_trips.contains(&slowest(&times)), "{times:?}");
    }
}

#[test]
fn a_command_looks_up_a_new_payees_inbox_beside_its_prepares() {
    let mut town = Town::new(1, NODES, &[(1, 1_000_000)]);
    let payer = town.create(1);
    payer.wallet.flush().unwrap();
    town.crash(&payer);
    let times = [2, 3, 4, 5].map(|name| {
        let shop = town.create(name);
        town.go_online(&shop);
        town.world.run_for(Duration::from_secs(5));
        // It has no routes at all.
        let command = town.open(1, payer.disk.clone());
        let (taken, _) = run_send(&mut town, &command, &shop, &name.to_string());
        town.crash(&command);
        taken
    });
    assert_eq!(slowest(&times), 5.0, "{times:?}");
}

#[test]
fn a_sync_with_one_receipt_takes_four_round_trips() {
    let mut town = Town::new(1, NODES, &[(1, 1_000_000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
    for (coins, id) in (1..).zip(["a", "b", "c", "d", "e"]) {
        town.send(&payer, named(id, &shop, coins)).unwrap();
        shop = next_command(&mut town, &shop, true);
        let (requests, start) = (count_requests(&mut town, shop.id), town.world.now());
        assert_eq!(town.sync(&shop).received, 1);
        assert_eq!(in_round_trips(town.world.now() - start), 4.0);
        // One head, which the third home is shown too.
        let checks = 7 * coins;
        assert_eq!(
            shown(&requests),
            format!("Accept 21, Check {checks}, Clear 7, List 14, Prepare 14, Settle 7, Take 1"),
            "for {id}"
        );
        assert_eq!(shop.balance(), settled((1..=coins).sum()));
    }
}

/// A wallet with seven coins, and a served shop.
fn synced_pair() -> (Town, Holder, Holder) {
    let mut town = Town::new(1, NODES, &[100, 90, 80, 70, 60, 50, 40].map(|units| (1, units)));
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(5));
    (town, payer, shop)
}

fn pay_units(town: &mut Town, payer: &Holder, shop: &Holder, units: u64) -> f64 {
    until_final(town, shop, |town| drop(town.start(payer, named(&units.to_string(), shop, units))))
}

#[test]
fn a_sync_slows_no_later_command() {
    let (mut town, mut payer, shop) = synced_pair();
    // The last two need two coins and three.
    let times = [99, 89, 140, 145].map(|units| {
        payer = next_command(&mut town, &payer, true);
        let taken = pay_units(&mut town, &payer, &shop, units);
        town.sync(&payer);
        taken
    });
    assert_eq!(times, [4.0; 4]);
}

/// The second copy pays by a command, and is then served.
fn served_second_copy() -> (Town, Holder, Holder) {
    let (mut town, first, shop) = synced_pair();
    let second = town.open(1, first.disk.snapshot());
    town.sync(&second);
    let second = next_command(&mut town, &second, true);
    assert_eq!(pay_units(&mut town, &second, &shop, 150), 4.0);
    town.sync(&second);
    let served = next_command(&mut town, &second, true);
    town.go_online(&served);
    town.world.run_for(Duration::from_secs(5));
    (town, served, shop)
}

#[test]
fn nor_a_served_wallet_nor_a_second_copy_that_has_synced() {
    let (mut town, served, shop) = served_second_copy();
    assert_eq!([140, 100].map(|units| pay_units(&mut town, &served, &shop, units)), [4.0, 4.0]);
    let (mut town, served, shop) = served_second_copy();
    let requests = count_requests(&mut town, served.id);
    assert_eq!(pay_units(&mut town, &served, &shop, 340), 4.0);
    // The intent and its end, and perhaps a page.
    assert!(requests.borrow()["Accept"] <= 2 * 14 + 21, "{requests:?}");
}

#[test]
fn nor_one_that_has_been_silent() {
    for (seed, has_paid) in (1..=6).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut town = Town::new(seed, NODES, &[(1, 100), (3, 1000)]);
        let (first, shop, bank) = (town.create(1), town.create(2), town.create(3));
        let second = town.open(1, first.disk.snapshot());
        if has_paid {
            town.send(&second, named("earlier", &bank, 1)).unwrap();
            town.sync(&second);
        }
        let second = next_command(&mut town, &second, true);
        town.send(&bank, named("larger", &first, 500)).unwrap();
        town.sync(&first);
        town.go_online(&shop);
        town.world.run_for(Duration::from_secs(5));
        let taken = pay_units(&mut town, &second, &shop, 10);
        assert_eq!(taken, 4.0, "seed {seed}");
    }
}
