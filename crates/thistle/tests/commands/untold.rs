//! A `send` whose outcome was not told: its repeat never pays again, and its refusal is not kept quiet.

use std::fs::{self, File};
use std::process::Output;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use thistle_daemon::control;
use thistle_embed::local::Secret;
use thistle_money::{Address, WalletAddress};
use thistle_program::files::read_network;
use thistle_runtime::Driver;

use crate::holder::Scene;
use crate::support::{Devnet, Folder, TOKEN, wait_until};

const NETWORK: &str = "net/network.toml";

/// Alice has 100 tokens, and the network is down. Gives Alice's address and Bob's.
pub fn outage() -> (Folder, String, String) {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    (folder, alice, bob)
}

fn heal(folder: &Folder) -> Devnet {
    folder.devnet("net")
}

/// Runs a command to its end, with nowhere to put what it has to say.
fn unheard(folder: &Folder, line: &str) {
    let full = || File::create("/dev/full").unwrap();
    assert!(!folder.command(line).stdout(full()).stderr(full()).status().unwrap().success());
}

fn complaint(output: Output) -> String {
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_repeat_of_send_all_means_the_first_amount() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = format!("wallet --dir alice send {bob} all");
    unheard(folder, &send);
    let alice = folder.run("wallet --dir alice address");
    folder.run(&format!("wallet --dir net/treasury send {} 50", alice.trim()));
    folder.refuses(&send, "has already been paid");
    assert_eq!(folder.synced_balance("bob"), 100 * TOKEN);
    folder.run(&send);
    assert_eq!(folder.synced_balance("bob"), 150 * TOKEN);
}

#[test]
fn a_repeat_by_name_pays_nothing_although_the_name_has_another_address() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let moved = folder.create_wallet("moved", NETWORK);
    folder.run(&format!("wallet --dir alice contact add Bob {bob}"));
    unheard(folder, "wallet --dir alice send bob 5");
    folder.run("wallet --dir alice contact remove Bob");
    folder.run(&format!("wallet --dir alice contact add Bob {moved}"));
    folder.refuses("wallet --dir alice send BOB 5", "has already been paid");
    assert_eq!(["bob", "moved"].map(|it| folder.synced_balance(it)), [5 * TOKEN, 0]);
    folder.run("wallet --dir alice send bob 5");
    assert_eq!(folder.synced_balance("moved"), 5 * TOKEN);
}

#[test]
fn a_repeat_pays_nothing_although_the_store_was_lost_and_its_memo_is_new() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    for (tokens, retyped) in [(1, ""), (2, " --memo rent"), (4, " --id rent")] {
        let send = format!("wallet --dir alice send {bob} {tokens}");
        unheard(folder, &send);
        fs::remove_dir_all(folder.path("alice/store")).unwrap();
        folder.refuses(&format!("{send}{retyped}"), "has already been paid");
    }
    assert_eq!(folder.synced_balance("bob"), 7 * TOKEN);
}

#[test]
fn a_send_is_a_repeat_until_one_of_its_repeats_has_been_heard() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = format!("wallet --dir alice send {bob} 1");
    (0..3).for_each(|_| unheard(folder, &send));
    folder.refuses(&send, "has already been paid");
    assert_eq!(folder.synced_balance("bob"), TOKEN);
    folder.run(&send);
    assert_eq!(folder.synced_balance("bob"), 2 * TOKEN);
}

#[test]
fn send_all_with_an_id_is_a_repeat_at_a_copy_that_finds_no_record_of_it() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = |wallet| format!("wallet --dir {wallet} send {bob} all --id sweep");
    // It ends before it has told of the payment.
    unheard(folder, &send("alice"));
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    let repeat = folder.json(&send("again"));
    assert_eq!((&repeat["repeated"], &repeat["amount"]), (&true.into(), &(100 * TOKEN).into()));
    folder.run(&format!("wallet --dir again prove {}", repeat["key"].as_str().unwrap()));
}

#[test]
fn send_all_at_another_copy_says_what_its_id_has_paid_and_pays_no_more() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    folder.run(&format!("wallet --dir alice send {bob} 1 --id rent"));
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    folder
        .refuses(&format!("wallet --dir again send {bob} all --id rent"), "a payment of 1 tokens");
    assert_eq!(folder.synced_balance("again"), 99 * TOKEN);
}

#[test]
fn send_all_is_a_repeat_where_its_id_was_refused_an_amount_before_another_copy_paid_it() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = |wallet, amount| format!("wallet --dir {wallet} send {bob} {amount} --id sweep");
    folder.run("wallet --dir alice sync");
    scene.copy("alice", "other");
    folder.refuses(&send("alice", "101"), "the wallet has 100");
    folder.leaves_open(&send("other", "all"), "run the command again");
    folder.run(&send("other", "all"));
    folder.run("wallet --dir alice sync");
    let repeat = folder.json(&send("alice", "all"));
    assert_eq!((&repeat["repeated"], &repeat["amount"]), (&true.into(), &(100 * TOKEN).into()));
}

#[test]
fn a_request_that_waits_under_an_id_is_not_paid_again_without_it() {
    let (folder, ..) = outage();
    let [first, second] = ["17", "18"].map(|order| {
        let request = folder.run(&format!("wallet --dir bob address --amount 5 --memo {order}"));
        format!("wallet --dir alice send {}", request.trim())
    });
    folder.leaves_open(&format!("{first} --id order-17 --timeout 1"), "may or may not");
    let _devnet = heal(&folder);
    folder.leaves_open(&first, "still under way");
    folder.run(&second);
    folder.run("wallet --dir alice sync");
    folder.refuses(&first, "has already been paid");
    assert_eq!(folder.synced_balance("bob"), 10 * TOKEN);
}

#[test]
fn send_all_is_no_repeat_of_an_id_that_was_given_an_amount() {
    let (folder, alice, bob) = outage();
    let send = |amount: &str, id: &str| format!("wallet --dir alice send {bob} {amount} --id {id}");
    folder.leaves_open(&format!("{} --timeout 1", send("1", "waiting")), "may or may not");
    let _devnet = heal(&folder);
    folder.leaves_open(&send("all", "waiting"), "another address, amount or memo");
    assert_eq!(folder.synced_balance("bob"), 0);
    folder.run(&send("1", "waiting"));
    folder.refuses(&send("all", "waiting"), "and not `all`");

    folder.refuses(&send("500", "sweep"), "the wallet has 99");
    folder.run(&send("all", "sweep"));
    folder.run(&format!("wallet --dir net/treasury send {alice} 50"));
    for amount in ["99", "all"] {
        assert_eq!(folder.json(&send(amount, "sweep"))["repeated"], true);
    }
    assert_eq!(folder.synced_balance("bob"), 100 * TOKEN);
}

#[test]
fn a_cancel_of_an_address_in_place_of_its_id_does_not_report_success() {
    let (folder, _, bob) = outage();
    let request = format!("thistle:{bob}");
    folder
        .leaves_open(&format!("wallet --dir alice send {request} 5 --timeout 1"), "may or may not");
    let history = folder.json("wallet --dir alice history");
    let id = history[1]["id"].as_str().unwrap();
    let _devnet = heal(&folder);
    folder.refuses(&format!("wallet --dir alice cancel {request}"), "1 to 128 bytes");
    folder.refuses(&format!("wallet --dir alice cancel {bob}"), "NOT stopped");
    folder.run(&format!("wallet --dir alice cancel {id}"));
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 0);
}

#[test]
fn the_cancel_of_an_id_that_is_an_address_can_be_repeated() {
    let (folder, _, bob) = outage();
    let send = format!("wallet --dir alice send {bob} 5 --id {bob} --timeout 1");
    folder.leaves_open(&send, "may or may not");
    let _devnet = heal(&folder);
    for _ in 0..2 {
        folder.run(&format!("wallet --dir alice cancel {bob}"));
    }
}

#[test]
fn a_sync_tells_of_the_waiting_payment_that_it_could_not_make() {
    let (folder, _, bob) = outage();
    for id in ["rent", "car"] {
        let send = format!("wallet --dir alice send {bob} 80 --id {id} --timeout 1");
        folder.leaves_open(&send, "may or may not");
    }
    let _devnet = heal(&folder);
    unheard(&folder, "wallet --dir alice sync");
    let told = complaint(folder.output("wallet --dir alice sync"));
    let history = folder.run("wallet --dir alice history --csv");
    let unpaid = if history.contains("rent") { "car" } else { "rent" };
    assert!(told.contains(&format!("{unpaid:?}")) && told.contains("NOT PAID"), "{told}");
    assert_eq!(complaint(folder.output("wallet --dir alice sync")), "");
}

#[test]
fn a_timeout_also_bounds_the_wait_for_another_command() {
    let (folder, _, bob) = outage();
    let lock = File::open(folder.path("alice/lock")).unwrap();
    lock.lock().unwrap();
    for command in ["sync", &format!("send {bob} 1"), "cancel rent"] {
        let line = format!("wallet --dir alice {command} --timeout 1");
        let mut waiting = folder.start(&line, "waiting.log");
        let began = std::time::Instant::now();
        waiting.wait_for_line("another command is still using");
        // Without the limit it waits two minutes.
        assert!(began.elapsed().as_secs() < 60);
    }
}

#[test]
fn a_restore_that_timed_out_is_run_again() {
    let (folder, ..) = outage();
    let restore = |owner: &str, limit: &str| {
        folder.write("words", &folder.run(&format!("wallet --dir {owner} seed-words")));
        let line = format!("wallet --dir again restore --network {NETWORK}{limit}");
        folder.command(&line).stdin(File::open(folder.path("words")).unwrap()).output().unwrap()
    };
    assert!(!restore("alice", " --timeout 1").status.success());
    let _devnet = heal(&folder);
    assert!(complaint(restore("bob", "")).contains("already holds a wallet"));
    assert!(restore("alice", "").status.success());
    assert_eq!(folder.json("wallet --dir again balance")["spendable"], 100 * TOKEN);
}

#[test]
fn a_copy_imports_a_note_for_an_address_that_it_has_yet_to_hear_of() {
    let scene = Scene::new();
    let folder = &scene.folder;
    scene.rebuild("restore", "copy", "wallet --dir bob seed-words");
    let fresh = folder.run("wallet --dir bob address --fresh");
    let paid = folder.json(&format!("wallet --dir alice send {} 3", fresh.trim()));
    let note = folder.run(&format!("wallet --dir alice note {}", paid["key"].as_str().unwrap()));
    let imported = folder.json(&format!("wallet --dir copy import {}", note.trim()));
    assert_eq!(imported["spendable"], 3 * TOKEN);
}

#[test]
fn a_damaged_network_id_is_named_and_its_advice_works() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let own = folder.read("alice/network-id");
    let one_digit_off = format!("{}{}", if own.starts_with('0') { 1 } else { 0 }, &own[1..]);
    for damaged in ["", &own[..9], &one_digit_off] {
        folder.write("alice/network-id", damaged);
        folder.refuses("wallet --dir alice sync", "network-id");
        fs::remove_file(folder.path("alice/network-id")).unwrap();
        assert_eq!(folder.synced_balance("alice"), 100 * TOKEN);
    }
}

#[test]
fn send_says_that_a_stalled_cell_may_hide_more_money() {
    const NODES: usize = 30;
    let folder = Folder::new();
    let mut devnet = folder.start(&format!("devnet --nodes {NODES} --dir net --json"), "log");
    devnet.wait_for_line("}");
    folder.keep_ports("net");
    let ready: Value = serde_json::from_str(&devnet.log()).unwrap();
    let bob = folder.create_wallet("bob", NETWORK);
    let network = read_network(&folder.path(NETWORK)).unwrap();
    let (mut driver, mut host) = Driver::host(&network).unwrap();
    let client = host.client();
    let mut locate = |address| driver.block_on(&mut host, client.locate(address)).unwrap().unwrap();
    // A wallet that lost two of its homes as well could log no refusal.
    let draw = |_| {
        let _ = fs::remove_dir_all(folder.path("alice"));
        let alice = folder.create_wallet("alice", NETWORK).parse::<WalletAddress>().unwrap();
        let words = folder.run("wallet --dir alice seed-words");
        let view = Secret::from_words(&words).unwrap().view().unwrap();
        let (secret, owner) = (view.derive("thistle/log", &network.id()), view.public().spend);
        let group = locate(Address::of(&alice.inbox_key()));
        let homes = thistle_log::Keys { secret, owner, signer: None }.homes().map(&mut locate);
        let lost = homes.iter().filter(|it| group.peers[..3].iter().all(|p| it.peers.contains(p)));
        (lost.count() < 2).then_some(group)
    };
    let group = (0..100).find_map(draw).unwrap();
    for index in 0..NODES {
        let key = control::status(&folder.path(format!("net/nodes/{index}"))).unwrap().key;
        if group.peers[..3].iter().any(|peer| peer.key == key) {
            let process = Pid::from_raw(ready["process_ids"][index].as_i64().unwrap() as i32);
            kill_process(process.unwrap(), Signal::KILL).unwrap();
        }
    }
    wait_until("the inbox is known to be stalled", || {
        let synced = folder.output("wallet --dir alice sync --json --timeout 5").stdout;
        serde_json::from_slice::<Value>(&synced).unwrap()["has_stalled_records"] == true
    });
    for amount in ["12", "all"] {
        folder.refuses(&format!("wallet --dir alice send {bob} {amount}"), "may be missing");
    }
}

fn restore_alice(folder: &Folder, into: &str, options: &str) -> Output {
    folder.write("words", &folder.run("wallet --dir alice seed-words"));
    let mut restore = folder.command(&format!("wallet --dir {into} restore {options}"));
    restore.stdin(File::open(folder.path("words")).unwrap()).output().unwrap()
}

#[test]
fn neither_import_nor_restore_goes_on_with_a_waiting_payment() {
    let (folder, alice, bob) = outage();
    let devnet = heal(&folder);
    let paid = folder.json(&format!("wallet --dir net/treasury send {alice} 5"));
    let key = paid["key"].as_str().unwrap();
    let note = folder.run(&format!("wallet --dir net/treasury note {key}"));
    drop(devnet);
    let send = format!("wallet --dir alice send {bob} 60 --id mistake --timeout 1");
    folder.leaves_open(&send, "may or may not");
    let _devnet = heal(&folder);
    let imported = folder.output(&format!("wallet --dir alice import {}", note.trim()));
    let restored = restore_alice(&folder, "alice", &format!("--network {NETWORK}"));
    assert_eq!(folder.synced_balance("bob"), 0, "it went on with the payment");
    for output in [imported, restored] {
        assert!(!output.status.success() && complaint(output).contains("`cancel` them"));
    }
    folder.run("wallet --dir alice cancel mistake");
    assert_eq!(folder.synced_balance("alice"), 105 * TOKEN);
}

#[test]
fn a_request_that_waits_is_not_paid_again_under_an_id() {
    let (folder, ..) = outage();
    let request = folder.run("wallet --dir bob address --amount 9 --memo 17");
    let send = format!("wallet --dir alice send {}", request.trim());
    folder.leaves_open(&format!("{send} --timeout 1"), "may or may not");
    let _devnet = heal(&folder);
    let retyped = format!("{send} --id order-17");
    folder.leaves_open(&retyped, "still under way");
    folder.run("wallet --dir alice sync");
    folder.refuses(&retyped, "has already been paid");
    assert_eq!(folder.synced_balance("bob"), 9 * TOKEN);
}

#[test]
fn a_repeated_restore_takes_the_network_file_that_works() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut old = folder.read(NETWORK);
    for seed in &read_network(&folder.path(NETWORK)).unwrap().seeds {
        old = old.replace(&seed.address.to_string(), &silent.local_addr().unwrap().to_string());
    }
    folder.write("old.toml", &old);
    restore_alice(folder, "again", "--network old.toml --timeout 1");
    assert!(folder.path("again/keys.json").exists());
    let again = restore_alice(folder, "again", &format!("--network {NETWORK} --timeout 30"));
    assert!(again.status.success(), "it kept the old file: {}", complaint(again));
    assert_eq!(folder.synced_balance("again"), 100 * TOKEN);

    fs::remove_file(folder.path("again/routes")).unwrap();
    let stale = restore_alice(folder, "again", "--network old.toml --timeout 30");
    assert!(stale.status.success(), "it lost the fresh file: {}", complaint(stale));
}

#[test]
fn a_cancel_that_got_no_answer_outlives_a_damaged_store() {
    let (folder, _, bob) = outage();
    let folder = &folder;
    restore_alice(folder, "office", &format!("--network {NETWORK} --timeout 1"));
    for command in [&format!("alice send {bob} 1 --id rent"), "office cancel rent"] {
        folder.leaves_open(&format!("wallet --dir {command} --timeout 1"), "may or may not");
    }
    let _devnet = heal(folder);
    folder.write("office/store/head", "damaged");
    assert_eq!(folder.synced_balance("office"), 100 * TOKEN);
    folder.output("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 0, "it paid after the cancel");
    let mut files = fs::read_dir(folder.path("office")).unwrap();
    assert!(!files.any(|it| it.unwrap().file_name().to_string_lossy().contains("cancel")));
}

#[test]
fn history_says_that_a_cancel_is_waiting() {
    let (folder, _, bob) = outage();
    for command in [&format!("send {bob} 1 --id rent"), "cancel rent"] {
        folder.leaves_open(&format!("wallet --dir alice {command} --timeout 1"), "may or may not");
    }
    assert!(folder.run("wallet --dir alice history").contains("is being cancelled"));
}

#[test]
fn a_request_that_waits_is_not_paid_again_with_a_memo_or_an_id_added_or_left_out() {
    let (folder, _, bob) = outage();
    let cases = [
        ("REQUEST --memo rent", "REQUEST --memo rent --id a"),
        ("REQUEST", "REQUEST --memo rent --id b"),
        ("REQUEST --memo rent --id c", "REQUEST"),
        ("REQUEST", "REQUEST --memo rent"),
        ("REQUEST", "ADDRESS --id d"),
        ("ADDRESS --id e", "ADDRESS --id e --memo rent"),
    ];
    let send = |tokens: u64, typed: &str| {
        let request = folder.run(&format!("wallet --dir bob address --amount {tokens}"));
        let typed = typed.replace("ADDRESS", &format!("{bob} {tokens}"));
        format!("wallet --dir alice send {}", typed.replace("REQUEST", request.trim()))
    };
    for (tokens, (first, _)) in (1..).zip(cases) {
        folder.leaves_open(&format!("{} --timeout 1", send(tokens, first)), "may or may not");
    }
    let _devnet = heal(&folder);
    for (tokens, (_, retyped)) in (1..).zip(cases) {
        folder.leaves_open(&send(tokens, retyped), "still under way");
    }
    folder.run("wallet --dir alice sync");
    for (tokens, (_, retyped)) in (1..).zip(cases) {
        folder.refuses(&send(tokens, retyped), "has already been paid");
    }
    folder.refuses(&send(4, "REQUEST --memo again"), "this request has already been paid");
    assert_eq!(folder.synced_balance("bob"), 21 * TOKEN);
}
