//! The node's list of the cells, anywhere in the network, that have been stalled for long.
//!
//! A cell is listed when `f+1` of its own members say so when asked, or stay silent. It is then kept,
//! also on disk, until `2f+1` say that they work there. A rumour only says whom to ask, so
//! no chain of liars can list a cell or take one off. While nothing is stalled, nothing is sent.

mod briefing;
mod hints;
mod inquiry;
mod leads;
mod own;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Peer, Position, Prefix, Seat};
use thistle_protocol::stalls::{Message, Stalls};
use thistle_protocol::{Message as Envelope, Time};
use thistle_store::{Store, StoreExt};

use self::briefing::{Briefing, SEALS_WITHIN};
use self::hints::Hints;
use self::inquiry::{Inquiry, ask};
use self::leads::Leads;
use self::own::{LISTED_AFTER, Own};
use crate::pacer::Pacer;
use crate::records::META;
use crate::shared::Shared;
use crate::status::former_cells;
use crate::{Phase, Result, Status};

const KEY: &[u8] = b"stalled cells";
/// How often the node looks at its own cells: while all is calm, and while it is not or is being asked.
const CALM_LOOK: Duration = Duration::from_secs(15);
const WARY_LOOK: Duration = Duration::from_secs(1);
/// Every node asks the same few members, so in a large fleet a step grows with the fleet.
const SHORTEST_STEP: Duration = Duration::from_millis(250);
const STEP_PER_NODE: Duration = Duration::from_micros(100);
/// A list that is not empty is told to one node, and one of its cells is checked, after so many steps.
const STEPS_PER_TELLING: u32 = 16;
const STEPS_PER_RECHECK: u32 = 80;
/// A changed list is told to this many random nodes at once. That leaves out 1 in 400, and more if many
/// are dead, so it also goes to the next few in the roster.
const FANOUT: usize = 6;
const SUCCESSORS: usize = 3;
/// Full links make cells look stalled everywhere, so what is sent about stalls must not fill them, however
/// many are listed. Each question draws one answer. A rumour counts once for each datagram's worth of cells.
const QUESTIONS_PER_S: u32 = 10;
const RUMOURS_PER_S: u32 = 2;
const CELLS_PER_DATAGRAM: usize = 64;
/// What was left unused for this long may be sent at once, so that news of a real loss does not wait.
const SAVED_UP: Duration = Duration::from_secs(20);
/// Bounds the work of one step, since a cell whose members have just been asked costs no question.
const MAX_CELLS_PER_STEP: usize = 256;
/// A cell that has been listed for this long may be shut for good, and the fleet goes on without it.
const AWAITED_FOR: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct StallList {
    own: Own,
    briefing: Briefing,
    /// Those that wait for this node's report.
    askers: BTreeMap<PublicKey, Peer>,
    /// A node that is asked pings the members of its cells, but not more often than it looks when calm.
    was_asked: bool,
    probed_at: Option<Time>,
    inquiry: Inquiry,
    leads: Leads,
    questions: Pacer,
    rumours: Pacer,
    known: Stalls,
    /// Since when each of its cells has been listed in this run.
    listed_since: Vec<(Cell, Time)>,
    /// It has changed since it was last told.
    is_untold: bool,
    /// What clients are told, and its digest.
    listed: Stalls,
    digest: u32,
    hints: Hints,
    looked_at: Time,
    look_at: Time,
    step_at: Option<Time>,
    tell_at: Time,
    recheck_at: Time,
}

impl StallList {
    /// Gives a store that has never run an empty list. This precedes its first run.
    pub fn prepare(store: &mut dyn Store) -> Result {
        if !thistle_membership::has_run(store)? {
            store.save(META, KEY, &Stalls::default());
        }
        Ok(())
    }

    /// Starts with the list of the last run.
    pub fn open(shared: &Shared) -> Result<Self> {
        let stored: Option<Stalls> = shared.records.store().load(META, KEY)?;
        let mut list = Self {
            own: Own::default(),
            briefing: if stored.is_some() { Briefing::Over } else { Briefing::Due },
            askers: BTreeMap::new(),
            was_asked: false,
            probed_at: None,
            inquiry: Inquiry::default(),
            leads: Leads::default(),
            questions: Pacer::saving(QUESTIONS_PER_S, SAVED_UP),
            rumours: Pacer::saving(RUMOURS_PER_S, SAVED_UP),
            known: Stalls::default(),
            listed_since: Vec::new(),
            is_untold: false,
            listed: Stalls::default(),
            digest: 0,
            hints: Hints::new(),
            looked_at: Time(0),
            look_at: Time(0),
            step_at: None,
            tell_at: shared.now,
            recheck_at: shared.now,
        };
        list.believe(shared.now, stored.unwrap_or_default());
        Ok(list)
    }

    fn believe(&mut self, now: Time, known: Stalls) {
        let since = |cell: Cell| {
            let earlier = self.listed_since.iter().filter(|it| it.0.intersection(cell).is_some());
            let is_covered = cell.without(earlier.clone().map(|it| it.0)).is_empty();
            earlier.map(|it| it.1).max().filter(|_| is_covered).unwrap_or(now)
        };
        self.listed_since = known.cells().iter().map(|cell| (*cell, since(*cell))).collect();
        // When everything is stalled there is nowhere to steer. That is an outage, to be waited out.
        let share: f64 = known.cells().iter().map(|cell| cell.share()).sum();
        self.listed = if share >= 1.0 { Stalls::default() } else { known.clone() };
        (self.digest, self.known) = (self.listed.digest(), known);
    }

    pub fn listed(&self) -> &Stalls {
        &self.listed
    }

    /// The same, but also when it holds the whole space.
    pub fn known(&self) -> &Stalls {
        &self.known
    }

    /// Whether a listed cell may yet reopen.
    pub fn awaits_any(&self, now: Time) -> bool {
        self.listed_since.iter().any(|(_, since)| now < *since + AWAITED_FOR)
    }

    /// Whether the list is fit to be shown. Until then the node must serve no client.
    pub fn is_ready(&self) -> bool {
        self.briefing == Briefing::Over
    }

    /// Sends the list to a client whose request `id` showed the digest of another.
    pub fn correct(&mut self, shared: &mut Shared, client: Peer, id: u64, digest: u32) {
        if digest != self.digest && self.hints.admit(shared, &self.listed, digest) {
            // One copy goes with an answer that leaves at once, and one with an answer that waits for the disk.
            let hint = Message::Hint { id, stalls: self.listed.clone() };
            send(shared, client, hint.clone());
            shared.outbox.send(client, Envelope::Stalls(hint));
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, message: Message) {
        // Anyone may ask: a node that has long been no member keeps a list too, and its seat may be forgotten.
        if !matches!(message, Message::Ask) && !shared.is_node(&from) {
            return;
        }
        match message {
            Message::Ask => {
                self.askers.insert(from.key, from);
                self.was_asked = true;
                self.look_at = self.look_at.min(self.looked_at + WARY_LOOK);
            }
            Message::Own(report) => {
                let stalled = report.stalled.clone();
                if let Some(mut news) = self.inquiry.hear(shared.now, from.key, report) {
                    news.retain(|cell| stalled.lists(cell) != self.known.lists(cell));
                    self.follow_up(shared, from.key, news, None);
                    self.step_soon(shared);
                }
            }
            Message::Rumour(stalls) => {
                let cells = disagreements(&self.known, &stalls).collect();
                self.follow_up(shared, from.key, cells, Some(stalls));
            }
            Message::Hint { .. } => {}
        }
    }

    /// Notes any authenticated message. It is cheap.
    pub fn heard_from(&mut self, now: Time, key: &PublicKey) {
        self.own.heard_from(now, key);
    }

    pub fn wants_a_look(&self, shared: &Shared) -> bool {
        let misses_any = || shared.membership.misses_any(shared.now);
        self.look_at <= shared.now || self.looked_at + WARY_LOOK <= shared.now && misses_any()
    }

    /// Looks at the node's own cells and neighbours, and follows up what the list does not show.
    pub fn look(&mut self, shared: &mut Shared, status: &Status) {
        if self.briefing == Briefing::Due && status.phase != Phase::Starting {
            self.briefing = Briefing::begin(shared.now, step(shared));
            self.set_pace();
            self.own.doubt_all(shared.now + SEALS_WITHIN);
            self.step_soon(shared);
        }
        let before = self.own.report.stalled.clone();
        if self.own.look(shared, status) && self.questions.is_free(shared.now) {
            // A member watches only some of the others, and would notice their loss much later.
            let cells = self.own.deserted(shared, Duration::ZERO);
            let groups =
                Vec::from_iter(cells.iter().map(|cell| shared.roster().group(cell.first())));
            let members = groups.iter().flat_map(|group| group.members());
            let members = BTreeMap::from_iter(members.map(|seat| (seat.key, seat.peer())));
            members.into_values().for_each(|member| ask(shared, member, &mut self.questions));
        }
        // A member that has said that it is starting counts as missing until it answers a ping.
        let is_rested = self.probed_at.is_none_or(|at| shared.now - at >= CALM_LOOK);
        if self.was_asked && (is_rested || self.briefing.is_under_way() && self.own.is_ailing()) {
            (self.probed_at, self.was_asked) = (Some(shared.now), false);
            let members = status.cells.iter().flat_map(|cell| &cell.members);
            for key in BTreeSet::from_iter(members.map(|peer| peer.key)) {
                shared.membership.probe(shared.now, &key);
            }
        }
        let (report, known) = (&self.own.report, &self.known);
        let mut leads = Vec::from_iter(report.stalled.difference(&before));
        leads.extend(known.cells().iter().filter(|cell| report.working.touches(**cell)));
        // A node that has given up its seat is told no rumours.
        let held_up = former_cells(&status.cells)
            .filter(|(_, it)| Duration::from_millis(it.waiting_ms) >= CALM_LOOK);
        leads.extend(held_up.map(|(cell, _)| cell).filter(|cell| !known.touches(*cell)));
        if self.is_in_touch() {
            leads.extend(
                self.own.deserted(shared, LISTED_AFTER).into_iter().filter(|it| !known.lists(it)),
            );
        }
        let is_probing = shared.membership.is_probing(shared.now);
        let is_calm =
            !(self.own.is_ailing() || self.own.misses_any() || is_probing) && known.is_empty();
        self.looked_at = shared.now;
        self.look_at = shared.now + if is_calm && self.is_ready() { CALM_LOOK } else { WARY_LOOK };
        self.follow_up(shared, shared.key, leads, None);
    }

    /// To a node that is cut off, every cell looks deserted.
    fn is_in_touch(&self) -> bool {
        !self.own.report.working.is_empty()
    }

    #[inline(never)]
    pub fn advance(&mut self, shared: &mut Shared) {
        for asker in std::mem::take(&mut self.askers).into_values() {
            send(shared, asker, Message::Own(self.own.report.clone()));
        }
        if self.next_step().is_none_or(|due| due > shared.now) {
            return;
        }
        let (now, step) = (shared.now, step(shared));
        self.step_at = None;
        self.inquiry.step(shared, step, &mut self.questions);
        let known = self.inquiry.judge(shared, &self.known, self.is_in_touch());
        let (is_news, is_briefed) =
            (known != self.known, matches!(self.briefing, Briefing::Until(end) if end <= now));
        if is_briefed {
            self.briefing = Briefing::Over;
            self.set_pace();
        }
        if (is_news || is_briefed) && self.is_ready() {
            shared.records.store_mut().save(META, KEY, &known);
        }
        if is_news {
            self.is_untold |= disagreements(&self.known, &known).next().is_some();
            self.believe(now, known);
        }
        self.tell(shared);
        self.leads.weigh(&self.known, |cell| self.inquiry.awaits_word_of(shared, cell));
        if self.briefing.is_under_way() {
            let cell = Prefix::of(Position(shared.rng.random()), 64).cell();
            self.inquiry.ask_about(shared, (cell, now), &mut self.questions);
        }
        // What was only slow to start must be off the list again when a briefing ends.
        let doubts_all =
            self.leads.has_sample_reopened(&self.known) || self.briefing.is_under_way();
        if self.recheck_at <= now || doubts_all {
            self.recheck_at = now + step * STEPS_PER_RECHECK;
            let listed = match doubts_all {
                true => self.known.cells().to_vec(),
                false => Vec::from_iter(self.leads.draw_sample(&mut shared.rng, &self.known)),
            };
            let cells = listed.iter().chain(self.own.report.stalled.cells());
            self.leads.recheck(cells.map(|cell| (*cell, now)));
        }
        for _ in 0..MAX_CELLS_PER_STEP {
            let lead = self.questions.is_free(now).then(|| self.leads.pop(&mut shared.rng));
            let Some(lead) = lead.flatten() else { break };
            self.inquiry.ask_about(shared, lead, &mut self.questions);
        }
        let is_waiting = self.is_untold || !self.leads.is_empty() || self.inquiry.is_waiting();
        if is_waiting || self.briefing.is_under_way() {
            self.step_soon(shared);
        }
    }

    /// Sets what may be sent. A briefing is short, happens once, and must end with the whole list.
    fn set_pace(&mut self) {
        let [questions, rumours] = match self.briefing.is_under_way() {
            true => [u32::MAX; 2],
            false => [QUESTIONS_PER_S, RUMOURS_PER_S],
        };
        self.questions = Pacer::saving(questions, SAVED_UP);
        self.rumours = Pacer::saving(rumours, SAVED_UP);
    }

    /// A calm look waits for the node's next turn, so that an idle node wakes no more often.
    pub fn next_deadline(&self) -> Option<Time> {
        let answer_at = (!self.askers.is_empty()).then_some(Time(0));
        let look_at = (self.own.is_ailing() || !self.is_ready()).then_some(self.look_at);
        [self.next_step(), answer_at, look_at].into_iter().flatten().min()
    }

    fn next_step(&self) -> Option<Time> {
        let is_calm = self.known.is_empty() && self.own.report.stalled.is_empty();
        self.step_at
            .into_iter()
            .chain((!is_calm).then_some(self.tell_at.min(self.recheck_at)))
            .min()
    }

    fn step_soon(&mut self, shared: &Shared) {
        self.step_at.get_or_insert(shared.now + step(shared));
    }

    fn follow_up(
        &mut self,
        shared: &mut Shared,
        teller: PublicKey,
        cells: Vec<Cell>,
        rumour: Option<Stalls>,
    ) {
        if !cells.is_empty() {
            // An answer that comes within a step may be older than the teller's news.
            let since = shared.now + step(shared);
            let leads = cells.into_iter().map(|cell| (cell, since)).collect();
            self.leads.note(&mut shared.rng, teller, leads, rumour);
            self.step_soon(shared);
        }
    }

    /// Tells a changed list to many nodes, and any other to one from time to time.
    fn tell(&mut self, shared: &mut Shared) {
        let is_due = self.tell_at <= shared.now;
        if is_due {
            self.tell_at = shared.now + step(shared) * STEPS_PER_TELLING;
        }
        if !self.rumours.is_free(shared.now) {
            return;
        }
        let (mut hearers, strangers) = match std::mem::take(&mut self.is_untold) {
            true => (successors(shared), FANOUT),
            false => (Vec::new(), usize::from(is_due && !self.known.is_empty())),
        };
        let fleet = shared.roster().live().len();
        for _ in 0..strangers.min(fleet) {
            let index = shared.rng.random_range(..fleet);
            hearers.push(shared.roster().live()[index].peer());
        }
        let datagrams = 1 + self.known.cells().len() / CELLS_PER_DATAGRAM;
        self.rumours.charge(shared.now, hearers.len() * datagrams);
        for hearer in hearers {
            send(shared, hearer, Message::Rumour(self.known.clone()));
        }
    }
}

/// The cells that `other` adds to `known`, and a part of each that it takes off or narrows. Each change of a group cuts the
/// same addresses in another way, and that is no news.
fn disagreements<'a>(known: &'a Stalls, other: &'a Stalls) -> impl Iterator<Item = Cell> + 'a {
    let beyond = |cell: Cell, list: &Stalls| cell.without(list.cells().iter().copied()).pop();
    other.difference(known).filter_map(move |cell| match known.lists(&cell) {
        // A cell has one group, so one part will do to have it asked.
        true => beyond(cell, other),
        false => beyond(cell, known).map(|_| cell),
    })
}

fn successors(shared: &Shared) -> Vec<Peer> {
    let (live, own) = (shared.roster().live(), shared.roster().get(&shared.key));
    let after = own.map_or(0, |own| live.partition_point(|it| it.position <= own.position));
    live[after..].iter().chain(&live[..after]).take(SUCCESSORS).map(Seat::peer).collect()
}

fn step(shared: &Shared) -> Duration {
    let fleet = u32::try_from(shared.roster().live().len()).unwrap_or(u32::MAX);
    SHORTEST_STEP.max(STEP_PER_NODE * fleet)
}

fn send(shared: &mut Shared, to: Peer, message: Message) {
    shared.outbox.send_now(to, Envelope::Stalls(message));
}
