//! Losses that come before the members can have ruled on a liar's word for a mark.
//!
//! The premise forgives a loss once every cell has sealed without it. A ruling comes a second later, and
//! needs the earlier group. If that has `f+1` members by then that lie or are lost, the survivors hold just
//! what they would if those had saved the spend with `f` liars. No reader may then say that it is not saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_money::Address;
use thistle_world::Id;

/// Members rule a second after they have sealed, and newcomers learn of that a second later.
const RULING_LIMIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct HastyLosses {
    /// When each recent loss was forgiven.
    forgiven: BTreeMap<Id, Duration>,
    /// The keys whose spends such a loss has left undecidable.
    pub undecidable: BTreeSet<Address>,
}

impl HastyLosses {
    pub fn is_any_recent(&self) -> bool {
        !self.forgiven.is_empty()
    }

    pub fn is_recent(&self, id: Id) -> bool {
        self.forgiven.contains_key(&id)
    }

    /// The network is whole at `now`, without the nodes or disks that were `lost`.
    pub fn forgive(&mut self, now: Duration, lost: impl IntoIterator<Item = Id>) {
        self.forgiven.retain(|_, since| now - *since < RULING_LIMIT);
        self.forgiven.extend(lost.into_iter().map(|id| (id, now)));
    }
}

#[cfg(test)]
mod tests {
    use thistle_world::{Plan, World};

    use super::*;

    #[test]
    fn a_forgiven_loss_excuses_nothing_once_the_network_is_whole_two_seconds_later() {
        let (mut losses, at) = (HastyLosses::default(), Duration::from_millis);
        let nodes = World::found(Plan::default()).nodes();
        losses.forgive(at(1000), [nodes[0]]);
        losses.forgive(at(2999), [nodes[1]]);
        assert!(losses.is_recent(nodes[0]));
        losses.forgive(at(3000), []);
        assert!(!losses.is_recent(nodes[0]) && losses.is_recent(nodes[1]));
    }
}
