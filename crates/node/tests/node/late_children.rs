//! A settle that is first sent after its parent has read as burnt is never saved, and so no spend after it.

use thistle_client::{Error, Reading, Settled};
use thistle_protocol::{Message, Refusal, Reply, Request, Stance};
use thistle_world::Verdict;

use crate::{SOON, Scene, lock, record};

#[test]
fn acknowledgements_from_before_a_burn_do_not_pass_a_settle_that_is_sent_after_it() {
    let mut scene = Scene::new(20);
    let (parent, coin) = scene.world.purse(0).pay(100);
    let (lock, group) = (lock(&parent), scene.world.group(parent.address()));
    // The owner has every member's word while the parent is good, and sends no settle.
    let client = scene.world.client(scene.client);
    let write = async move { client.write(&parent).await.unwrap().short };
    let acknowledgements = scene.world.block_on(scene.client, write);
    scene.world.run_for(SOON);

    let ignorant = [group[0], group[1]];
    let silence = scene.world.filter(move |envelope| match envelope.message {
        Message::Request { body: Request::Settle { .. }, .. } | Message::Membership(_) => {
            Verdict::Pass
        }
        _ if ignorant.contains(&envelope.to) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert!(matches!(scene.write(&scene.world.purse(0).pay(200).0), Err(Error::Burnt(_))));
    let client = scene.world.client(scene.client);
    let reading = scene.world.block_on(scene.client, async move { client.read(lock.key).await });
    assert!(matches!(reading, Ok(Reading::Burnt { .. })));

    for node in &group {
        let reply =
            scene.ask(*node, Request::Settle { lock, vouches: Some(acknowledgements.clone()) });
        let Reply::Settle { settle: Stance::Denies, parent } = reply else { panic!("{reply:?}") };
        assert_eq!(matches!(parent, Stance::Speaks(_)), ignorant.contains(node));
    }
    assert_eq!(scene.settle(lock, None), Ok(Settled::Burnt));
    scene.world.lift(silence);
    let child = coin.pay(101).0;
    assert_eq!(scene.write(&child), Err(Error::Refused(Refusal::ParentMissing)));
    scene.world.run_for(SOON);
    for address in [lock.address(), child.address()] {
        assert!(
            scene.world.nodes().iter().all(|node| record(&scene.world, *node, address).is_none())
        );
    }
}
