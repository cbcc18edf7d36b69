//! The frames, and a real host's choice of way, on a virtual clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use thistle_client::Host;
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Amount, Genesis, NetworkId};
use thistle_overlay::{GroupId, Quorum};
use thistle_protocol::{
    GatewayUrl, Machine, Message, Network, Peer, Refusal, Reply, Request, Rules, Time, reach,
};
use thistle_tunnel::{Action, DATAGRAM_BYTES, Frame, Line, Pilot, Piloted, Welcome};

const STEP: Duration = Duration::from_millis(10);

fn peer(number: u8) -> Peer {
    Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() }
}

#[test]
fn frames_have_a_fixed_form_and_others_are_refused() {
    let frame = Frame::Datagram(peer(1).address, b"x");
    assert_eq!(frame.encode(), [0, 192, 0, 2, 1, 0xe8, 0x1c, b'x']);
    // To a gateway of 0.7.0 it is a datagram for no member.
    assert_eq!(Frame::Mark(7).encode(), [0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0]);
    let v6 = "[2001:db8::1]:1".parse().unwrap();
    let seeds =
        vec![Peer { address: v6, ..peer(1) }; 4 * (3 * usize::from(Quorum::MAX_FAULTS) + 1)];
    let welcome = Frame::Welcome(Welcome { network: NetworkId(Hash([1; 32])), seeds });
    for frame in [frame, Frame::Datagram(v6, &[0; DATAGRAM_BYTES]), welcome, Frame::Mark(7)] {
        assert_eq!(Frame::decode(&frame.encode()), Ok(frame));
    }
    let [empty, long] =
        [0, DATAGRAM_BYTES + 1].map(|size| Frame::Datagram(v6, &vec![0; size]).encode());
    for bytes in [vec![], vec![0; 3], vec![3; 50], vec![2; 50], empty, long] {
        assert!(Frame::decode(&bytes).is_err());
    }
}

/// What UDP or a gateway does.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// It reaches so many of the 7 nodes.
    Reaches(u8),
    Busy,
    Refuses,
    Hangs,
    Foreign,
    /// It works, and takes 2 s to open.
    Far,
}

const WORKS: Way = Way::Reaches(7);
const DROPS: Way = Way::Reaches(0);

struct Rig {
    host: Host,
    pilot: Pilot,
    now: Time,
    udp: Way,
    /// What the gateways do, in the order in which they are first dialled.
    gateways: Vec<Way>,
    urls: Vec<GatewayUrl>,
    lines: BTreeMap<Line, usize>,
    dials: usize,
    opening: Vec<(Time, Line)>,
}

impl Rig {
    fn new(udp: Option<Way>, gateways: &[Way], random: u64) -> Self {
        let rules = Rules::new(Quorum::default(), Amount(1), &[]);
        let genesis = Genesis { charter: rules.charter(), root: Hash([0; 32]), supply: Amount(1) };
        let urls =
            Vec::from_iter((0..gateways.len()).map(|n| format!("ws://g{n}").parse().unwrap()));
        let network = Network::new(genesis, rules, (0..7).map(peer).collect()).unwrap();
        let network = network.with_gateways(&urls).unwrap();
        Self {
            host: Host::new(&network, peer(99).key, [0; 32], Time(0)),
            pilot: Pilot::new(&network, udp.is_some(), random),
            now: Time(0),
            udp: udp.unwrap_or(DROPS),
            gateways: gateways.to_vec(),
            urls: Vec::new(),
            lines: BTreeMap::new(),
            dials: 0,
            opening: Vec::new(),
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        for (_, line) in self.opening.extract_if(.., |(due, _)| *due <= self.now) {
            let network = self.host.client().network().id();
            self.pilot.opened(self.now, line, Welcome { network, seeds: Vec::new() });
        }
        let way = self.pilot.line().map_or(self.udp, |line| self.gateways[self.lines[&line]]);
        let mut machine = Piloted { host: &mut self.host, pilot: &mut self.pilot };
        // Only when it asks, so that a missing deadline shows.
        if machine.next_deadline().is_some_and(|due| due <= self.now) {
            machine.advance(self.now);
        }
        while let Some((to, message)) = machine.poll_transmit() {
            let reaches =
                |way| way == Way::Far || matches!(way, Way::Reaches(count) if to.key.0[0] < count);
            let reply = |id, body| Message::Reply { id, group: GroupId::NONE, body };
            let answer = match message {
                Message::Reach(reach::Message::Ask { run, address }) if reaches(self.udp) => {
                    Message::Reach(reach::Message::Seen { run, address })
                }
                Message::Request { id, .. } if reaches(way) => reply(id, Reply::Done),
                Message::Request { id, .. } if way == Way::Busy => {
                    reply(id, Reply::Refused(Refusal::Busy))
                }
                _ => continue,
            };
            machine.handle(self.now, to, answer);
        }
        while let Some(action) = self.pilot.poll_action() {
            match action {
                Action::Dial(line, url) => self.dial(line, url),
                Action::HangUp(line) => assert!(self.lines.remove(&line).is_some()),
            }
        }
    }

    fn dial(&mut self, line: Line, url: GatewayUrl) {
        let place = self.urls.iter().position(|known| *known == url).unwrap_or(self.urls.len());
        self.urls.extend((place == self.urls.len()).then_some(url));
        self.lines.insert(line, place);
        self.dials += 1;
        let network = match self.gateways[place] {
            Way::Hangs => return,
            Way::Far => return self.opening.push((self.now + Duration::from_secs(2), line)),
            Way::Refuses => return self.pilot.closed(self.now, line),
            Way::Foreign => NetworkId(Hash([0; 32])),
            _ => self.host.client().network().id(),
        };
        self.pilot.opened(self.now, line, Welcome { network, seeds: Vec::new() });
    }

    /// How many milliseconds pass until 5 nodes have answered, if they do within two minutes.
    fn ask(&mut self) -> Option<u128> {
        let (client, start) =
            (self.host.client().with_patience(Duration::from_secs(600)), self.now);
        let answers = std::rc::Rc::new(std::cell::Cell::new(0));
        let calls = Vec::from_iter((0..7).map(|number| {
            let (caller, answers) = (client.clone(), answers.clone());
            client.spawn(async move {
                let reply = caller.call(peer(number), Request::Payout).await;
                answers.update(|count| count + u8::from(reply == Ok(Reply::Done)));
            })
        }));
        while answers.get() < 5 && self.now - start < Duration::from_secs(120) {
            self.step();
        }
        calls.iter().for_each(|call| call.abort());
        (answers.get() >= 5).then(|| (self.now - start).as_millis())
    }

    fn wait(&mut self, seconds: u32) {
        (0..100 * seconds).for_each(|_| self.step());
    }
}

#[test]
fn no_gateway_hears_of_a_wallet_that_is_offline_or_whose_udp_works_even_in_a_stall() {
    let mut rig = Rig::new(Some(WORKS), &[WORKS], 0);
    rig.wait(10);
    assert!(rig.ask().is_some());
    rig.udp = Way::Reaches(4);
    assert_eq!((rig.ask(), rig.dials), (None, 0));
}

#[test]
fn a_wallet_leaves_udp_whenever_that_is_blocked_and_returns_to_it() {
    let mut rig = Rig::new(Some(DROPS), &[WORKS], 0);
    assert!((300..400).contains(&rig.ask().unwrap()));
    rig.udp = WORKS;
    rig.wait(6);
    assert!(rig.lines.is_empty() && rig.ask().unwrap() < 50);
    rig.udp = DROPS;
    assert!((4000..4500).contains(&rig.ask().unwrap()));
}

#[test]
fn a_wallet_whose_gateway_falls_silent_soon_finds_that_udp_works_again() {
    for (silence, is_udp_later) in
        [DROPS, Way::Hangs].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::new(Some(DROPS), &[WORKS], 0);
        assert!(rig.ask().is_some());
        rig.wait(320);
        rig.gateways[0] = silence;
        assert!(!is_udp_later || rig.ask().is_none());
        rig.udp = WORKS;
        assert!(rig.ask().is_some_and(|ms| ms < 10_000), "it stays off UDP");
    }
}

#[test]
fn gateways_that_refuse_hang_censor_or_serve_another_network_are_passed_over() {
    let mut rig =
        Rig::new(None, &[Way::Refuses, Way::Hangs, Way::Foreign, Way::Reaches(4), WORKS], 0);
    assert!((3500..4000).contains(&rig.ask().unwrap()));
    assert_eq!((rig.dials, rig.lines.len()), (5, 1));
}

#[test]
fn near_gateways_that_bring_no_quorum_do_not_outrun_a_far_one_for_ever() {
    for gateways in [&[DROPS, Way::Far][..], &[DROPS, Way::Far, DROPS, DROPS]] {
        assert!(Rig::new(None, gateways, 0).ask().unwrap() < 30_000);
    }
}

#[test]
fn two_silent_members_are_no_reason_to_change_and_persistent_busy_is() {
    let mut rig = Rig::new(None, &[Way::Reaches(5), WORKS], 0);
    for _ in 0..10 {
        assert!(rig.ask().is_some());
        rig.wait(1);
    }
    assert_eq!(rig.dials, 1);
    rig.gateways[0] = Way::Busy;
    rig.host.client().look_up(thistle_money::Address(Hash([0; 32])));
    rig.wait(4);
    assert_eq!(Vec::from_iter(rig.lines.into_values()), [1]);
}

#[test]
fn an_outage_causes_few_dials_and_a_sole_gateway_is_found_again() {
    for (way, most_dials) in [(Way::Refuses, 20), (Way::Hangs, 12), (DROPS, 10)] {
        let mut rig = Rig::new(None, &[way], 0);
        assert!(rig.ask().is_none() && (3..=most_dials).contains(&rig.dials), "{}", rig.dials);
        rig.gateways[0] = WORKS;
        assert!(rig.ask().unwrap() < 20_000);
    }
}

#[test]
fn wallets_spread_over_the_gateways() {
    let mut counts = BTreeMap::<String, u32>::new();
    for random in 0..90 {
        let mut rig = Rig::new(None, &[WORKS; 3], random);
        assert!(rig.ask().unwrap() < 100);
        *counts.entry(rig.urls[0].to_string()).or_default() += 1;
    }
    assert!(counts.len() == 3 && counts.values().all(|count| *count > 15), "{counts:?}");
}

#[test]
fn requests_that_wait_for_a_slow_stream_are_not_repeated_and_only_a_still_one_is_left() {
    for (room_bytes, is_left) in [(1, false), (0, true)] {
        let mut rig = Rig::new(None, &[WORKS; 2], 0);
        assert!(rig.ask().is_some());
        let client = rig.host.client().with_patience(Duration::from_secs(600));
        client.set_room(Some(0));
        let before = rig.host.stats().retransmissions;
        let mut calls = Vec::from_iter((0..7).cycle().take(2000).map(|number| {
            let caller = client.clone();
            client.spawn(async move { caller.call(peer(number), Request::Payout).await })
        }));
        for _ in 0..2100 {
            client.set_room(Some(room_bytes));
            rig.step();
        }
        assert_eq!((rig.dials > 1, rig.host.stats().retransmissions), (is_left, before));
        assert!(is_left || calls.iter_mut().all(|it| it.try_take() == Some(Ok(Reply::Done))));
    }
}

/// When it is forwarded, its requests, and its mark.
type Batch = (Time, Vec<(Peer, u64)>, Option<u64>);

/// A gateway whose line takes `wait`, and which then loses the first `losses` requests.
struct Queue {
    wait: Duration,
    losses: usize,
    has_marks: bool,
    batches: VecDeque<Batch>,
    last_mark: u64,
    marks: usize,
}

impl Queue {
    fn new(rig: &mut Rig, has_marks: bool) -> Self {
        assert!(rig.ask().is_some());
        let (wait, losses, batches, last_mark, marks) = Default::default();
        let mut queue = Self { wait, losses, has_marks, batches, last_mark, marks };
        (0..100).for_each(|_| queue.step(rig));
        queue
    }

    fn step(&mut self, rig: &mut Rig) {
        rig.now = rig.now + STEP;
        let (now, client) = (rig.now, rig.host.client());
        client.set_room(Some(16 * 1024));
        let mut machine = Piloted { host: &mut rig.host, pilot: &mut rig.pilot };
        machine.advance(now);
        let requests = std::iter::from_fn(|| machine.poll_transmit()).filter_map(|it| match it {
            (to, Message::Request { id, .. }) => Some((to, id)),
            _ => None,
        });
        self.batches.push_back((now + self.wait, requests.collect(), client.take_mark()));
        while let Some((_, requests, mark)) = self.batches.pop_front_if(|it| it.0 <= now) {
            self.marks += usize::from(mark.is_some());
            if let Some(mark) = mark.filter(|_| self.has_marks) {
                self.last_mark = mark;
                machine.pilot.marked(now, &client, mark);
            }
            let lost = self.losses.min(requests.len());
            self.losses -= lost;
            for (to, id) in requests.into_iter().skip(lost) {
                machine.handle(
                    now,
                    to,
                    Message::Reply { id, group: GroupId::NONE, body: Reply::Done },
                );
            }
        }
        let is_told = |it: &Batch| it.2.is_some() && it.0 + STEP * 200 == now + self.wait;
        if self.has_marks && self.batches.iter().any(is_told) {
            machine.pilot.marked(now, &client, self.last_mark);
        }
        while let Some(action) = rig.pilot.poll_action() {
            rig.dials += usize::from(matches!(action, Action::Dial(..)));
        }
    }

    /// Asks all 7 nodes, and gives the repeats and the dials of the next 30 s.
    fn ask(&mut self, rig: &mut Rig) -> (u64, usize) {
        let client = rig.host.client().with_patience(Duration::from_secs(600));
        let (repeats, dials) = (rig.host.stats().retransmissions, rig.dials);
        let mut calls = Vec::from_iter((0..7).map(|number| {
            let caller = client.clone();
            client.spawn(async move { caller.call(peer(number), Request::Payout).await })
        }));
        (0..3000).for_each(|_| self.step(rig));
        assert!(calls.iter_mut().all(|it| it.try_take() == Some(Ok(Reply::Done))));
        (rig.host.stats().retransmissions - repeats, rig.dials - dials)
    }
}

#[test]
fn requests_in_a_gateways_line_are_not_repeated_and_keep_their_place() {
    for (has_marks, losses) in [(true, 0), (true, 2), (false, 0)] {
        let mut rig = Rig::new(None, &[WORKS], 0);
        let mut queue = Queue::new(&mut rig, has_marks);
        (queue.wait, queue.losses) = (Duration::from_secs(8), losses);
        let (repeats, dials) = queue.ask(&mut rig);
        if has_marks {
            assert_eq!((repeats, dials), (losses as u64, 0));
        } else {
            assert!(repeats > 21 && dials > 0, "the control sent only {repeats} repeats");
            assert_eq!(queue.marks, 1, "an older gateway gets one mark");
        }
    }
}

#[test]
fn a_wallet_that_waits_in_one_gateways_line_tries_another() {
    let mut rig = Rig::new(None, &[WORKS; 2], 0);
    let mut queue = Queue::new(&mut rig, true);
    queue.wait = Duration::from_secs(8);
    assert!(queue.ask(&mut rig).1 > 0);
}

#[test]
fn a_call_outlasts_its_patience_in_a_gateways_line_but_not_for_ever() {
    for (has_marks, wait_s, is_answered) in
        [(true, 50, true), (false, 50, false), (true, 900, false)]
    {
        let mut rig = Rig::new(None, &[WORKS], 0);
        let mut queue = Queue::new(&mut rig, has_marks);
        queue.wait = Duration::from_secs(wait_s);
        let client = rig.host.client();
        let mut call =
            client.clone().spawn(async move { client.call(peer(0), Request::Payout).await });
        (0..15_000).for_each(|_| queue.step(&mut rig));
        assert_eq!(call.try_take().map(|reply| reply.is_ok()), Some(is_answered), "{wait_s} s");
    }
}
