//! What a node notices of its own process: that it stood still, or has grown.

use std::{
    cmp::Reverse,
    net::SocketAddr,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use thistle_node::Node;
use thistle_overlay::Position;
use thistle_runtime::Driver;

use crate::{Fleet, Kinds, Sent, Usage, site::Number};

/// A node takes a turn at least once a second.
const GAP: Duration = Duration::from_secs(2);
/// Each reading takes three files.
const READ_PERIOD: Duration = Duration::from_secs(2);
/// A node tells of its size whenever that has grown by this factor.
const GROWTH: f64 = 1.125;
const KINDS_TOLD: usize = 8;

/// A long time between two turns. The other figures also cover up to 2 s before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    ms: u64,
    running_ms: u64,
    awaiting_core_ms: u64,
    committing_ms: u64,
}

/// A node just after it had grown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peak {
    rss_mib: f64,
    own_mib: f64,
    /// What it held then.
    held: Kinds,
    /// Its commonest messages since it last grew.
    sent: Kinds,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    gap: Option<Gap>,
    peak: Option<Box<Peak>>,
}

/// A node's watch on itself.
pub struct Watch {
    turned: Instant,
    /// When, with what it had used, and spent in commits.
    read: (Instant, Usage, Duration),
    told_mib: f64,
    told_sent: Kinds,
}

impl Watch {
    pub fn new() -> Self {
        let now = Instant::now();
        let read = (now, Usage::default(), Duration::ZERO);
        Self { turned: now, read, told_mib: 0.0, told_sent: Kinds::new() }
    }

    /// Called after each turn. Returns any news.
    pub fn look(&mut self, now: Instant, node: &Node, driver: &Driver) -> Option<Vitals> {
        let gap = now - std::mem::replace(&mut self.turned, now);
        if now - self.read.0 < READ_PERIOD.min(GAP) {
            return None;
        }
        let (usage, committing) =
            (Usage::of_first_thread(std::process::id()), driver.statistics().committing);
        let (used, ms) = (usage.since(&self.read.1), |it: Duration| it.as_millis() as u64);
        let gap = (gap >= GAP).then(|| Gap {
            ms: ms(gap),
            running_ms: ms(used.cpu),
            awaiting_core_ms: ms(used.awaiting_core),
            committing_ms: ms(committing.saturating_sub(self.read.2)),
        });
        let has_grown = usage.rss_mib_max > self.told_mib * GROWTH;
        let peak = has_grown.then(|| Box::new(self.peak(&usage, node, driver)));
        self.read = (now, usage, committing);
        (gap.is_some() || has_grown).then_some(Vitals { gap, peak })
    }

    fn peak(&mut self, usage: &Usage, node: &Node, driver: &Driver) -> Peak {
        let (status, growth, traffic) = (node.status(), node.growth(), driver.statistics());
        let held = [
            ("members", status.members as u64),
            ("former_members", node.roster().idle_count() as u64),
            ("cells", status.cells.len() as u64),
            ("unsealed", status.unsealed as u64),
            ("to_release", status.unreleased as u64),
            ("repair_backlog", status.repair_backlog as u64),
            ("writes_in_flight", status.writes_in_flight as u64),
            ("listed_stalls", status.stalled_anywhere as u64),
            ("records_saved", status.counters.saved),
            ("records_copied", status.counters.copied),
            ("lasting_kib", growth.added_bytes.saturating_sub(growth.freed_bytes) >> 10),
            ("received_kib", traffic.bytes_received >> 10),
            ("datagrams_shed", traffic.datagrams_shed),
            ("key_agreements", thistle_crypto::agreements()),
        ];
        let total = Kinds::from_iter(Sent::here().counts().named.iter().cloned());
        let before = std::mem::replace(&mut self.told_sent, total.clone());
        let since = |(kind, count): (String, u64)| {
            (count.saturating_sub(before.get(&kind).copied().unwrap_or(0)), kind)
        };
        let mut sent = Vec::from_iter(total.into_iter().map(since));
        sent.sort_by_key(|(count, _)| Reverse(*count));
        self.told_mib = usage.rss_mib_max;
        Peak {
            rss_mib: usage.rss_mib_max,
            own_mib: usage.own_mib_max,
            held: held.into_iter().map(|(name, count)| (name.to_owned(), count)).collect(),
            sent: sent.into_iter().take(KINDS_TOLD).map(|(count, kind)| (kind, count)).collect(),
        }
    }
}

/// What the lab has heard of one node, and when, on the history's clock.
#[derive(Default)]
pub struct Chart {
    pub gaps: Vec<(u64, Gap)>,
    peak: Option<(u64, Box<Peak>)>,
}

impl Chart {
    pub fn note(&mut self, Vitals { gap, peak }: Vitals, at_us: u64) {
        self.gaps.extend(gap.map(|gap| (at_us, gap)));
        if let Some(peak) = peak.filter(|it| it.rss_mib > self.peak_mib()) {
            self.peak = Some((at_us, peak));
        }
    }

    fn peak_mib(&self) -> f64 {
        self.peak.as_ref().map_or(0.0, |(_, peak)| peak.rss_mib)
    }
}

/// One of the largest nodes, as it was when it last grew by an eighth.
#[derive(Clone, Debug, Serialize)]
pub struct LargeNode {
    /// Its number in the fleet.
    pub node: Number,
    address: SocketAddr,
    /// Its seat's.
    pub position: Option<Position>,
    is_lying: bool,
    /// On the history's clock.
    #[serde(skip)]
    pub at_us: u64,
    #[serde(flatten)]
    peak: Peak,
}

impl Fleet {
    /// The `count` nodes that have had the most memory, the largest first.
    pub fn largest_nodes(&self, count: usize) -> Vec<LargeNode> {
        let state = self.state();
        let mut numbers = Vec::from_iter(0..state.members.len());
        let size = |number: &Number| state.members[*number].chart.peak_mib();
        numbers.sort_by(|one, other| size(other).total_cmp(&size(one)));
        let describe = |node: Number| {
            let member = &state.members[node];
            let (at_us, peak) = member.chart.peak.clone()?;
            let (position, is_lying) =
                (state.seat(node).map(|it| it.position), member.is(crate::Condition::Lying));
            Some(LargeNode {
                node,
                address: member.peer.address,
                position,
                is_lying,
                at_us,
                peak: *peak,
            })
        };
        numbers.into_iter().take(count).filter_map(describe).collect()
    }
}
