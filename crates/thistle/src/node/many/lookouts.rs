//! Looks into nodes' directories, each on a thread of its own, since a mount that hangs blocks whoever touches it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// What a disk gets for reading a few small files.
pub const DISK_PATIENCE: Duration = Duration::from_secs(4);
pub const HANGS: &str = "its disk does not answer";
const AT_ONCE: usize = 128;

/// The looks that have outlasted their patience. Such a directory gets no other until that ends.
static OVERDUE: Mutex<BTreeMap<PathBuf, JoinHandle<()>>> = Mutex::new(BTreeMap::new());

fn overdue() -> MutexGuard<'static, BTreeMap<PathBuf, JoinHandle<()>>> {
    OVERDUE.lock().expect("no holder panics")
}

/// Whether an earlier look into it has yet to end.
pub fn hangs(path: &Path) -> bool {
    overdue().get(path).is_some_and(|it| !it.is_finished())
}

/// What `look` finds at each path. `None` where it hangs.
pub fn look_into<T: Send + 'static>(
    paths: &[PathBuf],
    patience: Duration,
    look: impl Fn(&Path) -> T + Clone + Send + 'static,
) -> Vec<Option<T>> {
    overdue().retain(|_, it| !it.is_finished());
    let look_at_once = |paths: &[PathBuf]| {
        let ((sender, sights), mut lookouts) = (mpsc::channel(), BTreeMap::new());
        let mut found = Vec::from_iter(paths.iter().map(|_| None));
        for (index, path) in paths.iter().enumerate().filter(|(_, path)| !hangs(path)) {
            let (own, sender, own_look) = (path.clone(), sender.clone(), look.clone());
            match thread::Builder::new().spawn(move || _ = sender.send((index, own_look(&own)))) {
                Ok(lookout) => drop(lookouts.insert(index, lookout)),
                Err(_) => found[index] = Some(look(path)),
            }
        }
        drop(sender);
        let start = Instant::now();
        while let Ok((index, sight)) = sights.recv_timeout(patience.saturating_sub(start.elapsed()))
        {
            lookouts.remove(&index);
            found[index] = Some(sight);
        }
        overdue().extend(lookouts.into_iter().map(|(index, it)| (paths[index].clone(), it)));
        found
    };
    paths.chunks(AT_ONCE).flat_map(look_at_once).collect()
}
