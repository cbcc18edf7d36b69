//! Both stores behave like a map that forgets unsynced writes in a crash.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use proptest::prelude::*;
use thistle_store::{DiskStore, MemoryStore, Store, StoreError, StoreExt, Table};

type Model = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

#[derive(Clone, Debug)]
enum Step {
    Put(u8, Vec<u8>, u8, usize),
    Delete(u8, Vec<u8>),
    Read(u8, Vec<u8>),
    Sync,
    Crash,
}

fn step() -> impl Strategy<Value = Step> {
    let table = || prop::sample::select(vec![0, 1, 255]);
    // Keys that differ only at their start, around their eighth byte, or far in.
    let key = || {
        let ending = prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..3);
        (prop::sample::select(vec![0, 0, 6, 70]), ending)
            .prop_map(|(zeros, ending)| [vec![0; zeros], ending].concat())
    };
    // The large values fill a journal within a few steps.
    let length = prop::sample::select(vec![0, 1, 600, 1 << 20]);
    prop_oneof![
        6 => (table(), key(), any::<u8>(), length).prop_map(|(t, k, b, n)| Step::Put(t, k, b, n)),
        2 => (table(), key()).prop_map(|(table, key)| Step::Delete(table, key)),
        2 => (table(), key()).prop_map(|(table, key)| Step::Read(table, key)),
        4 => Just(Step::Sync),
        1 => Just(Step::Crash),
    ]
}

fn agrees(store: &dyn Store, model: &Model, table: u8, from: &[u8]) -> bool {
    let mut expected = model.range((table, from.to_vec())..).take_while(|(key, _)| key.0 == table);
    let mut same = true;
    let mut compare = |key: &[u8], value: &[u8]| {
        same &= expected.next().is_some_and(|((_, k), v)| k == key && v == value);
        ControlFlow::Continue(())
    };
    store.scan(Table(table), from, &mut compare).unwrap();
    let found = store.get(Table(table), from).unwrap();
    same && expected.next().is_none() && found.as_ref() == model.get(&(table, from.to_vec()))
}

fn play<S: Store>(steps: Vec<Step>, mut store: S, crash: impl Fn(S) -> S) {
    let (mut model, mut synced) = (Model::new(), Model::new());
    for step in steps.into_iter().chain([Step::Crash]) {
        match step {
            Step::Put(table, key, byte, length) => {
                store.put(Table(table), &key, vec![byte; length]);
                model.insert((table, key), vec![byte; length]);
                assert!(store.is_dirty());
            }
            Step::Delete(table, key) => {
                store.delete(Table(table), &key);
                model.remove(&(table, key));
            }
            Step::Read(table, key) => assert!(agrees(&store, &model, table, &key)),
            Step::Sync => {
                store.sync().unwrap();
                synced.clone_from(&model);
                assert!(!store.is_dirty());
            }
            Step::Crash => {
                store = crash(store);
                model.clone_from(&synced);
                assert!([0, 1, 255].iter().all(|&table| agrees(&store, &model, table, &[])));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 12,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn the_memory_store_follows_the_model(steps in prop::collection::vec(step(), 0..200)) {
        play(steps, MemoryStore::new(), |store| { store.crash(); store });
    }

    #[test]
    fn the_disk_store_follows_the_model(steps in prop::collection::vec(step(), 0..600)) {
        let folder = tempfile::tempdir().unwrap();
        let open = || DiskStore::open(&folder).unwrap();
        play(steps, open(), |store| { drop(store); open() });
    }

    #[test]
    fn a_small_disk_store_follows_the_model(steps in prop::collection::vec(step(), 0..600)) {
        let folder = tempfile::tempdir().unwrap();
        let open = || DiskStore::open_small(&folder).unwrap();
        play(steps, open(), |store| { drop(store); open() });
    }
}

#[test]
fn every_record_is_found_after_merges_and_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let key = |index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    let mut store = DiskStore::open(&folder).unwrap();
    for index in 0..150_000 {
        store.save(Table(1), &key(index), &(index, [0u8; 600]));
        if index % 3 == 2 {
            store.delete(Table(1), &key(index / 3));
        }
        if index % 1000 == 999 {
            store.sync().unwrap();
        }
    }
    drop(store);
    let store = DiskStore::open(&folder).unwrap();
    for index in 0..160_000 {
        let found = store.load::<(u64, [u8; 600])>(Table(1), &key(index)).unwrap();
        assert_eq!(found.map(|value| value.0), (50_000..150_000).contains(&index).then_some(index));
    }
    let mut kept = Vec::from_iter((50_000..150_000).map(key));
    kept.sort_unstable();
    for skipped in [0, 1, 60_000, 99_999] {
        let mut found = Vec::new();
        let mut collect = |key: &[u8], _: &[u8]| {
            found.push(key.to_vec());
            ControlFlow::Continue(())
        };
        store.scan(Table(1), &kept[skipped], &mut collect).unwrap();
        assert!(found == kept[skipped..]);
    }
}

#[test]
fn a_small_table_that_is_often_scanned_follows_the_model_through_flushes_and_merges() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (DiskStore::open_small(&folder).unwrap(), Model::new());
    for round in 0..24_u8 {
        let [added, deleted] = [round * 7 % 10, round * 3 % 10].map(|key| vec![key]);
        store.put(Table(1), &added, vec![round]);
        store.delete(Table(1), &deleted);
        model.insert((1, added), vec![round]);
        model.remove(&(1, deleted));
        for neighbour in [0, 2].map(Table) {
            store.put(neighbour, &[round], vec![0; 128 << 10]);
        }
        store.sync().unwrap();
        assert!((0..99).all(|scan| agrees(&store, &model, 1, &[scan % 11])), "{round}");
    }
}

#[test]
fn a_journal_is_padded_after_a_short_frame_and_not_after_a_long_one() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, mut written) = (DiskStore::open(&folder).unwrap(), 0);
    let mut padding_after = |bytes: usize| {
        store.put(Table(1), &[], vec![1; bytes]);
        store.sync().unwrap();
        written += bytes as u64;
        (folder.path().join("journal-0").metadata().unwrap().len() - written) >> 10
    };
    assert_eq!([300 << 10, 32 << 10, 100].map(&mut padding_after), [0, 0, 256]);
}

#[test]
fn a_second_opener_is_refused_until_the_first_is_done() {
    let folder = tempfile::tempdir().unwrap();
    let first = DiskStore::open(&folder).unwrap();
    assert_eq!(DiskStore::open(&folder).err(), Some(StoreError::Locked));
    drop(first);
    assert!(DiskStore::open(&folder).is_ok());
}

#[test]
fn a_value_of_the_wrong_shape_is_damage() {
    let mut store = MemoryStore::new();
    store.save(Table(1), b"key", &1u8);
    assert!(matches!(store.load::<u64>(Table(1), b"key"), Err(StoreError::Damaged(_))));
}

#[test]
fn a_snapshot_holds_what_was_synced_and_nothing_later() {
    let mut store = MemoryStore::new();
    store.save(Table(1), b"key", &1u8);
    store.sync().unwrap();
    store.save(Table(1), b"key", &2u8);
    let snapshot = store.snapshot();
    store.sync().unwrap();
    assert_eq!(snapshot.load(Table(1), b"key"), Ok(Some(1u8)));
    assert_eq!(store.load(Table(1), b"key"), Ok(Some(2u8)));
}

#[test]
fn a_memory_store_refuses_everything_after_a_failed_sync() {
    let mut store = MemoryStore::new();
    store.fail_next_sync();
    store.save(Table(1), b"key", &1u8);
    assert!(store.sync().is_err());
    assert!(store.sync().is_err() && store.get(Table(1), b"key").is_err());
    store.crash();
    assert_eq!(store.get(Table(1), b"key"), Ok(None));
}
