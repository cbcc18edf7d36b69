//! Merges the pages that a zone's members list into one stream of records, in order of address.
//!
//! A stretch of addresses is passed once `2f+1` members of each group have listed it, so no `f` of
//! them can hide a saved spend or hold the listing up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use thistle_client::Client;
use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_overlay::{Cell, Peer, Position, Prefix, Zone, cells};
use thistle_protocol::{Reply, Request, Scanned};

/// A member that has nothing to offer is asked again after this long.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A member is asked for no more while this many of its records wait for slower members.
const MAX_WAITING_RECORDS: usize = 512;

/// How far a listing has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Start,
    Through(Address),
    End,
}

/// What the members of one address's group listed there.
pub(crate) type Reports = Vec<(Peer, Scanned)>;

struct Member {
    peer: Peer,
    reach: Reach,
    waiting: VecDeque<(Address, Scanned)>,
    is_asked: bool,
}

/// One member's answer, unless it is busy, unsealed or silent.
type Page = Option<(Vec<Scanned>, Reach)>;

pub(crate) struct Listing<'a> {
    client: &'a Client,
    /// The digest of the zone, in which a member must be sealed for its page to count.
    zone: Hash,
    prefix: Prefix,
    is_brief: bool,
    members: Vec<Member>,
    /// Each cell under the prefix, with its group as indices into `members`.
    groups: Vec<(Cell, Vec<usize>)>,
    requests: FuturesUnordered<LocalBoxFuture<'a, (usize, Page)>>,
    pub reach: Reach,
}

impl<'a> Listing<'a> {
    /// Lists `prefix`, which lies within `zone`, from `reach` on.
    pub fn new(
        client: &'a Client,
        zone: &Zone,
        prefix: Prefix,
        reach: Reach,
        is_brief: bool,
    ) -> Self {
        let seats: BTreeMap<Position, Peer> =
            zone.seats.iter().map(|seat| (seat.position, seat.peer())).collect();
        let positions: Vec<Position> = seats.keys().copied().collect();
        let indices = |group: Vec<Position>| {
            group.iter().filter_map(|member| positions.binary_search(member).ok()).collect()
        };
        let groups = cells(&positions, client.network().quorum().size(), prefix.cell());
        Listing {
            client,
            zone: zone.digest(),
            prefix,
            is_brief,
            members: seats
                .values()
                .map(|&peer| Member { peer, reach, waiting: VecDeque::new(), is_asked: false })
                .collect(),
            groups: groups.into_iter().map(|(cell, group)| (cell, indices(group))).collect(),
            requests: FuturesUnordered::new(),
            reach,
        }
    }

    /// Waits until `reach` can move on, and returns the records that it passed. Safe to cancel.
    pub async fn advance(&mut self) -> Vec<Reports> {
        loop {
            self.ask(None);
            let Some((index, page)) = self.requests.next().await else {
                return std::future::pending().await;
            };
            self.members[index].is_asked = false;
            match page {
                Some((records, reach)) => self.receive(index, records, reach),
                None => self.ask(Some(index)),
            }
            let reach = self.quorum_reach();
            if reach > self.reach {
                self.reach = reach;
                return self.take_passed();
            }
        }
    }

    /// Asks each member that has more to list and room for it.
    fn ask(&mut self, failed: Option<usize>) {
        for (index, member) in self.members.iter_mut().enumerate() {
            let is_needed = self.groups.iter().any(|(_, group)| group.contains(&index));
            if !is_needed
                || member.is_asked
                || member.reach == Reach::End
                || member.waiting.len() >= MAX_WAITING_RECORDS
            {
                continue;
            }
            member.is_asked = true;
            // A member that fell behind skips what the others have covered.
            let after = if let Reach::Through(address) = member.reach.max(self.reach) {
                Some(address)
            } else {
                None
            };
            let (client, peer, zone) = (self.client, member.peer, self.zone);
            let request = Request::Scan { prefix: self.prefix, after, is_brief: self.is_brief };
            let page = async move {
                if failed == Some(index) {
                    client.sleep(RETRY_PAUSE).await;
                }
                let Ok(Reply::Scanned { records, resume_after, sealed_in }) =
                    client.call(peer, request).await
                else {
                    return (index, None);
                };
                (
                    index,
                    (sealed_in == Some(zone) && (resume_after.is_none() || resume_after > after))
                        .then(|| (records, resume_after.map_or(Reach::End, Reach::Through))),
                )
            };
            self.requests.push(page.boxed_local());
        }
    }

    /// Keeps the records that are in order, within the page, and in a cell of this member's.
    fn receive(&mut self, index: usize, records: Vec<Scanned>, reach: Reach) {
        let member = &mut self.members[index];
        let mut last = member.reach.max(self.reach);
        for record in records {
            let address = record.address();
            let position = Position::of(&address.0);
            let is_member = self
                .groups
                .iter()
                .any(|(cell, group)| cell.contains(position) && group.contains(&index));
            if is_member && last < Reach::Through(address) && Reach::Through(address) <= reach {
                last = Reach::Through(address);
                member.waiting.push_back((address, record));
            }
        }
        member.reach = reach;
    }

    fn quorum_reach(&self) -> Reach {
        let majority = self.client.network().quorum().majority();
        let group_reach = |(_, group): &(Cell, Vec<usize>)| {
            let mut reaches: Vec<Reach> =
                group.iter().map(|&index| self.members[index].reach).collect();
            reaches.sort_unstable();
            reaches.into_iter().nth_back(majority - 1).unwrap_or(Reach::Start)
        };
        self.groups.iter().map(group_reach).min().unwrap_or(Reach::Start)
    }

    fn take_passed(&mut self) -> Vec<Reports> {
        let mut passed: BTreeMap<Address, Reports> = BTreeMap::new();
        for member in &mut self.members {
            while let Some((address, record)) =
                member.waiting.pop_front_if(|(address, _)| Reach::Through(*address) <= self.reach)
            {
                passed.entry(address).or_default().push((member.peer, record));
            }
        }
        passed.into_values().collect()
    }
}
