//! An unreadable page is a failing disk, and no damage, wherever it lies and whenever it is met.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::Command;

use thistle_store::{DiskStore, Store, StoreError, Table};

const RECORDS: Table = Table(1);
const COUNT: u32 = 3000;
const PAGE_BYTES: usize = 4096;
const DISK_FAILED: i32 = 7;

fn read_all(store: &Path) -> Result<(), StoreError> {
    let (store, mut count) = (DiskStore::open(store)?, 0);
    if std::env::var_os("BY_KEY").is_some() {
        for key in (0..COUNT).map(u32::to_be_bytes) {
            count += u32::from(store.get(RECORDS, &key)?.is_some());
        }
    } else {
        store.scan(RECORDS, &[], &mut |_, _| {
            count += 1;
            ControlFlow::Continue(())
        })?;
    }
    assert_eq!(count, COUNT);
    Ok(())
}

#[test]
#[ignore = "the other test runs it, on a failing disk"]
fn reader() {
    let Some(store) = std::env::var_os("STORE") else { return };
    match read_all(store.as_ref()) {
        Err(StoreError::Disk { .. }) => std::process::exit(DISK_FAILED),
        outcome => outcome.unwrap(),
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn no_unreadable_page_is_taken_for_damage_whether_it_lasts_or_passes() {
    let folder = tempfile::tempdir().unwrap();
    let [path, source, shim] = ["store", "shim.c", "shim.so"].map(|it| folder.path().join(it));
    fs::write(&source, include_str!("bad_sector.c")).unwrap();
    let mut compiler = Command::new("cc");
    assert!(
        compiler
            .args(["-shared", "-fPIC", "-o"])
            .args([&shim, &source])
            .status()
            .unwrap()
            .success()
    );
    let mut store = DiskStore::open(&path).unwrap();
    store.import(RECORDS, (0..COUNT).map(|it| (it.to_be_bytes().into(), vec![1; 16]))).unwrap();
    store.put(Table(2), b"in a journal", vec![2; 5000]);
    store.sync().unwrap();
    drop(store);

    let mut failures = 0;
    for file in files_under(&path) {
        for offset in (0..fs::metadata(&file).unwrap().len()).step_by(PAGE_BYTES) {
            for (reads, way) in
                [("1", "BY_KEY"), ("1", "IN_ORDER"), ("9", "BY_KEY"), ("9", "IN_ORDER")]
            {
                let mut reader = Command::new(std::env::current_exe().unwrap());
                reader.args(["--ignored", "reader"]).env("STORE", &path).env(way, "");
                reader.env("LD_PRELOAD", &shim).env("BAD_FILE", &file).env("BAD_READS", reads);
                let output = reader.env("BAD_OFFSET", offset.to_string()).output().unwrap();
                let has_failed = output.status.code() == Some(DISK_FAILED);
                assert!(has_failed || output.status.success(), "{file:?} at {offset}: {output:?}");
                failures += usize::from(has_failed);
            }
        }
    }
    assert!(failures > 40, "only {failures} reads failed");
    assert_eq!(read_all(&path), Ok(()));
}
