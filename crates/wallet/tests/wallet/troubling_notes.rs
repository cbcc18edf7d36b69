//! Notes that are made to confuse a wallet, or to keep it from being complete.

use std::time::Duration;

use thistle_client::Reading;
use thistle_crypto::{SecretKey, hash};
use thistle_money::{
    Amount, Assembled, Delivery, Effect, Input, Note, OneTimeKey, Output, Source, Transaction,
};
use thistle_protocol::Request;
use thistle_wallet::Balance;
use thistle_world::Verdict;

use crate::completeness::{are_apart, has_receipts_with, look, records};
use crate::hostile::{burn_under_a_settle, hush, loosen, post, write};
use crate::junk::{parked, visit};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, Town, named, request, settled};

pub fn unheard_of(number: u32) -> OneTimeKey {
    OneTimeKey(SecretKey::from_seed(&hash("unheard of", &number).0).public())
}

/// A transaction of `inputs` that pays 100 to the shop, and the rest to nobody. Its paid key depends on the
/// first input alone.
pub fn promise_of(town: &Town, shop: &Holder, inputs: Vec<Input>) -> (Assembled, Note) {
    let (to, source) = (shop.wallet.view_keys().public(), Source::Lead(inputs[0].key));
    let delivery = Delivery::with_memo(&to, &hash("secret", &0), source, 0, Amount(100), "cheat");
    let delivery = delivery.unwrap();
    let rest = inputs[1..].iter().map(|it| Output { key: unheard_of(0), amount: it.amount });
    let effect = Effect::Pay([delivery.input().output()].into_iter().chain(rest).collect());
    let assembled = Transaction { inputs, effect }.assemble(town.world.network().id()).unwrap();
    let note = delivery.note(assembled.output(0).unwrap().1, "cheat").unwrap();
    (assembled, note)
}

#[test]
fn a_dead_note_for_the_same_key_leaves_a_payment_pending() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, watcher) = (town.create(1), watch_only(&mut town, 2));
    let loose = loosen(&mut town, &payer, 100);
    let lead = loose.coin.input;
    let (paying, note) = promise_of(&town, &watcher, vec![lead]);
    assert!(write(&mut town, paying.spend(&loose.secret, loose.coin.origin.clone()).unwrap()));
    post(&mut town, &watcher, vec![note]);
    town.go_online(&watcher);
    town.world.run_for(Duration::from_secs(600));
    let pending = Balance { pending: Amount(100), ..settled(0) };
    assert_eq!(watcher.wallet.balance(), pending);

    let (_, dead) = promise_of(&town, &watcher, vec![lead, Input { key: unheard_of(1), ..lead }]);
    post(&mut town, &watcher, vec![dead]);
    town.world.run_for(Duration::from_secs(1));
    assert_eq!(watcher.wallet.balance(), pending, "the pending payment is gone");
    watcher.wallet.flush().unwrap();
    let command = watch_only_on(&mut town, 2, watcher.disk.snapshot());
    assert_eq!(look(&mut town, &command), pending);
    town.sync(&command);
    assert_eq!(command.wallet.balance(), pending);
}

#[test]
fn thousands_of_waiting_notes_leave_other_memos_known() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..3000).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    town.sync(&shop);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(5));
    look(&mut town, &shop);
    for _ in 0..5 {
        assert!(has_receipts_with(&mut town, &shop, "order"), "the invoice is unknown");
    }
    town.send(&payer, named("order", &shop, 5)).unwrap();
    assert!(has_receipts_with(&mut town, &shop, "order"));
    assert_eq!(shop.received(), ["order"]);
}

/// Two members keep their seats, and answer no client's question about a spend.
fn silence_two_members(town: &mut Town) {
    let nodes = town.world.nodes();
    town.world.filter(move |it| match request(it) {
        Some(Request::Read(_) | Request::Check { .. } | Request::Write { .. })
            if nodes[5..].contains(&it.to) && !nodes.contains(&it.from) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
}

/// A shop with a note whose settle has one mark and four denials, for good.
fn with_a_lone_mark() -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, _, hush, _) = burn_under_a_settle(&mut town, 1);
    town.world.run_for(Duration::from_secs(30));
    town.world.lift(hush);
    silence_two_members(&mut town);
    (town, shop)
}

#[test]
fn a_note_without_an_answer_leaves_other_memos_known() {
    let (mut town, shop) = with_a_lone_mark();
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(120));
    assert!(!has_receipts_with(&mut town, &shop, "cheat"));
    assert!(has_receipts_with(&mut town, &shop, "order"), "the invoice is unknown");
}

/// The replies are the same if the silent members have marked the settle, and two of the deniers lie.
#[test]
#[should_panic(expected = "it is never complete")] // Known bug: lone-mark-keeps-a-wallet-incomplete
fn a_lone_mark_on_a_settle_leaves_a_wallet_complete() {
    let (mut town, shop) = with_a_lone_mark();
    town.try_sync(&shop).unwrap();
    assert_eq!(shop.wallet.balance(), settled(0), "it is never complete");
}

/// A shop that has a note for a spend with one mark and four denials, and with or without another input
/// that was never signed.
fn with_an_undecided_parent(has_unsigned_input: bool) -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let lead = loose.coin.input;
    let unsigned = has_unsigned_input.then_some(Input { key: unheard_of(1), ..lead });
    let (paying, note) = promise_of(&town, &shop, [lead].into_iter().chain(unsigned).collect());
    hush(&mut town, 1);
    let spend = paying.spend(&loose.secret, loose.coin.origin.clone()).unwrap();
    assert!(!write(&mut town, spend));
    silence_two_members(&mut town);
    let client = town.world.client(payer.id);
    let reading = town.world.block_on(payer.id, async move { client.read(lead.key).await });
    assert!(matches!(reading, Ok(Reading::Undecided(_))), "{reading:?}");
    post(&mut town, &shop, vec![note]);
    (town, shop)
}

#[test]
fn an_undecided_parent_beside_an_unsigned_one_leaves_a_wallet_complete() {
    let (mut town, shop) = with_an_undecided_parent(true);
    // A claim's first attempt only writes its settle.
    town.try_sync(&shop).unwrap();
    let waiting_notes = town.try_sync(&shop).unwrap().waiting_notes;
    assert_eq!((waiting_notes, shop.wallet.balance()), (1, settled(0)), "it is never complete");
}

#[test]
fn an_undecided_parent_alone_leaves_a_wallet_complete() {
    let (mut town, mut shop) = with_an_undecided_parent(false);
    town.try_sync(&shop).unwrap();
    town.try_sync(&shop).unwrap();
    assert_eq!(shop.wallet.balance(), settled(0), "it is never complete");
    for day in [1, 40] {
        shop = visit(&mut town, &shop, day);
        assert_eq!(look(&mut town, &shop), settled(0));
    }
    let restored = town.restore(2);
    town.go_online(&restored);
    assert_eq!(look(&mut town, &restored), settled(0));
    assert!(has_receipts_with(&mut town, &restored, "cheat"));
}

#[test]
#[should_panic(expected = "it stays in the store")] // Known bug: undecided-junk-never-sleeps
fn a_note_with_an_undecided_parent_leaves_the_store_after_30_days() {
    let (mut town, mut shop) = with_an_undecided_parent(false);
    town.try_sync(&shop).unwrap();
    town.try_sync(&shop).unwrap();
    for day in [1, 40, 41] {
        shop = visit(&mut town, &shop, day);
    }
    assert_eq!(parked(&shop), 0, "it stays in the store");
}

/// A payment that was final before the stall, at a copy that was then lost, looks the same.
#[test]
#[should_panic(expected = "it has stalled records")] // Known bug: junk-in-a-stalled-cell
fn junk_that_is_aimed_at_a_stalled_cell_leaves_a_wallet_complete() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (lead, kept) = (loosen(&mut town, &payer, 100).coin.input, records(&town, 2));
    let aim = |number| {
        let key = unheard_of(number);
        are_apart(&town, &[key.address()], &kept).then_some(())?;
        let (junk, note) = promise_of(&town, &shop, vec![Input { key, ..lead }]);
        let [parent, paid] = [key, junk.output(0)?.0.key].map(|it| town.world.group(it.address()));
        (parent == paid).then_some((key.address(), note))
    };
    let (hole, note) = (0..100_000).find_map(aim).unwrap();
    town.make_hole(hole);
    town.sync(&shop);
    assert_eq!(shop.wallet.balance(), settled(0));
    post(&mut town, &shop, vec![note]);
    town.sync(&shop);
    assert_eq!(shop.wallet.balance(), settled(0), "it has stalled records");
}
