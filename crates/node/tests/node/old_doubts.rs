//! Marks that only an evicted member could second, and the retirement of one who gave them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_protocol::Message;
use thistle_world::{Id, Verdict};

use crate::Scene;
use crate::lone_marks::strand;

/// Returns the first node, which has begun to retire.
fn retire_after_lone_marks(count: u32) -> (Scene, Id) {
    let mut scene = Scene::new(9);
    let nodes = scene.world.nodes();
    scene.world.crash(nodes[8]);
    scene.world.run_for(Duration::from_secs(60));
    strand(&mut scene, count);
    scene.world.run_for(Duration::from_secs(5));
    scene.world.retire(nodes[0]);
    (scene, nodes[0])
}

#[test]
fn a_flood_of_them_holds_it_up_no_longer_than_a_few() {
    for count in [40, 1000] {
        let (mut scene, leaver) = retire_after_lone_marks(count);
        let (world, limit) = (&mut scene.world, Duration::from_secs(160));
        assert!(world.run_until(limit, |world| world.has_retired(leaver)), "still there: {count}");
    }
}

#[test]
fn nobody_goes_on_reading_the_log_of_one_that_has_retired() {
    let (mut scene, leaver) = retire_after_lone_marks(40);
    let world = &mut scene.world;
    assert!(world.run_until(Duration::from_secs(200), |world| world.has_retired(leaver)));
    world.crash(leaver);
    world.run_for(Duration::from_secs(30));
    let questions = Rc::new(Cell::new(0));
    let tap = Rc::clone(&questions);
    world.filter(move |envelope| {
        let counts = envelope.to == leaver && matches!(envelope.message, Message::Replication(_));
        tap.update(|count| count + u32::from(counts));
        Verdict::Pass
    });
    world.run_for(Duration::from_secs(60));
    assert_eq!(questions.get(), 0, "questions");
    assert!(world.honest_nodes().all(|(_, node)| node.status().repair_backlog == 0));
}
