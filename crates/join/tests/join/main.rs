//! Joins against production nodes on the virtual network.

mod churn;
mod escrows;
mod old_draws;
mod operator;
mod stalls;
mod vacancies;
mod wallets;

use std::{sync::mpsc, time::Duration};

use thistle_client::Reading;
use thistle_join::{JoinError, Step, join, redeem};
use thistle_liar::{Plot, Tactic};
use thistle_protocol::{Message, Reply};
use thistle_store::MemoryStore;
use thistle_ticket::{AdmissionError, DrawReply};
use thistle_wallet::{Config, Wallet};
use thistle_world::{Links, Plan, Purse, Verdict};

use operator::{FUNDS, Operator, SEED};

#[test]
fn a_wallet_buys_a_seat_for_any_group_size() {
    for faults in 1..=4 {
        let mut operator = Operator::new(Plan { faults, nodes: 16, ..Plan::default() });
        let bought = operator.join();
        assert_eq!(bought.1.dealers.len(), operator.group().len());
        operator.assert_seated(bought);
    }
}

#[test]
fn a_join_killed_at_any_moment_pays_once_and_signs_once() {
    let mut interrupted = Vec::new();
    for half_milliseconds in 0.. {
        let mut operator = Operator::seeded(1);
        let task = operator.start();
        operator.world.run_for(Duration::from_micros(500) * half_milliseconds);
        if task.is_finished() {
            break;
        }
        interrupted.extend(operator.step.get());
        operator.crash();
        operator.join();
    }
    interrupted.dedup();
    assert_eq!(interrupted, [Step::Paying, Step::Drawing, Step::Buying, Step::Opening]);
}

#[test]
fn a_lossy_network_only_delays_a_join() {
    for seed in 0..5 {
        let mut operator = Operator::seeded(seed);
        operator.world.set_links(Links { loss: 0.2, duplication: 0.1, ..Links::default() });
        operator.join();
    }
}

#[test]
fn two_members_that_crash_at_any_step_do_not_void_the_ticket() {
    for step in [Step::Drawing, Step::Buying, Step::Opening] {
        let mut operator = Operator::seeded(2);
        let task = operator.start();
        operator.reach(step);
        operator.group()[..2].iter().for_each(|&member| operator.world.crash(member));
        let bought = operator.finish(task);
        operator.world.run_for(Duration::from_secs(300));
        assert_eq!(operator.world.roster().live().len(), 10, "both were evicted");
        operator.assert_seated(bought);
    }
}

#[test]
fn two_liars_of_any_kind_do_not_void_the_ticket() {
    for tactic in Tactic::ALL {
        let mut operator = Operator::seeded(3);
        let liars = &operator.group()[..2];
        let secrets = liars.iter().map(|&liar| operator.world.secret(liar).clone()).collect();
        let plot = Plot::new(1, secrets).only(tactic);
        liars.iter().for_each(|&liar| operator.world.corrupt(liar, plot.clone()));
        let bought = operator.join();
        operator.assert_seated(bought);
    }
}

#[test]
fn the_key_signs_nothing_until_enough_members_approve() {
    let mut operator = Operator::seeded(4);
    let mute = operator.group()[..3].to_vec();
    let filter = operator.world.filter(move |envelope| match &envelope.message {
        Message::Reply { body: Reply::Draw(reply), .. }
            if matches!(**reply, DrawReply::Approved(..)) && mute.contains(&envelope.from) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let task = operator.start();
    operator.world.run_for(Duration::from_secs(60));
    assert_eq!(operator.step.get(), Some(Step::Drawing));
    operator.world.lift(filter);
    operator.finish(task);
}

#[test]
fn dealings_that_give_three_members_bad_shares_are_left_out() {
    let mut operator = Operator::seeded(4);
    let (cheated, (intercept, intercepted)) = (operator.group()[..3].to_vec(), mpsc::channel());
    operator.world.filter(move |envelope| {
        let mut message = envelope.message.clone();
        if let Message::Reply { body: Reply::Draw(reply), .. } = &mut message
            && let DrawReply::Approved(verdicts, _) = &mut **reply
            && cheated.contains(&envelope.from)
            && verdicts[0]
        {
            verdicts[..2].fill(false);
            intercept.send((envelope.from, message)).unwrap();
            return Verdict::Drop;
        }
        Verdict::Pass
    });
    let task = operator.start();
    while !task.is_finished() {
        operator.world.step();
        for (from, message) in intercepted.try_iter() {
            operator.world.send(from, operator.machine, message);
        }
    }
    assert_eq!(operator.finish(task).1.dealers.len(), 5);
}

#[test]
fn a_lost_directory_finds_the_draw_that_was_decided() {
    let mut operator = Operator::seeded(5);
    let _task = operator.start();
    operator.reach(Step::Buying);
    // The ticket may have reached one member. A fresh draw would lack that member's dealing.
    let witness = operator.group()[0];
    operator.world.cut(&[operator.machine], &operator.group()[1..]);
    operator.world.run_for(Duration::from_secs(1));
    operator.world.pause(witness);
    operator.crash();
    operator.world.heal();
    operator.node_disk = MemoryStore::new();
    assert_eq!(operator.join().1.dealers.len(), 7);
}

#[test]
fn a_finished_join_repeats_its_answer_even_from_the_key_alone() {
    let mut operator = Operator::seeded(6);
    let bought = operator.join();
    operator.crash();
    assert_eq!(operator.join(), bought);
    operator.crash();
    operator.node_disk = MemoryStore::new();
    assert_eq!(operator.join(), bought);
}

#[test]
fn a_key_that_has_spent_is_paid_nothing() {
    let mut operator = Operator::seeded(6);
    let (client, purse) = (operator.world.client(operator.machine), operator.world.purse(1));
    operator.secret = purse.secret.clone();
    operator
        .world
        .block_on(operator.machine, async move { client.write(&purse.pay(9).0).await })
        .unwrap();
    let task = operator.start();
    assert!(matches!(operator.world.finish(task), Err(JoinError::KeyUsed)));
    operator.crash();
    assert_eq!(operator.wallet().balance().spendable, FUNDS);
}

#[test]
fn a_founders_key_is_paid_nothing_whether_it_is_a_member_or_was_evicted() {
    for is_evicted in [false, true] {
        let mut operator = Operator::seeded(6);
        let founder = operator.group()[0];
        operator.secret = operator.world.secret(founder).clone();
        if is_evicted {
            operator.world.crash(founder);
            operator.world.run_for(Duration::from_secs(60));
        }
        let task = operator.start();
        let result = operator.world.finish(task);
        assert!(matches!(result, Err(JoinError::Seated)), "a founder was sold a ticket");
        operator.crash();
        assert_eq!(operator.wallet().balance().spendable, FUNDS);
    }
}

#[test]
fn two_copies_that_race_get_the_same_seat() {
    for seed in 0..10 {
        let mut operator = Operator::seeded(seed);
        let task = operator.start();
        operator.reach(Step::Drawing);
        let rival = operator.world.add_client();
        // Deaf to one dealer, the rival proposes another draw.
        operator.world.cut(&operator.group()[..1], &[rival]);
        operator.world.cut(&operator.group()[1..2], &[operator.machine]);
        let (client, secret) = (operator.world.client(rival), operator.secret.clone());
        let wallet = Wallet::open(
            client.clone(),
            Box::new(operator.wallet_disk.snapshot()),
            &SEED,
            Config::default(),
        )
        .unwrap();
        let copy = operator.world.spawn(rival, async move {
            join(&client, &wallet, &secret, &mut MemoryStore::new(), |_| {}).await
        });
        assert_eq!(operator.finish(task).0, operator.world.finish(copy).unwrap());
    }
}

#[test]
fn a_coin_below_the_price_is_not_destroyed() {
    let Operator { mut world, machine, .. } = Operator::seeded(7);
    let (client, Purse { secret, input, origin, .. }) = (world.client(machine), world.purse(1));
    let (result, reading) = world.block_on(machine, async move {
        let result =
            redeem(&client, (input, origin), &secret, &mut MemoryStore::new(), |_| {}).await;
        (result, client.read(input.key).await)
    });
    assert!(matches!(result, Err(JoinError::Unfit(AdmissionError::Underpaid { .. }))));
    assert!(matches!(reading, Ok(Reading::Absent)));
}
