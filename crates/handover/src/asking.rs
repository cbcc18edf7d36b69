//! The asker's side of a hearing: one round for each zone that has cells to seal or release.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Peer, Position, Prefix, Quorum, Roster, Seat, Stage, View};
use thistle_protocol::handover::{Ask, Message, Report};
use thistle_protocol::limits::{MAX_CELLS, MAX_REPORT_VIEWS};
use thistle_protocol::replication::Cursor;
use thistle_protocol::{Level, Time};

use crate::closure::{Debt, Judge, Voice};
use crate::farewell::{Departed, Farewells};
use crate::presence::Presence;
use crate::territory::{Duty, Patch, Territory, reach};
use crate::witnesses::{Witnesses, past_views};
use crate::{Action, Context, Me, Need};

const FIRST_RETRY: Duration = Duration::from_millis(250);
pub(crate) const LAST_RETRY: Duration = Duration::from_secs(2);
/// A release voids this node's report. If liars made up the majority, an honest newcomer may still
/// be copying on the strength of it.
const RELEASE_PAUSE: Duration = Duration::from_millis(700);

/// Most of those who follow a zone only keep their lists short, and hold nobody up. In a large
/// fleet a lost machine changes many zones at once, so they ask at a random time within these bounds.
const BYSTANDER_WAIT: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(12);

/// Judging costs about the square of the views owed. When changes outrun seals, reports are left to
/// gather, or judging each one would slow the seals down further.
fn rest(views: usize) -> Duration {
    Duration::from_millis(2 * views.saturating_sub(8).min(100) as u64)
}

/// A report in the round's view.
struct Hearing {
    key: PublicKey,
    since: Stage,
    cursor: Cursor,
    drops: u64,
    debts: Vec<Debt>,
    presence: Presence,
}

impl Hearing {
    /// A disk that has since bound itself to the same view might as well have done so before this report.
    fn bind_as(&mut self, later: &Self) {
        if (self.since, self.cursor.log) != (later.since, later.cursor.log) {
            return;
        }
        for debt in self.debts.iter_mut().filter(|debt| !debt.is_binding) {
            debt.is_binding =
                later.debts.iter().any(|it| it.is_binding && it.cell.covers(debt.cell));
        }
    }
}

struct Round {
    id: u64,
    view: Arc<View>,
    /// As in [`Ask::left`].
    left: Option<Stage>,
    started: Time,
    /// The end of this node's log once it had stopped voting in earlier views.
    log_end: Cursor,
    hearings: BTreeMap<Position, Hearing>,
    /// The first report of each node that has since sent another. It counts until the later one
    /// does, or each neighbour that sealed would send this node back to copying.
    first_hearings: BTreeMap<Position, Hearing>,
    /// Those asked since the last retry.
    asked: BTreeMap<Position, Peer>,
    retry_at: Time,
    retry_after: Duration,
    /// Something has come in that may decide a cell, or name more nodes to ask.
    has_news: bool,
    /// News waits until then.
    rests_until: Time,
    witnesses: Witnesses,
    departed: Vec<Departed>,
    farewells_seen: Option<u64>,
    past: Option<Vec<Arc<View>>>,
    /// One copy of each view that was reported, so that equal views compare at once.
    reported: Vec<Arc<View>>,
    /// As in [`Ask::sealable`].
    sealable: Vec<Cell>,
}

pub(crate) struct Asking {
    rounds: BTreeMap<Prefix, Round>,
    /// The territory may have cells that need a round and have none.
    is_relaid: bool,
    /// When the rounds that a new fact has just ended began. Their successors go on counting.
    interrupted: Vec<(Prefix, Time)>,
    rng: ChaCha8Rng,
    pub level: Level,
}

impl Asking {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            rounds: BTreeMap::new(),
            is_relaid: true,
            interrupted: Vec::new(),
            rng,
            level: Level::FIRST,
        }
    }

    /// A new fact starts a round again.
    pub fn forget_outdated(&mut self, territory: &Territory) {
        self.is_relaid = true;
        let is_outdated = |zone: &Prefix, round: &mut Round| {
            territory.view_of(*zone) != Some(&round.view) || territory.left() != round.left
        };
        let ended = self.rounds.extract_if(.., is_outdated);
        self.interrupted.extend(ended.map(|(zone, round)| (zone, round.started)));
    }

    /// Says that there are more copies or farewells, which any round may have waited for.
    pub fn reconsider(&mut self) {
        self.rounds.values_mut().for_each(|round| round.has_news |= !round.hearings.is_empty());
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.rounds.values().map(Round::due).min()
    }

    /// Since when the zone of `patch` has been waiting, and who has been asked in its round and has
    /// not reported, or has with another disk than an owed view names.
    pub fn progress(&self, patch: &Patch) -> Option<(Time, Vec<Peer>)> {
        let round = self.rounds.get(&patch.zone)?;
        let is_unheard = |position: Position| {
            round.hearings.get(&position).is_none_or(|hearing| {
                let mut stages = round.owed_in(patch).map(|view| view.stage(position));
                stages.any(|stage| stage.is_live() && stage < hearing.since)
            })
        };
        let unheard = round.asked.iter().filter(|(position, _)| is_unheard(**position));
        Some((round.started, unheard.map(|(_, peer)| *peer).collect()))
    }

    /// Whether `seat` is a member in `patch`, or was in a view that someone is known to owe there.
    pub fn names(&self, quorum: Quorum, patch: &Patch, seat: Position) -> bool {
        let owed = self.rounds.get(&patch.zone).into_iter().flat_map(|round| round.owed_in(patch));
        members_in(quorum, patch.cell, owed.chain([&patch.duty.view])).contains(&seat)
    }

    /// How many members of `patch` have lately reported in its view with their disks, or are this node.
    pub fn members_present(&self, patch: &Patch, now: Time) -> usize {
        let round = self.rounds.get(&patch.zone);
        round.map_or(0, |round| round.members_heard(patch, |it| it.presence.is_recent(now)))
            + usize::from(patch.is_member)
    }

    /// Ends a bystander's wait, since a member may need it to bind itself.
    pub fn hurry(&mut self, zone: Prefix, now: Time) {
        if let Some(round) = self.rounds.get_mut(&zone).filter(|round| round.asked.is_empty()) {
            round.retry_at = now;
        }
    }

    /// The cells near `patch` that binding claims would let this node seal. A non-member seals none.
    pub fn promising(&self, patch: &Patch) -> &[Cell] {
        match self.rounds.get(&patch.zone) {
            Some(round) if patch.is_member => &round.sealable,
            _ => &[],
        }
    }

    pub fn differs(&self, from: Peer, id: u64, scope: Prefix, actions: &mut VecDeque<Action>) {
        if let Some(round) = self.rounds.values().find(|round| round.id == id) {
            let own = round.view.scope();
            actions.push_back(Action::Reconcile(
                from,
                own.widened(own.depth() - scope.depth().min(own.depth())),
            ));
        }
    }

    pub fn hear(
        &mut self,
        context: Context,
        from: &Seat,
        report: &Report,
        actions: &mut VecDeque<Action>,
    ) {
        let Some(round) = self.rounds.values_mut().find(|round| round.id == report.id) else {
            return;
        };
        if report.views.len() > MAX_REPORT_VIEWS || report.claims.len() > MAX_CELLS {
            return;
        }
        let views: Vec<_> = report.views.iter().map(|past| round.intern(past)).collect();
        // Nodes from so far away would not answer, and a liar could have them all asked.
        let widest = reach(context.roster, round.view.scope()).depth();
        // Nor can it invent members, or cells too fine to work through.
        let mut near = views.iter().filter(|view| view.scope().depth() >= widest);
        if let Some(unknown) = near.find(|view| !context.roster.knows_members(view)) {
            return actions.push_back(Action::Reconcile(from.peer(), unknown.scope()));
        }
        let Some(mut debts) = debts_in(report, &views) else { return };
        debts.retain(|debt| debt.owed.iter().all(|view| view.scope().depth() >= widest));
        let same_disk = round.hearings.get(&from.position).filter(|old| old.since == report.since);
        let before = same_disk.map(|old| old.presence);
        let all = round.hearings.values().map(|it| it.presence);
        round.has_news |= !before.is_some_and(|it| it.is_current(context.now, all));
        let presence = Presence::heard(before, context.now);
        // Keeping the older cursor of an unchanged report keeps a busy peer's log from outrunning us.
        let unchanged = round.hearings.get_mut(&from.position).filter(|old| {
            (old.since, old.drops, old.cursor.log)
                == (report.since, report.drops, report.cursor.log)
                && old.debts == debts
        });
        if let Some(old) = unchanged {
            old.presence = presence;
            return;
        }
        let Report { since, cursor, drops, .. } = *report;
        let hearing = Hearing { key: from.key, since, cursor, drops, debts, presence };
        if let Some(old) = round.hearings.insert(from.position, hearing) {
            let first = round.first_hearings.entry(from.position).or_insert(old);
            first.bind_as(&round.hearings[&from.position]);
        }
        round.has_news = true;
    }

    pub fn advance(
        &mut self,
        context: Context,
        me: Me,
        territory: &mut Territory,
        farewells: &Farewells,
        actions: &mut VecDeque<Action>,
    ) {
        let is_due = |round: &mut Round| {
            let is_due = round.due() <= context.now;
            round.has_news &= !is_due;
            is_due
        };
        let due = self.rounds.iter_mut().filter_map(|(zone, round)| is_due(round).then_some(*zone));
        let mut zones: Vec<Prefix> = due.collect();
        if std::mem::take(&mut self.is_relaid) {
            zones = territory.zones();
        }
        let interrupted = std::mem::take(&mut self.interrupted);
        for zone in zones {
            let waiting = |territory: &Territory| -> Vec<Patch> {
                territory.in_zone(zone).filter(|patch| patch.needs_hearing()).cloned().collect()
            };
            let mut patches = waiting(territory);
            if let Some(round) = self.rounds.get_mut(&zone) {
                round.survey(context.roster, &patches, farewells);
                let mut has_changed = false;
                for patch in &patches {
                    has_changed |= round.decide(context, me, patch, territory, actions);
                }
                if has_changed {
                    territory.coalesce();
                    patches = waiting(territory);
                }
                if round.retry_at <= context.now {
                    round.sealable.clear();
                }
                patches.iter().for_each(|patch| round.foresee(context, me, patch));
            }
            let Some(first) = patches.first() else {
                self.rounds.remove(&zone);
                continue;
            };
            let earlier = interrupted
                .iter()
                .filter(|(other, _)| other.cell().intersection(zone.cell()).is_some());
            let may_wait = context.roster.live().len() > context.small_fleet
                && me.since.is_some()
                && patches.iter().all(Patch::is_bystander);
            let round = self.rounds.entry(zone).or_insert_with(|| Round {
                id: self.rng.random(),
                view: first.duty.view.clone(),
                left: first.left,
                started: earlier.map(|(_, started)| *started).min().unwrap_or(context.now),
                log_end: context.copies.log_end(),
                hearings: BTreeMap::new(),
                first_hearings: BTreeMap::new(),
                asked: BTreeMap::new(),
                retry_at: context.now
                    + if may_wait { self.rng.random_range(BYSTANDER_WAIT) } else { FIRST_RETRY },
                retry_after: FIRST_RETRY,
                has_news: false,
                rests_until: context.now,
                witnesses: Witnesses::default(),
                departed: Vec::new(),
                farewells_seen: None,
                past: None,
                reported: Vec::new(),
                sealable: Vec::new(),
            });
            round.survey(context.roster, &patches, farewells);
            if !may_wait {
                round.retry_at = round.retry_at.min(context.now + round.retry_after);
            }
            if !may_wait || round.retry_at <= context.now {
                round.ask(context, me, self.level, &patches, actions);
            }
            round.rests_until = context.now + rest(round.witnesses.view_count());
        }
    }
}

/// All that are members somewhere in `cell`, in any of `views`.
fn members_in<'a>(
    quorum: Quorum,
    cell: Cell,
    views: impl Iterator<Item = &'a Arc<View>>,
) -> BTreeSet<Position> {
    let (mut seen, mut members) = (Vec::new(), BTreeSet::new());
    for view in views {
        if !seen.contains(&view)
            && let Some(part) = cell.intersection(view.scope().cell())
        {
            members.extend(view.cells(quorum, part).into_iter().flat_map(|(_, group)| group));
            seen.push(view);
        }
    }
    members
}

fn debts_in(report: &Report, views: &[Arc<View>]) -> Option<Vec<Debt>> {
    let debts = report.claims.iter().map(|claim| {
        let owed = claim.owed.iter().map(|index| {
            let view = views.get(usize::from(*index))?;
            view.scope().cell().covers(claim.cell).then(|| view.clone())
        });
        (claim.owed.len() <= views.len()).then_some(Debt {
            cell: claim.cell,
            owed: owed.collect::<Option<_>>()?,
            has_base: claim.has_base,
            holds_mine: claim.holds_askers,
            is_binding: claim.is_binding,
            deepest: claim.deepest,
        })
    });
    debts.collect()
}

impl Round {
    fn due(&self) -> Time {
        if self.has_news { self.retry_at.min(self.rests_until) } else { self.retry_at }
    }

    /// The views that this node or a reporter owes somewhere in `patch`, with repeats.
    fn owed_in<'a>(&'a self, patch: &'a Patch) -> impl Iterator<Item = &'a Arc<View>> {
        let debts = self.hearings.values().flat_map(|hearing| &hearing.debts);
        let debts = debts.filter(|debt| debt.cell.intersection(patch.cell).is_some());
        patch.duty.owed.iter().chain(debts.flat_map(|debt| &debt.owed))
    }

    fn intern(&mut self, view: &View) -> Arc<View> {
        let known = self.reported.iter().find(|known| ***known == *view).cloned();
        known.unwrap_or_else(|| {
            let view = Arc::new(view.clone());
            if self.reported.len() < MAX_REPORT_VIEWS {
                self.reported.push(view.clone());
            }
            view
        })
    }

    /// Seals or releases what it can of `patch`, and returns whether that was anything.
    fn decide(
        &self,
        context: Context,
        me: Me,
        patch: &Patch,
        territory: &mut Territory,
        actions: &mut VecDeque<Action>,
    ) -> bool {
        let (quorum, Duty { view, owed, .. }) = (context.roster.quorum(), &patch.duty);
        let fewest = if patch.is_member { 1 } else { quorum.majority() };
        // A short group would be owed a hearing that it is too small to be sure of giving.
        if self.hearings.len() < fewest || patch.group.members().len() < quorum.size() {
            return false;
        }
        if !patch.is_member {
            let was_custodian = patch.duty.is_custodian;
            if was_custodian && context.now < self.started + RELEASE_PAUSE {
                return false;
            }
            let judge = Judge { quorum, view, owed, past: &[] };
            let parts = judge.releasable(patch.cell, self.reporters(|_| true), was_custodian);
            for part in &parts {
                territory.update(*part, |duty| duty.release(self.left));
                actions.push_back(Action::Released { was_custodian });
            }
            return !parts.is_empty();
        }

        let (parts, need) = self.sealable(context, me, patch);
        actions.extend(need.map(Action::CopyLone));
        for part in &parts {
            territory.update(*part, Duty::seal);
            actions.push_back(Action::Sealed);
        }
        !parts.is_empty()
    }

    /// The parts of a member's `patch` that can be sealed, and what the rest needs of any lone items.
    fn sealable(&self, context: Context, me: Me, patch: &Patch) -> (Vec<Cell>, Option<Need>) {
        let (quorum, copies, cell) = (context.roster.quorum(), context.copies, patch.cell);
        let sealable = |counts: &dyn Fn(&Hearing) -> bool| {
            self.judge(quorum, me, patch, counts, Judge::sealable)
        };
        // A report and its records count only together.
        let is_copied = |one: &Hearing| {
            copies.has_copied(&one.key, cell, one.cursor) && copies.drops_of(&one.key) <= one.drops
        };
        let (closed, lone) = (sealable(&is_copied), copies.lone_listers(cell));
        let crowded = self.hearings.values().filter(|it| copies.is_crowded(&it.key));
        let mut crowded = Vec::from_iter(crowded.filter(|it| !is_copied(it)).map(|it| it.key));
        if lone.is_empty() && crowded.is_empty() {
            return (closed, None);
        }
        // Any closed set has an honest holder of all that was saved. So an item can be left out if
        // there is one without its listers.
        let (mut parts, mut listers) = (closed.clone(), Vec::new());
        for set in lone.into_iter().filter(|_| !closed.is_empty()) {
            let rest = sealable(&|one| is_copied(one) && !set.contains(&one.key));
            if closed.iter().any(|part| !part.without(rest.iter().copied()).is_empty()) {
                let shared = |part: Cell| rest.iter().filter_map(move |it| it.intersection(part));
                parts = parts.into_iter().flat_map(shared).collect();
                listers.push(set);
            }
        }
        if sealable(&|one| is_copied(one) || crowded.contains(&one.key)).is_empty() {
            crowded.clear();
        }
        (parts, Some(Need { cell, listers, crowded }))
    }

    /// How many members of `patch` have a report that `counts`, from the disk that the view names.
    fn members_heard(&self, patch: &Patch, counts: impl Fn(&Hearing) -> bool) -> usize {
        let is_heard = |seat: &&Seat| {
            self.hearings.get(&seat.position).is_some_and(|it| it.since <= seat.stage && counts(it))
        };
        patch.group.members().iter().filter(is_heard).count()
    }

    /// Notes where binding claims would let it seal, if their disks and a majority of the group have run at
    /// one moment. The other members find that out as it does, so only former ones are told before the next retry.
    fn foresee(&mut self, context: Context, me: Me, patch: &Patch) {
        let quorum = context.roster.quorum();
        let is_noted = |sealable: &[Cell], part| sealable.iter().any(|it| it.covers(part));
        if !patch.is_member
            || patch.group.members().len() < quorum.size()
            || is_noted(&self.sealable, patch.cell)
        {
            return;
        }
        let recent = self.hearings.values().map(|it| it.presence);
        let recent = Vec::from_iter(recent.filter(|it| it.is_recent(context.now)));
        let mut parts = Vec::new();
        for moment in Presence::moments(&recent) {
            let ran =
                |it: &Hearing| it.presence.is_recent(context.now) && it.presence.includes(moment);
            if self.members_heard(patch, ran) + 1 >= quorum.majority() {
                parts.extend(self.judge(quorum, me, patch, ran, Judge::promising));
            }
        }
        for part in parts {
            if self.sealable.len() < MAX_CELLS && !is_noted(&self.sealable, part) {
                self.sealable.push(part);
                let mut former = members_in(quorum, part, self.owed_in(patch));
                former.retain(|it| patch.group.members().iter().all(|seat| seat.position != *it));
                self.asked.retain(|position, _| !former.contains(position));
            }
        }
    }

    /// Each reporter's newest report that `counts`.
    fn reporters(&self, counts: impl Fn(&Hearing) -> bool) -> Vec<Voice<'_>> {
        let newest = self.hearings.iter().filter_map(|(position, latest)| {
            let mut both = [latest].into_iter().chain(self.first_hearings.get(position));
            both.find(|one| counts(one)).map(|one| voice(*position, one.since, &one.debts))
        });
        newest.collect()
    }

    /// The parts of a member's `patch` that pass `test`, on the word of the reporters, the departed and itself.
    fn judge<'a>(
        &'a self,
        quorum: Quorum,
        me: Me,
        patch: &'a Patch,
        counts: impl Fn(&Hearing) -> bool,
        test: impl FnOnce(&Judge<'a>, Cell, Vec<Voice>) -> Vec<Cell>,
    ) -> Vec<Cell> {
        let (cell, &Duty { ref view, ref owed, has_base, .. }) = (patch.cell, &patch.duty);
        let own = [Debt {
            cell,
            owed: owed.clone(),
            has_base,
            holds_mine: true,
            is_binding: true,
            deepest: patch.deepest,
        }];
        let mut voices = self.reporters(counts);
        voices.extend(me.since.map(|since| voice(me.position, since, &own)));
        let departed =
            self.departed.iter().filter(|one| self.witnesses.members().contains(&one.position));
        voices.extend(departed.map(|one| Voice {
            position: one.position,
            stages: one.stages.clone(),
            debts: &one.debts,
        }));
        if voices.len() < quorum.witnesses() {
            return Vec::new();
        }
        let past = self.past.as_deref().filter(|_| !has_base).unwrap_or_default();
        test(&Judge { quorum, view, owed, past }, cell, voices)
    }

    /// Asks those not asked yet, or everyone again if it is time.
    fn ask(
        &mut self,
        context: Context,
        me: Me,
        level: Level,
        patches: &[Patch],
        actions: &mut VecDeque<Action>,
    ) {
        if self.retry_at <= context.now {
            self.asked.clear();
            self.retry_after = LAST_RETRY.min(self.retry_after * 2);
            self.retry_at = context.now + self.retry_after;
        }
        let to_copy = self.witnesses.members();
        let members = patches.iter().flat_map(|patch| patch.group.members());
        let mut to_ask: BTreeSet<Position> = members.map(|seat| seat.position).collect();
        to_ask.extend(to_copy);
        to_ask.remove(&me.position);
        let seats: Vec<&Seat> =
            to_ask.iter().filter_map(|position| context.roster.at(*position)).collect();
        let has_gone =
            |seat: &&&Seat| !seat.stage.is_live() && !self.hearings.contains_key(&seat.position);
        let is_handing_over = patches.iter().any(|one| one.duty.is_custodian && !one.is_member);
        let ask = Ask {
            id: self.id,
            zone: patches[0].zone,
            view: self.view.digest(),
            handing_over: is_handing_over.then_some(self.log_end),
            missing: seats.iter().filter(has_gone).map(|seat| seat.position).collect(),
            left: self.left,
            sealable: self.sealable.clone(),
            level,
        };
        for seat in seats {
            let is_new = self.asked.insert(seat.position, seat.peer()).is_none();
            if is_new {
                actions.push_back(Action::Send(seat.peer(), Message::Ask(ask.clone())));
            }
            // Asking for the log right behind the ask saves a round trip when the views agree.
            let cursor = self.hearings.get(&seat.position).map(|hearing| hearing.cursor);
            if to_copy.contains(&seat.position) && (is_new || cursor.is_some()) {
                actions.push_back(Action::Copy(seat.key, cursor));
            }
        }
    }

    /// Brings the witnesses up to date. A farewell counts only if some owed view names its leaver.
    fn survey(&mut self, roster: &Roster, patches: &[Patch], farewells: &Farewells) {
        let own = || patches.iter().filter(|patch| patch.is_member);
        self.witnesses.aim(own().map(|patch| patch.cell).collect());
        let Some(first) = own().next() else { return };
        if self.farewells_seen.replace(farewells.version()) != Some(farewells.version()) {
            self.departed = farewells.departed(roster, first.zone, &self.view);
        }
        if self.past.is_none() && own().any(|patch| !patch.duty.has_base) {
            self.past = Some(past_views(roster, &self.view));
        }
        for patch in own() {
            self.witnesses.add(roster, patch.cell, std::slice::from_ref(&self.view));
            self.witnesses.add(roster, patch.cell, &patch.duty.owed);
        }
        let debts = self.hearings.values().flat_map(|hearing| &hearing.debts);
        debts.for_each(|debt| self.witnesses.add(roster, debt.cell, &debt.owed));
        let mut unused: Vec<_> = self.departed.iter().collect();
        while let Some(index) =
            unused.iter().position(|one| self.witnesses.members().contains(&one.position))
        {
            let debts = &unused.swap_remove(index).debts;
            debts.iter().for_each(|debt| self.witnesses.add(roster, debt.cell, &debt.owed));
        }
    }
}

fn voice(position: Position, since: Stage, debts: &[Debt]) -> Voice<'_> {
    Voice { position, stages: since..=Stage(u64::MAX), debts }
}
