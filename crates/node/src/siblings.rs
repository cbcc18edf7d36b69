//! Keeps this node out of groups that have enough members on its machine already: `f`, or in a fleet of
//! many machines one. The same goes for its [provider](thistle_membership::Hosting).
//!
//! The roster says which seats have this node's IP address, but strangers can share an address. So a
//! seat counts only once it has shown that it knows the machine's secret. Only such a seat pushes this
//! node off its machine, and nobody else is asked to believe anything: the node leaves and returns like any other.
//!
//! An outsider displaces nobody, and takes a free place on the machine's [board](crate::Board) before it asks for it.
//! To take one of a machine's nodes away never raises the most that it has in a group. So whichever of the
//! claims come through, and in whatever order, they crowd none.

use std::collections::BTreeSet;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_membership::{FEWEST_MEMBERS, Reach, Room, Whereabouts};
use thistle_overlay::{Cell, MachineShare, Peer, Seat, has_machines_to_spread, stands_without};
use thistle_protocol::{Message, Notice, Time};

use crate::queue::Queue;
use crate::shared::Shared;
use crate::{Notes, Spread};

/// A machine's nodes start together. For this part of the grace period, one that is outside stays
/// out on the roster's word, while the others have yet to answer.
const START_DIVISOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Siblings {
    /// The seats that have shown the machine's secret.
    proven: BTreeSet<PublicKey>,
    /// The members that this node leaves its groups to. While there are any it stands aside.
    preferred: Vec<Peer>,
    first_review: Option<Time>,
    /// The roster had too many others of its machine in one of its groups.
    is_crowding: bool,
    is_aside_for_machine: bool,
    /// As of the last review, unless the node knows of no machine.
    spread: Option<Spread>,
    queue: Queue,
    room: Option<Room>,
    is_current: bool,
}

fn proof(shared: &Shared, from: PublicKey, to: PublicKey) -> Option<Hash> {
    Some(hash("thistle/same-machine", &(shared.config.machine_secret?, from, to)))
}

fn show_proof(shared: &mut Shared, to: Peer, again: bool) {
    if let Some(proof) = proof(shared, shared.key, to.key) {
        shared.outbox.send(to, Message::Notice(Notice::SameMachine { proof, again }));
    }
}

impl Siblings {
    pub fn preferred(&self) -> &[Peer] {
        &self.preferred
    }

    pub fn room(&self) -> Option<Room> {
        self.room
    }

    pub fn spread(&self) -> Option<Spread> {
        self.spread
    }

    /// See [`Queue::turn`].
    pub fn turn(&mut self, now: Time) -> Time {
        self.queue.turn(now)
    }

    /// Whether [`Self::review`] has nothing to do.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Notes that the neighbourhood may have changed.
    pub fn outdate(&mut self) {
        self.is_current = false;
    }

    /// Notes a change anywhere in the roster, which may decide whether the fleet can do without it,
    /// or be a new seat ahead of it in the queue.
    pub fn follow_fleet(&mut self) {
        self.is_current &= !self.is_crowding && self.queue.is_empty();
    }

    /// Takes [`Notice::SameMachine`].
    pub fn hear(&mut self, shared: &mut Shared, from: Peer, shown: Hash, again: bool) {
        if proof(shared, from.key, shared.key) != Some(shown) {
            return;
        }
        if shared.roster().get(&from.key).is_some() && self.proven.insert(from.key) {
            self.outdate();
        }
        if again {
            show_proof(shared, from, false);
        }
    }

    /// Decides whether the node stands aside. `is_live` is whether this life is a member, and `is_entering`
    /// whether it has asked to be.
    pub fn review(&mut self, shared: &mut Shared, is_live: bool, is_entering: bool) {
        if std::mem::replace(&mut self.is_current, true) {
            return;
        }
        // A restart forgets why the node was out. One whose seat is live then was not aside.
        let is_out = shared.roster().get(&shared.key).is_some_and(|own| !own.stage.is_live());
        self.is_aside_for_machine |= self.first_review.is_none() && shared.has_run_before && is_out;
        let since = *self.first_review.get_or_insert(shared.now);
        let is_starting = shared.now - since < shared.config.membership.grace / START_DIVISOR;
        let was_aside = !std::mem::take(&mut self.preferred).is_empty();
        let room_before = self.room.take();
        let (roster, quorum) = (shared.membership.roster(), shared.network.quorum());
        self.proven.retain(|key| roster.get_resident(key).is_some());
        let own = roster.get(&shared.key).copied();
        let notes = own.and_then(|own| {
            consult(shared, &own, own.stage.is_live() || is_entering, is_live && !is_starting)
        });
        self.spread = notes.as_ref().map(Notes::spread);
        // The seat of a lost disk is in its groups anyway, and must be taken up or given up first.
        let Some(own) = own.filter(|own| own.stage.is_live() == is_live) else {
            self.queue = Queue::default();
            return;
        };
        let groups = own.groups_around(roster.live(), quorum);
        let was_for_provider = room_before.map_or(!is_live, |room| room == Room::GivesWay);
        let (room, mut preferred) =
            shared.membership.judge_provider(shared.now, (&own, was_for_provider), &groups);
        self.room = Some(room);
        let was_for_machine = std::mem::take(&mut self.is_aside_for_machine);
        if let Some(notes) = notes {
            let own = (&own, was_for_machine);
            let siblings = match is_live {
                true => self.judge_member(shared, notes.spread(), own, &groups),
                false => self.judge_outsider(shared, &notes, own, is_starting),
            };
            self.is_aside_for_machine = !siblings.is_empty();
            preferred.extend(siblings);
        }
        self.preferred = BTreeSet::from_iter(preferred).iter().map(Seat::peer).collect();
        self.preferred.dedup();
        if !was_aside && !self.preferred.is_empty() {
            tracing::info!(to = ?self.preferred, "standing aside for nodes on the same machine or provider");
        }
        if is_live || !self.preferred.is_empty() {
            self.queue = Queue::default();
        } else {
            self.line_up(shared, &own, &groups);
        }
    }

    /// Looks for room once more while no sibling can, and claims it. Returns whether the node may ask to come in.
    pub fn take_place(&mut self, shared: &mut Shared) -> bool {
        // Its claim would wait until the firewall opens, and then pass with all others that have waited.
        let Whereabouts { address, reach, .. } = shared.membership.whereabouts();
        if reach == Reach::Blocked {
            return false;
        }
        let own = shared.roster().get(&shared.key).filter(|own| !own.stage.is_live());
        let Some(own) = own.copied().filter(|_| shared.config.machine_secret.is_some()) else {
            return true;
        };
        let (live, quorum) = (shared.roster().live(), shared.network.quorum());
        // A claim on the board of an address that it is leaving would come through at the next.
        let is_placed = reach == Reach::Reached && address.ip().to_canonical() == own.machine();
        let is_early = live.len() >= quorum.size() && !is_placed
            || live.len() > quorum.size() && shared.membership.is_relocating(shared.now);
        if is_early && self.spread.is_some_and(|it| is_spread(shared, it, &own, live, false)) {
            return false;
        }
        let mut has_room = false;
        let is_noted = shared.config.board.clone().change(own.machine(), &mut |notes| {
            notes.post(shared.roster(), &own, false);
            has_room = self.judge_outsider(shared, notes, (&own, false), false).is_empty();
            notes.post(shared.roster(), &own, has_room);
        });
        // A sibling has been quicker. If it is still at the board, the next tick tries again.
        self.is_current &= has_room || !is_noted;
        is_noted && has_room
    }

    /// Finds its place among the outsiders of its machine and provider, if those are kept spread.
    fn line_up(&mut self, shared: &Shared, own: &Seat, groups: &[(Cell, Vec<Seat>)]) {
        let (live, quorum) = (shared.roster().live(), shared.network.quorum());
        let by_machine = self.spread.is_some_and(|it| is_spread(shared, it, own, live, false));
        let by_provider = live.len() >= FEWEST_MEMBERS / 2 && self.room != Some(Room::CannotSpread);
        let most = MachineShare::with(own, live).most_in_group(quorum, false);
        let on_machine = |seat: &Seat| by_machine && seat.machine() == own.machine();
        let at_provider = |seat: &Seat| by_provider && shared.membership.shares_provider(seat);
        // Those that stay out take no place, or the rest would stand too close together in line.
        let has_room = |seat: &Seat| {
            let groups = seat.groups_around(live, quorum);
            seat.crowds_with(&groups, most, on_machine).is_empty()
                && seat.crowds_with(&groups, quorum.faults(), at_provider).is_empty()
        };
        self.queue.line_up(shared, own, groups, |it| on_machine(it) || at_provider(it), has_room);
    }

    /// The members on its machine that the member `own` gives way to. It leaves only for those that run.
    fn judge_member(
        &mut self,
        shared: &mut Shared,
        spread: Spread,
        (own, was_aside): (&Seat, bool),
        groups: &[(Cell, Vec<Seat>)],
    ) -> Vec<Seat> {
        // Counting the machine's members takes a pass over the whole roster.
        self.is_crowding = !own.crowds(groups, 1).is_empty();
        if !self.is_crowding {
            return Vec::new();
        }
        let (live, quorum) = (shared.roster().live(), shared.network.quorum());
        let share = MachineShare::with(own, live);
        let most = share.most_in_group(quorum, was_aside);
        let claimed = BTreeSet::from_iter(own.crowds(groups, most).concat());
        self.is_crowding = !claimed.is_empty();
        if claimed.is_empty()
            || !share.can_spare_one(quorum)
            || !is_spread(shared, spread, own, live, was_aside)
        {
            return Vec::new();
        }
        for seat in claimed.iter().filter(|seat| !self.proven.contains(&seat.key)) {
            show_proof(shared, seat.peer(), true);
        }
        own.gives_way_to(groups, most, |it| claimed.contains(it) && self.proven.contains(&it.key))
    }

    /// The nodes on its machine that keep the outsider `own` out. With `trusts_roster` they need be
    /// neither on the board nor proven.
    fn judge_outsider(
        &mut self,
        shared: &mut Shared,
        notes: &Notes,
        (own, was_aside): (&Seat, bool),
        trusts_roster: bool,
    ) -> Vec<Seat> {
        let (roster, quorum) = (shared.roster(), shared.network.quorum());
        let live = notes.with_members_of(roster, own);
        let share = MachineShare::with(own, &live);
        self.is_crowding = false;
        // A fleet that is short of a group cannot wait for a node that has only asked.
        if roster.live().len() < quorum.size()
            || !share.can_spare_one(quorum)
            || !is_spread(shared, notes.spread(), own, &live, was_aside)
        {
            return Vec::new();
        }
        let most = share.most_in_group(quorum, was_aside);
        let is_there = |seat: &Seat| seat.machine() == own.machine();
        let claimed = own.could_crowd_with(&live, quorum, most, is_there);
        self.is_crowding = !claimed.is_empty();
        let is_proven = |seat: &Seat| notes.has_place(&seat.key) || self.proven.contains(&seat.key);
        let unproven = Vec::from_iter(claimed.iter().copied().filter(|seat| !is_proven(seat)));
        let preferred = if trusts_roster || unproven.is_empty() {
            claimed
        } else {
            // Such a seat may be a stranger's, or a sibling's that has left since. It fills no place in a group.
            let rest = live.iter().filter(|seat| !is_there(seat) || is_proven(seat));
            own.could_crowd_with(&Vec::from_iter(rest.copied()), quorum, most, is_there)
        };
        unproven.iter().for_each(|seat| show_proof(shared, seat.peer(), true));
        preferred
    }
}

/// Reads the board, and brings it up to date. Only a node with a `fresh` roster may find that its fleet has shrunk.
fn consult(shared: &Shared, own: &Seat, has_place: bool, fresh: bool) -> Option<Notes> {
    shared.config.machine_secret?;
    let live = shared.roster().live();
    let mut update = |notes: &mut Notes| {
        notes.post(shared.roster(), own, has_place);
        let has_machines = || has_machines_to_spread(own, live, shared.network.quorum());
        match notes.spread() {
            Spread::Undecided if has_machines() && is_modest(shared, own, live, false) => {
                notes.set_spread(Spread::Kept)
            }
            Spread::Kept if fresh && !has_machines() => notes.set_spread(Spread::Undecided),
            _ => {}
        }
    };
    let before = shared.config.board.read(own.machine());
    let mut notes = before.clone();
    update(&mut notes);
    if notes != before {
        // If a sibling is at the board, the next review does it.
        shared.config.board.change(own.machine(), &mut update);
    }
    Some(notes)
}

/// Whether the machine of `own` keeps to its limit in each group, if the fleet can spare a member.
pub(crate) fn is_spread(
    shared: &Shared,
    spread: Spread,
    own: &Seat,
    live: &[Seat],
    is_aside: bool,
) -> bool {
    match spread {
        Spread::Off => false,
        Spread::Kept | Spread::On if has_machines_to_spread(own, live, shared.network.quorum()) => {
            true
        }
        _ => is_modest(shared, own, live, is_aside),
    }
}

/// Whether the fleet can afford that by its present members.
fn is_modest(shared: &Shared, own: &Seat, live: &[Seat], is_aside: bool) -> bool {
    let quorum = shared.network.quorum();
    MachineShare::with(own, live).is_modest(quorum, is_aside)
        || stands_without(own.machine(), live, &shared.network.seeds, quorum, is_aside)
}
