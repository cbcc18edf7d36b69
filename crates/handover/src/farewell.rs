//! Last reports: leaving one, and keeping those of others.
//!
//! A view that names a node which has exited could otherwise be one voice short for ever.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use thistle_crypto::{PublicKey, SecretKey, Signature};
use thistle_money::NetworkId;
use thistle_overlay::{Cell, Peer, Position, Prefix, Roster, Seat, Stage, View};
use thistle_protocol::Time;
use thistle_protocol::handover::{Farewell, Message};
use thistle_protocol::limits::MAX_CELLS;

use crate::closure::Debt;
use crate::scopes::narrowest;
use crate::territory::{Patch, Territory};
use crate::{Action, Context, Me};

/// How many farewells a node keeps. An old one is not missed: by then its views are excused.
const MAX_KEPT: usize = 64;
const RESEND: Duration = Duration::from_millis(500);
/// How long a leaver waits for the members of other cells than its own to keep its farewell.
const COURTESY: Duration = Duration::from_secs(120);
/// After this long it leaves a farewell for the other cells, in case it is stopped while it waits.
const FIRST_DRAFT: Duration = Duration::from_secs(10);

/// A leaver that has handed over all that it answered for.
struct Leaving {
    since: Time,
    resend_at: Time,
    farewell: Option<Farewell>,
    /// No fuller farewell will follow.
    is_last: bool,
    kept_by: BTreeSet<PublicKey>,
}

/// A farewell as a voice in one zone.
pub(crate) struct Departed {
    pub position: Position,
    pub stages: RangeInclusive<Stage>,
    pub debts: Vec<Debt>,
}

pub(crate) struct Farewells {
    version: u64,
    network: NetworkId,
    secret: SecretKey,
    /// Oldest first.
    kept: Vec<(Position, Farewell)>,
    is_unsaved: bool,
    leaving: Option<Leaving>,
    has_left: bool,
}

impl Farewells {
    pub fn new(network: NetworkId, secret: SecretKey, kept: Vec<(Position, Farewell)>) -> Self {
        Self {
            version: 0,
            network,
            secret,
            kept,
            is_unsaved: false,
            leaving: None,
            has_left: false,
        }
    }

    pub fn take_unsaved(&mut self) -> Option<&Vec<(Position, Farewell)>> {
        std::mem::take(&mut self.is_unsaved).then_some(&self.kept)
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.leaving.as_ref().map(|leaving| leaving.resend_at)
    }

    pub fn keep(
        &mut self,
        roster: &Roster,
        zones: &[Prefix],
        from: Peer,
        farewell: Farewell,
        actions: &mut VecDeque<Action>,
    ) {
        let Some(seat) = roster.get(&farewell.key) else { return };
        if seat.stage < farewell.left {
            return actions.extend(Action::reconcile_seat(roster, from, &farewell.key));
        }
        if extent(&farewell).1 > MAX_CELLS {
            return;
        }
        let is_followed =
            |cell: &Cell| zones.iter().any(|zone| zone.cell().intersection(*cell).is_some());
        let mut near = farewell.released.iter().filter(|(_, cells)| cells.iter().any(is_followed));
        if let Some((view, _)) = near.find(|(view, _)| !roster.includes(view)) {
            return actions.push_back(Action::Reconcile(from, view.scope()));
        }
        let is_sound = |(view, cells): &(View, Vec<Cell>)| {
            cells.iter().all(|cell| view.scope().cell().covers(*cell))
        };
        let is_new = self.kept.iter().all(|(position, kept)| {
            // Others may still pass an earlier draft around.
            *position != seat.position
                || *kept != farewell && (from.key == seat.key || extent(&farewell) > extent(kept))
        });
        if is_new {
            if !farewell.released.iter().all(is_sound)
                || !farewell.key.verify(&farewell.digest(self.network), &farewell.signature)
            {
                return;
            }
            self.kept.retain(|(position, _)| *position != seat.position);
            if self.kept.len() == MAX_KEPT {
                self.kept.remove(0);
            }
            self.kept.push((seat.position, farewell));
            self.is_unsaved = true;
            self.version += 1;
        }
        if from.key == seat.key {
            actions.push_back(Action::Send(from, Message::FarewellKept));
        }
    }

    pub fn forward(&self, to: Peer, missing: &[Position], actions: &mut VecDeque<Action>) {
        for (_, farewell) in self.kept.iter().filter(|(position, _)| missing.contains(position)) {
            actions.push_back(Action::Send(to, Message::Farewell(Box::new(farewell.clone()))));
        }
    }

    /// Whether the last incarnation of `seat` has left one.
    pub fn has_kept(&self, seat: &Seat) -> bool {
        self.kept.iter().any(|(_, kept)| (kept.key, kept.left) == (seat.key, seat.stage))
    }

    /// Grows with each farewell that is kept.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// What the departed say of `zone` in `view`: only of cells that they released in an earlier one.
    pub fn departed(&self, roster: &Roster, zone: Prefix, view: &View) -> Vec<Departed> {
        let departed = |(position, farewell): &(Position, Farewell)| {
            let mut debts = Vec::new();
            let scopes = || farewell.released.iter().map(|(view, _)| view.scope());
            for (last, cells) in &farewell.released {
                let mut cells =
                    cells.iter().filter_map(|cell| cell.intersection(zone.cell())).peekable();
                if cells.peek().is_some() && view != last && roster.includes(last) {
                    let owed = vec![Arc::new(last.clone())];
                    debts.extend(cells.map(|cell| Debt {
                        cell,
                        owed: owed.clone(),
                        has_base: true,
                        holds_mine: false,
                        is_binding: true,
                        deepest: narrowest(scopes(), cell).depth(),
                    }));
                }
            }
            let stages = farewell.since..=farewell.left;
            (!debts.is_empty()).then_some(Departed { position: *position, stages, debts })
        };
        self.kept.iter().filter_map(departed).collect()
    }

    pub fn kept_by(&mut self, key: PublicKey) {
        if let Some(leaving) = &mut self.leaving {
            leaving.kept_by.insert(key);
        }
    }

    /// Takes a retiring node from its release to its exit.
    pub fn advance(
        &mut self,
        context: Context,
        me: Me,
        territory: &Territory,
        actions: &mut VecDeque<Action>,
    ) {
        let now = context.now;
        let patches = territory.patches();
        let Some(left) = territory.left() else {
            // It may have come back, to fill a short group. That incarnation must leave afresh.
            (self.leaving, self.has_left) = (None, false);
            return;
        };
        let is_free = patches.iter().all(|patch| !patch.duty.is_custodian)
            && territory.at(me.position).is_some_and(Patch::has_parted);
        if self.leaving.is_none() && is_free {
            let kept_by = BTreeSet::new();
            self.leaving = Some(Leaving {
                since: now,
                resend_at: now,
                farewell: None,
                is_last: false,
                kept_by,
            });
        }
        let Some(leaving) = &mut self.leaving else { return };
        let is_due = leaving.resend_at <= now;
        if is_due {
            leaving.resend_at = now + RESEND;
        }
        let (has_parted, waited) = (patches.iter().all(Patch::has_parted), now - leaving.since);
        // A cell that does not release it is stalled, and a member that is away may owe a view with it there.
        let is_last = !leaving.is_last && has_parted;
        let is_new = is_last || leaving.farewell.is_none() && waited >= FIRST_DRAFT;
        if is_new {
            let since = me.since.unwrap_or(left);
            leaving.farewell = Some(sign(self.network, &self.secret, since..=left, territory));
            leaving.kept_by.clear();
        }
        if is_last {
            (leaving.is_last, leaving.since) = (true, now);
        }
        let Some(farewell) = &leaving.farewell else { return };

        let is_kept = |patch: &Patch| {
            patch.group.count(|key| leaving.kept_by.contains(key))
                >= context.roster.quorum().majority()
        };
        let is_patient = now - leaving.since < COURTESY;
        self.has_left |= leaving.is_last
            && patches
                .iter()
                .filter(|patch| is_patient || patch.cell.contains(me.position))
                .all(is_kept);
        if is_new || is_due {
            let members = patches.iter().flat_map(|patch| patch.group.members());
            let waiting = members.filter(|seat| !leaving.kept_by.contains(&seat.key));
            for peer in waiting.map(|seat| seat.peer()).collect::<BTreeSet<_>>() {
                actions
                    .push_back(Action::Send(peer, Message::Farewell(Box::new(farewell.clone()))));
            }
        }
    }
}

/// Its incarnation, and how many cells it covers. A view without cells counts as one.
fn extent(farewell: &Farewell) -> (Stage, usize) {
    (farewell.left, farewell.released.iter().map(|(_, cells)| cells.len().max(1)).sum())
}

fn sign(
    network: NetworkId,
    secret: &SecretKey,
    stages: RangeInclusive<Stage>,
    territory: &Territory,
) -> Farewell {
    let (since, left) = stages.into_inner();
    let mut released: Vec<(View, Vec<Cell>)> = Vec::new();
    let parted = territory.duties().into_iter().filter(|(_, duty)| duty.parted_as == Some(left));
    let mut room = MAX_CELLS;
    for (cell, duty) in parted {
        let Some(base) = duty.owed.first() else { continue };
        let scope = territory.scopes().narrowest(cell);
        let narrower = Some((View::new(scope, []), Vec::new()))
            .filter(|entry| scope.depth() > base.scope().depth() && !released.contains(entry));
        let Some(rest) = room.checked_sub(1 + usize::from(narrower.is_some())) else { break };
        room = rest;
        released.extend(narrower);
        match released.iter_mut().find(|(view, _)| *view == **base) {
            Some((_, cells)) => cells.push(cell),
            None => released.push((View::clone(base), vec![cell])),
        }
    }
    let mut farewell =
        Farewell { key: secret.public(), since, left, released, signature: Signature([0; 64]) };
    farewell.signature = secret.sign(&farewell.digest(network));
    farewell
}
