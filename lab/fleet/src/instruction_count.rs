//! How many instructions a node has been given, and how many it has obeyed.
//!
//! Instructions pass through a pipe and two threads, so they arrive late. Their number is the length of a
//! shared file, and arrives at once. A node that catches up before each datagram is thus cut off from the
//! moment that it is instructed. A receipt would not do, since a paused node can give none.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Condvar, Mutex},
};

use crate::{fleet::lock, memory_file};

/// The lab's end.
pub struct Given(File);

impl Given {
    pub fn new() -> io::Result<Self> {
        memory_file::create("instructions").map(Self)
    }

    /// What the node passes to [`Obeyed::open`].
    pub fn path(&self) -> PathBuf {
        memory_file::path(&self.0)
    }

    pub fn add_one(&self) {
        (&self.0).write_all(&[0]).expect("a file in memory takes a byte");
    }
}

/// The node's end.
pub struct Obeyed {
    given: Option<File>,
    count: Mutex<u64>,
    grown: Condvar,
}

impl Obeyed {
    pub fn open(given: Option<&Path>) -> io::Result<Self> {
        let given = given.map(File::open).transpose()?;
        Ok(Self { given, count: Mutex::new(0), grown: Condvar::new() })
    }

    pub fn add_one(&self) {
        *lock(&self.count) += 1;
        self.grown.notify_all();
    }

    /// Waits until all that was given before this call has been obeyed.
    pub fn catch_up(&self) {
        let Some(given) = &self.given else { return };
        let given = given.metadata().expect("an open file has a length").len();
        drop(self.grown.wait_while(lock(&self.count), |count| *count < given));
    }
}
