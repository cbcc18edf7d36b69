//! Claims, watch-only wallets and proofs agree on what is final.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Task;
use thistle_liar::{Plot, Tactic};
use thistle_money::OneTimeKey;
use thistle_protocol::{Held, Message, Reply, SpendState};
use thistle_wallet::{PaymentProof, ProofError};
use thistle_world::{Id, Verdict};

use crate::hostile::{burn_under_a_settle, hush, loosen, post, write};
use crate::restoring::{inbox, watch_only};
use crate::town::{Town, settled};

fn check(town: &mut Town, checker: Id, proof: &PaymentProof) -> Task<Result<bool, ProofError>> {
    let (client, proof) = (town.world.client(checker), proof.clone());
    town.world.spawn(checker, async move { proof.check(&client).await })
}

/// Runs the task while `liars` tell `victim` that they have marked the spend of `key`.
fn with_false_marks<T>(
    town: &mut Town,
    liars: &[Id],
    victim: Id,
    key: OneTimeKey,
    start: impl FnOnce(&mut Town) -> Task<T>,
) -> T
where
    T: 'static,
{
    let forged = Rc::new(RefCell::new(Vec::new()));
    let (queue, liars) = (Rc::clone(&forged), liars.to_vec());
    let client = town.world.client(victim);
    let Ok(thistle_client::Reading::Unsaved(spend)) =
        town.world.block_on(victim, async move { client.read(key).await })
    else {
        panic!("the settle is present, and not valid")
    };
    let tx = spend.signed(town.world.network().id()).tx;
    let filter = town.world.filter(move |envelope| {
        let mut message = envelope.message.clone();
        match &mut message {
            _ if envelope.to != victim || !liars.contains(&envelope.from) => return Verdict::Pass,
            Message::Reply { body: Reply::State(state @ SpendState::Pending), .. } => {
                *state = SpendState::Marked(tx)
            }
            Message::Reply { body: Reply::Record(Some(record)), .. }
                if record.held.key() == key && !record.is_marked() =>
            {
                record.held = Held::Marked(record.held.compact().unwrap(), None)
            }
            _ => return Verdict::Pass,
        }
        queue.borrow_mut().push((envelope.from, message));
        Verdict::Drop
    });
    let mut task = start(town);
    while !task.is_finished() {
        town.world.step();
        forged
            .take()
            .into_iter()
            .for_each(|(from, message)| town.world.send(from, victim, message));
    }
    town.world.lift(filter);
    task.try_take().unwrap()
}

#[test]
fn three_honest_marks_are_not_final_until_they_have_spread() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, proof) = burn_under_a_settle(&mut town, 3);
    let (checker, watcher) = (town.world.add_client(), watch_only(&mut town, 2));
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Err(ProofError::Unavailable), "four denials are too few");
    // Any five answers now include the three marks.
    town.world.cut(&nodes[5..], &town.world.clients());
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Err(ProofError::Unavailable));
    _ = town.try_sync(&watcher);
    assert_eq!(watcher.wallet.balance(), thistle_wallet::Balance { complete: false, ..settled(0) });
    town.crash(&shop);
    town.world.heal();
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(600));
    let task = check(&mut town, checker, &proof);
    assert_eq!(town.world.finish(task), Ok(true));
    town.sync(&watcher);
    assert_eq!(watcher.wallet.balance(), settled(100));
    let restored = town.restore(2);
    town.drain(&restored, 100);
}

#[test]
fn one_honest_mark_and_two_liars_are_not_final() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (shop, nodes, hush, proof) = burn_under_a_settle(&mut town, 1);
    town.crash(&shop);
    town.world.run_for(Duration::from_secs(120));
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(3600));
    let checker = town.world.add_client();
    let said = with_false_marks(&mut town, &nodes[1..3], checker, proof.output.key, |town| {
        check(town, checker, &proof)
    });
    assert_eq!(said, Err(ProofError::Burnt));
    assert_eq!(town.restore(2).wallet.balance(), settled(0));
}

#[test]
fn a_settle_that_is_saved_long_after_its_parent_burnt_is_credited() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let [(spend, note), (conflict, _)] = [0, 1].map(|variant| loose.promise(&town, &shop, variant));
    post(&mut town, &shop, vec![note]);
    town.sync(&shop);
    // The parent's group must have let go of that settle's checks.
    town.world.run_for(thistle_protocol::limits::HOLD);
    assert!(write(&mut town, spend));
    let hush = hush(&mut town, 3);
    _ = town.try_sync(&shop);
    assert!(!write(&mut town, conflict));
    // One marker denies its mark, so the wallet rules the settle out, again and again.
    let liar = town.world.nodes()[0];
    town.world.corrupt(liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    for _ in 0..3 {
        assert_eq!(town.sync(&shop).waiting_notes, 0);
    }
    assert_eq!((shop.wallet.balance(), inbox(&mut town, &shop)), (settled(0), vec![]));
    town.world.corrupt(liar, Plot::new(1, Vec::new()).only(Tactic::Honest));
    town.world.lift(hush);
    town.world.run_for(Duration::from_secs(30));
    assert_eq!(town.restore(2).wallet.balance(), settled(100));
    town.drain(&shop, 100);
}

#[test]
fn a_settle_whose_write_is_never_answered_is_judged_by_reading() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    // No member ever marks it, so its write gets neither confirmations nor refusals.
    let (shop, ..) = burn_under_a_settle(&mut town, 0);
    assert!(!shop.wallet.balance().complete);
    town.sync(&shop);
    assert_eq!(shop.wallet.balance(), settled(0));
}
