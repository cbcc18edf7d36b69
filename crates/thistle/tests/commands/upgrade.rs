//! A whole network that a released program left goes on under this one.
//!
//! `tests/released/record` made each folder. Never record one again to make this pass.

use std::fs::File;
use std::path::Path;

use serde_json::Value;
use thistle_store::{DiskStore, StoreExt, Table};

use crate::old_files::copy;
use crate::operator::{found, http};
use crate::support::{Folder, Process, TOKEN, free_address};

const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released");

fn memos(folder: &Folder, wallet: &str) -> Vec<String> {
    let history = folder.json(&format!("wallet --dir {wallet} history"));
    let memo = |entry: &Value| entry["memo"].as_str().unwrap().to_owned();
    let mut memos: Vec<_> = history.as_array().unwrap().iter().map(memo).collect();
    memos.sort();
    memos
}

/// The addresses of a release's nodes are in their files, so tests that start one take turns by this lock.
/// The whole machine shares those addresses, so its place does not follow `TMPDIR`.
pub fn take_turn(release: &str) -> File {
    let turn = File::create(format!("/tmp/thistle-{release}.lock")).unwrap();
    turn.lock().unwrap();
    turn
}

/// The release's network, running.
pub fn resume(release: &str) -> (Vec<Process>, Folder, File) {
    resume_with(release, None)
}

/// The same, with `later` files in place of its own.
fn resume_with(release: &str, later: Option<&str>) -> (Vec<Process>, Folder, File) {
    let turn = take_turn(release);
    let folder = Folder::new();
    for files in [release].into_iter().chain(later) {
        copy(&Path::new(RELEASED).join(files), &folder.path(""));
    }
    for n in (1..=7).filter(|_| release >= "0.5.0") {
        folder.run(&format!("node moved --yes --original-is-gone --dir n{n}"));
    }
    let start = |n| folder.start(&format!("node run --dir n{n}"), &format!("n{n}.log"));
    let nodes = (1..=7).map(start).collect();
    (1..=7).for_each(|n| folder.wait_until_sealed(&format!("n{n}")));
    (nodes, folder, turn)
}

/// Restores a recorded wallet from its words, in the folder `to`.
pub fn restore(folder: &Folder, wallet: &str, to: &str) {
    let made = folder.read(&format!("{wallet}.json")).parse::<Value>().unwrap();
    folder.write("words", made["seed_words"].as_str().unwrap());
    let mut restore =
        folder.command(&format!("wallet --dir {to} restore --network launch/network.toml"));
    assert!(restore.stdin(File::open(folder.path("words")).unwrap()).status().unwrap().success());
}

/// Has the wallet's owner say that every copy runs this release.
pub fn upgrade(folder: &Folder, wallet: &str) {
    folder.run(&format!("wallet --dir {wallet} upgrade --yes"));
}

fn goes_on(release: &str) {
    let (_, folder, _) = &resume(release);
    let made = |name: &str| folder.read(&format!("{name}.json")).parse::<Value>().unwrap();
    let [alice, bob] = ["alice", "bob"].map(|name| made(name)["address"].take());
    let [alice, bob] = [alice, bob].map(|address| address.as_str().unwrap().to_owned());
    let unaddressed = format!(
        "wallet check-proof {} --network launch/network.toml",
        folder.read("proof.txt").trim()
    );
    let is_settled = release >= "0.5.0";
    if !is_settled {
        folder.refuses(&unaddressed, if release < "0.4.0" { "with --to" } else { "not final" });
    }
    let check_proof = format!("{unaddressed} --to {bob}");
    let rent = format!("send {bob} 30 --memo March --id rent");

    // The words alone lead to the archive, the id, the fresh address and its uncollected note.
    restore(folder, "alice", "again");
    match is_settled {
        true => assert_eq!(folder.json(&check_proof)["final"], true),
        false => folder.refuses(&check_proof, "not final"),
    }
    for wallet in ["again", "alice"] {
        assert_eq!(folder.run(&format!("wallet --dir {wallet} address")).trim(), alice);
        assert_eq!(folder.json(&format!("wallet --dir {wallet} {rent}"))["repeated"], true);
        assert_eq!(folder.synced_balance(wallet), 77 * TOKEN);
        assert_eq!(memos(folder, wallet), ["March", "tip", "wages"]);
    }
    assert_eq!(folder.json(&check_proof)["final"], true, "a repeat has reported it");
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN);
    assert_eq!(folder.json(&check_proof)["final"], true);

    // Old coins pay old addresses, and an address that was given out is not given again.
    let fresh = folder.read("fresh.txt");
    assert_ne!(folder.run("wallet --dir alice address --fresh"), fresh);
    folder.run(&format!("wallet --dir bob send {} 29", fresh.trim()));
    folder.run(&format!("wallet --dir launch/treasury send {alice} 4"));
    assert_eq!(folder.synced_balance("again"), 110 * TOKEN);
    assert_eq!(folder.json("audit --network launch/network.toml")["unspent"], 1_000_000 * TOKEN);
}

#[test]
fn a_network_of_0_1_0_goes_on() {
    goes_on("0.1.0");
}

#[test]
fn a_network_of_0_2_0_goes_on() {
    goes_on("0.2.0");
}

#[test]
fn a_network_of_0_3_0_goes_on() {
    goes_on("0.3.0");
}

#[test]
fn a_network_of_0_4_0_goes_on() {
    goes_on("0.4.0");
}

#[test]
fn a_network_of_0_5_0_goes_on() {
    goes_on("0.5.0");
}

/// `released/record-unfinished` says what each wallet was doing. All pay one payee, each another power of 2.
#[test]
fn what_0_4_0_left_under_way_ends_as_it_would_have() {
    let (_, folder, _) = &resume("0.4.0-unfinished");
    let payee = folder.run("wallet --dir payee address");
    let send =
        |wallet: &str, rest: &str| format!("wallet --dir {wallet} send {} {rest}", payee.trim());
    assert_eq!(folder.run("wallet --dir waiting history").matches("waiting").count(), 2);
    for (wallet, left) in
        [("waiting", 68), ("proposed", 99), ("decided", 98), ("saved", 96), ("payroll", 52)]
    {
        assert_eq!(folder.synced_balance(wallet), left * TOKEN, "{wallet}");
    }
    assert_eq!(folder.synced_balance("payee"), 87 * TOKEN);
    restore(folder, "waiting", "again");
    for wallet in ["waiting", "again"] {
        for id in ["closed", "cancelled"] {
            folder.refuses(&send(wallet, &format!("64 --id {id}")), "can never pay");
        }
        assert_eq!(folder.json(&send(wallet, "32 --id waits --memo waits"))["repeated"], true);
    }
    folder.leaves_open(&send("again", "64 --id refused"), "This command paid nothing");
    upgrade(folder, "payroll");
    assert_eq!(folder.json("wallet --dir payroll payout pay.csv --id march")["already_paid"], 2);
    assert_eq!(folder.synced_balance("payee"), 87 * TOKEN);
}

#[test]
fn the_words_alone_repeat_nothing_that_0_4_0_left_under_way() {
    let (_, folder, _) = &resume("0.4.0-unfinished");
    let payee = folder.run("wallet --dir payee address");
    // The first was never signed, and a restore need not see the two members that have it.
    for (wallet, tokens) in [("proposed", 1), ("decided", 2), ("saved", 4)] {
        let again = format!("{wallet}-again");
        restore(folder, wallet, &again);
        let send = format!("send {} {tokens} --id rent --memo {wallet}", payee.trim());
        let receipt = folder.json(&format!("wallet --dir {again} {send}"));
        assert!(wallet == "proposed" || receipt["repeated"] == true, "{wallet}");
        for copy in [wallet, &again] {
            assert_eq!(folder.synced_balance(copy), (100 - tokens) * TOKEN);
        }
    }
    restore(folder, "payroll", "again");
    upgrade(folder, "again");
    for (month, already_paid) in [("february", 2), ("march", 0)] {
        let told = folder.json(&format!("wallet --dir again payout pay.csv --id {month}"));
        assert_eq!(told["already_paid"], already_paid);
    }
    assert_eq!(folder.synced_balance("payroll"), 52 * TOKEN);
    assert_eq!(folder.synced_balance("payee"), 55 * TOKEN);
}

/// An earlier release refuses a number above its own, and takes rows that it cannot read for damage.
#[test]
fn every_store_that_this_release_writes_bears_a_format_that_earlier_ones_refuse() {
    let format = |folder: &Folder, owner: &str| {
        let store = DiskStore::open(folder.path(owner).join("store")).unwrap();
        store.load::<u32>(Table(0), b"format").unwrap()
    };
    let folder = Folder::new();
    copy(&Path::new(RELEASED).join("0.3.0"), &folder.path("old"));
    copy(&Path::new(RELEASED).join("0.5.0/alice"), &folder.path("last"));
    copy(&Path::new(RELEASED).join("0.4.0/n1"), &folder.path("last-node"));
    let [node, wallet] = ["last-node", "old/alice"].map(|owner| format(&folder, owner));

    folder.run("wallet --dir old/alice history");
    assert!(format(&folder, "old/alice") > wallet, "an opened wallet keeps the old format");
    let wallet = format(&folder, "last");
    folder.run("wallet --dir last history");
    for opened in ["old/alice", "last"] {
        assert!(format(&folder, opened) > wallet, "0.5.0 would take {opened}");
    }
    found(&folder, 7);
    assert!(format(&folder, "n0") > node, "0.4.0 would take a founder that never ran");
    assert!(format(&folder, "launch/treasury") > wallet);
}

/// `released/cut-short` has Alice's store after that release's `send BOB 3` was killed, or timed out.
fn a_send_that_was_cut_short_is_paid_once(release: &str) {
    let (_, folder, _) = &resume(release);
    std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
    copy(&Path::new(RELEASED).join("cut-short").join(release), &folder.path("alice/store"));
    let bob = folder.run("wallet --dir bob address");
    folder.output(&format!("wallet --dir alice send {} 3", bob.trim()));
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
}

#[test]
fn a_send_that_0_2_0_left_half_done_is_paid_once() {
    a_send_that_was_cut_short_is_paid_once("0.2.0");
}

#[test]
fn a_send_that_0_3_0_left_half_done_is_paid_once() {
    a_send_that_was_cut_short_is_paid_once("0.3.0");
}

/// `cut-short/0.2.0-payout` is from a payout of 3 to Bob that was killed as it stored its transfer.
#[test]
fn a_payout_that_0_2_0_left_half_done_is_not_finished_by_a_look_a_refusal_or_a_correction() {
    let (_, folder, _) = &resume_with_march_half_done();
    let bob = folder.run("wallet --dir bob address");
    folder.write("fix.csv", &format!("address,amount\n{},4", bob.trim()));
    let payout = "wallet --dir alice payout";
    folder.output(&format!("{payout} pay.csv --id march --status"));
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN, "it paid for a status");
    folder.refuses(&format!("{payout} fix.csv --id march"), "wallet upgrade");
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN, "it paid for a refusal");
    upgrade(folder, "alice");
    folder.run(&format!("{payout} fix.csv --id fix"));
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 34 * TOKEN);
}

/// The store cannot show whether its user had typed the amount, or `all`.
fn send_all_after_0_2_0_was_cut_short(has_synced: bool) {
    let (_, folder, _) = &resume("0.2.0");
    std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
    copy(&Path::new(RELEASED).join("cut-short/0.2.0"), &folder.path("alice/store"));
    if has_synced {
        folder.run("wallet --dir alice sync");
    }
    let bob = folder.run("wallet --dir bob address");
    folder.output(&format!("wallet --dir alice send {} all", bob.trim()));
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 33 * TOKEN, "it paid again");
}

#[test]
fn send_all_pays_nothing_while_what_0_2_0_left_half_done_waits() {
    send_all_after_0_2_0_was_cut_short(false);
}

#[test]
fn send_all_pays_nothing_after_a_sync_has_finished_what_0_2_0_left() {
    send_all_after_0_2_0_was_cut_short(true);
}

#[test]
fn a_send_that_0_2_0_left_and_a_sync_has_finished_stops_one_repeat() {
    for amount in ["3", "all"] {
        let (_, folder, _) = &resume("0.2.0");
        std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
        copy(&Path::new(RELEASED).join("cut-short/0.2.0"), &folder.path("alice/store"));
        folder.run("wallet --dir alice sync");
        let bob = folder.run("wallet --dir bob address");
        let send = format!("wallet --dir alice send {} {amount}", bob.trim());
        folder.refuses(&send, "was cut short");
        assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
        folder.run(&send);
    }
}

/// That release did not record whether its user had typed the amount, or `all`.
#[test]
fn send_all_pays_nothing_until_what_0_3_0_left_half_done_has_been_told() {
    let (_, folder, _) = &resume("0.3.0");
    std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
    copy(&Path::new(RELEASED).join("cut-short/0.3.0"), &folder.path("alice/store"));
    let bob = folder.run("wallet --dir bob address");
    let send = format!("wallet --dir alice send {} all", bob.trim());
    folder.leaves_open(&send, "still under way");
    folder.run("wallet --dir alice sync");
    folder.refuses(&send, "has already been paid");
    assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
    folder.run(&send);
    assert_eq!(folder.synced_balance("alice"), 0);
}

#[test]
fn what_0_2_0_left_half_done_waits_like_any_payment() {
    for (left, place) in [("0.2.0", "alice/store"), ("0.2.0-payout", "alice")] {
        let (_, folder, _) = &resume("0.2.0");
        std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
        copy(&Path::new(RELEASED).join("cut-short").join(left), &folder.path(place));
        let history = folder.run("wallet --dir alice history");
        assert!(history.contains("waiting"), "it does not wait: {history}");
        let verify = "wallet --dir alice verify --to-genesis --genesis launch/genesis.bin";
        folder.refuses(verify, "needs a sync");
        let bob = folder.run("wallet --dir bob address");
        folder.leaves_open(&format!("wallet --dir alice send {} 3", bob.trim()), "still under way");
        assert_eq!(folder.synced_balance("bob"), 30 * TOKEN);
        folder.run("wallet --dir alice sync");
        assert!(!folder.run("wallet --dir alice history").contains("waiting"));
        assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
    }
}

/// The network of 0.2.0, with Alice's payout "march" of 3 to Bob half done. `pay.csv` is its file.
fn resume_with_march_half_done() -> (Vec<Process>, Folder, File) {
    // That store has collected her tip, so the nodes must have seen that too.
    let (nodes, folder, turn) = resume_with("0.2.0", Some("cut-short/0.2.0-nodes"));
    std::fs::remove_dir_all(folder.path("alice/store")).unwrap();
    copy(&Path::new(RELEASED).join("cut-short/0.2.0-payout"), &folder.path("alice"));
    let bob = folder.run("wallet --dir bob address");
    folder.write("pay.csv", &format!("address,amount\n{},3", bob.trim()));
    (nodes, folder, turn)
}

#[test]
fn a_cancel_by_name_stops_a_payout_of_0_2_0_that_waits() {
    let (_, folder, _) = &resume_with_march_half_done();
    let told = folder.run("wallet --dir alice cancel march");
    assert!(told.contains("The payout with --id \"march\" has not paid"), "{told}");
    let sync = folder.output("wallet --dir alice sync");
    let advice = String::from_utf8(sync.stderr).unwrap();
    assert!(sync.status.success() && !advice.contains("`send`"), "{advice}");
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN);
}

#[test]
fn a_payout_of_0_2_0_that_has_been_finished_is_too_late_to_cancel_and_holds_up_no_other() {
    let (_, folder, _) = &resume_with_march_half_done();
    let april = "wallet --dir alice payout pay.csv --id april";
    folder.refuses(april, "wallet upgrade");
    folder.run("wallet --dir alice sync");
    upgrade(folder, "alice");
    folder.refuses("wallet --dir alice payout pay.csv --id bonus", "paid a second time");
    folder.refuses("wallet --dir alice cancel march", "too late");
    folder.run(april);
    folder.refuses("wallet --dir alice cancel march --for-good", "had paid 1 of its 1 batches");
    assert_eq!(folder.synced_balance("bob"), 36 * TOKEN);
}

#[test]
fn a_cancel_at_another_copy_stops_the_batch_that_0_2_0_left_waiting() {
    let (_, folder, _) = &resume_with_march_half_done();
    // A copy from before the payout, which has not synced since the upgrade.
    copy(&Path::new(RELEASED).join("0.2.0/alice"), &folder.path("office"));
    folder.run("wallet --dir office cancel march");
    let told = String::from_utf8(folder.output("wallet --dir alice sync").stderr).unwrap();
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN, "it paid after the cancel");
    assert!(told.contains("NOT PAID"), "{told}");
    upgrade(folder, "office");
    folder.run("wallet --dir office payout pay.csv --id march");
    assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
}

#[test]
fn a_cancel_of_another_name_spares_the_batch_that_0_2_0_left_waiting() {
    let (_, folder, _) = &resume_with_march_half_done();
    folder.run("wallet --dir alice cancel april");
    folder.run("wallet --dir alice sync");
    upgrade(folder, "alice");
    assert_eq!(folder.json("wallet --dir alice payout pay.csv --id march")["already_paid"], 1);
    assert_eq!(folder.synced_balance("bob"), 33 * TOKEN);
}

/// `payroll` has paid February, of 8 and 16 tokens, and was killed with March booked.
#[test]
fn a_payout_that_0_4_0_booked_is_listed_cancelled_and_finished_at_any_copy() {
    let (_, folder, _) = &resume("0.4.0-unfinished");
    let statuses = |copy: &str, id: &str, option: &str| {
        let report = folder.json(&format!("wallet --dir {copy} payout pay.csv --id {id} {option}"));
        Vec::from_iter(report["results"].as_array().unwrap().iter().map(|it| it["status"].clone()))
    };
    assert_eq!(statuses("payroll", "february", "--dry-run"), ["already_paid"; 2]);
    assert_eq!(statuses("payroll", "march", "--dry-run"), ["unknown"; 2]);
    folder.write("words", &folder.run("wallet --dir payroll seed-words"));
    let mut restore = folder.command("wallet --dir again restore --network launch/network.toml");
    assert!(restore.stdin(File::open(folder.path("words")).unwrap()).status().unwrap().success());
    let march = &folder.json("wallet --dir again payouts")["payouts"][1];
    assert_eq!([&march["unpaid"], &march["committed"]], [2, 0]);
    upgrade(folder, "again");
    folder.refuses("wallet --dir again payout pay.csv --id slip", "an unfinished payout");
    folder.refuses("wallet --dir again payout pay.csv --id april", "an unfinished payout");
    folder.refuses("wallet --dir again cancel february", "too late");
    folder.run("wallet --dir again cancel march");
    assert_eq!(folder.synced_balance("payroll"), 76 * TOKEN, "it paid after the cancel");
    assert_eq!(statuses("again", "march", "--timeout 60"), ["paid"; 2]);
    assert_eq!(statuses("payroll", "march", "--timeout 60"), ["already_paid"; 2]);
    assert_eq!(folder.synced_balance("payroll"), 52 * TOKEN);
}

#[test]
fn a_server_passes_no_proof_of_a_payment_that_is_not_final() {
    let ((_, folder, _), at) = (&resume("0.4.0"), free_address().to_string());
    folder.create_wallet("judge", "launch/network.toml");
    let mut server = folder.start(&format!("wallet --dir judge serve --listen {at}"), "serve.log");
    server.wait_for_line("Tokens:");
    let body = serde_json::json!({ "proof": folder.read("proof.txt") }).to_string();
    let request = format!(
        "POST /v1/proofs HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
         Content-Type: application/json\r\n\r\n{body}",
        folder.read("judge/shop/read.token").trim(),
        body.len()
    );
    let answer = http(&at, request.as_bytes());
    assert!(answer.contains(" 503 ") && answer.contains("is not final"), "it passed: {answer}");
    folder.run("wallet --dir bob sync");
    assert!(http(&at, request.as_bytes()).contains("200 OK"));
}
