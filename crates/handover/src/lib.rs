//! Passes cells from one group to the next without consensus.
//!
//! A node *votes* (acknowledges, vouches or answers) for its whole group while it is *sealed*. Any change of view unseals it,
//! and it seals again by hearing enough members of every view that could have been in use. Meanwhile its votes count
//! only with those of the members that have stayed.
//! `docs/handover.md` gives the rules and why they are safe. This crate decides who must be heard
//! and when that is done. The node copies the records, and says how far it is through [`Copies`].
//!
//! The caller must make [`Handover::save`] durable, with the roster, before it sends anything.

mod answering;
mod asking;
mod bridges;
mod closure;
mod farewell;
mod presence;
mod scopes;
mod status;
mod stored;
mod territory;
mod witnesses;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_overlay::{Cell, Group, Mandate, Peer, Position, Prefix, Quorum, Roster, Stage, View};
use thistle_protocol::handover::Message;
use thistle_protocol::replication::Cursor;
use thistle_protocol::{Level, Time};
use thistle_store::{Store, StoreError};

use crate::answering::Answering;
use crate::asking::Asking;
use crate::farewell::Farewells;
pub use crate::status::{CellState, CellStatus};
pub use crate::territory::ASKED_BITS;
use crate::territory::{Patch, Territory, may_be_asked, reach};

/// The node's own place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Me {
    /// Its position.
    pub position: Position,
    /// Its first incarnation on this disk, once the roster has it.
    pub since: Option<Stage>,
    /// It means to leave for good.
    pub is_retiring: bool,
}

/// What the node has copied from its neighbours, and what they could copy from it.
pub trait Copies {
    /// The end of this node's log.
    fn log_end(&self) -> Cursor;
    /// How many times this node has dropped records that it had answered for.
    fn own_drops(&self) -> u64;
    /// Whether this node holds all that `peer` held in `cell` at `cursor` and has not dropped,
    /// except for [lone items](Self::lone_listers).
    fn has_copied(&self, peer: &PublicKey, cell: Cell, cursor: Cursor) -> bool;
    /// For each item in `cell` that this node has put off copying, all who have listed it.
    fn lone_listers(&self, cell: Cell) -> BTreeSet<Vec<PublicKey>>;
    /// Whether `peer` has listed so many of those that copying it may have stopped.
    fn is_crowded(&self, peer: &PublicKey) -> bool;
    /// The most drops that `peer` has owned to while being copied.
    fn drops_of(&self, peer: &PublicKey) -> u64;
    /// Whether `peer` calls a spend in `cell` saved that this node has not marked, has lone items
    /// there, or has shares of a draw there that this node has not opened.
    fn doubts(&self, peer: &PublicKey, cell: Cell) -> bool;
    /// Whether this node may have yet to rule out that an earlier group saved a spend. For that it
    /// needs more of that group's members than their farewells say.
    fn has_yet_to_rule(&self) -> bool;
    /// Whether it still waits for `leaver` to say what such a ruling needs of it. That wait has an end.
    fn awaits_answer(&self, leaver: &PublicKey, now: Time) -> bool;
}

/// The lone items that keep a cell from sealing on the reports so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Need {
    /// The cell.
    pub cell: Cell,
    /// The [sets of listers](Copies::lone_listers) that it cannot do without.
    pub listers: Vec<Vec<PublicKey>>,
    /// The [crowded](Copies::is_crowded) reporters, if it could seal once they are copied.
    pub crowded: Vec<PublicKey>,
}

/// What the node must do for a handover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this, after the next sync.
    Send(Peer, Message),
    /// Copy from this peer now, at least up to the cursor if there is one.
    Copy(PublicKey, Option<Cursor>),
    /// Copy these too. It replaces what was last said of the cell.
    CopyLone(Need),
    /// Exchange the facts under this prefix with this peer.
    Reconcile(Peer, Prefix),
    /// A cell was sealed, so requests that were held may go on.
    Sealed,
    /// A cell was released, so its records may be dropped. If the node had answered for it, the
    /// count of drops must grow first.
    Released {
        /// The node had been sealed there.
        was_custodian: bool,
    },
}

impl Action {
    /// Exchanges the fact about the seat of `key` with `peer`.
    fn reconcile_seat(roster: &Roster, peer: Peer, key: &PublicKey) -> Option<Self> {
        roster.get(key).map(|seat| Self::Reconcile(peer, Prefix::of(seat.position, 64)))
    }
}

/// What every step of a handover may look at.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The node's clock.
    pub now: Time,
    /// Its roster, which [`Handover::follow`] must have seen.
    pub roster: &'a Roster,
    /// Its copies.
    pub copies: &'a dyn Copies,
    /// The most members that a fleet can have and not count as large.
    pub small_fleet: usize,
}

/// One node's part in all handovers near it.
pub struct Handover {
    me: Me,
    /// As of the roster last followed.
    quorum: Quorum,
    territory: Territory,
    asking: Asking,
    answering: Answering,
    farewells: Farewells,
    actions: VecDeque<Action>,
    /// Something happened that may let a cell seal, or change a report.
    is_stirred: bool,
    sealed_at: Time,
}

impl Handover {
    /// Writes a founder's first state: the genesis view is everyone's base.
    pub fn found(store: &mut dyn Store, roster: &Roster, position: Position) {
        stored::save_duties(store, &Territory::found(roster, position));
    }

    /// Erases the state of a disk that turned out to be old. Its lists can no longer be trusted.
    pub fn forget(store: &mut dyn Store) {
        stored::forget_duties(store);
    }

    /// Resumes from `store`. The node is sealed nowhere until it has caught up.
    pub fn open(
        store: &dyn Store,
        network: NetworkId,
        secret: SecretKey,
        me: Me,
        seed: u64,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            me,
            quorum: Quorum::default(),
            territory: Territory::restart(stored::duties(store)?, stored::scopes(store)?),
            asking: Asking::new(ChaCha8Rng::seed_from_u64(seed)),
            answering: Answering::default(),
            farewells: Farewells::new(network, secret, stored::farewells(store)?),
            actions: VecDeque::new(),
            is_stirred: true,
            sealed_at: Time(0),
        })
    }

    /// Has a handover that was just opened hear and answer only nodes at `level`.
    ///
    /// Any majority that could still act at an earlier level then shares an honest node with its hearing.
    pub fn at_level(mut self, level: Level) -> Self {
        self.asking.level = level;
        self
    }

    /// The level at which it hears and answers.
    pub fn level(&self) -> Level {
        self.asking.level
    }

    /// Takes in the roster, after opening and after every change, before anything else is done.
    /// Each cell whose view changed is unsealed. Returns whether any zone, group or address that
    /// this node follows has changed.
    pub fn follow(&mut self, roster: &Roster, me: Me) -> bool {
        (self.me, self.quorum) = (me, roster.quorum());
        let has_changed = self.territory.follow(roster, me, self.answering.zones());
        if has_changed {
            self.asking.forget_outdated(&self.territory);
        }
        self.is_stirred = true;
        has_changed
    }

    /// Whether [`Self::follow`] may be skipped when only the seat at `changed` has changed. In a
    /// large fleet that is so of nearly every fact.
    pub fn is_far(&self, roster: &Roster, changed: Position) -> bool {
        self.territory.is_far(roster, changed)
    }

    /// Says that more has been copied, which may be what a cell waits for.
    pub fn copies_grew(&mut self) {
        self.asking.reconsider();
        self.is_stirred = true;
    }

    /// Takes a message from a node that has a seat.
    pub fn handle(&mut self, context: Context, from: Peer, message: Message) {
        let Some(seat) = context.roster.get(&from.key) else { return };
        let actions = &mut self.actions;
        match message {
            Message::Ask(ask) if ask.level != self.asking.level => return,
            Message::Ask(ask) => {
                let zone = ask.zone;
                if !ask.sealable.is_empty() {
                    self.asking.hurry(zone, context.now);
                }
                self.farewells.forward(from, &ask.missing, actions);
                self.answering.take(context, from, ask, actions);
                if self.territory.view_of(zone).is_none()
                    && may_be_asked(context.roster, self.me, zone)
                {
                    self.follow(context.roster, self.me);
                }
            }
            Message::Report(report) => self.asking.hear(context, seat, &report, actions),
            Message::Differs { id, scope } => self.asking.differs(from, id, scope, actions),
            Message::Farewell(farewell) => {
                self.farewells.keep(
                    context.roster,
                    &self.territory.zones(),
                    from,
                    *farewell,
                    actions,
                );
                self.asking.reconsider();
            }
            Message::FarewellKept => self.farewells.kept_by(from.key),
        }
        self.is_stirred = true;
    }

    /// Seals and releases what can be, and asks and answers what is due.
    pub fn advance(&mut self, context: Context) {
        let is_due = self.next_deadline().is_some_and(|deadline| deadline <= context.now);
        if !is_due {
            return;
        }
        self.is_stirred = false;
        let Self { me, territory, farewells, actions, .. } = self;
        self.asking.advance(context, *me, territory, farewells, actions);
        if actions.contains(&Action::Sealed) {
            self.sealed_at = context.now;
        }
        self.answering.advance(context, *me, territory, &self.asking, self.sealed_at, actions);
        farewells.advance(context, *me, territory, actions);
        // The reports just made do not count the drop that the caller is about to note.
        self.is_stirred = self.actions.contains(&Action::Released { was_custodian: true });
    }

    /// When [`Self::advance`] is next due.
    pub fn next_deadline(&self) -> Option<Time> {
        let at_once = self.is_stirred.then_some(Time(0));
        [at_once, self.asking.next_deadline(), self.farewells.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Writes whatever has changed, and returns whether any duty had.
    pub fn save(&mut self, store: &mut dyn Store) -> bool {
        if let Some(kept) = self.farewells.take_unsaved() {
            stored::save_farewells(store, kept);
        }
        if let Some(scopes) = self.territory.take_unsaved_scopes() {
            stored::save_scopes(store, scopes);
        }
        let duties = self.territory.take_unsaved();
        duties.map(|duties| stored::save_duties(store, &duties)).is_some()
    }

    /// The group at `position`, if this node is a sealed member of it.
    pub fn sealed_group(&self, position: Position) -> Option<&Arc<Group>> {
        self.territory.at(position).filter(|patch| patch.is_sealed()).map(|patch| &patch.group)
    }

    /// The name in which this node may answer at `position`, be it sealed or bridging.
    pub fn mandate(&self, position: Position) -> Option<Mandate> {
        self.territory.mandate(self.quorum, position)
    }

    /// The view at `position`, if this node is sealed in it.
    pub fn sealed_view(&self, position: Position) -> Option<&View> {
        self.territory.at(position).filter(|patch| patch.is_sealed()).map(|patch| &*patch.duty.view)
    }

    /// The last view in which this node was sealed at `position`, unless it has been released since.
    pub fn last_sealed_view(&self, position: Position) -> Option<&View> {
        let duty = &self.territory.at(position).filter(|patch| patch.duty.is_custodian)?.duty;
        Some(duty.owed.first().unwrap_or(&duty.view))
    }

    /// The first incarnation on this disk, once the roster has it.
    pub fn since(&self) -> Option<Stage> {
        self.me.since
    }

    /// When it last sealed any cell.
    pub fn sealed_at(&self) -> Time {
        self.sealed_at
    }

    /// Whether this node is a member at `position`, sealed or not.
    pub fn is_member(&self, position: Position) -> bool {
        self.territory.at(position).is_some_and(|patch| patch.is_member)
    }

    /// The cells in which this node is sealed. No two overlap.
    pub fn sealed_cells(&self) -> impl Iterator<Item = Cell> {
        self.territory.patches().iter().filter(|patch| patch.is_sealed()).map(|patch| patch.cell)
    }

    /// Whether this node is sealed in all of its cells that touch `cell`.
    pub fn is_sealed_throughout(&self, cell: Cell) -> bool {
        let patches = self.territory.patches().iter();
        patches
            .filter(|patch| patch.is_member && patch.cell.intersection(cell).is_some())
            .all(|patch| patch.is_sealed())
    }

    /// Whether this node has a base in all of `cell`, so that it could help the next group seal.
    pub fn has_base(&self, cell: Cell) -> bool {
        let based = self.territory.patches().iter().filter(|patch| patch.duty.has_base);
        cell.without(based.map(|patch| patch.cell)).is_empty()
    }

    /// Whether a cell may be waiting for the disk that this seat had before. A new incarnation
    /// would end that disk's life, and with it the cell's chance to seal.
    pub fn is_old_disk_wanted(&self) -> bool {
        self.territory.patches().iter().any(|patch| self.wants_old_disk(patch))
    }

    /// A release shows that a majority has sealed in the present view without that disk.
    fn wants_old_disk(&self, patch: &Patch) -> bool {
        self.me.since.is_none()
            && !patch.duty.is_released
            && self.asking.names(self.quorum, patch, self.me.position)
    }

    /// The cells whose records this node need not keep.
    pub fn released_cells(&self) -> impl Iterator<Item = Cell> {
        let released = self.territory.patches().iter().filter(|patch| patch.duty.is_released);
        released
            .map(|patch| patch.cell)
            .chain(self.territory.resting().iter().map(|(cell, _)| *cell))
    }

    /// The longest prefix that holds all its views. No fact under it may ever be forgotten.
    pub fn scope(&self) -> Option<Prefix> {
        self.zones().into_iter().map(|zone| zone.widened(1)).reduce(Prefix::hull)
    }

    /// Whether a view under `prefix` may concern this node, so that it needs all facts there.
    pub fn reaches(&self, roster: &Roster, prefix: Prefix) -> bool {
        let covers = |zone: Prefix| reach(roster, zone.widened(1)).cell().covers(prefix.cell());
        self.zones().into_iter().any(covers)
    }

    /// Where a leaver may lie that asks about `zone`, if this node follows that.
    pub fn leavers_of(&self, roster: &Roster, zone: Prefix) -> Option<Prefix> {
        self.territory.view_of(zone).map(|_| reach(roster, zone))
    }

    /// The zones near enough to be followed, in order.
    pub fn zones(&self) -> Vec<Prefix> {
        self.territory.zones()
    }

    /// The groups that may be taken to hold at most `f` liars at `position`: those that the
    /// roster lately yielded, and those of the views that this node owes.
    pub fn known_groups(&self, roster: &Roster, position: Position) -> Vec<Group> {
        let owed = self.territory.at(position).into_iter().flat_map(|patch| &patch.duty.owed);
        let mut groups = roster.known_groups(position);
        for group in owed.map(|view| group_in(view, roster, position)) {
            if groups.iter().all(|known| known.id() != group.id()) {
                groups.push(group);
            }
        }
        groups
    }

    /// Whether a retiring node has handed everything over and may exit.
    pub fn has_retired(&self) -> bool {
        self.farewells.has_left()
    }

    /// Whether `key` has left for good, with all its records handed over.
    pub fn has_farewell(&self, roster: &Roster, key: &PublicKey) -> bool {
        roster.get(key).is_some_and(|seat| self.farewells.has_kept(seat))
    }

    /// Whether `key` has lately asked this node to take over its records.
    pub fn is_handing_over(&self, key: &PublicKey) -> bool {
        self.answering.is_handing_over(key)
    }

    /// The cells in which this node is a member, still has records to hand over, or is missed.
    pub fn status(&self, now: Time) -> Vec<CellStatus> {
        let status = |patch: &Patch| {
            let is_named = patch.group.members().iter().any(|it| it.position == self.me.position);
            let is_missed = self.wants_old_disk(patch) || is_named && !patch.is_member;
            let is_awaited = patch.left.is_some() && !patch.has_parted();
            let is_listed = patch.is_member || patch.duty.is_custodian || is_missed || is_awaited;
            is_listed.then(|| status::of(now, self.quorum, patch, &self.asking, is_missed))
        };
        self.territory.patches().iter().filter_map(status).collect()
    }
}

/// The group that `view` has at `position`, which must lie in its scope.
pub fn group_in(view: &View, roster: &Roster, position: Position) -> Group {
    let seat = |member| {
        roster.at(member).map(|seat| thistle_overlay::Seat { stage: view.stage(member), ..*seat })
    };
    Group::nearest(view.live().into_iter().filter_map(seat).collect(), position, roster.quorum())
}
