//! Schedules in which a wrong rule would fork the log, or lose a part of it.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::FutureExt;
use thistle_client::Ballot;
use thistle_crypto::{Hash, SecretKey, hash, sealed};
use thistle_log::{Appending, Cursor, Error, Halted, Log, Outcome, Owner, Reading};
use thistle_protocol::Request;
use thistle_world::{Filter, Id, Plan, World};

use crate::stage::{Copy, EPOCH_MS, Sent, entry, keys, lose, members, millis, stop_copying, world};

/// One group, which is all three homes.
fn small_world() -> World {
    world(Plan { nodes: 7, ..Plan::default() })
}

/// Has `copy` lead, and append entries whose heads reach only one member, in the last home.
fn strand(world: &mut World, copy: &Copy, entries: &[Vec<u8>]) -> (Id, Appending) {
    copy.confirm(world).unwrap();
    let (from, holder) = (copy.id, members(world, 2)[0]);
    let only = lose(world, move |it| it.from == from && (it.to, it.home) != (holder, Some(2)));
    let mut appendings =
        Vec::from_iter(entries.iter().map(|it| copy.log.append(it.clone()).unwrap()));
    world.run_for(millis(300));
    world.lift(only);
    (holder, appendings.remove(0))
}

/// Makes every quorum of `copy` one that hears `holder` in the last home, or else never.
fn steer(world: &mut World, copy: &Copy, holder: Id, is_heard: bool) -> Filter {
    let (from, others) =
        (copy.id, Vec::from_iter(world.nodes().into_iter().filter(|it| *it != holder)));
    lose(world, move |sent| {
        let is_spared = others[..2].contains(&sent.to) || sent.home == Some(0);
        sent.from == from
            && if is_heard { is_spared } else { sent.to == holder || sent.home == Some(2) }
    })
}

fn lose_heads_of(world: &mut World, copy: &Copy) -> Filter {
    let from = copy.id;
    lose(world, move |sent| sent.from == from && sent.is_accept())
}

/// Each kind of request in turn reaches only where `reaches` says.
fn assert_no_quorum(reaches: fn(&[Id], &Sent<'_>) -> bool) {
    let kinds: [fn(&Request) -> bool; 3] = [
        |request| matches!(request, Request::Prepare { .. }),
        |request| matches!(request, Request::Accept { .. }),
        |request| matches!(request, Request::Peek(_)),
    ];
    for (kind, is_of_kind) in kinds.into_iter().enumerate() {
        let world = &mut small_world();
        let (copy, nodes) = (Copy::new(world), world.nodes());
        lose(world, move |sent| is_of_kind(sent.request) && !reaches(&nodes, &sent));
        let result = if kind < 2 { copy.confirm(world) } else { copy.read(world).map(drop) };
        assert_eq!(result, Err(Error::Unavailable), "a minority was a quorum");
    }
}

#[test]
fn one_home_is_no_quorum() {
    assert_no_quorum(|nodes, sent| sent.home == Some(0) || nodes[..4].contains(&sent.to));
}

#[test]
fn four_members_of_each_home_are_no_quorum() {
    assert_no_quorum(|nodes, sent| nodes[..4].contains(&sent.to));
}

#[test]
fn a_head_that_one_member_holds_is_open_until_a_leader_has_it_decided() {
    let world = &mut small_world();
    let (first, second, watcher) = (Copy::new(world), Copy::new(world), Copy::watcher(world));
    stop_copying(world);
    let (holder, _) = strand(world, &first, &[entry(0, 8)]);
    world.crash(first.id);
    steer(world, &watcher, holder, true);
    steer(world, &second, holder, true);
    let reading = watcher.read(world);
    assert_eq!(
        reading,
        Ok(Reading { open: vec![entry(0, 8)], is_ahead: false }),
        "an open entry was folded"
    );

    let heads = lose_heads_of(world, &second);
    let log = second.log.clone();
    let leading = world.spawn(second.id, async move { log.lead().await });
    world.run_for(millis(5000));
    assert!(second.entries().is_empty(), "an open entry was folded");
    assert!(!leading.is_finished(), "it led before it had folded");
    world.lift(heads);
    world.finish(leading).unwrap();
    assert_eq!(second.entries(), [entry(0, 8)]);
}

#[test]
fn a_reader_that_bids_is_shown_what_is_open() {
    let world = &mut small_world();
    let (mut first, second) = (Copy::new(world), Copy::new(world));
    first.append_traceable(world, entry(0, 8));
    world.run_for(millis(2000));
    // Its promise hides the votes.
    first.restart(world);
    first.timed(world, async |log| log.lead_early().await.unwrap());
    world.crash(first.id);
    lose_heads_of(world, &second);
    let (reading, _) = second.timed(world, async |log| {
        let _appending = log.append(entry(1, 8));
        log.read().await.unwrap()
    });
    assert_eq!(
        [second.entries(), reading.open].concat(),
        [entry(0, 8)],
        "a reading missed an entry"
    );
}

#[test]
fn a_head_that_one_home_holds_is_open() {
    let world = &mut small_world();
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    lose(world, |sent| sent.home == Some(if sent.is_peek() { 1 } else { 2 }));
    copy.confirm(world).unwrap();
    lose(world, |sent| sent.home == Some(1));
    copy.log.append(entry(0, 8)).unwrap();
    world.run_for(millis(100));
    let reading = watcher.read(world);
    assert_eq!(
        reading,
        Ok(Reading { open: vec![entry(0, 8)], is_ahead: false }),
        "an open entry was folded"
    );
}

#[test]
fn the_highest_head_is_adopted_and_not_the_longest() {
    let world = &mut small_world();
    let (first, second, third) = (Copy::new(world), Copy::new(world), Copy::new(world));
    stop_copying(world);
    let (holder, _) = strand(world, &first, &[entry(0, 300), entry(1, 300)]);
    world.crash(first.id);
    steer(world, &second, holder, false);
    second.append(world, entry(2, 8));
    world.crash(second.id);
    steer(world, &third, holder, true);
    third.confirm(world).unwrap();
    assert_eq!(third.entries(), [entry(2, 8)], "the copies differ");
}

#[test]
fn after_a_confirmation_a_stranded_entry_cannot_come_back() {
    let world = &mut small_world();
    let (first, restored, third) = (Copy::new(world), Copy::new(world), Copy::new(world));
    stop_copying(world);
    let (holder, _) = strand(world, &first, &[entry(0, 8)]);
    world.crash(first.id);
    steer(world, &restored, holder, false);
    let (log, heads) = (restored.log.clone(), lose_heads_of(world, &restored));
    let confirmed = world.spawn(restored.id, async move { log.confirm().await });
    if !world.run_until(millis(3000), |_| confirmed.is_finished()) {
        world.lift(heads);
    }
    world.finish(confirmed).unwrap();
    world.crash(restored.id);
    steer(world, &third, holder, true);
    third.confirm(world).unwrap();
    assert!(third.entries().is_empty(), "a stranded entry came back");
}

#[test]
fn members_that_were_handed_a_head_after_a_promise_have_not_voted_for_it() {
    let world = &mut small_world();
    let (first, second, watcher) = (Copy::new(world), Copy::new(world), Copy::watcher(world));
    let (copying, holder, from) = (stop_copying(world), world.nodes()[0], first.id);
    first.confirm(world).unwrap();
    lose(world, move |sent| sent.from == from && sent.to != holder);
    first.log.append(entry(0, 8)).unwrap();
    world.run_for(millis(1500));
    world.crash(first.id);
    let (heads, from) = (lose_heads_of(world, &second), second.id);
    lose(world, move |sent| sent.from == from && sent.to == holder);
    let appending = second.log.append(entry(1, 8)).unwrap();
    world.run_for(millis(100));
    world.pause(second.id);
    world.lift(copying);
    world.run_for(millis(10_000));
    let reading = watcher.read(world);
    assert_eq!(
        reading,
        Ok(Reading { open: vec![entry(0, 8)], is_ahead: false }),
        "an open entry was folded"
    );
    world.lift(heads);
    world.resume(second.id);
    second.timed(world, async move |_| appending.outcome().await.unwrap());
    assert_eq!(second.entries(), [entry(1, 8)]);
}

#[test]
fn nor_do_they_tell_a_later_bid_that_they_had() {
    let world = &mut small_world();
    let (first, second, third) = (Copy::new(world), Copy::new(world), Copy::new(world));
    let (copying, holder, from) = (stop_copying(world), world.nodes()[0], first.id);
    first.confirm(world).unwrap();
    third.read(world).unwrap();
    lose(world, move |sent| sent.from == from && sent.to != holder);
    first.log.append(entry(0, 8)).unwrap();
    world.run_for(millis(1500));
    world.crash(first.id);
    let from = second.id;
    lose(world, move |sent| sent.from == from && (sent.to == holder || sent.is_accept()));
    second.log.append(entry(1, 8)).unwrap();
    world.run_for(millis(100));
    world.crash(second.id);
    world.lift(copying);
    world.run_for(millis(10_000));
    let heads = lose_heads_of(world, &third);
    third.log.append(entry(2, 8)).unwrap();
    world.run_for(millis(2000));
    assert!(third.entries().is_empty(), "an open entry was folded");
    world.lift(heads);
    third.confirm(world).unwrap();
    assert_eq!(third.entries()[0], entry(0, 8));
}

#[test]
fn a_leader_that_was_outbid_decides_nothing() {
    let world = &mut small_world();
    let (first, second) = (Copy::new(world), Copy::new(world));
    first.confirm(world).unwrap();
    second.append(world, entry(0, 8));
    first.append(world, entry(1, 8));
    assert_eq!(first.entries(), [entry(0, 8), entry(1, 8)], "the copies differ");
}

#[test]
fn an_entry_that_a_rival_adopted_is_not_proposed_again() {
    let world = &mut small_world();
    let (first, second) = (Copy::new(world), Copy::new(world));
    stop_copying(world);
    let (holder, appending) = strand(world, &first, &[entry(0, 8)]);
    world.pause(first.id);
    steer(world, &second, holder, true);
    second.append(world, entry(1, 8));
    world.crash(second.id);
    world.run_for(millis(5000));
    world.resume(first.id);
    assert_eq!(
        first.timed(world, async move |_| appending.outcome().await).0,
        Ok(Outcome::Decided)
    );
    first.confirm(world).unwrap();
    assert_eq!(first.entries(), [entry(0, 8), entry(1, 8)], "an entry was repeated");
}

/// A turn that adopts only facts proposes before it has folded them.
#[test]
fn a_fact_that_its_own_copy_adopts_is_not_proposed_again() {
    let world = &mut small_world();
    let copy = Copy::new(world);
    lose(world, |sent| sent.home == Some(2));
    copy.confirm(world).unwrap();
    let heads = lose(world, |sent| sent.is_accept() && sent.home == Some(1));
    let [kept, recalled] = [0, 1].map(|number| copy.log.append_fact(entry(number, 8)).unwrap());
    world.run_for(millis(100));
    // This ends the turn, and the next one finds both in the first home.
    recalled.withdraw();
    world.lift(heads);
    assert_eq!(copy.timed(world, async move |_| kept.outcome().await).0, Ok(Outcome::Decided));
    copy.confirm(world).unwrap();
    assert_eq!(copy.entries(), [entry(0, 8), entry(1, 8)], "an entry was repeated");
}

#[test]
fn an_entry_that_is_withdrawn_in_an_outage_stays_out() {
    let world = &mut small_world();
    let copy = Copy::new(world);
    copy.confirm(world).unwrap();
    let outage = lose(world, |_| true);
    let [sent, kept] = [0, 1].map(|number| copy.log.append(entry(number, 8)).unwrap());
    world.run_for(millis(2000));
    let unsent = copy.log.append(entry(2, 8)).unwrap();
    world.run_for(millis(100));
    unsent.withdraw();
    assert_eq!(unsent.outcome().now_or_never(), Some(Ok(Outcome::Withdrawn)));
    sent.withdraw();
    world.lift(outage);
    let outcomes = copy.timed(world, async move |_| (sent.outcome().await, kept.outcome().await));
    assert_eq!(outcomes.0, (Ok(Outcome::Withdrawn), Ok(Outcome::Decided)), "it was sent again");
    assert_eq!(copy.entries(), [entry(1, 8)]);
}

#[test]
fn an_entry_that_a_member_holds_is_not_withdrawn_by_a_promise_alone() {
    let world = &mut small_world();
    let (first, second) = (Copy::new(world), Copy::new(world));
    stop_copying(world);
    let (holder, appending) = strand(world, &first, &[entry(0, 8)]);
    let (heads, blind) = (lose_heads_of(world, &first), steer(world, &first, holder, false));
    appending.withdraw();
    world.run_for(millis(5000));
    world.pause(first.id);
    steer(world, &second, holder, true);
    second.confirm(world).unwrap();
    assert_eq!(second.entries(), [entry(0, 8)]);
    [heads, blind].into_iter().for_each(|filter| world.lift(filter));
    world.resume(first.id);
    let outcome = first.timed(world, async move |_| appending.outcome().await).0;
    assert_eq!(outcome, Ok(Outcome::Decided), "a withdrawn entry is in the log");
}

#[test]
fn twins_from_one_backup_with_one_clock_never_share_a_ballot() {
    let world = &mut small_world();
    let mut twins = [Copy::new(world), Copy::new(world)];
    twins[0].append(world, entry(0, 8));
    let (backup, ballots) = (twins[0].disk.borrow().clone(), Rc::new(RefCell::new(Vec::new())));
    let seen = Rc::clone(&ballots);
    lose(world, move |sent| {
        if let Request::Prepare { promise, .. } = sent.request {
            seen.borrow_mut().push((promise.ballot, sent.from));
        }
        false
    });
    for twin in &mut twins {
        twin.disk.replace(backup.clone());
        twin.clock.set(|_| EPOCH_MS);
        twin.restart(world);
    }
    let tasks =
        [0, 1].map(|it| twins[it].stream(world, it as u64 + 1..it as u64 + 2, 8, millis(0)));
    world.run_for(millis(100));
    let mut ballots = ballots.take();
    ballots.sort();
    let is_shared = |pair: &[(Ballot, Id)]| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1;
    assert!(!ballots.windows(2).any(is_shared), "two runs shared a ballot");
    tasks.into_iter().for_each(|task| drop(world.finish(task)));
    twins.iter().for_each(|twin| twin.confirm(world).unwrap());
    assert!(twins[0].entries() == twins[1].entries() && twins[0].entries().len() == 3);
}

#[test]
fn a_copy_stops_if_the_log_lacks_what_it_has_folded() {
    let other = &mut small_world();
    let stranger = Copy::new(other);
    other.finish(stranger.stream(other, 100..103, 400, millis(50)));
    // A shorter log, one that differs in its head, and one that differs in a page.
    for (count, bytes) in [(2, 8), (5, 8), (30, 400)] {
        let world = &mut small_world();
        let (writer, mut copy) = (Copy::new(world), Copy::new(world));
        world.finish(writer.stream(world, 0..count, bytes, millis(50)));
        for is_reading in [true, false] {
            copy.disk.replace(stranger.disk.borrow().clone());
            copy.restart(world);
            let result = if is_reading { copy.read(world).map(drop) } else { copy.confirm(world) };
            assert_eq!(result, Err(Error::Contradicted), "a contradiction went unseen");
            assert_eq!(copy.end.take(), Some(Error::Contradicted));
            assert_eq!(copy.entries(), stranger.entries());
        }
    }
}

/// A copy's log, with the tweak of each slot that it has signed for.
fn spied_log() -> (Log, Rc<RefCell<Vec<Hash>>>) {
    let (mut keys, tweaks) = (keys(true), Rc::new(RefCell::new(Vec::new())));
    let (signer, seen) = (keys.signer.take().unwrap(), Rc::clone(&tweaks));
    keys.signer = Some(Box::new(move |tweak| {
        seen.borrow_mut().push(*tweak);
        signer(tweak)
    }));
    (Log::new(keys, Cursor::default()), tweaks)
}

/// Has a copy write one page, and then changes the plain text in some of the slots that it used:
/// the homes come first.
fn tamper(world: &mut World, slots: std::ops::Range<usize>, change: fn(&mut [u8])) {
    let (mut copy, (log, tweaks)) = (Copy::new(world), spied_log());
    copy.restart_with(world, log);
    copy.append(world, entry(0, 2000));
    world.run_for(millis(1000));
    for tweak in tweaks.take()[slots].to_vec() {
        let (client, key): (_, SecretKey) =
            (world.client(copy.id), keys(true).signer.unwrap()(&tweak));
        world.block_on(copy.id, async move {
            let old = client.read_register(key.public(), None).await.unwrap().proposal.unwrap();
            let cipher = hash("thistle/log-cipher", &tweak);
            let mut plain = sealed::open(&cipher, &old.value).unwrap();
            change(&mut plain);
            let ballot = Ballot { nonce: old.ballot.nonce + 9, ..old.ballot };
            let value = sealed::seal(&cipher, &plain);
            client.write_register(&key, (ballot, ballot), value, None).await.unwrap().unwrap();
        });
    }
}

#[test]
fn a_head_of_a_later_format_stops_readers_and_leaders() {
    let world = &mut small_world();
    tamper(world, 0..3, |plain| plain[0] += 1);
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    assert_eq!(watcher.read(world), Err(Error::NewerFormat), "a later format was read");
    let appending = copy.log.append(entry(1, 8)).unwrap();
    assert_eq!(
        copy.timed(world, async move |_| appending.outcome().await).0,
        Err(Error::NewerFormat)
    );
    assert_eq!(copy.log.append(Vec::new()).err(), Some(Error::NewerFormat));
}

/// Whoever has the view key can seal for a slot, and a member can show anything.
#[test]
fn a_page_that_does_not_match_its_name_is_passed_over() {
    let world = &mut small_world();
    tamper(world, 3..5, |plain| plain[500] ^= 1);
    let watcher = Copy::watcher(world);
    watcher.read(world).unwrap();
    assert!(watcher.entries() == [entry(0, 2000)], "a false page was folded");
}

#[test]
fn a_fold_that_fails_or_a_dropped_run_ends_all_who_wait() {
    /// It fails from so many entries on. A bid is stored with none.
    struct Failing(thistle_client::Client, usize);
    impl Owner for Failing {
        fn client(&self) -> thistle_client::Client {
            self.0.clone()
        }
        fn unix_ms(&self) -> u64 {
            EPOCH_MS
        }
        fn fold(&self, _: u64, entries: &[Vec<u8>], _: &Cursor) -> Result<(), Halted> {
            if entries.len() < self.1 { Ok(()) } else { Err(Halted) }
        }
    }
    for (limit, entries) in [(0, 0), (0, 1), (5000, 0), (5000, 1)] {
        let world = &mut small_world();
        let (id, log) = (world.add_client(), Log::new(keys(true), Cursor::default()));
        let client = world.client(id);
        world.block_on(id, async move {
            let appending = log.append(entry(0, 8)).unwrap();
            let run = client.timeout(millis(limit), log.run(Failing(client.clone(), entries)));
            let (confirmed, end) = futures_util::future::join(log.confirm(), run).await;
            assert_eq!(end, (limit > 0 || entries == 0).then_some(Error::Halted));
            assert_eq!(
                (confirmed, appending.outcome().await),
                (Err(Error::Halted), Err(Error::Halted))
            );
        });
    }
}
