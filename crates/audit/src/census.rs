//! Learns who the members are, and asks each of them where it works.
//!
//! The members come from zones, each on the word of `f+1` of one group. A cell works only if `2f+1` of its own
//! members say so, which `f` liars cannot do for a cell that has lost more than `f`.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream,
    stream::FuturesUnordered,
};
use thistle_client::Client;
use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_overlay::{Cell, Position, Prefix, Roster, Seat, cells};
use thistle_protocol::{Level, News, Refusal, Reply, Request, replication::Cursor};

use crate::{
    listing::RETRY_PAUSE,
    sweep::{ask_for_stalls, zone},
};

/// Enough that a fifth of 40,000 can be silent, and all wait together. The client's window paces them.
const MEMBERS_AT_ONCE: usize = 8192;
/// That many keep a link of 300 Mbit/s full of pages.
const FEWEST_AT_ONCE: usize = 128;
/// A member that takes longer counts as silent.
const PATIENCE: Duration = Duration::from_secs(3);
/// A cell that does not work is asked again after this pause, since it may only be changing hands.
const PAUSE: Duration = Duration::from_secs(1);
/// That goes on for this long, if a majority of its members answer.
const HANDOVER: Duration = Duration::from_secs(10);
/// No honest member has nearly as many cells.
const MAX_CELLS: usize = 1024;

/// What a member says of itself.
pub(crate) struct Answer {
    pub level: Level,
    pub sealed: Vec<Cell>,
}

/// A cell, or the part of it that lies in one zone.
pub(crate) struct Part {
    pub zone: Prefix,
    pub cell: Cell,
    pub members: Vec<Seat>,
    /// Those that say that they are sealed there.
    pub workers: Vec<PublicKey>,
}

pub(crate) struct Census {
    client: Client,
    at_once: usize,
    pub roster: Roster,
    /// Where the members could not be learnt. These are in order, and each is made of whole zones.
    pub unknown: Vec<Prefix>,
    pub answers: HashMap<PublicKey, Answer>,
    /// In order of zone.
    pub parts: Vec<Part>,
}

impl Census {
    pub fn new(client: &Client) -> Self {
        Census {
            client: client.clone(),
            at_once: MEMBERS_AT_ONCE,
            roster: Roster::new(client.network().quorum(), []),
            unknown: vec![Prefix::ROOT],
            answers: HashMap::new(),
            parts: Vec::new(),
        }
    }

    /// Has the members that are asked at once hold about `room` records, if all of them have `records` to tell.
    /// They are asked in order of position, so a group is then heard out before the next begins.
    pub fn pace(&mut self, records: usize, room: usize) {
        let each = records / self.roster.live().len().max(1);
        self.at_once = (room / each.max(1)).clamp(FEWEST_AT_ONCE, MEMBERS_AT_ONCE);
    }

    pub fn works(&self, part: &Part) -> bool {
        part.workers.len() >= self.roster.quorum().majority()
    }

    /// A cell that the nodes list as stalled has had far longer than a handover takes.
    fn may_be_changing_hands(&self, part: &Part) -> bool {
        !self.works(part) && !self.client.stalls().touches(part.cell)
    }

    /// Puts `ask` to every member, and again to those whose cells do not work. Only the zones in
    /// which a member has been missed are looked up again, since every change of a group displaces one.
    pub async fn take(&mut self, ask: impl AsyncFn(&Roster, Seat) -> Option<Answer>) {
        self.answers.clear();
        self.learn(|census, part| part.workers.len() < census.roster.quorum().size()).await;
        self.hear(self.roster.live().to_vec(), &ask).await;
        let give_up_at = self.client.now() + HANDOVER;
        let mut is_worth_waiting = self.parts.iter().any(|part| !self.works(part));
        while is_worth_waiting && self.client.now() < give_up_at {
            let probe = self.client.timeout(PAUSE, ask_for_stalls(&self.client, Position(0)));
            join(probe, self.client.sleep(PAUSE)).await;
            if !self.parts.iter().any(|part| self.may_be_changing_hands(part)) {
                break;
            }
            self.learn(Self::may_be_changing_hands).await;
            self.divide();
            let failing = self.parts.iter().filter(|part| self.may_be_changing_hands(part));
            let members = BTreeSet::from_iter(failing.flat_map(|part| &part.members).copied());
            self.hear(Vec::from_iter(members), &ask).await;
            is_worth_waiting = self.parts.iter().any(|part| {
                let answered = part.members.iter().filter(|it| self.answers.contains_key(&it.key));
                self.may_be_changing_hands(part)
                    && answered.count() >= self.roster.quorum().majority()
            });
        }
    }

    async fn hear(
        &mut self,
        members: Vec<Seat>,
        ask: impl AsyncFn(&Roster, Seat) -> Option<Answer>,
    ) {
        let Census { roster, answers, at_once, .. } = self;
        let asking = stream::iter(members).map(async |seat| (seat.key, ask(roster, seat).await));
        let mut asking = asking.buffer_unordered(*at_once);
        while let Some((key, answer)) = asking.next().await {
            match answer {
                Some(answer) => answers.insert(key, answer),
                None => answers.remove(&key),
            };
        }
        drop(asking);
        self.divide();
    }

    /// Looks up what is unknown, and the zones of the parts that are in doubt.
    async fn learn(&mut self, is_in_doubt: impl Fn(&Self, &Part) -> bool) {
        let doubted = self.parts.iter().filter(|part| is_in_doubt(self, part));
        let mut wanted = BTreeSet::from_iter(doubted.map(|part| part.zone.widened(1)));
        wanted.extend(self.unknown.drain(..));
        if wanted.is_empty() {
            return;
        }
        let client = &self.client;
        // In a small network no zone may be left to ask, and the seeds may have gone.
        if let Some(part) = self.parts.iter().max_by_key(|part| part.workers.len()) {
            client.add_contacts(&Vec::from_iter(part.members.iter().map(Seat::peer)));
        }
        wanted.iter().for_each(|prefix| client.forget_zones(*prefix));
        let look_up = |prefix: Prefix| zone(client, prefix.first()).map(move |zone| (prefix, zone));
        let mut lookups = FuturesUnordered::from_iter(wanted.into_iter().map(look_up));
        let by_position = |seat: &Seat| (seat.position, *seat);
        let mut seats = BTreeMap::from_iter(self.roster.live().iter().map(by_position));
        while let Some((mut prefix, zone)) = lookups.next().await {
            let Ok(zone) = zone else {
                self.unknown.push(prefix);
                continue;
            };
            let listed = zone.prefix.widened(1);
            seats.extract_if(listed.first()..=listed.last(), |_, _| true).for_each(drop);
            seats.extend(zone.seats.iter().map(by_position));
            while prefix.depth() < listed.depth() {
                let [first, second] = prefix.halves();
                lookups.push(look_up(second));
                prefix = first;
            }
        }
        self.roster = Roster::new(self.roster.quorum(), seats.into_values());
        for prefix in &mut self.unknown {
            *prefix = prefix.hull(self.roster.zone_prefix(prefix.first()));
        }
        self.unknown.sort_unstable_by_key(|prefix| (prefix.first(), prefix.depth()));
        self.unknown.dedup_by(|next, wider| wider.contains(next.first()));
    }

    fn divide(&mut self) {
        self.parts.clear();
        for zone in self.roster.zones_over(Cell::ALL) {
            let next = self.unknown.partition_point(|unknown| unknown.last() < zone.first());
            if self.unknown.get(next).is_some_and(|unknown| unknown.first() <= zone.last()) {
                continue;
            }
            let seats = self.roster.live_under(zone.widened(1));
            let positions = Vec::from_iter(seats.iter().map(|seat| seat.position));
            for (cell, group) in cells(&positions, self.roster.quorum().size(), zone.cell()) {
                let place = |position: &Position| positions.binary_search(position).ok();
                let members = Vec::from_iter(group.iter().filter_map(place).map(|it| seats[it]));
                let works = |key: &PublicKey| {
                    let sealed = self.answers.get(key).into_iter().flat_map(|it| &it.sealed);
                    let shares = sealed.filter_map(|it| it.intersection(cell)).map(Cell::share);
                    shares.sum::<f64>() >= cell.share()
                };
                let workers = members.iter().map(|seat| seat.key).filter(works).collect();
                self.parts.push(Part { zone, cell, members, workers });
            }
        }
    }
}

/// One page of a member's news, unless it is silent, stays busy or has not started.
pub(crate) async fn news(
    client: &Client,
    roster: &Roster,
    seat: Seat,
    after: Option<Cursor>,
) -> Option<News> {
    match call(client, seat, Request::News(after)).await? {
        Reply::News(mut news) => {
            news.sealed.truncate(MAX_CELLS);
            Some(*news)
        }
        Reply::Refused(Refusal::Unsupported(served)) => Some(News {
            level: served.highest,
            sealed: sealed_zones(client, roster, seat).await,
            records: None,
            copied: Vec::new(),
            end: Cursor { log: 0, entries: 0 },
            has_more: false,
        }),
        _ => None,
    }
}

/// A member at level 1 tells no news, but each page of a scan says whether it is sealed in that zone.
async fn sealed_zones(client: &Client, roster: &Roster, seat: Seat) -> Vec<Cell> {
    let groups = seat.groups_around(roster.live(), roster.quorum());
    let own = groups.iter().filter(|(_, members)| members.contains(&seat));
    let zones = BTreeSet::from_iter(own.flat_map(|(cell, _)| roster.zones_over(*cell)));
    let ask = async |prefix: Prefix| {
        let scan = Request::Scan { prefix, after: Some(Address(Hash([255; 32]))), is_brief: true };
        let Reply::Scanned { sealed_in, .. } = call(client, seat, scan).await? else { return None };
        (sealed_in? == roster.zone(prefix.first()).digest()).then_some(prefix.cell())
    };
    join_all(zones.into_iter().map(ask)).await.into_iter().flatten().collect()
}

async fn call(client: &Client, seat: Seat, request: Request) -> Option<Reply> {
    let (client, give_up_at) = (client.with_patience(PATIENCE), client.now() + PATIENCE);
    loop {
        match client.call(seat.peer(), request.clone()).await.ok()? {
            Reply::Refused(Refusal::Busy) if client.now() < give_up_at => {
                client.sleep(RETRY_PAUSE).await
            }
            reply => return Some(reply),
        }
    }
}
