//! A bridge beside liars, a seal that comes in the middle of a request, lost disks and a switch of level.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Client, Decision, Error, Task};
use thistle_crypto::hash;
use thistle_money::Address;
use thistle_overlay::{Group, GroupId};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::slot::Slot;
use thistle_protocol::{Acknowledgement, Message, Reply, Request, Stance, Statement, position_of};
use thistle_world::{Filter, Id, Plan, Purse, Verdict, World};

use crate::bridges::{ROUND_TRIP, key_beside, scene};
use crate::inboxes::note;
use crate::levels::{NEXT, has_switched, says_due};
use crate::{SOON, Scene, lock, write};

/// The liar, its client, and the request with its id.
type Asked = (Id, Id, u64, Request);

/// Members that agree to all that clients ask and hold nothing, in any name. To other nodes they are honest.
struct Liars {
    group: Group,
    asked: Rc<RefCell<Vec<Asked>>>,
    seed: u64,
}

impl Liars {
    fn new(world: &mut World, address: Address, liars: Vec<Id>, seed: u64) -> Self {
        let (asked, clients) = (Rc::new(RefCell::new(Vec::new())), world.clients());
        let heard = Rc::clone(&asked);
        world.filter(move |envelope| match &envelope.message {
            Message::Request { id, body, .. }
                if liars.contains(&envelope.to) && clients.contains(&envelope.from) =>
            {
                heard.borrow_mut().push((envelope.to, envelope.from, *id, body.clone()));
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        Self { group: world.roster().group(position_of(&address)), asked, seed }
    }

    /// It leaves out up to three places, of which one may lie beyond the group.
    fn name(&self, id: u64, now: Duration) -> GroupId {
        let roll = hash("name", &(self.seed, id, now.as_micros())).0;
        let places = roll[1..].iter().map(|it| usize::from(it % 8));
        self.group.name_without(places.take([0, 0, 1, 1, 1, 2, 2, 3][usize::from(roll[0] % 8)]))
    }

    fn answer(&self, world: &mut World) {
        for (liar, client, id, request) in self.asked.take() {
            let (group, secret) = (self.name(id, world.now()), world.secret(liar));
            let place = self.group.index_of(&secret.public()).unwrap();
            let (network, stage) = (world.network().id(), self.group.members()[place].stage);
            let sign = |address, tx, is_vouch| {
                let said = [(Statement { address, tx, group }, is_vouch)];
                Box::new(
                    Acknowledgement::sign_with_vouches(network, secret, stage, &said).remove(0),
                )
            };
            let show = |slot| Reply::Slot { slot: Box::new(slot), spent: None };
            let body = match request {
                Request::Write { spend, has_settle, .. } => {
                    Reply::Acknowledged(sign(spend.address(), lock(&spend).tx, has_settle))
                }
                Request::Settle { lock, .. } => Reply::Settle {
                    settle: Stance::Speaks(sign(lock.address(), lock.tx, false)),
                    parent: Stance::Speaks(sign(lock.key.address(), lock.tx, true)),
                },
                Request::Prepare { owner, promise, .. } => {
                    show(Slot { promised: Some(promise), ..Slot::empty(owner) })
                }
                Request::Accept { .. } | Request::Post { .. } => Reply::Done,
                Request::List { .. } => {
                    Reply::NoteIds { ids: Vec::new(), more: false, notes: Vec::new() }
                }
                _ => continue,
            };
            world.deliver(liar, client, Message::Reply { id, group, body });
        }
    }

    fn run_for(&self, world: &mut World, duration: Duration) {
        let end = world.now() + duration;
        while world.now() < end {
            world.run_for(ROUND_TRIP / 8);
            self.answer(world);
        }
    }
}

impl Scene {
    fn start<T: 'static>(&self, id: Id, work: impl AsyncFnOnce(Client) -> T + 'static) -> Task<T> {
        let client = self.world.client(id);
        self.world.spawn(id, async move { work(client).await })
    }

    /// Has the handover's messages wait, where `hush` dropped them. The seal then follows the lifting closely.
    fn hold_seal(&mut self, hush: Filter) -> Filter {
        self.world.lift(hush);
        let hold = self.world.filter(|envelope| match envelope.message {
            Message::Handover(_) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        self.world.run_for(SOON / 2);
        hold
    }
}

fn bridges(world: &World, node: Id, address: Address) -> bool {
    let position = position_of(&address);
    world
        .node(node)
        .is_some_and(|it| it.mandate(position).is_some() && it.sealed_group(position).is_none())
}

/// Two clients each reach the liars and three of the five honest members, and then all.
#[test]
fn liars_that_give_any_name_neither_split_a_group_nor_stop_it() {
    let mut bridged = [false; 3];
    for seed in 0..12 {
        let (mut scene, spend) = scene();
        let (address, key) = (spend.address(), key_beside(spend.address()));
        let clients = [scene.client, scene.world.add_client()];
        let hush = scene.change_group(address, 1 + seed as usize % 2);
        for id in clients {
            let learning =
                scene.start(id, async move |it| it.peek(key_beside(address).public()).await);
            scene.world.finish(learning).unwrap();
        }
        let mut honest = scene.world.group(address);
        honest.sort_by_key(|id| hash("order", &(seed, scene.world.peer(*id).key)));
        let liars = Liars::new(&mut scene.world, address, honest.split_off(5), seed);
        let (inbox, first) = (key.public(), spend.clone());
        let ahead =
            (seed >= 6).then(|| scene.start(clients[0], async move |it| write(&it, &first).await));
        let mut post = scene.start(clients[0], async move |it| it.post(inbox, &note(1)).await);
        liars.run_for(&mut scene.world, SOON / 10);
        let has_paid = ahead.is_some_and(|mut it| it.try_take() == Some(Ok(())));
        scene.world.cut(&clients[..1], &honest[..2]);
        scene.world.cut(&clients[1..], &honest[3..]);

        let spends = [spend, scene.world.purse(0).pay(101).0];
        let (mut writes, mut decisions) = (Vec::new(), Vec::new());
        for ((id, spend), value) in clients.into_iter().zip(spends).zip([b"1", b"2"]) {
            let owner = key.clone();
            writes.push(scene.start(id, async move |it| write(&it, &spend).await));
            decisions
                .push(scene.start(id, async move |it| it.decide(&owner, 0, None, value).await));
        }
        liars.run_for(&mut scene.world, SOON / 10);
        let list = |scene: &Scene| {
            let key = key.clone();
            scene.start(clients[1], async move |it| it.list(&key).await)
        };
        let early = post.is_finished().then(|| list(&scene));
        liars.run_for(&mut scene.world, SOON / 5);
        let steps = [early.is_some(), has_paid, decisions.iter().any(Task::is_finished)];
        bridged = std::array::from_fn(|step| bridged[step] || steps[step]);
        scene.world.lift(hush);
        liars.run_for(&mut scene.world, SOON / 4);
        scene.world.heal();
        liars.run_for(&mut scene.world, SOON);
        let late = list(&scene);
        liars.run_for(&mut scene.world, SOON / 10);

        assert_eq!(post.try_take(), Some(Ok(())), "{seed}");
        for mut listing in early.into_iter().chain([late]) {
            assert_eq!(listing.try_take(), Some(Ok(vec![note(1)])), "{seed}");
        }
        let decisions = Vec::from_iter(decisions.iter_mut().map(Task::try_take));
        assert!(matches!(decisions[0], Some(Ok(Decision::Decided(_)))), "{seed}: {decisions:?}");
        assert_eq!(decisions[0], decisions[1], "{seed}");
        let writes = Vec::from_iter(writes.iter_mut().map(Task::try_take));
        let is_burnt = |it: &Option<Result<(), Error>>| matches!(it, Some(Err(Error::Burnt(_))));
        assert!(writes[usize::from(has_paid)..].iter().any(is_burnt), "{seed}: {writes:?}");
    }
    assert_eq!(bridged, [true; 3], "a post, a payment and a decision went over some bridge");
}

/// A survivor is out of reach, so each request needs a newcomer, and so the second answers of the others.
#[test]
fn a_request_that_needs_a_newcomer_ends_whenever_the_seal_comes() {
    let (mut scene, spend) = scene();
    let (address, key) = (spend.address(), key_beside(spend.address()));
    let is_near = |name: &u64| {
        let near = Address::of(&Purse::secret(*name).public());
        position_of(&near).distance(position_of(&address)) >> 56 == 0
    };
    let names = Vec::from_iter((2000..).filter(is_near).take(48));
    let mut coins = Vec::new();
    for (index, name) in (1..).zip(&names[24..]) {
        let (parent, coin) = scene.world.purse(index).pay(*name);
        scene.write(&parent).unwrap();
        coins.push(coin);
    }
    let hush = scene.change_group(address, 2);
    let (inbox, posted) = (key.public(), [note(1)]);
    let post = scene.start(scene.client, async move |it| it.post(inbox, &note(1)).await);
    scene.world.finish(post).unwrap();
    let hold = scene.hold_seal(hush);
    let group = scene.world.group(address);
    let lost = *group.iter().find(|it| bridges(&scene.world, **it, address)).unwrap();
    scene.world.cut(&[lost], &[scene.client]);
    let (mut listings, mut decisions, mut writes) = (Vec::new(), Vec::new(), Vec::new());
    for (step, coin) in coins.iter().enumerate() {
        if step == 12 {
            scene.world.lift(hold);
        }
        let (key, owner) = (key.clone(), Purse::secret(names[step]));
        let child = coin.pay(1).0;
        writes.push(
            scene.start(scene.client, async move |it| it.write_and_settle(&child).await.map(drop)),
        );
        listings.push(scene.start(scene.client, async move |it| it.list(&key).await));
        decisions.push(
            scene.start(scene.client, async move |it| it.decide(&owner, 0, None, b"1").await),
        );
        scene.world.run_for(ROUND_TRIP / 4);
    }
    scene.world.run_for(SOON / 2);
    for (step, (mut listing, mut decision)) in listings.into_iter().zip(decisions).enumerate() {
        assert_eq!(writes[step].try_take(), Some(Ok(())), "{step}");
        assert_eq!(listing.try_take(), Some(Ok(posted.to_vec())), "{step}");
        assert_eq!(decision.try_take(), Some(Ok(Decision::Decided(b"1".to_vec()))), "{step}");
    }
}

#[test]
fn serving_requests_again_at_the_seal_undoes_no_later_one() {
    let (mut scene, spend) = scene();
    let key = key_beside(spend.address());
    let hush = scene.change_group(spend.address(), 1);
    let hold = scene.hold_seal(hush);
    let (owner, inbox) = (key.clone(), key.public());
    let changes = scene.start(scene.client, async move |it| {
        it.post(inbox, &note(1)).await?;
        it.clear(&owner, &[NoteId::of(&note(1))]).await?;
        it.post(inbox, &note(2)).await?;
        it.decide(&owner, 0, None, b"1").await?;
        it.decide(&owner, 1, None, b"2").await
    });
    assert_eq!(scene.world.finish(changes), Ok(Decision::Decided(b"2".to_vec())));
    scene.world.lift(hold);
    scene.world.run_for(SOON);
    let after = scene.start(scene.client, async move |it| {
        (it.list(&key).await, it.decide(&key, 1, None, b"3").await)
    });
    assert_eq!(
        scene.world.finish(after),
        (Ok(vec![note(2)]), Ok(Decision::Decided(b"2".to_vec())))
    );
}

#[test]
fn a_member_on_an_old_or_empty_disk_does_not_bridge_and_loses_no_bridged_payment() {
    for is_wiped in [false, true] {
        let (mut scene, spend) = scene();
        let (address, position) = (spend.address(), position_of(&spend.address()));
        let member = scene.world.group(address)[1];
        let disk = scene.world.snapshot(member);
        let hush = scene.change_group(address, 1);
        scene.write(&spend).unwrap();
        assert!(bridges(&scene.world, member, address));
        if is_wiped {
            scene.world.wipe(member)
        } else {
            scene.world.rollback(member, disk)
        }
        let answers =
            |world: &World| world.node(member).is_some_and(|it| it.mandate(position).is_some());
        assert!(!scene.world.run_until(SOON / 2, answers));
        scene.world.lift(hush);
        scene.world.run_for(SOON);
        let settle =
            scene.start(scene.client, async move |it| it.peek_at_settle(lock(&spend), SOON).await);
        assert!(scene.world.finish(settle).unwrap().saved().is_ok());
        let rival = scene.world.purse(0).pay(101).0;
        assert!(matches!(scene.write(&rival), Err(Error::Burnt(_))));
    }
}

#[test]
fn a_switch_of_level_ends_a_bridge_and_keeps_what_went_over_it() {
    let mut plan = Plan { nodes: 12, outputs: Purse::outputs(1), ..Plan::default() };
    plan.config.membership.levels.highest = NEXT;
    let mut scene = Scene::of(plan);
    let spend = scene.world.purse(0).pay(100).0;
    let (address, position) = (spend.address(), position_of(&spend.address()));
    // Only sealed nodes find a level due, so an outsider switches first, and its proof is kept from the rest.
    let group = scene.world.group(address);
    let first = scene.world.nodes().into_iter().find(|it| !group.contains(it)).unwrap();
    let late = scene.world.filter(move |envelope| match says_due(&envelope.message) {
        true if envelope.to != first => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert!(scene.world.run_until(3 * SOON, |world| has_switched(world, first)));
    let hush = scene.change_group(address, 1);
    scene.write(&spend).unwrap();
    scene.world.lift(late);
    let have_switched = |world: &World| group[1..].iter().all(|it| has_switched(world, *it));
    assert!(scene.world.run_until(12 * SOON, have_switched));
    assert!(scene.world.honest_nodes().all(|(_, it)| it.mandate(position).is_none()));
    scene.world.lift(hush);
    let rival = scene.world.purse(0).pay(101).0;
    assert!(matches!(scene.write(&rival), Err(Error::Burnt(_))));
    let settle =
        scene.start(scene.client, async move |it| it.peek_at_settle(lock(&spend), SOON).await);
    assert!(scene.world.finish(settle).unwrap().saved().is_ok());
}

/// Three are dead, and only two of them are evicted, so four members bridge for as long as the cell is stalled.
#[test]
fn a_stalled_bridge_repeats_settles_and_saves_nothing() {
    let (mut scene, _) = scene();
    let (parent, _) = scene.world.purse(0).pay(100);
    let (address, owner) = (parent.address(), key_beside(parent.address()));
    scene.write(&parent).unwrap();
    scene.world.run_for(SOON);
    let group = scene.world.group(address);
    let hush = scene.change_group(address, 2);
    scene.world.crash(group[2]);
    scene.world.lift(hush);
    assert!(group[3..].iter().all(|it| bridges(&scene.world, *it, address)));
    let accept = scene
        .start(scene.client, async move |it| it.accept(&owner, it.author_ballot(), b"1").await);
    scene.world.run_for(9 * SOON);
    assert!(scene.world.finish(accept).is_err());
    let lock = lock(&parent);
    let asking = scene.start(scene.client, async move |it| {
        (it.count_repeaters(lock).await, it.peek_at_settle(lock, SOON).await)
    });
    assert_eq!(scene.world.finish(asking), (5, Err(Error::Unknown)));
}
