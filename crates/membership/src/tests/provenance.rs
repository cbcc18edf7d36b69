//! Telling whose a store is from its life alone.

use super::fleet::{Fleet, secret};
use super::wire::seconds;
use crate::is_own_life;

#[test]
fn a_life_shows_its_owner_as_a_founder_after_a_new_disk_and_after_it_has_retired() {
    let mut fleet = Fleet::found(12, 1);
    let check = |fleet: &Fleet| {
        let (disk, network) = (&fleet.nodes[3].disk, fleet.network.id());
        let verdicts = [3, 4].map(|key| is_own_life(disk, network, &secret(key)).unwrap());
        assert_eq!(verdicts, [Some(true), Some(false)]);
    };
    check(&fleet);
    fleet.wipe(3);
    fleet.run_until(seconds(5), Fleet::is_settled);
    check(&fleet);
    fleet.act(3, |node, now| node.retire(now));
    fleet.run_until(seconds(5), |fleet| fleet.all_see(3, |stage| !stage.is_live()));
    check(&fleet);
}
