//! Which subnets have several users, as a gateway or a carrier's NAT has.
//!
//! There a port may take only as much of the subnet's share as it leaves for the others. The share
//! itself never grows, however many it poses as.

use std::time::Duration;

use thistle_protocol::pace::LONGEST_TIMEOUT;
use thistle_protocol::{Recent, Sender, Subnet, Time};

/// A client that was refused asks again within this time, and must then find room.
pub(crate) const MEMORY: Duration = LONGEST_TIMEOUT.saturating_mul(2);
const REMEMBERED_SUBNETS: usize = 4096;

/// Each subnet's last port, when that was heard, and until when another one counts.
pub(crate) struct Company(Recent<Subnet, (u16, Time, Time)>);

impl Default for Company {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_SUBNETS))
    }
}

impl Company {
    /// Notes `sender`, and says whether another port of its subnet was noted lately.
    pub fn meet(&mut self, now: Time, sender: Sender) -> bool {
        let shared_until = match self.0.get(&sender.subnet) {
            Some(&(port, _, until)) if port == sender.port => until,
            Some(&(_, heard_at, _)) => heard_at + MEMORY,
            None => now,
        };
        self.0.insert(sender.subnet, (sender.port, now, shared_until));
        now < shared_until
    }
}
