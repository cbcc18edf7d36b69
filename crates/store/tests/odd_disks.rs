//! A store on a disk whose bad pages stay unreadable until they are written, and under SMB's rule for locks.
#![cfg(target_os = "linux")]

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use std::{env, fs};

use tempfile::TempDir;
use thistle_store::origin::{self, Origin};
use thistle_store::{DiskStore, Store, Table};

const IN_TREE: Table = Table(1);
const IN_JOURNAL: Table = Table(2);
const RECORDS: u32 = 1500;
const SYNCS: u8 = 5;
const PAGE_BYTES: usize = 4096;

struct Disk(TempDir);

impl Disk {
    fn new(is_followed: bool) -> Self {
        // The system's temporary folder may be in memory.
        let disk = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/odd_disks.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source, "-o"]).arg(disk.path("shim.so"));
        assert!(compiler.status().unwrap().success());
        let store = disk.path("store");
        let mut open = DiskStore::open(&store).unwrap();
        let rows = (0..RECORDS).map(|it| (it.to_be_bytes().into(), vec![1; 16]));
        open.import(IN_TREE, rows).unwrap();
        if is_followed {
            origin::follow(&mut open, &store).unwrap();
            origin::mark(&store, 0).unwrap();
        }
        for key in 0..SYNCS {
            open.put(IN_JOURNAL, &[key], vec![key; 3000]);
            open.sync().unwrap();
        }
        let _scrub = open.scrub().unwrap();
        wait_until("there is parity", || {
            let files = fs::read_dir(store.join("parity")).into_iter().flatten();
            files.flatten().any(|it| it.metadata().is_ok_and(|it| it.len() > 0))
        });
        disk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn table(&self) -> PathBuf {
        files_under(&self.path("store/tree/tables")).remove(0)
    }

    /// One of the ignored tests, in a process of its own.
    fn child(&self, name: &str) -> Command {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--ignored", "--exact", name]).env("STORE", self.path("store"));
        child.env("LD_PRELOAD", self.path("shim.so")).env("CURED", self.path("cured"));
        child
    }

    fn with_bad_page(&self, child: &str, file: &Path, start: usize) -> Output {
        _ = fs::remove_file(self.path("cured"));
        let mut child = self.child(child);
        child.env("BAD_FILE", file).env("BAD_OFFSET", start.to_string()).output().unwrap()
    }
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn wait_until(what: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < Duration::from_secs(60), "it never happens that {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn given_store() -> Option<(PathBuf, DiskStore)> {
    let store = PathBuf::from(env::var_os("STORE")?);
    let open = DiskStore::open(&store).unwrap();
    Some((store, open))
}

fn read_all(open: &DiskStore) {
    (0..RECORDS).for_each(|key| assert!(open.get(IN_TREE, &key.to_be_bytes()).unwrap().is_some()));
    (0..SYNCS).for_each(|key| assert_eq!(open.get(IN_JOURNAL, &[key]), Ok(Some(vec![key; 3000]))));
}

#[test]
#[ignore = "other tests run it"]
fn node() {
    let Some((store, mut open)) = given_store() else { return };
    origin::follow(&mut open, &store).unwrap();
    assert_eq!(origin::of(&store, 0).unwrap(), Origin::Original);
    read_all(&open);
    open.put(Table(3), b"later", Vec::new());
    open.sync().unwrap();
}

#[test]
#[ignore = "other tests run it"]
fn wallet() {
    given_store().inspect(|(_, open)| read_all(open));
}

/// Runs the check up to its last step, which gives the table the parity that was deleted, or mends it.
#[test]
#[ignore = "other tests run it"]
fn checker() {
    let Some((store, open)) = given_store() else { return };
    let is_bad = env::var_os("BAD_FILE").is_some();
    if !is_bad {
        fs::remove_dir_all(store.join("parity")).unwrap();
    }
    let (before, scrub) = (bytes_from_disk(), open.scrub().unwrap());
    wait_until("the check is through", || {
        scrub.check().unwrap();
        if is_bad { scrub.take_mends() > 0 } else { store.join("parity").exists() }
    });
    if env::var_os("COUNTS_READS").is_some() {
        let table = files_under(&store.join("tree/tables")).remove(0).metadata().unwrap().len();
        let journal = 3 * PAGE_BYTES as u64;
        assert!(bytes_from_disk() - before >= table + journal, "it reads only the cache");
    }
}

fn bytes_from_disk() -> u64 {
    let counts = fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

#[test]
fn a_node_outlives_an_unreadable_page_anywhere_in_its_store() {
    let disk = Disk::new(true);
    let store = disk.path("store");
    for mut file in files_under(&store) {
        let is_trace = |it: &Path| it.file_name().unwrap().to_str().unwrap().starts_with("synced.");
        if is_trace(&file) {
            file = files_under(&store).into_iter().find(|it| is_trace(it)).unwrap();
        }
        for start in (0..file.metadata().unwrap().len() as usize).step_by(PAGE_BYTES) {
            let output = disk.with_bad_page("node", &file, start);
            assert!(output.status.success(), "{file:?} at {start}: {output:?}");
            // The check and the next mark write these again.
            let can_wait = file.starts_with(store.join("parity")) || file == store.join("origin");
            let is_spare = file.starts_with(store.join("spare"));
            // That has no place on the disk, and is never read.
            let is_hole = is_trace(&file) && start > 0;
            let is_cured = disk.path("cured").exists();
            assert!(can_wait || is_spare || is_hole || is_cured, "{file:?} at {start}");
        }
    }
}

#[test]
#[ignore = "other tests run it"]
fn busy_node() {
    // The page goes bad only once the store is open.
    let Some(cured) = env::var_os("CURED") else { return };
    fs::write(&cured, []).unwrap();
    let Some((store, mut open)) = given_store() else { return };
    origin::follow(&mut open, &store).unwrap();
    fs::remove_file(cured).unwrap();
    for key in 0..SYNCS {
        open.put(Table(3), &[key], vec![key; 1500]);
        open.sync().unwrap();
    }
}

#[test]
fn a_sync_writes_over_an_unreadable_page_of_its_journal() {
    // The frames end in the first of these.
    for page in [3, 4] {
        let disk = Disk::new(true);
        let journal = disk.path("store/journal-0");
        let output = disk.with_bad_page("busy_node", &journal, page * PAGE_BYTES);
        assert!(output.status.success() && disk.path("cured").exists(), "{page}: {output:?}");
        fs::remove_dir_all(disk.path("store/spare")).unwrap();
        let open = DiskStore::open(disk.path("store")).unwrap();
        read_all(&open);
        (0..SYNCS)
            .for_each(|key| assert_eq!(open.get(Table(3), &[key]), Ok(Some(vec![key; 1500]))));
    }
}

#[test]
fn the_check_mends_one_that_nobody_reads() {
    let disk = Disk::new(true);
    let whole = fs::read(disk.table()).unwrap();
    let output = disk.with_bad_page("checker", &disk.table(), 4 * PAGE_BYTES);
    assert!(output.status.success() && disk.path("cured").exists(), "{output:?}");
    assert!(fs::read(disk.table()).unwrap() == whole);
}

#[test]
fn a_store_without_spares_mends_what_it_can_and_otherwise_names_the_file_and_loses_nothing() {
    let disk = Disk::new(false);
    let journal = disk.path("store/journal-0");
    for (file, page) in [(disk.table(), 4), (journal.clone(), 4)] {
        let output = disk.with_bad_page("wallet", &file, page * PAGE_BYTES);
        assert!(output.status.success() && disk.path("cured").exists(), "{output:?}");
    }
    // As after a power cut, the head does not know of the last sync.
    let head = fs::read(disk.path("store/head")).unwrap();
    let mut open = DiskStore::open(disk.path("store")).unwrap();
    open.put(Table(3), b"last", vec![3; 3000]);
    open.sync().unwrap();
    drop(open);
    fs::write(disk.path("store/head"), head).unwrap();
    for page in 0..5 {
        let output = disk.with_bad_page("wallet", &journal, page * PAGE_BYTES);
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(said.contains("Disk {") && said.contains("journal-0: "), "{page}: {said}");
    }
    let open = DiskStore::open(disk.path("store")).unwrap();
    assert_eq!(open.get(Table(3), b"last"), Ok(Some(vec![3; 3000])));
}

#[test]
fn the_check_reads_the_disk_and_not_the_cache() {
    let disk = Disk::new(true);
    let output = disk.child("checker").env("COUNTS_READS", "").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn the_check_works_where_a_lock_keeps_out_other_descriptors() {
    let disk = Disk::new(true);
    let output = disk.child("checker").env("IS_SMB", "").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
