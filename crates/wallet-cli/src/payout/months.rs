//! Names that are months, such as `2027-03` or `payroll-march`.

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

/// The ways to write `name` for the month before. There are none if it has no month in it.
pub fn month_before(name: &str) -> Vec<String> {
    let class = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    let runs = name.as_bytes().chunk_by(|left, right| class(left) == class(right));
    let parts: Vec<&str> = runs.map(|run| str::from_utf8(run).expect("cut at ASCII")).collect();
    let year = parts.iter().position(|part| part.len() == 4 && part.parse::<u16>().is_ok());
    let beside_year = year.into_iter().flat_map(|year| [year + 2, year.wrapping_sub(2)]);
    let found = (parts.iter().enumerate().find_map(|(at, part)| Some((at, word_before(part)?))))
        .or_else(|| {
            beside_year.into_iter().find_map(|at| Some((at, number_before(parts.get(at)?)?)))
        });
    let Some((at, (is_january, spellings))) = found else { return Vec::new() };
    let mut parts: Vec<String> = parts.into_iter().map(str::to_owned).collect();
    if let Some(year) = year.filter(|_| is_january) {
        parts[year] = (parts[year].parse::<i32>().expect("four digits") - 1).to_string();
    }
    let spell = |spelling| {
        parts[at] = spelling;
        parts.concat()
    };
    spellings.into_iter().map(spell).collect()
}

/// Whether `part` is January, and the spellings of the month before it.
fn number_before(part: &str) -> Option<(bool, Vec<String>)> {
    let month = part.parse::<u8>().ok().filter(|month| (1..=12).contains(month))?;
    let before = (month + 10) % 12 + 1;
    Some((month == 1, vec![format!("{before:02}"), before.to_string()]))
}

fn word_before(part: &str) -> Option<(bool, Vec<String>)> {
    let forms = |month: &'static str| [month, &month[..SHORT_LETTERS]];
    let is_it = |month| forms(month).iter().any(|form| form.eq_ignore_ascii_case(part));
    let month = MONTHS.into_iter().position(is_it)?;
    let cases =
        |form: &str| [form.to_owned(), form[..1].to_uppercase() + &form[1..], form.to_uppercase()];
    Some((month == 0, forms(MONTHS[(month + 11) % 12]).into_iter().flat_map(cases).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_next_month_follows() {
        let follows = |earlier: &str, later| month_before(later).iter().any(|it| it == earlier);
        for (earlier, later) in [
            ("2027-03", "2027-04"),
            ("löhne 2027/12", "löhne 2028/01"),
            ("9.2027", "10.2027"),
            ("2027-03-01", "2027-04-01"),
            ("march", "april"),
            ("pay-April", "pay-May"),
            ("DEC2027", "JAN2028"),
        ] {
            assert!(follows(earlier, later), "{earlier}, {later}");
        }
        for later in ["2027-3", "2027-30", "2027-05", "2027-02", "2028-03", "2027-03-2", "", "é"] {
            assert!(!follows("2027-03", later), "{later}");
        }
        assert!(!follows("run-1", "run-2") && !follows("2027-03-01", "2027-03-02"));
    }
}
