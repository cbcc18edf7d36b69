//! Old slots in a stalled cell.

use thistle_client::{Stalls, spare_inbox};
use thistle_money::{Address, Amount, Coin};
use thistle_store::{MemoryStore, Store, StoreExt, Table};
use thistle_wallet::{Completion, Past, Payment, SendError, Terms};
use thistle_world::Id;

use super::earlier::{ALL, Earlier, addresses, attached, bytes, granted};
use super::{ALICE, pay_one, scene, takings};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, Town, named, settled, value};

const NODES: usize = 60;

pub struct Scene {
    pub town: Town,
    pub alice: Earlier,
    pub coins: [Coin; 2],
    pub bob: Holder,
}

impl Scene {
    /// The first world in which a stall at `target` spares all else that these tests use.
    pub fn with_room_for(target: impl Fn(&Earlier) -> Address) -> Self {
        let fits = |world_seed| {
            let (town, alice, coins, bob) = scene(world_seed, NODES);
            let lost = town.world.group(target(&alice))[..3].to_vec();
            let own = alice.keys.view().address(town.world.network().id());
            let mut used = Vec::from_iter((0..4).map(|place| alice.place(place)));
            used.extend(alice.flags().map(|flag| Address::of(&flag.public())));
            used.extend(coins.iter().map(|coin| coin.input.key.address()));
            for inbox in [own.inbox_key(), bob.wallet.address().inbox_key()] {
                used.extend([inbox, spare_inbox(&inbox).1].each_ref().map(Address::of));
            }
            used.extend(bob.wallet.coins().unwrap().iter().map(|coin| coin.key.address()));
            used.retain(|it| *it != target(&alice));
            let is_hit =
                |it: &Address| lost.iter().all(|node| town.world.group(*it).contains(node));
            (!used.iter().any(is_hit)).then_some(Self { town, alice, coins, bob })
        };
        (1..).find_map(fits).unwrap()
    }

    /// The second of three pages has a coin, an address and a value.
    fn with_three_pages() -> Self {
        let mut scene = Self::with_room_for(|alice| alice.place(1));
        let Self { town, alice, coins, .. } = &mut scene;
        alice.page(town, 0, &[granted(&coins[0], "invoice:a")], ALL);
        alice.page(town, 1, &[granted(&coins[1], ""), addresses(1), attached("a", 1)], ALL);
        alice.page(town, 2, &[attached("b", 2)], ALL);
        scene
    }

    fn hide_place(&mut self, place: u64) -> (Vec<Id>, Stalls) {
        self.town.make_stall(self.alice.place(place))
    }
}

#[test]
fn a_wallet_with_a_gap_pays_and_receives_and_is_complete_only_once_that_is_read() {
    let mut scene = Scene::with_three_pages();
    let given = scene.alice.keys.view().receiver(1).address(scene.town.world.network().id());
    let (lost, _) = scene.hide_place(1);
    let Scene { town, bob, .. } = &mut scene;
    town.send(bob, Payment::to(given, Amount(5))).unwrap();
    let copy = town.restore(ALICE);
    let balance = copy.balance();
    assert_eq!(
        (balance.spendable.0, balance.complete, balance.has_stalled_records),
        (605, false, true)
    );
    assert_eq!((value(&copy, "a"), value(&copy, "b")), (None, Some(2)));
    let lines = ["invoice:a", "invoice:new"].map(|name| copy.wallet.old_lines(name).unwrap());
    assert_eq!(lines, [None, Some(Vec::new())]);
    pay_one(town, &copy, bob);
    assert_ne!(town.ask(&copy, async |it| it.fresh_address().await).unwrap(), given);

    town.reopen(&lost);
    town.drain(&copy, 1004);
    assert_eq!((value(&copy, "a"), copy.wallet.old_gaps()), (Some(1), Ok(0)));
}

#[test]
fn no_new_address_is_one_that_a_gap_may_have_given_out() {
    let mut scene = Scene::with_three_pages();
    scene.hide_place(1);
    let copy = scene.town.restore(ALICE);
    for number in [2, 3] {
        let fresh = scene.town.ask(&copy, async |it| it.fresh_address().await).unwrap();
        assert_eq!(copy.wallet.address_at(number), Ok(Some(fresh)));
    }
}

#[test]
fn a_store_that_had_read_a_hidden_page_fills_the_gap_for_every_copy() {
    let mut scene = Scene::with_three_pages();
    scene.hide_place(1);
    let Scene { town, alice, coins, .. } = &mut scene;
    let values = [("a", 1), ("b", 2)];
    let early = town.restore(ALICE);
    // A watcher of 0.3.0 also kept values that had lost, so only that one cannot go by its store.
    let watchers =
        [1, 2].map(|format| watch_only_on(town, ALICE, alice.store(format, 3, coins, &values)));
    watchers.iter().for_each(|watcher| _ = town.sync(watcher));
    assert_eq!(watchers.each_ref().map(|it| it.balance().complete), [false, true]);
    assert_eq!(watchers.each_ref().map(|it| value(it, "a")), [None, Some(1)]);

    let upgraded = town.open(ALICE, alice.store(1, 3, coins, &values));
    let later = [town.seed_only(ALICE), watch_only(town, ALICE)];
    for copy in [&upgraded, &early].into_iter().chain(&later).chain(&watchers) {
        town.sync(copy);
        assert_eq!((copy.balance(), value(copy, "a")), (settled(1000), Some(1)));
        assert_eq!(copy.history().len(), 2);
    }
}

const INVOICE: &str = "invoice:a";

/// An invoice's terms are in the first page and its payment is in the page `paid_in`. The page `hidden` stalls.
/// Returns the lost nodes, and a store that had read all.
fn hide_a_paid_invoice(paid_in: u64, hidden: u64) -> (Scene, Vec<Id>, MemoryStore) {
    let terms =
        Terms { amount: Some(Amount(600)), lifetime_s: None, created_unix_ms: 1 }.to_bytes();
    let mut scene = Scene::with_room_for(|alice| alice.place(hidden));
    let Scene { town, alice, coins, .. } = &mut scene;
    let items = [bytes(&(6_u8, INVOICE, &terms)), granted(&coins[0], INVOICE)];
    for (place, page) in (0..).zip(items.chunks(if paid_in == 0 { 2 } else { 1 })) {
        alice.page(town, place, page, ALL);
    }
    let mut store = alice.store(2, paid_in + 1, &coins[..1], &[]);
    store.save(Table(8), &1_u64.to_be_bytes(), &(1_u64, coins[0].input, INVOICE, 0_u8, 0_u32));
    store.save(Table(30), INVOICE.as_bytes(), &(INVOICE, &terms, true));
    store.sync().unwrap();
    let (lost, _) = scene.hide_place(hidden);
    (scene, lost, store)
}

#[test]
fn an_invoice_that_a_hidden_page_completed_keeps_its_event_when_a_store_fills_the_gap() {
    for (paid_in, hidden) in [(1, 0), (1, 1), (0, 0)] {
        let (Scene { mut town, coins, .. }, _, store) = hide_a_paid_invoice(paid_in, hidden);
        let completed = Past::Completed(Completion::Payment(coins[0].input.key));
        for copy in [town.open(ALICE, store), town.seed_only(ALICE), watch_only(&mut town, ALICE)] {
            town.sync(&copy);
            assert_eq!(copy.wallet.past_of_invoice(INVOICE), Ok(completed), "{paid_in} {hidden}");
        }
    }
}

#[test]
fn a_watcher_that_had_read_a_hidden_page_does_not_take_its_invoice_for_open() {
    for (paid_in, hidden) in [(1, 0), (1, 1), (0, 0)] {
        let (Scene { mut town, coins, .. }, lost, store) = hide_a_paid_invoice(paid_in, hidden);
        let watcher = watch_only_on(&mut town, ALICE, store);
        town.sync(&watcher);
        let pasts = [INVOICE, "invoice:new"].map(|it| watcher.wallet.past_of_invoice(it));
        assert_eq!(pasts, [Ok(Past::Unknown), Ok(Past::Open)], "{paid_in} {hidden}");

        town.reopen(&lost);
        town.sync(&watcher);
        let completed = Past::Completed(Completion::Payment(coins[0].input.key));
        assert_eq!(watcher.wallet.past_of_invoice(INVOICE), Ok(completed), "{paid_in} {hidden}");
    }
}

#[test]
fn a_watcher_of_the_first_format_with_no_values_needs_no_page_again() {
    let mut scene = Scene::with_room_for(|alice| alice.place(0));
    let Scene { town, alice, coins, .. } = &mut scene;
    alice.page(town, 0, &[granted(&coins[0], "")], ALL);
    town.make_stall(alice.place(0));
    let watcher = watch_only_on(town, ALICE, alice.store(1, 1, &coins[..1], &[]));
    town.sync(&watcher);
    assert_eq!(watcher.balance(), settled(600));
}

#[test]
fn a_closed_place_is_a_gap_until_it_is_read_whatever_the_flags_say() {
    for (has_page, flagged) in [(false, None), (true, Some(1)), (true, Some(2))] {
        let mut scene = Scene::with_room_for(|alice| alice.place(1));
        let Scene { town, alice, coins, .. } = &mut scene;
        alice.page(town, 0, &[granted(&coins[0], ""), bytes(&(10_u8, 1_u64))], ALL);
        if has_page {
            alice.page(town, 1, &[granted(&coins[1], "")], ALL);
        }
        if let Some(place) = flagged {
            alice.prepare(town, alice.flags()[0].clone(), place);
        }
        let (lost, _) = town.make_stall(alice.place(1));
        let copy = town.restore(ALICE);
        assert!(!copy.balance().complete, "a page may be hidden");
        assert_eq!(copy.wallet.old_gaps(), Ok(1));

        town.reopen(&lost);
        town.drain(&copy, if has_page { 1000 } else { 600 });
        assert_eq!(copy.wallet.old_gaps(), Ok(0));
    }
}

#[test]
fn a_stalled_slot_of_an_id_is_never_taken_for_empty_and_freezes_only_its_intents_coin() {
    let id_slot = |alice: &Earlier| Address::of(&alice.id_slot("rent").public());
    let Scene { mut town, alice, coins, bob } = Scene::with_room_for(id_slot);
    alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
    alice.propose(
        &mut town,
        &alice.intent(&coins[..1], "rent", bob.wallet.address(), 30),
        &[ALL; 2],
    );
    let (lost, _) = town.make_stall(id_slot(&alice));
    let copy = town.restore(ALICE);
    let balance = copy.balance();
    assert_eq!((balance.spendable.0, balance.frozen.0, balance.complete), (400, 600, false));
    assert_eq!(town.send(&copy, named("rent", &bob, 30)), Err(SendError::IdStalled));
    pay_one(&mut town, &copy, &bob);
    assert!(takings(&mut town, &bob).is_empty());

    town.reopen(&lost);
    town.drain(&copy, 969);
    assert_eq!(takings(&mut town, &bob), ["rent"]);
}
