//! The interface, on a healthy network.

use thistle_log::{Error, MAX_ENTRY_BYTES, Outcome, Reading};
use thistle_world::Plan;

use crate::stage::{Copy, entry, world};

#[test]
fn a_watcher_reads_what_a_copy_appended_and_cannot_write() {
    let world = &mut world(Plan::default());
    let (copy, watcher) = (Copy::new(world), Copy::watcher(world));
    assert_eq!(watcher.read(world), Ok(Reading::default()));
    let entries = Vec::from_iter((0..300).map(|number| entry(number, 300)));
    entries.iter().for_each(|entry| _ = copy.append(world, entry.clone()));
    assert_eq!(watcher.read(world), Ok(Reading::default()));
    assert_eq!((copy.entries(), watcher.entries()), (entries.clone(), entries));
    assert_eq!(watcher.log.append(vec![1]).err(), Some(Error::ReadOnly));
    assert_eq!(watcher.confirm(world), Err(Error::ReadOnly));
}

#[test]
fn two_copies_that_write_at_once_fold_one_sequence() {
    let world = &mut world(Plan::default());
    let copies = [Copy::new(world), Copy::new(world)];
    let tasks = [0, 1].map(|index| {
        let log = copies[index].log.clone();
        world.spawn(copies[index].id, async move {
            for number in 0..400 {
                log.lead().await.unwrap();
                let appending = log.append(entry(number * 2 + index as u64, 200)).unwrap();
                assert_eq!(appending.outcome().await, Ok(Outcome::Decided));
            }
        })
    });
    tasks.into_iter().for_each(|task| world.finish(task));
    copies.iter().for_each(|copy| copy.confirm(world).unwrap());
    assert_eq!(copies[0].entries(), copies[1].entries());
    assert_eq!(copies[0].entries().len(), 800);
}

#[test]
fn entries_of_every_size_keep_their_order_through_a_restart() {
    let world = &mut world(Plan::default());
    let mut copy = Copy::new(world);
    let sizes = [8, 4096, 4097, 100, 32_768, 32_769, 300_000, 5000, 2000, 9];
    let mut entries = Vec::from_iter((0..).zip(sizes).map(|(number, size)| entry(number, size)));
    entries.iter().for_each(|entry| drop(copy.log.append(entry.clone()).unwrap()));
    copy.append(world, Vec::new());
    copy.finish(world);
    copy.restart(world);
    copy.append(world, vec![1]);
    entries.extend([Vec::new(), vec![1]]);
    let restored = Copy::new(world);
    restored.confirm(world).unwrap();
    assert!(copy.entries() == entries && restored.entries() == entries);
    assert_eq!(copy.log.append(vec![0; MAX_ENTRY_BYTES + 1]).err(), Some(Error::Oversized));
}
