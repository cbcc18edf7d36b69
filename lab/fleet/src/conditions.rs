//! What the lab does to datagrams. Every process applies the same rules to what it receives.

use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    sync::{Arc, RwLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_history::FaultKind;
use thistle_protocol::Peer;
use thistle_runtime::Driver;

use crate::kinds;

/// The state of all links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// Added in each direction.
    pub delay: Duration,
    /// Each pair of ends has its own delay, up to this much shorter or longer.
    pub spread: Duration,
    /// Where the product's own wallet programs run.
    pub outside: Option<IpAddr>,
    /// The lab's clients at that address.
    pub insiders: BTreeSet<SocketAddr>,
    /// The share of datagrams that each link loses.
    pub loss: f64,
    /// The partitions that stand, oldest first, each with the nodes that it cuts off. They
    /// go by key, since a node sends from two ports.
    pub cuts: Vec<(FaultKind, BTreeSet<PublicKey>)>,
    /// Nodes join and retire at once, without waiting their turn.
    pub is_hasty: bool,
    /// Each incarnation makes a date, so that left facts grow old at once.
    #[serde(default)]
    pub is_aged: bool,
    /// Clients that are on the cut-off side of every partition.
    pub far_clients: BTreeSet<SocketAddr>,
}

impl Conditions {
    /// Whether `peer` is one of the product's programs, which apply no conditions themselves.
    fn is_outsider(&self, peer: &Peer) -> bool {
        self.outside == Some(peer.address.ip()) && !self.insiders.contains(&peer.address)
    }

    /// What an outsider sends waits for both directions.
    fn delay(&self, from: &Peer, to: &Peer) -> Duration {
        // Keys are random, and this is the same from either end.
        let draw = u16::from_le_bytes([0, 1].map(|byte| from.key.0[byte] ^ to.key.0[byte]));
        let delay = self.delay - self.spread + self.spread * 2 * draw.into() / u16::MAX.into();
        if self.is_outsider(from) { delay * 2 } else { delay }
    }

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

    pub(crate) fn is_aged(&self) -> bool {
        self.0.read().expect("no holder panics").is_aged
    }

    pub(crate) fn is_hasty(&self) -> bool {
        self.0.read().expect("no holder panics").is_hasty
    }

    /// Applies the conditions to `driver`'s socket from now on, and counts its messages for the calling
    /// thread. The delays must have been set.
    pub fn govern(&self, driver: &mut Driver) {
        self.govern_after(driver, || {});
    }

    /// The same, for conditions that another thread sets: `catch_up` runs before each datagram is judged.
    pub(crate) fn govern_after(&self, driver: &mut Driver, catch_up: impl Fn() + Send + 'static) {
        let (links, here) =
            (self.clone(), Peer { key: driver.key(), address: driver.local_address() });
        let Conditions { delay, spread, .. } = *self.0.read().expect("no holder panics");
        let link = move |from: &Peer| {
            catch_up();
            let conditions = links.0.read().expect("no holder panics");
            let is_lost = conditions.loss > 0.0 && rand::random_bool(conditions.loss);
            (!is_lost && !conditions.blocks(*from, here)).then(|| conditions.delay(from, &here))
        };
        driver.set_link(Box::new(link), delay - spread);
        let (links, sent) = (self.clone(), kinds::Sent::here());
        driver.set_tap(Box::new(move |message, from| match from {
            None => sent.counts().add(message),
            Some(from) if links.0.read().expect("no holder panics").is_outsider(from) => {
                kinds::count_from_outside(message);
            }
            Some(_) => {}
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pair_has_its_own_round_trip_and_an_outsider_waits_for_all_of_it() {
        let [delay, spread] = [40, 20].map(Duration::from_millis);
        let conditions = Conditions { delay, spread, ..Conditions::default() };
        let ends = Vec::from_iter((0..200).map(|number| Peer {
            key: thistle_crypto::SecretKey::from_seed(&[number; 32]).public(),
            address: ([127, 0, 0, number], 1).into(),
        }));
        let there = Vec::from_iter(ends[1..].iter().map(|end| conditions.delay(&ends[0], end)));
        assert!(ends[1..].iter().map(|end| conditions.delay(end, &ends[0])).eq(there.clone()));
        let [least, most] =
            [there.iter().min(), there.iter().max()].map(|it| it.unwrap().as_millis());
        assert!((20..23).contains(&least) && (57..=60).contains(&most), "{least} to {most}");
        let mut conditions = Conditions { outside: Some(ends[0].address.ip()), ..conditions };
        assert_eq!(conditions.delay(&ends[0], &ends[1]), there[0] * 2);
        conditions.insiders.insert(ends[0].address);
        assert_eq!(conditions.delay(&ends[0], &ends[1]), there[0]);
    }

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
