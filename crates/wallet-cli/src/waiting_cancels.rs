//! Cancels that wait for the folder. The command that holds it may be paying just what they are to stop,
//! so it carries them out. **A command that cannot tell whether it is cancelled stops.**
//!
//! Each is a file, which its `cancel` puts back whenever it is gone. So a command deletes those that it
//! finds as it begins, and the ones that a kill has left stay away. A `cancel` that cannot write its file
//! deletes the command's [`HEEDING`] instead, which needs no room on the disk.

use std::collections::HashSet;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::Access;
use tempfile::NamedTempFile;
use thistle_wallet::payout::MAX_NAME_BYTES;

const PREFIX: &str = "waiting-cancel-";
/// An empty file, without which no command goes on.
const HEEDING: &str = "heeding";
pub(crate) const LOOK_GAP: Duration = Duration::from_millis(20);
/// How long a command that has deleted a file gives its `cancel` to put it back.
const RETURN_PATIENCE: Duration = Duration::from_millis(250);
/// JSON takes up to 6 bytes for one.
const MAX_FILE_BYTES: u64 = 6 * MAX_NAME_BYTES as u64 + 2;

/// Asks whoever holds `folder` to cancel `id`, until `wait` returns.
pub(crate) fn post_during<T>(folder: &Path, id: &str, wait: impl FnOnce() -> T) -> Result<T> {
    let mut posted = post(folder, id).with_context(|| {
        format!(
            "nothing is stopped, since this user cannot write in {}. Cancel as the wallet's own \
             user, or from another copy",
            folder.display()
        )
    })?;
    let (waiting, ended) = mpsc::channel::<()>();
    Ok(std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(LOOK_GAP) == Err(RecvTimeoutError::Timeout) {
                if !posted.as_ref().is_some_and(|file| file.path().exists()) {
                    posted = post(folder, id).ok().flatten();
                }
            }
        });
        let _waiting = waiting;
        wait()
    }))
}

/// `None` if it could only stop the folder's holder.
fn post(folder: &Path, id: &str) -> io::Result<Option<NamedTempFile>> {
    write(folder, id).map(Some).or_else(|_| remove(&folder.join(HEEDING)).map(|()| None))
}

fn write(folder: &Path, id: &str) -> io::Result<NamedTempFile> {
    let mut draft = NamedTempFile::new_in(folder)?;
    // No part of a JSON string passes for another id.
    draft.write_all(&serde_json::to_vec(id)?)?;
    // Both only help. The first lets another user's command go on with what is not cancelled, and the second
    // keeps the file while this process is paused.
    let _ = draft.as_file().set_permissions(Permissions::from_mode(0o644));
    let _ = draft.as_file().try_lock_shared();
    let mut name = tempfile::Builder::new();
    let named = name.prefix(PREFIX).make_in(folder, |path| fs::rename(draft.path(), path))?;
    Ok(NamedTempFile::from_parts(draft.into_file(), named.into_temp_path()))
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// The side of the command that holds the folder.
pub(crate) struct Lookout {
    folder: PathBuf,
    seen: HashSet<PathBuf>,
}

impl Lookout {
    pub fn begin(folder: &Path) -> Result<Lookout> {
        let heeding = folder.join(HEEDING);
        if !heeding.exists() {
            (File::options().append(true).create(true).mode(0o600).open(&heeding))
                .with_context(|| format!("cannot write {}", heeding.display()))?;
        }
        let lookout = Lookout { folder: folder.to_owned(), seen: HashSet::new() };
        let is_held = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        let mut doubted = lookout.files()?;
        doubted.retain(|path| !File::open(path).is_ok_and(is_held));
        for path in &doubted {
            remove(path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        if !doubted.is_empty() {
            std::thread::sleep(RETURN_PATIENCE);
        }
        Ok(lookout)
    }

    /// The ids that have been cancelled since the last look. After an error any may have been.
    pub fn look(&mut self) -> Result<Vec<String>> {
        rustix::fs::access(&self.folder, Access::WRITE_OK)
            .with_context(|| format!("no `cancel` can write in {}", self.folder.display()))?;
        ensure!(self.folder.join(HEEDING).exists(), "a `cancel` could not write its id down");
        let mut ids = Vec::new();
        for path in self.files()? {
            if self.seen.insert(path.clone()) {
                ids.extend(read(&path).with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        Ok(ids)
    }

    fn files(&self) -> Result<Vec<PathBuf>> {
        let list = || -> io::Result<_> {
            let mut files = Vec::new();
            for entry in fs::read_dir(&self.folder)? {
                let entry = entry?;
                // No `cancel` makes anything else, and reading a pipe would never end.
                if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
                    && entry.file_type().map_or(true, |it| it.is_file())
                {
                    files.push(entry.path());
                }
            }
            Ok(files)
        };
        list().with_context(|| format!("cannot read {}", self.folder.display()))
    }
}

/// `None` if its `cancel` has given up meanwhile.
fn read(path: &Path) -> io::Result<Option<String>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => {
            let text = io::read_to_string(file?.take(MAX_FILE_BYTES))?;
            Ok(Some(serde_json::from_str(&text)?))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn await_ids(lookout: &mut Lookout) -> Vec<String> {
        let looks = std::iter::repeat_with(|| {
            std::thread::sleep(LOOK_GAP);
            lookout.look().unwrap()
        });
        looks.take(3000).find(|ids| !ids.is_empty()).expect("no cancel came")
    }

    #[test]
    fn what_a_kill_has_left_counts_for_nothing() {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in [("whole", "\"march\""), ("cut", "\"mar"), ("empty", "")] {
            fs::write(folder.path().join(format!("{PREFIX}{name}")), text).unwrap();
        }
        fs::create_dir(folder.path().join(format!("{PREFIX}folder"))).unwrap();
        let mut lookout = Lookout::begin(folder.path()).unwrap();
        assert!(lookout.look().unwrap().is_empty());
        let ids = post_during(folder.path(), "april", || await_ids(&mut lookout));
        assert_eq!(ids.unwrap(), ["april"]);
    }

    #[test]
    fn a_cancel_whose_file_is_taken_for_a_leftover_puts_it_back() {
        let folder = tempfile::tempdir().unwrap();
        let mut lookout = Lookout::begin(folder.path()).unwrap();
        let ids = post_during(folder.path(), "march", || {
            fs::remove_file(&lookout.files().unwrap()[0]).unwrap();
            await_ids(&mut lookout)
        });
        assert_eq!(ids.unwrap(), ["march"]);
        assert!(lookout.files().unwrap().is_empty());
    }

    #[test]
    fn a_cancel_that_nobody_has_locked_counts() {
        let folder = tempfile::tempdir().unwrap();
        let mut lookout = Lookout::begin(folder.path()).unwrap();
        fs::write(folder.path().join(format!("{PREFIX}unlocked")), "\"march\"").unwrap();
        assert_eq!(lookout.look().unwrap(), ["march"]);
    }
}
