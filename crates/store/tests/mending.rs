//! A few bad pages in a file of records cost nothing, whoever meets them first.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;

use proptest::prelude::*;
use tempfile::TempDir;
use thistle_store::{DiskStore, Store, StoreError, Table};

const RECORDS: Table = Table(1);
/// They fill a journal, and so make a file of three stripes.
const COUNT: u32 = 2500;
const PAGE_BYTES: usize = 4096;

fn value(key: u32) -> Vec<u8> {
    key.to_le_bytes().repeat(250)
}

fn flush(store: &mut DiskStore, table: Table) {
    (0..COUNT).for_each(|key| store.put(table, &key.to_be_bytes(), value(key)));
    store.sync().unwrap();
}

fn files_in(folder: &TempDir, place: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder.path().join(place)).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// A store, and its one file of records.
fn filled() -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    flush(&mut DiskStore::open(&folder).unwrap(), RECORDS);
    let [table] = files_in(&folder, "tree/tables").try_into().unwrap();
    (folder, table)
}

fn change(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn scan_all(store: &DiskStore) -> Result<(), StoreError> {
    let mut count = 0_u32;
    store.scan(RECORDS, &[], &mut |key, found| {
        assert_eq!((key, found), (&count.to_be_bytes()[..], &value(count)[..]));
        count += 1;
        ControlFlow::Continue(())
    })?;
    assert_eq!(count, COUNT);
    Ok(())
}

fn get_all(store: &DiskStore) -> Result<(), StoreError> {
    for key in 0..COUNT {
        assert_eq!(store.get(RECORDS, &key.to_be_bytes())?, Some(value(key)));
    }
    Ok(())
}

fn open_and_scan(folder: &TempDir) -> Result<(), StoreError> {
    scan_all(&DiskStore::open(folder)?)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn any_four_flips_cost_no_record(
        // The index and the trailer lie at the end.
        from_the_end in prop::collection::vec(prop_oneof![1..600_usize, 1..20_000_usize, 1..2_500_000_usize], 1..=4),
        is_open: bool,
        is_by_key: bool,
    ) {
        let (folder, table) = filled();
        let open = is_open.then(|| DiskStore::open(&folder).unwrap());
        change(&table, |bytes| {
            let length = bytes.len();
            from_the_end.iter().for_each(|back| bytes[length - back] ^= 1);
        });
        let store = open.unwrap_or_else(|| DiskStore::open(&folder).unwrap());
        prop_assert_eq!(if is_by_key { get_all(&store) } else { scan_all(&store) }, Ok(()));
    }
}

#[test]
fn four_lost_pages_in_a_stripe_are_mended_and_five_are_reported_and_left() {
    for pages in [4, 5] {
        let (folder, table) = filled();
        let whole = fs::read(&table).unwrap();
        change(&table, |bytes| bytes[300 * PAGE_BYTES..][..pages * PAGE_BYTES].fill(0xaa));
        let damaged = fs::read(&table).unwrap();
        match open_and_scan(&folder) {
            Ok(()) => assert!(pages == 4 && fs::read(&table).unwrap() == whole),
            Err(StoreError::Damaged(_)) => {
                assert!(pages == 5 && fs::read(&table).unwrap() == damaged)
            }
            Err(other) => panic!("{other}"),
        }
    }
}

#[test]
fn a_file_that_lost_its_end_or_gained_one_is_mended() {
    for gain in [-5000, 5000] {
        let (folder, table) = filled();
        change(&table, |bytes| bytes.resize(bytes.len().saturating_add_signed(gain), 7));
        assert_eq!(open_and_scan(&folder), Ok(()));
    }
}

#[test]
fn a_merge_mends_what_it_reads_and_keeps_parity_for_just_the_files_that_are_left() {
    let (folder, table) = filled();
    change(&table, |bytes| bytes[1 << 20] ^= 1);
    let mut store = DiskStore::open(&folder).unwrap();
    while table.exists() {
        flush(&mut store, Table(2));
    }
    drop(store);
    let parity = files_in(&folder, "parity").len();
    // This deletes what the failed merge had begun.
    drop(DiskStore::open(&folder).unwrap());
    let tables = files_in(&folder, "tree/tables");
    assert_eq!(parity, tables.len());
    tables.iter().for_each(|table| change(table, |bytes| bytes[1 << 20] ^= 1));
    assert_eq!(open_and_scan(&folder), Ok(()));
}

#[test]
fn the_check_makes_parity_that_is_missing_or_damaged() {
    for is_missing in [true, false] {
        let (folder, table) = filled();
        let [parity] = files_in(&folder, "parity").try_into().unwrap();
        let sound = fs::read(&parity).unwrap();
        match is_missing {
            true => fs::remove_dir_all(parity.parent().unwrap()).unwrap(),
            false => change(&parity, |bytes| bytes[5000] ^= 1),
        }
        let store = DiskStore::open(&folder).unwrap();
        let _scrub = store.scrub().unwrap();
        assert!((0..6000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            fs::read(&parity).is_ok_and(|bytes| bytes == sound)
        }));
        change(&table, |bytes| bytes[100_000] ^= 1);
        assert_eq!(scan_all(&store), Ok(()));
    }
}

/// A link to itself stands for a file on a bad sector.
#[test]
fn parity_that_cannot_be_read_is_made_again() {
    let (folder, _) = filled();
    let [parity] = files_in(&folder, "parity").try_into().unwrap();
    let sound = fs::read(&parity).unwrap();
    fs::remove_file(&parity).unwrap();
    std::os::unix::fs::symlink(&parity, &parity).unwrap();
    let store = DiskStore::open(&folder).unwrap();
    let scrub = store.scrub().unwrap();
    assert!((0..6000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        assert_eq!(scrub.check(), Ok(()), "it ends the store");
        fs::read(&parity).is_ok_and(|bytes| bytes == sound)
    }));
}

/// A small file can be made from its parity alone.
#[test]
fn the_parity_of_another_file_with_the_same_number_is_never_used() {
    let [own, other] = [1, 2].map(|value| {
        let folder = tempfile::tempdir().unwrap();
        let mut store = DiskStore::open_small(&folder).unwrap();
        for _ in 0..16 {
            store.put(RECORDS, b"key", vec![value]);
            store.sync().unwrap();
        }
        folder
    });
    fs::remove_dir_all(own.path().join("parity")).unwrap();
    fs::rename(other.path().join("parity"), own.path().join("parity")).unwrap();
    let [table] = files_in(&own, "tree/tables").try_into().unwrap();
    change(&table, Vec::clear);
    assert!(matches!(DiskStore::open(&own), Err(StoreError::Damaged(_))));
}

#[test]
fn parity_that_names_more_bytes_than_its_stripes_cover_is_not_used() {
    let (folder, table) = filled();
    let [parity] = files_in(&folder, "parity").try_into().unwrap();
    change(&parity, |bytes| {
        let (sum, body) = bytes.split_first_chunk_mut().unwrap();
        body[..8].fill(u8::MAX);
        *sum = xxhash_rust::xxh3::xxh3_64(body).to_le_bytes();
    });
    change(&table, |bytes| bytes[100_000] ^= 1);
    let (tell, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(open_and_scan(&folder)));
    let outcome = outcome.recv_timeout(Duration::from_secs(60)).expect("the mend never ends");
    assert!(matches!(outcome, Err(StoreError::Damaged(_))));
}
