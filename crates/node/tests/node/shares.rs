//! A subnet is charged for the replies that it draws, and for the checks that it starts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Accepted;
use thistle_crypto::{SecretKey, hash, puzzle};
use thistle_money::{Address, Amount, Effect, Input, Transaction};
use thistle_overlay::GroupId;
use thistle_protocol::inbox::{Keeper, NoteId, Pass, toll_subject};
use thistle_protocol::limits::{BASE_WORK, MAX_SLOT_VALUE_BYTES};
use thistle_protocol::{Message, Reply, Request, SpendState};
use thistle_world::{Envelope, Id, Purse, Verdict};

use crate::inboxes::note;
use crate::{SOON, Scene};

fn sum(scene: &mut Scene, measure: impl Fn(&Envelope) -> usize + 'static) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = Rc::clone(&total);
    scene.world.filter(move |envelope| {
        counted.update(|total| total + measure(envelope));
        Verdict::Pass
    });
    total
}

/// Sends `node` one request each millisecond.
fn flood(scene: &mut Scene, flooder: Id, node: Id, requests: impl Iterator<Item = Request>) {
    flood_at(1, scene, flooder, node, requests);
}

fn flood_at(
    per_millisecond: u64,
    scene: &mut Scene,
    flooder: Id,
    node: Id,
    requests: impl Iterator<Item = Request>,
) {
    for (id, request) in (1..).zip(requests) {
        scene.world.send(flooder, node, Message::request(id, GroupId::NONE, request));
        if id % per_millisecond == 0 {
            scene.world.run_for(Duration::from_millis(1));
        }
    }
}

fn bytes_to(scene: &mut Scene, client: Id) -> Rc<Cell<usize>> {
    sum(scene, move |it| if it.to == client { it.message.encode().len() } else { 0 })
}

fn replies_to(scene: &mut Scene, client: Id, counts: fn(&Reply) -> bool) -> Rc<Cell<usize>> {
    sum(scene, move |it| {
        let is_one = matches!(&it.message, Message::Reply { body, .. } if counts(body));
        usize::from(it.to == client && is_one)
    })
}

/// For an inbox of the reader's own.
fn pass(scene: &Scene, reader: Id) -> Pass {
    let key = scene.world.peer(reader).key;
    Pass::new(scene.world.network().id(), &SecretKey::from_seed(&key.0), &key)
}

fn watch(pass: Pass) -> Request {
    Request::List { pass, after: None, watch: true }
}

fn post(pass: &Pass, number: u32) -> Request {
    let (inbox, note) = (Address::of(&pass.inbox), Box::new(note(number)));
    let nonce = puzzle::solve(&toll_subject(&inbox, NoteId::of(&note)), BASE_WORK);
    Request::Post { inbox, note, nonce }
}

/// Returns the peek at a slot of the largest size.
fn fill_a_slot(scene: &mut Scene, flooder: Id) -> Request {
    store_in_slot(scene, flooder, MAX_SLOT_VALUE_BYTES)
}

fn store_in_slot(scene: &mut Scene, writer: Id, bytes: usize) -> Request {
    let (client, owner) = (scene.world.client(writer), Purse::secret(bytes as u64));
    let peek = Request::Peek(owner.public());
    let stored = scene.world.block_on(writer, async move {
        client.accept(&owner, client.author_ballot(), &vec![1; bytes]).await
    });
    assert_eq!(stored, Ok(Accepted::Decided));
    peek
}

#[test]
fn small_requests_for_a_large_slot_draw_only_their_subnets_share_of_bytes() {
    let mut scene = Scene::new(7);
    let (flooder, node) = (scene.world.add_client(), scene.world.nodes()[0]);
    let peek = fill_a_slot(&mut scene, flooder);
    let sent =
        sum(&mut scene, move |it| if it.to == flooder { it.message.encode().len() } else { 0 });
    flood(&mut scene, flooder, node, std::iter::repeat_n(peek.clone(), 2000));
    assert!(sent.get() < 12 << 20, "{} bytes in two seconds", sent.get());

    // Another subnet is served meanwhile.
    let (other, before) = (scene.client, sent.get());
    let served =
        sum(&mut scene, move |it| if it.to == other { it.message.encode().len() } else { 0 });
    flood(&mut scene, other, node, std::iter::once(peek));
    scene.world.run_for(Duration::from_millis(20));
    assert!(before > MAX_SLOT_VALUE_BYTES && served.get() > MAX_SLOT_VALUE_BYTES);
}

#[test]
fn small_requests_from_three_subnets_leave_room_on_a_link_of_100_mbit() {
    let mut scene = Scene::new(7);
    let (flooders, node) = ([(); 3].map(|()| scene.world.add_client()), scene.world.nodes()[0]);
    let peek = fill_a_slot(&mut scene, flooders[0]);
    let sent =
        sum(
            &mut scene,
            move |it| {
                if flooders.contains(&it.to) { it.message.encode().len() } else { 0 }
            },
        );
    for id in 1..=500 {
        for flooder in flooders {
            scene.world.send(flooder, node, Message::request(id, GroupId::NONE, peek.clone()));
        }
        scene.world.run_for(Duration::from_millis(4));
    }
    assert!(sent.get() * 8 / 2 < 100_000_000, "they fill the link: {} bytes in 2 s", sent.get());
}

#[test]
fn forty_subnets_neither_fill_that_link_nor_keep_a_modest_reply_from_another() {
    assert_served_beside_forty_subnets(4000);
}

#[test]
fn nor_do_they_keep_a_large_one_from_it() {
    assert_served_beside_forty_subnets(100_000);
}

fn assert_served_beside_forty_subnets(reply_bytes: usize) {
    let mut scene = Scene::new(7);
    let (flooders, node) = ([(); 40].map(|()| scene.world.add_client()), scene.world.nodes()[0]);
    let other = scene.client;
    // The smaller ones take whatever the largest leave.
    let peeks =
        [1, 4, 16, 64].map(|part| store_in_slot(&mut scene, other, MAX_SLOT_VALUE_BYTES / part));
    let wanted = store_in_slot(&mut scene, other, reply_bytes);
    scene.world.run_for(Duration::from_secs(1));
    let bytes = |it: &Envelope| it.message.encode().len();
    let sent = sum(&mut scene, move |it| if flooders.contains(&it.to) { bytes(it) } else { 0 });
    let served = sum(&mut scene, move |it| usize::from(it.to == other && bytes(it) > reply_bytes));
    for round in 0..80 {
        for flooder in flooders {
            let peek = peeks[round % 10 % peeks.len()].clone();
            scene.world.send(flooder, node, Message::request(round as u64, GroupId::NONE, peek));
        }
        if round % 20 == 9 {
            flood(&mut scene, other, node, std::iter::once(wanted.clone()));
        }
        scene.world.run_for(Duration::from_millis(25));
    }
    assert!(sent.get() * 8 / 2 < 100_000_000, "they fill the link: {} bytes in 2 s", sent.get());
    assert_eq!(served.get(), 4, "another subnet goes without");
}

#[test]
fn junk_with_sixteen_parents_starts_no_more_checks_than_the_room_for_writes_allows() {
    let mut scene = Scene::new(7);
    let (flooder, node) = (scene.world.add_client(), scene.world.nodes()[0]);
    let (network, coin) = (scene.world.network().id(), scene.world.purse(0).input);
    let junk = (0..2000).map(|number| {
        let key = |parent| Purse::output((1 + number) << 8 | parent, Amount(1)).key;
        let inputs = (0..16).map(|parent| Input { key: key(parent), amount: Amount(1), ..coin });
        let effect = Effect::Pay(vec![Purse::output(1000 + number, Amount(16))]);
        let unwritten = Transaction { inputs: inputs.collect(), effect }.assemble(network).unwrap();
        let spend = Purse::paid_by(network, &unwritten, 0, 1000 + number).pay(1).0;
        Request::write(Box::new(spend))
    });
    let checks = sum(&mut scene, |envelope| {
        usize::from(matches!(
            envelope.message,
            Message::Request { body: Request::Check { .. }, .. }
        ))
    });
    flood(&mut scene, flooder, node, junk);
    // Each parent is asked of the six other members.
    assert!(checks.get() < 5000 * 6, "{} checks for junk", checks.get());
    let honest = scene.paid(100).pay(101).0;
    assert!(matches!(scene.offer(node, &honest), thistle_protocol::Reply::Acknowledged(_)));
}

#[test]
fn pushes_draw_only_their_subnets_share_and_a_watcher_that_misses_one_is_told_to_list() {
    let mut scene = Scene::new(7);
    let (flooder, node) = (scene.world.add_client(), scene.world.nodes()[0]);
    let (pass, sent) = (pass(&scene, flooder), bytes_to(&mut scene, flooder));
    let told =
        replies_to(&mut scene, flooder, |it| matches!(it, Reply::NoteIds { more: true, .. }));
    let posts = (0..1000).map(|number| post(&pass, number));
    flood(&mut scene, flooder, node, std::iter::repeat_n(watch(pass), 16).chain(posts));
    assert!(sent.get() < 6 << 20, "{} bytes in one second", sent.get());
    assert!(told.get() > 0);
}

#[test]
fn zones_draw_only_their_subnets_share_whether_asked_for_or_sent_as_corrections() {
    let mut scene = Scene::new(13);
    let (node, address) = (scene.world.nodes()[0], Address(hash("address", &0)));
    let wrong = borsh::from_slice(&[7; size_of::<GroupId>()]).unwrap();
    for (group, request) in
        [(GroupId::NONE, Request::Locate(address)), (wrong, Request::Read(address))]
    {
        let flooder = scene.world.add_client();
        let sent = bytes_to(&mut scene, flooder);
        for id in 0..15_000 {
            scene.world.send(flooder, node, Message::request(id, group, request.clone()));
            scene.world.run_for(Duration::from_secs(1) / 15_000);
        }
        assert!((3 << 20..6 << 20).contains(&sent.get()), "{} bytes in one second", sent.get());
    }
}

#[test]
fn one_address_that_watches_all_it_can_takes_no_watch_from_an_earlier_or_a_later_one() {
    let mut scene = Scene::new(7);
    let [early, flooder, late] = [(); 3].map(|()| scene.world.add_client());
    let node = scene.world.nodes()[0];
    let start = |scene: &mut Scene, shop| {
        flood(scene, shop, node, std::iter::once(watch(pass(scene, shop))));
        scene.world.run_for(Duration::from_millis(500));
    };
    start(&mut scene, early);
    let own = pass(&scene, flooder);
    let others = (0..140_000u128).map(|it| watch(Pass { keeper: Keeper(it.to_le_bytes()), ..own }));
    flood_at(40, &mut scene, flooder, node, others);
    start(&mut scene, late);
    for shop in [early, late] {
        let pushed = replies_to(&mut scene, shop, |it| matches!(it, Reply::Notes(_)));
        assert_eq!(scene.ask(node, post(&pass(&scene, shop), 1)), Reply::Done);
        assert_eq!(pushed.get(), 1, "no note is pushed");
    }
}

#[test]
fn one_address_that_checks_all_it_can_keeps_no_other_check_from_being_held() {
    let mut scene = Scene::new(7);
    let ([flooder, other], node) =
        ([(); 2].map(|()| scene.world.add_client()), scene.world.nodes()[0]);
    let spend = scene.paid(100).pay(101).0;
    let absent = (0..40_000).map(|it| Request::Check(Address(hash("absent", &it))));
    flood_at(100, &mut scene, flooder, node, absent);
    flood(&mut scene, other, node, std::iter::once(Request::Check(spend.address())));
    scene.world.run_for(Duration::from_millis(200));
    let told = replies_to(&mut scene, other, |it| *it != Reply::State(SpendState::Absent));
    assert!(matches!(scene.offer(node, &spend), Reply::Acknowledged(_)));
    assert_eq!(told.get(), 1, "its check was not held");
}

#[test]
fn a_write_brings_no_more_places_for_certificates_than_a_spend_can_have_parents() {
    let spend = Box::new(Scene::new(7).world.purse(0).pay(1).0);
    let write = Request::Write { spend, parents: vec![None; 200_000], has_settle: false };
    let Ok(Request::Write { parents, .. }) = borsh::from_slice(&borsh::to_vec(&write).unwrap())
    else {
        panic!("it is no write")
    };
    assert_eq!(parents.len(), thistle_money::MAX_INPUTS, "it swells in the backlog");
}

/// The notes that each of so many watchers is pushed, when 6,000 come in a second.
fn pushes_to(watchers: usize) -> Vec<usize> {
    let mut scene = Scene::new(7);
    let (nodes, payer) = (scene.world.nodes(), scene.world.add_client());
    let copies = Vec::from_iter((0..watchers).map(|_| scene.world.add_client()));
    let (secret, network) = (Purse::secret(900), scene.world.network().id());
    let counts = Vec::from_iter(copies.into_iter().map(|copy| {
        let pass = Pass::new(network, &secret, &scene.world.peer(copy).key);
        for node in &nodes {
            scene.world.send(copy, *node, Message::request(0, GroupId::NONE, watch(pass)));
        }
        sum(&mut scene, move |it| {
            let is_note = matches!(it.message, Message::Reply { body: Reply::Notes(_), .. });
            usize::from(is_note && it.to == copy)
        })
    }));
    scene.world.run_for(SOON);
    for number in 0..6000 {
        let (inbox, note) = (Address::of(&secret.public()), Box::new(note(number)));
        let nonce = puzzle::solve(&toll_subject(&inbox, NoteId::of(&note)), 4 * BASE_WORK);
        let post =
            Message::request(number.into(), GroupId::NONE, Request::Post { inbox, note, nonce });
        nodes.iter().for_each(|node| scene.world.send(payer, *node, post.clone()));
        if number % 6 == 0 {
            scene.world.run_for(Duration::from_millis(1));
        }
    }
    scene.world.run_for(SOON);
    counts.iter().map(|it| it.get()).collect()
}

#[test]
fn a_busy_inbox_pushes_every_note_to_standbys_too_but_is_no_amplifier() {
    let pushes = pushes_to(3);
    assert!(pushes.iter().all(|it| *it >= 3 * 6000), "{pushes:?}");
    let bytes = pushes_to(16).iter().sum::<usize>() / 7 * thistle_money::NOTE_BYTES;
    assert!(
        bytes < 6000 * thistle_money::NOTE_BYTES + (12 << 20),
        "{bytes} bytes from each member"
    );
}

#[test]
fn a_busy_inboxs_watcher_gets_every_note_pushed_by_three_members_within_its_share() {
    let mut scene = Scene::new(7);
    let (shop, nodes) = (scene.client, scene.world.nodes());
    let (pass, payer) = (pass(&scene, shop), scene.world.add_client());
    for node in &nodes {
        scene.world.send(shop, *node, Message::request(0, GroupId::NONE, watch(pass)));
    }
    scene.world.run_for(SOON);
    let pushes = Rc::new([const { Cell::new(0) }; 6000]);
    let counts = Rc::clone(&pushes);
    sum(&mut scene, move |it| {
        if let Message::Reply { body: Reply::Notes(notes), .. } = &it.message {
            let number = u32::from_le_bytes(*notes[0].0.first_chunk().unwrap());
            counts[number as usize].update(|count| count + 1);
        }
        0
    });
    for number in 0..pushes.len() as u32 {
        let (inbox, note) = (Address::of(&pass.inbox), Box::new(note(number)));
        let nonce = puzzle::solve(&toll_subject(&inbox, NoteId::of(&note)), 4 * BASE_WORK);
        let post =
            Message::request(number.into(), GroupId::NONE, Request::Post { inbox, note, nonce });
        nodes.iter().for_each(|node| scene.world.send(payer, *node, post.clone()));
        if number % 6 == 0 {
            scene.world.run_for(Duration::from_millis(1));
        }
    }
    scene.world.run_for(SOON);
    assert!(pushes[..400].iter().all(|it| it.get() == 7), "the first are pushed by fewer");
    assert!(pushes[600..].iter().all(|it| it.get() == 3), "{:?}", &pushes[600..]);
}
