//! Output that is sent to a file which the shell has opened.

use std::process::{Command, Output};

use crate::holder::Scene;
use crate::support::Folder;

const EARLIER: &str = "the records of earlier years\n";

fn shell(folder: &Folder, line: &str) -> Output {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("\"$0\" {line}"), env!("CARGO_BIN_EXE_thistle")]);
    shell.current_dir(folder.path("")).output().unwrap()
}

#[test]
fn output_is_added_to_a_log_and_never_replaces_it_or_an_input() {
    let Scene { folder, bob, .. } = &Scene::new();
    let rows = format!("address,amount,memo\n{bob},5,deposit 7\n");
    folder.write("pay.csv", &rows);
    let payout = "wallet --dir alice payout pay.csv --id march";
    assert!(folder.run(&format!("{payout} --dry-run")).contains("\"deposit 7\""));
    let key = folder.json(payout)["results"][0]["key"].as_str().unwrap().to_owned();
    let results = format!("{payout} --results");
    let picture = format!("audit --network net/network.toml --around {key} --picture");
    for (command, written) in [(&results, "row,address,amount"), (&picture, "<svg")] {
        for target in
            ["/dev/stdout >> log", "/dev/stderr 2>> log", "/dev/fd/7 7>> log", "log >> log"]
        {
            folder.write("log", EARLIER);
            assert!(shell(folder, &format!("{command} {target}")).status.success());
            let log = folder.read("log");
            assert!(log.starts_with(EARLIER) && log.contains(written), "{target}: {log}");
        }
    }
    assert!(shell(folder, &format!("{results} /dev/stdout > log")).status.success());
    let log = folder.read("log");
    assert!(log.starts_with("row,address,amount") && log.contains("1 paid before"), "{log}");

    let network = folder.read("net/network.toml");
    for line in [
        format!("{results} /dev/stdin < log"),
        format!("{results} /dev/stdout >> pay.csv"),
        format!("{results} /dev/fd/7"),
        format!("{picture} net/network.toml"),
        "network --from alice --out /dev/stdout >> log".to_owned(),
    ] {
        assert_eq!(shell(folder, &line).status.code(), Some(1), "{line}");
        let kept = ["log", "pay.csv", "net/network.toml"].map(|name| folder.read(name));
        assert_eq!(kept, [log.clone(), rows.clone(), network.clone()], "{line}");
    }
}

#[test]
fn results_that_cannot_be_written_give_the_report_a_code() {
    let crate::holder::Scene { folder, bob, .. } = &crate::holder::Scene::new();
    folder.write("pay.csv", &format!("address,amount\n{bob},1\n"));
    let output = folder.output("wallet --dir alice payout pay.csv --results /dev/full --json");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert_eq!((&report["paid"], &report["code"]), (&1.into(), &"unavailable".into()), "{report}");
}
