//! Restored files that lack a completed sync are a copy, and so is a store that 0.5.0 ran last. No other is.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::task::{Poll, Waker};
use std::time::Duration;

use tempfile::TempDir;
use thistle_store::origin::{self, Anchor, Origin};
use thistle_store::{DiskStore, Store, StoreError, Table};

struct Site(TempDir);

impl Site {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn store(&self) -> PathBuf {
        self.0.path().join("store")
    }

    fn shell(&self, line: &str) {
        // Birth times are as coarse as the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        let status = Command::new("sh").args(["-ec", line]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{line}");
    }

    /// Starts as a node does. Dropping the store is a crash, since nothing marks it again.
    fn start(&self) -> DiskStore {
        let open = follow(&self.store());
        origin::mark(&self.store(), 0).unwrap();
        open
    }

    fn origin(&self) -> Origin {
        let _open = follow(&self.store());
        origin::of(&self.store(), 0).unwrap()
    }
}

fn follow(store: &Path) -> DiskStore {
    let mut open = DiskStore::open(store).unwrap();
    origin::follow(&mut open, store).unwrap();
    open
}

fn sync(open: &mut DiskStore, times: u8) {
    for key in 0..times {
        open.put(Table(0), &[key], Vec::new());
        open.sync().unwrap();
    }
}

#[test]
fn every_way_to_restore_a_backup_of_the_last_run_shows_until_the_next_mark() {
    for way in [
        "cp -a backup/. store",
        "rm -r store; cp -a backup store",
        "rm -r store; mv backup store",
        "rm store/synced.*; cp -a backup/. store",
        "rm backup/synced.*; cp -a backup/. store",
        "rm store/synced.* backup/synced.*; cp -a backup/. store",
        "rm -r store backup/origin backup/synced.*; mv backup store",
    ] {
        let site = Site::new();
        let mut open = site.start();
        sync(&mut open, 2);
        site.shell("cp -a store backup");
        sync(&mut open, 1);
        drop(open);
        site.shell(way);
        assert_eq!(site.origin(), Origin::Copy, "{way}");
        sync(&mut follow(&site.store()), 3);
        assert_eq!(site.origin(), Origin::Copy, "it has caught up after: {way}");
        sync(&mut site.start(), 1);
        assert_eq!(site.origin(), Origin::Original, "{way}");
    }
}

#[test]
fn so_does_a_later_backup_that_is_written_over_a_restored_one() {
    for is_of_an_earlier_run in [false, true] {
        let site = Site::new();
        let mut open = site.start();
        sync(&mut open, 1);
        site.shell("cp -a store older");
        if is_of_an_earlier_run {
            origin::mark(&site.store(), 0).unwrap();
        }
        sync(&mut open, 3);
        // A backup of a busy store misses the file, which is renamed as it reads.
        site.shell("cp -a store newer; rm newer/synced.*");
        sync(&mut open, 1);
        drop(open);
        for backup in ["older", "newer"] {
            site.shell(&format!("cp -a {backup}/. store"));
            assert_eq!(site.origin(), Origin::Copy, "the {backup} one passes");
        }
    }
}

#[test]
fn a_sync_in_the_background_counts_as_soon_as_it_is_reported() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 1);
    site.shell("cp -a store backup");
    open.put(Table(0), b"late", Vec::new());
    open.start_sync().unwrap();
    while open.poll_sync(Waker::noop()).map(Result::unwrap) == Poll::Pending {}
    drop(open);
    site.shell("cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy);
}

#[test]
fn crashes_lost_renames_and_chores_raise_no_alarm() {
    let site = Site::new();
    sync(&mut site.start(), 2);
    site.shell("cp store/head .");
    sync(&mut site.start(), 1);
    for chore in [
        // A crash comes between a frame and its rename, which the head follows.
        "cp head store; mv store/synced.3 store/synced.2",
        "chown -R $(id -u) store; chmod -R u+rw store",
        "touch store/* store/synced.new store/synced.01",
        "mv store elsewhere; mv elsewhere store",
        "cp -a store backup",
    ] {
        site.shell(chore);
        assert_eq!(site.origin(), Origin::Original, "{chore}");
        sync(&mut follow(&site.store()), 1);
    }
}

#[test]
fn nor_do_a_lost_rename_a_failed_start_and_a_chore() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 2);
    site.shell("cp store/head .");
    sync(&mut open, 1);
    drop(open);
    site.shell("cp head store; mv store/synced.3 store/synced.2");
    drop(DiskStore::open(site.store()).unwrap());
    site.shell("chown -R $(id -u) store");
    assert_eq!(site.origin(), Origin::Original, "a false alarm");
}

#[test]
fn nor_does_the_draft_of_a_mark_that_a_full_disk_left() {
    let site = Site::new();
    site.shell("mkdir store; touch store/origin.new; sleep 1.1");
    drop(site.start());
    assert_eq!(site.origin(), Origin::Original, "a false alarm");
}

#[test]
fn an_open_store_notices_a_backup_that_is_written_over_it_in_place() {
    for way in ["cp -a backup/. store", "rm backup/synced.*; cp -a backup/. store"] {
        let site = Site::new();
        let mut open = site.start();
        let mut anchor = Anchor::new(&site.store()).unwrap();
        sync(&mut open, 1);
        assert_eq!(anchor.check(), Ok(()));
        site.shell("cp -a store backup");
        sync(&mut open, 1);
        assert_eq!(anchor.check(), Ok(()));
        site.shell(&format!("rm store/synced.*; {way}"));
        assert_eq!(anchor.check(), Err(StoreError::Replaced), "it goes on after: {way}");
    }
}

/// It keeps its trace of progress open, and so can still write to one that has lost its name.
#[test]
fn a_store_reports_no_sync_after_a_backup_has_taken_the_place_of_its_trace() {
    for way in [
        "rm -r store; cp -a backup store",
        "mv store aside; cp -a backup store",
        "rm store/synced.*; cp -a backup/. store",
    ] {
        let site = Site::new();
        let mut open = site.start();
        sync(&mut open, 1);
        site.shell("cp -a store backup");
        sync(&mut open, 1);
        site.shell(way);
        open.put(Table(0), &[9], Vec::new());
        assert!(open.sync().is_err(), "it goes on after: {way}");
        drop(open);
        let is_damaged = matches!(DiskStore::open(site.store()), Err(StoreError::Damaged(_)));
        assert!(is_damaged || site.origin() == Origin::Copy, "{way}");
    }
}

#[test]
fn a_store_that_0_5_0_ran_last_is_a_copy_until_it_is_marked_again() {
    for (was_followed_before, syncs) in [(false, 2), (true, 2), (true, 0)] {
        let site = Site::new();
        if was_followed_before {
            sync(&mut site.start(), 2);
        }
        let mut open = DiskStore::open(site.store()).unwrap();
        sync(&mut open, syncs);
        // It stops cleanly.
        mark_as_0_5_0(&site);
        drop(open);
        assert_eq!([site.origin(), site.origin()], [Origin::Copy; 2], "it passes");
        // As `node moved` does, with no sync.
        drop(site.start());
        assert_eq!([site.origin(), site.origin()], [Origin::Original; 2], "a false alarm");
    }
}

#[test]
fn an_unmarked_store_outlives_a_crash_just_after_its_first_mark() {
    let site = Site::new();
    sync(&mut DiskStore::open(site.store()).unwrap(), 2);
    assert_eq!(site.origin(), Origin::Unmarked);
    drop(site.start());
    assert_eq!(site.origin(), Origin::Original, "a false alarm");
}

#[test]
fn the_trace_of_progress_keeps_the_layout_that_0_6_0_reads() {
    type Named = (u64, Option<u128>, Option<Vec<u8>>);
    let site = Site::new();
    sync(&mut site.start(), 3);
    let bytes = std::fs::read(site.store().join("synced.3")).unwrap();
    // That release reads no further.
    let [own, head] = borsh::from_slice::<[Named; 2]>(&bytes[..bytes.len().min(512)]).unwrap();
    let born = |name| {
        let born = site.store().join(name).metadata().unwrap().created().ok()?;
        Some(born.duration_since(std::time::UNIX_EPOCH).unwrap().as_nanos())
    };
    assert_eq!((own.1, head.1), (born("synced.3"), born("head")));
}

#[test]
fn a_copy_does_not_supersede_an_original_that_synced_and_crashed_since() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 1);
    site.shell("cp -a store stale");
    sync(&mut open, 1);
    drop(open);
    site.shell("cp -a store fresh");
    for (name, takes_over) in [("stale", false), ("fresh", true)] {
        let copy = site.0.path().join(name);
        let _open = follow(&copy);
        assert_eq!(origin::supersede(&copy).unwrap(), takes_over);
    }
}

#[test]
fn nor_one_that_is_in_use() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 1);
    site.shell("cp -a store copy");
    let copy = site.0.path().join("copy");
    let _copy = follow(&copy);
    assert!(!origin::supersede(&copy).unwrap(), "it takes over");
    drop(open);
    assert!(origin::supersede(&copy).unwrap());
}

#[test]
fn nor_does_one_that_has_synced_as_often_by_itself() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 1);
    site.shell("cp -a store stale");
    sync(&mut open, 1);
    drop(open);
    sync(&mut follow(&site.0.path().join("stale")), 3);
    site.shell("cp -a stale second");
    for copy in ["stale", "second"].map(|name| site.0.path().join(name)) {
        let _open = follow(&copy);
        assert!(!origin::supersede(&copy).unwrap(), "it takes over");
    }
}

#[test]
fn a_copy_whose_first_start_met_a_full_disk_takes_over_all_the_same() {
    let site = Site::new();
    sync(&mut site.start(), 1);
    site.shell("cp -a store copy; touch copy/copied-at");
    let copy = site.0.path().join("copy");
    let _copy = follow(&copy);
    assert!(origin::supersede(&copy).unwrap(), "the move is refused");
}

#[test]
fn a_store_that_is_followed_for_the_first_time_asks_for_a_sync() {
    let site = Site::new();
    sync(&mut DiskStore::open(site.store()).unwrap(), 1);
    let mut open = site.start();
    open.is_dirty().then(|| open.sync()).transpose().unwrap();
    site.shell("cp -a store backup");
    sync(&mut open, 1);
    drop(open);
    site.shell("rm store/synced.*; cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

/// The store of a release that follows nothing, after a crash, and a backup from before its last sync.
fn crashed_unfollowed() -> Site {
    let site = Site::new();
    crash_unfollowed(&site);
    site
}

/// That release ended a mark with the plain path and one byte.
fn mark_as_0_5_0(site: &Site) {
    origin::mark(&site.store(), 0).unwrap();
    let mark = site.store().join("origin");
    let folder = site.store().canonicalize().unwrap().into_os_string().into_encoded_bytes();
    let bytes = std::fs::read(&mark).unwrap();
    let at = bytes.windows(folder.len()).position(|it| it == folder).unwrap();
    let length = (folder.len() as u32).to_le_bytes();
    std::fs::write(mark, [&bytes[..at - 4], &length, &folder, &[0]].concat()).unwrap();
}

fn crash_unfollowed(site: &Site) {
    let mut open = DiskStore::open(site.store()).unwrap();
    mark_as_0_5_0(site);
    site.shell("true");
    sync(&mut open, 1);
    site.shell("cp -a store backup");
    sync(&mut open, 1);
}

#[test]
fn only_an_up_to_date_copy_supersedes_an_original_that_was_not_followed() {
    for was_followed_before in [false, true] {
        let site = Site::new();
        if was_followed_before {
            sync(&mut site.start(), 2);
        }
        crash_unfollowed(&site);
        site.shell("cp -a store fresh");
        for (name, takes_over) in [("backup", false), ("fresh", true)] {
            let copy = site.0.path().join(name);
            sync(&mut follow(&copy), 3);
            let _open = follow(&copy);
            assert_eq!(origin::supersede(&copy).unwrap(), takes_over, "the {name} copy");
        }
    }
}

#[test]
fn a_backup_that_was_restored_before_the_store_was_ever_followed_shows() {
    for way in ["cp -a backup/. store", "sleep 1.1; cp -r backup/. store"] {
        let site = crashed_unfollowed();
        site.shell(way);
        drop(DiskStore::open(site.store()).unwrap());
        assert_eq!(site.origin(), Origin::Copy, "it passes after: {way}");
    }
}

#[test]
fn so_does_one_that_was_restored_after_going_back_to_such_a_release() {
    let site = Site::new();
    sync(&mut site.start(), 2);
    crash_unfollowed(&site);
    site.shell("cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn so_does_one_of_which_only_the_changed_files_were_written_back_with_no_times() {
    let site = crashed_unfollowed();
    site.shell("sleep 1.1; cp backup/journal-0 backup/head store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn and_one_from_before_the_upgrade_that_deletes_all_later_files_but_leaves_the_mark() {
    let site = crashed_unfollowed();
    sync(&mut site.start(), 1);
    site.shell("rm -r store/synced.* store/spare backup/origin; cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn a_tool_that_skips_files_of_the_same_size_and_time_brings_back_the_mark_of_0_5_0() {
    let site = crashed_unfollowed();
    sync(&mut site.start(), 1);
    site.shell("[ $(wc -c <store/origin) != $(wc -c <backup/origin) ] || rm backup/origin");
    site.shell("rm -r store/synced.* store/spare; cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn a_backup_shows_whose_head_has_the_time_of_its_mark() {
    let site = crashed_unfollowed();
    site.shell("touch -t 202001010000 backup/origin backup/head; cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn so_does_one_that_is_put_back_by_a_tool_that_tracks_renames() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 2);
    site.shell("cp -a store backup");
    sync(&mut open, 1);
    drop(open);
    site.shell(
        "if cmp -s store/synced.3 backup/synced.2; then mv store/synced.3 store/synced.2; fi",
    );
    site.shell("cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn or_by_one_that_tracks_them_by_size_alone() {
    let site = Site::new();
    let mut open = site.start();
    sync(&mut open, 2);
    site.shell("cp -a store backup");
    sync(&mut open, 1);
    drop(open);
    site.shell(
        "if [ $(wc -c <store/synced.3) = $(wc -c <backup/synced.2) ]
        then mv store/synced.3 store/synced.2; rm backup/synced.2; else rm store/synced.3; fi",
    );
    site.shell("cp -a backup/. store");
    assert_eq!(site.origin(), Origin::Copy, "it passes");
}

#[test]
fn a_trace_that_a_tool_gave_its_old_name_back_shows_whatever_its_length() {
    // After 4,096 syncs it has the backup's length again.
    for later_syncs in [1, 4096] {
        let site = Site(tempfile::tempdir_in("/dev/shm").unwrap());
        let mut open = site.start();
        sync(&mut open, 2);
        site.shell("cp -a store backup");
        (0..later_syncs).for_each(|_| sync(&mut open, 1));
        drop(open);
        site.shell("mv store/synced.* store/synced.2; rm backup/synced.2; cp -a backup/. store");
        assert_eq!(site.origin(), Origin::Copy, "it passes");
    }
}
