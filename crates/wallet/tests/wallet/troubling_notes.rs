//! Notes that are made to confuse a wallet, or to keep it from being complete.

use std::time::Duration;

use thistle_client::Reading;
use thistle_crypto::{SecretKey, hash};
use thistle_liar::{Plot, Tactic};
use thistle_money::{
    Amount, Assembled, Delivery, Effect, Input, Note, OneTimeKey, Output, Source, Spend,
    Transaction,
};
use thistle_protocol::Request;
use thistle_wallet::Balance;
use thistle_world::{Filter, Id, Verdict, World};

use crate::completeness::{are_apart, has_receipts_with, look, records};
use crate::crowds::serve_and_look;
use crate::freshness::drop_requests;
use crate::hostile::{burn_under_a_settle, hush, loosen, pay, post, write};
use crate::junk::{parked, visit};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, OLD, Town, named, request, settled};

pub fn unheard_of(number: u32) -> OneTimeKey {
    OneTimeKey(SecretKey::from_seed(&hash("unheard of", &number).0).public())
}

/// A transaction of `inputs` that pays 100 to the shop, and the rest to nobody. Its paid key depends on the
/// first input alone.
pub fn promise_of(town: &Town, shop: &Holder, inputs: Vec<Input>) -> (Assembled, Note) {
    let (to, source) = (shop.wallet.view_keys().public(), Source::Lead(inputs[0].key));
    let delivery = Delivery::with_memo(&to, &hash("secret", &0), source, 0, Amount(100), "cheat");
    promise_by(town, &delivery.unwrap(), inputs)
}

fn promise_by(town: &Town, delivery: &Delivery, inputs: Vec<Input>) -> (Assembled, Note) {
    let rest = inputs[1..].iter().map(|it| Output { key: unheard_of(0), amount: it.amount });
    let effect = Effect::Pay([delivery.input().output()].into_iter().chain(rest).collect());
    let assembled = Transaction { inputs, effect }.assemble(town.world.network().id()).unwrap();
    let note = delivery.note(assembled.output(0).unwrap().1, "cheat").unwrap();
    (assembled, note)
}

/// A payment of 100 whose spend is saved, its note, and a note of the same key in a transaction that is not.
fn two_origins(town: &mut Town, shop: &Holder, is_old: bool) -> [Note; 2] {
    let payer = town.create(1);
    let loose = loosen(town, &payer, 100);
    let (lead, to) = (loose.coin.input, shop.wallet.view_keys().public());
    let (secret, source) = (hash("secret", &0), Source::Lead(lead.key));
    let old = Delivery::new(&to, &secret, source, 0, Amount(100)).unwrap();
    let [(paying, note), (_, dead)] =
        [vec![lead], vec![lead, Input { key: unheard_of(1), ..lead }]]
            .map(|it| if is_old { promise_by(town, &old, it) } else { promise_of(town, shop, it) });
    assert!(write(town, paying.spend(&loose.secret, loose.coin.origin.clone()).unwrap()));
    [note, dead]
}

#[test]
fn of_two_origins_for_one_key_every_copy_keeps_the_one_that_paid() {
    for order in [[0, 1], [1, 0]] {
        for is_online in [false, true] {
            let mut town = Town::new(1, 7, &[(1, 1000)]);
            let shop = town.create(2);
            let notes = two_origins(&mut town, &shop, false);
            if is_online {
                town.go_online(&shop);
            }
            for which in order {
                post(&mut town, &shop, vec![notes[which].clone()]);
                town.world.run_for(Duration::from_secs(1));
            }
            town.sync(&shop);
            assert_eq!((shop.balance(), parked(&shop)), (settled(100), 0));
            let spender = if order[0] == 0 { town.restore(2) } else { shop };
            town.drain(&spender, 100);
        }
    }
}

#[test]
fn a_dead_note_for_the_same_key_leaves_a_payment_pending() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let watcher = watch_only(&mut town, 2);
    let [note, dead] = two_origins(&mut town, &watcher, true);
    post(&mut town, &watcher, vec![note]);
    town.go_online(&watcher);
    town.world.run_for(Duration::from_secs(600));
    let pending = Balance { pending: Amount(100), ..settled(0) };
    assert_eq!(watcher.balance(), pending);

    post(&mut town, &watcher, vec![dead]);
    town.world.run_for(Duration::from_secs(1));
    assert_eq!(watcher.balance(), pending, "the pending payment is gone");
    watcher.wallet.flush().unwrap();
    let command = watch_only_on(&mut town, 2, watcher.disk.snapshot());
    assert_eq!(look(&mut town, &command), pending);
    town.sync(&command);
    assert_eq!(command.balance(), pending);
}

#[test]
fn thousands_of_waiting_notes_leave_other_memos_known() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.seed_only(OLD));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..3000).map(|variant| loose.old_promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    assert_eq!(town.sync(&shop).waiting_notes, 3000);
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
fn silence_two_members(town: &mut Town) -> Filter {
    let nodes = town.world.nodes();
    town.world.filter(move |it| match request(it) {
        Some(
            Request::Read(_)
            | Request::Check { .. }
            | Request::Write { .. }
            | Request::Settle { .. },
        ) if nodes[5..].contains(&it.to) && !nodes.contains(&it.from) => Verdict::Drop,
        _ => Verdict::Pass,
    })
}

/// Leaves the spend with one mark and four denials, until the filters are lifted.
pub fn contest(town: &mut Town, spend: Spend) -> [Filter; 2] {
    let hush = hush(town, 1);
    assert!(!write(town, spend));
    [hush, silence_two_members(town)]
}

/// Ends a [`contest`] by getting the spend saved.
pub fn decide(town: &mut Town, [hush, silence]: [Filter; 2], spend: Spend) {
    town.world.lift(hush);
    assert!(write(town, spend));
    town.world.lift(silence);
}

#[test]
fn a_note_without_an_answer_leaves_other_memos_known() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, named("cheat", &shop, 100)).unwrap();
    drop_requests(&mut town, &shop, |it| matches!(it, Request::Settle { .. }));
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(120));
    assert!(!has_receipts_with(&mut town, &shop, "cheat"));
    assert!(has_receipts_with(&mut town, &shop, "order"), "the invoice is unknown");
}

/// Beside two silent members, the replies are those of a final payment that two liars deny.
#[test]
fn a_lone_mark_on_a_settle_leaves_a_wallet_complete_whenever_all_members_answer() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, _, hush, _) = burn_under_a_settle(&mut town, 1);
    town.world.run_for(Duration::from_secs(30));
    town.world.lift(hush);
    for _ in 0..2 {
        let silence = silence_two_members(&mut town);
        assert_eq!(town.try_sync(&shop).unwrap().unknown_notes, 1);
        assert!(!shop.balance().complete, "it may be final");
        town.world.lift(silence);
        assert_eq!(town.sync(&shop).waiting_notes, 1);
        assert_eq!(shop.balance(), settled(0), "it is never complete");
    }
    let restored = town.restore(2);
    serve_and_look(&mut town, &restored);
}

fn expect_one_uncredited_note(shop: &Holder) {
    let amounts = Balance { complete: true, ..shop.balance() };
    assert_eq!((amounts, parked(shop)), (settled(0), 1));
}

#[test]
#[should_panic(expected = "it is never complete")] // Known bug: undecided-note-keeps-a-wallet-incomplete
fn so_it_does_in_the_end_beside_two_liars_that_never_answer() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, _, hush, _) = burn_under_a_settle(&mut town, 1);
    town.world.lift(hush);
    silence_two_members(&mut town);
    assert_eq!(town.try_sync(&shop).unwrap().unknown_notes, 1);
    town.world.run_for(Duration::from_secs(301));
    town.try_sync(&shop).unwrap();
    expect_one_uncredited_note(&shop);
    assert_eq!((shop.balance(), parked(&shop)), (settled(0), 1), "it is never complete");
    serve_and_look(&mut town, &shop);
}

/// A shop with a cheat's note, whose settle only two members had marked when its key burnt. The `fault` is given
/// its group, with those two first.
fn with_two_lone_marks(fault: impl FnOnce(&mut World, &[Id])) -> (Town, Holder) {
    let mut town = Town::new(1, 8, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let [(spend, note), (conflict, _)] = [0, 1].map(|variant| loose.promise(&town, &shop, variant));
    let group = town.world.group(spend.address());
    let markers = group[..2].to_vec();
    town.world.filter(move |it| match request(it) {
        Some(Request::Settle { vouches: Some(_), .. }) if !markers.contains(&it.to) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert!(!pay(&mut town, spend) && !write(&mut town, conflict));
    fault(&mut town.world, &group);
    town.world.run_for(Duration::from_secs(120));
    post(&mut town, &shop, vec![note]);
    (town, shop)
}

fn expect_complete((mut town, shop): (Town, Holder)) {
    let waiting_notes = town.try_sync(&shop).unwrap().waiting_notes;
    expect_one_uncredited_note(&shop);
    assert_eq!((waiting_notes, shop.balance()), (1, settled(0)), "it is never complete");
    serve_and_look(&mut town, &shop);
}

/// The members abstain for good, since the one that is gone may have been a third marker.
#[test]
#[should_panic(expected = "it is never complete")] // Known bug: undecided-note-keeps-a-wallet-incomplete
fn so_do_two_lone_marks_beside_a_member_that_is_lost_for_good() {
    expect_complete(with_two_lone_marks(|world, group| world.crash(group[2])));
}

/// Only liars have spoken for the settle. The others hear their words, some then lose their disks, and the liars
/// fall silent.
fn with_the_words_of_liars(lost_disks: usize) -> (Town, Holder) {
    with_two_lone_marks(|world, group| {
        world.run_for(Duration::from_secs(10));
        group[2..][..lost_disks].iter().for_each(|member| world.wipe(*member));
        world.run_for(Duration::from_secs(30));
        for liar in &group[..2] {
            world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Silent));
        }
    })
}

#[test]
fn so_do_the_words_of_liars() {
    expect_complete(with_the_words_of_liars(0));
}

/// It is the simulator's seed 61002066, with `f = 2`.
#[test]
#[should_panic(expected = "it is never complete")] // Known bug: undecided-note-keeps-a-wallet-incomplete
fn so_do_the_words_of_liars_beside_a_lost_disk() {
    expect_complete(with_the_words_of_liars(1));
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
    contest(&mut town, paying.spend(&loose.secret, loose.coin.origin.clone()).unwrap());
    let client = town.world.client(payer.id);
    let reading = town.world.block_on(payer.id, async move { client.read(lead.key).await });
    assert!(matches!(reading, Ok(Reading::Undecided(_))), "{reading:?}");
    post(&mut town, &shop, vec![note]);
    (town, shop)
}

#[test]
fn an_undecided_parent_beside_an_unsigned_one_leaves_a_wallet_complete() {
    let (mut town, shop) = with_an_undecided_parent(true);
    let start = town.world.now();
    let waiting_notes = town.try_sync(&shop).unwrap().waiting_notes;
    assert_eq!((waiting_notes, shop.balance()), (0, settled(0)), "it is never complete");
    assert!(town.world.now() - start < Duration::from_secs(5), "junk waited for its other input");
}

#[test]
fn an_undecided_parent_alone_leaves_a_wallet_complete() {
    let (mut town, mut shop) = with_an_undecided_parent(false);
    town.try_sync(&shop).unwrap();
    town.try_sync(&shop).unwrap();
    assert_eq!(shop.balance(), settled(0), "it is never complete");
    for day in [1, 40] {
        shop = visit(&mut town, &shop, day);
        assert_eq!(look(&mut town, &shop), settled(0));
    }
    let restored = town.restore(2);
    town.go_online(&restored);
    assert_eq!(look(&mut town, &restored), settled(0));
    assert!(has_receipts_with(&mut town, &restored, "cheat"));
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
    let (stall, note) = (0..100_000).find_map(aim).unwrap();
    town.make_stall(stall);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(0));
    post(&mut town, &shop, vec![note]);
    town.sync(&shop);
    let Balance { spendable, pending, frozen, .. } = shop.balance();
    assert_eq!([spendable.0, pending.0, frozen.0], [0; 3], "junk counts as money");
    assert_eq!(shop.balance(), settled(0), "it has stalled records");
}
