//! A writer is killed again and again, in the middle of syncs, flushes and merges.

use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::process::{Command, Stdio};
use std::task::Waker;

use thistle_store::{DiskStore, Store, StoreExt, Table, decode};

const FOLDER_VARIABLE: &str = "THISTLE_KILLED_STORE";
const BACKGROUND_VARIABLE: &str = "THISTLE_KILLED_IN_BACKGROUND";
const TEST: &str = "a_killed_writer_keeps_every_completed_sync_and_no_part_of_another";
const RECORDS: Table = Table(1);
const PROGRESS: Table = Table(2);
const BATCH: u64 = 200;

fn key(index: u64) -> [u8; 8] {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()
}

fn written(store: &DiskStore) -> u64 {
    store.load(PROGRESS, b"").unwrap().unwrap_or(0)
}

/// Ends only when killed, or when nobody reads its reports.
fn write_for_ever(folder: &str) -> ! {
    let mut store = DiskStore::open(folder).unwrap();
    loop {
        let first = written(&store);
        for index in first..first + BATCH {
            store.save(RECORDS, &key(index), &(index, [0u8; 900]));
        }
        store.save(PROGRESS, b"", &(first + BATCH));
        if std::env::var_os(BACKGROUND_VARIABLE).is_none() {
            store.sync().unwrap();
            println!("{}", first + BATCH);
            continue;
        }
        // This batch was written beside the sync of the one before.
        while store.poll_sync(Waker::noop()).map(Result::unwrap).is_pending() {
            std::thread::yield_now();
        }
        store.start_sync().unwrap();
        println!("{first}");
    }
}

#[test]
fn a_killed_writer_keeps_every_completed_sync_and_no_part_of_another() {
    if let Ok(folder) = std::env::var(FOLDER_VARIABLE) {
        write_for_ever(&folder);
    }
    let folder = tempfile::tempdir().unwrap();
    for (round, syncs) in (0..40).chain(10..30).enumerate() {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([TEST, "--nocapture"]).env(FOLDER_VARIABLE, folder.path());
        command.envs((round >= 40).then_some((BACKGROUND_VARIABLE, "")));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut reports = lines.filter_map(|line| line.unwrap().parse::<u64>().ok());
        let seen: Vec<_> = reports.by_ref().take(syncs).collect();
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(seen.len(), syncs);
        let reported = seen.into_iter().chain(reports).last().unwrap_or(0);

        let store = DiskStore::open(&folder).unwrap();
        let (total, mut count) = (written(&store), 0);
        let mut check = |found: &[u8], value: &[u8]| {
            let (index, _): (u64, [u8; 900]) = decode(RECORDS, value).unwrap();
            assert!(index < total && found == key(index));
            count += 1;
            ControlFlow::Continue(())
        };
        store.scan(RECORDS, &[], &mut check).unwrap();
        assert!(
            total >= reported && count == total,
            "{reported} reported, {total} synced, {count} found"
        );
    }
}
