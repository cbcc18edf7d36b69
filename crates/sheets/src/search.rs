//! Finding a payment by what people remember of it.

use std::collections::HashMap;

use thistle_money::Amount;
use thistle_wallet::{Wallet, WalletError};
use unicode_normalization::UnicodeNormalization;

use crate::Contacts;

/// Any shorter text is in some code.
const LEAST_CODE_CHARACTERS: usize = 8;
const GROUP_MARKS: [char; 4] = [',', '.', ' ', '\''];

/// The accents of Latin, Greek and Cyrillic letters. In other scripts a mark makes another word.
const ACCENTS: std::ops::RangeInclusive<char> = '\u{300}'..='\u{36f}';

/// What is looked for. It may be written as the page shows it, or as its forms take it.
///
/// A payment is found by the whole text, or by all of its words in any order, each in any of its fields.
/// Case and accents do not count.
#[derive(Clone)]
pub struct Search {
    whole: Term,
    /// None, unless there are several and they are not the groups of a number.
    words: Vec<Term>,
    /// The names that each address has or had, which count as lines of a memo.
    names: HashMap<String, String>,
}

#[derive(Clone)]
struct Term {
    text: String,
    /// Each that the text can mean: "1,500" is 1.5 in one country, and 1500 in another.
    amounts: Vec<Amount>,
}

/// `text` as somebody types it who has only a plain keyboard.
fn plain(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for letter in text.nfkd().filter(|it| !ACCENTS.contains(it)).flat_map(char::to_lowercase) {
        match letter {
            'ß' => plain.push_str("ss"),
            'æ' => plain.push_str("ae"),
            'œ' => plain.push_str("oe"),
            'ø' => plain.push('o'),
            'ł' => plain.push('l'),
            'đ' => plain.push('d'),
            'ı' => plain.push('i'),
            'ς' => plain.push('σ'),
            '‘' | '’' => plain.push('\''),
            letter => plain.push(letter),
        }
    }
    plain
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

impl Term {
    fn new(text: &str) -> Self {
        let number = text.trim_start_matches(['+', '-', '−']);
        let readings = GROUP_MARKS.into_iter().filter_map(|mark| ungrouped(number, mark));
        let amounts = readings
            .chain((!number.is_empty()).then(|| format!("0{number}")))
            .filter_map(|reading| reading.replace(',', ".").parse().ok())
            .collect();
        Self { text: text.to_owned(), amounts }
    }

    fn finds(&self, amount: Amount, memo: &str, id: Option<&str>, codes: &[String]) -> bool {
        let wanted = self.text.as_str();
        let is_code = |code: &String| {
            code.contains(wanted)
                || wanted
                    .split_once("...")
                    .is_some_and(|(start, end)| code.starts_with(start) && code.ends_with(end))
        };
        // Random ids are full of digits.
        let is_id = |id: &str| match self.amounts.first() {
            Some(_) => {
                id == wanted
                    || id.split(|it: char| !it.is_alphanumeric()).any(|word| word == wanted)
            }
            None => id.contains(wanted),
        };
        (wanted.len() >= LEAST_CODE_CHARACTERS && codes.iter().any(is_code))
            || memo.contains(wanted)
            || id.is_some_and(is_id)
            || self.amounts.contains(&amount)
    }
}

impl Search {
    /// A search for what was typed.
    pub fn new(typed: &str) -> Self {
        let text = plain(typed);
        let whole = Term::new(text.trim());
        let mut words = Vec::from_iter(text.split_whitespace().map(Term::new));
        if words.len() == 1 || !whole.amounts.is_empty() {
            words.clear();
        }
        Self { whole, words, names: HashMap::new() }
    }

    /// A search that also finds payees by their names in this wallet's contacts.
    pub fn in_wallet(typed: &str, wallet: &Wallet) -> Result<Self, WalletError> {
        let search = Self::new(typed);
        Ok(if search.is_empty() { search } else { search.among(&Contacts::of(wallet)?) })
    }

    pub(crate) fn among(mut self, contacts: &Contacts) -> Self {
        for (address, name, _) in contacts.names() {
            self.names.entry(address.to_string()).or_default().extend(["\n", &plain(name)]);
        }
        self
    }

    /// Whether it finds everything.
    pub fn is_empty(&self) -> bool {
        self.whole.text.is_empty()
    }

    /// Whether it finds this payment. `codes` are its key, payee and transaction.
    pub fn finds(
        &self,
        amount: Amount,
        memo: &str,
        id: Option<&str>,
        codes: impl IntoIterator<Item = String>,
    ) -> bool {
        let (mut memo, id, codes) = (plain(memo), id.map(plain), Vec::from_iter(codes));
        memo.extend(codes.iter().filter_map(|code| self.names.get(code).map(String::as_str)));
        let finds = |term: &Term| term.finds(amount, &memo, id.as_deref(), &codes);
        finds(&self.whole) || (!self.words.is_empty() && self.words.iter().all(finds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(typed: &str, memo: &str) -> bool {
        let code = "thistle1abcdefghijklmnop".to_owned();
        Search::new(typed).finds(Amount(12_500_000), memo, Some("Büro-7"), [code])
    }

    #[test]
    fn case_and_accents_do_not_count() {
        for (typed, memo) in [
            ("cafe", "Café"),
            ("CAFÉ", "cafe\u{301}"),
            ("café", "cafe"),
            ("strasse", "Straße"),
            ("lodz", "Łódź"),
            ("joe's", "Joe’s"),
            ("buro", ""),
        ] {
            assert!(finds(typed, memo), "{typed} misses {memo}");
        }
        assert!(!finds("caff", "Café"));
    }

    #[test]
    fn words_are_found_apart_in_any_order_and_in_any_field() {
        for typed in ["rent march", "march  rent", "12,5 rent", "rent thistle1…mnop", "7 flat"] {
            assert!(finds(typed, "Rent of the flat for March"), "{typed} is missed");
        }
        assert!(!finds("rent april", "Rent of the flat for March"));
        assert!(!finds("1 500", "1 of 500"), "a number is taken apart");
    }
}
