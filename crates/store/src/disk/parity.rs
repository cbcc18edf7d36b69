//! A file of parity for each of the tree's files, so that a few bad pages do not cost the whole store.
//!
//! No answer rests on it: a file is mended only if it then has the checksum that the tree lists for it. So parity is
//! not synced, and may be missing. It is a checksum of the rest, the file's length, and its [stripes](Stripe).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};

use lsm_tree::Table;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::pages::{self, PAGE_BYTES};
use super::private;
use super::stripe::{STRIPE_BYTES, Stripe};

const FOLDER: &str = "parity";

/// Names a table's contents. Its number alone can be used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub number: u64,
    pub checksum: u128,
}

impl Name {
    pub fn of(table: &Table) -> Self {
        Self { number: table.id(), checksum: table.checksum().into_u128() }
    }

    fn parse(text: &str) -> Option<Self> {
        let (number, checksum) = text.split_once('-')?;
        let checksum = u128::from_str_radix(checksum, 16).ok()?;
        Some(Self { number: number.parse().ok()?, checksum })
    }
}

pub struct Parity {
    folder: PathBuf,
    tables: PathBuf,
    /// Locked while one is being mended.
    mended: Mutex<BTreeSet<Name>>,
    untold_mends: AtomicUsize,
}

impl Parity {
    pub fn new(store: &Path, tables: PathBuf) -> Self {
        let folder = store.join(FOLDER);
        Self { folder, tables, mended: Mutex::default(), untold_mends: AtomicUsize::default() }
    }

    pub fn table_path(&self, name: Name) -> PathBuf {
        self.tables.join(name.number.to_string())
    }

    fn path(&self, Name { number, checksum }: Name) -> PathBuf {
        self.folder.join(format!("{number}-{checksum:032x}"))
    }

    /// The tables that it has files for.
    pub fn names(&self) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        for entry in if_found(fs::read_dir(&self.folder))?.into_iter().flatten() {
            names.extend(entry?.file_name().to_str().and_then(Name::parse));
        }
        Ok(names)
    }

    pub fn remove(&self, name: Name) -> io::Result<()> {
        if_found(fs::remove_file(self.path(name))).map(drop)
    }

    fn load(&self, name: Name) -> Option<(u64, Vec<Stripe>)> {
        let bytes = pages::read_uncached(&self.path(name)).ok()?;
        let is_sound = |(sum, body): &(&[u8; 8], &[u8])| xxh3_64(body).to_le_bytes() == **sum;
        let sound = bytes.split_first_chunk().filter(is_sound);
        let is_covered = |(length, stripes): &(u64, Vec<Stripe>)| {
            length.div_ceil(STRIPE_BYTES as u64) == stripes.len() as u64
        };
        sound.and_then(|(_, body)| borsh::from_slice(body).ok()).filter(is_covered)
    }

    /// Gives a table sound parity, if it lacks that and is whole itself.
    pub fn protect(&self, name: Name) -> io::Result<()> {
        let (None, Some(table)) = (self.load(name), if_found(File::open(self.table_path(name)))?)
        else {
            return Ok(());
        };
        let (length, mut stripes) = (table.metadata()?.len(), Vec::new());
        if walk(&table, length, |_, pages, _| stripes.push(Stripe::of(pages)))? != name.checksum {
            return Ok(());
        }
        // Not its parents too: the store may have been renamed.
        match DirBuilder::new().mode(0o700).create(&self.folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made?,
        }
        let body = crate::encode(&(length, stripes));
        let bytes = [&xxh3_64(&body).to_le_bytes(), body.as_slice()].concat();
        self.remove(name)?;
        private::open_file(&self.path(name))?.write_all(&bytes)
    }

    /// Mends a table in place, if it needs that and can be. Returns whether it has ever been mended since the
    /// store was opened, as another thread may just have done it.
    pub fn mend(&self, name: Name) -> io::Result<bool> {
        let mut mended = self.mended.lock().unwrap_or_else(PoisonError::into_inner);
        if self.rewrite_bad_pages(name).map_err(|it| pages::blame(&self.table_path(name), it))? {
            mended.insert(name);
            self.count_mend();
        }
        Ok(mended.contains(&name))
    }

    pub fn count_mend(&self) {
        self.untold_mends.fetch_add(1, Ordering::Release);
    }

    /// How many mends have been counted since it was last asked.
    pub fn take_mends(&self) -> usize {
        self.untold_mends.swap(0, Ordering::Acquire)
    }

    fn rewrite_bad_pages(&self, name: Name) -> io::Result<bool> {
        let path = self.table_path(name);
        let (Some((length, stripes)), Some(table)) =
            (self.load(name), if_found(File::open(&path))?)
        else {
            return Ok(false);
        };
        let (mut stripes, mut patches) = (stripes.iter(), BTreeMap::new());
        let checksum = walk(&table, length, |start, pages, unreadable| {
            let restored = stripes.next().and_then(|it| it.restore(pages));
            // An unreadable page of zeros needs no restoring, but must be written too.
            for at in restored.into_iter().flat_map(|it| [it, unreadable.to_vec()]).flatten() {
                patches.insert(start + at as u64, pages[at..][..PAGE_BYTES].to_vec());
            }
        })?;
        if checksum != name.checksum || patches.is_empty() && table.metadata()?.len() == length {
            return Ok(false);
        }
        let table = File::options().write(true).open(path)?;
        patches.iter().try_for_each(|(place, page)| pages::write_whole(&table, page, *place))?;
        table.set_len(length)?;
        table.sync_all()?;
        Ok(true)
    }
}

/// Shows `visit` each stripe of a file, with its start and its unreadable pages. Zeros fill those, and follow its end.
/// Gives the checksum of the first `length` bytes, as `visit` leaves them.
fn walk(
    file: &File,
    length: u64,
    mut visit: impl FnMut(u64, &mut [u8], &[usize]),
) -> io::Result<u128> {
    let (mut stripe, mut hasher, present) = (Vec::new(), Xxh3::new(), file.metadata()?.len());
    for start in (0..length).step_by(STRIPE_BYTES) {
        let bytes = (length - start).min(STRIPE_BYTES as u64);
        stripe.clear();
        stripe.resize((bytes as usize).next_multiple_of(PAGE_BYTES), 0);
        let held = &mut stripe[..present.saturating_sub(start).min(bytes) as usize];
        let unreadable = pages::read(file, held, start)?;
        visit(start, &mut stripe, &unreadable);
        hasher.update(&stripe[..bytes as usize]);
    }
    Ok(hasher.digest128())
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
