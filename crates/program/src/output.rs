//! Printing results, for people or as JSON.

use std::env;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, anyhow};
use serde::Serialize;

pub use crate::notice;

static HAS_PRINTED: AtomicBool = AtomicBool::new(false);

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
    Ok(writeln!(results(), "{text}")?)
}

/// Standard output, for a result that is written in parts.
pub fn results() -> impl Write {
    HAS_PRINTED.store(true, Ordering::Relaxed);
    io::stdout().lock()
}

/// Prints `failure` if the arguments have `--json`, which is so even where they do not parse. A second
/// object would spoil a result, so it follows none.
pub fn print_failure(failure: &impl Serialize) -> io::Result<()> {
    let is_wanted = env::args_os().take_while(|it| it != "--").any(|it| it == "--json");
    if !is_wanted || HAS_PRINTED.load(Ordering::Relaxed) {
        return Ok(());
    }
    writeln!(results(), "{}", serde_json::to_string(failure)?)
}

/// Tells why the command fails: `words` on standard error, and then [`print_failure`].
pub fn tell_failure(failure: &impl Serialize, words: &str) -> io::Result<()> {
    writeln!(io::stderr(), "error: {words}")?;
    print_failure(failure)
}

/// The error and its causes, without those that its message already quotes.
pub fn explain(error: &anyhow::Error) -> String {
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
