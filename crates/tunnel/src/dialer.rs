//! Finds a gateway that takes a connection: round the list, from a random place in a random order.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_protocol::pace::back_off;
use thistle_protocol::{GatewayUrl, Time};

/// How long a gateway may take over its name, TCP, TLS, the handshake and its welcome.
pub const DIAL_PATIENCE: Duration = Duration::from_secs(10);
/// After this long the next one is dialled too, so a silent gateway costs no more.
const STAGGER: Duration = Duration::from_millis(500);
/// How long a gateway is left alone after a failure. It doubles with each.
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(8);
/// Failures further apart than this do not add up.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
/// How long a gateway that has requests in line is not dialled again. They would lose their place.
const IN_LINE_REST: Duration = Duration::from_secs(20);

/// Names one WebSocket. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line(u64);

/// What the owner of the sockets is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a WebSocket, and report [its welcome](crate::Pilot::opened) or [its end](crate::Pilot::closed).
    Dial(Line, GatewayUrl),
    /// Close it, or stop opening it.
    HangUp(Line),
}

struct Gateway {
    url: GatewayUrl,
    failures: u32,
    rests_until: Time,
    /// It has failed to bring a quorum. A near one would win every race, so it waits for other dials to end.
    is_doubted_until: Time,
}

struct Dial {
    line: Line,
    url: GatewayUrl,
    began: Time,
}

#[derive(Default)]
pub(crate) struct Dialer {
    /// The one to try next is first.
    gateways: VecDeque<Gateway>,
    dials: Vec<Dial>,
    current: Option<Dial>,
    lines: u64,
    pub actions: VecDeque<Action>,
}

impl Dialer {
    pub fn set_gateways(&mut self, urls: &[GatewayUrl], random: u64) {
        if urls.len() != self.count() || self.gateways.iter().any(|it| !urls.contains(&it.url)) {
            let mut urls = urls.to_vec();
            urls.sort_by_cached_key(|url| {
                hash("thistle/gateway-order", &(random, url.to_string()))
            });
            let gateway =
                |url| Gateway { url, failures: 0, rests_until: Time(0), is_doubted_until: Time(0) };
            self.gateways = urls.into_iter().map(gateway).collect();
        }
    }

    pub fn count(&self) -> usize {
        self.gateways.len()
    }

    pub fn current(&self) -> Option<(Line, &GatewayUrl)> {
        self.current.as_ref().map(|dial| (dial.line, &dial.url))
    }

    /// Each gateway that is not being dialled, by its place, and when it may be.
    fn candidates(&self) -> impl Iterator<Item = (usize, Time)> {
        let staggered = self.dials.last().map_or(Time(0), |dial| dial.began + STAGGER);
        let gateways = self.gateways.iter().enumerate();
        let free = gateways.filter(|(_, it)| self.dials.iter().all(|dial| dial.url != it.url));
        free.map(move |(place, gateway)| {
            let yields = if self.dials.is_empty() { Time(0) } else { gateway.is_doubted_until };
            (place, gateway.rests_until.max(staggered).max(yields))
        })
    }

    fn current_gateway(&mut self) -> Option<&mut Gateway> {
        let current = self.current.as_ref()?;
        self.gateways.iter_mut().find(|it| it.url == current.url)
    }

    pub fn doubt_current(&mut self, now: Time) {
        self.current_gateway()
            .into_iter()
            .for_each(|it| it.is_doubted_until = now + FAILURE_MEMORY);
    }

    pub fn rest_current(&mut self, now: Time) {
        self.current_gateway().into_iter().for_each(|it| it.rests_until = now + IN_LINE_REST);
    }

    /// Whether every gateway rests, and none is being dialled.
    pub fn has_no_choice(&self, now: Time) -> bool {
        self.dials.is_empty() && self.gateways.iter().all(|it| it.rests_until > now)
    }

    /// Goes on with the search.
    pub fn advance(&mut self, now: Time) {
        while let Some(dial) = self.dials.first().filter(|dial| dial.began + DIAL_PATIENCE <= now) {
            self.fail(now, dial.line);
        }
        let due = self.candidates().find(|(_, due)| *due <= now);
        if let Some((place, _)) = due {
            self.lines += 1;
            let (line, url) = (Line(self.lines), self.gateways[place].url.clone());
            self.gateways.rotate_left(place + 1);
            self.actions.push_back(Action::Dial(line, url.clone()));
            self.dials.push(Dial { line, url, began: now });
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let expiry = self.dials.first().map(|dial| dial.began + DIAL_PATIENCE);
        self.candidates().map(|(_, due)| due).chain(expiry).min()
    }

    pub fn is_dialling(&self, line: Line) -> bool {
        self.dials.iter().any(|dial| dial.line == line)
    }

    /// Ends the search with this line or with none, and hangs up all others.
    pub fn settle(&mut self, line: Option<Line>) {
        for dial in self.dials.drain(..).chain(self.current.take()) {
            if Some(dial.line) == line {
                self.current = Some(dial);
            } else {
                self.actions.push_back(Action::HangUp(dial.line));
            }
        }
    }

    pub fn fail(&mut self, now: Time, line: Line) {
        let dialled = self.dials.extract_if(.., |dial| dial.line == line).next();
        let Some(dial) = dialled.or_else(|| self.current.take_if(|it| it.line == line)) else {
            return;
        };
        self.actions.push_back(Action::HangUp(line));
        if let Some(gateway) = self.gateways.iter_mut().find(|it| it.url == dial.url) {
            let earlier =
                if now - gateway.rests_until < FAILURE_MEMORY { gateway.failures } else { 0 };
            gateway.rests_until = now + back_off(FIRST_REST, earlier, LONGEST_REST);
            gateway.failures = earlier.saturating_add(1);
        }
    }
}
