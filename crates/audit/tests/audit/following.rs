//! What a follower does with records that come out of order.

use std::{cell::RefCell, rc::Rc, slice::from_ref, time::Duration};

use thistle_audit::{Audit, AuditVerdict, Round};
use thistle_money::{Source, Spend};
use thistle_protocol::position_of;

use crate::script::{COIN, Script};

/// Follows while the members learn of each of `waves` in turn, one after each round. Two quiet rounds end it.
fn follow(script: &mut Script, waves: Vec<Vec<Spend>>) -> (Audit, Vec<Round>) {
    let (records, logs) = (Rc::clone(&script.records), Rc::clone(&script.logs));
    let roster = script.roster.clone();
    let outcome = script.run(Duration::MAX, async move |walker| {
        let rounds = RefCell::new(Vec::new());
        let on_round = |round: &Round| {
            // All are saved once the first round is over, so a read would find them.
            for spend in waves.iter().flatten() {
                records.borrow_mut().insert(spend.address(), crate::script::saved(spend));
            }
            for spend in waves.get(rounds.borrow().len()).into_iter().flatten() {
                for member in roster.group(position_of(&spend.address())).members() {
                    logs.borrow_mut().entry(member.position).or_default().push(spend.address());
                }
            }
            rounds.borrow_mut().push(round.clone());
        };
        let audit = walker.follow(on_round, || rounds.borrow().len() > waves.len() + 1).await;
        (audit.unwrap(), rounds.take())
    });
    outcome.unwrap()
}

#[test]
fn a_chain_whose_end_is_told_of_a_round_early_is_not_read_link_by_link() {
    let mut script = Script::new(1);
    let (mut coin, mut chain) = (script.coins[0].clone(), Vec::new());
    for _ in 0..50 {
        let (spends, mut paid) = script.sign(from_ref(&coin), 1);
        coin = paid.remove(0);
        chain.extend(spends);
    }
    let end = chain.split_off(45);
    let (audit, rounds) = follow(&mut script, vec![end, chain]);
    assert!(audit.is_sound() && audit.transactions == 50, "{audit}");
    let traced = rounds.iter().map(|it| it.this_run.transactions_checked);
    assert_eq!((Vec::from_iter(traced), audit.this_run.single_reads), (vec![0, 0, 50, 50, 50], 0));
}

#[test]
fn a_parent_that_the_next_round_does_not_bring_is_read_and_its_child_blamed() {
    let mut script = Script::new(1);
    let invented = script.invent(Source::Lead(script.coins[0].input.key), 0, COIN);
    let spends = script.sign(&[invented], 1).0;
    let (audit, rounds) = follow(&mut script, vec![spends]);
    assert_eq!((rounds[2].verdict, audit.verdict), (AuditVerdict::Faulty, AuditVerdict::Faulty));
}
