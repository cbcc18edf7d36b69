//! Printing results, for people or as JSON. All of it is made [`harmless`], since strangers write some.

use std::env;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, anyhow};
use serde::Serialize;
use thistle_money::text::{harmless, shortened};

pub use crate::notice;

/// A parser may quote a whole file that has one line.
const MAX_ERROR_LINE_BYTES: usize = 4096;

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
    let _ = writeln!(anstream::stderr(), "{}", harmless(&text.to_string()));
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
    Ok(writeln!(results(), "{}", harmless(&text.to_string()))?)
}

/// Standard output, for a result that is written in parts, each harmless already unless it `is_csv`.
pub fn parts(is_csv: bool) -> impl Write {
    CsvScreen::new(results(), is_csv && io::stdout().is_terminal())
}

/// CSV has no escapes, so a file or a pipe gets every text as it is. A terminal gets it harmless, and
/// each row on one line.
pub(crate) struct CsvScreen<W> {
    to: W,
    is_terminal: bool,
    is_in_quotes: bool,
    /// The start of a line.
    unshown: Vec<u8>,
}

impl<W> CsvScreen<W> {
    pub fn new(to: W, is_terminal: bool) -> Self {
        Self { to, is_terminal, is_in_quotes: false, unshown: Vec::new() }
    }
}

impl<W: Write> Write for CsvScreen<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_terminal {
            return self.to.write(bytes);
        }
        for &byte in bytes {
            self.is_in_quotes ^= byte == b'"';
            match byte {
                b'\n' if self.is_in_quotes => self.unshown.extend(b"\\u000a"),
                b'\n' => {
                    let line = std::mem::take(&mut self.unshown);
                    writeln!(self.to, "{}", harmless(&String::from_utf8_lossy(&line)))?;
                }
                _ => self.unshown.push(byte),
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}

fn results() -> impl Write {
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
    writeln!(results(), "{}", harmless(&serde_json::to_string(failure)?))
}

/// Tells why the command fails: `words` on standard error, and then [`print_failure`].
pub fn tell_failure(failure: &impl Serialize, words: &str) -> io::Result<()> {
    writeln!(io::stderr(), "error: {}", harmless(words))?;
    print_failure(failure)
}

/// The error and its causes, without those that its message already quotes.
pub fn explain(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    let text = causes.fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    });
    Vec::from_iter(text.split('\n').map(|line| shortened(line, MAX_ERROR_LINE_BYTES))).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn csv_is_harmless_on_a_terminal_however_it_is_cut_and_unchanged_elsewhere() {
        let csv = "1,\"a\n2,\"\"b\"\"\"\n3,\x1b[2K\u{9b}é\u{202e}\n";
        let shown = |is_terminal| {
            let mut screen = CsvScreen::new(Vec::new(), is_terminal);
            csv.bytes().for_each(|byte| screen.write_all(&[byte]).unwrap());
            String::from_utf8(screen.to).unwrap()
        };
        assert_eq!(shown(true), "1,\"a\\u000a2,\"\"b\"\"\"\n3,\\u001b[2K\\u009bé\\u202e\n");
        assert_eq!(shown(false), csv);
    }

    #[test]
    fn a_cause_is_told_once() {
        let error = anyhow::anyhow!("disk full").context("the cache (disk full)").context("audit");
        assert_eq!(explain(&error), "audit: the cache (disk full)");
    }
}
