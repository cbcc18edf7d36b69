//! When to leave UDP for a gateway, one gateway for another, and a gateway for UDP.
//!
//! A node keeps one address for a key, so a wallet uses one way at a time. It tests UDP with
//! [`reach`] messages, which move nothing.

use std::collections::{BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_money::NetworkId;
use thistle_protocol::pace::back_off;
use thistle_protocol::{GatewayUrl, Message, Network, Peer, Time, reach};

use crate::dialer::Dialer;
use crate::{Action, Line, Welcome};

/// How long UDP has for its first answers. On a slower path they still win, as a dial takes three trips.
const HEAD_START: Duration = Duration::from_millis(300);
/// How long it has to answer probes, once it has worked and a quorum is lacking.
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// How long a quorum may be lacking before the way is doubted. It doubles after each round of
/// gateways that did not help, since the cause is then more likely a stalled cell.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_PATIENCE: Duration = Duration::from_secs(24);
const LONGEST_ROUND: usize = 4;
/// The pause between tests of UDP while a gateway is used. It doubles while that works, and a
/// return to UDP that soon fails does not shorten it.
const FIRST_PROBE_GAP: Duration = Duration::from_secs(5);
const LONGEST_PROBE_GAP: Duration = Duration::from_secs(300);
/// So long without a doubt resets both.
const CALM: Duration = Duration::from_secs(60);

/// Chooses between UDP and the gateways of a network file.
pub struct Pilot {
    network: NetworkId,
    witnesses: usize,
    random: u64,
    has_udp: bool,
    dialer: Dialer,
    /// From when a gateway is sought, or another one.
    seek_from: Option<Time>,
    /// When the way was first needed, last doubted or last changed.
    judged_at: Option<Time>,
    doubts: usize,
    /// The nodes that were asked last: more than a stalled group.
    recent: VecDeque<Peer>,
    most_recent: usize,
    /// Who has answered over UDP, while that is in question.
    heard: Option<BTreeSet<PublicKey>>,
    /// Replies may have come through a gateway, so only probes say anything about UDP.
    is_relayed: bool,
    probe_run: u64,
    probes: Vec<Peer>,
    probe_rounds: u32,
    probe_at: Time,
    /// When to ask the host whether it is stuck. It is not asked while it waits for nothing.
    pub(crate) check_at: Option<Time>,
    /// The way has changed, and the host has not been told. These are the new gateway's seeds.
    change: Option<Vec<Peer>>,
}

impl Pilot {
    /// Begins with UDP if there is any. `random` decides the order of the gateways.
    pub fn new(network: &Network, has_udp: bool, random: u64) -> Self {
        let mut pilot = Self {
            network: network.id(),
            witnesses: network.quorum().witnesses(),
            random,
            has_udp,
            dialer: Dialer::default(),
            seek_from: None,
            judged_at: None,
            doubts: 0,
            recent: network.seeds.iter().copied().collect(),
            most_recent: 2 * network.quorum().size(),
            heard: Some(BTreeSet::new()),
            is_relayed: false,
            probe_run: 0,
            probes: Vec::new(),
            probe_rounds: 0,
            probe_at: Time(0),
            check_at: None,
            change: None,
        };
        pilot.set_gateways(network.gateways());
        pilot
    }

    /// The WebSocket that datagrams go by. Without one they go by UDP, as [`reach`] messages always do.
    pub fn line(&self) -> Option<Line> {
        self.dialer.current().map(|(line, _)| line)
    }

    /// The gateway at the other end of that.
    pub fn gateway(&self) -> Option<&GatewayUrl> {
        self.dialer.current().map(|(_, url)| url)
    }

    /// The next thing to do. Call it until `None` after each turn.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.dialer.actions.pop_front()
    }

    /// Whether [`Self::poll_action`] would give one.
    pub fn has_action(&self) -> bool {
        !self.dialer.actions.is_empty()
    }

    /// A dialled gateway has sent its welcome.
    pub fn opened(&mut self, now: Time, line: Line, welcome: Welcome) {
        if welcome.network != self.network {
            self.closed(now, line);
        } else if self.dialer.is_dialling(line) {
            self.dialer.settle(Some(line));
            (self.seek_from, self.judged_at, self.is_relayed) = (None, Some(now), true);
            self.change = Some(welcome.seeds);
        }
    }

    /// A WebSocket has ended, or could not be opened.
    pub fn closed(&mut self, now: Time, line: Line) {
        if self.line() == Some(line) {
            self.seek_from = Some(now);
        }
        self.dialer.fail(now, line);
    }

    /// The gateway that is in use has returned a `mark`.
    pub fn marked(&mut self, now: Time, client: &Client, mark: u64) {
        if !client.pass_mark(mark) {
            self.dialer.rest_current(now);
        } else if self.line().is_some() && self.dialer.has_no_choice(now) {
            self.seek_from = None;
        }
    }

    /// The system has refused to send any datagram, so UDP needs no head start.
    pub fn udp_refused(&mut self, now: Time) {
        self.seek_from = self.seek_from.map(|from| from.min(now));
    }

    pub(crate) fn set_gateways(&mut self, urls: &[GatewayUrl]) {
        self.dialer.set_gateways(urls, self.random);
    }

    /// A wallet that never needs the network dials nobody.
    pub(crate) fn need_network(&mut self, now: Time) {
        if self.judged_at.is_none() {
            self.judged_at = Some(now);
            self.seek_from = Some(if self.has_udp { now + HEAD_START } else { now });
        }
    }

    pub(crate) fn asked(&mut self, peer: Peer) {
        if !self.recent.contains(&peer) {
            self.recent.push_front(peer);
            self.recent.truncate(self.most_recent);
            // Named seeds are asked only after the head start, so they join the first test of UDP late.
            if self.has_udp && self.is_relayed && self.probe_rounds <= 1 && self.heard.is_some() {
                self.probes.push(peer);
            }
        }
    }

    pub(crate) fn heard(&mut self, now: Time, from: &Peer, message: &Message) {
        let is_by_udp = match message {
            Message::Reach(reach::Message::Seen { run, .. }) => *run == self.probe_run,
            _ => !self.is_relayed,
        };
        let Some(heard) = self.heard.as_mut().filter(|_| is_by_udp) else { return };
        heard.insert(from.key);
        if heard.len() >= self.witnesses {
            self.dialer.settle(None);
            (self.heard, self.seek_from) = (None, None);
            if std::mem::take(&mut self.is_relayed) {
                (self.change, self.judged_at) = (Some(Vec::new()), Some(now));
            }
        }
    }

    /// Some request has lacked its quorum `since` then.
    pub(crate) fn stuck(&mut self, now: Time, since: Time) {
        let Some(judged_at) = self.judged_at.filter(|_| self.dialer.count() > 0) else { return };
        if now - judged_at >= CALM {
            self.doubts = 0;
            if !self.is_relayed {
                (self.probe_rounds, self.probe_at) = (0, now);
            }
        }
        if self.is_relayed && now - since.max(judged_at) >= FIRST_PATIENCE {
            // A silent gateway stays in use until another opens, and none may.
            self.probe_at = self.probe_at.min(now + FIRST_PROBE_GAP);
        }
        let rounds = self.doubts / self.dialer.count().clamp(1, LONGEST_ROUND);
        let patience = back_off(FIRST_PATIENCE, rounds as u32, LONGEST_PATIENCE);
        if self.seek_from.is_some() || now - since.max(judged_at) < patience {
            return;
        }
        (self.judged_at, self.doubts) = (Some(now), self.doubts + 1);
        self.seek_from = Some(now);
        self.dialer.doubt_current(now);
        if !self.is_relayed {
            // No gateway helps with a stalled cell, and none need learn of this wallet then.
            self.seek_from = Some(now + PROBE_PATIENCE);
            self.probe();
        }
    }

    fn probe(&mut self) {
        self.probe_run += 1;
        (self.heard, self.probes) = (Some(BTreeSet::new()), self.recent.iter().copied().collect());
    }

    pub(crate) fn poll_probe(&mut self) -> Option<(Peer, Message)> {
        // No node knocks at this address.
        let (run, address) = (self.probe_run, SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)));
        self.probes.pop().map(|peer| (peer, Message::Reach(reach::Message::Ask { run, address })))
    }

    /// Not before the old line is hung up, or the requests would be repeated on that.
    pub(crate) fn take_change(&mut self) -> Option<Vec<Peer>> {
        self.change.take_if(|_| self.dialer.actions.is_empty())
    }

    fn next_probe(&self) -> Option<Time> {
        (self.has_udp && self.is_relayed).then_some(self.probe_at)
    }

    pub(crate) fn advance(&mut self, now: Time) {
        if self.seek_from.is_some_and(|from| from <= now) {
            self.dialer.advance(now);
        }
        if self.next_probe().is_some_and(|due| due <= now) {
            self.probe_at = now + back_off(FIRST_PROBE_GAP, self.probe_rounds, LONGEST_PROBE_GAP);
            self.probe_rounds = self.probe_rounds.saturating_add(1);
            self.probe();
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Time> {
        let dial = self.seek_from.and_then(|from| Some(self.dialer.next_deadline()?.max(from)));
        [dial, self.next_probe(), self.change.as_ref().map(|_| Time(0))].into_iter().flatten().min()
    }
}
