//! A store is told from its copies, however those were put in its place.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use thistle_store::DiskStore;
use thistle_store::origin::{self, Origin};

fn start(store: &Path) {
    // Birth times are as coarse as the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    let _open = DiskStore::open(store).unwrap();
    origin::mark(store, 0).unwrap();
}

fn copy(from: &Path, to: &Path) {
    std::thread::sleep(Duration::from_millis(20));
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

#[test]
fn only_the_files_that_were_marked_last_are_the_original() {
    let folder = tempfile::tempdir().unwrap();
    let [first, store, backup] = ["first", "store", "backup"].map(|it| folder.path().join(it));
    let origin = |store| origin::of(store, 0).unwrap();
    drop(DiskStore::open(&first).unwrap());
    assert_eq!(origin(&first), Origin::Unmarked);
    start(&first);
    fs::rename(&first, &store).unwrap();
    copy(&store, &backup);
    assert_eq!([origin(&store), origin(&backup)], [Origin::Original, Origin::Copy]);

    start(&store);
    copy(&backup, &store);
    assert_eq!(origin(&store), Origin::Copy, "written over in place");

    start(&store);
    assert_eq!(origin(&store), Origin::Original);
    fs::rename(backup.join("head"), store.join("head")).unwrap();
    assert_eq!(origin(&store), Origin::Copy, "only the files that differ were replaced");

    start(&store);
    fs::write(store.join("origin"), "").unwrap();
    assert_eq!(origin(&store), Origin::Copy, "damaged");
}

#[test]
fn a_copy_that_voided_its_original_and_was_cut_short_can_do_so_again() {
    let folder = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| folder.path().join(it));
    start(&old);
    copy(&old, &new);
    for _ in 0..2 {
        assert!(origin::supersede(&new).unwrap());
        assert_eq!(origin::of(&old, 0).unwrap(), Origin::Copy);
    }
}

#[test]
fn a_store_is_locked_by_a_file_since_only_those_locks_reach_other_machines() {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(&folder).unwrap();
    let elsewhere = fs::File::open(folder.path().join("journal-0")).unwrap();
    assert!(elsewhere.try_lock().is_err(), "it opens");
    drop(store);
    elsewhere.try_lock().unwrap();
    assert_eq!(DiskStore::open(&folder).err(), Some(thistle_store::StoreError::Locked));
}
