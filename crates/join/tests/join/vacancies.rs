//! Seats that pass from one node to the next.

use std::time::Duration;

use thistle_client::Task;
use thistle_join::vacancies::{Owned, State, take_any};
use thistle_join::{Home, JoinError, note_start, register, release, renounce};
use thistle_liar::Plot;
use thistle_world::{Id, Plan, World};

const LONG: Duration = Duration::from_secs(600);

fn home(number: u8) -> Home {
    Home { directory: format!("/{number}"), address: ([192, 0, 2, number], 1).into() }
}

/// A founder's seat, whose node is on another machine.
struct Scene {
    world: World,
    node: Id,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut world = World::found(Plan { seed, nodes: 15, ..Plan::default() });
        world.settle();
        let (node, machine) = (world.nodes()[14], world.add_client());
        let (client, secret) = (world.client(machine), world.secret(node).clone());
        let registered = async move { register(&client, &secret, &home(0)).await };
        assert_eq!(world.block_on(machine, registered).unwrap().number, Some(0));
        Self { world, node }
    }

    fn seat(&self) -> Owned<'static> {
        let secret = self.world.secret(self.node).clone();
        let position = self.world.roster().get(&secret.public()).unwrap().position;
        Owned { secret, position, is_in: Box::new(|_| false) }
    }

    fn state(&mut self) -> State {
        let (machine, seat) = (self.world.add_client(), self.seat());
        let client = self.world.client(machine);
        self.world.block_on(machine, async move { seat.look(&client, None).await }).unwrap().state
    }

    fn start_taking(&mut self, number: u8) -> Task<bool> {
        let (machine, seat) = (self.world.add_client(), self.seat());
        let client = self.world.client(machine);
        self.world.spawn(machine, async move {
            take_any(&client, &[seat], &home(number), |_, _| {}).await.unwrap().is_some()
        })
    }

    fn take(&mut self, number: u8) -> bool {
        let task = self.start_taking(number);
        self.world.finish(task)
    }

    fn start_renouncing(&mut self) -> Task<Result<(), JoinError>> {
        let (machine, secret) = (self.world.add_client(), self.seat().secret);
        let client = self.world.client(machine);
        self.world.spawn(machine, async move { renounce(&client, &secret, Some(0)).await })
    }

    fn await_exit(&mut self) {
        assert!(self.world.run_until(LONG, |world| world.has_retired(self.node)));
    }
}

#[test]
fn of_joins_that_race_for_a_dead_nodes_seat_one_gets_it() {
    for seed in 0..8 {
        let mut scene = Scene::new(seed);
        scene.world.crash(scene.node);
        let tasks = [1, 2, 3].map(|number| scene.start_taking(number));
        let results = tasks.map(|task| scene.world.finish(task));
        assert_eq!(results.iter().filter(|it| **it).count(), 1);
        let winner = results.iter().position(|it| *it).unwrap() as u8 + 1;
        assert_eq!(scene.state(), State::Unstarted(home(winner)));
        assert!(!scene.take(4));
        assert!(scene.take(winner), "a join that was cut short gets the seat again");
    }
}

#[test]
fn a_member_that_only_the_joiner_cannot_reach_keeps_its_seat() {
    let mut scene = Scene::new(1);
    let (machine, seat) = (scene.world.add_client(), scene.seat());
    scene.world.cut(&[machine], &[scene.node]);
    let client = scene.world.client(machine);
    let taken = async move { take_any(&client, &[seat], &home(1), |_, _| {}).await };
    assert_eq!(scene.world.block_on(machine, taken).unwrap(), None);
}

#[test]
fn two_liars_cannot_pass_a_seat_off_as_retired() {
    for seed in 0..4 {
        let mut scene = Scene::new(seed);
        let near = scene.world.roster().nearest(scene.seat().position, 3);
        let liars = Vec::from_iter(near[1..].iter().map(|it| scene.world.id_of(&it.key).unwrap()));
        let plot =
            Plot::new(seed, liars.iter().map(|it| scene.world.secret(*it).clone()).collect());
        liars.iter().for_each(|liar| scene.world.corrupt(*liar, plot.clone()));
        assert!(matches!(scene.state(), State::Running(_)));
    }
}

#[test]
fn a_leaver_keeps_its_seat_across_a_restart_unless_it_is_told_to_retire() {
    for (first, second, state) in [
        (World::leave as fn(&mut World, Id), World::leave as fn(&mut World, Id), State::Idle),
        (World::leave, World::retire, State::Retired),
        (World::retire, World::leave, State::Retired),
    ] {
        let mut scene = Scene::new(2);
        first(&mut scene.world, scene.node);
        scene.world.run_for(Duration::from_millis(20));
        second(&mut scene.world, scene.node);
        scene.world.run_for(Duration::from_millis(20));
        assert!(scene.world.is_running(scene.node));
        scene.world.crash(scene.node);
        scene.world.reboot(scene.node);
        scene.await_exit();
        scene.world.settle();
        assert_eq!(scene.state(), state);
    }
}

#[test]
fn a_release_frees_only_its_own_tenancy() {
    let mut scene = Scene::new(3);
    scene.world.leave(scene.node);
    scene.await_exit();
    assert!(scene.take(1));
    for (number, state) in [(0, State::Unstarted(home(1))), (1, State::Idle)] {
        let (machine, secret) = (scene.world.add_client(), scene.seat().secret);
        let client = scene.world.client(machine);
        let released = async move { release(&client, &secret, number, None).await };
        scene.world.block_on(machine, released).unwrap();
        assert_eq!(scene.state(), state);
    }
}

#[test]
fn a_repeated_join_takes_the_seat_that_it_was_given_and_no_other() {
    let mut scene = Scene::new(4);
    let nodes = [scene.world.nodes()[13], scene.node];
    let mut seats = Vec::new();
    for node in nodes {
        scene.node = node;
        seats.push(scene.seat());
        scene.world.leave(node);
        scene.await_exit();
    }
    scene.world.settle();
    let (machine, seats) = (scene.world.add_client(), std::rc::Rc::new(seats));
    let client = scene.world.client(machine);
    let taken = scene.world.block_on(machine, async move {
        let mut taken = vec![take_any(&client, &seats[1..], &home(1), |_, _| {}).await.unwrap()];
        for _ in 0..8 {
            taken.push(take_any(&client, &seats, &home(1), |_, _| {}).await.unwrap());
        }
        taken
    });
    assert_eq!(taken, [[Some(0)].as_slice(), &[Some(1); 8]].concat());
}

#[test]
fn a_retirement_that_nobody_heard_of_leaves_no_seat_to_take() {
    let mut scene = Scene::new(5);
    let (node, others) = (scene.node, scene.world.nodes()[..14].to_vec());
    scene.world.cut(&[node], &others);
    scene.world.cut(&others, &[node]);
    for _ in 0..2 {
        let renounced = scene.start_renouncing();
        scene.world.finish(renounced).unwrap();
    }
    scene.world.retire(node);
    scene.world.run_for(Duration::from_secs(1));
    scene.world.crash(node);
    scene.world.heal();
    assert!(!scene.take(1));
    assert_eq!(scene.state(), State::Retiring);
    scene.world.reboot(node);
    scene.world.run_for(Duration::from_secs(120));
    assert_eq!(scene.state(), State::Retired);
}

#[test]
fn of_a_retirement_and_a_join_that_race_for_a_seat_one_gets_it() {
    let mut outcomes = Vec::new();
    for head_start in [0, 20, 40, 60, 80, 100, 120, 160, 2000] {
        let mut scene = Scene::new(6);
        scene.world.crash(scene.node);
        while scene.state() != State::Idle {}
        let taking = scene.start_taking(1);
        (0..head_start).for_each(|_| _ = scene.world.step());
        let renouncing = scene.start_renouncing();
        let outcome = (scene.world.finish(taking), scene.world.finish(renouncing));
        assert!(
            matches!(outcome, (true, Err(JoinError::PassedOn)) | (false, Ok(()))),
            "{outcome:?}"
        );
        outcomes.push(outcome.0);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_tenant_that_ran_and_was_never_a_member_leaves_its_seat_idle() {
    let mut scene = Scene::new(7);
    scene.world.crash(scene.node);
    for number in [1, 2] {
        assert!(scene.take(number));
        assert_eq!(scene.state(), State::Unstarted(home(number)));
        let (machine, secret) = (scene.world.add_client(), scene.seat().secret);
        let (client, address) = (scene.world.client(machine), home(number).address);
        let noted = async move { note_start(&client, &secret, number.into(), address).await };
        scene.world.block_on(machine, noted).unwrap();
        assert_eq!(scene.state(), State::Idle);
    }
}

#[test]
fn a_join_that_waits_for_one_seat_takes_another_that_falls_idle_meanwhile() {
    let mut scene = Scene::new(8);
    let (machine, silent) = (scene.world.add_client(), scene.seat());
    scene.world.cut(&[machine], &[scene.node]);
    scene.node = scene.world.nodes()[13];
    let (client, seats) = (scene.world.client(machine), [silent, scene.seat()]);
    let taking = async move { take_any(&client, &seats, &home(1), |_, _| {}).await };
    let taking = scene.world.spawn(machine, taking);
    scene.world.run_for(Duration::from_secs(10));
    scene.world.leave(scene.node);
    assert_eq!(scene.world.finish(taking).unwrap(), Some(1));
}

#[test]
fn no_stall_lets_a_join_pass_an_idle_seat_by() {
    let mut refusals = 0;
    for (seed, reopens) in (0..12).zip([true, false].into_iter().cycle()) {
        let mut scene = Scene::new(seed);
        let (machine, seat) = (scene.world.add_client(), scene.seat());
        scene.world.leave(scene.node);
        scene.await_exit();
        scene.world.settle();
        let place = scene.world.roster().live()[seed as usize].position;
        let near = scene.world.roster().nearest(place, 3);
        let lost = Vec::from_iter(near.iter().map(|it| scene.world.id_of(&it.key).unwrap()));
        lost.iter().for_each(|node| scene.world.crash(*node));
        scene.world.run_for(Duration::from_secs(100));
        let client = scene.world.client(machine);
        let taking = async move { take_any(&client, &[seat], &home(1), |_, _| {}).await };
        let taking = scene.world.spawn(machine, taking);
        scene.world.run_for(Duration::from_secs(15));
        lost.iter().filter(|_| reopens).for_each(|node| scene.world.reboot(*node));
        match scene.world.finish(taking) {
            Ok(taken) => assert_eq!(taken, Some(0), "a ticket would be bought in seed {seed}"),
            Err(error) => {
                assert!(!reopens && error.to_string().contains("--new-seat"), "{seed}: {error}");
                refusals += 1;
            }
        }
    }
    assert!(refusals > 0);
}
