//! Two of a wallet's homes are frozen for good. The town fails any test in which a key signs twice.

mod last_home;
mod reports;
mod storm;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use thistle_money::{Address, Amount, OneTimeKey, Source};
use thistle_protocol::{Message, Request};
use thistle_wallet::{Payment, Receipt, RescueError, RescueReport, Risk, SendError, WalletError};
use thistle_world::{Id, Verdict};

use crate::completeness::{look, records};
use crate::freshness::drop_requests;
use crate::orders::{SECOND, ask_and_give_up};
use crate::thawing::hush;
use crate::town::{
    Holder, OLD, ROUND_TRIP, Town, named, plain, recipient, request, seeds, silence,
};

const OWNERS: std::ops::Range<u32> = 0..200;
const BANK: u32 = 200;
const HEIR: u32 = 201;
const COINS: [u64; 3] = [1000, 2000, 4000];

struct Scene {
    town: Town,
    owner: Holder,
    bank: Holder,
    heir: Holder,
    homes: [Address; 3],
}

impl Scene {
    /// The owner's first two homes can freeze, and spare all the wallets' other records and first coins.
    fn new() -> Scene {
        Scene::from(0)
    }

    /// The owner's name is `first` or later.
    fn from(first: u32) -> Scene {
        Scene::made_by(first, Town::create)
    }

    fn made_by(first: u32, create_owner: fn(&mut Town, u32) -> Holder) -> Scene {
        let grants = OWNERS.flat_map(|name| COINS.map(|units| (first + name, units)));
        let mut town = Town::new(1, 60, &Vec::from_iter(grants.chain([(BANK, 10_000)])));
        let coin = |index| town.world.genesis().output(index).unwrap().0.key.address();
        let is_apt = |name: &u32| {
            let mut kept = [first + name, BANK, HEIR].map(|name| records(&town, name)).concat();
            let homes = kept.drain(..2).map(|home| town.world.group(home));
            let lost = Vec::from_iter(homes.flat_map(|group| group[..3].to_vec()));
            kept.extend((3 * name..3 * name + 3).chain([3 * OWNERS.end]).map(coin));
            let works = |it| town.world.group(it).iter().filter(|id| lost.contains(id)).count() < 3;
            kept.into_iter().all(works)
        };
        let name = first + OWNERS.into_iter().find(is_apt).unwrap();
        let owner = create_owner(&mut town, name);
        let [bank, heir] = [BANK, HEIR].map(|name| town.create(name));
        Scene { homes: town.homes(name), town, owner, bank, heir }
    }

    /// The first in which no payment that `play` makes has spent a coin that will freeze. Change falls at random,
    /// and a frozen cell hides what its coins have paid.
    fn played<T>(play: impl Fn(&mut Scene) -> (Vec<Receipt>, T)) -> (Scene, Vec<Receipt>, T) {
        let attempt = |first| {
            let mut scene = Scene::from(first);
            let (receipts, result) = play(&mut scene);
            let lost = scene.victims();
            let works = |key: &OneTimeKey| {
                let group = scene.town.world.group(key.address());
                group.iter().filter(|id| lost.contains(id)).count() < 3
            };
            let is_spared =
                |it: &Receipt| matches!(&it.outputs[0].source, Source::Lead(key) if works(key));
            receipts.iter().all(is_spared).then_some((scene, receipts, result))
        };
        (0..10_000).step_by(1000).find_map(attempt).unwrap()
    }

    fn victims(&self) -> Vec<Id> {
        let groups = self.homes[..2].iter().map(|home| self.town.world.group(*home));
        groups.flat_map(|group| group[..3].to_vec()).collect()
    }

    fn freeze(&mut self) -> Vec<Id> {
        let lost = self.victims();
        lost.iter().for_each(|node| self.town.world.crash(*node));
        self.town.world.run_for(120 * SECOND);
        lost
    }

    fn try_rescue(&mut self, copy: &Holder) -> Result<RescueReport, RescueError> {
        let to = self.heir.wallet.address();
        self.town.ask(copy, async move |wallet| wallet.rescue(to).await)
    }

    /// The report, whose `moved` the new wallet must have.
    fn rescue(&mut self, copy: &Holder) -> RescueReport {
        let report = self.try_rescue(copy).unwrap();
        let balance = self.town.sync(&self.heir).balance;
        assert_eq!(balance.spendable, report.moved, "{report:?}");
        report
    }

    fn rescue_at_risk(&mut self, copy: &Holder) -> RescueReport {
        let to = self.heir.wallet.address();
        self.town.ask(copy, async move |it| it.rescue_with(to, Risk::Accepted).await).unwrap()
    }

    fn reopened(&mut self) -> Holder {
        self.town.run_again(&self.owner)
    }

    /// What the bank has gained. A payment that was planned before the freeze may have its key there.
    fn banked(&mut self) -> u64 {
        let balance = self.town.sync(&self.bank).balance;
        balance.spendable.0 + balance.frozen.0 + balance.pending.0 - 10_000
    }
}

/// A coin that was made before the freeze may lie in it. A store that lacks records calls that one unknown.
fn expect_all(report: &RescueReport, units: u64) {
    let RescueReport { moved, frozen, unknown, unfinished, withheld, .. } = report;
    let frozen = frozen.0 + if report.lacks_records { unknown.0 } else { 0 };
    assert_eq!((moved.0 + frozen, unfinished.0, withheld.0), (units, 0, 0), "{report:?}");
    assert!(moved.0 > 0);
}

/// The stalled cells repeat no settle to the copy.
pub fn hush_the_stalled(town: &mut Town, copy: &Holder) {
    let (id, stalls) = (copy.id, town.world.honest_nodes().next().unwrap().1.stalls().clone());
    town.world.filter(move |it| match request(it).filter(|_| it.from == id) {
        Some(request) if stalls.contains(&request.address()) => Verdict::Drop,
        _ => Verdict::Pass,
    });
}

fn unpaid(report: &RescueReport) -> Vec<String> {
    [&report.dropped_orders[..], &report.unknown_orders].concat()
}

#[test]
fn with_two_homes_frozen_for_good_a_coin_elsewhere_pays() {
    let mut scene = Scene::new();
    scene.freeze();
    let owner = scene.reopened();
    ask_and_give_up(&mut scene.town, &owner, named("waiting", &scene.bank, 10));
    let dropped_orders = vec!["waiting".to_owned()];
    let expected = RescueReport { moved: Amount(7000), dropped_orders, ..Default::default() };
    assert_eq!(scene.rescue(&owner), expected);
    assert_eq!(scene.rescue(&owner), expected, "a repeat differs");

    scene.town.send(&scene.bank, plain(&owner, 500)).unwrap();
    let owner = scene.town.run_again(&owner);
    assert_eq!(scene.rescue(&owner).moved, Amount(7500), "later income stays");
    scene.town.send(&scene.heir, plain(&scene.bank, 7500)).unwrap();
    assert_eq!(scene.banked(), 7000);
}

/// Pays the owner ten coins from one that freezes. Returns the keys of that one, and of those that do not freeze.
fn pay_from_a_home(scene: &mut Scene) -> (OneTimeKey, Vec<OneTimeKey>) {
    let homes = scene.homes[..2].iter().map(|home| scene.town.world.group(*home));
    let lost = Vec::from_iter(homes.flat_map(|group| group[..3].to_vec()));
    let losses = |town: &Town, key: OneTimeKey| {
        town.world.group(key.address()).iter().filter(|id| lost.contains(id)).count()
    };
    let coin = |name: u32| scene.town.world.genesis().output(3 * name).unwrap().0.key;
    let payer = OWNERS.into_iter().find(|name| losses(&scene.town, coin(*name)) == 3).unwrap();
    let (parent, payer) = (coin(payer), scene.town.create(payer));
    let recipients = vec![recipient(scene.owner.wallet.address(), 100, ""); 10];
    let paid = scene.town.send(&payer, Payment { id: None, recipients }).unwrap().outputs;
    scene.town.sync(&scene.owner);
    (parent, paid.iter().map(|it| it.key).filter(|it| losses(&scene.town, *it) < 3).collect())
}

#[test]
fn a_coin_that_a_frozen_home_has_only_paid_is_moved_too() {
    let mut scene = Scene::new();
    let spared = pay_from_a_home(&mut scene).1.len() as u64;
    scene.freeze();
    let owner = scene.reopened();
    let report = scene.rescue(&owner);
    assert!(spared > 0);
    assert_eq!((report.moved.0, report.frozen.0), (7000 + 100 * spared, 1000 - 100 * spared));
}

#[test]
fn it_signs_nothing_while_that_home_is_silent_about_its_parent() {
    let mut scene = Scene::new();
    let (parent, spared) = pay_from_a_home(&mut scene);
    scene.freeze();
    hush(&mut scene.town, parent.address(), |_| true);
    scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { spend, .. }) if spared.contains(&spend.key) => panic!("it is signed"),
        _ => Verdict::Pass,
    });
    let owner = scene.reopened();
    let report = scene.rescue(&owner);
    assert_eq!((report.moved.0, report.frozen.0, report.unfinished.0), (7000, 1000, 0));
}

#[test]
fn a_rescue_is_refused_while_it_is_needless_or_leads_nowhere() {
    let mut scene = Scene::new();
    scene.town.make_stall(scene.homes[0]);
    let owner = scene.reopened();
    assert_eq!(scene.try_rescue(&owner), Err(RescueError::Needless));
    let silent = silence(&mut scene.town, &owner, scene.homes.to_vec());
    assert_eq!(scene.try_rescue(&owner), Err(WalletError::Unavailable.into()));
    scene.town.world.lift(silent);
    let own = scene.town.ask(&owner, async |it| it.rescue(it.fresh_address().await?).await);
    assert_eq!(own, Err(RescueError::OwnAddress));
    scene.town.drain(&owner, 7000);
}

#[test]
fn a_rescue_that_is_killed_at_any_moment_is_finished_by_its_folder_or_from_the_words() {
    // Steps count from its start, and from its first spend, since it waits for dead members in between.
    let both = |step| [(step, false), (step, true)];
    for (step, is_from_spend) in seeds("RESCUE_STEPS", 0..12).flat_map(both) {
        let mut scene = Scene::new();
        scene.freeze();
        let (owner, to) = (scene.reopened(), scene.heir.wallet.address());
        let (id, has_signed) = (owner.id, Rc::new(Cell::new(false)));
        let seen = Rc::clone(&has_signed);
        scene.town.world.filter(move |it| {
            if it.from == id && matches!(request(it), Some(Request::Write { .. })) {
                seen.set(true);
            }
            Verdict::Pass
        });
        // Only a few members get each spend, and which depends on the step.
        let nodes = scene.town.world.nodes();
        let deaf = Vec::from_iter(nodes.into_iter().step_by(1 + step as usize % 3));
        scene.town.world.filter(move |it| match request(it) {
            Some(Request::Write { .. })
                if it.from == id && step % 4 == 3 && deaf.contains(&it.to) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let wallet = owner.wallet.clone();
        let killed = scene.town.world.spawn(id, async move { wallet.rescue(to).await });
        while is_from_spend && !has_signed.get() {
            assert!(!killed.is_finished());
            scene.town.world.run_for(ROUND_TRIP / 2);
        }
        scene.town.world.run_for(ROUND_TRIP * (step as u32 + if is_from_spend { 0 } else { 2 }));
        scene.town.crash(&owner);
        let mut copies =
            [scene.town.open(scene.owner.name, owner.disk), scene.town.seed_only(scene.owner.name)];
        copies.rotate_left(step as usize % 2);
        for copy in &copies {
            let lacks_records = copy.wallet.is_restoring();
            let expected =
                RescueReport { moved: Amount(7000), lacks_records, ..Default::default() };
            assert_eq!(scene.rescue(copy), expected, "{step}");
        }
    }
}

/// Opens the owner's folder, or its words.
fn survivor(scene: &mut Scene, is_from_words: bool) -> Holder {
    match is_from_words {
        true => scene.town.seed_only(scene.owner.name),
        false => scene.town.open(scene.owner.name, scene.owner.disk.clone()),
    }
}

/// The owner dies when its payment `proposed` has reached only the last home, and the others freeze.
fn propose_to_the_last_home() -> Scene {
    let mut scene = Scene::new();
    scene.town.go_online(&scene.owner);
    scene.town.send(&scene.owner, named("first", &scene.bank, 10)).unwrap();
    scene.town.world.run_for(2 * SECOND);
    silence(&mut scene.town, &scene.owner, scene.homes[..2].to_vec());
    ask_and_give_up(&mut scene.town, &scene.owner, named("proposed", &scene.bank, 1500));
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    scene.freeze();
    scene
}

#[test]
fn an_intent_that_only_the_last_home_has_is_taken_back_and_its_coins_are_moved() {
    for order in [[false, true], [true, false]] {
        let mut scene = propose_to_the_last_home();
        for is_from_words in order {
            let mut copy = survivor(&mut scene, is_from_words);
            for _ in 0..2 {
                let report = scene.rescue(&copy);
                expect_all(&report, 7000 - 10);
                let is_in_doubt = is_from_words || report.frozen.0 > 0;
                let unpaid = [report.dropped_orders, report.unknown_orders];
                assert_eq!(unpaid[usize::from(is_in_doubt)], ["proposed"], "{unpaid:?}");
                copy = scene.town.run_again(&copy);
            }
            assert_eq!((copy.wallet.receipt("proposed").unwrap(), scene.banked()), (None, 10));
        }
    }
}

/// The key of the owner's first coin of so many units.
fn coin_of(scene: &Scene, units: u64) -> OneTimeKey {
    let index = 3 * scene.owner.name + COINS.iter().position(|it| *it == units).unwrap() as u32;
    scene.town.world.genesis().output(index).unwrap().0.key
}

#[test]
fn the_coins_of_such_an_intent_are_withheld_while_one_member_is_silent() {
    let mut scene = propose_to_the_last_home();
    let (copy, coin) = (survivor(&mut scene, false), coin_of(&scene, 2000).address());
    let member = scene.town.world.group(coin)[0];
    let silent = scene.town.world.filter(move |it| match request(it) {
        Some(request) if it.to == member && request.address() == coin => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let report = scene.rescue(&copy);
    assert_eq!((report.withheld.0, unpaid(&report).len()), (2000, 0), "{report:?}");
    scene.town.world.lift(silent);
    expect_all(&scene.rescue(&copy), 7000 - 10);
    assert_eq!(scene.banked(), 10);
}

#[test]
fn an_intent_whose_spend_one_slow_member_has_is_finished_and_its_change_is_moved() {
    let mut scene = Scene::new();
    let (id, coin) = (scene.owner.id, coin_of(&scene, 2000).address());
    let slow = scene.town.world.group(coin)[0];
    silence(&mut scene.town, &scene.owner, scene.homes[..1].to_vec());
    let held = scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { .. }) if it.from == id && it.to == slow => Verdict::Hold,
        Some(Request::Write { .. }) if it.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(&mut scene.town, &scene.owner, named("signed", &scene.bank, 1500));
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    scene.freeze();
    scene.town.world.filter(move |it| match it.message {
        Message::Replication(_) if it.from == slow => Verdict::Drop,
        Message::Reply { .. } if it.from == slow => Verdict::Delay(ROUND_TRIP),
        _ => Verdict::Pass,
    });
    scene.town.world.lift(held);
    let words = survivor(&mut scene, true);
    expect_all(&scene.rescue(&words), 7000 - 1500);
    assert!(words.wallet.receipt("signed").unwrap().is_some());
    assert_eq!(scene.banked(), 1500);
}

#[test]
fn a_running_server_is_rescued_with_its_payments_under_way() {
    let mut scene = Scene::new();
    let owner = scene.reopened();
    scene.town.go_online(&owner);
    scene.town.send(&owner, named("first", &scene.bank, 10)).unwrap();
    let silent = silence(&mut scene.town, &owner, scene.homes[..2].to_vec());
    let orders = ["a", "b", "c"].map(|id| {
        let order = scene.town.start(&owner, named(id, &scene.bank, 100));
        scene.town.world.run_for(SECOND);
        order
    });
    scene.freeze();
    scene.town.world.lift(silent);
    let report = scene.rescue(&owner);
    let paid = scene.banked();
    assert_eq!(paid, 310 - 100 * unpaid(&report).len() as u64);
    expect_all(&report, 7000 - paid);
    let receipts = orders.into_iter().filter_map(|mut it| it.try_take()?.ok());
    assert_eq!(paid, 10 + 100 * receipts.count() as u64);
}

#[test]
fn a_folder_that_is_ahead_of_the_last_home_is_rescued_and_so_are_the_words() {
    for is_from_words in [false, true] {
        let (mut scene, ..) = Scene::played(|scene| {
            silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
            let pay = |units| scene.town.send(&scene.owner, plain(&scene.bank, units)).unwrap();
            ([5500, 100, 200].map(pay).into(), ())
        });
        scene.freeze();
        let copy =
            if is_from_words { scene.town.seed_only(scene.owner.name) } else { scene.reopened() };
        let report = scene.rescue(&copy);
        expect_all(&report, 1200);
        assert_eq!(report.lacks_records, is_from_words);
    }
}

#[test]
fn words_that_lead_to_no_coin_do_not_call_the_rescue_whole() {
    let mut scene = Scene::new();
    scene.town.drain(&scene.owner, 7000);
    scene.town.sync(&scene.owner);
    scene.town.world.run_for(5 * SECOND);
    scene.freeze();
    let words = scene.town.seed_only(scene.owner.name);
    let report = scene.rescue(&words);
    assert_eq!((report.moved.0, report.lacks_records, report.is_whole()), (0, true, false));
}

#[test]
fn the_words_find_what_a_sync_or_a_server_has_only_collected() {
    for is_served in [false, true] {
        let mut scene = Scene::new();
        let owner = scene.reopened();
        // The homes that will freeze are the quickest, so they are the quorum.
        let (id, last) = (owner.id, scene.homes[2]);
        scene.town.world.filter(move |it| match request(it) {
            Some(request) if it.from == id && request.address() == last => {
                Verdict::Delay(ROUND_TRIP / 2)
            }
            _ => Verdict::Pass,
        });
        if is_served {
            scene.town.go_online(&owner);
        }
        for _ in 0..3 {
            scene.town.send(&scene.bank, plain(&owner, 100)).unwrap();
            match is_served {
                true => scene.town.world.run_for(90 * SECOND),
                false => _ = scene.town.sync(&owner),
            }
        }
        scene.town.crash(&owner);
        scene.freeze();
        let words = scene.town.seed_only(owner.name);
        expect_all(&scene.rescue(&words), 7300);
    }
}

#[test]
fn an_old_backup_moves_thousands_of_coins_that_came_after_it() {
    let (mut scene, paid, backup) = Scene::played(|scene| {
        scene.owner.wallet.flush().unwrap();
        let backup = scene.owner.disk.snapshot();
        scene.town.send(&scene.owner, plain(&scene.bank, 1500)).unwrap();
        scene.town.sync(&scene.owner);
        scene.town.crash(&scene.owner);
        let recipients = vec![recipient(scene.owner.wallet.address(), 1, ""); 1000];
        let payment = Payment { id: None, recipients };
        ([(); 2].map(|()| scene.town.send(&scene.bank, payment.clone()).unwrap()).into(), backup)
    });
    scene.freeze();
    let stalls = scene.town.world.honest_nodes().next().unwrap().1.stalls().clone();
    let outputs = paid.iter().flat_map(|it| &it.outputs);
    let spared = outputs.filter(|it| !stalls.contains(&it.key.address())).count();
    let (copy, to) = (scene.town.open(scene.owner.name, backup), scene.heir.wallet.address());
    let wallet = copy.wallet.clone();
    let killed = scene.town.world.spawn(copy.id, async move { wallet.rescue(to).await });
    while copy.history().iter().filter(|it| it.memo == "rescue").count() < 300 {
        assert!(!killed.is_finished());
        scene.town.world.run_for(ROUND_TRIP * 4);
    }
    scene.town.crash(&copy);
    let copy = scene.town.open(copy.name, copy.disk);
    let report = scene.rescue(&copy);
    expect_all(&report, 5500 + spared as u64);
    assert!(report.has_stalled_records, "the other notes are not mentioned");
}

/// The owner's payment `rent` has reached only the last home, and another copy has the other two to itself.
fn strand_the_rent(scene: &mut Scene) -> Holder {
    let second = scene.town.restore(scene.owner.name);
    scene.town.send(&scene.owner, named("first", &scene.bank, 1000)).unwrap();
    silence(&mut scene.town, &scene.owner, scene.homes[..2].to_vec());
    ask_and_give_up(&mut scene.town, &scene.owner, named("rent", &scene.bank, 1500));
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    silence(&mut scene.town, &second, scene.homes[2..].to_vec());
    second
}

#[test]
fn an_intent_that_has_lost_to_a_cancel_is_not_paid() {
    let mut scene = Scene::new();
    let second = strand_the_rent(&mut scene);
    assert_eq!(scene.town.ask(&second, async |it| it.cancel("rent".into()).await), Ok(false));
    scene.town.crash(&second);
    scene.freeze();
    let older = scene.town.open(scene.owner.name, scene.owner.disk.clone());
    scene.rescue(&older);
    assert_eq!(scene.banked(), 1000, "the rent is paid");
}

#[test]
fn an_id_that_has_been_paid_with_unknown_income_is_not_paid_again() {
    let mut scene = Scene::new();
    let second = strand_the_rent(&mut scene);
    scene.town.send(&scene.bank, plain(&second, 1500)).unwrap();
    scene.town.sync(&second);
    scene.town.send(&second, named("rent", &scene.bank, 1500)).unwrap();
    scene.town.crash(&second);
    scene.freeze();
    let older = scene.town.open(scene.owner.name, scene.owner.disk.clone());
    scene.rescue(&older);
    assert_eq!(scene.banked(), 1000, "the rent is paid twice");
}

/// Its sweeps are final, and the new wallet has not been told of them.
#[test]
fn a_rescue_goes_on_when_homes_return_with_another_log() {
    let mut scene = Scene::new();
    let second = strand_the_rent(&mut scene);
    scene.town.send(&second, named("rent", &scene.bank, 1500)).unwrap();
    scene.town.crash(&second);
    let lost = scene.freeze();
    let words = scene.town.seed_only(scene.owner.name);
    drop_requests(&mut scene.town, &words, |it| matches!(it, Request::Post { .. }));
    assert!(scene.try_rescue(&words).unwrap().unfinished.0 >= 4000);
    scene.town.reopen(&lost);
    let words = scene.town.run_again(&words);
    let report = scene.rescue(&words);
    expect_all(&report, 4500);
    assert_eq!((report.lacks_records, scene.banked()), (true, 2500));
}

/// Gives the owner a coin of less than 100 units that freezes with the first home, and returns its amount.
fn coin_in_the_first_home(scene: &mut Scene) -> u64 {
    let lost = scene.town.world.group(scene.homes[0])[..3].to_vec();
    let units = (1..100).find(|units| {
        let key = scene.town.send(&scene.bank, plain(&scene.owner, *units)).unwrap().outputs[0].key;
        lost.iter().all(|id| scene.town.world.group(key.address()).contains(id))
    });
    scene.town.sync(&scene.owner);
    units.unwrap()
}

/// Its intent has reached only a home that freezes, and so has its coin.
#[test]
fn an_order_that_is_reported_as_dropped_is_not_paid_when_the_homes_return() {
    let mut scene = Scene::new();
    let units = coin_in_the_first_home(&mut scene);
    scene.town.go_online(&scene.owner);
    scene.town.send(&scene.owner, named("first", &scene.bank, 1000)).unwrap();
    scene.town.world.run_for(2 * SECOND);
    let before = scene.town.sync(&scene.bank).balance.spendable;
    silence(&mut scene.town, &scene.owner, scene.homes[1..].to_vec());
    ask_and_give_up(&mut scene.town, &scene.owner, named("rent", &scene.bank, units));
    scene.town.world.run_for(5 * SECOND);
    let owner = scene.reopened();
    let lost = scene.freeze();
    // Another copy may have paid it with the frozen coin.
    assert_eq!(scene.rescue(&owner).unknown_orders, ["rent"], "it is called dropped");
    scene.town.reopen(&lost);
    let owner = scene.town.run_again(&owner);
    let report = scene.rescue(&owner);
    assert_eq!(scene.town.sync(&scene.bank).balance.spendable, before, "it is paid after all");
    assert!(report.is_whole() && report.dropped_orders == ["rent"], "{report:?}");
}

/// Nothing shows that the last home is outdated, since the coin's spend freezes too.
#[test]
fn an_intent_whose_coin_cannot_be_read_is_not_signed() {
    let mut scene = Scene::new();
    let units = coin_in_the_first_home(&mut scene);
    let second = scene.town.restore(scene.owner.name);
    scene.town.go_online(&scene.owner);
    scene.town.send(&scene.owner, named("first", &scene.bank, 1000)).unwrap();
    scene.town.world.run_for(2 * SECOND);
    silence(&mut scene.town, &scene.owner, scene.homes[..2].to_vec());
    ask_and_give_up(&mut scene.town, &scene.owner, named("rent", &scene.bank, units));
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    silence(&mut scene.town, &second, scene.homes[2..].to_vec());
    scene.town.send(&second, named("water", &scene.bank, units)).unwrap();
    scene.town.crash(&second);
    let before = scene.town.sync(&scene.bank).balance.spendable;
    let lost = scene.freeze();
    let older = scene.town.open(scene.owner.name, scene.owner.disk.clone());
    let report = scene.rescue(&older);
    assert!(unpaid(&report).is_empty() && report.unknown.0 >= units, "{report:?}");
    scene.town.reopen(&lost);
    scene.town.world.run_for(60 * SECOND);
    assert_eq!(scene.town.sync(&scene.bank).balance.spendable, before);
}

/// The backup has an order that the folder then paid, which only the frozen homes recorded.
#[test]
fn a_backup_that_has_dropped_an_order_learns_from_the_homes_that_it_was_paid() {
    let mut scene = Scene::new();
    let silent = silence(&mut scene.town, &scene.owner, scene.homes.to_vec());
    ask_and_give_up(&mut scene.town, &scene.owner, named("rent", &scene.bank, 1500));
    scene.owner.wallet.flush().unwrap();
    let backup = scene.owner.disk.snapshot();
    silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
    scene.town.world.lift(silent);
    for (id, units) in [("rent", 1500), ("water", 5200)] {
        scene.town.send(&scene.owner, named(id, &scene.bank, units)).unwrap();
    }
    scene.town.sync(&scene.owner);
    scene.town.crash(&scene.owner);
    let lost = scene.freeze();
    let copy = scene.town.open(scene.owner.name, backup);
    let report = scene.try_rescue(&copy).unwrap();
    assert!(report.lacks_records && report.dropped_orders.is_empty(), "{report:?}");
    assert_eq!(report.unknown_orders, ["rent"]);
    scene.town.reopen(&lost);
    let copy = scene.town.run_again(&copy);
    let report = scene.rescue(&copy);
    expect_all(&report, 300);
    assert_eq!((report.lacks_records, scene.banked()), (true, 6700));
    assert!(report.dropped_orders.is_empty() && report.unknown_orders.is_empty(), "{report:?}");
}

/// The last home has an intent that lost. The other two decided another with its coin, or with another coin and its id.
#[test]
fn an_intent_that_has_lost_is_never_signed() {
    for units in [1500, 3000] {
        let mut scene = Scene::new();
        let second = strand_the_rent(&mut scene);
        scene.town.send(&second, named("rent", &scene.bank, units)).unwrap();
        scene.town.crash(&second);
        assert_eq!(scene.banked(), 1000 + units);
        scene.freeze();
        let words = scene.town.seed_only(scene.owner.name);
        for _ in 0..2 {
            let report = scene.rescue(&words);
            assert_eq!((report.withheld.0, report.lacks_records), (0, true), "{report:?}");
            assert_eq!(report.moved.0 + report.frozen.0, 6000 - units);
        }
        assert_eq!(scene.banked(), 1000 + units);
    }
}

#[test]
fn a_coin_that_another_coins_spend_names_is_withheld() {
    let mut scene = Scene::new();
    silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
    let (second, id) = (scene.owner.wallet.coins().unwrap()[1].key, scene.owner.id);
    scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { spend, .. }) if it.from == id && spend.key == second => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(&mut scene.town, &scene.owner, named("half", &scene.bank, 5500));
    scene.town.world.run_for(5 * SECOND);
    let owner = scene.reopened();
    scene.freeze();
    let words = scene.town.seed_only(scene.owner.name);
    let report = scene.rescue(&words);
    assert_eq!((report.moved.0, report.withheld.0, report.is_whole()), (1000, 6000, false));
    // The folder has the plan.
    expect_all(&scene.rescue(&owner), 1500);
    assert_eq!(scene.banked(), 5500);
}

/// Only the first coin's spend names the others. To sweep that one would strand the coin that has signed.
#[test]
fn while_a_coin_has_signed_a_transaction_with_unknown_inputs_none_is_swept() {
    let mut scene = Scene::new();
    silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
    let coins = scene.owner.wallet.coins().unwrap();
    let (second, id) = (coins[1].key, scene.owner.id);
    scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { spend, .. }) if it.from == id && spend.key != second => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(&mut scene.town, &scene.owner, named("half", &scene.bank, 5500));
    scene.town.world.run_for(5 * SECOND);
    let owner = scene.reopened();
    scene.freeze();
    let words = scene.town.seed_only(scene.owner.name);
    let RescueReport { moved, withheld, at_risk, .. } = scene.rescue(&words);
    assert_eq!((moved.0, withheld.0, at_risk.0), (0, 7000, 5000), "a coin is stranded");
    expect_all(&scene.rescue(&owner), 1500);
    assert_eq!(scene.banked(), 5500);
}

#[test]
fn a_rescued_folder_does_nothing_else_even_if_the_homes_return() {
    let mut scene = Scene::new();
    let lost = scene.freeze();
    let owner = scene.reopened();
    drop_requests(&mut scene.town, &owner, |it| matches!(it, Request::Write { .. }));
    let report = scene.rescue(&owner);
    assert_eq!((report.moved.0, report.unfinished.0, report.is_whole()), (0, 7000, false));
    scene.town.reopen(&lost);
    let owner = scene.town.run_again(&owner);
    let payment = Payment::to(scene.bank.wallet.address(), Amount(1));
    assert_eq!(scene.town.send(&owner, payment), Err(SendError::Wallet(WalletError::Rescued)));
    assert_eq!(scene.town.try_sync(&owner), Err(WalletError::Rescued));
    assert!(!look(&mut scene.town, &owner).complete);
    scene.town.go_online(&owner);
    scene.town.world.run_for(60 * SECOND);
    expect_all(&scene.rescue(&owner), 7000);
}

#[test]
fn a_seed_from_before_the_log_is_rescued_with_its_later_income() {
    for is_from_words in [false, true] {
        let mut scene = Scene::from(OLD);
        scene.town.send(&scene.owner, plain(&scene.bank, 1000)).unwrap();
        scene.town.sync(&scene.owner);
        scene.freeze();
        let mut copy = scene.reopened();
        if is_from_words {
            copy = scene.town.seed_only(copy.name);
        }
        scene.town.send(&scene.bank, plain(&copy, 500)).unwrap();
        expect_all(&scene.rescue(&copy), 6500);
    }
}

#[test]
fn a_sweep_that_nobody_has_heard_of_is_the_same_from_the_words() {
    let mut scene = Scene::new();
    scene.freeze();
    let owner = scene.reopened();
    drop_requests(&mut scene.town, &owner, |it| matches!(it, Request::Write { .. }));
    assert_eq!(scene.rescue(&owner).unfinished.0, 7000);
    scene.town.crash(&owner);
    let words = scene.town.seed_only(owner.name);
    expect_all(&scene.rescue(&words), 7000);
}

#[test]
fn an_address_whose_inboxes_are_both_frozen_is_refused() {
    let mut scene = Scene::new();
    for inbox in &records(&scene.town, HEIR)[3..] {
        scene.town.world.group(*inbox)[..3].iter().for_each(|it| scene.town.world.crash(*it));
    }
    scene.freeze();
    let owner = scene.reopened();
    assert_eq!(scene.try_rescue(&owner), Err(RescueError::Unreachable));
    assert!(!owner.wallet.is_rescued());
}

/// The words take back an intent that the folder knows to be decided, and die as their sweep reaches one member.
#[test]
fn a_decided_intent_is_not_signed_beside_a_sweep_that_one_member_has() {
    for is_silent in [false, true] {
        let mut scene = Scene::new();
        let (id, key, to) = (scene.owner.id, coin_of(&scene, 2000), scene.heir.wallet.address());
        // The folder's first signature reaches nobody.
        scene.town.cheats.borrow_mut().push(key);
        let unsent = scene.town.world.filter(move |it| match request(it) {
            Some(Request::Write { .. }) if it.from == id => Verdict::Drop,
            _ => Verdict::Pass,
        });
        ask_and_give_up(&mut scene.town, &scene.owner, named("decided", &scene.bank, 1500));
        scene.town.world.run_for(5 * SECOND);
        scene.owner.wallet.flush().unwrap();
        scene.town.crash(&scene.owner);
        scene.town.world.lift(unsent);
        scene.freeze();

        let (words, slow) = (survivor(&mut scene, true), scene.town.world.group(key.address())[0]);
        let (id, wallet) = (words.id, words.wallet.clone());
        let apart = scene.town.world.filter(move |it| match (&it.message, request(it)) {
            (_, Some(Request::Write { spend, .. })) if it.from == id && spend.key == key => {
                if it.to == slow { Verdict::Pass } else { Verdict::Drop }
            }
            (Message::Replication(_), _) if it.from == slow => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let _killed = scene.town.world.spawn(id, async move { wallet.rescue(to).await });
        scene.town.world.run_for(60 * SECOND);
        assert!(words.history().iter().any(|it| it.memo == "rescue"), "it has not swept yet");
        scene.town.crash(&words);
        let folder = survivor(&mut scene, false);
        let id = folder.id;
        let late = scene.town.world.filter(move |it| match it.from == slow && it.to == id {
            true if is_silent => Verdict::Drop,
            true => Verdict::Delay(ROUND_TRIP),
            false => Verdict::Pass,
        });
        scene.try_rescue(&folder).unwrap();
        [apart, late].into_iter().for_each(|it| scene.town.world.lift(it));
        scene.town.world.run_for(60 * SECOND);
        let words = scene.town.open(words.name, words.disk.clone());
        expect_all(&scene.rescue(&words), 7000);
        assert_eq!(scene.banked(), 0);
    }
}

/// The owner dies when its spend has reached one member, and the last home lacks the intent. That member's answers
/// to the words meet this `fate`, and it tells its group of the spend only after the rescue.
fn rescue_beside_an_unknown_spend(fate: fn() -> Verdict) {
    let mut scene = Scene::new();
    let (id, coin) = (scene.owner.id, coin_of(&scene, 2000).address());
    let slow = scene.town.world.group(coin)[0];
    silence(&mut scene.town, &scene.owner, scene.homes[2..].to_vec());
    let held = scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { .. }) if it.from == id && it.to == slow => Verdict::Hold,
        Some(Request::Write { .. }) if it.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(&mut scene.town, &scene.owner, named("unknown", &scene.bank, 1500));
    scene.town.world.run_for(5 * SECOND);
    scene.town.crash(&scene.owner);
    scene.freeze();
    let words = survivor(&mut scene, true);
    let id = words.id;
    let apart = scene.town.world.filter(move |it| match it.message {
        Message::Replication(_) if it.from == slow => Verdict::Drop,
        _ if it.from == slow && it.to == id => fate(),
        _ => Verdict::Pass,
    });
    scene.town.world.lift(held);
    let report = scene.rescue(&words);
    assert_eq!((report.moved.0, report.withheld.0), (5000, 2000), "{report:?}");
    scene.town.world.lift(apart);
    let folder = survivor(&mut scene, false);
    expect_all(&scene.rescue(&folder), 7000 - 1500);
    assert_eq!(scene.banked(), 1500);
}

#[test]
fn a_coin_with_no_known_intent_is_not_swept_beside_a_spend_that_one_slow_member_has() {
    rescue_beside_an_unknown_spend(|| Verdict::Delay(5 * SECOND));
}

#[test]
fn nor_beside_one_that_a_silent_member_has() {
    rescue_beside_an_unknown_spend(|| Verdict::Drop);
}

/// The words get the same answers as in the test above.
#[test]
fn a_coin_with_a_silent_member_is_moved_only_at_the_owners_risk() {
    let mut scene = Scene::new();
    let silent = scene.town.world.group(coin_of(&scene, 2000).address())[0];
    scene.freeze();
    let words = survivor(&mut scene, true);
    let id = words.id;
    scene.town.world.filter(move |it| match it.from == silent && it.to == id {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    let RescueReport { moved, withheld, at_risk, .. } = scene.rescue(&words);
    assert_eq!((moved.0, withheld.0, at_risk.0), (5000, 2000, 2000), "it might have burnt");
    assert_eq!(scene.rescue_at_risk(&words).moved, Amount(7000));
}

#[test]
fn a_thousand_coins_wait_for_their_silent_members_together() {
    let mut scene = Scene::new();
    let recipients = vec![recipient(scene.owner.wallet.address(), 1, ""); 1000];
    let paid = scene.town.send(&scene.bank, Payment { id: None, recipients }).unwrap().outputs;
    // A sync would merge them.
    scene.freeze();
    let (owner, world) = (scene.reopened(), &mut scene.town.world);
    let coins = paid.iter().map(|it| it.key.address());
    let silent = BTreeSet::from_iter(coins.map(|coin| (coin, world.group(coin)[6])));
    let (id, has_signed) = (owner.id, Rc::new(Cell::new(false)));
    let seen = Rc::clone(&has_signed);
    world.filter(move |it| match request(it).filter(|_| it.from == id) {
        Some(Request::Read(coin)) if silent.contains(&(*coin, it.to)) => Verdict::Drop,
        request => {
            seen.update(|seen| seen || matches!(request, Some(Request::Write { .. })));
            Verdict::Pass
        }
    });
    let to = scene.heir.wallet.address();
    let _rescue =
        world.spawn(id, async move { owner.wallet.rescue_with(to, Risk::Accepted).await });
    world.run_for(15 * SECOND);
    assert!(!has_signed.get(), "it has not waited");
    world.run_for(15 * SECOND);
    assert!(has_signed.get(), "it waits twice");
}
