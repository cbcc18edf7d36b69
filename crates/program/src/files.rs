//! The small files that several commands read or write.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use thistle_protocol::Network;

/// The name of the network file, wherever a command keeps one.
pub const NETWORK_FILE: &str = "network.toml";
/// The list of genesis outputs, which is published beside the network file.
pub const GENESIS_FILE: &str = "genesis.bin";
/// What makes a folder a node's.
pub const NODE_KEY_FILE: &str = "node.key";

/// For a network file, a key or settings. Parsing one may take a hundred times its size.
pub const MAX_SMALL_FILE_MIB: u64 = 4;

/// As many as Linux follows.
pub(crate) const MAX_LINKS: usize = 40;

/// Why a file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot {verb} {path}: {cause}")]
pub struct FileError {
    verb: &'static str,
    path: PathBuf,
    cause: Box<dyn std::error::Error + Send + Sync>,
}

/// The cause of a [`FileError`] that came after the file was replaced.
#[derive(Debug, thiserror::Error)]
#[error("{0}; it has its new contents, but a power cut may bring back the old")]
struct Unsynced(io::Error);

impl FileError {
    /// Whether [`replace`] has taken effect all the same, until a power cut.
    pub fn has_replaced(&self) -> bool {
        self.cause.is::<Unsynced>()
    }

    pub(crate) fn new(
        verb: &'static str,
        path: &Path,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self { verb, path: path.into(), cause: cause.into() }
    }
}

/// Who may read a file or a folder.
#[derive(Clone, Copy)]
pub enum Readers {
    /// This user alone.
    Owner = 0o600,
    /// Every user.
    Anyone = 0o644,
}

/// Makes the folder if there is none, and syncs its entry and those above it. It syncs old ones too,
/// since whoever made them may not have.
pub fn make_folder(path: &Path, readers: Readers) -> Result<(), FileError> {
    let make = || -> io::Result<()> {
        let mode = match readers {
            Readers::Owner => 0o700,
            Readers::Anyone => 0o777,
        };
        let path = std::path::absolute(path)?;
        DirBuilder::new().recursive(true).mode(mode).create(&path)?;
        let (path, device) = (path.canonicalize()?, path.metadata()?.dev());
        for above in path.ancestors().skip(1) {
            if above.metadata()?.dev() != device {
                break;
            }
            match File::open(above) {
                // Such as a home that may only be passed through. We have not made it.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                folder => folder?.sync_all()?,
            }
        }
        Ok(())
    };
    make().map_err(|cause| FileError::new("make the folder", path, cause))
}

/// Whether there is anything at `path`. A link to nothing is an error, since its disk may only be unmounted.
pub fn exists(path: &Path) -> Result<bool, FileError> {
    match path.try_exists().map_err(|cause| FileError::new("look for", path, cause))? {
        false if path.is_symlink() => {
            let cause = format!(
                "it is a link to {}, which is missing; mount that disk, or delete the link",
                follow(path)?.display()
            );
            Err(FileError::new("use", path, cause))
        }
        exists => Ok(exists),
    }
}

/// Where the links from `path` end, whether or not anything is there.
pub(crate) fn follow(path: &Path) -> Result<PathBuf, FileError> {
    let mut end = path.to_owned();
    for _ in 0..=MAX_LINKS {
        if !end.is_symlink() {
            return Ok(end);
        }
        let next = end.read_link().map_err(|cause| FileError::new("follow", path, cause))?;
        end = folder_of(&end).join(next);
    }
    Err(FileError::new("follow", path, "its links form a circle"))
}

/// Replaces the file at `path`, durably and whole or not at all. See [`FileError::has_replaced`].
/// A link stays, and the file that it leads to is replaced.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> Result<(), FileError> {
    if !folder_of(path).is_dir() {
        make_folder(folder_of(path), Readers::Anyone)?;
    }
    let path = &follow(path)?;
    // Root must not take a file from the user whose program needs it. But in a folder such as /tmp, anybody
    // can put a file under the name that root will write.
    let is_at_home =
        |old: &Metadata| folder_of(path).metadata().is_ok_and(|it| it.uid() == old.uid());
    put(path, bytes, readers, path.metadata().ok().filter(is_at_home))
}

/// Like [`replace`], but it follows no link, and the file is ours unless root gives it to the owner of `like`.
pub(crate) fn put(
    path: &Path,
    bytes: &[u8],
    readers: Readers,
    like: Option<Metadata>,
) -> Result<(), FileError> {
    if path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir()) {
        return Err(FileError::new("write", path, "it is no ordinary file"));
    }
    let folder = folder_of(path);
    let write = || -> io::Result<()> {
        let permissions = Permissions::from_mode(readers as u32);
        let mut draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder)?;
        // Not every file system has owners.
        if let Some(old) = like.filter(|_| rustix::process::geteuid().is_root()) {
            _ = fchown(draft.as_file(), Some(old.uid()), Some(old.gid()));
        }
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(())
    };
    write().map_err(|cause| FileError::new("write", path, cause))?;
    sync(folder).map_err(|cause| FileError::new("finish writing", path, Unsynced(cause)))
}

/// Deletes the file at `path` durably, also if an earlier attempt was cut short. A link goes last, after
/// the file that it leads to.
pub fn remove(path: &Path) -> Result<(), FileError> {
    let remove = |path: &Path| {
        let removed = match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => sync(folder_of(path)),
        };
        removed.map_err(|cause| FileError::new("delete", path, cause))
    };
    if path.is_symlink() && path.metadata().map_or(true, |it| it.is_file()) {
        remove(&follow(path)?)?;
    }
    remove(path)
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The contents of a file or a pipe, unless they are over `max_mib`.
pub fn read(path: &Path, max_mib: u64) -> io::Result<Vec<u8>> {
    let (file, most, mut bytes) = (File::open(path)?, max_mib << 20, Vec::new());
    let stated = file.metadata()?.len();
    if stated <= most {
        bytes.reserve_exact(stated as usize);
        if file.take(most + 1).read_to_end(&mut bytes)? as u64 <= most {
            return Ok(bytes);
        }
    }
    Err(io::Error::new(ErrorKind::FileTooLarge, format!("it is over {max_mib} MiB")))
}

/// The text of a small file.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(&read(path, MAX_SMALL_FILE_MIB)?[..])
}

/// Reads a network file.
pub fn read_network(path: &Path) -> Result<Network, FileError> {
    let text = read_text(path).map_err(|cause| FileError::new("read", path, cause))?;
    Network::from_toml(&text).map_err(|cause| FileError::new("use", path, cause))
}

/// What to tell someone whose network file, at `path`, leads to nobody.
pub fn nobody_answers(path: &Path) -> String {
    format!(
        "Too few of the seeds in {0} answer. Check your connection, and that UDP gets out or a \
         gateway in that file works. If so, they may all have left the network: get a current \
         {NETWORK_FILE} from someone you trust, who can write one with `thistle network`, and put \
         it at {0}. Nothing is lost meanwhile.",
        path.display()
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_chain_of_links_is_written_and_deleted_through() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second, file] = ["a/key", "b/link", "b/key"].map(|it| folder.path().join(it));
        replace(&file, b"old", Readers::Owner).unwrap();
        make_folder(folder_of(&first), Readers::Owner).unwrap();
        symlink("../b/link", &first).unwrap();
        symlink("key", &second).unwrap();
        replace(&first, b"new", Readers::Owner).unwrap();
        assert!(first.is_symlink() && second.is_symlink());
        assert_eq!(fs::read(&file).unwrap(), b"new");
        remove(&first).unwrap();
        assert!(!exists(&first).unwrap() && !exists(&file).unwrap());
        remove(&first).unwrap();
    }

    #[test]
    fn a_link_that_leads_nowhere_is_an_error_and_stays() {
        let folder = tempfile::tempdir().unwrap();
        for (name, target) in [("unmounted", "volume/key"), ("circle", "circle")] {
            let link = folder.path().join(name);
            symlink(target, &link).unwrap();
            assert!(exists(&link).is_err() && remove(&link).is_err());
            assert!(replace(&link, b"new", Readers::Owner).is_err());
            assert!(link.is_symlink() && !folder.path().join("volume").exists());
        }
    }
}
