//! Writing CSV. A memo comes from a stranger, and stays text wherever it is shown.

use std::io;

/// The error as the operating system gave it, so that a reader who has gone is recognised.
pub fn plain(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

/// `text` in a CSV cell, where a spreadsheet would run whatever starts like a formula.
pub fn inert(text: &str) -> String {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    if is_formula || text.starts_with(['\t', '\r']) { format!("'{text}") } else { text.to_owned() }
}
