//! How many bytes of requests and their replies a host has on their way, to all nodes together.
//!
//! There is one signal: the time from a call's first send to its answer, which a deep queue lengthens
//! by delay and a short one by loss. It is compared with the same time under a light load. Distance,
//! jitter and loss at random are the same under any load, so they do not pass for congestion. Only
//! answers are timed, so neither do dead nodes and partitions. Nor do the host's own pauses.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_protocol::Time;
use thistle_protocol::pace::{LARGE_BYTES, LONGEST_TIMEOUT, SLOW};

use crate::lane::Lane;
use crate::pauses::Pauses;

/// What a request and its reply each add to their bodies on the wire.
const HEADER_BYTES: usize = 150;
/// One step of a payment, which 256 kbit/s carry in half a second. Less than this is a light load.
const LEAST_BYTES: usize = 16 * 1024;
const FIRST_BYTES: usize = 512 * 1024;
/// Above 10,000 payments a second across the world.
const MOST_BYTES: usize = 64 * 1024 * 1024;
/// A send that meets silence is counted for at least this long.
const LEAST_LAPSE: Duration = Duration::from_secs(1);
/// What the path carried this long ago says little about the next burst.
const LULL: Duration = Duration::from_secs(10);
/// One late period may be a pause of this host.
const LATE_PERIODS: u32 = 2;
/// Nodes that refuse a third of the calls for so many periods, or about 3 s, are overloaded.
const BUSY_PERIODS: u32 = 8;

/// Sends that must not shut each other out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// It has met silence twice, so its node may well be dead.
    Doubtful,
    Short,
    /// Many datagrams. The two ways of a link may differ widely.
    LongRequest,
    LongReply,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Doubtful, Self::Short, Self::LongRequest, Self::LongReply];
}

/// The bytes of a request and of its reply.
#[derive(Clone, Copy)]
pub(crate) struct Load(pub usize, pub usize);

impl Load {
    pub fn bytes(self) -> usize {
        self.0 + self.1 + 2 * HEADER_BYTES
    }

    pub fn is_long(self) -> bool {
        self.bytes() >= LARGE_BYTES
    }

    pub fn class(self) -> Class {
        match (self.is_long(), self.0 > self.1) {
            (false, _) => Class::Short,
            (true, true) => Class::LongRequest,
            (true, false) => Class::LongReply,
        }
    }
}

/// The sends of one call that have had no reply.
#[derive(Clone, Copy)]
pub(crate) struct Flight {
    first_serial: u64,
    last_serial: u64,
    pub since: Time,
    was_light: bool,
    bytes: usize,
}

struct Send {
    at: Time,
    class: Class,
    /// None, once it is answered.
    bytes: usize,
}

/// The bytes of the calls that were answered in one period.
#[derive(Clone, Copy, Default)]
struct Tally {
    all: usize,
    late: usize,
    resent: usize,
    refused: usize,
}

impl Tally {
    fn is_late(self) -> bool {
        self.late * 2 > self.all
    }

    fn is_clean(self) -> bool {
        !self.is_late() && self.resent * 8 <= self.all
    }
}

#[derive(Default)]
pub(crate) struct Window {
    sizes: [usize; Class::ALL.len()],
    used: [usize; Class::ALL.len()],
    /// Oldest first.
    sends: VecDeque<Send>,
    first_serial: u64,
    /// The latest send that is known to have been answered, and when the last reply came.
    answered: (u64, Time),
    /// What an answer takes under a light load, by lane and class.
    usual: [[Option<Duration>; Class::ALL.len()]; Lane::COUNT],
    /// When a reply was last far longer than expected, so that the load had only seemed light.
    surprised_at: Option<Time>,
    /// Answers are judged together, for as long as the slowest kind among them may take.
    period: Duration,
    period_start: Time,
    tally: Tally,
    last_tally: Tally,
    late_periods: u32,
    busy_periods: u32,
    pub pauses: Pauses,
}

impl Window {
    pub fn new() -> Self {
        Self { sizes: [FIRST_BYTES; _], ..Self::default() }
    }

    /// Whether many short calls are under way. Those are what a pause makes late.
    pub fn is_loaded(&self) -> bool {
        self.used[Class::Short as usize] >= LEAST_BYTES
    }

    fn used(&self) -> usize {
        self.used.iter().sum()
    }

    pub fn has_room(&self, class: Class) -> bool {
        let own = self.used[class as usize];
        match class {
            Class::Doubtful => {
                own < self.sizes[1..].iter().fold(LEAST_BYTES, |most, size| most.max(size / 4))
            }
            _ => own < self.sizes[class as usize],
        }
    }

    /// Counts a send, beside the `earlier` ones of its call.
    pub fn send(&mut self, now: Time, class: Class, load: Load, earlier: Option<Flight>) -> Flight {
        let bytes = load.bytes();
        let last_serial = self.first_serial + self.sends.len() as u64;
        let was_light = self.used() < LEAST_BYTES || self.sizes[class as usize] == LEAST_BYTES;
        if was_light && now - self.answered.1 > LULL {
            self.sizes = self.sizes.map(|size| size.min(FIRST_BYTES));
        }
        self.sends.push_back(Send { at: now, class, bytes });
        self.used[class as usize] += bytes;
        Flight {
            last_serial,
            ..earlier.unwrap_or(Flight {
                first_serial: last_serial,
                last_serial,
                since: now,
                was_light,
                bytes,
            })
        }
    }

    /// Stops counting a call's last send.
    pub fn withdraw(&mut self, flight: Flight) {
        if let Some(index) = flight.last_serial.checked_sub(self.first_serial) {
            let send = &mut self.sends[index as usize];
            self.used[send.class as usize] -= std::mem::take(&mut send.bytes);
        }
    }

    /// Takes any reply. It accounts for one send only, as the others may still stand in a queue.
    pub fn end(&mut self, now: Time, flight: Flight) {
        self.withdraw(flight);
        self.answered = (self.answered.0.max(flight.first_serial), now);
    }

    /// Whether replies have come `within` this time, but none yet to a later call.
    pub fn is_behind_others(&self, now: Time, flight: Flight, within: Duration) -> bool {
        self.answered.0 < flight.first_serial && now - self.answered.1 < within
    }

    /// When the oldest send stops counting.
    pub fn next_lapse(&self) -> Option<Time> {
        self.sends.front().map(|send| send.at + LEAST_LAPSE.max(self.period * 2))
    }

    pub fn advance(&mut self, now: Time) {
        while let Some(due) = self.next_lapse()
            && let Some(send) = self.sends.pop_front_if(|send| send.bytes == 0 || due <= now)
        {
            // On a clean path silence comes from nodes, and work for a stalled cell must not use up the room.
            if send.class != Class::Doubtful && self.tally.is_clean() && self.last_tally.is_clean()
            {
                self.widen(send.class, send.bytes, 2 * self.used[send.class as usize]);
            }
            self.used[send.class as usize] -= send.bytes;
            self.first_serial += 1;
        }
    }

    /// Takes an answer, before its flight has ended, and the `load` that it really was.
    /// Unless it `is_telling`, it may be late for other reasons than load.
    pub fn time(&mut self, now: Time, flight: Flight, lane: Lane, load: Load, is_telling: bool) {
        let (took, allowed) = (now - flight.since, |usual: Duration| usual * 2 + SLOW);
        let (lane, class, bytes) = (lane as usize, load.class() as usize, load.bytes());
        if bytes >= flight.bytes + LARGE_BYTES {
            self.surprised_at = Some(now);
        }
        let limit = allowed(self.usual[lane][class].unwrap_or_default());
        if took > limit && took.saturating_sub(self.pauses.excuse(flight.since)) <= limit {
            // It shows no full link. Nor does it show room on one that has been full.
            if self.sizes[class] >= FIRST_BYTES {
                self.count(now, flight, bytes, limit, false);
                self.widen(load.class(), bytes, self.room_shown());
            }
            return;
        }
        if is_telling {
            let was_light = flight.was_light && self.surprised_at <= Some(flight.since);
            // A kind that is first met under load starts from the quickest of the others.
            let others = self.usual.iter().flatten().flatten().filter(|_| !was_light);
            let first = || others.copied().fold(took, Duration::min);
            let blend = |usual: Duration| match was_light {
                // One that sat out an outage must not count for much.
                true => (usual * 7 + took.min(allowed(usual) * 2)) / 8,
                false => (usual * 15 + took.min(usual)) / 16,
            };
            let usual = self.usual[lane][class].map_or_else(first, blend);
            self.usual[lane][class] = Some(usual.min(LONGEST_TIMEOUT));
        }
        let allowed = allowed(self.usual[lane][class].unwrap_or_default());
        if took <= allowed || is_telling {
            self.count(now, flight, bytes, allowed, took > allowed);
        }
        if took <= allowed {
            // A short queue drops the excess, and leaves the rest prompt. So only what arrives shows room.
            self.widen(load.class(), bytes, self.room_shown());
        }
    }

    fn room_shown(&self) -> usize {
        FIRST_BYTES + self.tally.all.max(self.last_tally.all)
    }

    /// Takes a `Busy`. That narrows nothing, since a refused request must return to all members together.
    pub fn refuse(&mut self, now: Time, flight: Flight) {
        self.tally.refused += flight.bytes;
        self.count(now, flight, flight.bytes, self.period.max(SLOW), false);
    }

    fn count(&mut self, now: Time, flight: Flight, bytes: usize, allowed: Duration, is_late: bool) {
        if self.tally.all == 0 {
            (self.period_start, self.period) = (now, allowed);
        }
        self.period = self.period.max(allowed);
        self.tally.all += bytes;
        self.tally.late += if is_late { bytes } else { 0 };
        self.tally.resent += if flight.last_serial > flight.first_serial { bytes } else { 0 };
        if now - self.period_start >= self.period {
            self.end_period(now);
        }
    }

    fn widen(&mut self, class: Class, bytes: usize, most: usize) {
        let size = &mut self.sizes[class as usize];
        *size = (*size + bytes).min(most).min(MOST_BYTES).max(*size);
    }

    /// After late ones, leaves room for what the path has just carried in a usual answer's time and a short queue's.
    fn end_period(&mut self, now: Time) {
        let is_late = self.tally.is_late();
        self.late_periods = if is_late { self.late_periods.saturating_add(1) } else { 0 };
        let is_busy = self.tally.refused * 3 >= self.tally.all;
        self.busy_periods = if is_busy { self.busy_periods.saturating_add(1) } else { 0 };
        if self.late_periods >= LATE_PERIODS {
            let share = self.period.div_duration_f64(now - self.period_start) / 2.0;
            let carried = (self.tally.all as f64 * share) as usize;
            self.sizes = self.sizes.map(|size| carried.clamp(LEAST_BYTES, size));
        }
        (self.period_start, self.last_tally) = (now, std::mem::take(&mut self.tally));
    }

    /// Whether nodes have kept refusing much of what was asked.
    pub fn are_nodes_overloaded(&self, now: Time) -> bool {
        self.busy_periods >= BUSY_PERIODS && now - self.period_start < LONGEST_TIMEOUT + self.period
    }

    /// Whether answers have just been late.
    pub fn is_congested(&self, now: Time) -> bool {
        self.late_periods >= LATE_PERIODS && now - self.period_start < LONGEST_TIMEOUT + self.period
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const CALL: Load = Load(300, 400);

    /// A host that wants to make a call every 4 ms. `path` gives the milliseconds of a call, by
    /// its number and by how many are under way. Returns the calls of the last 10 s, and the most under way then.
    fn run(
        window: &mut Window,
        seconds: std::ops::Range<u64>,
        path: fn(u64, u64) -> u64,
    ) -> (u64, usize) {
        let (mut under_way, mut calls, mut most) = (BTreeMap::new(), 0, 0);
        for number in seconds.start * 250..seconds.end * 250 {
            let now = Time(number * 4000);
            window.advance(now);
            for (_, flight) in under_way.extract_if(..(now, 0), |_, _| true) {
                window.time(now, flight, Lane::Read, CALL, true);
                window.end(now, flight);
            }
            if window.has_room(Class::Short) {
                let due = now + Duration::from_millis(path(number, under_way.len() as u64));
                under_way.insert((due, number), window.send(now, Class::Short, CALL, None));
                if number >= (seconds.end - 10) * 250 {
                    (calls, most) = (calls + 1, under_way.len().max(most));
                }
            }
        }
        (calls, most)
    }

    #[test]
    fn a_path_that_grows_long_unsteady_or_lossy_holds_nothing_back() {
        let paths: [fn(u64, u64) -> u64; 3] = [
            |_, _| 1000,
            |number, _| 700 + number * 7919 % 600,
            |number, _| (700 + number * 7919 % 600) * if number % 7 < 2 { 3 } else { 1 },
        ];
        for path in paths {
            let window = &mut Window::new();
            run(window, 0..20, |_, _| 80);
            for seconds in [20..60, 60..320] {
                let end = Time(seconds.end * 1_000_000);
                assert_eq!(run(window, seconds, path).0, 2500);
                assert!(!window.is_congested(end), "it passes for congestion");
            }
        }
    }

    #[test]
    fn a_queue_that_grows_with_the_load_is_kept_short_until_the_link_widens() {
        let window = &mut Window::new();
        let (calls, most) = run(window, 0..120, |_, under_way| 80.max(under_way * 10));
        assert!(calls > 900 && most < 150, "{calls} calls, and {most} at once");
        assert_eq!(run(window, 120..132, |_, _| 80).0, 2500);
    }
}
