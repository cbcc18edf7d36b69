//! What the lab knows of each node.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use thistle_crypto::PublicKey;
use thistle_history::{Event, FaultKind};
use thistle_membership::Providers;
use thistle_overlay::{Cell, Peer, Position, Roster, Seat, Stage};

use crate::{
    Shelves, Struck, conditions::Conditions, evictions::Departures, premise::Premise,
    process::News, site::Number, vitals::Chart,
};

/// For this long after a seat changes, its neighbours may not even have heard of it.
const STALE_VIEWS: Duration = Duration::from_secs(5);

/// What state a node is in. Where several apply, the first is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It has left, retired or crashed, and will not come back.
    Gone,
    /// Its process was killed, and may be restarted.
    Killed,
    /// Its process is frozen.
    Paused,
    /// It was told to lie.
    Lying,
    /// It is on the far side of a partition.
    CutOff,
    /// It was told to retire.
    Retiring,
    /// It has bought or is buying a ticket, and has not yet been sealed.
    Joining,
    /// It has not been sealed since its process started.
    Recovering,
    /// None of the above.
    Working,
}

pub struct Member {
    pub seed: [u8; 32],
    pub peer: Peer,
    /// Every condition that applies, but for `CutOff` and `Working`.
    conditions: Vec<Condition>,
    pub is_sealed: bool,
    /// Where it is sealed, while it is not everywhere.
    pub sealed_in: Vec<Cell>,
    pub chart: Chart,
    pub is_aside: bool,
    pub is_copying: bool,
    pub trouble: String,
    /// False while a joiner is still buying its ticket.
    pub is_started: bool,
    /// Its news may still be from the process before.
    awaits_start: bool,
    /// Its site does not answer, so it counts as killed.
    pub is_lost: bool,
    pub has_old_disk: bool,
    /// Until it leaves this incarnation, a node with an old disk counts as a liar.
    pub rolled_back_at: Option<Stage>,
    /// When its seat last changed, while the views before that may still be owed a hearing.
    seat_changed: Option<Instant>,
}

impl Member {
    pub fn new(seed: [u8; 32], peer: Peer) -> Self {
        Self {
            seed,
            peer,
            conditions: Vec::new(),
            is_sealed: false,
            sealed_in: Vec::new(),
            chart: Chart::default(),
            is_aside: false,
            is_copying: false,
            trouble: "not started".to_owned(),
            is_started: false,
            awaits_start: false,
            is_lost: false,
            has_old_disk: false,
            rolled_back_at: None,
            seat_changed: None,
        }
    }

    pub fn is(&self, condition: Condition) -> bool {
        self.conditions.contains(&condition)
    }

    pub fn set(&mut self, condition: Condition, applies: bool) {
        self.conditions.retain(|other| *other != condition);
        self.conditions.extend(applies.then_some(condition));
    }

    pub fn expect_start(&mut self) {
        (self.is_started, self.awaits_start, self.is_sealed) = (true, true, false);
        self.sealed_in.clear();
        self.set(Condition::Killed, false);
        self.set(Condition::Recovering, true);
    }
}

pub struct State {
    /// Nodes are dealt out to so many sites in turn.
    pub sites: usize,
    /// The ranks of the sites that a fault may strike whole.
    pub doomed: Vec<usize>,
    /// So many of those have been destroyed.
    pub destroyed: usize,
    /// The liars work again. They still count as faulty.
    pub have_lies_ended: bool,
    pub providers: Providers,
    pub members: Vec<Member>,
    pub numbers: HashMap<PublicKey, Number>,
    /// The union of what the nodes say of their neighbourhoods.
    pub roster: Arc<Roster>,
    pub conditions: Conditions,
    pub crashes: Vec<String>,
    pub departures: Departures,
    pub outages: Vec<(FaultKind, Struck)>,
    /// Rosters in which a fault left some group with more than `f` faulty members.
    pub broken_rosters: Vec<Arc<Roster>>,
    /// The cells in which a survey has found such a group, each with its members.
    pub surveyed_breaches: Shelves<Vec<Position>>,
}

impl State {
    pub fn new(roster: Roster, conditions: Conditions, sites: usize, doomed: Vec<usize>) -> Self {
        Self {
            sites,
            doomed,
            destroyed: 0,
            providers: Providers::default(),
            have_lies_ended: false,
            members: Vec::new(),
            numbers: HashMap::new(),
            roster: Arc::new(roster),
            conditions,
            crashes: Vec::new(),
            departures: Departures::default(),
            outages: Vec::new(),
            broken_rosters: Vec::new(),
            surveyed_breaches: Shelves::default(),
        }
    }

    pub fn add(&mut self, member: Member) -> Number {
        self.numbers.insert(member.peer.key, self.members.len());
        self.members.push(member);
        self.members.len() - 1
    }

    pub fn condition(&self, number: Number) -> Condition {
        use Condition::{
            CutOff, Gone, Joining, Killed, Lying, Paused, Recovering, Retiring, Working,
        };
        let member = &self.members[number];
        let is_cut_off =
            self.conditions.cuts.iter().any(|(_, nodes)| nodes.contains(&member.peer.key));
        let applies = |condition: &Condition| {
            member.is(*condition)
                || (*condition == Killed && member.is_lost)
                || (*condition == CutOff && is_cut_off)
        };
        [Gone, Killed, Paused, Lying, CutOff, Retiring, Joining, Recovering]
            .into_iter()
            .find(applies)
            .unwrap_or(Working)
    }

    /// Whether it is not joining, recovering or retiring, and is sealed or aside if it works.
    pub fn is_settled(&self, number: Number) -> bool {
        match self.condition(number) {
            Condition::Working => {
                let Member { is_sealed, is_aside, .. } = self.members[number];
                let is_live = self.seat(number).is_some_and(|seat| seat.stage.is_live());
                is_sealed && if is_aside { self.is_aside(number) } else { is_live }
            }
            Condition::Joining | Condition::Recovering | Condition::Retiring => false,
            _ => true,
        }
    }

    /// Whether it says that it stands aside, and the roster agrees that it would crowd a group.
    pub fn is_aside(&self, number: Number) -> bool {
        let (live, quorum) = (self.roster.live(), self.roster.quorum());
        let would_crowd = |seat: &Seat| {
            !seat.stage.is_live()
                // The test for a machine takes a pass over the whole roster.
                && (self.providers.would_crowd(seat, live, quorum)
                    || seat.would_crowd(live, quorum))
        };
        self.members[number].is_aside && self.seat(number).is_some_and(would_crowd)
    }

    pub fn is_all_settled(&self) -> bool {
        (0..self.members.len()).all(|number| self.is_settled(number))
    }

    /// The liars, and the seeds of their keys.
    pub fn liars(&self) -> (Vec<Number>, Vec<[u8; 32]>) {
        let liars =
            self.members.iter().enumerate().filter(|(_, member)| member.is(Condition::Lying));
        liars.map(|(number, member)| (number, member.seed)).unzip()
    }

    pub fn seat(&self, number: Number) -> Option<&Seat> {
        self.roster.get(&self.members[number].peer.key)
    }

    /// Takes in a node's news, and returns what the history should say of it.
    pub fn hear(&mut self, number: Number, news: News, at_us: u64) -> Vec<Event> {
        let Some(member) = self.members.get_mut(number) else { return Vec::new() };
        let cause = match news {
            News::Started => {
                (member.awaits_start, member.is_sealed) = (false, false);
                member.set(Condition::Recovering, true);
                return Vec::new();
            }
            News::SiteLost | News::SiteBack => return Vec::new(),
            News::Status(status) => {
                member.is_sealed = status.is_sealed && !member.awaits_start;
                member.sealed_in = status.sealed_in.iter().flat_map(|it| it.parse()).collect();
                status.vitals.into_iter().for_each(|it| member.chart.note(it, at_us));
                member.is_copying = status.is_copying;
                (member.is_aside, member.trouble) = (status.is_aside, status.trouble);
                if member.is_sealed {
                    member.set(Condition::Recovering, false);
                    member.set(Condition::Joining, false);
                }
                for (seat, ground) in status.grounds {
                    self.departures.note_ground(&seat, number, ground);
                }
                return status
                    .neighbours
                    .into_iter()
                    .flat_map(|seat| self.merge(seat, at_us))
                    .collect();
            }
            News::Exited => (!member.is(Condition::Retiring)).then(|| "it exited".to_owned()),
            News::Crashed(cause) => Some(cause),
        };
        // A site that comes back repeats its nodes' last news.
        let cause = cause.filter(|_| !member.is(Condition::Gone));
        member.set(Condition::Gone, true);
        self.crashes.extend(cause.iter().map(|cause| format!("node {number}: {cause}")));
        cause
            .map(|cause| Event::Crash { at_us, node: member.peer.key, cause })
            .into_iter()
            .collect()
    }

    fn merge(&mut self, seat: Seat, at_us: u64) -> Vec<Event> {
        if self.roster.get(&seat.key).is_some_and(|known| known.stage >= seat.stage) {
            return Vec::new();
        }
        Arc::make_mut(&mut self.roster).merge(seat);
        let mut events = vec![seat_event(&seat, at_us)];
        match self.numbers.get(&seat.key).copied() {
            Some(number) => {
                self.members[number].seat_changed = Some(Instant::now());
                if !seat.stage.is_live() && self.condition(number) == Condition::Working {
                    self.departures.note_working(&seat, number, at_us);
                }
            }
            None => events.push(Event::Intruder { at_us, node: seat.key }),
        }
        events
    }

    /// How many groups would have more than `f` liars once `leaving` and all earlier leavers had gone.
    /// A liar that is evicted counts too, since it will be back.
    pub fn captured_groups(&self, leaving: &[Number]) -> usize {
        let (mut members, mut liars) = (BTreeSet::new(), BTreeSet::new());
        for (number, member) in self.members.iter().enumerate() {
            let Some(seat) = self.seat(number) else { continue };
            let (is_live, is_gone) = (seat.stage.is_live(), member.is(Condition::Gone));
            if member.is(Condition::Lying) && (is_live || !is_gone) {
                liars.insert(seat.position);
            } else if !is_live
                || is_gone
                || member.is(Condition::Retiring)
                || leaving.contains(&number)
            {
                continue;
            }
            members.insert(seat.position);
        }
        Premise::new(self.roster.quorum(), &members, &[], &liars).broken_groups()
    }

    pub fn is_faulty(&self, number: Number) -> bool {
        let member = &self.members[number];
        let is_rolled_back =
            self.seat(number).is_some_and(|seat| member.rolled_back_at == Some(seat.stage));
        let is_retired = member.is(Condition::Retiring) && member.is(Condition::Gone);
        let is_sound = matches!(
            self.condition(number),
            Condition::Working | Condition::Retiring | Condition::Joining
        );
        is_rolled_back || !(is_sound || is_retired)
    }

    /// Forgets the changes whose neighbourhoods have sealed since. Until then a view from before the change
    /// needs a majority of its own members, so faults in it count against it.
    pub fn forget_sealed_changes(&mut self) {
        for number in 0..self.members.len() {
            let is_old =
                self.members[number].seat_changed.is_some_and(|at| at.elapsed() >= STALE_VIEWS);
            if let Some(seat) = self.seat(number).filter(|_| is_old) {
                let around =
                    self.roster.live_under(self.roster.zone_prefix(seat.position).widened(2));
                let mut neighbours = around.iter().filter_map(|seat| self.numbers.get(&seat.key));
                if neighbours
                    .all(|other| self.members[*other].is_sealed || self.is_down_or_leaving(*other))
                {
                    self.members[number].seat_changed = None;
                }
            }
        }
    }

    fn is_down_or_leaving(&self, number: Number) -> bool {
        use Condition::{CutOff, Gone, Killed, Paused, Retiring};
        matches!(self.condition(number), Gone | Killed | Paused | CutOff | Retiring)
    }

    /// The groups that faults must leave with at most `f` faulty members, were `retiring` to go too.
    pub fn premise(&self, seeds: &[Peer], retiring: &[Number]) -> Premise {
        self.premise_without(&[], seeds, retiring)
    }

    /// The same, once the nodes of the doomed sites have been evicted. That brings others together, and
    /// a view that has had more than `f` liars or leavers stalls for good, even if those nodes return.
    pub fn premise_after_doom(&self, seeds: &[Peer], retiring: &[Number]) -> Premise {
        self.premise_without(&self.doomed, seeds, retiring)
    }

    fn premise_without(&self, sites: &[usize], seeds: &[Peer], retiring: &[Number]) -> Premise {
        let (mut members, mut faulty) = (BTreeSet::new(), BTreeSet::new());
        for (number, member) in self.members.iter().enumerate() {
            let is_there = !sites.contains(&(number % self.sites));
            let Some(seat) = self.seat(number).filter(|_| is_there) else { continue };
            let is_fresh = member.seat_changed.is_some();
            if self.is_faulty(number) {
                // One that was evicted but is not gone will be back.
                if seat.stage.is_live() || is_fresh || !member.is(Condition::Gone) {
                    members.insert(seat.position);
                    faulty.insert(seat.position);
                }
            } else if seat.stage.is_live()
                && !is_fresh
                && !member.is(Condition::Retiring)
                && !retiring.contains(&number)
            {
                members.insert(seat.position);
            }
        }
        let seeds: Vec<Position> = seeds
            .iter()
            .filter_map(|seed| self.roster.get(&seed.key))
            .map(|seat| seat.position)
            .collect();
        Premise::new(self.roster.quorum(), &members, &seeds, &faulty)
    }
}

pub fn seat_event(seat: &Seat, at_us: u64) -> Event {
    Event::Roster { at_us, node: seat.key, position: seat.position, stage: seat.stage }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::SecretKey;
    use thistle_overlay::Quorum;
    use thistle_protocol::Rules;

    use super::*;
    use crate::site::key_seed;

    /// A thousand nodes at ten sites, of which a hundred lie.
    fn with_liars(doomed: Vec<usize>) -> State {
        let members = Vec::from_iter((0..1000).map(|node| {
            let (seed, address) = (key_seed(1, node), ([127, 0, 0, 1], 1).into());
            Member::new(seed, Peer { key: SecretKey::from_seed(&seed).public(), address })
        }));
        let seats = Rules::seat_founders(&Vec::from_iter(members.iter().map(|it| it.peer)));
        let roster = Roster::new(Quorum::default(), seats.iter().copied());
        let mut state = State::new(roster, Conditions::default(), 10, doomed);
        members.into_iter().for_each(|member| _ = state.add(member));
        let candidates = Vec::from_iter(seats.iter().map(|seat| seat.position));
        let liars = state.premise_after_doom(&[], &[]).pick(&candidates, 100);
        assert_eq!(liars.len(), 100);
        for (member, seat) in state.members.iter_mut().zip(&seats) {
            member.set(Condition::Lying, liars.contains(&seat.position));
        }
        state
    }

    /// How many groups have too many liars after site 3 is evicted.
    fn captured_after_loss(state: &State) -> usize {
        state.captured_groups(&Vec::from_iter((3..1000).step_by(10)))
    }

    #[test]
    fn the_eviction_of_a_doomed_site_brings_no_third_liar_into_a_group() {
        assert!(captured_after_loss(&with_liars(Vec::new())) > 0);
        assert_eq!(captured_after_loss(&with_liars(vec![3])), 0);
    }

    #[test]
    fn only_an_honest_running_node_that_did_not_ask_to_go_counts_as_evicted() {
        let mut state = with_liars(Vec::new());
        let honest = Vec::from_iter((0..1000).filter(|it| !state.is_faulty(*it)));
        state.members[honest[0]].set(Condition::Killed, true);
        for (node, ground) in [
            (state.liars().0[0], "equivocation"),
            (honest[0], "long_silence"),
            (honest[1], "request"),
            (honest[2], "quick_silence"),
        ] {
            let seat = *state.seat(node).unwrap();
            let left = Seat { stage: seat.stage.left(), ..seat };
            let (neighbours, grounds) = (vec![left], vec![(left, ground.to_owned())]);
            let status = crate::node_process::Status { neighbours, grounds, ..Default::default() };
            state.hear(honest[9], News::Status(status), 7);
        }
        let grounds = ["quick_silence".to_owned()].into();
        assert_eq!(
            state.departures.evictions(),
            [crate::Eviction { node: honest[2], at_us: 7, grounds }]
        );
    }

    #[test]
    fn a_surveyed_group_is_held_only_while_a_liar_is_its_third_fault() {
        let mut state = with_liars(Vec::new());
        let honest = Vec::from_iter((0..1000).filter(|it| !state.is_faulty(*it)).take(2));
        let members = [honest[0], honest[1], state.liars().0[0]];
        let group = members.map(|it| state.seat(it).unwrap().position).to_vec();
        state.surveyed_breaches.insert((Cell::ALL, group));
        for (lost, is_held) in honest.into_iter().zip([false, true]) {
            state.members[lost].set(Condition::Gone, true);
            assert_eq!(state.is_held_by_liars(Position(0)), is_held);
        }
        state.have_lies_ended = true;
        assert!(!state.is_held_by_liars(Position(0)));
    }

    #[test]
    fn a_group_is_stalled_only_until_its_third_lost_member_returns() {
        let (mut state, at) = (with_liars(Vec::new()), Position(0));
        state.members.iter_mut().for_each(|it| it.set(Condition::Lying, false));
        // With one machine for all, none can be spread.
        let lost = [0, 1, 2].map(|it| state.numbers[&state.roster.group(at).members()[it].key]);
        lost.iter().for_each(|it| state.members[*it].set(Condition::Killed, true));
        state.broken_rosters.push(Arc::clone(&state.roster));
        let is_listed = |state: &State, at| state.stalled_cells().iter().any(|it| it.contains(at));
        assert!(is_listed(&state, at) && state.is_beyond_premise(at));
        let far = Position(u64::MAX);
        assert!(!is_listed(&state, far) && !state.is_beyond_premise(far));
        state.members[lost[0]].set(Condition::Killed, false);
        assert!(state.stalled_cells().is_empty() && !state.is_beyond_premise(at));
    }

    #[test]
    fn a_liar_keeps_its_place_in_the_count_while_it_is_evicted() {
        let mut state = with_liars(Vec::new());
        let captured = captured_after_loss(&state);
        for liar in state.liars().0 {
            let seat = *state.seat(liar).unwrap();
            state.merge(Seat { stage: seat.stage.left(), ..seat }, 0);
        }
        assert!(captured > 0);
        assert_eq!((captured_after_loss(&state), state.captured_groups(&[])), (captured, 0));
    }
}
