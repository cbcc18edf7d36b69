//! What the host sees of levels.

use thistle_protocol::Level;

use super::Membership;
use crate::LevelStatus;
use crate::causes::Ground;

impl Membership {
    /// The level whose rules the node must follow. It is in the store by the time that it shows here.
    pub fn level(&self) -> Level {
        self.ascent.active()
    }

    /// How far the node and its fleet have come.
    pub fn level_status(&self) -> LevelStatus {
        self.ascent.status()
    }

    /// Says whether the host is sealed in all its cells. While it is not, it helps neither to evict a
    /// straggler nor to make the switch due, since its hearings may need the last one that went.
    pub fn set_sealed(&mut self, is_sealed: bool) {
        self.ascent.is_sealed = is_sealed;
    }

    /// Says whether a cell has lately stalled anywhere. No switch is due then: the members that it waits for may
    /// have been evicted, and could not be heard at a level that they lack.
    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.ascent.is_stalled = is_stalled;
    }

    pub(super) fn tick_levels(&mut self) {
        let straggler = self.ascent.tick(&mut self.context);
        if let Some(fact) = straggler.and_then(|position| self.context.book.at(position)) {
            self.votes.endorse_if_spared(&mut self.context, fact.left(), Ground::OldLevel);
        }
    }
}
