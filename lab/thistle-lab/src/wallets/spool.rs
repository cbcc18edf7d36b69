//! A site's history, compressed in a file until the run asks for it.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Mutex, mpsc::Receiver},
    time::{Duration, Instant},
};

use thistle_history::Event;

/// The quickest level that still packs hex digits into half their size.
const COMPRESSION_LEVEL: i32 = 1;
/// A part ends at about 250 KB, or after this long.
const PART_TEXT_BYTES: usize = 768 << 10;
const PART_TIME: Duration = Duration::from_secs(2);

pub struct Spool {
    file: File,
    /// Where each lies that has not been taken.
    parts: Mutex<VecDeque<Range<u64>>>,
}

impl Spool {
    pub fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(directory)?, parts: Mutex::default() })
    }

    /// Stores events until `None` comes, and calls `on_part` for each part. A part is one Zstandard frame.
    pub fn fill(&self, events: &Receiver<Option<Event>>, on_part: impl Fn()) -> io::Result<()> {
        let (mut end, mut is_closed, mut lines) = (0, false, Vec::new());
        while !is_closed {
            let due = Instant::now() + PART_TIME;
            while !is_closed && lines.len() < PART_TEXT_BYTES && Instant::now() < due {
                // Waking for each event would cost the wallets more than encoding it.
                std::thread::sleep(Duration::from_millis(5));
                for event in events.try_iter() {
                    is_closed = event.is_none();
                    event.iter().try_for_each(|event| append(&mut lines, event))?;
                    if is_closed || lines.len() >= PART_TEXT_BYTES {
                        break;
                    }
                }
            }
            if !lines.is_empty() {
                let part = compress(&std::mem::take(&mut lines))?;
                self.file.write_all_at(&part, end)?;
                let place = end..end + part.len() as u64;
                end = place.end;
                self.parts.lock().expect("no holder panics").push_back(place);
                on_part();
            }
        }
        Ok(())
    }

    /// The oldest part.
    pub fn take(&self) -> io::Result<Vec<u8>> {
        let place = self.parts.lock().expect("no holder panics").pop_front().unwrap_or_default();
        let mut part = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut part, place.start).map(|()| part)
    }
}

pub fn append(lines: &mut Vec<u8>, line: &impl serde::Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *lines, line)?;
    lines.push(b'\n');
    Ok(())
}

pub fn compress(lines: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(lines, COMPRESSION_LEVEL)
}
