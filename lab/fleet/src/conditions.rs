//! What the lab does to datagrams. Every process applies the same rules to what it receives.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, RwLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_history::FaultKind;
use thistle_protocol::Peer;
use thistle_runtime::Driver;

/// The state of all links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// Added in each direction.
    pub delay: Duration,
    /// The share of datagrams that each link loses.
    pub loss: f64,
    /// The partitions that stand, oldest first, each with the nodes that it cuts off. They
    /// go by key, since a node sends from two ports.
    pub cuts: Vec<(FaultKind, BTreeSet<PublicKey>)>,
    /// Nodes join and retire at once, without waiting their turn.
    pub is_hasty: bool,
    /// Clients that are on the cut-off side of every partition.
    pub far_clients: BTreeSet<SocketAddr>,
}

impl Conditions {
    fn blocks(&self, from: Peer, to: Peer) -> bool {
        self.cuts.iter().any(|(kind, nodes)| {
            match [from, to]
                .map(|end| nodes.contains(&end.key) || self.far_clients.contains(&end.address))
            {
                [true, false] => *kind != FaultKind::Deafen,
                [false, true] => *kind != FaultKind::Mute,
                _ => false,
            }
        })
    }
}

/// One process's copy of the conditions, shared by its sockets.
#[derive(Clone, Default)]
pub struct Links(Arc<RwLock<Conditions>>);

impl Links {
    /// Replaces the conditions.
    pub fn set(&self, conditions: Conditions) {
        *self.0.write().expect("no holder panics") = conditions;
    }

    pub(crate) fn is_hasty(&self) -> bool {
        self.0.read().expect("no holder panics").is_hasty
    }

    /// Applies the conditions to `driver`'s socket from now on.
    pub fn govern(&self, driver: &mut Driver) {
        let (links, here) =
            (self.clone(), Peer { key: driver.key(), address: driver.local_address() });
        driver.set_link(Box::new(move |from| {
            let conditions = links.0.read().expect("no holder panics");
            let is_lost = conditions.loss > 0.0 && rand::random_bool(conditions.loss);
            (!is_lost && !conditions.blocks(*from, here)).then_some(conditions.delay)
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_cut_blocks_its_directions_only() {
        let [inside, far_client, outside, other] = [1, 2, 3, 4].map(|port| Peer {
            key: PublicKey([port; 32]),
            address: ([127, 0, 0, 1], port.into()).into(),
        });
        for (kind, out, back) in [
            (FaultKind::Partition, true, true),
            (FaultKind::Mute, true, false),
            (FaultKind::Deafen, false, true),
        ] {
            let conditions = Conditions {
                cuts: vec![(kind, [inside.key].into())],
                far_clients: [far_client.address].into(),
                ..Conditions::default()
            };
            for cut_off in [inside, far_client] {
                assert_eq!(
                    (conditions.blocks(cut_off, outside), conditions.blocks(outside, cut_off)),
                    (out, back)
                );
            }
            assert!(!conditions.blocks(inside, far_client) && !conditions.blocks(outside, other));
        }
    }
}
