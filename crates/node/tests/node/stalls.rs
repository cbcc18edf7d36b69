//! How nodes and clients learn of stalled cells, and forget them.

use std::cell::Cell as Counter;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Error, Stalls};
use thistle_handover::CellState;
use thistle_liar::{Plot, Tactic};
use thistle_money::OneTimeKey;
use thistle_node::Status;
use thistle_overlay::{Cell, Position};
use thistle_protocol::stalls::{Message as Word, Report};
use thistle_protocol::{Message, Reply, Request, SpendState};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::{SOON, Scene};

const KNOWN_WITHIN: Duration = Duration::from_secs(120);

impl Scene {
    fn read(&mut self, client: Id, key: OneTimeKey) -> Result<(), Error> {
        let reader = self.world.client(client);
        self.world.block_on(client, async move { reader.read(key).await.map(drop) })
    }

    /// A key whose group has none of `nodes`.
    fn key_apart_from(&self, nodes: &[Id]) -> OneTimeKey {
        let mut keys = (0..).map(|name| OneTimeKey(Purse::secret(name).public()));
        keys.find(|key| self.world.group(key.address()).iter().all(|it| !nodes.contains(it)))
            .unwrap()
    }
}

fn all_list(world: &World, test: impl Fn(&Stalls) -> bool) -> bool {
    world.honest_nodes().all(|(_, node)| test(node.stalls()))
}

#[test]
fn a_long_stall_reaches_every_node_and_a_new_client_and_is_taken_back_when_it_ends() {
    let mut scene = Scene::new(60);
    let key = scene.world.purse(0).key();
    let lost = scene.world.group(key.address())[..3].to_vec();
    let healthy = scene.key_apart_from(&lost);
    lost.iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(Duration::from_secs(25));
    assert!(all_list(&scene.world, Stalls::is_empty), "a short outage is waited out");
    scene.world.run_for(KNOWN_WITHIN - Duration::from_secs(25));
    assert!(all_list(&scene.world, |stalls| stalls.contains(&key.address())));

    let (client, restarted) = (scene.client, scene.world.group(healthy.address())[0]);
    // A list shares a datagram with the answer that follows it, so that cannot overtake it.
    scene.world.set_links(Links { jitter: Duration::ZERO, ..Links::default() });
    scene.read(client, healthy).unwrap();
    scene.world.set_links(Links::default());
    let stalls = scene.world.client(client).stalls();
    assert!(stalls.contains(&key.address()) && !stalls.contains(&healthy.address()));
    let start = scene.world.now();
    assert_eq!(scene.read(client, key), Err(Error::Unavailable));
    assert!(scene.world.now() - start < Duration::from_secs(3));
    let (reader, start) = (scene.world.client(client), scene.world.now());
    scene.world.block_on(client, async move {
        for _ in 0..10 {
            assert_eq!(reader.read(key).await, Err(Error::Unavailable));
        }
    });
    assert!(scene.world.now() - start >= Duration::from_secs(1), "a retry loop would spin");

    scene.world.crash(restarted);
    scene.world.restart(restarted);
    scene.world.run_for(Duration::from_secs(60));
    assert!(all_list(&scene.world, |stalls| stalls.contains(&key.address())));

    lost.iter().for_each(|node| scene.world.restart(*node));
    scene.world.settle();
    scene.world.run_for(Duration::from_secs(30));
    assert!(all_list(&scene.world, Stalls::is_empty));
    assert!(scene.world.client(client).stalls().contains(&key.address()));
    scene.read(client, key).unwrap();
    assert!(
        scene
            .world
            .run_until(Duration::from_millis(10), |it| it.client(client).stalls().is_empty())
    );
}

#[test]
fn a_healthy_network_says_nothing_of_stalls_even_with_two_members_gone() {
    let mut scene = Scene::new(30);
    let words = Rc::new(Counter::new(0));
    let counted = Rc::clone(&words);
    scene.world.filter(move |envelope| {
        counted.update(|count| count + u32::from(matches!(envelope.message, Message::Stalls(_))));
        Verdict::Pass
    });
    let spend = scene.world.purse(0).pay(100).0;
    scene.world.group(spend.address())[..2].iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(KNOWN_WITHIN);
    scene.write(&spend).unwrap();
    assert_eq!(words.get(), 0);
}

/// Such loss makes most cells look stalled.
#[test]
fn a_fleet_that_loses_most_messages_says_little_of_stalls_and_forgets_them_afterwards() {
    const NODES: usize = 100;
    const LOSSY: Duration = Duration::from_secs(120);
    let world = &mut Scene::new(NODES).world;
    let words = Rc::new(Counter::new(0));
    let counted = Rc::clone(&words);
    world.filter(move |envelope| {
        counted.update(|count| count + u64::from(matches!(envelope.message, Message::Stalls(_))));
        Verdict::Pass
    });
    world.set_links(Links { loss: 0.85, ..Links::default() });
    world.run_for(LOSSY);
    assert!(!all_list(world, Stalls::is_empty), "no cell looked stalled");
    let each_s = words.get() / NODES as u64 / LOSSY.as_secs();
    assert!(each_s <= 20, "each node sent {each_s} words of stalls a second");
    world.set_links(Links::default());
    world.run_for(Duration::from_secs(45));
    assert!(all_list(world, Stalls::is_empty));
}

#[test]
fn a_node_lists_a_cell_on_the_word_of_three_of_its_members_and_not_of_two() {
    for liars in [2, 3] {
        let mut scene = Scene::new(30);
        let address = scene.world.purse(0).key().address();
        let position = thistle_protocol::position_of(&address);
        let lie = Stalls::new([Cell::new(u64::MAX, position.0)]);
        let (group, nodes) = (scene.world.group(address), scene.world.nodes());
        let strangers = nodes.iter().filter(|node| !group.contains(node));
        let liars: Vec<Id> = group[..liars].iter().chain(strangers.skip(1)).copied().collect();
        let victim = *nodes.iter().find(|node| !group.contains(node)).unwrap();
        let (silenced, report) =
            (liars.clone(), Report { stalled: lie.clone(), ..Report::default() });
        scene.world.filter(move |envelope| match &envelope.message {
            Message::Stalls(Word::Own(own))
                if own.stalled.is_empty() && silenced.contains(&envelope.from) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        for _ in 0..SOON.as_secs() {
            for liar in &liars {
                for word in [Word::Rumour(lie.clone()), Word::Own(report.clone())] {
                    scene.world.deliver(*liar, victim, Message::Stalls(word));
                }
            }
            scene.world.run_for(Duration::from_secs(1));
        }
        let is_listed = scene.world.node(victim).unwrap().stalls().contains(&address);
        assert_eq!(is_listed, liars.contains(&group[2]));
    }
}

#[test]
fn a_client_lists_a_cell_on_the_word_of_three_members_and_drops_it_on_that_of_five() {
    let mut scene = Scene::new(30);
    let key = scene.world.purse(0).key();
    let (client, group) = (scene.client, scene.world.group(key.address()));
    scene.read(client, key).unwrap();
    let asked = Rc::new(std::cell::RefCell::new(Vec::new()));
    let noted = Rc::clone(&asked);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Stalls(_) if envelope.to == client => Verdict::Drop,
        Message::Request { id, .. } if envelope.from == client => {
            noted.borrow_mut().push((envelope.to, id));
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    let lie = Stalls::new([Cell::new(u64::MAX, 0)]);
    let (none, mut believed) = (Stalls::default(), Vec::new());
    for (speakers, stalls) in [(2, &lie), (3, &lie), (4, &none), (5, &none)] {
        let reader = scene.world.client(client);
        let read = scene.world.spawn(client, async move { reader.read(key).await });
        assert!(scene.world.run_until(SOON, |_| asked.borrow().len() >= group.len()));
        for (member, id) in asked.take().into_iter().filter(|it| group[..speakers].contains(&it.0))
        {
            for _ in 0..3 {
                let hint = Word::Hint { id, stalls: stalls.clone() };
                scene.world.deliver(member, client, Message::Stalls(hint));
            }
        }
        scene.world.finish(read).unwrap();
        believed.push(!scene.world.client(client).stalls().is_empty());
    }
    assert_eq!(believed, [false, true, true, false]);
}

/// Each member cuts its territory by the changes that it has seen, so their cells' names differ. With seed
/// 85, no three give one name to the cell of this position.
#[test]
fn all_that_is_stalled_is_listed_and_nothing_else_however_the_members_have_cut_it() {
    let outcome = |seed| {
        let mut world = World::found(Plan { seed, nodes: 40, ..Plan::default() });
        world.settle();
        for seat in world.roster().nearest(Position(0x5e5f_bd21_f5c2_e27f), 3) {
            world.crash(world.id_of(&seat.key).unwrap());
        }
        world.run_for(KNOWN_WITHIN);
        let stalls = world.honest_nodes().flat_map(|(_, node)| node.status().stalled);
        let stalled = Vec::from_iter(stalls.map(|stall| stall.cell.parse::<Cell>().unwrap()));
        let is_within = |cells: &[Cell], others: &[Cell]| {
            cells.iter().all(|cell| cell.without(others.iter().copied()).is_empty())
        };
        assert!(!stalled.is_empty());
        all_list(&world, |it| is_within(&stalled, it.cells()) && is_within(it.cells(), &stalled))
    };
    let wrong = Vec::from_iter((82..86).filter(|seed| !outcome(*seed)));
    assert_eq!(wrong, [0; 0]);
}

/// The evictions merge the dead cell with working ones, which then take a moment to seal.
#[test]
fn no_working_cell_is_listed_when_the_dead_of_a_stalled_one_are_evicted() {
    for seed in 0..3 {
        let longest_fsync = Duration::from_millis(300);
        let mut world = World::found(Plan { seed, nodes: 32, longest_fsync, ..Plan::default() });
        world.settle();
        world.run_for(Duration::from_secs(20));
        let roster = world.roster();
        let group = roster.group(Position(seed << 58));
        let lost = Vec::from_iter(group.members().iter().step_by(3).map(|seat| seat.key));
        let (dead, working): (Vec<_>, Vec<_>) = (0..256)
            .map(|number| Position(number << 56))
            .partition(|it| lost.iter().all(|key| roster.group(*it).contains(key)));
        lost.iter().for_each(|key| world.crash(world.id_of(key).unwrap()));
        let has = |list: &Stalls, at: &Position| list.cells().iter().any(|it| it.contains(*at));
        for _ in 0..100 {
            world.run_for(Duration::from_secs(1));
            let is_true = |list: &Stalls| !working.iter().any(|it| has(list, it));
            assert!(all_list(&world, is_true), "a working cell is listed");
        }
        assert!(all_list(&world, |list| dead.iter().all(|it| has(list, it))));
    }
}

/// 100 nodes that list three dead groups. Gives the lost members too.
fn beside_three_stalls() -> (World, Vec<Id>) {
    let mut world = Scene::new(100).world;
    let places = [0, 1, 2].map(|third| Position(third * (u64::MAX / 3)));
    let seats = places.map(|it| world.roster().nearest(it, 3)).concat();
    let lost = Vec::from_iter(seats.iter().map(|seat| world.id_of(&seat.key).unwrap()));
    lost.iter().for_each(|node| world.crash(*node));
    world.run_for(KNOWN_WITHIN + Duration::from_secs(60));
    let has = |stalls: &Stalls, it: &Position| stalls.cells().iter().any(|cell| cell.contains(*it));
    assert!(all_list(&world, |stalls| places.iter().all(|it| has(stalls, it))));
    (world, lost)
}

#[test]
fn a_known_list_costs_a_node_one_groups_word_at_each_check() {
    let (mut world, _) = beside_three_stalls();
    let questions = Rc::new(Counter::new(0));
    let counted = Rc::clone(&questions);
    let is_outside = |node: &thistle_node::Node| node.status().stalled.is_empty();
    let outside = world.honest_nodes().filter(|(_, node)| is_outside(node));
    let outside = Vec::from_iter(outside.map(|(id, _)| id));
    let most = 3 * 7 * outside.len();
    world.filter(move |it| {
        let is_question = matches!(it.message, Message::Stalls(Word::Ask));
        counted.update(|count| count + usize::from(is_question && outside.contains(&it.from)));
        Verdict::Pass
    });
    world.run_for(Duration::from_secs(59));
    assert!((1..=most).contains(&questions.get()), "{} questions of {most}", questions.get());
}

#[test]
fn nodes_that_hear_no_rumour_drop_every_cell_at_one_check() {
    let (mut world, lost) = beside_three_stalls();
    world.filter(|envelope| match envelope.message {
        Message::Stalls(Word::Rumour(_)) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    lost.iter().for_each(|node| world.restart(*node));
    world.settle();
    world.run_for(Duration::from_secs(30));
    assert!(all_list(&world, Stalls::is_empty));
}

#[test]
fn a_cell_that_reopens_comes_off_every_list_while_others_stay() {
    let (mut world, lost) = beside_three_stalls();
    lost[..3].iter().for_each(|node| world.restart(*node));
    world.run_for(Duration::from_secs(45));
    let has = |stalls: &Stalls, at| stalls.cells().iter().any(|it| it.contains(Position(at)));
    assert!(all_list(&world, |stalls| !has(stalls, 0) && has(stalls, u64::MAX / 3)));
}

/// Whether 5 members are sealed at `at`, and miss too few of the others to be stalled.
fn is_working(world: &World, at: Position) -> bool {
    let works = |status: &Status| {
        let mut cells = status.cells.iter().filter(|it| it.state == CellState::Sealed);
        cells.any(|it| {
            it.name.parse::<Cell>().unwrap().contains(at)
                && status.stalled.iter().all(|stall| stall.cell != it.name)
        })
    };
    let group = world.roster().group(at);
    let members = group.members().iter().filter_map(|seat| world.node(world.id_of(&seat.key)?));
    members.filter(|node| works(&node.status())).count() >= 5
}

/// The evictions give one group several cells, which had lost different members.
#[test]
fn a_part_of_a_cell_that_reopens_comes_off_every_list_while_the_rest_stays() {
    let mut world = World::found(Plan { seed: 4, nodes: 60, ..Plan::default() });
    world.settle();
    let groups = [0, 1, 2].map(|third| world.roster().nearest(Position(third * (u64::MAX / 3)), 7));
    let seats = groups.iter().flat_map(|group| group.iter().step_by(2));
    let lost = Vec::from_iter(seats.map(|seat| world.id_of(&seat.key).unwrap()));
    lost.iter().for_each(|node| world.crash(*node));
    world.run_for(KNOWN_WITHIN + Duration::from_secs(60));
    let all = (0..512).map(|number| Position(number << 55));
    let shut = Vec::from_iter(all.filter(|at| !is_working(&world, *at)));

    world.restart(lost[0]);
    world.run_for(Duration::from_secs(45));
    let (open, dead): (Vec<_>, Vec<_>) = shut.into_iter().partition(|at| is_working(&world, *at));
    let roster = world.roster();
    let group = |at: &Position| roster.group(*at).id();
    assert!(open.iter().any(|at| dead.iter().any(|it| group(it) == group(at))));
    let has = |list: &Stalls, at: &Position| list.cells().iter().any(|it| it.contains(*at));
    assert!(all_list(&world, |list| !open.iter().any(|at| has(list, at))), "it stays listed");
    assert!(all_list(&world, |list| dead.iter().all(|at| has(list, at))));
}

/// A liar keeps the cell shut through the evictions of two others, so its new members have seen neither half.
#[test]
fn a_double_spend_in_a_stalled_cell_burns_at_every_member_once_it_reopens() {
    for seed in 0..4 {
        let plan = Plan { seed, nodes: 40, outputs: Purse::outputs(1), ..Plan::default() };
        let mut scene = Scene::of(plan);
        let halves = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
        let (address, group) = (halves[0].address(), scene.world.group(halves[0].address()));
        let plot = Plot::new(seed, vec![scene.world.secret(group[0]).clone()]);
        scene.world.corrupt(group[0], plot.clone().only(Tactic::Silent));
        group[5..].iter().for_each(|node| scene.world.crash(*node));
        scene.world.run_for(2 * SOON);
        halves.iter().for_each(|half| drop(scene.write(half).unwrap_err()));
        scene.world.run_for(12 * SOON);
        scene.world.corrupt(group[0], plot.only(Tactic::Honest));
        scene.world.run_for(2 * SOON);
        for member in scene.world.group(address) {
            let reply = scene.ask(member, Request::Check(address));
            assert!(matches!(reply, Reply::State(SpendState::Burnt(_))), "{seed}: {reply:?}");
        }
    }
}
