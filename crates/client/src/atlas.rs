//! Learning zones before they are needed, so that no payment waits for a lookup.

use std::time::Duration;

use futures_util::future::join_all;
use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_overlay::Position;

use crate::Client;
use crate::routes::{MAX_SAVED_ZONES, MAX_ZONES};

/// Lookups at once, and the least time for them: at most 64 a second, each to one group.
const LOOKUPS_PER_WAVE: usize = 16;
const WAVE_TIME: Duration = Duration::from_millis(250);
/// A zone that splits leaves a gap, and a lookup can fail.
const RETRY_GAP: Duration = Duration::from_secs(30);

/// An address at `position`.
fn address_at(position: Position) -> Address {
    let mut bytes = [0; 32];
    let position = position.0.to_be_bytes();
    bytes[..position.len()].copy_from_slice(&position);
    Address(Hash(bytes))
}

impl Client {
    /// Whether no operation needs a lookup, unless a zone has changed.
    pub fn knows_all_zones(&self) -> bool {
        self.routes().is_whole()
    }

    /// Learns some more zones unless the network is busy, and then pauses. A long run calls it in a loop.
    ///
    /// Clients that share their routes share the work. Known zones are not asked about again: the first
    /// request that goes to a changed group corrects them. A network of more zones than a client holds is
    /// not learnt whole.
    pub async fn learn_some_zones(&self) {
        let has_learnt = !self.is_network_busy() && self.learn_wave(MAX_ZONES / 8 * 7).await;
        self.sleep(if has_learnt { WAVE_TIME } else { RETRY_GAP }).await;
    }

    /// Learns every zone, if the network is so small that [`save_routes`](Self::save_routes) keeps them
    /// all. A short run should do this beside its work, for the sake of the next.
    pub async fn learn_zones_to_save(&self) {
        let is_small = || self.routes().likely_count() <= MAX_SAVED_ZONES;
        while is_small() && !self.is_network_busy() && self.learn_wave(MAX_SAVED_ZONES).await {}
    }

    /// Looks up some unknown zones, while fewer than `most` are known. Returns whether all were found.
    async fn learn_wave(&self, most: usize) -> bool {
        let unknown = {
            let routes = self.routes();
            // The first zone shows how wide they are.
            let room = if routes.count() == 0 { 1 } else { most.saturating_sub(routes.count()) };
            routes.unknown(room.min(LOOKUPS_PER_WAVE))
        };
        let found = join_all(unknown.iter().map(|it| self.find_group(address_at(*it)))).await;
        !found.is_empty() && found.iter().all(Result::is_ok)
    }
}
