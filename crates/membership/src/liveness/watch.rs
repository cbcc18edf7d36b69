//! Notices silent neighbours, and decides when to ask for their eviction.
//!
//! Silence is counted in ticks that this node has itself run, not in time. A pause or a jump of
//! the clock is one tick however long it was, so it accuses nobody. Every ping is a
//! [knock](crate::addresses::knocks), so a node that only its neighbours can reach counts as silent too.

use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Seat};
use thistle_protocol::Time;

use crate::addresses::knocks;
use crate::causes::Ground;
use crate::context::Context;
use crate::liveness::census::Census;
use crate::liveness::lost_machine::LostMachine;
use crate::message::Message;
use crate::voting::votes::Votes;

/// The grace period.
pub const GRACE_TICKS: u32 = 9;
/// While facts crowd, evictions are spread over this many ticks, since each costs its cells a hearing.
const CROWD_TICKS: u32 = 3;
/// A neighbour that has said nothing in this many whole ticks is pinged at each further one.
const PING_AFTER_TICKS: u32 = 2;
/// A juror pings even a neighbour that talks all the time this often.
pub const LONGEST_KNOCK_GAP_TICKS: u32 = GRACE_TICKS + PING_AFTER_TICKS + 1;
/// A neighbour counts as silent once a ping has gone unanswered for this long.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// How many members are pinged to find out whether the fleet is within reach.
const CENSUS_SIZE: usize = 32;
/// While a wide loss is being evicted nearly all nodes are jurors, so one census serves for this many ticks.
const WIDE_CENSUS_TICKS: u32 = 4;
/// How many groups' worth of nodes around a silent one are told of it. They are its standbys.
const ALERTED_GROUPS: usize = 3;
const MAX_WATCHED: usize = 256;

// A ward gets several pings before its grace ends.
const _: () = assert!(PING_AFTER_TICKS + 2 < GRACE_TICKS);

struct Watched {
    seat: Seat,
    /// This node sits in its jury. Otherwise it only follows up a juror's hint.
    is_ward: bool,
    /// Ticks since it was last heard. The first may have come at once.
    ticks: u32,
    /// Ticks since it last answered a ping.
    ticks_since_echo: u32,
    first_unanswered_ping: Option<Time>,
    /// What the pings since the last answer ask for. Only their recipient can know it.
    nonce: Option<u64>,
    machine: LostMachine,
}

impl Watched {
    fn new(seat: Seat, is_ward: bool) -> Self {
        Self {
            seat,
            is_ward,
            ticks: 0,
            ticks_since_echo: 0,
            first_unanswered_ping: None,
            nonce: None,
            machine: LostMachine::default(),
        }
    }

    fn ping(&mut self, context: &mut Context) {
        let nonce = *self.nonce.get_or_insert_with(|| context.random.random());
        knocks::check(context, self.seat.peer(), nonce);
        self.first_unanswered_ping.get_or_insert(context.now);
    }

    fn silent_since(&self, now: Time) -> Option<Time> {
        self.first_unanswered_ping.filter(|at| now >= *at + ANSWER_WITHIN)
    }

    /// A node that talks but hears nothing is no use, so talk alone buys one more grace period.
    fn heard(&mut self) {
        self.ticks = self.ticks_since_echo.saturating_sub(GRACE_TICKS);
        if self.ticks <= PING_AFTER_TICKS {
            self.first_unanswered_ping = None;
        }
    }
}

#[derive(Default)]
pub struct Watch {
    watched: Vec<Watched>,
    census: Option<Census>,
    /// How many ticks have gone by it.
    census_uses: u32,
    roster_version: Option<u64>,
}

impl Watch {
    /// Talk from another machine says nothing about the seat's address.
    pub fn heard_from(&mut self, from: &Peer) {
        let watched = self.watched.iter_mut().find(|watched| watched.seat.key == from.key);
        if let Some(watched) = watched.filter(|it| it.seat.address.ip() == from.address.ip()) {
            watched.heard();
        }
    }

    /// The neighbours that have stopped answering, each with when it was first pinged in vain.
    pub fn silent(&self, now: Time) -> impl Iterator<Item = (PublicKey, Time)> {
        self.watched.iter().filter_map(move |it| Some((it.seat.key, it.silent_since(now)?)))
    }

    pub fn is_silent(&self, now: Time, key: &PublicKey) -> bool {
        let watched = self.watched.iter().find(|watched| watched.seat.key == *key);
        watched.is_some_and(|it| it.silent_since(now).is_some())
    }

    /// A juror says that the member at `position` is silent. This node looks for itself.
    pub fn alerted(&mut self, context: &mut Context, from: &PublicKey, position: Position) {
        let Some(seat) = context.book.roster().at(position).copied() else { return };
        if seat.stage.is_live()
            && self.watched.iter().all(|watched| watched.seat.key != seat.key)
            && context.book.is_juror(from, position)
        {
            self.probe(context, seat);
        }
    }

    /// Pings a member now, and goes on until it answers.
    pub fn probe(&mut self, context: &mut Context, seat: Seat) {
        let is_new = self.watched.iter().all(|watched| watched.seat.key != seat.key);
        if is_new && seat.key != context.key && self.watched.len() < MAX_WATCHED {
            self.watched.push(Watched { ticks: PING_AFTER_TICKS, ..Watched::new(seat, false) });
        }
        if let Some(watched) = self.watched.iter_mut().find(|watched| watched.seat.key == seat.key)
        {
            watched.ping(context);
        }
    }

    /// Whether some ping is unanswered, and too young for that to mean anything.
    pub fn is_probing(&self, now: Time) -> bool {
        let mut pings = self.watched.iter().filter_map(|watched| watched.first_unanswered_ping);
        pings.any(|at| now < at + ANSWER_WITHIN)
    }

    pub fn echoed(&mut self, from: &PublicKey, nonce: u64) {
        let is_awaited = |it: &&mut Watched| (it.seat.key, it.nonce) == (*from, Some(nonce));
        if let Some(watched) = self.watched.iter_mut().find(is_awaited) {
            (watched.ticks_since_echo, watched.nonce) = (0, None);
            watched.machine = LostMachine::default();
            watched.heard();
        }
        self.watched.iter_mut().for_each(|watched| watched.machine.echoed(nonce));
        self.census.iter_mut().for_each(|census| census.echoed(from, nonce));
    }

    /// Brings the list of wards up to date.
    pub fn follow_roster(&mut self, context: &Context) {
        let roster = context.book.roster();
        if self.roster_version.replace(roster.version()) == Some(roster.version()) {
            return;
        }
        let own = context.seat().filter(|seat| seat.stage.is_live());
        let mut wards = own.map(|seat| context.book.wards(seat.position)).unwrap_or_default();
        // A new incarnation or address starts with a clean sheet.
        self.watched.retain(|watched| roster.at(watched.seat.position) == Some(&watched.seat));
        for watched in &mut self.watched {
            watched.is_ward = wards.contains(&watched.seat);
            wards.retain(|ward| *ward != watched.seat);
        }
        self.watched.extend(wards.into_iter().map(|seat| Watched::new(seat, true)));
    }

    pub fn tick(&mut self, context: &mut Context, votes: &mut Votes, is_crowded: bool) {
        self.follow_roster(context);
        self.watched.retain(|watched| watched.is_ward || watched.first_unanswered_ping.is_some());
        let census = self.census.take();
        // A large loss is evicted within one tick, before any juror has seen its facts crowd.
        let is_crowded = is_crowded
            || !context.is_small_fleet() && census.as_ref().is_some_and(|it| it.missing() > 0);
        let silent = self.watched.iter().filter(|it| it.silent_since(context.now).is_some());
        let silent = Vec::from_iter(silent.map(|watched| watched.seat));
        let (mut suspect, mut are_all_of_many) = (None, true);
        for watched in &mut self.watched {
            watched.ticks = watched.ticks.saturating_add(1);
            watched.ticks_since_echo = watched.ticks_since_echo.saturating_add(1);
            if watched.ticks <= PING_AFTER_TICKS {
                continue;
            }
            watched.ping(context);
            let position = watched.seat.position;
            if watched.is_ward && watched.ticks == PING_AFTER_TICKS + 2 {
                let count = ALERTED_GROUPS * context.quorum().size();
                let nearby = context.book.nearest_others(position, count);
                context.send_seats(&nearby, &Message::Silent { position });
            }
            if !watched.is_ward
                || watched.ticks < GRACE_TICKS
                || !votes.can_spare(context, position)
            {
                continue;
            }
            let grace = GRACE_TICKS + if is_crowded { position.0 as u32 % CROWD_TICKS } else { 0 };
            // The first census after the grace period says whether it is more than one machine.
            let is_first = watched.ticks == GRACE_TICKS + 1 && !context.is_small_fleet();
            let first = census.as_ref().filter(|census| is_first && census.reached(1, 2));
            if let Some(share) = first.and_then(|it| it.wide_loss(watched.seat.machine())) {
                watched.machine = LostMachine::among_many(context, &watched.seat, share, &silent);
            }
            if matches!(watched.machine, LostMachine::Unasked) {
                watched.machine = LostMachine::ask(context, &watched.seat, watched.ticks);
            } else if watched.machine.holds_back(context.now + context.tick, &silent)
                && census.as_ref().is_none_or(|census| census.reached(1, 2))
            {
                // Only the last census before its turn would count.
                continue;
            }
            let must_wait = watched.machine.holds_back(context.now, &silent);
            match &census {
                // It is this node that is cut off, so the silence says nothing about the other.
                Some(census) if !census.reached(1, 2) => {
                    (watched.ticks, watched.ticks_since_echo) = (GRACE_TICKS / 2 + 1, 0);
                    watched.machine = LostMachine::Unasked;
                }
                // Two sides of a partition cannot both reach two thirds.
                Some(census) if census.reached(2, 3) && watched.ticks > grace && !must_wait => {
                    if let Some(fact) = context.book.at(position) {
                        votes.endorse(context, fact.left(), Ground::LongSilence);
                    }
                }
                _ => {}
            }
            suspect = Some(watched.seat.key);
            are_all_of_many &= matches!(watched.machine, LostMachine::OneOfMany { .. });
        }
        self.census_uses += 1;
        let may_last = are_all_of_many && self.census_uses < WIDE_CENSUS_TICKS;
        self.census = census.filter(|census| suspect.is_some() && may_last && census.reached(2, 3));
        if self.census.is_none() {
            self.census = suspect.map(|suspect| Census::of_fleet(context, CENSUS_SIZE, suspect));
            self.census_uses = 0;
        }
    }
}
