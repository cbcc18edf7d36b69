//! Where this node can be reached, and whether another process has its key.
//!
//! Jurors knock about once a minute anyway, which is all the proof that a healthy node needs. In
//! doubt it makes a *survey*: it asks its jurors where they see it, and to knock at each address
//! that it may have. Everything is believed only from `f+1` members of one group.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Seat, Stage};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_protocol::reach::{Message, Occupancy, Reason};

use crate::context::Context;
use crate::liveness::watch::LONGEST_KNOCK_GAP_TICKS;
use crate::own_seat::life::Life;
use crate::{Reach, Whereabouts};

/// A survey asks this many times, at gaps that double: for about 8 seconds.
const ROUNDS: u32 = 5;
const FIRST_GAP: Duration = Duration::from_millis(250);
const LONGEST_GAP: Duration = Duration::from_secs(4);
/// The present address gets this many rounds, before the node gives it up for one that works.
const ROUNDS_BEFORE_MOVING: u32 = 3;
/// How long a copy at the seat's address gets to speak up: two round trips across the world.
const HOLD: Duration = Duration::from_secs(1);
/// After a wide loss nearly all nodes have silent neighbours for minutes, so in a large fleet that is a hint
/// only this often. It leaves one that moves meanwhile half of the grace period.
const HINT_GAP_TICKS: u32 = 4;
/// How long a knock counts, and a copy is remembered.
const MEMORY_TICKS: u32 = LONGEST_KNOCK_GAP_TICKS + 2;

const _: () = assert!(ROUNDS_BEFORE_MOVING < ROUNDS);

struct Survey {
    retry: Retry,
    rounds: u32,
    /// Where each juror sees this node.
    seen: BTreeMap<PublicKey, SocketAddr>,
    /// The addresses that jurors are asked to knock at.
    candidates: Vec<SocketAddr>,
}

/// The node asks for nothing until it knows that no copy of it runs at the seat's address.
struct Hold {
    until: Time,
    /// The address to claim then, if nothing is known better.
    fallback: SocketAddr,
}

pub struct Locator {
    /// The operator's word. It wins whenever it works.
    configured: SocketAddr,
    /// The seat's address when last looked at. The outer `None` lasts until there is a position.
    seated_at: Option<Option<SocketAddr>>,
    position: Position,
    survey: Option<Survey>,
    /// Other groups that the last survey asked, since too few jurors got through. They may have moved too.
    panels: Vec<Vec<Peer>>,
    hold: Option<Hold>,
    has_started: bool,
    may_doubt: bool,
    /// For how many ticks in a row its pings have gone unanswered.
    unanswered_ticks: u32,
    /// The ticks since each juror's last knock at each address.
    knocks: BTreeMap<(SocketAddr, PublicKey), u32>,
    reach: Reach,
    seen_at: Option<SocketAddr>,
    /// Where each juror has seen another process with this key, and how many ticks ago.
    copies: BTreeMap<PublicKey, (SocketAddr, u32)>,
    copy_at: Option<SocketAddr>,
    displaced_by: Option<SocketAddr>,
    /// Whether this disk has, or has asked for, an incarnation. One that has none stops none that has.
    is_incarnate: bool,
    /// The address in whose name it has told a copy to stop, while its key had no seat.
    unseated_claim: Option<SocketAddr>,
}

/// What the process that `fact` names says to the process `run`, if that is not itself.
fn occupancy(
    context: &Context,
    run: u64,
    fact: (Stage, u32, SocketAddr),
    is_incarnate: bool,
) -> Occupancy {
    let sealed = (context.network, run, fact, is_incarnate);
    Occupancy { fact, seal: context.secret.derive("thistle/occupied", &sealed) }
}

impl Locator {
    pub fn new(configured: SocketAddr) -> Self {
        Self {
            configured,
            seated_at: None,
            position: Position(0),
            survey: None,
            panels: Vec::new(),
            hold: None,
            has_started: false,
            may_doubt: true,
            unanswered_ticks: 0,
            knocks: BTreeMap::new(),
            reach: Reach::Untested,
            seen_at: None,
            copies: BTreeMap::new(),
            copy_at: None,
            displaced_by: None,
            is_incarnate: false,
            unseated_claim: None,
        }
    }

    pub fn whereabouts(&self, context: &Context) -> Whereabouts {
        let Self { reach, seen_at, copy_at, displaced_by, .. } = *self;
        Whereabouts { address: context.address, reach, seen_at, copy_at, displaced_by }
    }

    pub fn is_displaced(&self) -> bool {
        self.displaced_by.is_some()
    }

    /// Whether the node may ask its jury for changes.
    pub fn may_plead(&self) -> bool {
        self.hold.is_none() && !self.is_displaced()
    }

    /// Whether it may act for its seat. One that has just started may be a copy.
    pub fn may_serve(&self) -> bool {
        !self.is_displaced() && (self.has_started || self.hold.is_none())
    }

    /// Looks at the node's own seat, or at the position that its ticket drew.
    pub fn follow_seat(&mut self, context: &mut Context, life: &Life) {
        let is_incarnate = life.record.since.or(life.record.claim).is_some();
        let is_exposed = std::mem::replace(&mut self.is_incarnate, is_incarnate) && !is_incarnate;
        let seat = context.seat();
        let Some(position) = seat.map(|seat| seat.position).or(life.drawn()) else { return };
        let address = seat.map(|seat| seat.address);
        let before = self.seated_at.replace(address);
        self.position = position;
        if let Some(address) = address.filter(|_| self.configured.ip().is_unspecified()) {
            (self.configured, context.address) = (address, address);
        }
        // A seat that is new has no other process to wait for.
        self.has_started |= address.is_none();
        // Only a process with this key can have moved the seat. A disk that turns out to be old
        // asks that process again, since it may have ignored its word. During a hold the seat's
        // address is only borrowed.
        let is_moved = (before != Some(address) || is_exposed)
            && address.is_some_and(|it| it != context.address || self.hold.is_some());
        if before.is_none() || is_moved {
            if let Some(address) = address {
                let claimed = std::mem::replace(&mut context.address, address);
                let fallback = self.hold.take().map_or(claimed, |hold| hold.fallback);
                self.hold = Some(Hold { until: context.now + HOLD, fallback });
                self.reach = Reach::Untested;
            }
            self.begin(context);
        }
    }

    /// There is a hint that the node is not where it thinks. It takes one hint in each tick.
    pub fn doubt(&mut self, context: &mut Context) {
        if self.seated_at.is_some() && self.survey.is_none() && std::mem::take(&mut self.may_doubt)
        {
            self.begin(context);
        }
    }

    /// Tests the address now, for an operator who waits.
    pub fn probe(&mut self, context: &mut Context) {
        if self.survey.is_some() {
            self.ask(context, context.address);
        } else if self.seated_at.is_some() {
            self.begin(context);
        }
    }

    /// Whether the present address may still pass its test.
    pub fn is_probing(&self, context: &Context) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.rounds <= ROUNDS_BEFORE_MOVING)
            && !self.is_knocked_at(context, context.address)
    }

    pub fn tick(&mut self, context: &mut Context, is_unanswered: bool) {
        let is_fresh = |ticks: &mut u32| {
            *ticks += 1;
            *ticks <= MEMORY_TICKS
        };
        self.knocks.retain(|_, ticks| is_fresh(ticks));
        self.copies.retain(|_, (_, ticks)| is_fresh(ticks));
        self.copy_at.take_if(|_| self.copies.is_empty());
        self.may_doubt = true;
        // Only a survey finds a copy that started at the same time, and that has no seat to move.
        let is_unseated = self.seated_at == Some(None);
        let is_hint = is_unanswered
            && (context.is_small_fleet() || self.unanswered_ticks.is_multiple_of(HINT_GAP_TICKS));
        self.unanswered_ticks =
            if is_unanswered { self.unanswered_ticks.wrapping_add(1) } else { 0 };
        if is_hint || is_unseated || !self.is_knocked_at(context, context.address) {
            self.doubt(context);
        }
    }

    fn begin(&mut self, context: &mut Context) {
        let retry = Retry::new(context.now, FIRST_GAP, LONGEST_GAP);
        self.survey =
            Some(Survey { retry, rounds: 1, seen: BTreeMap::new(), candidates: Vec::new() });
        self.knocks.clear();
        self.panels.clear();
        let fallback = self.hold.as_ref().map(|hold| hold.fallback);
        let own =
            [Some(context.address), Some(self.configured), self.seated_at.flatten(), fallback];
        own.into_iter().flatten().for_each(|address| self.consider(context, address));
    }

    /// Has the jurors knock at `address` from now on.
    fn consider(&mut self, context: &mut Context, address: SocketAddr) {
        // Its own four, and a pair for each of two addresses at which it may be seen.
        const MOST_CANDIDATES: usize = 8;
        let Some(Survey { candidates, .. }) = &mut self.survey else { return };
        if !candidates.contains(&address) && candidates.len() < MOST_CANDIDATES {
            candidates.push(address);
            self.ask(context, address);
        }
    }

    /// Everyone whose word may count.
    fn asked(&self, context: &Context) -> BTreeSet<Peer> {
        let jurors = self.seated_at.map(|_| context.book.neighbours(self.position));
        let jurors = jurors.iter().flatten().map(Seat::peer);
        jurors.chain(self.panels.iter().flatten().copied()).collect()
    }

    fn ask(&self, context: &mut Context, address: SocketAddr) {
        for peer in self.asked(context) {
            context.send_aside(peer, Message::Ask { run: context.run, address });
        }
    }

    fn is_asked(&self, context: &Context, key: &PublicKey) -> bool {
        self.asked(context).iter().any(|peer| peer.key == *key)
    }

    fn is_witnessed(&self, context: &Context, says_so: impl Fn(&PublicKey) -> bool) -> bool {
        let count = |panel: &Vec<Peer>| panel.iter().filter(|peer| says_so(&peer.key)).count();
        context.book.witnesses(self.position, |seat| says_so(&seat.key)).is_some()
            || self.panels.iter().any(|panel| count(panel) >= context.quorum().witnesses())
    }

    /// Turns to one more group, and to the seeds.
    fn widen(&mut self, context: &mut Context) {
        if self.panels.is_empty() {
            let [fixed, _, named] = context.contacts.clone();
            self.panels.extend([fixed, named]);
        }
        let group = context.book.roster().group(Position(context.random.random()));
        self.panels.push(group.members().iter().map(Seat::peer).collect());
    }

    fn is_knocked_at(&self, context: &Context, address: SocketAddr) -> bool {
        self.is_witnessed(context, |key| self.knocks.contains_key(&(address, *key)))
    }

    /// Takes [`Message::Seen`]. A router may change the port, or forward the one that it had before.
    pub fn seen(&mut self, context: &mut Context, from: PublicKey, run: u64, at: SocketAddr) {
        if run != context.run || !self.is_asked(context, &from) {
            return;
        }
        let Some(survey) = &mut self.survey else { return };
        survey.seen.insert(from, at);
        let seen = survey.seen.clone();
        if self.is_witnessed(context, |key| seen.get(key).is_some_and(|it| it.ip() == at.ip())) {
            self.seen_at = Some(at);
            self.consider(context, SocketAddr::new(at.ip(), self.configured.port()));
        }
        if self.is_witnessed(context, |key| seen.get(key) == Some(&at)) {
            self.consider(context, at);
        }
    }

    /// Takes [`Message::Knock`], and returns whether the node may now want something else.
    pub fn knocked(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        address: SocketAddr,
        reason: Reason,
    ) -> bool {
        if let Reason::Asked { run, asker } = reason
            && run != context.run
        {
            self.meet_copy(context, from, address, run, asker);
            return false;
        }
        let is_candidate = self.survey.as_ref().is_some_and(|it| it.candidates.contains(&address));
        if !(is_candidate || address == context.address) || !self.is_asked(context, &from) {
            return false;
        }
        self.knocks.insert((address, from), 0);
        (self.survey.is_some() || self.reach != Reach::Reached) && self.conclude(context)
    }

    /// Another process asked for this knock. Only the one that is reached at the seat's address
    /// objects, so a liar that carries messages between two copies cannot stop both. While there is
    /// no seat both may, and [`Self::taken`] decides.
    fn meet_copy(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        address: SocketAddr,
        run: u64,
        asker: SocketAddr,
    ) {
        let is_here = self.seated_at.is_some_and(|it| it.is_none_or(|it| it == address))
            && context.address == address;
        let juror = context.book.roster().get(&from).map(|seat| seat.peer());
        let Some(juror) = juror.filter(|_| is_here && self.reach == Reach::Reached) else { return };
        let rank = match context.book.get(&context.key) {
            Some(own) => own.rank(),
            None => (Stage::ABSENT, 0, *self.unseated_claim.get_or_insert(address)),
        };
        let proof = occupancy(context, run, rank, self.is_incarnate);
        context.send_aside(juror, Message::Occupied { asker, proof });
        if self.is_asked(context, &from) {
            self.copies.insert(from, (asker, 0));
            let agrees =
                |key: &PublicKey| self.copies.get(key).is_some_and(|it| it.0.ip() == asker.ip());
            if self.is_witnessed(context, agrees) && self.copy_at.replace(asker).is_none() {
                tracing::warn!(copy = %asker, "another copy of this node was started; it is told to stop");
            }
        }
    }

    /// Takes [`Message::Taken`], and returns whether this process must stop. It does if the other is
    /// at the seat's address, by this one's roster or by a later fact. But a disk with an incarnation
    /// takes the seat back from one with none, whose groups may be waiting for it.
    ///
    /// With no seat, the one that objects first stays. If both did, the lower address does.
    pub fn taken(&mut self, context: &Context, proof: Occupancy) -> bool {
        let (stage, _, address) = proof.fact;
        let is_later = match context.book.get(&context.key) {
            Some(own) => proof.fact > own.rank(),
            None => stage == Stage::ABSENT && self.unseated_claim.is_none_or(|own| address < own),
        };
        let is_at_seat = stage != Stage::ABSENT && self.seated_at == Some(Some(address));
        let is_from =
            |is_incarnate| proof == occupancy(context, context.run, proof.fact, is_incarnate);
        if (is_later || is_at_seat) && (is_from(true) || !self.is_incarnate && is_from(false)) {
            self.displaced_by.get_or_insert(address);
        }
        self.is_displaced()
    }

    /// Picks the address to claim by the knocks so far. Returns whether anything changed.
    fn conclude(&mut self, context: &mut Context) -> bool {
        let before = (context.address, self.hold.is_some());
        let is_reached = self.is_knocked_at(context, context.address);
        // A copy cannot be where this process is.
        if let Some(hold) = self.hold.take_if(|hold| is_reached || context.now >= hold.until) {
            self.has_started = true;
            context.address = if is_reached { context.address } else { hold.fallback };
        }
        if self.hold.is_some() {
            return false;
        }
        let overdue = self.survey.as_ref().filter(|survey| survey.rounds > ROUNDS_BEFORE_MOVING);
        let is_overdue = overdue.is_some();
        let mut others = overdue.map_or(Vec::new(), |survey| survey.candidates.clone());
        // Neighbours on the node's own site may reach it where the others do not.
        others.sort_by_key(|address| {
            std::cmp::Reverse(self.knocks.keys().filter(|(at, _)| at == address).count())
        });
        let mut choices = [self.configured, context.address].into_iter().chain(others);
        if let Some(address) = choices.find(|address| self.is_knocked_at(context, *address)) {
            if std::mem::replace(&mut context.address, address) != address
                && address != self.configured
            {
                let configured = self.configured;
                tracing::warn!(%address, %configured, "the node's address has changed; moving there");
            }
            if matches!(self.reach, Reach::Blocked | Reach::Unanswered) {
                tracing::info!(%address, "strangers can reach the node again");
            }
            self.reach = Reach::Reached;
            self.survey.take_if(|_| address == self.configured);
        } else if is_overdue && self.reach == Reach::Reached {
            self.reach = Reach::Untested;
        }
        before != (context.address, false)
    }

    /// Returns whether the node may now want something else.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        let is_due = self.survey.as_mut().is_some_and(|survey| survey.retry.fires(context.now));
        if !is_due {
            return self.hold.as_ref().is_some_and(|it| context.now >= it.until)
                && self.conclude(context);
        }
        self.survey.iter_mut().for_each(|survey| survey.rounds += 1);
        let has_changed = self.conclude(context);
        if let Some(survey) = self.survey.take_if(|survey| survey.rounds > ROUNDS) {
            self.give_up(context, &survey);
        }
        // One lost round is no cause yet. Answers alone are no reason to stop, as some may be lies.
        let is_fruitless = |survey: &Survey| {
            survey.rounds >= ROUNDS_BEFORE_MOVING
                && !survey.candidates.iter().any(|address| self.is_knocked_at(context, *address))
        };
        if self.survey.as_ref().is_some_and(is_fruitless) {
            self.widen(context);
        }
        let candidates = self.survey.iter().flat_map(|survey| &survey.candidates);
        for &address in candidates {
            if !self.is_knocked_at(context, address) {
                self.ask(context, address);
            }
        }
        has_changed
    }

    fn give_up(&mut self, context: &Context, survey: &Survey) {
        if self.is_knocked_at(context, context.address) {
            return;
        }
        let is_answered = self.is_witnessed(context, |key| survey.seen.contains_key(key));
        let reach = if is_answered { Reach::Blocked } else { Reach::Unanswered };
        let address = context.address;
        match std::mem::replace(&mut self.reach, reach) {
            before if before == reach => {}
            _ if is_answered => {
                let seen_at = self.seen_at.map(tracing::field::display);
                tracing::warn!(%address, seen_at, "strangers cannot reach the node, so it cannot be a member; let UDP through to it");
            }
            _ => tracing::warn!(%address, "too few neighbours answer to test the node's address"),
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let round = self.survey.as_ref().map(|survey| survey.retry.due);
        round.into_iter().chain(self.hold.as_ref().map(|hold| hold.until)).min()
    }
}
