//! Only a wallet's seed, and its own reading of a note, can end that note.

use thistle_client::NoteId;
use thistle_crypto::hash;
use thistle_money::{Amount, Delivery, Effect, Note, Source, Transaction, WalletAddress};
use thistle_store::MemoryStore;

use crate::completeness::has_receipts_with;
use crate::hostile::{loosen, post, write};
use crate::restoring::inbox;
use crate::town::{Holder, OLD, Town, plain, settled};
use crate::troubling_notes::{contest, decide};

pub fn fresh_address(town: &mut Town, holder: &Holder) -> WalletAddress {
    let wallet = holder.wallet.clone();
    town.world.block_on(holder.id, async move { wallet.fresh_address().await }).unwrap()
}

fn post_at(town: &mut Town, address: WalletAddress, note: &Note) {
    let (id, note) = (town.world.add_client(), note.clone());
    let client = town.world.client(id);
    town.world.block_on(id, async move { client.post(address.inbox_key(), &note).await }).unwrap();
}

#[test]
fn a_copy_of_a_note_in_another_inbox_ends_only_the_copy() {
    for is_online in [false, true] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let other = fresh_address(&mut town, &shop);
        let (spend, note) = loosen(&mut town, &payer, 100).promise(&town, &shop, 0);
        let contest = contest(&mut town, spend.clone());
        post(&mut town, &shop, vec![note.clone()]);
        assert_eq!(town.sync(&shop).waiting_notes, 1);
        if is_online {
            town.go_online(&shop);
        }
        post_at(&mut town, other, &note);
        town.sync(&shop);
        decide(&mut town, contest, spend);
        town.sync(&shop);
        assert_eq!(shop.balance(), settled(100), "the payment is lost");
    }
}

#[test]
fn a_view_key_clears_no_payment() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 25)).unwrap();
    let ids = Vec::from_iter(inbox(&mut town, &shop).iter().map(NoteId::of));
    assert_eq!(ids.len(), 1);
    let secret = shop.wallet.view_keys().inbox_secret(town.world.network().id());
    let client = town.world.client(payer.id);
    town.world.block_on(payer.id, async move { client.clear(&secret, &ids).await }).unwrap();
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(25), "the payment is lost");
    assert_eq!(inbox(&mut town, &shop), []);
}

/// Pays 100 to a key of note version 1. The result makes its note with any memo.
fn pay_in_version_one(
    town: &mut Town,
    payer: &Holder,
    to: &Holder,
) -> impl Fn(&str) -> Note + use<> {
    let (network, loose) = (town.world.network().id(), loosen(town, payer, 100));
    let (to, coin) = (to.wallet.view_keys().public(), &loose.coin);
    let delivery =
        Delivery::new(&to, &hash("secret", &0), Source::Lead(coin.input.key), 0, Amount(100));
    let delivery = delivery.unwrap();
    let effect = Effect::Pay(vec![delivery.input().output()]);
    let assembled = Transaction { inputs: vec![coin.input], effect }.assemble(network).unwrap();
    assert!(write(town, assembled.spend(&loose.secret, coin.origin.clone()).unwrap()));
    move |memo| delivery.note(assembled.output(0).unwrap().1, memo).unwrap()
}

#[test]
fn a_key_that_binds_no_memo_pays_a_new_seed_with_none() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let note = pay_in_version_one(&mut town, &payer, &shop);
    post(&mut town, &shop, vec![note("invoice:1")]);
    town.sync(&shop);
    for copy in [shop, town.restore(2)] {
        assert_eq!((copy.received(), copy.balance()), (vec![String::new()], settled(100)));
    }
}

#[test]
fn a_watcher_does_not_deny_the_memo_of_a_paid_key_that_binds_none() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, watcher) = (town.create(1), crate::restoring::watch_only(&mut town, OLD));
    let note = pay_in_version_one(&mut town, &payer, &watcher);
    post(&mut town, &watcher, vec![note("invoice:1")]);
    town.go_online(&watcher);
    town.sync(&watcher);
    assert!(!has_receipts_with(&mut town, &watcher, "invoice:1"));
    assert!(has_receipts_with(&mut town, &watcher, "invoice:2"));
    town.restore(OLD);
    town.sync(&watcher);
    assert!(has_receipts_with(&mut town, &watcher, "invoice:1"));
    assert_eq!(watcher.received(), ["invoice:1"]);
}

/// Its bytes are those of a payment that release 0.2.0 left unfinished, whose memo must count.
#[test]
fn an_old_seed_gives_such_a_key_one_memo_on_every_copy() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, first) = (town.create(1), town.create(OLD));
    let second = town.open(OLD, MemoryStore::new());
    let note = pay_in_version_one(&mut town, &payer, &first);
    for (copy, memo) in [(&first, "invoice:1"), (&second, "invoice:2")] {
        town.go_online(copy);
        copy.wallet.import(&note(memo)).unwrap();
        town.wait_for(copy, 100);
    }
    assert_eq!(first.received(), ["invoice:1"]);
    assert_eq!(second.received(), ["invoice:1"], "one payment has two memos");
    town.drain(&second, 100);
}
