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
};

use anyhow::{Context, Result};
use thistle_history::Event;

use super::saved::Saved;

/// The quickest level that still packs hex digits into half their size.
const COMPRESSION_LEVEL: i32 = 1;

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
        let work = move || {
            if !is_compressed {
                return write(&queue, file, &list);
            }
            let mut encoder = zstd::Encoder::new(file, COMPRESSION_LEVEL)?;
            write(&queue, &mut encoder, &list)?;
            encoder.finish().map(drop)
        };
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

fn write(queue: &Receiver<Event>, output: impl Write, saved: &Saved) -> io::Result<()> {
    let (mut output, mut listed) = (BufWriter::with_capacity(1 << 16, output), HashSet::new());
    for event in queue {
        serde_json::to_writer(&mut output, &event)?;
        output.write_all(b"\n")?;
        match event {
            Event::Write(write) if write.certificate.is_some() && listed.insert(write.key) => {
                saved.push(*write);
            }
            Event::Settle(settle) if settle.certificate.is_some() => {
                saved.note_settle(&settle.key, listed.contains(&settle.key))
            }
            Event::End { .. } => break,
            _ => {}
        }
    }
    output.flush()
}
