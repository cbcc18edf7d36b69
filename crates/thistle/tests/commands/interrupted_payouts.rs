//! `wallet payout`, killed or paused at each of its syncs in turn.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use thistle_embed::local::{Directory, Session};
use thistle_embed::{Error, Handle, Pay, PaymentUri, Sheet};
use thistle_money::Amount;
use thistle_wallet::payout::{Aim, Payout};

use crate::holder::Scene;
use crate::support::{Folder, TOKEN};

/// Far more than a payout of one batch makes.
const MAX_SYNCS: u64 = 40;

pub fn build_shim(folder: &Folder) {
    folder.write("shim.c", include_str!("signal_at_sync.c"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]);
    assert!(compiler.current_dir(folder.path("")).status().unwrap().success());
}

pub fn scene() -> Scene {
    let scene = Scene::new();
    build_shim(&scene.folder);
    scene
}

/// Writes a file that pays Bob. Each `round` has a memo and amounts of its own.
fn save(scene: &Scene, name: &str, round: u64, tokens: u64) -> u64 {
    let row = format!("{},{tokens}.{round:06},round {round}", scene.bob);
    scene.folder.write(name, &format!("address,amount,memo\n{row}"));
    tokens * TOKEN + round
}

/// Starts Alice's payout, and waits until the signal has hit it. `None` if it ended first.
pub fn interrupt(folder: &Folder, arguments: &str, signal: Signal, sync: u64) -> Option<Child> {
    let mut command = folder.command(&format!("wallet --dir alice payout {arguments}"));
    command.env("LD_PRELOAD", folder.path("shim.so")).stdout(Stdio::null());
    command.env("SIGNAL", signal.as_raw().to_string()).env("AT_SYNC", sync.to_string());
    let mut child = command.spawn().unwrap();
    if !is_hit(&child) {
        assert!(child.wait().unwrap().success());
        return None;
    }
    Some(child)
}

/// Waits until it is stopped or killed, or else has ended.
fn is_hit(child: &Child) -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT;
    !waitid(WaitId::Pid(Pid::from_child(child)), options).unwrap().unwrap().exited()
}

/// Kills a payout at each sync in turn, calls `look` with its arguments, and then finishes it.
fn after_each_kill(scene: &Scene, look: impl Fn(&str, u64)) {
    let mut owed = 0;
    for round in 1..MAX_SYNCS {
        owed += save(scene, "pay.csv", round, 1);
        let arguments = format!("pay.csv --id r{round}");
        let Some(mut killed) = interrupt(&scene.folder, &arguments, Signal::KILL, round) else {
            break;
        };
        killed.wait().unwrap();
        look(&arguments, round);
        scene.folder.run(&format!("wallet --dir alice payout {arguments}"));
    }
    assert!(owed > 3 * TOKEN, "too few runs were killed");
    assert_eq!(scene.folder.synced_balance("bob"), owed);
}

#[test]
fn a_dry_run_lists_the_rows_of_a_killed_payout() {
    let scene = scene();
    after_each_kill(&scene, |arguments, _| {
        let listing = scene.folder.run(&format!("wallet --dir alice payout {arguments} --dry-run"));
        assert!(listing.starts_with("row 2 "), "{listing}");
    });
}

#[test]
fn neither_a_refused_run_nor_a_status_finishes_a_killed_payout() {
    let scene = scene();
    let folder = &scene.folder;
    // Says whether the row could still be stopped.
    let look = |arguments: &str, round| {
        let payout = "wallet --dir alice payout";
        let dry = folder.output(&format!("{payout} {arguments} --dry-run --json"));
        let dry: Value = serde_json::from_slice(&dry.stdout).unwrap();
        if dry["results"][0]["status"] != "unknown" {
            return false;
        }
        let before = folder.synced_balance("bob");
        save(&scene, "corrected.csv", round, 2);
        folder.refuses(&format!("{payout} corrected.csv --id r{round}"), "the file differs");
        assert_eq!(folder.synced_balance("bob"), before, "it paid a corrected row");
        folder.refuses(&format!("{payout} pay.csv --id slip"), "1 of its rows");
        assert_eq!(folder.synced_balance("bob"), before, "it paid under a slip");
        let all = folder.json("wallet --dir alice payouts");
        if all["payouts"].as_array().unwrap().last().unwrap()["committed"] == 1 {
            // Nothing can stop it, so any copy finishes it.
            return false;
        }
        folder.output(&format!("{payout} {arguments} --status"));
        assert_eq!(folder.synced_balance("bob"), before, "it paid for a status");
        let carol = folder.create_wallet(&format!("carol{round}"), "net/network.toml");
        folder.write("dear.csv", &format!("{}\n{carol},1000\n", folder.read("pay.csv")));
        folder.refuses(&format!("{payout} dear.csv --id r{round}"), "the file differs");
        folder.write("dear.csv", &format!("address,amount\n{carol},1000\n"));
        folder.refuses(&format!("{payout} dear.csv --id dear"), "add funds");
        assert_eq!(folder.synced_balance("bob"), before, "it paid for a refusal");
        true
    };
    after_each_kill(&scene, |arguments, round| _ = look(arguments, round));
    // Every kill may have come too early or too late.
    save(&scene, "pay.csv", MAX_SYNCS, 1);
    let arguments = format!("pay.csv --id r{MAX_SYNCS}");
    leave_waiting(folder, &arguments);
    assert!(look(&arguments, MAX_SYNCS));
}

#[test]
fn a_copy_with_an_order_under_way_learns_that_a_lost_copy_finished_last_month() {
    let scene = scene();
    let folder = &scene.folder;
    let payout = |name| format!("wallet --dir {name} payout");
    // The office is a backup from the middle of a payout.
    // Runs differ in their syncs, so one pass through them can step over that moment.
    let mut sync = 0;
    let has_order = |round| {
        save(&scene, "pay.csv", round, 1);
        let arguments = format!("pay.csv --id r{round}");
        sync += 1;
        let Some(mut killed) = interrupt(folder, &arguments, Signal::KILL, sync) else {
            sync = 0;
            return false;
        };
        killed.wait().unwrap();
        scene.copy("alice", "backup");
        let has_order = folder.run("wallet --dir backup history").contains("waiting");
        folder.run(&format!("{} {arguments}", payout("alice")));
        has_order
    };
    assert!((1..MAX_SYNCS).any(has_order));
    for round in 1..MAX_SYNCS {
        let before = folder.synced_balance("bob");
        save(&scene, "pay.csv", MAX_SYNCS + round, 1);
        let arguments = format!("pay.csv --id {}-01", 2000 + round);
        let Some(mut killed) = interrupt(folder, &arguments, Signal::KILL, round) else { break };
        killed.wait().unwrap();
        if folder.synced_balance("bob") > before {
            scene.copy("backup", "office");
            save(&scene, "next.csv", 2 * MAX_SYNCS + round, 1);
            folder.run(&format!("{} next.csv --id {}-02", payout("office"), 2000 + round));
        }
        folder.run(&format!("{} {arguments}", payout("alice")));
    }
}

#[test]
fn a_paused_payout_and_its_amendment_never_both_pay() {
    let scene = scene();
    let folder = &scene.folder;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let mut amendments = 0;
    for round in 1..MAX_SYNCS {
        let name = format!("payee{round}");
        let payee = folder.create_wallet(&name, "net/network.toml");
        folder.write("pay.csv", &format!("address,amount\n{payee},2"));
        folder.write("corrected.csv", &format!("address,amount\n{payee},1"));
        let arguments = format!("pay.csv --id r{round}");
        leave_waiting(folder, &arguments);
        let Some(mut paused) = interrupt(folder, &arguments, Signal::STOP, round) else { break };
        let corrected = format!("wallet --dir office payout corrected.csv --id r{round}");
        let is_amended = folder.output(&format!("{corrected} --amend")).status.success();
        if is_amended {
            folder.run(&corrected);
        }
        kill_process(Pid::from_child(&paused), Signal::CONT).unwrap();
        assert_ne!(paused.wait().unwrap().success(), is_amended, "both paid, or neither");
        let again = format!("wallet --dir alice payout {arguments} --again");
        assert_eq!(folder.output(&again).status.success(), !is_amended, "both paid in the end");
        assert_eq!(folder.synced_balance(&name), if is_amended { TOKEN } else { 2 * TOKEN });
        amendments += u32::from(is_amended);
    }
    assert!(amendments > 0);
}

#[test]
fn a_payout_that_began_before_a_cancel_does_not_pay_the_cancelled_batch() {
    let scene = scene();
    let folder = &scene.folder;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let owed = save(&scene, "pay.csv", 1, 1);
    leave_waiting(folder, "pay.csv --id march");
    let command = "wallet --dir alice payout pay.csv --id march";
    let lock = std::fs::File::open(folder.path("alice/lock")).unwrap();
    lock.lock().unwrap();
    let mut late = folder.start(command, "late.log");
    late.wait_for_line("Waiting for another command");
    folder.run("wallet --dir office cancel march");
    drop(lock);
    assert!(!late.end().success(), "{}", late.log());
    assert_eq!(folder.synced_balance("bob"), 0, "it paid after the cancel");
    folder.run(command);
    assert_eq!(folder.synced_balance("bob"), owed);
}

#[test]
fn a_command_that_waits_for_its_folder_heeds_a_cancel_there_whatever_the_clock_says() {
    let scene = scene();
    let folder = &scene.folder;
    let owed = save(&scene, "pay.csv", 1, 1);
    let address = scene.bob.trim_start_matches("thistle:");
    let request = format!("thistle:{address}?amount=2&memo=rent");
    let network = thistle_program::home::network(&folder.path("alice")).unwrap().id();
    let request_id = PaymentUri::parse(&request, network).unwrap().payment_id().unwrap();
    let slow_clock = folder.shim(include_str!("slow_clock.c"));
    let send = format!("send {request}");
    for (command, id, paid) in
        [("payout pay.csv --id march", "march", 0), (&send, &request_id, owed)]
    {
        let command = format!("wallet --dir alice {command}");
        let lock = std::fs::File::open(folder.path("alice/lock")).unwrap();
        lock.lock().unwrap();
        let mut late = folder.start(&command, &format!("late-{paid}.log"));
        late.wait_for_line("Waiting for another command");
        late.signal(Signal::STOP);
        drop(lock);
        let mut cancel = folder.command(&format!("wallet --dir alice cancel {id}"));
        assert!(cancel.env("LD_PRELOAD", &slow_clock).output().unwrap().status.success());
        late.signal(Signal::CONT);
        assert!(!late.end().success(), "it paid after the cancel: {}", late.log());
        assert_eq!(folder.synced_balance("bob"), paid);
        folder.run(&command);
    }
    assert_eq!(folder.synced_balance("bob"), owed + 2 * TOKEN);
}

#[test]
fn a_cancel_tells_of_the_payment_alone_if_it_is_asked_to() {
    let scene = Scene::new();
    let folder = &scene.folder;
    save(&scene, "pay.csv", 1, 1);
    folder.run("wallet --dir alice payout pay.csv --id march");
    folder.refuses("wallet --dir alice cancel march", "too late");
    assert_eq!(folder.json("wallet --dir alice cancel march --payment")["cancelled"], true);
    folder.run(&format!("wallet --dir alice send {} 1 --id rent", scene.bob));
    folder.refuses("wallet --dir alice cancel rent --payment", "too late");
}

#[test]
fn a_payout_that_succeeds_under_a_timeout_has_archived_its_payees() {
    let scene = scene();
    let rows = (0..20_000).map(|row| format!("{},0.0001,row {row}\n", scene.bob));
    scene.folder.write("pay.csv", &format!("address,amount,memo\n{}", String::from_iter(rows)));
    let payout = "wallet --dir alice payout pay.csv --id march --results results.csv --timeout 3";
    if scene.folder.output(payout).status.success() {
        scene.rebuild("restore", "office", "wallet --dir alice seed-words");
        let history = scene.folder.run("wallet --dir office history --csv");
        assert_eq!(history.matches(",row ").count(), 20_000);
    }
}

#[test]
fn a_payout_tells_of_a_waiting_send_that_it_has_had_refused() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    drop(devnet);
    let send = format!("wallet --dir alice send {bob} 150 --id rent --timeout 1");
    folder.leaves_open(&send, "may or may not");
    let _devnet = folder.devnet("net");
    folder.write("pay.csv", &format!("address,amount\n{bob},1"));
    let told = folder.output("wallet --dir alice payout pay.csv --id march").stderr;
    let is_waiting = folder.run("wallet --dir alice history").contains("waiting");
    assert_ne!(String::from_utf8_lossy(&told).contains("NOT PAID"), is_waiting);
}

/// Leaves Alice's payout as a kill just before its first payment does: open, and with every row unpaid.
pub fn leave_waiting(folder: &Folder, arguments: &str) {
    let (file, id) = arguments.split_once(" --id ").unwrap();
    let directory = Directory::new(folder.path("alice"));
    let (network, began) = (directory.network().unwrap().id(), directory.stops_heard());
    let rows = Sheet::read(folder.read(file).as_bytes(), network, None).unwrap().payments();
    let mut session = Session::open(directory, || Ok(String::new().into())).unwrap();
    let mut run = Payout::new(&session.wallet, Some(&rows), Some(id), began).unwrap();
    session.block_on(session.wallet.clone().refresh()).unwrap().unwrap();
    session.block_on(run.book(Aim::Pay, || Duration::from_secs(120))).unwrap().unwrap();
}

/// Has Alice's payout pay all its rows, and end before it has shown that.
pub fn pay_untold(folder: &Folder, arguments: &str) {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut run = folder.command(&format!("wallet --dir alice payout {arguments}"));
    assert!(!run.stdout(writer).status().unwrap().success());
}

/// Leaves Alice's payout "march", of 30 and 40 tokens to Bob, waiting. The office is a copy of her wallet.
pub fn waiting_payout() -> Scene {
    let scene = scene();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    folder.write("pay.csv", &format!("address,amount\n{bob},30\n{bob},40"));
    leave_waiting(folder, "pay.csv --id march");
    scene
}

#[test]
fn a_row_that_only_the_sync_of_another_copy_has_seen_paid_is_not_paid_again_corrected() {
    let scene = scene();
    let folder = &scene.folder;
    scene.copy("alice", "office");
    let owed = save(&scene, "first.csv", 1, 1);
    pay_untold(folder, "first.csv --id first");
    folder.run("wallet --dir office sync");
    save(&scene, "second.csv", 2, 2);
    for copy in ["alice", "office"] {
        let correction = format!("wallet --dir {copy} payout second.csv --id");
        folder.refuses(&format!("{correction} second"), "which no run has shown to be finished");
        folder.refuses(&format!("{correction} first --amend"), "What is paid cannot be changed");
    }
    assert_eq!(folder.synced_balance("bob"), owed);
}

#[test]
fn a_killed_payout_that_another_copy_has_finished_is_not_taken_for_cut_short() {
    let scene = scene();
    let folder = &scene.folder;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    save(&scene, "first.csv", 1, 1);
    leave_waiting(folder, "first.csv --id first");
    folder.run("wallet --dir office payout first.csv --id first");
    save(&scene, "second.csv", 2, 2);
    folder.run("wallet --dir alice payout second.csv --id second");
    assert_eq!(folder.synced_balance("bob"), 3 * TOKEN + 3);
}

#[test]
fn a_payout_is_cancelled_by_its_name_at_any_copy() {
    for copy in ["alice", "office"] {
        let scene = waiting_payout();
        let folder = &scene.folder;
        let cancel = format!("wallet --dir {copy} cancel march");
        folder.run(&cancel);
        folder.run("wallet --dir alice sync");
        assert_eq!(folder.synced_balance("bob"), 0, "it paid after the cancel");
        assert_eq!(folder.json("wallet --dir alice payouts")["payouts"][0]["held"], true);
        folder.run("wallet --dir alice payout pay.csv --id march");
        assert_eq!(folder.synced_balance("bob"), 70 * TOKEN);
        folder.refuses(&cancel, "too late");
    }
}

#[test]
fn a_sync_tells_of_the_rows_that_it_leaves_unpaid() {
    let scene = waiting_payout();
    let Scene { folder, bob, .. } = &scene;
    folder.run(&format!("wallet --dir office send {bob} 50"));
    let told = String::from_utf8(folder.output("wallet --dir alice sync").stderr).unwrap();
    assert!(told.contains("UNFINISHED") && told.contains("\"march\""), "it kept quiet: {told}");
    folder.refuses("wallet --dir alice payout --id march", "add funds");
    assert_eq!(folder.synced_balance("bob"), 50 * TOKEN);
}

#[test]
fn a_cancel_stops_a_run_that_has_yet_to_book() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let carol = folder.create_wallet("carol", "net/network.toml");
    let payout = "wallet --dir alice payout pay.csv --id march";
    for (payee, rows) in [("bob", format!("{bob},3")), ("carol", format!("{bob},3\n{carol},4"))] {
        folder.write("pay.csv", &format!("address,amount\n{rows}"));
        let lock = std::fs::File::open(folder.path("alice/lock")).unwrap();
        lock.lock().unwrap();
        let mut late = folder.start(payout, &format!("{payee}.log"));
        late.wait_for_line("Waiting for another command");
        folder.run("wallet --dir office cancel march");
        drop(lock);
        let is_success = late.end().success();
        assert_eq!(folder.synced_balance(payee), 0, "it paid after the cancel");
        assert!(!is_success && late.log().contains("cancelled"), "{}", late.log());
    }
    folder.run(payout);
    assert_eq!(["bob", "carol"].map(|it| folder.synced_balance(it)), [3 * TOKEN, 4 * TOKEN]);
}

#[test]
fn a_cancel_stops_a_payout_whose_name_has_also_paid_as_a_send() {
    let scene = waiting_payout();
    let Scene { folder, bob, .. } = &scene;
    // The office has not read the booking.
    scene.copy("office", "backup");
    folder.run(&format!("wallet --dir backup send {bob} 1 --id march"));
    folder.refuses("wallet --dir office cancel march", "too late");
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), TOKEN, "it paid after the cancel");
}

#[test]
fn neither_a_send_nor_a_cancel_under_a_batchs_id_keeps_the_payout_from_paying() {
    let scene = scene();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let carol = folder.create_wallet("carol", "net/network.toml");
    folder.write("pay.csv", &format!("address,amount\n{bob},30"));
    folder.run("wallet --dir alice payout pay.csv --id march");
    let history = folder.json("wallet --dir alice history");
    let first = history.as_array().unwrap().last().unwrap()["id"].as_str().unwrap();
    let next = format!("{}-2-1-1", first.strip_suffix("-1-0-1").unwrap());
    folder.write("pay.csv", &format!("address,amount\n{bob},30\n{carol},40"));
    folder.run("wallet --dir alice payout pay.csv --id march --amend");
    for copy in ["alice", "office"] {
        folder.refuses(&format!("wallet --dir {copy} send {carol} 40 --id {next}"), "payout");
        folder.output(&format!("wallet --dir {copy} cancel {next}"));
    }
    folder.run("wallet --dir alice payout --id march");
    assert_eq!(["bob", "carol"].map(|it| folder.synced_balance(it)), [30 * TOKEN, 40 * TOKEN]);
}

#[test]
fn a_program_cancels_a_payout_by_its_name() {
    let scene = waiting_payout();
    let folder = &scene.folder;
    let cancel = || {
        let office = Handle::open(folder.path("office"), "").wait().unwrap();
        let is_paid = office.cancel("march").wait();
        office.close().wait().unwrap();
        is_paid
    };
    assert!(!cancel().unwrap());
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 0, "it paid after the cancel");
    folder.run("wallet --dir alice payout pay.csv --id march");
    assert!(matches!(cancel(), Err(Error::PayoutPaid { paid: 1, batches: 1 })));
}

#[test]
fn a_cancel_does_not_call_a_refused_payment_paid_for_a_payout_of_its_name() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    folder.write("pay.csv", &format!("address,amount\n{bob},5"));
    folder.run("wallet --dir alice payout pay.csv --id 1042");
    let open = |copy| Handle::open(folder.path(copy), "").wait().unwrap();
    let [alice, office] = ["alice", "office"].map(open);
    assert!(alice.pay(Pay::new("1042", bob, Amount(500 * TOKEN))).wait().unwrap_err().is_refusal());
    // The office was never asked to pay it.
    for copy in [office, alice] {
        let answer = copy.cancel("1042").wait();
        assert!(matches!(answer, Err(Error::PayoutPaid { paid: 1, batches: 1 })), "{answer:?}");
    }
}

#[test]
fn a_cancelled_payouts_refusals_lead_to_its_amendment() {
    let scene = waiting_payout();
    let Scene { folder, bob, .. } = &scene;
    folder.run("wallet --dir office cancel march");
    folder.write("fix.csv", &format!("address,amount\n{bob},3\n{bob},4"));
    for copy in ["alice", "office"] {
        let payout = format!("wallet --dir {copy} payout fix.csv --id");
        folder.refuses(&format!("{payout} march"), "the whole corrected file with --amend");
        folder.refuses(&format!("{payout} fix"), "\"march\", which was cancelled");
    }
    folder.run("wallet --dir office payout fix.csv --id march --amend");
    folder.refuses("wallet --dir alice payout pay.csv --id march", "the file differs");
    folder.run("wallet --dir office payout fix.csv --id march");
    folder.refuses("wallet --dir alice payout pay.csv --id march", "the file differs");
    assert_eq!(folder.synced_balance("bob"), 7 * TOKEN);
}

#[test]
fn what_a_status_recalls_is_known_to_a_watch_only_copy() {
    let scene = scene();
    scene.copy("alice", "office");
    scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    after_each_kill(&scene, |arguments, _| {
        let knows = |copy| {
            let status = format!("wallet --dir {copy} payout {arguments} --status");
            scene.folder.output(&status).status.success()
        };
        assert!(!knows("office") || knows("watcher"), "it was not archived");
    });
}
