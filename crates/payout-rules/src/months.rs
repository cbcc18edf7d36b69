//! Names that are months, such as `2027-03` or `payroll-march`.

use std::ops::Range;

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const SHORT_LETTERS: usize = 3;
const YEARS: Range<u16> = 2000..2200;
const JOINERS: [&str; 4] = ["-", "/", ".", "_"];

/// The ids that bear on one that names a month: last month's, and with no year all the other months'.
pub fn names_near(id: &str) -> Vec<String> {
    Month::of(id).map(|it| [it.before(), it.rest_of_cycle()].concat()).unwrap_or_default()
}

/// A name with a month in it: a word, or two digits joined to a year.
pub struct Month<'a> {
    /// Runs of digits, of letters and of all else.
    parts: Vec<&'a str>,
    month_at: usize,
    year_at: Option<usize>,
    /// January is 0.
    pub number: usize,
    pub year: Option<u16>,
}

impl<'a> Month<'a> {
    pub fn of(name: &'a str) -> Option<Self> {
        let class = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
        let runs = name.as_bytes().chunk_by(|left, right| class(left) == class(right));
        let parts: Vec<&str> = runs.map(|run| str::from_utf8(run).expect("cut at ASCII")).collect();
        let year =
            |part: &&str| part.parse().ok().filter(|it| part.len() == 4 && YEARS.contains(it));
        let (year_at, year) =
            parts.iter().enumerate().find_map(|(at, part)| Some((at, year(part)?))).unzip();
        let word = parts.iter().enumerate().find_map(|(at, part)| {
            Some((at, (0..MONTHS.len()).find(|it| words(*it, part).contains(&(*part).to_owned()))?))
        });
        let (month_at, number) = word.or_else(|| digits_beside(&parts, year_at?))?;
        Some(Month { parts, month_at, year_at, number, year })
    }

    /// This name for the month before.
    pub fn before(&self) -> Vec<String> {
        let year = self.year.map(|year| year - u16::from(self.number == 0));
        self.spell((self.number + MONTHS.len() - 1) % MONTHS.len(), year)
    }

    /// Without both years, only the half year before `later` counts.
    pub fn precedes(&self, later: &Month) -> bool {
        if self.year.is_some() && later.year.is_some() {
            return (self.year, self.number) < (later.year, later.number);
        }
        let gap = (later.number + MONTHS.len() - self.number) % MONTHS.len();
        (1..=MONTHS.len() / 2).contains(&gap)
    }

    /// This name for each other month, if it has no year and so comes round again.
    pub fn rest_of_cycle(&self) -> Vec<String> {
        let others = (0..MONTHS.len()).filter(|it| *it != self.number && self.year.is_none());
        others.flat_map(|number| self.spell(number, None)).collect()
    }

    fn spell(&self, number: usize, year: Option<u16>) -> Vec<String> {
        let model = self.parts[self.month_at];
        let spellings = match model.parse::<u8>() {
            Ok(_) => vec![format!("{:02}", number + 1)],
            Err(_) => words(number, model),
        };
        let mut parts: Vec<String> = self.parts.iter().map(|it| (*it).to_owned()).collect();
        if let Some((at, year)) = self.year_at.zip(year) {
            parts[at] = year.to_string();
        }
        let spell = |spelling| {
            parts[self.month_at] = spelling;
            parts.concat()
        };
        spellings.into_iter().map(spell).collect()
    }
}

/// The month's words, in the case of `model`. Only May is both short and long.
fn words(number: usize, model: &str) -> Vec<String> {
    let (long, short) = (MONTHS[number], &MONTHS[number][..SHORT_LETTERS]);
    let forms = match model.len() {
        _ if model.eq_ignore_ascii_case("may") => vec![long, short],
        SHORT_LETTERS => vec![short],
        _ => vec![long],
    };
    let cased = |form: &str| match model.bytes().filter(u8::is_ascii_uppercase).count() {
        0 => form.to_owned(),
        1 => form[..1].to_uppercase() + &form[1..],
        _ => form.to_uppercase(),
    };
    forms.into_iter().map(cased).collect()
}

/// The place and number of the month in `2027-03` or `03-2027`. In `v03-2027` it may be a counter, and
/// in `01/03/2027` a day.
fn digits_beside(parts: &[&str], year_at: usize) -> Option<(usize, usize)> {
    let month = |joiner: &str, digits: &str| {
        let number = digits.parse::<usize>().ok()?.checked_sub(1)?;
        (JOINERS.contains(&joiner) && digits.len() == 2 && number < MONTHS.len()).then_some(number)
    };
    if let [joiner, digits, ..] = parts[year_at + 1..]
        && let Some(number) = month(joiner, digits)
    {
        return Some((year_at + 2, number));
    }
    let [earlier @ .., digits, joiner] = &parts[..year_at] else { return None };
    let is_glued = earlier.last().is_some_and(|it| it.ends_with(char::is_alphabetic));
    let follows_number = matches!(earlier, [.., number, _] if number.ends_with(char::is_numeric));
    month(joiner, digits).filter(|_| !is_glued && !follows_number).map(|it| (year_at - 2, it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_next_month_follows() {
        let follows = |earlier: &str, later| {
            Month::of(later).is_some_and(|it| it.before().iter().any(|it| it == earlier))
        };
        for (earlier, later) in [
            ("2027-03", "2027-04"),
            ("löhne 2027/12", "löhne 2028/01"),
            ("09.2027", "10.2027"),
            ("2027-03-01", "2027-04-01"),
            ("march", "april"),
            ("pay-April", "pay-May"),
            ("pay-apr", "pay-may"),
            ("may", "june"),
            ("DEC2027", "JAN2028"),
        ] {
            assert!(follows(earlier, later), "{earlier}, {later}");
        }
        for later in ["2027-3", "2027-30", "2027-05", "2027-02", "2028-03", "2027-03-2", "", "é"] {
            assert!(!follows("2027-03", later), "{later}");
        }
        assert!(!follows("run-1", "run-2") && !follows("2027-03-01", "2027-03-02"));
        assert!(!follows("march", "April") && !follows("march", "apr"));
    }
}
