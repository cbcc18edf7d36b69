//! Parent checks that the writer starts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Error;
use thistle_money::Spend;
use thistle_protocol::{Message, Refusal, Request, Tip, position_of};
use thistle_world::Verdict;

use crate::{SOON, Scene, record};

fn count(scene: &mut Scene, counts: fn(&Message) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = Rc::clone(&count);
    scene.world.filter(move |envelope| {
        counted.update(|count| count + usize::from(counts(&envelope.message)));
        Verdict::Pass
    });
    count
}

fn is_check(message: &Message) -> bool {
    matches!(message, Message::Request { body: Request::Check { .. }, .. })
}

fn send_to_all(scene: &mut Scene, request: Request) {
    let group = scene.world.roster().group(position_of(&request.address())).id();
    for node in scene.world.group(request.address()) {
        scene.world.send(scene.client, node, Message::request(1, group, request.clone()));
    }
}

fn tip(scene: &mut Scene, child: &Spend) {
    let (parent, token) =
        (scene.world.purse(0).key().address(), Tip::token(&child.signed().unwrap()));
    send_to_all(scene, Request::Tip(Tip { parent, child: child.address(), token }));
}

fn write_tipped(scene: &mut Scene, child: &Spend) {
    let spend = Box::new(child.clone());
    send_to_all(scene, Request::Write { spend, wait_for_parents: false, is_tipped: true });
}

/// The standbys are left out, since they copy from the members in their own time.
fn holders(scene: &Scene, spend: &Spend) -> usize {
    let standbys = crate::standbys::nearest(&scene.world, spend.address(), 9).split_off(7);
    let nodes = scene.world.nodes().into_iter().filter(|node| !standbys.contains(node));
    nodes.filter(|node| record(&scene.world, *node, spend.address()).is_some()).count()
}

#[test]
fn a_tipped_write_needs_no_check() {
    let mut scene = Scene::new(20);
    let (child, checks) = (scene.paid(100).pay(101).0, count(&mut scene, is_check));
    scene.write(&child).unwrap();
    scene.world.run_for(SOON);
    assert_eq!((checks.get(), holders(&scene, &child)), (0, 7));
}

#[test]
fn a_write_whose_vouches_are_all_lost_is_saved_by_asking() {
    let mut scene = Scene::new(20);
    let child = scene.paid(100).pay(101).0;
    scene.world.filter(|envelope| match envelope.message {
        Message::Vouch(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.write(&child).unwrap();
}

#[test]
fn vouches_wait_a_moment_for_their_write() {
    let mut scene = Scene::new(20);
    let (child, checks) = (scene.paid(100).pay(101).0, count(&mut scene, is_check));
    tip(&mut scene, &child);
    scene.world.run_for(Duration::from_millis(500));
    assert_eq!(holders(&scene, &child), 0);
    write_tipped(&mut scene, &child);
    scene.world.run_for(SOON);
    assert_eq!((checks.get(), holders(&scene, &child)), (0, 7));
}

#[test]
fn vouches_cannot_be_parked_until_the_parent_has_burnt() {
    let mut scene = Scene::new(20);
    let child = scene.paid(100).pay(101).0;
    tip(&mut scene, &child);
    scene.world.run_for(Duration::from_millis(300));
    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
    scene.world.run_for(Duration::from_secs(1));
    write_tipped(&mut scene, &child);
    scene.world.run_for(SOON);
    assert_eq!(holders(&scene, &child), 0);
}

#[test]
fn vouches_for_one_spend_do_not_serve_another_of_its_key() {
    let mut scene = Scene::new(20);
    let coin = scene.paid(100);
    tip(&mut scene, &coin.pay(101).0);
    scene.world.run_for(Duration::from_millis(200));
    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
    assert_eq!(scene.write(&coin.pay(102).0), Err(Error::Refused(Refusal::ParentBurnt)));
}

#[test]
fn a_tip_that_is_sent_again_for_a_late_write_is_served_again() {
    let mut scene = Scene::new(20);
    let (child, checks) = (scene.paid(100).pay(101).0, count(&mut scene, is_check));
    tip(&mut scene, &child);
    scene.world.run_for(Duration::from_secs(2));
    tip(&mut scene, &child);
    write_tipped(&mut scene, &child);
    scene.world.run_for(SOON);
    assert_eq!((checks.get(), holders(&scene, &child)), (0, 7));
}

#[test]
#[should_panic(expected = "saved after the burn")] // Known bug: child-saved-after-parent-read-burnt
fn vouches_from_before_a_burn_do_not_pass_a_write_that_is_sent_after_it() {
    let mut scene = Scene::new(20);
    let child = scene.paid(100).pay(101).0;
    tip(&mut scene, &child);
    scene.world.run_for(Duration::from_millis(300));
    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
    write_tipped(&mut scene, &child);
    scene.world.run_for(SOON);
    assert_eq!(holders(&scene, &child), 0, "saved after the burn");
}
