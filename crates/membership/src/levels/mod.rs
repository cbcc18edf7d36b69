//! Takes the fleet from one [`Level`] to the next, with no node stopping at any set time.
//!
//! Once a higher level is about, each node [polls](poll) the fleet. When nearly all speak it, juries
//! evict the [stragglers]. When none is left, the node finds the switch *due*. It switches when `f+1`
//! members of one group [say](claims) so, and has its neighbours ask the same group. A node that has
//! switched is unsealed until most of its groups have, so it never switches by its own count alone.
//!
//! Until a higher level is about, all this sends nothing.

mod claims;
mod poll;
mod stragglers;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::{Position, Quorum, Seat};
use thistle_protocol::{Level, Levels};
use thistle_store::{Store, StoreError, StoreExt};

use self::claims::Claims;
pub use self::poll::Count;
use self::poll::Poll;
use self::stragglers::Stragglers;
use crate::context::Context;
use crate::message::Message;
use crate::tables;

/// For how long a fleet that is nearly ready waits for the rest: an hour. Those that no jury has
/// evicted by then are in a stalled cell, or tell their jurors something else than the others.
const PATIENCE_TICKS: u32 = 720;
/// Nodes that have switched are lost to their groups until the rest follow, and may be too few to be believed.
/// So the rest take one's word after a minute, which lets the hearing of an evicted straggler end first.
/// Each straggler adds a minute, in which it may yet be evicted.
const SPLIT_TICKS: u32 = 12;
/// How many groups' worth of the nearest members count as neighbours.
const NEAR_GROUPS: usize = 3;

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
        Self::at(Level::FIRST)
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
    claims: Claims,
    poll: Poll,
    count: Option<Count>,
    /// For how many ticks the fleet had been nearly ready at the last count, and has been now.
    ripe_ticks: (u32, u32),
    /// For how many ticks a member has said that it has switched, while the rest could follow.
    split_ticks: u32,
    stragglers: Stragglers,
    /// See [`crate::Membership::set_sealed`].
    pub is_sealed: bool,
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
            claims: Claims::default(),
            poll: Poll::default(),
            count: None,
            ripe_ticks: (0, 0),
            split_ticks: 0,
            stragglers: Stragglers::default(),
            is_sealed: true,
        })
    }

    pub fn save(&mut self, store: &mut dyn Store) {
        if std::mem::replace(&mut self.saved, self.active) != self.active {
            store.save(tables::LEVEL, &[], &self.active);
        }
    }

    /// The fleet may have switched while this node was down.
    pub fn start(&mut self, context: &mut Context) {
        if let Some(own) = context.seat().filter(|_| self.highest > self.active) {
            self.claims.ask(context, (own.key, false), own.position);
        }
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
        let is_split = |count: Count| (self.split_ticks / SPLIT_TICKS) as usize > count.behind;
        let is_due = self.count.is_some_and(|it| self.is_sealed && is_over(it) || is_split(it));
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

    /// Takes what came with a pong.
    pub fn echoed(&mut self, context: &mut Context, from: PublicKey, said: Announcement) {
        let Some(seat) = live_seat(context, &from) else { return };
        self.poll.hear(&from, said.highest > self.active);
        self.stragglers.hear(seat, said.highest, self.required());
        let Announcement { highest, active, due } = self.confirmed;
        if said.highest <= highest.max(self.highest) && said.active <= active && said.due <= due {
            return;
        }
        self.claims.note(from, said);
        self.claims.ask(context, (from, false), seat.position);
        for (position, agreed) in self.claims.agreed(context, &from, self.announcement()) {
            let confirmed = &mut self.confirmed;
            confirmed.highest = confirmed.highest.max(agreed.highest);
            confirmed.active = confirmed.active.max(agreed.active);
            confirmed.due = confirmed.due.max(agreed.due);
            if agreed.due.min(self.highest) > self.active {
                self.switch(context, position);
            }
        }
    }

    /// A member says that the group at `position` has made it switch.
    pub fn told(
        &mut self,
        context: &mut Context,
        from: PublicKey,
        level: Level,
        position: Position,
    ) {
        if level > self.confirmed.due && live_seat(context, &from).is_some() {
            self.claims.ask(context, (from, true), position);
        }
    }

    fn switch(&mut self, context: &mut Context, position: Position) {
        let level = self.highest;
        tracing::info!(%level, "switched to the next level; earlier releases now refuse the store");
        (self.active, self.count, self.ripe_ticks) = (level, None, (0, 0));
        (self.poll, self.confirmed.active) = (Poll::default(), self.confirmed.active.max(level));
        context.send_seats(&neighbours(context), &Message::Switched { level, position });
    }

    /// Returns the member whose eviction this node should endorse, if there is one.
    pub fn tick(&mut self, context: &mut Context) -> Option<Position> {
        let is_split = self.claims.count_above(self.active) > 0
            && self.count.is_some_and(|count| self.may_follow(count, context.quorum()));
        self.split_ticks = if is_split { self.split_ticks.saturating_add(1) } else { 0 };
        self.claims.tick();
        self.ripe_ticks.1 = if self.is_ripe() { self.ripe_ticks.1.saturating_add(1) } else { 0 };
        if self.highest.max(self.confirmed.highest) == self.active {
            (self.poll, self.count) = (Poll::default(), None);
        } else if let Some(count) = self.poll.tick(context) {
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

    /// Whether to follow members that say they have switched. They may lie, so only a node whose
    /// cells have stopped will leave anybody behind for them.
    fn may_follow(&self, count: Count, quorum: Quorum) -> bool {
        // One group has no evictions, so it stays sealed when it stops.
        let lost = count.silent + self.claims.count_above(self.active);
        let has_stopped =
            !self.is_sealed || count.asked() <= quorum.size() && lost > quorum.faults();
        count.is_as_whole_as_it_gets(quorum) || has_stopped && count.is_enough(quorum)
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
