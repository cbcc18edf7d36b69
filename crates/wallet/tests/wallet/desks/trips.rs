//! Trips on a healthy network.

use std::collections::HashMap;

use thistle_money::Amount;
use thistle_payout_rules::Mark;
use thistle_wallet::payout::{Aim, Failure, Objection, PayoutError, Status};
use thistle_wallet::{SendError, SubmitError, WalletError};

use super::*;
use crate::payouts::{cancel, pay, statuses};
use crate::restoring::watch_only;
use crate::town::{plain, settled};

#[test]
fn a_desk_pays_only_what_is_signed_and_every_copy_sees_it() {
    let (mut town, coins, desk, shop) = scene(1, &[600, 400]);
    assert_eq!(town.send(&desk, named("rent", &shop, 700)), Err(SendError::Desk));
    assert_eq!(town.send(&desk, plain(&shop, 1)), Err(SendError::Desk));
    let (file, change) = sign(&town, &coins, vec![order(&town, &named("rent", &shop, 700))]);
    assert_eq!(submit(&mut town, &desk, &file), Ok(false));
    assert_eq!(submit(&mut town, &desk, &file), Ok(true));
    assert!(town.send(&desk, named("rent", &shop, 700)).unwrap().repeated);
    let file = sign_payment(&town, &change, "gas", &shop, 50);
    let second = open_desk(&mut town, COLD, MemoryStore::new());
    assert_eq!(submit(&mut town, &second, &file), Ok(false));
    assert_eq!(takings(&mut town, &shop), ["gas", "rent"]);
    let (watcher, hot) = (watch_only(&mut town, COLD), town.restore(COLD));
    for copy in [&desk, &second, &watcher, &hot] {
        town.sync(copy);
        assert_eq!((copy.balance(), copy.history()), (settled(250), hot.history()));
        assert_eq!(copy.logged(), hot.logged());
    }
    assert_eq!(submit(&mut town, &watcher, &file), Err(WalletError::WatchOnly.into()));
    town.drain(&hot, 250);
}

#[test]
fn a_desk_pays_40_000_rows_with_one_trip() {
    let (mut town, coins, desk, shop) = scene(1, &[2500; 20]);
    let rows = payroll(&town, &shop, 40_000);
    let file = sign_payout(&mut town, &desk, &coins, &rows);
    assert_eq!(file.len(), 3 + 1 + 80);
    assert_eq!(submit(&mut town, &desk, &file), Ok(false));
    assert_eq!((count_sent(&desk), desk.balance()), (40_000, settled(10_000)));
    assert_eq!(desk.wallet.payouts().unwrap()[0].paid, 40_000);
    assert_eq!(takings(&mut town, &shop).len(), 80);
}

#[test]
fn any_desk_lists_and_finishes_a_payout_and_none_pays_its_unsigned_rows() {
    let (mut town, coins, desk, shop) = scene(1, &[2000]);
    let rows = payroll(&town, &shop, 1001);
    let file = sign_payout(&mut town, &desk, &coins, &rows);
    let second = new_desk(&mut town, COLD);
    assert_eq!(pay(&mut town, &second, &[], MARCH).unwrap().1, Some(Failure::Unsigned));
    town.ask(&desk, async move |wallet| wallet.submit(file, &Default::default()).await).unwrap();
    town.crash(&desk);
    let (results, failure) = pay(&mut town, &second, &[], MARCH).unwrap();
    assert_eq!((statuses(&results), failure), (vec![Status::AlreadyPaid; 1001], None));
    assert_eq!((count_sent(&second), second.balance()), (1001, settled(999)));
    assert_eq!(takings(&mut town, &shop), ["0", "1000", "500"]);
}

#[test]
fn a_file_is_void_as_a_whole_once_its_coin_its_id_or_its_version_is_gone() {
    let (mut town, coins, desk, shop) = scene(1, &[1000, 1000, 1000]);
    let rent = |town: &Town, coins: &[Coin], id| sign_payment(town, coins, id, &shop, 10);
    let files = [rent(&town, &coins[..1], "rent"), rent(&town, &coins[..2], "gas")];
    assert_eq!(submit(&mut town, &desk, &files[0]), Ok(false));
    assert_eq!(submit(&mut town, &desk, &files[1]), Err(SubmitError::CoinUsed));
    let file = rent(&town, &coins[1..], "rent");
    assert_eq!(submit(&mut town, &desk, &file), Err(SubmitError::Void("rent".into())));
    let (file, second) = (rent(&town, &coins[1..], "gas"), new_desk(&mut town, COLD));
    cancel(&mut town, &second, "gas");
    assert_eq!(submit(&mut town, &desk, &file), Err(SubmitError::Void("gas".into())));

    let rows = payroll(&town, &shop, 501);
    let file = sign_payout(&mut town, &desk, &coins[1..], &rows);
    book(&mut town, &second, &rows[..500], MARCH, Aim::Amend).unwrap();
    book(&mut town, &second, &rows[..500], MARCH, Aim::Pay).unwrap();
    assert!(matches!(submit(&mut town, &desk, &file), Err(SubmitError::Void(_))));
    assert_eq!(takings(&mut town, &shop), ["rent"]);
    let hot = town.restore(COLD);
    town.drain(&hot, 2990);
}

#[test]
fn a_file_has_not_paid_because_its_transaction_has_paid_another_id() {
    let (mut town, coins, desk, shop) = scene(1, &[1000]);
    let january = sign_payment(&town, &coins, "january", &shop, 10);
    let mut february = january.clone();
    february[0].0.orders[0].id = Some("february".into());
    assert_eq!(submit(&mut town, &desk, &january), Ok(false));
    assert_eq!(submit(&mut town, &desk, &february), Err(SubmitError::CoinUsed));
    assert_eq!(submit(&mut town, &desk, &january), Ok(true));
}

#[test]
fn a_file_that_no_signer_writes_is_refused_and_logs_nothing() {
    let (mut town, coins, desk, shop) = scene(1, &[600, 400]);
    let rows = payroll(&town, &shop, 2);
    let payout = sign_payout(&mut town, &desk, &coins, &rows);
    let mut other_rows = payout[1].0.orders.clone();
    other_rows[0].lines[1].amount = Amount(9);
    let good = sign_payment(&town, &coins, "rent", &shop, 700);
    let edit = |edit: fn(&mut File)| {
        let mut file = good.clone();
        edit(&mut file);
        file
    };
    let twice = [0, 1].map(|at| sign_payment(&town, &coins[at..=at], "rent", &shop, 1)).concat();
    let logged = desk.logged();
    for file in [
        edit(|file| file[1].1[0] = file[0].1[0]),
        edit(|file| file[0].1.truncate(1)),
        edit(|file| file[1].0.orders[0].lines[0].memo.push('!')),
        edit(|file| file[1].0.change.clear()),
        edit(|file| file[1].0.inputs.clear()),
        edit(|file| file.push(file[1].clone())),
        sign(&town, &coins, other_rows).0,
        twice,
    ] {
        assert!(matches!(submit(&mut town, &desk, &file), Err(SubmitError::Invalid(_))));
    }
    for file in [edit(|file| file.reverse()), edit(|file| drop(file.remove(0)))] {
        assert_eq!(submit(&mut town, &desk, &file), Err(SubmitError::CoinUsed));
    }
    assert_eq!((desk.logged(), desk.balance()), (logged, settled(1000)));
}

#[test]
fn a_copy_with_the_seed_pays_a_payout_of_a_wallet_with_desks_only_from_its_file() {
    let (mut town, _, desk, shop) = scene(1, &[1000]);
    let (rows, hot) = (payroll(&town, &shop, 3), town.restore(COLD));
    book(&mut town, &desk, &rows, MARCH, Aim::Pay).unwrap();
    let refusal = |town: &mut Town, rows| pay(town, &hot, rows, MARCH).unwrap_err();
    assert!(matches!(refusal(&mut town, &[]), PayoutError::Refused(Objection::Unchecked(_))));
    assert!(matches!(refusal(&mut town, &rows[..2]), PayoutError::Refused(_)));
    assert_eq!(count_sent(&hot), 0);
    assert_eq!(pay(&mut town, &hot, &rows, MARCH).unwrap().1, None);
    assert_eq!(pay(&mut town, &hot, &[], MARCH).unwrap().1, None);
    town.sync(&desk);
    assert_eq!((count_sent(&desk), desk.balance()), (3, settled(997)));
}

#[test]
fn a_copy_with_the_seed_pays_no_memo_that_only_has_the_mark_of_the_file_s() {
    let (mut town, _, desk, shop) = scene(1, &[1000]);
    let row = |number: u32| rows([(shop.wallet.address(), 5, format!("account {number}"))]);
    let (mut seen, to) = (HashMap::new(), shop.wallet.address());
    let twin = |number| {
        let mark = Mark::of((to, Amount(5), &format!("account {number}")));
        seen.insert(mark, number).map(|other| [other, number].map(row))
    };
    let ([owed, forged], hot) = ((0..).find_map(twin).unwrap(), town.restore(COLD));
    book(&mut town, &desk, &forged, MARCH, Aim::Pay).unwrap();
    let refusal = pay(&mut town, &hot, &owed, MARCH).unwrap_err();
    assert!(matches!(refusal, PayoutError::Refused(Objection::Differs { .. })));
    assert_eq!(takings(&mut town, &shop), [""; 0]);
}

#[test]
fn a_served_desk_takes_more_payments_than_a_wallet_keeps_coins_and_a_trip_clears_their_notes() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (desk, payer) = (new_desk(&mut town, COLD), town.create(2));
    town.serve(&desk);
    let fresh = town.ask(&desk, async |wallet| wallet.fresh_address().await).unwrap();
    let mut payment = plain(&desk, 1);
    payment.recipients = vec![payment.recipients[0].clone(); 300];
    payment.recipients.extend(Payment::to(fresh, Amount(1)).recipients);
    town.send(&payer, payment).unwrap();
    town.wait_for(&desk, 301);
    let errands = |town: &mut Town, desk: &Holder| {
        town.ask(desk, async |wallet| wallet.errands().await).unwrap()
    };
    let second = open_desk(&mut town, COLD, MemoryStore::new());
    let asked = errands(&mut town, &desk);
    assert_eq!((asked.clearings(), errands(&mut town, &second).clearings()), (301, 301));
    let genesis = town.world.genesis().genesis();
    let signed = asked.sign(keys(&town, COLD).spending().unwrap(), &genesis).unwrap();
    for _ in 0..2 {
        let signed = signed.clone();
        town.ask(&second, async move |wallet| wallet.run_errands(&signed).await).unwrap();
    }
    let third = new_desk(&mut town, COLD);
    assert!(errands(&mut town, &third).is_empty() && errands(&mut town, &desk).is_empty());
    assert_eq!((third.balance(), third.wallet.coins().unwrap().len()), (settled(301), 301));
}
