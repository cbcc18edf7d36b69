//! Keeps this node out of groups that have enough members on its machine already: `f`, or in a fleet of
//! many machines one. The same goes for its [provider](thistle_membership::Hosting).
//!
//! The roster says which seats have this node's IP address, but strangers can share an address. So a
//! seat counts only once it has shown that it knows the machine's secret. Only such a seat pushes this
//! node off its machine, and nobody else is asked to believe anything: the node leaves and returns like any other.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_membership::{FEWEST_MEMBERS, Room};
use thistle_overlay::{Cell, MachineShare, Peer, Seat, stands_without};
use thistle_protocol::{Message, Notice, Time};

use crate::queue::Queue;
use crate::shared::Shared;

/// A machine's nodes start together. For this part of the grace period, one that is outside stays
/// out on the roster's word, while the others have yet to answer.
const START_DIVISOR: u32 = 4;

/// A crowd that has not shrunk for this long is here to stay, and counts towards its machine's share.
const CROWD_SHRINKS_WITHIN: Duration = Duration::from_secs(300);

/// The size of the machine when this node was new, or gave way on it. Those that have come in since do not
/// count towards its share, or a rush of them would be its own excuse.
struct SpreadSize {
    members: usize,
    /// While that makes a difference: the fewest members that the machine has had, and since when.
    crowd: Option<(usize, Time)>,
}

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
    spread_size: Option<SpreadSize>,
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

    /// Decides whether the node stands aside. `is_live` is whether this life is a member.
    pub fn review(&mut self, shared: &mut Shared, is_live: bool) {
        if std::mem::replace(&mut self.is_current, true) {
            return;
        }
        let is_new = self.first_review.is_none() && !shared.has_run_before && !is_live;
        let since = *self.first_review.get_or_insert(shared.now);
        let is_starting = shared.now - since < shared.config.membership.grace / START_DIVISOR;
        let was_aside = !std::mem::take(&mut self.preferred).is_empty();
        let room_before = self.room.take();
        let (roster, quorum) = (shared.membership.roster(), shared.network.quorum());
        self.proven.retain(|key| roster.get_resident(key).is_some());
        // The seat of a lost disk is in its groups anyway, and must be taken up or given up first.
        let own = roster.get(&shared.key).filter(|own| own.stage.is_live() == is_live);
        let Some(own) = own.copied() else {
            self.queue = Queue::default();
            return;
        };
        if is_new {
            let share = MachineShare::with(&own, roster.live());
            let size = SpreadSize { members: share.here, crowd: None };
            self.spread_size = share.is_modest(quorum, false).then_some(size);
        }
        let groups = own.groups_around(roster.live(), quorum);
        // A restart forgets why the node was out.
        let was_for_provider = room_before.map_or(!is_live, |room| room == Room::GivesWay);
        let (room, mut preferred) =
            shared.membership.judge_provider(shared.now, (&own, was_for_provider), &groups);
        self.room = Some(room);
        let was_for_machine = std::mem::take(&mut self.is_aside_for_machine)
            || shared.has_run_before && room_before.is_none() && !is_live;
        let siblings =
            self.judge_machine(shared, (&own, was_for_machine), &groups, is_starting && !is_live);
        self.is_aside_for_machine = !siblings.is_empty();
        preferred.extend(siblings);
        self.preferred = BTreeSet::from_iter(preferred).iter().map(Seat::peer).collect();
        if !was_aside && !self.preferred.is_empty() {
            tracing::info!(to = ?self.preferred, "standing aside for nodes on the same machine or provider");
        }
        if is_live || !self.preferred.is_empty() {
            self.queue = Queue::default();
        } else {
            self.line_up(shared, &own, &groups);
        }
    }

    /// Finds its place among the outsiders of its machine and provider, if those are kept spread.
    fn line_up(&mut self, shared: &Shared, own: &Seat, groups: &[(Cell, Vec<Seat>)]) {
        let (live, quorum) = (shared.roster().live(), shared.network.quorum());
        let share = MachineShare::with(own, live);
        let by_machine = shared.config.machine_secret.is_some()
            && (self.spread_size.is_some() || is_modest(shared, own, share, false));
        let by_provider = live.len() >= FEWEST_MEMBERS / 2 && self.room != Some(Room::CannotSpread);
        let most = share.most_in_group(quorum, false);
        let on_machine = |seat: &Seat| by_machine && seat.machine() == own.machine();
        let at_provider = |seat: &Seat| by_provider && shared.membership.shares_provider(seat);
        let has_room = |seat: &Seat| {
            let groups = seat.groups_around(live, quorum);
            seat.crowds_with(&groups, most, on_machine).is_empty()
                && seat.crowds_with(&groups, quorum.faults(), at_provider).is_empty()
        };
        let may_displace = |seat: &Seat| {
            let groups = seat.groups_around(live, quorum);
            seat.gives_way_to(&groups, most, on_machine).is_empty()
                && seat.gives_way_to(&groups, quorum.faults(), at_provider).is_empty()
        };
        // Those that stay out take no place, or the rest would stand too close together in line.
        let crowds = !has_room(own);
        let goes_first = |it: &Seat| if crowds { may_displace(it) } else { has_room(it) };
        self.queue.line_up(shared, own, groups, |it| on_machine(it) || at_provider(it), goes_first);
    }

    /// Whether the machine's `share` is modest without the crowd that came after this node gave way.
    fn was_modest(&mut self, shared: &Shared, share: MachineShare, is_aside: bool) -> bool {
        let Some(size) = &mut self.spread_size else { return false };
        let before = MachineShare { here: share.here.min(size.members), ..share };
        let crowd = size.crowd.take().filter(|(members, _)| *members <= share.here);
        if !before.is_modest(shared.network.quorum(), is_aside) {
            return false;
        }
        let (_, since) = *size.crowd.insert(crowd.unwrap_or((share.here, shared.now)));
        self.spread_size.take_if(|_| shared.now - since >= CROWD_SHRINKS_WITHIN).is_none()
    }

    /// The members on its machine that `own` gives way to. With `trusts_roster` they need show no proof.
    fn judge_machine(
        &mut self,
        shared: &mut Shared,
        (own, was_aside): (&Seat, bool),
        groups: &[(Cell, Vec<Seat>)],
        trusts_roster: bool,
    ) -> Vec<Seat> {
        // Counting the machine's members takes a pass over the whole roster.
        self.is_crowding =
            shared.config.machine_secret.is_some() && !own.crowds(groups, 1).is_empty();
        if !self.is_crowding {
            return Vec::new();
        }
        let (share, quorum) =
            (MachineShare::with(own, shared.roster().live()), shared.network.quorum());
        let most = share.most_in_group(quorum, was_aside);
        let claimed = BTreeSet::from_iter(own.crowds(groups, most).concat());
        self.is_crowding = !claimed.is_empty();
        if claimed.is_empty() || !share.can_spare_one(quorum) {
            return Vec::new();
        }
        let do_members_go = is_modest(shared, own, share, false);
        if do_members_go || was_aside && is_modest(shared, own, share, true) {
            self.spread_size.iter_mut().for_each(|size| size.crowd = None);
        } else if !self.was_modest(shared, share, was_aside) {
            return Vec::new();
        }
        for seat in claimed.iter().filter(|seat| !self.proven.contains(&seat.key)) {
            show_proof(shared, seat.peer(), true);
        }
        let is_sibling = |seat: &Seat| {
            seat.machine() == own.machine() && (trusts_roster || self.proven.contains(&seat.key))
        };
        // It can displace only a member that will make way, and only once the last that was displaced has gone.
        let is_early = !own.stage.is_live()
            && !own.crowds_with(groups, quorum.faults() + 1, is_sibling).is_empty();
        let preferred = match do_members_go && !is_early {
            true => own.gives_way_to(groups, most, is_sibling),
            false => own.crowds_with(groups, most, is_sibling).concat(),
        };
        if !preferred.is_empty() {
            let members = share.here;
            let size = self.spread_size.get_or_insert(SpreadSize { members, crowd: None });
            size.members = size.members.min(members);
        }
        preferred
    }
}

/// Whether the machine of `own` is one that the fleet keeps spread.
fn is_modest(shared: &Shared, own: &Seat, share: MachineShare, is_aside: bool) -> bool {
    let (live, quorum) = (shared.roster().live(), shared.network.quorum());
    share.is_modest(quorum, is_aside)
        || stands_without(own.machine(), live, &shared.network.seeds, quorum, is_aside)
}
