//! One node's disk fails under load. It signs nothing that it has not recorded, notices the damage,
//! and gets every record back from its group.

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::{join, join_all};
use thistle_client::{Host, Reading};
use thistle_crypto::{SecretKey, hash};
use thistle_daemon::{Config, Founding, NodeDirectory};
use thistle_membership::wire::Fact;
use thistle_money::{Address, Amount, Effect, OneTimeKey, Output, Spend, Transaction};
use thistle_overlay::{Position, Quorum, Seat, Stage};
use thistle_protocol::{Reply, Request};
use thistle_runtime::Driver;
use thistle_store::{DiskStore, Store, Table};

use crate::support::{Folder, Process, free_address, wait_until};

/// With one group's worth of nodes, the victim holds every record.
const NODES: usize = 7;
const VICTIM: usize = 0;
const COINS: u32 = 20_000;
/// Spends in flight at once.
const WAVE: usize = 100;

struct Trial {
    nodes: Vec<Process>,
    folder: Folder,
    victim: NodeDirectory,
    founding: Founding,
    driver: Driver,
    host: Host,
    /// Every spend that was saved, and the addresses at which the victim signed for one.
    saved: Vec<Spend>,
    acknowledged: Vec<Address>,
}

fn coin_secret(index: u32) -> SecretKey {
    SecretKey::from_seed(&hash("coin", &index).0)
}

fn coin(index: u32) -> Output {
    Output { key: OneTimeKey(coin_secret(index).public()), amount: Amount::TOKEN }
}

impl Trial {
    fn start() -> Self {
        let folder = Folder::new();
        folder.failing_disk();

        let create = |index| {
            NodeDirectory::create(folder.path(format!("n{index}")), &Config::new(free_address()))
        };
        let directories: Vec<_> = (0..NODES).map(|index| create(index).unwrap()).collect();
        let peers: Vec<_> = directories.iter().map(NodeDirectory::peer).collect();
        let outputs = (0..COINS).map(coin).collect();
        let founding = Founding::new(Quorum::default(), Amount::TOKEN, &peers, outputs).unwrap();
        founding.install(&directories).unwrap();
        let nodes = (0..NODES).map(|index| launch(&folder, index)).collect();
        (0..NODES).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
        let (driver, host) = Driver::host(&founding.network).unwrap();
        let victim = directories[VICTIM].clone();
        Self { nodes, folder, victim, founding, driver, host, saved: vec![], acknowledged: vec![] }
    }

    fn spend(&self, index: u32) -> Spend {
        let (input, origin) = self.founding.tree.output(index).expect("the coins last");
        let transaction =
            Transaction { inputs: vec![input], effect: Effect::Pay(vec![coin(COINS + index)]) };
        let assembled = transaction.assemble(self.founding.network.id()).unwrap();
        assembled.spend(&coin_secret(index), origin).unwrap()
    }

    /// Saves a wave of spends, and calls `strike` when the first is saved and the rest are in flight.
    fn wave(&mut self, strike: impl FnOnce() + 'static) {
        let first = self.saved.len() as u32;
        let spends: Vec<_> = (first..).take(WAVE).map(|index| self.spend(index)).collect();
        self.saved.extend(spends.iter().cloned());
        let (client, victim) =
            (self.host.client().with_patience(Duration::from_secs(120)), self.victim.peer());
        let work = async move {
            let (strike, direct) = (
                std::cell::Cell::new(Some(strike)),
                client.with_patience(Duration::from_millis(500)),
            );
            let write = async |spend: &Spend| {
                let request = Request::write(Box::new(spend.clone()));
                let save = async {
                    client.write(spend).await.expect("six working nodes save a spend");
                    strike.take().map(|strike| strike())
                };
                let (_, reply) = join(save, direct.call(victim, request)).await;
                matches!(reply, Ok(Reply::Acknowledged(_))).then(|| spend.address())
            };
            join_all(spends.iter().map(write)).await
        };
        let acknowledged = self.driver.block_on(&mut self.host, work).unwrap();
        self.acknowledged.extend(acknowledged.into_iter().flatten());
    }

    fn load_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        while !done(self) {
            self.wave(|| ());
        }
    }

    /// Switches on one of the shim's faults under load, and returns the victim's last words.
    fn fail_disk(&mut self, switch: &str) -> String {
        self.load_until(|trial| trial.acknowledged.len() >= WAVE);
        let switch = self.folder.path(switch);
        self.wave(move || fs::write(switch, "").unwrap());
        self.load_until(|trial| trial.nodes[VICTIM].has_ended());
        assert_eq!(self.nodes[VICTIM].end().code(), Some(1));
        self.wave(|| ());
        self.nodes[VICTIM].log()
    }

    fn assert_the_disk_has_all_that_was_signed(&self) {
        let (store, mut keys) =
            (DiskStore::open(self.victim.store_path()).unwrap(), BTreeSet::new());
        for table in (0..=u8::MAX).map(Table) {
            let mut collect = |key: &[u8], _: &[u8]| {
                keys.extend(key.windows(size_of::<Address>()).map(<[u8]>::to_vec));
                ControlFlow::Continue(())
            };
            store.scan(table, &[], &mut collect).unwrap();
        }
        assert!(self.acknowledged.iter().all(|address| keys.contains(address.0.0.as_slice())));
        let last = self.saved.last().unwrap().address();
        assert!(!keys.contains(last.0.0.as_slice()), "the last wave came after the failure");
    }

    /// Changes the first file of a node's store that holds the signature of `spend`.
    fn damage(&self, node: usize, spend: &Spend, change: impl Fn(&mut Vec<u8>, usize)) {
        let store = self.folder.path(format!("n{node}/store"));
        let tables =
            fs::read_dir(store.join("tree/tables")).unwrap().map(|entry| entry.unwrap().path());
        let files: Vec<PathBuf> =
            tables.chain(["journal-0", "journal-1"].map(|name| store.join(name))).collect();
        let found = files.iter().find_map(|path| {
            let bytes = fs::read(path).unwrap();
            let offset = bytes.windows(64).position(|window| window == spend.signature.0)?;
            Some((path, bytes, offset))
        });
        let (path, mut bytes, offset) = found.expect("the node stored the spend");
        change(&mut bytes, offset);
        fs::write(path, bytes).unwrap();
    }

    fn signed_spend(&self, number: usize) -> &Spend {
        self.saved.iter().find(|spend| spend.address() == self.acknowledged[number]).unwrap()
    }

    /// Whether the victim, asked singly, has every spend as saved. It may never deny or alter one.
    fn victim_has_everything(&mut self) -> bool {
        let (client, victim) =
            (self.host.client().with_patience(Duration::from_secs(2)), self.victim.peer());
        let (saved, signed) = (self.saved.clone(), BTreeSet::from_iter(self.acknowledged.clone()));
        let work = async move {
            let holds = async |spend: &Spend| match client
                .call(victim, Request::Read(spend.address()))
                .await
            {
                Ok(Reply::Record(Some(record))) => {
                    assert_eq!(record.held.compact(), Some(spend.compact()));
                    record.is_marked()
                }
                Ok(Reply::Record(None)) if signed.contains(&spend.address()) => {
                    panic!("it denies a spend")
                }
                _ => false,
            };
            for wave in saved.chunks(WAVE) {
                if join_all(wave.iter().map(holds)).await.contains(&false) {
                    return false;
                }
            }
            true
        };
        self.driver.block_on(&mut self.host, work).unwrap()
    }

    /// Restarts the victim under load, and then leaves only four others, so that quorums need it.
    fn assert_it_recovers(mut self, damaged_stores: usize) {
        self.nodes[VICTIM] = launch(&self.folder, VICTIM);
        self.wave(|| ());
        wait_until("the victim has every record", || self.victim_has_everything());
        (0..NODES).for_each(|index| self.folder.wait_until_sealed(&format!("n{index}")));
        let status = self.folder.json(&format!("node status --dir n{VICTIM}"));
        assert_eq!(status["damaged_stores"].as_array().unwrap().len(), damaged_stores, "{status}");

        self.nodes.truncate(5);
        self.wave(|| ());
        let (client, saved) =
            (self.host.client().with_patience(Duration::from_secs(120)), self.saved);
        let read_all =
            async move { join_all(saved.iter().map(|spend| client.read(spend.key))).await };
        let readings = self.driver.block_on(&mut self.host, read_all).unwrap();
        assert!(readings.iter().all(|reading| matches!(reading, Ok(Reading::Valid(_)))));
    }
}

fn launch(folder: &Folder, index: usize) -> Process {
    let mut command = folder.command(&format!("--supervised node run --dir n{index}"));
    if index == VICTIM {
        command.env("LD_PRELOAD", folder.path("shim.so"));
        command.env("DISK_FULL", "full").env("SYNC_FAILS", "failing");
    }
    Process::start(command, folder.path(format!("n{index}.log")))
}

#[test]
fn a_full_disk_stops_the_node_and_it_resumes_once_there_is_room() {
    let mut trial = Trial::start();
    let log = trial.fail_disk("full");
    assert!(log.contains("No space left") && log.contains("free space"), "{log}");
    trial.assert_the_disk_has_all_that_was_signed();
    assert_eq!(launch(&trial.folder, VICTIM).end().code(), Some(1), "the disk is still full");
    fs::remove_file(trial.folder.path("full")).unwrap();
    trial.assert_it_recovers(0);
}

#[test]
fn a_failed_sync_is_never_retried_or_signed_for() {
    let mut trial = Trial::start();
    let log = trial.fail_disk("failing");
    assert!(log.contains("Input/output error"), "{log}");
    trial.assert_the_disk_has_all_that_was_signed();
    trial.assert_it_recovers(0);
}

/// A journal's spare copy mends it. Without that, the store is copied again.
fn damage_the_journal(damage: impl Fn(&Trial)) {
    for has_spare in [false, true] {
        let mut trial = Trial::start();
        trial.load_until(|trial| trial.acknowledged.len() >= WAVE);
        trial.nodes[VICTIM].kill();
        if !has_spare {
            fs::remove_dir_all(trial.victim.store_path().join("spare")).unwrap();
        }
        damage(&trial);
        trial.assert_it_recovers((!has_spare).into());
    }
}

#[test]
fn a_tail_torn_off_after_it_was_signed_for_is_noticed_and_repaired() {
    damage_the_journal(|trial| {
        trial.damage(VICTIM, trial.signed_spend(trial.acknowledged.len() - 1), Vec::truncate);
    });
}

#[test]
fn a_flipped_bit_in_the_journal_is_noticed_at_start_and_repaired() {
    damage_the_journal(|trial| {
        trial.damage(VICTIM, trial.signed_spend(0), |bytes, offset| bytes[offset] ^= 1);
    });
}

fn damage_an_old_record(change: impl Fn(&mut Vec<u8>, usize)) -> Trial {
    let mut trial = Trial::start();
    // The store starts a second file of records only when the first is complete.
    let tables = trial.victim.store_path().join("tree/tables");
    trial.load_until(|_| fs::read_dir(&tables).unwrap().count() >= 2);
    trial.nodes[VICTIM].kill();
    trial.damage(VICTIM, trial.signed_spend(0), change);
    trial
}

#[test]
fn a_flipped_bit_in_an_old_record_is_noticed_when_read_and_repaired() {
    damage_an_old_record(|bytes, offset| bytes[offset] ^= 1).assert_it_recovers(0);
}

#[test]
fn old_records_that_are_beyond_mending_are_noticed_and_copied_again() {
    let spoil = |bytes: &mut Vec<u8>, offset: usize| {
        let around = bytes.iter_mut().skip(offset.saturating_sub(32 << 10)).take(64 << 10);
        around.for_each(|byte| *byte ^= 1);
    };
    damage_an_old_record(spoil).assert_it_recovers(1);
}

#[test]
fn damage_to_old_left_facts_that_nobody_reads_is_noticed_and_repaired() {
    let mut trial = Trial::start();
    trial.wave(|| ());
    trial.nodes[VICTIM].kill();
    let (shelf, rows) = (trial.victim.departed_path(), [(vec![0], vec![7; 200])].into_iter());
    DiskStore::open(&shelf).unwrap().import(Table(200), rows).unwrap();
    let file = fs::read_dir(shelf.join("tree/tables")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
    fs::remove_dir_all(shelf.join("parity")).unwrap();
    trial.nodes[VICTIM] = launch(&trial.folder, VICTIM);
    wait_until("the flip is found", || trial.nodes[VICTIM].log().contains("the store is damaged"));
    wait_until("the victim has every record", || trial.victim_has_everything());
}

#[test]
fn the_old_left_facts_outlive_damage_to_any_one_of_their_small_files() {
    let folder = Folder::new();
    let directory = NodeDirectory::create(folder.path("n0"), &Config::new(free_address())).unwrap();
    directory.departed().unwrap().put(&[]).unwrap();
    for name in ["journal-0", "head", "tree/current"] {
        let path = directory.departed_path().join(name);
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
        assert!(directory.departed().is_ok(), "the store is lost with its {name}");
    }
}

#[test]
fn a_flipped_bit_that_nobody_reads_is_noticed_and_repaired() {
    let mut trial = Trial::start();
    trial.wave(|| ());
    trial.nodes[VICTIM].kill();
    // A restart can read any recent spend, so a table that nodes do not use stands for old ones.
    let cold = trial.spend(COINS - 1);
    let rows = [(vec![0], cold.signature.0.to_vec())].into_iter();
    DiskStore::open(trial.victim.store_path()).unwrap().import(Table(200), rows).unwrap();
    trial.damage(VICTIM, &cold, |bytes, offset| bytes[offset] ^= 1);
    trial.nodes[VICTIM] = launch(&trial.folder, VICTIM);
    wait_until("the flip is found", || trial.nodes[VICTIM].log().contains("was mended"));
    wait_until("the victim has every record", || trial.victim_has_everything());
}

#[test]
fn bits_that_flip_at_once_in_different_records_of_three_stores_freeze_nothing() {
    let mut trial = Trial::start();
    for index in 0..3 {
        let tables = trial.folder.path(format!("n{index}/store/tree/tables"));
        trial.load_until(|_| fs::read_dir(&tables).unwrap().count() >= 2);
    }
    flip_a_bit_in_three_stores(trial);
}

#[test]
fn nor_do_bits_that_flip_in_the_journals_of_three_stopped_nodes() {
    let mut trial = Trial::start();
    (0..2).for_each(|_| trial.wave(|| ()));
    wait_until("three journals have their spends", || {
        (0..3).all(|index| {
            let bytes = fs::read(trial.folder.path(format!("n{index}/store/journal-0"))).unwrap();
            bytes.windows(64).any(|window| window == trial.saved[index].signature.0)
        })
    });
    // A node gives its status between syncs, so those frames are no longer under way.
    (0..3).for_each(|index| trial.folder.wait_until_sealed(&format!("n{index}")));
    flip_a_bit_in_three_stores(trial);
}

fn flip_a_bit_in_three_stores(mut trial: Trial) {
    trial.nodes.iter_mut().for_each(Process::kill);
    for index in 0..3 {
        trial.damage(index, &trial.saved[index], |bytes, offset| bytes[offset] ^= 1);
        trial.nodes[index] = launch(&trial.folder, index);
        wait_until("the flip is found", || {
            ["is damaged", "was mended"].iter().any(|it| trial.nodes[index].log().contains(it))
        });
    }
    (3..NODES).for_each(|index| trial.nodes[index] = launch(&trial.folder, index));
    wait_until("a damaged node serves", || {
        let status = trial.folder.output("node status --json --dir n0").stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        let is_stalled = status["cells"][0]["state"] == "stalled";
        assert!(!(is_stalled && status["awaits_old_disk"] == true), "the cell is frozen");
        trial.folder.is_sealed("n0")
    });
    trial.wave(|| ());
}

#[test]
fn old_left_facts_reach_a_wiped_node_and_their_loss_is_noticed_and_repaired() {
    let mut trial = Trial::start();
    trial.wave(|| ());
    trial.nodes.iter_mut().for_each(Process::kill);
    let leaver = |number: u32| {
        let (key, stage) = (coin_secret(COINS + number).public(), Stage::FOUNDER.left());
        let position = Position::of(&Address::of(&key).0);
        Fact { seat: Seat { position, key, stage, ..trial.founding.founders[0] }, moves: 0 }
    };
    let leavers: Vec<_> = (0..5_000).map(leaver).collect();
    for index in 0..NODES {
        let directory = NodeDirectory::open(trial.folder.path(format!("n{index}"))).unwrap();
        directory.departed().unwrap().put(&leavers).unwrap();
    }
    fs::remove_dir_all(trial.victim.store_path()).unwrap();
    trial.nodes = (0..NODES).map(|index| launch(&trial.folder, index)).collect();
    wait_until("the victim has every record", || trial.victim_has_everything());

    trial.nodes[VICTIM].kill();
    fs::remove_dir_all(trial.victim.departed_path()).unwrap();
    trial.assert_it_recovers(1);
}
