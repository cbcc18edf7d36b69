//! The answerer's side of a hearing.
//!
//! It reports only in the asker's own view. Since it has that view durably before the report
//! leaves, it can never again help a majority that is none in that view.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Peer, Prefix, Quorum, Roster, Stage, View};
use thistle_protocol::Time;
use thistle_protocol::handover::{Ask, Claim, Message, Report};
use thistle_protocol::limits::{MAX_CELLS, MAX_REPORT_VIEWS};
use thistle_protocol::replication::Cursor;

use crate::asking::{Asking, LAST_RETRY};
use crate::territory::{Patch, Territory};
use crate::{Action, Context, Me};

/// How long an asker is told of changes. It asks again before this is over.
const SUBSCRIPTION: Duration = Duration::from_secs(3);
/// How long after its seal a member keeps its predecessors for its rulings. Liars can keep one open for good.
const RULING_PATIENCE: Duration = Duration::from_secs(15);
/// The most zones that one asker may have open here.
const MAX_ZONES_PER_ASKER: usize = 64;

const _: () = assert!(LAST_RETRY.as_millis() < SUBSCRIPTION.as_millis());

struct Asker {
    peer: Peer,
    ask: Ask,
    expires: Time,
    /// The territory's version and the drops when it was last considered, unless it has asked since.
    considered: Option<(u64, u64)>,
    /// The drops and claims last sent, unless it has asked since.
    told: Option<(u64, Vec<Claim>)>,
}

#[derive(Default)]
pub(crate) struct Answering {
    askers: BTreeMap<PublicKey, BTreeMap<Prefix, Asker>>,
    /// The territory's version, and where the log ended when it was first seen.
    changed_at: Option<(u64, Cursor)>,
}

/// Whether the roster has the left fact that a leaver's ask names.
fn holds_left(roster: &Roster, asker: &PublicKey, ask: &Ask) -> bool {
    ask.left.is_none_or(|left| roster.get(asker).is_some_and(|seat| seat.stage >= left))
}

impl Answering {
    /// The zones that someone has asked about lately.
    pub fn zones(&self) -> impl Iterator<Item = Prefix> {
        self.askers.values().flat_map(BTreeMap::keys).copied()
    }

    pub fn is_handing_over(&self, key: &PublicKey) -> bool {
        let mut asks = self.askers.get(key).into_iter().flat_map(BTreeMap::values);
        asks.any(|asker| asker.ask.handing_over.is_some())
    }

    pub fn take(&mut self, context: Context, from: Peer, ask: Ask, actions: &mut VecDeque<Action>) {
        let view = context.roster.view(ask.zone.first());
        if view.digest() != ask.view {
            let differs = Message::Differs { id: ask.id, scope: view.scope() };
            actions.push_back(Action::Send(from, differs));
        } else if ask.handing_over.is_some() {
            actions.push_back(Action::Copy(from.key, ask.handing_over));
        }
        if !holds_left(context.roster, &from.key, &ask) {
            actions.extend(Action::reconcile_seat(context.roster, from, &from.key));
        }
        let zones = self.askers.entry(from.key).or_default();
        let has_room = zones.len() < MAX_ZONES_PER_ASKER || zones.contains_key(&ask.zone);
        if has_room && ask.sealable.len() <= MAX_CELLS {
            let expires = context.now + SUBSCRIPTION;
            let (considered, told) = (None, None);
            zones.insert(ask.zone, Asker { peer: from, ask, expires, considered, told });
        }
    }

    /// Where each member of `patch` has said that it could seal in that view.
    fn promises<'a>(&'a self, patch: &'a Patch) -> impl Iterator<Item = &'a [Cell]> {
        let askers = patch.group.members().iter();
        let askers = askers.filter_map(|seat| self.askers.get(&seat.key)?.get(&patch.zone));
        askers.filter(|it| it.ask.view == patch.duty.view.digest()).map(|it| &it.ask.sealable[..])
    }

    /// Whether this node may come to owe its view of `patch`: a majority of the group is there to give
    /// that view a hearing later, and an honest member could seal in it. So a stalled cell owes no view
    /// but those that it owed when it stalled, whoever passes through its group.
    fn may_bind(&self, quorum: Quorum, asking: &Asking, patch: &Patch, now: Time) -> bool {
        let promisers = || self.promises(patch).filter(|cells| patch.touches(cells)).count();
        asking.members_present(patch, now) >= quorum.majority()
            && (patch.touches(asking.promising(patch)) || promisers() >= quorum.witnesses())
    }

    /// The cells at whose edges [`Self::may_bind`] can change its answer. Its own come first, and then the
    /// shortest lists, since there may not be room to cut along all.
    fn edges(&self, asking: &Asking, patch: &Patch) -> Vec<Cell> {
        let mut lists = Vec::from_iter(self.promises(patch));
        lists.sort_by_key(|cells| cells.len());
        lists.insert(0, asking.promising(patch));
        lists.concat()
    }

    /// Sends each asker in the same view its report, unless it already has it.
    pub fn advance(
        &mut self,
        context: Context,
        me: Me,
        territory: &mut Territory,
        asking: &Asking,
        sealed_at: Time,
        actions: &mut VecDeque<Action>,
    ) {
        self.askers.retain(|_, zones| {
            zones.retain(|_, asker| asker.expires > context.now);
            !zones.is_empty()
        });
        let Some(since) = me.since else { return };
        let quorum = context.roster.quorum();
        let is_due = |patch: &Patch| self.may_bind(quorum, asking, patch, context.now);
        let has_bound = territory.bind(quorum, is_due, |patch| self.edges(asking, patch));
        self.changed_at.take_if(|(version, _)| *version != territory.version());
        let (_, changed_at) =
            *self.changed_at.get_or_insert((territory.version(), context.copies.log_end()));
        for asker in self.askers.values_mut().flat_map(BTreeMap::values_mut) {
            let state = Some((territory.version(), context.copies.own_drops()));
            let depends_on_more = asker.ask.handing_over.is_some() || asker.ask.left.is_some();
            let is_current = std::mem::replace(&mut asker.considered, state) == state;
            if is_current && !depends_on_more && !has_bound {
                continue;
            }
            let Some(view) = territory.view_of(asker.ask.zone) else { continue };
            if view.digest() != asker.ask.view
                || !holds_left(context.roster, &asker.peer.key, &asker.ask)
            {
                continue;
            }
            let mut report = report(context, since, sealed_at, territory, asker);
            // Whatever the node has answered in this zone since then counts only with a majority of
            // the asker's view. The rest of its log may have missed the page that the asker has just read.
            if !territory.in_zone(asker.ask.zone).any(Patch::is_sealed) {
                report.cursor = changed_at;
            }
            let news = Some((report.drops, report.claims.clone()));
            if asker.told != news {
                asker.told = news;
                actions.push_back(Action::Send(asker.peer, Message::Report(Box::new(report))));
            }
        }
    }
}

fn report(
    context: Context,
    since: Stage,
    sealed_at: Time,
    territory: &Territory,
    Asker { peer, ask, .. }: &Asker,
) -> Report {
    let copies = context.copies;
    let is_needed = ask.handing_over.is_some()
        && (context.now < sealed_at + RULING_PATIENCE && copies.has_yet_to_rule()
            || copies.awaits_answer(&peer.key, context.now));
    let mut views: Vec<&Arc<View>> = Vec::new();
    let mut claims = Vec::new();
    // A released node's empty hands must not be combined with what its successors reported
    // before they had its records.
    let counted = territory.in_zone(ask.zone).filter(|patch| !patch.duty.is_released);
    for patch in counted.take(MAX_CELLS) {
        let new: Vec<_> = patch.duty.owed.iter().filter(|owed| !views.contains(owed)).collect();
        if views.len() + new.len() > MAX_REPORT_VIEWS {
            continue;
        }
        views.extend(new);
        let index = |owed| views.iter().position(|view| *view == owed).map(|index| index as u8);
        let holds_all = |cursor| {
            !is_needed
                && copies.has_copied(&peer.key, patch.cell, cursor)
                && !copies.doubts(&peer.key, patch.cell)
        };
        claims.push(Claim {
            cell: patch.cell,
            owed: patch.duty.owed.iter().filter_map(index).collect(),
            has_base: patch.duty.has_base,
            holds_askers: patch.is_sealed() && ask.handing_over.is_some_and(holds_all),
            is_binding: patch.is_binding(),
            deepest: patch.deepest,
        });
    }
    Report {
        id: ask.id,
        since,
        cursor: copies.log_end(),
        drops: copies.own_drops(),
        views: views.into_iter().map(|past| View::clone(past)).collect(),
        claims,
    }
}

const _: () = assert!(MAX_REPORT_VIEWS <= u8::MAX as usize);
