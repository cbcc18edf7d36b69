//! A tally as it is on disk.

use borsh::{BorshDeserialize, BorshSerialize};

use super::clock::{Kept, Minute, Moment};
use super::tally::Asked;

/// A change to what is on disk. Zero units delete the record. Add variants at the end, and change nothing.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Of release 0.5.0, as is the next.
    OldestPaid {
        date: u64,
        units: u64,
    },
    OldestCharged {
        id: String,
        date: u64,
        units: u64,
        needs_booking: bool,
    },
    /// Of releases 0.6.0 and 0.7.0, as are the next two.
    OldPaid(OldSum),
    OldCharged {
        id: String,
        sum: OldSum,
        asked: Asked,
    },
    OldRunningTime(Minute),
    Paid {
        since: Moment,
        units: u64,
    },
    Charged {
        id: String,
        since: Moment,
        units: u64,
        asked: Asked,
        has_lapsed: bool,
    },
    Clock(Kept),
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OldSum {
    pub units: u64,
    pub date: u64,
    pub running_time: Minute,
    set_back_to: Option<u64>,
}

impl Record {
    /// Which of a token's records it replaces, and whether it only deletes that.
    pub fn place(&self) -> (String, bool) {
        match self {
            Self::OldestPaid { date, units } | Self::OldPaid(OldSum { date, units, .. }) => {
                (format!("at {date}"), *units == 0)
            }
            Self::Paid { since, units } => {
                (format!("since {} {}", since.minute, since.era), *units == 0)
            }
            Self::OldestCharged { id, units, .. }
            | Self::OldCharged { id, sum: OldSum { units, .. }, .. }
            | Self::Charged { id, units, .. } => (format!("for {id}"), *units == 0),
            Self::OldRunningTime(_) | Self::Clock(_) => ("run".to_owned(), false),
        }
    }
}
