//! What a shop with many coins calls complete, beside faults, other copies and other software.

use std::time::Duration;

use thistle_money::{Coin, WalletKeys};
use thistle_protocol::{Message, Reply, Request};
use thistle_store::{Store, Table};
use thistle_wallet::{Balance, Kind, Payment};
use thistle_world::Verdict;

use crate::completeness::{has_receipts_with, inboxes, look};
use crate::freshness::shower;
use crate::hostile::{Loose, pay};
use crate::many_coins::{deafen, recent, undated};
use crate::other_spenders::corrupt_two;
use crate::payouts;
use crate::restoring::watch_only;
use crate::town::{Holder, Town, named, plain, recipient, request, seed, seeds, settled};

const SECOND: Duration = Duration::from_secs(1);

/// Other software spends it, and logs nothing.
fn spend_the_largest_coin(town: &mut Town, owner: &Holder, to: &Holder) {
    let key = owner.wallet.coins().unwrap()[0].key;
    owner.wallet.flush().unwrap();
    let state = owner.disk.snapshot().get(Table(1), &key.0.0).unwrap().unwrap();
    let coin: Coin = borsh::from_slice(&state[1..]).unwrap();
    let secret = WalletKeys::from_seed(&seed(owner.name).0).secret(&coin);
    let (spend, _) = Loose { secret, coin }.promise(town, to, 0);
    assert!(pay(town, spend));
}

#[test]
fn a_pass_asks_after_change_that_another_copy_has_made_before_its_date() {
    let mut town = Town::new(1, 7, &[(1, 900), (3, 1_000_000)]);
    let (owner, payer) = (town.create(1), town.create(3));
    shower(&mut town, &payer, &owner, 300, 1);
    let (opened, shop) = (town.world.now(), watch_only(&mut town, 1));
    town.serve(&shop);
    town.world.run_for(20 * SECOND);
    town.send(&owner, plain(&payer, 100)).unwrap();
    spend_the_largest_coin(&mut town, &owner, &payer);
    let spent_unix_ms = (town.world.now() - opened).as_millis() as u64;
    town.world.run_for(70 * SECOND);
    let balance = recent(&mut town, &shop);
    assert!(balance.coins_checked_unix_ms > Some(spent_unix_ms), "{balance:?}");
    assert_eq!(undated(balance), settled(300));
}

/// Each sale's note is posted to five members only, and two honest members answer the shop late.
#[test]
fn bookmarks_hide_no_sale_while_members_restart_lose_their_disks_and_leave() {
    for world_seed in seeds("THISTLE_SHOP_SEEDS", 1..3) {
        let mut town = Town::new(world_seed, 10, &[(3, 1_000_000)]);
        let (owner, payer) = (town.create(1), town.create(3));
        shower(&mut town, &payer, &owner, 2100, 1);
        let shop = watch_only(&mut town, 1);
        town.serve(&shop);
        town.world.run_for(20 * SECOND);
        deafen(&mut town, &shop);
        let (inbox, mut units) = (inboxes(&town, 1, 0)[0], 2100);
        for round in 0..10 {
            let mut group = town.world.group(inbox);
            group.rotate_left((round * 3 + world_seed as usize) % 7);
            match round {
                1 | 6 => [group[0], group[3]].into_iter().for_each(|node| {
                    town.world.crash(node);
                    town.world.restart(node);
                }),
                2 | 7 => town.world.wipe(group[0]),
                3 => town.world.crash(group[0]),
                5 => town.world.retire(group[0]),
                // It logs the sales, and clears their notes.
                8 => town.ask(&owner, async |wallet| _ = wallet.refresh().await.unwrap()),
                _ => {}
            }
            let (payer_id, shop_id) = (payer.id, shop.id);
            let filter = town.world.filter(move |it| {
                let is_post = matches!(request(it), Some(Request::Post { .. }));
                let is_listing = matches!(
                    it.message,
                    Message::Reply { body: Reply::Arrivals { .. } | Reply::NoteIds { .. }, .. }
                );
                if it.from == payer_id && is_post && [group[0], group[6]].contains(&it.to) {
                    Verdict::Drop
                } else if it.to == shop_id && is_listing && group[1..3].contains(&it.from) {
                    Verdict::Delay(SECOND / 4)
                } else {
                    Verdict::Pass
                }
            });
            let mut last = Balance::default();
            for sale in 0..6 {
                town.send(&payer, named(&format!("{round}-{sale}"), &shop, 1)).unwrap();
                units += 1;
                if has_receipts_with(&mut town, &shop, "any") {
                    assert_eq!(shop.received().len() as u64, units, "{world_seed}, {round}");
                }
                last = undated(recent(&mut town, &shop));
                assert!(
                    !last.complete || last == settled(units),
                    "{world_seed}, {round}: {last:?}"
                );
                town.world.run_for(SECOND * sale);
            }
            assert!(last.complete, "{world_seed}, {round}");
            town.world.lift(filter);
            town.world.settle();
        }
    }
}

fn count(copy: &Holder, is_meant: fn(&Kind) -> bool) -> usize {
    copy.history().iter().filter(|it| is_meant(&it.kind)).count()
}

#[test]
fn merges_starve_no_payment_of_all_by_a_copy_that_merges() {
    merge_at_two_copies(true);
}

#[test]
fn merges_starve_no_payment_of_all_by_another_copy() {
    merge_at_two_copies(false);
}

/// Beside two liars, two served copies merge the same smallest coins. A third pays a payout, and then some copy pays all.
fn merge_at_two_copies(is_sender_served: bool) {
    let mut town = Town::new(1, 7, &[(1, 10_000_000)]);
    let (payer, first, staff) = (town.create(1), town.create(2), town.create(3));
    let (second, eye) = (town.restore(2), watch_only(&mut town, 2));
    corrupt_two(&mut town, 1);
    shower(&mut town, &payer, &first, 600, 10);
    [&first, &second, &eye].into_iter().for_each(|copy| town.serve(copy));
    let (mut sales, mut paid, mut complete) = (600, 0, 0);
    for round in 0..45 {
        shower(&mut town, &payer, &first, 15, 10);
        sales += 15;
        if round == 35 {
            let third = town.restore(2);
            let rows = (0..80).map(|row| (staff.wallet.address(), 50, format!("row {row}")));
            let outcome = payouts::pay(&mut town, &third, &payouts::rows(rows), "wages");
            assert!(outcome.unwrap().1.is_none());
            paid += 4000;
        }
        let balance = undated(recent(&mut town, [&first, &second, &eye][round % 3]));
        let total = balance.spendable.0 + balance.pending.0;
        assert!(!balance.complete || total == sales * 10 - paid, "{round}: {balance:?}");
        complete += u32::from(balance.complete);
        town.world.run_for(SECOND);
    }
    assert!(complete >= 40, "{complete} of 45 balances were complete");

    let third = town.restore(2);
    let all = recipient(staff.wallet.address(), sales * 10 - paid, "");
    let sender = if is_sender_served { &first } else { &third };
    assert_eq!(look(&mut town, sender), settled(sales * 10 - paid));
    let mut send = town.start(sender, Payment { id: None, recipients: vec![all] });
    let (start, mut later) = (town.world.now(), 0);
    while !send.is_finished() {
        assert!(town.world.now() - start < 60 * SECOND, "merges starve a payment of all");
        shower(&mut town, &payer, &first, 15, 10);
        later += 15;
        town.world.run_for(SECOND);
    }
    send.try_take().unwrap().unwrap();
    town.world.run_for(20 * SECOND);
    for copy in [&first, &second, &eye] {
        assert_eq!(undated(recent(&mut town, copy)), settled(later * 10));
        assert_eq!(count(copy, |it| matches!(it, Kind::Received { .. })) as u64, sales + later);
        assert_eq!(count(copy, |it| *it == Kind::Lost), 0);
    }
    assert_eq!(town.sync(&staff).balance, settled(sales * 10));
}
