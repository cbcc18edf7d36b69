//! Finding the zone of an address without a roster.
//!
//! Every node knows every zone, so any known group can serve as an *anchor*. A zone is believed
//! when `f+1` members of one anchor send it, since one of them is then honest. The same word from
//! members of different anchors counts for nothing: each may be one of its own group's liars.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::{Future, poll_fn};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::{Group, GroupId, Position, Prefix, Quorum, Seat, Zone};
use thistle_protocol::limits::MAX_ZONE_SEATS;
use thistle_protocol::pace::{LONGEST_TIMEOUT, back_off};
use thistle_protocol::{Peer, Reply, Request, position_of};

use crate::client::OpenCall;
use crate::lane::Lane;
use crate::mailbox::{Delivery, Mailbox};
use crate::routes::Routes;
use crate::seeds::Bearings;
use crate::sync::Notify;
use crate::{Client, Error};

/// Anchors added in each wave of a search. A wave lasts one timeout, and a search that runs out of
/// waves ends; its callers start another, with other anchors.
const WAVES: [usize; 8] = [1, 2, 4, 8, 8, 16, 16, 0];

/// A client that had a quorum this lately knows living groups. Silence then means loss or a queue,
/// which asking many would make worse. So its waves are small, and each lasts twice the one before.
const IN_TOUCH: Duration = Duration::from_secs(60);
const WAVES_IN_TOUCH: [usize; 5] = [1, 1, 1, 1, 0];

/// The wave in which the seeds join. They are the oldest thing that a wallet knows, and so the
/// likeliest to have passed into other hands.
const SEED_WAVE: usize = 2;

/// How often one zone is looked up again for operations that are not getting their quorum.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How many zones may be, in that time. While the links are full it is one.
const MAX_REFRESHES: usize = 32;

/// The group of an address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    /// The group.
    pub group: Group,
    /// Its members, the closest first.
    pub peers: Vec<Peer>,
}

pub(crate) struct Router {
    pub routes: Routes,
    pub bearings: Bearings,
    searches: BTreeMap<Prefix, Notify>,
    lately_refreshed: BTreeSet<Prefix>,
}

impl Router {
    pub fn new(routes: Routes) -> Rc<RefCell<Self>> {
        Rc::new(RefCell::new(Self {
            routes,
            bearings: Bearings::default(),
            searches: BTreeMap::new(),
            lately_refreshed: BTreeSet::new(),
        }))
    }
}

/// Whether `zone` is worth keeping as one node's word about `position`.
pub(crate) fn is_plausible(zone: &Zone, position: Position, quorum: Quorum) -> bool {
    zone.prefix.contains(position)
        && (quorum.majority()..=MAX_ZONE_SEATS).contains(&zone.seats.len())
}

impl Client {
    /// The zone of `address`, as this client believes it.
    pub async fn zone(&self, address: Address) -> Result<Zone, Error> {
        self.find_group(address).await?;
        self.routes().zone(position_of(&address)).cloned().ok_or(Error::Unavailable)
    }

    /// Has the zones that overlap `prefix` looked up again before they are next used.
    pub fn forget_zones(&self, prefix: Prefix) {
        self.routes().forget(prefix);
    }

    /// The extent of the zone around `position`, or a guess at it if it has not been looked up.
    pub fn likely_zone(&self, position: Position) -> Prefix {
        self.routes().likely_zone(position)
    }

    /// The group of `address`, as this client believes it. Free once its zone is known.
    pub async fn locate(&self, address: Address) -> Result<Located, Error> {
        let group = self.find_group(address).await?;
        let mut seats = group.members().to_vec();
        seats.sort_unstable_by_key(|seat| seat.position.distance(position_of(&address)));
        Ok(Located { group, peers: seats.iter().map(Seat::peer).collect() })
    }

    /// That group, if its zone is known.
    pub fn known_group(&self, address: Address) -> Option<Group> {
        self.routes().group(position_of(&address))
    }

    /// Starts to look up the zone of `address`, unless it is known.
    pub fn look_up(&self, address: Address) {
        let routes = self.routes();
        if routes.zone(position_of(&address)).is_none() && !routes.frozen {
            drop(routes);
            drop(self.join_search(address));
        }
    }

    pub(crate) async fn find_group(&self, address: Address) -> Result<Group, Error> {
        let deadline = self.now() + self.patience;
        loop {
            if let Some(group) = self.routes().group(position_of(&address)) {
                return Ok(group);
            }
            if self.routes().frozen {
                return Err(Error::Unavailable);
            }
            self.timeout(deadline - self.now(), self.join_search(address))
                .await
                .ok_or(Error::Unavailable)?;
        }
    }

    /// Asks other groups about a zone whose own members may all have gone. Gives the end of the
    /// search, if there is one to wait for.
    pub(crate) fn refresh(
        &self,
        address: Address,
    ) -> Option<impl Future<Output = ()> + Unpin + use<>> {
        let mut router = self.router.borrow_mut();
        let prefix = router.routes.likely_zone(position_of(&address));
        if !router.searches.contains_key(&prefix) {
            let most = if self.is_strained() { 1 } else { MAX_REFRESHES };
            let is_crowded = router.lately_refreshed.len() >= most || self.is_queued();
            if router.routes.frozen || is_crowded || !router.lately_refreshed.insert(prefix) {
                return None;
            }
            let client = self.clone();
            self.spawn(async move {
                client.sleep(REFRESH_INTERVAL).await;
                client.router.borrow_mut().lately_refreshed.remove(&prefix);
            });
        }
        drop(router);
        Some(self.join_search(address))
    }

    /// The end of a search near `address`. It is a task of its own, as its callers come and go.
    fn join_search(&self, address: Address) -> impl Future<Output = ()> + Unpin + use<> {
        let mut router = self.router.borrow_mut();
        let prefix = router.routes.likely_zone(position_of(&address));
        let ended = router.searches.entry(prefix).or_insert_with(|| {
            let client = self.clone();
            self.spawn(async move {
                Search::new(&client, address).run().await;
                if let Some(ended) = client.router.borrow_mut().searches.remove(&prefix) {
                    ended.notify_all();
                }
            });
            Notify::new()
        });
        ended.notified()
    }
}

struct Search<'a> {
    client: &'a Client,
    position: Position,
    request: Rc<Request>,
    mailbox: Mailbox,
    anchors: Vec<Vec<Peer>>,
    has_contacts: bool,
    /// By peer, not key: an old anchor and a new one may know one node at different addresses.
    asked: Vec<(Peer, OpenCall)>,
    zones: BTreeMap<PublicKey, Box<Zone>>,
}

impl<'a> Search<'a> {
    fn new(client: &'a Client, address: Address) -> Self {
        client.links().stats.lookups += 1;
        Self {
            client,
            position: position_of(&address),
            request: Rc::new(Request::Locate(address)),
            mailbox: Mailbox::default(),
            anchors: Vec::new(),
            has_contacts: false,
            asked: Vec::new(),
            zones: BTreeMap::new(),
        }
    }

    async fn run(mut self) {
        let client = self.client;
        let before = client.routes().zone(self.position).cloned();
        let _place = client.queue(GroupId::NONE, Lane::Lookup).enter(client).await;
        let worked_at = client.routes().working.as_ref().map(|(_, time)| *time);
        let is_in_touch = worked_at.is_some_and(|time| client.now() - time < IN_TOUCH);
        let waves = if is_in_touch { &WAVES_IN_TOUCH[..] } else { &WAVES[..] };
        let seed_wave = if is_in_touch { waves.len() - 1 } else { SEED_WAVE };
        for (wave, anchors) in waves.iter().copied().enumerate() {
            if client.routes().zone(self.position) != before.as_ref() {
                return;
            }
            self.widen(wave, anchors, wave >= seed_wave);
            let witnesses = client.quorum().witnesses();
            if wave >= seed_wave || self.anchors.iter().all(|anchor| anchor.len() < witnesses) {
                client.lose_bearings();
            }
            let doublings = if is_in_touch { wave as u32 } else { 0 };
            let timeout =
                back_off(client.links().timeout(Lane::Lookup), doublings, LONGEST_TIMEOUT);
            let timeout = if client.is_strained() { LONGEST_TIMEOUT } else { timeout };
            let timeout =
                if wave + 1 == waves.len() { timeout.max(REFRESH_INTERVAL) } else { timeout };
            let mut found = client.timeout(timeout, self.listen()).await;
            while found.is_none() && client.is_queued() {
                found = client.timeout(LONGEST_TIMEOUT, self.listen()).await;
            }
            if let Some(zone) = found {
                client.regain_bearings();
                return client.routes().install(zone);
            }
        }
    }

    fn widen(&mut self, wave: usize, anchors: usize, with_seeds: bool) {
        let routes = self.client.routes();
        let working = routes.working.clone().filter(|_| wave == 0);
        let working = working.map(|(group, _)| Rc::unwrap_or_clone(group));
        let others = std::iter::from_fn(|| routes.any_group(Position(self.client.random_u64())));
        let groups = working.into_iter().chain(others).take(anchors);
        let added: Vec<Vec<Peer>> =
            groups.map(|group| group.members().iter().map(Seat::peer).collect()).collect();
        drop(routes);
        self.has_contacts |= with_seeds || (wave == 0 && added.is_empty());
        self.ask(added);
    }

    /// Asks these anchors, and the contacts if their time has come.
    fn ask(&mut self, mut added: Vec<Vec<Peer>>) {
        if self.has_contacts {
            let routes = self.client.routes();
            let is_new = |list: &&Vec<Peer>| !self.anchors.contains(list);
            added.extend(routes.contacts().iter().filter(is_new).cloned());
        }
        for peer in added.iter().flatten() {
            if self.asked.iter().all(|(asked, _)| asked != peer) {
                self.asked.push((
                    *peer,
                    self.client.open(*peer, GroupId::NONE, &self.request, &self.mailbox),
                ));
            }
        }
        self.anchors.append(&mut added);
    }

    async fn listen(&mut self) -> Zone {
        loop {
            let delivery = poll_fn(|context| self.mailbox.poll(context));
            let Either::Left((Delivery { call, reply, .. }, _)) =
                select(delivery, self.client.new_seeds()).await
            else {
                self.ask(Vec::new());
                continue;
            };
            let Some((peer, call)) = self.asked.iter().find(|(_, open)| open.id == call) else {
                continue;
            };
            // Rosters that differ now will agree soon.
            call.repeat_later();
            let Reply::Zone(zone) = reply else { continue };
            if !is_plausible(&zone, self.position, self.client.quorum()) {
                continue;
            }
            let agrees =
                |other: &&Peer| other.key == peer.key || self.zones.get(&other.key) == Some(&zone);
            let needed = self.client.quorum().witnesses();
            if self.anchors.iter().any(|anchor| anchor.iter().filter(agrees).count() >= needed) {
                return *zone;
            }
            self.zones.insert(peer.key, zone);
        }
    }
}
