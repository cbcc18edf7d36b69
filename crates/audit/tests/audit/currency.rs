//! The audit of the whole currency.

use std::time::Duration;

use thistle_audit::{Audit, Cause, Error, Fault};
use thistle_crypto::hash;
use thistle_money::*;
use thistle_overlay::Position;
use thistle_protocol::{Reply, Request, Time};
use thistle_store::{Store, Table};

use crate::script::{COIN, Script, saved, scanned};

/// 1,641 spends in 1,241 transactions: a wide payout, chains and merges. Returns the unspent coins.
fn economy(script: &Script) -> Vec<Coin> {
    let paid = script.pay(&script.coins[..1], 440);
    let chained: Vec<Coin> = paid.iter().skip(40).map(|coin| script.chain(coin, 3)).collect();
    paid.iter()
        .take(40)
        .zip(chained.chunks(10))
        .flat_map(|(lead, rest)| script.pay(&[std::slice::from_ref(lead), rest].concat(), 2))
        .collect()
}

#[track_caller]
fn assert_sound(audit: &Audit, unspent: u64) {
    assert!(audit.is_sound(), "{audit}");
    assert_eq!(audit.unspent, Amount(unspent));
}

#[track_caller]
fn assert_names(script: &mut Script, key: OneTimeKey, cause: Cause) -> Audit {
    let audit = script.audit();
    assert_eq!(audit.faults, [Fault { key, cause }]);
    assert!(!audit.is_sound() && audit.to_string().contains(&key.to_string()));
    assert_eq!(
        script.audit().faults,
        audit.faults,
        "the cache must not hide a fault from the next run"
    );
    audit
}

#[test]
fn an_untouched_genesis_is_all_unspent() {
    assert_sound(&Script::new(3).audit(), 3 * COIN);
}

#[test]
fn an_honest_economy_balances_and_each_spend_is_checked_once() {
    let mut script = Script::new(2);
    economy(&script);
    let audit = script.audit();
    assert_sound(&audit, 2 * COIN);
    assert_eq!((audit.spends, audit.transactions), (1641, 1241));
    assert_eq!((audit.this_run.spends_read, audit.this_run.transactions_checked), (1641, 1241));
    assert!(audit.this_run.single_reads < 160, "{:?}", audit.this_run);
}

#[test]
fn a_second_audit_fetches_only_what_is_new() {
    let mut script = Script::new(2);
    let coins = economy(&script);
    script.audit();
    script.chain(&coins[0], 5);
    script.spends_sent = 0;
    let audit = script.audit();
    assert_sound(&audit, 2 * COIN);
    assert_eq!(
        (audit.spends, audit.this_run.transactions_checked, script.spends_sent),
        (1646, 5, 5 * 7)
    );
}

#[test]
fn tickets_and_burns_are_destroyed_and_a_half_saved_transaction_pays_nobody() {
    let mut script = Script::new(6);
    let coins = script.coins.clone();
    let ticket =
        Transaction { inputs: vec![coins[0].input], effect: Effect::Ticket(hash("seat", &())) };
    script.save(&script.keys.sign(&ticket.assemble(script.network).unwrap(), &coins[0]).unwrap());
    script.burn(&coins[1]);
    script.save(&script.sign(&coins[2..4], 1).0[0]);
    script.save(&script.sign(&coins[4..6], 1).0[1]);
    let audit = script.audit();
    assert_sound(&audit, 4 * COIN);
    assert_eq!(
        [audit.tickets, audit.burnt, audit.destroyed, audit.unfinished],
        [1, 1, 2, 2].map(|coins| Amount(coins * COIN))
    );

    script.pay(&coins[2..4], 1);
    assert_eq!(script.audit().unfinished, Amount(COIN));
}

#[test]
fn a_late_burn_destroys_only_the_outputs_that_were_not_yet_spent() {
    let mut script = Script::new(1);
    let paid = script.pay(&script.coins, 4);
    script.chain(&paid[0], 2);
    assert_sound(&script.audit(), COIN);
    script.burn(&script.coins[0]);
    let cached = script.audit();
    assert_sound(&cached, COIN / 4);
    assert_eq!((cached.burnt_keys, cached.transactions), (1, 3));

    script.cache = thistle_store::MemoryStore::new();
    assert_eq!(Audit { this_run: cached.this_run, ..script.audit() }, cached);
}

#[test]
fn money_invented_out_of_nothing_is_named_though_no_path_leads_to_it() {
    let mut script = Script::new(2);
    economy(&script);
    let invented = script.invent(Source::Genesis, 1, 500);
    script.chain(&invented, 4);
    let audit = assert_names(&mut script, invented.input.key, Cause::NotInGenesis);
    assert_eq!(audit.unspent, Amount(2 * COIN + 500));
}

#[test]
fn an_input_that_its_source_never_paid_is_named() {
    let mut script = Script::new(1);
    let paid = script.pay(&script.coins, 2);
    let invented = script.invent(paid[0].input.source, 0, COIN);
    script.pay(&[paid[1].clone(), invented.clone()], 3);
    let parent = script.coins[0].input.key;
    assert_names(&mut script, invented.input.key, Cause::NotPaid { parent });
}

#[test]
fn a_child_of_a_missing_or_half_saved_transaction_is_named() {
    for missing in [0, 1] {
        let mut script = Script::new(2);
        let (spends, paid) = script.sign(&script.coins, 1);
        script.save(&spends[1 - missing]);
        script.chain(&paid[0], 2);
        assert_names(
            &mut script,
            paid[0].input.key,
            Cause::ParentUnsaved { parent: spends[missing].key },
        );
    }
}

#[test]
fn a_coin_that_paid_two_transactions_is_named() {
    let mut script = Script::new(3);
    let [shared, first, second] = [0, 1, 2].map(|index| script.coins[index].clone());
    let lost = script.pay(&[second, shared.clone()], 1);
    script.pay(&[first, shared.clone()], 1);
    script.chain(&lost[0], 1);
    assert_names(&mut script, lost[0].input.key, Cause::ParentUnsaved { parent: shared.input.key });
}

#[test]
fn a_saved_spend_with_a_forged_signature_is_named() {
    let mut script = Script::new(1);
    let mut spend = script.sign(&script.coins, 1).0.remove(0);
    spend.signature.0[0] ^= 1;
    script.save(&spend);
    assert_names(&mut script, spend.key, Cause::Invalid);
}

#[test]
fn a_transaction_that_pays_its_own_input_is_named() {
    let mut script = Script::new(1);
    let mut coin = script.invent(Source::Genesis, 9, 500);
    coin.input = Input { source: Source::Lead(coin.input.key), index: 0, ..coin.input };
    let transaction =
        Transaction { inputs: vec![coin.input], effect: Effect::Pay(vec![coin.input.output()]) };
    script.save(&script.keys.sign(&transaction.assemble(script.network).unwrap(), &coin).unwrap());
    assert_names(&mut script, coin.input.key, Cause::Cycle);
}

#[test]
fn payments_made_during_the_audit_raise_no_alarm() {
    let mut script = Script::new(2);
    let mut coins = economy(&script);
    let mut later = Vec::new();
    for _ in 0..20 {
        let (spends, paid): (Vec<_>, Vec<_>) =
            coins.chunks(2).map(|pair| script.sign(pair, 2)).unzip();
        later.extend(spends.into_iter().flatten());
        coins = paid.concat();
        coins.rotate_left(1);
    }
    let (records, mut later) = (script.records.clone(), later.into_iter());
    script.lie = Box::new(move |_, _, reply| {
        records
            .borrow_mut()
            .extend(later.by_ref().take(2).map(|spend| (spend.address(), saved(&spend))));
        Some(reply)
    });
    let audit = script.audit();
    assert_sound(&audit, 2 * COIN);
    assert!(
        (1700..1641 + 1600).contains(&audit.spends),
        "{} spends: the audit did not race the payments",
        audit.spends
    );
}

#[test]
fn two_liars_can_neither_hide_nor_add_a_spend_nor_hold_the_audit_up() {
    for tactic in 0..6 {
        let mut script = Script::new(2);
        economy(&script);
        let fake = saved(&script.sign(&[script.invent(Source::Genesis, 7, 5)], 1).0[0]);
        let liars = script.two_members();
        script.lie = Box::new(move |seat, request, mut reply| {
            let (Reply::Scanned { records, resume_after, .. }, Request::Scan { after, .. }, true) =
                (&mut reply, request, liars.contains(&seat.position))
            else {
                return Some(reply);
            };
            match tactic {
                0 => return None,
                1 => (*records, *resume_after) = (Vec::new(), None),
                2 => *records = vec![scanned(&fake, false); 7],
                3 => records.iter_mut().for_each(|record| {
                    (record.is_burnt, record.digest) = (true, scanned(&fake, false).digest)
                }),
                4 => *resume_after = Some(after.unwrap_or(Address(Default::default()))),
                _ => *resume_after = Some(Address(thistle_crypto::Hash([255; 32]))),
            }
            Some(reply)
        });
        let audit = script
            .run(Duration::from_secs(5), async |walker| walker.audit().await)
            .expect("held up")
            .unwrap();
        assert_sound(&audit, 2 * COIN);
        assert_eq!((audit.spends, audit.burnt_keys), (1641, 0), "tactic {tactic}");
    }
}

#[test]
fn a_spend_that_its_group_lists_alike_is_sent_once() {
    let mut script = Script::new(2);
    economy(&script);
    let reads = script.audit().this_run.single_reads as usize;
    assert!(reads < 160 && script.spends_sent <= 1641 + 6 * reads, "{}", script.spends_sent);
}

#[test]
fn members_that_list_a_spend_and_then_send_another_or_none_change_no_verdict() {
    for (tactic, all_lie) in (0..5).flat_map(|tactic| [(tactic, false), (tactic, true)]) {
        let mut script = Script::new(2);
        economy(&script);
        let liars = script.two_members();
        script.lie = Box::new(move |seat, _, mut reply| {
            if let Reply::Spends(spends) = &mut reply
                && (all_lie || liars.contains(&seat.position))
            {
                match tactic {
                    0 => return None,
                    1 => return Some(Reply::Refused(thistle_protocol::Refusal::Busy)),
                    2 => spends.clear(),
                    3 => spends.reverse(),
                    _ => spends.iter_mut().for_each(|spend| match spend {
                        Compact::Lead { signature, .. } => signature.0[0] ^= 1,
                        Compact::Other { signed, .. } => signed.tx.0.0[0] ^= 1,
                    }),
                }
            }
            Some(reply)
        });
        let audit = script.audit();
        assert_sound(&audit, 2 * COIN);
        assert_eq!(audit.spends, 1641, "tactic {tactic}");
        let (took, reads) = (script.now - Time(0), audit.this_run.single_reads);
        let is_cheap = took < Duration::from_secs(5) && reads < 160;
        assert!(all_lie || is_cheap, "tactic {tactic}: {took:?}, {reads} reads");
    }
}

#[test]
fn without_a_quorum_the_audit_names_what_it_could_not_verify_and_later_resumes() {
    let mut script = Script::new(2);
    economy(&script);
    let silent = script.roster.nearest(Position(u64::MAX), 3);
    script.lie = Box::new(move |seat, _, reply| {
        (!silent.contains(seat) || matches!(reply, Reply::Zone(_))).then_some(reply)
    });
    let result = script.run(Duration::MAX, async |walker| walker.audit().await).unwrap();
    let audit = result.unwrap();
    assert!(!audit.is_sound() && audit.faults.is_empty(), "{audit:?}");
    assert_eq!(audit.verdict, thistle_audit::AuditVerdict::Incomplete);
    let cells = audit.unverified.iter().map(|name| name.parse::<thistle_overlay::Cell>().unwrap());
    assert!(cells.clone().any(|cell| cell.contains(Position(u64::MAX))), "{audit:?}");
    assert!(!cells.clone().any(|cell| cell.contains(Position(0))), "{audit:?}");
    assert!(audit.unverified_value.0 > 0 && audit.spends > 0, "{audit:?}");
    assert_eq!(audit.unspent.0 + audit.destroyed.0 + audit.unverified_value.0, 2 * COIN);

    script.lie = Box::new(|_, _, reply| Some(reply));
    let audit = script.audit();
    assert_sound(&audit, 2 * COIN);
    assert!(audit.spends == 1641 && audit.this_run.spends_read < 1641, "{audit:?}");
}

/// The audit of one spend, whose group has two silent members, and so many `deniers` among the rest.
fn audit_with_deniers(deniers: usize, has_child: bool) -> (Audit, OneTimeKey) {
    let mut script = Script::new(2);
    let (key, paid) = (script.coins[0].input.key, script.pay(&script.coins[..1], 1));
    script.chain(&paid[0], usize::from(has_child));
    let group = script.roster.group(Position::of(&key.address().0));
    script.lie = Box::new(move |seat, request, reply| match group.index_of(&seat.key) {
        _ if !matches!(request, Request::Read(address) if *address == key.address()) => Some(reply),
        Some(0 | 1) => None,
        Some(index) if index < 2 + deniers => Some(Reply::Record(None)),
        _ => Some(reply),
    });
    (script.audit(), key)
}

#[test]
fn an_undecided_spend_is_never_left_out_in_silence() {
    for (deniers, has_child) in [(1, false), (4, true)] {
        let (audit, _) = audit_with_deniers(deniers, has_child);
        assert_eq!(audit.verdict, thistle_audit::AuditVerdict::Incomplete, "{audit:?}");
    }
    let (audit, key) = audit_with_deniers(4, false);
    assert_sound(&audit, 2 * COIN);
    assert_eq!((audit.spends, audit.disputed), (0, vec![key]));
}

#[test]
fn undecided_spends_on_many_pages_share_one_time_out() {
    let mut script = Script::new(4);
    let coins = script.coins.clone().into_iter().flat_map(|coin| script.pay(&[coin], 1000));
    let mut keys = Vec::from_iter(coins.map(|coin| {
        script.pay(std::slice::from_ref(&coin), 1);
        coin.input.key.address()
    }));
    keys.sort();
    let disputed = Vec::from_iter(keys.into_iter().step_by(50));
    let (count, roster) = (disputed.len(), script.roster.clone());
    script.lie = Box::new(move |seat, request, mut reply| {
        let rank = |address: &Address| {
            let group = roster.group(Position::of(&address.0));
            group.index_of(&seat.key).filter(|_| disputed.contains(address))
        };
        if let Reply::Scanned { records, .. } = &mut reply {
            records.retain(|it| !matches!(rank(&it.key.address()), Some(2..6)));
        }
        match rank(&request.address()).filter(|_| matches!(request, Request::Read(_))) {
            Some(0 | 1) => None,
            Some(2..6) => Some(Reply::Record(None)),
            _ => Some(reply),
        }
    });
    let audit = script.audit();
    assert_sound(&audit, 4 * COIN);
    assert_eq!(audit.disputed.len(), count);
    let took = script.now - Time(0);
    assert!(took < Duration::from_secs(20), "it took {took:?}");
}

#[test]
fn pages_of_nodes_that_are_sealed_in_other_groups_count_for_nothing() {
    let mut script = Script::new(1);
    script.chain(&script.coins[0], 1);
    script.lie = Box::new(|_, _, reply| {
        let sealed_in = Some(hash("another zone", &()));
        let empty = Reply::Scanned { records: Vec::new(), resume_after: None, sealed_in };
        Some(if matches!(reply, Reply::Scanned { .. }) { empty } else { reply })
    });
    assert!(!script.audit().is_sound());
}

#[test]
fn the_picture_shows_the_generations_around_a_payment() {
    let mut script = Script::new(3);
    let merged = script.pay(&[script.chain(&script.coins[0], 1), script.coins[1].clone()], 20);
    script.chain(&merged[0], 9);
    script.pay(&[merged[1].clone(), script.invent(Source::Genesis, 9, 5)], 1);
    script.burn(&script.coins[0]);
    let (key, unknown) = (thistle_crypto::Hash(merged[5].input.key.0.0), hash("unknown", &()));
    let (picture, missing) = script
        .run(Duration::MAX, async move |walker| {
            walker.audit().await.unwrap();
            (walker.picture(key).unwrap(), walker.picture(unknown))
        })
        .unwrap();
    assert!(matches!(missing, Err(Error::UnknownPayment(_))));
    // Genesis, a parent, the payment, three links of the chain, and the merge with invented money.
    assert_eq!(picture.matches("<rect x=").count(), 7, "{picture}");
    assert_eq!(picture.matches("marker-end").count(), 7, "the invented coin has no arrow");
    for words in ["genesis", "2.097152: 2 in, 20 out", "NOT FROM GENESIS", "burnt later"] {
        assert_eq!(picture.matches(words).count(), 1, "{words}");
    }
}

#[test]
fn a_long_stretch_of_checking_does_not_time_out_the_read_of_a_late_parent() {
    let mut script = Script::new(1);
    let late = script.chain(&script.coins[0], 3_000);
    script.chain(&late, 3_000);
    script.check_time = Duration::from_millis(15);
    script.lie = Box::new(move |_, _, mut reply| {
        if let Reply::Scanned { records, .. } = &mut reply {
            records.retain(|record| record.key != late.input.key);
        }
        Some(reply)
    });
    let audit = script.audit();
    assert!(audit.is_sound(), "{audit}");
    assert_eq!((audit.transactions, audit.this_run.transactions_checked), (6_000, 6_000));
}

#[test]
fn a_cache_of_version_1_is_taken_over() {
    let mut script = Script::new(2);
    script.chain(&script.coins[0], 3);
    script.cache.put(Table(0), b"identity", [&[1], &script.network.0.0[..]].concat());
    script.cache.put(Table(0), &[], vec![0; 16]);
    assert_eq!(script.audit().this_run.spends_read, 3);
    assert_eq!(script.audit().this_run.spends_read, 0);
}
