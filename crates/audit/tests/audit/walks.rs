//! The walk from some coins back to genesis.

use thistle_audit::{Cause, Fault, Standing};
use thistle_money::*;
use thistle_protocol::{Held, Record, Reply};

use crate::script::{ROUND_TRIP, Script};

fn standings(script: &mut Script, coins: &[Coin]) -> Vec<Standing> {
    script.verify(coins).coins.iter().map(|coin| coin.standing).collect()
}

#[test]
fn a_chain_of_ten_thousand_takes_about_a_hundred_round_trips_and_then_none_again() {
    let mut script = Script::new(1);
    let tip = script.chain(&script.coins[0], 10_000);
    let first = script
        .verify_within(ROUND_TRIP * 150, std::slice::from_ref(&tip))
        .expect("too many round trips")
        .unwrap();
    assert!(first.is_sound(), "{first}");
    assert_eq!(
        (first.this_run.transactions_checked, first.this_run.single_reads),
        (10_000, 10_001)
    );

    let tip = script.chain(&tip, 3);
    let second = script.verify(&[tip]);
    assert!(second.is_sound(), "{second}");
    assert_eq!((second.this_run.transactions_checked, second.this_run.single_reads), (3, 4));
}

#[test]
fn a_graph_that_splits_and_rejoins_two_hundred_times_is_visited_once() {
    let mut script = Script::new(1);
    let mut coins = script.pay(&script.coins, 2);
    for _ in 0..200 {
        coins = script.pay(&[script.chain(&coins[0], 1), script.chain(&coins[1], 1)], 2);
    }
    let verification = script.verify(&coins[..1]);
    assert!(verification.is_sound(), "{verification}");
    assert_eq!(
        (verification.this_run.transactions_checked, verification.this_run.single_reads),
        (601, 802)
    );
}

#[test]
fn a_transaction_that_pays_many_of_the_coins_is_read_once() {
    let mut script = Script::new(1);
    let mut coins = script.pay(&script.coins, 200);
    coins.push(script.invent(coins[0].input.source, 3, 1));
    let verification = script.verify(&coins);
    let standings = Vec::from_iter(verification.coins.iter().map(|coin| coin.standing));
    assert_eq!(standings, [vec![Standing::Sound; 200], vec![Standing::Unpaid]].concat());
    assert!(verification.this_run.single_reads < 210, "{:?}", verification.this_run);
}

#[test]
fn a_walk_killed_after_any_round_trip_resumes_where_it_was() {
    let mut script = Script::new(1);
    let tip = [script.chain(&script.coins[0], 3000)];
    let mut read_again = Vec::new();
    for round_trips in 1.. {
        script.cache = thistle_store::MemoryStore::new();
        if script.verify_within(ROUND_TRIP * round_trips, &tip).is_some() {
            break;
        }
        let resumed =
            script.verify_within(ROUND_TRIP * 150, &tip).expect("too many round trips").unwrap();
        assert!(resumed.is_sound(), "{resumed}");
        assert_eq!(resumed.this_run.transactions_checked, 3000);
        read_again.push(resumed.this_run.spends_read);
    }
    assert!(read_again.iter().rev().is_sorted(), "a later kill lost more: {read_again:?}");
    assert!(read_again.last().is_some_and(|spends| *spends < 2900), "{read_again:?}");
}

#[test]
fn a_burn_blocks_direct_children_only_even_if_it_comes_after_a_walk() {
    let mut script = Script::new(2);
    let paid = script.pay(&script.coins, 3);
    let coins =
        [paid[0].clone(), script.chain(&paid[1], 1), paid[1].clone(), script.chain(&paid[2], 1)];
    assert_eq!(
        standings(&mut script, &coins),
        [Standing::Sound, Standing::Sound, Standing::Spent, Standing::Sound]
    );
    script.burn(&script.coins[1]);
    script.burn(&coins[3]);
    let expected = [Standing::Burnt, Standing::Sound, Standing::Spent, Standing::Burnt];
    assert_eq!(standings(&mut script, &coins), expected);
    script.cache = thistle_store::MemoryStore::new();
    assert_eq!(standings(&mut script, &coins), expected);
}

#[test]
fn a_coin_that_another_copy_has_spent_is_not_said_to_break_the_rules() {
    let mut script = Script::new(2);
    let paid = script.pay(&script.coins, 1);
    script.chain(&paid[0], 1);
    let problem = script.verify(&paid).problem().unwrap();
    assert!(problem.contains("spent") && !problem.contains("genesis"), "{problem}");
}

#[test]
fn a_coin_is_unpaid_until_every_input_of_its_transaction_is_saved() {
    let mut script = Script::new(3);
    let (spends, paid) = script.sign(&script.coins[..2], 1);
    let coins = [
        paid[0].clone(),
        script.invent(Source::Genesis, 2, 5),
        script.invent(paid[0].input.source, 0, 5),
        script.coins[2].clone(),
    ];
    for spend in &spends {
        assert_eq!(standings(&mut script, &coins)[0], Standing::Unpaid);
        script.save(spend);
    }
    assert_eq!(
        standings(&mut script, &coins),
        [Standing::Sound, Standing::Unpaid, Standing::Unpaid, Standing::Sound]
    );
}

#[test]
fn invented_money_deep_in_the_ancestry_taints_only_its_descendants() {
    let mut script = Script::new(2);
    let invented = script.invent(Source::Genesis, 5, 500);
    let mixed = script.pay(&[script.coins[0].clone(), invented.clone()], 1);
    let coins = [script.chain(&mixed[0], 300), script.chain(&script.coins[1], 5)];
    for _ in 0..2 {
        let verification = script.verify(&coins);
        assert_eq!(
            verification.faults,
            [Fault { key: invented.input.key, cause: Cause::NotInGenesis }]
        );
        assert_eq!(
            verification.coins.iter().map(|coin| coin.standing).collect::<Vec<_>>(),
            [Standing::Tainted, Standing::Sound]
        );
    }
}

#[test]
fn false_shortcuts_change_no_verdict() {
    let mut script = Script::new(1);
    let tip = script.chain(&script.coins[0], 40);
    let Source::Lead(decoy) =
        script.chain(&script.invent(Source::Genesis, 5, 500), 40).input.source
    else {
        panic!("no lead")
    };
    for record in script.records.borrow_mut().values_mut() {
        let Held::Saved(Compact::Lead { shortcuts, .. }) = &mut record.held else {
            panic!("no lead")
        };
        *shortcuts = vec![decoy, tip.input.key, script.coins[0].input.key];
    }
    let verification = script.verify(&[tip]);
    assert!(verification.is_sound() && verification.faults.is_empty(), "{verification}");
    assert_eq!(verification.this_run.transactions_checked, 40);
}

#[test]
fn an_ancestor_whose_saved_mark_is_slow_to_show_raises_no_alarm() {
    let mut script = Script::new(1);
    let tip = script.chain(&script.coins[0], 3);
    let (slow, mut doubts) = (script.coins[0].input.key, 3 * 7);
    script.lie = Box::new(move |_, _, reply| match reply {
        Reply::Record(Some(record)) if record.held.key() == slow && doubts > 0 => {
            doubts -= 1;
            Some(Reply::Record(Some(Box::new(Record {
                held: Held::Bare(record.held.compact().unwrap()),
                ..*record
            }))))
        }
        reply => Some(reply),
    });
    assert_eq!(standings(&mut script, &[tip]), [Standing::Sound]);
}
