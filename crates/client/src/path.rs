//! What a driver that can reach the network in several ways needs from its host.

use std::future::Future;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Group;
use thistle_protocol::pace::LARGE_BYTES;
use thistle_protocol::{GatewayUrl, Peer, Request, Time};

use crate::Client;
use crate::lane::Lane;
use crate::sync::Notify;

/// A slow link serves one node after another, so more than could be liars need only have got on this lately.
const WITNESSED_FOR: Duration = Duration::from_secs(30);
/// Work that is retried in vain can keep a slow link busy too.
const LONGEST_CARRYING: Duration = Duration::from_secs(600);
/// So many failed gateways are named, each with a reason of at most so many characters.
const NAMED_GATEWAYS: usize = 3;
const REASON_CHARACTERS: usize = 200;

#[derive(Default)]
pub(crate) struct Path {
    seeds: Vec<Peer>,
    changed: Notify,
    /// The latest first.
    failures: Vec<(GatewayUrl, String)>,
}

impl Client {
    /// Since when this client has been lost, or more members of one group have been silent or busy
    /// than a quorum can do without. It looks at every open request.
    pub fn stuck_since(&self) -> Option<Time> {
        let unserved = self.links().unserved_since(self.quorum().witnesses());
        unserved.into_iter().chain(self.lost_since()).min()
    }

    /// The host's datagrams now leave from another address, so every open request is sent again.
    /// `seeds` is where a gateway says that the named seeds are.
    pub fn change_path(&self, seeds: Vec<Peer>) {
        self.links().send_all_again(self.now());
        let mut path = self.shared.path.borrow_mut();
        path.seeds = seeds;
        path.changed.notify_all();
    }

    /// A gateway was dialled, and is of use unless there is a `failure`. It may have chosen some of those words.
    pub fn note_gateway(&self, url: &GatewayUrl, failure: Option<&str>) {
        let failures = &mut self.shared.path.borrow_mut().failures;
        failures.retain(|(other, _)| other != url);
        if let Some(failure) = failure {
            let reason = failure.chars().filter(|it| !it.is_control()).take(REASON_CHARACTERS);
            failures.insert(0, (url.clone(), reason.collect()));
            failures.truncate(NAMED_GATEWAYS);
        }
    }

    /// Why the last gateways could not be used: a sentence for each, after a space.
    pub fn gateway_failures(&self) -> String {
        let failures = &self.shared.path.borrow().failures;
        failures.iter().map(|(url, why)| format!(" The gateway {url} failed: {why}.")).collect()
    }

    /// The path is a stream that takes about so many bytes now, or with `None` one that drops what it cannot carry.
    /// Requests wait for room, and are timed only from when they leave. Otherwise the stream would fill with repeats.
    pub fn set_room(&self, bytes: Option<usize>) {
        let mut links = self.links();
        if std::mem::replace(&mut links.room_bytes, bytes).is_some() && bytes.is_none() {
            links.marks.restart();
        }
    }

    /// The mark to send to the gateway after the messages so far, if one is due.
    pub fn take_mark(&self) -> Option<u64> {
        self.links().marks.take(self.now())
    }

    /// The gateway has returned a mark. It is false if that is no new one, by which it says that more are in line.
    pub fn pass_mark(&self, mark: u64) -> bool {
        self.links().pass_mark(self.now(), mark)
    }

    /// Whether requests stand in a gateway's queue, so that silence says nothing about the nodes.
    pub(crate) fn is_queued(&self) -> bool {
        self.links().marks.is_queued(self.now())
    }

    /// The members that a long write leaves out at first, if a gateway is full. They copy it from the others, whose links are wide.
    pub(crate) fn spare_members(&self, request: &Request, group: &Group) -> Option<Vec<PublicKey>> {
        let (links, lane) = (self.links(), Lane::of(request));
        let is_worth_it = lane == Lane::Store
            && links.is_gateway_full(self.now(), self.rank())
            && borsh::object_length(request).is_ok_and(|bytes| bytes >= LARGE_BYTES);
        is_worth_it.then(|| {
            let mut keys = Vec::from_iter(group.members().iter().map(|seat| seat.key));
            keys.sort_by_key(|key| links.is_silent(*key, lane));
            keys.split_off(keys.len().min(self.quorum().majority()))
        })
    }

    /// How long reads have lately taken. Zero before the first.
    pub fn round_trip(&self) -> Duration {
        self.links().mean_read().unwrap_or_default()
    }

    /// Whether requests go through a gateway, which forwards only to members.
    pub fn is_relayed(&self) -> bool {
        self.links().room_bytes.is_some()
    }

    /// Like [`Self::timeout`], but `limit` starts anew for as long as a slow link is carrying this host's work,
    /// up to ten minutes.
    pub async fn timeout_when_still<T>(
        &self,
        limit: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut future, end) = (pin!(future), self.now() + LONGEST_CARRYING);
        loop {
            let (start, outcome) = (self.now(), self.timeout(limit, &mut future).await);
            let since = |nodes| self.links().getting_on.of_as_many_as(nodes);
            let is_witnessed =
                since(self.quorum().witnesses()).is_some_and(|it| start - it < WITNESSED_FOR);
            let is_carried =
                since(1) > Some(start) && is_witnessed || self.links().marks.is_in_line(self.now());
            if outcome.is_some() || !is_carried || self.now() >= end {
                return outcome;
            }
        }
    }

    /// Whether requests wait for more.
    pub fn lacks_room(&self) -> bool {
        self.links().lacks_room(self.now())
    }

    /// Ends at the next [`Self::change_path`].
    pub fn path_changed(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.shared.path.borrow().changed.notified()
    }

    /// Where the gateway says that the named seed with this `key` is.
    pub fn seed_addresses(&self, key: &PublicKey) -> Vec<SocketAddr> {
        let path = self.shared.path.borrow();
        path.seeds.iter().filter(|seed| seed.key == *key).map(|seed| seed.address).collect()
    }
}
