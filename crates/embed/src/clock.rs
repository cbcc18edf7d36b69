//! The wall clock.

use web_time::{SystemTime, UNIX_EPOCH};

/// The machine's wall clock, in milliseconds since 1970.
pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
