//! Places of the archive in stalled cells: what they may hide is unknown, and nothing else is.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::{Hash, hash};
use thistle_money::{Address, Amount, WalletAddress};
use thistle_wallet::bookings::{self, Booking, Digest, Name};
use thistle_wallet::{Balance, Cancelled, Deed, Payment, Wallet, WalletError, address_of};
use thistle_world::{Filter, Id, Verdict};

use crate::holes::lasting;
use crate::orders::ask_and_give_up;
use crate::town::{Holder, Town, named, plain, seed, seeds, settled};

const PAYER: u32 = 1;
/// The places that a scene uses.
const PLACES: u64 = 8;

/// A shop, and three nodes whose loss stalls one place of its archive and nothing else that it has.
struct Scene {
    town: Town,
    payer: Holder,
    shop: Holder,
    place: Address,
}

pub fn page(town: &Town, name: u32, number: u64) -> Address {
    lasting(town, name, (1u8, number))
}

impl Scene {
    fn new(place: u64) -> Scene {
        let mut town = Town::new(1, 100, &[(PAYER, 1000); 6]);
        let payer = town.create(PAYER);
        let is_apart = |name: &u32| {
            let lost = town.world.group(page(&town, *name, place))[..3].to_vec();
            let inbox = address_of(&seed(*name), town.world.network().id()).inbox_key();
            let others = (0..PLACES).filter(|it| *it != place).map(|it| page(&town, *name, it));
            let is_hit = |it| lost.iter().all(|node| town.world.group(it).contains(node));
            !others.chain([Address::of(&inbox)]).any(is_hit)
        };
        let name = (2..).find(is_apart).unwrap();
        Scene { shop: town.create(name), place: page(&town, name, place), town, payer }
    }

    fn ask<T: 'static>(
        &mut self,
        copy: &Holder,
        ask: impl AsyncFnOnce(Wallet) -> T + 'static,
    ) -> T {
        let wallet = copy.wallet.clone();
        self.town.world.block_on(copy.id, async move { ask(wallet).await })
    }

    fn pay(&mut self, to: WalletAddress, units: u64) {
        self.town.send(&self.payer, Payment::to(to, Amount(units))).unwrap();
    }

    fn attach(&mut self, copy: &Holder, name: &str, value: u8) {
        let name = name.to_owned();
        self.ask(copy, async move |wallet| {
            wallet.attach(name.clone(), vec![value]).unwrap();
            wallet.await_archived(&name).await.unwrap();
        });
    }

    fn fresh(&mut self, copy: &Holder) -> WalletAddress {
        self.ask(copy, async |wallet| wallet.fresh_address().await).unwrap()
    }

    fn read(&mut self, copy: &Holder) -> Result<(), WalletError> {
        self.ask(copy, async |wallet| wallet.read_archive().await)
    }

    fn look(&mut self, copy: &Holder) -> Balance {
        self.ask(copy, async |wallet| wallet.checked_balance(Duration::from_secs(5)).await)
    }

    fn stall(&mut self) -> Vec<Id> {
        self.town.make_hole(self.place).0
    }

    fn copy(&mut self) -> Holder {
        self.town.restore(self.shop.name)
    }
}

/// Coins fall into the hole at random, so the frozen ones count too.
fn owned(balance: Balance) -> (u64, bool, bool) {
    (balance.spendable.0 + balance.frozen.0, balance.complete, balance.has_stalled_records)
}

/// Drops what `copy` asks about these addresses.
pub fn silence(town: &mut Town, copy: &Holder, addresses: Vec<Address>) -> Filter {
    let id = copy.id;
    town.world.filter(move |envelope| {
        let is_lost = envelope.from == id
            && crate::town::request(envelope).is_some_and(|it| addresses.contains(&it.address()));
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    })
}

pub fn value(copy: &Holder, name: &str) -> Option<u8> {
    copy.wallet.attachment(name).unwrap().map(|it| it.value[0])
}

#[test]
fn a_copy_that_lacks_a_page_in_a_hole_says_so_whether_it_looks_syncs_or_writes() {
    let mut scene = Scene::new(0);
    let (one, other) = (scene.copy(), scene.copy());
    scene.pay(one.wallet.address(), 30);
    scene.town.sync(&one);
    let lost = scene.stall();

    assert_eq!(owned(scene.look(&other)), (0, false, true));
    scene.town.sync(&other);
    assert_eq!(owned(other.wallet.balance()), (0, false, true));
    scene.pay(one.wallet.address(), 7);
    scene.town.sync(&other);
    let (other, restored) = (scene.town.run_again(&other), scene.copy());
    for copy in [&other, &restored] {
        assert_eq!(owned(scene.look(copy)), (7, false, true));
        assert_eq!(scene.read(copy), Err(WalletError::UnreadPages));
    }
    scene.town.sync(&one);
    assert_eq!((owned(one.wallet.balance()), scene.read(&one)), ((37, true, false), Ok(())));

    scene.town.reopen(&lost);
    for copy in [&other, &restored] {
        scene.town.sync(copy);
        assert_eq!((copy.wallet.balance(), scene.read(copy)), (settled(37), Ok(())));
    }
}

#[test]
fn a_place_that_reopens_empty_ends_the_doubt() {
    let mut scene = Scene::new(0);
    let copy = scene.copy();
    let lost = scene.stall();
    assert_eq!(scene.read(&copy), Err(WalletError::UnreadPages));
    scene.town.reopen(&lost);
    scene.town.sync(&copy);
    assert_eq!((copy.wallet.balance(), scene.read(&copy)), (settled(0), Ok(())));
}

#[test]
fn an_inbox_in_a_hole_hides_no_page() {
    let mut town = Town::new(1, 100, &[(PAYER, 1000)]);
    let inbox = |town: &Town, name| {
        Address::of(&address_of(&seed(name), town.world.network().id()).inbox_key())
    };
    let is_apart = |name: &u32| {
        !town.world.group(page(&town, *name, 0)).contains(&town.world.group(inbox(&town, *name))[0])
    };
    let name = (2..).find(is_apart).unwrap();
    let shop = town.create(name);
    town.make_hole(inbox(&town, name));
    town.sync(&shop);
    let wallet = shop.wallet.clone();
    assert!(wallet.balance().has_stalled_records);
    assert_eq!(town.world.block_on(shop.id, async move { wallet.read_archive().await }), Ok(()));
}

#[test]
fn a_place_that_was_stalled_before_the_page_ahead_of_it_hides_nothing_from_any_copy() {
    let mut scene = Scene::new(1);
    let shop = scene.copy();
    let lost = scene.stall();
    // A command's first request is its page's, so that is all that can bring it the list.
    let shop = scene.town.run_again(&shop);
    let fresh = scene.fresh(&shop);
    for (to, units) in [(fresh, 1), (shop.wallet.address(), 20)] {
        scene.pay(to, units);
        scene.town.sync(&shop);
    }
    assert_eq!(crate::restoring::inbox(&mut scene.town, &shop), []);
    assert_eq!((shop.wallet.balance(), scene.copy().wallet.balance()), (settled(21), settled(21)));

    scene.town.reopen(&lost);
    assert_eq!(scene.copy().wallet.balance(), settled(21));
    scene.town.drain(&shop, 21);
}

#[test]
fn a_server_that_walks_into_a_hole_before_it_is_listed_knows_that_it_hides_nothing() {
    let mut scene = Scene::new(2);
    let server = scene.copy();
    scene.town.go_online(&server);
    let lost = scene.town.world.group(scene.place)[..3].to_vec();
    lost.iter().for_each(|node| scene.town.world.crash(*node));
    for name in ["a", "b"] {
        scene.attach(&server, name, 1);
    }
    server.wallet.attach("c".into(), vec![1]).unwrap();
    scene.town.world.run_for(Duration::from_secs(180));
    for copy in [scene.copy(), server] {
        assert_eq!((scene.read(&copy), scene.look(&copy)), (Ok(()), settled(0)));
        assert_eq!(["a", "b", "c"].map(|name| value(&copy, name)), [Some(1); 3]);
    }
}

#[test]
fn another_copy_leaves_nothing_in_the_place_that_a_server_will_call_empty() {
    let mut scene = Scene::new(1);
    let (server, other) = (scene.copy(), scene.copy());
    scene.town.go_online(&server);
    scene.attach(&server, "first", 1);
    scene.attach(&other, "second", 2);
    scene.stall();
    assert_eq!((scene.read(&server), value(&server, "second")), (Ok(()), Some(2)));
}

#[test]
fn copies_give_fresh_addresses_over_a_hole_and_never_the_same_one() {
    let mut scene = Scene::new(0);
    let (one, other, third) = (scene.copy(), scene.copy(), scene.copy());
    let mut given = vec![scene.fresh(&one)];
    let lost = scene.stall();
    given.extend([&other, &third, &one, &other].map(|copy| scene.fresh(copy)));
    scene.pay(given[1], 5);
    scene.town.sync(&third);
    assert_eq!(owned(third.wallet.balance()).0, 5);

    scene.town.reopen(&lost);
    scene.town.sync(&other);
    given.extend([&other, &one].map(|copy| scene.fresh(copy)));
    assert_eq!(BTreeSet::from_iter(&given).len(), 7);
    given.into_iter().for_each(|address| scene.pay(address, 10));
    assert_eq!(scene.copy().wallet.balance(), settled(75));
}

#[test]
fn new_payments_reach_an_address_whose_page_is_hidden() {
    let mut scene = Scene::new(1);
    let (lost, backup, server) = (scene.copy(), scene.copy(), scene.copy());
    let [_, hidden] = [(); 2].map(|()| scene.fresh(&lost));
    scene.stall();
    scene.town.go_online(&server);
    scene.town.world.run_for(Duration::from_secs(60));
    scene.town.sync(&scene.payer);
    scene.town.sync(&server);
    scene.pay(hidden, 5);
    scene.town.world.run_for(Duration::from_secs(5));
    scene.town.sync(&backup);
    for (name, copy) in [("server", server), ("backup", backup), ("restore", scene.copy())] {
        assert_eq!(copy.wallet.balance().spendable, Amount(5), "the {name} lacks a new payment");
        assert_eq!(copy.wallet.address_at(2), Ok(Some(hidden)));
        assert_eq!(copy.wallet.address_at(3), Ok(None));
    }
}

#[test]
fn so_do_they_if_the_address_is_named_after_the_hidden_place() {
    let mut scene = Scene::new(0);
    let giver = scene.copy();
    let lost = scene.stall();
    let hidden = scene.fresh(&giver);
    let number = (1000..1100).find(|it| giver.wallet.address_at(*it) == Ok(Some(hidden))).unwrap();
    scene.town.reopen(&lost);
    scene.town.make_hole(page(&scene.town, scene.shop.name, u64::from(number - 1000)));
    let restored = scene.copy();
    assert_eq!(restored.wallet.address_at(number), Ok(None));
    scene.pay(hidden, 5);
    scene.town.sync(&restored);
    assert_eq!(restored.wallet.balance().spendable, Amount(5), "a new payment is missing");
    assert_eq!(restored.wallet.address_at(number), Ok(Some(hidden)));
}

#[test]
fn all_copies_end_with_the_first_value_of_a_name_although_a_hole_hid_it() {
    let mut scene = Scene::new(0);
    let (one, other) = (scene.copy(), scene.copy());
    scene.attach(&one, "name", 1);
    let lost = scene.stall();
    scene.attach(&other, "name", 2);
    scene.town.reopen(&lost);
    for copy in [one, other, scene.copy()] {
        scene.town.sync(&copy);
        assert_eq!(value(&copy, "name"), Some(1));
    }
}

#[test]
fn the_register_passes_over_a_hole_and_says_that_it_did() {
    let mut scene = Scene::new(0);
    let (one, other) = (scene.copy(), scene.copy());
    let extend = |scene: &mut Scene, copy: &Holder, page: u8| {
        let end = copy.wallet.register().unwrap().1;
        scene.ask(copy, async move |wallet| wallet.extend_register(end, vec![page]).await).unwrap()
    };
    assert!(extend(&mut scene, &one, 1).is_some());
    let lost = scene.stall();
    assert_eq!(extend(&mut scene, &other, 2), None, "it planned without knowing of the hole");
    assert!(other.wallet.register().unwrap().1.may_be_hidden);
    assert!(!extend(&mut scene, &other, 2).unwrap().may_be_hidden);
    assert_eq!(extend(&mut scene, &one, 3), None, "it planned without the other's page");
    scene.town.reopen(&lost);
    for copy in [one, other] {
        scene.town.sync(&copy);
        assert_eq!(copy.wallet.register().unwrap().0, [[1], [2]]);
    }
}

#[test]
fn the_register_takes_no_page_that_was_planned_before_its_next_place_stalled() {
    let mut scene = Scene::new(0);
    let copy = scene.copy();
    let end = copy.wallet.register().unwrap().1;
    scene.stall();
    let extended = scene.ask(&copy, async move |wallet| wallet.extend_register(end, vec![1]).await);
    assert_eq!((extended, copy.wallet.register().unwrap().1.unread_places), (Ok(None), 1));
}

/// The cell that stalls has one slot of each name.
#[test]
fn a_payouts_name_belongs_to_one_file_before_during_and_after_a_stall() {
    let mut scene = Scene::new(0);
    let (one, other) = (scene.copy(), scene.copy());
    let lost = scene.town.world.group(scene.place)[..3].to_vec();
    let is_hit = |name: &String| {
        let slots = (0..u32::MAX).map(|it| lasting(&scene.town, scene.shop.name, (4u8, name, it)));
        let mut eighths = BTreeSet::new();
        let mut slots = slots.filter(|it| eighths.insert(it.0.0[0] >> 5)).take(7);
        slots.any(|slot| lost.iter().all(|node| scene.town.world.group(slot).contains(node)))
    };
    let names: Vec<_> = (0..).map(|it| format!("run-{it}")).filter(is_hit).take(3).collect();
    let [early, shared, late] = [0, 1, 2].map(|it| &names[it]);
    let claim = |scene: &mut Scene, copy: &Holder, name: &String, file: &str| {
        let (name, file) = (name.clone(), Digest::of(Some(file), &[]));
        scene.ask(copy, async move |wallet| wallet.claim_name(&name, file).await).unwrap()
    };
    assert_eq!([early, shared].map(|it| claim(&mut scene, &one, it, "first")), [Deed::Granted; 2]);
    scene.stall();
    assert_eq!(claim(&mut scene, &one, late, "first"), Deed::Granted);
    let name = shared.clone();
    let deed = scene.ask(&one, async move |wallet| wallet.share_name(&name).await);
    assert_eq!(deed, Ok(Deed::Granted));
    for is_reopened in [false, true] {
        if is_reopened {
            scene.town.reopen(&lost);
        }
        for (name, first) in
            [(early, Deed::Granted), (late, Deed::Granted), (shared, Deed::Contested)]
        {
            let deeds = ["second", "first"].map(|file| claim(&mut scene, &other, name, file));
            assert_eq!(deeds, [Deed::Contested, first], "{name}");
        }
    }
}

#[test]
fn whichever_half_of_the_space_is_stalled_some_names_can_be_claimed() {
    for half in [0, 1] {
        let point = |byte: u8| Address(Hash([byte; 32]));
        let loses_the_half = |town: &Town| {
            let lost = town.world.group(point(half << 7))[..3].to_vec();
            let is_hit = |it| lost.iter().all(|node| town.world.group(point(it)).contains(node));
            (0..=u8::MAX).all(|it| is_hit(it) == (it >> 7 == half))
        };
        let mut towns = (1..200).map(|seed| Town::new(seed, 12, &[(PAYER, 1000)]));
        let mut town = towns.find(loses_the_half).unwrap();
        let payer = town.create(PAYER);
        town.make_hole(point(half << 7));
        let claim = |number| {
            let (wallet, name) = (payer.wallet.clone(), format!("run-{number}"));
            let file = Digest::of(Some(&name), &[]);
            town.world.block_on(payer.id, async move { wallet.claim_name(&name, file).await })
        };
        let deeds: Vec<_> = (0..12).map(claim).map(Result::unwrap).collect();
        assert!(deeds.contains(&Deed::Granted) && deeds.contains(&Deed::Stalled), "{deeds:?}");
    }
}

#[test]
#[should_panic(expected = "both files are booked")] // Known bug: again-repays-hidden-rows
fn two_files_of_one_name_do_not_book_unseen_by_each_other_as_a_cell_reopens() {
    let mut scene = Scene::new(0);
    let (one, other) = (scene.copy(), scene.copy());
    let [first, second] = ["first", "second"].map(|file| Digest::of(Some(file), &[]));
    let lost = scene.stall();
    assert_eq!(scene.read(&one), Err(WalletError::UnreadPages));
    let planned = one.wallet.register().unwrap().1;
    let deed = scene.ask(&one, async move |wallet| wallet.claim_name("run", first).await);
    assert_eq!(deed, Ok(Deed::Granted));

    let id = one.id;
    let cut = scene.town.world.filter(move |it| match it.from == id || it.to == id {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    scene.town.reopen(&lost);
    assert_eq!(scene.read(&other), Ok(()));
    scene.ask(&other, async move |wallet| {
        let end = wallet.register().unwrap().1;
        assert_eq!(wallet.claim_name("run", second).await, Ok(Deed::Contested));
        assert_eq!(wallet.share_name("run").await, Ok(Deed::Granted));
        assert!(wallet.extend_register(end, vec![2]).await.unwrap().is_some());
    });
    scene.town.world.lift(cut);
    let end = scene.ask(&one, async move |wallet| wallet.extend_register(planned, vec![1]).await);
    assert_eq!(end.unwrap(), None, "both files are booked");
}

/// Three copies, one of them served, collect and give out addresses while a hole opens and heals.
#[test]
fn whichever_page_a_hole_takes_no_copy_calls_a_short_balance_complete_or_repeats_an_address() {
    let (mut certain, mut unknown) = (0, 0);
    for world_seed in seeds("PAGE_SEEDS", 0..6) {
        let mut town = Town::new(world_seed, 40, &[(PAYER, 1000); 8]);
        let payer = town.create(PAYER);
        let mut copies = [(); 3].map(|()| town.restore(2));
        town.go_online(&copies[0]);
        let (mut paid, mut given, mut lost) = (0, BTreeSet::new(), Vec::new());
        for step in 0..24u32 {
            let [copy, deed, place, ..] = hash("step", &(world_seed, step)).0;
            match step {
                6 => lost = town.make_hole(page(&town, 2, u64::from(place % 8))).0,
                18 => town.reopen(&lost),
                _ => {}
            }
            let copy = usize::from(copy % 3);
            if copy > 0 {
                copies[copy] = town.run_again(&copies[copy]);
            }
            let (copy, wallet) = (&copies[copy], copies[copy].wallet.clone());
            if deed % 2 == 0 {
                let fresh =
                    town.world.block_on(copy.id, async move { wallet.fresh_address().await });
                assert!(given.insert(fresh.unwrap()), "seed {world_seed}, step {step}");
            } else if town.send(&payer, plain(copy, 1)).is_ok() {
                paid += 1;
            }
            let _ = town.try_sync(copy);
            let Balance { spendable, pending, frozen, complete, .. } = copy.wallet.balance();
            let shown = spendable.0 + pending.0 + frozen.0;
            assert!(
                !complete || shown == paid,
                "seed {world_seed}, step {step}: {shown} of {paid}"
            );
            *(if complete { &mut certain } else { &mut unknown }) += 1;
        }
        for copy in &copies {
            town.sync(copy);
            assert_eq!(copy.wallet.balance(), settled(paid), "seed {world_seed}");
        }
    }
    println!("{certain} balances were complete, and {unknown} were not");
    assert!(certain > 0 && unknown > 0);
}

#[test]
fn pages_beyond_a_place_that_reopened_empty_are_found_although_their_writer_is_gone() {
    let mut scene = Scene::new(0);
    let (writer, stale) = (scene.copy(), scene.copy());
    let lost = scene.stall();
    scene.pay(writer.wallet.address(), 30);
    scene.town.sync(&writer);
    assert_eq!(crate::restoring::inbox(&mut scene.town, &writer), []);
    scene.town.crash(&writer);
    scene.town.reopen(&lost);
    assert!(!scene.look(&stale).complete);
    scene.town.sync(&stale);
    assert_eq!(stale.wallet.balance(), settled(30));
}

#[test]
fn a_spent_coin_is_not_counted_while_a_hole_hides_the_next_page() {
    let mut scene = Scene::new(1);
    let (address, name) = (scene.shop.wallet.address(), scene.shop.name);
    [60, 40].into_iter().for_each(|units| scene.pay(address, units));
    scene.town.sync(&scene.shop);
    let spender = scene.town.open(name, scene.shop.disk.snapshot());
    // Only the smaller coin is used, so nothing else leads to the payment.
    let largest = spender.wallet.coins().unwrap()[0].key.address();
    let silence = silence(&mut scene.town, &spender, vec![largest]);
    scene.town.send(&spender, plain(&scene.payer, 40)).unwrap();
    scene.town.crash(&spender);
    scene.town.world.lift(silence);
    scene.stall();
    scene.town.sync(&scene.shop);
    assert_eq!(owned(scene.shop.wallet.balance()), (60, false, true));
}

#[test]
fn all_coins_are_spent_although_the_next_place_is_in_a_hole() {
    let mut scene = Scene::new(1);
    let address = scene.shop.wallet.address();
    [60, 50, 40, 30, 20].into_iter().for_each(|units| scene.pay(address, units));
    scene.town.sync(&scene.shop);
    scene.stall();
    let command = scene.town.run_again(&scene.shop);
    // Coins fall into the hole at random.
    let units = scene.look(&command).spendable.0;
    assert!(units > 60, "the test needs several coins");
    command.wallet.prepare_archive();
    let start = scene.town.world.now();
    scene.town.send(&command, plain(&scene.payer, units)).unwrap();
    let took = scene.town.world.now() - start;
    assert!(took < Duration::from_secs(3), "{took:?}");
}

/// A copy collects a payment and attaches a value beyond a stalled place, which then reopens empty.
fn write_beyond_a_gap(scene: &mut Scene) {
    let writer = scene.copy();
    let lost = scene.stall();
    scene.pay(writer.wallet.address(), 30);
    scene.town.sync(&writer);
    scene.attach(&writer, "name", 1);
    scene.town.crash(&writer);
    scene.town.reopen(&lost);
}

#[test]
fn a_reading_that_says_it_has_all_has_the_pages_beyond_a_place_that_reopened_empty() {
    let mut scene = Scene::new(0);
    let stale = scene.copy();
    write_beyond_a_gap(&mut scene);
    let command = scene.town.run_again(&stale);
    assert_eq!((scene.read(&command), value(&command, "name")), (Ok(()), Some(1)));
}

#[test]
fn a_server_that_slept_through_a_hole_finds_the_pages_beyond_it() {
    let mut scene = Scene::new(0);
    let server = scene.copy();
    scene.town.go_online(&server);
    scene.town.world.run_for(Duration::from_secs(5));
    scene.town.world.pause(server.id);
    write_beyond_a_gap(&mut scene);
    scene.town.world.resume(server.id);
    scene.town.world.run_for(Duration::from_secs(5));
    let has_all = scene.ask(&server, async |it| it.has_all_receipts(Duration::from_secs(5)).await);
    assert_eq!((has_all, server.wallet.balance().spendable.0), (true, 30));
    assert_eq!(scene.look(&server), settled(30));
}

#[test]
fn a_flagged_page_that_does_not_answer_may_hide_a_payment() {
    let mut scene = Scene::new(0);
    write_beyond_a_gap(&mut scene);
    let shop = scene.town.run_again(&scene.shop);
    // The place after an unread one gets an empty page.
    let pages = (1..=3).map(|number| page(&scene.town, shop.name, number)).collect();
    let silence = silence(&mut scene.town, &shop, pages);
    assert!(!scene.look(&shop).complete);
    assert!(scene.town.try_sync(&shop).is_err() && !shop.wallet.balance().complete);
    scene.town.world.lift(silence);
    scene.town.sync(&shop);
    assert_eq!(shop.wallet.balance(), settled(30));
}

#[test]
fn a_flagged_place_in_a_hole_is_unread_although_the_one_before_it_is_empty() {
    let mut scene = Scene::new(0);
    let town = &scene.town;
    // The later holes must take nothing else: the inbox, the first place, or a flag.
    let is_apart = |name: &u32| {
        let lost = [1, 2].map(|it| town.world.group(page(town, *name, it))[..3].to_vec()).concat();
        let inbox = Address::of(&address_of(&seed(*name), town.world.network().id()).inbox_key());
        let flags = (0..3u32).map(|it| lasting(town, *name, (2u8, it)));
        let is_hit = |it| town.world.group(it).iter().any(|node| lost.contains(node));
        !flags.chain([inbox, page(town, *name, 0)]).any(is_hit)
    };
    let name = (2..).find(is_apart).unwrap();
    (scene.place, scene.shop) = (page(town, name, 0), scene.town.create(name));
    let (writer, stale) = (scene.copy(), scene.copy());
    let lost = scene.stall();
    scene.attach(&writer, "name", 1);
    scene.town.crash(&writer);
    scene.town.reopen(&lost);
    let pages = [1, 2].map(|number| page(&scene.town, name, number));
    let lost = pages.map(|page| scene.town.make_hole(page).0).concat();
    let (looker, reader) = (scene.town.open(name, stale.disk.snapshot()), stale);
    assert_eq!(owned(scene.look(&looker)), (0, false, true));
    assert_eq!(scene.read(&reader), Err(WalletError::UnreadPages));
    scene.town.reopen(&lost);
    assert_eq!((scene.read(&reader), value(&reader, "name")), (Ok(()), Some(1)));
}

/// The payout `wages` is booked on the page that stalls, and waits at a copy that is down.
#[test]
fn a_cancel_stops_a_payout_whose_booking_was_hidden_once_its_cell_reopens() {
    for is_served in [false, true] {
        let mut scene = Scene::new(0);
        let (first, mut second) = (scene.copy(), scene.copy());
        let id = Digest::of(Some("wages"), &[]).batch_id(0);
        let payout = Name::Given("wages".into());
        let page = bookings::pages(&[Booking { payout, id: id.clone(), rows: Vec::new() }]);
        let page = page.unwrap().remove(0);
        let book = async |wallet: Wallet| wallet.extend_register(wallet.register()?.1, page).await;
        scene.ask(&first, book).unwrap().unwrap();
        scene.pay(first.wallet.address(), 50);
        scene.town.sync(&first);
        scene.town.world.isolate(first.id);
        ask_and_give_up(&mut scene.town, &first, named(&id, &scene.payer, 30));
        scene.town.crash(&first);

        let lost = scene.stall();
        let found = scene.ask(&second, async |wallet| wallet.cancel_by_name("wages").await);
        assert_eq!(found, Ok(Cancelled::MayMissBatches));
        second = scene.town.run_again(&second);
        let began = scene.town.world.now();
        scene.town.sync(&second);
        assert!(scene.town.world.now() - began < Duration::from_secs(5), "a sync waits for it");
        assert_eq!(second.wallet.is_cancelling_name("wages"), Ok(false));
        if is_served {
            scene.town.go_online(&second);
        }
        scene.town.reopen(&lost);
        if !is_served {
            second = scene.town.run_again(&second);
            scene.town.sync(&second);
        }
        scene.town.crash(&second);

        let first = scene.town.open(first.name, first.disk);
        scene.town.sync(&first);
        assert_eq!(first.wallet.balance().spendable, Amount(50), "the cancelled batch was paid");
    }
}
