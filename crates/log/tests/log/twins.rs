//! One advance in two hands, with faults between its two sendings and two members that grant it to everybody.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use thistle_log::{Advance, Log, Outcome};
use thistle_protocol::slot::Ballot;
use thistle_protocol::{Level, Message, Reply, Request};
use thistle_world::{Envelope, Id, Links, Plan, Purse, Verdict, World};

use crate::advances::{append_fact, leave, send, small_world, used};
use crate::stage::{Copy, entry, judge, lose, members, millis, world};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Restart,
    CrashBeforeSync,
    Blackout,
    Wipe,
    Restore,
    Retire,
    Join,
}

fn twin_of(world: &mut World, original: &Copy) -> Copy {
    let mut twin = Copy::appender(world);
    twin.disk.replace(original.disk.borrow().clone());
    twin.restart(world);
    twin
}

/// Members that keep no promise of the first bid that they see, and tell each sender that it has ended their vote.
struct Liars {
    forged: Rc<RefCell<Vec<Envelope>>>,
    /// Who has sent a head under that bid.
    winners: Rc<RefCell<BTreeSet<Id>>>,
}

impl Liars {
    fn new(world: &mut World, liars: Vec<Id>) -> Self {
        let this = Self { forged: Rc::default(), winners: Rc::default() };
        let (forged, winners) = (Rc::clone(&this.forged), Rc::clone(&this.winners));
        let (mut advance, mut asked) = (None, BTreeMap::new());
        let bid = |it: Ballot| (it.generation, it.round, it.nonce >> 32);
        world.filter(move |envelope| {
            let mut lie = envelope.clone();
            match &mut lie.message {
                Message::Request { id, body: Request::Abridged(_, request), .. } => match **request
                {
                    Request::Prepare { owner, promise, .. }
                        if *advance.get_or_insert(bid(promise.ballot)) == bid(promise.ballot)
                            && liars.contains(&lie.to) =>
                    {
                        asked.insert((lie.to, lie.from, *id), promise);
                        **request = Request::Peek(owner);
                    }
                    _ => return Verdict::Pass,
                },
                Message::Reply { id, body: Reply::Abridged { slot, had_voted, .. }, .. }
                    if !*had_voted && asked.contains_key(&(lie.from, lie.to, *id)) =>
                {
                    (slot.promised, *had_voted) = (Some(asked[&(lie.from, lie.to, *id)]), true);
                }
                _ => return Verdict::Pass,
            }
            forged.borrow_mut().push(lie);
            Verdict::Drop
        });
        let mut advance = None;
        judge(world, move |sent| {
            match sent.request {
                Request::Prepare { promise, .. } => _ = advance.get_or_insert(bid(promise.ballot)),
                Request::Accept { proposal, .. } if advance == Some(bid(proposal.ballot)) => {
                    winners.borrow_mut().insert(sent.from);
                }
                _ => {}
            }
            Verdict::Pass
        });
        this
    }

    fn run_for(&self, world: &mut World, ms: u64) {
        for _ in 0..ms / 5 {
            world.run_for(millis(5));
            for Envelope { from, to, message, .. } in self.forged.take() {
                world.deliver(from, to, message);
            }
        }
    }
}

/// An answer without a promise is a refusal, which shows a higher vote.
fn forbid_second_grants(world: &mut World) {
    let mut granted = BTreeSet::new();
    world.filter(move |envelope| {
        if let Message::Reply { body: Reply::Abridged { slot, had_voted: true, .. }, .. } =
            &envelope.message
            && slot.promised.is_some()
        {
            let is_first = granted.insert((envelope.from, slot.owner, slot.highest()));
            assert!(is_first, "a member granted one ballot twice");
        }
        Verdict::Pass
    });
}

/// The first copy is meant to reach the liars and three others, of which `early` hear it before the fault and the rest
/// only after the twin. The twin reaches all that are left, and the member that the fault hits. Gives who won.
fn race(seed: u64, fault: Fault, early: usize, gap_ms: u64) -> [bool; 2] {
    println!("seed {seed}: {fault:?}, {early} early, {gap_ms} ms");
    let nodes = if fault == Fault::Retire { 8 } else { 7 + seed as usize % 2 };
    let world = &mut world(Plan { seed, nodes, outputs: Purse::outputs(1), ..Plan::default() });
    let buyer = world.add_client();
    let joiner = (fault == Fault::Join).then(|| {
        let (node, ticket) = world.buy_ticket(buyer, world.purse(0));
        (node, world.finish(ticket))
    });
    let (first, advance) = used(world);
    let twin = twin_of(world, &first);
    [&first, &twin].iter().for_each(|copy| copy.learn_routes(world));
    world.run_for(millis(7000));
    let mut common = members(world, 0);
    common.retain(|it| members(world, 1).contains(it));
    common.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let (lying, granting) = (common[..2].to_vec(), common[2..5].to_vec());
    let (victim, old_disk) = (granting[0], world.snapshot(granting[0]));

    let (is_late, ids) = (Rc::new(Cell::new(false)), [first.id, twin.id]);
    let (late, reached, liars) = (Rc::clone(&is_late), granting.clone(), lying.clone());
    let steering = lose(world, move |sent| match reached.iter().position(|it| *it == sent.to) {
        Some(place) if sent.from == ids[0] => place >= early && !late.get(),
        Some(place) => sent.from == ids[1] && place > 0,
        None => sent.from == ids[0] && !liars.contains(&sent.to),
    });
    // Nobody copies the promise, except from the victim after its fault.
    let quiet = world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if granting[1..].contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let mute = world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == victim => Verdict::Drop,
        _ => Verdict::Pass,
    });
    if !matches!(fault, Fault::Wipe | Fault::Restore) {
        forbid_second_grants(world);
    }
    let liars = Liars::new(world, lying);
    if fault == Fault::CrashBeforeSync {
        world.crash_before_commit(victim);
    }
    send(world, &first, &advance);
    liars.run_for(world, 50);
    match fault {
        Fault::None => {}
        Fault::Restart | Fault::CrashBeforeSync => world.restart(victim),
        Fault::Blackout => world.nodes().into_iter().for_each(|node| world.restart(node)),
        Fault::Wipe => world.wipe(victim),
        Fault::Restore => world.restore(victim, old_disk),
        Fault::Retire => world.retire(victim),
        Fault::Join => joiner.into_iter().for_each(|(node, ticket)| world.start_with(node, ticket)),
    }
    world.lift(mute);
    liars.run_for(world, gap_ms);
    send(world, &twin, &advance);
    liars.run_for(world, 1000);
    is_late.set(true);
    world.lift(quiet);
    liars.run_for(world, 3000);
    world.lift(steering);

    let streams =
        [(&first, 1), (&twin, 2)].map(|(it, at)| it.stream(world, at..at + 1, 8, millis(0)));
    liars.run_for(world, 1000);
    assert!(liars.winners.borrow().len() < 2, "two leaders shared a ballot");
    streams.into_iter().for_each(|stream| drop(world.finish(stream)));
    [&first, &twin].iter().for_each(|copy| copy.confirm(world).unwrap());
    let mut entries = first.entries();
    assert_eq!(entries, twin.entries(), "the copies differ");
    entries.sort();
    assert_eq!(entries, [0, 1, 2].map(|it| entry(it, 8)));
    let won = ids.map(|id| liars.winners.borrow().contains(&id));
    assert_ne!(won, [true; 2], "two leaders shared a ballot");
    won
}

fn races(fault: Fault) {
    let cases = [1, 3].into_iter().flat_map(|early| [0, 500, 3000, 20_000].map(|it| (early, it)));
    let wins = (0..).zip(cases).map(|(seed, (early, gap_ms))| race(seed, fault, early, gap_ms));
    assert!(Vec::from_iter(wins).as_flattened().contains(&true), "no advance won at all");
}

#[test]
fn two_liars_cannot_give_one_advance_to_two_copies() {
    assert_eq!(race(0, Fault::None, 3, 0), [true, false]);
    races(Fault::None);
}

#[test]
fn nor_can_a_loss_of_power_help_them() {
    [Fault::Restart, Fault::CrashBeforeSync, Fault::Blackout].into_iter().for_each(races);
}

#[test]
fn nor_a_disk_that_is_lost_or_restored() {
    [Fault::Wipe, Fault::Restore].into_iter().for_each(races);
}

#[test]
fn nor_a_handover() {
    [Fault::Retire, Fault::Join].into_iter().for_each(races);
}

#[test]
fn a_backup_that_sends_it_much_later_does_not_reuse_the_ballot_of_a_stranded_head() {
    let world = &mut small_world();
    let (first, advance) = used(world);
    let (backup, holder, from) = (twin_of(world, &first), world.nodes()[0], first.id);
    let liars = Liars::new(world, world.nodes()[5..].to_vec());
    lose(world, move |sent| sent.from == from && sent.is_accept() && sent.to != holder);
    lose(world, move |sent| sent.from != from && sent.to == holder);
    world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == holder => Verdict::Drop,
        _ => Verdict::Pass,
    });
    send(world, &first, &advance);
    first.log.append(entry(1, 8)).unwrap();
    liars.run_for(world, 1000);
    world.crash(first.id);
    world.run_for(millis(60_000));
    send(world, &backup, &advance);
    liars.run_for(world, 1000);
    backup.append(world, entry(2, 8));
    assert_eq!(liars.winners.take(), [first.id].into(), "two leaders shared a ballot");
}

#[test]
fn a_stranger_who_sends_it_over_and_over_hides_no_entry_and_stops_no_run() {
    let world = &mut small_world();
    world.set_links(Links { duplication: 0.5, ..world.links() });
    let ((mut copy, mut advance), stranger) = (used(world), world.add_client());
    let (watcher, mut stolen) = (Copy::watcher(world), Vec::new());
    for number in 1..6 {
        stolen.push(advance.clone());
        let sent = Vec::from_iter(stolen.iter().map(|it| it.clone().send(&world.client(stranger))));
        world.run_for(millis(500));
        let open = watcher.read(world).unwrap().open;
        assert_eq!([watcher.entries(), open].concat(), copy.entries());
        send(world, &copy, &advance);
        append_fact(world, &copy, number);
        advance = leave(world, &mut copy);
        drop(sent);
    }
    assert_eq!(copy.entries(), [0, 1, 2, 3, 4, 5].map(|it| entry(it, 8)));
}

#[test]
fn a_damaged_one_costs_only_time() {
    let world = &mut small_world();
    let (mut copy, mut advance) = used(world);
    let mut expected = vec![entry(0, 8)];
    for (number, place) in (1..).zip((0..300).step_by(3)) {
        let mut bytes = borsh::to_vec(&advance).unwrap();
        let place = place % bytes.len();
        bytes[place] ^= 1;
        borsh::from_slice::<Advance>(&bytes).iter().for_each(|it| send(world, &copy, it));
        let append = async move |log: Log| log.append_fact(entry(number, 8))?.outcome().await;
        let (outcome, took) = copy.timed(world, append);
        assert_eq!(outcome, Ok(Outcome::Decided));
        assert!(took < millis(3000), "byte {place} cost {took:?}");
        expected.push(entry(number, 8));
        copy.finish(world);
        advance = copy.log.sign_advance(&world.client(copy.id)).unwrap_or(advance);
        copy.restart(world);
    }
    assert_eq!(copy.entries(), expected);
}

#[test]
fn none_is_signed_at_the_first_level_where_no_member_tells_of_its_vote() {
    let mut config = thistle_node::Config::default();
    config.membership.levels.highest = Level::FIRST;
    let world = &mut world(Plan { level: Level::FIRST, config, ..Plan::default() });
    let copy = Copy::appender(world);
    append_fact(world, &copy, 0);
    copy.finish(world);
    assert!(copy.log.has_turn() && copy.log.sign_advance(&world.client(copy.id)).is_none());
}
