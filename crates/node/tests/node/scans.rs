//! Whose word an auditor may count.

use std::time::Duration;

use thistle_overlay::Prefix;
use thistle_protocol::{Reply, Request, position_of};
use thistle_store::MemoryStore;

use crate::Scene;

#[test]
fn a_member_on_an_empty_store_vouches_for_no_page() {
    let mut scene = Scene::new(20);
    let spend = scene.world.purse(0).pay(100).0;
    scene.write(&spend).unwrap();
    let (group, position) = (scene.world.group(spend.address()), position_of(&spend.address()));
    let scan = Request::Scan { prefix: Prefix::of(position, 64), after: None, is_brief: true };
    let vouches = |reply| matches!(reply, Reply::Scanned { sealed_in: Some(_), .. });
    assert!(vouches(scene.ask(group[0], scan.clone())));
    group.iter().for_each(|member| scene.world.crash(*member));
    group[..5].iter().for_each(|member| scene.world.rollback(*member, MemoryStore::new()));
    for _ in 0..20 {
        scene.world.run_for(Duration::from_secs(1));
        for member in &group[..5] {
            assert!(
                !vouches(scene.ask(*member, scan.clone())),
                "an empty store vouches for a page"
            );
        }
    }
}
