//! The file `synced.N`, whose name is the number of the store's last sync.
//!
//! A backup can bring back any bytes, but not that name. One that is written over the store leaves the later
//! name beside its own. One that deletes it first makes a new file, and the bytes name the old one.
//! Its length or its bytes also change with each name, or a tool that tracks renames would give it its old name back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::file_system::FileSystem;
use super::head::Head;
use super::private;
use super::trace::Trace;

const PREFIX: &str = "synced.";
const DRAFT: &str = "synced.new";
/// In a copy that has not been marked: how many syncs it had when it was made.
const COPIED_AT: &str = "copied-at";

pub struct Progress {
    store: PathBuf,
    /// `None` until there is such a file.
    synced: Option<u64>,
    open: Arc<OnceLock<Open>>,
}

/// The file and its folder, where the file system [keeps order](FileSystem::keeps_order). Some others cannot
/// rename a file that is open.
struct Open {
    file: File,
    folder: File,
}

fn path(store: &Path, synced: u64) -> PathBuf {
    store.join(format!("{PREFIX}{synced}"))
}

/// The numbers of all such files in `store`.
fn numbers(store: &Path) -> io::Result<Vec<u64>> {
    let number = |file: PathBuf| {
        let number = file.file_name()?.to_str()?.strip_prefix(PREFIX)?.parse().ok()?;
        (path(store, number) == file).then_some(number)
    };
    fs::read_dir(store)?.filter_map(|entry| entry.map(|it| number(it.path())).transpose()).collect()
}

/// Gives such a file its contents, durably.
pub fn name_itself(store: &Path, file: &File) -> io::Result<()> {
    Trace::name_itself(store, file, numbers(store)?.into_iter().max().unwrap_or(0))
}

/// Whether the one with this `number` is the file that the store last wrote, and has seen no sync after number
/// `synced`. Nothing may be syncing.
fn is_own(store: &Path, number: u64, synced: u64) -> io::Result<bool> {
    let file = File::open(path(store, number))?;
    let Some(trace) = Trace::read(store, &file)? else { return Ok(false) };
    trace.keep_spare(store);
    Ok(trace.names(&file)? && trace.number(&file)? <= Some(synced))
}

/// The only such file of a store in use, and whether it names itself. `None` also if it is just being renamed.
pub fn inspect(store: &Path) -> io::Result<Option<(File, bool)>> {
    let [number] = numbers(store)?[..] else { return Ok(None) };
    let file = match File::options().read(true).write(true).open(path(store, number)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let is_sound = Trace::read(store, &file)?.map_or(Ok(false), |it| it.names(&file))?;
    Ok(Some((file, is_sound)))
}

/// Whether `store` has such a file of its own for sync number `synced`, or a later one.
pub fn has_reached(store: &Path, synced: u64) -> io::Result<bool> {
    let [number] = numbers(store)?[..] else { return Ok(false) };
    Ok(number >= synced && is_own(store, number, u64::MAX)?)
}

/// Whether such a file shows that no sync after number `synced` has completed.
pub fn ends_by(store: &Path, synced: u64) -> io::Result<bool> {
    Ok(numbers(store)?.into_iter().max().is_some_and(|number| number <= synced))
}

/// Makes good a rename that a failure cut off, which would later look like a sync that was not followed.
pub fn catch_up(store: &Path, synced: u64) -> io::Result<()> {
    match numbers(store)?[..] {
        [number] if number < synced && is_own(store, number, synced)? => {
            Progress::at(store, Some(number)).advance(synced).make()
        }
        _ => Ok(()),
    }
}

/// Whether `source` has completed a sync since `copy` was made of it.
pub fn has_gone_on(source: &Path, copy: &Path) -> io::Result<bool> {
    // A power cut can leave the head behind, and a release that follows nothing the name.
    let by_head = Head::open(source).map_err(io::Error::other)?.synced();
    let synced = numbers(source)?.into_iter().fold(by_head, u64::max);
    let copied_at = fs::read_to_string(copy.join(COPIED_AT)).ok().and_then(|it| it.parse().ok());
    Ok(synced > copied_at.unwrap_or(0))
}

/// Notes that `store` is a copy with `synced` syncs. A copy of a copy shares no more with the original than that did.
pub fn note_copying(store: &Path, synced: u64) -> io::Result<()> {
    let mut file = private::open_file(&store.join(COPIED_AT))?;
    // A full disk leaves it empty.
    if file.metadata()?.len() == 0 {
        write!(file, "{synced}")?;
        file.sync_all()?;
    }
    Ok(())
}

/// Whether `store` was found to be a copy, and has not been marked since.
pub fn is_noted_as_copy(store: &Path) -> io::Result<bool> {
    store.join(COPIED_AT).try_exists()
}

/// The store is no longer a copy.
pub fn forget_copying(store: &Path) -> io::Result<()> {
    let path = store.join(COPIED_AT);
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}

impl Progress {
    fn at(store: &Path, synced: Option<u64>) -> Self {
        Self { store: store.into(), synced, open: Arc::default() }
    }

    /// That of a store with `synced` syncs, or `None` if its files were restored. A crash can leave the name
    /// behind the store, but never ahead of it.
    pub fn find(store: &Path, synced: u64, has_had_file: bool) -> io::Result<Option<Self>> {
        let numbers = numbers(store)?;
        let is_sound = match numbers[..] {
            [] => !has_had_file,
            [number] => number <= synced && is_own(store, number, synced)?,
            _ => false,
        };
        Ok(is_sound.then(|| Self::at(store, numbers.first().copied())))
    }

    /// That of a copy, from now on.
    pub fn start_anew(store: &Path, synced: u64) -> io::Result<Self> {
        numbers(store)?.into_iter().try_for_each(|number| fs::remove_file(path(store, number)))?;
        let mut progress = Self::at(store, None);
        progress.begin(synced).map(|()| progress)
    }

    /// Makes the file, durably, unless there is one.
    pub fn begin(&mut self, synced: u64) -> io::Result<()> {
        if self.synced.is_some() {
            return Ok(());
        }
        let draft = self.store.join(DRAFT);
        name_itself(&self.store, &private::open_file(&draft)?)?;
        self.synced = Some(synced);
        Rename { store: self.store.clone(), from: draft, synced, open: self.open.clone() }.make()
    }

    /// What is to be done as soon as the frame of sync number `synced` is durable.
    pub fn advance(&mut self, synced: u64) -> Rename {
        let before = self.synced.replace(synced).expect("it begins before the first frame");
        let from = path(&self.store, before);
        Rename { store: self.store.clone(), from, synced, open: self.open.clone() }
    }
}

#[must_use]
pub struct Rename {
    store: PathBuf,
    from: PathBuf,
    synced: u64,
    open: Arc<OnceLock<Open>>,
}

impl Rename {
    /// Durably, or a power cut could bring back the name that a backup has.
    pub fn make(self) -> io::Result<()> {
        let renamed = path(&self.store, self.synced);
        let open = match self.open.get() {
            Some(open) => open,
            None => {
                let file = File::options().read(true).write(true).open(&self.from)?;
                let folder = File::open(&self.store)?;
                if !FileSystem::of(&file)?.keeps_order() {
                    Trace::renumber(&self.store, &file, self.synced)?;
                    drop(file);
                    fs::rename(self.from, &renamed)?;
                    return File::open(renamed)?.sync_all().and_then(|()| folder.sync_all());
                }
                self.open.get_or_init(|| Open { file, folder })
            }
        };
        Trace::renumber(&self.store, &open.file, self.synced)?;
        fs::rename(self.from, renamed)?;
        open.folder.sync_all()
    }
}
