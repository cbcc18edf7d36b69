//! What `payout` and `cancel` tell a treasurer, and that they act on nothing else.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use thistle_embed::local::{Directory, Session, unix_ms};
use thistle_embed::{Handle, PaymentUri, Payout, Sheet};

use crate::holder::Scene;
use crate::interrupted_payouts::{build_shim, interrupt, leave_waiting, scene, waiting_payout};
use crate::support::{Folder, TOKEN};

const PAYOUT: &str = "wallet --dir alice payout";

/// The rows' statuses, by a `--status` that must fail.
fn doubted_statuses(folder: &Folder, command: &str) -> Vec<String> {
    let output = folder.output(&format!("{command} --status --json"));
    assert!(!output.status.success(), "it exits 0");
    let told: Value = serde_json::from_slice(&output.stdout).unwrap();
    let rows = told["results"].as_array().unwrap().iter();
    rows.map(|row| row["status"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_status_does_not_call_a_row_unpaid_that_a_spreadsheet_has_rounded() {
    let Scene { folder, bob, .. } = &Scene::new();
    folder.write("pay.csv", &format!("address,amount\n{bob},10\n{bob},12.345678"));
    folder.run(&format!("{PAYOUT} pay.csv --id march"));
    folder.write("pay.csv", &format!("address,amount\n{bob},10.00\n{bob},12.35"));
    let command = format!("{PAYOUT} pay.csv --id march");
    let (_, printed) = crate::failures::failure(folder, &format!("{command} --status"));
    assert_eq!(Vec::from_iter(printed.as_object().unwrap().keys()), ["code", "message"]);
    folder.refuses(
        &format!("{command} --status"),
        "row 3: the payout has paid its address 12.345678",
    );
}

#[test]
fn a_status_does_not_take_an_unpaid_row_for_its_paid_equal() {
    let Scene { folder, bob, .. } = &Scene::new();
    let save = |rows| {
        folder.write("pay.csv", &format!("address,amount\n{}", format!("{bob},0.1\n").repeat(rows)))
    };
    let command = format!("{PAYOUT} pay.csv --id march");
    save(500);
    folder.run(&command);
    save(501);
    folder.run(&format!("{command} --amend --again"));
    let statuses = doubted_statuses(folder, &command);
    assert_eq!(statuses.iter().filter(|it| *it == "unpaid").count(), 1);
    assert_eq!(folder.synced_balance("bob"), 50 * TOKEN);
    for rows in [1, 500] {
        save(rows);
        folder.refuses(&format!("{command} --status"), "the file differs");
    }
}

#[test]
fn a_status_fails_while_a_row_is_unpaid() {
    let Scene { folder, .. } = &waiting_payout();
    let statuses = doubted_statuses(folder, "wallet --dir office payout pay.csv --id march");
    assert_eq!(statuses, ["unpaid"; 2]);
}

#[test]
fn a_mistyped_cancel_names_the_payout_that_it_has_not_stopped() {
    let Scene { folder, .. } = &waiting_payout();
    let warning = |id| {
        let told = folder.output(&format!("wallet --dir alice cancel {id}")).stderr;
        String::from_utf8(told).unwrap()
    };
    let told = warning("marhc");
    assert!(told.contains("\"march\"") && told.contains("NOT stopped"), "it reassures: {told}");
    assert_eq!([warning("march"), warning("marhc")], ["", ""]);
}

#[test]
fn an_amendments_dry_run_says_what_it_would_drop_and_changes_nothing() {
    let Scene { folder, bob, .. } = &waiting_payout();
    folder.write("fix.csv", &format!("address,amount\n{bob},30\n{bob},4"));
    let dry_run = format!("{PAYOUT} fix.csv --id march --amend --dry-run");
    let told = folder.run(&dry_run);
    assert!(told.contains("drops 1 row and adds 1") && told.contains("add row 3"), "{told}");
    let report = folder.json(&dry_run);
    let dropped = json!([{ "address": bob, "amount": 40 * TOKEN, "memo": "" }]);
    assert_eq!([&report["dropped"], &report["added"]], [&dropped, &json!([3])]);
    assert_eq!(folder.json(&format!("{PAYOUT} pay.csv --id march"))["paid"], 2);
}

#[test]
fn a_cancel_stops_the_run_that_holds_its_folder() {
    let Scene { folder, bob, .. } = &Scene::new();
    build_shim(folder);
    let rows = (0..10_000).map(|row| format!("{bob},0.001,row {row}\n"));
    folder.write("pay.csv", &format!("address,amount,memo\n{}", String::from_iter(rows)));
    let mut run = interrupt(folder, "pay.csv --id march", Signal::STOP, 2).unwrap();
    let mut cancel = folder.start("wallet --dir alice cancel march", "cancel.log");
    cancel.wait_for_line("Waiting for another command");
    kill_process(Pid::from_child(&run), Signal::CONT).unwrap();
    assert!(!run.wait().unwrap().success(), "it paid all");
    cancel.end();
    folder.output("wallet --dir alice sync");
    assert!(folder.synced_balance("alice") > 90 * TOKEN, "a sync paid the rest");
    folder.run(&format!("{PAYOUT} pay.csv --id march --results results.csv"));
    assert_eq!(folder.synced_balance("alice"), 90 * TOKEN);
}

#[test]
fn a_row_pays_a_request_a_second_time_only_with_leave() {
    let scene = Scene::new();
    let folder = &scene.folder;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let save = |memo: &str, rows| {
        let request = folder.run(&format!("wallet --dir bob address --amount 5 --memo {memo}"));
        let row = format!("{},5\n", request.trim());
        folder.write("pay.csv", &format!("address,amount\n{}", row.repeat(rows)));
        request.trim().to_owned()
    };
    let refuses = |cause: &str| {
        let told = folder.output(&format!("{PAYOUT} pay.csv --id 2027-03"));
        assert!(!told.status.success(), "it paid again");
        assert!(String::from_utf8_lossy(&told.stderr).contains(cause), "{told:?}");
    };
    save("twice", 2);
    refuses("row 3: its request is on 2 rows");
    for (memo, options) in [("plain", ""), ("named", " --id urgent")] {
        folder.run(&format!("wallet --dir office send {}{options}", save(memo, 1)));
        refuses("row 2: its request has a payment of its own");
    }
    folder.run(&format!("{PAYOUT} pay.csv --id 2027-03 --again"));
    folder.run(&format!("{PAYOUT} pay.csv --id 2027-04"));
    assert_eq!(folder.synced_balance("bob"), 20 * TOKEN);
}

#[test]
fn a_refused_request_for_a_fresh_address_uses_none_up() {
    let Scene { folder, .. } = &Scene::new();
    folder.refuses(&format!("wallet --dir bob address --fresh --memo {}", "x".repeat(999)), "memo");
    let fresh = folder.run("wallet --dir bob address --fresh");
    let directory = Directory::new(folder.path("bob"));
    let session = Session::open(directory, || Ok(String::new().into())).unwrap();
    let first = session.wallet.address_at(1).unwrap().unwrap();
    assert_eq!(fresh.trim(), first.to_string(), "it used one up");
}

#[test]
fn a_long_name_is_cancelled_at_a_copy_that_has_not_read_its_booking() {
    let scene = Scene::new();
    let (Scene { folder, bob, .. }, name) = (&scene, "wages".repeat(30));
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    folder.write("pay.csv", &format!("address,amount\n{bob},7"));
    folder.run(&format!("{PAYOUT} pay.csv --id {name}"));
    folder.refuses(&format!("wallet --dir office cancel {name}"), "too late");
}

#[test]
fn a_cancel_that_has_waited_in_vain_does_not_say_that_nothing_was_done() {
    let Scene { folder, .. } = &Scene::new();
    let directory = Directory::new(folder.path("alice"));
    let _holder = Session::open(directory, || Ok(String::new().into())).unwrap();
    folder.leaves_open(
        "wallet --dir alice cancel rent --timeout 1",
        "may or may not have carried out",
    );
}

/// Pays "march", and adds a row whose request then expires.
fn add_an_expired_request(Scene { folder, bob, .. }: &Scene) -> Sheet {
    let mut text = format!("address,amount\n{bob},7\n");
    folder.write("pay.csv", &text);
    folder.run(&format!("{PAYOUT} pay.csv --id march"));
    let network = thistle_program::home::network(&folder.path("alice")).unwrap().id();
    let fresh = folder.run("wallet --dir bob address --fresh");
    let expires = Some(unix_ms() / 1000 - 1);
    let request = PaymentUri { expires, ..PaymentUri::parse(fresh.trim(), network).unwrap() };
    text += &format!("{request},5\n");
    folder.write("pay.csv", &text);
    let amend = format!("{PAYOUT} pay.csv --id march --amend");
    folder.refuses(&amend, "row 3: its request has expired");
    let slow_clock = folder.shim(include_str!("slow_clock.c"));
    assert!(
        folder.command(&amend).env("LD_PRELOAD", slow_clock).output().unwrap().status.success()
    );
    Sheet::read(text.as_bytes(), network, None).unwrap()
}

#[test]
fn a_dry_run_lists_the_paid_rows_beside_an_expired_request() {
    let scene = Scene::new();
    add_an_expired_request(&scene);
    let dry_run = format!("{PAYOUT} pay.csv --id march --dry-run");
    scene.folder.refuses(&dry_run, "row 3: its request has expired");
    let listed = String::from_utf8(scene.folder.output(&dry_run).stdout).unwrap();
    assert!(listed.contains("already_paid"), "it lists no rows: {listed}");
}

#[test]
fn a_programs_dry_run_lists_the_paid_rows_beside_an_expired_request() {
    let scene = Scene::new();
    let payout = Payout::new("march", add_an_expired_request(&scene));
    let wallet = Handle::open(scene.folder.path("alice"), "").wait().unwrap();
    let answer = format!("{:?}", wallet.rehearse_payout(payout).wait());
    assert!(answer.contains("AlreadyPaid"), "it lists no rows: {answer}");
}

/// Saves Bob's request for 5 tokens on so many rows, and returns it.
fn save_rent(folder: &Folder, rows: usize) -> String {
    let request = folder.run("wallet --dir bob address --amount 5 --memo rent").trim().to_owned();
    folder.write("pay.csv", &format!("address,amount\n{}", format!("{request},5\n").repeat(rows)));
    request
}

#[test]
fn a_file_that_is_cut_from_the_results_still_has_its_requests() {
    let Scene { folder, .. } = &Scene::new();
    let request = save_rent(folder, 1);
    folder.run(&format!("{PAYOUT} pay.csv --id march --dry-run --results list.csv"));
    folder.run(&format!("wallet --dir alice send {request}"));
    folder.refuses(&format!("{PAYOUT} list.csv --id march"), "has a payment of its own");
}

#[test]
fn a_proof_is_checked_against_the_request_that_the_results_have() {
    let Scene { folder, .. } = &Scene::new();
    let request = save_rent(folder, 1);
    let paid = folder.json(&format!("{PAYOUT} pay.csv --id march"));
    let key = paid["results"][0]["key"].as_str().unwrap();
    let proof = folder.run(&format!("wallet --dir alice prove {key}"));
    let check = |to: &str| {
        format!("wallet check-proof {} --network net/network.toml --to {}", proof.trim(), to.trim())
    };
    let ask = |terms| folder.run(&format!("wallet --dir {terms}"));
    folder.run(&check(&request));
    folder.run(&check(&ask("bob address --amount 5")));
    for other in ["bob address --amount 6 --memo rent", "bob address --amount 5 --memo water"] {
        folder.refuses(&check(&ask(other)), "another amount or memo than the request");
    }
    assert!(!folder.output(&check(&ask("alice address --amount 5 --memo rent"))).status.success());
}

#[test]
fn a_monthly_request_is_on_no_more_rows_than_before() {
    let Scene { folder, .. } = &Scene::new();
    let month = |number: u8, rows| {
        save_rent(folder, rows);
        format!("{PAYOUT} pay.csv --id 2027-0{number}")
    };
    folder.run(&month(3, 1));
    folder.refuses(&month(4, 2), "row 3: its request is on 2 rows");
    folder.run(&format!("{} --again", month(4, 2)));
    folder.refuses(&month(5, 3), "its request is on 3 rows");
    folder.run(&month(5, 2));
    assert_eq!(folder.synced_balance("bob"), 25 * TOKEN);
}

#[test]
fn a_monthly_request_that_was_sent_early_is_not_paid_by_its_row() {
    let Scene { folder, .. } = &Scene::new();
    let request = save_rent(folder, 1);
    folder.run(&format!("{PAYOUT} pay.csv --id 2027-03"));
    folder.run(&format!("wallet --dir alice send {request} --id rent-april"));
    folder.output(&format!("{PAYOUT} pay.csv --id 2027-04"));
    assert_eq!(folder.synced_balance("bob"), 10 * TOKEN, "it paid again");
}

#[test]
fn a_send_stands_for_one_month_only_also_after_a_restore() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let request = save_rent(folder, 1);
    folder.run(&format!("{PAYOUT} pay.csv --id 2027-03"));
    folder.run(&format!("wallet --dir alice send {request} --id rent-april"));
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    folder.refuses("wallet --dir office payout pay.csv --id 2027-04", "a payment of its own");
    folder.write("rest.csv", &format!("address,amount\n{bob},1\n"));
    folder.run(&format!("{PAYOUT} rest.csv --id 2027-04"));
    folder.run("wallet --dir office payout pay.csv --id 2027-05");
    assert_eq!(folder.synced_balance("bob"), 16 * TOKEN);
}

#[test]
fn rows_are_one_request_whatever_memos_they_add() {
    let Scene { folder, .. } = &Scene::new();
    let request = |tokens| folder.run(&format!("wallet --dir bob address --amount {tokens}"));
    let [a, b, sent] = [4, 5, 6].map(|tokens| (request(tokens).trim().to_owned(), tokens));
    let pay = |first: &(String, u64), second: &(String, u64)| {
        let rows = format!("{},{},one\n{},{},two\n", first.0, first.1, second.0, second.1);
        folder.write("pay.csv", &format!("address,amount,memo\n{rows}"));
        format!("{PAYOUT} pay.csv --id 2027-03")
    };
    folder.run(&format!("wallet --dir alice send {} --id urgent", sent.0));
    folder.refuses(&pay(&a, &a), "row 3: its request is on 2 rows");
    folder.refuses(&pay(&a, &sent), "row 3: its request has a payment of its own");
    folder.run(&pay(&a, &b));
    assert_eq!(folder.synced_balance("bob"), 15 * TOKEN);
}

#[test]
fn no_copy_sends_the_request_of_an_unpaid_row_until_that_is_dropped() {
    let scene = scene();
    let folder = &scene.folder;
    scene.rebuild("restore", "office", "wallet --dir alice seed-words");
    let request = save_rent(folder, 1);
    leave_waiting(folder, "pay.csv --id march");
    for copy in ["office", "alice"] {
        for options in [String::new(), format!(" --id urgent-{copy}")] {
            let send = format!("wallet --dir {copy} send {request}{options}");
            folder.refuses(&send, "an unpaid row of a payout has this request");
            folder.run("wallet --dir alice sync");
            assert_eq!(folder.synced_balance("bob"), 0);
        }
    }
    folder.run("wallet --dir office cancel march --for-good");
    folder.run(&format!("wallet --dir office send {request} --id by-hand"));
    let amend = format!("{PAYOUT} pay.csv --id march --amend");
    folder.refuses(&format!("{PAYOUT} pay.csv --id march"), "row 2: it was dropped");
    folder.refuses(&amend, "a second time");
    assert_eq!(folder.synced_balance("bob"), 5 * TOKEN);
    folder.run(&format!("{amend} --again"));
    folder.run(&format!("{PAYOUT} --id march --again"));
    assert_eq!(folder.synced_balance("bob"), 10 * TOKEN);
}
