//! The thread that writes the history, and remembers which spends were saved.

use std::{
    collections::HashSet,
    fs::File,
    io::{BufWriter, Write},
    sync::{
        Arc, RwLock, RwLockReadGuard,
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use thistle_history::Event;
use thistle_money::OneTimeKey;

use super::bystanders::Parents;

/// The keys whose spends a client has seen saved, oldest first.
#[derive(Default)]
pub struct Saved(RwLock<Vec<OneTimeKey>>, RwLock<Parents>);

impl Saved {
    pub fn keys(&self) -> RwLockReadGuard<'_, Vec<OneTimeKey>> {
        self.0.read().expect("no holder panics")
    }

    /// Empty unless the scribe was told to keep them.
    pub fn parents(&self) -> RwLockReadGuard<'_, Parents> {
        self.1.read().expect("no holder panics")
    }
}

pub struct Scribe {
    pub events: Sender<Event>,
    pub saved: Arc<Saved>,
    thread: JoinHandle<Result<()>>,
}

impl Scribe {
    pub fn start(file: File, keeps_parents: bool) -> Self {
        let (events, queue) = mpsc::channel();
        let saved = Arc::new(Saved::default());
        let list = Arc::clone(&saved);
        let thread = thread::spawn(move || {
            let (mut output, mut listed) =
                (BufWriter::with_capacity(1 << 16, file), HashSet::new());
            for event in queue {
                serde_json::to_writer(&mut output, &event)?;
                output.write_all(b"\n")?;
                match event {
                    Event::Write(write)
                        if write.certificate.is_some() && listed.insert(write.key) =>
                    {
                        list.0.write().expect("no holder panics").push(OneTimeKey(write.key));
                        if keeps_parents {
                            let mut parents = list.1.write().expect("no holder panics");
                            parents.insert(write.key, write.coin.parents);
                        }
                    }
                    Event::End { .. } => break,
                    _ => {}
                }
            }
            Ok(output.flush()?)
        });
        Self { events, saved, thread }
    }

    /// Ends the history, and waits until it is all written.
    pub fn finish(self) -> Result<()> {
        _ = self.events.send(Event::End { at_us: thistle_runtime::now().0 });
        self.thread.join().expect("the scribe does not panic").context("cannot write the history")
    }
}
