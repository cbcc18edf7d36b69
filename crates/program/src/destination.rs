//! A file that a user has named for a command's output.

use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::files::{MAX_LINKS, Readers, folder_of, follow, put};
use crate::output::CsvScreen;

/// Where output goes. Only a file that is named for itself is replaced.
pub struct Destination(Kind);

enum Kind {
    /// A file that whoever started the command has opened, as by `>> log`.
    Inherited(File),
    /// A pipe or a terminal. Opening it may wait for its reader.
    Stream(PathBuf),
    Named(PathBuf),
}

impl Destination {
    /// Checks that `path` can be written, and is none of the command's `inputs`, each with a word for it.
    /// What it holds stays as it is.
    pub fn check(path: &Path, inputs: &[(&Path, &str)]) -> Result<Destination> {
        let is_folder = path.as_os_str().as_encoded_bytes().ends_with(b"/") || path.is_dir();
        ensure!(!is_folder, "it is a folder");
        ensure_no_strangers_way(path)?;
        let found = fs::metadata(path).ok();
        if found.as_ref().is_some_and(|it| !it.is_file()) {
            return Ok(Self(Kind::Stream(path.to_owned())));
        }
        let is_same = |other: io::Result<Metadata>| {
            let identity = |it: &Metadata| (it.dev(), it.ino());
            other.is_ok_and(|other| found.as_ref().map(identity) == Some(identity(&other)))
        };
        for (input, word) in inputs {
            ensure!(!is_same(fs::metadata(input)), "it is the {word} itself");
        }
        // A copy of the descriptor shares its position with all else that is printed.
        let copy = |own: BorrowedFd| own.try_clone_to_owned().map(File::from);
        let printed = [copy(io::stdout().as_fd()), copy(io::stderr().as_fd())];
        if let Some(file) = printed.into_iter().flatten().find(|it| is_same(it.metadata())) {
            return Ok(Self(Kind::Inherited(file)));
        }
        let append = || File::options().append(true).open(path);
        if let Some(descriptor) = descriptor_behind(path) {
            let mode = descriptor.symlink_metadata()?.permissions().mode();
            ensure!(mode & 0o200 != 0, "it is open only for reading");
            return Ok(Self(Kind::Inherited(append()?)));
        }
        // A file that its owner has made read-only stays.
        found.map(|_| append()).transpose()?;
        let path =
            path.canonicalize().or_else(|_| anyhow::Ok(std::path::absolute(follow(path)?)?))?;
        tempfile::tempfile_in(path.parent().context("it is a folder")?)?;
        Ok(Self(Kind::Named(path)))
    }

    /// Replaces the file with one of our own, or else adds to it.
    pub fn write(&self, bytes: &[u8], readers: Readers) -> Result<()> {
        match &self.0 {
            Kind::Inherited(file) => (&*file).write_all(bytes)?,
            Kind::Stream(path) => fs::write(path, bytes)?,
            Kind::Named(path) => put(path, bytes, readers, None)?,
        }
        Ok(())
    }

    /// The same for CSV, which may be shown on a terminal.
    pub fn write_csv(&self, csv: &[u8], readers: Readers) -> Result<()> {
        let show = |file: &File| CsvScreen::new(file, file.is_terminal()).write_all(csv);
        match &self.0 {
            Kind::Inherited(file) => Ok(show(file)?),
            Kind::Stream(path) => Ok(show(&File::create(path)?)?),
            Kind::Named(_) => self.write(csv, readers),
        }
    }
}

/// Whether standard output is the file or the pipe at `path`.
pub fn is_printed_to(path: &Path) -> bool {
    let own = io::stdout().as_fd().try_clone_to_owned().and_then(|it| File::from(it).metadata());
    let is_same = |(one, other): (Metadata, Metadata)| {
        (one.dev(), one.ino()) == (other.dev(), other.ino()) && !one.file_type().is_char_device()
    };
    own.ok().zip(fs::metadata(path).ok()).is_some_and(is_same)
}

/// `path`, and where each link on from there leads.
fn links_from(path: &Path) -> impl Iterator<Item = PathBuf> {
    let next = |link: &PathBuf| Some(folder_of(link).join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), next).take(MAX_LINKS)
}

/// Whether it is an entry in a process's list of descriptors.
fn is_descriptor(link: &Path) -> bool {
    let is_list =
        |it: PathBuf| it.ends_with("fd") && (it.starts_with("/proc") || it == Path::new("/dev/fd"));
    folder_of(link).canonicalize().is_ok_and(is_list)
}

/// The descriptor that `path` leads through, as `/dev/stdin` does.
fn descriptor_behind(path: &Path) -> Option<PathBuf> {
    links_from(path).find(|link| is_descriptor(link))
}

/// Whoever has put a pipe or a link under that name would get the output, or choose what it replaces.
fn ensure_no_strangers_way(path: &Path) -> Result<()> {
    for step in links_from(path).take_while(|it| !is_descriptor(it)) {
        let Ok(found) = step.symlink_metadata() else { break };
        let is_ours = [0, rustix::process::geteuid().as_raw()].contains(&found.uid());
        ensure!(
            is_ours || !(found.is_symlink() || found.file_type().is_fifo()),
            "it is another user's link or pipe"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{lchown, symlink};

    use super::*;
    use crate::files::replace;

    const STRANGER: u32 = 12345;

    #[test]
    fn nothing_that_a_stranger_has_put_under_a_name_gets_what_root_writes_there() {
        if !rustix::process::geteuid().is_root() {
            return eprintln!("skipped: only root can give files away");
        }
        let folder = tempfile::tempdir().unwrap();
        let [file, other, link, pipe] =
            ["file", "other", "link", "pipe"].map(|it| folder.path().join(it));
        [&file, &other].into_iter().for_each(|it| fs::write(it, "").unwrap());
        symlink(&file, &link).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        for planted in [&file, &other, &link, &pipe] {
            lchown(planted, Some(STRANGER), None).unwrap();
        }
        assert!([link, pipe].iter().all(|it| Destination::check(it, &[]).is_err()));
        replace(&other, b"secret", Readers::Owner).unwrap();
        lchown(folder.path(), Some(STRANGER), None).unwrap();
        Destination::check(&file, &[]).unwrap().write(b"secret", Readers::Owner).unwrap();
        assert_eq!([file, other].map(|it| it.metadata().unwrap().uid()), [0, 0]);
    }
}
