//! Wallets without UDP, through the gateways of real nodes.
//!
//! In a namespace, nodes and their gateways send from 127.0.0.1N, and wallets from 127.0.0.1.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, future, stream};
use rustix::process::Signal;
use thistle_crypto::SecretKey;
use thistle_daemon::{GatewayStatus, control};
use thistle_embed::{Amount, Cursor, Handle, Pay};
use thistle_money::{Effect, Source, Transaction};
use thistle_program::files::read_network;
use thistle_protocol::{Network, Refusal, Reply, Request};
use thistle_runtime::Driver;
use thistle_world::Purse;

use crate::operator::{NETWORK, http, start, start_all};
use crate::reach::{found_at, is_in_own_network, metrics, pay_many, shell};
use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

const TREASURY: &str = "launch/treasury";
const BOTH: &str = "--gateway ws://127.0.0.10:7480 --gateway ws://127.0.0.11:7480";
const HANG: Duration = Duration::from_secs(120);

/// Seven nodes, of which the first two offer gateways.
fn launch(gateways: &str) -> (Folder, Vec<Process>) {
    let folder = Folder::new();
    let gateway = |n| format!(" --gateway 127.0.0.1{n}:7480 --metrics 127.0.0.1:0");
    let settings =
        |n| format!("--listen 127.0.0.1{n}:7400") + &if n < 2 { gateway(n) } else { String::new() };
    found_at(&folder, (0..7).map(settings));
    let nodes = start_all(&folder, 7);
    for file in [NETWORK, &format!("{TREASURY}/network.toml")] {
        folder.run(&format!("network --from n0 {gateways} --out {file}"));
    }
    (folder, nodes)
}

/// Has the firewall's `hook` meet wallets' datagrams with this `verdict`.
pub fn block_udp(hook: &str, verdict: &str) {
    shell(&format!(
        "nft 'flush ruleset; add table ip t; add chain ip t c {{ type filter hook {hook} priority 0; }}
        add rule ip t c ip saddr 127.0.0.1 meta l4proto udp {verdict}'"
    ));
}

fn gateway(folder: &Folder, node: usize) -> GatewayStatus {
    control::status(&folder.path(format!("n{node}"))).unwrap().gateway.unwrap()
}

fn forwarded(folder: &Folder) -> u64 {
    gateway(folder, 0).forwarded_bytes + gateway(folder, 1).forwarded_bytes
}

fn pay(payer: &Handle, to: &str, amount: u64) {
    let id = payer.new_id().wait().unwrap();
    payer.pay(Pay::new(id, to, Amount(amount))).wait().unwrap();
}

#[test]
fn commands_pay_sync_restore_and_audit_whether_udp_is_dropped_rejected_or_refused() {
    if !is_in_own_network() {
        return;
    }
    let (folder, nodes) = launch("--gateway ws://127.0.0.10:7480 --gateway ws://127.0.0.1:9");
    for (name, hook, verdict) in
        [("a", "input", "drop"), ("b", "input", "reject"), ("c", "output", "drop")]
    {
        block_udp(hook, verdict);
        let made = folder.json(&format!("wallet --dir {name} create --network {NETWORK}"));
        folder
            .run(&format!("wallet --dir {TREASURY} send {} 5", made["address"].as_str().unwrap()));
        assert_eq!(folder.synced_balance(name), 5 * TOKEN);
        folder.write("words", made["seed_words"].as_str().unwrap());
        let mut restore =
            folder.command(&format!("wallet --dir {name}2 restore --network {NETWORK}"));
        restore.stdin(std::fs::File::open(folder.path("words")).unwrap());
        assert!(restore.output().unwrap().status.success());
        assert_eq!(folder.json(&format!("wallet --dir {name}2 balance"))["spendable"], 5 * TOKEN);
    }
    pay_many(&folder, "many");
    assert_eq!(folder.json(&format!("audit --network {NETWORK}"))["unspent"], 5000 * TOKEN);
    let again = folder.json(&format!("network --from n0 --out {NETWORK}"));
    assert_eq!(again["gateways"][0], "ws://127.0.0.10:7480");
    assert!(folder.status("n0").contains("gateway  127.0.0.10:7480, "));
    assert!(metrics(&nodes[0]).contains("\nthistle_gateway_up 1\n"));
    assert!(gateway(&folder, 0).returned_bytes > 0 && gateway(&folder, 0).forbidden_datagrams == 0);

    // Without the list, this firewall does stop a wallet.
    folder.create_wallet("old", "n0/network.toml");
    assert!(!folder.output("wallet --dir old sync --timeout 1").status.success());
}

#[test]
fn a_payment_is_made_once_wherever_its_gateway_is_killed_or_hangs() {
    if !is_in_own_network() {
        return;
    }
    let (folder, mut nodes) = launch(BOTH);
    block_udp("input", "drop");
    let send = format!("wallet --dir {TREASURY} send {} 1", folder.create_wallet("alice", NETWORK));
    folder.run(&send);
    let bytes_of_a_send = |_| {
        let before = forwarded(&folder);
        folder.run(&send);
        forwarded(&folder) - before
    };
    // Some also store a page of the log.
    let whole = (0..3).map(bytes_of_a_send).min().unwrap();
    for (fifths, signal) in
        [(1, Signal::KILL), (2, Signal::KILL), (3, Signal::KILL), (2, Signal::STOP)]
    {
        // The payment gets this far, and no further.
        let (part, before) = (whole * fifths / 5, forwarded(&folder));
        shell(&format!("nft add rule ip t c udp sport != 7400 quota over {part} bytes drop"));
        let mut payer = folder.start(&send, "send.log");
        wait_until("the payment is under way", || forwarded(&folder) > before + part);
        let used = usize::from(gateway(&folder, 1).connections > 0);
        nodes[used].signal(signal);
        assert!(!payer.has_ended(), "{}", payer.log());
        block_udp("input", "drop");
        assert!(payer.end().success(), "{}", payer.log());
        nodes[used].kill();
        nodes[used] = start(&folder, &format!("n{used}"));
        folder.wait_until_sealed(&format!("n{used}"));
    }
    assert_eq!(folder.synced_balance("alice"), 8 * TOKEN);
    assert_eq!(folder.synced_balance(TREASURY), 4992 * TOKEN);
}

#[test]
fn a_server_and_the_library_follow_udp_and_gateways_as_they_come_and_go() {
    if !is_in_own_network() {
        return;
    }
    let (folder, mut nodes) = launch(BOTH);
    let payer = Handle::open(folder.path(TREASURY), "test").wait().unwrap();
    let (payee, _) =
        Handle::create(folder.path("payee"), folder.path(NETWORK), "test").wait().unwrap();
    let (shop, mut receipts) =
        (folder.create_wallet("shop", NETWORK), payee.receipts(Cursor::START));
    let mut server = folder.start("wallet --dir shop serve --listen 127.0.0.1:7000", "serve.log");
    server.wait_for_line("Tokens:");
    let token = folder.read("shop/shop/full.token");
    let request = format!(
        "GET /v1/events HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer {}\r\n\r\n",
        token.trim()
    );
    let mut pay_both = |amount: u64| {
        for address in [&shop, &payee.address().to_string()] {
            pay(&payer, address, amount);
        }
        assert_eq!(receipts.wait_for(HANG).unwrap().unwrap().amount, Amount(amount));
        let event = format!("\"amount\":{amount}");
        wait_until("the shop is paid", || {
            http("127.0.0.1:7000", request.as_bytes()).contains(&event)
        });
    };
    pay_both(1001);
    block_udp("input", "drop");
    pay_both(1002);
    let busier = usize::from(gateway(&folder, 1).connections >= 2);
    nodes[busier].kill();
    pay_both(1003);
    wait_until("all use the other", || gateway(&folder, 1 - busier).connections == 3);
    shell("nft flush ruleset");
    wait_until("all are back on UDP", || gateway(&folder, 1 - busier).connections == 0);
    pay_both(1004);
}

#[test]
fn a_gateway_behind_tls_is_used_only_if_the_system_trusts_its_certificate() {
    if !is_in_own_network() {
        return;
    }
    let (folder, _nodes) = launch("--gateway wss://127.0.0.1:7443/thistle");
    shell(&format!(
        "cd {}; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway \
         -keyout key.pem -out cert.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
        folder.path("").display()
    ));
    let mut proxy = Command::new("python3");
    proxy.args(["-c", include_str!("tls_proxy.py")]).current_dir(folder.path(""));
    let mut proxy = Process::start(proxy, folder.path("proxy.log"));
    proxy.wait_for_line("ready");
    block_udp("output", "drop");
    let alice = folder.create_wallet("alice", NETWORK);
    assert!(!folder.output("wallet --dir alice sync --timeout 1").status.success());
    assert_eq!(gateway(&folder, 0).accepted_connections, 0);
    for line in [&format!("wallet --dir {TREASURY} send {alice} 2"), "wallet --dir alice sync"] {
        let output = folder.command(line).env("SSL_CERT_FILE", "cert.pem").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    shell("nft flush ruleset");
    assert_eq!(folder.synced_balance("alice"), 2 * TOKEN);
}

/// Offers every node spends whose parents were never written, for as long as `busy` has another owner.
fn flood_with_junk(network: &Network, busy: &Arc<AtomicU64>) {
    let ((mut driver, mut host), id) = (Driver::host_without_udp(network).unwrap(), network.id());
    let client = host.client().with_patience(Duration::from_millis(500));
    let offer = async |number: u64| {
        let input = Purse::output(2 * number, Amount(1)).as_input(Source::Genesis, 0);
        let effect = Effect::Pay(vec![Purse::output(2 * number + 1, Amount(1))]);
        let unwritten = Transaction { inputs: vec![input], effect }.assemble(id).unwrap();
        let spend = Box::new(Purse::paid_by(id, &unwritten, 0, 2 * number + 1).pay(1).0);
        let write = Request::write(spend);
        let replies =
            future::join_all(network.seeds.iter().map(|node| client.call(*node, write.clone())));
        let is_busy = replies.await.contains(&Ok(Reply::Refused(Refusal::Busy)));
        busy.fetch_add(is_busy.into(), Ordering::Relaxed);
    };
    let numbers = stream::iter((1..).take_while(|_| Arc::strong_count(busy) > 1));
    driver.block_on(&mut host, numbers.for_each_concurrent(32, offer)).unwrap();
}

#[test]
fn an_honest_wallet_pays_while_junk_through_its_only_gateway_keeps_the_nodes_rationing() {
    if !is_in_own_network() {
        return;
    }
    let (folder, mut nodes) = launch("--gateway ws://127.0.0.10:7480");
    // So wide that the flood is the nodes' to deal with.
    folder.write("n0/node.toml", &folder.read("n0/node.toml").replace("per_s = 32", "per_s = 320"));
    nodes[0].kill();
    nodes[0] = start(&folder, "n0");
    folder.wait_until_sealed("n0");
    block_udp("output", "drop");
    let (network, busy) =
        (read_network(&folder.path(NETWORK)).unwrap(), Arc::<AtomicU64>::default());
    let counter = Arc::clone(&busy);
    let flooder = std::thread::spawn(move || flood_with_junk(&network, &counter));
    wait_until("the nodes ration the gateway", || busy.load(Ordering::Relaxed) > 100);
    let (address, before) = (folder.create_wallet("alice", NETWORK), busy.load(Ordering::Relaxed));
    let payer = Handle::open(folder.path(TREASURY), "test").wait().unwrap();
    let start = Instant::now();
    for amount in 1..=20 {
        pay(&payer, &address, amount);
        assert!(start.elapsed() < HANG, "the flood starves it");
    }
    assert_eq!(folder.synced_balance("alice"), 210);
    assert!(busy.load(Ordering::Relaxed) > before);
    drop(busy);
    flooder.join().unwrap();
}

#[test]
fn a_devnet_gains_gateways_for_a_wallet_that_gets_no_udp_socket_and_resolves_no_name() {
    if !is_in_own_network() {
        return;
    }
    let folder = Folder::new();
    drop(folder.devnet("net"));
    let id = read_network(&folder.path("net/network.toml")).unwrap().id();
    let name = |n| folder.run(&format!("node seed --dir net/nodes/{n} localhost:750{n}"));
    let names: String = (0..3).map(name).collect();
    for file in (0..7).map(|n| format!("net/nodes/{n}/network.toml")) {
        folder.write(&file, &(folder.read(&file) + &names));
    }
    let mut devnet = folder.start("devnet --dir net --gateway", "devnet.log");
    devnet.wait_for_line("ready:");
    let network = read_network(&folder.path("net/network.toml")).unwrap();
    assert_eq!((network.id(), network.gateways().len()), (id, 3));

    let shim = folder.shim(include_str!("no_udp.c"));
    let run = |line: &str| {
        let output = folder.command(line).env("LD_PRELOAD", &shim).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    // Her file has only names, which no resolver knows, and she has no socket to ask one with.
    let published = folder.read("net/network.toml");
    let head = published.split("[[seeds]]").next().unwrap();
    folder.write("named.toml", &(head.to_owned() + &names.replace("localhost", "seed.invalid")));
    let alice = run("wallet --dir alice create --network named.toml --json")["address"].take();
    run(&format!("wallet --dir net/treasury send {} 3 --json", alice.as_str().unwrap()));
    assert_eq!(run("wallet --dir alice sync --json")["spendable"], 3 * TOKEN);
}

#[test]
fn a_gateway_that_lacks_the_names_does_not_shut_them_out() {
    let folder = Folder::new();
    drop(folder.devnet("net"));
    let name = |n| {
        folder.run(&format!("node seed --dir net/nodes/{n} localhost:{}", free_address().port()))
    };
    let names: String = (0..3).map(name).collect();
    let mut devnet = folder.start("devnet --dir net --gateway", "devnet.log");
    devnet.wait_for_line("ready:");
    // Its seeds by address have all gone.
    let mut worn = read_network(&folder.path("net/network.toml")).unwrap();
    worn.seeds.iter_mut().for_each(|seed| seed.address.set_port(free_address().port()));
    worn.seeds.iter_mut().for_each(|seed| seed.key = SecretKey::from_seed(&seed.key.0).public());
    folder.write("worn.toml", &(worn.to_toml() + &names));
    folder.run("health --network worn.toml");
    folder.create_wallet("alice", "worn.toml");
    folder.run("wallet --dir alice sync");
}
