//! Crashes, old backups and second copies: no key signs twice, no coin is stranded, no id pays twice.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Task;
use thistle_money::Compact;
use thistle_protocol::{Held, Message, Reply, Request};
use thistle_wallet::Kind;
use thistle_world::{Links, PATIENCE, Verdict};

use crate::freshness::drop_requests;
use crate::town::{Holder, ROUND_TRIP, Town, named, plain, request, settled};

/// More than the messages of any operation below. Each test fails if its last run is still cut short.
const MAX_MESSAGES: u32 = 160;

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    SameDisk,
    OldBackup,
    SeedOnly,
}

/// Kills the holder once `messages` have left it, so some members of a group may get a request that
/// others do not. Returns false if the task ended first.
pub fn kill_after<T: 'static>(
    town: &mut Town,
    holder: &Holder,
    messages: u32,
    start: impl FnOnce(&mut Town) -> Task<T>,
) -> bool {
    let sent = Rc::new(Cell::new(0));
    let (count, id) = (Rc::clone(&sent), holder.id);
    let filter = town.world.filter(move |envelope| {
        count.update(|count| count + u32::from(envelope.from == id));
        if envelope.from == id && count.get() > messages { Verdict::Drop } else { Verdict::Pass }
    });
    let task = start(town);
    assert!(town.world.run_until(PATIENCE, |_| sent.get() > messages || task.is_finished()));
    town.crash(holder);
    town.world.lift(filter);
    sent.get() > messages
}

fn recover(
    town: &mut Town,
    holder: &Holder,
    backup: thistle_store::MemoryStore,
    how: Recovery,
) -> Holder {
    match how {
        Recovery::SameDisk => town.open(holder.name, holder.disk.clone()),
        Recovery::OldBackup => town.open(holder.name, backup),
        Recovery::SeedOnly => town.restore(holder.name),
    }
}

/// The payment needs two coins and an id, so it has a head and two spends that can end up in any state.
fn kill_a_send_at_every_message(how: Recovery) {
    let grants: Vec<_> = (1..=MAX_MESSAGES).flat_map(|name| [(name, 60), (name, 40)]).collect();
    let mut town = Town::new(2, 7, &grants);
    for messages in 0..MAX_MESSAGES {
        let (payer, shop) =
            (town.create(messages + 1), town.open(1000 + messages, Default::default()));
        let backup = payer.disk.snapshot();
        let was_cut = kill_after(&mut town, &payer, messages, |town| {
            town.start(&payer, named("a", &shop, 70))
        });
        let payer = recover(&mut town, &payer, backup, how);
        // Half the time another payment meets the leftovers first.
        let other = if messages % 2 == 0 { 0 } else { 5 };
        if other > 0 {
            town.send(&payer, named("b", &shop, other)).unwrap();
        }
        town.send(&payer, named("a", &shop, 70)).unwrap();
        town.drain(&payer, 30 - other);
        town.sync(&shop);
        assert_eq!(shop.balance(), settled(70 + other), "killed after {messages} messages");
        let sent =
            payer.history().into_iter().filter(|entry| matches!(entry.kind, Kind::Sent { .. }));
        assert_eq!(sent.map(|entry| entry.amount.0).sum::<u64>(), 100);
        if !was_cut {
            assert!(messages > 40);
            return;
        }
    }
    panic!("the send never ended");
}

#[test]
fn a_send_killed_at_any_message_resumes_from_its_disk() {
    kill_a_send_at_every_message(Recovery::SameDisk);
}

#[test]
fn a_send_killed_at_any_message_resumes_from_an_old_backup() {
    kill_a_send_at_every_message(Recovery::OldBackup);
}

#[test]
fn a_send_killed_at_any_message_resumes_from_the_seed() {
    kill_a_send_at_every_message(Recovery::SeedOnly);
}

#[test]
fn a_send_without_an_id_is_paid_wholly_or_not_at_all() {
    let grants: Vec<_> = (1..=MAX_MESSAGES).flat_map(|name| [(name, 60), (name, 40)]).collect();
    let mut town = Town::new(3, 7, &grants);
    for messages in 0..MAX_MESSAGES {
        let (payer, shop) =
            (town.create(messages + 1), town.open(1000 + messages, Default::default()));
        let was_cut =
            kill_after(&mut town, &payer, messages, |town| town.start(&payer, plain(&shop, 70)));
        let payer = town.restore(payer.name);
        let left = payer.balance().spendable.0;
        assert!(left == 100 || left == 30, "{left} after {messages} messages");
        town.drain(&payer, left);
        town.sync(&shop);
        assert_eq!(shop.balance(), settled(100 - left), "killed after {messages} messages");
        if !was_cut {
            return;
        }
    }
    panic!("the send never ended");
}

#[test]
fn a_recipient_killed_at_any_message_of_a_sync_is_credited_once() {
    let mut town = Town::new(4, 7, &[(1, 1_000_000)]);
    let payer = town.create(1);
    for messages in 0..MAX_MESSAGES {
        let shop = town.open(1000 + messages, Default::default());
        let backup = shop.disk.snapshot();
        town.send(&payer, plain(&shop, 7)).unwrap();
        let wallet = shop.wallet.clone();
        let was_cut = kill_after(&mut town, &shop, messages, |town| {
            town.world.spawn(shop.id, async move { wallet.sync().await })
        });
        for how in [Recovery::SameDisk, Recovery::OldBackup, Recovery::SeedOnly] {
            let copy = recover(&mut town, &shop, backup.snapshot(), how);
            town.sync(&copy);
            assert_eq!((copy.balance(), copy.history().len()), (settled(7), 1), "{messages}");
        }
        if !was_cut {
            return;
        }
    }
    panic!("the sync never ended");
}

#[test]
fn copies_that_race_on_a_bad_network_pay_each_id_once() {
    for seed in 0..12 {
        let mut town = Town::new(seed, 9, &[(1, 400), (1, 300), (1, 300)]);
        let copies = [town.create(1), town.restore(1), town.restore(1)];
        let shop = town.create(2);
        copies[..(seed % 4) as usize].iter().for_each(|copy| town.go_online(copy));
        let (delay, jitter) = (Duration::from_millis(5), ROUND_TRIP);
        town.world.set_links(Links { delay, jitter, loss: 0.05, duplication: 0.05 });
        let mut tasks = Vec::new();
        let mut ids = Vec::new();
        for round in 0..3 {
            ids.push(format!("shared {round}"));
            for (number, copy) in copies.iter().enumerate() {
                ids.push(format!("own {round} {number}"));
                tasks.push(town.start(copy, named(&format!("shared {round}"), &shop, 200)));
                tasks.push(town.start(copy, named(&ids[ids.len() - 1], &shop, 40)));
            }
            town.world.run_for(ROUND_TRIP * (seed % 5) as u32);
        }
        for task in tasks {
            town.world.finish(task).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        }
        town.sync(&shop);
        ids.sort();
        assert_eq!(shop.received(), ids, "seed {seed}");
        for copy in &copies {
            town.sync(copy);
            assert_eq!(copy.balance(), settled(40), "seed {seed}");
        }
        town.drain(&copies[0], 40);
    }
}

#[test]
fn an_intent_that_another_copy_has_overtaken_adds_nothing_to_the_balance_and_takes_nothing() {
    let mut town = Town::new(1, 9, &[(1, 700), (1, 300)]);
    let (slow, quick, shop) = (town.create(1), town.restore(1), town.create(2));
    town.go_online(&slow);
    let from = slow.id;
    let filter = town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Accept { .. }) if envelope.from == from => Verdict::Drop,
        _ => Verdict::Pass,
    });
    // The first will lose its coin, and the second its id.
    let tasks = [("own", 250), ("shared", 200)].map(|(id, units)| {
        let task = town.start(&slow, named(id, &shop, units));
        town.world.run_for(ROUND_TRIP * 3);
        task
    });
    let units = || slow.balance().spendable.0 + slow.balance().pending.0;
    assert_eq!((units(), slow.wallet.funds().0), (1000, 550));
    town.send(&quick, named("shared", &shop, 200)).unwrap();
    let (writer, reader) = (quick.wallet.clone(), slow.wallet.clone());
    let written = town.world.client(quick.id).spawn(async move { writer.archive().await });
    town.world.finish(written).unwrap();
    let read = town.world.client(slow.id).spawn(async move { reader.read_archive().await });
    town.world.finish(read).unwrap();
    assert_eq!(units(), 800);

    town.world.lift(filter);
    for task in tasks {
        town.world.finish(task).unwrap();
    }
    town.sync(&slow);
    assert_eq!(slow.balance(), settled(550));
}

#[test]
fn two_online_copies_settle_the_same_notes_and_agree() {
    let mut town = Town::new(5, 7, &[(1, 1000)]);
    let (payer, copies) = (town.create(1), [town.create(2), town.restore(2)]);
    copies.iter().for_each(|copy| town.go_online(copy));
    for _ in 0..5 {
        town.send(&payer, plain(&copies[0], 100)).unwrap();
    }
    copies.iter().for_each(|copy| town.wait_for(copy, 500));
    let tasks = copies.each_ref().map(|copy| town.start(copy, plain(&payer, 300)));
    let results = tasks.map(|task| town.world.finish(task));
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
    town.drain(&copies[0], 200);
    // With no sync, the other copy learns of it from the log.
    let caught_up =
        town.world.run_until(Duration::from_secs(700), |_| copies[1].balance() == settled(0));
    assert!(caught_up);
}

#[test]
fn a_liar_that_hides_a_transactions_outputs_does_not_hide_the_change() {
    let mut town = Town::new(6, 7, &[(1, 100)]);
    let (payer, other, shop) = (town.create(1), town.restore(1), town.create(2));
    let key = town.world.genesis().output(0).unwrap().0.key;
    town.send(&payer, plain(&shop, 30)).unwrap();
    // To the other copy, the first input's spend looks like that of a later input.
    let forged = Rc::new(RefCell::new(Vec::new()));
    let (queue, victim, network) = (Rc::clone(&forged), other.id, town.world.network().id());
    let filter = town.world.filter(move |envelope| {
        let mut message = envelope.message.clone();
        if let Message::Reply { body: Reply::Record(Some(record)), .. } = &mut message
            && let Held::Marked(spend @ Compact::Lead { .. }, _) = &mut record.held
            && envelope.to == victim
        {
            *spend = Compact::Other { key, signed: spend.signed(network) };
            queue.borrow_mut().push((envelope.from, message));
            return Verdict::Drop;
        }
        Verdict::Pass
    });
    let wallet = other.wallet.clone();
    let mut sync = town.world.spawn(victim, async move { wallet.sync().await });
    while !sync.is_finished() {
        town.world.step();
        forged
            .take()
            .into_iter()
            .for_each(|(from, message)| town.world.send(from, victim, message));
    }
    assert_eq!(sync.try_take().unwrap().unwrap().unfinished, 0);
    assert_eq!(other.balance(), settled(70));
    town.world.lift(filter);
    town.drain(&other, 70);
}

#[test]
fn a_spend_that_only_a_silent_witness_holds_is_finished_from_its_intent() {
    let mut town = Town::new(7, 7, &[(1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (id, witness) = (payer.id, town.world.nodes()[0]);
    // The witness gets the only copy of the spend. It shows it first in every slot reply, and nowhere else.
    let filter = town.world.filter(move |envelope| match &envelope.message {
        Message::Request { body: Request::Write { .. }, .. }
            if envelope.from == id && envelope.to != witness =>
        {
            Verdict::Drop
        }
        Message::Reply { body: Reply::Slot { .. } | Reply::Abridged { .. }, .. }
            if envelope.from != witness =>
        {
            Verdict::Delay(ROUND_TRIP / 8)
        }
        Message::Reply { body: Reply::Record(_), .. } | Message::Replication(_)
            if envelope.from == witness =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    town.start(&payer, plain(&shop, 30));
    town.world.run_for(ROUND_TRIP * 8);
    town.crash(&payer);
    let restored = town.restore(1);
    assert_eq!(restored.balance(), settled(70));
    town.world.lift(filter);
    town.drain(&shop, 30);
}

#[test]
fn the_history_has_what_a_reading_of_the_archive_has_just_found() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, payee) = (town.create(1), town.create(2));
    town.sync(&payer);
    let copy = town.restore(1);
    town.send(&payer, named("rent", &payee, 10)).unwrap();
    town.sync(&payer);
    // The reading ends sooner than the wallet next writes to its disk.
    let (delay, jitter) = (Duration::from_micros(100), Duration::ZERO);
    town.world.set_links(Links { delay, jitter, ..Links::default() });
    let wallet = copy.wallet.clone();
    let history = town.world.block_on(copy.id, async move {
        wallet.flush().unwrap();
        wallet.read_archive().await.unwrap();
        wallet.history(0, 100).unwrap()
    });
    assert!(history.iter().any(|it| matches!(it.kind, Kind::Sent { .. })), "the history lacks it");
}

#[test]
fn a_note_is_not_cleared_because_another_copy_has_logged_an_entry_equal_to_a_later_one() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, stale, other) = (town.create(1), town.create(2), town.restore(2));
    town.go_online(&stale);
    town.attach(&stale, "turn", 1);
    town.send(&payer, plain(&stale, 30)).unwrap();
    town.wait_for(&stale, 30);
    // Its receipt and then the value are proposed for the two places that the other copy fills.
    drop_requests(&mut town, &stale, |it| matches!(it, Request::Accept { .. }));
    stale.wallet.attach("same".into(), vec![1]).unwrap();
    town.world.run_for(ROUND_TRIP);
    town.attach(&other, "own", 1);
    town.attach(&other, "same", 1);
    town.read_archive(&stale).unwrap();
    town.world.run_for(Duration::from_secs(5));
    town.crash(&stale);
    assert_eq!(town.restore(2).balance(), settled(30));
}
