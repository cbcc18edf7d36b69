//! What a copy says while another goes on paying.

use std::time::Duration;

use thistle_protocol::Request;
use thistle_world::{Links, Verdict};

use crate::completeness::look;
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, plain, request};

/// One in which only the copy that is asked will be far away.
fn close_town(grants: &[(u32, u64)]) -> Town {
    let mut town = Town::new(1, 7, grants);
    town.world.set_links(Links { delay: Duration::from_millis(5), ..Links::default() });
    town
}

#[test]
fn a_sync_neither_waits_for_the_later_payments_of_another_copy_nor_counts_them() {
    [2, 3].into_iter().for_each(sync_beside_a_payer);
}

fn sync_beside_a_payer(distance: u32) {
    let mut town = close_town(&[(1, 1_000_000)]);
    let (near, shop, mut far) = (town.create(1), town.create(2), town.restore(1));
    town.go_online(&near);
    let (wallet, client, payment) =
        (near.wallet.clone(), town.world.client(near.id), plain(&shop, 1));
    let _paying = town.world.spawn(near.id, async move {
        loop {
            let (wallet, payment) = (wallet.clone(), payment.clone());
            drop(client.spawn(async move { wallet.send(payment).await.unwrap() }));
            client.sleep(Duration::from_millis(100)).await;
        }
    });
    for _ in 0..8 {
        far = town.run_again(&far);
        town.move_away(&far, distance);
        let start = town.world.now();
        let unfinished = town.try_sync(&far).unwrap().unfinished;
        let took = town.world.now() - start;
        let is_right = unfinished == 0 && far.wallet.balance().complete;
        assert!(
            is_right && took < Duration::from_secs(10),
            "it blames the network, after {took:?}"
        );
    }
}

/// The least complete balance that a second copy shows, while the first is paid 100, pays it back and rests, again
/// and again. The wallet never has under 1,000.
fn least_shown(rest: Duration, open: fn(&mut Town) -> Holder, is_synced: bool) -> u64 {
    let mut town = close_town(&[(1, 1000), (2, 1000)]);
    let (near, bank) = (town.create(1), town.create(2));
    let far = open(&mut town);
    town.sync(&far);
    // The listing is quick, and what follows it is not.
    let id = far.id;
    town.world.filter(move |it| match request(it) {
        Some(Request::List { .. }) | None => Verdict::Pass,
        Some(Request::Settle { .. } | Request::AwaitSettle(_)) if it.from == id => {
            Verdict::Delay(ROUND_TRIP * 8)
        }
        _ if it.from == id => Verdict::Delay(ROUND_TRIP * 3),
        _ => Verdict::Pass,
    });
    if !is_synced {
        town.go_online(&far);
    }
    town.go_online(&bank);
    let (payers, client) = ([&bank, &near].map(|it| it.wallet.clone()), town.world.client(near.id));
    let payments = [plain(&near, 100), plain(&bank, 100)];
    let _trade = town.world.spawn(near.id, async move {
        loop {
            for (payer, payment) in payers.iter().zip(&payments) {
                payer.send(payment.clone()).await.unwrap();
            }
            client.sleep(rest).await;
        }
    });
    let mut shown = Vec::new();
    for _ in 0..40 {
        let balance = match is_synced {
            true => town.try_sync(&far).map(|_| far.wallet.balance()).unwrap(),
            false => look(&mut town, &far),
        };
        shown.extend(balance.complete.then_some(balance.spendable.0 + balance.pending.0));
    }
    assert!(shown.len() >= 20 && shown.iter().all(|it| *it <= 1100), "{shown:?}");
    assert!(far.history().iter().all(|it| it.kind != thistle_wallet::Kind::Lost));
    shown.into_iter().min().unwrap()
}

fn least_of_each_kind(rest: Duration) -> [[u64; 2]; 2] {
    let copies: [fn(&mut Town) -> Holder; 2] = [|it| it.seed_only(1), |it| watch_only(it, 1)];
    copies.map(|open| [true, false].map(|is_synced| least_shown(rest, open, is_synced)))
}

#[test]
fn a_complete_balance_has_the_income_that_came_before_its_spending() {
    let least = least_of_each_kind(Duration::from_secs(7));
    assert_eq!(least, [[1000; 2]; 2], "it never had so little");
}

#[test]
#[should_panic(expected = "it never had so little")] // Known bug: complete-balance-below-all-the-wallet-ever-had
fn so_it_has_while_trade_never_pauses() {
    assert_eq!(
        least_shown(ROUND_TRIP * 4, |it| it.seed_only(1), true),
        1000,
        "it never had so little"
    );
}
