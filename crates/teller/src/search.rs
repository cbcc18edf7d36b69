//! Finding a payment by what people remember of it.

use thistle_money::Amount;

/// Any shorter text is in some code.
const LEAST_CODE_CHARACTERS: usize = 8;

/// What is looked for. It may be written as the page shows it, or as its forms take it.
pub struct Search {
    text: String,
    amount: Option<Amount>,
}

impl Search {
    /// A search for what was typed.
    pub fn new(typed: &str) -> Self {
        let text = typed.trim().to_lowercase();
        let number = text.trim_start_matches(['+', '-', '−']).replace(',', ".");
        let amount = format!("0{number}").parse().ok().filter(|_| !number.is_empty());
        Self { text, amount }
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
        let is_id = |id: &str| match self.amount {
            Some(_) => {
                id == wanted
                    || id.split(|it: char| !it.is_alphanumeric()).any(|word| word == wanted)
            }
            None => id.to_lowercase().contains(wanted),
        };
        (wanted.len() >= LEAST_CODE_CHARACTERS && codes.into_iter().any(is_code))
            || memo.to_lowercase().contains(wanted)
            || id.is_some_and(is_id)
            || self.amount == Some(amount)
    }
}
