//! The thread that writes the history, and the one that remembers which spends were saved.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use thistle_history::Event;

use super::saved::Saved;
use crate::wallets::{
    Sighting,
    spool::{append, compress},
};

/// One core cannot encode a large run's history as it comes, so all cores take parts of this many events.
const EVENTS_PER_PART: usize = 1024;
const MAX_EVENTS: usize = 64 * EVENTS_PER_PART;
/// Short parts compress badly, so events gather for this long.
const GATHERING: Duration = Duration::from_millis(50);
const PLAIN_GATHERING: Duration = Duration::from_millis(2);
/// About 250 MB, for a disk that stands still for seconds.
const MAX_WAITING_PARTS: usize = 1024;

pub struct Scribe {
    pub events: Sender<Event>,
    /// Compressed events of sites, which send their sightings apart.
    pub parts: SyncSender<Vec<u8>>,
    pub sightings: Sender<Sighting>,
    pub saved: Arc<Saved>,
    thread: JoinHandle<io::Result<()>>,
}

impl Scribe {
    pub fn start(path: &Path, keeps_parents: bool) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let ((events, queue), (parts, sent)) =
            (mpsc::channel(), mpsc::sync_channel(MAX_WAITING_PARTS));
        let ((sightings, seen), saved) = (mpsc::channel(), Arc::new(Saved::new(keeps_parents)));
        let (list, own, is_compressed) =
            (Arc::downgrade(&saved), sightings.clone(), crate::is_compressed(path));
        thread::spawn(move || {
            seen.iter().all(|it| list.upgrade().map(|list| list.note(it)).is_some())
        });
        let work = move || write(&queue, &sent, file, is_compressed, &own);
        // Whoever runs it need not wait for the end to learn that nothing can be checked.
        let warn = |error: &_| eprintln!("cannot write the history, so the run will fail: {error}");
        let thread = thread::spawn(move || work().inspect_err(warn));
        Ok(Self { events, parts, sightings, saved, thread })
    }

    /// Ends the history, and waits until it is all written.
    pub fn finish(self) -> Result<()> {
        _ = self.events.send(Event::End { at_us: thistle_runtime::now().0 });
        self.thread.join().expect("the scribe does not panic").context("cannot write the history")
    }
}

fn write(
    queue: &Receiver<Event>,
    parts: &Receiver<Vec<u8>>,
    file: File,
    is_compressed: bool,
    sightings: &Sender<Sighting>,
) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, file);
    let Ok(header) = queue.recv() else { return Ok(()) };
    output.write_all(&encode(&[header], is_compressed)?)?;
    loop {
        thread::sleep(if is_compressed { GATHERING } else { PLAIN_GATHERING });
        let mut events = Vec::from_iter(queue.try_iter().take(MAX_EVENTS));
        let end = events.iter().position(|it| matches!(it, Event::End { .. }));
        events.truncate(end.map_or(MAX_EVENTS, |place| place + 1));
        events.iter().flat_map(Sighting::of).for_each(|it| _ = sightings.send(it));
        for part in parts.try_iter().take(MAX_WAITING_PARTS) {
            output.write_all(&if is_compressed { part } else { zstd::decode_all(&part[..])? })?;
        }
        let encoded = events.par_chunks(EVENTS_PER_PART).map(|part| encode(part, is_compressed));
        for part in encoded.collect::<Vec<_>>() {
            output.write_all(&part?)?;
        }
        if end.is_some() {
            return output.flush();
        }
    }
}

/// The events as lines, or as one frame of them.
fn encode(events: &[Event], is_compressed: bool) -> io::Result<Vec<u8>> {
    let mut lines = Vec::new();
    events.iter().try_for_each(|event| append(&mut lines, event))?;
    if is_compressed { compress(&lines) } else { Ok(lines) }
}
