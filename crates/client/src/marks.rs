//! What still waits at a gateway.
//!
//! A *mark* follows each batch of messages, and the gateway returns it once it has forwarded them. Until then
//! silence says nothing about the nodes, and a repeat would only join the queue.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;
use thistle_protocol::pace::{LONGEST_TIMEOUT, SLOW};

/// A mark that takes no more than this beyond the quickest has stood in no queue.
const JITTER: Duration = Duration::from_millis(20);
/// So much may join a slow queue: two of a connection's turns. The rest waits in the host, in its order of priority.
const QUEUED_BYTES: usize = 16 * 1024;
/// A line is taken to stand for so many times its wait, up to the time between an idle wallet's requests.
const WAITS_REMEMBERED: u32 = 4;
const LONGEST_MEMORY: Duration = Duration::from_secs(30);
/// A gateway that says for longer than this that a message is in line may lie.
const LONGEST_LINE: Duration = Duration::from_secs(120);

struct Sent {
    at: Time,
    call: Option<u64>,
    bytes: usize,
}

/// Messages are numbered from 1, and a mark is the number of the last before it.
#[derive(Default)]
pub(crate) struct Marks {
    last: u64,
    marked: Option<u64>,
    returned: Option<u64>,
    /// The quickest return of a mark. Nothing is followed before the first, since older gateways return none.
    quickest: Option<Duration>,
    first_marked_at: Time,
    /// The last messages, oldest first.
    waiting: VecDeque<Sent>,
    waiting_bytes: usize,
    /// How long the last mark was in line, and until when that stands for the gateway's load.
    last_wait: (Duration, Time),
    /// Since then the gateway has said that more is in line.
    is_told: bool,
}

impl Marks {
    /// Another connection is used, or none.
    pub fn restart(&mut self) {
        *self = Self { last: self.last, ..Self::default() };
    }

    /// Gives the message's number.
    pub fn send(&mut self, now: Time, call: Option<u64>, bytes: usize) -> u64 {
        if self.quickest.is_some() {
            self.waiting.push_back(Sent { at: now, call, bytes });
            self.waiting_bytes += bytes;
        }
        self.last += 1;
        self.last
    }

    pub fn take(&mut self, now: Time) -> Option<u64> {
        match self.marked {
            None => self.first_marked_at = now,
            Some(marked) if marked == self.last || self.quickest.is_none() => return None,
            Some(_) => {}
        }
        Some(*self.marked.insert(self.last))
    }

    fn passed(&self) -> u64 {
        self.last - self.waiting.len() as u64
    }

    pub fn is_waiting(&self, number: u64) -> bool {
        number > self.passed()
    }

    /// Takes a mark that has come back. Gives the number, call and time of each request that a queue has delayed,
    /// or `None` if the gateway only says that messages are still in line.
    pub fn pass(&mut self, now: Time, mark: u64) -> Option<Vec<(u64, u64, Time)>> {
        let (passed, mark) = (self.passed(), mark.min(self.marked?));
        self.is_told = self.returned >= Some(mark);
        if self.is_told {
            return None;
        }
        self.returned = Some(mark);
        let Some(mut quickest) = self.quickest else {
            self.quickest = Some(now - self.first_marked_at);
            return Some(Vec::new());
        };
        let mut delayed = Vec::new();
        let count = mark.saturating_sub(passed);
        for (number, sent) in (passed + 1..).zip(self.waiting.drain(..count as usize)) {
            let took = now - sent.at;
            (quickest, self.waiting_bytes) = (quickest.min(took), self.waiting_bytes - sent.bytes);
            if took > quickest + JITTER {
                delayed.extend(sent.call.map(|call| (number, call, sent.at)));
            }
            let wait = took - quickest;
            let memory = (wait * WAITS_REMEMBERED).clamp(LONGEST_TIMEOUT, LONGEST_MEMORY);
            self.last_wait = (wait, now + memory);
        }
        self.quickest = Some(quickest);
        Some(delayed)
    }

    fn wait(&self, now: Time) -> Duration {
        let wait = self.waiting.front().map(|sent| now - sent.at).unwrap_or_default();
        wait.saturating_sub(self.quickest.unwrap_or_default())
    }

    /// Whether some message stands in a queue now.
    pub fn is_queued(&self, now: Time) -> bool {
        self.wait(now) > JITTER
    }

    /// Whether the gateway has said so, and may still be believed.
    pub fn is_in_line(&self, now: Time) -> bool {
        self.is_told && self.is_queued(now) && self.wait(now) < LONGEST_LINE
    }

    /// How long that queue is, or has just been.
    pub fn line(&self, now: Time) -> Duration {
        let (wait, until) = self.last_wait;
        self.wait(now).max(if now < until { wait } else { Duration::ZERO })
    }

    /// How far apart upkeep may begin. Thousands of hosts may share the line, and each must leave most of it to what is awaited.
    pub fn upkeep_gap(&self, now: Time) -> Duration {
        (self.line(now) * WAITS_REMEMBERED).min(LONGEST_LINE)
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.waiting_bytes < QUEUED_BYTES || self.wait(now) <= SLOW
    }
}
