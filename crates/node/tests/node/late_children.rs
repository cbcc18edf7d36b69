//! A spend that is first sent after its parent has read as burnt is never saved.

use std::cell::RefCell;
use std::rc::Rc;

use thistle_client::Error;
use thistle_protocol::{Message, Refusal, Reply};
use thistle_world::Verdict;

use crate::{SOON, Scene, record};

#[test]
fn vouches_from_before_a_burn_do_not_pass_a_write_that_is_sent_after_it() {
    let mut scene = Scene::new(20);
    let coin = scene.paid(100);
    // The owner has every member check the parent while it is good, and holds the vouches up.
    let vouches = Rc::new(RefCell::new(Vec::new()));
    let held = Rc::clone(&vouches);
    let filter = scene.world.filter(move |envelope| match envelope.message {
        Message::Reply { body: Reply::State(_), .. } => {
            held.borrow_mut().push((envelope.from, envelope.to, envelope.message.clone()));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let (child, group) = (coin.pay(101).0, scene.world.group(coin.key().address()));
    group.iter().for_each(|node| scene.send_write(*node, &child));
    group.iter().for_each(|node| scene.world.restart(*node));
    scene.world.lift(filter);
    scene.world.settle();
    assert!(vouches.borrow().len() >= 5 * group.len());

    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
    for (from, to, vouch) in vouches.take() {
        scene.world.send(from, to, vouch);
    }
    assert_eq!(scene.write(&child), Err(Error::Refused(Refusal::ParentBurnt)));
    scene.world.run_for(SOON);
    assert!(group.iter().all(|node| record(&scene.world, *node, child.address()).is_none()));
}
