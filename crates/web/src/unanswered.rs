//! How much may still be on its way to the gateway.
//!
//! A browser shows only what it has not handed to the kernel, which takes megabytes. Requests would time out
//! in there, and their repeats would queue behind them. Answers are the only sign that the queue moves.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;

/// More than a usual payment, and an eighth of what a gateway forwards for a wallet in a second.
const MOST_BYTES: usize = 128 * 1024;
/// A message that has had no answer for so long may have gone to a node that is down.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Unanswered {
    /// When each message stops counting, and its size.
    messages: VecDeque<(Time, usize)>,
    bytes: usize,
}

impl Unanswered {
    pub fn sent(&mut self, now: Time, bytes: usize) {
        self.messages.push_back((now + PATIENCE, bytes));
        self.bytes += bytes;
    }

    /// The queue keeps its order, so any answer shows that the oldest message has left it.
    pub fn answered(&mut self) {
        self.bytes -= self.messages.pop_front().map_or(0, |(_, bytes)| bytes);
    }

    pub fn room_bytes(&mut self, now: Time) -> usize {
        while self.messages.front().is_some_and(|(end, _)| *end <= now) {
            self.answered();
        }
        MOST_BYTES.saturating_sub(self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_make_room_and_so_does_time_if_nodes_are_silent() {
        let (mut unanswered, start) = (Unanswered::default(), Time(0));
        (0..3).for_each(|_| unanswered.sent(start, MOST_BYTES / 2));
        for room in [0, MOST_BYTES / 2] {
            unanswered.answered();
            assert_eq!(unanswered.room_bytes(start + PATIENCE / 2), room);
        }
        assert_eq!(unanswered.room_bytes(start + PATIENCE), MOST_BYTES);
        unanswered.answered();
        assert_eq!(unanswered.room_bytes(start + PATIENCE), MOST_BYTES);
    }
}
