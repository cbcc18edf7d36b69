//! The signed plans that a folder keeps, one file for each. A signer's are its memory, and a desk's can restore that.

use std::fs;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use thistle_crypto::hash;
use thistle_money::{NetworkId, Note, ViewKeys};
use thistle_program::files::{Readers, exists, make_folder, remove, replace};
use thistle_signing::{MAX_FILE_BYTES, PlanName, Signed};

const EXTENSION: &str = "signed";
const NOTES: &str = "notes";

/// Whose plans a folder must hold.
pub(crate) type Owner<'a> = (NetworkId, &'a ViewKeys);

/// A folder of signed plans.
#[derive(Clone)]
pub struct JournalFolder(PathBuf);

/// The contents of a plan's file, or enough of them to show that it is too long.
pub fn read_plan_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    fs::File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The signed plans in a folder, by their names.
pub fn signed_files_in(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    files_in(folder, EXTENSION)
}

/// The files of cleared notes that a journal in this folder has kept.
pub fn note_files_in(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    match files_in(&folder.join(NOTES), "txt") {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        paths => paths,
    }
}

fn files_in(folder: &Path, extension: &str) -> std::io::Result<Vec<PathBuf>> {
    let mut paths =
        fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<std::io::Result<Vec<_>>>()?;
    // A Mac puts a hidden file with the same extension beside each that it copies.
    let is_hidden =
        |path: &Path| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
    paths.retain(|path| path.extension().is_some_and(|it| it == extension) && !is_hidden(path));
    paths.sort();
    Ok(paths)
}

fn read(path: &Path, (network, view): Owner) -> Result<Signed> {
    let read = || {
        let signed = Signed::from_bytes(&read_plan_file(path)?)?;
        anyhow::Ok(signed.verify(network, view).map(|()| signed)?)
    };
    read().with_context(|| {
        format!("cannot read {}, so restore that from a backup or the desk", path.display())
    })
}

impl JournalFolder {
    /// That of the wallet in `folder`.
    pub fn of(folder: &Path) -> Self {
        Self(folder.join("journal"))
    }

    fn path(&self, name: PlanName) -> PathBuf {
        self.0.join(format!("{name}.{EXTENSION}"))
    }

    /// Saves a plan durably. The notes that it clears also get a file that nothing replaces, and that `import` reads:
    /// a desk that lies could have them cleared without logging their payments.
    pub fn keep(&self, signed: &Signed) -> Result<()> {
        self.keep_notes(signed.plan().errands.uncleared.iter().flat_map(|inbox| &inbox.notes))?;
        Ok(replace(&self.path(signed.name()), &signed.to_bytes(), Readers::Owner)?)
    }

    pub(crate) fn keep_notes<'a>(&self, notes: impl Iterator<Item = &'a Note>) -> Result<()> {
        make_folder(&self.0, Readers::Owner)?;
        let notes = String::from_iter(notes.map(|note| format!("{note}\n")));
        if !notes.is_empty() {
            let name = format!("{NOTES}/{}.txt", hash("thistle/cleared-notes", &notes));
            replace(&self.0.join(name), notes.as_bytes(), Readers::Owner)?;
        }
        Ok(())
    }

    /// Fails for a file that the `owner` has not signed.
    pub(crate) fn find(&self, name: PlanName, owner: Owner) -> Result<Option<Signed>> {
        let path = self.path(name);
        exists(&path)?.then(|| read(&path, owner)).transpose()
    }

    /// The same for all, one at a time, since each may be large.
    pub(crate) fn all(&self, owner: Owner) -> Result<impl Iterator<Item = Result<Signed>>> {
        let paths = match signed_files_in(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound && !exists(&self.0)? => Vec::new(),
            paths => paths.with_context(|| format!("cannot read {}", self.0.display()))?,
        };
        Ok(paths.into_iter().map(move |path| read(&path, owner)))
    }

    /// The file stays in a folder of its own, since its signatures may yet be used.
    pub(crate) fn set_aside(&self, signed: &Signed) -> Result<()> {
        let aside = Self(self.0.join("forgotten")).path(signed.name());
        replace(&aside, &signed.to_bytes(), Readers::Owner)?;
        Ok(remove(&self.path(signed.name()))?)
    }
}
