//! The wait of a node on a store of release 0.4.0 or earlier: see [`Vigil`](thistle_membership::Vigil).
//!
//! The node is open, so that it can be asked for its status. But it gets no turn, so it commits nothing.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use thistle_node::Node;
use thistle_runtime::Driver;

use crate::DaemonError;
use crate::listener::Job;
use crate::seeds::Seeds;
use crate::status::Meter;

/// Returns when the fleet has been upgraded, or at `stop`. The node is of no use afterwards.
pub fn wait(
    node: &mut Node,
    driver: &mut Driver,
    mut seeds: Seeds,
    jobs: &Receiver<Job>,
    stop: &AtomicBool,
) -> Result<(), DaemonError> {
    tracing::info!("the store is of an earlier release; waiting until the fleet has been upgraded");
    // Told of this version by three seeds, an earlier release's wallets would give up on a fleet that works.
    driver.ignore_other_versions();
    driver.set_home(node.whereabouts().address.ip());
    let (mut vigil, mut meter) = (node.vigil(), Meter::new(driver));
    while !vigil.is_over() && !stop.load(Ordering::Relaxed) {
        driver.turn(&mut vigil, Duration::MAX)?;
        meter.follow(driver);
        seeds.advance(node);
        node.follow_vigil(&mut vigil);
        jobs.try_iter().for_each(|job| job(node, meter.read(driver)));
    }
    Ok(())
}
