//! Joins the roster, the handover and the copying: which cells this node holds, and when it is
//! ready to be a member.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_handover::{Action, Context, Handover, Me};
use thistle_membership::Standing;
use thistle_overlay::{Cell, Group, Peer, Prefix, Stage};
use thistle_protocol::{Message, Notice, Time, handover, replication};
use thistle_store::MemoryStore;

use crate::Result;
use crate::courtesy::Courtesy;
use crate::holdings::{Holdings, likely_cells, present_groups};
use crate::replication::{Replicator, Sweeper};
use crate::shared::Shared;
use crate::siblings::Siblings;
use crate::standbys::{Leavers, Standbys};

/// A node that is not ready announces itself all the same once it has copied what it can, and then
/// nothing for this long. What it lacks is in a stalled cell, which may be waiting for this very node.
const ANNOUNCE_PATIENCE: Duration = Duration::from_secs(8);
/// An empty or old disk that has not copied its cells by then has the seat's incarnation ended, so
/// that they get a working member meanwhile. Disks that start together have heard of each other by then.
const STEP_OUT_AFTER: Duration = Duration::from_secs(2);

/// What the rest of the node must look at again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stirred {
    pub roster: bool,
    pub seals: bool,
}

#[derive(Default)]
pub(crate) struct Duties {
    /// The standing and the roster's version that the handover has seen.
    followed: Option<(Standing, u64)>,
    me: Option<Me>,
    /// The cells in which it is a member, or likely to be one soon.
    likely: Vec<Cell>,
    /// The cells in which what it has signed [could count again](crate::own_groups).
    answerable: Vec<Cell>,
    /// Absent once the roster has changed nearby.
    holdings: Option<Holdings>,
    replicator: Replicator,
    sweeper: Sweeper,
    /// Since when it has had a seat without being a member.
    outside_since: Option<Time>,
    steps_out_at: Option<Time>,
    /// While it waits for others of its machine or provider to come in first.
    comes_in_at: Option<Time>,
    /// Since when it has stayed out for the sake of the disk before it.
    awaiting_since: Option<Time>,
    courtesy: Courtesy,
    leavers: Leavers,
    siblings: Siblings,
    /// Present from the wish to leave until the membership is asked.
    standbys: Option<Standbys>,
    /// The membership has been asked for the change, and is seeing it through.
    has_announced: bool,
    has_resigned: bool,
    has_stood_aside: bool,
    pub has_given_up_old_disk: bool,
    stirred: Stirred,
    /// The earliest deadline of all its parts. It is kept, since most turns concern none of them.
    due: Option<Time>,
}

impl Duties {
    pub fn me(&self) -> Option<Me> {
        self.me
    }

    pub fn repair_backlog(&self) -> usize {
        self.replicator.backlog()
    }

    /// The members on its machine for which it stands aside, or is about to.
    pub fn gives_way_to(&self) -> &[Peer] {
        self.siblings.preferred()
    }

    pub fn spread(&self) -> Option<crate::Spread> {
        self.siblings.spread()
    }

    /// Notes that the operator has changed the machine's board.
    pub fn reread_board(&mut self) {
        self.siblings.outdate();
        self.wake();
    }

    pub fn room_at_provider(&self) -> Option<thistle_membership::Room> {
        self.siblings.room()
    }

    /// See [`crate::Status::held_by`].
    pub fn held_by(&self, shared: &Shared) -> Vec<Peer> {
        self.standbys.as_ref().map(|standbys| standbys.held_by(shared)).unwrap_or_default()
    }

    pub fn take_stirred(&mut self) -> Stirred {
        std::mem::take(&mut self.stirred)
    }

    /// Must be part of every call that can give work to the handover or the copying.
    fn wake(&mut self) {
        self.due = Some(Time(0));
    }

    /// Whether this life has a live incarnation.
    pub fn is_live(&self, shared: &Shared) -> bool {
        let stage = shared.roster().get(&shared.key).map(|seat| seat.stage);
        let since = self.me.and_then(|me| me.since);
        stage.zip(since).is_some_and(|(stage, since)| stage.is_live() && stage >= since)
    }

    /// Must follow every call that may change the roster, so that nothing is acknowledged in an old view.
    pub fn follow_membership(&mut self, shared: &mut Shared) -> Result {
        let standing = shared.membership.standing();
        let current = Some((standing, shared.roster().version()));
        let level = shared.membership.level();
        let has_switched = shared.handover.as_ref().is_some_and(|it| it.level() != level);
        let before = std::mem::replace(&mut self.followed, current).filter(|_| !has_switched);
        if before == current {
            return Ok(());
        }
        self.follow_change(shared, before, has_switched)
    }

    #[inline(never)]
    fn follow_change(
        &mut self,
        shared: &mut Shared,
        before: Option<(Standing, u64)>,
        has_switched: bool,
    ) -> Result {
        let (standing, level) = (shared.membership.standing(), shared.membership.level());
        self.wake();
        let is_moved = before.is_none_or(|(earlier, _)| earlier != standing);
        self.stirred.roster = true;
        self.siblings.follow_fleet();
        self.stirred.seals |= is_moved;
        if let Some((handover, (_, version))) = shared.handover.as_ref().zip(before)
            && let Some(changed) = shared.roster().sole_change_since(version)
            && !is_moved
            && handover.is_far(shared.roster(), changed)
        {
            return Ok(());
        }
        let Standing::Placed { position, life, since, retiring, is_provisional } = standing else {
            save_handover(shared);
            (shared.handover, self.me) = (None, None);
            return Ok(());
        };
        let me = Me { position, since, is_retiring: retiring };
        (self.me, self.holdings) = (Some(me), None);
        if !is_provisional {
            // A provisional handover has been this life's all along, and is saved from now on.
            let was_provisional = std::mem::take(&mut shared.records.is_provisional);
            if shared.records.begin_life(life) || was_provisional {
                shared.handover.take_if(|_| !was_provisional);
                Handover::forget(shared.records.store_mut());
            }
        }
        // From now on an image of the store that never ran is an old copy. Were a mere start
        // counted, that image could catch up by starting.
        if shared.records.progress() == 0 {
            shared.records.note_progress();
        }
        // A switch is like a restart: the node owes its view, and answers again once it has heard that.
        if has_switched {
            save_handover(shared);
        }
        let mut handover = match shared.handover.take() {
            Some(handover) if !has_switched => handover,
            earlier => {
                if earlier.is_none() {
                    (self.replicator, self.sweeper) =
                        (Replicator::open(shared)?, Sweeper::default());
                }
                let (seed, secret) = (shared.request_id(), shared.secret.clone());
                let empty = MemoryStore::new();
                let store = if is_provisional { &empty } else { shared.records.store() };
                Handover::open(store, shared.network.id(), secret, me, seed)?.at_level(level)
            }
        };
        let is_near = handover.follow(shared.roster(), me);
        shared.handover = Some(handover);
        keep_views(shared);
        if is_near || is_moved {
            self.stirred.seals = true;
            self.courtesy.step_back(shared);
            self.siblings.outdate();
            crate::past_views::note(shared)?;
            self.answerable = crate::own_groups::note(shared, position)?;
            self.choose_cells(shared);
            self.replicator.change_view();
        }
        Ok(())
    }

    /// Sets the cells to hold, and those to empty.
    fn choose_cells(&mut self, shared: &mut Shared) {
        let (Some(me), Some(handover)) = (self.me, &shared.handover) else { return };
        let is_live = self.is_live(shared);
        let is_entering = !is_live && self.gives_way_to().is_empty();
        if me.is_retiring && !is_live {
            (self.likely, self.holdings) = (Vec::new(), Some(Holdings::default()));
        } else {
            let likely = likely_cells(shared, me.position, &self.leavers);
            self.holdings.take_if(|it| likely != self.likely || it.is_entering != is_entering);
            self.likely = likely;
        }
        let holdings = self.holdings.get_or_insert_with(|| {
            let (likely, before) = (self.likely.clone(), self.replicator.held());
            Holdings::choose(shared, me.position, likely, before, is_entering)
        });
        // The stored life may still answer for them.
        let released = handover.released_cells().filter(|_| !shared.records.is_provisional);
        let unwanted = released.flat_map(|cell| cell.without(holdings.cells()));
        let unwanted = unwanted.flat_map(|cell| cell.without(self.answerable.iter().copied()));
        self.sweeper.aim(shared.now, unwanted.collect());
        self.replicator.hold(shared, holdings);
    }

    pub fn hear_handover(&mut self, shared: &mut Shared, from: Peer, message: handover::Message) {
        self.wake();
        if let Some(handover) = &mut shared.handover {
            // A leaver waits for the members of far cells too, and needs them to hold its left fact.
            if let handover::Message::Ask(handover::Ask { zone, left: Some(left), .. }) = message
                && shared.membership.may_have_forgotten(left)
                && shared.membership.roster().get(&from.key).is_none()
                && let Some(prefix) = handover.leavers_of(shared.membership.roster(), zone)
            {
                shared.membership.keep(prefix);
            }
            let copies = self.replicator.copies(&shared.records);
            let roster = shared.membership.roster();
            handover.handle(
                Context {
                    now: shared.now,
                    roster,
                    copies: &copies,
                    small_fleet: shared.config.membership.small_fleet,
                },
                from,
                message,
            );
        }
        keep_views(shared);
    }

    pub fn hear_notice(&mut self, shared: &mut Shared, from: Peer, notice: Notice) {
        self.wake();
        let is_live = shared.roster().get(&from.key).is_some_and(|seat| seat.stage.is_live());
        match (notice, &mut self.standbys) {
            (Notice::Leaving, _) if is_live => {
                if self.leavers.add(shared.now, from.key, true) {
                    self.choose_cells(shared);
                }
                // The leaver takes an answer for a sign that the seat's disk is at work.
                if shared.membership.is_missing(shared.now, &shared.key) {
                    return;
                }
                let is_ready = self.has_copies(shared)
                    || self.leavers.is_impatient(shared.now, &from.key) && !self.is_copying(shared);
                if is_ready {
                    self.replicator.expect_hearing(shared.now);
                }
                shared.outbox.send(from, Message::Notice(Notice::StandingBy { is_ready }));
            }
            (Notice::StandingBy { is_ready }, Some(standbys)) => {
                standbys.hear(shared.now, &from.key, is_ready)
            }
            (Notice::SameMachine { proof, again }, _) => {
                self.siblings.hear(shared, from, proof, again)
            }
            _ => {}
        }
    }

    /// Prepares as if the member had given notice.
    pub fn expect_eviction(&mut self, shared: &mut Shared, key: PublicKey) {
        self.wake();
        if self.leavers.add(shared.now, key, false) {
            self.choose_cells(shared);
        }
        self.replicator.expect_hearing(shared.now);
    }

    pub fn hear_replication(
        &mut self,
        shared: &mut Shared,
        from: Peer,
        message: replication::Message,
    ) -> Result {
        self.wake();
        if shared.handover.is_some() {
            self.replicator.handle(shared, from, message)
        } else {
            Ok(())
        }
    }

    /// A datagram is about to go to `reader`, and has room for a page of the log.
    pub fn feed_along(&mut self, shared: &mut Shared, reader: &Peer) -> Result {
        if shared.handover.is_some()
            && self.replicator.feed_along(shared, &reader.key)?
            && self.due > Some(shared.now)
        {
            self.due = self.find_due(shared);
        }
        Ok(())
    }

    /// An fsync is coming, and has room for what would soon need its own.
    pub fn save_along(&mut self, shared: &mut Shared) {
        if shared.handover.is_some() {
            self.replicator.save_along(shared);
        }
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        if self.replicator.begin_turn(shared) || shared.is_due(self.due) {
            self.advance_all(shared)?;
            self.due = self.find_due(shared);
        } else if cfg!(debug_assertions) {
            let before = shared.output();
            self.advance_all(shared)?;
            let is_kept = |due| self.due.is_some_and(|kept| kept <= due);
            assert!(
                self.find_due(shared).is_none_or(is_kept),
                "a duty has a deadline that wakes nobody"
            );
            assert_eq!(before, shared.output(), "a duty had work, and was not woken");
        }
        Ok(())
    }

    #[inline(never)]
    fn advance_all(&mut self, shared: &mut Shared) -> Result {
        if shared.handover.is_none() {
            return Ok(());
        }
        self.replicator.advance(shared)?;
        let has_grown = self.replicator.take_growth();
        if let Some(handover) = &mut shared.handover {
            if has_grown {
                handover.copies_grew();
            }
            let copies = self.replicator.copies(&shared.records);
            handover.advance(Context {
                small_fleet: shared.config.membership.small_fleet,
                now: shared.now,
                roster: shared.membership.roster(),
                copies: &copies,
            });
        }
        self.replicator.answer_urgent(shared)?;
        let has_released = self.carry_out_handover(shared);
        if has_released {
            self.choose_cells(shared);
        }
        let is_due = self.next_decision().is_some_and(|due| due <= shared.now);
        if has_grown || has_released || is_due {
            self.come_or_go(shared);
        }
        self.replicator.advance(shared)?;
        self.sweeper.advance(shared)
    }

    /// Returns whether a cell was released.
    fn carry_out_handover(&mut self, shared: &mut Shared) -> bool {
        let mut has_released = false;
        while let Some(action) = shared.handover.as_mut().and_then(Handover::poll_action) {
            match action {
                Action::Send(peer, message) => shared.outbox.send(peer, Message::Handover(message)),
                Action::Copy(peer, cursor) => self.replicator.hurry(shared.now, peer, cursor),
                Action::CopyLone(need) => self.replicator.need(shared.now, need),
                Action::Reconcile(peer, prefix) => {
                    let handover = shared.handover.as_ref();
                    if handover.is_some_and(|it| {
                        prefix.depth() < 64 && it.reaches(shared.roster(), prefix)
                    }) {
                        shared.membership.keep(prefix);
                    }
                    shared.membership.reconcile(shared.now, peer, prefix)
                }
                Action::Sealed => {
                    self.stirred.seals = true;
                    shared.counters.seals += 1;
                }
                Action::Released { was_custodian } => {
                    if was_custodian {
                        shared.records.note_drop();
                        self.sweeper.has_handed_over = true;
                    }
                    has_released = true;
                }
            }
        }
        has_released
    }

    /// Asks to leave or to be a member, when the node is ready and it is its turn.
    fn come_or_go(&mut self, shared: &mut Shared) {
        let is_live = self.is_live(shared);
        if is_live {
            (self.outside_since, self.has_announced) = (None, false);
        }
        (self.steps_out_at, self.comes_in_at) = (None, None);
        let awaiting_since = self.awaiting_since.take();
        let is_entering = self.has_announced || shared.membership.is_entering();
        self.siblings.review(shared, is_live, is_entering);
        // A jury may refuse a departure for good, so a new disk first takes its seat over or steps out.
        let is_idle_member =
            !is_live && shared.roster().get(&shared.key).is_some_and(|it| it.stage.is_live());
        let is_retiring =
            shared.records.is_retiring() && !is_idle_member && !self.awaits_old_disk(shared);
        let is_standing_aside = !shared.records.is_retiring() && !self.gives_way_to().is_empty();
        if !is_retiring && !is_standing_aside {
            self.standbys = None;
        }
        self.has_stood_aside &= is_live;
        if is_standing_aside {
            self.stand_aside(shared, is_live);
        } else if is_retiring {
            if !self.has_resigned && (!is_live || self.may_resign(shared)) {
                (self.has_resigned, self.standbys) = (true, None);
                shared.membership.retire(shared.now);
            }
            if self.has_resigned {
                self.courtesy.cancel();
            }
        } else if is_live {
            self.courtesy.cancel();
        } else if self.awaits_old_disk(shared) {
            self.awaiting_since = awaiting_since.or(Some(shared.now));
            // The seat's other cells get a working member. Until then its groups name it as absent.
            // A fleet that was copied whole has no such cells, and would shrink to one group.
            if !shared.records.is_provisional || self.has_working_cell(shared) {
                self.make_way(shared, ANNOUNCE_PATIENCE);
            } else {
                self.courtesy.cancel();
            }
        } else if !self.is_ready(shared) {
            self.make_way(shared, STEP_OUT_AFTER);
        } else {
            let turn = self.siblings.turn(shared.now);
            if !self.has_announced && shared.now < turn {
                self.comes_in_at = Some(turn);
                self.courtesy.cancel();
            } else if !self.has_announced {
                self.replicator.expect_hearing(shared.now);
                self.has_announced =
                    self.courtesy.is_my_turn(shared) && self.siblings.take_place(shared);
            }
            if self.has_announced {
                shared.membership.announce(shared.now);
            }
        }
    }

    fn has_working_cell(&self, shared: &Shared) -> bool {
        let mut released = shared.handover.iter().flat_map(Handover::released_cells);
        released.any(|cell| self.likely.iter().any(|own| own.intersection(cell).is_some()))
    }

    /// While the roster takes this seat for a member, its groups are a disk short without knowing.
    fn make_way(&mut self, shared: &mut Shared, patience: Duration) {
        self.courtesy.cancel();
        let due = *self.outside_since.get_or_insert(shared.now) + patience;
        if !shared.roster().get(&shared.key).is_some_and(|seat| seat.stage.is_live()) {
            return;
        }
        if shared.now < due {
            self.steps_out_at = Some(due);
        } else if is_spare(shared) {
            shared.membership.step_out(shared.now);
        }
    }

    /// A member goes as a retiring one does, but it keeps copying, and comes back as if evicted.
    fn stand_aside(&mut self, shared: &mut Shared, is_live: bool) {
        if !is_live
            || self.has_stood_aside
            || self.may_resign(shared)
                && self.standbys.as_ref().is_some_and(|it| it.has_room(shared, &self.leavers))
        {
            (self.has_stood_aside, self.standbys) = (is_live, None);
            (self.outside_since, self.has_announced) = (None, false);
            self.courtesy.cancel();
            shared.membership.stand_aside(shared.now);
        }
    }

    fn may_resign(&mut self, shared: &mut Shared) -> bool {
        let standbys = self.standbys.get_or_insert_with(|| Standbys::new(shared.now));
        if self.me.is_some_and(|me| !standbys.are_ready(shared, me.position, &self.leavers)) {
            self.courtesy.cancel();
            return false;
        }
        self.courtesy.is_my_turn(shared)
    }

    /// When [`Self::come_or_go`] is next due.
    fn next_decision(&self) -> Option<Time> {
        let notice = self.standbys.as_ref().map(Standbys::next_deadline);
        let review = (!self.siblings.is_current()).then_some(Time(0));
        [notice, review, self.steps_out_at, self.comes_in_at, self.courtesy.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether it has a base and a copy in every cell that someone may wait for.
    fn has_copies(&self, shared: &Shared) -> bool {
        let Some(handover) = &shared.handover else { return false };
        self.close_groups(shared).all(|(cell, group)| {
            handover.has_base(cell)
                && has_majority(shared, cell, &group, |it| self.has_copy(it, cell))
        })
    }

    /// Whether it lacks the copy of such a cell, and enough members run for it to get one.
    fn is_copying(&self, shared: &Shared) -> bool {
        let runs = |key: &PublicKey| {
            !shared.membership.is_missing(shared.now, key)
                || shared.pipelines.is_heard(shared.now, key)
        };
        self.close_groups(shared).any(|(cell, group)| {
            !has_majority(shared, cell, &group, |it| self.has_copy(it, cell))
                && has_majority(shared, cell, &group, |it| *it != shared.key && runs(it))
        })
    }

    fn close_groups(&self, shared: &Shared) -> impl Iterator<Item = (Cell, Group)> {
        self.replicator.close().iter().flat_map(|it| present_groups(shared, *it))
    }

    fn has_copy(&self, of: &PublicKey, cell: Cell) -> bool {
        self.replicator.covers(of, cell) && !self.replicator.trails(of)
    }

    /// A joiner gets its bases and its copies first, so that its cells pause only briefly.
    fn is_ready(&mut self, shared: &Shared) -> bool {
        if shared.handover.is_none() {
            return false;
        }
        // Nothing seals in a fleet that is short of a group, so there is no base to wait for.
        let is_needed = shared.roster().live().len() < shared.network.quorum().size();
        self.is_stuck(shared) || is_needed || self.has_copies(shared)
    }

    fn is_stuck(&mut self, shared: &Shared) -> bool {
        let since = *self.outside_since.get_or_insert(shared.now);
        shared.now - since.max(self.replicator.last_copied()) >= ANNOUNCE_PATIENCE
            && self.has_copied_what_it_can(shared)
    }

    /// Whether each cell is copied from an honest member, or from all that answer. A node that
    /// hears hardly anyone may itself be cut off, and no jury would let it in.
    fn has_copied_what_it_can(&self, shared: &Shared) -> bool {
        let (replicator, witnesses) = (&self.replicator, shared.network.quorum().witnesses());
        let answers = |key: &PublicKey| {
            replicator.answered_at(key).is_some_and(|at| shared.now - at < ANNOUNCE_PATIENCE)
        };
        let parts = Vec::from_iter(self.close_groups(shared));
        parts.iter().any(|(_, group)| group.count(answers) >= witnesses)
            && parts.iter().all(|(cell, group)| {
                group.count(|key| replicator.covers(key, *cell)) >= witnesses
                    || group.count(|key| answers(key) && !replicator.covers(key, *cell)) == 0
            })
    }

    /// Whether this disk has taken the place of another, and some group does not work without that
    /// one. It then takes no incarnation, however long it waits, so that the other can come back.
    pub fn awaits_old_disk(&self, shared: &Shared) -> bool {
        let (Some(handover), Some(me)) = (&shared.handover, self.me) else { return false };
        let (roster, quorum) = (shared.roster(), shared.network.quorum());
        let stage = roster.get(&shared.key).map_or(Stage::SEATED, |seat| seat.stage);
        // A copy may be the very disk that the fleet needs, and would end that by coming in.
        let is_needed = !stage.is_live()
            && roster.live().len() < quorum.size()
            && !shared.records.is_provisional;
        let is_handed_over = shared.config.handed_over == Some(stage);
        if me.since.is_some() || is_handed_over || stage == Stage::SEATED || is_needed {
            return false;
        }
        // A release shows that a group has worked. More disks may have gone since.
        let is_short = |(_, group): (Cell, Group)| {
            group.count(|key| shared.membership.is_missing(shared.now, key)) > quorum.faults()
        };
        let is_shut = |cell: &Cell| {
            !cell.without(handover.released_cells()).is_empty()
                || present_groups(shared, *cell).into_iter().any(is_short)
        };
        !self.has_given_up_old_disk
            && (handover.is_old_disk_wanted() || self.likely.iter().any(is_shut))
    }

    /// Whether that wait has outlasted the patience after which any other joiner would come in.
    pub fn has_awaited_long(&self, shared: &Shared) -> bool {
        self.awaiting_since.is_some_and(|since| shared.now - since >= ANNOUNCE_PATIENCE)
            && self.has_copied_what_it_can(shared)
    }

    pub fn tick(&mut self, shared: &mut Shared) -> Result {
        self.wake();
        let is_sealed = |it: &Handover| it.is_sealed_throughout(Prefix::ROOT.cell());
        shared.membership.set_sealed(shared.handover.as_ref().is_some_and(is_sealed));
        if shared.handover.is_none() {
            if shared.records.is_retiring() && shared.membership.is_retired() {
                shared.membership.retire(shared.now);
            }
            return Ok(());
        }
        self.choose_cells(shared);
        self.siblings.outdate();
        self.come_or_go(shared);
        self.replicator.tick(shared)
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        shared.handover.as_ref()?;
        if shared.records.news.questioned.is_empty() { self.due } else { Some(shared.now) }
    }

    fn find_due(&self, shared: &Shared) -> Option<Time> {
        let handover = shared.handover.as_ref()?.next_deadline();
        let at_once = self.replicator.has_grown().then_some(Time(0));
        [
            handover,
            at_once,
            self.next_decision(),
            self.replicator.next_deadline(shared),
            self.sweeper.next_deadline(shared),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

/// Whether the members that `counts` picks are a majority, together with this node if it is a member in `cell`.
fn has_majority(
    shared: &Shared,
    cell: Cell,
    group: &Group,
    counts: impl Fn(&PublicKey) -> bool,
) -> bool {
    let is_member = shared.handover.as_ref().is_some_and(|it| it.is_member(cell.first()));
    group.count(counts) + usize::from(is_member) >= shared.network.quorum().majority()
}

/// Must follow whatever may have the handover follow another zone, or a view there could go back.
fn keep_views(shared: &mut Shared) {
    if let Some(scope) = shared.handover.as_ref().and_then(Handover::scope) {
        shared.membership.keep(scope);
    }
}

/// Writes the handover's changes into this turn's batch.
pub(crate) fn save_handover(shared: &mut Shared) {
    if let Some(handover) = &mut shared.handover
        && !shared.records.is_provisional
        && handover.save(shared.records.store_mut())
    {
        shared.records.note_progress();
    }
}

/// Whether a whole group remains if this node leaves with all that are missing and lie before it.
/// Departures that raced below a group would call the empty disks in to fill it.
fn is_spare(shared: &Shared) -> bool {
    let live = shared.roster().live();
    let before = live.iter().take_while(|seat| seat.key != shared.key);
    let leaving = before.filter(|seat| shared.membership.is_missing(shared.now, &seat.key));
    live.len() > shared.network.quorum().size() + leaving.count()
}
