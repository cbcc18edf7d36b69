//! The world does to machines what it says it does, and so do its liars.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Error, Reading};
use thistle_liar::{Plot, Tactic};
use thistle_money::{OneTimeKey, Spend};
use thistle_protocol::replication::{Key, Kind};
use thistle_protocol::{Message, Reply};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

fn settled(seed: u64) -> (World, Id) {
    let mut world = World::found(Plan { seed, outputs: Purse::outputs(4), ..Plan::default() });
    world.settle();
    let client = world.add_client();
    (world, client)
}

fn write(world: &mut World, id: Id, spend: &Spend) -> Result<(), Error> {
    let (client, spend) = (world.client(id), spend.clone());
    world.block_on(id, async move { client.write_and_settle(&spend).await.map(drop) })
}

fn read(world: &mut World, id: Id, key: OneTimeKey) -> Result<Reading, Error> {
    let client = world.client(id).cold();
    world.block_on(id, async move { client.read(key).await })
}

fn holds(world: &World, id: Id, spend: &Spend) -> bool {
    world.node(id).is_some_and(|node| {
        node.item(&Key { address: spend.address(), kind: Kind::Spend }).unwrap().is_some()
    })
}

fn corrupt(world: &mut World, liars: &[Id], tactic: Tactic) {
    let plot =
        Plot::new(1, liars.iter().map(|id| world.secret(*id).clone()).collect()).only(tactic);
    liars.iter().for_each(|id| world.corrupt(*id, plot.clone()));
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let (mut world, client) = settled(seed);
        world.set_links(Links { loss: 0.1, duplication: 0.1, ..Links::default() });
        let spend = world.purse(0).pay(100).0;
        write(&mut world, client, &spend).unwrap();
        world.wipe(world.nodes()[11]);
        world.settle();
        (world.now(), world.traffic())
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn a_crash_before_the_commit_loses_the_write() {
    let (mut world, client) = settled(1);
    let spend = world.purse(0).pay(100).0;
    let victim = world.group(spend.address())[0];
    world.crash_before_commit(victim);
    write(&mut world, client, &spend).unwrap();
    assert!(!world.is_running(victim));
    world.restart(victim);
    assert!(!holds(&world, victim, &spend));
    world.settle();
    assert!(holds(&world, victim, &spend));
}

#[test]
fn a_paused_node_reads_its_messages_when_it_resumes() {
    let (mut world, client) = settled(1);
    let spend = world.purse(0).pay(100).0;
    let sleeper = world.group(spend.address())[0];
    world.pause(sleeper);
    write(&mut world, client, &spend).unwrap();
    assert!(!holds(&world, sleeper, &spend));
    world.cut(&[world.nodes(), vec![client]].concat(), &[sleeper]);
    world.resume(sleeper);
    assert!(world.run_until(Duration::from_secs(1), |world| holds(world, sleeper, &spend)));
}

#[test]
fn a_cut_is_one_way() {
    let (mut world, client) = settled(1);
    let (spend, key) = (world.purse(0).pay(100).0, world.purse(0).key());
    let handle = world.client(client);
    world.block_on(client, async move { handle.read(key).await }).unwrap();
    world.cut(&world.nodes(), &[client]);
    assert!(matches!(write(&mut world, client, &spend), Err(Error::Unknown)));
    world.heal();
    assert!(matches!(read(&mut world, client, key), Ok(Reading::Valid(_))));
}

#[test]
fn held_messages_arrive_when_the_filter_is_lifted() {
    let (mut world, client) = settled(1);
    let filter = world
        .filter(move |envelope| if envelope.to == client { Verdict::Hold } else { Verdict::Pass });
    let (handle, peer) = (world.client(client), world.peer(world.nodes()[0]));
    let task = world
        .spawn(client, async move { handle.call(peer, thistle_protocol::Request::Payout).await });
    assert!(!world.run_until(Duration::from_secs(1), |_| task.is_finished()));
    world.cut(&[client], &world.nodes());
    world.lift(filter);
    assert!(world.finish(task).is_ok());
}

#[test]
fn a_fast_clock_ends_a_sleep_early() {
    let (mut world, client) = settled(1);
    world.skew(client, 4.0);
    let (handle, start) = (world.client(client), world.now());
    world.block_on(client, async move { handle.sleep(Duration::from_secs(8)).await });
    assert_eq!((world.now() - start).as_millis(), 2000);
}

#[test]
fn two_liars_change_no_answer_whatever_their_tactic() {
    for tactic in Tactic::ALL {
        let (mut world, client) = settled(1);
        let (spend, paid) = world.purse(0).pay(100);
        let group = world.group(spend.address());
        corrupt(&mut world, &group[..2], tactic);
        write(&mut world, client, &spend).unwrap_or_else(|error| panic!("{tactic:?}: {error}"));
        write(&mut world, client, &paid.pay(101).0)
            .unwrap_or_else(|error| panic!("{tactic:?}: {error}"));
        assert!(matches!(read(&mut world, client, spend.key), Ok(Reading::Valid(_))), "{tactic:?}");
    }
}

#[test]
fn three_liars_get_both_spends_of_a_key_acknowledged_by_a_majority() {
    let (mut world, _) = settled(1);
    let (purse, cheats) = (world.purse(0), [world.add_client(), world.add_client()]);
    let group = world.group(purse.key().address());
    for cheat in cheats {
        let (client, key) = (world.client(cheat), purse.key());
        world.block_on(cheat, async move { client.read(key).await }).unwrap();
    }
    corrupt(&mut world, &group[..3], Tactic::Deny);
    world.partition(&[group[3], group[4], cheats[0]], &[group[5], group[6], cheats[1]]);

    let acknowledged = Rc::new(RefCell::new(std::collections::BTreeSet::new()));
    let seen = acknowledged.clone();
    world.filter(move |envelope| {
        if let Message::Reply { body: Reply::Acknowledged(signed), .. } = &envelope.message {
            seen.borrow_mut().insert((signed.statement.tx, envelope.from));
        }
        Verdict::Pass
    });
    write(&mut world, cheats[0], &purse.pay(100).0).unwrap();
    write(&mut world, cheats[1], &purse.pay(101).0).unwrap();
    assert_eq!(acknowledged.borrow().len(), 10);
}

#[test]
fn a_node_joins_with_a_ticket_and_another_retires() {
    let (mut world, client) = settled(1);
    let (joiner, leaver) = (world.join(client, world.purse(0)), world.nodes()[11]);
    world.retire(leaver);
    world.settle();
    let is_live = |id| world.roster().get(&world.peer(id).key).unwrap().stage.is_live();
    assert!(is_live(joiner) && !is_live(leaver) && world.has_retired(leaver));
}
