//! The open connections: who is let in, whose turn it is, and what each has had.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::Registry;
use mio::event::Event;
use mio::net::TcpStream;
use thistle_money::NetworkId;
use thistle_protocol::Subnet;
use thistle_tunnel::Welcome;
use tungstenite::http::StatusCode;

use crate::Status;
use crate::bucket::Bucket;
use crate::connection::{Connection, Id, Rest, open_port};
use crate::destinations::Destinations;
use crate::door::{NO_ADDRESS, Refusal, Visitor};
use crate::limits::{
    CONNECTION_PARTS, LONGEST_WAIT, QUEUE_BYTES, SUBNET_ARRIVAL_BURST, SUBNET_ARRIVALS_PER_S,
    SUBNET_CONNECTIONS, SUBNET_PARTS, SUBNETS,
};
use crate::turns::Turns;

/// Of each kind, between two looks at the sockets.
const TURNS_PER_ROUND: usize = 32;
/// A dropped reply wastes all the work before it, so this much of replies may go ahead of a turn of requests.
const REPLIES_LEAD_BYTES: usize = 64 * 1024;
/// How long whoever has spent its allowance sits out.
const PAUSE: Duration = Duration::from_millis(2);

const NOT_READY: Refusal = Refusal(
    StatusCode::SERVICE_UNAVAILABLE,
    "this gateway does not know the members yet; try another",
);
const FULL: Refusal = Refusal(StatusCode::SERVICE_UNAVAILABLE, "this gateway is full; try another");
const TOO_MANY: Refusal = Refusal(
    StatusCode::TOO_MANY_REQUESTS,
    "too many connections from your address; try another gateway",
);

/// A subnet's use. It outlasts its connections, so that connecting again cancels no debt.
struct Account {
    connections: BTreeSet<Id>,
    arrivals: Bucket,
    bytes: Bucket,
    queued_bytes: usize,
}

pub(crate) struct Relay {
    pub destinations: Destinations,
    pub status: Status,
    network: NetworkId,
    /// Where the wallets' ports are opened.
    udp_ip: IpAddr,
    bytes_per_s: u64,
    bytes: Bucket,
    queued_bytes: usize,
    connections: HashMap<Id, Connection>,
    accounts: HashMap<Subnet, Account>,
    /// Of impatient wallets, and of patient ones. In one line, every turn of the first would be late.
    to_forward: [Turns; 2],
    /// Which of them has had the last turn.
    last_line: usize,
    to_collect: Turns,
    to_deliver: Turns,
    /// Since requests last had a turn.
    delivered_bytes: usize,
    /// Connections that have more to forward than they may.
    resting: BTreeSet<Id>,
    pause_ends: Option<Instant>,
    /// When the whole gateway last had to wait for its allowance.
    spent_at: Option<Instant>,
}

impl Relay {
    pub fn new(network: NetworkId, udp_ip: IpAddr, bytes_per_s: u64, status: Status) -> Self {
        Self {
            destinations: Destinations::default(),
            status,
            network,
            udp_ip,
            bytes_per_s,
            bytes: Bucket::new(Instant::now(), bytes_per_s, bytes_per_s / 4),
            queued_bytes: 0,
            connections: HashMap::new(),
            accounts: HashMap::new(),
            to_forward: Default::default(),
            last_line: 0,
            to_collect: Turns::default(),
            to_deliver: Turns::default(),
            delivered_bytes: 0,
            resting: BTreeSet::new(),
            pause_ends: None,
            spent_at: None,
        }
    }

    pub fn refuse(&mut self, stream: TcpStream, refusal: Refusal) {
        self.status.refused_connections += 1;
        if refusal == NO_ADDRESS
            && !std::mem::replace(&mut self.status.lacks_forwarded_address, true)
        {
            tracing::warn!("the gateway turns wallets down: {}", refusal.1);
        }
        refusal.send(stream);
    }

    pub fn admit(
        &mut self,
        now: Instant,
        id: Id,
        stream: TcpStream,
        visitor: Visitor,
        registry: &Registry,
    ) {
        self.status.lacks_forwarded_address = false;
        let (subnet, rate) = (visitor.subnet, self.bytes_per_s / CONNECTION_PARTS);
        let room = self.make_room(now, subnet);
        let udp = match room.and_then(|()| open_port(self.udp_ip, id, registry).map_err(|_| FULL)) {
            Ok(udp) => udp,
            Err(refusal) => return self.refuse(stream, refusal),
        };
        let welcome = Welcome { network: self.network, seeds: self.destinations.seeds().collect() };
        if let Ok(connection) =
            Connection::open(now, (stream, udp), visitor, welcome, Bucket::new(now, rate, rate))
        {
            self.account(now, subnet).connections.insert(id);
            self.connections.insert(id, connection);
            self.status.accepted_connections += 1;
            self.status.connections += 1;
            // Its close may have come with its request, and is then not announced again.
            self.line_up(now, id);
        }
    }

    fn account(&mut self, now: Instant, subnet: Subnet) -> &mut Account {
        let rate = self.bytes_per_s / SUBNET_PARTS;
        self.accounts.entry(subnet).or_insert_with(|| Account {
            connections: BTreeSet::new(),
            arrivals: Bucket::new(now, SUBNET_ARRIVALS_PER_S, SUBNET_ARRIVAL_BURST),
            bytes: Bucket::new(now, rate, rate),
            queued_bytes: 0,
        })
    }

    /// In a full gateway, the subnet with most connections gives one up for a subnet with far fewer.
    fn make_room(&mut self, now: Instant, subnet: Subnet) -> Result<(), Refusal> {
        if !self.destinations.has_members() {
            return Err(NOT_READY);
        } else if self.accounts.len() >= SUBNETS && !self.accounts.contains_key(&subnet) {
            return Err(FULL);
        }
        let account = self.account(now, subnet);
        let held = account.connections.len();
        if held >= SUBNET_CONNECTIONS || account.arrivals.is_spent(now) {
            return Err(TOO_MANY);
        }
        account.arrivals.charge(now, 1);
        if self.connections.len() >= self.status.max_connections {
            let most = self.accounts.values().map(|it| &it.connections).max_by_key(|ids| ids.len());
            let newest = most.filter(|ids| ids.len() > held + 1).and_then(BTreeSet::last);
            self.close(now, *newest.ok_or(FULL)?);
            self.status.refused_connections += 1;
        }
        Ok(())
    }

    fn close(&mut self, now: Instant, id: Id) {
        if let Some(Connection { subnet, queued_bytes, .. }) = self.connections.remove(&id) {
            let account = self.account(now, subnet);
            account.connections.remove(&id);
            account.queued_bytes -= queued_bytes;
            self.queued_bytes -= queued_bytes;
            self.status.connections -= 1;
        }
    }

    pub fn note(&mut self, now: Instant, event: &Event) {
        let id = Id::of(event.token());
        let Some(&Connection { subnet, .. }) = self.connections.get(&id) else { return };
        if event.token() == id.udp() {
            return self.to_collect.push(subnet, id);
        }
        let has_waited = self.connections[&id].has_waited(now, LONGEST_WAIT);
        if event.is_read_closed() && has_waited {
            // Nobody would hear the replies.
            return self.close(now, id);
        } else if event.is_readable() || event.is_error() {
            self.line_up(now, id);
        }
        if event.is_writable() {
            self.to_deliver.push(subnet, id);
        }
    }

    fn line_up(&mut self, now: Instant, id: Id) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.in_line_since.get_or_insert(now);
            self.to_forward[usize::from(connection.is_patient())].push(connection.subnet, id);
        }
    }

    /// Gives one round of turns.
    pub fn advance(&mut self, now: Instant) {
        if self.pause_ends.take_if(|end| *end <= now).is_some() {
            self.to_forward.iter_mut().for_each(Turns::wake);
            for id in std::mem::take(&mut self.resting) {
                self.line_up(now, id);
            }
        }
        for _ in 0..TURNS_PER_ROUND {
            self.collect(now);
            if self.bytes.is_spent(now) {
                continue;
            }
            self.deliver(now);
            if self.to_deliver.next_subnet().is_none() || self.delivered_bytes >= REPLIES_LEAD_BYTES
            {
                self.forward(now);
            }
        }
        if self.bytes.is_spent(now) {
            self.spent_at = Some(now);
            self.pause(now);
        }
    }

    pub fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let waits = |turns: &Turns| turns.next_subnet().is_some();
        let may_move = !self.bytes.is_spent(now)
            && (self.to_forward.iter().any(waits) || waits(&self.to_deliver));
        if may_move || waits(&self.to_collect) { Some(now) } else { self.pause_ends }
    }

    fn pause(&mut self, now: Instant) {
        self.status.throttled_turns += 1;
        self.pause_ends.get_or_insert(now + PAUSE);
    }

    fn forward(&mut self, now: Instant) {
        let first = |line: usize| Some((line, self.to_forward[line].next_subnet()?));
        let Some((line, subnet)) = first(1 - self.last_line).or_else(|| first(self.last_line))
        else {
            return;
        };
        if self.accounts.get(&subnet).is_some_and(|account| account.bytes.is_spent(now)) {
            self.to_forward[line].rest();
            return self.pause(now);
        }
        let Some(id) = self.to_forward[line].pop() else { return };
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_late = connection.is_late(now);
        if connection.bytes.is_spent(now) {
            self.resting.insert(id);
            return self.pause(now);
        }
        let (cost, more) = self.turn(now, id, |connection, allowed, _, status| {
            connection.forward(now, allowed, status)
        });
        if is_late {
            // If others paid for what was dropped, their turns would be late too.
            self.connections.entry(id).and_modify(|it| it.bytes.charge(now, cost));
        } else {
            self.bytes.charge(now, cost);
            self.charge(now, subnet, id, cost);
            (self.delivered_bytes, self.last_line) = (0, line);
        }
        self.return_mark(id);
        if more.is_some() {
            self.line_up(now, id);
        }
    }

    /// It goes in line with the replies, so the wallet does not expect those any sooner.
    fn return_mark(&mut self, id: Id) {
        if let Some(connection) = self.connections.get(&id).filter(|it| it.is_mark_due()) {
            self.to_deliver.push(connection.subnet, id);
        }
    }

    /// A small request can draw a large reply. So replies count when they come, against the wallet's
    /// next requests. They count against the whole gateway only when they go, or all would pay that debt.
    fn collect(&mut self, now: Instant) {
        let Some((subnet, id)) = self.to_collect.next_subnet().zip(self.to_collect.pop()) else {
            return;
        };
        let is_full = self.spent_at.is_some_and(|time| now - time < LONGEST_WAIT);
        let (cost, more) = self.turn(now, id, |connection, allowed, room, status| {
            connection.collect(now, allowed, room, is_full, status)
        });
        self.charge(now, subnet, id, cost);
        self.to_deliver.push(subnet, id);
        more.into_iter().for_each(|subnet| self.to_collect.push(subnet, id));
    }

    fn deliver(&mut self, now: Instant) {
        let Some(id) = self.to_deliver.pop() else { return };
        let (cost, more) =
            self.turn(now, id, |connection, _, _, status| connection.deliver(now, status));
        self.bytes.charge(now, cost);
        self.delivered_bytes = self.delivered_bytes.saturating_add(cost);
        more.into_iter().for_each(|subnet| self.to_deliver.push(subnet, id));
    }

    fn charge(&mut self, now: Instant, subnet: Subnet, id: Id, cost: usize) {
        let own = self.connections.get_mut(&id).map(|connection| &mut connection.bytes);
        let shared = self.accounts.get_mut(&subnet).map(|account| &mut account.bytes);
        own.into_iter().chain(shared).for_each(|bucket| bucket.charge(now, cost));
    }

    /// Has a connection `work`, with the room that its queue may grow by. Returns the cost, and its
    /// subnet if it has more to do.
    fn turn(
        &mut self,
        now: Instant,
        id: Id,
        work: impl FnOnce(&mut Connection, &Destinations, usize, &mut Status) -> (usize, Rest),
    ) -> (usize, Option<Subnet>) {
        let Some(connection) = self.connections.get_mut(&id) else { return (0, None) };
        let (subnet, before) = (connection.subnet, connection.queued_bytes);
        let account = self.accounts.get_mut(&subnet).expect("a connection keeps its account");
        let room = QUEUE_BYTES.saturating_sub(self.queued_bytes + account.queued_bytes) / 2;
        let (cost, rest) = work(connection, &self.destinations, room, &mut self.status);
        for total in [&mut account.queued_bytes, &mut self.queued_bytes] {
            *total = *total + connection.queued_bytes - before;
        }
        if rest == Rest::Closed {
            self.close(now, id);
        }
        (cost, (rest == Rest::More).then_some(subnet))
    }

    /// Drops the replies of wallets that do not read, silent connections, and settled accounts.
    pub fn sweep(&mut self, now: Instant) {
        for id in Vec::from_iter(self.connections.keys().copied()) {
            self.turn(now, id, |connection, _, _, status| (0, connection.sweep(now, status)));
            self.return_mark(id);
        }
        self.accounts.retain(|_, it| {
            !(it.connections.is_empty() && it.arrivals.is_full(now) && it.bytes.is_full(now))
        });
    }
}
