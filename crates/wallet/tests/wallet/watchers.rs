//! What may keep a watch-only copy from being complete.

use thistle_money::{Amount, Input};
use thistle_wallet::Balance;

use crate::completeness::look;
use crate::hostile::{loosen, post, write};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, Town, named, settled};
use crate::troubling_notes::{promise_of, unheard_of};
use crate::undecided::leave_a_promise;

/// Leaves a promise above a head that has `invoice:a`, and then a head that one home has missed in a
/// stall. Returns the copy that wrote them.
fn promise_and_then_stall(town: &mut Town) -> Holder {
    let writer = town.create(2);
    let stale = town.open(2, writer.disk.snapshot());
    town.attach(&writer, "invoice:a", 1);
    town.attach(&writer, "b", 1);
    leave_a_promise(town, &stale);
    let (lost, _) = town.make_stall(town.homes(2)[0]);
    town.attach(&writer, "c", 1);
    town.reopen(&lost);
    town.sync(&writer);
    writer
}

#[test]
fn a_promise_above_an_old_head_keeps_no_watcher_behind_after_a_later_stall() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let name = promise_and_then_stall(&mut town).name;
    let watcher = watch_only(&mut town, name);
    town.sync(&watcher);
    let before = look(&mut town, &watcher);
    town.restore(name);
    town.sync(&watcher);
    assert_eq!(look(&mut town, &watcher), settled(0), "a restore is no remedy");
    assert_eq!(before, settled(0), "it stays incomplete");
}

#[test]
fn a_promise_above_an_old_head_keeps_no_payment_out_of_a_watchers_history() {
    let mut town = Town::new(1, 100, &[(1, 1000)]);
    let writer = promise_and_then_stall(&mut town);
    let (payer, watcher) = (town.create(1), watch_only(&mut town, writer.name));
    for memo in ["invoice:a", "invoice:never"] {
        town.send(&payer, named(memo, &writer, 1)).unwrap();
        town.sync(&writer);
    }
    town.sync(&watcher);
    assert_eq!(watcher.balance().spendable, Amount(2));
    assert_eq!(watcher.received(), ["invoice:a", "invoice:never"]);
}

/// Whoever holds a payment's proof can make such a note.
#[test]
fn a_note_with_a_false_origin_keeps_no_watcher_behind() {
    for has_true_note in [true, false] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let loose = loosen(&mut town, &payer, 100);
        let lead = loose.coin.input;
        let (paying, note) = promise_of(&town, &shop, vec![lead]);
        let forge = |town: &Town, number| {
            promise_of(town, &shop, vec![lead, Input { key: unheard_of(number), ..lead }]).1
        };
        let expect = |town: &mut Town, balance: Balance| {
            let watcher = watch_only(town, 2);
            town.sync(&watcher);
            watcher.wallet.flush().unwrap();
            let command = watch_only_on(town, 2, watcher.disk.snapshot());
            assert_eq!((watcher.balance(), look(town, &command)), (balance, balance));
        };
        let forged = forge(&town, 1);
        post(&mut town, &shop, vec![forged]);
        expect(&mut town, settled(0));
        assert!(write(&mut town, paying.spend(&loose.secret, loose.coin.origin.clone()).unwrap()));
        let units = if has_true_note { 100 } else { 0 };
        post(&mut town, &shop, Vec::from_iter(has_true_note.then_some(note)));
        expect(&mut town, settled(units));
        town.sync(&shop);
        let forged = forge(&town, 2);
        post(&mut town, &shop, vec![forged]);
        expect(&mut town, settled(units));
    }
}
