//! Evicts an isolated loss in seconds. Whatever looks like more is left to the [watch](crate::liveness::watch).
//!
//! A view that loses `f+1` disks before the first is evicted freezes for good, and how often that
//! happens goes with the square of this wait. The journal's `quick-eviction.md` has the figures.
//!
//! Any message is a sign of life, and a node that writes stamps each juror more often than its
//! lookout would ping it. So only an idle node is pinged at all. Like the watch's ticks, beats are
//! counted as this node runs them, so that its own pause accuses nobody.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_crypto::PublicKey;
use thistle_overlay::{MachineShare, Peer, Position, Seat};
use thistle_protocol::Time;

use crate::addresses::knocks;
use crate::causes::Ground;
use crate::context::Context;
use crate::liveness::census::Census;
use crate::liveness::trials::Trials;
use crate::liveness::warnings::Warnings;
use crate::liveness::watch::GRACE_TICKS;
use crate::message::Message;
use crate::voting::votes::Votes;

/// For how many beats a node and its nearest neighbour may be quiet before one pings the other: just
/// longer than a round of stamps. A ping is a sign of life for both, so one of them waits a beat more.
const QUIET_BEATS: u32 = 8;
/// The next nearest stand in, in case the two are lost together. They wait just longer than the
/// pages of a quiet log are apart.
const STAND_IN_BEATS: u32 = 24;
/// Or just longer than the nearest, for a ward that was writing when it was last heard.
const BUSY_STAND_IN_BEATS: u32 = 10;
const LOOKOUTS: usize = 3;

const _: () =
    assert!(QUIET_BEATS + 1 < BUSY_STAND_IN_BEATS && BUSY_STAND_IN_BEATS < STAND_IN_BEATS);

// A probe pings at every beat, and any sign of life ends it. These count its unanswered pings.
/// From here it is a trial, and a lookout tells the jury: twice, in case that is lost.
const TRIAL_AT: u32 = 2;
const CENSUS_AT: u32 = 4;
/// In a large fleet, one sibling that has not answered by then shows a machine too slow for silence to mean a loss.
const SIBLINGS_LATE_AT: u32 = 7;
/// From then on the juror endorses, if the loss is isolated.
const VERDICT_AT: u32 = 8;
const GIVES_UP_AT: u32 = 12;

const _: () = assert!(TRIAL_AT < CENSUS_AT && CENSUS_AT < VERDICT_AT && VERDICT_AT < GIVES_UP_AT);

/// A partition that is too small to fail this census costs at most a hundredth of the members.
const CENSUS_SIZE: usize = 64;
/// Two losses together are what most needs a quick eviction, so one other node may be missing.
const MOST_OTHERS_MISSING: usize = 1;
/// How many other nodes of a large machine are pinged. In a small fleet one answer shows that it runs.
const SIBLINGS_PINGED: usize = 3;

struct Probe {
    due: Time,
    pings: u32,
    /// This node is a lookout, or began on its own evidence, so it tells the jury.
    raises_alarm: bool,
    has_warned: bool,
    /// Of the fleet, and of the ward's machine if that is large.
    censuses: Option<(Census, Option<Census>)>,
}

enum State {
    Trusted,
    Probed(Probe),
    /// The loss was not isolated, or the vote is under way. Only a sign of life ends this.
    LeftToWatch,
}

struct Ward {
    seat: Seat,
    /// Present if this node is one of its lookouts.
    quiet_beats: Option<u32>,
    state: State,
    /// Or when it became a ward.
    heard_at: Time,
    stamped_at: Option<Time>,
    was_ever_heard: bool,
    /// Since the last turn.
    talked_at: Option<Time>,
    has_echoed: bool,
}

impl Ward {
    fn new(seat: Seat, now: Time) -> Self {
        Self {
            seat,
            quiet_beats: None,
            state: State::Trusted,
            heard_at: now,
            stamped_at: None,
            was_ever_heard: false,
            talked_at: None,
            has_echoed: false,
        }
    }

    /// When it is next pinged.
    fn due(&self, beat: Duration) -> Option<Time> {
        match &self.state {
            State::Trusted => {
                let is_busy =
                    self.stamped_at.is_some_and(|at| self.heard_at < at + beat * QUIET_BEATS);
                let most = if is_busy { BUSY_STAND_IN_BEATS } else { STAND_IN_BEATS };
                self.quiet_beats.map(|beats| self.heard_at + beat * beats.min(most))
            }
            State::Probed(probe) => Some(probe.due),
            State::LeftToWatch => None,
        }
    }

    fn suspect(&mut self, due: Time, raises_alarm: bool) {
        if matches!(self.state, State::Trusted) {
            self.state = State::Probed(Probe {
                due,
                pings: 0,
                raises_alarm,
                has_warned: false,
                censuses: None,
            });
        }
    }
}

/// What the rest of membership knows of a ward.
pub trait Hearsay {
    /// It says that it does no work, so its talk proves nothing.
    fn is_absent(&self, context: &Context, key: &PublicKey) -> bool;
    /// It has lately come back more than once, and would only do so again.
    fn is_flapping(&self, key: &PublicKey) -> bool;
}

pub struct QuickEviction {
    /// See [`crate::Config::quick_eviction`].
    beat: Option<Duration>,
    wards: Vec<Ward>,
    is_current: bool,
    /// Until then, a ward that was never heard may just be slower to start than this node.
    starting_until: Time,
    pub trials: Trials,
    pub warnings: Warnings,
}

impl QuickEviction {
    pub fn new(context: &Context, probe: Option<Duration>, trials: Trials) -> Self {
        Self {
            beat: probe.map(|probe| (probe / VERDICT_AT).max(Duration::from_millis(1))),
            wards: Vec::new(),
            is_current: false,
            starting_until: context.now + context.tick * GRACE_TICKS,
            trials,
            warnings: Warnings::default(),
        }
    }

    fn ward(&mut self, key: &PublicKey) -> Option<&mut Ward> {
        self.wards.iter_mut().find(|ward| ward.seat.key == *key)
    }

    /// Takes effect in [`Self::take_in_talk`]. A node that talks from another machine still
    /// has its disk, and gets the grace period to move.
    pub fn heard_from(&mut self, now: Time, from: &Peer) {
        match self.ward(&from.key) {
            Some(ward) if ward.seat.machine() == from.machine() => ward.talked_at = Some(now),
            Some(ward) => ward.state = State::LeftToWatch,
            None => {}
        }
    }

    pub fn stamped(&mut self, now: Time, from: &PublicKey) {
        self.ward(from).into_iter().for_each(|ward| ward.stamped_at = Some(now));
    }

    pub fn echoed(&mut self, from: &PublicKey, nonce: u64) {
        self.ward(from).into_iter().for_each(|ward| ward.has_echoed = true);
        for ward in &mut self.wards {
            if let State::Probed(Probe { censuses: Some((fleet, machine)), .. }) = &mut ward.state {
                [fleet].into_iter().chain(machine).for_each(|it| it.echoed(from, nonce));
            }
        }
    }

    /// A juror says that the member at `position` is silent. This node looks for itself.
    pub fn alerted(&mut self, context: &Context, from: &PublicKey, position: Position) {
        if let Some(ward) = self.wards.iter_mut().find(|ward| ward.seat.position == position)
            && context.book.is_juror(from, position)
        {
            // The others may get an answer just before the loss, and then depend on its lookouts.
            ward.suspect(context.now, ward.quiet_beats.is_some());
        }
    }

    /// A member has begun to say that it does no work. If it answers no ping, it cannot step out.
    pub fn doubt(&mut self, now: Time, key: &PublicKey) {
        self.ward(key).into_iter().for_each(|ward| ward.suspect(now, true));
    }

    pub fn is_current(&self) -> bool {
        self.is_current || self.beat.is_none()
    }

    /// Notes that the wards may have changed.
    pub fn outdate(&mut self) {
        self.is_current = false;
    }

    fn follow_roster(&mut self, context: &Context) {
        let mut earlier = std::mem::take(&mut self.wards);
        let Some(own) = context.seat().filter(|seat| seat.stage.is_live()) else { return };
        let nearest = context.book.nearest_others(own.position, 1);
        for seat in context.book.wards(own.position) {
            // A new incarnation or address starts with a clean sheet.
            let known = earlier.iter().position(|ward| ward.seat == seat);
            let ward = known.map_or(Ward::new(seat, context.now), |at| earlier.swap_remove(at));
            let lookouts = context.book.nearest_others(seat.position, LOOKOUTS);
            let quiet_beats = match lookouts.starts_with(&[own]) || nearest == [seat] {
                true => Some(QUIET_BEATS + u32::from(own.position > seat.position)),
                false => lookouts.contains(&own).then_some(STAND_IN_BEATS),
            };
            self.wards.push(Ward { quiet_beats, ..ward });
        }
    }

    pub fn take_in_talk(&mut self, context: &Context, hearsay: &impl Hearsay) {
        for ward in &mut self.wards {
            let talked_at = ward.talked_at.take();
            if std::mem::take(&mut ward.has_echoed)
                || talked_at.is_some() && !hearsay.is_absent(context, &ward.seat.key)
            {
                (ward.state, ward.heard_at, ward.was_ever_heard) =
                    (State::Trusted, talked_at.unwrap_or(context.now), true);
            }
        }
    }

    pub fn advance(&mut self, context: &mut Context, votes: &mut Votes, hearsay: &impl Hearsay) {
        let Some(beat) = self.beat else { return };
        if !std::mem::replace(&mut self.is_current, true) {
            self.follow_roster(context);
        }
        for index in 0..self.wards.len() {
            let ward = &mut self.wards[index];
            if ward.due(beat).is_none_or(|due| context.now < due) {
                continue;
            }
            ward.suspect(context.now, true);
            let is_starting = !ward.was_ever_heard && context.now < self.starting_until;
            let is_excused = is_starting || hearsay.is_flapping(&ward.seat.key);
            let goes_on = !is_excused && self.probe(context, votes, index);
            match &mut self.wards[index].state {
                State::Probed(probe) if goes_on => probe.due = context.now + beat,
                state => *state = State::LeftToWatch,
            }
        }
    }

    /// Runs one beat of a probe, and returns whether there is to be another.
    fn probe(&mut self, context: &mut Context, votes: &mut Votes, index: usize) -> bool {
        let Ward { seat, state: State::Probed(probe), .. } = &mut self.wards[index] else {
            unreachable!("only a ward that is being probed has beats");
        };
        let is_spent = self.trials.are_spent(context);
        if probe.pings >= GIVES_UP_AT || is_spent && probe.pings <= TRIAL_AT {
            return false;
        }
        if probe.pings == TRIAL_AT {
            self.trials.hold_one(context);
        }
        if probe.raises_alarm && (TRIAL_AT..CENSUS_AT).contains(&probe.pings) {
            let alarm = Message::Silent { position: seat.position };
            context.send_seats(&context.book.neighbours(seat.position), &alarm);
        }
        if probe.pings == CENSUS_AT {
            let fleet = Census::of_fleet(context, CENSUS_SIZE, seat.key);
            probe.censuses = Some((fleet, census_of_machine(context, seat)));
        } else if let Some((fleet, machine)) = &probe.censuses {
            let is_machine_well = machine.as_ref().is_none_or(|machine| {
                if context.is_small_fleet() {
                    machine.answered() > 0
                } else {
                    machine.missing() == 0
                }
            });
            if !is_machine_well && !context.is_small_fleet() && probe.pings >= SIBLINGS_LATE_AT {
                return false;
            }
            let is_isolated = fleet.missing() <= MOST_OTHERS_MISSING && is_machine_well;
            // Asking a fleet that is cut off or choked again would only add to its trouble.
            if !is_isolated && fleet.reached(2, 3) {
                [fleet].into_iter().chain(machine).for_each(|census| census.ask(context));
            }
            if is_isolated && !std::mem::replace(&mut probe.has_warned, true) {
                self.warnings.give(context, seat.position);
            }
            let fact = context.book.at(seat.position).filter(|fact| fact.seat == *seat);
            if let Some(fact) = fact.filter(|_| is_isolated && probe.pings >= VERDICT_AT) {
                votes.endorse_if_spared(context, fact.left(), Ground::QuickSilence);
            }
        }
        probe.pings += 1;
        let nonce = context.random.random();
        knocks::check(context, seat.peer(), nonce);
        true
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let beat = self.beat?;
        self.wards.iter().filter_map(|ward| ward.due(beat)).min()
    }
}

/// A large machine can be too small a share of the fleet to fail the census, and yet its stall would
/// set off a storm of evictions.
fn census_of_machine(context: &mut Context, ward: &Seat) -> Option<Census> {
    let live = context.book.roster().live();
    if MachineShare::of(ward.machine(), live).is_small() {
        return None;
    }
    let is_sibling = |seat: &&Seat| seat.machine() == ward.machine() && seat.key != ward.key;
    let siblings = Vec::from_iter(live.iter().filter(is_sibling).copied());
    let sample = Vec::from_iter(siblings.sample(&mut context.random, SIBLINGS_PINGED).copied());
    Some(Census::of(context, &sample))
}
