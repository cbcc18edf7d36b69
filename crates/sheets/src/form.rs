//! Whether a row is whole CSV. The reader forgives everything: it takes `"1"5` for 15, and `"12` for 12.

const COMMENT_MARKS: [&str; 2] = ["#", "//"];

/// Checks the quoted cells of the row at the start of `text`, and returns whether a line break ends it.
pub fn check(mut text: &str, delimiter: char) -> Result<bool, String> {
    loop {
        let quoted = text.strip_prefix('"');
        if let Some(inside) = quoted {
            text = after_closing_quote(inside)
                .ok_or("a quotation mark is never closed; is the file cut off?")?;
        }
        let (plain, rest) = text.split_at(text.find([delimiter, '\n']).unwrap_or(text.len()));
        if quoted.is_some() && !plain.trim().is_empty() {
            return Err("a quotation mark closes before the end of its cell; put the whole cell \
                        in quotation marks, and double those inside it"
                .into());
        }
        // A crash can leave zeros where the rest of a file was to be.
        if plain.contains('\0') {
            return Err("it has zero bytes; is the file damaged?".into());
        }
        match rest.strip_prefix(delimiter) {
            Some(next) => text = next,
            None => return Ok(!rest.is_empty()),
        }
    }
}

fn after_closing_quote(mut text: &str) -> Option<&str> {
    loop {
        let (_, rest) = text.split_once('"')?;
        match rest.strip_prefix('"') {
            Some(after_doubled) => text = after_doubled,
            None => return Some(rest),
        }
    }
}

/// CSV has no comments, so whether such a row is meant to be paid cannot be told.
pub fn looks_commented_out(text: &str) -> bool {
    COMMENT_MARKS.iter().any(|mark| text.trim_start_matches([' ', '\t']).starts_with(mark))
}

/// As in `#1042`. A whole column of those is no comment.
pub fn begins_with_number_sign(text: &str) -> bool {
    text.strip_prefix('#').is_some_and(|rest| rest.starts_with(|it: char| it.is_ascii_digit()))
}
