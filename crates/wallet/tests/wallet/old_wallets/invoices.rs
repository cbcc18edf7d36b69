//! How every copy learns which event of an earlier release completed an invoice.

use thistle_client::spare_inbox;
use thistle_money::{Address, Amount, OneTimeKey};
use thistle_store::{MemoryStore, Store, StoreExt, Table};
use thistle_wallet::{Completion, Past, Terms};
use thistle_world::Id;

use super::earlier::{ALL, Bytes, Intent, bytes, granted};
use super::gaps::Scene;
use super::{ALICE, scene};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, Town};

fn billed(memo: &str, units: u64) -> Bytes {
    let terms = Terms { amount: Some(Amount(units)), lifetime_s: None, created_unix_ms: 1 };
    bytes(&(6_u8, memo, terms.to_bytes()))
}

fn pasts<const N: usize>(copy: &Holder, memos: [&str; N]) -> [Past; N] {
    memos.map(|memo| copy.wallet.past_of_invoice(memo).unwrap())
}

#[test]
fn an_invoice_whose_completing_part_is_hidden_waits_for_it_and_a_new_one_does_not() {
    let Scene { mut town, alice, coins, .. } = Scene::with_room_for(|alice| alice.place(1));
    let (town, memos) = (&mut town, ["invoice:old", "invoice:new"]);
    alice.page(town, 0, &[billed(memos[0], 1000), granted(&coins[0], memos[0])], ALL);
    alice.page(town, 1, &[granted(&coins[1], memos[0])], ALL);
    alice.page(town, 2, &[], ALL);
    let (lost, _) = town.make_stall(alice.place(1));
    let copy = town.restore(ALICE);
    assert_eq!(pasts(&copy, memos), [Past::Unknown, Past::Open]);

    town.reopen(&lost);
    town.sync(&copy);
    let completed = Past::Completed(Completion::Payment(coins[1].input.key));
    for copy in [&copy, &town.restore(ALICE)] {
        assert_eq!(pasts(copy, memos), [completed, Past::Open]);
    }
}

/// A shop knows every payment's id, but may never have heard a standby's `matched` event.
#[test]
fn old_books_tell_other_copies_of_their_completion_unless_the_pages_name_a_payment() {
    let (mut town, alice, coins, _) = scene(1, 7);
    let (town, memos) = (&mut town, ["invoice:paged", "invoice:unpaged"]);
    let page = [billed(memos[0], 600), granted(&coins[0], memos[0]), granted(&coins[1], memos[1])];
    alice.page(town, 0, &page, ALL);
    let upgraded = town.restore(ALICE);
    for memo in memos {
        upgraded.wallet.share_completion(memo, Completion::Terms).unwrap();
    }
    town.sync(&upgraded);
    let expected = [Completion::Payment(coins[0].input.key), Completion::Terms];
    assert_eq!(pasts(&town.restore(ALICE), memos), expected.map(Past::Completed));
}

#[test]
fn a_sale_that_0_3_0_never_archived_keeps_its_completion_although_its_folder_is_lost() {
    let (mut town, alice, coins, _) = scene(1, 7);
    let (town, memos) = (&mut town, ["invoice:settled", "invoice:uncollected"]);
    alice.page(town, 0, &memos.map(|memo| billed(memo, 50)), ALL);
    let own = alice.keys.view().address(town.world.network().id());
    let sales = [0, 1].map(|at| alice.intent(&coins[at..=at], memos[at], own, 50));
    for sale in &sales {
        alice.sign(town, sale, 0);
        alice.post(town, sale);
    }
    alice.collect(town, &sales[0]);
    let receiver = alice.keys.view().receiver(0);
    let paid = receiver.open(&sales[0].note(), town.world.network().genesis()).unwrap().coin;
    let expected = [Past::Completed(Completion::Payment(paid.input.key)), Past::Open];
    let standby = town.open(ALICE, alice.store(1, 0, &[], &[]));
    for copy in [watch_only(town, ALICE), standby, town.seed_only(ALICE)] {
        town.sync(&copy);
        assert_eq!(pasts(&copy, memos), expected);
    }
}

/// No inbox has the note, and a watch-only server's terms are on no page.
#[test]
fn so_does_one_that_only_its_store_shows() {
    for is_watch_only in [false, true] {
        let (mut town, alice, coins, _) = scene(1, 7);
        let (town, memo) = (&mut town, "invoice:a");
        let (mut disk, terms) = (alice.store(1, 0, &coins[..1], &[]), billed(memo, 600));
        disk.save(Table(8), &1_u64.to_be_bytes(), &(1_u64, coins[0].input, memo, 0_u8, 0_u32));
        match is_watch_only {
            true => disk.put(Table(30), memo.as_bytes(), [&terms[1..], &[0]].concat()),
            false => alice.page(town, 0, &[terms], ALL),
        }
        disk.sync().unwrap();
        let copy =
            if is_watch_only { watch_only_on(town, ALICE, disk) } else { town.open(ALICE, disk) };
        town.sync(&copy);
        assert_eq!(
            pasts(&copy, [memo]),
            [Past::Completed(Completion::Payment(coins[0].input.key))]
        );
    }
}

const MEMOS: [&str; 3] = ["invoice:sold", "invoice:unpaid", "invoice:new"];

/// Two payments of the first invoice are in the inbox. Release 0.3.0 has collected the one numbered `sold`, and
/// archived neither. Then the inbox stalls, or else that payment's key. Returns the lost nodes, the key and
/// that release's store.
fn hide_a_sale(sold: usize, hides_inbox: bool) -> (Town, Vec<Id>, OneTimeKey, MemoryStore) {
    let fits = |world_seed| {
        let (mut town, alice, coins, _) = scene(world_seed, 60);
        let (view, network) = (alice.keys.view(), town.world.network().clone());
        let own = view.address(network.id());
        let sales = [0, 1].map(|at| alice.intent(&coins[at..=at], MEMOS[0], own, 50));
        let open = |it: &Intent| view.receiver(0).open(&it.note(), network.genesis()).unwrap();
        let keys = sales.each_ref().map(|it| open(it).coin.input.key);
        let mut used = vec![keys[sold].address(), Address::of(&own.inbox_key())];
        let target = used.remove(hides_inbox.into());
        used.extend([alice.place(0), alice.place(1), keys[1 - sold].address()]);
        used.extend(alice.flags().map(|flag| Address::of(&flag.public())));
        used.extend(coins.iter().map(|coin| coin.input.key.address()));
        used.push(Address::of(&spare_inbox(&own.inbox_key()).1));
        let lost = town.world.group(target)[..3].to_vec();
        if used.iter().any(|it| lost.iter().all(|node| town.world.group(*it).contains(node))) {
            return None;
        }
        alice.page(&mut town, 0, &[billed(MEMOS[0], 50), billed(MEMOS[1], 50)], ALL);
        for sale in &sales {
            alice.sign(&mut town, sale, 0);
            alice.post(&mut town, sale);
        }
        alice.collect(&mut town, &sales[sold]);
        let (mut store, paid) = (alice.store(1, 1, &[], &[]), open(&sales[sold]).coin);
        let income = (7_u8, 1_u64, paid.input, 0_u32, MEMOS[0], paid.tweak);
        store.save(Table(11), &0_u64.to_be_bytes(), &(0_u8, income));
        store.sync().unwrap();
        let (lost, _) = town.make_stall(target);
        Some((town, lost, keys[sold], store))
    };
    (1..).find_map(fits).unwrap()
}

#[test]
fn an_invoice_of_0_3_0_waits_while_a_stalled_cell_may_hide_its_sale_and_a_new_one_does_not() {
    for (sold, hides_inbox) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut town, lost, key, _) = hide_a_sale(sold, hides_inbox);
        let town = &mut town;
        let copies = [watch_only(town, ALICE), town.seed_only(ALICE), town.seed_only(ALICE)];
        let unpaid = if hides_inbox { Past::Unknown } else { Past::Open };
        for copy in &copies {
            town.sync(copy);
            assert_eq!(pasts(copy, MEMOS), [Past::Unknown, unpaid, Past::Open], "{hides_inbox}");
        }
        // The other payment is collected meanwhile, and must not pass for the sale.
        assert_eq!(copies[1].received().contains(&MEMOS[0].into()), !hides_inbox);

        town.reopen(&lost);
        let expected = [Past::Completed(Completion::Payment(key)), Past::Open, Past::Open];
        for copy in copies.iter().rev() {
            town.sync(copy);
            assert_eq!(pasts(copy, MEMOS), expected, "{sold} {hides_inbox}");
            assert_eq!(copy.wallet.hidden_sales(), Ok(0));
        }
        assert_eq!(pasts(&town.restore(ALICE), MEMOS), expected);
    }
}

#[test]
fn a_watch_only_copy_finds_a_hidden_sale_by_itself_while_no_log_has_the_import() {
    let (mut town, lost, key, _) = hide_a_sale(0, true);
    let watcher = watch_only(&mut town, ALICE);
    town.sync(&watcher);
    town.reopen(&lost);
    town.sync(&watcher);
    let expected = [Past::Completed(Completion::Payment(key)), Past::Open, Past::Open];
    assert_eq!(pasts(&watcher, MEMOS), expected);
}

#[test]
fn a_store_that_is_upgraded_later_shows_a_hidden_sale_to_every_copy() {
    let (mut town, _, key, store) = hide_a_sale(0, true);
    let first = town.restore(ALICE);
    for copy in [town.open(ALICE, store), first] {
        town.sync(&copy);
        let expected = [Past::Completed(Completion::Payment(key)), Past::Unknown, Past::Open];
        assert_eq!(pasts(&copy, MEMOS), expected);
    }
}

#[test]
fn an_unarchived_sale_is_kept_although_the_page_with_its_terms_is_hidden() {
    let Scene { mut town, alice, coins, .. } = Scene::with_room_for(|alice| alice.place(0));
    let (town, memo) = (&mut town, MEMOS[0]);
    alice.page(town, 0, &[billed(memo, 50)], ALL);
    let own = alice.keys.view().address(town.world.network().id());
    let sale = alice.intent(&coins[..1], memo, own, 50);
    alice.sign(town, &sale, 0);
    alice.post(town, &sale);
    alice.collect(town, &sale);
    let paid = alice.keys.view().receiver(0).open(&sale.note(), town.world.network().genesis());
    let (lost, _) = town.make_stall(alice.place(0));
    let copy = town.restore(ALICE);
    town.reopen(&lost);
    town.sync(&copy);
    let completion = Completion::Payment(paid.unwrap().coin.input.key);
    assert_eq!(pasts(&copy, [memo]), [Past::Completed(completion)]);
}
