//! A juror's checks on what a node asks for its own seat: to join, move, return or leave.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Position, Stage};
use thistle_protocol::{Network, Time};
use thistle_ticket::{Admission, Admitted};

use crate::Action;
use crate::addresses::knocks;
use crate::causes::Ground;
use crate::context::Context;
use crate::roster::dates::MOST_DATES_AHEAD;
use crate::roster::fact::Fact;
use crate::voting::votes::Votes;

/// How many petitions may wait for a check at once. The oldest makes way.
const MAX_CASES: usize = 64;
/// The wait after a node's second return or move in a row. It doubles with each further one.
const FIRST_BACK_OFF: Duration = Duration::from_secs(2);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(600);
/// A node that has caused no change for this long starts afresh.
const FORGIVEN_AFTER: Duration = Duration::from_secs(1800);
/// A node that has been evicted this often without such a calm gets the grace period.
const FLAPPING_AT: u32 = 2;

/// A petition that waits for its address to answer, or for its ticket to be found saved.
struct Case {
    fact: Fact,
    /// Names both checks.
    token: u64,
    awaits_echo: bool,
    awaited_ticket: Option<Admitted>,
    opened: Time,
    /// Where its key was reached for an earlier petition, if elsewhere.
    rival: Option<SocketAddr>,
}

#[derive(Default)]
struct Strikes {
    /// Returns, withdrawals of returns, and moves.
    count: u32,
    latest: Time,
    /// The latest was a withdrawal.
    has_withdrawn: bool,
    /// Departures that the node did not ask for.
    evictions: u32,
    /// The last one that it did ask for.
    asked_out: Option<Stage>,
}

impl Strikes {
    fn free_at(&self) -> Time {
        let Some(doublings) = self.count.checked_sub(2) else { return self.latest };
        self.latest + FIRST_BACK_OFF.saturating_mul(1 << doublings.min(16)).min(LONGEST_BACK_OFF)
    }
}

pub struct Petitions {
    network: Network,
    cases: Vec<Case>,
    /// Who answered a knock within the last tick or two, where, and when.
    reached: VecDeque<(Peer, Time)>,
    strikes: BTreeMap<PublicKey, Strikes>,
}

/// What `admission` proves about `key`, if its ticket is saved and its dealers are a known group's.
pub fn admit(network: &Network, key: PublicKey, admission: &Admission) -> Option<Admitted> {
    let admitted =
        admission.verify(network.genesis(), network.quorum(), network.rules().ticket_price);
    admitted.ok().filter(|_| admission.node == key)
}

impl Petitions {
    pub fn new(network: Network) -> Self {
        Self { network, cases: Vec::new(), reached: VecDeque::new(), strikes: BTreeMap::new() }
    }

    pub fn receive(
        &mut self,
        context: &mut Context,
        votes: &mut Votes,
        from: Peer,
        fact: Fact,
        admission: Option<&Admission>,
    ) {
        let book = &context.book;
        if from.key != fact.seat.key
            || !book.lacks(&fact)
            || !book.is_juror(&context.key, fact.position())
        {
            return;
        }
        let held = book.at(fact.position());
        let is_taken = held.is_none() && book.get(&fact.seat.key).is_some();
        if is_taken || held.is_some_and(|held| !self.may_follow(context, votes, &held, &fact)) {
            return;
        }
        if fact.is_departure() {
            self.strikes_of(context, fact.seat.key).asked_out = Some(fact.seat.stage);
        }
        // Only a node that leaves need not show that it can be reached.
        if held.is_some_and(|held| held.seat.address == fact.seat.address && fact.is_departure()) {
            return votes.endorse(context, fact, Ground::Request);
        }
        if !self.cases.iter().any(|case| case.fact == fact) {
            let ticket = admission.and_then(|admission| self.ticket(context, &fact, admission));
            if held.is_none() && ticket.is_none() {
                return;
            }
            self.open(context, fact, ticket.filter(|_| held.is_none()));
        }
        let Some(case) = self.cases.iter().find(|case| case.fact == fact) else { return };
        if case.awaits_echo && knocks::may_name(from, fact.seat.address) {
            knocks::check(context, fact.seat.peer(), case.token);
        }
        if let Some(Admitted { address, tx, .. }) = case.awaited_ticket {
            let retention = context.book.retention();
            let may_be_old = retention.horizon > 0 && !retention.remembers(fact.position());
            let (token, unless_retired) = (case.token, may_be_old.then_some(fact.seat.key));
            context.actions.push_back(Action::CheckSaved { token, address, tx, unless_retired });
        }
        case.conclude(context, votes);
    }

    /// Whether a seat may go from `held` to `fact` now.
    fn may_follow(&self, context: &Context, votes: &mut Votes, held: &Fact, fact: &Fact) -> bool {
        let (before, after) = (held.seat.stage, fact.seat.stage);
        if fact.move_count() > held.move_count() + 1 || held.is_retired() && !fact.is_retired() {
            return false;
        }
        // The seat has since moved to another process, whose disk this would void.
        if fact.move_count() < held.move_count() && fact.seat.address != held.seat.address {
            return false;
        }
        if before.is_live() && after == before.left() {
            return votes.can_spare(context, fact.position());
        }
        let latest = before.date().max(context.book.today().saturating_add(MOST_DATES_AHEAD));
        let counts = before.incarnations()..=before.incarnations() + 1;
        let is_next = counts.contains(&after.incarnations()) && after.date() <= latest;
        if fact.is_retired() && !held.is_retired() {
            return !before.is_live() && after == before;
        }
        // A leaver ends the incarnation that it has asked for, since it may never get it. That changes a
        // view, so only one in a row is free.
        if is_next
            && !fact.is_retired()
            && !before.is_live()
            && after != before
            && fact.is_departure()
        {
            let is_repeat = self.strikes.get(&fact.seat.key).is_some_and(|it| it.has_withdrawn);
            let is_free = !is_repeat && fact.seat.address == held.seat.address;
            return is_free || !self.backs_off(context.now, &fact.seat.key);
        }
        // A retired seat comes back only to fill a group. If it is not needed after all, it ends
        // the incarnation that it asked for.
        let is_wanted = after.is_live() == context.book.is_short();
        let is_return = is_next && if fact.is_retired() { is_wanted } else { after.is_live() };
        if is_return && after != before && context.ban_of(&fact.seat.key).is_some() {
            return false;
        }
        (is_return || after == before) && !self.backs_off(context.now, &fact.seat.key)
    }

    /// Whether the node must wait before it returns or moves again.
    pub fn backs_off(&self, now: Time, key: &PublicKey) -> bool {
        self.strikes.get(key).is_some_and(|it| now < it.free_at())
    }

    /// The ticket that entitles a newcomer to exactly `fact`, once it is found saved.
    fn ticket(&self, context: &Context, fact: &Fact, admission: &Admission) -> Option<Admitted> {
        if fact.seat.stage != Stage::SEATED || fact.moves != 0 {
            return None;
        }
        let admitted = admit(&self.network, fact.seat.key, admission)?;
        // Without an honest dealer among them, the joiner could have known the draw before paying.
        // Only a ticket in the form of release 0.1.0 leaves that check to the jury.
        let groups = context.book.roster().known_groups(Position::of(&admitted.address.0));
        let is_fair = admitted.is_vetted
            || groups.iter().any(|group| {
                group.count(|key| admitted.dealers.contains(key)) >= context.quorum().witnesses()
            });
        (is_fair && admitted.position == fact.position()).then_some(admitted)
    }

    fn open(&mut self, context: &mut Context, fact: Fact, awaited_ticket: Option<Admitted>) {
        let rival = self.addresses_of(fact.seat.key).find(|it| *it != fact.seat.address);
        self.cases.retain(|case| case.fact.seat.key != fact.seat.key);
        if self.cases.len() == MAX_CASES {
            self.cases.remove(0);
        }
        let (token, opened) = (context.random.random(), context.now);
        let awaits_echo = self.reached.iter().all(|(peer, _)| *peer != fact.seat.peer());
        self.cases.push(Case { fact, token, awaits_echo, awaited_ticket, opened, rival });
    }

    /// Where a node whose petition waits has answered knocks.
    pub fn addresses_of(&self, key: PublicKey) -> impl Iterator<Item = SocketAddr> {
        let cases = self.cases.iter().filter(move |case| case.fact.seat.key == key);
        cases.flat_map(|it| [(!it.awaits_echo).then_some(it.fact.seat.address), it.rival]).flatten()
    }

    /// `from` has answered a knock.
    pub fn echoed(&mut self, context: &mut Context, votes: &mut Votes, from: Peer, nonce: u64) {
        let is_awaited = |case: &&mut Case| {
            case.awaits_echo && (case.token, case.fact.seat.key) == (nonce, from.key)
        };
        if let Some(case) = self.cases.iter_mut().find(is_awaited) {
            case.awaits_echo = false;
            self.reached.truncate(MAX_CASES - 1);
            self.reached.push_front((case.fact.seat.peer(), context.now));
            case.conclude(context, votes);
        }
    }

    pub fn found_saved(&mut self, context: &mut Context, votes: &mut Votes, token: u64) {
        if let Some(case) = self.cases.iter_mut().find(|case| case.token == token)
            && case.awaited_ticket.take().is_some()
        {
            case.conclude(context, votes);
        }
    }

    /// Counts a return or a move against its node. Leaving costs nothing, so a node can always go.
    pub fn adopted(&mut self, context: &Context, before: Option<Fact>, fact: &Fact) {
        self.cases.retain(|case| context.book.lacks(&case.fact));
        let is_live = fact.seat.stage.is_live();
        let has_withdrawn = !is_live
            && before
                .is_some_and(|it| !it.seat.stage.is_live() && it.seat.stage != fact.seat.stage);
        let is_strike = is_live
            || has_withdrawn
            || before.is_some_and(|it| it.move_count() < fact.move_count());
        let has_left = !is_live && before.is_some_and(|it| it.seat.stage.is_live());
        let is_jurys = |seat: &thistle_overlay::Seat| seat.key == context.key;
        if (is_strike || has_left) && context.book.neighbours(fact.position()).iter().any(is_jurys)
        {
            let strikes = self.strikes_of(context, fact.seat.key);
            if is_strike {
                (strikes.count, strikes.latest) = (strikes.count.saturating_add(1), context.now);
                strikes.has_withdrawn = has_withdrawn;
            }
            if has_left && strikes.asked_out != Some(fact.seat.stage) {
                strikes.evictions = strikes.evictions.saturating_add(1);
            }
        }
    }

    fn strikes_of(&mut self, context: &Context, key: PublicKey) -> &mut Strikes {
        self.strikes.entry(key).or_insert(Strikes { latest: context.now, ..Strikes::default() })
    }

    /// Whether the node keeps being evicted and coming back. New disks and moves do not count.
    pub fn is_flapping(&self, key: &PublicKey) -> bool {
        self.strikes.get(key).is_some_and(|strikes| strikes.evictions >= FLAPPING_AT)
    }

    pub fn tick(&mut self, context: &Context) {
        self.reached.retain(|(_, at)| context.now < *at + context.tick);
        self.cases.retain(|case| context.now < case.opened + LONGEST_BACK_OFF);
        self.strikes.retain(|_, strikes| context.now < strikes.latest + FORGIVEN_AFTER);
    }
}

impl Case {
    fn conclude(&self, context: &mut Context, votes: &mut Votes) {
        if !self.awaits_echo && self.awaited_ticket.is_none() {
            votes.endorse(context, self.fact, Ground::Request);
        }
    }
}
