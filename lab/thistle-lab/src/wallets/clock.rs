//! The difference between a site's clock and the run's.

use serde::{Deserialize, Serialize};
use thistle_history::Event;
use thistle_protocol::Time;
use thistle_runtime::now;

/// Two clocks part by at most one microsecond in this many.
const DRIFT: u64 = 10_000;

/// Converts between this process's clock and the run's. The default is for the run's own process.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The run's clock less this one.
    offset_us: i64,
    /// How wrong that could be when it was measured, and when that was by this clock.
    doubt: Option<(u64, u64)>,
}

impl Clock {
    /// From a ping that left at `sent_us` and has just come back, with the site's time.
    pub fn measured(sent_us: u64, there_us: u64) -> Self {
        let doubt_us = (now().0 - sent_us).div_ceil(2);
        let offset_us = (sent_us + doubt_us) as i64 - there_us as i64;
        Self { offset_us, doubt: Some((doubt_us + 1, there_us)) }
    }

    pub fn best(clocks: Vec<Self>) -> Self {
        clocks.into_iter().min_by_key(|clock| clock.doubt).unwrap_or_default()
    }

    pub fn local(self, run_us: u64) -> Time {
        Time(run_us.saturating_add_signed(self.offset_us.saturating_neg()))
    }

    pub fn run_us(self, local_us: u64) -> u64 {
        local_us.saturating_add_signed(self.offset_us)
    }

    pub fn latest_us(self, local_us: u64) -> u64 {
        self.run_us(local_us) + self.doubt_us(local_us)
    }

    fn doubt_us(self, local_us: u64) -> u64 {
        self.doubt
            .map_or(0, |(doubt_us, set_us)| doubt_us + local_us.saturating_sub(set_us) / DRIFT)
    }

    /// An operation's span grows by the doubt at both ends, so that what the history shows as coming
    /// first really did.
    pub fn widen(self, event: &mut Event) {
        let (start_us, end_us, saved_us) = match event {
            Event::Write(write) => (
                &mut write.start_us,
                &mut write.end_us,
                write.certificate.as_mut().map(|it| &mut it.at_us),
            ),
            Event::Settle(settle) => (
                &mut settle.start_us,
                &mut settle.end_us,
                settle.certificate.as_mut().map(|it| &mut it.at_us),
            ),
            Event::Awaited { start_us, certificate, .. } => {
                (start_us, &mut certificate.at_us, None)
            }
            Event::Read(read) => (&mut read.start_us, &mut read.end_us, None),
            Event::Saved { at_us, .. } => return *at_us = self.latest_us(*at_us),
            _ => return,
        };
        *start_us = self.run_us(*start_us).saturating_sub(self.doubt_us(*start_us));
        saved_us
            .into_iter()
            .chain([end_us])
            .for_each(|time_us| *time_us = self.latest_us(*time_us));
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::PublicKey;
    use thistle_history::{Read, ReadResult};

    use super::*;

    #[test]
    fn a_remote_operation_is_widened_by_the_doubt_and_the_drift() {
        let clock = Clock { offset_us: 5_000_000, doubt: Some((300, 0)) };
        let (key, result) = (PublicKey([0; 32]), ReadResult::Absent);
        let read = |start_us, end_us| {
            Event::Read(Box::new(Read {
                client: 0,
                far: false,
                group: None,
                start_us,
                end_us,
                key,
                result,
                tx: None,
                proof: None,
            }))
        };
        let mut event = read(1_000_000, 2_000_000);
        clock.widen(&mut event);
        assert_eq!(event, read(6_000_000 - 400, 7_000_000 + 500));
        assert_eq!(clock.local(clock.run_us(42)), Time(42));
    }
}
