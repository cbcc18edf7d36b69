//! Setting a damaged store aside, so that its folder can take a new one.
//!
//! The folder itself never moves, since it may be a mount point or a link to another disk. Its
//! contents go to `NAME.damaged-N`, which lies beside the folder if they can be moved there, and
//! otherwise inside it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::private;

/// Gathers the contents. While it exists, what is left of the store must not be opened.
const GATHERING: &str = "setting-aside";
/// The file system's own, at the top of a mount.
const LOST_AND_FOUND: &str = "lost+found";

/// The damaged stores that were set aside from the folder `store`, and are still there.
pub fn list(store: &Path) -> Vec<PathBuf> {
    let prefix = prefix(store);
    let folders = [Some(store), store.parent().map(or_current)];
    let entries = folders.into_iter().flatten().flat_map(fs::read_dir).flatten().flatten();
    let mut found: Vec<_> = entries
        .filter(|entry| starts_with(&entry.file_name(), &prefix))
        .map(|entry| entry.path())
        .collect();
    found.sort();
    found
}

/// Empties the folder `store`, and returns where its contents went. Nothing may have it open.
pub fn set_aside(store: &Path) -> io::Result<PathBuf> {
    let (gathering, prefix) = (store.join(GATHERING), prefix(store));
    private::make_folder(&gathering)?;
    File::open(store)?.sync_all()?;
    for entry in fs::read_dir(store)? {
        let name = entry?.file_name();
        if name != GATHERING && name != LOST_AND_FOUND && !starts_with(&name, &prefix) {
            fs::rename(store.join(&name), gathering.join(&name))?;
        }
    }
    File::open(&gathering)?.sync_all()?;
    File::open(store)?.sync_all()?;
    let name = |number: u32| {
        let mut name = prefix.clone();
        name.push(number.to_string());
        name
    };
    let mut places = (1..).map(name).map(|name| [store.with_file_name(&name), store.join(name)]);
    let [beside, inside] = places
        .find(|places| !places.iter().any(|place| place.exists()))
        .expect("some number is free");
    let place = match fs::rename(&gathering, &beside) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            fs::rename(&gathering, &inside).map(|()| inside)?
        }
        moved => moved.map(|()| beside)?,
    };
    File::open(store)?.sync_all()?;
    Ok(place)
}

/// [`set_aside`], for a store that holds no last copy of anything. It first deletes the earlier ones.
pub fn set_aside_alone(store: &Path) -> io::Result<PathBuf> {
    list(store).iter().try_for_each(fs::remove_dir_all)?;
    set_aside(store)
}

/// Whether a crash interrupted [`set_aside`].
pub(super) fn is_half_moved(store: &Path) -> io::Result<bool> {
    store.join(GATHERING).try_exists()
}

fn prefix(store: &Path) -> OsString {
    let mut prefix = store.file_name().unwrap_or_default().to_owned();
    prefix.push(".damaged-");
    prefix
}

fn starts_with(name: &OsString, prefix: &OsString) -> bool {
    name.as_encoded_bytes().starts_with(prefix.as_encoded_bytes())
}

fn or_current(folder: &Path) -> &Path {
    if folder.as_os_str().is_empty() { Path::new(".") } else { folder }
}
