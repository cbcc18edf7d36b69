//! What Linux shows of the machine's present boot, in containers too.

use std::fs;

use thistle_crypto::{Hash, hash};
use thistle_node::Boot;

/// It is drawn at each boot.
pub(crate) fn machine_secret() -> Option<Hash> {
    const PATH: &str = "/proc/sys/kernel/random/boot_id";
    let warn = |error: &_| tracing::warn!(%error, "cannot read {PATH}, so will never stand aside");
    fs::read(PATH).inspect_err(warn).ok().map(|id| hash("thistle/machine-secret", &id))
}

pub(crate) fn of(machine_secret: Hash) -> Boot {
    // A container's clock may be shifted from the machine's. A kernel that lacks the file shifts none.
    let shift = fs::read("/proc/self/timens_offsets").ok();
    let id = hash("thistle/boot", &(machine_secret, shift));
    Boot { id, uptime: thistle_runtime::uptime_at_start() }
}
