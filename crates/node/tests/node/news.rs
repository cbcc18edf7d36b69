//! What a node tells an auditor.

use thistle_protocol::{Reply, Request, limits::BASE_WORK};
use thistle_world::{Plan, Purse};

use crate::Scene;
use crate::inboxes::{note, post};

#[test]
fn one_page_of_news_passes_over_thousands_of_notes() {
    let (mut scene, inbox) =
        (Scene::of(Plan { nodes: 4, faults: 1, ..Plan::default() }), Purse::secret(900));
    let node = scene.world.nodes()[0];
    let Reply::News(first) = scene.ask(node, Request::News(None)) else { panic!("no news") };
    for number in 0..3000 {
        assert_eq!(post(&mut scene, node, &inbox, note(number), BASE_WORK), Reply::Done);
    }
    let Reply::News(next) = scene.ask(node, Request::News(Some(first.end))) else {
        panic!("no news")
    };
    assert!(next.end.entries >= first.end.entries + 3000, "{next:?}");
    assert_eq!((next.has_more, next.records), (false, Some(Vec::new())));
}
