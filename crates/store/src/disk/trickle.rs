//! Syncs the tree's new files in small steps while they are written.
//!
//! The library syncs a file once, at its end, and the journal's next sync then waits behind all of
//! those megabytes. Nothing rests on the steps, so they are left out when merging has fallen behind.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};

/// A solid-state disk takes this much in a fraction of a millisecond.
const STEP_BYTES: usize = 256 << 10;

/// The folder of the tree's files, which are numbered in order of creation.
#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    is_hurried: Arc<AtomicBool>,
}

impl Folder {
    pub fn new(path: PathBuf) -> Self {
        Self { path, is_hurried: Arc::default() }
    }

    pub fn hurry(&self, is_hurried: bool) {
        self.is_hurried.store(is_hurried, Ordering::Relaxed);
    }

    /// For one flush or merge.
    pub fn trickle(&self) -> Trickle {
        let files = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let numbers = files.filter_map(|file| file.file_name().to_str()?.parse().ok());
        // The writer may have made its first file already.
        let next_number = numbers.max().unwrap_or(0);
        Trickle { folder: self.clone(), next_number, growing: Vec::new(), unsynced_bytes: 0 }
    }
}

pub struct Trickle {
    folder: Folder,
    next_number: u64,
    /// Each with its length at the last step.
    growing: Vec<(File, u64)>,
    unsynced_bytes: usize,
}

impl Trickle {
    /// Notes that `bytes` more are about to be written.
    pub fn pass(&mut self, bytes: usize) -> io::Result<()> {
        self.unsynced_bytes += bytes;
        if self.unsynced_bytes < STEP_BYTES || self.folder.is_hurried.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.unsynced_bytes = 0;
        while let Ok(file) = File::open(self.folder.path.join(self.next_number.to_string())) {
            self.growing.push((file, 0));
            self.next_number += 1;
        }
        for (file, earlier_bytes) in std::mem::take(&mut self.growing) {
            let bytes = file.metadata()?.len();
            if bytes > earlier_bytes {
                file.sync_data()?;
                self.growing.push((file, bytes));
            }
        }
        Ok(())
    }
}

// A merge shows each of its records to a filter, which is the only hook that it has.
impl Factory for Folder {
    fn name(&self) -> &str {
        "trickle"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.trickle())
    }
}

impl CompactionFilter for Trickle {
    fn filter_item(&mut self, item: ItemAccessor, _: &Context) -> lsm_tree::Result<Verdict> {
        self.pass(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}
