//! Amounts as spreadsheets write them. A misread separator pays a thousand times too much, so
//! whatever has two readings is refused.

use thistle_money::Amount;

/// The character before the decimals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DecimalMark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

impl DecimalMark {
    fn characters(self) -> (char, char) {
        match self {
            Self::Point => ('.', ','),
            Self::Comma => (',', '.'),
        }
    }

    fn other(self) -> Self {
        match self {
            Self::Point => Self::Comma,
            Self::Comma => Self::Point,
        }
    }

    /// `text` without thousands separators and with a point, if it is a number under this mark.
    fn plain(self, text: &str) -> Option<String> {
        let (mark, separator) = self.characters();
        if let Some((mantissa, exponent)) = text.split_once(['e', 'E']) {
            let (digit, decimals) = mantissa.split_once(mark).unwrap_or((mantissa, ""));
            let exponent = isize::from(exponent.parse::<i8>().ok()?);
            // Programs write the tiniest amounts as 5e-05. Any other must show its last base unit.
            let may_be_rounded = exponent > -5 && decimals.len() as isize - exponent < 6;
            if digit.len() != 1 || may_be_rounded {
                return None;
            }
            let digits = "0".repeat(exponent.min(0).unsigned_abs()) + digit + decimals;
            let (whole, decimals) = digits.split_at_checked(1 + exponent.max(0).unsigned_abs())?;
            let is_number = digits.bytes().all(|digit| digit.is_ascii_digit());
            return is_number.then(|| self.plain(&format!("{whole}{mark}{decimals}")))?;
        }
        let (whole, decimals) = text.split_once(mark).unwrap_or((text, ""));
        // A number has one kind of separator: `12.500 000` is not in millions.
        let separators = [separator, ' ', '\u{a0}', '\u{202f}', '\'', '’'];
        let separator = whole.chars().find(|it| separators.contains(it)).unwrap_or(separator);
        let groups: Vec<&str> = whole.split(separator).collect();
        let (first, rest) = groups.split_first()?;
        let well_grouped = rest.is_empty()
            || (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && rest.iter().all(|group| group.len() == 3);
        let whole = groups.concat();
        let mut digits = whole.chars().chain(decimals.chars()).peekable();
        let is_number = digits.peek().is_some() && digits.all(|digit| digit.is_ascii_digit());
        (well_grouped && is_number).then(|| match decimals.trim_end_matches('0') {
            "" => format!("0{whole}"),
            decimals => format!("0{whole}.{decimals}"),
        })
    }
}

/// Whether these amounts show that their writer separates no thousands, by one like `2000` and none like `1.500`.
pub fn are_ungrouped<'a>(mut amounts: impl Iterator<Item = &'a str> + Clone) -> bool {
    !amounts.clone().any(is_padded)
        && amounts.any(|text| text.len() > 3 && text.bytes().all(|it| it.is_ascii_digit()))
}

/// Whether it ends in a zero that no decimal fraction needs.
pub fn is_padded(text: &str) -> bool {
    text.contains('.') && text.ends_with('0')
}

/// How the amounts of one file are read.
pub struct Convention {
    mark: Option<DecimalMark>,
    /// The user named the mark, so the other character surely separates thousands.
    stated: bool,
    /// Neither the user nor an amount has told the mark.
    is_guessed: bool,
}

impl Convention {
    /// Takes the `stated` mark, or else the one that the first telling amount shows, or else `usual`.
    pub fn of<'a>(
        stated: Option<DecimalMark>,
        mut amounts: impl Iterator<Item = &'a str>,
        usual: Option<DecimalMark>,
    ) -> Self {
        let shown = amounts.find_map(|text| {
            match (DecimalMark::Point.plain(text), DecimalMark::Comma.plain(text)) {
                (Some(_), None) => Some(DecimalMark::Point),
                (None, Some(_)) => Some(DecimalMark::Comma),
                _ => None,
            }
        });
        let told = stated.or(shown);
        Self { mark: told.or(usual), stated: stated.is_some(), is_guessed: told.is_none() }
    }

    /// Whether this file may have `text` as an amount.
    pub fn admits(&self, text: &str) -> bool {
        let is_possible = |mark| self.is_guessed || self.mark == Some(mark);
        let marks = [DecimalMark::Point, DecimalMark::Comma];
        marks.into_iter().any(|mark| is_possible(mark) && mark.plain(text).is_some())
    }

    /// Like [`Convention::read`], but of two readings it takes the one that the row's request has `asked` for.
    pub fn read_beside(&self, text: &str, asked: Option<Amount>) -> Result<Amount, String> {
        self.read(text).or_else(|problem| {
            let marks = [DecimalMark::Point, DecimalMark::Comma].into_iter();
            let mut readings = marks.filter_map(|mark| mark.plain(text)?.parse().ok());
            readings.find(|it| Some(*it) == asked).ok_or(problem)
        })
    }

    /// The amount in a cell, or what is wrong with it.
    fn read(&self, text: &str) -> Result<Amount, String> {
        let mark = self.mark.unwrap_or(DecimalMark::Point);
        let plain = match (mark.plain(text), mark.other().plain(text)) {
            (Some(ours), Some(theirs)) if ours != theirs && !self.settles(text) => {
                return Err(format!(
                    "the amount {text:?} could mean {} or {} tokens; \
                     pass --decimal point or --decimal comma",
                    ours.trim_start_matches('0'),
                    theirs.trim_start_matches('0'),
                ));
            }
            (Some(plain), _) => plain,
            (None, Some(_)) => {
                return Err(format!(
                    "the amount {text:?} does not use {:?} for decimals, as the others must; \
                     write them all one way",
                    mark.characters().0
                ));
            }
            (None, None) if text.parse::<f64>().is_ok() && text.contains(['e', 'E']) => {
                return Err(format!(
                    "the amount {text:?} may have been rounded; format the column as a plain number"
                ));
            }
            (None, None) => {
                return Err(format!(
                    "the amount {text:?} is not a plain positive number of tokens, such as 12.5"
                ));
            }
        };
        match plain.parse::<Amount>() {
            Ok(Amount(0)) => Err("the amount is zero; delete the row".to_owned()),
            Ok(amount) => Ok(amount),
            Err(error) => Err(format!("the amount {text:?} cannot be paid: {error}")),
        }
    }

    /// Other rows may vouch for the smaller of two readings, never for the larger.
    fn settles(&self, text: &str) -> bool {
        self.stated || self.mark.is_some_and(|mark| text.contains(mark.characters().0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last(amounts: &[&str], usual: Option<DecimalMark>) -> Result<u64, String> {
        let convention = Convention::of(None, amounts.iter().copied(), usual);
        convention.read(amounts.last().unwrap()).map(|amount| amount.0)
    }

    #[test]
    fn amounts_with_one_reading_are_taken() {
        for (text, units) in [
            ("12", 12_000_000),
            ("0.125", 125_000),
            ("0,125", 125_000),
            (".5", 500_000),
            ("1.5e-05", 15),
            ("2E-06", 2),
            ("5e-05", 50),
            ("1.234500000000000000e+03", 1_234_500_000),
            ("2.50000E-01", 250_000),
            ("1,5", 1_500_000),
            ("1.50000000", 1_500_000),
            ("1,234.5", 1_234_500_000),
            ("1.234,5", 1_234_500_000),
            ("1\u{202f}234,5", 1_234_500_000),
            ("1,234,567", 1_234_567_000_000),
        ] {
            assert_eq!(last(&[text], None), Ok(units), "{text}");
        }
    }

    #[test]
    fn three_digits_after_one_separator_need_evidence() {
        let point = Some(DecimalMark::Point);
        assert!(last(&["1.234"], None).unwrap_err().contains("could mean 1.234 or 1234"));
        assert!(last(&["1,234"], point).unwrap_err().contains("could mean 1234 or 1.234"));
        assert!(last(&["2.5", "1,234"], point).is_err());
        assert!(last(&["2,5", "1.234"], point).is_err());
        assert_eq!(last(&["1.234"], point), Ok(1_234_000));
        assert_eq!(last(&["2,5", "1,234"], None), Ok(1_234_000));
        let stated = Convention::of(point, std::iter::empty(), None);
        assert_eq!(stated.read("1,234"), Ok(Amount(1_234_000_000)));
    }

    #[test]
    fn everything_else_is_refused() {
        for text in [
            "",
            "0",
            "-1",
            "1e3",
            "1.2000E+04",
            "1.2e-3",
            "1.23E+11",
            "1.5e-06",
            "$5",
            "1.2.3",
            "12,34,567",
            "0.0000001",
            "1 2",
            ".",
        ] {
            assert!(last(&[text], Some(DecimalMark::Point)).is_err(), "{text}");
        }
        assert!(last(&["99999999999999999999"], None).is_err());
        assert!(last(&["2.5", "2,5"], None).unwrap_err().contains("one way"));
    }
}
