//! The payouts that releases 0.5.0 and 0.6.0 left go on under this one.
//!
//! `tests/released/record-payouts` says what each treasury has done. Each began with 100 tokens. `pay.csv` pays
//! Ann 1 and Ben 2, and `fix.csv` pays them 4 and 8.

use serde_json::{Value, json};

use crate::support::{Folder, TOKEN};
use crate::upgrade::{restore, resume, upgrade};

const MARCH: &str = "--id 2027-03";

fn payout(wallet: &str, rest: &str) -> String {
    format!("wallet --dir {wallet} payout {rest}")
}

fn statuses(folder: &Folder, wallet: &str, rest: &str) -> Vec<Value> {
    let report = folder.json(&payout(wallet, rest));
    report["results"].as_array().unwrap().iter().map(|it| it["status"].clone()).collect()
}

/// Its id, whether it is held, and how many rows are paid, unpaid and dropped.
fn listed(folder: &Folder, wallet: &str) -> Vec<Value> {
    let all = folder.json(&format!("wallet --dir {wallet} payouts"));
    let short = |it: &Value| json!([it["id"], it["held"], it["paid"], it["unpaid"], it["dropped"]]);
    all["payouts"].as_array().unwrap().iter().map(short).collect()
}

/// February is paid, and March is booked.
fn an_unfinished_payout_waits_for_the_upgrade_and_its_file(folder: &Folder) {
    let march = format!("pay.csv {MARCH}");
    restore(folder, "payroll", "restored");
    for copy in ["payroll", "restored"] {
        folder.refuses(&payout(copy, &march), "wallet upgrade");
        folder.refuses(&format!("wallet --dir {copy} upgrade"), "--yes");
    }
    assert_eq!(folder.synced_balance("payroll"), 97 * TOKEN, "a sync paid a payout");
    let before = listed(folder, "payroll");
    assert_eq!(before, [json!(["2027-02", false, 2, 0, 0]), json!(["2027-03", false, 0, 2, 0])]);
    upgrade(folder, "payroll");
    assert_eq!(listed(folder, "payroll"), before);
    folder.refuses(&payout("payroll", MARCH), "whole file");
    folder.refuses(&payout("payroll", "pay.csv --id 2027-04 --again"), "an unfinished payout");
    folder.refuses(&payout("payroll", &format!("fix.csv {MARCH}")), "differs");
    restore(folder, "payroll", "standby");
    assert_eq!(statuses(folder, "standby", &march), ["paid"; 2]);
    assert_eq!(statuses(folder, "payroll", &march), ["already_paid"; 2]);
    assert_eq!(statuses(folder, "payroll", "pay.csv --id 2027-02"), ["already_paid"; 2]);
    folder.refuses(&payout("payroll", "pay.csv --id slip"), "paid a second time");
    assert_eq!(statuses(folder, "payroll", "pay.csv --id 2027-04"), ["paid"; 2]);
    assert_eq!(folder.synced_balance("standby"), 91 * TOKEN);
}

/// Ann is paid, and Ben's row was cancelled.
fn a_cancelled_payout_is_held_and_can_be_amended(folder: &Folder) {
    upgrade(folder, "half");
    assert_eq!(listed(folder, "half"), [json!(["2027-03", true, 1, 1, 0])]);
    folder.refuses(&payout("half", &format!("fix.csv {MARCH} --amend")), "cannot be changed");
    folder.write("ben.csv", &folder.read("pay.csv").replace(",2\n", ",16\n"));
    folder.run(&payout("half", &format!("ben.csv {MARCH} --amend")));
    folder.refuses(&payout("half", &format!("pay.csv {MARCH}")), "differs");
    assert_eq!(statuses(folder, "half", &format!("ben.csv {MARCH}")), ["already_paid", "paid"]);
    assert_eq!(folder.synced_balance("half"), 83 * TOKEN);
}

fn a_payout_that_was_taken_over_stays_ended(folder: &Folder) {
    upgrade(folder, "corrected");
    let ended = [json!(["2027-03", true, 0, 0, 2]), json!(["2027-03-fix", false, 2, 0, 0])];
    assert_eq!(listed(folder, "corrected"), ended);
    folder.refuses(&payout("corrected", &format!("pay.csv {MARCH} --again")), "it was dropped");
    folder.refuses(&payout("corrected", &format!("pay.csv {MARCH} --amend")), "a second time");
    assert_eq!(statuses(folder, "corrected", "fix.csv --id 2027-03-fix"), ["already_paid"; 2]);
    assert_eq!(statuses(folder, "corrected", "fix.csv --id 2027-04"), ["paid"; 2]);
    assert_eq!(folder.synced_balance("corrected"), 76 * TOKEN);
}

fn an_id_that_was_cancelled_unbooked_does_not_pay_beside_its_correction(folder: &Folder) {
    upgrade(folder, "early");
    folder.refuses(&payout("early", &format!("pay.csv {MARCH}")), "2027-03-fix");
    assert_eq!(folder.synced_balance("early"), 88 * TOKEN);
}

fn a_file_with_no_id_is_finished_with_none(folder: &Folder) {
    upgrade(folder, "unnamed");
    folder.refuses(&payout("unnamed", "fix.csv"), "an unfinished payout");
    assert_eq!(statuses(folder, "unnamed", "pay.csv"), ["paid"; 2]);
    assert_eq!(statuses(folder, "unnamed", "pay.csv"), ["already_paid"; 2]);
    assert_eq!(folder.synced_balance("unnamed"), 97 * TOKEN);
}

fn go_on(release: &str) {
    let (_, folder, _) = &resume(release);
    an_unfinished_payout_waits_for_the_upgrade_and_its_file(folder);
    a_cancelled_payout_is_held_and_can_be_amended(folder);
    a_payout_that_was_taken_over_stays_ended(folder);
    an_id_that_was_cancelled_unbooked_does_not_pay_beside_its_correction(folder);
    a_file_with_no_id_is_finished_with_none(folder);
    assert_eq!(["ann", "ben"].map(|it| folder.synced_balance(it) / TOKEN), [17, 48]);
}

#[test]
fn the_payouts_of_0_5_0_go_on() {
    go_on("0.5.0-payouts");
}

#[test]
fn the_payouts_of_0_6_0_go_on() {
    go_on("0.6.0-payouts");
}
