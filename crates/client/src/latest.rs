//! The nodes that last did something, so that it can be believed of more than could be liars.

use std::collections::VecDeque;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;

/// More than the witnesses of the largest group.
const REMEMBERED_NODES: usize = 32;

/// The latest first.
#[derive(Default)]
pub(crate) struct Latest(VecDeque<(PublicKey, Time)>);

impl Latest {
    pub fn note(&mut self, now: Time, node: PublicKey) {
        self.0.retain(|(key, _)| *key != node);
        self.0.truncate(REMEMBERED_NODES - 1);
        self.0.push_front((node, now));
    }

    pub fn of(&self, node: &PublicKey) -> Option<Time> {
        self.0.iter().find(|(key, _)| key == node).map(|(_, time)| *time)
    }

    /// The last time since which so many `nodes` have done it.
    pub fn of_as_many_as(&self, nodes: usize) -> Option<Time> {
        self.0.get(nodes - 1).map(|(_, time)| *time)
    }
}
