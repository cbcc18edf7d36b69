//! Writing CSV. A memo comes from a stranger, and stays text wherever it is shown.

/// What a formula begins with. East Asian spreadsheets also take the full-width forms.
const FORMULA_SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// `text` for a CSV cell, with an apostrophe before every sign that could begin a formula.
///
/// Quoting is not enough. A spreadsheet that splits at another character than our comma does not
/// see our quotes as quotes, so a cell can begin after any punctuation, space or line break.
pub fn inert(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for (at, character) in text.char_indices() {
        if FORMULA_SIGNS.contains(&character)
            && could_begin_formula(&text[..at], &text[at + character.len_utf8()..])
        {
            safe.push('\'');
        }
        safe.push(character);
    }
    safe
}

/// Whether [`inert`] may have added one of the apostrophes in `text`.
pub(crate) fn may_be_escaped(text: &str) -> bool {
    text.split('\'').skip(1).any(|after| after.starts_with(FORMULA_SIGNS))
}

fn could_begin_formula(before: &str, after: &str) -> bool {
    // As in `rent - March`: cut at its spaces, the sign is a cell of its own.
    let stands_alone = before.ends_with(' ') && after.starts_with(' ');
    let before = if stands_alone { before.trim_end_matches(' ') } else { before };
    !before.ends_with(|last: char| last.is_alphanumeric() || FORMULA_SIGNS.contains(&last))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_separator_cuts_a_formula_out_of_a_memo() {
        for separator in [',', ';', '\t', '|', ':', ' ', '\n', '\r', '~'] {
            for lead in ["", " ", "\"", "\t", "\u{a0}", "\0"] {
                for sign in FORMULA_SIGNS {
                    let formula = format!("{lead}{sign}SUM(1)");
                    let safe = inert(&format!("{formula}{separator}x{separator}{formula}"));
                    for cell in safe.split(separator) {
                        let cell = cell.trim_start_matches([' ', '"', '\t', '\u{a0}', '\0']);
                        assert!(!cell.starts_with(FORMULA_SIGNS), "{safe:?}");
                    }
                }
            }
        }
        assert_eq!(inert("x; = 1+1"), "x; '= 1+1");
    }

    #[test]
    fn ordinary_text_is_unchanged() {
        for text in ["rent - March", "2027-03", "ada@example.org", "C++, a=b", "payout/x-1/0.0"] {
            assert_eq!(inert(text), text);
        }
    }
}
