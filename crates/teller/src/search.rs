//! Finding a payment by what people remember of it.

use thistle_money::Amount;

/// Any shorter text is in some code.
const LEAST_CODE_CHARACTERS: usize = 8;
const GROUP_MARKS: [char; 4] = [',', '.', ' ', '\''];

/// What is looked for. It may be written as the page shows it, or as its forms take it.
pub struct Search {
    text: String,
    /// Each that the text can mean: "1,500" is 1.5 in one country, and 1500 in another.
    amounts: Vec<Amount>,
}

/// `number` without the `mark`s between its thousands, if that is where they all stand.
fn ungrouped(number: &str, mark: char) -> Option<String> {
    let whole = number.split(|it: char| it != mark && !it.is_ascii_digit()).next()?;
    let (first, rest) = whole.split_once(mark)?;
    let is_grouped = (1..=3).contains(&first.len())
        && !first.starts_with('0')
        && rest.split(mark).all(|group| group.len() == 3);
    is_grouped.then(|| whole.replace(mark, "") + &number[whole.len()..])
}

impl Search {
    /// A search for what was typed.
    pub fn new(typed: &str) -> Self {
        let text = typed.trim().to_lowercase();
        let number = text.trim_start_matches(['+', '-', '−']);
        let readings = GROUP_MARKS.into_iter().filter_map(|mark| ungrouped(number, mark));
        let amounts = readings
            .chain((!number.is_empty()).then(|| format!("0{number}")))
            .filter_map(|reading| reading.replace(',', ".").parse().ok())
            .collect();
        Self { text, amounts }
    }

    /// Whether it finds everything.
    pub fn is_empty(&self) -> bool {
        self.text.is_empty()
    }

    /// Whether it finds this payment. `codes` are its key, payee and transaction.
    pub fn finds(
        &self,
        amount: Amount,
        memo: &str,
        id: Option<&str>,
        codes: impl IntoIterator<Item = String>,
    ) -> bool {
        let wanted = self.text.as_str();
        let is_code = |code: String| {
            code.contains(wanted)
                || wanted
                    .split_once('…')
                    .is_some_and(|(start, end)| code.starts_with(start) && code.ends_with(end))
        };
        // Random ids are full of digits.
        let is_id = |id: &str| match self.amounts.first() {
            Some(_) => {
                id == wanted
                    || id.split(|it: char| !it.is_alphanumeric()).any(|word| word == wanted)
            }
            None => id.to_lowercase().contains(wanted),
        };
        (wanted.len() >= LEAST_CODE_CHARACTERS && codes.into_iter().any(is_code))
            || memo.to_lowercase().contains(wanted)
            || id.is_some_and(is_id)
            || self.amounts.contains(&amount)
    }
}
