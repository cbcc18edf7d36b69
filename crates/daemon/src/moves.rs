//! Which store is a node's own, and how a copy takes its place.

use std::path::Path;

use thistle_store::origin::{self, Origin};
use thistle_store::{DiskStore, StoreError};

use crate::directory::STORE_FOLDER;
use crate::{DaemonError, Lease, NodeDirectory, control, files, upkeep};

const MOVES_FILE: &str = "moves";

impl NodeDirectory {
    /// What the store's mark says. The node may be running, and only its start notices every restored file.
    pub fn store_origin(&self) -> Result<Origin, DaemonError> {
        Self::store_origin_at(self.path())
    }

    /// The same, of a node that may have gone, or whose settings cannot be read.
    pub fn store_origin_at(path: &Path) -> Result<Origin, DaemonError> {
        let store = path.join(STORE_FOLDER);
        origin::of(&store, moves(path)?).map_err(DaemonError::file(&store))
    }

    /// Whether release 0.5.0 last ran the node in `path`, whose store this one takes for a copy. It may be running.
    pub fn was_run_by_0_5_0(path: &Path) -> bool {
        origin::is_marked_by_0_5_0(&path.join(STORE_FOLDER)).unwrap_or(false)
    }

    /// Fails if the store's file system would not show a restored backup.
    pub fn check_disk(&self) -> Result<(), DaemonError> {
        check_disk(self.path())
    }

    /// Voids the store, so that a copy that is made afterwards can take over. Returns false if it is itself
    /// a copy whose original may be in use. The node must be stopped.
    pub fn release_store(&self) -> Result<bool, DaemonError> {
        self.check_disk()?;
        let (store, open) = (self.store_path(), self.lock_store()?);
        if self.is_copy(&open)? {
            return origin::is_released(&store).map_err(DaemonError::file(&store));
        }
        origin::release(&store, moves(self.path())?).map_err(DaemonError::file(&store))?;
        Ok(true)
    }

    /// Voids the store that this one was copied from, if it is in reach. Returns false if that may still
    /// pass for the newest. The node must be stopped.
    pub fn void_original(&self) -> Result<bool, DaemonError> {
        self.check_disk()?;
        let (store, open) = (self.store_path(), self.lock_store()?);
        // An original that cannot be written, such as another user's, is out of reach.
        Ok(!self.is_copy(&open)?
            || origin::supersede(&store).unwrap_or(false)
            || origin::is_released(&store).map_err(DaemonError::file(&store))?)
    }

    /// Has the node go on from a copied store. The caller answers for it that no newer one exists, and that
    /// the original is [void](Self::void_original) or gone. The node must be stopped.
    pub fn note_moved(&self) -> Result<(), DaemonError> {
        let _lock = self.lock_store()?;
        // The mark comes last, so that a crash leaves no two originals.
        files::write_value(&self.path().join(MOVES_FILE), &moves(self.path())?.saturating_add(1))?;
        self.mark_store()
    }

    /// Whoever writes to the store, or asks whether it [is a copy](Self::is_copy), opens it so.
    pub(crate) fn open_store(&self) -> Result<DiskStore, DaemonError> {
        let store = self.store_path();
        let mut open = DiskStore::open(&store)?;
        origin::follow(&mut open, &store)?;
        Ok(open)
    }

    pub(crate) fn is_copy(&self, open: &DiskStore) -> Result<bool, DaemonError> {
        Ok(match self.store_origin()? {
            Origin::Original => false,
            Origin::Copy => true,
            // Since 0.5.0 no node runs on a store before it has marked it.
            Origin::Unmarked => !open.is_new() && !thistle_node::is_of_earlier_release(open)?,
        })
    }

    /// The store must be open.
    pub(crate) fn mark_store(&self) -> Result<(), DaemonError> {
        Ok(origin::mark(&self.store_path(), moves(self.path())?).map_err(StoreError::from)?)
    }

    /// Returns whether the signs of the store's origin had to be written again. It must be open and marked.
    pub(crate) fn mend_mark(&self) -> Result<bool, DaemonError> {
        Ok(origin::mend(&self.store_path(), moves(self.path())?).map_err(StoreError::from)?)
    }

    /// Whether the node has its seat from a keyring and has yet to start, which makes its store.
    pub fn awaits_first_store(&self) -> Result<bool, DaemonError> {
        Ok(!DiskStore::exists(&self.store_path())?
            && !files::exists(&self.path().join(control::FOLDER))?
            && !files::exists(&self.path().join(upkeep::CONTACTS_FILE))?
            && Lease::read(self.path())?.is_some())
    }

    fn lock_store(&self) -> Result<DiskStore, DaemonError> {
        let store = self.store_path();
        if !DiskStore::exists(&store)? {
            return Err(DaemonError::malformed(&store)(
                "it holds no store; is its volume mounted?",
            ));
        }
        self.open_store()
    }
}

/// For the node in `directory`, which may have no store yet.
pub(crate) fn check_disk(directory: &Path) -> Result<(), DaemonError> {
    let store = directory.join(STORE_FOLDER);
    let disk = if files::exists(&store)? { &store } else { directory };
    let unfit = origin::unfit_file_system(disk).map_err(DaemonError::file(disk))?;
    unfit.map_or(Ok(()), |kind| Err(DaemonError::HidesBackups(disk.into(), kind)))
}

fn moves(directory: &Path) -> Result<u64, DaemonError> {
    Ok(files::read_value(&directory.join(MOVES_FILE))?.unwrap_or(0))
}
