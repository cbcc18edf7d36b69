//! Reading and writing a node's small files.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::process::geteuid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thistle_program::files::{MAX_SMALL_FILE_MIB, Readers, read, read_text, replace};

use crate::DaemonError;

pub fn write_toml(
    path: &Path,
    value: &impl Serialize,
    readers: Readers,
) -> Result<(), DaemonError> {
    let text = toml::to_string(value).map_err(DaemonError::malformed(path))?;
    Ok(replace(path, text.as_bytes(), readers)?)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, DaemonError> {
    let text = read_text(path).map_err(DaemonError::file(path))?;
    toml::from_str(&text).map_err(DaemonError::malformed(path))
}

/// As [`read_toml`], but without the parser's complaint, which would quote the secret.
pub fn read_secret<T: DeserializeOwned>(
    path: &Path,
    is_intact: fn(&T) -> bool,
) -> Result<T, DaemonError> {
    let text = read(path, MAX_SMALL_FILE_MIB).map_err(DaemonError::file(path))?;
    let value = toml::from_slice(&text).ok().filter(is_intact);
    value.ok_or("it is damaged; restore it from a backup").map_err(DaemonError::malformed(path))
}

pub fn write_value(path: &Path, value: &impl BorshSerialize) -> Result<(), DaemonError> {
    replace(path, &borsh::to_vec(value).map_err(DaemonError::file(path))?, Readers::Anyone)?;
    hand_back(path)
}

/// `None` if there is no such file.
pub fn read_value<T: BorshDeserialize>(path: &Path) -> Result<Option<T>, DaemonError> {
    if !exists(path)? {
        return Ok(None);
    }
    let value = borsh::from_slice(&fs::read(path).map_err(DaemonError::file(path))?).ok();
    value.map(Some).ok_or("it is damaged; delete it").map_err(DaemonError::malformed(path))
}

/// Gives what root has made in another user's folder to that user, who could not use it otherwise.
pub fn hand_back(path: &Path) -> Result<(), DaemonError> {
    let give = || {
        let folder = fs::metadata(path.with_file_name("."))?;
        if folder.uid() != 0 && fs::symlink_metadata(path)?.uid() == 0 && geteuid().is_root() {
            lchown(path, Some(folder.uid()), Some(folder.gid()))?;
        }
        Ok(())
    };
    give().map_err(DaemonError::file(path))
}

pub fn exists(path: &Path) -> Result<bool, DaemonError> {
    Ok(thistle_program::files::exists(path)?)
}

/// The disk space that the files under `path` take. Files that vanish meanwhile count as empty.
pub fn size_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}

/// The `version` line of a TOML file, which only this release's version satisfies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub struct Version;

impl From<Version> for u32 {
    fn from(_: Version) -> u32 {
        1
    }
}

impl TryFrom<u32> for Version {
    type Error = &'static str;

    fn try_from(version: u32) -> Result<Self, Self::Error> {
        (version == u32::from(Self))
            .then_some(Self)
            .ok_or("this release reads version 1: upgrade it")
    }
}
