//! True facts that reach a node in another order than they were made in.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use thistle_overlay::{Cell, Position, Roster, Seat, cells};

use super::fleet::Fleet;
use super::wire::seconds;
use crate::adopting::polls::Agreement;
use crate::fetching::pages::page;
use crate::message::Message;
use crate::roster::book::Book;
use crate::roster::fact::Fact;

const SLEEPER: usize = 39;

type Groups = BTreeSet<BTreeSet<Position>>;

fn positions(seats: &[Seat]) -> Vec<Position> {
    seats.iter().map(|seat| seat.position).collect()
}

fn groups(roster: &Roster) -> Groups {
    let cells = cells(&positions(roster.live()), roster.quorum().size(), Cell::ALL);
    cells.into_iter().map(|(_, members)| BTreeSet::from_iter(members)).collect()
}

/// What a node missed.
struct Absence {
    fleet: Fleet,
    /// Every group that the fleet has had.
    real: Groups,
    /// Each departure, with the news that its own jury made of it.
    departures: Vec<(Fact, Message)>,
    /// Two members of its group.
    liars: Vec<usize>,
}

impl Absence {
    /// Eight nodes join, and after each another retires.
    fn new(seed: u64) -> Self {
        let mut fleet = Fleet::found(40, seed);
        let own = fleet.jury(SLEEPER);
        let (mut real, news) = (groups(fleet.roster()), Rc::new(RefCell::new(Vec::new())));
        fleet.kill(SLEEPER);
        fleet.run_until(seconds(60), Fleet::is_settled);
        let heard = news.clone();
        fleet.filter = Some(Box::new(move |_, _, message| {
            if let Message::News { fact, .. } = &message
                && fact.is_departure()
                && heard.borrow().iter().all(|(other, _)| other != fact)
            {
                heard.borrow_mut().push((*fact, message.clone()));
            }
            Some(message)
        }));
        for leaver in (7..SLEEPER).filter(|number| !own.contains(number)).take(8) {
            real.extend(groups(fleet.roster()));
            fleet.join();
            fleet.run_until(seconds(10), Fleet::is_settled);
            real.extend(groups(fleet.roster()));
            fleet.act(leaver, |node, now| node.retire(now));
            fleet.run_until(seconds(10), |it| it.all_see(leaver, |stage| !stage.is_live()));
            fleet.kill(leaver);
        }
        real.extend(groups(fleet.roster()));
        Self { fleet, real, departures: news.take(), liars: own[..2].to_vec() }
    }

    /// The sleeper hears of departures only, and the liars agree to whatever members it names.
    fn wake_among_liars(&mut self) {
        let liars = self.liars.clone();
        self.fleet.filter = Some(Box::new(move |from, to, mut message| {
            match &mut message {
                _ if to != SLEEPER => {}
                Message::Facts(facts) | Message::Found(facts) => facts.retain(Fact::is_departure),
                Message::News { fact, .. } if !fact.is_departure() => return None,
                Message::Members(answers) if liars.contains(&from) => {
                    answers.iter_mut().for_each(|(_, answer)| *answer = Agreement::Has);
                }
                _ => {}
            }
            Some(message)
        }));
        self.fleet.start(SLEEPER);
    }

    #[track_caller]
    fn assert_only_real_groups(&self) {
        let roster = self.fleet.node(SLEEPER).roster();
        for position in (0..1024).map(|step| Position(step << 54)) {
            for group in roster.known_groups(position) {
                let members = BTreeSet::from_iter(positions(group.members()));
                assert!(self.real.contains(&members), "it trusts a group that never was");
            }
        }
    }
}

#[test]
fn a_node_that_is_told_only_the_departures_that_it_missed_trusts_no_group_that_never_was() {
    for (seed, is_shown_certificates) in [(1, true), (2, false), (3, true)] {
        let mut absence = Absence::new(seed);
        absence.wake_among_liars();
        for (_, news) in absence.departures.iter().filter(|_| is_shown_certificates) {
            absence.fleet.forge(absence.liars[0], SLEEPER, news);
        }
        absence.fleet.run_for(seconds(200));
        absence.assert_only_real_groups();

        absence.fleet.filter = None;
        absence.fleet.run_until(seconds(30), Fleet::is_settled);
        absence.real.extend(groups(absence.fleet.roster()));
        absence.assert_only_real_groups();
    }
}

/// A catch-up takes arrivals before departures, so on its way members meet that never did.
#[test]
fn signers_that_met_only_amid_a_catch_up_are_no_group_also_after_a_restart() {
    let mut absence = Absence::new(4);
    absence.fleet.nodes[SLEEPER].is_eager = false;
    absence.fleet.start(SLEEPER);
    absence.fleet.run_until(seconds(30), Fleet::agrees);
    let Absence { fleet, real, .. } = &absence;
    let history = crate::roster::history::History::load(&fleet.nodes[SLEEPER].disk).unwrap();
    let mut visits = 0;
    for position in (0..1024).map(|step| Position(step << 54)) {
        history.find_in_past(fleet.node(SLEEPER).roster(), position, |nearest| {
            assert!(real.contains(&BTreeSet::from_iter(positions(&nearest[..7]))));
            visits += 1;
            None::<()>
        });
    }
    assert!(visits > 0);
}

/// No node has the members that all must come to, and two never answer.
#[test]
fn rosters_that_a_power_cut_left_with_different_facts_are_merged() {
    for seed in 0..8 {
        let mut fleet = Fleet::found_patient(14, seed);
        fleet.nodes.iter_mut().for_each(|node| node.is_eager = false);
        let news = [10, 11, 12, 13].map(|leaver| {
            let (fact, jury) = (fleet.fact(leaver).left(), fleet.jury(leaver));
            let signers = Vec::from_iter(jury[..5].iter().map(|juror| fleet.seat(*juror)));
            Message::News { fact, certificate: fleet.certificate(&signers, &fact), relay: None }
        });
        fleet.cut(|from, _| from != 13);
        (8..14).for_each(|number| fleet.kill(number));
        (0..8).for_each(|number| fleet.forge(13, number, &news[number % 4]));
        fleet.run_for(seconds(1));
        assert!((0..8).all(|number| fleet.node(number).roster().live().len() == 13));

        (0..8).for_each(|number| fleet.kill(number));
        fleet.filter = None;
        (0..8).for_each(|number| fleet.start(number));
        fleet.run_until(seconds(30), |it| it.agrees() && it.roster().live().len() == 10);
    }
}

/// Seed 2 misses two departures, one on either side of the first page's end. Seeds 0 and 1 back its later
/// pages, which beat the other seeds', and agree to any members.
#[test]
fn a_first_roster_whose_pages_differ_in_age_has_no_group_that_never_was() {
    for seed in 1..=4 {
        let mut fleet = Fleet::found_patient(160, seed);
        let (newcomer, mut real) = (fleet.add(), groups(fleet.roster()));
        let stale = Book::load(&fleet.nodes[2].disk, fleet.network.quorum()).unwrap();
        fleet.cut(|_, to| to == 2);
        for leaver in fleet.numbers_of(&fleet.roster().live()[127..129]).into_iter().rev() {
            fleet.act(leaver, |node, now| node.retire(now));
            fleet.run_for(seconds(1));
            assert!(!fleet.seat(leaver).stage.is_live());
            real.extend(groups(fleet.roster()));
        }
        let mut stale_pages = BTreeMap::new();
        fleet.filter = Some(Box::new(move |from, to, message| match message {
            _ if to == 2 && from != newcomer => None,
            Message::Fetch { id, extent, span, with_facts } if span.first.0 > 0 => {
                stale_pages.insert((to, id), page(&stale, id, extent, span, with_facts));
                Some(message)
            }
            Message::Page { id, .. } if from != 2 => match stale_pages.get(&(from, id)) {
                Some(page) => page.clone().filter(|_| from < 2),
                None => Some(message),
            },
            Message::Members(answers) if from < 2 => {
                Some(Message::Members(answers.iter().map(|it| (it.0, Agreement::Has)).collect()))
            }
            _ => Some(message),
        }));
        fleet.start(newcomer);
        fleet.run_until(seconds(5), |it| !it.node(newcomer).roster().live().is_empty());
        assert!(groups(fleet.node(newcomer).roster()).is_subset(&real), "seed {seed}");
    }
}
