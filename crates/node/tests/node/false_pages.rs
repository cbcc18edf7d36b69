//! Pages of logs whose tags collide or lie, and marks that only liars' logs list.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Address, Spend};
use thistle_protocol::limits::MAX_LONG_PAGE_ENTRIES;
use thistle_protocol::replication::{
    Answer, Entry, Item, Key, Kind, Message as Replication, Query, SpendVersion, Tagged, Version,
};
use thistle_protocol::{Held, Message, Record, ShortId};
use thistle_world::{Id, Links, Plan, Purse, Verdict};

use crate::{Scene, is_burnt, record, write};

const STEP: Duration = Duration::from_millis(10);
const BURNT_WITHIN: Duration = Duration::from_secs(60);

/// Runs for `time`, while `edit` changes the answers of `senders`. It gets the reader, and the question unless the
/// page came unasked. Every 100 ms comes a `beat`. Returns how many questions the senders got.
fn tamper(
    scene: &mut Scene,
    senders: &[Id],
    time: Duration,
    mut edit: impl FnMut(Id, Option<&Query>, &mut Answer),
    mut beat: impl FnMut(&mut Scene),
) -> usize {
    let caught = Rc::new(RefCell::new(Vec::new()));
    let (catch, senders) = (caught.clone(), senders.to_vec());
    let filter = scene.world.filter(move |envelope| {
        let Message::Replication(message) = &envelope.message else { return Verdict::Pass };
        let (sender, verdict) = match message {
            Replication::Answer { .. } => (envelope.from, Verdict::Drop),
            Replication::Query(..) => (envelope.to, Verdict::Pass),
            _ => return Verdict::Pass,
        };
        if !senders.contains(&sender) {
            return Verdict::Pass;
        }
        catch.borrow_mut().push((envelope.from, envelope.to, message.clone()));
        verdict
    });
    let (mut questions, mut asked) = (BTreeMap::new(), 0);
    for step in 0..time.as_millis() / STEP.as_millis() {
        if step % 10 == 0 {
            beat(scene);
        }
        scene.world.run_for(STEP);
        for (from, to, mut message) in caught.take() {
            if let Replication::Answer { id, body, .. } = &mut message {
                edit(to, questions.get(&(to, *id)), body);
                scene.world.deliver(from, to, Message::Replication(message));
            } else if let Replication::Query(id, query) = message {
                questions.insert((from, id), query);
                asked += 1;
            }
        }
    }
    scene.world.lift(filter);
    asked
}

/// Pays from the genesis coins after the first 8 in turn.
fn load(scene: &Scene) -> impl FnMut(&mut Scene) + use<> {
    let (mut purses, mut count) = (Vec::from_iter((8..64).map(|it| scene.world.purse(it))), 0);
    move |scene| {
        count += 1;
        let purse = &mut purses[count % 56];
        let (spend, next) = purse.pay(10_000 + count as u64);
        *purse = next;
        let client = scene.world.client(scene.client);
        scene.world.spawn(scene.client, async move { write(&client, &spend).await });
    }
}

/// Gives the halves of one conflict to two of `holders`, and saves a spend at all five. Returns both addresses.
fn plant(scene: &mut Scene, holders: &[Id]) -> [Address; 2] {
    let (twice, saved) = (scene.world.purse(0), scene.world.purse(1).pay(102).0);
    scene.send_write(holders[0], &twice.pay(100).0);
    scene.send_write(holders[1], &twice.pay(101).0);
    holders[..5].iter().for_each(|holder| scene.send_write(*holder, &saved));
    [twice.pay(100).0.address(), saved.address()]
}

fn assert_known(scene: &Scene, [burnt, saved]: [Address; 2], liars: &[Id], case: &str) {
    let tests = [(burnt, is_burnt as fn(&Record) -> bool), (saved, Record::is_marked)];
    for (address, test) in tests {
        for node in scene.world.group(address).into_iter().filter(|it| !liars.contains(it)) {
            let held = record(&scene.world, node, address);
            assert!(held.as_ref().is_some_and(test), "{case}: {node:?} has {held:?}");
        }
    }
}

#[test]
fn a_collision_of_every_tag_hides_no_saved_spend_and_no_half_of_a_conflict() {
    for retires in [false, true] {
        let mut scene = Scene::new(7 + usize::from(retires));
        let (nodes, mut load) = (scene.world.nodes(), load(&scene));
        // Each tag of a page becomes one that its reader has for another entry.
        let (mut known, mut collisions) = (BTreeMap::new(), 0);
        let mut collide = |reader, _: Option<&Query>, page: &mut Answer| {
            if let Answer::Brief { tagged, .. } = page {
                let tag = *known.entry(reader).or_insert(tagged.tags[0]);
                tagged.tags.fill(tag);
                collisions += 1;
            }
        };
        tamper(&mut scene, &nodes, Duration::from_secs(15), &mut collide, &mut load);
        let groups = [0, 1].map(|coin| scene.world.group(scene.world.purse(coin).key().address()));
        let holders = Vec::from_iter(groups[0].iter().copied().filter(|it| groups[1].contains(it)));
        let planted = plant(&mut scene, &holders);
        if retires {
            // Its entries are old enough for tags, and most likely still unread.
            let second = Duration::from_secs(1);
            tamper(&mut scene, &nodes, second, &mut collide, &mut load);
            scene.world.retire(holders[0]);
        }
        tamper(&mut scene, &nodes, Duration::from_secs(15), &mut collide, &mut load);
        assert!(collisions > 100 && scene.world.has_retired(holders[0]) == retires);
        assert_known(&scene, planted, &[], &format!("with a retirement: {retires}"));
    }
}

#[test]
fn false_tags_of_two_liars_hold_up_no_copy_or_retirement_and_draw_few_questions() {
    for lie in ["unknown tags", "too many", "always more", "a far end", "an early end"] {
        let mut scene = Scene::new(8);
        let groups = [0, 1].map(|coin| scene.world.group(scene.world.purse(coin).key().address()));
        let holders = Vec::from_iter(groups[0].iter().copied().filter(|it| groups[1].contains(it)));
        let (liars, mut lies) = (&holders[4..6], 0);
        let mut falsify = |_, query: Option<&Query>, page: &mut Answer| {
            let (Answer::Brief { end, .. } | Answer::Tail { end, .. }) = page else { return };
            let (mut end, more) = (*end, lie == "always more");
            let (entries, chunks) = (Vec::new(), Vec::new());
            lies += 1;
            if matches!(query, Some(Query::Rest { .. })) && lie != "unknown tags" {
                return *page = Answer::Tail { entries, chunks, end, more };
            }
            end.entries = match lie {
                "a far end" => u64::MAX,
                "an early end" => 0,
                _ => end.entries,
            };
            let count = MAX_LONG_PAGE_ENTRIES as u32 + u32::from(lie == "too many");
            let tagged = Tagged { tags: (0..count).collect(), digest: hash("lie", &lies) };
            *page = Answer::Brief { tagged, entries, chunks, end, more };
        };
        let (mut load, time) = (load(&scene), Duration::from_secs(20));
        let asked = tamper(&mut scene, liars, time, &mut falsify, &mut load);
        let planted = plant(&mut scene, &holders);
        scene.world.retire(holders[0]);
        tamper(&mut scene, liars, time, &mut falsify, &mut load);
        println!("{lie}: {asked} questions");
        assert!(lies > 50 && scene.world.has_retired(holders[0]), "{lie}");
        assert_known(&scene, planted, liars, lie);
        // Two a second on each of the 14 links.
        assert!(asked < 14 * 20 * 2, "{lie}: {asked} questions");
    }
}

/// How many marks the honest nodes take for spends without parents, if both standbys and so many `members` lie.
fn marks_by(members: usize) -> usize {
    let mut scene = Scene::new(9);
    let nodes = scene.world.nodes();
    let orphans = (0..3000).map(|name| scene.world.purse(0).pay(1000 + name).1.pay(1).0);
    let group = scene.world.group(scene.world.purse(0).key().address());
    let is_there = |it: &Spend| scene.world.group(it.address()).iter().all(|id| group.contains(id));
    let saved = |spend: Spend| {
        let tx = spend.signed().unwrap().tx;
        (spend.address(), Record { tx, held: Held::Saved(spend.compact()), rival: None })
    };
    let forged = BTreeMap::from_iter(orphans.filter(is_there).take(40).map(saved));
    assert_eq!(forged.len(), 40);
    let is_honest = |id: &Id| group[members..].contains(id);
    let (honest, liars): (Vec<Id>, Vec<Id>) = nodes.into_iter().partition(is_honest);
    let falsify = |_, query: Option<&Query>, answer: &mut Answer| match (query, answer) {
        (_, Answer::Brief { entries, .. } | Answer::Tail { entries, .. }) => {
            for (&address, record) in &forged {
                let version = Version::Spend(SpendVersion::of(record));
                let kinds = [Kind::Spend, Kind::Marked(ShortId::of(record.tx))];
                entries.extend(kinds.map(|kind| Entry { key: Key { address, kind }, version }));
            }
        }
        (Some(Query::Fetch(keys)), Answer::Items(items)) => {
            let find = |key: &Key| forged.get(&key.address).cloned().map(Item::Spend);
            *items = keys.iter().map(find).collect();
        }
        (Some(Query::Describe(spends)), Answer::Versions(versions)) => {
            *versions = spends.iter().map(|it| forged.get(&it.0).map(SpendVersion::of)).collect();
        }
        _ => {}
    };
    let mut beats = 0;
    let restart = |scene: &mut Scene| {
        beats += 1;
        if beats % 100 == 0 {
            scene.world.crash(honest[0]);
            scene.world.restart(honest[0]);
        }
    };
    tamper(&mut scene, &liars, Duration::from_secs(18), falsify, restart);
    let held = |node: &Id| Vec::from_iter(forged.keys().map(|at| record(&scene.world, *node, *at)));
    honest.iter().flat_map(held).flatten().filter(Record::is_marked).count()
}

#[test]
fn the_logs_of_two_members_and_two_standbys_pass_no_mark_where_those_of_three_members_do() {
    assert_eq!(marks_by(2), 0);
    assert!(marks_by(3) > 0);
}

#[test]
fn halves_that_were_apart_burn_in_time_on_lossy_links_under_a_load_that_leaves_logs_quiet() {
    for seed in 0..4 {
        let mut scene =
            Scene::of(Plan { seed, outputs: Purse::outputs(64), nodes: 7, ..Plan::default() });
        let (nodes, mut load) = (scene.world.nodes(), load(&scene));
        let delay = Duration::from_millis(100);
        scene.world.set_links(Links { delay, jitter: delay, loss: 0.2, ..Links::default() });
        scene.isolate(nodes[0]);
        let halves = [100, 101].map(|name| scene.world.purse(0).pay(name).0);
        let address = halves[0].address();
        for (node, half) in nodes.iter().zip(&halves) {
            while record(&scene.world, *node, address).is_none() {
                scene.send_write(*node, half);
            }
        }
        tamper(&mut scene, &[], Duration::from_secs(10), |_, _, _| {}, &mut load);
        scene.world.heal();
        let healed = scene.world.now();
        let has_burnt = |scene: &Scene, node| {
            record(&scene.world, node, address).is_some_and(|it| is_burnt(&it))
        };
        while !nodes.iter().all(|node| has_burnt(&scene, *node)) {
            assert!(scene.world.now() < healed + BURNT_WITHIN, "seed {seed}");
            load(&mut scene);
            scene.world.run_for(10 * STEP);
        }
        println!("burnt after {:?}", scene.world.now() - healed);
    }
}
