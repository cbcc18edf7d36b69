//! The lab's own cuts, whose recorded times the checkers rely on.

use std::time::Duration;

use thistle_client::{Error, Reading};
use thistle_history::FaultKind;

use crate::rig::Rig;

/// More than a node's pipe holds, so that it is slow to learn of the cut.
const EARLIER_CHANGES: usize = 2000;

#[test]
fn a_node_that_is_slow_to_learn_of_a_cut_hears_nothing_sent_after_it() {
    let mut rig = Rig::start(7, 0);
    let (spend, _) = rig.paid_coin();
    let nodes = Vec::from_iter(rig.members(&spend).iter().map(|member| member.key));
    rig.fleet.strike(FaultKind::Pause, &nodes).unwrap();
    (0..EARLIER_CHANGES).for_each(|_| _ = rig.fleet.fault(FaultKind::Loss, 0.0).unwrap());
    rig.fleet.strike(FaultKind::Deafen, &nodes).unwrap();

    let (client, fleet) = (rig.client().with_patience(Duration::from_secs(1)), rig.fleet.clone());
    // The pause lets the requests leave, so that the nodes find them as they wake.
    let resume = async {
        client.sleep(Duration::from_millis(20)).await;
        fleet.strike(FaultKind::Resume, &nodes).unwrap();
    };
    let (reading, ()) = rig.run(futures_util::future::join(client.read(spend.key()), resume));
    assert_eq!(reading.err(), Some(Error::Unavailable), "deaf nodes answered");

    rig.fleet.strike(FaultKind::Heal, &nodes).unwrap();
    assert_eq!(rig.read(&spend), Reading::Valid(spend.compact()));
    rig.finish();
}
