//! The node's list of the cells, anywhere in the network, that have been stalled for long.
//!
//! A cell is listed while `f+1` of its own members say so when asked. A rumour only says whom to ask,
//! so no chain of liars can list a cell or take one off. While nothing is stalled, nothing is sent.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_handover::CellState;
use thistle_overlay::{Cell, Peer, Seat};
use thistle_protocol::holes::{Holes, Message};
use thistle_protocol::{Message as Envelope, Time};

use crate::Status;
use crate::pacer::Pacer;
use crate::shared::Shared;

/// A restart or a short partition ends sooner than this, and is better waited out.
const LISTED_AFTER: Duration = Duration::from_secs(30);
/// How often the node looks at its own cells, while none is stalled and while some are.
const CALM_LOOK: Duration = Duration::from_secs(15);
const WARY_LOOK: Duration = Duration::from_secs(1);
/// Every node asks the same few members, so in a large fleet a step grows with the fleet.
const SHORTEST_STEP: Duration = Duration::from_millis(250);
const STEP_PER_NODE: Duration = Duration::from_micros(100);
/// A list that is not empty is told to one node, and checked with its sources, after so many steps.
const STEPS_PER_TELLING: u32 = 16;
const STEPS_PER_RECHECK: u32 = 80;
/// A member that has missed this many checks no longer counts.
const RECHECKS_MISSED: u32 = 3;
/// A changed list is told to this many nodes at once, which leaves out 1 in 400 until a later telling.
const FANOUT: usize = 6;
/// Bounds on the work that rumours, which may be false, can cause in one step.
const MAX_TELLERS: usize = 16;
const MAX_LEADS_PER_STEP: usize = 32;
/// What clients may be sent, at 16 bytes a cell.
const HINTED_CELLS_PER_S: u32 = 500_000;

pub(crate) struct HoleList {
    /// This node's cells that have not worked since they stalled, and when that was.
    ailing: Vec<(Cell, Time)>,
    own: Holes,
    /// What the members that were asked said of themselves, and when.
    reports: BTreeMap<PublicKey, (Time, Holes)>,
    asked: BTreeMap<PublicKey, Time>,
    /// Cells to ask about, by who differed from this node on them.
    leads: BTreeMap<PublicKey, Vec<Cell>>,
    listed: Holes,
    digest: u32,
    hints: Pacer,
    look_at: Time,
    step_at: Option<Time>,
    tell_at: Time,
    recheck_at: Time,
}

impl HoleList {
    pub fn new() -> Self {
        Self {
            ailing: Vec::new(),
            own: Holes::default(),
            reports: BTreeMap::new(),
            asked: BTreeMap::new(),
            leads: BTreeMap::new(),
            listed: Holes::default(),
            digest: 0,
            hints: Pacer::new(HINTED_CELLS_PER_S),
            look_at: Time(0),
            step_at: None,
            tell_at: Time(0),
            recheck_at: Time(0),
        }
    }

    pub fn listed(&self) -> &Holes {
        &self.listed
    }

    /// Sends the list to a client whose request `id` showed the digest of another.
    pub fn correct(&mut self, shared: &mut Shared, client: Peer, id: u64, digest: u32) {
        if digest != self.digest && self.hints.is_free(shared.now) {
            self.hints.charge(shared.now, self.listed.cells().len());
            send(shared, client, Message::Hint { id, holes: self.listed.clone() });
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, message: Message) {
        if !shared.is_node(&from) {
            return;
        }
        match message {
            Message::Ask => send(shared, from, Message::Own(self.own.clone())),
            Message::Own(own) if self.asked.remove(&from.key).is_some() => {
                let before = self.reports.remove(&from.key).unwrap_or_default().1;
                let news = own
                    .difference(&before)
                    .filter(|cell| own.lists(cell) != self.listed.lists(cell));
                let news = news.collect();
                self.follow_up(shared, from.key, news);
                if !own.is_empty() {
                    self.reports.insert(from.key, (shared.now, own));
                }
                self.step_soon(shared);
            }
            Message::Rumour(holes) => {
                self.follow_up(shared, from.key, holes.difference(&self.listed).collect());
            }
            Message::Own(_) | Message::Hint { .. } => {}
        }
    }

    pub fn wants_a_look(&self, now: Time) -> bool {
        self.look_at <= now
    }

    /// Finds the cells that this node itself has long been stalled in.
    pub fn look(&mut self, shared: &mut Shared, status: &Status) {
        let mut ailing = Vec::new();
        for report in &status.cells {
            let cell: Cell = report.name.parse().expect("a cell's name leads back to it");
            // Each change of view redraws the cells and starts a new hearing, but not a new stall.
            let earlier = self.ailing.iter().filter(|(old, _)| old.intersection(cell).is_some());
            let since = earlier.map(|(_, since)| *since).min();
            if status.stalled.iter().any(|stall| stall.cell == report.name) {
                ailing.push((cell, since.unwrap_or(shared.now)));
            } else if report.state == CellState::Sealing {
                ailing.extend(since.map(|since| (cell, since)));
            }
        }
        let long = ailing.iter().filter(|(_, since)| shared.now - *since >= LISTED_AFTER);
        // Each member's cells are cut by the changes that it has seen, and only equal names are counted.
        let own = Holes::new(shared.roster().redraw(&Vec::from_iter(long.map(|(cell, _)| *cell))));
        self.follow_up(shared, shared.key, own.difference(&self.own).collect());
        self.look_at = shared.now + if ailing.is_empty() { CALM_LOOK } else { WARY_LOOK };
        (self.ailing, self.own) = (ailing, own);
    }

    pub fn advance(&mut self, shared: &mut Shared) {
        if self.next_step().is_none_or(|due| due > shared.now) {
            return;
        }
        let (now, step) = (shared.now, step(shared));
        self.step_at = None;
        self.asked.retain(|_, asked_at| now - *asked_at < step * STEPS_PER_TELLING / 2);
        self.reports.retain(|_, (at, _)| now - *at < step * STEPS_PER_RECHECK * RECHECKS_MISSED);
        let listed = self.count_reports(shared);
        let mut hearers = usize::from(self.tell_at <= now && !listed.is_empty());
        if listed != self.listed {
            (self.digest, self.listed, hearers) = (listed.digest(), listed, FANOUT);
        }
        if self.tell_at <= now {
            self.tell_at = now + step * STEPS_PER_TELLING;
        }
        self.tell(shared, hearers);
        let mut doubts = self.take_leads();
        if self.recheck_at <= now {
            self.recheck_at = now + step * STEPS_PER_RECHECK;
            doubts.extend(self.listed.cells().iter().chain(self.own.cells()));
        }
        doubts.into_iter().for_each(|cell| self.ask_about(shared, cell));
        if !self.leads.is_empty() {
            self.step_soon(shared);
        }
    }

    /// A calm look waits for the node's next turn, so that an idle node wakes no more often.
    pub fn next_deadline(&self) -> Option<Time> {
        self.next_step().into_iter().chain((!self.ailing.is_empty()).then_some(self.look_at)).min()
    }

    fn next_step(&self) -> Option<Time> {
        let is_calm = self.reports.is_empty() && self.own.is_empty();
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

    fn ask_about(&mut self, shared: &mut Shared, cell: Cell) {
        for seat in shared.roster().group(cell.first()).members() {
            if let Entry::Vacant(entry) = self.asked.entry(seat.key) {
                entry.insert(shared.now);
                send(shared, seat.peer(), Message::Ask);
            }
        }
    }

    fn count_reports(&self, shared: &Shared) -> Holes {
        let witnesses = shared.network.quorum().witnesses();
        let mut mentions = BTreeMap::<Cell, usize>::new();
        for cell in self.reports.values().flat_map(|(_, own)| own.cells()) {
            *mentions.entry(*cell).or_default() += 1;
        }
        let is_attested = |cell: &Cell| {
            let names_it =
                |key: &PublicKey| self.reports.get(key).is_some_and(|it| it.1.lists(cell));
            shared.roster().group(cell.first()).count(names_it) >= witnesses
        };
        let named = mentions.into_iter().filter(|(_, count)| *count >= witnesses);
        let listed = Holes::new(named.map(|(cell, _)| cell).filter(is_attested));
        // When everything is stalled there is nowhere to steer. That is an outage, to be waited out.
        let share: f64 = listed.cells().iter().map(|cell| cell.share()).sum();
        if share >= 1.0 { Holes::default() } else { listed }
    }

    fn tell(&self, shared: &mut Shared, hearers: usize) {
        let fleet = shared.roster().live().len();
        for _ in 0..hearers.min(fleet) {
            let index = shared.rng.random_range(..fleet);
            let peer = Seat::peer(&shared.roster().live()[index]);
            send(shared, peer, Message::Rumour(self.listed.clone()));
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
