//! The node's list of the cells, anywhere in the network, that have been stalled for long.
//!
//! A cell is listed when `f+1` of its own members say so when asked, or stay silent. It is then kept,
//! also on disk, until `2f+1` say that they work there. A rumour only says whom to ask, so
//! no chain of liars can list a cell or take one off. While nothing is stalled, nothing is sent.

mod briefing;
mod inquiry;
mod own;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Cell, Peer, Position, Prefix, Seat};
use thistle_protocol::holes::{Holes, Message};
use thistle_protocol::{Message as Envelope, Time};
use thistle_store::{Store, StoreExt};

use self::briefing::{Briefing, SEALS_WITHIN};
use self::inquiry::Inquiry;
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
/// A list that is not empty is told to one node, and checked with its sources, after so many steps.
const STEPS_PER_TELLING: u32 = 16;
const STEPS_PER_RECHECK: u32 = 80;
/// A changed list is told to this many random nodes at once. That leaves out 1 in 400, and more if many
/// are dead, so it also goes to the next few in the roster.
const FANOUT: usize = 6;
const SUCCESSORS: usize = 3;
/// Bounds on the work that rumours, which may be false, can cause in one step.
const MAX_TELLERS: usize = 16;
const MAX_LEADS_PER_STEP: usize = 32;
/// What clients may be sent, at 16 bytes a cell.
const HINTED_CELLS_PER_S: u32 = 500_000;

pub(crate) struct HoleList {
    own: Own,
    briefing: Briefing,
    /// The nodes that wait for this one's report.
    askers: BTreeMap<PublicKey, Peer>,
    /// A node that is asked pings the members of its cells, but not more often than it looks when calm.
    was_asked: bool,
    probed_at: Option<Time>,
    inquiry: Inquiry,
    /// Cells to ask about, by who differed from this node on them.
    leads: BTreeMap<PublicKey, Vec<Cell>>,
    known: Holes,
    /// What clients are told, and its digest.
    listed: Holes,
    digest: u32,
    hints: Pacer,
    looked_at: Time,
    look_at: Time,
    step_at: Option<Time>,
    tell_at: Time,
    recheck_at: Time,
}

impl HoleList {
    /// Gives a store that has never run an empty list. This precedes its first run.
    pub fn prepare(store: &mut dyn Store) -> Result {
        if !thistle_membership::has_run(store)? {
            store.save(META, KEY, &Holes::default());
        }
        Ok(())
    }

    /// Starts with the list of the last run.
    pub fn open(shared: &Shared) -> Result<Self> {
        let stored: Option<Holes> = shared.records.store().load(META, KEY)?;
        let mut list = Self {
            own: Own::default(),
            briefing: if stored.is_some() { Briefing::Over } else { Briefing::Due },
            askers: BTreeMap::new(),
            was_asked: false,
            probed_at: None,
            inquiry: Inquiry::default(),
            leads: BTreeMap::new(),
            known: Holes::default(),
            listed: Holes::default(),
            digest: 0,
            hints: Pacer::new(HINTED_CELLS_PER_S),
            looked_at: Time(0),
            look_at: Time(0),
            step_at: None,
            tell_at: shared.now,
            recheck_at: shared.now,
        };
        list.believe(stored.unwrap_or_default());
        Ok(list)
    }

    fn believe(&mut self, known: Holes) {
        // When everything is stalled there is nowhere to steer. That is an outage, to be waited out.
        let share: f64 = known.cells().iter().map(|cell| cell.share()).sum();
        self.listed = if share >= 1.0 { Holes::default() } else { known.clone() };
        (self.digest, self.known) = (self.listed.digest(), known);
    }

    pub fn listed(&self) -> &Holes {
        &self.listed
    }

    /// The same, but also when it holds the whole space.
    pub fn known(&self) -> &Holes {
        &self.known
    }

    /// Whether the list is fit to be shown. Until then the node must serve no client.
    pub fn is_ready(&self) -> bool {
        self.briefing == Briefing::Over
    }

    /// Sends the list to a client whose request `id` showed the digest of another.
    pub fn correct(&mut self, shared: &mut Shared, client: Peer, id: u64, digest: u32) {
        if digest != self.digest && self.hints.is_free(shared.now) {
            self.hints.charge(shared.now, 2 * self.listed.cells().len());
            // One copy goes with an answer that leaves at once, and one with an answer that waits for the disk.
            let hint = Message::Hint { id, holes: self.listed.clone() };
            send(shared, client, hint.clone());
            shared.outbox.send(client, Envelope::Holes(hint));
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, message: Message) {
        if !shared.is_node(&from) {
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
                    self.follow_up(shared, from.key, news);
                    self.step_soon(shared);
                }
            }
            Message::Rumour(holes) => {
                self.follow_up(shared, from.key, holes.difference(&self.known).collect());
            }
            Message::Hint { .. } => {}
        }
    }

    pub fn wants_a_look(&self, now: Time) -> bool {
        self.look_at <= now
    }

    /// Looks at the node's own cells and neighbours, and follows up what the list does not show.
    pub fn look(&mut self, shared: &mut Shared, status: &Status) {
        if self.briefing == Briefing::Due && status.phase != Phase::Starting {
            self.briefing = Briefing::begin(shared.now, step(shared));
            self.own.doubt_all(shared.now + SEALS_WITHIN);
            self.step_soon(shared);
        }
        let before = self.own.report.stalled.clone();
        if self.own.look(shared, status) {
            // A member watches only some of the others, and would notice their loss much later.
            let cells = self.own.deserted(shared, Duration::ZERO);
            let groups =
                Vec::from_iter(cells.iter().map(|cell| shared.roster().group(cell.first())));
            let members = groups.iter().flat_map(|group| group.members());
            let members = BTreeMap::from_iter(members.map(|seat| (seat.key, seat.peer())));
            members.into_values().for_each(|member| send(shared, member, Message::Ask));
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
        self.follow_up(shared, shared.key, leads);
    }

    /// To a node that is cut off, every cell looks deserted.
    fn is_in_touch(&self) -> bool {
        !self.own.report.working.is_empty()
    }

    pub fn advance(&mut self, shared: &mut Shared) {
        for asker in std::mem::take(&mut self.askers).into_values() {
            send(shared, asker, Message::Own(self.own.report.clone()));
        }
        if self.next_step().is_none_or(|due| due > shared.now) {
            return;
        }
        let (now, step) = (shared.now, step(shared));
        self.step_at = None;
        self.inquiry.step(shared, step);
        let known = self.inquiry.judge(shared, &self.known, self.is_in_touch());
        let mut hearers = usize::from(self.tell_at <= now && !known.is_empty());
        let (is_news, is_briefed) =
            (known != self.known, matches!(self.briefing, Briefing::Until(end) if end <= now));
        if is_briefed {
            self.briefing = Briefing::Over;
        }
        if (is_news || is_briefed) && self.is_ready() {
            shared.records.store_mut().save(META, KEY, &known);
        }
        if is_news {
            self.believe(known);
            self.tell_successors(shared);
            hearers = FANOUT;
        }
        if self.tell_at <= now {
            self.tell_at = now + step * STEPS_PER_TELLING;
        }
        self.tell(shared, hearers);
        let mut doubts = self.take_leads();
        if self.briefing.is_under_way() {
            doubts.insert(Prefix::of(Position(shared.rng.random()), 64).cell());
        }
        // What was only slow to start must be off the list again when a briefing ends.
        if self.recheck_at <= now || self.briefing.is_under_way() {
            self.recheck_at = now + step * STEPS_PER_RECHECK;
            doubts.extend(self.known.cells().iter().chain(self.own.report.stalled.cells()));
        }
        doubts.into_iter().for_each(|cell| self.inquiry.ask_about(shared, cell));
        if !self.leads.is_empty() || self.inquiry.is_waiting() || self.briefing.is_under_way() {
            self.step_soon(shared);
        }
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

    fn follow_up(&mut self, shared: &mut Shared, teller: PublicKey, mut cells: Vec<Cell>) {
        if cells.is_empty() {
            return;
        }
        // Tellers that arrive first, and cells that are named first, must not keep the others out.
        if self.leads.len() == MAX_TELLERS {
            let dropped = self.leads.keys().nth(shared.rng.random_range(..MAX_TELLERS)).copied();
            self.leads.retain(|key, _| Some(*key) != dropped);
        }
        let start = shared.rng.random_range(..cells.len());
        cells.rotate_left(start);
        self.leads.insert(teller, cells);
        self.step_soon(shared);
    }

    fn take_leads(&mut self) -> BTreeSet<Cell> {
        let share = MAX_LEADS_PER_STEP / self.leads.len().max(1);
        let mut taken = BTreeSet::new();
        self.leads.retain(|_, cells| {
            taken.extend(cells.drain(..share.min(cells.len())));
            !cells.is_empty()
        });
        taken
    }

    fn tell_successors(&self, shared: &mut Shared) {
        let (live, own) = (shared.roster().live(), shared.roster().get(&shared.key));
        let after = own.map_or(0, |own| live.partition_point(|it| it.position <= own.position));
        let next = live[after..].iter().chain(&live[..after]).take(SUCCESSORS);
        for peer in Vec::from_iter(next.map(Seat::peer)) {
            send(shared, peer, Message::Rumour(self.known.clone()));
        }
    }

    fn tell(&self, shared: &mut Shared, hearers: usize) {
        let fleet = shared.roster().live().len();
        for _ in 0..hearers.min(fleet) {
            let index = shared.rng.random_range(..fleet);
            let peer = Seat::peer(&shared.roster().live()[index]);
            send(shared, peer, Message::Rumour(self.known.clone()));
        }
    }
}

fn step(shared: &Shared) -> Duration {
    let fleet = u32::try_from(shared.roster().live().len()).unwrap_or(u32::MAX);
    SHORTEST_STEP.max(STEP_PER_NODE * fleet)
}

fn send(shared: &mut Shared, to: Peer, message: Message) {
    shared.outbox.send_now(to, Envelope::Holes(message));
}
