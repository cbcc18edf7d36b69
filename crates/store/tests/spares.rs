//! A followed store outlives damage to any one of its small files.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use thistle_store::origin::{self, Origin};
use thistle_store::{DiskStore, Store, StoreError, Table};

const RECORDS: Table = Table(1);
const COUNT: u8 = 6;

fn follow(store: &Path) -> Result<DiskStore, StoreError> {
    let mut open = DiskStore::open(store)?;
    origin::follow(&mut open, store).map(|()| open)
}

/// Its records lie in the tree and in a journal. Some were written before it was followed.
fn filled() -> (TempDir, DiskStore) {
    let folder = tempfile::tempdir().unwrap();
    let mut open = DiskStore::open(&folder).unwrap();
    for key in 0..COUNT {
        if key == 4 {
            origin::follow(&mut open, folder.path()).unwrap();
        }
        if key == 1 {
            open.put(Table(2), &[], vec![0; 2 << 20]);
        }
        open.put(RECORDS, &[key], vec![key; 40]);
        open.sync().unwrap();
    }
    origin::mark(folder.path(), 0).unwrap();
    (folder, open)
}

fn read_all(store: &Path) -> Result<(), StoreError> {
    let open = follow(store)?;
    (0..COUNT).for_each(|key| assert_eq!(open.get(RECORDS, &[key]), Ok(Some(vec![key; 40]))));
    Ok(())
}

fn file_with(prefix: &str, folder: &Path) -> PathBuf {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
    folder.join(names.filter(|name| name.to_str().unwrap().starts_with(prefix)).max().unwrap())
}

fn flip(file: &Path, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 4;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_start_mends_a_journal_or_the_list_of_files() {
    let (folder, open) = filled();
    drop(open);
    let (store, tree) = (folder.path(), folder.path().join("tree"));
    for file in [store.join("journal-1"), tree.join("current"), file_with("v", &tree)] {
        for offset in (0..fs::read(&file).unwrap().len().min(320)).step_by(7) {
            flip(&file, offset);
            assert_eq!(read_all(store), Ok(()), "it is lost: {file:?} at {offset}");
        }
        fs::remove_file(&file).unwrap();
        assert_eq!(read_all(store), Ok(()), "it is lost: {file:?}");
        fs::remove_dir_all(store.join("spare")).unwrap();
        assert_eq!(read_all(store), Ok(()), "it was not written back: {file:?}");
    }
}

#[test]
fn or_the_head() {
    let (folder, open) = filled();
    drop(open);
    fs::write(folder.path().join("head"), [0; 540]).unwrap();
    assert_eq!(read_all(folder.path()), Ok(()), "it is lost");
    assert_eq!(origin::of(folder.path(), 0).unwrap(), Origin::Original);
}

#[test]
fn but_not_once_a_release_that_keeps_no_spares_has_run() {
    let (folder, open) = filled();
    drop(open);
    let (store, aside) = (folder.path(), tempfile::tempdir().unwrap());
    fs::rename(store.join("spare"), aside.path().join("spare")).unwrap();
    let mut open = DiskStore::open(store).unwrap();
    origin::mark(store, 0).unwrap();
    open.put(RECORDS, &[COUNT], Vec::new());
    open.sync().unwrap();
    drop(open);
    fs::rename(aside.path().join("spare"), store.join("spare")).unwrap();
    for name in ["head", "journal-0", "journal-1"] {
        fs::write(store.join(name), [0; 540]).unwrap();
    }
    assert!(matches!(follow(store), Err(StoreError::Damaged(_))), "it has lost a sync unseen");
}

#[test]
fn a_frame_that_is_damaged_in_both_places_is_reported() {
    let (folder, open) = filled();
    drop(open);
    ["journal-1", "spare/journal-1"].iter().for_each(|name| flip(&folder.path().join(name), 100));
    assert!(matches!(read_all(folder.path()), Err(StoreError::Damaged(_))));
}

#[test]
fn a_running_store_mends_either_sign_of_its_origin_but_not_both() {
    for names in [&["origin"][..], &["synced."], &["origin", "synced."]] {
        let (folder, open) = filled();
        let store = folder.path();
        assert!(!origin::mend(store, 0).unwrap());
        names.iter().for_each(|name| flip(&file_with(name, store), 12));
        assert_eq!(origin::mend(store, 0).unwrap(), names.len() == 1);
        drop(open);
        let _open = follow(store).unwrap();
        assert_eq!(origin::of(store, 0).unwrap() == Origin::Original, names.len() == 1);
    }
}
