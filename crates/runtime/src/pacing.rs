//! Fewer, larger turns for a busy process on a machine whose cores or disk have no time to spare.
//!
//! A turn costs a wake-up, cold caches, an fsync and a signature, however little it does. While
//! turns must queue for a core anyway, they are spaced by a multiple of that wait. A process that
//! gets a core when it asks, whose cores are often idle, or that takes few turns, never pauses.
//!
//! Turns that sync are spaced in the same way while syncs queue for a disk that many nodes share.
//! A request then waits for part of one pause, and not for the rest of a slow sync and all of the next.

use std::time::Duration;

use thistle_protocol::Time;
use thistle_transport::Role;

use crate::crowding::{Gauges, Ticks};

/// From the start of one turn to the next, as a multiple of a turn's usual wait for a core.
const SPACING_PER_WAIT: u32 = 24;
/// A payment passes 7 turns of nodes and 3 of wallets, and waits about half a spacing for each.
const LONGEST_NODE_SPACING: Duration = Duration::from_millis(9);
const LONGEST_CLIENT_SPACING: Duration = Duration::from_millis(4);
/// A half-idle machine has such waits too, and there a pause would only lengthen the tail.
const NEGLIGIBLE_WAIT: Duration = Duration::from_micros(250);
/// The same three for a turn that syncs, and the time by which a usual sync outlasts the quickest.
const SPACING_PER_DISK_WAIT: u32 = 8;
/// Linux holds back all writes to a disk that has too many, and a lower limit would never let that end.
const LONGEST_SYNC_SPACING: Duration = Duration::from_millis(100);
const NEGLIGIBLE_DISK_WAIT: Duration = Duration::from_micros(750);
/// One long stall must not slow the syncs after it.
const LONGEST_DISK_WAIT: Duration = Duration::from_millis(16);
/// A disk that is held back all the same takes longer than that for one sync, so nobody would pause at all. A process
/// therefore spends only one part in so many of its time in such waits, and the queue shrinks however long it is.
const TIME_PER_DISK_WAIT: u32 = 2;
/// No sync counts for more than the first, and so much may be saved up, that one long stall brings no pause.
const LONGEST_COUNTED_WAIT: Duration = Duration::from_millis(250);
const SAVED_REST: Duration = LONGEST_COUNTED_WAIT;
/// Turns that may follow each other at once. One payment takes about 15 at each of its nodes.
const BURST_TURNS: u32 = 32;
/// Of which so many sync.
const BURST_SYNCS: u32 = 8;
/// A turn with this many datagrams is large enough, and a pause could overflow the socket's buffer.
const FULL_TURN_DATAGRAMS: u64 = 256;
const TURNS_PER_SAMPLE: u32 = 16;
/// Pauses make bursts, and bursts make waits, so waits alone would keep a half-idle machine pausing.
/// Cores that are idle for the first share of the time get no spacing, and for the second all of it.
const ROOMY_PERCENT: u64 = 45;
const FULL_PERCENT: u64 = 25;
/// A look at the cores costs about a turn, and their clock ticks only 100 times a second.
const TURNS_PER_LOOK: u32 = 64;
const SHORTEST_LOOK: Duration = Duration::from_millis(250);

/// Decides when the next turn may begin.
pub(crate) struct Pacing {
    longest_spacing: Duration,
    /// A moving average, for one turn.
    usual_wait: Duration,
    /// The total wait at the last sample.
    sampled_wait: Option<Duration>,
    turns: u32,
    next_turn: Time,
    /// When the present run of [`TURNS_PER_LOOK`] turns began.
    run_began: Time,
    last_look: Option<(Time, Ticks)>,
    /// How much of the spacing applies, in percent.
    fullness: u32,
    /// It creeps up, since a disk may slow down for good.
    quickest_sync: Option<Duration>,
    /// A moving average, for one sync.
    usual_disk_wait: Duration,
    /// When it has rested for its waits so far.
    rested_at: Time,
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
            run_began: Time(0),
            last_look: None,
            fullness: 0,
            quickest_sync: None,
            usual_disk_wait: Duration::ZERO,
            rested_at: Time(0),
        }
    }

    /// How long to sleep before the next turn.
    pub fn pause(&self, now: Time) -> Duration {
        self.next_turn.max(self.rested_at) - now
    }

    /// Counts a turn, and how long its `sync` took if it had one.
    pub fn note_turn(
        &mut self,
        start: Time,
        datagrams: u64,
        sync: Option<Duration>,
        gauges: &impl Gauges,
    ) {
        sync.into_iter().for_each(|took| self.note_sync(start, took));
        let sync_spacing = self.sync_spacing();
        self.turns = (self.turns + 1) % TURNS_PER_LOOK;
        if self.turns.is_multiple_of(TURNS_PER_SAMPLE) {
            let total = gauges.total_wait();
            let waited = total.zip(self.sampled_wait).map(|(new, old)| new.saturating_sub(old));
            // One long stall must not slow the next hundreds of turns.
            let each = (waited.unwrap_or_default() / TURNS_PER_SAMPLE).min(self.longest_spacing);
            (self.usual_wait, self.sampled_wait) = ((self.usual_wait * 3 + each) / 4, total);
        }
        if self.turns == 0 {
            let run = start - std::mem::replace(&mut self.run_began, start);
            // A slower process does not pause, however full its cores are.
            if self.usual_wait > NEGLIGIBLE_WAIT && run < self.longest_spacing * TURNS_PER_LOOK * 2
            {
                self.look_at_cores(start, gauges);
            }
        }
        if datagrams < FULL_TURN_DATAGRAMS {
            let spacing = self.usual_wait.saturating_sub(NEGLIGIBLE_WAIT) * SPACING_PER_WAIT;
            let spacing = spacing.min(self.longest_spacing) * self.fullness / 100;
            let for_disk = sync.map_or(Duration::ZERO, |_| sync_spacing);
            let credit = (self.longest_spacing * BURST_TURNS).max(sync_spacing * BURST_SYNCS);
            let earliest = Time(start.0.saturating_sub(credit.as_micros() as u64));
            self.next_turn = self.next_turn.clamp(earliest, start) + spacing.max(for_disk);
        }
    }

    fn note_sync(&mut self, start: Time, took: Duration) {
        let quickest = self.quickest_sync.map_or(took, |old| took.min(old + old / 4096));
        let wait = (took - quickest).min(LONGEST_DISK_WAIT);
        self.quickest_sync = Some(quickest);
        self.usual_disk_wait = (self.usual_disk_wait * 7 + wait) / 8;
        let earliest = Time(start.0.saturating_sub(SAVED_REST.as_micros() as u64));
        self.rested_at = self.rested_at.clamp(earliest, start)
            + (took - quickest).min(LONGEST_COUNTED_WAIT) * TIME_PER_DISK_WAIT;
    }

    /// The spacing that the disk calls for.
    fn sync_spacing(&self) -> Duration {
        let spacing =
            self.usual_disk_wait.saturating_sub(NEGLIGIBLE_DISK_WAIT) * SPACING_PER_DISK_WAIT;
        spacing.min(LONGEST_SYNC_SPACING)
    }

    fn look_at_cores(&mut self, now: Time, gauges: &impl Gauges) {
        if self.last_look.is_some_and(|(time, _)| now - time < SHORTEST_LOOK) {
            return;
        }
        let Some(new) = gauges.ticks() else { return };
        if let Some((_, old)) = self.last_look.replace((now, new))
            && let Some(idle_percent) = (100 * new.idle.saturating_sub(old.idle))
                .checked_div(new.all.saturating_sub(old.all))
        {
            let lack = ROOMY_PERCENT - idle_percent.clamp(FULL_PERCENT, ROOMY_PERCENT);
            self.fullness = (100 * lack / (ROOMY_PERCENT - FULL_PERCENT)) as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn's wait for a core, and the percentage of the time that the cores are idle.
    type Load = Option<(Duration, u64)>;

    /// A machine under a steady load, after so many turns.
    struct After(u32, Load);

    impl Gauges for After {
        fn total_wait(&self) -> Option<Duration> {
            self.1.map(|(wait, _)| wait * self.0)
        }

        fn ticks(&self) -> Option<Ticks> {
            let turns = u64::from(self.0);
            self.1.map(|(_, idle)| Ticks { idle: idle * turns, all: 100 * turns })
        }
    }

    /// The pauses before 5,000 turns that are each wanted `gap` after the last.
    fn pauses(gap: Duration, load: Load, datagrams: u64) -> Vec<Duration> {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        let turn = |number: u32| {
            let pause = pacing.pause(now + gap);
            now = now + gap + pause;
            pacing.note_turn(now, datagrams, None, &After(number, load));
            pause
        };
        (0..5000).map(turn).collect()
    }

    const BUSY: Duration = Duration::from_micros(100);
    const LONG_WAIT: Duration = Duration::from_millis(20);
    const CROWDED: Load = Some((LONG_WAIT, 0));

    #[test]
    fn a_busy_node_on_a_crowded_machine_spaces_its_turns_up_to_a_limit() {
        let longest = Pacing::new(Role::Node).longest_spacing;
        let pauses = pauses(BUSY, CROWDED, 1);
        assert_eq!(pauses.iter().max(), Some(&(longest - BUSY)));
        assert_eq!(pauses.last(), pauses.iter().max());
    }

    #[test]
    fn a_nearly_full_machine_gets_part_of_the_spacing() {
        let pauses = pauses(BUSY, Some((LONG_WAIT, ROOMY_PERCENT.midpoint(FULL_PERCENT))), 1);
        assert_eq!(pauses.last(), Some(&(LONGEST_NODE_SPACING / 2 - BUSY)));
    }

    #[test]
    fn nothing_waits_at_an_idle_node_on_a_free_machine_or_after_a_full_turn() {
        let cases = [
            pauses(Duration::from_millis(20), CROWDED, 1),
            pauses(BUSY, Some((NEGLIGIBLE_WAIT, 0)), 1),
            pauses(BUSY, Some((LONG_WAIT, ROOMY_PERCENT)), 1),
            pauses(BUSY, None, 1),
            pauses(BUSY, CROWDED, FULL_TURN_DATAGRAMS),
        ];
        assert!(cases.iter().flatten().all(Duration::is_zero));
    }

    #[test]
    fn syncs_are_spaced_on_a_disk_with_a_queue_but_not_on_one_that_is_only_slow() {
        let last_pause = |gap, first_ms, then_ms| {
            let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
            for number in 0..200 {
                now = now + gap + pacing.pause(now + gap);
                let sync = Duration::from_millis(if number == 0 { first_ms } else { then_ms });
                pacing.note_turn(now, 1, Some(sync), &After(number, None));
            }
            pacing.pause(now + gap)
        };
        let gap = Duration::from_millis(6);
        assert!((gap * 4..gap * 5).contains(&last_pause(gap, 1, 6)));
        assert_eq!(last_pause(gap, 1, 40), LONGEST_SYNC_SPACING - gap);
        assert_eq!(last_pause(gap, 6, 6), Duration::ZERO);
        assert_eq!(last_pause(Duration::from_millis(50), 1, 6), Duration::ZERO);
    }

    /// 200 busy nodes share a disk that takes 5 ms for a sync, or 130 while over 150 of them wait for it.
    /// They all begin at once. Gives the share of their syncs that were slow in the last 5 s of 10.
    fn slow_percent_after_a_jam() -> usize {
        let (start, ms) = (Time(1 << 30), Duration::from_millis);
        let node = |number| {
            let mut pacing = Pacing::new(Role::Node);
            pacing.note_turn(start, 1, Some(ms(1)), &After(0, None));
            (start + ms(number), start + ms(130), pacing)
        };
        let (mut nodes, mut late) = (Vec::from_iter((0..200).map(node)), Vec::new());
        loop {
            let now = nodes.iter().map(|(next_turn, ..)| *next_turn).min().unwrap();
            if now > start + ms(10_000) {
                return 100 * late.iter().filter(|took| **took > ms(5)).count() / late.len();
            }
            let waiting = nodes.iter().filter(|(_, synced_at, _)| *synced_at > now).count();
            let took = ms(if waiting > 150 { 130 } else { 5 });
            let (next_turn, synced_at, pacing) = nodes.iter_mut().find(|it| it.0 == now).unwrap();
            pacing.note_turn(now, 1, Some(took), &After(0, None));
            *synced_at = now + took;
            *next_turn = *synced_at + pacing.pause(*synced_at);
            late.extend((now > start + ms(5000)).then_some(took));
        }
    }

    #[test]
    fn a_jam_at_a_shared_disk_ends_even_if_each_sync_outlasts_the_longest_spacing() {
        assert_eq!(slow_percent_after_a_jam(), 0);
    }

    #[test]
    fn one_long_stall_brings_no_pause() {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        for took in [1, 1, 150, 1000, 1, 1, 250, 1000, 30_000, 1].map(Duration::from_millis) {
            now = now + Duration::from_secs(1);
            pacing.note_turn(now, 1, Some(took), &After(0, None));
            now = now + took;
            assert_eq!(pacing.pause(now), Duration::ZERO, "{took:?}");
        }
    }

    #[test]
    fn one_payments_syncs_follow_at_once_on_a_full_disk() {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        for number in 0..600 {
            now = now + if number % 6 == 0 { Duration::from_secs(1) } else { BUSY };
            assert_eq!(pacing.pause(now), Duration::ZERO);
            let sync = if number == 0 { BUSY } else { LONG_WAIT };
            pacing.note_turn(now, 1, Some(sync), &After(number, None));
        }
    }

    #[test]
    fn one_payments_turns_follow_at_once_on_a_crowded_machine() {
        let (mut pacing, mut now) = (Pacing::new(Role::Node), Time(1 << 30));
        pacing.fullness = 100;
        for number in 0..1000 {
            now = now + if number % 20 == 0 { Duration::from_millis(300) } else { BUSY };
            assert_eq!(pacing.pause(now), Duration::ZERO);
            pacing.note_turn(now, 1, None, &After(number, CROWDED));
        }
    }
}
