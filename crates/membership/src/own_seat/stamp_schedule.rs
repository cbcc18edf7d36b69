//! When stamps are due. Every write reaches its first juror within [`GAP`], its second within twice
//! that, and so on. That is all that bounds the rollback which goes unseen.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;

pub const GAP: Duration = Duration::from_millis(250);
/// A node that is awake anyway sends a stamp this much early, and spares itself a wake-up.
const EARLY: Duration = Duration::from_millis(125);

const _: () = assert!(EARLY.as_millis() < GAP.as_millis());

/// What the writes between two stamps are still owed.
struct Owed {
    due: Time,
    jurors: usize,
}

#[derive(Default)]
pub struct StampSchedule {
    owed: VecDeque<Owed>,
    /// The earliest of theirs.
    due: Option<Time>,
    rests_until: Time,
    writes_since_stamp: u32,
}

impl StampSchedule {
    /// There is news for so many jurors.
    pub fn owe(&mut self, now: Time, jurors: usize) {
        match self.owed.back_mut() {
            Some(last) if self.writes_since_stamp > 0 => last.jurors = last.jurors.max(jurors),
            Some(_) => self.owed.push_back(Owed { due: now + GAP, jurors }),
            None => self.owed.push_back(Owed { due: now.max(self.rests_until), jurors }),
        }
        self.writes_since_stamp = self.writes_since_stamp.saturating_add(1);
        self.find_due();
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.due
    }

    fn find_due(&mut self) {
        self.due = self.owed.iter().map(|owed| owed.due).min();
    }

    /// Whether a stamp is worth sending ahead of its time. A node that writes all the time would only
    /// send twice as many.
    pub fn is_near(&self, now: Time) -> bool {
        let lead = if self.writes_since_stamp > 1 { Duration::ZERO } else { EARLY };
        self.next_deadline().is_some_and(|due| due <= now + lead)
    }

    /// The next juror in turn has been stamped.
    pub fn note_stamp(&mut self, now: Time) {
        self.owed.retain_mut(|owed| {
            (owed.due, owed.jurors) = (owed.due + GAP, owed.jurors.saturating_sub(1));
            owed.jurors > 0
        });
        (self.rests_until, self.writes_since_stamp) = (now + GAP, 0);
        self.find_due();
    }
}
