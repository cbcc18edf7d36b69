//! The walks pass through settles, and a saved one outweighs a later burn.

use thistle_audit::{Cause, Fault, Standing};
use thistle_money::*;
use thistle_protocol::{Held, Record, ShortId};
use thistle_store::MemoryStore;

use crate::script::{COIN, Script, saved};

fn lock_of(spend: &Spend) -> Lock {
    Lock { key: spend.key, tx: spend.signed().unwrap().tx }
}

fn settle(script: &Script, lock: Lock) {
    let held = Held::Settle { key: lock.key, is_marked: true };
    script.records.borrow_mut().insert(lock.address(), Record { held, ..Record::of_settle(lock) });
}

/// Saves a spend of `coin` whose mark says that it rests on settles.
fn spend(script: &Script, coin: &Coin, parts: u64) -> (Lock, Vec<Coin>) {
    let (spends, paid) = script.sign(std::slice::from_ref(coin), parts);
    let mut record = saved(&spends[0]);
    if let Some(parent) = coin.origin.locks(script.network).first() {
        record.held = Held::AfterSettles(spends[0].compact(), ShortId::of(parent.tx));
    }
    script.records.borrow_mut().insert(spends[0].address(), record);
    (lock_of(&spends[0]), paid)
}

fn pay(script: &Script, coin: &Coin, parts: u64) -> Vec<Coin> {
    let (lock, paid) = spend(script, coin, parts);
    settle(script, lock);
    paid
}

fn fresh_standing(script: &mut Script, coin: &Coin) -> Standing {
    script.cache = MemoryStore::new();
    script.verify(std::slice::from_ref(coin)).coins[0].standing
}

#[test]
fn a_burn_after_the_settle_destroys_nothing() {
    let mut script = Script::new(1);
    let first = pay(&script, &script.coins[0], 4);
    let second = pay(&script, &first[0], 2);
    script.burn(&script.coins[0]);
    script.burn(&first[0]);
    let audit = script.audit();
    assert!(audit.is_sound(), "{audit}");
    assert_eq!((audit.unspent, audit.settles, audit.burnt_keys), (Amount(COIN), 2, 2));
    for coin in [&first[1], &second[0]] {
        assert_eq!(fresh_standing(&mut script, coin), Standing::Sound);
    }
}

#[test]
fn a_burn_before_it_destroys_the_payment() {
    let mut script = Script::new(1);
    let (_, paid) = spend(&script, &script.coins[0], 4);
    script.burn(&script.coins[0]);
    let audit = script.audit();
    assert!(audit.is_sound(), "{audit}");
    assert_eq!((audit.unspent, audit.burnt), (Amount(0), Amount(COIN)));
    assert_ne!(fresh_standing(&mut script, &paid[0]), Standing::Sound);
}

#[test]
fn a_new_spend_whose_parent_was_never_settled_is_named() {
    let mut script = Script::new(1);
    let (lock, first) = spend(&script, &script.coins[0], 1);
    let second = pay(&script, &first[0], 1);
    let cause = Cause::ParentUnsettled { parent: lock.key };
    for _ in 0..2 {
        assert_eq!(script.audit().faults, [Fault { key: first[0].input.key, cause }]);
    }
    assert_eq!(fresh_standing(&mut script, &second[0]), Standing::Tainted);
}

#[test]
fn a_key_with_two_settles_is_named() {
    let mut script = Script::new(1);
    for parts in [1, 2] {
        pay(&script, &script.coins[0], parts);
    }
    let fault = Fault { key: script.coins[0].input.key, cause: Cause::SettledTwice };
    for _ in 0..2 {
        assert_eq!(script.audit().faults, [fault]);
    }
}

#[test]
fn a_coin_that_was_spent_together_with_a_burnt_one_is_destroyed() {
    for (saved, burnt) in [(0, 1), (1, 0)] {
        let mut script = Script::new(2);
        let (spends, _) = script.sign(&script.coins, 1);
        script.save(&spends[saved]);
        let held = Held::Whole(Box::new(spends[burnt].clone()));
        let unsaved = Record { held, ..crate::script::saved(&spends[burnt]) };
        script.records.borrow_mut().insert(spends[burnt].address(), unsaved);
        script.burn(&script.coins[burnt]);
        let audit = script.audit();
        assert!(audit.is_sound(), "{audit}");
        assert_eq!(audit.burnt, Amount(2 * COIN), "it counts as unspent");
    }
}
