//! Tells a store from a copy of it, which may be a backup and lack later syncs.
//!
//! The file `origin` names itself and the head as the file system knows them. A copy has the same
//! bytes in other files. A backup that is written over these very files shows once the store is
//! [followed](follow). So a marked store that was not followed counts as a copy. A snapshot of a whole disk does not show.
//!
//! A move leaves the marked files behind, and they cannot know of it. So a copy takes over only once they
//! are void: by a [`release`] before it was made, or because it can reach and [`supersede`] them. A mark also
//! has the count of moves, which the caller keeps outside the store, for a store that was moved unmarked.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use super::file_system::FileSystem;
use super::identity::{FullIdentity, Identity};
use super::progress::{self, Progress};
use super::{DiskStore, KEEPS_PROGRESS, Lock, head, journal, private, spare};
use crate::{Store, StoreError};

pub(super) const NAME: &str = "origin";
const DRAFT: &str = "origin.new";
/// Room for the longest path, and the rest.
const MOST_BYTES: u64 = 8192;

/// What a store's files show of where it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Nothing: it has never been marked.
    Unmarked,
    /// They are the files that were marked last, wherever they have been renamed to.
    Original,
    /// They are others, or were voided for a move.
    Copy,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Mark {
    files: [Identity; 2],
    moves: u64,
    folder: Vec<u8>,
    standing: Standing,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
enum Standing {
    InUse,
    /// Void, in favour of any store that has this mark.
    Released,
    /// Void, in favour of the copy with these files, which can so repeat a move that was cut short.
    SupersededBy([Identity; 2]),
}

impl Mark {
    /// `None` if it is damaged or void.
    fn read(store: &Path, file: &File) -> io::Result<Option<Self>> {
        Ok(borsh::from_slice(&spare::read_or_take(store, file, NAME, MOST_BYTES)?).ok())
    }

    fn names(&self, files: &[Identity; 2]) -> bool {
        self.files.iter().zip(files).all(|(was, is)| was.is_same_file(is))
    }
}

fn open(store: &Path) -> io::Result<Option<File>> {
    match File::open(store.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn identities(store: &Path, origin: &File) -> io::Result<[Identity; 2]> {
    Ok([Identity::of(origin)?, Identity::of(&File::open(store.join(head::NAME))?)?])
}

/// The name of the file system of `folder`, if that does not tell a file from every later one. A backup that
/// replaces a deleted store there can pass for it.
pub fn unfit_file_system(folder: &Path) -> io::Result<Option<String>> {
    let folder = File::open(folder)?;
    let kind = FileSystem::of(&folder)?;
    Ok((!FullIdentity::of(&folder)?.is_unique(kind.proof())).then(|| kind.name()))
}

/// Voids the mark of `open`, whose folder is `store`, if its files were restored. From then on each sync
/// leaves a trace that no backup can undo, and a spare copy.
pub fn follow(open: &mut DiskStore, store: &Path) -> Result<(), StoreError> {
    open.keep_spares(store)?;
    open.has_kept_progress = open.get(KEEPS_PROGRESS.0, KEEPS_PROGRESS.1)?.is_some();
    let found = Progress::find(store, open.synced, open.has_kept_progress)?;
    let is_copy = of(store, 0)? == Origin::Copy;
    if is_copy || found.is_none() || progress::is_noted_as_copy(store)? {
        // Any other copy needs its mark, to take over in a move.
        if !is_copy {
            void(store)?;
        }
        progress::note_copying(store, open.synced)?;
    }
    let mut progress = found.map_or_else(|| Progress::start_anew(store, open.synced), Ok)?;
    // A mark may come before the next sync, and counts only beside this file.
    if !open.is_new() {
        progress.begin(open.synced)?;
    }
    open.progress = Some(progress);
    Ok(())
}

/// Voids the mark of a store that 0.5.0 ran last, since that release leaves nothing that a backup cannot bring back.
/// The store must be locked, and its head, which says `synced`, not yet written again.
pub(super) fn doubt_unfollowed(store: &Path, synced: u64) -> io::Result<()> {
    if of(store, 0)? != Origin::Original {
        return Ok(());
    }
    let is_followed =
        !is_marked_by_0_5_0(store)? && (synced == 0 || progress::has_reached(store, synced)?);
    if is_followed { Ok(()) } else { void(store) }
}

/// Whether that release made the mark of `store`, which so counts as a copy from its next opening. It may be in use.
pub fn is_marked_by_0_5_0(store: &Path) -> io::Result<bool> {
    let Some(file) = open(store)? else { return Ok(false) };
    Ok(Mark::read(store, &file)?.is_some_and(|it| !it.folder.ends_with(b"/")))
}

fn void(store: &Path) -> io::Result<()> {
    let file = private::open_file(&store.join(NAME))?;
    file.set_len(0)?;
    file.sync_all()?;
    File::open(store)?.sync_all()
}

/// What the mark says of the store in the folder `store`, whose owner has counted `moves`. Only
/// after [`follow`] does that cover all restored files.
pub fn of(store: &Path, moves: u64) -> io::Result<Origin> {
    let Some(file) = open(store)? else {
        return Ok(if moves == 0 { Origin::Unmarked } else { Origin::Copy });
    };
    let present = identities(store, &file)?;
    let is_original = Mark::read(store, &file)?.is_some_and(|it| {
        it.standing == Standing::InUse && it.names(&present) && it.moves >= moves
    });
    Ok(if is_original { Origin::Original } else { Origin::Copy })
}

/// Writes the mark or the trace of progress again, if one has changed and the other is sound. Returns whether it did.
/// The caller must have the store open, and have marked it.
pub fn mend(store: &Path, moves: u64) -> io::Result<bool> {
    match (of(store, moves)? == Origin::Original, progress::inspect(store)?) {
        (true, Some((file, false))) => progress::name_itself(store, &file).map(|()| true),
        (false, Some((_, true))) => mark(store, moves).map(|()| true),
        _ => Ok(false),
    }
}

/// Tells whether the files of an open store are still the ones in its folder.
pub struct Anchor {
    /// Open, so that no later file gets its inode.
    head: File,
    /// The trace of progress, once there is one. A backup that is written in place keeps the head, but not this.
    trace: Option<File>,
    store: PathBuf,
}

impl Anchor {
    /// The caller has just opened `store`.
    pub fn new(store: &Path) -> io::Result<Self> {
        let head = File::open(store.join(head::NAME))?;
        let trace = progress::inspect(store)?.map(|(file, _)| file);
        Ok(Self { head, trace, store: store.into() })
    }

    /// Must precede each [`mark`] and [`mend`], which take whatever lies in the folder.
    pub fn check(&mut self) -> Result<(), StoreError> {
        let file = |it: fs::Metadata| (it.dev(), it.ino());
        let mut is_there =
            file(self.head.metadata()?) == file(self.store.join(head::NAME).metadata()?);
        if let Ok(Some((found, _))) = progress::inspect(&self.store) {
            is_there &=
                file(found.metadata()?) == file(self.trace.get_or_insert(found).metadata()?);
        } else if let Some(trace) = &self.trace {
            is_there &= trace.metadata()?.nlink() > 0;
        }
        is_there.then_some(()).ok_or(StoreError::Replaced)
    }
}

/// Whether `store` was [released](release), or copied from a store that had been.
pub fn is_released(store: &Path) -> io::Result<bool> {
    let Some(file) = open(store)? else { return Ok(false) };
    Ok(Mark::read(store, &file)?.is_some_and(|it| it.standing == Standing::Released))
}

/// Voids the original of the copy in `store`, if that is still where it was marked and has not been
/// marked or synced since. The copy must be [followed](follow). Returns whether it is void in favour of this copy.
pub fn supersede(store: &Path) -> io::Result<bool> {
    let Some(own) = open(store)? else { return Ok(false) };
    let Some(mut mark) = Mark::read(store, &own)? else { return Ok(false) };
    let source = Path::new(OsStr::from_bytes(&mark.folder));
    let Some(theirs) = open(source)? else { return Ok(false) };
    // Another copy may lie there, and hide the original.
    if !mark.names(&identities(source, &theirs)?) {
        return Ok(false);
    }
    // An owner that has it open would go on, and mark it again.
    let Ok(_lock) = Lock::take(private::open_file(&journal::path(source, 0))?.into()) else {
        return Ok(false);
    };
    let found = Mark::read(source, &theirs)?;
    let is_unchanged = found.as_ref() == Some(&mark) && !progress::has_gone_on(source, store)?;
    mark.standing = Standing::SupersededBy(identities(store, &own)?);
    if !is_unchanged || source == store.canonicalize()? {
        return Ok(found == Some(mark));
    }
    let mut file = File::options().write(true).open(source.join(NAME))?;
    file.write_all(&borsh::to_vec(&mark)?)?;
    file.sync_all()?;
    Ok(true)
}

/// Makes the store in the folder `store` the original, durably. The caller must have it open, and [follow] it.
pub fn mark(store: &Path, moves: u64) -> io::Result<()> {
    write(store, moves, Standing::InUse)
}

/// Voids the original in `store`, durably and so that its later copies show it. The caller must have it open.
pub fn release(store: &Path, moves: u64) -> io::Result<()> {
    write(store, moves, Standing::Released)
}

fn write(store: &Path, moves: u64, standing: Standing) -> io::Result<()> {
    // The last slash tells it from a mark of 0.5.0.
    let folder = store.canonicalize()?.join("").into_os_string().into_vec();
    let draft = store.join(DRAFT);
    // A backup may hold a draft's mark, which would pass again if it named the same file.
    if draft.try_exists()? {
        fs::remove_file(&draft)?;
    }
    let mut file = private::open_file(&draft)?;
    let mark = borsh::to_vec(&Mark { files: identities(store, &file)?, moves, folder, standing })?;
    file.write_all(&mark)?;
    file.sync_all()?;
    fs::rename(draft, store.join(NAME))?;
    spare::keep(store, NAME, &mark);
    progress::forget_copying(store)?;
    File::open(store)?.sync_all()
}
