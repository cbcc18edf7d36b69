//! Short versions of the workloads, on real processes, through the command line.

use std::{
    io::{BufRead, BufReader, Write},
    path::Path,
    process::{Child, Command, Output, Stdio},
    time::{Duration, Instant},
};

use serde_json::{Value, json};

const TOKEN: &str = "a token for this test only";

fn start(arguments: &str, token: &str) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_thistle-lab"));
    command.args(arguments.split_whitespace()).env("THISTLE_LAB_TOKEN", token);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn lab(arguments: &str, input: &[u8]) -> Output {
    let mut child = start(arguments, TOKEN);
    child.stdin.take().unwrap().write_all(input).unwrap();
    child.wait_with_output().unwrap()
}

fn report(output: &Output) -> Value {
    let text = String::from_utf8_lossy(&output.stdout);
    let last = text
        .lines()
        .last()
        .unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    serde_json::from_str(last).unwrap()
}

fn workload(name: &str) -> Vec<u8> {
    lab(&format!("trace {name} --seed 1 --rate 25 --seconds 8 --wallets 300"), b"").stdout
}

/// The run must break no promise.
fn run(trace: &[u8], options: &str) -> Value {
    let output = lab(&format!("run - --threads 2 --audit {options}"), trace);
    let report = report(&output);
    assert!(
        output.status.success() && report["violations"] == 0,
        "{}\n{report}",
        String::from_utf8_lossy(&output.stderr)
    );
    report
}

/// Every payment must also become final.
fn play(name: &str, options: &str) -> Value {
    let report = run(&workload(name), options);
    assert!(report["payments_offered"].as_u64().unwrap() > 150, "{report}");
    assert_eq!(report["payments_final"], report["payments_offered"], "{report}");
    report
}

#[test]
fn an_audit_follows_a_run_with_crashes_and_its_network_file_is_published() {
    let folder = tempfile::tempdir().unwrap();
    let options = format!("--nodes 16 --follow-audit --publish {}", folder.path().display());
    let report = play("crashes", &options);
    assert_eq!(report["audit"]["verdict"], "sound", "{report}");
    let network = std::fs::read_to_string(folder.path().join("network.toml")).unwrap();
    let network = thistle_protocol::Network::from_toml(&network).unwrap();
    let genesis = std::fs::read(folder.path().join("genesis.bin")).unwrap();
    thistle_money::GenesisTree::from_bytes(&genesis, network.genesis()).unwrap();
}

#[test]
fn payers_spend_coins_with_parents_over_unequal_links_and_the_costs_add_up() {
    let folder = tempfile::tempdir().unwrap();
    let history = folder.path().join("history");
    let options =
        format!("--nodes 12 --rtt-ms 40 --rtt-spread-ms 20 --history {}", history.display());
    let report = play("shops", &options);
    let events = std::fs::read_to_string(history).unwrap();
    let events =
        Vec::from_iter(events.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let start_us = events.iter().filter_map(|it| it["due_us"].as_u64()).min().unwrap();
    let timed = events.iter().filter(|it| it["coin"].is_object());
    let timed = Vec::from_iter(timed.filter(|it| it["start_us"].as_u64().unwrap() >= start_us));
    assert!(timed.len() > 150);
    assert!(timed.iter().all(|write| !write["coin"]["parents"].as_array().unwrap().is_empty()));
    let price = &report["per_payment"];
    let figure = |name: &str| price[name].as_f64().unwrap();
    let kinds = price["messages_by_kind"].as_object().unwrap();
    let sum: f64 = kinds.values().map(|it| it.as_f64().unwrap()).sum();
    assert!(
        (sum - figure("messages")).abs() < 3.0 && kinds.contains_key("Request.Write"),
        "{price}"
    );
    assert!(figure("fsyncs") > 1.0 && figure("node_turns") > figure("fsyncs"), "{price}");
    let time = &report["time"];
    for step in [1, 2] {
        assert!(
            time["steps"][step]["ms"]["p50"].as_f64().unwrap() >= 20.0,
            "no round trip: {time}"
        );
    }
    for state in ["user", "kernel", "sending", "committing"] {
        assert!(time["nodes"][state].as_f64().unwrap() > 0.0, "{time}");
    }
    assert_eq!(time["nodes"]["machines"]["count"], 1);
}

#[test]
fn phones_are_billed_for_all_of_a_payment() {
    let report = run(&lab("trace phones --rate 4 --seconds 3", b"").stdout, "--nodes 12");
    let count = |name: &str| report[name].as_u64().unwrap();
    let payments = count("payments_offered");
    assert!(payments > 5 && count("payments_final") == payments, "{report}");
    assert_eq!(count("spends_saved") - count("spends_before_start"), 2 * payments, "{report}");
    let price = &report["per_payment"];
    // Each request goes to a group of 7. A busy machine only adds repeats.
    for (kind, groups, cause) in [
        ("Request.Prepare", 4, "two turns, each at two of a log's homes"),
        ("Request.Accept", 4, "the intent and the recipient's record, each at two homes"),
        ("Request.Write", 2, "two inputs"),
        ("Request.Settle", 3, "two settles, and the parent's certificate"),
        ("Request.Clear", 1, "the recipient's note"),
    ] {
        let sent = price["messages_by_kind"][kind].as_f64().unwrap_or_default();
        assert!(sent >= f64::from(groups * 7), "{kind} lacks some of {cause}: {price}");
    }
    // Two spends and their settles take over 500 bytes at each member.
    assert!(price["disk_bytes"].as_f64().unwrap() > 7.0 * 500.0, "{price}");
    // Each of two new keys meets at least one whole group.
    assert!(price["key_agreements"].as_f64().unwrap() >= 14.0, "{price}");
}

#[test]
fn real_wallets_are_delayed_counted_and_answered_rightly_while_nodes_crash() {
    let report = play("crashes", "--nodes 12 --rtt-ms 100 --real-wallets");
    let real = &report["real_wallets"];
    // No payment is final in fewer than two round trips, so a shorter wait met no delay.
    for row in ["post_new_shop", "post_known_shop"] {
        assert!(real["ms"][row]["p50"].as_f64().unwrap() > 200.0, "{real}");
    }
    assert!(real["ms"]["send"]["count"] == 4 && real["ms"]["sync"]["count"] == 4, "{real}");
    for (command, kind) in [
        ("send_requests_by_kind", "Request.Write"),
        ("send_requests_by_kind", "Request.Settle"),
        ("sync_requests_by_kind", "Request.Settle"),
    ] {
        assert!(real[command][kind].as_f64().unwrap() >= 5.0, "{real}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn crashes_break_no_promise_on_a_path_that_drops_long_datagrams() {
    // In a network namespace of its own. Trains are split before the rule sees them, as on a wire.
    let script = "ip link set lo up gso_max_segs 1
        nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }
            add rule ip t c udp length > 1240 drop'
        \"$0\" trace crashes --seed 1 --rate 25 --seconds 8 --wallets 300 |
            \"$0\" run - --threads 2 --audit --nodes 12";
    let arguments = ["-rn", "sh", "-ec", script, env!("CARGO_BIN_EXE_thistle-lab")];
    let output = Command::new("unshare").args(arguments).output().unwrap();
    let report = report(&output);
    assert!(output.status.success() && report["violations"] == 0, "{report}");
    assert!(report["payments_offered"].as_u64().unwrap() > 150, "{report}");
    assert_eq!(report["payments_final"], report["payments_offered"], "{report}");
}

/// Nothing shows which spend of such a key was saved, so the history's check does not ask for one.
#[test]
fn the_audit_finds_every_key_that_was_burnt_after_its_spend_was_saved() {
    let setup = json!({ "op": "setup", "wallets": 20, "balance": 1000 });
    let cheats = (0..10).map(|from| {
        let to = [[18, 1000], [19, 900]];
        json!({ "op": "double_spend", "id": from, "at_ms": 0, "from": from, "to": to, "gap_ms": 1000 })
    });
    let lines = [setup].into_iter().chain(cheats).map(|line| format!("{line}\n"));
    let report = run(String::from_iter(lines).as_bytes(), "--nodes 8");
    assert_eq!(report["audit"]["burnt_keys"], 10, "{report}");
}

fn assert_timed(report: &Value, field: &str) {
    assert!(report[field].is_f64(), "{field} is missing from {report}");
}

#[test]
fn every_field_of_a_trace_is_played_and_its_history_checks() {
    let trace = br#"{"op":"setup","wallets":3000000,"balance":1000,"balances":{"7":0,"8":0}}
        {"op":"pay","id":"first","at_ms":0,"from":2999999,"to":[[7,600],[1,100],[1,100]]}
        {"op":"pay","id":2,"at_ms":0,"from":7,"to":[[8,500]],"after":"first","cold":true}
        {"op":"pay","id":3,"at_ms":0,"from":8,"to":[[8,500]]}
        {"op":"pay","id":4,"at_ms":10,"from":2,"to":[[1,5]],"claim_after_ms":1500}
        {"op":"pay","id":5,"at_ms":20,"from":3,"to":[[4,1001]]}
        {"op":"double_spend","id":6,"at_ms":30,"from":5,"to":[[6,1000],[9,900]],"gap_ms":0}"#;
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    let played = run(trace, &format!("--nodes 8 --rtt-ms 20 --history {}", path.display()));
    assert_eq!(
        (&played["payments_offered"], &played["payments_final"]),
        (&5.into(), &4.into()),
        "{played}"
    );
    assert_eq!(
        (&played["wallets_synced"], &played["audit"]["burnt_keys"]),
        (&10.into(), &1.into()),
        "{played}"
    );
    // Three round trips cannot be done in less, and the payment that lacks funds is the slowest.
    assert!(
        played["final_ms"]["p50"].as_f64().unwrap() >= 60.0
            && played["final_ms"]["max"].as_f64().unwrap() >= 1500.0
    );
    assert!(played["cold_verify_ms"]["p50"].as_f64().unwrap() >= 40.0, "{played}");
    for field in [
        "burn_s_max",
        "spends_per_s",
        "node_cpu_us_per_spend",
        "wallet_cpu_us_per_payment",
        "node_rss_mib_max",
    ] {
        assert_timed(&played, field);
    }

    let history = std::fs::read_to_string(&path).unwrap();
    let checked = lab(&format!("check {}", path.display()), b"");
    assert!(checked.status.success());
    assert_eq!(report(&checked)["spends_saved"], played["spends_saved"]);
    let spoilt = lab(
        "check -",
        history.replacen(r#""result":"valid""#, r#""result":"burnt""#, 1).as_bytes(),
    );
    assert_eq!(
        (spoilt.status.code(), &report(&spoilt)["violations_by_rule"]["burn"].is_u64()),
        (Some(1), &true)
    );
    for (field, words) in [
        ("/sources/0/1", "does not hash"),
        ("/coin/index", "no input"),
        ("/coin/path/0/1", "not in genesis"),
    ] {
        let mut events: Vec<Value> =
            history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let is_from_genesis = |event: &&mut Value| {
            event["certificate"].is_object() && event["coin"]["path"].is_array()
        };
        *events.iter_mut().find(is_from_genesis).unwrap().pointer_mut(field).unwrap() = 77.into();
        let text: String = events.iter().map(|event| format!("{event}\n")).collect();
        let spoilt = report(&lab("check -", text.as_bytes()));
        assert!(spoilt["examples"].to_string().contains(words), "{spoilt}");
    }
}

#[test]
fn a_bad_trace_is_refused_with_its_line() {
    let output = lab(
        "run - --nodes 7",
        b"{\"op\":\"setup\",\"wallets\":1,\"balance\":1}\n{\"op\":\"pay\"}\n",
    );
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2: missing field `id`"));
}

#[test]
fn payments_go_on_with_two_of_seven_killed_or_paused() {
    assert_timed(&play("crashes", "--nodes 12"), "repair_s_max");
}

#[test]
fn killing_every_node_at_once_loses_nothing() {
    assert_timed(&play("blackout", "--nodes 12 --beyond-premise"), "repair_s_max");
}

#[test]
fn conflicts_sent_into_an_even_partition_burn_after_it_heals() {
    assert_timed(&play("split", "--nodes 12 --beyond-premise"), "burn_s_max");
}

#[test]
fn payments_go_on_through_one_way_partitions_and_loss() {
    play("one-way", "--nodes 12");
}

#[test]
fn nodes_return_from_empty_and_old_disks() {
    assert_timed(&play("disks", "--nodes 16"), "repair_s_max");
}

#[test]
fn liars_in_groups_of_ten_break_no_promise() {
    assert_timed(&play("liars", "--nodes 14 -f 3"), "burn_s_max");
}

#[test]
fn a_node_that_vanishes_is_evicted_and_its_records_are_copied() {
    let report = play("loss", "--nodes 12");
    assert_eq!(
        (&report["faults"][0]["kind"], &report["faults"][0]["nodes"]),
        (&"leave".into(), &1.into())
    );
    assert_timed(&report, "repair_s_max");
}

#[test]
fn faults_during_handovers_break_no_promise() {
    assert_timed(&play("storm", "--nodes 10 --beyond-premise --hasty"), "repair_s_max");
}

#[test]
fn floods_at_one_cell_stop_no_payment() {
    let mut trace = br#"{"op":"setup","wallets":100,"balance":1000}"#.to_vec();
    for kind in ["junk_spends", "reads", "notes", "self_payments", "settles", "hints"] {
        write!(
            trace,
            "\n{}",
            json!({"op": "flood", "at_ms": 0, "kind": kind, "per_s": 1000, "for_ms": 3000})
        )
        .unwrap();
    }
    for id in 0..50 {
        write!(
            trace,
            "\n{}",
            json!({"op": "pay", "id": id, "at_ms": id * 100, "from": id, "to": [[id + 50, 1]]})
        )
        .unwrap();
    }
    let report = run(&trace, "--nodes 12");
    assert_eq!(report["payments_final"], 50);
    assert_eq!(report["notes"].to_string().matches("a flood of").count(), 6, "{report}");
    assert!(!report["notes"].to_string().contains("made 0 "), "{report}");
    let count = |class| report["floods"][0][class]["payments"].as_u64().unwrap();
    assert_eq!(count("aimed") + count("sharing_a_node"), 30, "two groups of 7 in 12 overlap");
}

#[test]
fn no_node_outlives_a_killed_run_even_if_paused() {
    let folder = tempfile::tempdir().unwrap();
    let mut run = start(&format!("run - --nodes 7 --dir {}", folder.path().display()), TOKEN);
    let trace = br#"{"op":"setup","wallets":1,"balance":1}
        {"op":"fault","at_ms":0,"kind":"pause","fraction":0.2}
        {"op":"fault","at_ms":600000,"kind":"resume"}"#;
    run.stdin.take().unwrap().write_all(trace).unwrap();
    await_line(&mut BufReader::new(run.stderr.as_mut().unwrap()), "Pause: 2 nodes");
    let children = |task: std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("children")).unwrap_or_default()
    };
    let nodes: String = std::fs::read_dir(format!("/proc/{}/task", run.id()))
        .unwrap()
        .flatten()
        .map(children)
        .collect();
    assert_eq!(nodes.split_whitespace().count(), 7);
    run.kill().unwrap();
    run.wait().unwrap();
    // A process that is dead but not yet reaped has an empty command line.
    let is_alive =
        |node| std::fs::read(format!("/proc/{node}/cmdline")).is_ok_and(|line| !line.is_empty());
    let killed = Instant::now();
    while nodes.split_whitespace().any(is_alive) {
        assert!(killed.elapsed() < Duration::from_secs(60), "some of {nodes} live on");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A site that is killed if the test fails.
struct Site {
    child: Child,
    address: String,
}

impl Site {
    /// On an address of this test process's own.
    fn start(number: u8, folder: &Path) -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        let address = format!("127.{number}.{high}.{low}:20000");
        let mut child =
            start(&format!("site --listen {address} --dir {}", folder.display()), TOKEN);
        await_line(&mut BufReader::new(child.stderr.as_mut().unwrap()), "listening on");
        Self { child, address }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn await_line(log: &mut impl BufRead, words: &str) {
    let mut seen = String::new();
    while !seen.contains(words) {
        assert!(log.read_line(&mut seen).unwrap() > 0, "it never said {words:?}:\n{seen}");
    }
}

#[test]
fn a_shop_with_only_its_view_key_is_paid_through_nodes_at_a_site() {
    let folder = tempfile::tempdir().unwrap();
    let site = Site::start(21, folder.path());
    let options = format!("--rate 10 --seconds 3 --nodes 7 --watch-only --site {}", site.address);
    let report = report(&lab(&format!("shop {options}"), b""));
    assert_eq!(report["payments_offered"], 30);
    assert!(report["paid_ms"].is_object() && report["violations"] == 0, "{report}");
}

#[test]
fn nodes_and_wallets_run_at_sites_that_know_the_token() {
    let folder = tempfile::tempdir().unwrap();
    let mut sites = [1, 2, 3, 4].map(|number| Site::start(number, folder.path()));
    let [one, two, three, four] = sites.each_ref().map(|site| &site.address);
    let list = folder.path().join("sites");
    std::fs::write(&list, format!("{one}\n{two}\n")).unwrap();
    let options =
        format!("--nodes 12 --rtt-ms 10 --site @{} --wallet-site {three},{four}", list.display());
    let mut stranger = start(&format!("run - {options}"), "not the token of this test");
    stranger.stdin.take().unwrap().write_all(br#"{"op":"setup","wallets":1,"balance":1}"#).unwrap();
    let refusal = stranger.wait_with_output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("refused THISTLE_LAB_TOKEN"));

    let report = play("partition", &options);
    // Three round trips, each with its delay.
    assert!(report["final_ms"]["p50"].as_f64().unwrap() >= 30.0, "{report}");
    for site in &mut sites {
        assert!(site.child.wait().unwrap().success());
    }
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1, "only the list is left");
}

#[test]
fn a_site_that_dies_and_is_started_again_keeps_its_records() {
    let folder = tempfile::tempdir().unwrap();
    let [kept, doomed] = [5, 6].map(|number| Site::start(number, folder.path()));
    let mut run = start(
        &format!("run - --threads 2 --nodes 10 --site {},{}", kept.address, doomed.address),
        TOKEN,
    );
    run.stdin.take().unwrap().write_all(&workload("market")).unwrap();
    let mut log = BufReader::new(run.stderr.take().unwrap());
    await_line(&mut log, " final, ");
    drop(doomed);
    await_line(&mut log, "Kill of a whole site: 5 nodes");
    let _returned = Site::start(6, folder.path());
    await_line(&mut log, "Restart of a whole site: 5 nodes");
    let rest = std::io::read_to_string(log).unwrap();
    let report = report(&run.wait_with_output().unwrap());
    assert_eq!(
        (&report["violations"], &report["payments_final"]),
        (&0.into(), &report["payments_offered"]),
        "{rest}"
    );
    assert!(report["faults"][0]["groups_beyond_premise"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn groups_that_lose_a_machine_only_stall_and_the_backlog_cuts_the_trace_short() {
    let folder = tempfile::tempdir().unwrap();
    let sites = [7, 8].map(|number| Site::start(number, folder.path()));
    let pay =
        |id: u64, at_ms| json!({"op": "pay", "id": id, "at_ms": at_ms, "from": id, "to": [[0, 1]]});
    let mut lines = vec![json!({"op": "setup", "wallets": 100, "balance": 10})];
    lines.push(json!({"op": "stage", "at_ms": 0, "name": "calm"}));
    lines.extend((1..=20).map(|id| pay(id, 0)));
    lines.push(json!({"op": "stage", "at_ms": 4000, "name": "outage"}));
    lines.push(json!({"op": "fault", "at_ms": 4000, "kind": "kill", "machines": 1}));
    lines.extend((21..=80).map(|id| pay(id, 9000)));
    lines.push(pay(81, 600_000));
    let trace: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let history = folder.path().join("history.zst").display().to_string();
    let [one, two] = sites.each_ref().map(|site| &site.address);
    let options = format!("--nodes 8 --site {one},{two} --backlog-limit 40 --history {history}");
    let played = run(trace.as_bytes(), &options);

    assert_eq!([&played["payments_offered"], &played["payments_final"]], [80, 80], "{played}");
    assert_eq!([&played["faults"][0]["nodes"], &played["faults"][1]["nodes"]], [4, 4]);
    let stall = &played["stalls"][0];
    assert!(stall["spends_probed"].as_u64().unwrap() > 0, "{played}");
    assert_eq!([&stall["spends_stalled"], &stall["spends_resumed"]], [&stall["spends_probed"]; 2]);
    assert_eq!(played["stages"][1]["name"], "outage");
    // Each of a payment's two spends goes to 7 members, who each answer.
    assert!(played["per_payment"]["messages"].as_f64().unwrap() > 28.0, "{played}");
    assert_eq!(report(&lab(&format!("check {history}"), b""))["events"], played["events"]);
}

#[test]
fn a_machine_that_is_destroyed_after_churn_stops_no_payment() {
    let pay =
        |id: u64| json!({"op": "pay", "id": id, "at_ms": 100 * id, "from": id, "to": [[0, 1]]});
    let mut lines = vec![json!({"op": "setup", "wallets": 400, "balance": 10})];
    for kind in ["join", "retire"] {
        lines.push(json!({"op": "fault", "at_ms": 0, "kind": kind, "fraction": 0.2}));
    }
    lines.extend((1..=300).map(pay));
    lines.push(json!({"op": "fault", "at_ms": 30_000, "kind": "leave", "machines": 1}));
    lines.extend((301..400).map(pay));
    let trace: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let played = run(trace.as_bytes(), "--nodes 32 --machines 8");
    assert_eq!([&played["payments_offered"], &played["payments_final"]], [399, 399], "{played}");
    assert_eq!(played["stalls"][0]["groups_beyond_premise"], 0, "{played}");
}

#[test]
fn the_report_shows_the_cells_that_a_lost_provider_stalls_and_the_shops_own_thread() {
    let folder = tempfile::tempdir().unwrap();
    let [shared, own] = [9, 10].map(|number| Site::start(number, folder.path()));
    let pay =
        |id: u64, at_ms| json!({"op": "pay", "id": id, "at_ms": at_ms, "from": id, "to": [[0, 1]]});
    let mut lines = vec![json!({"op": "setup", "wallets": 100, "balance": 10})];
    lines.push(json!({"op": "stage", "at_ms": 0, "name": "calm"}));
    lines.extend((1..=20).map(|id| pay(id, 0)));
    lines.push(json!({"op": "stage", "at_ms": 4000, "name": "provider"}));
    lines.push(
        json!({"op": "fault", "at_ms": 4000, "kind": "kill", "machines": 1, "provider": true}),
    );
    lines.push(pay(21, 14_000));
    lines.push(json!({"op": "fault", "at_ms": 20_000, "kind": "restart"}));
    let trace: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let sites = format!("--wallet-site {} --busy-site {}", shared.address, own.address);
    let played = run(trace.as_bytes(), &format!("--nodes 8 --machines 2 {sites}"));

    let [calm, lost] = [0, 1].map(|stage| &played["stages"][stage]);
    assert_eq!(lost["cells"]["beyond_premise_max"], 100.0, "{played}");
    assert!(lost["cells"]["stalled"].as_f64().unwrap() > 0.0, "{played}");
    let threads = calm["threads"].as_array().unwrap();
    let shops = threads.iter().find(|it| it["site"] == own.address).unwrap();
    assert_eq!(shops["busiest"], json!([{"wallet": 0, "sends": 0, "receipts": 20}]), "{played}");
    assert_eq!(threads.len(), 3, "{played}");
}

/// The lines of a file of `--out`.
fn lines_of(folder: &Path, name: &str) -> Vec<Value> {
    let bytes = std::fs::read(folder.join(name)).unwrap();
    let bytes = if name.ends_with(".zst") { zstd::decode_all(&bytes[..]).unwrap() } else { bytes };
    bytes.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

#[test]
fn a_long_wait_is_traced_to_its_stall_while_the_audit_follows_at_a_site() {
    let folder = tempfile::tempdir().unwrap();
    let [wallets, audit] = [11, 12].map(|number| Site::start(number, folder.path()));
    let trace = br#"{"op":"setup","wallets":3,"balance":10}
        {"op":"stage","at_ms":0,"name":"calm"}
        {"op":"pay","id":1,"at_ms":0,"from":1,"to":[[0,1]]}
        {"op":"stage","at_ms":4000,"name":"outage"}
        {"op":"fault","at_ms":4000,"kind":"kill","machines":1}
        {"op":"pay","id":2,"at_ms":8000,"from":2,"to":[[0,1]]}
        {"op":"fault","at_ms":16000,"kind":"restart"}"#;
    let sites = format!("--wallet-site {} --audit-site {}", wallets.address, audit.address);
    let out = folder.path().display();
    let played = run(trace, &format!("--nodes 8 --machines 2 --follow-audit {sites} --out {out}"));

    assert_eq!(played["audit"]["verdict"], "sound", "{played}");
    assert!(played["audit_cost"]["bytes_received"].as_u64() > Some(0), "{played}");
    assert!(played["largest_nodes"][0]["held"]["members"].is_u64(), "{played}");
    let [first] = &lines_of(folder.path(), "stage-1.json")[..] else { panic!("not one line") };
    assert_eq!(first["stages"][0]["final_ms"], played["stages"][0]["final_ms"]);
    let waits = lines_of(folder.path(), "waits.jsonl.zst");
    let wait = waits.iter().find(|it| it["id"] == "2").unwrap();
    let stalls = lines_of(folder.path(), "stalls.jsonl.zst");
    let stall = &stalls[wait["stalls"]["payer_home"][0].as_u64().unwrap() as usize];
    assert!(stall["members"].to_string().matches("lost").count() >= 3, "{stall}");
    assert!(stall["reopened_s"].as_f64() >= Some(15.0), "{stall}");
}

#[test]
fn a_run_goes_on_to_its_report_without_an_absent_site_and_a_lost_one() {
    let folder = tempfile::tempdir().unwrap();
    let mut sites = Vec::from_iter((30..40).map(|number| Site::start(number, folder.path())));
    let all = Vec::from_iter(sites.iter().map(|site| site.address.clone()));
    drop(sites.pop());
    let pay = |id: u64, at_ms| json!({"op": "pay", "id": id, "at_ms": at_ms, "from": id, "to": [[id + 100, 1]]});
    let mut lines = vec![json!({"op": "setup", "wallets": 200, "balance": 10})];
    lines.push(json!({"op": "stage", "at_ms": 0, "name": "before"}));
    lines.extend((0..40).map(|id| pay(id, 0)));
    lines.push(json!({"op": "stage", "at_ms": 15_000, "name": "after"}));
    lines.extend((40..100).map(|id| pay(id, 15_000)));
    let trace: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let mut run =
        start(&format!("run - --threads 1 --nodes 8 --wallet-site {}", all.join(",")), TOKEN);
    run.stdin.take().unwrap().write_all(trace.as_bytes()).unwrap();
    let mut log = BufReader::new(run.stderr.take().unwrap());
    await_line(&mut log, " 40 final, ");
    drop(sites.pop());
    let (rest, output) = (std::io::read_to_string(log).unwrap(), run.wait_with_output().unwrap());

    let played = report(&output);
    assert_eq!(
        (output.status.code(), &played["absent_sites"]),
        (Some(1), &json!([all[9]])),
        "{rest}"
    );
    assert!(played["failures"][0].as_str().unwrap().contains(&all[8]), "{played}");
    let lost = played["stages"][1]["lost_with_wallets"].as_u64().unwrap();
    assert!((1..30).contains(&lost) && played["payments_final"] == 100 - lost, "{played}");
}

#[test]
fn a_run_that_passes_its_limit_still_reports() {
    let trace = br#"{"op":"setup","wallets":2,"balance":10}
        {"op":"pay","id":1,"at_ms":3600000,"from":1,"to":[[0,1]]}"#;
    let played = report(&lab("run - --threads 1 --nodes 7 --genesis-coins --limit-s 5", trace));
    assert_eq!([&played["violations"], &played["payments_offered"]], [1, 0], "{played}");
    assert!(played["failures"][0].as_str().unwrap().contains("passed its limit"), "{played}");
}

/// Two machines are lost for good, and then 40 wallets each pay another.
fn pay_beside_stalled_cells(loss: f64, patience_s: u64) -> Value {
    let pay =
        |id: u64| json!({"op": "pay", "id": id, "at_ms": 3000, "from": id, "to": [[id + 40, 1]]});
    let lines = [
        json!({"op": "setup", "wallets": 80, "balance": 10}),
        json!({"op": "fault", "at_ms": 0, "kind": "kill", "machines": 2}),
        json!({"op": "fault", "at_ms": 0, "kind": "loss", "fraction": loss}),
    ];
    let lines = lines.into_iter().chain((0..40).map(pay));
    let trace: String = lines.map(|line| format!("{line}\n")).collect();
    let folder = tempfile::tempdir().unwrap();
    let history = folder.path().join("history");
    let options = format!("--patience-s {patience_s} --history {}", history.display());
    let command = format!("run - --threads 2 --nodes 24 --machines 8 {options}");
    let mut played = report(&lab(&command, trace.as_bytes()));
    let events = std::fs::read_to_string(history).unwrap();
    let events = events.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let broken = events.filter(|it| it["owed"] == true && it["final_us"].is_null());
    played["unfinished_and_owed"] = broken.count().into();
    played
}

#[test]
fn stalled_cells_excuse_the_payments_that_wait_for_them() {
    let played = pay_beside_stalled_cells(0.0, 20);
    assert!((1..40).contains(&played["payments_final"].as_u64().unwrap()), "{played}");
    assert_eq!(played["unfinished_and_owed"], 0, "{played}");
}

#[test]
fn stalled_cells_excuse_no_payment_that_needs_none_of_them() {
    // The lost datagrams stand for a bug that stops every payment.
    let played = pay_beside_stalled_cells(1.0, 5);
    assert_eq!(played["payments_final"], 0, "{played}");
    assert!((1..40).contains(&played["unfinished_and_owed"].as_u64().unwrap()), "{played}");
}
