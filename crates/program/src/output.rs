//! Printing results, for people or as JSON.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Result, anyhow};
use serde::Serialize;

pub use crate::notice;

/// Like `eprintln!`, except that a log which cannot be written does not stop the work.
#[macro_export]
macro_rules! notice {
    ($($text:tt)*) => {
        $crate::output::write_notice(format_args!($($text)*))
    };
}

/// What [`notice!`] calls.
pub fn write_notice(text: impl Display) {
    let _ = writeln!(anstream::stderr(), "{text}");
}

/// The `--json` flag.
#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { line(serde_json::to_string(value)?) } else { line(text) }
    }

    /// As [`Format::print`], for a command that cannot simply be repeated. A failure says what is `done`,
    /// even to one who has stopped reading.
    pub fn print_after(self, done: &str, value: &impl Serialize, text: impl Display) -> Result<()> {
        let printed = self.print(value, text);
        printed.map_err(|error| anyhow!("cannot print the result ({error}), but {done}"))
    }
}

/// Like `println!`, except that a reader who has gone is an error and not a panic.
pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// A failure that the user has been told of.
#[derive(Debug, thiserror::Error)]
#[error("the command failed")]
pub struct Told;

/// Tells the user now why the command fails. It then ends with [`Told`].
pub fn tell_failure(error: &anyhow::Error) -> io::Result<Told> {
    writeln!(io::stderr(), "error: {}", explain(error)).map(|()| Told)
}

/// Tells the user why a command failed, unless that is done, or it is only that its reader has gone.
pub fn complain(error: &anyhow::Error) {
    let cause = error.downcast_ref::<io::Error>();
    if !error.is::<Told>() && cause.is_none_or(|cause| cause.kind() != io::ErrorKind::BrokenPipe) {
        let _ = tell_failure(error);
    }
}

/// The error and its causes, without those that its message already quotes.
fn explain(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_is_told_once() {
        let error = anyhow::anyhow!("disk full").context("the cache (disk full)").context("audit");
        assert_eq!(explain(&error), "audit: the cache (disk full)");
    }
}
