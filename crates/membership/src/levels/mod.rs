//! Takes the fleet from one [`Level`] to the next, with no node stopping at any set time.
//!
//! Once a higher level is about, each node [polls](poll) the fleet. When nearly all speak it, juries
//! evict the [stragglers]. When none is left, the node finds the switch *due*. It switches when `f+1`
//! members of one group have [signed](words) that, and shows their words to its neighbours. A node that
//! has switched is unsealed until most of its groups have, so it never switches by its own count alone.
//!
//! Until a higher level is about, all this sends nothing.

mod claims;
mod poll;
mod stragglers;
mod words;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::{PublicKey, Signature};
use thistle_overlay::{Peer, Position, Seat};
use thistle_protocol::{Level, Levels};
use thistle_store::{Store, StoreError, StoreExt};

use self::claims::Claims;
pub use self::poll::Count;
use self::poll::Poll;
use self::stragglers::Stragglers;
pub use self::words::Proof;
use self::words::Words;
use crate::context::Context;
use crate::message::Message;
use crate::tables;

/// For how long a fleet that is nearly ready waits for the rest: an hour. Those that no jury has
/// evicted by then are in a stalled cell, or tell their jurors something else than the others.
const PATIENCE_TICKS: u32 = 720;
/// How many groups' worth of the nearest members count as neighbours.
const NEAR_GROUPS: usize = 3;
/// The row of the [`Proof`], beside the level's.
const PROOF: &[u8] = b"proof";

/// What a node says of its levels. These bytes are frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The highest that its program speaks.
    pub highest: Level,
    /// The one whose rules it follows.
    pub active: Level,
    /// The highest that it has found the fleet ready for, and at least the active one.
    pub due: Level,
}

impl Announcement {
    /// That of a node which knows of no other level.
    pub const fn at(level: Level) -> Self {
        Self { highest: level, active: level, due: level }
    }
}

impl Default for Announcement {
    fn default() -> Self {
        Self::at(Levels::SPOKEN.highest)
    }
}

/// How far a node and its fleet have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelStatus {
    /// The level whose rules it follows.
    pub active: Level,
    /// The highest that its program speaks.
    pub highest: Level,
    /// The fleet has switched to a level that its program does not speak.
    pub is_outdated: bool,
    /// Its last count of the members that speak the next level, while that is about.
    pub next: Option<Count>,
}

/// One node's way up the levels.
pub struct Ascent {
    highest: Level,
    active: Level,
    saved: Level,
    /// The most that `f+1` members of one group have said, so that an honest one has.
    confirmed: Announcement,
    /// How many more answers its first question needs, once it has asked.
    owed_pongs: Option<usize>,
    claims: Claims,
    words: Words,
    /// What it has switched on, unless it began at its level.
    proof: Option<Proof>,
    poll: Poll,
    count: Option<Count>,
    /// For how many ticks the fleet had been nearly ready at the last count, and has been now.
    ripe_ticks: (u32, u32),
    stragglers: Stragglers,
    /// See [`crate::Membership::set_sealed`].
    pub is_sealed: bool,
    /// See [`crate::Membership::set_stalled`].
    pub is_stalled: bool,
}

impl Ascent {
    /// Refuses a store whose level the program does not speak.
    pub fn load(store: &dyn Store, spoken: Levels, has_run: bool) -> Result<Self, StoreError> {
        let Levels { lowest, highest } = spoken;
        let saved = store.load(tables::LEVEL, &[])?.unwrap_or(Level::FIRST);
        let active = if has_run { saved } else { saved.max(lowest) };
        if !(lowest..=highest).contains(&active) {
            return Err(StoreError::Level {
                found: active.0,
                lowest: lowest.0,
                highest: highest.0,
            });
        }
        Ok(Self {
            highest,
            active,
            saved,
            confirmed: Announcement::at(active),
            owed_pongs: None,
            claims: Claims::default(),
            words: Words::default(),
            proof: store.load(tables::LEVEL, PROOF)?,
            poll: Poll::default(),
            count: None,
            ripe_ticks: (0, 0),
            stragglers: Stragglers::default(),
            is_sealed: true,
            is_stalled: false,
        })
    }

    pub fn save(&mut self, store: &mut dyn Store) {
        if std::mem::replace(&mut self.saved, self.active) != self.active {
            store.save(tables::LEVEL, &[], &self.active);
            self.proof.iter().for_each(|proof| store.save(tables::LEVEL, PROOF, proof));
        }
    }

    /// The fleet may have switched while this node was down, or before it came. It asks once, when it has a
    /// roster and an address to be answered at. Returns whether it has just done so.
    pub fn start(&mut self, context: &mut Context) -> bool {
        let can_ask =
            !context.address.ip().is_unspecified() && !context.book.roster().live().is_empty();
        let asks = can_ask && self.owed_pongs.is_none() && self.highest > self.active;
        if asks {
            self.owed_pongs = Some(context.quorum().witnesses());
            let position = context.seat().map_or_else(|| Position(context.run), |it| it.position);
            self.claims.ask(context, context.key, position);
        }
        asks
    }

    pub fn active(&self) -> Level {
        self.active
    }

    pub fn status(&self) -> LevelStatus {
        let Self { active, highest, count: next, .. } = *self;
        LevelStatus { active, highest, is_outdated: self.confirmed.active > highest, next }
    }

    pub fn announcement(&self) -> Announcement {
        let Self { highest, active, ripe_ticks: (waited, _), .. } = *self;
        // A count misses those who came in while it ran, unless stragglers were kept out all that time.
        let is_over = |count: Count| waited > 0 && count.is_whole() || waited >= PATIENCE_TICKS;
        let is_due = self.is_sealed && !self.is_stalled && self.count.is_some_and(is_over);
        Announcement { highest, active, due: if is_due { highest } else { active } }
    }

    fn is_ripe(&self) -> bool {
        self.count.is_some_and(Count::is_nearly_whole)
    }

    /// What a program must speak to be a member.
    fn required(&self) -> Level {
        Level(self.active.0.saturating_add(self.is_ripe().into()))
    }

    /// Whether a node that says this may take a seat or an incarnation.
    pub fn admits(&self, context: &Context, said: Announcement) -> bool {
        said.highest >= if context.book.is_short() { self.active } else { self.required() }
    }

    /// Tells a node that it does not admit why. A busy or evicted one may ping nobody, and so hear of no level.
    pub fn warn(&self, context: &mut Context, straggler: Peer) {
        if let Some(Seat { position, .. }) = context.seat() {
            context.send(straggler, &Message::Switched { level: self.required(), position });
        }
    }

    /// Takes [`Message::Switched`].
    pub fn warned(&mut self, context: &mut Context, from: PublicKey, level: Level, at: Position) {
        if level > self.confirmed.due && live_seat(context, &from).is_some() {
            self.claims.ask(context, from, at);
        }
    }

    /// Takes what came with a pong.
    pub fn echoed(&mut self, context: &mut Context, from: PublicKey, said: Announcement) {
        let Some(seat) = live_seat(context, &from) else { return };
        self.owed_pongs = self.owed_pongs.map(|it| it.saturating_sub(1));
        self.poll.hear(&from, said.highest > self.active);
        self.stragglers.hear(seat, said.highest, self.required());
        if self.awaits(said.due.min(self.highest)) {
            context.send(seat.peer(), &Message::AskDue { level: self.highest });
        }
        let Announcement { highest, active, due } = self.confirmed;
        if said.highest <= highest.max(self.highest) && said.active <= active && said.due <= due {
            return;
        }
        self.claims.note(from, said);
        self.claims.ask(context, from, seat.position);
        for agreed in self.claims.agreed(context, &from, self.announcement()) {
            let confirmed = &mut self.confirmed;
            confirmed.highest = confirmed.highest.max(agreed.highest);
            confirmed.active = confirmed.active.max(agreed.active);
            confirmed.due = confirmed.due.max(agreed.due);
        }
    }

    /// Whether `level` is the one that it would switch to.
    fn awaits(&self, level: Level) -> bool {
        level == self.highest && level > self.active
    }

    /// Whether its first question is still open, or has shown that an honest node has switched.
    pub fn may_be_behind(&self) -> bool {
        self.highest > self.active && self.owed_pongs > Some(0)
            || self.awaits(self.confirmed.active)
    }

    /// What it can give for `level`, if it finds that due.
    fn word(&self, context: &Context, level: Level) -> Option<Message> {
        let proof = self.proof.clone().filter(|_| level == self.active);
        let is_due = level <= self.announcement().due;
        is_due.then(|| Message::Due { level, word: words::sign(context, level), proof })
    }

    /// Takes [`Message::AskDue`].
    pub fn asked(&self, context: &mut Context, from: Peer, level: Level) {
        if let Some(word) = self.word(context, level) {
            context.send(from, &word);
        }
    }

    /// Takes [`Message::Due`].
    pub fn told(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        level: Level,
        (word, shown): (Signature, Option<Proof>),
    ) {
        if !self.awaits(level) {
            return;
        }
        let proof = shown.filter(|proof| proof.shows(context, level)).or_else(|| {
            self.words.add(context, live_seat(context, &from)?, level, word);
            let own = live_seat(context, &context.key).filter(|_| self.announcement().due == level);
            if let Some(own) = own.filter(|own| self.words.of(own.position).is_none()) {
                self.words.add(context, own, level, words::sign(context, level));
            }
            self.words.proof(context)
        });
        if let Some(proof) = proof {
            self.switch(context, proof);
        }
    }

    fn switch(&mut self, context: &mut Context, proof: Proof) {
        let level = self.highest;
        tracing::info!(%level, "switched to the next level; earlier releases now refuse the store");
        (self.active, self.proof, self.count, self.ripe_ticks) = (level, Some(proof), None, (0, 0));
        self.poll = Poll::default();
        self.confirmed.active = self.confirmed.active.max(level);
        self.confirmed.due = self.confirmed.due.max(level);
        if let Some(word) = self.word(context, level) {
            context.send_seats(&neighbours(context), &word);
        }
    }

    /// Returns the member whose eviction this node should endorse, if there is one.
    pub fn tick(&mut self, context: &mut Context) -> Option<Position> {
        self.claims.tick();
        self.words.tick();
        self.ripe_ticks.1 = if self.is_ripe() { self.ripe_ticks.1.saturating_add(1) } else { 0 };
        if self.highest.max(self.confirmed.highest) == self.active {
            (self.poll, self.count) = (Poll::default(), None);
        } else if let Some(count) = self.poll.tick(context, self.is_stalled) {
            self.count = Some(count);
            self.ripe_ticks.0 = if self.is_ripe() { self.ripe_ticks.1 } else { 0 };
            // All may have gone back.
            if count.ready == 0 {
                self.confirmed.highest = self.active;
            }
        }
        self.poll.hear(&context.key, self.highest > self.active);
        let (position, highest) = self.stragglers.tick(context, self.required(), self.is_ripe())?;
        // No hearing can need one that a switch has left behind.
        (self.is_sealed || highest < self.active).then_some(position)
    }
}

fn live_seat(context: &Context, key: &PublicKey) -> Option<Seat> {
    context.book.roster().get_resident(key).filter(|seat| seat.stage.is_live()).copied()
}

/// The members that may share a group with this node.
fn neighbours(context: &Context) -> Vec<Seat> {
    let Some(Seat { position, .. }) = context.seat() else { return Vec::new() };
    let mut seats = context.book.nearest_others(position, NEAR_GROUPS * context.quorum().size());
    seats.extend(context.book.wards(position));
    seats.sort_by_key(|seat| seat.position);
    seats.dedup();
    seats
}
