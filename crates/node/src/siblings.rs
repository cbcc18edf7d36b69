//! Keeps this node out of groups that have enough members on its machine already: `f`, or in a fleet of
//! many machines one. The same goes for its [provider](thistle_membership::Hosting).
//!
//! The roster says which seats have this node's IP address, but strangers can share an address. So a
//! seat counts only once it has shown that it knows the machine's secret. Only such a seat pushes this
//! node off its machine, and nobody else is asked to believe anything: the node leaves and returns like any other.

use std::collections::BTreeSet;

use thistle_crypto::{Hash, PublicKey, hash};
use thistle_membership::Room;
use thistle_overlay::{Cell, MachineShare, Peer, Seat};
use thistle_protocol::{Message, Notice, Time};

use crate::shared::Shared;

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

    /// Whether [`Self::review`] has nothing to do.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Notes that the neighbourhood may have changed.
    pub fn outdate(&mut self) {
        self.is_current = false;
    }

    /// Notes a change anywhere in the roster, which may decide whether the fleet can do without it.
    pub fn follow_fleet(&mut self) {
        self.is_current &= !self.is_crowding;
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
        let since = *self.first_review.get_or_insert(shared.now);
        let is_starting = shared.now - since < shared.config.membership.grace / START_DIVISOR;
        let was_aside = !std::mem::take(&mut self.preferred).is_empty();
        let room_before = self.room.take();
        let (roster, quorum) = (shared.membership.roster(), shared.network.quorum());
        self.proven.retain(|key| roster.get_resident(key).is_some());
        // The seat of a lost disk is in its groups anyway, and must be taken up or given up first.
        let own = roster.get(&shared.key).filter(|own| own.stage.is_live() == is_live);
        let Some(own) = own.copied() else { return };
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
        if claimed.is_empty() || !share.can_be_spread(quorum, was_aside) {
            return Vec::new();
        }
        for seat in claimed.iter().filter(|seat| !self.proven.contains(&seat.key)) {
            show_proof(shared, seat.peer(), true);
        }
        own.gives_way_to(groups, most, |seat| {
            seat.machine() == own.machine() && (trusts_roster || self.proven.contains(&seat.key))
        })
    }
}
