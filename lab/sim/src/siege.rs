//! Trials in which the adversary decides who learns which fact, and when.
//!
//! Real gossip brings all rosters level within a few messages, so a storm seldom finds nodes far
//! apart. In a siege it is cut. The simulator holds every node's key, so it can certify any fact
//! that a jury could, and it tells them to nodes one by one, in any order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use thistle_membership::wire::{self, Fact, Vouch};
use thistle_overlay::{Prefix, Roster, Seat};
use thistle_protocol::{Message, position_of};
use thistle_world::{Filter, Id, Verdict};

use crate::failure::Checked;
use crate::trial::Trial;

#[derive(Default)]
pub struct Siege {
    /// Every fact so far, the outdated ones too.
    issued: Vec<Fact>,
    /// What nodes have asked for their own seats.
    petitions: Rc<RefCell<BTreeSet<Fact>>>,
    blockade: Option<Filter>,
}

fn lacks(roster: &Roster, fact: &Fact) -> bool {
    roster.at(fact.seat.position).is_some_and(|seat| seat.stage < fact.seat.stage)
}

impl Trial {
    /// Cuts the gossip.
    pub fn lay_siege(&mut self) {
        let petitions = self.siege.petitions.clone();
        self.siege.blockade = Some(self.world.filter(move |envelope| {
            let Message::Membership(bytes) = &envelope.message else { return Verdict::Pass };
            match wire::Message::decode(bytes) {
                Some(wire::Message::Petition { fact, .. }) => {
                    petitions.borrow_mut().insert(fact);
                }
                Some(
                    wire::Message::Pong { .. }
                    | wire::Message::AskMembers(_)
                    | wire::Message::Members(_)
                    | wire::Message::Recall { .. }
                    | wire::Message::Recalled { .. },
                ) => return Verdict::Pass,
                _ => {}
            }
            Verdict::Drop
        }));
    }

    /// Evicts some nodes, so that they can come back as newcomers.
    pub fn thin_out(&mut self) -> Checked {
        for _ in 0..self.random.random_range(0..=self.shape.founders - self.shape.quorum.size()) {
            self.evict();
        }
        self.tell_everyone();
        self.run_for(self.shape.lull)
    }

    /// Brings everyone level, and lets gossip flow again.
    pub fn raise_siege(&mut self) -> Checked {
        let Some(blockade) = self.siege.blockade.take() else { return Ok(()) };
        self.tell_everyone();
        self.run_for(self.shape.lull)?;
        self.world.lift(blockade);
        Ok(())
    }

    fn tell_everyone(&mut self) {
        let facts = self.siege.issued.clone();
        self.world.nodes().into_iter().for_each(|id| self.tell(id, &facts));
    }

    /// Gives a node those of `facts` that it lacks, each certified by the jury that it knows.
    pub fn tell(&mut self, id: Id, facts: &[Fact]) {
        self.tell_if(id, facts, lacks);
    }

    /// The same for those that `is_told`, given the node's roster.
    pub fn tell_if(&mut self, id: Id, facts: &[Fact], is_told: fn(&Roster, &Fact) -> bool) {
        let Some(mut roster) = self.world.node(id).map(|node| node.roster().clone()) else {
            return;
        };
        for fact in facts {
            if is_told(&roster, fact) {
                self.certify_to(id, fact, &roster);
                roster.merge(fact.seat);
            }
        }
    }

    /// Shows a node the certificate that a jury with `roster` would make.
    pub fn certify_to(&mut self, id: Id, fact: &Fact, roster: &Roster) {
        let (network, quorum) = (self.world.network().id(), self.shape.quorum);
        let mut jury = roster.nearest(fact.seat.position, quorum.size() + 1);
        jury.retain(|seat| seat.key != fact.seat.key);
        jury.truncate(quorum.majority());
        let juror = |seat: &Seat| self.world.id_of(&seat.key).expect("a juror is a node");
        let sign = |seat: &Seat| {
            (seat.position, Vouch::new(self.world.secret(juror(seat)), network, fact, roster))
        };
        let news = wire::Message::News {
            fact: *fact,
            certificate: jury.iter().map(sign).collect(),
            relay: None,
        };
        let bearer =
            jury.iter().map(juror).find(|juror| *juror != id).expect("a jury has several members");
        self.world.deliver(bearer, id, Message::Membership(news.encode()));
    }

    /// The seats as all facts so far leave them.
    fn latest_seats(&self) -> Roster {
        let mut roster = self.world.roster();
        for fact in &self.siege.issued {
            roster.merge(fact.seat);
        }
        roster
    }

    /// Makes a fact, which only the liars know so far.
    pub fn issue(&mut self, fact: Fact) {
        self.world.trace(format_args!("issue {:?}", fact.seat));
        self.siege.issued.push(fact);
        for id in self.world.nodes() {
            if self.world.is_lying(id) {
                self.tell(id, &[fact]);
            }
        }
    }

    fn whisper(&mut self, fact: Fact) -> Option<()> {
        let listener = *self.world.nodes().choose(&mut self.random)?;
        self.tell(listener, &[fact]);
        Some(())
    }

    /// Issues the fact that a node has left.
    pub fn eviction(&mut self, id: Id) -> Fact {
        let seat = *self.latest_seats().get(&self.world.peer(id).key).expect("it is a founder");
        let fact = Fact { seat, moves: 0 }.left();
        self.issue(fact);
        fact
    }

    pub fn open_petitions(&self) -> Vec<Fact> {
        let roster = self.latest_seats();
        self.siege.petitions.borrow().iter().filter(|fact| lacks(&roster, fact)).copied().collect()
    }

    /// The seeds are never evicted, so every roster keeps a whole group.
    pub fn evict(&mut self) -> Option<()> {
        let (roster, seeds) = (self.latest_seats(), &self.world.network().seeds);
        let aim = self.contested().filter(|_| self.random.random_bool(0.8));
        let mut seats = aim.map_or_else(
            || roster.live().to_vec(),
            |address| roster.nearest(position_of(&address), self.shape.quorum.size()),
        );
        seats.retain(|seat| seeds.iter().all(|seed| seed.key != seat.key));
        let victim = self.world.id_of(&seats.choose(&mut self.random)?.key)?;
        let fact = self.eviction(victim);
        self.whisper(fact)
    }

    /// Lets a node return, or retire.
    pub fn grant(&mut self) -> Option<()> {
        let fact = *self.open_petitions().choose(&mut self.random)?;
        self.issue(fact);
        self.whisper(fact)
    }

    /// Tells one node a few facts.
    pub fn rumour(&mut self) -> Option<()> {
        let mut facts = self.siege.issued.clone();
        facts.retain(|_| self.random.random_bool(0.4));
        facts.shuffle(&mut self.random);
        let id = *self.world.nodes().choose(&mut self.random)?;
        self.tell(id, &facts);
        Some(())
    }

    /// Tells many nodes all that one knows, or all that there is, so that they can seal together.
    pub fn convene(&mut self) -> Option<()> {
        let speaker = *self.world.nodes().choose(&mut self.random)?;
        let roster = if self.random.random() {
            self.world.node(speaker)?.roster().clone()
        } else {
            self.latest_seats()
        };
        let mut facts: Vec<Fact> =
            roster.seats_under(Prefix::ROOT).map(|seat| Fact { seat: *seat, moves: 0 }).collect();
        facts.shuffle(&mut self.random);
        let share = self.random.random_range(0.4..1.0);
        let spared = if self.random.random() { self.knowers() } else { Vec::new() };
        for id in self.world.nodes() {
            if self.random.random_bool(share) && !spared.contains(&id) {
                self.tell(id, &facts);
            }
        }
        Some(())
    }
}
