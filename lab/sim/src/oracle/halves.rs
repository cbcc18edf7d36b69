//! Which halves of each conflict the network is bound to remember.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_money::{Address, TxId};
use thistle_node::Node;
use thistle_protocol::replication::SpendVersion;
use thistle_world::Id;

use super::record;

/// A node that has had a write for this long, by its own clock, must not lose it in a restart.
const KEEP_LIMIT: Duration = Duration::from_secs(3);

/// The nodes that have had each half for that long or in a record, on the disks that they still have.
#[derive(Default)]
pub struct Halves {
    keepers: BTreeMap<(Address, TxId), BTreeSet<Id>>,
    /// Those that have had both.
    burners: BTreeMap<Address, BTreeSet<Id>>,
}

impl Halves {
    /// Looks at a node whose turn is complete.
    pub fn note(&mut self, id: Id, node: &Node, address: Address) {
        for (tx, _) in node.writes_at(&address).filter(|(_, age)| *age >= KEEP_LIMIT) {
            self.keepers.entry((address, tx)).or_default().insert(id);
        }
    }

    /// The node has synced a record of this version. It may drop that only once others have it.
    pub fn note_record(&mut self, id: Id, address: Address, version: SpendVersion) {
        self.keepers.entry((address, version.tx)).or_default().insert(id);
        if version.is_burnt {
            self.burners.entry(address).or_default().insert(id);
        }
    }

    /// The node's disk is gone.
    pub fn absolve(&mut self, id: Id) {
        for keepers in self.keepers.values_mut().chain(self.burners.values_mut()) {
            keepers.remove(&id);
        }
    }

    /// Whether one of `nodes` has the spend of `tx` now, or any node had to keep it.
    pub fn is_held(&self, nodes: &[&Node], address: Address, tx: TxId) -> bool {
        let holds = |node: &&Node| {
            record(node, address).is_some_and(|record| record.tx == tx || record.rival.is_some())
                || node.writes_at(&address).any(|(written, _)| written == tx)
        };
        let bound = self.keepers.get(&(address, tx)).into_iter().chain(self.burners.get(&address));
        nodes.iter().any(holds) || bound.flatten().next().is_some()
    }
}
