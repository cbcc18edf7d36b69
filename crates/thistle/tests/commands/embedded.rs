//! The handle of `thistle-embed`, on real node processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Barrier, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use thistle_embed::{
    Amount, Cursor, Error, Handle, Incoming, Outcome, Pay, Payout, ProofError, SendError, Sheet,
};

use crate::support::{Folder, Process, TOKEN, wait_until};

const NETWORK: &str = "net/network.toml";
const FOLLOWED: &str = "THISTLE_TEST_FOLLOWED";
const WANDERS: &str = "THISTLE_TEST_WANDERS";
const HANG: Duration = Duration::from_secs(120);

struct Scene {
    _devnet: Process,
    folder: Folder,
    nodes: Vec<Pid>,
}

impl Scene {
    fn new(nodes: usize) -> Self {
        let folder = Folder::new();
        let mut devnet = folder.start(&format!("devnet --nodes {nodes} --dir net --json"), "log");
        devnet.wait_for_line("}");
        folder.keep_ports("net");
        let ready: Value = serde_json::from_str(&devnet.log()).unwrap();
        let ids = ready["process_ids"].as_array().unwrap().iter();
        let nodes = ids.map(|id| Pid::from_raw(id.as_i64().unwrap() as i32).unwrap()).collect();
        Self { _devnet: devnet, folder, nodes }
    }

    fn create(&self, name: &str) -> (Handle, String) {
        let made = Handle::create(self.folder.path(name), self.folder.path(NETWORK), "test");
        made.wait().map(|(wallet, words)| (wallet, words.as_str().to_owned())).unwrap()
    }

    fn restore(&self, name: &str, words: &str) -> Result<Handle, Error> {
        Handle::restore(self.folder.path(name), self.folder.path(NETWORK), words, "test").wait()
    }

    fn open(&self, name: &str) -> Result<Handle, Error> {
        Handle::open(self.folder.path(name), "test").wait()
    }

    /// A new wallet with 1,000 tokens, and its words.
    fn funded(&self, name: &str) -> (Handle, String) {
        let (wallet, words) = self.create(name);
        self.folder.run(&format!("wallet --dir net/treasury send {} 1000", wallet.address()));
        take(&wallet, Cursor::START, 1);
        (wallet, words)
    }

    fn signal(&self, nodes: impl IntoIterator<Item = usize>, signal: Signal) {
        nodes.into_iter().for_each(|node| kill_process(self.nodes[node], signal).unwrap());
    }
}

fn take(wallet: &Handle, cursor: Cursor, count: usize) -> Vec<Incoming> {
    let mut receipts = wallet.receipts(cursor);
    (0..count).map(|_| receipts.wait_for(HANG).unwrap().expect("a payment")).collect()
}

fn spendable(wallet: &Handle) -> u64 {
    wallet.sync().wait().unwrap();
    wallet.balance().wait().unwrap().spendable.0
}

#[test]
fn a_handle_says_why_it_cannot_open_and_that_it_has_stopped() {
    let scene = Scene::new(7);
    let folder = &scene.folder;
    assert!(matches!(scene.open("alice"), Err(Error::NoWallet(_))));
    let (alice, words) = scene.create("alice");
    assert!(matches!(scene.restore("alice", &words), Err(Error::Occupied { .. })));
    assert!(scene.restore("other", "two words").unwrap_err().to_string().contains("2 were given"));
    let wrong = Handle::open(folder.path("alice"), "wrong").wait();
    assert!(matches!(wrong, Err(Error::WrongPassphrase)));
    let own = std::process::id();
    assert!(matches!(scene.open("alice"), Err(Error::HeldByProgram { process }) if process == own));
    folder.refuses("wallet --dir alice history", &format!("holds this wallet (process {own})"));

    let (clone, mut receipts) = (alice.clone(), alice.receipts(Cursor::START));
    assert_eq!(receipts.wait_for(Duration::from_millis(50)).unwrap(), None);
    alice.close().wait().unwrap();
    assert!(matches!(receipts.next(), Some(Err(Error::Stopped(_)))) && receipts.next().is_none());
    assert!(matches!(clone.balance().wait(), Err(Error::Stopped(_))));
    let unpaid = clone.pay(Pay::new("late", clone.address(), Amount::TOKEN)).wait().unwrap_err();
    assert!(matches!(unpaid, Error::Stopped(_)) && !unpaid.is_refusal());
    clone.close().wait().unwrap();

    let mut server = folder.start("wallet --dir alice serve --listen 127.0.0.1:0", "serve.log");
    server.wait_for_line("Tokens:");
    let held = scene.open("alice");
    assert!(matches!(held, Err(Error::HeldByServer { url }) if server.log().contains(&url)));
    server.kill();

    // Dropping the last clone frees the folder, and so does a job that panics.
    drop(scene.open("alice").unwrap());
    let alice = scene.open("alice").unwrap();
    let panicked = alice.ask(|_| -> u8 { panic!("on purpose") }).wait();
    assert!(matches!(panicked, Err(Error::Stopped(why)) if why.contains("panicked")));
    assert!(alice.close().wait().is_err());
    folder.run("wallet --dir alice history");
}

#[test]
fn threads_runtimes_and_the_command_line_pay_one_id_once() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let pay = Pay::new("rent", bob.address(), Amount::TOKEN).memo("March");
    let receipts = thread::scope(|scope| {
        let tokio = || tokio::runtime::Builder::new_current_thread().build().unwrap();
        let callers = [
            scope.spawn(|| alice.pay(pay.clone()).wait()),
            scope.spawn(|| futures_executor::block_on(alice.pay(pay.clone()))),
            scope.spawn({
                let reply = alice.pay(pay.clone());
                move || tokio().block_on(async { tokio::spawn(reply).await.unwrap() })
            }),
        ];
        callers.map(|caller| caller.join().unwrap().unwrap())
    });
    let key = receipts[0].outputs[0].key;
    assert!(receipts.iter().all(|receipt| receipt.outputs[0].key == key));
    let [received] = &take(&bob, Cursor::START, 1)[..] else { unreachable!() };
    assert_eq!((received.key, received.amount, &*received.memo), (key, Amount::TOKEN, "March"));

    let refusal = |pay| alice.pay(pay).wait().err().filter(Error::is_refusal).unwrap();
    let reused = alice.pay(Pay::new("rent", bob.address(), Amount(1))).wait().unwrap_err();
    assert!(matches!(reused, Error::Send(SendError::IdReused)) && reused.is_conflict());
    let too_much = refusal(Pay::new("house", bob.address(), Amount(5000 * TOKEN)));
    assert!(matches!(too_much, Error::Send(SendError::Insufficient { .. })));
    let invalid = |pay| alice.pay(pay).wait().err().filter(Error::is_invalid).unwrap();
    assert!(matches!(invalid(Pay::new("a", "nobody", Amount(1))), Error::InvalidRequest(_)));
    let unnamed = invalid(Pay::new("", bob.address(), Amount(1)));
    assert!(matches!(unnamed, Error::Send(SendError::Invalid(_))));
    assert!(alice.with_patience(Duration::MAX).cancel("rent").wait().unwrap());
    assert!(!alice.cancel("never sent").wait().unwrap());

    alice.close().wait().unwrap();
    let line = format!("wallet --dir alice send {} 1 --id rent --memo March", bob.address());
    assert_eq!(scene.folder.json(&line)["repeated"], true);
    assert_eq!(spendable(&bob), TOKEN);

    let alice = scene.open("alice").unwrap();
    assert!(alice.prepare("early").wait().unwrap() && !alice.prepare("rent").wait().unwrap());
    for id in ["early".to_owned(), alice.new_id().wait().unwrap()] {
        let pay = || alice.pay(Pay::new(&id, bob.address(), Amount::TOKEN)).wait().unwrap();
        assert!(!pay().repeated && pay().repeated);
    }
    assert_eq!(spendable(&bob), 3 * TOKEN);
}

#[test]
fn a_full_queue_refuses_at_once_and_what_it_took_is_paid() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let gate = Arc::new(Barrier::new(2));
    let blocked = alice.ask({
        let gate = Arc::clone(&gate);
        move |_| _ = (gate.wait(), gate.wait())
    });
    gate.wait();
    let pay = |n: u64| alice.pay(Pay::new(n.to_string(), bob.address(), Amount(1)));
    let (taken, surplus) = (Vec::from_iter((0..4096).map(pay)), pay(4096).wait());
    gate.wait();
    assert!(matches!(surplus, Err(Error::Busy)) && blocked.wait().is_ok());
    let keys = BTreeSet::from_iter((0..).zip(taken).map(|(n, mut reply)| {
        loop {
            match reply.wait() {
                Ok(receipt) => break receipt.outputs[0].key,
                Err(Error::Unfinished(_) | Error::Send(SendError::Busy)) => reply = pay(n),
                Err(error) => panic!("{n}: {error}"),
            }
        }
    }));
    assert_eq!(BTreeSet::from_iter(take(&bob, Cursor::START, 4096).iter().map(|it| it.key)), keys);
    assert_eq!(spendable(&bob), 4096);
}

#[test]
fn in_an_outage_a_handle_says_what_it_cannot_know_and_pays_after_a_restart() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let pay = Pay::new("rent", bob.address(), Amount::TOKEN);
    scene.signal(0..7, Signal::STOP);
    let hasty = alice.with_patience(Duration::from_millis(300));
    let (paid, address) = (hasty.pay(pay.clone()).wait(), hasty.fresh_address().wait());
    let (balance, synced) = (hasty.balance().wait(), hasty.sync().wait());
    let closed = alice.close().wait();
    scene.signal(0..7, Signal::CONT);
    assert!(matches!(paid, Err(error @ Error::Unfinished(Some(_))) if !error.is_refusal()));
    assert!(matches!((address, synced), (Err(Error::Unavailable), Err(Error::Unavailable))));
    assert!(!balance.unwrap().complete && closed.is_ok());

    let alice = scene.open("alice").unwrap();
    let key = take(&bob, Cursor::START, 1)[0].key;
    assert_eq!(alice.pay(pay).wait().unwrap().outputs[0].key, key);
    assert_eq!(spendable(&bob), TOKEN);
}

#[test]
fn only_a_request_that_is_stored_is_said_to_go_on() {
    let scene = Scene::new(7);
    let ((alice, words), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let pay = |id, tokens| Pay::new(id, bob.address(), Amount(tokens * TOKEN));
    let standby = scene.restore("standby", &words).unwrap();
    assert!(standby.pay(pay("house", 1500)).wait().unwrap_err().is_refusal());
    let refusal = standby.last_refusal("house").wait().unwrap();
    standby.close().wait().unwrap();

    scene.signal(0..7, Signal::STOP);
    let hasty = alice.with_patience(Duration::from_millis(300));
    let stored = [pay("rent", 1), pay("rent", 1), pay("house", 1500)];
    let stored = stored.map(|pay| hasty.pay(pay).wait());
    let cancel = hasty.cancel("gift").wait();
    let dropped = [pay("rent", 2), pay("house", 1500).after_refusal(refusal), pay("gift", 4)];
    let dropped = dropped.map(|pay| hasty.pay(pay).wait().unwrap_err());
    scene.signal(0..7, Signal::CONT);
    assert!(stored.iter().all(|it| matches!(it, Err(Error::Unfinished(Some(_))))), "{stored:?}");
    assert!(matches!(cancel, Err(Error::Unfinished(_))));
    for error in dropped {
        assert!(matches!(error, Error::Send(SendError::IdInUse)) && !error.is_refusal(), "{error}");
    }
    assert!(matches!(alice.pay(pay("rent", 2)).wait(), Err(Error::Send(SendError::IdReused))));
    assert_eq!(spendable(&bob), TOKEN);
}

#[test]
fn a_restore_knows_whom_an_answered_payment_paid() {
    let scene = Scene::new(7);
    let ((alice, words), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let pay = Pay::new("rent", bob.address(), Amount::TOKEN).memo("March");
    let began = Instant::now();
    let key = alice.pay(pay).wait().unwrap().outputs[0].key;
    // On a machine this slow the reply may have given up on the log, as it is allowed to.
    if began.elapsed() >= Duration::from_secs(2) {
        alice.run(async |wallet, _| wallet.await_archive().await).wait().unwrap().unwrap();
    }
    // The first copy is not closed.
    let restored = scene.restore("again", &words).unwrap();
    assert_eq!(spendable(&restored), 999 * TOKEN);
    let history = restored.history(0, 10).wait().unwrap();
    let sent = history.iter().find(|entry| entry.key == key);
    assert_eq!(sent.map(|entry| &*entry.memo), Some("March"), "{history:?}");
}

#[test]
fn a_watch_only_reader_sees_a_payment_to_an_address_that_is_newer_than_it() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    bob.close().wait().unwrap();
    let (folder, bob) = (&scene.folder, || scene.open("bob").unwrap());
    let view_key = folder.run("wallet --dir bob view-key");
    let watcher = Handle::watch(folder.path("watcher"), folder.path(NETWORK), &view_key, "test");
    let (watcher, bob) = (watcher.wait().unwrap(), bob());
    watcher.sync().wait().unwrap();
    let pay = Pay::new("rent", bob.fresh_address().wait().unwrap(), Amount::TOKEN);
    let key = alice.pay(pay).wait().unwrap().outputs[0].key;
    assert_eq!(take(&bob, Cursor::START, 1)[0].key, key);
    assert_eq!(take(&watcher, Cursor::START, 1)[0].key, key);
}

/// The working directory belongs to the whole process, so the test runs in one of its own.
#[test]
fn a_wallet_keeps_its_folder_when_the_program_changes_directory() {
    if std::env::var_os(WANDERS).is_some() {
        let (made, _) = Handle::create("shop", NETWORK, "test").wait().unwrap();
        let wander = |wallet: Handle| {
            std::env::set_current_dir("net").unwrap();
            wallet.close().wait().unwrap();
            std::env::set_current_dir("..").unwrap();
        };
        wander(made);
        return wander(Handle::open("shop", "test").wait().unwrap());
    }
    let scene = Scene::new(7);
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]);
    let output = command.env(WANDERS, "1").current_dir(scene.folder.path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    assert!(scene.folder.path("shop/keys.json").exists());
}

#[test]
fn a_cursor_outlives_a_restore_and_a_backup_and_is_refused_by_other_histories() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, words)) = (scene.funded("alice"), scene.create("bob"));
    let (address, first) = (bob.address(), take(&alice, Cursor::START, 1)[0].cursor);
    let pay = |n: u64| alice.pay(Pay::new(n.to_string(), address, Amount(n))).wait().unwrap();
    bob.close().wait().unwrap();
    let mut copy = Command::new("cp");
    copy.args(["-a", "bob", "backup"]).current_dir(scene.folder.path(""));
    assert!(copy.status().unwrap().success());
    let bob = scene.open("bob").unwrap();
    (1..=20).for_each(|n| drop(pay(n)));
    let seen = take(&bob, Cursor::START, 20);
    let cursor: Cursor = seen[19].cursor.to_string().parse().unwrap();
    assert_eq!(take(&bob, seen[6].cursor, 13), seen[7..]);
    bob.close().wait().unwrap();

    // The readers begin before either copy has found its history.
    let copies = [scene.restore("again", &words).unwrap(), scene.open("backup").unwrap()];
    let mut readers = copies.each_ref().map(|copy| copy.receipts(cursor));
    for (copy, reader) in copies.iter().zip(&mut readers) {
        assert_eq!(reader.wait_for(Duration::from_millis(1)).unwrap(), None);
        assert_eq!(spendable(copy), (1..=20).sum::<u64>());
    }
    let key = pay(21).outputs[0].key;
    for (copy, reader) in copies.iter().zip(&mut readers) {
        copy.sync().wait().unwrap();
        assert_eq!(reader.wait_for(HANG).unwrap().unwrap().key, key);
    }
    for (wallet, cursor) in [(&alice, cursor), (&copies[0], first)] {
        assert!(matches!(wallet.receipts(cursor).wait_for(HANG), Err(Error::ForeignCursor)));
    }
    assert!("20-abc".parse::<Cursor>().is_err());
}

/// The program that the next test kills. Each line of its file has a payment and the cursor after it.
fn follow(folder: &str) {
    let path = format!("{folder}.received");
    let mut file = File::options().append(true).create(true).open(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let cursor = text.rsplit_once(' ').map_or(Cursor::START, |(_, last)| last.parse().unwrap());
    for payment in Handle::open(folder, "test").wait().unwrap().receipts(cursor) {
        let Incoming { amount, key, cursor, .. } = payment.unwrap();
        file.write_all(format!("{} {key} {cursor}\n", amount.0).as_bytes()).unwrap();
    }
}

#[test]
fn under_load_and_faults_each_id_pays_once_and_a_killed_follower_sees_each_payment_once() {
    const IDS: u64 = 1200;
    const THREADS: u64 = 24;
    if let Ok(folder) = std::env::var(FOLLOWED) {
        return follow(&folder);
    }
    let scene = Scene::new(10);
    let folder = &scene.folder;
    let ((alice, words), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    bob.close().wait().unwrap();
    let copies = [alice, scene.restore("twin", &words).unwrap()].map(RwLock::new);
    let follower = || {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", thread::current().name().unwrap()]);
        command.env(FOLLOWED, folder.path("bob"));
        Process::start(command, folder.path("follower.log"))
    };
    let done = AtomicU64::new(0);
    let pay = |copy: &RwLock<Handle>, n: u64| loop {
        let reply = copy.read().unwrap().pay(Pay::new(n.to_string(), bob.address(), Amount(n)));
        match reply.wait() {
            Ok(receipt) => break (n, receipt.outputs[0].key.to_string()),
            Err(error) => assert!(matches!(error, Error::Stopped(_)), "{n}: {error}"),
        }
    };
    let (mut program, mut restarted) = (follower(), Vec::new());
    let paid: BTreeMap<u64, String> = thread::scope(|scope| {
        let payer = |first: u64| {
            let ids = (first..=IDS).step_by(THREADS as usize);
            let paid = ids.map(|n| {
                let paid = pay(&copies[0], n);
                assert!(n % 10 != 0 || pay(&copies[1], n) == paid);
                done.fetch_add(1, Ordering::Relaxed);
                paid
            });
            paid.collect::<Vec<_>>()
        };
        let payers = Vec::from_iter((1..=THREADS).map(|first| scope.spawn(move || payer(first))));
        for round in 0..8 {
            let due = (round as u64 + 1) * IDS / 10;
            wait_until("payments go on", || done.load(Ordering::Relaxed) >= due);
            scene.signal([round], Signal::KILL);
            scene.signal([9], Signal::STOP);
            program.kill();
            program = follower();
            let mut alice = copies[0].write().unwrap();
            alice.close().wait().unwrap();
            *alice = scene.open("alice").unwrap();
            drop(alice);
            scene.signal([9], Signal::CONT);
            let node = format!("net/nodes/{round}");
            restarted.push(folder.start(&format!("node run --dir {node}"), "node.log"));
            folder.wait_until_sealed(&node);
        }
        payers.into_iter().flat_map(|payer| payer.join().unwrap()).collect()
    });
    let lines = || folder.read("bob.received").lines().map(str::to_owned).collect::<Vec<_>>();
    wait_until("the follower has every payment", || {
        assert!(!program.has_ended(), "{}", program.log());
        lines().len() as u64 >= IDS
    });
    program.kill();
    let seen = BTreeSet::from_iter(lines().iter().map(|it| it.rsplit_once(' ').unwrap().0.into()));
    assert_eq!(seen, BTreeSet::from_iter(paid.iter().map(|(n, key)| format!("{n} {key}"))));
    assert_eq!(lines().len() as u64, IDS);
    assert_eq!(spendable(&scene.open("bob").unwrap()), (1..=IDS).sum::<u64>());
    folder.run(&format!("audit --network {NETWORK}"));
}

#[test]
fn the_library_and_the_command_share_a_payout_and_give_one_export() {
    let scene = Scene::new(7);
    let ((alice, _), (bob, _)) = (scene.funded("alice"), scene.create("bob"));
    let first = format!("address,amount,memo\n{},1,=A1\n", bob.address());
    let sheet = Sheet::read(first.as_bytes(), alice.network(), None).unwrap();
    assert_eq!(alice.payout(Payout::new("2027-03", sheet)).wait().unwrap().paid, 1);
    let export = alice.export(None).wait().unwrap().collect::<Result<String, _>>().unwrap();
    alice.close().wait().unwrap();
    assert_eq!(export, scene.folder.run("wallet --dir alice history --csv"));
    assert!(export.contains(",'=A1,") && export.ends_with(",2027-03\n"), "{export}");

    let late = bob.address_for("late").wait().unwrap();
    scene.folder.write("all.csv", &format!("{first}{late},2,\n"));
    scene.folder.run("wallet --dir alice payout all.csv --id 2027-03 --amend");
    let report = scene.folder.json("wallet --dir alice payout all.csv --id 2027-03");
    assert_eq!([&report["paid"], &report["already_paid"]], [1, 1]);
}

#[test]
fn payer_watcher_and_stranger_can_each_tell_a_payment_and_none_denies_one_in_an_outage() {
    let scene = Scene::new(7);
    let ((alice, _), network) = (scene.funded("alice"), scene.folder.path(NETWORK));
    let (bob, words) = Handle::create(scene.folder.path("bob"), &network, "").wait().unwrap();
    bob.close().wait().unwrap();
    let watch = Handle::watch(scene.folder.path("eye"), network, &words.view_key().unwrap(), "");
    let watcher = watch.wait().unwrap();
    let pay = Pay::new("both", bob.address(), Amount(5)).memo("a").and(alice.address(), Amount(6));
    let receipt = alice.pay(pay).wait().unwrap();
    let [paid, other] = [0, 1].map(|index| receipt.outputs[index].key);
    let seen = watcher.received(paid).wait().unwrap().unwrap();
    assert_eq!((seen.amount, &seen.memo[..]), (Amount(5), "a"));
    assert_eq!(watcher.received(other).wait().unwrap(), None);
    assert!(matches!(alice.outcome("both").wait(), Ok(Outcome::Paid(_))));
    assert_eq!(alice.outcome("new").wait().unwrap(), Outcome::NotYet { refusal: None });
    let proof = alice.prove(paid).wait().unwrap().unwrap();
    assert!(watcher.check_proof(proof.clone(), Some(bob.address())).wait().unwrap());
    let mut forged = proof.clone();
    forged.memo = Some("b".into());
    assert!(matches!(
        watcher.check_proof(forged, None).wait(),
        Err(Error::Proof(ProofError::False))
    ));

    scene.nodes.iter().for_each(|node| kill_process(*node, Signal::STOP).unwrap());
    let [alice, watcher] = [alice, watcher].map(|it| it.with_patience(Duration::from_secs(1)));
    let (known, unknown) = (watcher.received(paid).wait(), watcher.received(other).wait());
    let (outcome, checked) = (alice.outcome("new"), watcher.check_proof(proof, None));
    let errors = [unknown.err(), outcome.wait().err(), checked.wait().err()];
    scene.nodes.iter().for_each(|node| kill_process(*node, Signal::CONT).unwrap());
    assert_eq!(known.unwrap(), Some(seen));
    assert!(errors.iter().all(|it| matches!(it, Some(Error::Unavailable))), "{errors:?}");
}

#[test]
fn a_watcher_that_has_seen_a_payment_under_way_looks_again() {
    let scene = Scene::new(7);
    let network = scene.folder.path(NETWORK);
    let (alice, words) = Handle::create(scene.folder.path("alice"), &network, "").wait().unwrap();
    scene.folder.run(&format!("wallet --dir net/treasury send {} 1000", alice.address()));
    take(&alice, Cursor::START, 1);
    let view_key = words.view_key().unwrap();
    let [early, late] = ["early", "late"].map(|name| {
        Handle::watch(scene.folder.path(name), &network, &view_key, "").wait().unwrap()
    });
    let bob = scene.create("bob").0.address();
    for id in ["one", "two", "three", "four", "five"] {
        let outcome = |watcher: &Handle| watcher.outcome(id).wait().unwrap();
        let payment = alice.pay(Pay::new(id, bob, Amount(5)));
        wait_until("it has begun", || {
            let glance = early.with_patience(Duration::from_millis(500)).outcome(id).wait();
            matches!(glance, Ok(Outcome::UnderWay(_) | Outcome::Paid(_)))
        });
        payment.wait().unwrap();
        wait_until("its end is logged", || {
            late.sync().wait().unwrap();
            matches!(outcome(&late), Outcome::Paid(_))
        });
        assert!(matches!(outcome(&early), Outcome::Paid(_)), "{id} is still under way");
    }
}
