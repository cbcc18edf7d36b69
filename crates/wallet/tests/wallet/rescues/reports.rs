//! What a report says of all that a rescue cannot see or finish.

use thistle_client::{Access, Inbox, NoteId};
use thistle_money::WalletKeys;
use thistle_wallet::UnpaidPayout;
use thistle_wallet::payout::{Aim, Payout};

use super::*;
use crate::payouts::{book, rows};
use crate::town::seed;

const PAYEE: u32 = 300;

fn crash_three(scene: &mut Scene, cell: Address) {
    scene.town.world.group(cell)[..3].iter().for_each(|node| scene.town.world.crash(*node));
}

#[test]
fn a_payee_whose_inboxes_take_no_note_is_named_with_a_note() {
    let mut scene = Scene::new();
    let payee = scene.town.create(PAYEE);
    drop_requests(&mut scene.town, &scene.owner, |it| matches!(it, Request::Post { .. }));
    ask_and_give_up(&mut scene.town, &scene.owner, named("wages", &payee, 7000));
    scene.town.world.run_for(5 * SECOND);
    let owner = scene.reopened();
    drop_requests(&mut scene.town, &owner, |it| matches!(it, Request::Post { .. }));
    scene.freeze();
    let report = scene.rescue(&owner);
    assert!(!report.is_whole() && report.is_under_way(), "it is called whole: {report:?}");
    assert_eq!((report.paid.0, &report.open_orders[..]), (7000, &["wages".to_owned()][..]));
    let [untold] = &report.untold[..] else { panic!("the payee is not named: {report:?}") };
    assert_eq!((untold.to, untold.amount.0), (payee.wallet.address(), 7000));
    payee.wallet.import(&untold.note).unwrap();
    scene.town.try_sync(&payee).unwrap();
    assert_eq!(payee.received(), ["wages"]);
    let owner = scene.town.run_again(&owner);
    assert_eq!(scene.rescue(&owner), RescueReport { paid: Amount(7000), ..Default::default() });
}

#[test]
fn a_payment_to_itself_that_the_rescue_finishes_is_moved_or_named() {
    let mut scene = Scene::new();
    drop_requests(&mut scene.town, &scene.owner, |it| {
        matches!(it, Request::Post { .. } | Request::Write { .. })
    });
    ask_and_give_up(&mut scene.town, &scene.owner, named("own", &scene.owner, 7000));
    scene.town.world.run_for(5 * SECOND);
    let owner = scene.reopened();
    scene.freeze();
    let report = scene.rescue_at_risk(&owner);
    assert_eq!(report.paid.0, 7000, "it is not finished: {report:?}");
    assert_eq!(report.moved.0 + report.frozen.0, 7000, "it is left behind: {report:?}");
}

#[test]
fn income_that_comes_during_a_rescue_is_moved() {
    let mut scene = Scene::new();
    scene.freeze();
    let (owner, to) = (scene.reopened(), scene.heir.wallet.address());
    let (id, has_signed) = (owner.id, Rc::new(Cell::new(false)));
    let seen = Rc::clone(&has_signed);
    let held = scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { .. }) if it.from == id => {
            seen.set(true);
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let wallet = owner.wallet.clone();
    let rescue = scene.town.world.spawn(id, async move { wallet.rescue(to).await });
    assert!(scene.town.world.run_until(120 * SECOND, |_| has_signed.get()));
    scene.town.send(&scene.bank, plain(&scene.owner, 500)).unwrap();
    scene.town.world.lift(held);
    let report = scene.town.world.finish(rescue).unwrap();
    assert_eq!(report, RescueReport { moved: Amount(7500), ..Default::default() });
}

#[test]
fn a_folder_that_hears_no_home_lacks_records() {
    let mut scene = Scene::new();
    let (last, owner) = (scene.homes[2], scene.reopened());
    crash_three(&mut scene, last);
    scene.freeze();
    let report = scene.rescue(&owner);
    assert!(report.lacks_records && !report.is_whole(), "it vouches for the log: {report:?}");
}

#[test]
fn a_rescue_goes_on_without_a_page_that_cannot_be_read_and_says_so() {
    let mut scene = Scene::new();
    let phone = scene.town.restore(scene.owner.name);
    for number in 0..40 {
        phone.wallet.attach(format!("{number}"), vec![0; 400]).unwrap();
    }
    scene.town.sync(&phone);
    scene.town.crash(&phone);
    scene.freeze();
    let (owner, homes) = (scene.reopened(), scene.homes);
    let id = owner.id;
    let pageless = scene.town.world.filter(move |it| match request(it).filter(|_| it.from == id) {
        Some(peek @ Request::Peek(_)) if !homes.contains(&peek.address()) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let report = scene.try_rescue(&owner).expect("it cannot begin");
    assert_eq!((report.moved.0, report.lacks_records), (7000, true));
    scene.town.world.lift(pageless);
    assert!(scene.rescue(&owner).is_whole());
}

/// Pays all but 1, with a coin that will freeze among the inputs. The last home hears nothing of it.
fn pay_with_a_coin_in_the_first_home(scene: &mut Scene) {
    coin_in_the_first_home(scene);
    let all = scene.owner.balance().spendable.0;
    scene.town.world.run_for(5 * SECOND);
    silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
    scene.town.send(&scene.owner, named("rent", &scene.bank, all - 1)).unwrap();
    scene.town.crash(&scene.owner);
}

#[test]
fn the_words_call_a_coin_unknown_that_may_have_paid() {
    let mut scene = Scene::new();
    pay_with_a_coin_in_the_first_home(&mut scene);
    scene.freeze();
    let words = survivor(&mut scene, true);
    hush_the_stalled(&mut scene.town, &words);
    let report = scene.rescue(&words);
    let left = report.moved.0 + report.frozen.0 + report.withheld.0 + report.unfinished.0;
    assert!(left <= 1 && report.unknown.0 > 0, "it counts spent coins as left: {report:?}");
}

/// Leaves the owner one coin, which will freeze, and returns its amount.
fn only_a_coin_in_the_first_home(scene: &mut Scene) -> u64 {
    scene.town.drain(&scene.owner, 7000);
    let lost = scene.town.world.group(scene.homes[0])[..3].to_vec();
    loop {
        let key = scene.town.send(&scene.bank, plain(&scene.owner, 10)).unwrap().outputs[0].key;
        scene.town.sync(&scene.owner);
        if lost.iter().all(|id| scene.town.world.group(key.address()).contains(id)) {
            return 10;
        }
        scene.town.drain(&scene.owner, 10);
    }
}

#[test]
fn the_change_of_a_payment_whose_only_coin_is_frozen_is_moved_or_else_unknown() {
    for is_hushed in [false, true] {
        let mut scene = Scene::new();
        let units = only_a_coin_in_the_first_home(&mut scene);
        drop_requests(&mut scene.town, &scene.owner, |it| matches!(it, Request::Post { .. }));
        ask_and_give_up(&mut scene.town, &scene.owner, named("rent", &scene.bank, 4));
        scene.town.world.run_for(5 * SECOND);
        scene.town.crash(&scene.owner);
        scene.freeze();
        let words = survivor(&mut scene, true);
        if is_hushed {
            hush_the_stalled(&mut scene.town, &words);
        }
        let RescueReport { moved, frozen, unknown, open_orders, .. } = scene.rescue(&words);
        let expected = if is_hushed { (0, 0, units, 1) } else { (units - 4, 0, 0, 0) };
        assert_eq!(
            (moved.0, frozen.0, unknown.0, open_orders.len()),
            expected,
            "the change is lost"
        );
    }
}

#[test]
fn a_payout_with_unpaid_rows_is_named() {
    let mut scene = Scene::new();
    let to = scene.bank.wallet.address();
    let file = rows((1..=3).map(|units| (to, units, String::new())));
    book(&mut scene.town, &scene.owner, &file, "2027-03", Aim::Pay).unwrap();
    scene.freeze();
    let owner = scene.reopened();
    let unpaid = [UnpaidPayout { id: "2027-03".to_owned(), rows: 3 }];
    assert_eq!(scene.rescue(&owner).dropped_payouts, unpaid, "the payout is not named");
    let owner = scene.town.run_again(&owner);
    let payout = Payout::new(&owner.wallet, None, Some("2027-03"), Default::default()).unwrap();
    let listed = payout.rehearse(Aim::Pay).unwrap();
    assert_eq!((listed.results.listing.len(), listed.lack), (3, None));
}

#[test]
fn so_is_one_whose_batch_is_taken_back() {
    let mut scene = Scene::new();
    let to = scene.bank.wallet.address();
    let file = rows((1..=3).map(|units| (to, units, String::new())));
    let booked = book(&mut scene.town, &scene.owner, &file, "2027-03", Aim::Pay).unwrap();
    scene.town.world.run_for(2 * SECOND);
    silence(&mut scene.town, &scene.owner, scene.homes[..2].to_vec());
    let wallet = scene.owner.wallet.clone();
    let _killed = scene.town.world.spawn(scene.owner.id, async move {
        let run = Payout::new(&wallet, None, Some("2027-03"), Default::default());
        run.unwrap().pay(&booked, || 60 * SECOND, |_| {}).await.map(drop)
    });
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    scene.freeze();
    let words = survivor(&mut scene, true);
    let report = scene.rescue(&words);
    assert_eq!(words.wallet.payouts().unwrap()[0].unpaid, 0, "the last home lacks the batch");
    let unpaid = vec![UnpaidPayout { id: "2027-03".to_owned(), rows: 3 }];
    assert_eq!(
        (report.unknown_payouts, report.unknown_orders),
        (unpaid, vec![]),
        "the payout is not named"
    );
}

#[test]
fn an_unchecked_coin_of_a_seed_from_before_the_log_is_checked_and_moved() {
    let mut scene = Scene::made_by(OLD, |town, name| {
        let owner = town.restore(name);
        let (input, origin) = town.world.genesis().output(3 * (name - OLD)).unwrap();
        let coin = WalletKeys::from_seed(&seed(name).0).view().own_coin(input, origin);
        owner.wallet.import_coin(coin.unwrap()).unwrap();
        owner
    });
    let owner = scene.reopened();
    scene.freeze();
    assert_eq!(scene.rescue(&owner).moved.0, 1000, "it is withheld");
}

/// The phone takes the income in while the last home is listed as stalled. No copy runs once that has reopened.
#[test]
fn a_last_home_that_has_been_stalled_itself_is_not_trusted() {
    let mut scene = Scene::new();
    let (phone, laptop) = (scene.town.restore(scene.owner.name), scene.reopened());
    let (lost, _) = scene.town.make_stall(scene.homes[2]);
    scene.town.send(&scene.bank, plain(&phone, 500)).unwrap();
    scene.town.try_sync(&phone).unwrap();
    scene.town.crash(&phone);
    scene.town.reopen(&lost);
    scene.freeze();
    let report = scene.rescue(&laptop);
    assert!(report.moved.0 == 7500 || !report.is_whole(), "it is called whole: {report:?}");
}

/// Counts the notes in the main inbox, and clears them if it `is_junk`.
fn notes_in_main_inbox(scene: &mut Scene, is_junk: bool) -> usize {
    let (network, keys) =
        (scene.town.world.network().id(), WalletKeys::from_seed(&seed(scene.owner.name).0));
    let receiver = keys.view().receiver(0);
    let (secret, inbox) = (receiver.inbox_secret(network), Inbox::of(&receiver.address(network)));
    let id = scene.town.world.add_client();
    let client = scene.town.world.client(id);
    scene.town.world.block_on(id, async move {
        let notes = client.list(Access { secret: &secret, keeper: inbox.keeper }).await.unwrap();
        let junk = Vec::from_iter(notes.iter().filter(|_| is_junk).map(NoteId::of));
        client.clear_as(Some(&keys.clearing_secret(0, network)), &secret, &junk).await.unwrap();
        notes.len()
    })
}

/// Returns the phone, the laptop that it has left behind, and the nodes that the last home has lost.
fn take_income_beside_a_stalled_home(scene: &mut Scene) -> (Holder, Holder, Vec<Id>) {
    let (mut phone, laptop) = (scene.town.restore(scene.owner.name), scene.reopened());
    let (lost, _) = scene.town.make_stall(scene.homes[2]);
    for _ in 0..3 {
        scene.town.send(&scene.bank, plain(&phone, 500)).unwrap();
        scene.town.try_sync(&phone).unwrap();
        scene.town.world.run_for(SECOND);
        phone = scene.town.run_again(&phone);
        assert_eq!(notes_in_main_inbox(scene, false), 1, "the inbox fills, or has no marker");
    }
    (phone, laptop, lost)
}

#[test]
fn the_folder_that_has_what_such_a_home_lacks_is_rescued_whole() {
    let mut scene = Scene::new();
    let (phone, _, lost) = take_income_beside_a_stalled_home(&mut scene);
    scene.town.reopen(&lost);
    scene.freeze();
    let report = scene.rescue(&phone);
    assert!(report.is_whole() && report.moved.0 == 8500, "{report:?}");
}

#[test]
fn so_is_any_folder_once_a_sync_has_brought_that_home_up_to_date() {
    let mut scene = Scene::new();
    let (phone, laptop, lost) = take_income_beside_a_stalled_home(&mut scene);
    scene.town.reopen(&lost);
    scene.town.sync(&phone);
    scene.town.world.run_for(5 * SECOND);
    assert_eq!(notes_in_main_inbox(&mut scene, false), 0, "the marker stays");
    scene.town.crash(&phone);
    scene.freeze();
    let report = scene.rescue(&laptop);
    assert!(report.is_whole() && report.moved.0 == 8500, "{report:?}");
}

#[test]
fn no_note_is_cleared_beside_a_stalled_home_before_its_marker_stands() {
    let mut scene = Scene::new();
    let (phone, laptop) = (scene.town.restore(scene.owner.name), scene.reopened());
    let (lost, _) = scene.town.make_stall(scene.homes[2]);
    drop_requests(&mut scene.town, &phone, |it| matches!(it, Request::Post { .. }));
    scene.town.send(&scene.bank, plain(&phone, 500)).unwrap();
    scene.town.try_sync(&phone).unwrap();
    scene.town.world.run_for(60 * SECOND);
    scene.town.crash(&phone);
    scene.town.reopen(&lost);
    scene.freeze();
    assert_eq!(scene.rescue(&laptop).moved.0, 7500);
}

/// A copy of release 0.7.0 posts none, and clears another's.
#[test]
#[should_panic(expected = "it is called whole")] // Known bug: rescue-trusts-a-home-that-was-stalled
fn a_stalled_home_is_not_trusted_although_its_marker_is_gone() {
    let mut scene = Scene::new();
    let (phone, laptop, lost) = take_income_beside_a_stalled_home(&mut scene);
    scene.town.crash(&phone);
    notes_in_main_inbox(&mut scene, true);
    scene.town.reopen(&lost);
    scene.freeze();
    let report = scene.rescue(&laptop);
    assert!(report.moved.0 == 8500 || !report.is_whole(), "it is called whole: {report:?}");
}
