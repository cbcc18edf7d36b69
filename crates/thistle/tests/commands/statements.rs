//! Closing a month, from a wallet's folder and through its server.

use serde_json::{Value, json};
use thistle_embed::{Amount, Export, Handle, HistoryForm, HistoryQuery, Incomplete, Pay};

use crate::failures::failure;
use crate::support::{Folder, Process, TOKEN};

/// Sorted, since a payout's rows are paid in any order.
fn memos(entries: &Value) -> Vec<&str> {
    let mut memos =
        Vec::from_iter(entries.as_array().unwrap().iter().map(|it| it["memo"].as_str().unwrap()));
    memos.sort_unstable();
    memos
}

fn run_days_ago(folder: &Folder, days: u32, line: &str) {
    let source = include_str!("jumping_clock.c").replace("48 * 3600", &format!("-{days} * 86400"));
    folder.write("jump", "");
    let output = folder.command(line).env("LD_PRELOAD", folder.shim(&source)).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_period_has_its_payments_between_two_balances_also_while_the_wallet_is_served() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let [ann, bob, eve] =
        ["ann", "bob", "eve"].map(|it| folder.create_wallet(it, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {ann} 100 --memo capital"));
    run_days_ago(&folder, 4, "wallet --dir ann sync");
    run_days_ago(&folder, 4, &format!("wallet --dir ann send {bob} 10 --id rent --memo Café"));
    folder.write("wages.csv", &format!("address,amount,memo\n{bob},1,=wage\n{eve},2,tip\n"));
    run_days_ago(&folder, 2, "wallet --dir ann payout wages.csv --id march");

    let all = folder.json("wallet --dir ann history");
    let day = |entry: usize| &all[entry]["time"].as_str().unwrap()[..10];
    let (first, paid, last) = (day(0), day(1), day(3));
    let ask = |options: &str| folder.json(&format!("wallet --dir ann history {options}"));
    let check = || {
        for (options, opening, closing, listed) in [
            (format!("--from {first} --to {paid}"), 0, 90, &["Café", "capital"][..]),
            (format!("--from {last} --to {last}"), 90, 87, &["=wage", "tip"]),
            (format!("--from {last} --address {eve}"), 90, 87, &["tip"]),
            ("--to 2020-02-29".to_owned(), 0, 0, &[]),
            ("--from 9000-01-01".to_owned(), 87, 87, &[]),
        ] {
            let statement = ask(&options);
            let balances = ["opening", "closing", "complete"].map(|it| statement[it].clone());
            assert_eq!(balances, [json!(opening * TOKEN), json!(closing * TOKEN), json!(true)]);
            assert_eq!(memos(&statement["entries"]), listed, "{options}");
        }
        assert_eq!(memos(&ask("--search cafe")), ["Café"]);
        assert_eq!(memos(&ask("--payout march")), ["=wage", "tip"]);
        assert_eq!(memos(&ask(&format!("--address {ann}"))), ["capital"]);
        assert_eq!(folder.json("wallet --dir ann balance")["spendable"], 87 * TOKEN);

        let csv = folder.run(&format!("wallet --dir ann history --csv --from {last} --to {last}"));
        let lines = Vec::from_iter(csv.lines());
        assert_eq!(lines[1], format!(",{last}T00:00:00Z,opening,90,,,,,,"));
        assert_eq!(lines[4..], [format!(",{last}T23:59:59Z,closing,87,,,,,,")]);
        assert!(csv.contains(",'=wage,"), "{csv}");

        for (options, mark) in [
            (format!("--to {last} --search tip"), "FILTERED: "),
            ("--to 9000-01-01".to_owned(), "INCOMPLETE: The last day has not ended"),
        ] {
            for form in ["", " --csv"] {
                let text = folder.run(&format!("wallet --dir ann history {options}{form}"));
                let marked = text.lines().filter(|it| it.contains(mark));
                assert_eq!(marked.count(), ["opening", "closing"].len(), "{text}");
            }
        }
        assert_eq!(ask(&format!("--to {last} --search tip"))["filtered"], true);
        let early = folder.output("wallet --dir ann history --to 9000-01-01 --json");
        assert!(String::from_utf8_lossy(&early.stderr).contains("after its midnight in UTC"));
        let early = serde_json::from_slice::<Value>(&early.stdout).unwrap();
        assert_eq!(json!([early["complete"], early["why"]]), json!([false, "not_ended"]));
        folder.refuses(&format!("wallet --dir ann history --after 0 --to {paid}"), "a last day");

        let proof = folder.run("wallet --dir ann prove rent");
        for name in ["--id rent", all[1]["key"].as_str().unwrap()] {
            assert_eq!(folder.run(&format!("wallet --dir ann prove {name}")), proof);
        }
        folder.run(&format!(
            "wallet check-proof {} --network net/network.toml --to {bob}",
            proof.trim()
        ));
        assert_eq!(failure(&folder, "wallet --dir ann prove unheard").1["code"], "not_found");
        let batch = all[3]["id"].as_str().unwrap();
        folder.refuses(&format!("wallet --dir ann prove {batch}"), "2 recipients");
        folder.refuses("wallet --dir ann history --from 2027-02-30", "as in 2027-03-31");
        folder.refuses(
            &format!("wallet --dir ann history --from {last} --to {first}"),
            "after the last",
        );
        (csv, folder.run("wallet --dir ann history"), ask("--after 1"))
    };
    let from_the_folder = check();
    let serve = folder.command("--supervised wallet --dir ann serve --listen 127.0.0.1:0");
    let mut server = Process::start(serve, folder.path("serve.log"));
    server.wait_for_line("Tokens:");
    crate::support::wait_until("the server is up to date", || {
        ask("--to 2020-02-29")["complete"] == true
    });
    assert_eq!(check(), from_the_folder);
}

#[test]
fn a_statement_says_when_payments_may_be_missing_and_its_closing_balance_is_the_wallets() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let ann = folder.create_wallet("ann", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {ann} 5"));
    let output = folder.output("wallet --dir ann history --from 2020-01-01 --json");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["complete"], false);
    assert!(String::from_utf8_lossy(&output.stderr).contains("Run `sync`"));
    for wallet in ["ann", "net/treasury"] {
        let balance = folder.synced_balance(wallet);
        assert_eq!(
            folder.json(&format!("wallet --dir {wallet} history --from 2020-01-01"))["closing"],
            balance
        );
    }
}

/// Its entries must lead from the opening balance to the closing one.
fn assert_adds_up(statement: &Value, closing: u64, is_complete: bool) {
    let signed =
        |it: &Value| it["amount"].as_i64().unwrap() * if it["kind"] == "received" { 1 } else { -1 };
    let entries = statement["entries"].as_array().unwrap().iter().map(signed);
    let sum = statement["opening"].as_i64().unwrap() + entries.sum::<i64>();
    let found = json!([statement["complete"], statement["closing"], sum]);
    assert_eq!(found, json!([is_complete, closing, closing]), "{statement}");
}

#[test]
fn a_statement_lists_what_its_own_check_learns_of_another_copy() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let [ann, bob] = ["ann", "bob"].map(|it| folder.create_wallet(it, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {ann} 100"));
    folder.run("wallet --dir ann sync");
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-a").args(["ann", "ann2"].map(|it| folder.path(it))).status().unwrap().success()
    );
    let other = Handle::open(folder.path("ann"), "test").wait().unwrap();
    for paid in 1..=6 {
        other.pay(Pay::new(paid.to_string(), &bob, Amount::TOKEN)).wait().unwrap();
        let statement = folder.json("wallet --dir ann2 history --from 2020-01-01");
        assert_adds_up(&statement, (100 - paid) * TOKEN, true);
    }
}

#[test]
fn a_statement_adds_up_although_a_payment_gets_another_date_while_it_is_read() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let ann = folder.create_wallet("ann", "net/network.toml");
    // The log will take the date of this copy, whose clock is two days ahead.
    folder.write("jump", "");
    let mut sync = folder.command("wallet --dir ann sync");
    sync.env("LD_PRELOAD", folder.shim(include_str!("jumping_clock.c")));
    assert!(sync.output().unwrap().status.success());
    let view_key = folder.run("wallet --dir ann view-key");
    let watcher = Handle::watch(folder.path("eye"), folder.path("net/network.toml"), &view_key, "");
    let watcher = watcher.wait().unwrap();
    folder.run(&format!("wallet --dir net/treasury send {ann} 5"));
    watcher.sync().wait().unwrap();
    let date = || watcher.history(0, 1).wait().unwrap()[0].unix_ms;
    let (first_date, all) = (date(), folder.json("wallet --dir net/treasury history"));
    let day = &all.as_array().unwrap().last().unwrap()["time"].as_str().unwrap()[..10];
    let query = HistoryQuery { to: Some(day.parse().unwrap()), ..HistoryQuery::default() };
    let export = watcher.statement(query, HistoryForm::Json).wait().unwrap();

    assert!(sync.output().unwrap().status.success());
    crate::support::wait_until("the watcher has the log's date", || {
        watcher.sync().wait().unwrap();
        date() > first_date + 24 * 3600 * 1000
    });
    let text = export.collect::<Result<String, _>>().unwrap();
    assert_adds_up(&serde_json::from_str(&text).unwrap(), 5 * TOKEN, false);
}

#[test]
fn a_view_key_has_a_complete_statement_once_a_desk_of_a_new_wallet_has_printed_it() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let ann = folder.create_wallet("ann", "net/network.toml");
    run_days_ago(&folder, 3, &format!("wallet --dir net/treasury send {ann} 5"));
    let watch = |name: &str, key: &str| {
        let key = folder.run(&format!("wallet --dir ann {key}"));
        let copy = Handle::watch(folder.path(name), folder.path("net/network.toml"), &key, "");
        let copy = copy.wait().unwrap();
        copy.sync().wait().unwrap();
        copy
    };
    let all = folder.json("wallet --dir net/treasury history --search 5");
    let day = all[0]["time"].as_str().unwrap()[..10].parse().unwrap();
    let query = HistoryQuery { to: Some(day), ..HistoryQuery::default() };
    let statement =
        |copy: &Handle| copy.statement(query.clone(), HistoryForm::Json).wait().unwrap();
    let parsed = |export: Export| {
        serde_json::from_str(&export.collect::<Result<String, _>>().unwrap()).unwrap()
    };

    let watcher = watch("eye", "view-key");
    let early = statement(&watcher);
    assert_eq!(early.why_incomplete().map(|(reason, _)| reason), Some(Incomplete::Unclosed));
    assert!(!early.has_cursor() && watcher.export(Some(early.cursor())).wait().is_err());
    assert_adds_up(&parsed(early), 5 * TOKEN, false);
    let desk = watch("desk", "desk-key");
    crate::support::wait_until("the desk has closed the day", || statement(&desk).is_complete());
    let filed = parsed(statement(&desk));
    assert_adds_up(&filed, 5 * TOKEN, true);
    crate::support::wait_until("the watcher has read that", || statement(&watcher).is_complete());
    assert_eq!(parsed(statement(&watcher)), filed);
}
