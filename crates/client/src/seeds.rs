//! The seeds of a running client: when it needs them, whether they are worn, and who can replace them.

use std::future::Future;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_overlay::Seat;
use thistle_protocol::{Network, Peer, Reply, Request, Time, position_of};

use crate::routes::{FIXED_SEEDS, NAMED_SEEDS};
use crate::sync::Notify;
use crate::{Client, Error};

/// A node that is silent for this long is not one to send a newcomer to.
const ROLL_CALL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Bearings {
    /// The network file, if it is no longer the one that the host began with.
    file: Option<Network>,
    lost_since: Option<Time>,
    last_lost_at: Option<Time>,
    lost: Notify,
    new_seeds: Notify,
}

impl Client {
    /// The network with the seeds that this client has now.
    pub fn network_file(&self) -> Network {
        self.router.borrow().bearings.file.as_ref().unwrap_or(self.network()).clone()
    }

    /// Takes the seeds of another file of the same network, in place of the ones before.
    pub fn set_network_file(&self, file: Network) {
        assert_eq!(file.id(), self.network().id(), "a client stays on one network");
        if file != self.network_file() {
            self.set_seeds(FIXED_SEEDS, &file.seeds);
            self.set_seeds(NAMED_SEEDS, &[]);
            self.router.borrow_mut().bearings.file = Some(file);
        }
    }

    /// Takes the [group that the named seeds make](Network::named_group).
    pub fn set_named_group(&self, group: &[Peer]) {
        self.set_seeds(NAMED_SEEDS, group);
    }

    fn set_seeds(&self, list: usize, peers: &[Peer]) {
        self.routes().set_contacts(list, peers);
        self.announce_seeds();
    }

    pub(crate) fn announce_seeds(&self) {
        self.router.borrow().bearings.new_seeds.notify_all();
    }

    pub(crate) fn new_seeds(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.router.borrow().bearings.new_seeds.notified()
    }

    /// Since when no known group has answered a lookup or given a quorum, though they were asked.
    pub fn lost_since(&self) -> Option<Time> {
        let router = self.router.borrow();
        let worked_at = router.routes.working.as_ref().map(|(_, time)| *time);
        router.bearings.lost_since.filter(|since| worked_at.is_none_or(|time| time < *since))
    }

    /// Whether a group has given this client a quorum, and it has not been lost since.
    pub fn is_in_touch(&self) -> bool {
        self.lost_since().is_none() && self.routes().working.is_some()
    }

    /// Whether it has been lost since a group last gave a quorum. Then [`Self::stalls`] may be of any age.
    pub fn has_missed_news(&self) -> bool {
        let heard_at = self.last_quorum_at();
        self.router.borrow().bearings.last_lost_at > heard_at
    }

    /// Ends when a lookup next finds that it needs other seeds than it has.
    pub fn needs_seeds(&self) -> impl Future<Output = ()> + use<> {
        self.router.borrow().bearings.lost.notified()
    }

    pub(crate) fn lose_bearings(&self) {
        let now = self.now();
        let since = self.lost_since().unwrap_or(now);
        let bearings = &mut self.router.borrow_mut().bearings;
        (bearings.lost_since, bearings.last_lost_at) = (Some(since), Some(now));
        bearings.lost.notify_all();
    }

    pub(crate) fn regain_bearings(&self) {
        self.router.borrow_mut().bearings.lost_since = None;
    }

    /// Whether the routes name every member, and too few of the fixed seeds are among them.
    pub fn doubts_seeds(&self) -> bool {
        let (file, routes) = (self.network_file(), self.routes());
        let is_member = |seed: &&Peer| {
            routes.newest().flat_map(|zone| &zone.seats).any(|seat| seat.peer() == **seed)
        };
        routes.is_whole() && file.is_worn(file.seeds.iter().filter(is_member).count())
    }

    /// Whether so many of `peers` say now that they are members that they will do as seeds.
    pub async fn would_do_as_seeds(&self, peers: &[Peer]) -> bool {
        let client = self.with_patience(ROLL_CALL);
        let mut calls: FuturesUnordered<_> =
            peers.iter().map(|peer| client.call(*peer, Request::Introduce)).collect();
        let mut answers = 0;
        while let Some(reply) = calls.next().await {
            answers += usize::from(matches!(reply, Ok(Reply::Introduced { is_member: true, .. })));
            if !self.network().is_worn(answers) {
                return true;
            }
        }
        false
    }

    /// `file`, with the present group of a random address as its fixed seeds.
    ///
    /// That group is the word of `f+1` members of one that is known, as every route is.
    pub async fn renew_seeds(&self, file: &Network) -> Result<Network, Error> {
        let search = async {
            let mut backoff = self.backoff();
            loop {
                let address = Address(Hash(self.random_bytes()));
                // A saved route may be as old as the seeds.
                if let Some(search) = self.refresh(address) {
                    search.await;
                    let group = self.routes().group(position_of(&address));
                    let peers = group.iter().flat_map(|group| group.members()).map(Seat::peer);
                    if self.would_do_as_seeds(&Vec::from_iter(peers)).await
                        && let Some(renewed) = group.and_then(|group| file.renewed(&group))
                    {
                        return renewed;
                    }
                }
                backoff.wait().await;
            }
        };
        self.timeout(self.patience, search).await.ok_or(Error::Unavailable)
    }
}
