//! Trips with crashes, rivals and burns. The town checks that no key signs twice.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::{OneTimeKey, Spend};
use thistle_protocol::Request;
use thistle_world::{Links, Verdict};

use super::*;
use crate::copies::kill_after;
use crate::restoring::watch_only;
use crate::town::{request, seeds, settled, silence};

/// Two merges and one of those, a split, and three payments of 100.
fn three_payments(town: &Town, coins: &[Coin], shop: &Holder) -> File {
    sign(town, coins, ["a", "b", "c"].map(|id| order(town, &named(id, shop, 100))).to_vec()).0
}

#[test]
fn a_desk_that_is_killed_anywhere_in_a_trip_pays_it_once_however_it_comes_back() {
    let mut outcomes = Vec::new();
    for (round, messages) in (0..).step_by(23).enumerate() {
        let (mut town, coins, desk, shop) = scene(round as u64, &[50; 18]);
        let file = three_payments(&town, &coins, &shop);
        desk.wallet.flush().unwrap();
        let backup = desk.disk.snapshot();
        let was_killed = kill_after(&mut town, &desk, messages, |town| start(town, &desk, &file));
        let disk = [desk.disk.clone(), backup, MemoryStore::new()][round % 3].clone();
        let next = open_desk(&mut town, COLD, disk);
        // The file may be lost too, and the log has all of it or none.
        town.sync(&next);
        let paid = takings(&mut town, &shop).len();
        assert_eq!(next.balance(), settled(900 - 100 * paid as u64), "{messages}");
        assert_eq!(submit(&mut town, &next, &file), Ok(paid > 0), "{messages}");
        assert_eq!(takings(&mut town, &shop), ["a", "b", "c"], "{messages}");
        assert_eq!((count_sent(&next), next.balance()), (3, settled(600)));
        outcomes.push(paid);
        if !was_killed {
            break;
        }
    }
    outcomes.dedup();
    assert_eq!(outcomes, [0, 3]);
}

#[test]
fn two_desks_and_a_copy_with_the_seed_that_race_pay_an_id_once() {
    let mut winners = Vec::new();
    for delay_ms in (0..900).step_by(25) {
        let (mut town, coins, first, shop) = scene(delay_ms, &[600, 400]);
        let (second, hot) = (new_desk(&mut town, COLD), town.restore(COLD));
        let files = [&coins[..], &coins[..1]].map(|it| sign_payment(&town, it, "rent", &shop, 500));
        let rival = &files[delay_ms as usize / 25 % 2];
        let trips = [start(&mut town, &first, &files[0]), start(&mut town, &second, rival)];
        town.world.run_for(Duration::from_millis(delay_ms));
        let receipt = town.send(&hot, named("rent", &shop, 500)).unwrap();
        let ends = trips.map(|trip| town.world.finish(trip));
        for end in &ends {
            match end {
                Ok((it, is_paid)) => {
                    assert!(*is_paid && it.transactions.contains(&receipt.transaction))
                }
                Err(error) => {
                    assert!(matches!(error, SubmitError::Void(_) | SubmitError::CoinUsed))
                }
            }
        }
        winners.push(ends.iter().any(Result::is_ok));
        assert_eq!(takings(&mut town, &shop), ["rent"]);
        town.drain(&hot, 500);
    }
    assert!(winners.contains(&true) && winners.contains(&false));
}

/// Counts the spends that are sent of keys other than these.
fn count_later_spends(town: &mut Town, coins: &[Coin]) -> Rc<Cell<u32>> {
    let roots: Vec<OneTimeKey> = coins.iter().map(|it| it.input.key).collect();
    let sent = Rc::new(Cell::new(0));
    let count = Rc::clone(&sent);
    town.world.filter(move |envelope| {
        if let Some(Request::Write { spend, .. }) = request(envelope) {
            count.update(|count| count + u32::from(!roots.contains(&spend.key)));
        }
        Verdict::Pass
    });
    sent
}

/// Logs the file, and leaves the first coin's spend unsent.
fn submit_but_for_one(town: &mut Town, desk: &Holder, file: &File, coin: &Coin) {
    let (id, key) = (desk.id, coin.input.key);
    town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Write { spend, .. }) if envelope.from == id && spend.key == key => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let file = file.clone();
    town.ask(desk, async move |wallet| wallet.submit(file, &Default::default()).await).unwrap();
    town.world.run_for(Duration::from_secs(5));
}

#[test]
fn nothing_is_sent_before_its_parents_are_final_or_counts_as_paid_for_having_a_child() {
    let (mut town, coins, desk, shop) = scene(1, &[500, 400]);
    let (file, sent) =
        (three_payments(&town, &coins, &shop), count_later_spends(&mut town, &coins));
    submit_but_for_one(&mut town, &desk, &file, &coins[0]);
    let watcher = watch_only(&mut town, COLD);
    town.sync(&watcher);
    for copy in [&desk, &watcher] {
        let balance = copy.balance();
        assert_eq!((count_sent(copy), balance.spendable.0 + balance.pending.0), (0, 600));
    }
    assert_eq!((sent.get(), takings(&mut town, &shop)), (0, vec![]));
    let second = new_desk(&mut town, COLD);
    assert_eq!((takings(&mut town, &shop).len(), second.balance()), (3, settled(600)));
}

/// Other software pays the whole coin to `to`, from the machine of `at`.
fn spend_elsewhere(town: &mut Town, coin: &Coin, to: &Holder, at: &Holder) {
    town.cheats.borrow_mut().push(coin.input.key);
    let (keys, coins) = (keys(town, COLD), [coin.clone()]);
    let (plan, _) = sign_payment(town, &coins, "other", to, coin.input.amount.0).remove(0);
    let built = Built::new(plan, &coins, &keys).unwrap();
    let spend = keys.spending().unwrap().sign(&built.assembled, coin).unwrap();
    let client = town.world.client(at.id);
    town.world.block_on(at.id, async move { client.write(&spend).await }).unwrap();
}

#[test]
fn a_burn_ends_its_descendants_loses_its_money_once_and_frees_their_rows() {
    let (mut town, coins, desk, shop) = scene(1, &[500, 400, 700]);
    let rows = payroll(&town, &shop, 501);
    let file = sign_payout(&mut town, &desk, &coins[..2], &rows);
    submit_but_for_one(&mut town, &desk, &file, &coins[0]);
    town.crash(&desk);
    spend_elsewhere(&mut town, &coins[0], &desk, &shop);

    let sent = count_later_spends(&mut town, &coins);
    let second = open_desk(&mut town, COLD, MemoryStore::new());
    let trip = start(&mut town, &second, &file);
    assert!(!town.world.finish(trip).unwrap().1);
    let hot = town.restore(COLD);
    for copy in [&second, &hot] {
        town.sync(copy);
        let lost = copy.history().into_iter().filter(|it| it.kind == Kind::Lost);
        assert_eq!((lost.map(|it| it.amount.0).sum::<u64>(), copy.balance()), (900, settled(700)));
        let payout = &copy.wallet.payouts().unwrap()[0];
        assert_eq!((payout.is_held, payout.unpaid), (true, 501));
    }
    assert_eq!((sent.get(), takings(&mut town, &shop)), (0, vec![]));
}

/// Three merges, of 16, 16 and 2 coins of 10 units, and a fourth of those three. A coin of the merge at `burnt` is
/// spent elsewhere, and the desk leaves the merge at `unsent` to others too.
fn burn_one_merge(burnt: usize, unsent: usize) -> (Town, File, Holder) {
    let (mut town, coins, desk, shop) = scene(1, &[10; 34]);
    let file = three_payments(&town, &coins, &shop);
    let (id, key) = (desk.id, coins[16 * unsent].input.key);
    town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Write { spend, .. }) if envelope.from == id && spend.key == key => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    submit_but_for_one(&mut town, &desk, &file, &coins[16 * burnt]);
    town.crash(&desk);
    spend_elsewhere(&mut town, &coins[16 * burnt], &desk, &shop);
    (town, file, shop)
}

fn lost_units(copy: &Holder) -> u64 {
    copy.history().into_iter().filter(|it| it.kind == Kind::Lost).map(|it| it.amount.0).sum()
}

#[test]
fn a_burn_spares_the_coins_that_a_later_merge_would_have_joined_to_it() {
    for (burnt, unsent) in [(0, 0), (1, 1), (0, 1), (1, 0)] {
        let (mut town, file, shop) = burn_one_merge(burnt, unsent);
        let desks = [(); 2].map(|()| open_desk(&mut town, COLD, MemoryStore::new()));
        let trips = desks.each_ref().map(|desk| start(&mut town, desk, &file));
        assert_eq!(trips.map(|trip| town.world.finish(trip).unwrap().1), [false; 2]);
        let (hot, watcher) = (town.restore(COLD), watch_only(&mut town, COLD));
        for copy in [&desks[0], &desks[1], &hot, &watcher] {
            town.sync(copy);
            assert_eq!((lost_units(copy), copy.balance()), (160, settled(180)));
        }
        let spared = hot.wallet.coins().unwrap();
        town.send(&hot, named("rent", &shop, 180)).unwrap();
        assert_eq!((spared.len(), takings(&mut town, &shop)), (2, vec!["rent".to_owned()]));
        for copy in [&desks[0], &desks[1], &watcher] {
            town.sync(copy);
            assert_eq!((copy.balance(), copy.logged()), (settled(0), hot.logged()));
        }
    }
}

/// The spends of the fourth merge's spared coins, as the file has them.
fn old_spends(town: &Town, file: &File) -> Vec<Spend> {
    let (keys, mut coins) = (keys(town, COLD), Vec::new());
    for ((plan, _), inputs) in file.iter().zip(grants(town, 34).chunks(MAX_INPUTS)) {
        coins.extend(Built::new(plan.clone(), inputs, &keys).unwrap().change);
    }
    let merge = Built::new(file[3].0.clone(), &coins, &keys).unwrap().assembled;
    let spends = coins.into_iter().zip(&file[3].1).skip(1);
    spends.map(|(it, by)| merge.signed_spend(it.input.key, *by, it.origin).unwrap()).collect()
}

/// Nodes check each spend against its own parents, so they take these.
#[test]
fn whoever_has_the_file_can_destroy_a_spared_coin_but_undo_no_payment() {
    let (mut town, file, shop) = burn_one_merge(0, 0);
    let (hot, spends) = (town.restore(COLD), old_spends(&town, &file));
    town.cheats.borrow_mut().extend(spends.iter().map(|it| it.key));
    town.sync(&hot);
    town.send(&hot, named("rent", &shop, 160)).unwrap();
    let client = town.world.client(shop.id);
    let write = async move { (client.write(&spends[0]).await, client.write(&spends[1]).await) };
    let (of_the_spent, of_the_unspent) = town.world.block_on(shop.id, write);
    assert!(of_the_spent.is_err() && of_the_unspent.is_ok());
    town.sync(&hot);
    assert_eq!((lost_units(&hot), hot.balance()), (180, settled(0)));
    town.drain(&shop, 160);
}

#[test]
fn a_trip_is_not_logged_while_one_of_its_coins_is_out_of_reach() {
    let (mut town, coins, desk, shop) = scene(1, &[500, 400]);
    let file = three_payments(&town, &coins, &shop);
    let cut = silence(&mut town, &desk, vec![coins[1].input.key.address()]);
    let trip = start(&mut town, &desk, &file);
    town.world.run_for(Duration::from_secs(30));
    assert_eq!(desk.wallet.is_id_taken("a"), Ok(false));
    town.world.lift(cut);
    assert!(town.world.finish(trip).unwrap().1);
}

#[test]
fn a_desk_waits_for_a_payment_that_a_copy_with_the_seed_has_left_half_done() {
    for messages in (0..120).step_by(7) {
        let (mut town, _, desk, shop) = scene(1, &[1000]);
        let hot = town.restore(COLD);
        kill_after(&mut town, &hot, messages, |town| town.start(&hot, named("rent", &shop, 10)));
        let unfinished = town.try_sync(&desk).unwrap().unfinished;
        let paid = takings(&mut town, &shop).len() as u64;
        assert!(unfinished > 0 || desk.balance() == settled(1000 - 10 * paid), "{messages}");
        let hot = town.restore(COLD);
        town.send(&hot, named("rent", &shop, 10)).unwrap();
        town.sync(&desk);
        assert_eq!(
            (takings(&mut town, &shop), desk.balance()),
            (vec!["rent".into()], settled(990))
        );
    }
}

#[test]
fn two_desks_pay_a_payout_once_on_lossy_links_while_nodes_and_desks_are_killed() {
    for world_seed in seeds("THISTLE_DESK_SEEDS", 0..6) {
        let (mut town, coins, first, shop) = scene(world_seed, &[100; 20]);
        let rows = payroll(&town, &shop, 1001);
        let file = sign_payout(&mut town, &first, &coins, &rows);
        let mut desks = [first, open_desk(&mut town, COLD, MemoryStore::new())];
        let (delay, jitter) = (Duration::from_millis(30), Duration::from_millis(60));
        town.world.set_links(Links { delay, jitter, loss: 0.05, ..Links::default() });
        let nodes = town.world.group(coins[0].input.key.address());
        for round in 0..6u8 {
            let [node, pause, which, keeps_disk, ..] =
                hash("storm", &(world_seed, round)).0.map(usize::from);
            let down = [node, node + 1].map(|at| nodes[at % nodes.len()]);
            down.iter().for_each(|node| town.world.crash(*node));
            let _trips = desks.each_ref().map(|desk| start(&mut town, desk, &file));
            town.world.run_for(Duration::from_millis(8 * pause as u64));
            let desk = &mut desks[which % 2];
            town.crash(desk);
            let disk = if keeps_disk % 2 == 0 { desk.disk.clone() } else { MemoryStore::new() };
            *desk = open_desk(&mut town, COLD, disk);
            down.iter().for_each(|node| town.world.restart(*node));
        }
        for desk in &desks {
            submit(&mut town, desk, &file).unwrap();
            town.sync(desk);
            assert_eq!((count_sent(desk), desk.balance()), (1001, settled(999)), "{world_seed}");
        }
        assert_eq!(takings(&mut town, &shop), ["0", "1000", "500"], "{world_seed}");
    }
}

#[test]
fn a_trip_with_a_frozen_coin_ties_up_no_other_and_pays_once_the_cell_reopens() {
    let (mut town, coins, desk, shop) = scene_on(1, 30, &[500, 400]);
    let file = three_payments(&town, &coins, &shop);
    let (lost, _) = town.make_stall(coins[0].input.key.address());
    assert_eq!(submit(&mut town, &desk, &file), Err(SubmitError::Frozen));
    assert_eq!(desk.wallet.is_id_taken("a"), Ok(false));
    town.reopen(&lost);
    assert_eq!(submit(&mut town, &desk, &file), Ok(false));
    assert_eq!(takings(&mut town, &shop), ["a", "b", "c"]);
}

/// Or a month that has been closed would change.
#[test]
fn a_complete_copy_knows_the_date_that_an_unfinished_payment_will_have() {
    let (mut town, coins, desk, shop) = scene(1, &[500, 400]);
    let file = three_payments(&town, &coins, &shop);
    submit_but_for_one(&mut town, &desk, &file, &coins[0]);
    let watcher = watch_only(&mut town, COLD);
    assert!(town.sync(&watcher).balance.complete);
    let since = watcher.wallet.unfinished_since().unwrap();
    new_desk(&mut town, COLD);
    town.sync(&watcher);
    let sent = watcher.history().into_iter().filter(|it| matches!(it.kind, Kind::Sent { .. }));
    assert_eq!((since.is_some(), sent.map(|it| it.unix_ms).min()), (true, since));
    assert_eq!(watcher.wallet.unfinished_since(), Ok(None));
}

fn dates(copy: &Holder) -> Vec<u64> {
    let payments = copy.history().into_iter().filter(|it| it.amount.0 == 100);
    payments.map(|it| it.unix_ms).collect()
}

/// Or it would enter a month that has been closed.
#[test]
fn a_trip_is_dated_when_it_is_submitted_for_its_payer_and_its_recipient() {
    let (mut town, coins, desk, shop) = scene(1, &[500, 400]);
    let file = three_payments(&town, &coins, &shop);
    town.world.run_for(Duration::from_secs(120));
    town.sync(&shop);
    let start = town.world.now().as_millis() as u64;
    assert_eq!(submit(&mut town, &desk, &file), Ok(false));
    let date = dates(&desk)[0];
    assert!((start..=town.world.now().as_millis() as u64).contains(&date), "{date}");
    town.world.run_for(Duration::from_secs(120));
    assert_eq!(submit(&mut town, &desk, &file), Ok(true));
    town.sync(&shop);
    for copy in [&desk, &new_desk(&mut town, COLD), &shop] {
        assert_eq!(dates(copy), [date; 3]);
    }
}

#[test]
fn desks_that_submit_one_trip_at_once_agree_on_its_date() {
    for delay_ms in (1..400).step_by(20) {
        let (mut town, coins, desk, shop) = scene(delay_ms, &[500, 400]);
        let (file, other) = (three_payments(&town, &coins, &shop), new_desk(&mut town, COLD));
        coins.iter().for_each(|coin| other.wallet.import_coin(coin.clone()).unwrap());
        let first = start(&mut town, &desk, &file);
        town.world.run_for(Duration::from_millis(delay_ms));
        let second = start(&mut town, &other, &file);
        for trip in [first, second] {
            assert!(town.world.finish(trip).unwrap().1, "{delay_ms}");
        }
        assert_eq!((dates(&desk).len(), dates(&desk)), (3, dates(&other)), "{delay_ms}");
        assert_eq!(takings(&mut town, &shop), ["a", "b", "c"], "{delay_ms}");
    }
}

/// The copy that finds the burn has the spared coins before the log does.
#[test]
fn spared_coins_are_spent_once_by_copies_that_race_to_find_the_burn() {
    for delay_ms in (0..1200).step_by(150) {
        let (mut town, file, shop) = burn_one_merge(delay_ms as usize / 150 % 2, 1);
        let hots = [(); 2].map(|()| town.seed_only(COLD));
        let desk = open_desk(&mut town, COLD, MemoryStore::new());
        hots.iter().for_each(|hot| town.serve(hot));
        let old = start(&mut town, &desk, &file);
        assert!(
            town.world.run_until(Duration::from_secs(60), |_| hots[0].balance().spendable.0 == 180)
        );
        let rent = town.start(&hots[0], named("rent", &shop, 170));
        town.world.run_for(Duration::from_millis(delay_ms));
        let again = town.start(&hots[1], named("rent", &shop, 170));
        town.world.finish(rent).unwrap();
        _ = town.world.finish(again);
        assert!(!town.world.finish(old).unwrap().1);
        town.world.run_for(Duration::from_secs(70));
        let late = open_desk(&mut town, COLD, MemoryStore::new());
        let old = start(&mut town, &late, &file);
        assert!(!town.world.finish(old).unwrap().1);
        for copy in [&hots[0], &hots[1], &desk, &late] {
            town.sync(copy);
            assert_eq!((lost_units(copy), copy.balance()), (160, settled(10)), "{delay_ms}");
        }
        assert_eq!(takings(&mut town, &shop), ["rent"]);
    }
}

#[test]
fn a_desk_that_is_killed_as_it_finds_a_burn_spares_the_same_coins_for_the_next_trip() {
    for (round, messages) in (0..).step_by(61).enumerate() {
        let (mut town, file, shop) = burn_one_merge(round % 2, 1);
        let desk = open_desk(&mut town, COLD, MemoryStore::new());
        let was_killed = kill_after(&mut town, &desk, messages, |town| start(town, &desk, &file));
        let next =
            open_desk(&mut town, COLD, [desk.disk, MemoryStore::new()][round / 2 % 2].clone());
        let old = start(&mut town, &next, &file);
        assert!(!town.world.finish(old).unwrap().1);
        town.sync(&next);
        next.wallet.flush().unwrap();
        let disk = Box::new(next.disk.snapshot());
        let books = thistle_books::Books::open(disk, &keys(&town, COLD), false).unwrap();
        let spared = next.wallet.coins().unwrap().into_iter();
        let spared = Vec::from_iter(spared.map(|it| books.unspent(&it.key).unwrap().unwrap()));
        let new = sign_payment(&town, &spared, "rent", &shop, 170);
        assert_eq!(submit(&mut town, &next, &new), Ok(false), "{messages}");
        let (hot, watcher) = (town.restore(COLD), watch_only(&mut town, COLD));
        let old = start(&mut town, &next, &file);
        assert!(!town.world.finish(old).unwrap().1);
        for copy in [&next, &hot, &watcher] {
            town.sync(copy);
            assert_eq!((lost_units(copy), copy.balance()), (160, settled(10)), "{messages}");
            assert_eq!(copy.logged(), hot.logged());
        }
        assert_eq!(takings(&mut town, &shop), ["rent"]);
        if !was_killed {
            break;
        }
    }
}
