//! The dates of a statement.

use std::fmt;
use std::str::FromStr;

use jiff::civil::Date;
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

/// A day in UTC, written as in `2027-03-31`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Day(Date);

/// Some text that is no [`Day`].
#[derive(Debug, thiserror::Error)]
#[error("a date is written as in 2027-03-31, and lies between 1970 and 9998")]
pub struct NoDay;

impl Day {
    pub(super) fn first_ms(self) -> u64 {
        let midnight = Offset::UTC.to_timestamp(self.0.into()).expect("its year was checked");
        midnight.as_millisecond().cast_unsigned()
    }

    pub(super) fn last_ms(self) -> u64 {
        self.first_ms() + DAY_MS.cast_unsigned() - 1
    }
}

impl FromStr for Day {
    type Err = NoDay;

    fn from_str(text: &str) -> Result<Self, NoDay> {
        let date = Date::strptime("%Y-%m-%d", text).map_err(|_| NoDay)?;
        (1970..=9998).contains(&date.year()).then_some(Day(date)).ok_or(NoDay)
    }
}

impl fmt::Display for Day {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(to)
    }
}

impl TryFrom<String> for Day {
    type Error = NoDay;

    fn try_from(text: String) -> Result<Self, NoDay> {
        text.parse()
    }
}

impl From<Day> for String {
    fn from(day: Day) -> Self {
        day.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn days_meet_without_a_gap_and_nothing_else_is_a_day() {
        let day = |text: &str| text.parse::<Day>().unwrap();
        assert_eq!(day("1970-01-01").first_ms(), 0);
        assert_eq!(day("2028-02-29").last_ms() + 1, day("2028-03-01").first_ms());
        assert!(day("9998-12-31").last_ms() > 0);
        for text in [
            "2027-02-29",
            "27-03-01",
            "01/03/2027",
            "2027-03",
            "2027-03-01T10:00",
            "",
            "9999-12-31",
        ] {
            assert!(text.parse::<Day>().is_err(), "{text}");
        }
    }
}
