//! The thread that writes the history, and remembers which spends were saved.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use thistle_history::Event;

use super::saved::Saved;

/// The quickest level that still packs hex digits into half their size.
const COMPRESSION_LEVEL: i32 = 1;
/// One core cannot encode the full size's history as it comes, so all cores take parts of this many events.
const EVENTS_PER_PART: usize = 1024;
const MAX_EVENTS: usize = 64 * EVENTS_PER_PART;
/// Short parts compress badly, so events gather for this long.
const GATHERING: Duration = Duration::from_millis(50);

pub struct Scribe {
    pub events: Sender<Event>,
    pub saved: Arc<Saved>,
    thread: JoinHandle<io::Result<()>>,
}

impl Scribe {
    pub fn start(path: &Path, keeps_parents: bool) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let ((events, queue), saved) = (mpsc::channel(), Arc::new(Saved::new(keeps_parents)));
        let (list, is_compressed) = (Arc::clone(&saved), crate::is_compressed(path));
        let work = move || write(&queue, file, is_compressed, &list);
        // Whoever runs it need not wait for the end to learn that nothing can be checked.
        let warn = |error: &_| eprintln!("cannot write the history, so the run will fail: {error}");
        let thread = thread::spawn(move || work().inspect_err(warn));
        Ok(Self { events, saved, thread })
    }

    /// Ends the history, and waits until it is all written.
    pub fn finish(self) -> Result<()> {
        _ = self.events.send(Event::End { at_us: thistle_runtime::now().0 });
        self.thread.join().expect("the scribe does not panic").context("cannot write the history")
    }
}

fn write(
    queue: &Receiver<Event>,
    file: File,
    is_compressed: bool,
    saved: &Saved,
) -> io::Result<()> {
    let (mut output, mut listed) = (BufWriter::with_capacity(1 << 16, file), HashSet::new());
    for first in queue {
        thread::sleep(if is_compressed { GATHERING } else { Duration::ZERO });
        let events = Vec::from_iter([first].into_iter().chain(queue.try_iter().take(MAX_EVENTS)));
        let parts = events.par_chunks(EVENTS_PER_PART).map(|part| encode(part, is_compressed));
        for part in parts.collect::<Vec<_>>() {
            output.write_all(&part?)?;
        }
        for event in events {
            match event {
                Event::Write(write) if write.certificate.is_some() && listed.insert(write.key) => {
                    saved.push(*write);
                }
                Event::Settle(settle) if settle.certificate.is_some() => {
                    saved.note_settle(&settle.key, listed.contains(&settle.key))
                }
                Event::End { .. } => return output.flush(),
                _ => {}
            }
        }
    }
    output.flush()
}

/// The events as lines, or as one frame of them.
fn encode(events: &[Event], is_compressed: bool) -> io::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for event in events {
        serde_json::to_writer(&mut lines, event)?;
        lines.push(b'\n');
    }
    if is_compressed { zstd::encode_all(&lines[..], COMPRESSION_LEVEL) } else { Ok(lines) }
}
