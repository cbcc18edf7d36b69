//! Asks about doubts again. That follows no log, since their speakers may have left for good.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;
use thistle_protocol::replication::Answer;

use super::Common;
use super::lane::{Lane, Task};
use crate::Result;
use crate::shared::Shared;

/// The least gap between batches while doubts are having their first retry.
const HASTY_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Retries {
    /// By speaker.
    lanes: BTreeMap<PublicKey, Lane>,
    /// When the next batch may follow this one, without waiting for a tick.
    next_at: Option<Time>,
}

impl Retries {
    /// Starts the next batch.
    pub fn start(&mut self, shared: &mut Shared, common: &mut Common) -> Result {
        for (peer, entries) in common.doubts.next_retries(shared, &common.held)? {
            let lane = || Lane::of(Task::Reconsider, shared.now, entries);
            self.lanes.entry(peer).or_insert_with(lane);
        }
        self.next_at = common.doubts.take_haste().then_some(shared.now + HASTY_GAP);
        Ok(())
    }

    pub fn hear(&mut self, shared: &Shared, from: PublicKey, id: u64, answer: &Answer) {
        for (peer, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.awaits(id)) {
            match answer {
                Answer::Versions(versions) => lane.hear_versions(shared, from, versions),
                _ if *peer == from => drop(lane.hear(shared, id, None, answer.clone())),
                _ => {}
            }
        }
    }

    pub fn advance(&mut self, shared: &mut Shared, common: &mut Common) -> Result {
        for (peer, mut lane) in std::mem::take(&mut self.lanes) {
            match lane.advance(shared, common, peer, None, &mut false)? {
                None => drop(self.lanes.insert(peer, lane)),
                Some(_) => {
                    lane.abandon(common);
                    common.has_grown = true;
                }
            }
        }
        if self.lanes.is_empty() && self.next_at.is_some_and(|at| at <= shared.now) {
            self.start(shared, common)?;
        }
        Ok(())
    }

    pub fn due(&self) -> Option<Time> {
        self.lanes.values().map(Lane::due).min().or(self.next_at)
    }
}
