//! A damaged store says so. It never serves wrong bytes and never forgets a completed sync.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use thistle_store::{DiskStore, Store, StoreError, Table, damaged};

const RECORDS: Table = Table(1);
const FILLER: Table = Table(2);

fn put_record(store: &mut DiskStore, index: u8) {
    store.put(RECORDS, &[index], vec![index; 40]);
    store.sync().unwrap();
}

/// Fills a journal, while adding next to nothing to the tree.
fn force_checkpoint(store: &mut DiskStore) {
    store.put(FILLER, b"", vec![0xee; 4 << 20]);
    store.delete(FILLER, b"");
    store.sync().unwrap();
}

/// A store of `count` records, each from a sync of its own, the first `flushed` of them in the tree.
fn store_of(count: u8, flushed: u8) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(&folder).unwrap();
    for index in 0..count {
        put_record(&mut store, index);
        if index + 1 == flushed {
            force_checkpoint(&mut store);
        }
    }
    folder
}

/// How many records the store holds. Any that it serves must be right.
fn count_records(folder: &Path) -> Result<u8, StoreError> {
    let store = DiskStore::open(folder)?;
    let mut count = 0;
    store.scan(RECORDS, &[], &mut |key, value| {
        assert_eq!((key, value), (&[count][..], &[count; 40][..]));
        count += 1;
        ControlFlow::Continue(())
    })?;
    for index in 0..count {
        assert_eq!(store.get(RECORDS, &[index])?, Some(vec![index; 40]));
    }
    Ok(count)
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Damages each file in each way that `variants` lists, and counts how often that was reported in a store
/// with no parity, as earlier releases left it.
fn damage_every_file(variants: impl Fn(&[u8]) -> Vec<Option<Vec<u8>>>) -> usize {
    let bare = store_of(6, 3);
    fs::remove_dir_all(bare.path().join("parity")).unwrap();
    let reported = damage_files_in(bare, "", &variants);
    // With parity, only the loss of the whole file of records is.
    assert!(damage_files_in(store_of(6, 3), "tree/tables", &variants) <= 1);
    reported
}

fn damage_files_in(
    folder: TempDir,
    place: &str,
    variants: impl Fn(&[u8]) -> Vec<Option<Vec<u8>>>,
) -> usize {
    // The tree has all of the first journal, and reading 4 MiB at each opening would be slow.
    fs::write(folder.path().join("journal-0"), [0xee; 64]).unwrap();
    let originals: Vec<_> = files_under(&folder.path().join(place))
        .into_iter()
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    let mut reported = 0;
    for (bytes, path) in &originals {
        for (number, variant) in variants(bytes).into_iter().enumerate() {
            variant.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
            match count_records(folder.path()) {
                Ok(6) => {}
                Err(StoreError::Damaged(_)) => reported += 1,
                other => panic!("variant {number} of {}: {other:?}", path.display()),
            }
            for (bytes, path) in &originals {
                if fs::read(path).ok().as_ref() != Some(bytes) {
                    fs::write(path, bytes).unwrap();
                }
            }
        }
    }
    reported
}

/// The length without the padding, and a little more.
fn used_bytes(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| bytes.len().min(last + 32))
}

fn flipped(bytes: &[u8], offset: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 1 << (offset % 8);
    bytes
}

#[test]
fn a_flip_in_any_byte_of_any_file_is_reported_or_harmless() {
    let reported = damage_every_file(|bytes| {
        (0..used_bytes(bytes)).map(|offset| Some(flipped(bytes, offset))).collect()
    });
    assert!(reported > 1000, "{reported}");
}

#[test]
fn a_file_cut_short_or_missing_is_reported_or_harmless() {
    let reported = damage_every_file(|bytes| {
        let cuts = (0..used_bytes(bytes)).step_by(5).map(|length| Some(bytes[..length].to_vec()));
        cuts.chain([None]).collect()
    });
    assert!(reported > 200, "{reported}");
}

#[test]
fn a_sync_cut_short_at_any_byte_is_undone_whole_and_the_store_goes_on() {
    let folder = store_of(2, 0);
    let [head, journal] = ["head", "journal-0"].map(|name| folder.path().join(name));
    let (head_before, before) = (fs::read(&head).unwrap(), fs::read(&journal).unwrap());
    let mut store = DiskStore::open(&folder).unwrap();
    store.put(RECORDS, &[2], vec![2; 40]);
    put_record(&mut store, 3);
    drop(store);
    let after = fs::read(&journal).unwrap();
    let changed: Vec<_> = (0..after.len()).filter(|&at| before[at] != after[at]).collect();
    assert!(changed.len() > 80);
    for cut in changed {
        fs::write(&journal, [&after[..cut], &before[cut..]].concat()).unwrap();
        fs::write(&head, &head_before).unwrap();
        assert_eq!(count_records(folder.path()), Ok(2));
        put_record(&mut DiskStore::open(&folder).unwrap(), 2);
        assert_eq!(count_records(folder.path()), Ok(3));
    }
}

#[test]
fn a_head_left_behind_by_a_power_cut_loses_nothing_and_hides_no_gap() {
    let folder = store_of(1, 0);
    let [head, journal] = ["head", "journal-0"].map(|name| folder.path().join(name));
    let stale = fs::read(&head).unwrap();
    let mut store = DiskStore::open(&folder).unwrap();
    (1..4).for_each(|index| put_record(&mut store, index));
    drop(store);

    fs::write(&head, &stale).unwrap();
    assert_eq!(count_records(folder.path()), Ok(4));

    fs::write(&head, &stale).unwrap();
    let bytes = fs::read(&journal).unwrap();
    let third_record = bytes.windows(40).position(|window| window == [2; 40]).unwrap();
    fs::write(&journal, flipped(&bytes, third_record)).unwrap();
    assert!(matches!(count_records(folder.path()), Err(StoreError::Damaged(_))));
}

#[test]
fn a_write_of_the_head_that_fails_at_any_byte_does_not_cost_the_store() {
    let folder = store_of(1, 0);
    let head = folder.path().join("head");
    let before = fs::read(&head).unwrap();
    put_record(&mut DiskStore::open(&folder).unwrap(), 1);
    let after = fs::read(&head).unwrap();
    for cut in 0..after.len() {
        fs::write(&head, [&after[..cut], &before[cut..]].concat()).unwrap();
        assert_eq!(count_records(folder.path()), Ok(2), "cut at {cut}");
    }
}

/// Puts back the tree as it was at the start, after `checkpoints` more.
fn count_with_old_tree(checkpoints: u8) -> Result<u8, StoreError> {
    let folder = store_of(1, 0);
    let tree = files_under(&folder.path().join("tree"));
    let old: Vec<_> = tree.into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    let mut store = DiskStore::open(&folder).unwrap();
    for index in 1..=checkpoints {
        force_checkpoint(&mut store);
        put_record(&mut store, index);
    }
    drop(store);
    old.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let first = count_records(folder.path());
    assert_eq!(count_records(folder.path()), first);
    first
}

#[test]
fn a_crash_during_a_checkpoint_loses_nothing() {
    assert_eq!(count_with_old_tree(1), Ok(2));
}

#[test]
fn a_tree_older_than_both_journals_is_reported() {
    assert!(matches!(count_with_old_tree(2), Err(StoreError::Damaged(_))));
}

#[test]
fn a_failed_checkpoint_stops_the_store_before_its_journal_is_overwritten() {
    let folder = store_of(2, 0);
    let tables = folder.path().join("tree/tables");
    let mut store = DiskStore::open(&folder).unwrap();
    fs::remove_dir(&tables).unwrap();
    force_checkpoint(&mut store);
    store.put(FILLER, b"", vec![0xee; 4 << 20]);
    assert!(store.sync().is_err());
    assert!(store.sync().is_err() && store.get(RECORDS, &[0]).is_err());
    drop(store);
    assert_eq!(count_records(folder.path()), Ok(2));
}

#[test]
fn what_other_programs_leave_in_any_folder_costs_nothing_and_is_kept() {
    let names = [".nfs0001", "@eaDir", "1.bak", "01", "v0.orig", "blobs", "Thumbs.db"];
    for place in ["", "tree", "tree/tables"] {
        for (name, is_folder) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
            let folder = store_of(6, 3);
            for _ in 0..2 {
                let mut stray = folder.path().join(place).join(name);
                if is_folder {
                    fs::create_dir_all(&stray).unwrap();
                    stray.push("inner");
                }
                fs::write(&stray, "not ours").unwrap();
                assert_eq!(count_records(folder.path()), Ok(6), "{}", stray.display());
            }
            let files = files_under(folder.path());
            let kept = files.iter().filter(|file| fs::read(file).unwrap() == b"not ours").count();
            assert_eq!(kept, if place.is_empty() { 1 } else { 2 }, "{place}/{name}");
        }
    }
}

/// A link to another file system stands for a mount point: nothing can be renamed out of either.
#[test]
fn a_store_on_a_disk_of_its_own_is_set_aside_there() {
    let (home, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let store = home.path().join("store");
    std::os::unix::fs::symlink(&disk, &store).unwrap();
    fs::create_dir(store.join("lost+found")).unwrap();
    assert_eq!(DiskStore::exists(&store), Ok(false));
    for number in 1..=2 {
        put_record(&mut DiskStore::open(&store).unwrap(), 0);
        let place = damaged::set_aside(&store).unwrap();
        assert_eq!(place, store.join(format!("store.damaged-{number}")));
        assert_eq!((count_records(&place), count_records(&store)), (Ok(1), Ok(0)));
        assert_eq!(damaged::list(&store).len(), number);
    }
    assert!(disk.path().join("head").exists() && disk.path().join("lost+found").exists());
}

#[test]
fn a_store_that_was_half_set_aside_is_never_served() {
    let home = tempfile::tempdir().unwrap();
    let store = home.path().join("store");
    put_record(&mut DiskStore::open(&store).unwrap(), 0);
    fs::create_dir(store.join("setting-aside")).unwrap();
    for name in ["head", "journal-0"] {
        fs::rename(store.join(name), store.join("setting-aside").join(name)).unwrap();
    }
    assert!(matches!(count_records(&store), Err(StoreError::Damaged(_))));
    let place = damaged::set_aside(&store).unwrap();
    assert_eq!(place, home.path().join("store.damaged-1"));
    assert_eq!((count_records(&place), count_records(&store)), (Ok(1), Ok(0)));
}

/// A count that is read before its checksum must not decide how much memory is asked for.
#[test]
fn any_byte_of_any_file_set_to_its_highest_value_is_reported_or_harmless() {
    let reported = damage_every_file(|bytes| {
        let raised = |offset: usize| [&bytes[..offset], &[0xff], &bytes[offset + 1..]].concat();
        (0..used_bytes(bytes)).map(|offset| Some(raised(offset))).collect()
    });
    assert!(reported > 1000, "{reported}");
}

#[test]
fn a_torn_file_that_the_tree_never_listed_is_no_damage() {
    let folder = store_of(6, 3);
    let tables = folder.path().join("tree/tables");
    let mut bytes = fs::read(&files_under(&tables)[0]).unwrap();
    let end = bytes.len() - 38;
    bytes[..end].fill(0);
    fs::write(tables.join("77"), &bytes).unwrap();
    fs::write(tables.join("78"), &bytes[..10]).unwrap();
    assert_eq!(count_records(folder.path()), Ok(6));
}

/// A link to itself stands for a file that the disk cannot look up just now.
#[test]
fn a_file_that_cannot_be_looked_up_is_a_failing_disk_and_stays_where_it_is() {
    let folder = store_of(6, 3);
    let table = files_under(&folder.path().join("tree/tables")).remove(0);
    let kept = folder.path().join("kept");
    fs::rename(&table, &kept).unwrap();
    std::os::unix::fs::symlink(&table, &table).unwrap();
    let outcome = count_records(folder.path());
    assert!(matches!(outcome, Err(StoreError::Disk { .. })), "taken for damage: {outcome:?}");
    assert!(table.is_symlink());
    fs::rename(&kept, &table).unwrap();
    assert_eq!(count_records(folder.path()), Ok(6));
}

/// Damages each file of an open store in turn. Gives those for which the check called the store damaged. For any
/// other it must have mended the store.
fn damage_under_a_check(damage: impl Fn(&Path)) -> Vec<PathBuf> {
    let in_order = |folder: &TempDir| {
        let mut files = files_under(&folder.path().join("tree"));
        files.sort();
        files.extend(["head", "journal-1"].map(|name| folder.path().join(name)));
        files
    };
    let opened = || {
        let folder = store_of(6, 3);
        (DiskStore::open(&folder).unwrap(), folder)
    };
    let mut reported = Vec::new();
    for index in 0..in_order(&opened().1).len() {
        let (mut store, folder) = opened();
        let file = in_order(&folder).remove(index);
        damage(&file);
        let scrub = store.scrub().unwrap();
        let found = (0..3000).find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            Some(scrub.check()).filter(|it| it.is_err() || scrub.take_mends() > 0)
        });
        if let Some(Err(StoreError::Damaged(_))) = found {
            reported.push(file.strip_prefix(&folder).unwrap().into());
            continue;
        }
        assert_eq!(found, Some(Ok(())), "the check passes it: {file:?}");
        assert_eq!(store.is_dirty(), scrub.awaits_sync());
        store.sync().unwrap();
        drop((scrub, store));
        assert_eq!(count_records(folder.path()), Ok(6), "{file:?}");
    }
    reported
}

#[test]
fn the_check_of_an_open_store_mends_a_flip_in_any_file_that_a_restart_needs() {
    let last_in_use = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0).unwrap();
    let near_the_end = |bytes: &[u8]| (bytes.len() - 2).min(last_in_use(bytes));
    for place in [&(|_: &[u8]| 3_usize) as &dyn Fn(&[u8]) -> usize, &near_the_end] {
        let reported = damage_under_a_check(|file| {
            let bytes = fs::read(file).unwrap();
            fs::write(file, flipped(&bytes, place(&bytes))).unwrap();
        });
        assert!(reported.is_empty(), "{reported:?}");
    }
}

#[test]
fn the_check_of_an_open_store_reports_or_replaces_any_such_file_that_is_gone() {
    let reported = damage_under_a_check(|file| fs::remove_file(file).unwrap());
    assert_eq!(reported, ["tree/tables/1", "head", "journal-1"].map(Path::new));
}
