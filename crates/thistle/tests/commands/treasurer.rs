//! `wallet payout` on a real network.

use std::fmt::Write;
use std::os::unix::fs::PermissionsExt;

use thistle_protocol::Network;
use thistle_wallet::{Seed, address_of};

use crate::holder::Scene;
use crate::support::{TOKEN, wait_until};

const ROWS: u64 = 3000;
/// Every so many rows pay Bob, a real wallet.
const BOB_EVERY: u64 = 30;
const ROW_UNITS: u64 = 10_000;

fn rows(scene: &Scene) -> Vec<String> {
    let network = Network::from_toml(&scene.folder.read("net/network.toml")).unwrap().id();
    let row = |row: u64| match row % BOB_EVERY {
        0 => scene.bob.clone(),
        _ => address_of(&Seed(thistle_crypto::hash("operator", &row).0), network).to_string(),
    };
    (0..ROWS).map(row).collect()
}

fn sheet<'a>(header: &str, tail: &str, addresses: impl Iterator<Item = &'a String>) -> String {
    addresses.fold(header.to_owned(), |mut text, address| {
        write!(text, "\n{address}{tail}").unwrap();
        text
    })
}

#[test]
fn a_payout_killed_halfway_pays_each_row_once_even_from_the_seed_and_another_spreadsheet() {
    let scene = Scene::new();
    let (folder, rows) = (&scene.folder, rows(&scene));
    folder.write("pay.csv", &sheet("address,amount", ",0.01", rows.iter()));
    folder.write("sorted.csv", &sheet("\u{feff}Address;Amount", ";0,010", rows.iter().rev()));
    folder.write("edited.csv", &folder.read("pay.csv").replacen(",0.01", ",0.02", 1));
    let dry = folder.json("wallet --dir alice payout pay.csv --dry-run");
    assert_eq!((&dry["total"], &dry["unpaid"]), (&(ROWS * ROW_UNITS).into(), &ROWS.into()));

    // The kill comes as soon as notes are out.
    let mut payout = folder.command("wallet --dir alice payout pay.csv");
    let mut payout = payout.stdout(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("Bob hears of it", || {
        let report = folder.json("wallet --dir bob sync");
        report["received"] != 0 || report["waiting_notes"] != 0
    });
    payout.kill().unwrap();
    payout.wait().unwrap();

    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    for wallet in ["again", "alice"] {
        let payout = format!("wallet --dir {wallet} payout");
        // Whether they are still owed or would be paid twice depends on when the kill came.
        for slip in ["edited.csv", "pay.csv --id slip"] {
            folder.refuses(&format!("{payout} {slip}"), "file-");
        }
    }
    for (wallet, file) in [("again", "sorted.csv"), ("alice", "pay.csv")] {
        let report = folder.json(&format!("wallet --dir {wallet} payout {file}"));
        assert_eq!(
            (&report["unpaid"], report["results"].as_array().unwrap().len() as u64),
            (&0.into(), ROWS)
        );
        assert_eq!(folder.synced_balance(wallet), 100 * TOKEN - ROWS * ROW_UNITS);
    }
    assert_eq!(folder.synced_balance("bob"), ROWS / BOB_EVERY * ROW_UNITS);
    folder.run("audit --network net/network.toml");
}

#[test]
fn a_bad_row_or_a_short_balance_stops_the_run_and_a_new_id_pays_again() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let payout = "wallet --dir alice payout pay.csv";
    folder.write("pay.csv", &format!("address,amount\n{bob},1\n{bob},\"1,500\"\n"));
    folder.refuses(payout, "row 3: the amount \"1,500\" could mean");
    folder
        .refuses(&format!("{payout} --decimal point"), "need 1501 tokens, but the wallet has 100");
    folder
        .refuses(&format!("{payout} --decimal comma --results pay.csv"), "the payout file itself");
    assert_eq!(folder.synced_balance("bob"), 0);
    for (name, status) in [("march", ",paid,"), ("march", ",already_paid,"), ("april", ",paid,")] {
        folder.run(&format!("{payout} --decimal comma --id {name} --results out.csv"));
        assert_eq!(folder.read("out.csv").matches(status).count(), 2);
    }
    assert_eq!(folder.synced_balance("bob"), 5 * TOKEN);
}

#[test]
fn edits_and_slips_pay_nothing_twice_from_any_copy_and_spoil_no_results() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let carol = folder.create_wallet("carol", "net/network.toml");
    scene.rebuild("restore", "copy", "wallet --dir alice seed-words");
    let header = "name,address,amount,Status";
    folder.write("pay.csv", &format!("{header}\nBob;=1,{bob},1,new"));
    folder.write("edited.csv", &format!("{header}\n\nBob,{bob},2"));
    folder.write("longer.csv", &format!("{header}\nCarol,{carol},1\nBob,{bob},1"));
    folder.write("dear.csv", &format!("{header}\nCarol,{carol},1000"));
    folder.write("out.csv", "readable by all");
    folder.run("wallet --dir alice payout pay.csv --id 2027-03 --results out.csv");
    let results = folder.read("out.csv");
    assert!(results.starts_with("row,address,amount,memo,status,key,name,Status (7)\n"));
    assert!(results.ends_with(",Bob;'=1,new\n"), "{results}");
    let mode = std::fs::metadata(folder.path("out.csv")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);

    for wallet in ["copy", "alice"] {
        for (arguments, cause) in [
            ("edited.csv --id 2027-03", "row 3: the payout has paid its address 1 tokens"),
            ("edited.csv --id 2027-03 --again", "the file differs"),
            ("edited.csv --id 2027-03 --amend --again", "What is paid cannot be changed"),
            ("longer.csv --id 2027-03", "row 2: the payout lacks it"),
            ("edited.csv --id fix --ignore-unfinished", "with --amend"),
            ("edited.csv", "row 3: its address was paid by the payout with --id \"2027-03\""),
            ("longer.csv --id 2027-3", "row 3: the same row was paid"),
            ("pay.csv --dry-run", "row 2: the same row was paid"),
            ("dear.csv --id dear", "need 1000 tokens"),
            ("dear.csv --id dear --dry-run", "does not cover"),
        ] {
            let line = format!("wallet --dir {wallet} payout {arguments} --results out.csv");
            folder.refuses(&line, cause);
            assert_eq!(folder.read("out.csv"), results);
        }
    }
    folder.refuses("wallet --dir alice payout pay.csv --results alice/keys.json", "own files");
    folder.run("wallet --dir copy payout longer.csv --id 2027-03 --amend");
    for (wallet, arguments, paid) in [
        ("copy", "2027-03", 1),
        ("alice", "2027-03", 0),
        ("alice", "2027-04", 2),
        ("copy", "bonus --again", 2),
        ("alice", "bonus --again", 0),
    ] {
        let report =
            folder.json(&format!("wallet --dir {wallet} payout longer.csv --id {arguments}"));
        assert_eq!((&report["paid"], &report["unpaid"]), (&paid.into(), &0.into()), "{arguments}");
    }
    assert_eq!(["bob", "carol"].map(|name| folder.synced_balance(name)), [3 * TOKEN; 2]);
}

#[test]
fn copies_that_race_with_different_files_and_ids_pay_each_row_once() {
    let scene = Scene::new();
    let (folder, rows) = (&scene.folder, rows(&scene));
    folder.write("pay.csv", &sheet("address,amount", ",0.01", rows.iter()));
    // The rows that it lacks are not Bob's: a late row for an address already paid is refused.
    let shorter = rows[..1].iter().chain(&rows[3..]);
    folder.write("shorter.csv", &sheet("address,amount", ",0.01", shorter));
    let runs = [("alice", "pay.csv --id a"), ("b", "shorter.csv --id a"), ("c", "pay.csv --id c")];
    for (copy, _) in &runs[1..] {
        scene.rebuild("restore", copy, "wallet --dir alice seed-words");
    }
    let lines = runs.map(|(wallet, arguments)| format!("wallet --dir {wallet} payout {arguments}"));
    std::thread::scope(|scope| {
        for line in &lines {
            scope.spawn(|| folder.output(line));
        }
    });
    // Whichever name came first, the whole file under that name finishes the payout.
    let finish = |line: &String| {
        folder.output(&format!("{line} --amend"));
        folder.output(line)
    };
    let finished = [&lines[0], &lines[2]].map(finish);
    let complaints = finished.each_ref().map(|it| String::from_utf8_lossy(&it.stderr));
    assert_ne!(finished[0].status.success(), finished[1].status.success(), "{complaints:?}");
    assert_eq!(folder.synced_balance("alice"), 100 * TOKEN - ROWS * ROW_UNITS);
    assert_eq!(folder.synced_balance("bob"), ROWS / BOB_EVERY * ROW_UNITS);
}

#[test]
fn a_treasurer_sees_the_payout_in_the_history_and_who_has_collected_from_any_copy() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let carol = folder.create_wallet("carol", "net/network.toml");
    let dave = folder.create_wallet("dave", "net/network.toml");
    let rows = format!("name,address,amount\nBob,{bob},1\nCarol,{carol},2");
    folder.write("pay.csv", &rows);
    folder.write("longer.csv", &format!("{rows}\nDave,{dave},3"));
    folder.run("wallet --dir alice payout pay.csv --id march");
    folder.run("wallet --dir alice payout longer.csv --id march --amend");
    assert_eq!(folder.synced_balance("carol"), 2 * TOKEN);
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    for wallet in ["alice", "again", "watcher"] {
        let history = folder.run(&format!("wallet --dir {wallet} history --csv"));
        assert_eq!(history.matches(",march\n").count(), 2, "{wallet}: {history}");
        let status = format!("wallet --dir {wallet} payout longer.csv --status --id");
        folder.refuses(&format!("{status} april"), "does not exist");
        let told = folder.output(&format!("{status} march --json"));
        assert_eq!(told.status.code(), Some(1));
        let report: serde_json::Value = serde_json::from_slice(&told.stdout).unwrap();
        let rows = report["results"].as_array().unwrap().iter();
        let rows: Vec<_> = rows.map(|it| [&it["columns"]["name"], &it["status"]]).collect();
        // Bob has never been online, and his row is final all the same.
        assert_eq!(rows, [["Bob", "collected"], ["Carol", "collected"], ["Dave", "unpaid"]]);
    }
    assert_eq!(folder.synced_balance("dave"), 0);
}
