//! Notices that no group in the roster answers any more. The roster cannot be mended from within then.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use thistle_overlay::{Peer, Position, cells};

use crate::context::Context;
use crate::liveness::watch::{GRACE_TICKS, Watch};
use crate::roster::fact::Fact;
use crate::roster::history::neighbourhood;

/// After this many ticks without company the node pings its group, which may have had nothing to say.
const PING_AFTER_TICKS: u32 = 5;
/// This many members are company, whatever their groups.
const CROWD: usize = 64;

#[derive(Default)]
pub struct Isolation {
    /// Ticks since a majority of one group had been heard, at the addresses in the roster. Fewer may
    /// not include the `f+1` honest members whose word a fact needs.
    ticks: u32,
    /// Each member that has been heard since, and at which of those ticks it last was.
    heard: BTreeMap<Position, u32>,
    /// A member has told it of this, and it has not been able to adopt it.
    missed: Option<Fact>,
}

impl Isolation {
    /// A seat that is no member gets in only through its own group, so no other is company to it.
    pub fn heard_from(&mut self, context: &Context, from: &Peer) {
        if self.heard.len() < CROWD
            && let Some(seat) = context.book.roster().get_resident(&from.key)
            && seat.stage.is_live()
            && seat.address == from.address
            && seat.key != context.key
            && context.seat().is_none_or(|own| {
                own.stage.is_live() || context.book.neighbours(own.position).contains(seat)
            })
        {
            self.heard.insert(seat.position, self.ticks);
        }
    }

    pub fn told(&mut self, context: &Context, from: &Peer, facts: &[Fact]) {
        if context.book.roster().get_resident(&from.key).is_some_and(|seat| seat.stage.is_live()) {
            self.missed =
                self.missed.iter().chain(facts).copied().find(|it| context.book.lacks(it));
        }
    }

    pub fn tick(&mut self, context: &mut Context, watch: &mut Watch) {
        let (roster, quorum) = (context.book.roster(), context.quorum());
        let is_company = |position: &Position| {
            let group = roster.group(*position);
            let heard = group.members().iter().filter(|it| self.heard.contains_key(&it.position));
            heard.count() >= quorum.majority()
        };
        let company = self.heard.keys().copied().find(is_company);
        if self.heard.len() == CROWD || company.is_some() {
            (*self, context.company) = (Self::default(), company);
        } else if self.ticks >= PING_AFTER_TICKS {
            // Any of them may hold a liar, so each gets its turn.
            context.company = self.witnessed(context).choose(&mut context.random).copied();
        }
        self.missed.take_if(|fact| !context.book.lacks(fact));
        self.ticks = self.ticks.saturating_add(1);
        if let Some(own) = context.seat().filter(|_| self.ticks.is_multiple_of(PING_AFTER_TICKS)) {
            let group = roster.group(own.position);
            group.members().iter().for_each(|seat| watch.probe(context, *seat));
        }
    }

    /// An address of each nearby group of which it has lately heard `f+1`.
    fn witnessed(&self, context: &Context) -> Vec<Position> {
        let (roster, quorum) = (context.book.roster(), context.quorum());
        let Some(own) = context.seat() else { return Vec::new() };
        let near = neighbourhood(roster, own.position);
        let members = Vec::from_iter(roster.live_under(near).iter().map(|seat| seat.position));
        let is_heard =
            |it: &&Position| self.heard.get(it).is_some_and(|at| self.ticks - at <= GRACE_TICKS);
        let mut groups = cells(&members, quorum.size(), near.cell());
        groups.retain(|(_, group)| group.iter().filter(is_heard).count() >= quorum.witnesses());
        groups.into_iter().map(|(cell, _)| cell.first()).collect()
    }

    /// Whether that has lasted for a grace period. While an honest member is heard and has no news,
    /// the rest are only down.
    pub fn is_lasting(&self, context: &Context) -> bool {
        self.ticks > GRACE_TICKS
            && (context.company.is_none() || self.missed.is_some() || context.pending.len() > 0)
    }
}
