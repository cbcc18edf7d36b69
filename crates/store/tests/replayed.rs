//! The store that a browser uses, on files that tear and rot.

use std::cell::{Cell, RefCell};
use std::io;

use thistle_store::{PlainFile, ReplayedStore, Store, StoreError, StoreExt, Table};

#[derive(Clone, Default)]
struct Disk {
    files: [RefCell<Vec<u8>>; 2],
    /// How many writes succeed, and how many halves of the next reach the file.
    crash: Cell<Option<(usize, Option<usize>)>>,
}

struct File<'a>(&'a Disk, usize);

impl PlainFile for File<'_> {
    fn read(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.files[self.1].borrow().clone())
    }

    fn replace_from(&self, at: usize, bytes: &[u8]) -> io::Result<()> {
        let write =
            |bytes: &[u8]| drop(self.0.files[self.1].borrow_mut().splice(at.., bytes.to_vec()));
        match self.0.crash.take() {
            Some((0, halves)) => {
                halves.inspect(|halves| write(&bytes[..bytes.len() * halves / 2]));
                return Err(io::ErrorKind::StorageFull.into());
            }
            later => self.0.crash.set(later.map(|(writes, halves)| (writes - 1, halves))),
        }
        write(bytes);
        Ok(())
    }
}

impl Disk {
    fn open(&self) -> Result<ReplayedStore<File<'_>>, StoreError> {
        ReplayedStore::open([File(self, 0), File(self, 1)], 7)
    }

    fn bytes(&self) -> usize {
        self.files.iter().map(|file| file.borrow().len()).sum()
    }
}

/// Each round replaces the last one's record, and counts in another table.
fn write_round(store: &mut impl Store, round: u8, bytes: usize) -> Result<(), StoreError> {
    store.delete(Table(0), &[round - 1]);
    store.save(Table(0), &[round], &vec![round; bytes]);
    store.save(Table(255), b"round", &round);
    store.sync()
}

fn last_round(store: &impl Store) -> u8 {
    let round: Option<u8> = store.load(Table(255), b"round").unwrap();
    let records = store.range::<Vec<u8>>(Table(0), &[], 9).unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|(_, value)| value[0])), Vec::from_iter(round));
    round.unwrap_or(0)
}

#[test]
fn a_crash_at_any_write_keeps_every_finished_sync_and_no_part_of_another() {
    for (writes, halves) in
        (0..24).flat_map(|it| [None, Some(0), Some(1), Some(2)].map(|part| (it, part)))
    {
        let (disk, mut synced) = (Disk::default(), 0);
        disk.crash.set(Some((writes, halves)));
        if let Ok(mut store) = disk.open() {
            while write_round(&mut store, synced + 1, 60_000).is_ok() {
                synced += 1;
            }
            assert!(store.get(Table(0), &[]).is_err() && store.sync().is_err());
        }
        let mut store = disk.open().unwrap();
        let found = last_round(&store);
        assert!(found == synced || found == synced + 1, "{found} after {synced}");
        write_round(&mut store, found + 1, 10).unwrap();
        assert_eq!(last_round(&disk.open().unwrap()), found + 1);
    }
}

#[test]
fn the_files_grow_with_the_records_and_not_with_the_syncs() {
    let disk = Disk::default();
    for round in 1..=200 {
        write_round(&mut disk.open().unwrap(), round, 10_000).unwrap();
        assert!(disk.bytes() < 300_000);
    }
    assert_eq!(last_round(&disk.open().unwrap()), 200);
}

#[test]
fn a_wrong_bit_before_the_last_sync_is_reported_and_the_files_are_left() {
    let disk = Disk::default();
    let mut store = disk.open().unwrap();
    (1..=3).for_each(|round| write_round(&mut store, round, 10).unwrap());
    let earlier_bytes = disk.bytes();
    write_round(&mut store, 4, 10).unwrap();
    for at in 0..earlier_bytes {
        let rotten = disk.clone();
        rotten.files.iter().find(|file| !file.borrow().is_empty()).unwrap().borrow_mut()[at] ^= 1;
        assert!(matches!(rotten.open(), Err(StoreError::Damaged(_))), "byte {at}");
        assert_eq!(rotten.bytes(), disk.bytes());
    }
}

#[test]
fn a_persevering_store_makes_up_for_a_failed_sync_with_the_next() {
    for (writes, halves) in (0..24).flat_map(|it| [None, Some(1), Some(2)].map(|part| (it, part))) {
        let disk = Disk::default();
        let mut store = disk.open().unwrap().persevering();
        disk.crash.set(Some((writes, halves)));
        let failed =
            (1..u8::MAX).find(|round| write_round(&mut store, *round, 60_000).is_err()).unwrap();
        store.sync().unwrap();
        assert_eq!(last_round(&disk.clone().open().unwrap()), failed);
        write_round(&mut store, failed + 1, 10).unwrap();
        assert_eq!(last_round(&disk.open().unwrap()), failed + 1);
    }
}
