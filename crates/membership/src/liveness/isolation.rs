//! Notices that no group in the roster answers any more. The roster cannot be mended from within then.

use std::collections::BTreeSet;

use thistle_overlay::{Peer, Position};

use crate::context::Context;
use crate::liveness::watch::{GRACE_TICKS, Watch};

/// After this many ticks without company the node pings its group, which may have had nothing to say.
const PING_AFTER_TICKS: u32 = 5;
/// This many members are company, whatever their groups.
const CROWD: usize = 64;

#[derive(Default)]
pub struct Isolation {
    /// Ticks since a majority of one group had been heard, at the addresses in the roster. Fewer may
    /// not include the `f+1` honest members whose word a fact needs.
    ticks: u32,
    heard: BTreeSet<Position>,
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
            self.heard.insert(seat.position);
        }
    }

    pub fn tick(&mut self, context: &mut Context, watch: &mut Watch) {
        let roster = context.book.roster();
        let is_company = |position: &Position| {
            let group = roster.group(*position);
            let heard = group.members().iter().filter(|seat| self.heard.contains(&seat.position));
            heard.count() >= context.quorum().majority()
        };
        let company = self.heard.iter().copied().find(is_company);
        if self.heard.len() == CROWD || company.is_some() {
            (*self, context.company) = (Self::default(), company);
        }
        self.ticks = self.ticks.saturating_add(1);
        if let Some(own) = context.seat().filter(|_| self.ticks == PING_AFTER_TICKS) {
            let group = roster.group(own.position);
            group.members().iter().for_each(|seat| watch.probe(context, *seat));
        }
    }

    /// Whether that has lasted for a grace period.
    pub fn is_lasting(&self) -> bool {
        self.ticks > GRACE_TICKS
    }
}
