//! Fewer, larger turns for a busy process on a machine that has no core to spare.
//!
//! A turn costs a wake-up, cold caches, an fsync and a signature, however little it does. While
//! turns must queue for a core anyway, they are spaced by a multiple of that wait. A process that
//! gets a core when it asks, or that takes few turns, never pauses.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use thistle_protocol::Time;
use thistle_transport::Role;

/// From the start of one turn to the next, as a multiple of a turn's usual wait for a core.
const SPACING_PER_WAIT: u32 = 24;
/// A payment passes 7 turns of nodes and 3 of wallets, and waits about half a spacing for each.
const LONGEST_NODE_SPACING: Duration = Duration::from_millis(9);
const LONGEST_CLIENT_SPACING: Duration = Duration::from_millis(4);
/// A half-idle machine has such waits too, and there a pause would only lengthen the tail.
const NEGLIGIBLE_WAIT: Duration = Duration::from_micros(250);
/// Turns that may follow each other at once. One payment takes about 15 at each of its nodes.
const BURST_TURNS: u32 = 32;
/// A turn with this many datagrams is large enough, and a pause could overflow the socket's buffer.
const FULL_TURN_DATAGRAMS: u64 = 256;
const TURNS_PER_SAMPLE: u32 = 16;

/// Decides when the next turn may begin.
pub(crate) struct Pacing {
    longest_spacing: Duration,
    /// A moving average, for one turn.
    usual_wait: Duration,
    /// The total wait at the last sample, and the turns since.
    sampled_wait: Option<Duration>,
    turns: u32,
    next_turn: Time,
}

impl Pacing {
    pub fn new(role: Role) -> Self {
        let longest_spacing = match role {
            Role::Node => LONGEST_NODE_SPACING,
            Role::Client => LONGEST_CLIENT_SPACING,
        };
        Self {
            longest_spacing,
            usual_wait: Duration::ZERO,
            sampled_wait: None,
            turns: 0,
            next_turn: Time(0),
        }
    }

    /// How long to sleep before the next turn.
    pub fn pause(&self, now: Time) -> Duration {
        self.next_turn - now
    }

    /// Counts a turn. `total_wait` tells how long this thread has ever waited for a core.
    pub fn note_turn(
        &mut self,
        start: Time,
        datagrams: u64,
        total_wait: impl FnOnce() -> Option<Duration>,
    ) {
        self.turns += 1;
        if self.turns == TURNS_PER_SAMPLE {
            self.turns = 0;
            let total = total_wait();
            let waited = total.zip(self.sampled_wait).map(|(new, old)| new.saturating_sub(old));
            // One long stall must not slow the next hundreds of turns.
            let each = (waited.unwrap_or_default() / TURNS_PER_SAMPLE).min(self.longest_spacing);
            (self.usual_wait, self.sampled_wait) = ((self.usual_wait * 3 + each) / 4, total);
        }
        if datagrams < FULL_TURN_DATAGRAMS {
            let spacing = self.usual_wait.saturating_sub(NEGLIGIBLE_WAIT) * SPACING_PER_WAIT;
            let spacing = spacing.min(self.longest_spacing);
            let credit_micros = (self.longest_spacing * BURST_TURNS).as_micros() as u64;
            let earliest = Time(start.0.saturating_sub(credit_micros));
            self.next_turn = self.next_turn.clamp(earliest, start) + spacing;
        }
    }
}

/// How long the calling thread has been ready to run but without a core. Only Linux tells.
pub(crate) fn total_wait() -> Option<Duration> {
    thread_local!(static FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok());
    let mut text = [0; 64];
    let length = FILE.with(|file| file.as_ref()?.read_at(&mut text, 0).ok())?;
    let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanos))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pauses before 1,000 turns that are each wanted `gap` after the last.
    fn pauses(gap: Duration, wait: Option<Duration>, datagrams: u64) -> Vec<Duration> {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        let turn = |number: u32| {
            let pause = pacing.pause(now + gap);
            now = now + gap + pause;
            pacing.note_turn(now, datagrams, || wait.map(|wait| wait * number));
            pause
        };
        (0..1000).map(turn).collect()
    }

    const BUSY: Duration = Duration::from_micros(100);
    const CROWDED: Option<Duration> = Some(Duration::from_millis(20));

    #[test]
    fn a_busy_node_on_a_crowded_machine_spaces_its_turns_up_to_a_limit() {
        let longest = Pacing::new(Role::Node).longest_spacing;
        let pauses = pauses(BUSY, CROWDED, 1);
        assert_eq!(pauses.iter().max(), Some(&(longest - BUSY)));
        assert_eq!(pauses.last(), pauses.iter().max());
    }

    #[test]
    fn nothing_waits_at_an_idle_node_on_a_free_machine_or_after_a_full_turn() {
        let cases = [
            pauses(Duration::from_millis(20), CROWDED, 1),
            pauses(BUSY, Some(NEGLIGIBLE_WAIT), 1),
            pauses(BUSY, None, 1),
            pauses(BUSY, CROWDED, FULL_TURN_DATAGRAMS),
        ];
        assert!(cases.iter().flatten().all(Duration::is_zero));
    }

    #[test]
    fn one_payments_turns_follow_at_once_on_a_crowded_machine() {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        for number in 0..1000 {
            now = now + if number % 20 == 0 { Duration::from_millis(300) } else { BUSY };
            assert_eq!(pacing.pause(now), Duration::ZERO);
            pacing.note_turn(now, 1, || CROWDED.map(|wait| wait * number));
        }
    }
}
