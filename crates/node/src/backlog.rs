//! Clients' requests that wait for their turn, and which are refused when there are too many.
//!
//! The order has two aims. A subnet that asks much must not delay one that asks little, so the one
//! that has had least goes first. And the members of a group must choose alike, since a request that
//! only some of them serve is wasted work. So among equals the oldest goes first, by an age that its
//! sender tells them all. A false age gains nothing beyond the sender's own share.
//!
//! The ports of one subnet divide its share in the same way, and those that have sent junk go last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use thistle_crypto::PublicKey;
use thistle_money::{MAX_INPUTS, Spend};
use thistle_protocol::{Request, Sender, Subnet, Time};

use crate::company::{Company, MEMORY};
use crate::outbox::Asker;

/// The work of checking a signature and writing, in units of one read.
const SIGNED_COST: u32 = 8;
/// What checking a certificate in a batch adds.
const CERTIFICATE_COST: u32 = SIGNED_COST;
/// What a request's size adds: one unit for so many bytes.
const BYTES_PER_COST: usize = 1024;
/// The most that one turn takes: enough to share an fsync well, in about 20 ms.
const TURN_COST: u32 = 320 * SIGNED_COST;
/// The most that it takes from one subnet while others are about, since they wait out each turn.
const SUBNET_TURN_COST: u32 = 48 * SIGNED_COST;
/// What a subnet has had is forgotten this often.
const PERIOD: Duration = Duration::from_millis(250);
/// Subnets that have had about the same, to within this much, are equals. It is one payment's worth.
const EQUAL_COST: u32 = 4 * SIGNED_COST;
/// A subnet that has had this much starts no more writes while it is to blame for much junk, or
/// while half the room for writes is taken.
const RATIONED_COST: u32 = 32 * SIGNED_COST;
/// A write whose parents fail has cost another group its reads for nothing. It takes this many
/// other writes to make up for each parent. Blame halves each period.
const BLAME_PER_JUNK: u32 = 8;
const TOLERATED_BLAME: u32 = 32 * BLAME_PER_JUNK;
/// A request that has not been reached by then is refused.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
const SWEEP_INTERVAL: Duration = Duration::from_millis(25);
const MAX_BYTES: usize = 16 << 20;
/// A request counts as this much older for each step of its payment that is behind it.
const HEAD_START: Duration = Duration::from_secs(60);

const _: () = assert!(SUBNET_TURN_COST < TURN_COST);

/// When a request was first wanted, on this node's clock, and its number on arrival.
type Rank = (i64, u64);
/// A port's place within its subnet: whether it has sent junk, what it has had, and its first request.
type PortClaim = (bool, u32, Rank, Sender);
/// What a subnet has had, its next request, what this turn has taken from it, and its waiting ports.
type Claim = (u32, Rank, u32, BTreeSet<PortClaim>);

struct Waiting {
    asker: Asker,
    request: Request,
    arrived_at: Time,
    bytes: usize,
}

impl Waiting {
    fn cost(&self) -> u32 {
        cost_of(&self.request) + (self.bytes / BYTES_PER_COST) as u32
    }
}

#[derive(Default)]
struct Queue {
    ports: BTreeMap<u16, PortQueue>,
    bytes: usize,
}

#[derive(Default)]
struct PortQueue {
    requests: BTreeMap<Rank, Waiting>,
    bytes: usize,
}

#[derive(Default)]
struct Costs {
    all: u32,
    /// Of writes under the ration. The burst of junk that brings it on must not use it up for all.
    rationed: u32,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// What has come since the last turn, for as long as the next is sure to take it all. It needs no queues.
    few: Vec<(Rank, Waiting)>,
    few_cost: u32,
    queues: BTreeMap<Subnet, Queue>,
    bytes: usize,
    arrivals: u64,
    /// Those that came while others waited, so that a resend does not queue behind itself.
    names: HashSet<(PublicKey, u64)>,
    is_behind: bool,
    /// What each subnet has had in this period.
    costs: HashMap<Subnet, Costs>,
    port_costs: HashMap<Sender, u32>,
    blame: HashMap<Subnet, u32>,
    /// It has at most an entry for each write that was served within [`MEMORY`].
    junk_sent_at: HashMap<Sender, Time>,
    company: Company,
    /// More than one subnet was served in the last period.
    was_shared: bool,
    period_ends: Time,
    sweep_at: Time,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.few.is_empty() && self.queues.is_empty()
    }

    /// Queues a request that its sender has wanted for `waited`. Returns false if there is no room:
    /// a subnet may hold only as much as is left free, so a few cannot fill it.
    #[must_use]
    pub fn push(&mut self, now: Time, asker: Asker, waited: Duration, request: Request) -> bool {
        let sender = Sender::of(&asker.peer);
        let has_company = self.company.meet(now, sender);
        let bytes = size_of::<Waiting>() + borsh::object_length(&request).unwrap_or(0);
        let age = waited + HEAD_START * steps_behind(&request);
        self.arrivals += 1;
        let rank = (now.0 as i64 - age.as_micros() as i64, self.arrivals);
        let waiting = Waiting { asker, request, arrived_at: now, bytes };
        if self.queues.is_empty() && self.few_cost + waiting.cost() < SUBNET_TURN_COST {
            self.few_cost += waiting.cost();
            self.few.push((rank, waiting));
            return true;
        }
        self.queue_few();
        let held = self.queues.get(&sender.subnet).map_or(0, |queue| {
            let own = queue.ports.get(&sender.port).filter(|_| has_company);
            queue.bytes + own.map_or(0, |own| own.bytes)
        });
        if self.names.contains(&name(&asker)) {
            return true;
        } else if self.bytes + held + bytes > MAX_BYTES {
            return false;
        } else if self.is_behind {
            self.names.insert(name(&asker));
        }
        self.queue(rank, waiting);
        true
    }

    fn queue(&mut self, rank: Rank, waiting: Waiting) {
        let (sender, bytes) = (Sender::of(&waiting.asker.peer), waiting.bytes);
        let queue = self.queues.entry(sender.subnet).or_default();
        let own = queue.ports.entry(sender.port).or_default();
        own.requests.insert(rank, waiting);
        own.bytes += bytes;
        queue.bytes += bytes;
        self.bytes += bytes;
    }

    fn queue_few(&mut self) {
        self.few_cost = 0;
        while let Some((rank, waiting)) = self.few.pop() {
            self.queue(rank, waiting);
        }
    }

    /// Notes that a write from `sender` has failed the check of its `parents`.
    pub fn blame(&mut self, now: Time, sender: Sender, parents: u32) {
        self.end_periods(now);
        self.junk_sent_at.insert(sender, now);
        let blame = self.blame.entry(sender.subnet).or_default();
        *blame = blame.saturating_add(BLAME_PER_JUNK * parents);
    }

    /// Passes one turn's requests to `serve`, and returns the askers who are to be refused.
    pub fn take_turn(
        &mut self,
        now: Time,
        are_writes_crowded: bool,
        mut serve: impl FnMut(Asker, Request),
    ) -> Vec<Asker> {
        self.end_periods(now);
        if are_writes_crowded || !self.blame.is_empty() || !self.queues.is_empty() {
            self.queue_few();
            return self.take_fairly(now, are_writes_crowded, serve);
        }
        self.few_cost = 0;
        self.few.sort_unstable_by_key(|(rank, _)| Reverse(*rank));
        while let Some((_, waiting)) = self.few.pop() {
            self.charge(Sender::of(&waiting.asker.peer), waiting.cost());
            serve(waiting.asker, waiting.request);
        }
        Vec::new()
    }

    fn charge(&mut self, sender: Sender, cost: u32) {
        self.costs.entry(sender.subnet).or_default().all += cost;
        *self.port_costs.entry(sender).or_default() += cost;
    }

    #[inline(never)]
    fn take_fairly(
        &mut self,
        now: Time,
        are_writes_crowded: bool,
        mut serve: impl FnMut(Asker, Request),
    ) -> Vec<Asker> {
        let is_shared = self.was_shared || self.costs.len().max(self.queues.len()) > 1;
        let subnet_limit = if is_shared { SUBNET_TURN_COST } else { TURN_COST };
        let mut next: BinaryHeap<_> = (self.queues.iter())
            .filter_map(|(subnet, queue)| {
                let senders = queue.ports.keys().map(|&port| Sender { subnet: *subnet, port });
                self.claim(0, senders.filter_map(|sender| self.port_claim(now, sender)).collect())
            })
            .collect();
        let (mut turn_cost, mut refused) = (0, Vec::new());
        while turn_cost < TURN_COST
            && let Some(Reverse((_, rank, taken, mut ports))) = next.pop()
            && let Some((.., sender)) = ports.pop_first()
            && let Some(waiting) = self.remove(sender, rank)
        {
            let is_write = matches!(waiting.request, Request::Write { .. });
            let mut cost = 1;
            let is_blamed = self.blame.get(&sender.subnet).is_some_and(|it| *it > TOLERATED_BLAME);
            let is_rationed = is_write && (are_writes_crowded || is_blamed);
            if is_rationed && self.has_had_ration(now, sender) {
                refused.push(waiting.asker);
            } else {
                cost = waiting.cost();
                if is_rationed {
                    self.costs.entry(sender.subnet).or_default().rationed += cost;
                }
                if is_write {
                    self.blame.entry(sender.subnet).and_modify(|it| *it = it.saturating_sub(1));
                }
                serve(waiting.asker, waiting.request);
            }
            self.charge(sender, cost);
            turn_cost += cost;
            ports.extend(self.port_claim(now, sender));
            next.extend(self.claim(taken + cost, ports).filter(|_| taken + cost < subnet_limit));
        }
        if self.sweep_at <= now {
            self.sweep_at = now + SWEEP_INTERVAL;
            self.sweep(now, &mut refused);
        }
        self.is_behind = !self.is_empty();
        if !self.is_behind {
            self.names = HashSet::default();
        }
        refused
    }

    fn end_periods(&mut self, now: Time) {
        if self.period_ends <= now {
            let periods =
                ((now - self.period_ends).div_duration_f32(PERIOD) as u32).saturating_add(1);
            self.blame.retain(|_, blame| {
                *blame = blame.unbounded_shr(periods);
                *blame > 0
            });
            self.blame.shrink_to_fit();
            self.junk_sent_at.retain(|_, time| now - *time < MEMORY);
            self.junk_sent_at.shrink_to_fit();
            (self.period_ends, self.was_shared) =
                (now + PERIOD, periods == 1 && self.costs.len() > 1);
            (self.costs, self.port_costs) = Default::default();
        }
    }

    /// A subnet's place in this turn's order, when the turn has `taken` so much from it.
    fn claim(&self, taken: u32, ports: BTreeSet<PortClaim>) -> Option<Reverse<Claim>> {
        let &(.., rank, sender) = ports.first()?;
        let had = self.costs.get(&sender.subnet).map_or(0, |costs| costs.all);
        Some(Reverse((had / EQUAL_COST, rank, taken, ports)))
    }

    fn port_claim(&self, now: Time, sender: Sender) -> Option<PortClaim> {
        let queue = self.queues.get(&sender.subnet)?.ports.get(&sender.port)?;
        let had = self.port_costs.get(&sender).copied().unwrap_or(0);
        Some((
            self.has_sent_junk(now, sender),
            had / EQUAL_COST,
            *queue.requests.keys().next()?,
            sender,
        ))
    }

    fn has_sent_junk(&self, now: Time, sender: Sender) -> bool {
        self.junk_sent_at.get(&sender).is_some_and(|time| now - *time < MEMORY)
    }

    /// Whether nothing of its subnet's ration is left for the sender's port.
    fn has_had_ration(&mut self, now: Time, sender: Sender) -> bool {
        let own = self.port_costs.get(&sender).copied().unwrap_or(0);
        if !self.company.meet(now, sender) {
            return own >= RATIONED_COST;
        }
        let for_the_blameless = if self.has_sent_junk(now, sender) { RATIONED_COST / 2 } else { 0 };
        let written = self.costs.get(&sender.subnet).map_or(0, |costs| costs.rationed);
        written + own.max(for_the_blameless) >= RATIONED_COST
    }

    fn remove(&mut self, sender: Sender, rank: Rank) -> Option<Waiting> {
        let queue = self.queues.get_mut(&sender.subnet)?;
        let own = queue.ports.get_mut(&sender.port)?;
        let waiting = own.requests.remove(&rank)?;
        own.bytes -= waiting.bytes;
        queue.bytes -= waiting.bytes;
        self.bytes -= waiting.bytes;
        if own.requests.is_empty() {
            queue.ports.remove(&sender.port);
        }
        if queue.ports.is_empty() {
            self.queues.remove(&sender.subnet);
        }
        self.names.remove(&name(&waiting.asker));
        Some(waiting)
    }

    fn sweep(&mut self, now: Time, refused: &mut Vec<Asker>) {
        let mut overdue = Vec::new();
        for queue in self.queues.values().flat_map(|queue| queue.ports.values()) {
            let old = queue.requests.iter().filter(|(_, it)| now - it.arrived_at >= LONGEST_WAIT);
            overdue.extend(old.map(|(rank, it)| (Sender::of(&it.asker.peer), *rank)));
        }
        for (sender, rank) in overdue {
            refused.extend(self.remove(sender, rank).map(|waiting| waiting.asker));
        }
    }
}

fn name(asker: &Asker) -> (PublicKey, u64) {
    (asker.peer.key, asker.id)
}

/// How much is lost by putting the request off. A settle is always younger than the writes beside it, so by age
/// alone spends would pile up unsettled.
fn steps_behind(request: &Request) -> u32 {
    match request.inner() {
        Request::Prepare { .. }
        | Request::Accept { .. }
        | Request::Post { .. }
        | Request::Clear(..)
        | Request::List { watch: true, .. } => 0,
        Request::Settle { vouches: Some(_), .. } => 2,
        _ => 1,
    }
}

/// How many groups its check reads. The spend has not been inspected yet.
pub(crate) fn parent_count(spend: &Spend) -> u32 {
    spend.origin.summary.as_ref().map_or(0, |summary| summary.keys.len().min(MAX_INPUTS) as u32)
}

fn cost_of(request: &Request) -> u32 {
    match request {
        Request::Read(_)
        | Request::Check(_)
        | Request::Peek(_)
        | Request::Payout
        | Request::Hint { .. }
        | Request::Date(_)
        | Request::RosterSum => 1,
        // Their answers share one signature with the rest of the turn's.
        Request::Settle { vouches: None, .. } | Request::AwaitSettle(_) => 2,
        Request::Settle { vouches: Some(_), .. } => SIGNED_COST + CERTIFICATE_COST,
        Request::Write { spend, parents, .. } => {
            let certificates = parent_count(spend).min(parents.iter().flatten().count() as u32);
            SIGNED_COST * parent_count(spend).max(1) + CERTIFICATE_COST * certificates
        }
        Request::Burn(_) => 3 * SIGNED_COST,
        Request::Abridged(known, inner) => {
            cost_of(inner) + (usize::from(known.bytes) / BYTES_PER_COST) as u32
        }
        Request::Take { ids, .. } => SIGNED_COST + ids.len() as u32,
        _ => SIGNED_COST,
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use thistle_crypto::Hash;
    use thistle_money::{Address, Lock, Note};
    use thistle_overlay::{GroupId, Peer};
    use thistle_protocol::ShortCertificate;
    use thistle_world::{Plan, World};

    use super::*;

    const START: Time = Time(1000);
    const OLD: Duration = Duration::from_secs(3600);

    /// Every asker has a key of its own, since keys are free.
    fn asker(address: &str, id: u64) -> Asker {
        let key = PublicKey(thistle_crypto::hash("key", &id).0);
        let peer = Peer { key, address: SocketAddr::new(address.parse().unwrap(), id as u16) };
        Asker { peer, id, group: GroupId::NONE, is_too_early: false }
    }

    fn post() -> Request {
        let note = Box::new(Note(std::array::from_fn(|_| 0)));
        Request::Post { inbox: Address(Hash::default()), note, nonce: 0 }
    }

    fn write() -> Request {
        let outputs = thistle_world::Purse::outputs(1);
        let world = World::found(Plan { nodes: 7, outputs, ..Plan::default() });
        Request::write(Box::new(world.purse(0).pay(1).0))
    }

    /// The ids that one turn serves, and those that it refuses.
    fn turn(backlog: &mut Backlog, now: Time, is_crowded: bool) -> (Vec<u64>, Vec<u64>) {
        let mut served = Vec::new();
        let refused = backlog.take_turn(now, is_crowded, |asker, _| served.push(asker.id));
        (served, refused.iter().map(|asker| asker.id).collect())
    }

    #[test]
    fn a_flood_with_many_keys_addresses_and_false_ages_gets_one_share_and_only_half_the_room() {
        let mut backlog = Backlog::default();
        let flooder = |id: u64| asker(&format!("2001:db8:1:{id:x}::1"), id);
        let taken = (1..60_000).take_while(|id| backlog.push(START, flooder(*id), OLD, post()));
        assert!(taken.count() > 1000 && backlog.bytes <= MAX_BYTES / 2 + 2048);
        assert!(backlog.push(START, asker("2001:db8:2::1", 0), Duration::ZERO, post()));
        let (served, refused) = turn(&mut backlog, START, false);
        assert!(served[..=4].contains(&0) && refused.is_empty());
        assert!(served.len() <= 1 + (SUBNET_TURN_COST / SIGNED_COST) as usize);
    }

    #[test]
    fn members_that_get_requests_in_different_orders_serve_the_same_and_refuse_the_rest() {
        let member = |ids: &mut dyn Iterator<Item = u64>| {
            let mut backlog = Backlog::default();
            for id in ids {
                let asker = asker(&format!("10.0.{}.{}", id / 256, id % 256), id);
                assert!(backlog.push(START, asker, Duration::from_millis(id), post()));
            }
            let outcome = turn(&mut backlog, START + LONGEST_WAIT, false);
            assert!(backlog.is_empty() && backlog.bytes == 0);
            outcome
        };
        let (served, refused) = member(&mut (0..1000));
        assert_eq!((served[0], served.len() + refused.len()), (999, 1000));
        assert!(refused.len() > 500);
        assert_eq!(member(&mut (0..1000).rev()), (served, refused));
    }

    #[test]
    fn a_write_goes_before_an_older_request_that_would_begin_a_payment() {
        let mut backlog = Backlog::default();
        assert!(backlog.push(START, asker("10.0.0.1", 1), Duration::from_secs(10), post()));
        assert!(backlog.push(START, asker("10.0.0.2", 2), Duration::ZERO, write()));
        assert_eq!(turn(&mut backlog, START, false), (vec![2, 1], vec![]));
    }

    #[test]
    fn a_settle_that_brings_its_vouches_goes_before_an_older_write() {
        let (mut backlog, write) = (Backlog::default(), write());
        let Request::Write { spend, .. } = &write else { panic!("{write:?}") };
        let lock = Lock { key: spend.key, tx: spend.signed().unwrap().tx };
        let vouches = Some(ShortCertificate { group: GroupId::NONE, signatures: Vec::new() });
        let requests = [Request::Settle { lock, vouches: None }, Request::Settle { lock, vouches }];
        assert!(backlog.push(START, asker("10.0.0.1", 1), Duration::from_secs(10), write));
        for (id, request) in (2..).zip(requests) {
            assert!(backlog.push(START, asker("10.0.0.1", id), Duration::ZERO, request));
        }
        assert_eq!(turn(&mut backlog, START, false), (vec![3, 1, 2], vec![]));
    }

    #[test]
    fn the_last_room_for_writes_is_kept_for_subnets_that_ask_little() {
        let (mut backlog, write) = (Backlog::default(), write());
        for id in 1..=40 {
            assert!(backlog.push(START, asker("10.0.0.1", id), OLD, write.clone()));
        }
        assert!(backlog.push(START, asker("10.0.0.2", 0), Duration::ZERO, write));
        let (served, refused) = turn(&mut backlog, START, true);
        assert!(served.contains(&0));
        assert_eq!(refused, Vec::from_iter(33..=40));
    }

    fn at_gateway(port: u16, id: u64) -> Asker {
        let mut asker = asker("10.0.0.1", id);
        asker.peer.address.set_port(port);
        asker
    }

    #[test]
    fn a_port_that_floods_leaves_room_and_the_next_turn_to_the_others_of_its_subnet() {
        let mut backlog = Backlog::default();
        assert!(backlog.push(START, at_gateway(2, 0), Duration::ZERO, post()));
        let taken =
            (2..60_000).take_while(|id| backlog.push(START, at_gateway(1, *id), OLD, post()));
        assert!((1000..50_000).contains(&taken.count()));
        assert!(backlog.push(START, at_gateway(3, 1), Duration::ZERO, post()));
        let (served, _) = turn(&mut backlog, START, false);
        assert!(served[..6].contains(&0) && served[..6].contains(&1));
    }

    #[test]
    fn ports_that_sent_junk_leave_half_the_ration_to_the_others_and_it_never_grows() {
        for junk_ports in [1, 100] {
            let (mut backlog, write) = (Backlog::default(), write());
            turn(&mut backlog, START, false);
            let mut served = |askers: Vec<Asker>, is_junk: bool| {
                for asker in askers {
                    if is_junk {
                        backlog.blame(START, Sender::of(&asker.peer), 1);
                    }
                    assert!(backlog.push(START, asker, OLD, write.clone()));
                }
                turn(&mut backlog, START, false).0.len()
            };
            let honest =
                |ids: std::ops::Range<u16>| ids.map(|id| at_gateway(id, id.into())).collect();
            let junk = (0..500).map(|id| at_gateway(id % junk_ports, id.into())).collect();
            assert_eq!(served(honest(1000..1001), false), 1);
            assert_eq!(served(junk, true), 16);
            assert_eq!(served(honest(2000..2100), false), 16);
        }
    }

    #[test]
    fn a_resend_does_not_queue_behind_itself() {
        let mut backlog = Backlog::default();
        let push = |backlog: &mut Backlog, id| {
            assert!(backlog.push(START, asker("10.0.0.1", id), Duration::ZERO, post()));
        };
        (1..400).for_each(|id| push(&mut backlog, id));
        turn(&mut backlog, START, false);
        (0..3).for_each(|_| push(&mut backlog, 0));
        let (served, _) = turn(&mut backlog, START, false);
        assert_eq!(served.iter().filter(|id| **id == 0).count(), 1);
    }
}
