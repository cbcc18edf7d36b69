//! The times when a host was late for its own timers: stopped, off the processor, or in a long turn.
//!
//! Requests and replies wait for it then, which says nothing of the link or of the nodes.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;
use thistle_protocol::pace::SLOW;

/// A shorter one makes nothing seem late.
const SHORTEST: Duration = Duration::from_millis(20);
/// A thread that is this late twice in a row has more work than it can do. Once may be the machine's fault.
const LONG: Duration = Duration::from_millis(100);
/// Under load a host wants a turn this often, or a pause that ends before its next timer would go unseen.
const PULSE: Duration = Duration::from_millis(50);
const REMEMBERED: usize = 256;

#[derive(Default)]
pub(crate) struct Pauses {
    /// When the next turn should begin.
    due: Option<Time>,
    /// When it should only for that.
    pub pulse: Option<Time>,
    /// When each began and ended. The latest is last.
    past: VecDeque<(Time, Time)>,
    /// The last two long ones.
    long: [Option<(Time, Time)>; 2],
}

impl Pauses {
    /// A turn has ended.
    pub fn expect(&mut self, now: Time, due: Option<Time>, is_loaded: bool) {
        self.pulse = is_loaded.then(|| now + PULSE);
        self.due = due.into_iter().chain(self.pulse).min();
    }

    /// The host has been told the time.
    pub fn wake(&mut self, now: Time) {
        let Some(due) = self.due.filter(|due| now - *due >= SHORTEST) else { return };
        self.past.pop_back_if(|(began, _)| *began == due);
        if self.past.len() == REMEMBERED {
            self.past.pop_front();
        }
        self.past.push_back((due, now));
        if now - due >= LONG {
            let before = self.long[1].filter(|(began, _)| *began != due).or(self.long[0]);
            self.long = [before, Some((due, now))];
        }
    }

    /// Whether the host's turns have just been long.
    pub fn is_crowded(&self, now: Time) -> bool {
        let [Some((_, first_ended)), Some((began, ended))] = self.long else { return false };
        began - first_ended < SLOW && now - ended < SHORTEST
    }

    /// Whether a long one has, so that requests may be waiting for room only because of it.
    pub fn has_just_ended(&self, now: Time) -> bool {
        let mut recent = self.past.iter().rev().take_while(|(_, ended)| now - *ended < SLOW);
        recent.any(|(began, ended)| *ended - *began > SLOW / 2)
    }

    /// How much of the time since `sent_at` an answer may have lost to them. Only two can have held it up, one
    /// on each way. So a slow host still notices a link that is slower yet.
    pub fn excuse(&self, sent_at: Time) -> Duration {
        let since = self.past.iter().rev().take_while(|(_, ended)| *ended > sent_at);
        let lengths = since.map(|(began, ended)| *ended - sent_at.max(*began));
        let longest =
            |[first, second]: [Duration; 2], it| [first.max(it), second.max(first.min(it))];
        lengths.fold([Duration::ZERO; 2], longest).into_iter().sum()
    }
}
