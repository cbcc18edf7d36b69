//! Which parts a turn runs.
//!
//! A node at work stamps, is stamped and hears its wards several times a second, and the other parts have
//! something to do once in seconds. Their earliest deadline is kept here, so that most turns touch none of them.

use thistle_protocol::Time;
use thistle_store::{Store, StoreError};

use super::Membership;

pub(super) struct Agenda {
    /// Zero from a call that may have moved it until the next turn.
    others_due: Time,
    lookout_due: Option<Time>,
    /// A seat has talked, and the quick eviction has yet to take that in.
    pub has_heard: bool,
    has_unanswered_pings: bool,
}

impl Agenda {
    pub const STIRRED: Self = Self {
        others_due: Time(0),
        lookout_due: None,
        has_heard: true,
        has_unanswered_pings: true,
    };

    fn due(&self) -> Time {
        self.lookout_due.map_or(self.others_due, |due| due.min(self.others_due))
    }
}

impl Membership {
    /// Must begin every call that can give work to any part but the stamps.
    pub(super) fn wake(&mut self, now: Time) {
        (self.context.now, self.agenda) = (now, Agenda::STIRRED);
    }

    /// Whether [`Self::silent_members`] has any. It is cheap.
    pub fn misses_any(&self, now: Time) -> bool {
        self.agenda.has_unanswered_pings && self.silent_members(now).next().is_some()
    }

    /// When [`Self::advance`] must next be called.
    pub fn next_deadline(&self) -> Option<Time> {
        let (others, quick_eviction) = match self.agenda.others_due {
            Time(0) => (self.find_due(), self.quick_eviction.next_deadline()),
            kept => (kept, self.agenda.lookout_due),
        };
        let deadlines = [
            Some(others),
            quick_eviction,
            self.is_unsettled.then_some(self.context.now),
            self.stamper.next_stamp(),
            self.keeper.next_deadline(&self.context),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Does whatever is due. It is cheap when nothing is.
    pub fn advance(&mut self, now: Time, store: &mut dyn Store) -> Result<(), StoreError> {
        self.context.now = now;
        self.stamper.stamp_if_due(&mut self.context, self.life.record.held);
        if self.agenda.has_heard {
            self.quick_eviction.take_in_talk(&self.context, &(&self.absences, &self.petitions));
            (self.agenda.has_heard, self.agenda.lookout_due) =
                (false, self.quick_eviction.next_deadline());
        }
        if self.agenda.due() <= now || self.is_unsettled || !self.quick_eviction.is_current() {
            self.advance_all(now, store)?;
            let has_unanswered_pings = self.silent_members(Time(u64::MAX)).next().is_some();
            self.agenda = Agenda {
                others_due: self.find_due(),
                lookout_due: self.quick_eviction.next_deadline(),
                has_heard: false,
                has_unanswered_pings,
            };
        } else if cfg!(debug_assertions) {
            self.check_rest(now, store)?;
        }
        self.keeper.save(&self.context, store);
        self.context.book.end_loans();
        self.check()
    }

    /// Runs the parts that were not woken, which must have had nothing to do.
    fn check_rest(&mut self, now: Time, store: &mut dyn Store) -> Result<(), StoreError> {
        let kept = (self.agenda.others_due, self.agenda.lookout_due);
        let before = (kept, self.context.actions.len(), self.standing);
        self.advance_all(now, store)?;
        let found = (self.find_due(), self.quick_eviction.next_deadline());
        let after = (found, self.context.actions.len(), self.standing);
        assert_eq!(before, after, "a part of membership had work, and was not woken");
        Ok(())
    }
}
