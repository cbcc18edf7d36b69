//! Checks a history that is stored as JSON Lines.

use std::io::{self, BufRead, Read};

use rayon::prelude::*;

use crate::{Checker, Event, VERSION, Verdict};

/// A fault that names 40,000 nodes takes under 3 MB.
const MAX_LINE_BYTES: u64 = 16 << 20;
/// How much text is decoded at once, on all cores.
const CHUNK_BYTES: usize = 16 << 20;

/// A history that cannot be checked at all.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// Reading failed.
    #[error("line {0}: {1}")]
    Unreadable(usize, io::Error),
    /// A line is over the limit.
    #[error("line {0}: longer than {MAX_LINE_BYTES} bytes")]
    TooLong(usize),
    /// A line is not an event.
    #[error("line {0}: not a history event: {1}")]
    Malformed(usize, serde_json::Error),
    /// The history does not say what it is of.
    #[error("line 1: a history must begin with a network event of version 1 to {VERSION}")]
    Header,
}

/// Checks a whole history, on all cores.
pub fn check_lines(mut input: impl BufRead) -> Result<Verdict, HistoryError> {
    let mut checker = None;
    let mut lines_read = 0;
    loop {
        let lines = read_chunk(&mut input, &mut lines_read)?;
        if lines.is_empty() {
            return checker.map(Checker::finish).ok_or(HistoryError::Header);
        }
        let decode = |(number, line): &(usize, String)| {
            serde_json::from_str(line).map_err(|error| HistoryError::Malformed(*number, error))
        };
        let events: Vec<Result<Event, _>> = lines.par_iter().map(decode).collect();
        for event in events {
            match (&mut checker, event?) {
                (Some(checker), event) => Checker::observe(checker, event),
                (
                    None,
                    header @ Event::Network { version: 1..=VERSION, network, f, supply, .. },
                ) => {
                    checker.insert(Checker::new(network, f, supply)).observe(header);
                }
                (None, _) => return Err(HistoryError::Header),
            }
        }
    }
}

fn read_chunk(
    input: &mut impl BufRead,
    number: &mut usize,
) -> Result<Vec<(usize, String)>, HistoryError> {
    let (mut lines, mut bytes) = (Vec::new(), 0);
    while bytes < CHUNK_BYTES {
        let mut line = String::new();
        *number += 1;
        let length = input.by_ref().take(MAX_LINE_BYTES).read_line(&mut line);
        match length.map_err(|error| HistoryError::Unreadable(*number, error))? {
            0 => break,
            length if length as u64 == MAX_LINE_BYTES => {
                return Err(HistoryError::TooLong(*number));
            }
            _ if line.trim().is_empty() => {}
            length => {
                bytes += length;
                lines.push((*number, line));
            }
        }
    }
    Ok(lines)
}
