//! The audit, against the product's nodes.

mod follow;
mod health;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use thistle_audit::{Audit, AuditVerdict, Cause, Fault, Standing, Walker};
use thistle_liar::{Plot, Tactic};
use thistle_money::{Amount, Lock, Source, Spend};
use thistle_probes::Scene;
use thistle_protocol::{
    Held, Message, Record, Request, position_of,
    replication::{self, Answer, Entry, Item, Key, Kind, Query, SpendVersion, Version},
    stalls::Stalls,
};
use thistle_store::MemoryStore;
use thistle_world::{Id, Links, PATIENCE, Plan, Purse, Verdict, Width, World};

fn walk<T: 'static>(world: &mut World, work: impl AsyncFnOnce(Walker) -> T + 'static) -> T {
    let id = world.add_client();
    let walker =
        Walker::new(world.client(id), Box::new(MemoryStore::new()), world.genesis().clone())
            .unwrap();
    world.block_on(id, async move { work(walker).await })
}

fn audit(world: &mut World) -> Audit {
    walk(world, async |walker| walker.audit().await).unwrap()
}

fn write(world: &mut World, spend: Spend) {
    let id = world.add_client();
    let client = world.client(id);
    world.block_on(id, async move { client.write_and_settle(&spend).await }).unwrap();
}

/// Three members tell the other four, as they compare records, that `forged` is saved.
fn vouch(world: &mut World, forged: &Spend) {
    let record = Record {
        tx: forged.signed().unwrap().tx,
        held: Held::Saved(forged.compact()),
        rival: None,
    };
    let (key, version) =
        (Key { address: forged.address(), kind: Kind::Spend }, SpendVersion::of(&record));
    let group = world.group(key.address);
    let queries = Rc::new(RefCell::new(Vec::new()));
    let (liars, overheard) = (group[..3].to_vec(), Rc::clone(&queries));
    let filter = world.filter(move |envelope| match &envelope.message {
        Message::Replication(replication::Message::Query(id, query))
            if liars.contains(&envelope.to) =>
        {
            overheard.borrow_mut().push((envelope.from, envelope.to, *id, query.clone()));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let believes = |world: &World, id: &Id| matches!(world.node(*id).unwrap().item(&key), Ok(Some(Item::Spend(held))) if held.is_marked());
    let mut logs = BTreeMap::new();
    while !group.iter().all(|id| believes(world, id)) {
        assert!(world.step() && world.now() < PATIENCE, "the lie did not take");
        for (asker, liar, id, query) in queries.take() {
            // An answer counts only if it names the log that its asker follows.
            if let Query::Tail { after: Some(end), .. } | Query::Brief { after: end, .. } = &query {
                logs.insert(liar, end.log);
            }
            let Some(&log) = logs.get(&liar) else { continue };
            let body = match query {
                Query::Tail { after: Some(end), .. } | Query::Brief { after: end, .. } => {
                    Answer::Tail {
                        chunks: Vec::new(),
                        entries: vec![Entry { key, version: Version::Spend(version) }],
                        end,
                        more: false,
                    }
                }
                Query::Fetch(_) => Answer::Items(vec![Some(Item::Spend(record.clone()))]),
                Query::Describe(_) => Answer::Versions(vec![Some(version)]),
                _ => continue,
            };
            world.send(
                liar,
                asker,
                Message::Replication(replication::Message::Answer { id, log, drops: 0, body }),
            );
        }
    }
    world.lift(filter);
}

#[test]
fn the_books_of_real_wallets_balance_whatever_two_liars_do() {
    let mut world = Scene::play().world;
    let honest = audit(&mut world);
    // The burnt key has no child to show which of its spends was saved, so neither counts.
    assert!(honest.is_sound() && honest.spends == 24 && honest.settles == 24, "{honest}");
    assert_eq!((honest.burnt, honest.burnt_keys), (Amount::TOKEN, 1));
    let liars = world.nodes()[..2].to_vec();
    let secrets: Vec<_> = liars.iter().map(|liar| world.secret(*liar).clone()).collect();
    for tactic in Tactic::ALL {
        liars
            .iter()
            .for_each(|liar| world.corrupt(*liar, Plot::new(1, secrets.clone()).only(tactic)));
        assert_eq!(Audit { this_run: honest.this_run, ..audit(&mut world) }, honest, "{tactic:?}");
    }
}

#[test]
fn of_two_marked_spends_of_a_burnt_key_the_audit_takes_the_one_that_a_child_names() {
    for (seed, tactic) in (0..).zip([Tactic::ForgeSaved; 8].into_iter().chain(Tactic::ALL)) {
        let mut world = World::found(Plan { seed, outputs: Purse::outputs(1), ..Plan::default() });
        world.settle();
        let (nodes, purse, cheat) = (world.nodes(), world.purse(0), world.add_client());
        let plot = Plot::new(seed, vec![world.secret(nodes[6]).clone()]);
        let ((saved, coin), rival) = (purse.pay(100), purse.pay(200).0);
        // Two members mark the rival. Then the other five save a spend and its child.
        world.partition(&nodes[..2], &nodes[2..]);
        let offer = |world: &mut World, node| {
            let group = world.roster().group(position_of(&rival.address())).id();
            let request = Request::write(Box::new(rival.clone()));
            world.send(cheat, node, Message::request(1, group, request));
            world.run_for(Duration::from_secs(1));
        };
        nodes[..2].iter().for_each(|node| offer(&mut world, *node));
        for spend in [saved, coin.pay(101).0] {
            let id = world.add_client();
            world.cut(&[id], &nodes[..2]);
            let client = world.client(id);
            world.block_on(id, async move { client.write_and_settle(&spend).await }).unwrap();
        }
        world.corrupt(nodes[6], plot.only(tactic));
        offer(&mut world, nodes[6]);
        world.heal();
        world.run_for(Duration::from_secs(30));
        let found = audit(&mut world);
        assert!(found.is_sound(), "{seed}: {found}");
        assert_eq!(
            (found.spends, found.burnt_keys, found.unspent),
            (2, 1, Amount::TOKEN),
            "{seed}"
        );
    }
}

#[test]
fn an_audit_misses_nothing_while_cells_change_hands_on_a_lossy_network() {
    let mut world = Scene::play().world;
    let calm = audit(&mut world);
    world.set_links(Links { delay: Duration::from_millis(40), loss: 0.05, ..Links::default() });
    for round in 0..3 {
        let (wiped, retired) = (world.nodes()[round], world.nodes()[7 + round]);
        world.wipe(wiped);
        world.retire(retired);
        let end = world.now() + PATIENCE;
        while !(world.has_retired(retired) && world.is_settled()) {
            assert_eq!(Audit { this_run: calm.this_run, ..audit(&mut world) }, calm);
            assert!(world.now() < end, "the network did not settle");
        }
    }
}

#[test]
fn an_audit_passes_over_a_listed_cell_at_once() {
    for lost in [3, 5] {
        let plan = Plan { nodes: 30, outputs: Purse::outputs(1), ..Plan::default() };
        let mut world = World::found(plan);
        world.settle();
        let address = world.purse(0).key().address();
        world.group(address)[..lost].to_vec().into_iter().for_each(|node| world.crash(node));
        world.run_for(Duration::from_secs(300));
        let start = world.now();
        let found = audit(&mut world);
        let took = world.now() - start;
        assert!(took < Duration::from_secs(3), "with {lost} lost it took {took:?}");
        assert_eq!(found.verdict, AuditVerdict::Incomplete);
        let cells = found.unverified.iter().map(|name| name.parse().unwrap());
        assert!(Stalls::new(cells).contains(&address), "{found}");
    }
}

#[test]
fn keys_that_were_burnt_late_invent_no_money_beside_a_stalled_cell() {
    const CHAINS: u32 = 40;
    for seed in 1..=20 {
        let outputs = Purse::outputs(CHAINS);
        let mut world = World::found(Plan { seed, nodes: 20, outputs, ..Plan::default() });
        world.settle();
        for chain in 0..CHAINS {
            let (first, chain) = (world.purse(chain), u64::from(chain));
            let rival = first.pay(1_000 + chain).0;
            (1..=4).fold(first, |coin, link| {
                let (spend, next) = coin.pay(link * 100 + chain);
                write(&mut world, spend);
                next
            });
            let id = world.add_client();
            let client = world.client(id);
            world.block_on(id, async move { client.write(&rival).await }).unwrap_err();
        }
        let group = world.group(world.purse(0).key().address());
        group[4..].iter().for_each(|node| world.crash(*node));
        world.run_for(Duration::from_secs(30));
        let found = audit(&mut world);
        assert_eq!(found.verdict, AuditVerdict::Incomplete, "{seed}: {found}");
    }
}

#[test]
fn three_liars_in_one_group_invent_money_and_the_audit_names_the_spend() {
    let mut world = World::found(Plan { nodes: 30, outputs: Purse::outputs(2), ..Plan::default() });
    world.settle();
    let mut invented = world.purse(0);
    invented.secret = Purse::secret(50);
    invented.input = Purse::output(50, Amount(777)).as_input(Source::Genesis, 0);
    let (forged, mut coin) = invented.pay(51);

    vouch(&mut world, &forged);
    for name in 52..55 {
        let (spend, next) = coin.pay(name);
        write(&mut world, spend);
        coin = next;
    }

    let fault = Fault { key: invented.key(), cause: Cause::NotInGenesis };
    let found = audit(&mut world);
    assert_eq!((found.faults, found.unspent.0 - found.genesis_supply.0), (vec![fault], 777));
    let found = walk(&mut world, async move |walker| walker.verify(&[coin.input]).await).unwrap();
    assert_eq!((found.coins[0].standing, found.faults), (Standing::Tainted, vec![fault]));
}

#[test]
fn a_cheats_undecided_settle_is_named_and_leaves_no_cell_unverified() {
    let mut world = World::found(Plan { nodes: 7, outputs: Purse::outputs(1), ..Plan::default() });
    world.settle();
    let (nodes, id) = (world.nodes(), world.add_client());
    let (client, [spend, rival]) = (world.client(id), [1, 2].map(|to| world.purse(0).pay(to).0));
    let (markers, key) = ([0, 1].map(|place| world.peer(nodes[place])), spend.key);
    world.block_on(id, async move {
        let written = client.write_with(&spend, Vec::new(), true).await.unwrap();
        let lock = Lock { key, tx: written.certificate.statement.tx };
        for member in markers {
            let vouches = Some(written.short.clone());
            client.call(member, Request::Settle { lock, vouches }).await.unwrap();
        }
        client.write(&rival).await.unwrap_err();
    });
    world.crash(nodes[6]);
    let found = audit(&mut world);
    assert!(found.is_sound() && found.disputed == [key], "{found}");
}

#[test]
fn an_audit_behind_four_megabits_with_a_short_queue_is_sound() {
    audit_behind(Plan::default(), 4000, 0.0, 1350);
}

#[test]
fn so_is_a_longer_audit_behind_four_megabits() {
    audit_behind(Plan::default(), 4000, 0.0, 6000);
}

#[test]
fn so_is_one_behind_one_megabit_with_loss() {
    audit_behind(Plan::default(), 1000, 0.03, 3400);
}

#[test]
fn so_is_one_whose_first_pages_take_long_to_show_that_its_link_moves() {
    audit_behind(Plan { seed: 6, ..Plan::default() }, 1000, 0.03, 3400);
}

fn audit_behind(plan: Plan, kbit_per_s: u32, loss: f64, coins: u32) {
    let world = &mut World::found(Plan { nodes: 13, outputs: Purse::outputs(coins), ..plan });
    world.settle();
    let (id, spends) =
        (world.add_client(), Vec::from_iter((0..coins).map(|it| world.purse(it).pay(100).0)));
    for spend in spends {
        let client = world.client(id);
        world.block_on(id, async move { client.write_and_settle(&spend).await }).unwrap();
    }
    let id = world.add_client();
    world.narrow(&[id], Width { kbit_per_s, queue: Duration::from_millis(128) }).lose(loss);
    let walker =
        Walker::new(world.client(id), Box::new(MemoryStore::new()), world.genesis().clone());
    let audit = world.block_on(id, async move { walker.unwrap().audit().await }).unwrap();
    assert_eq!(audit.verdict, AuditVerdict::Sound, "the audit gave up");
}
