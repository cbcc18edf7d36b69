//! Which halves of each conflict the network is bound to remember.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_money::{Address, TxId};
use thistle_node::Node;
use thistle_world::Id;

use super::record;

/// A node that has had a write for this long, by its own clock, must not lose it in a restart.
const KEEP_LIMIT: Duration = Duration::from_secs(3);

/// The nodes that have had each half for that long, on the disks that they still have.
#[derive(Default)]
pub struct Halves(BTreeMap<(Address, TxId), BTreeSet<Id>>);

impl Halves {
    /// Looks at a node whose turn is complete.
    pub fn note(&mut self, id: Id, node: &Node, address: Address) {
        for (tx, _) in node.writes_at(&address).filter(|(_, age)| *age >= KEEP_LIMIT) {
            self.0.entry((address, tx)).or_default().insert(id);
        }
    }

    /// The node's disk is gone.
    pub fn absolve(&mut self, id: Id) {
        for keepers in self.0.values_mut() {
            keepers.remove(&id);
        }
    }

    /// Whether one of `nodes` has the spend of `tx` now, or any node had to keep it.
    pub fn is_held(&self, nodes: &[&Node], address: Address, tx: TxId) -> bool {
        let holds = |node: &&Node| {
            record(node, address).is_some_and(|record| record.tx == tx || record.rival.is_some())
                || node.writes_at(&address).any(|(written, _)| written == tx)
        };
        nodes.iter().any(holds) || self.0.get(&(address, tx)).is_some_and(|ids| !ids.is_empty())
    }
}
