//! How a jury makes a fact: Bracha's reliable broadcast, with the last step signed.
//!
//! A juror that has checked the evidence *endorses*. On `2f+1` fresh endorsements, or on `f+1`
//! vouches, it *vouches*: it signs, durably, and repeats that until it has adopted the fact.
//! `2f+1` vouches are a certificate.
//!
//! So a certificate means that `f+1` honest jurors are pressing for the fact, and they carry the
//! rest. Liars cannot show a certificate to one node and keep the fact from all others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::{PublicKey, verify_batch};
use thistle_overlay::{Position, Seat};
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_store::{Store, StoreError, StoreExt};

use crate::adopting::surroundings::Surroundings;
use crate::causes::{Ground, Origin};
use crate::context::Context;
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::tables;

/// An endorsement lapses after this many ticks, so that liars cannot collect an eviction from
/// jurors that each missed a node at a different time.
const FRESH_TICKS: u32 = 3;
/// How many open motions may hold a vote of one juror. It sits in about `3f+1` juries.
const MAX_MOTIONS_PER_JUROR: usize = 128;
const FIRST_RETRY: Duration = Duration::from_millis(400);

struct Pledge {
    vouch: Vouch,
    told: Vec<Seat>,
    retry: Retry,
    fresh_until: Time,
}

#[derive(Default)]
struct Motion {
    /// Each with the time at which it lapses.
    endorsements: BTreeMap<PublicKey, Time>,
    /// The transport says who sent these. Signatures are checked only for a certificate.
    vouches: BTreeMap<PublicKey, (Vouch, Time)>,
    /// This node's own vouch.
    pledge: Option<Pledge>,
    /// On which this node has last endorsed it.
    ground: Option<Ground>,
}

#[derive(Default)]
pub struct Votes {
    motions: BTreeMap<Fact, Motion>,
    /// The members whose departure this node has lately had cause to endorse, each until that lapses.
    leavers: BTreeMap<Position, Time>,
    /// Pledges to write (true) or to delete (false).
    unsaved: Vec<(Fact, bool)>,
    certified: Vec<(Fact, Certificate, Surroundings)>,
}

fn lapse(context: &Context) -> Time {
    context.now + context.tick * FRESH_TICKS
}

impl Votes {
    pub fn load(context: &mut Context, store: &dyn Store) -> Result<Self, StoreError> {
        let mut votes = Self::default();
        tables::for_each(store, tables::VOUCHES, |fact| votes.pledge(context, fact))?;
        votes.unsaved.clear();
        Ok(votes)
    }

    /// The motion that `juror` may add a vote to.
    fn motion(&mut self, context: &Context, juror: &PublicKey, fact: Fact) -> Option<&mut Motion> {
        let is_news = context.book.lacks(&fact) && !context.book.may_revive(&fact);
        if !is_news || !context.book.is_juror(juror, fact.position()) {
            return None;
        }
        let has_voted = |motion: &&Motion| {
            motion.endorsements.contains_key(juror) || motion.vouches.contains_key(juror)
        };
        let is_crowded = self.motions.values().filter(has_voted).count() >= MAX_MOTIONS_PER_JUROR;
        let is_concerned = || context.book.is_juror(&context.key, fact.position());
        (self.motions.contains_key(&fact) || !is_crowded && is_concerned())
            .then(|| self.motions.entry(fact).or_default())
    }

    /// Whether this node may endorse that a member leaves: a whole group must remain, even if every
    /// other departure that it has lately backed goes through too.
    pub fn can_spare(&mut self, context: &Context, position: Position) -> bool {
        self.leavers.insert(position, lapse(context));
        // A pledge that stays alone may never pass, so it holds others back only at first.
        let is_backed = |motion: &Motion| {
            motion.endorsements.get(&context.key).is_some_and(|end| context.now < *end)
                || motion.pledge.as_ref().is_some_and(|pledge| context.now < pledge.fresh_until)
        };
        let backed =
            self.motions.iter().filter(|(fact, motion)| fact.is_departure() && is_backed(motion));
        // Leavers go in order of position, or jurors could split their votes for good.
        let earlier = self.leavers.range(..position).map(|(position, _)| *position);
        let mut ahead: BTreeSet<_> =
            backed.map(|(fact, _)| fact.position()).chain(earlier).collect();
        let roster = context.book.roster();
        ahead.retain(|other| {
            *other != position && roster.at(*other).is_some_and(|it| it.stage.is_live())
        });
        roster.live().len() > context.quorum().size() + ahead.len()
    }

    /// This node has checked the evidence for `fact`.
    pub fn endorse(&mut self, context: &mut Context, fact: Fact, ground: Ground) {
        let key = context.key;
        if let Some(motion) = self.motion(context, &key, fact) {
            motion.ground = Some(ground);
            context.send_seats(&context.book.jury(fact.position()), &Message::Endorse(fact));
            self.endorsed(context, key, fact);
        }
    }

    /// Endorses a departure only if the fleet can spare the member.
    pub fn endorse_if_spared(&mut self, context: &mut Context, fact: Fact, ground: Ground) {
        if !fact.is_departure() || self.can_spare(context, fact.position()) {
            self.endorse(context, fact, ground);
        }
    }

    pub fn endorsed(&mut self, context: &mut Context, juror: PublicKey, fact: Fact) {
        if let Some(motion) = self.motion(context, &juror, fact) {
            motion.endorsements.insert(juror, lapse(context));
            self.tally(context, fact);
        } else {
            Self::vouch_for_held(context, &juror, fact);
        }
    }

    pub fn vouched(
        &mut self,
        context: &mut Context,
        juror: PublicKey,
        fact: Fact,
        vouch: Vouch,
        again: bool,
    ) {
        if let Some(motion) = self.motion(context, &juror, fact) {
            motion.vouches.insert(juror, (vouch, lapse(context)));
            self.tally(context, fact);
        } else if again {
            Self::vouch_for_held(context, &juror, fact);
        }
    }

    /// This node stopped voting when it adopted the fact, and `juror` and the rest may need its vote.
    fn vouch_for_held(context: &mut Context, juror: &PublicKey, fact: Fact) {
        if context.book.holds(&fact) && context.book.is_juror(juror, fact.position()) {
            let vouch = context.vouch(&fact);
            let message = Message::Vouch { fact, vouch, again: false };
            context.send_seats(&context.book.jury(fact.position()), &message);
        }
    }

    fn tally(&mut self, context: &mut Context, fact: Fact) {
        let Some(motion) = self.motions.get(&fact) else { return };
        let book = &context.book;
        let endorses = |seat: &Seat| {
            motion.endorsements.get(&seat.key).is_some_and(|end| context.now < *end)
                || motion.vouches.contains_key(&seat.key)
        };
        let vouches = |seat: &Seat| motion.vouches.contains_key(&seat.key);
        let is_due = match book.spare_members(&fact) {
            Some(0) => false,
            // Two majorities of a jury may share only liars, and only one of the two may go.
            Some(1) if book.dissenters(endorses) > context.quorum().faults() => {
                book.witnesses(fact.position(), vouches).is_some()
            }
            _ => book
                .deciders(&fact, endorses)
                .or_else(|| book.witnesses(fact.position(), vouches))
                .is_some(),
        };
        if motion.pledge.is_none() && is_due {
            self.pledge(context, fact);
        }
        self.certify(context, fact);
    }

    fn pledge(&mut self, context: &mut Context, fact: Fact) {
        let vouch = context.vouch(&fact);
        let told = context.book.jury(fact.position());
        context.send_seats(&told, &Message::Vouch { fact, vouch, again: false });
        // Repeats come often enough that the vouch never lapses at the other jurors.
        let retry = Retry::new(context.now, FIRST_RETRY.min(context.tick), context.tick * 2);
        let motion = self.motions.entry(fact).or_default();
        motion.vouches.insert(context.key, (vouch, Time(u64::MAX)));
        motion.pledge = Some(Pledge { vouch, told, retry, fresh_until: lapse(context) });
        self.unsaved.push((fact, true));
    }

    fn certify(&mut self, context: &mut Context, fact: Fact) {
        if context.pending.certificate(&fact).is_some() {
            return;
        }
        let Some(Motion { vouches, .. }) = self.motions.get_mut(&fact) else { return };
        while let Some(signers) =
            context.book.deciders(&fact, |seat| vouches.contains_key(&seat.key))
        {
            let claim = |seat: &Seat| vouches[&seat.key].0.claim(seat.key, context.network, &fact);
            let items: Vec<_> = signers.iter().map(claim).collect();
            let Some(forged) = verify_batch(&items).iter().position(|is_valid| !is_valid) else {
                let signatures = signers.iter().map(|seat| (seat.position, vouches[&seat.key].0));
                let certificate: Certificate = signatures.collect();
                let named = certificate.iter().map(|(_, vouch)| vouch.surroundings);
                let among = Surroundings::agreed(named, certificate.len());
                context.learn(fact, &certificate, among, Origin::Votes);
                return self.certified.push((fact, certificate, among));
            };
            vouches.remove(&signers[forged].key);
        }
    }

    /// The facts that this node has proven by its own count, since the last call.
    pub fn take_certified(&mut self) -> Vec<(Fact, Certificate, Surroundings)> {
        std::mem::take(&mut self.certified)
    }

    /// Drops the motions that are settled, and brings new jurors into the others.
    pub fn roster_changed(&mut self, context: &mut Context) {
        self.motions.retain(|fact, motion| {
            let is_open =
                context.book.lacks(fact) && context.book.is_juror(&context.key, fact.position());
            if !is_open && motion.pledge.is_some() {
                self.unsaved.push((*fact, false));
            }
            if let Some(ground) = motion.ground
                && fact.is_departure()
                && context.book.holds(fact)
            {
                context.causes.count_endorsed(fact.seat, ground);
            }
            is_open
        });
        for (&fact, motion) in &mut self.motions {
            let Some(Pledge { vouch, told, .. }) = &mut motion.pledge else { continue };
            let jury = context.book.jury(fact.position());
            let newcomers = jury.iter().filter(|seat| !told.contains(seat)).map(Seat::peer);
            let message = Message::Vouch { fact, vouch: *vouch, again: false };
            context.send_each(newcomers, &message);
            *told = jury;
        }
        for fact in self.motions.keys().copied().collect::<Vec<_>>() {
            self.tally(context, fact);
        }
    }

    /// Repeats the vouches that are due, and returns their positions.
    pub fn advance(&mut self, context: &mut Context) -> Vec<Position> {
        let mut overdue = Vec::new();
        for (&fact, motion) in &mut self.motions {
            let Some(pledge) = &mut motion.pledge else { continue };
            if pledge.retry.fires(context.now) {
                let message = Message::Vouch { fact, vouch: pledge.vouch, again: true };
                context.send_seats(&pledge.told, &message);
                overdue.push(fact.position());
            }
        }
        overdue
    }

    pub fn tick(&mut self, now: Time) {
        self.leavers.retain(|_, end| now < *end);
        self.motions.retain(|_, motion| {
            motion.endorsements.retain(|_, end| now < *end);
            motion.vouches.retain(|_, (_, end)| now < *end);
            !motion.endorsements.is_empty() || !motion.vouches.is_empty()
        });
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.motions.values().filter_map(|motion| Some(motion.pledge.as_ref()?.retry.due)).min()
    }

    pub fn save(&mut self, context: &Context, store: &mut dyn Store) {
        for (fact, is_pledged) in self.unsaved.drain(..) {
            let key = fact.digest(context.network).0;
            if is_pledged {
                store.save(tables::VOUCHES, &key, &fact);
            } else {
                store.delete(tables::VOUCHES, &key);
            }
        }
    }
}
