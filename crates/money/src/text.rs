//! Showing text that a stranger wrote, such as a memo or an id.

use std::borrow::Cow;
use std::fmt::{self, Write};

/// Whether a terminal may obey it, or turn the text around it.
fn is_code(character: char) -> bool {
    let is_direction = matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    is_direction || (character.is_control() && !matches!(character, '\n' | '\t'))
}

/// `text` with each control or direction character as `\uXXXX`, but for line feeds and tabs. JSON keeps
/// its meaning.
pub fn harmless(text: &str) -> Cow<'_, str> {
    if !text.contains(is_code) {
        return text.into();
    }
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        match is_code(character) {
            true => _ = write!(safe, "\\u{:04x}", u32::from(character)),
            false => safe.push(character),
        }
    }
    safe.into()
}

/// `text` without its middle, if it has over `max_bytes`.
pub fn shortened(text: &str, max_bytes: usize) -> String {
    if text.len() <= max_bytes {
        return text.to_owned();
    }
    let [end, start] = [max_bytes / 2, text.len() - max_bytes / 2]
        .map(|at| (at..).find(|it| text.is_char_boundary(*it)).unwrap_or(at));
    format!("{}...{}", &text[..end], &text[start..])
}

/// Shows a text in quotation marks, within about a line, and so that no part of it can pass for a column.
pub struct Quoted<'a>(pub &'a str);

impl Quoted<'_> {
    /// A memo that needs no escapes is shown whole.
    const MAX_CHARACTERS: usize = crate::MAX_MEMO_BYTES;
}

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = |text: &str| format!("{text:?}").replace("  ", " \\u{20}");
        let fits = |end: &usize| shown(&self.0[..*end]).chars().count() <= Self::MAX_CHARACTERS + 2;
        let ends = self.0.char_indices().map(|(at, it)| at + it.len_utf8());
        let (kept, rest) = self.0.split_at(ends.take_while(fits).last().unwrap_or(0));
        formatter.write_str(&shown(kept))?;
        if rest.is_empty() { Ok(()) } else { write!(formatter, " (and {} more bytes)", rest.len()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_escaped_and_all_else_stays() {
        let text = "é\t\n\r\x1b[2K\x7f\u{9b}\u{202e}\u{2066}שלום";
        assert_eq!(harmless(text), "é\t\n\\u000d\\u001b[2K\\u007f\\u009b\\u202e\\u2066שלום");
    }

    #[test]
    fn a_quoted_text_is_short_and_has_no_run_of_spaces() {
        assert_eq!(Quoted("March, \"all\"").to_string(), r#""March, \"all\"""#);
        for unit in [" ", "a", "a   ", "\x1b", "\u{3000}"] {
            let shown = Quoted(&unit.repeat(1000)).to_string();
            assert!(
                shown.len() < 110 && shown.ends_with("bytes)") && !shown.contains("  "),
                "{shown}"
            );
        }
    }
}
