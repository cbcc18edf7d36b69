//! Drives a [`Machine`](thistle_protocol::Machine) on a real socket and clock. Only a busy host gets more than one thread.

mod bucket;
mod crowding;
mod deputies;
mod dial;
mod driver;
mod error;
mod helpers;
mod host;
mod intake;
mod letterbox;
mod load;
pub mod metered;
pub mod names;
mod pacing;
mod porter;
mod singles;
mod socket;
mod statistics;
#[cfg(feature = "wss")]
mod tls;
#[cfg(feature = "wss")]
mod trust;
mod tunnels;
mod udp;
mod versions;
mod waker;
mod wire;

use std::{sync::LazyLock, time::Duration};

pub use driver::{Driver, Tap};
pub use error::RuntimeError;
pub use intake::Link;
pub use statistics::Statistics;
use thistle_protocol::Time;
pub use thistle_transport::VERSION as WIRE_VERSION;
#[cfg(feature = "wss")]
pub use trust::tls_config;
pub use waker::Waker;

/// The time on the clock that all drivers of this process share. It runs on while the machine is suspended,
/// so that nothing old passes for recent.
pub fn now() -> Time {
    let start = uptime_at_start();
    Time::default() + since_boot().saturating_sub(start)
}

/// How long the machine had been up when [`now`] was zero.
pub fn uptime_at_start() -> Duration {
    static START: LazyLock<Duration> = LazyLock::new(since_boot);
    *START
}

fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock).try_into().expect("no time before boot is read")
}

/// 32 bytes of the operating system's randomness.
pub fn random_seed() -> Result<[u8; 32], RuntimeError> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}
