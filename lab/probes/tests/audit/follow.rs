//! The audit that follows.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use thistle_audit::{Audit, AuditVerdict, Cause, Error, Fault, Round, Walker};
use thistle_client::Task;
use thistle_liar::{Plot, Tactic};
use thistle_money::{Amount, Source};
use thistle_protocol::{Level, Message, Reply};
use thistle_store::MemoryStore;
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::{audit, vouch, write};

const MINUTE: Duration = Duration::from_secs(60);

struct Following {
    id: Id,
    rounds: Rc<RefCell<Vec<Round>>>,
    is_ending: Rc<Cell<bool>>,
    task: Task<Result<Audit, Error>>,
}

impl Following {
    /// Returns after the first round.
    fn start(world: &mut World) -> Self {
        let (id, cache) = (world.add_client(), Box::new(MemoryStore::new()));
        let walker = Walker::new(world.client(id), cache, world.genesis().clone()).unwrap();
        let (rounds, is_ending) =
            (Rc::<RefCell<Vec<Round>>>::default(), Rc::<Cell<bool>>::default());
        let (seen, ends) = (Rc::clone(&rounds), Rc::clone(&is_ending));
        let task = world.spawn(id, async move {
            walker.follow(|round| seen.borrow_mut().push(round.clone()), || ends.get()).await
        });
        let following = Following { id, rounds, is_ending, task };
        following.until(world, |_| true);
        following
    }

    /// The first later round that `fits`, which must end within a minute.
    #[track_caller]
    fn until(&self, world: &mut World, fits: impl Fn(&Round) -> bool) -> Round {
        let earlier = self.rounds.borrow().len();
        let found = || self.rounds.borrow()[earlier..].iter().find(|it| fits(it)).cloned();
        let is_found = world.run_until(MINUTE, |_| found().is_some());
        assert!(is_found, "it is still at {:?}", self.rounds.borrow().last());
        found().unwrap()
    }

    fn zones_listed_later(&self) -> usize {
        self.rounds.borrow()[1..].iter().map(|round| round.zones_listed).sum()
    }

    /// Its report must be that of a fresh audit.
    #[track_caller]
    fn finish(self, world: &mut World) -> Audit {
        self.is_ending.set(true);
        let found = world.finish(self.task).unwrap();
        assert_eq!(found, Audit { this_run: found.this_run, ..audit(world) });
        found
    }
}

fn distant(plan: Plan) -> World {
    let links = Links { delay: Duration::from_millis(40), ..Links::default() };
    let mut world = World::found(Plan { outputs: Purse::outputs(40), links, ..plan });
    world.settle();
    world
}

/// Pays each of `purses` on, all at once, and merges the first two.
fn pay_on(world: &mut World, purses: &mut Vec<Purse>) -> u64 {
    let name = |place: usize| 1000 + 100 * world.now().as_millis() as u64 + place as u64;
    let (mut spends, merged) = Purse::merge(&Vec::from_iter(purses.drain(..2)), name(99));
    let (others, paid): (Vec<_>, _) =
        purses.iter().enumerate().map(|(place, purse)| purse.pay(name(place))).unzip();
    *purses = paid;
    purses.push(merged);
    spends.extend(others);
    let (count, id) = (spends.len() as u64, world.add_client());
    let start = |spend| {
        let client = world.client(id);
        world.spawn(id, async move { client.write_and_settle(&spend).await.map(drop) })
    };
    Vec::from_iter(spends.into_iter().map(start))
        .into_iter()
        .for_each(|it| world.finish(it).unwrap());
    count
}

fn purses(world: &World) -> Vec<Purse> {
    (0..40).map(|index| world.purse(index)).collect()
}

#[test]
fn each_record_is_told_of_once_by_each_holder_however_long_the_history() {
    let mut world = distant(Plan { nodes: 30, ..Plan::default() });
    let mut purses = purses(&world);
    let old: u64 = (0..10).map(|_| pay_on(&mut world, &mut purses)).sum();
    world.run_for(MINUTE);
    let following = Following::start(&mut world);
    let (listed, id) = (Rc::new(Cell::new(0)), following.id);
    let counted = Rc::clone(&listed);
    world.filter(move |envelope| {
        let count = match &envelope.message {
            Message::Reply { body: Reply::News(news), .. } => news.records.iter().flatten().count(),
            Message::Reply { body: Reply::Scanned { records, .. }, .. } => records.len(),
            _ => 0,
        };
        counted.update(|listed| listed + if envelope.to == id { count as u64 } else { 0 });
        Verdict::Pass
    });
    let new = pay_on(&mut world, &mut purses);
    world.run_for(MINUTE);
    let round = following.until(&mut world, |_| true);
    assert_eq!((round.verdict, round.this_run.spends_read), (AuditVerdict::Sound, old + new));
    // A spend and its settle, at 7 members and 2 standbys.
    assert!((new * 2 * 7..=new * 2 * 9).contains(&listed.get()), "{} for {new}", listed.get());
    assert_eq!(following.zones_listed_later(), 0);
    assert!(following.finish(&mut world).is_sound());
}

#[test]
fn two_liars_hide_nothing_from_it_and_raise_no_alarm() {
    for tactic in Tactic::ALL {
        let mut world = distant(Plan::default());
        let (following, mut purses) = (Following::start(&mut world), purses(&world));
        let liars = world.nodes()[..2].to_vec();
        let plot = Plot::new(1, liars.iter().map(|it| world.secret(*it).clone()).collect());
        liars.iter().for_each(|liar| world.corrupt(*liar, plot.clone().only(tactic)));
        let spends: u64 = (0..3).map(|_| pay_on(&mut world, &mut purses)).sum();
        following.until(&mut world, |round| round.this_run.spends_read == spends);
        let rounds = following.rounds.borrow().clone();
        assert!(
            rounds.iter().all(|it| it.verdict == AuditVerdict::Sound),
            "{tactic:?}: {rounds:?}"
        );
        assert_eq!(following.finish(&mut world).spends, spends, "{tactic:?}");
    }
}

fn invent(world: &World) -> Purse {
    let mut invented = world.purse(0);
    invented.secret = Purse::secret(50);
    invented.input = Purse::output(50, Amount(777)).as_input(Source::Genesis, 0);
    invented
}

#[test]
fn money_that_three_liars_invent_is_named_within_a_minute_and_for_good() {
    let mut world = World::found(Plan { nodes: 30, outputs: Purse::outputs(2), ..Plan::default() });
    world.settle();
    let (following, invented) = (Following::start(&mut world), invent(&world));
    vouch(&mut world, &invented.pay(51).0);
    let round = following.until(&mut world, |round| round.verdict != AuditVerdict::Sound);
    assert_eq!(round.faults, [Fault { key: invented.key(), cause: Cause::NotInGenesis }]);
    world.run_for(MINUTE);
    assert_eq!(following.until(&mut world, |_| true).verdict, AuditVerdict::Faulty);
    let found = following.finish(&mut world);
    assert_eq!(found.unspent.0 - found.genesis_supply.0, 777);
}

#[test]
fn money_that_a_captured_group_hides_is_named_within_a_minute_of_leaving_it() {
    let mut world = distant(Plan { nodes: 40, ..Plan::default() });
    let (following, invented) = (Following::start(&mut world), invent(&world));
    let liars = world.group(invented.key().address())[..5].to_vec();
    let plot = Plot::new(1, liars.iter().map(|it| world.secret(*it).clone()).collect());
    liars.iter().for_each(|liar| world.corrupt(*liar, plot.clone().only(Tactic::ForgeSaved)));
    let is_honest =
        |coin: &Purse| world.group(coin.key().address()).iter().all(|it| !liars.contains(it));
    let (forged, coin) = (51..).map(|name| invented.pay(name)).find(|it| is_honest(&it.1)).unwrap();
    // They tell their neighbours nothing, or those would list it.
    world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if liars.contains(&envelope.from) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    write(&mut world, forged);
    world.run_for(MINUTE);
    assert_eq!(following.until(&mut world, |_| true).this_run.spends_read, 0, "it was not hidden");

    write(&mut world, coin.pay(1000).0);
    let (start, round) = (world.now(), following.until(&mut world, |it| !it.faults.is_empty()));
    println!("named after {:?}: {round}", world.now() - start);
    assert_eq!(round.verdict, AuditVerdict::Faulty);
    assert!(round.to_string().contains(&invented.key().to_string()), "{round}");
}

#[test]
fn it_is_incomplete_beside_a_stalled_cell_and_catches_up_when_that_reopens() {
    let mut world = distant(Plan { nodes: 30, ..Plan::default() });
    let (following, mut purses) = (Following::start(&mut world), purses(&world));
    let (lost, id) = (world.group(purses[5].key().address())[..3].to_vec(), following.id);
    world.partition(&lost, &[id]);
    let spends: u64 = (0..3).map(|_| pay_on(&mut world, &mut purses)).sum();
    following.until(&mut world, |_| true);
    for _ in 0..3 {
        assert_eq!(following.until(&mut world, |_| true).verdict, AuditVerdict::Incomplete);
    }
    world.heal();
    let round = following.until(&mut world, |round| round.verdict == AuditVerdict::Sound);
    assert_eq!(round.this_run.spends_read, spends);
    assert!(following.finish(&mut world).is_sound());
}

#[test]
fn it_catches_up_too_if_the_stall_was_listed_and_its_members_evicted() {
    for seed in 0..4 {
        let mut world = distant(Plan { nodes: 20, seed, ..Plan::default() });
        let (mut followers, mut purses) = (vec![Following::start(&mut world)], purses(&world));
        pay_on(&mut world, &mut purses);
        let lost = world.group(purses[5].key().address())[..3].to_vec();
        lost.iter().for_each(|id| world.crash(*id));
        for _ in 0..3 {
            world.run_for(MINUTE / 2);
            followers.push(Following::start(&mut world));
        }
        lost.iter().for_each(|id| world.restart(*id));
        world.settle();
        for following in followers {
            following.until(&mut world, |round| round.verdict == AuditVerdict::Sound);
            following.finish(&mut world);
        }
    }
}

#[test]
fn it_reads_all_that_it_missed_although_its_links_return_two_members_at_a_time() {
    let mut world = distant(Plan::default());
    let (following, mut purses) = (Following::start(&mut world), purses(&world));
    let (id, pairs) = (following.id, Vec::from_iter(world.nodes().chunks(2).map(<[Id]>::to_vec)));
    let cut = |pair: Vec<Id>| {
        world.filter(move |it| {
            if it.from == id && pair.contains(&it.to) { Verdict::Drop } else { Verdict::Pass }
        })
    };
    let cuts = Vec::from_iter(pairs.into_iter().map(cut));
    let spends: u64 = (0..10).map(|_| pay_on(&mut world, &mut purses)).sum();
    for cut in cuts {
        (0..3).for_each(|_| drop(following.until(&mut world, |_| true)));
        world.lift(cut);
    }
    world.run_for(MINUTE);
    let round = following.until(&mut world, |_| true);
    assert_eq!((round.verdict, round.this_run.spends_read), (AuditVerdict::Sound, spends));
}

#[test]
fn a_round_does_not_wait_for_a_listed_cell() {
    let mut world = distant(Plan { nodes: 40, ..Plan::default() });
    let following = Following::start(&mut world);
    let group = world.group(world.purse(5).key().address());
    let plot = Plot::new(1, vec![world.secret(group[0]).clone()]);
    world.corrupt(group[0], plot.only(Tactic::Silent));
    group[1..3].iter().for_each(|node| world.crash(*node));
    world.run_for(3 * MINUTE);
    let round = following.until(&mut world, |_| true);
    assert!(round.verdict == AuditVerdict::Incomplete && round.took_ms < 6000, "{round:?}");
}

#[test]
fn members_that_leave_one_by_one_cost_no_listing_and_lose_nothing() {
    let mut world = distant(Plan { nodes: 30, ..Plan::default() });
    let (following, mut purses, mut spends) = (Following::start(&mut world), purses(&world), 0);
    for node in world.nodes().into_iter().take(10) {
        world.retire(node);
        spends += pay_on(&mut world, &mut purses);
        assert!(world.run_until(5 * MINUTE, |world| world.has_retired(node)));
        world.set_seeds(&world.nodes()[20..27]);
    }
    let round = following.until(&mut world, |round| round.members == 20);
    assert_eq!((round.this_run.spends_read, following.zones_listed_later()), (spends, 0));
    assert!(following.finish(&mut world).is_sound());
}

#[test]
fn what_was_saved_while_every_log_was_replaced_is_found_by_listing() {
    let mut world = distant(Plan { nodes: 9, ..Plan::default() });
    let (following, mut purses) = (Following::start(&mut world), purses(&world));
    world.isolate(following.id);
    let spends = pay_on(&mut world, &mut purses);
    for node in world.nodes() {
        world.wipe(node);
        world.settle();
    }
    assert_eq!(following.until(&mut world, |_| true).verdict, AuditVerdict::Incomplete);
    world.reconnect(following.id);
    let round = following.until(&mut world, |round| round.verdict == AuditVerdict::Sound);
    assert!(round.this_run.spends_read == spends && round.zones_listed > 0, "{round:?}");
}

#[test]
fn a_burn_is_followed_too() {
    let mut world = distant(Plan::default());
    let (following, purse) = (Following::start(&mut world), world.purse(0));
    write(&mut world, purse.pay(100).0);
    following.until(&mut world, |round| round.this_run.spends_read == 1);
    let id = world.add_client();
    let client = world.client(id);
    world.block_on(id, async move { client.write(&purse.pay(200).0).await }).unwrap_err();
    assert_eq!(following.finish(&mut world).burnt_keys, 1);
}

#[test]
fn at_level_1_it_lists_every_zone_in_each_round() {
    let mut plan = Plan { level: Level::FIRST, ..Plan::default() };
    plan.config.membership.levels.highest = Level::FIRST;
    let mut world = distant(plan);
    let (following, mut purses) = (Following::start(&mut world), purses(&world));
    let spends = pay_on(&mut world, &mut purses);
    let round = following.until(&mut world, |round| round.this_run.spends_read == spends);
    assert!(round.verdict == AuditVerdict::Sound && round.zones_listed > 0, "{round:?}");
    assert!(following.finish(&mut world).is_sound());
}

#[test]
fn it_counts_a_transaction_once_however_long_its_parents_are_out_of_reach() {
    let mut world = distant(Plan { nodes: 30, ..Plan::default() });
    let mut purses = purses(&world);
    (0..3).for_each(|_| _ = pay_on(&mut world, &mut purses));
    let lost = world.group(purses[5].key().address())[..3].to_vec();
    lost.iter().for_each(|id| world.crash(*id));
    world.run_for(MINUTE);
    let following = Following::start(&mut world);
    let first = following.until(&mut world, |_| true);
    assert_eq!(first.verdict, AuditVerdict::Incomplete);
    for _ in 0..3 {
        let later = following.until(&mut world, |_| true);
        assert_eq!(later.this_run.transactions_checked, first.this_run.transactions_checked);
    }
    lost.iter().for_each(|id| world.restart(*id));
    world.settle();
    following.until(&mut world, |round| round.verdict == AuditVerdict::Sound);
    let traced = following.finish(&mut world).this_run.transactions_checked;
    assert_eq!(traced, audit(&mut world).this_run.transactions_checked);
}
